//! Comparing the records with the bytes, and putting back packs whose records were lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use corvid_core::ids::PackId;
use corvid_core::pack::SharedManifest;
use corvid_core::record::Record;
use rangemap::RangeSet;

use crate::backup::OpenItem;
use crate::error::Result;
use crate::heap::Span;
use crate::layout::Layout;
use crate::read::{Source, Verdict};
use crate::table::Contents;
use crate::{backup, directory, heap, verify};

/// The pack that a record speaks of, and the bytes of it that the record vouches for.
pub fn claim(record: &Record) -> Option<(PackId, Range<u64>)> {
    match record {
        Record::Pack(manifest) => Some((manifest.id, 0..manifest.size())),
        Record::OpenItem { pack, offset, item, .. } => {
            Some((*pack, *offset..offset + item.blob.size))
        }
        Record::Partial(manifest) => Some((manifest.id, 0..0)),
        _ => None,
    }
}

/// The packs with recorded bytes that the files do not hold.
pub fn missing_packs(contents: &Contents, files: &BTreeMap<u64, u64>) -> BTreeSet<PackId> {
    let held = |pack: &PackId, range: &Range<u64>| {
        let layout = contents.layouts.get(pack);
        range.is_empty() || layout.is_some_and(|layout| layout.covers(range.clone(), files))
    };
    let claims = contents.records.iter().filter_map(claim);
    claims.filter(|(pack, range)| !held(pack, range)).map(|(pack, _)| pack).collect()
}

#[derive(Default)]
pub struct Restored {
    pub packs: Vec<PackId>,
    /// Those of them in which some item does not verify.
    pub flawed: BTreeSet<PackId>,
    /// The bytes and backups of packs of which the disk would read nothing. They may be intact, or
    /// may never have reached it, so they are neither vouched for nor freed.
    pub unread: Vec<Span>,
}

/// Puts back what lost its record or its layout, as far as its backup and its bytes verify.
pub fn restore_packs(
    heap_dir: &Path,
    files: &BTreeMap<u64, u64>,
    contents: &mut Contents,
) -> Result<Restored> {
    let missing = missing_packs(contents, files);
    let whole: BTreeSet<_> = whole_packs(contents).filter(|pack| !missing.contains(pack)).collect();
    let intact = contents.layouts.iter().filter(|(pack, _)| whole.contains(pack));
    let backups = backup::find(heap_dir, files, intact.flat_map(|(_, layout)| layout.spans()))?;
    // A backup is written before its commit, so the bytes may never have reached the disk.
    let layouts = backups.packs.iter().map(|(_, layout)| layout);
    let spans =
        layouts.chain(backups.items.iter().map(|item| &item.layout)).flat_map(Layout::spans);
    let named: BTreeSet<_> = spans.map(|span| span.file).collect();
    // A backup can outlast the files of its pack.
    for file in named.into_iter().filter(|file| files.contains_key(file)) {
        directory::settle(&heap::file_path(heap_dir, file))?;
    }
    let mut restored = restore_whole(heap_dir, contents, whole, backups.packs)?;
    restored.packs.extend(restore_open(heap_dir, contents, backups.items)?);
    directory::sync(heap_dir)?;
    Ok(restored)
}

fn whole_packs(contents: &Contents) -> impl Iterator<Item = PackId> {
    let whole = |record: &Record| if let Record::Pack(m) = record { Some(m.id) } else { None };
    contents.records.iter().filter_map(whole).chain(contents.left_stowed.iter())
}

fn restore_whole(
    heap_dir: &Path,
    contents: &mut Contents,
    mut whole: BTreeSet<PackId>,
    backups: Vec<(SharedManifest, Layout)>,
) -> Result<Restored> {
    let intact = contents.layouts.iter().filter(|(pack, _)| whole.contains(pack));
    let mut taken: BTreeSet<_> = intact.filter_map(|(_, layout)| layout.first_byte()).collect();
    let (mut restored, mut flawed, mut unread) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
    for (manifest, layout) in backups.into_iter().rev() {
        // A renamed pack leaves its old backup behind, and two packs must never share bytes.
        if whole.contains(&manifest.id) || layout.first_byte().is_some_and(|b| taken.contains(&b)) {
            continue;
        }
        let mut source = Source::new(heap_dir.into(), manifest.id, layout.clone());
        let (mut is_sound, mut has_bytes, mut is_unread) = (true, false, false);
        for item in verify::extents(&manifest) {
            let verdict = source.judge(item, |_| Ok(()))?;
            is_sound &= verdict == Verdict::Sound;
            has_bytes |= verdict == Verdict::Sound && item.blob.size > 0;
            is_unread |= verdict == Verdict::Unreadable;
        }
        if !is_sound && !has_bytes {
            unread.extend(layout.spans().filter(|_| is_unread));
            continue;
        }
        // The node treats it as any rotten pack, and keeps what is sound.
        flawed.extend((!is_sound).then_some(manifest.id));
        whole.insert(manifest.id);
        taken.extend(layout.first_byte());
        restored.insert(manifest.id, (manifest, layout));
    }
    // Records and layouts from before a lost commit describe the same bytes as still open.
    let outdated = |pack: &PackId, layout: &Layout| {
        !whole.contains(pack) && layout.first_byte().is_some_and(|byte| taken.contains(&byte))
    };
    let mut replaced: BTreeSet<_> = contents
        .layouts
        .extract_if(.., |pack, layout| outdated(pack, layout))
        .map(|l| l.0)
        .collect();
    replaced.extend(restored.keys());
    contents.records.retain(|r| claim(r).is_none_or(|(pack, _)| !replaced.contains(&pack)));
    let packs = restored.keys().copied().collect();
    for (pack, (manifest, layout)) in restored {
        contents.records.push(Record::Pack(manifest));
        contents.layouts.insert(pack, layout);
    }
    Ok(Restored { packs, flawed, unread })
}

/// Rebuilds each open pack of which a backup knows more than the records do. The items that verify
/// are laid end to end, so one that is lost does not take those after it along.
fn restore_open(
    heap_dir: &Path,
    contents: &mut Contents,
    backups: Vec<OpenItem>,
) -> Result<Vec<PackId>> {
    let whole: BTreeSet<_> = whole_packs(contents).collect();
    let mut packs: BTreeMap<PackId, BTreeMap<u32, OpenItem>> = BTreeMap::new();
    let layout_of = |pack| contents.layouts.get(&pack);
    for item in contents.records.iter().filter_map(|record| OpenItem::of(record, layout_of)) {
        packs.entry(item.pack).or_default().insert(item.index, item);
    }
    let has_gap = |items: &BTreeMap<u32, _>| items.keys().copied().ne(0..items.len() as u32);
    let mut damaged: BTreeSet<_> =
        packs.iter().filter(|(_, items)| has_gap(items)).map(|(&pack, _)| pack).collect();
    for backup in backups {
        let items = packs.entry(backup.pack).or_default();
        if items.get(&backup.index).is_none_or(|known| known.layout != backup.layout) {
            damaged.insert(backup.pack);
            items.insert(backup.index, backup);
        }
    }
    // Backups outlive the closing of their pack, which may have given its bytes another id.
    let closed = contents.layouts.iter().filter(|(pack, _)| whole.contains(pack));
    let taken: RangeSet<_> = closed.flat_map(|(_, l)| l.spans()).map(|s| s.places()).collect();
    let is_taken = |item: &OpenItem| item.layout.spans().any(|s| taken.overlaps(&s.places()));
    packs.retain(|pack, items| {
        damaged.contains(pack) && !whole.contains(pack) && !items.values().any(is_taken)
    });

    contents.records.retain(|r| claim(r).is_none_or(|(pack, _)| !packs.contains_key(&pack)));
    let mut restored = Vec::new();
    for (pack, items) in packs {
        let (mut layout, mut index) = (Layout::default(), 0);
        for open in items.into_values() {
            let mut source = Source::new(heap_dir.into(), pack, open.layout.clone());
            if source.judge(open.extent(), |_| Ok(()))? == Verdict::Wrong {
                continue;
            }
            let (offset, label, item) = (layout.end(), open.label, open.item);
            contents.records.push(Record::OpenItem { pack, index, offset, label, item });
            open.layout.spans().for_each(|span| layout.push(layout.end(), span));
            index += 1;
        }
        contents.layouts.insert(pack, layout);
        restored.extend((index > 0).then_some(pack));
    }
    Ok(restored)
}
