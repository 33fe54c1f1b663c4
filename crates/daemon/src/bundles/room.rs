//! Whether a bundle fits. The node takes a full file system for a shortage of its own, and deletes data.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{Access, access, statvfs};

use super::tending::Trouble;
use super::{Depot, PARTS};
use crate::handle::Handle;

/// What a bundle has yet to take.
#[derive(Clone, Copy, Default)]
pub struct Need {
    /// The most that its missing parts can take. The recipe does not say how well they are compressed.
    pub part_bytes: u64,
    pub unpacked_bytes: u64,
    pub files: u64,
}

impl Depot {
    /// The depot's folder is made with its first part.
    fn nearest_folder(&self) -> &Path {
        self.0.ancestors().find(|it| it.exists()).unwrap_or(&self.0)
    }

    /// As after `cp -a` or `rsync -a` by root, which give its folders to another user.
    pub(super) fn is_locked(&self) -> bool {
        let is_locked = |it| access(it, Access::WRITE_OK) == Err(rustix::io::Errno::ACCESS);
        is_locked(&self.0) || is_locked(&self.0.join(PARTS))
    }

    /// As far as the recipe tells, if that is here.
    pub(super) fn need_to_fetch(&self, bundle: &str, will_unpack: bool) -> Need {
        let (mut parts, mut unpacked_bytes) = (BTreeMap::new(), 0);
        for piece in self.recipe(bundle).unwrap_or_default().0.iter().flat_map(|it| &it.pieces) {
            let end = parts.entry(piece.part).or_insert(0);
            *end = piece.bytes.end.max(*end);
            unpacked_bytes += if will_unpack { piece.bytes.len() as u64 } else { 0 };
        }
        parts.retain(|part, _| !self.part(&part.to_string()).exists());
        let part_bytes = parts.values().map(|&it| it as u64).sum();
        Need { part_bytes, unpacked_bytes, files: parts.len() as u64 }
    }

    /// Reads every part, since each file takes whole blocks.
    pub(super) fn need_to_unpack(&self, bundle: &str) -> io::Result<Need> {
        let (block, mut need) = (statvfs(self.nearest_folder())?.f_frsize.max(1), Need::default());
        for folder in self.recipe(bundle)?.0 {
            for size in
                corvid_tree::sizes(self.archive(&folder.pieces)).map_err(io::Error::other)?
            {
                need.unpacked_bytes += size.max(1).next_multiple_of(block);
                need.files += 1;
            }
        }
        Ok(need)
    }

    pub(super) fn is_beside_store(&self, handle: &Handle) -> io::Result<bool> {
        Ok(self.nearest_folder().metadata()?.dev() == handle.settings().data.metadata()?.dev())
    }

    pub(super) async fn has_room(&self, handle: &Handle, need: Need) -> Result<bool, Trouble> {
        let stats = statvfs(self.nearest_folder()).map_err(io::Error::from)?;
        let likely = need.part_bytes.max(need.unpacked_bytes);
        if likely > stats.f_bavail.saturating_mul(stats.f_frsize)
            || stats.f_files > 0 && need.files > stats.f_favail / 2
        {
            return Ok(false);
        } else if likely == 0 || !self.is_beside_store(handle)? {
            return Ok(true);
        }
        // Released data goes only for a bundle that is sure to fit. Parts come through the store.
        let (most, free) = (2 * need.part_bytes + need.unpacked_bytes, handle.store().room()?);
        let fits = handle.change(move |node, _| {
            node.can_spare(likely, free, false) || node.can_spare(most, free, true)
        });
        Ok(fits.await?)
    }
}
