//! What one more copy of a result does for it, over all futures.

use super::futures::{FUTURES, Times};

/// A copy that rescues no result must save this share of its delay, and this share of its time.
const HASTE: f64 = 0.05;
const THRIFT: f64 = 0.002;
/// A few futures cannot hold every turn of luck. So where a result is in danger, any holder that
/// could be in time is taken to have this chance of being the only one.
const LUCK: f64 = 0.1;

/// A deadline is close within this many times the expected delay.
const CLOSE_DELAYS: f64 = 6.0;

/// Times are in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Effect {
    left: f64,
    /// The shares of the futures in which the result is late without the copy, in which the copy is
    /// on time, and in which both hold.
    danger: f64,
    pub hope: f64,
    rescued: f64,
    /// How much sooner it arrives in the mean, as far as that is before its deadline.
    pub saved: f64,
    /// The mean delay without the copy, up to the deadline.
    pub delay: f64,
}

impl Effect {
    pub fn of(without: &Times, copy: &Times, left: f64) -> Self {
        let mut sum = Self { left, ..Self::default() };
        let share = 1.0 / FUTURES as f64;
        for (&without, &copy) in without.iter().zip(copy) {
            let (without, copy) = (f64::from(without).min(left), f64::from(copy));
            let (is_late, is_in_time) = (without >= left, copy < left);
            sum.danger += share * f64::from(u8::from(is_late));
            sum.hope += share * f64::from(u8::from(is_in_time));
            sum.rescued += share * f64::from(u8::from(is_late && is_in_time));
            sum.saved += share * (without - copy).max(0.0);
            sum.delay += share * without;
        }
        sum
    }

    /// The share of an on-time result that the copy adds.
    pub fn gain(&self) -> f64 {
        self.rescued + LUCK * self.danger * self.hope + self.saved / self.left
    }

    pub fn may_rescue(&self) -> bool {
        self.danger * self.hope > 0.0
    }

    /// Whether the deadline is so close that a contact which nobody expects may be the one in time.
    pub fn is_close(&self) -> bool {
        self.left < CLOSE_DELAYS * self.delay
    }

    /// Whether the gain pays for the bytes even on a link that has nothing else to carry.
    pub fn is_worth_a_copy(&self) -> bool {
        self.may_rescue()
            || self.saved > HASTE * self.delay.min(self.left / 4.0) + THRIFT * self.left
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: f32 = 3600.0;

    fn effect(without: [f32; 2], copy: [f32; 2], left: f32) -> Effect {
        let halves = |hours: [f32; 2]| std::array::from_fn(|k| hours[k % 2] * HOUR);
        Effect::of(&halves(without), &halves(copy), f64::from(left * HOUR))
    }

    #[test]
    fn a_rescue_is_worth_more_than_any_haste() {
        let (rescue, haste) =
            (effect([1.0, 30.0], [9.0, 9.0], 10.0), effect([4.0; 2], [0.0; 2], 10.0));
        assert!(rescue.gain() > 0.5 && haste.gain() < 0.5);
        assert!(rescue.is_worth_a_copy() && haste.is_worth_a_copy());
    }

    #[test]
    fn the_same_minutes_are_worth_a_copy_only_when_time_is_short() {
        assert!(effect([1.0; 2], [0.9; 2], 2.0).is_worth_a_copy());
        assert!(!effect([1.0; 2], [0.9; 2], 40.0).is_worth_a_copy());
    }

    #[test]
    fn a_copy_that_cannot_be_on_time_gains_nothing() {
        let hopeless = effect([20.0, 30.0], [11.0, 12.0], 10.0);
        assert_eq!((hopeless.gain(), hopeless.is_worth_a_copy()), (0.0, false));
    }
}
