//! What the driver counts, for operators. Every count starts at 0 with the node.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use corvid_link::FailedCalls;

#[derive(Debug, Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(crate) fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    pub(crate) fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }
}

macro_rules! counters {
    ($($kind:ident $name:ident: $help:literal,)*) => {
        #[derive(Debug, Default)]
        pub struct Counters {
            $(#[doc = $help] pub $name: Counter,)*
            /// Set once the links have started.
            pub failed_calls: OnceLock<FailedCalls>,
        }

        impl Counters {
            /// Each one's name, Prometheus type, description and value.
            pub fn all(&self) -> Vec<(&'static str, &'static str, &'static str, u64)> {
                vec![$((stringify!($name), stringify!($kind), $help, self.$name.get()),)*]
            }
        }
    };
}

counters! {
    counter commits: "Commits to the store.",
    counter commit_microseconds: "Time spent in commits.",
    counter payload_syncs: "Syncs of datasets' bytes, ahead of the commits that claim them.",
    counter payload_sync_microseconds: "Time spent in those syncs.",
    counter sessions: "Sessions begun.",
    counter contested_sessions: "Sessions that showed two machines to run as one peer.",
    gauge links: "Peers with a session now.",
    counter message_bytes_sent: "Bytes of the core's messages sent, before encryption.",
    counter message_bytes_received: "Bytes of the core's messages received.",
    counter payload_bytes_sent: "Bytes of packs sent.",
    counter payload_bytes_received: "Bytes of packs received.",
    counter packs_fetched: "Packs received whole.",
    counter fetches_failed: "Fetches that ended with no pack while the link was up.",
    counter letters_sent: "Letters that a carrier took.",
    counter letters_received: "Letters that were opened and read, repeats included.",
    counter letters_refused: "Letters that were unreadable, damaged, forged, too long, or under a revoked key.",
    counter letter_bytes_sent: "Bytes of sealed letters sent, without what their carrier adds.",
    counter letter_bytes_received: "Bytes of sealed letters received.",
    gauge spool_bytes: "What the pieces of packs that are arriving in letters take on the disk.",
    counter jobs_finished: "Runs that gave an output.",
    counter jobs_failed: "Runs whose program failed.",
    counter jobs_aborted: "Runs that were stopped, or that this node could not carry out.",
    counter scrubbed_bytes: "Stored bytes checked in the background.",
    counter rotten_packs: "Times that a pack's bytes were found missing or wrong.",
    gauge damage_found: "Faults that this start found in the store.",
    gauge metadata_bytes: "The size of all in the store that is not datasets.",
    gauge free_bytes: "What the file system has left for packs.",
}
