//! Reading every whole pack now and then, so that rot is repaired while another copy is good.
//!
//! The store's readers tell the node of what they find, so this only has to read. Packs stand in a line.
//! One that arrives or has been read joins its end, so nothing that comes later can delay it.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use corvid_core::ids::PackId;
use corvid_core::time::{MINUTE, Millis};
use corvid_core::vault::PackSet;
use corvid_store::{CHUNK_BYTES, Error, Reader, SCRUB_PLACE, Store};

use crate::handle::{Handle, next_chunk, on_disk};

/// A pass takes the fleet's `scrub`, unless that is more real reading than these limits allow.
const MAX_BYTES_PER_SECOND: f64 = 32e6;
/// However small it is, a pack costs a lookup and a seek, and a stowed one some memory.
const MAX_PACKS_PER_SECOND: f64 = 100.0;
const GAP: Millis = MINUTE;
const SHORTEST_GAP: Duration = Duration::from_millis(250);
/// The most that is read in one trip to another thread, which a stopping node has to wait for.
const TRIP_BYTES: u64 = 8 << 20;

pub async fn run(handle: Handle) {
    let time_scale = handle.settings().time_scale();
    let gap = Duration::from_millis(GAP).div_f64(time_scale).max(SHORTEST_GAP);
    let pass = Duration::from_millis(handle.fleet().scrub).div_f64(time_scale);
    let mut scrub = Scrub::resume(handle.store().clone(), handle.settings().data.join(SCRUB_PLACE));
    // What the pace allows, less what has been read. A pack is finished on credit, since a node that
    // restarts often would otherwise never get through a large one.
    let mut credit = 0.0;
    loop {
        tokio::time::sleep(gap).await;
        scrub.line_up();
        let (packs, stored) = scrub.most_stored();
        let pass = pass.as_secs_f64().max(packs as f64 / MAX_PACKS_PER_SECOND);
        let most = MAX_BYTES_PER_SECOND * gap.as_secs_f64();
        credit = most.min(credit + stored as f64 * (gap.as_secs_f64() / pass).min(1.0));
        let mut left = most as u64;
        while left > 0 && (credit > 0.0 || scrub.reader.is_some()) {
            let (trip, allowed, read);
            (trip, allowed) = (left.min(TRIP_BYTES), credit.ceil() as u64);
            (read, scrub) = on_disk(u64::MAX, move || (scrub.read(trip, allowed), scrub)).await;
            // A node that is stopping hears of no rot, so its next start must read those packs again.
            let Ok(()) = handle.peek(|_, _| ()).await else { return };
            ((), scrub) = on_disk(u64::MAX, move || (scrub.keep_place(), scrub)).await;
            handle.counters().scrubbed_bytes.add(read);
            // A pass that finds nothing to read uses up the turn.
            credit = if read == 0 { credit.min(0.0) } else { credit - read as f64 };
            left -= read;
        }
    }
}

/// Reads one pack out of its turn.
pub async fn is_sound(store: Store, pack: PackId) -> bool {
    let opened = on_disk(u64::MAX, move || store.read_pack_from_disk(pack)).await;
    let Ok(mut reader) = opened else { return false };
    loop {
        match next_chunk(reader, CHUNK_BYTES).await {
            Ok((rest, _)) if rest.remaining() > 0 => reader = rest,
            outcome => return outcome.is_ok(),
        }
    }
}

struct Scrub {
    store: Store,
    /// The file that names the last pack that was finished, the end of its start's in that lot, and
    /// whether the lot is of latecomers.
    place: PathBuf,
    line: VecDeque<Lot>,
    /// All the packs in the line.
    waiting: PackSet,
    /// The pack being read, or the last one.
    pack: PackId,
    reader: Option<Reader>,
    /// The last pack that was finished since the place was kept.
    finished: Option<PackId>,
}

/// Packs that joined the line together.
struct Lot {
    packs: PackSet,
    /// The store's totals then, which bound all that was ahead of them.
    stored: (usize, u64),
    /// They came from one start while its earlier packs were in line. After a restart one such lot goes
    /// ahead of the packs that have been read. More could keep those waiting for ever.
    are_latecomers: bool,
}

impl Scrub {
    /// A place that is lost or damaged only changes where the pass begins.
    fn resume(store: Store, place: PathBuf) -> Self {
        let bytes = std::fs::read(&place).unwrap_or_default();
        let (packs, stored) = (store.whole_packs(), store.totals());
        let (mut line, mut waiting) = (VecDeque::new(), PackSet::default());
        if let Ok((last, rest)) = postcard::take_from_bytes::<PackId>(&bytes) {
            let (end, are_latecomers) = postcard::from_bytes(rest).unwrap_or((u32::MAX, false));
            let lot = |are_latecomers| Lot { packs: PackSet::default(), stored, are_latecomers };
            line.extend([lot(are_latecomers), lot(true)]);
            let is_late = |pack: &PackId| pack.start == last.start && pack.seq >= end;
            let is_next =
                |pack: &PackId| !are_latecomers || pack.start == last.start && !is_late(pack);
            let next = || packs.from(last).filter(|it| *it != last && is_next(it));
            line[0].packs.extend(next().filter(|it| !is_late(it)));
            line[1].packs.extend(next().filter(is_late));
            waiting.extend(next());
        }
        let mut scrub = Self {
            store,
            place,
            line,
            waiting,
            pack: PackId::default(),
            reader: None,
            finished: None,
        };
        scrub.line_up();
        scrub
    }

    fn line_up(&mut self) {
        let packs = self.store.whole_packs().without(&self.waiting);
        if !packs.is_empty() {
            for (start, seqs) in packs.runs() {
                self.waiting.insert_run(start, seqs);
            }
            self.line.push_back(Lot { packs, stored: self.store.totals(), are_latecomers: false });
        }
    }

    /// The packs and bytes to read in a pass, so that no lot waits for longer, whatever is deleted.
    fn most_stored(&self) -> (usize, u64) {
        let totals = self.line.iter().map(|lot| lot.stored);
        totals.fold((0, 0), |most, it| (most.0.max(it.0), most.1.max(it.1)))
    }

    fn next_in_line(&mut self) -> Option<PackId> {
        while self.line.front()?.packs.is_empty() {
            self.line.pop_front();
        }
        self.line.front_mut()?.packs.take_from(PackId::default())
    }

    /// Reads up to `most` bytes, and says how many. It begins no pack after `allowed` bytes.
    fn read(&mut self, most: u64, allowed: u64) -> u64 {
        let mut read = 0;
        while read < most && (read < allowed || self.reader.is_some()) {
            let Some(mut reader) = self.reader.take() else {
                let Some(pack) = self.next_in_line() else { break };
                self.waiting.remove(pack);
                (self.pack, self.reader) = (pack, self.store.read_pack_from_disk(pack).ok());
                continue;
            };
            let len = reader.remaining().min(most - read).min(CHUNK_BYTES as u64);
            read += len;
            match reader.chunk(len as usize) {
                Ok(_) if reader.remaining() > 0 => self.reader = Some(reader),
                Ok(_) | Err(Error::Mismatch { .. }) => self.finished = Some(self.pack),
                Err(error) => {
                    tracing::warn!(%error, "the scrub cannot read a pack");
                    self.finished = Some(self.pack);
                }
            }
        }
        read
    }

    fn keep_place(&mut self) {
        if let Some(Err(error)) = self.finished.take().map(|pack| self.write_place(pack)) {
            tracing::warn!(%error, "cannot keep the scrub's place");
            // Its sector may be bad, and the next place then goes in a new file.
            std::fs::remove_file(&self.place).ok();
        }
    }

    /// Writes over the old place, which needs no room on a full disk.
    fn write_place(&self, pack: PackId) -> io::Result<()> {
        let mut file =
            File::options().write(true).create(true).truncate(false).open(&self.place)?;
        let runs = self.line.front().into_iter().flat_map(|lot| lot.packs.runs());
        let end =
            runs.take_while(|(start, _)| *start == pack.start).last().map_or(0, |it| it.1.end);
        let are_latecomers = self.line.front().is_some_and(|lot| lot.are_latecomers);
        file.write_all(
            &postcard::to_stdvec(&(pack, end, are_latecomers)).expect("an id always encodes"),
        )
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::{Arc, mpsc};

    use corvid_core::io::Write;
    use corvid_core::pack::{Item, Label, Manifest, Origin};
    use corvid_core::record::Record;

    use super::*;

    /// Four packs of this size, and where their numbers are reported.
    fn rotten_store(dir: &Path, bytes: usize) -> (Store, mpsc::Receiver<u32>) {
        let (report, rotten) = mpsc::channel();
        let on_rot = Box::new(move |pack: PackId| report.send(pack.seq).unwrap());
        let options = corvid_store::Options {
            owner: "r".into(),
            reserve_bytes: 0,
            log_bytes: 1 << 20,
            on_rot,
        };
        let store = corvid_store::open(dir, options).unwrap().store;
        for seq in 0..4 {
            add_rotten(&store, PackId { seq, ..PackId::default() }, bytes);
        }
        (store, rotten)
    }

    fn add_rotten(store: &Store, pack: PackId, bytes: usize) {
        let staged = store.stage(&vec![1; bytes], false);
        let (staged, origin) = (staged.unwrap(), Origin::Raw { attributes: [].into() });
        // Every pack is rotten, so each that is read to its end is reported.
        let blob = corvid_core::pack::Blob { hash: corvid_core::ids::Hash::of(b""), ..staged.blob };
        let label = Label { to: Vec::new(), priority: 5, due: None };
        let manifest = Manifest { id: pack, label, items: vec![Item::new("a", blob, origin)] };
        let append = Write::Append { pack, offset: 0, bytes: store.hold(staged), blob };
        store.apply(vec![append, Write::Put(Record::Pack(Arc::new(manifest)))]);
    }

    #[test]
    fn a_pack_that_is_cached_is_read_from_the_disk() {
        // The usual folder for temporary files may have no disk under it.
        let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let (store, _rotten) = rotten_store(dir.path(), 300_000);
        let files = std::fs::read_dir(dir.path().join("bytes")).unwrap();
        let files = Vec::from_iter(files.map(|file| File::open(file.unwrap().path()).unwrap()));
        for file in &files {
            file.sync_all().unwrap();
        }
        let uses_disk = |read: &dyn Fn()| {
            let from_disk = || {
                let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
                let count = counts.lines().find_map(|line| line.strip_prefix("read_bytes: "));
                count.unwrap().parse::<u64>().unwrap()
            };
            let before = from_disk();
            read();
            from_disk() - before >= 150_000
        };
        let scrubbed = uses_disk(&|| {
            Scrub::resume(store.clone(), dir.path().join(SCRUB_PLACE)).read(TRIP_BYTES, 1);
        });
        let can_tell = uses_disk(&|| {
            for mut file in &files {
                rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
                io::copy(&mut file, &mut io::sink()).unwrap();
            }
        });
        assert!(scrubbed || !can_tell);
    }

    #[test]
    fn each_start_goes_on_from_the_last_and_finishes_the_pack_that_it_begins() {
        let dir = tempfile::tempdir().unwrap();
        let (store, rotten) = rotten_store(dir.path(), 100);
        for _ in 0..6 {
            let mut scrub = Scrub::resume(store.clone(), dir.path().join(SCRUB_PLACE));
            scrub.read(TRIP_BYTES, 1);
            scrub.keep_place();
        }
        assert_eq!(Vec::from_iter(rotten.try_iter()), [0, 1, 2, 3, 0, 1]);
    }

    #[test]
    fn restarts_put_unread_packs_ahead_of_read_ones_once_in_a_pass() {
        let dir = tempfile::tempdir().unwrap();
        let (store, rotten) = rotten_store(dir.path(), 100);
        for seq in 4..14 {
            let mut scrub = Scrub::resume(store.clone(), dir.path().join(SCRUB_PLACE));
            scrub.read(TRIP_BYTES, 1);
            scrub.keep_place();
            add_rotten(&store, PackId { seq, ..PackId::default() }, 100);
        }
        assert_eq!(Vec::from_iter(rotten.try_iter()), [0, 1, 2, 3, 4, 5, 6, 7, 0, 1]);
    }

    #[test]
    fn rot_that_a_stopping_node_did_not_hear_of_is_found_by_its_next_start() {
        let dir = tempfile::tempdir().unwrap();
        let (store, rotten) = rotten_store(dir.path(), 100);
        for _ in 0..2 {
            Scrub::resume(store.clone(), dir.path().join(SCRUB_PLACE)).read(TRIP_BYTES, 1);
        }
        assert_eq!(Vec::from_iter(rotten.try_iter()), [0, 0]);
    }

    #[test]
    fn packs_that_arrive_faster_than_they_are_read_do_not_hold_up_the_others() {
        for restarts in [false, true] {
            let dir = tempfile::tempdir().unwrap();
            let (store, rotten) = rotten_store(dir.path(), 100);
            let mut last = PackId { seq: 1000, ..PackId::default() };
            last.start.node.0 += 1;
            add_rotten(&store, last, 100);
            let resume = || Scrub::resume(store.clone(), dir.path().join(SCRUB_PLACE));
            let mut scrub = resume();
            for seq in 4..9 {
                scrub.read(TRIP_BYTES, 1);
                scrub.keep_place();
                add_rotten(&store, PackId { seq, ..PackId::default() }, 100);
                match restarts {
                    true => scrub = resume(),
                    false => scrub.line_up(),
                }
            }
            assert_eq!(Vec::from_iter(rotten.try_iter()), [0, 1, 2, 3, 1000]);
        }
    }
}
