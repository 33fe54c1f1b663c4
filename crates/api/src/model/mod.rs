//! What is sent and answered.

mod data;
mod decrees;
mod editions;
mod fleet;
mod history;
mod outlook;
mod plans;
mod problem;
mod revisions;
mod trust;
mod unread;
mod usage;
mod views;

pub use data::*;
pub use decrees::*;
pub use editions::*;
pub use fleet::*;
pub use history::*;
pub use outlook::*;
pub use plans::*;
pub use problem::*;
pub use revisions::*;
pub use trust::*;
pub use unread::*;
pub use usage::*;
pub use views::*;
