//! A few prefixes that between them begin every name which a plan makes, or reads.

mod folders;

use std::collections::BTreeSet;

pub use self::folders::Bookmark;
use super::Plan;
use super::template::Template;

/// Up to this many names stand for themselves, so that small plans are told apart whatever they
/// call their datasets.
const MOST_NAMES: usize = 128;
/// More are cut short until this many prefixes are left. A node keeps these for every plan.
const MOST_PREFIXES: usize = 16;
/// Templates that stand for more names than this together are outlined by their first text alone.
const MOST_RENDERED: u64 = 4096;

#[derive(Clone, Debug)]
pub struct Outline {
    prefixes: BTreeSet<Box<[u8]>>,
    /// The length at which names are cut, once there have been too many.
    cut: Option<usize>,
}

impl Outline {
    fn of<T: AsRef<str>>(texts: impl Iterator<Item = T>) -> Self {
        let mut outline = Self { prefixes: BTreeSet::new(), cut: None };
        // Neighbours mostly share their prefix, and one comparison is quicker than a search.
        let mut last = None;
        for text in texts {
            let prefix = |text| shorten(text, outline.cut.unwrap_or(usize::MAX));
            let bytes = text.as_ref().as_bytes();
            if last.as_ref().map(|last: &T| prefix(last.as_ref().as_bytes())) != Some(prefix(bytes))
            {
                outline.add(bytes);
                last = Some(text);
            }
        }
        outline
    }

    fn of_templates<'t>(templates: impl Iterator<Item = &'t Template> + Clone) -> Self {
        if count(templates.clone()) <= MOST_RENDERED {
            Self::of(templates.flat_map(Template::all))
        } else {
            Self::of(templates.map(|template| &template.head))
        }
    }

    fn add(&mut self, text: &[u8]) {
        let text = shorten(text, self.cut.unwrap_or(usize::MAX));
        if self.prefixes.contains(text) {
            return;
        }
        self.prefixes.insert(text.into());
        while self.prefixes.len() > self.cut.map_or(MOST_NAMES, |_| MOST_PREFIXES) {
            let cut = self.prefixes().map(<[u8]>::len).max().unwrap_or(1) - 1;
            self.prefixes = self.prefixes().map(|prefix| shorten(prefix, cut).into()).collect();
            self.cut = Some(cut);
        }
    }

    /// False only if no name of either can begin with a name of the other.
    pub fn meets(&self, other: &Self) -> bool {
        other.prefixes().any(|prefix| self.meets_prefix(prefix))
    }

    pub fn meets_prefix(&self, other: &[u8]) -> bool {
        self.prefixes().any(|own| own.starts_with(other) || other.starts_with(own))
    }

    pub fn prefixes(&self) -> impl Iterator<Item = &[u8]> {
        self.prefixes.iter().map(|prefix| &**prefix)
    }
}

fn shorten(text: &[u8], length: usize) -> &[u8] {
    &text[..text.len().min(length)]
}

fn count<'t>(templates: impl Iterator<Item = &'t Template>) -> u64 {
    templates.map(Template::count).sum()
}

impl Plan {
    /// Whether it is a table whose outline shows that it does not make the name.
    pub(super) fn is_table_without(&self, name: &str) -> bool {
        self.table.is_some() && {
            let Outline { prefixes, cut } = self.outputs_outline();
            !prefixes.contains(shorten(name.as_bytes(), cut.unwrap_or(usize::MAX)))
        }
    }

    pub fn outputs_outline(&self) -> &Outline {
        &self.outlines()[0]
    }

    pub fn inputs_outline(&self) -> &Outline {
        &self.outlines()[1]
    }

    /// Every name that it makes or reads, some perhaps twice, unless there are more than `most`.
    pub fn names_if_few(&self, most: u64) -> Option<Vec<String>> {
        if self.table.is_none() {
            let templates = self.output_templates().chain(self.input_templates());
            let is_few = count(templates.clone()) <= most;
            return is_few.then(|| templates.flat_map(Template::all).collect());
        }
        let names = self.blocks.iter().map(|b| b.tasks.len() as u64 * u64::from(1 + b.input_count));
        let of_task = |task| self.inputs(task).into_iter().chain([self.name(task)]);
        (names.sum::<u64>() <= most).then(|| (0..self.task_count()).flat_map(of_task).collect())
    }

    fn outlines(&self) -> &[Outline; 2] {
        let tasks = || 0..self.task_count();
        self.outlines.get_or_init(|| match &self.table {
            Some(table) => [
                Outline::of(tasks().map(|task| table.name(task))),
                Outline::of(tasks().flat_map(|task| table.inputs(task))),
            ],
            None => [
                Outline::of_templates(self.output_templates()),
                Outline::of_templates(self.input_templates()),
            ],
        })
    }

    fn output_templates(&self) -> impl Iterator<Item = &Template> + Clone {
        self.templates.iter().map(|block| &block.name)
    }
}
