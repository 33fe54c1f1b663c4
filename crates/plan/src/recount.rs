//! What the checks of a node's invariants share.

use std::fmt::Debug;

/// An error goes on from the node's name, to say what is wrong.
pub type Outcome = Result<(), String>;

/// Compares what is kept with what a recount finds.
pub fn agrees<T: PartialEq + Debug>(what: &str, kept: T, found: T) -> Outcome {
    if kept == found {
        return Ok(());
    }
    Err(format!("has {what} as {kept:?}, but a recount finds {found:?}"))
}
