//! Sells slot time to work so that the sum of their values is greatest: a transportation problem.
//!
//! Each bid in turn is routed along the cheapest chain of displacements, as in the Hungarian
//! method. The prices that this leaves on the shifts prove the allocation best.

/// Stands for "may not run there".
pub const BARRED: f64 = f64::NEG_INFINITY;
/// Amounts of work below this many milliseconds are rounding errors.
const CRUMB: f64 = 1e-3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Best,
    /// Each bid takes the best of what is left, and displaces nothing.
    Greedy,
}

/// Shifts of slot time, and the bids for them so far. Amounts are work, and values are for a unit of it.
pub struct Market {
    /// What each shift has left. The last takes the work that is not done at all, and never fills.
    spare: Vec<f64>,
    prices: Vec<f64>,
    amounts: Vec<f64>,
    /// A row for each bid, with its value in each shift.
    values: Vec<f64>,
    /// For each shift, the bids that have a part of it.
    sold: Vec<Vec<(usize, f64)>>,
}

impl Market {
    pub fn new(capacities: impl Iterator<Item = f64>) -> Self {
        let spare: Vec<_> = capacities.chain([f64::INFINITY]).collect();
        let shifts = spare.len();
        Self {
            spare,
            prices: vec![0.0; shifts],
            amounts: Vec::new(),
            values: Vec::new(),
            sold: vec![Vec::new(); shifts],
        }
    }

    /// What the best work that had to give way would have gained from a unit of this shift.
    pub fn price(&self, shift: usize) -> f64 {
        self.prices[shift]
    }

    pub fn sold_to(&self, bid: usize, shift: usize) -> f64 {
        self.sold[shift].iter().find(|(buyer, _)| *buyer == bid).map_or(0.0, |&(_, work)| work)
    }

    /// Adds a bid with a value for each shift, and gives its number.
    pub fn bid(&mut self, work: f64, values: impl Iterator<Item = f64>) -> usize {
        self.amounts.push(work);
        self.values.extend(values.chain([0.0]));
        assert_eq!(self.values.len(), self.amounts.len() * self.prices.len());
        self.amounts.len() - 1
    }

    /// Sells the shifts. The most valuable bids go first, since they are seldom displaced.
    pub fn clear(&mut self, rule: Rule) {
        let best = |bid| self.row(bid).iter().copied().fold(0.0, f64::max);
        let mut order: Vec<_> = (0..self.amounts.len()).map(|bid| (best(bid), bid)).collect();
        order.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut search = Search::default();
        for (_, bid) in order {
            let mut work = self.amounts[bid];
            while work > CRUMB {
                let free = self.find_room(bid, rule, &mut search);
                work -= self.displace(bid, work, free, &search.reached_from);
            }
        }
    }

    fn row(&self, bid: usize) -> &[f64] {
        &self.values[bid * self.prices.len()..][..self.prices.len()]
    }

    /// Finds the shift with room that costs the least to reach, and raises the prices on the way.
    fn find_room(&mut self, bid: usize, rule: Rule, search: &mut Search) -> usize {
        let Search { losses, reached_from, full, moved } = search;
        losses.clear();
        losses.extend(self.row(bid).iter().zip(&self.prices).map(|(value, price)| price - value));
        reached_from.clear();
        reached_from.resize(losses.len(), None);
        full.clear();
        moved.clear();
        moved.resize(self.amounts.len(), false);
        moved[bid] = true;
        loop {
            let (mut shift, mut loss) = (0, f64::INFINITY);
            for (other, &theirs) in losses.iter().enumerate() {
                // A comparison with the NaN that marks a visited shift is false.
                if theirs < loss {
                    (shift, loss) = (other, theirs);
                }
            }
            if self.spare[shift] > CRUMB {
                for &(full, less) in full.iter() {
                    self.prices[full] += (loss - less).max(0.0);
                }
                return shift;
            }
            losses[shift] = f64::NAN;
            if rule == Rule::Greedy {
                continue;
            }
            full.push((shift, loss));
            for &(buyer, _) in &self.sold[shift] {
                if std::mem::replace(&mut moved[buyer], true) {
                    continue;
                }
                let row = self.row(buyer);
                let leaving = loss + row[shift] - self.prices[shift];
                for (next, (value, price)) in row.iter().zip(&self.prices).enumerate() {
                    if leaving + price - value < losses[next] {
                        losses[next] = leaving + price - value;
                        reached_from[next] = Some((shift, buyer));
                    }
                }
            }
        }
    }

    /// Moves as much as fits along the chain that ends in `free`, and tells how much that is.
    fn displace(&mut self, bid: usize, most: f64, free: usize, from: &[Option<Move>]) -> f64 {
        let chain = std::iter::successors(from[free], |&(shift, _)| from[shift]);
        let work = chain.fold(most.min(self.spare[free]), |work, (shift, buyer)| {
            work.min(self.sold_to(buyer, shift))
        });
        self.spare[free] -= work;
        let mut to = free;
        while let Some((shift, buyer)) = from[to] {
            self.sell(buyer, to, work);
            self.sell(buyer, shift, -work);
            to = shift;
        }
        self.sell(bid, to, work);
        work
    }

    fn sell(&mut self, bid: usize, shift: usize, work: f64) {
        let sold = &mut self.sold[shift];
        match sold.iter().position(|(buyer, _)| *buyer == bid) {
            Some(at) if sold[at].1 + work <= CRUMB => _ = sold.swap_remove(at),
            Some(at) => sold[at].1 += work,
            None => sold.push((bid, work)),
        }
    }
}

/// A shift, and the bid that leaves it.
type Move = (usize, usize);

#[derive(Default)]
struct Search {
    /// For each shift, the least value that is lost by making it take one unit more.
    losses: Vec<f64>,
    reached_from: Vec<Option<Move>>,
    /// The shifts that were visited and found full, with their losses.
    full: Vec<(usize, f64)>,
    moved: Vec<bool>,
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn valuable_work_waits_when_that_lets_other_work_be_on_time() {
        let mut market = Market::new([10.0, 10.0].into_iter());
        let patient = market.bid(10.0, [5.0, 4.5].into_iter());
        let pressed = market.bid(30.0, [1.0, 0.0].into_iter());
        market.clear(Rule::Best);
        assert_eq!([market.sold_to(pressed, 0), market.sold_to(patient, 1)], [10.0, 10.0]);
        assert_eq!(market.price(0), 1.0);
    }

    /// No allocation can beat what the shifts cost plus what each bid gains at those prices.
    #[test]
    fn every_allocation_fits_and_meets_the_bound_of_its_own_prices() {
        for seed in 0..500 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut draw = |most: u32| f64::from(rng.random_range(0..most));
            let capacities: Vec<_> = (0..=seed % 9).map(|_| draw(50)).collect();
            let value = |drawn: f64| if drawn == 0.0 { BARRED } else { drawn / 7.0 };
            let bids: Vec<(f64, Vec<f64>)> = (0..=seed % 13)
                .map(|_| (draw(80), capacities.iter().map(|_| value(draw(6))).collect()))
                .collect();
            let mut market = Market::new(capacities.iter().copied());
            for (work, values) in &bids {
                market.bid(*work, values.iter().copied());
            }
            market.clear(Rule::Best);

            let (mut won, mut bound) = (0.0, 0.0);
            for (shift, capacity) in capacities.iter().enumerate() {
                let sold: f64 = (0..bids.len()).map(|bid| market.sold_to(bid, shift)).sum();
                assert!(sold <= capacity + 1e-6 && market.price(shift) >= 0.0, "seed {seed}");
                bound += capacity * market.price(shift);
            }
            for (bid, (work, values)) in bids.iter().enumerate() {
                let shifts = || values.iter().copied().enumerate();
                assert!(shifts().map(|(s, _)| market.sold_to(bid, s)).sum::<f64>() <= work + 1e-6);
                won += shifts()
                    .map(|(s, value)| value.max(-1.0) * market.sold_to(bid, s))
                    .sum::<f64>();
                bound += work * shifts().map(|(s, v)| v - market.price(s)).fold(0.0, f64::max);
            }
            assert!((won - bound).abs() < 1e-6, "seed {seed}: {won} against {bound}");
        }
    }
}
