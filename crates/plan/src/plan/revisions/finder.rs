//! Which of many versions of a plan can bear on a name, so that a question need not go through them all.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::ids::PlanId;
use crate::plan::Plan;

/// So few revisions are quicker to ask in turn.
const FEW_REVISIONS: usize = 4;
/// The most names to list, in about 50 MB.
const MOST_NAMES: u64 = 1_000_000;

/// Among the plans that it was made for, in their order.
pub(super) type Places = SmallVec<[usize; 8]>;
type Listing = FxHashMap<u64, SmallVec<[u32; 4]>>;

pub(super) struct Finder<'p> {
    places: FxHashMap<PlanId, usize>,
    /// For each plan, the revisions that replace or drop any of its tasks.
    replacers: FxHashMap<PlanId, Places>,
    tags: FxHashMap<&'p str, Places>,
    tag_lengths: Vec<usize>,
    names: RefCell<Names<'p>>,
}

/// A revision's names are listed once as many questions have been asked as it has names. So a few
/// questions list nothing, and no number of them costs much more than the better of the two ways.
#[derive(Default)]
struct Names<'p> {
    questions: u64,
    /// The revisions that may yet be listed, each with its number of names, the smallest last.
    in_line: Vec<(u64, usize, &'p Plan)>,
    unlisted: Places,
    /// By the hashes of plain names, and of inputs.
    makers: Listing,
    readers: Listing,
}

fn count_names(plan: &Plan) -> u64 {
    plan.blocks.iter().map(|it| it.tasks.len() as u64 * (1 + u64::from(it.input_count))).sum()
}

impl<'p> Finder<'p> {
    pub fn new(plans: &[(PlanId, &'p Plan)]) -> Self {
        let (mut places, mut replacers, mut tags) = Default::default();
        let mut names = Names { unlisted: (0..plans.len()).collect(), ..Names::default() };
        let mut tag_lengths = Vec::new();
        for (place, &(id, plan)) in plans.iter().enumerate() {
            FxHashMap::entry(&mut places, id).or_insert(place);
            let Some(revision) = plan.def.revision() else { continue };
            for &(old, _) in &revision.replaces {
                FxHashMap::<_, Places>::entry(&mut replacers, old).or_default().push(place);
            }
            FxHashMap::<_, Places>::entry(&mut tags, &*revision.tag).or_default().push(place);
            tag_lengths.push(revision.tag.len());
            names.in_line.push((0, place, plan));
        }
        tag_lengths.sort_unstable();
        tag_lengths.dedup();
        names.line_up();
        Self { places, replacers, tags, tag_lengths, names: names.into() }
    }

    pub fn place(&self, plan: PlanId) -> Option<usize> {
        self.places.get(&plan).copied()
    }

    pub fn replacers(&self, plan: PlanId) -> &[usize] {
        self.replacers.get(&plan).map_or(&[], |it| it)
    }

    /// The revisions with whose tag the name ends.
    pub fn taggers(&self, name: &str) -> Places {
        let endings =
            self.tag_lengths.iter().filter_map(|&it| name.get(name.len().checked_sub(it)?..));
        let mut places =
            Places::from_iter(endings.filter_map(|it| self.tags.get(it)).flatten().copied());
        places.sort_unstable();
        places
    }

    /// Every plan with a version of the plain name is among these.
    pub fn makers(&self, plain: &str) -> Places {
        self.names.borrow_mut().find(plain, |names| &names.makers)
    }

    /// Every plan that reads the dataset is among these.
    pub fn readers(&self, dataset: &str) -> Places {
        self.names.borrow_mut().find(dataset, |names| &names.readers)
    }
}

impl Names<'_> {
    fn line_up(&mut self) {
        if self.in_line.len() <= FEW_REVISIONS {
            return self.in_line.clear();
        }
        self.in_line.iter_mut().for_each(|it| it.0 = count_names(it.2));
        self.in_line.sort_unstable_by_key(|it| (it.0, it.1));
        let mut sum = 0;
        self.in_line.retain(|it| {
            sum += it.0;
            sum <= MOST_NAMES
        });
        self.in_line.reverse();
    }

    fn find(&mut self, name: &str, listing: fn(&Self) -> &Listing) -> Places {
        self.questions += 1;
        while let Some((_, place, plan)) = self.in_line.pop_if(|it| it.0 < self.questions) {
            self.list(place, plan);
        }
        let listed = listing(self).get(&xxh3_64(name.as_bytes())).into_iter().flatten();
        let mut places = self.unlisted.clone();
        places.extend(listed.map(|&place| place as usize));
        places.sort();
        places
    }

    fn list(&mut self, place: usize, plan: &Plan) {
        self.unlisted.retain(|it| *it != place);
        let add = |listing: &mut Listing, name: String| {
            let places = listing.entry(xxh3_64(name.as_bytes())).or_default();
            places.extend(Some(place as u32).filter(|it| places.last() != Some(it)));
        };
        for task in 0..plan.task_count() {
            add(&mut self.makers, plan.plain_name(task));
            plan.inputs(task).into_iter().for_each(|input| add(&mut self.readers, input));
        }
    }
}
