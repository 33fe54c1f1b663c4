//! The book of names: what a node remembers of datasets whose bytes it no longer has.
//!
//! Other bytes can come under a name at any time, and a prefix can be sealed at any time, so nothing
//! is ever taken out. The book has a *page* for each pack. Pages are records, written in the step that
//! deletes the pack, and the driver keeps them out of memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Debug;
use std::ops::{Bound, Range};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::{PackId, TaskId};
use crate::ledger::posts::Print;
use crate::ledger::rolls::Fingerprint;
use crate::pack::Attributes;
use crate::vault::{Entry, PackSet, Vault};

/// No name can hold it. It begins the key of each line that is not of raw data, so that a search
/// under a prefix meets only one kind.
const NOT_RAW: &str = "\0";
const AFTER_NOT_RAW: &str = "\u{1}";
/// Short, so that small tests read more than once.
const ENTRIES_AT_ONCE: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Page(pub Vec<Line>);

pub type SharedPage = Arc<Page>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Line {
    pub name: Box<str>,
    pub fact: Fact,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fact {
    Raw(Fingerprint),
    Accepted(Box<Accepted>),
    /// The item was moved to this page's pack, and was born in that one.
    Born(PackId),
    /// What its put on this node said besides the bytes, if that was not the default.
    Given {
        priority: u8,
        attributes: Attributes,
    },
}

/// What comparing an accepted result takes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Accepted {
    pub task: TaskId,
    pub print: Print,
    /// The first and the end of each stretch of inputs that a gather did without.
    pub voids: Vec<(u32, u32)>,
}

impl Accepted {
    pub fn lacked(&self, position: u32) -> bool {
        self.voids.iter().any(|&(start, end)| Range { start, end }.contains(&position))
    }
}

/// Which lines a search is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Raw,
    Rest,
}

impl Part {
    fn key(self, name: &str) -> String {
        match self {
            Self::Raw => name.into(),
            Self::Rest => [NOT_RAW, name].concat(),
        }
    }
}

impl Line {
    fn part(&self) -> Part {
        if let Fact::Raw(_) = self.fact { Part::Raw } else { Part::Rest }
    }

    /// What a driver indexes it by.
    pub fn key(&self) -> String {
        self.part().key(&self.name)
    }
}

impl Page {
    /// An estimate of its encoded size, with its pack's id.
    pub fn most_bytes(&self) -> usize {
        let lines = self.0.iter().map(|line| line.name.len() + size_of::<Fact>());
        size_of::<PackId>() + lines.sum::<usize>()
    }

    pub fn raw(&self) -> impl Iterator<Item = (&str, Fingerprint)> {
        self.0.iter().filter_map(|line| match line.fact {
            Fact::Raw(bytes) => Some((&*line.name, bytes)),
            _ => None,
        })
    }

    /// Lines are kept in order.
    pub fn facts_of(&self, name: &str) -> impl Iterator<Item = &Fact> {
        let first = self.0.partition_point(|line| *line.name < *name);
        self.0[first..].iter().take_while(move |line| *line.name == *name).map(|line| &line.fact)
    }

    /// Where the item of this name was born, if that was in another pack.
    pub fn born(&self, name: &str) -> Option<PackId> {
        self.facts_of(name)
            .find_map(|it| if let Fact::Born(pack) = *it { Some(pack) } else { None })
    }

    /// Only the lines that [`Self::born`] needs. Few pages have any.
    pub fn births(&self) -> Self {
        Self(self.0.iter().filter(|line| matches!(line.fact, Fact::Born(_))).cloned().collect())
    }
}

/// A driver's pages, and its index of them. The rules of a [`Vault`] hold for it.
///
/// It takes a page in some time after its record is durable, or never. A node is started
/// with the records of those that it has not taken.
pub trait Book: Debug + Send + Sync {
    fn is_empty(&self) -> bool;

    /// The packs that have a page. A node asks only at its start.
    fn packs(&self) -> PackSet;

    fn has(&self, pack: PackId) -> bool;

    fn page(&self, pack: PackId) -> Option<SharedPage>;

    /// The packs that may have a line with this [key](Line::key).
    fn find(&self, key: &str) -> Vec<PackId>;

    /// As [`Vault::entries`], of the lines' keys.
    fn entries(&self, after: (&str, Option<PackId>)) -> Vec<Entry>;
}

/// A book in memory.
#[derive(Debug, Default)]
pub struct Pages {
    pages: BTreeMap<PackId, SharedPage>,
    index: BTreeSet<Entry>,
}

impl Pages {
    pub const fn new() -> Self {
        Self { pages: BTreeMap::new(), index: BTreeSet::new() }
    }

    pub fn insert(&mut self, pack: PackId, page: SharedPage) {
        self.index.extend(page.0.iter().map(|line| (line.key().into(), pack)));
        self.pages.insert(pack, page);
    }

    fn remove(&mut self, pack: PackId) {
        for line in self.pages.remove(&pack).iter().flat_map(|page| &page.0) {
            self.index.remove(&(line.key().into(), pack));
        }
    }

    fn from(&self, (key, pack): (&str, Option<PackId>)) -> impl Iterator<Item = &Entry> + use<'_> {
        let first = match pack {
            Some(pack) => Bound::Excluded((key.into(), pack)),
            None => Bound::Included((key.into(), PackId::default())),
        };
        self.index.range::<Entry, _>((first, Bound::Unbounded))
    }
}

impl Book for Pages {
    fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    fn packs(&self) -> PackSet {
        let mut packs = PackSet::default();
        packs.extend(self.pages.keys().copied());
        packs
    }

    fn has(&self, pack: PackId) -> bool {
        self.pages.contains_key(&pack)
    }

    fn page(&self, pack: PackId) -> Option<SharedPage> {
        self.pages.get(&pack).cloned()
    }

    fn find(&self, key: &str) -> Vec<PackId> {
        self.from((key, None)).take_while(|it| *it.0 == *key).map(|it| it.1).collect()
    }

    fn entries(&self, after: (&str, Option<PackId>)) -> Vec<Entry> {
        self.from(after).take(ENTRIES_AT_ONCE).cloned().collect()
    }
}

/// A node's whole book: the driver's, and the pages that have yet to reach it.
#[derive(Debug)]
pub struct Register {
    vault: Arc<dyn Vault>,
    fresh: Pages,
    /// The packs of those pages, oldest first.
    queue: VecDeque<PackId>,
    /// All that have a page.
    packs: PackSet,
}

impl Register {
    pub fn new(vault: Arc<dyn Vault>) -> Self {
        Self { packs: vault.book().packs(), vault, fresh: Pages::new(), queue: VecDeque::new() }
    }

    fn books(&self) -> impl Iterator<Item = &dyn Book> {
        [&self.fresh, self.vault.book()].into_iter().filter(|book| !book.is_empty())
    }

    pub fn is_empty(&self) -> bool {
        self.books().next().is_none()
    }

    pub fn has(&self, pack: PackId) -> bool {
        self.books().any(|book| book.has(pack))
    }

    pub fn page(&self, pack: PackId) -> Option<SharedPage> {
        self.books().find_map(|book| book.page(pack))
    }

    pub fn packs(&self) -> &PackSet {
        &self.packs
    }

    /// Gives the pack a page if it has none, and adds the lines that it lacks. Gives the page if that changed it.
    #[must_use = "a changed page must be written"]
    pub fn enter_page(&mut self, pack: PackId, mut lines: Vec<Line>) -> Option<SharedPage> {
        let old = self.page(pack);
        lines.extend(old.iter().flat_map(|page| &page.0).cloned());
        lines.sort_unstable();
        lines.dedup();
        if old.is_some_and(|old| lines.len() <= old.0.len()) {
            return None;
        }
        lines.shrink_to_fit();
        let page = Arc::new(Page(lines));
        self.load(pack, page.clone());
        Some(page)
    }

    pub fn load(&mut self, pack: PackId, page: SharedPage) {
        if !self.fresh.has(pack) {
            self.queue.push_back(pack);
        }
        self.fresh.insert(pack, page);
        self.packs.insert(pack);
    }

    /// Takes the pages out of memory that the driver now has.
    pub fn forget_written(&mut self) {
        while let Some(&pack) = self.queue.front()
            && self.vault.book().page(pack) == self.fresh.page(pack)
        {
            self.queue.pop_front();
            self.fresh.remove(pack);
        }
    }

    /// The pages that have a line of this name in that part, in the order of their packs.
    pub fn pages_with(&self, part: Part, name: &str) -> Vec<(PackId, SharedPage)> {
        let packs = self.packs_with(part, name).into_iter();
        packs.filter_map(|pack| Some((pack, self.page(pack)?))).collect()
    }

    /// The packs of those pages. It reads none of them.
    pub fn packs_with(&self, part: Part, name: &str) -> Vec<PackId> {
        let mut packs = Vec::from_iter(self.books().flat_map(|book| book.find(&part.key(name))));
        packs.sort_unstable();
        packs.dedup();
        packs
    }

    fn facts<T>(
        &self,
        part: Part,
        name: &str,
        pick: impl Fn(PackId, &Fact) -> Option<T>,
    ) -> Vec<T> {
        let mut found = Vec::new();
        for (pack, page) in self.pages_with(part, name) {
            found.extend(page.facts_of(name).filter_map(|fact| pick(pack, fact)));
        }
        found
    }

    /// The raw data that has had this name.
    pub fn raw(&self, name: &str) -> Vec<(PackId, Fingerprint)> {
        self.facts(Part::Raw, name, |pack, fact| match *fact {
            Fact::Raw(bytes) => Some((pack, bytes)),
            _ => None,
        })
    }

    /// The accepted results that have had this name.
    pub fn accepted(&self, name: &str) -> Vec<Accepted> {
        self.facts(Part::Rest, name, |_, fact| match fact {
            Fact::Accepted(result) => Some(Accepted::clone(result)),
            _ => None,
        })
    }

    /// The packs that are known to have held the item of this name and birth.
    pub fn kin(&self, name: &str, birth: PackId) -> Vec<PackId> {
        let moved_to = |pack, fact: &Fact| (*fact == Fact::Born(birth)).then_some(pack);
        let mut packs = self.facts(Part::Rest, name, moved_to);
        packs.push(birth);
        packs
    }

    /// The packs through which a release can cover an item that lies in `pack`.
    pub fn packs_of(
        &self,
        name: &str,
        pack: PackId,
        born: Option<PackId>,
    ) -> SmallVec<[PackId; 1]> {
        [pack].into_iter().chain(born.into_iter().flat_map(|born| self.kin(name, born))).collect()
    }

    /// The names under a prefix from `first` on, in order, with their packs.
    pub fn under(&self, part: Part, prefix: &str, first: &str) -> impl Iterator<Item = Entry> {
        let prefix = part.key(prefix);
        let first = match part {
            Part::Raw => first.max(&prefix).max(AFTER_NOT_RAW).to_string(),
            Part::Rest => part.key(first).max(prefix.clone()),
        };
        let [mut fresh, mut written] = [&self.fresh, self.vault.book()].map(|book| {
            let prefix = prefix.clone();
            let next = move |entries: &Vec<Entry>| {
                let (key, pack) = entries.last().filter(|(key, _)| key.starts_with(&prefix))?;
                Some(book.entries((key, Some(*pack))))
            };
            let entries = (!book.is_empty()).then(|| book.entries((&first, None)));
            std::iter::successors(entries, next).flatten().peekable()
        });
        let merged = std::iter::from_fn(move || match (fresh.peek(), written.peek()) {
            (Some(a), Some(b)) if a == b => written.next().and(fresh.next()),
            (Some(a), Some(b)) if a > b => written.next(),
            _ => fresh.next().or_else(|| written.next()),
        });
        let entries = merged.take_while(move |(key, _)| key.starts_with(&prefix));
        entries.map(|(key, pack)| (key.strip_prefix(NOT_RAW).unwrap_or(&key).into(), pack))
    }
}
