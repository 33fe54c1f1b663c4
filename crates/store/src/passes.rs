//! Passes over stored items that go a step at a time, so that no call lasts longer for a larger item.

use std::collections::VecDeque;
use std::sync::Arc;

use corvid_protocol::ids::PackId;
use corvid_protocol::pack::{Blob, Extent};

use crate::error::{Error, Result};
use crate::layout::Layout;
use crate::read::{Source, Verdict};
use crate::sound::{Salvage, SoundItem};
use crate::stage::{StagedBytes, Stager};
use crate::store::{Pack, Pin, Store};
use crate::verify::{self, Verifier};

/// The most that a pass reads in one step, or writes between two syncs. An SD card takes under half a second.
pub const STEP_BYTES: u64 = 4 << 20;

impl Source {
    /// As [`Self::feed`], for as much of the rest of the item as `budget` allows. Says if that was all.
    pub fn feed_within(
        &mut self,
        budget: &mut u64,
        item: Extent,
        verifier: &mut Verifier,
        sink: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<bool> {
        let len = (verify::end(&item) - verifier.position()).min(*budget);
        *budget -= len;
        let size = verifier.position() + len - item.offset;
        self.feed(Extent { blob: Blob { size, ..item.blob }, ..item }, verifier, sink)?;
        Ok(size == item.blob.size)
    }
}

fn verifier_of(item: Extent) -> Verifier {
    Verifier::new([item].into_iter(), item.offset)
}

/// A reading of every item of a pack.
pub struct Salvaging {
    id: PackId,
    pin: Pin,
    is_open: bool,
    whole: Arc<Layout>,
    source: Source,
    /// The items that have no verdict yet, with their indices, and the check of the first.
    unread: VecDeque<(u32, Extent)>,
    verifier: Option<Verifier>,
    found: Salvage,
}

impl Salvaging {
    /// Whether the pack may still take items.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether the pack still lies where it is being read. If not, what was found says nothing of it.
    pub fn is_current(&self) -> bool {
        let state = self.pin.store.0.state.lock();
        let items = |layout: &Layout| layout.slice(0..u64::MAX);
        let pack = self.pin.current(&state, self.id);
        pack.is_some_and(|pack| items(&pack.layout) == items(&self.whole))
    }

    /// Says whether it has come to the end. After an error it can only be dropped.
    pub fn step(&mut self) -> Result<bool> {
        let mut budget = STEP_BYTES;
        while let Some(&(index, extent)) = self.unread.front() {
            let verifier = self.verifier.get_or_insert_with(|| verifier_of(extent));
            let read = self.source.feed_within(&mut budget, extent, verifier, |_| Ok(()));
            if matches!(read, Ok(false)) {
                return Ok(false);
            }
            match self.source.verdict(read.map(drop))? {
                Verdict::Wrong => self.found.wrong += 1,
                Verdict::Unreadable => self.found.unreadable.push((index, extent)),
                Verdict::Sound => {
                    let users = self.pin.users.clone();
                    let layout = users.keep(self.whole.slice(extent.offset..verify::end(&extent)));
                    self.found.sound.push(SoundItem { index, extent, layout, users });
                }
            }
            self.unread.pop_front();
            self.verifier = None;
        }
        Ok(true)
    }

    pub fn finish(self) -> Salvage {
        assert!(self.unread.is_empty(), "an item that has no verdict would be deleted unread");
        self.found
    }
}

/// The staging of a verified copy of an item.
pub struct Copying {
    item: Extent,
    source: Source,
    _pin: Pin,
    verifier: Verifier,
    stager: Stager,
}

impl Copying {
    /// Copies what `budget` allows, and says whether that was all. After an error it can only be dropped.
    pub fn advance(&mut self, budget: &mut u64) -> Result<bool> {
        let sink = |bytes: &[u8]| self.stager.write(bytes);
        self.source.feed_within(budget, self.item, &mut self.verifier, sink)
    }

    pub fn finish(self) -> Result<StagedBytes> {
        assert_eq!(self.verifier.position(), verify::end(&self.item), "the copy is not whole");
        self.stager.finish(self.item.blob.tree)
    }
}

impl Store {
    pub fn begin_salvage(&self, id: PackId) -> Result<Salvaging> {
        let state = self.state_with(id);
        let pack = state.packs.get(&id).ok_or(Error::NotStored(id))?;
        let unread = match pack {
            Pack { manifest: Some(whole), .. } => (0..).zip(verify::extents(whole)).collect(),
            Pack { open_items, .. } => open_items.iter().copied().collect(),
        };
        let whole = pack.users.keep(pack.layout.clone());
        Ok(Salvaging {
            id,
            pin: Pin { store: self.clone(), users: pack.users.clone() },
            is_open: pack.manifest.is_none(),
            source: Source::new(&self.0.heap.dir, id, whole.clone()),
            whole,
            unread,
            verifier: None,
            found: Salvage::default(),
        })
    }

    pub fn begin_copy(&self, item: Extent) -> Result<Copying> {
        let (source, _pin) = self.source(item.pack, item.offset..verify::end(&item))?;
        Ok(Copying { item, source, _pin, verifier: verifier_of(item), stager: self.stager() })
    }

    /// The item of a whole pack that has bytes on both sides of this offset.
    pub fn item_cut_at(&self, id: PackId, offset: u64) -> Option<Extent> {
        let manifest = self.state_with(id).packs.get(&id)?.manifest.clone()?;
        verify::extents(&manifest).find(|item| item.offset < offset && offset < verify::end(item))
    }
}
