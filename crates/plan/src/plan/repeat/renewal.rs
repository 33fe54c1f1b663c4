//! Repeats that read newer results than their file names.
//!
//! The blocks stay as they were written, so any repeat still gives all others, and its outputs keep their
//! plain names. A key lists the *substitutes* for the inputs that have been revised or redone.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::fleet::Fleet;
use crate::plan::template::escape_name;
use crate::plan::{Each, Plan, PlanDef, PlanError, PlanKey, Template};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Renewal {
    /// Of the plans of one repeat, those of lower rounds give way.
    pub round: u32,
    /// By the names as they are written.
    pub substitutes: BTreeMap<String, String>,
    /// Those that revisions have given to the substitutes.
    pub tags: BTreeSet<String>,
}

impl Renewal {
    /// With the plain names of the substitutes, as a file would have them.
    pub fn untagged(&self) -> Self {
        let mut substitutes = self.substitutes.clone();
        for name in substitutes.values_mut() {
            let plain = self.tags.iter().find_map(|tag| name.strip_suffix(tag));
            name.truncate(plain.unwrap_or(name).len());
        }
        substitutes.retain(|written, name| written != name);
        Self { substitutes, ..Self::default() }
    }

    /// What it has for an input as that is written.
    pub fn read_for<'a>(&'a self, written: &'a str) -> &'a str {
        self.substitutes.get(written).map_or(written, |it| it)
    }
}

/// A plan's substitutes, for the searches that start from a dataset's name.
#[derive(Debug, Default)]
pub(in crate::plan) struct Substitutes {
    written: FxHashMap<String, Vec<String>>,
    pub templates: Vec<Template>,
}

impl Substitutes {
    pub fn of(def: &PlanDef) -> Result<Self, PlanError> {
        let mut all = Self::default();
        for (written, name) in def.renewal().into_iter().flat_map(|it| &it.substitutes) {
            all.written.entry(name.clone()).or_default().push(written.clone());
            let template = Template::name(&escape_name(name), &Each::default());
            all.templates.push(template.map_err(|error| PlanError::of_key("inputs", error))?);
        }
        Ok(all)
    }

    pub fn is_empty(&self) -> bool {
        self.templates.is_empty()
    }
}

impl PlanDef {
    pub fn renewal(&self) -> Option<&Renewal> {
        self.keys.iter().find_map(|key| match key {
            PlanKey::Renewal(renewal) => Some(renewal),
            _ => None,
        })
    }

    /// The redos that it reads, [untagged](Renewal::untagged).
    pub fn redos_read(&self) -> Renewal {
        self.renewal().map(Renewal::untagged).unwrap_or_default()
    }

    /// Those that a revision of a repeat was given, if it says.
    pub fn substituted(&self) -> Option<&Renewal> {
        self.keys.iter().find_map(|key| match key {
            PlanKey::Substituted(renewal) => Some(renewal),
            _ => None,
        })
    }

    pub fn round(&self) -> u32 {
        self.renewal().map_or(0, |it| it.round)
    }

    /// What it reads where its file has this name, if that is another.
    pub fn substitute(&self, written: &str) -> Option<&str> {
        self.renewal()?.substitutes.get(written).map(String::as_str)
    }
}

impl Plan {
    /// This repeat, with those substitutes in place of any that it has.
    pub fn renewed(&self, renewal: Renewal, fleet: &Fleet) -> Result<Self, PlanError> {
        let mut def = self.def.clone();
        def.keys.retain(|key| !matches!(key, PlanKey::Renewal(_)));
        def.keys.insert(PlanKey::Renewal(renewal));
        Self::new(def, fleet)
    }

    /// Whether its file names this as an input, and it does not make that itself.
    pub fn is_written_input(&self, name: &str) -> bool {
        let mut is_input = false;
        self.written_consumers(name, |_, _| is_input = true);
        is_input && self.producer(name).is_none()
    }

    /// The tasks that read otherwise than in that round of the repeat, at any depth.
    pub fn changed_since(&self, round: &Self) -> Result<BTreeSet<u32>, PlanError> {
        let all = [self, round].into_iter().filter_map(|it| it.def.renewal());
        let written = all.flat_map(|it| it.substitutes.keys());
        let mut readers = Vec::new();
        for name in written.filter(|it| self.def.substitute(it) != round.def.substitute(it)) {
            self.written_consumers(name, |tasks, _| readers.push(tasks));
        }
        self.with_dependents(readers.into_iter().flatten())
    }

    /// What it reads for an input as that is written.
    pub(in crate::plan) fn read_for(&self, written: String) -> String {
        self.def.substitute(&written).map_or(written, Into::into)
    }

    /// The inputs, as they are written, for which it would read this dataset.
    pub fn written_as<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a str> {
        let others = self.substitutes.written.get(name).into_iter().flatten();
        others.map(String::as_str).chain(self.def.substitute(name).is_none().then_some(name))
    }
}
