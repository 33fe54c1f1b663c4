//! Promise 2: a rover deletes raw data, its own or cached, only when two other disks have it.

use corvid_core::ids::PackId;
use corvid_core::pack::{Manifest, Origin};
use rustc_hash::FxHashSet;

use crate::copies::PackCopies;
use crate::findings::{Findings, Promise, names};

#[derive(Debug, Default)]
pub struct RawCheck {
    raw: FxHashSet<PackId>,
}

impl RawCheck {
    pub fn learn(&mut self, manifest: &Manifest) {
        if manifest.items.iter().any(|item| matches!(item.origin, Origin::Raw { .. })) {
            self.raw.insert(manifest.id);
        }
    }

    pub fn is_raw(&self, pack: PackId) -> bool {
        self.raw.contains(&pack)
    }

    pub fn rover_dropped_second_copy(
        &self,
        pack: PackId,
        left: &PackCopies,
        findings: &mut Findings,
    ) {
        if self.raw.contains(&pack) {
            findings.broke(Promise::Raw, |fleet| {
                format!("deleted raw pack {pack}, and left it on {}", names(fleet, &left.holders))
            });
        }
    }
}
