//! The kinds of command. A new one does not compile until it is listed here, and drawn in `whims`.

use corvid_core::io::{Command, Order};

macro_rules! verbs {
    ($($verb:ident => $command:pat,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Verb {
            $($verb,)*
        }

        impl Verb {
            pub const ALL: &[Self] = &[$(Self::$verb,)*];

            pub fn of(command: &Command) -> Self {
                match command {
                    $($command => Self::$verb,)*
                }
            }
        }
    };
}

verbs! {
    Put => Command::Put { .. },
    ExpectPuts => Command::ExpectPuts(_),
    Flush => Command::Flush,
    Submit => Command::Submit(_),
    Pin => Command::Pin { keep: true, .. },
    Unpin => Command::Pin { keep: false, .. },
    Fetch => Command::Fetch(_) | Command::FetchAt(..),
    Cancel => Command::Order { order: Order::Cancel, .. },
    Retry => Command::Order { order: Order::Retry, .. },
    Priority => Command::Order { order: Order::Priority(_), .. },
    Deadline => Command::Order { order: Order::Deadline(_), .. },
    Withdraw => Command::Order { order: Order::Withdraw { .. }, .. },
    OrderInParts => Command::BeginOrder { .. } | Command::EndOrder,
    OrderRepeats => Command::OrderRepeats { .. },
    Throttle => Command::Throttle { .. },
    Release => Command::Release { .. },
    Seal => Command::Seal(_),
    SealCounted => Command::SealCounted { .. },
    Publish => Command::Publish(_),
    Spread => Command::Spread(..),
    Retire => Command::Retire(_) | Command::RetireDestroyed(_),
    TakeOver => Command::TakeOver(_),
    Rule => Command::Rule { .. },
}
