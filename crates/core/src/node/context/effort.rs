//! Counts of the searches that could grow with a backlog, so that tests can bound them without a clock.

/// Since this start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// Packs that were weighed for an offer to a peer.
    pub weighed_packs: u64,
    /// Packs that were gone through for some to stow.
    pub searched_packs: u64,
    /// Short tasks that were looked at for inputs to ask for.
    pub short_tasks: u64,
    /// Blocks, runs and names that passes over all open plans have gone through.
    pub passed_items: u64,
    /// Runs of alike tasks that were open, added up over the rounds of chores.
    pub reviewed_runs: u64,
}
