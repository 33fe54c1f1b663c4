//! Which stowed packs have a name with this hash: a trie whose nodes are rows of the [stowage](crate::stowage).
//!
//! Hashes have no neighbours, so in a sorted tree each would cost a page. Here a change enters at the root,
//! and waits in each node until that is full. Then all that are bound for one child go down together.
//! A deletion is a line too, which cancels the other when they meet. So a search adds up its whole path.

use corvid_protocol::ids::{NameKey, PackId};
use corvid_protocol::pack::Manifest;
use rusqlite::{Connection, Result};
use serde::{Deserialize, Serialize};

use crate::table::{self, Key, STOWAGE, encode, undecodable};

/// So many fit in one of SQLite's pages.
const NODE_LINES: usize = 140;
const DIGIT_BITS: u32 = 3;
/// A node's number is a 1, and then the digits with which its keys begin.
pub const ROOT: u64 = 1;

/// How many more items of this name the pack has than the nodes below say.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    pub key: [u8; 12],
    pub pack: PackId,
    pub count: i32,
}

/// The keys lie apart, so that a search which misses decodes nothing.
#[derive(Serialize, Deserialize)]
struct Row<'a> {
    /// A bit for each that there is. None is ever deleted, so a row that is not found has been lost.
    children: u8,
    keys: &'a [u8],
    counts: &'a [u8],
}

impl Row<'_> {
    fn keys(&self) -> &[[u8; 12]] {
        self.keys.as_chunks().0
    }

    fn lines(&self) -> Result<impl Iterator<Item = Line>> {
        let counts: Vec<_> = postcard::from_bytes(self.counts).map_err(undecodable)?;
        Ok(self.keys().iter().zip(counts).map(|(&key, (pack, count))| Line { key, pack, count }))
    }

    fn has(&self, child: u64) -> bool {
        self.children & bit(child) != 0
    }
}

fn read<T>(db: &Connection, node: u64, show: impl FnOnce(Row) -> Result<T>) -> Result<T> {
    table::read(db, STOWAGE, &Key::Keys(node), |_, bytes| {
        show(postcard::from_bytes(bytes).map_err(undecodable)?)
    })
}

fn bit(child: u64) -> u8 {
    1 << (child % (1 << DIGIT_BITS))
}

/// The node on the key's path whose number has so many bits after its first.
fn on_path(key: &[u8; 12], bits: u32) -> Option<u64> {
    let deepest = 1 << 63 | u64::from_be_bytes(key.as_chunks().0[0]) >> 1;
    Some(deepest >> 63_u32.checked_sub(bits)?)
}

fn child_for(node: u64, key: &[u8; 12]) -> Option<u64> {
    on_path(key, node.ilog2() + DIGIT_BITS)
}

/// Sorts the lines, and adds up those of one key and pack.
fn settle(lines: &mut Vec<Line>) {
    lines.sort();
    lines.dedup_by(|line, first| {
        let is_alike = (line.key, line.pack) == (first.key, first.pack);
        first.count += if is_alike { line.count } else { 0 };
        is_alike
    });
    lines.retain(|line| line.count != 0);
}

pub fn plant(db: &Connection) -> Result<()> {
    add_to(db, ROOT, false, &[])
}

pub fn add(db: &Connection, lines: &[Line]) -> Result<()> {
    if lines.is_empty() { Ok(()) } else { add_to(db, ROOT, true, lines) }
}

fn add_to(db: &Connection, node: u64, exists: bool, new: &[Line]) -> Result<()> {
    let (mut children, mut lines) = match exists {
        true => read(db, node, |row| Ok((row.children, Vec::from_iter(row.lines()?))))?,
        false => Default::default(),
    };
    lines.extend_from_slice(new);
    settle(&mut lines);
    // Only the largest lots go. If all did, a level's nodes would fill in step, and one commit write them all.
    let mut lots =
        Vec::from_iter(lines.chunk_by(|a, b| child_for(node, &a.key) == child_for(node, &b.key)));
    while lots.iter().map(|lot| lot.len()).sum::<usize>() > NODE_LINES
        && let Some(largest) = (0..lots.len()).max_by_key(|&at| lots[at].len())
        && let Some(child) = child_for(node, &lots[largest][0].key)
    {
        add_to(db, child, children & bit(child) != 0, lots.remove(largest))?;
        children |= bit(child);
    }
    let lines = lots.concat();
    let keys = Vec::from_iter(lines.iter().map(|line| line.key));
    let counts = encode(&Vec::from_iter(lines.iter().map(|line| (line.pack, line.count))));
    let row = encode(&Row { children, keys: keys.as_flattened(), counts: &counts });
    table::put(db, STOWAGE, &Key::Keys(node), Some(&row))
}

/// In order. It needs a transaction.
pub fn find(db: &Connection, NameKey(key): NameKey) -> Result<Vec<PackId>> {
    let (mut next, mut lines) = (Some(ROOT), Vec::new());
    while let Some(node) = next {
        next = read(db, node, |row| {
            if row.keys().binary_search(&key).is_ok() {
                lines.extend(row.lines()?.filter(|line| line.key == key));
            }
            Ok(child_for(node, &key).filter(|&child| row.has(child)))
        })?;
    }
    settle(&mut lines);
    Ok(lines.iter().map(|line| line.pack).collect())
}

/// Gives the lines of the last node that is `unread`, and puts its children in its place. Lines only move
/// down, so a reading from the root misses none that was there at its start, whatever is committed meanwhile.
pub fn read_next(db: &Connection, unread: &mut Vec<u64>) -> Result<Vec<Line>> {
    let Some(node) = unread.pop() else { return Ok(Vec::new()) };
    read(db, node, |row| {
        let children = (0..1 << DIGIT_BITS).map(|digit| node << DIGIT_BITS | digit);
        unread.extend(children.filter(|&child| row.has(child)));
        Ok(row.lines()?.collect())
    })
}

/// Shows every line, and tells whether each lies where a search looks for it.
pub fn check(db: &Connection, mut show: impl FnMut(&Line)) -> Result<bool> {
    let mut unread = vec![ROOT];
    while let Some(&node) = unread.last() {
        let lines = read_next(db, &mut unread)?;
        if !lines.is_sorted() || lines.iter().any(|it| on_path(&it.key, node.ilog2()) != Some(node))
        {
            return Ok(false);
        }
        lines.iter().for_each(&mut show);
    }
    Ok(true)
}

pub fn lines_of(pack: &Manifest, count: i32) -> impl Iterator<Item = Line> {
    pack.items.iter().map(move |item| Line { key: NameKey::of(&item.name).0, pack: pack.id, count })
}
