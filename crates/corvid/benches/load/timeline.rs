//! What was measured, by the time at which each request was due.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

const ROW_S: u64 = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Measure {
    /// From a plan's submission until a result is accepted and readable on the same node.
    Accepted,
    /// From a put until its node knows the item to be on two.
    Saved,
    /// The age of the oldest tokens that one node had and another still lacked.
    Behind,
}

pub struct Timeline {
    pub began: Instant,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    open: HashMap<(Measure, String), Instant>,
    rows: BTreeMap<u64, BTreeMap<Measure, Vec<Duration>>>,
    errors: BTreeMap<String, u64>,
}

impl Timeline {
    pub fn new() -> Self {
        Self { began: Instant::now(), notes: Mutex::default() }
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock().expect("no holder panics")
    }

    pub fn begin(&self, measure: Measure, name: String, due: Instant) {
        self.notes().open.insert((measure, name), due);
    }

    pub fn end(&self, measure: Measure, name: &str) {
        let due = self.notes().open.remove(&(measure, name.into()));
        if let Some(due) = due {
            self.add(measure, due, due.elapsed());
        }
    }

    pub fn add(&self, measure: Measure, at: Instant, value: Duration) {
        let row = (at - self.began).as_secs() / ROW_S * ROW_S;
        self.notes().rows.entry(row).or_default().entry(measure).or_default().push(value);
    }

    pub fn note_error(&self, error: &impl ToString) {
        *self.notes().errors.entry(error.to_string()).or_default() += 1;
    }

    /// What has not ended counts with the time that it has taken so far.
    pub fn print(&self) {
        let open = std::mem::take(&mut self.notes().open);
        for (&(measure, _), &due) in &open {
            self.add(measure, due, due.elapsed());
        }
        let Notes { rows, errors, .. } = std::mem::take(&mut *self.notes());
        println!("due at, s | accepted: median | p99 | saved: worst | tokens behind");
        for (at_s, mut row) in rows {
            let mut cell = |measure, percent: usize| {
                let Some(values) = row.get_mut(&measure) else { return String::new() };
                values.sort_unstable();
                format!("{:.2}", values[(values.len() * percent).div_ceil(100) - 1].as_secs_f64())
            };
            let (median, p99) = (cell(Measure::Accepted, 50), cell(Measure::Accepted, 99));
            let (saved, behind) = (cell(Measure::Saved, 100), cell(Measure::Behind, 100));
            println!("{at_s} | {median} | {p99} | {saved} | {behind}");
        }
        let left = |wanted| open.keys().filter(|(measure, _)| *measure == wanted).count();
        let (tasks, items) = (left(Measure::Accepted), left(Measure::Saved));
        println!("{tasks} tasks were never accepted, and {items} followed items never saved");
        for (error, count) in &errors {
            println!("{count} times: {error}");
        }
    }
}
