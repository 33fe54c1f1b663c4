//! What both ends remember about the recurring ids that they have met, and predict from it.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::fields::{Field, Fields};

/// The last id in this field.
const SAME_IN_FIELD: u64 = 0;
/// The newest id of the node that was last mentioned, as when a holder precedes its clock.
const OF_LAST_NODE: u64 = 1;
/// The last id in any field.
const SAME_AS_LAST: u64 = 2;
/// Its length and bytes follow.
pub const NEW: u64 = 3;
/// Higher codes count from the first id that was spelled out.
const FIRST: u64 = 4;

/// A session that has met this many ids, or numbers after them, starts afresh.
const MOST_REMEMBERED: usize = 1024;

pub type Spelling = SmallVec<[u8; 16]>;

/// Whether a type's values recur in a message, and are long and random.
pub fn recurs(type_name: &str) -> bool {
    matches!(type_name, "StartId" | "PlanId" | "TermId")
}

/// All that a message reads of one id lies together.
struct Id {
    spelling: Spelling,
    /// The small number that the spelling starts with, while no later one starts with it.
    newest_of: Option<u16>,
    /// For each field, the number that last came right after this id there, as a lease's end does
    /// after its clock.
    followers: SmallVec<[(Field, u64); 2]>,
}

/// An id is known by its place in the order of spelling.
#[derive(Default)]
pub struct Ids {
    ids: Vec<Id>,
    places: FxHashMap<Spelling, u64>,
    follower_count: usize,
    newest_of_node: FxHashMap<u16, u64>,
    pub last_node: u16,
    last: u64,
    last_field: Option<Field>,
}

impl Ids {
    pub fn add(&mut self, spelling: &[u8]) -> u64 {
        let place = self.ids.len() as u64;
        let newest_of = postcard::take_from_bytes(spelling).ok().map(|(node, _)| node);
        if let Some(earlier) = newest_of.and_then(|node| self.newest_of_node.insert(node, place)) {
            self.ids[earlier as usize].newest_of = None;
        }
        self.ids.push(Id { spelling: spelling.into(), newest_of, followers: SmallVec::new() });
        self.places.insert(spelling.into(), place);
        place
    }

    pub fn spelling(&self, place: u64) -> Option<&Spelling> {
        Some(&self.ids.get(usize::try_from(place).ok()?)?.spelling)
    }

    /// Most ids are the last one in their field again, which spares a search.
    #[inline]
    pub fn find(&self, spelling: &Spelling, fields: &mut Fields) -> Option<u64> {
        let last =
            Some(*fields.last_number()).filter(|&last| self.spelling(last) == Some(spelling));
        last.or_else(|| self.places.get(spelling).copied())
    }

    pub fn is_full(&self) -> bool {
        self.ids.len().max(self.follower_count) > MOST_REMEMBERED
    }

    pub fn code(&self, place: u64, fields: &mut Fields) -> u64 {
        match place {
            _ if self.ids[place as usize].newest_of == Some(self.last_node) => OF_LAST_NODE,
            _ if place == *fields.last_number() => SAME_IN_FIELD,
            _ if place == self.last => SAME_AS_LAST,
            _ => FIRST + place,
        }
    }

    /// For any code but [`NEW`].
    #[inline]
    pub fn place(&self, code: u64, fields: &mut Fields) -> Option<u64> {
        match code {
            SAME_IN_FIELD => Some(*fields.last_number()),
            OF_LAST_NODE => self.newest_of_node.get(&self.last_node).copied(),
            SAME_AS_LAST => Some(self.last),
            _ => code.checked_sub(FIRST),
        }
    }

    pub fn used(&mut self, place: u64, fields: &mut Fields) {
        (self.last, self.last_field) = (place, Some(fields.current));
        *fields.last_number() = place;
    }

    /// Passes the current field's likeliest number to `settle`, and remembers the one it returns.
    #[inline]
    pub fn predict(&mut self, fields: &mut Fields, settle: impl FnOnce(u64) -> u64) -> u64 {
        let after_id = self.last_field.is_some_and(|field| fields.follows(field));
        let (field, in_field) = (fields.current, fields.last_number());
        if after_id && let Some(Id { followers, .. }) = self.ids.get_mut(self.last as usize) {
            let known = followers.iter().position(|&(it, _)| it == field);
            let at = known.unwrap_or_else(|| {
                self.follower_count += 1;
                followers.push((field, *in_field));
                followers.len() - 1
            });
            let follower = &mut followers[at].1;
            *follower = settle(*follower);
            *in_field = *follower;
        } else {
            *in_field = settle(*in_field);
        }
        *in_field
    }
}
