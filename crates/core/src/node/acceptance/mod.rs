//! Acceptance: judging the results that are here, voting on them, and the terms that give the right to.

mod invariants;
mod panels;
mod results;
mod seating;
mod selection;
mod witness;

use self::panels::Panels;
use self::results::Watch;
pub use self::selection::Choice;

#[derive(Default)]
pub struct Acceptance {
    watch: Watch,
    panels: Panels,
}
