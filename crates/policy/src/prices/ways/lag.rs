//! How long a result waits for links on its way home, by when it is made.

#[derive(Clone, Copy, Debug)]
pub struct Lag {
    /// Links that are up are likely to take a result home at once until this time from now.
    pub open: f64,
    /// After that it has the sum of the mean waits on the best path, if one is known.
    pub usual: Option<f64>,
}

impl Lag {
    pub const NONE: Self = Self { open: f64::MAX, usual: None };

    /// What holds for whichever of two nodes is worse off.
    pub fn worse(self, other: Self) -> Self {
        let usual = self.usual.into_iter().chain(other.usual).reduce(f64::max);
        Self { open: self.open.min(other.open), usual }
    }

    /// For a result that is made at this time from now.
    pub fn at(self, time: f64) -> f64 {
        if time < self.open { 0.0 } else { self.usual.unwrap_or(0.0) }
    }

    /// How much of the time that a slow run has `lost` counts as a wait, if the work at hand `ends` at
    /// this time from now. It makes a plan end sooner only if the way home is open for that long. Elsewhere
    /// it costs tasks on time (journal/decisions/stragglers.md).
    pub fn felt(self, lost: f64, ends: f64) -> f64 {
        if ends <= self.open { lost } else { 0.0 }
    }

    /// By how many e-folds a result comes later if its run waits so long for a slot. Each moment of that
    /// wait counts against the whole time that a result would take which started then.
    pub fn e_folds(self, wait: f64, runtime: f64) -> f64 {
        let open = wait.min(self.open);
        (open / runtime).ln_1p() + ((wait - open) / (open + self.at(wait) + runtime)).ln_1p()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_run_is_a_wait_only_if_the_way_is_open_until_the_work_ends() {
        let felt = |open| Lag { open, usual: Some(3600.0) }.felt(9.0, 600.0);
        assert_eq!([0.0, 599.0, 600.0, f64::MAX].map(felt), [0.0, 0.0, 9.0, 9.0]);
    }

    #[test]
    fn a_wait_costs_more_the_longer_the_way_is_open_and_never_jumps() {
        let cost = |open, wait| Lag { open, usual: Some(3600.0) }.e_folds(wait, 1.0);
        assert_eq!(cost(0.0, 600.0), (600.0_f64 / 3601.0).ln_1p());
        assert_eq!(cost(f64::MAX, 600.0), 600.0_f64.ln_1p());
        for time in (1..1200).map(f64::from) {
            let steps = [
                cost(time + 1.0, 600.0) - cost(time, 600.0),
                cost(600.0, time + 1.0) - cost(600.0, time),
            ];
            assert!(steps.iter().all(|step| (0.0..1.0 / time).contains(step)), "{time}: {steps:?}");
        }
    }
}
