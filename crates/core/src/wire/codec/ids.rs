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

/// An id is known by its place in the order of spelling.
#[derive(Default)]
pub struct Ids {
    spellings: Vec<Spelling>,
    places: FxHashMap<Spelling, u64>,
    /// For an id and a field, the number that last came right after it there, as a lease's end
    /// does after its clock.
    followers: FxHashMap<(u64, Field), u64>,
    /// By the small number that a spelling starts with.
    newest_of_node: FxHashMap<u16, u64>,
    pub last_node: u16,
    last: u64,
    last_field: Option<Field>,
}

impl Ids {
    pub fn add(&mut self, spelling: &[u8]) -> u64 {
        let place = self.spellings.len() as u64;
        self.spellings.push(spelling.into());
        self.places.insert(spelling.into(), place);
        if let Ok((node, _)) = postcard::take_from_bytes(spelling) {
            self.newest_of_node.insert(node, place);
        }
        place
    }

    pub fn spelling(&self, place: u64) -> Option<&Spelling> {
        self.spellings.get(usize::try_from(place).ok()?)
    }

    /// Most ids are the last one in their field again, which spares a search.
    #[inline]
    pub fn find(&self, spelling: &Spelling, fields: &mut Fields) -> Option<u64> {
        let last =
            Some(*fields.last_number()).filter(|&last| self.spelling(last) == Some(spelling));
        last.or_else(|| self.places.get(spelling).copied())
    }

    pub fn is_full(&self) -> bool {
        self.spellings.len().max(self.followers.len()) > MOST_REMEMBERED
    }

    pub fn code(&self, place: u64, fields: &mut Fields) -> u64 {
        let predicts = |&code: &u64| self.place(code, fields) == Some(place);
        [OF_LAST_NODE, SAME_IN_FIELD, SAME_AS_LAST]
            .into_iter()
            .find(predicts)
            .unwrap_or(FIRST + place)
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
        if after_id {
            let follower = self.followers.entry((self.last, field)).or_insert(*in_field);
            *follower = settle(*follower);
            *in_field = *follower;
        } else {
            *in_field = settle(*in_field);
        }
        *in_field
    }
}
