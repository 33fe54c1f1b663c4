//! Keeps many items readable, at a cost for each pack and none for each item.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use corvid_protocol::ids::PackId;
use corvid_protocol::pack::Extent;

use crate::error::{Error, Result};
use crate::layout::Layout;
use crate::read::{Reader, Source};
use crate::store::{Pin, Store};
use crate::users::Users;
use crate::verify;

/// Their bytes stay even if their packs are dropped meanwhile.
pub struct Items {
    store: Store,
    packs: BTreeMap<PackId, (Arc<Layout>, Arc<Users>)>,
}

impl Store {
    pub fn keep_readable(&self, items: impl Iterator<Item = Extent>) -> Result<Items> {
        let mut ranges = BTreeMap::<PackId, Range<u64>>::new();
        for item in items {
            let range = ranges.entry(item.pack).or_insert(item.offset..item.offset);
            *range = range.start.min(item.offset)..range.end.max(verify::end(&item));
        }
        let keep = |(id, range)| {
            let state = self.state_with(id);
            let pack = state.packs.get(&id).ok_or(Error::NotStored(id))?;
            Ok((id, (pack.users.keep(pack.layout.slice(range)), pack.users.clone())))
        };
        let packs = ranges.into_iter().map(keep).collect::<Result<_>>()?;
        Ok(Items { store: self.clone(), packs })
    }
}

impl Items {
    pub fn read(&self, item: Extent) -> Result<Reader> {
        let (layout, users) = self.packs.get(&item.pack).ok_or(Error::NotStored(item.pack))?;
        let source = Source::new(&self.store.0.heap.dir, item.pack, layout.clone());
        let pin = Pin { store: self.store.clone(), users: users.clone() };
        Ok(Reader::new(source, pin, &[item], item.offset))
    }
}
