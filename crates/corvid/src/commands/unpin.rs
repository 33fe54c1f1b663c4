use super::pin::Pins;
use crate::exit::Outcome;

/// Let nodes drop pinned datasets again, when they need the room and two others have them
///
/// This ends the pins that the node which is asked has heard of. It exits 3 if that node has never
/// heard of one.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid unpin maps/basin-dem --on 'rover-{1..10}'")]
pub struct Args {
    #[command(flatten)]
    pins: Pins,
}

pub fn run(args: Args) -> Outcome {
    args.pins.set(false)
}
