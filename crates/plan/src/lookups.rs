//! What has been read from disk to answer a question, and is kept while questions go on.

use std::cell::Cell;
use std::fmt;
use std::hash::Hash;

use elsa::FrozenMap;

/// A value goes once it has been unused for so many rounds.
const ROUNDS: u8 = 3;

/// Questions only borrow the node, so it lends values out and grows behind a shared reference.
pub struct Lookups<K, V>(FrozenMap<K, Box<(Cell<u8>, V)>>);

impl<K: Eq + Hash, V> Lookups<K, V> {
    pub fn get_or_read(&self, key: K, read: impl FnOnce() -> Option<V>) -> Option<&V> {
        let (unused_for, value) = match self.0.get(&key) {
            Some(kept) => kept,
            None => self.0.insert(key, Box::new((Cell::new(0), read()?))),
        };
        unused_for.set(0);
        Some(value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.0.as_mut().get_mut(key).map(|kept| &mut kept.1)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.0.as_mut().remove(key).map(|kept| kept.1)
    }

    pub fn end_round(&mut self) {
        self.0.as_mut().retain(|_, kept| {
            *kept.0.get_mut() += 1;
            kept.0.get() < ROUNDS
        });
        self.0.as_mut().shrink_to_fit();
    }
}

impl<K: Eq + Hash, V> Default for Lookups<K, V> {
    fn default() -> Self {
        Self(FrozenMap::default())
    }
}

impl<K, V> fmt::Debug for Lookups<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Lookups").finish_non_exhaustive()
    }
}
