//! Searches over every stored item. A lander has millions, so they run on a snapshot, away from the
//! node's thread, and give names that the node is then asked about.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Inspector;
use crate::ids::{NameKey, PackId};
use crate::ledger::copies::PackCell;
use crate::pack::{Item, SharedManifest};
use crate::time::Millis;
use crate::vault::{Clue, Entry, PackSet, Share, Vault};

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
        let has = |(key, value): (&String, &String)| item.attributes().any(|it| it == (key, value));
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
        if !filter.unsaved || self.unsaved.iter().any(|pack| self.stowed.contains(pack)) {
            names.append(&mut self.stowed_names(filter, after, limit));
        }
        names.into_iter().take(limit).collect()
    }

    /// The index passes over what cannot match, and the manifests judge the rest.
    fn stowed_names(&self, filter: &Filter, after: &str, limit: usize) -> BTreeSet<String> {
        let (mut names, mut read) = (BTreeSet::new(), FxHashMap::default());
        let mut from = Some(Box::from(after.max(&filter.prefix)));
        while let Some(first) = from.take().and_then(|from| self.seek(filter, from)) {
            let later = self.stowed_under(&filter.prefix, &first).filter(|(name, pack)| {
                **name > *after && (!filter.unsaved || self.unsaved.contains(*pack))
            });
            for entry in later {
                if self.admits(filter, &entry, &mut read) {
                    if names.insert(entry.0.into()) && names.len() >= limit {
                        break;
                    }
                } else if entry.0 > first {
                    from = Some(entry.0);
                    break;
                }
            }
        }
        names
    }

    /// The first name, from this one on, that may fit every part of the filter.
    fn seek(&self, filter: &Filter, mut name: Box<str>) -> Option<Box<str>> {
        let attributes = filter.attributes.iter().map(|(key, value)| Clue::Attribute(key, value));
        let clues = Vec::from_iter(attributes.chain(filter.made.as_ref().map(Clue::Made)));
        let (mut turns, mut agreed) = (clues.iter().cycle(), 0);
        while agreed < clues.len() {
            let next = self.vault.seek(&filter.prefix, &name, *turns.next()?)?;
            (agreed, name) = (if next == name { agreed + 1 } else { 1 }, next);
        }
        Some(name)
    }

    /// Adds up the datasets under a prefix, and their copies' stored bytes, by the folder next below it. Those
    /// in no such folder are under the prefix itself. It reads no stowed manifest.
    pub fn usage(&self, prefix: &str) -> BTreeMap<String, (u64, u64)> {
        let mut folders = BTreeMap::<String, (u64, u64)>::new();
        let folder_end =
            |name: &str| prefix.len() + name[prefix.len()..].find('/').map_or(0, |at| at + 1);
        let mut add = |name: &str, count, bytes| {
            let totals = folders.entry(name[..folder_end(name)].into()).or_default();
            *totals = (totals.0 + count, totals.1 + bytes);
        };
        let mut in_memory = BTreeSet::new();
        for item in self.packs.iter().flat_map(|(pack, _)| &pack.items) {
            if item.name.starts_with(prefix) {
                add(&item.name, in_memory.insert(&*item.name).into(), item.blob.size);
            }
        }
        let mut last = String::new();
        self.vault.add_up(prefix, &mut |share| match share {
            Share::Copy { name, pack, bytes } => {
                if self.stowed.contains(pack) {
                    add(name, (name != last && !in_memory.contains(name)).into(), bytes);
                    name.clone_into(&mut last);
                }
                true
            }
            // A pack that has been woken is still in the index, so names in memory are judged one by one.
            Share::Stretch { names, count, bytes, depth } => {
                let folder = &names.start[..folder_end(names.start)];
                let is_in_one_folder = depth == prefix.matches('/').count()
                    || folder != prefix && names.end.starts_with(folder);
                let is_taken = is_in_one_folder && in_memory.range(names.clone()).next().is_none();
                if is_taken {
                    add(names.start, count, bytes);
                }
                is_taken
            }
        });
        folders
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
    use crate::ids::Hash;
    use crate::pack::{Blob, Label, Manifest, Origin, Stamp};
    use crate::vault::Inventory;

    /// A vault that offers stretches by halves, and passes over all that it may.
    #[derive(Debug)]
    struct Halves(Vec<SharedManifest>);

    impl Halves {
        fn items(&self) -> Vec<(&Item, PackId)> {
            let items = self.0.iter().flat_map(|pack| pack.items.iter().map(|it| (it, pack.id)));
            let mut items = Vec::from_iter(items);
            items.sort_by_key(|&(item, pack)| (&item.name, pack));
            items
        }
    }

    fn offer(names: &[&[(&Item, PackId)]], end: &str, take: &mut dyn FnMut(Share) -> bool) {
        let copies = || names.iter().copied().flatten();
        let Some(depth) = copies().map(|it| it.0.name.matches('/').count()).max() else { return };
        let (count, bytes) = (names.len() as u64, copies().map(|it| it.0.blob.size).sum());
        if !end.is_empty()
            && take(Share::Stretch { names: &names[0][0].0.name..end, count, bytes, depth })
        {
            return;
        } else if let [copies] = names {
            for &(item, pack) in *copies {
                take(Share::Copy { name: &item.name, pack, bytes: item.blob.size });
            }
            return;
        }
        let (first, second) = names.split_at(names.len() / 2);
        offer(first, &second[0][0].0.name, take);
        offer(second, end, take);
    }

    impl Vault for Halves {
        fn inventory(&self) -> Inventory {
            unreachable!("a catalog has its own")
        }

        fn has(&self, _: PackId) -> bool {
            unreachable!("a catalog has its own inventory")
        }

        fn manifest(&self, pack: PackId) -> Option<SharedManifest> {
            self.0.iter().find(|it| it.id == pack).cloned()
        }

        fn find(&self, _: NameKey) -> Vec<PackId> {
            unreachable!("no name is looked up")
        }

        fn entries(&self, after: (&str, Option<PackId>)) -> Vec<Entry> {
            let later = self.items().into_iter().filter(|it| (&*it.0.name, Some(it.1)) > after);
            later.map(|(item, pack)| (item.name.clone(), pack)).take(5).collect()
        }

        fn seek(&self, prefix: &str, first: &str, clue: Clue) -> Option<Box<str>> {
            let mut filter = Filter { prefix: prefix.into(), ..Filter::default() };
            match clue {
                Clue::Attribute(key, value) => {
                    _ = filter.attributes.insert(key.into(), value.into())
                }
                Clue::Made(span) => filter.made = Some(span.clone()),
            }
            let mut items = self.items().into_iter().map(|(item, _)| item);
            items.find(|it| *it.name >= *first && filter.admits(it)).map(|it| it.name.clone())
        }

        fn add_up(&self, prefix: &str, take: &mut dyn FnMut(Share) -> bool) {
            let mut items = self.items();
            items.retain(|it| it.0.name.starts_with(prefix));
            offer(&Vec::from_iter(items.chunk_by(|a, b| a.0.name == b.0.name)), "", take);
        }
    }

    #[test]
    fn totals_and_searches_are_the_same_whichever_packs_are_stowed_or_woken() {
        let item = |k: u32| {
            let folder = ["raw/", "raw/a/", "raw/a-", "raw/b/c/", "rawer/", ""][k as usize % 6];
            let blob = Blob { hash: Hash::VOID, size: k.into(), tree: false };
            let attributes = [("x", k % 5), ("y", k % 7)].map(|(a, b)| (a.into(), b.to_string()));
            let origin = Origin::Raw { attributes: attributes.into() };
            let made = Stamp::at(Millis::from(k) * 1000);
            Item { made, ..Item::new(format!("{folder}{}", k * k % 31), blob, origin) }
        };
        let pack = |seq: u32| {
            let label = Label { to: Vec::new(), priority: 5, due: None };
            let items = (seq * 10..seq * 10 + 10).map(item).collect();
            Arc::new(Manifest { id: PackId { seq, ..PackId::default() }, label, items })
        };
        let set_of = |seqs| {
            let mut packs = PackSet::default();
            packs.insert_run(PackId::default().start, seqs);
            packs
        };
        let catalog = |stowed: Range<u32>, indexed: Range<u32>| Catalog {
            packs: (0..20).filter(|it| !stowed.contains(it)).map(|it| (pack(it), false)).collect(),
            stowed: set_of(stowed),
            unsaved: PackSet::default(),
            vault: Arc::new(Halves(indexed.map(pack).collect())),
            disputed: Vec::new(),
        };
        let plain = catalog(0..0, 0..0);
        assert_eq!(plain.usage("").values().map(|it| it.1).sum::<u64>(), (0..200).sum());
        for other in [catalog(0..20, 0..20), catalog(2..19, 1..19), catalog(5..9, 0..20)] {
            for prefix in ["", "raw", "raw/", "raw/a", "raw/b/c/1", "none"] {
                assert_eq!(other.usage(prefix), plain.usage(prefix), "{prefix}");
                for (x, y, made) in
                    [("1", "3", None), ("2", "", Some(50_000..120_000)), ("9", "", None)]
                {
                    let attributes = [("x", x), ("y", y)].into_iter().filter(|it| !it.1.is_empty());
                    let attributes = attributes.map(|(a, b)| (a.into(), b.into())).collect();
                    let filter = Filter { prefix: prefix.into(), attributes, made, unsaved: false };
                    for (after, limit) in [("", 99), ("raw/a/", 2)] {
                        let [found, right] =
                            [&other, &plain].map(|it| it.names(&filter, after, limit));
                        assert_eq!(found, right, "{filter:?}");
                    }
                }
            }
        }
    }

    #[test]
    fn a_page_is_the_start_of_the_sorted_names() {
        let names = || (0..500u32).map(|k| (k * k % 211).to_string());
        for (after, limit) in [("", 1), ("", 7), ("150", 40), ("98", 300)] {
            let later = BTreeSet::from_iter(names().filter(|name| name.as_str() > after));
            assert!(later.into_iter().take(limit).eq(first_after(names(), after, limit)));
        }
    }
}
