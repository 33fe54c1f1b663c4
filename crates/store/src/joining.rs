//! Bringing together two stores of one node, such as those on and beneath a disk that was mounted late.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use corvid_protocol::ids::{NodeId, PackId};
use corvid_protocol::io::Write;
use corvid_protocol::pack::{Extent, Item, Label};
use corvid_protocol::record::{Record, RecordKey};

use crate::directory::{self, FORMAT, HEAP, MOVED, Tenant, look_up};
use crate::error::{At, Damage, Error, Result};
use crate::open::Opened;
use crate::read::Verdict;
use crate::store::Store;
use crate::{copied, survey};

const PACKS_A_COMMIT: usize = 64;
/// Ends the name of a folder that holds no whole store.
const DRAFT: &str = ".part";

/// Moves this owner's store to a folder that does not exist yet, and says whether there was one.
///
/// `from` may be a mount point, or on another file system. A crash leaves a whole store in at least one place.
/// The two may then share files, so call [`finish_move`] before opening `from`.
pub fn relocate(from: &Path, to: &Path, owner: &str) -> Result<bool> {
    if !Tenant::of(from)?.may_be(owner) {
        return Ok(false);
    }
    let _lock = directory::lock_within(from, directory::LOCK_PATIENCE)?;
    let (names, _) = directory::own_and_other_files(from)?;
    let draft = drop_draft(to);
    let copied = fs::create_dir(&draft).at(&draft).and_then(|()| {
        require_room(from, &draft)?;
        names
            .iter()
            .try_for_each(|name| link_or_copy(&from.join(name), &draft.join(name), true))?;
        directory::create(&draft.join(HEAP))?;
        copied::make_durable(&draft, false)?;
        fs::rename(&draft, to).at(to)
    });
    copied.inspect_err(|_| _ = fs::remove_dir_all(&draft))?;
    directory::sync(&to.with_file_name(""))?;
    remove(from).map(|()| true)
}

/// Deletes what a crash has left beside this folder, on its way in or out. Gives the name that it had.
pub fn drop_draft(dir: &Path) -> PathBuf {
    let draft = directory::with_suffix(dir, DRAFT);
    _ = fs::remove_dir_all(&draft);
    draft
}

/// A copy that cannot fit would only fill the file system for a while.
fn require_room(from: &Path, to: &Path) -> Result<()> {
    let [source, target] = [from, to].map(|it| it.metadata().map(|it| it.dev()).ok());
    let files = fs::read_dir(from.join(HEAP)).into_iter().flatten().flatten();
    let bytes = files.filter_map(|it| Some(it.metadata().ok()?.blocks() * 512));
    let fits = source == target || bytes.sum::<u64>() <= directory::available(to)?;
    if fits { Ok(()) } else { Err(Error::Full(to.into())) }
}

/// Deletes what a crash has left in `from` of a store that [`relocate`] has made whole in `to`.
/// If there is any, `clear` first deletes what else the node has there.
pub fn finish_move(from: &Path, to: &Path, clear: fn(&Path)) -> Result<()> {
    if look_up(&marker(from))?.is_some() || share_files(from, to)? {
        let _lock = directory::lock_within(from, directory::LOCK_PATIENCE)?;
        clear(from);
        remove(from)?;
    }
    Ok(())
}

/// Whether these are two folders with one store. The second is read only if a file of the first has two names.
fn share_files(one: &Path, other: &Path) -> Result<bool> {
    let inode = |path: &Path| look_up(path).map(|it| it.map(|it| (it.dev(), it.ino())));
    for file in [directory::small_file(one, FORMAT), directory::database(one)] {
        if look_up(&file)?.is_some_and(|it| it.nlink() > 1)
            && inode(&file)? == inode(&other.join(file.file_name().unwrap_or_default()))?
        {
            return Ok(inode(one)? != inode(other)?);
        }
    }
    Ok(false)
}

fn marker(dir: &Path) -> PathBuf {
    directory::with_suffix(&dir.join(FORMAT), MOVED)
}

fn remove(dir: &Path) -> Result<()> {
    // While the marker is there, what is left passes neither for a store that has yet to be moved, nor for a damaged one.
    let (format, marker) = (directory::small_file(dir, FORMAT), marker(dir));
    match fs::rename(&format, &marker) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            fs::File::create(&marker).map(drop).at(&marker)?
        }
        other => other.at(&format)?,
    }
    directory::sync(dir)?;
    let (own_files, _) = directory::own_and_other_files(dir)?;
    for path in own_files.iter().map(|name| dir.join(name)).filter(|it| *it != marker) {
        if path.is_dir() {
            fs::remove_dir_all(&path).at(&path)?;
        } else {
            directory::remove_if_present(&path)?;
        }
    }
    directory::sync(dir)?;
    directory::remove_if_present(&marker)?;
    directory::sync(dir)
}

/// Gives a folder a new name beside its old one.
pub fn set_aside(dir: &Path) -> Result<PathBuf> {
    let mut names = (1..).map(|number| directory::with_suffix(dir, &format!(".kept-{number}")));
    let aside = names.find(|it| it.symlink_metadata().is_err()).expect("the numbers have no end");
    fs::rename(dir, &aside).at(dir)?;
    directory::sync(&dir.with_file_name("")).map(|()| aside)
}

/// Deletes a store, so that no crash leaves a part of it under its name. Other files are [`set_aside`].
pub fn discard(dir: &Path) -> Result<()> {
    let (_, others) = directory::own_and_other_files(dir)?;
    if !others.is_empty() {
        return remove(&set_aside(dir)?);
    }
    let draft = drop_draft(dir);
    fs::rename(dir, &draft).at(dir)?;
    directory::sync(&dir.with_file_name(""))?;
    fs::remove_dir_all(&draft).at(&draft)
}

/// A merge punches holes in the new files. So it links none that another store may have too.
fn link_or_copy(from: &Path, to: &Path, may_link: bool) -> Result<()> {
    let found = from.symlink_metadata().at(from)?;
    let may_link = may_link && !found.is_symlink();
    if !from.is_dir() {
        let is_linked = may_link && found.nlink() == 1 && fs::hard_link(from, to).is_ok();
        return if is_linked { Ok(()) } else { fs::copy(from, to).map(drop).at(to) };
    }
    fs::create_dir(to).at(to)?;
    fs::read_dir(from).at(from)?.try_for_each(|entry| {
        let name = entry.at(from)?.file_name();
        link_or_copy(&from.join(&name), &to.join(&name), may_link)
    })
}

/// A pack of the other store, whole or still open.
struct Arrival<'a> {
    whole: Option<&'a Record>,
    items: Vec<(u64, &'a Label, &'a Item)>,
}

impl Opened {
    /// Moves here the packs that the `records` of another store name. What fails to come stays there.
    /// Those that were made by `me` come first, since no other node may have them, and the urgent before the rest.
    ///
    /// One with a rotten item comes as an open pack of the others, which the node then closes under a new id.
    pub fn take_packs(&mut self, other: &mut Self, records: &[Record], me: NodeId) -> Result<()> {
        let mut arrivals = Vec::from_iter(arrivals(records));
        arrivals.sort_by_key(|(pack, it)| {
            (pack.start.node != me, Reverse(it.items.first().map(|it| it.1.priority)))
        });
        let mut lacks_room = false;
        let (whole_here, mut outcome) = (self.store.whole_packs(), Ok(()));
        for lot in arrivals.chunks(PACKS_A_COMMIT) {
            let mut taken = Vec::new();
            for (pack, arrival) in lot {
                if lacks_room && pack.start.node != me {
                    break;
                }
                let is_whole = whole_here.contains(*pack);
                if let Err(error) =
                    self.store.take_pack(&other.store, *pack, arrival, is_whole, &mut self.damage)
                {
                    lacks_room |= pack.start.node == me && matches!(error, Error::Full(_));
                    outcome = outcome.and(Err(error));
                    continue;
                }
                let open = (0..arrival.items.len() as u32).map(|at| RecordKey::OpenItem(*pack, at));
                taken.extend(open.chain([RecordKey::Pack(*pack)]).map(Write::Delete));
                taken.push(Write::DropPack(*pack));
            }
            self.committer.commit()?;
            other.store.apply(taken);
            other.committer.commit()?;
            // The two may share a file system.
            other.committer.collect()?;
        }
        // A repair that could not read some bytes has left them, and no record names them.
        let repair = survey::repair_marker(&other.committer.dir());
        outcome.and(look_up(&repair)?.map_or(Ok(()), |_| {
            Err(std::io::Error::other("some of the store's bytes cannot be read")).at(&repair)
        }))
    }
}

impl Store {
    /// An item that cannot be read is an error, once the others have come. Only a whole pack `replaces` one.
    fn take_pack(
        &self,
        from: &Self,
        pack: PackId,
        arrival: &Arrival,
        replaces: bool,
        damage: &mut Vec<Damage>,
    ) -> Result<()> {
        // The other's copy is deleted next, so the one here counts only if it verifies now.
        let (sound_here, is_flawed) = match self.salvage(pack) {
            Err(Error::NotStored(_)) => (0, true),
            found => found.map(|it| (it.sound.len(), it.wrong + it.unreadable.len() > 0))?,
        };
        if !is_flawed && sound_here >= arrival.items.len() && (replaces || arrival.whole.is_none())
        {
            return Ok(());
        }
        let (mut source, _pin) = from.source(pack, 0..u64::MAX)?;
        let (mut sound, mut outcome) = (Vec::new(), Ok(()));
        for &(offset, label, item) in &arrival.items {
            let extent = Extent { pack, offset, blob: item.blob };
            match source.judge(extent)? {
                Verdict::Sound => {
                    let mut stager = self.stager();
                    source.copy(extent, |bytes| stager.write(bytes))?;
                    sound.push((stager.finish(item.blob.tree)?, label, item));
                }
                Verdict::Unreadable => outcome = Err(Error::Mismatch { pack, offset }),
                Verdict::Wrong => damage.push(Damage::LeftOut(item.name.to_string())),
            }
        }
        let whole = arrival.whole.filter(|_| sound.len() == arrival.items.len());
        if whole.is_none() && is_flawed && (replaces || sound_here > 0) && !sound.is_empty() {
            // Each may have what the other lacks. The node drops the pack here once it has saved its items.
            return Err(Error::Mismatch { pack, offset: 0 });
        } else if whole.is_none() && (replaces || sound.len() <= sound_here) {
            return outcome;
        }
        let mut writes =
            Vec::from([RecordKey::Pack(pack), RecordKey::Partial(pack)].map(Write::Delete));
        writes.push(Write::DropPack(pack));
        let mut offset = 0;
        for (index, (bytes, label, item)) in (0..).zip(sound) {
            writes.push(Write::Append { pack, offset, blob: item.blob, bytes: self.hold(bytes) });
            writes.push(if whole.is_some() {
                Write::Delete(RecordKey::OpenItem(pack, index))
            } else {
                let (label, item) = (label.clone(), item.clone());
                Write::Put(Record::OpenItem { pack, index, offset, label, item })
            });
            offset += item.blob.size;
        }
        writes.extend(whole.cloned().map(Write::Put));
        self.apply(writes);
        outcome
    }
}

fn arrivals(records: &[Record]) -> BTreeMap<PackId, Arrival<'_>> {
    let mut packs = BTreeMap::new();
    for record in records {
        match record {
            Record::Pack(manifest) => {
                let items = manifest.extents().map(|(at, item)| (at, &manifest.label, item));
                packs.insert(manifest.id, Arrival { whole: Some(record), items: items.collect() });
            }
            Record::OpenItem { pack, offset, label, item, .. } => {
                let open = packs.entry(*pack).or_insert(Arrival { whole: None, items: Vec::new() });
                open.items.extend(open.whole.is_none().then_some((*offset, label, item)));
            }
            _ => {}
        }
    }
    for pack in packs.values_mut() {
        pack.items.sort_by_key(|&(offset, ..)| offset);
    }
    packs
}
