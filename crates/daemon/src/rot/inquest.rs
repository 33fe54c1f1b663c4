//! The passes over a pack that is in doubt. They go in steps, and need nothing of the node.

use std::collections::VecDeque;

use corvid_core::ids::PackId;
use corvid_core::pack::Extent;
use corvid_store::{Copying, Error, STEP_BYTES, Salvaging, StagedBytes, Store};

pub struct Inquest {
    pub pack: PackId,
    /// The pack may take more items, so the node must wait for every step.
    pub(super) is_open: bool,
    pub(super) pass: Pass,
}

pub(super) enum Pass {
    /// Judges each item.
    Reading { salvaging: Box<Salvaging>, error: Option<Error>, may_mend: bool },
    /// Copies other packs' bytes, to replace these unreadable items.
    Mending(Copies, Vec<(u32, Extent)>),
    /// Copies the sound items out of a pack that stays.
    Rescuing(Copies),
}

impl Inquest {
    pub(super) fn read(store: &Store, pack: PackId, may_mend: bool) -> Result<Box<Self>, Error> {
        let salvaging = Box::new(store.begin_salvage(pack)?);
        let is_open = salvaging.is_open();
        Ok(Box::new(Self {
            pack,
            is_open,
            pass: Pass::Reading { salvaging, error: None, may_mend },
        }))
    }

    /// Says whether the pass is over.
    pub(super) fn step(&mut self) -> bool {
        match &mut self.pass {
            Pass::Reading { salvaging, error, .. } => {
                salvaging.step().map_err(|cause| *error = Some(cause)).unwrap_or(true)
            }
            Pass::Mending(copies, _) | Pass::Rescuing(copies) => copies.step(),
        }
    }
}

/// Stages one copy for each index, from the first of its sources that gives one.
pub(super) struct Copies {
    store: Store,
    sources: VecDeque<(u32, Extent)>,
    /// Of the first source.
    begun: Option<Box<Copying>>,
    pub made: Vec<(u32, StagedBytes)>,
    /// Why the last source that failed did.
    pub error: Option<Error>,
}

impl Copies {
    pub fn of(store: &Store, sources: impl Iterator<Item = (u32, Extent)>) -> Self {
        let (store, sources) = (store.clone(), sources.collect());
        Self { store, sources, begun: None, made: Vec::new(), error: None }
    }

    fn step(&mut self) -> bool {
        let mut budget = STEP_BYTES;
        while let Some(&(index, source)) = self.sources.front() {
            match self.advance(source, &mut budget) {
                Ok(None) => return false,
                Ok(Some(bytes)) => {
                    self.made.push((index, bytes));
                    self.sources.retain(|&(other, _)| other != index);
                }
                Err(error) => {
                    self.error = Some(error);
                    self.sources.pop_front();
                }
            }
        }
        true
    }

    fn advance(&mut self, source: Extent, budget: &mut u64) -> Result<Option<StagedBytes>, Error> {
        let mut copying = match self.begun.take() {
            Some(begun) => begun,
            None => Box::new(self.store.begin_copy(source)?),
        };
        if copying.advance(budget)? {
            return copying.finish().map(Some);
        }
        self.begun = Some(copying);
        Ok(None)
    }
}
