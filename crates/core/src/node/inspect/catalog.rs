//! Searches over every stored item. A lander has millions, so they run on a snapshot, away from the
//! node's thread, and give names that the node is then asked about.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Inspector;
use crate::ids::{NameKey, PackId};
use crate::ledger::copies::PackCell;
use crate::pack::{Item, Origin, SharedManifest};
use crate::time::Millis;
use crate::vault::{Entry, PackSet, Vault};

/// The stored packs. Cheap to take.
pub struct Catalog {
    /// Those in memory, each with whether it is unsaved.
    packs: Vec<(SharedManifest, bool)>,
    /// The others, which clash with nothing here.
    stowed: PackSet,
    /// The packs, here or not, that have lost a keeper or are yet to get their second.
    unsaved: PackSet,
    vault: Arc<dyn Vault>,
    /// Raw data that is in doubt, whether or not it is here.
    disputed: Vec<String>,
}

#[derive(Clone, Debug, Default)]
pub struct Filter {
    pub prefix: String,
    pub attributes: BTreeMap<String, String>,
    pub unsaved: bool,
    /// In mission time. A dataset without a time is in no span.
    pub made: Option<Range<Millis>>,
}

impl Inspector<'_> {
    pub fn catalog(&self) -> Catalog {
        let is_unsaved = |pack| {
            let cell = self.node.cx.ledger.pack(self.node.storage.pack_behind(pack));
            self.is_unsaved(cell.map(|it| &**it))
        };
        let shelf = self.node.storage.shelf();
        let packs =
            shelf.packs().map(|stored| (stored.manifest.clone(), is_unsaved(stored.manifest.id)));
        let (stowed, vault) = (shelf.stowed.inventory.packs.clone(), shelf.stowed.vault.clone());
        let mut unsaved = PackSet::default();
        if !stowed.is_empty() {
            self.visit_packs_at_risk(
                |node| self.is_retired(node),
                |start, seqs, tokens| {
                    if self.is_unsaved(Some(tokens)) {
                        unsaved.insert_run(start, seqs);
                    }
                },
            );
        }
        Catalog { packs: packs.collect(), stowed, unsaved, vault, disputed: self.disputed_names() }
    }

    /// Whether a pack with these tokens is short of a copy. A released one needs none.
    pub(super) fn is_unsaved(&self, tokens: Option<&PackCell>) -> bool {
        let cx = &self.node.cx;
        tokens.is_none_or(|it| (!it.released || it.is_renewed_by(cx.me)) && !cx.is_saved(it))
    }

    /// The raw data that is in doubt, whether or not it is here.
    pub(super) fn disputed_names(&self) -> Vec<String> {
        let clashes = self.node.names.rolls().clashes.iter().map(|name| name.to_string());
        clashes.chain(self.node.lookup().short_lists()).collect()
    }

    /// How many stored items are not stowed. The node's memory follows this.
    pub fn items_in_memory(&self) -> usize {
        self.node.storage.shelf().item_count
    }
}

impl Filter {
    pub fn admits(&self, item: &Item) -> bool {
        let attributes = match &item.origin {
            Origin::Raw { attributes } => &attributes[..],
            _ => &[],
        };
        let has = |(key, value)| attributes.iter().any(|pair| (&pair.0, &pair.1) == (key, value));
        let is_in = |span: &Range<Millis>| item.made.is_some_and(|it| span.contains(&it.time()));
        self.admits_name(&item.name)
            && self.made.as_ref().is_none_or(is_in)
            && self.attributes.iter().all(has)
    }

    fn admits_name(&self, name: &str) -> bool {
        // As in a shell, reserved names show only to a prefix that asks for them.
        let hidden = self.prefix.is_empty() && name.starts_with('.');
        name.starts_with(&self.prefix) && !hidden
    }
}

impl Catalog {
    /// The stored copies that are not known to be on two nodes: how many, and their stored bytes. It
    /// reads the manifest of each such pack that is stowed.
    pub fn unsaved(&self) -> (u64, u64) {
        let in_memory = self.packs.iter().filter(|(_, unsaved)| *unsaved).map(|it| it.0.clone());
        let stowed = self.unsaved.iter().filter(|&pack| self.stowed.contains(pack));
        let packs = in_memory.chain(stowed.filter_map(|pack| self.vault.manifest(pack)));
        packs.fold((0, 0), |(items, bytes), it| (items + it.items.len() as u64, bytes + it.size()))
    }

    /// The first `limit` matching names that sort after `after`.
    pub fn names(&self, filter: &Filter, after: &str, limit: usize) -> Vec<String> {
        let packs = self.packs.iter().filter(|(_, unsaved)| *unsaved || !filter.unsaved);
        let items = packs.flat_map(|(pack, _)| &pack.items).filter(|item| filter.admits(item));
        let in_memory = first_after(items.map(|item| &*item.name), after, limit);
        let mut names: BTreeSet<String> = in_memory.into_iter().map(Into::into).collect();
        let mut stowed = BTreeSet::new();
        if !filter.unsaved || self.unsaved.iter().any(|pack| self.stowed.contains(pack)) {
            let later = self.stowed_under(&filter.prefix, after).filter(|(name, pack)| {
                **name > *after && (!filter.unsaved || self.unsaved.contains(*pack))
            });
            let mut read = FxHashMap::default();
            for (name, _) in later.filter(|entry| self.admits(filter, entry, &mut read)) {
                if stowed.insert(name.into()) && stowed.len() >= limit {
                    break;
                }
            }
        }
        names.append(&mut stowed);
        names.into_iter().take(limit).collect()
    }

    fn stowed_under<'a>(
        &'a self,
        prefix: &'a str,
        first: &str,
    ) -> impl Iterator<Item = Entry> + 'a {
        let entries = (!self.stowed.is_empty()).then(|| self.vault.under(prefix, first));
        entries.into_iter().flatten().filter(|&(_, pack)| self.stowed.contains(pack))
    }

    /// `read` holds the matching names of each pack whose manifest has had to be read.
    fn admits(
        &self,
        filter: &Filter,
        (name, pack): &Entry,
        read: &mut FxHashMap<PackId, BTreeSet<NameKey>>,
    ) -> bool {
        if filter.attributes.is_empty() && filter.made.is_none() {
            return filter.admits_name(name);
        }
        let matching = read.entry(*pack).or_insert_with(|| {
            let manifest = self.vault.manifest(*pack);
            let items = manifest.iter().flat_map(|manifest| &manifest.items);
            items.filter(|item| filter.admits(item)).map(|item| NameKey::of(&item.name)).collect()
        });
        matching.contains(&NameKey::of(name))
    }

    /// How many datasets have one of these names, or a name under one of these prefixes.
    pub fn count(&self, names: &BTreeSet<String>, prefixes: &[String]) -> u64 {
        let prefix_of = |name: &str| prefixes.iter().position(|prefix| name.starts_with(prefix));
        let items = self.packs.iter().flat_map(|(pack, _)| &pack.items);
        let in_memory = items.filter(|i| names.contains(&*i.name) || prefix_of(&i.name).is_some());
        let in_memory = FxHashSet::from_iter(in_memory.map(|item| NameKey::of(&item.name)));
        // A stowed copy is counted under the first prefix that covers it.
        let under = prefixes.iter().enumerate().flat_map(|(k, prefix)| {
            self.stowed_under(prefix, "").filter(move |(name, _)| prefix_of(name) == Some(k))
        });
        let named = names.iter().filter(|name| prefix_of(name).is_none()).map(|it| NameKey::of(it));
        let named =
            named.filter(|&name| self.vault.find(name).iter().any(|&it| self.stowed.contains(it)));
        let mut last = None;
        let stowed = under.map(|(name, _)| NameKey::of(&name)).chain(named);
        let stowed = stowed.filter(|&it| last.replace(it) != Some(it) && !in_memory.contains(&it));
        (in_memory.len() + stowed.count()) as u64
    }

    /// Visits the copies of what [`Self::count`] counts. It reads the manifest of each stowed pack.
    /// Each comes with whether it is the first of its name.
    pub fn visit(
        &self,
        names: &BTreeSet<String>,
        prefixes: &[String],
        mut visit: impl FnMut(&Item, bool),
    ) {
        // Of the stowed names, which may be millions, only those that can come again are remembered.
        let mut repeated = FxHashSet::from_iter(names.iter().map(|name| NameKey::of(name)));
        let mut last = None;
        let under = prefixes.iter().flat_map(|prefix| self.stowed_under(prefix, ""));
        let under = under.inspect(|(name, _)| {
            let key = NameKey::of(name);
            repeated.extend(last.replace(key).filter(|&last| last == key));
        });
        let named = names.iter().flat_map(|name| self.vault.find(NameKey::of(name)));
        let named = named.filter(|&pack| self.stowed.contains(pack));
        let stowed = BTreeSet::from_iter(under.map(|(_, pack)| pack).chain(named));
        let matches = |item: &&Item| {
            names.contains(&*item.name) || prefixes.iter().any(|it| item.name.starts_with(it))
        };
        let mut seen = FxHashSet::default();
        for item in self.packs.iter().flat_map(|(pack, _)| &pack.items).filter(matches) {
            visit(item, seen.insert(NameKey::of(&item.name)));
        }
        for manifest in stowed.into_iter().filter_map(|pack| self.vault.manifest(pack)) {
            for item in manifest.items.iter().filter(matches) {
                let key = NameKey::of(&item.name);
                visit(item, !seen.contains(&key));
                seen.extend(repeated.get(&key));
            }
        }
    }

    /// The names that are stored with different bytes, or known to be in doubt. Some may repeat.
    pub fn clashes(&self) -> Vec<String> {
        let items = || self.packs.iter().flat_map(|(pack, _)| &pack.items);
        // A map of all names would take ten times the memory of this list.
        let mut keys: Vec<NameKey> = items().map(|item| NameKey::of(&item.name)).collect();
        keys.sort_unstable();
        let repeated: BTreeSet<_> =
            keys.windows(2).filter(|w| w[0] == w[1]).map(|w| w[0]).collect();
        let twins = items().filter(|item| repeated.contains(&NameKey::of(&item.name)));
        let bindings: BTreeSet<_> = twins.map(|item| (&*item.name, item.blob.hash)).collect();
        let bindings = Vec::from_iter(bindings);
        let names = bindings.chunk_by(|a, b| a.0 == b.0).filter(|hashes| hashes.len() > 1);
        names.map(|hashes| hashes[0].0.to_owned()).chain(self.disputed.clone()).collect()
    }
}

/// The lowest `limit` distinct names above `after`, in memory that follows `limit`.
pub(super) fn first_after<S: Ord + AsRef<str>>(
    names: impl Iterator<Item = S>,
    after: &str,
    limit: usize,
) -> Vec<S> {
    let trim = |first: &mut Vec<S>| {
        // A stable sort merges the runs that are in order already, and most of these are.
        first.sort();
        first.dedup();
        first.truncate(limit);
    };
    let (mut first, mut full) = (Vec::new(), false);
    for name in names.filter(|name| name.as_ref() > after) {
        if !full || name < first[limit - 1] {
            first.push(name);
            if first.len() == limit.saturating_mul(2) {
                trim(&mut first);
                full = first.len() == limit;
            }
        }
    }
    trim(&mut first);
    first
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_the_start_of_the_sorted_names() {
        let names = || (0..500u32).map(|k| (k * k % 211).to_string());
        for (after, limit) in [("", 1), ("", 7), ("150", 40), ("98", 300)] {
            let later = BTreeSet::from_iter(names().filter(|name| name.as_str() > after));
            assert!(later.into_iter().take(limit).eq(first_after(names(), after, limit)));
        }
    }
}
