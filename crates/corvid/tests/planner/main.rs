//! The planner's commands and the HTTP API, from the real binary against real nodes.

mod callers;
mod charters;
mod data;
mod dead_ends;
mod decrees;
mod faults;
mod full;
mod homes;
mod http;
mod letters;
mod losses;
mod operating;
mod outlook;
mod plans;
mod prefixes;
mod python;
mod reacting;
mod scripts;
mod sleep;
mod standing;
mod support;
mod terms;
mod trials;
mod twins;
mod undoing;
mod writing;
