//! Standing plans, which repeat at a fixed period.
//!
//! Each repeat is an ordinary plan, in whose blocks one variable has the repeat's number as its only
//! value. So any repeat's definition gives all the others, and there is no further object to keep.

mod renewal;

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

pub use self::renewal::Renewal;
pub(super) use self::renewal::Substitutes;
use super::{MAX_SPAN, Plan, PlanDef, PlanError, PlanKey, Values};
use crate::fleet::Fleet;
use crate::ids::digest_of;
use crate::time::{MINUTE, Millis};

/// Every repeat leaves a header and a definition on each node, as any plan does.
const SHORTEST_PERIOD: Millis = MINUTE;
/// The longest name of a standing plan, which leaves room for any repeat's number.
const MOST_NAME_BYTES: usize = 200;

/// The digest of a standing plan's first repeat as it was written, with the versions that its node had.
pub type StandingId = [u8; 8];

/// What makes a plan one repeat of a standing plan.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Repeat {
    pub standing: StandingId,
    /// The standing plan's name.
    pub name: String,
    pub variable: String,
    pub number: u32,
    pub first: u32,
    /// The number of the last repeat, if there is one.
    pub last: Option<u32>,
    pub period: Millis,
    /// Without this, the first repeat begins when it is submitted.
    pub start: Option<TimeOfDay>,
}

/// Days count from the start of mission time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimeOfDay {
    pub day: Millis,
    pub since_midnight: Millis,
}

impl TimeOfDay {
    /// A mission time, which is a time of a day that outlasts any mission.
    pub fn once(at: Millis) -> Self {
        Self { day: Millis::MAX, since_midnight: at }
    }

    pub fn is_once(self) -> bool {
        self.day == Millis::MAX
    }
}

impl Repeat {
    /// When this repeat begins, if the first was submitted at that mission time.
    pub fn begins(&self, submitted: Millis) -> Millis {
        let on_that_day = |at: TimeOfDay| submitted - submitted % at.day + at.since_midnight;
        let later = self.period.saturating_mul((self.number - self.first).into());
        self.start.map_or(submitted, on_that_day).saturating_add(later)
    }

    pub fn has(&self, number: u32) -> bool {
        (self.first..=self.last.unwrap_or(u32::MAX)).contains(&number)
    }

    /// The repeats that a planner means by `survey-3`, `survey-3..5` or `survey-3..`, whether or not
    /// they have been made. `survey` alone means the `current` one and all later ones.
    pub fn numbers_named(&self, name: &str, current: u32) -> Option<RangeInclusive<u32>> {
        let number = |digits: &str| digits.parse().ok().filter(|it: &u32| it.to_string() == digits);
        let (first, last) = match name.strip_prefix(&self.name)? {
            "" => (current, u32::MAX),
            rest => match rest.strip_prefix('-').map(|it| (it, it.split_once("..")))? {
                (only, None) => (number(only)?, number(only)?),
                (_, Some((first, ""))) => (number(first)?, u32::MAX),
                (_, Some((first, last))) => (number(first)?, number(last)?),
            },
        };
        let first = first.max(self.first);
        (self.has(first) && first <= last).then_some(first..=last)
    }

    /// Gives its variable among these that value.
    pub(super) fn fill_in(&self, variables: &mut [(String, Values)], value: &Values) {
        let own = variables.iter_mut().filter(|(name, _)| *name == self.variable);
        for it in own {
            it.1 = value.clone();
        }
    }

    /// Its variable, as a block would list it.
    pub fn value(&self) -> (String, Values) {
        (self.variable.clone(), Values::range(self.number.into(), self.number.into()))
    }
}

impl PlanDef {
    pub fn repeat(&self) -> Option<&Repeat> {
        self.keys.iter().find_map(|key| match key {
            PlanKey::Repeat(repeat) => Some(repeat),
            _ => None,
        })
    }

    /// Makes this the first repeat of a standing plan. Only its schedule is taken from `repeat`.
    pub(super) fn into_standing(mut self, mut repeat: Repeat) -> Self {
        (repeat.name, repeat.number) = (std::mem::take(&mut self.name), repeat.first);
        for block in &mut self.blocks {
            block.each.push(repeat.value());
        }
        repeat.standing = self.clone().into_digest(&repeat);
        self.numbered(repeat)
    }

    fn into_digest(mut self, repeat: &Repeat) -> StandingId {
        // Tools that save a plan may reorder the keys of `each`, and it is still the same plan.
        for block in &mut self.blocks {
            block.each.sort_by(|a, b| a.0.cmp(&b.0));
        }
        digest_of(&(self.content_hash(), repeat)).to_le_bytes()
    }

    /// The id that its standing plan would have if no kind had a version. So it is the same for one
    /// file, whichever node took that.
    pub fn standing_file(&self) -> Option<StandingId> {
        let first =
            self.repeat().map(|it| Repeat { standing: [0; 8], number: it.first, ..it.clone() })?;
        let mut written = Self { name: String::new(), ..self.clone().numbered(first.clone()) };
        written.keys.retain(|key| !matches!(key, PlanKey::Repeat(_)));
        for block in &mut written.blocks {
            block.kind_version.clear();
        }
        Some(written.into_digest(&first))
    }

    fn numbered(mut self, repeat: Repeat) -> Self {
        for block in &mut self.blocks {
            repeat.fill_in(&mut block.each, &repeat.value().1);
        }
        self.name = format!("{}-{}", repeat.name, repeat.number);
        self.keys.retain(|key| !matches!(key, PlanKey::Repeat(_) | PlanKey::Renewal(_)));
        self.keys.insert(PlanKey::Repeat(repeat));
        self
    }
}

impl Plan {
    /// Another repeat of the same standing plan, if it has one of that number. Like a plan that is
    /// submitted now, it runs the versions of its programs that the fleet has now. It has no substitutes.
    pub fn repeated(&self, number: u32, fleet: &Fleet) -> Option<Result<Self, PlanError>> {
        let repeat = self.def.repeat().filter(|repeat| repeat.has(number))?;
        let mut def = self.def.clone().numbered(Repeat { number, ..repeat.clone() });
        for block in &mut def.blocks {
            if let Some(kind) = fleet.kinds.get(&block.kind) {
                block.kind_version.clone_from(&kind.version);
            }
        }
        Some(Self::new(def, fleet))
    }

    /// Refuses a standing plan whose later repeats could not be taken.
    pub(super) fn check_repeats(&self, fleet: &Fleet) -> Result<(), PlanError> {
        let Some(repeat) = self.def.repeat() else { return Ok(()) };
        let refuse = |cause: String| Err(PlanError::of_key("repeat", cause));
        if !(SHORTEST_PERIOD..=MAX_SPAN).contains(&repeat.period) {
            return refuse("`every` must be from a minute to a century".into());
        } else if !repeat.has(repeat.number) {
            return refuse("`last` is below `first`".into());
        } else if repeat.start.is_some_and(|at| at.since_midnight >= at.day) {
            return refuse("`start` is not a time of day".into());
        } else if !(1..=MOST_NAME_BYTES).contains(&repeat.name.len()) {
            let cause = format!("a standing plan's name must have 1 to {MOST_NAME_BYTES} bytes");
            return Err(PlanError::of_key("name", cause));
        }
        let hole = format!("{{{}}}", repeat.variable);
        for (position, block) in self.def.blocks.iter().enumerate() {
            let flaw = |key, cause: String| Err(PlanError::of_key(key, cause).in_block(position));
            if !block.name.contains(&hole) {
                return flaw("name", format!("a name is bound once, so it must hold {hole}"));
            } else if block.near.iter().chain(&block.deliver).any(|node| node.contains(&hole)) {
                let key =
                    if block.near.iter().any(|n| n.contains(&hole)) { "near" } else { "deliver" };
                return flaw(key, format!("every repeat uses the same nodes, so leave out {hole}"));
            }
        }
        // Names grow with the number, and where one number runs into the next they can coincide.
        let furthest = repeat.last.unwrap_or(u32::MAX);
        let others = [1, 10, 11].map(|later| repeat.number.saturating_add(later));
        for number in others.into_iter().chain([furthest]).filter(|&it| it != repeat.number) {
            let Some(other) = self.repeated(number, fleet).transpose()? else { continue };
            if let Some(name) = other.shared_output(self) {
                return refuse(format!("repeats {} and {number} both make {name}", repeat.number));
            }
        }
        Ok(())
    }
}
