//! Sorted lines in a B-tree whose nodes are rows of the [stowage](crate::stowage).
//!
//! SQLite's own indexes do not notice a flipped bit, and cannot add up a range. Here every node has a
//! row's checksum and is named by its parent, so a search is right or fails, though nothing was checked
//! before it. A parent also has the [`Sum`] of each child.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

use corvid_protocol::ids::PackId;
use rusqlite::{Connection, Result};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::table::{self, Key, STOWAGE, encode, undecodable};

/// A row of this size fits in one of SQLite's pages.
const NODE_BYTES: usize = 3900;
const CACHED_BRANCHES: usize = 256;
/// A walk holds up the log's checkpoints and other lookups, so it pauses after this many nodes.
const NODES_A_WALK: usize = 64;

/// Each is also the number of its root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tree {
    /// Only this one has sums. In the other, a change seldom writes more than a leaf.
    Names,
    Attributes,
}

pub const TREES: [Tree; 2] = [Tree::Names, Tree::Attributes];

/// All lines with one key lie in one leaf.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    pub key: Vec<u8>,
    pub pack: PackId,
    pub bytes: u64,
    /// In seconds.
    pub made: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// How many different keys there are.
    pub keys: u64,
    pub bytes: u64,
    /// The earliest and the latest.
    pub made: Option<(u32, u32)>,
    /// The most slashes in any key.
    pub depth: usize,
}

impl Sum {
    fn plus(self, other: Self) -> Self {
        let both = self.made.into_iter().chain(other.made);
        Self {
            keys: self.keys + other.keys,
            bytes: self.bytes + other.bytes,
            made: both.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))),
            depth: self.depth.max(other.depth),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Child {
    pub first: Vec<u8>,
    node: u64,
    pub sum: Sum,
}

#[derive(Clone)]
enum Node {
    Leaf(Vec<Line>),
    Branch(Vec<Child>),
}

/// A line's key is stored as how much it shares with the one before, and the rest.
#[derive(Serialize, Deserialize)]
enum Encoded<'a> {
    Leaf(#[serde(borrow)] Vec<EncodedLine<'a>>),
    Branch(Vec<Child>),
}

type EncodedLine<'a> = (usize, &'a [u8], PackId, u64, Option<u32>);

impl Line {
    fn advance(&mut self, (shared, rest, pack, bytes, made): EncodedLine) {
        self.key.truncate(shared);
        self.key.extend_from_slice(rest);
        (self.pack, self.bytes, self.made) = (pack, bytes, made);
    }
}

impl Node {
    fn encode(&self) -> Vec<u8> {
        let lines = match self {
            Self::Leaf(lines) => lines,
            Self::Branch(children) => return encode(&Encoded::Branch(children.clone())),
        };
        let before = [&[][..]].into_iter().chain(lines.iter().map(|line| &*line.key));
        let lines = lines.iter().zip(before).map(|(Line { key, pack, bytes, made }, before)| {
            let shared = key.iter().zip(before).take_while(|(a, b)| a == b).count();
            (shared, &key[shared..], *pack, *bytes, *made)
        });
        encode(&Encoded::Leaf(lines.collect()))
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let lines = match postcard::from_bytes(bytes).map_err(undecodable)? {
            Encoded::Leaf(lines) => lines,
            Encoded::Branch(children) => return Ok(Self::Branch(children)),
        };
        let mut line = Line::default();
        let next = |encoded| {
            line.advance(encoded);
            line.clone()
        };
        Ok(Self::Leaf(lines.into_iter().map(next).collect()))
    }

    fn read(db: &Connection, number: u64) -> Result<Self> {
        table::read(db, STOWAGE, &Key::Node(number), |_, bytes| Self::decode(bytes))
    }

    /// What its parent says of it, unless it is empty.
    fn as_child(&self, tree: Tree, node: u64) -> Option<Child> {
        let of_key = |lines: &[Line]| {
            let depth = memchr::memchr_iter(b'/', &lines[0].key).count();
            let of_line =
                |&Line { bytes, made, .. }| Sum { bytes, made: made.zip(made), ..Sum::default() };
            lines.iter().map(of_line).fold(Sum { keys: 1, depth, ..Sum::default() }, Sum::plus)
        };
        let (first, sum) = match self {
            Self::Leaf(lines) if tree != Tree::Names => (&lines.first()?.key, None),
            Self::Leaf(lines) => {
                let sums = lines.chunk_by(|a, b| a.key == b.key).map(of_key);
                (&lines.first()?.key, sums.reduce(Sum::plus))
            }
            Self::Branch(children) => {
                (&children.first()?.first, children.iter().map(|it| it.sum).reduce(Sum::plus))
            }
        };
        Some(Child { first: first.clone(), node, sum: sum.unwrap_or_default() })
    }

    /// Parts that are about small enough, each with its encoding. There is at least one.
    fn split(self) -> Vec<(Vec<u8>, Self)> {
        let bytes = self.encode();
        let parts = bytes.len().div_ceil(NODE_BYTES);
        let parts: Vec<_> = match &self {
            _ if parts == 1 => return vec![(bytes, self)],
            Self::Leaf(lines) => {
                let (least, mut leaves) = (lines.len().div_ceil(parts), Vec::<Vec<_>>::new());
                for alike in lines.chunk_by(|a, b| a.key == b.key) {
                    match leaves.last_mut().filter(|leaf| leaf.len() < least) {
                        Some(leaf) => leaf.extend_from_slice(alike),
                        None => leaves.push(alike.into()),
                    }
                }
                leaves.into_iter().map(Self::Leaf).collect()
            }
            // However long the keys, each level is smaller than the one below.
            Self::Branch(children) => (children.chunks(children.len().div_ceil(parts).max(2)))
                .map(|part| Self::Branch(part.into()))
                .collect(),
        };
        parts.into_iter().map(|part| (part.encode(), part)).collect()
    }
}

/// The lines to take out, and those to put in.
#[derive(Default)]
pub struct Edits {
    pub out: Vec<Line>,
    pub into: Vec<Line>,
}

/// Changes the trees within one transaction.
pub struct Editor<'a> {
    db: &'a Connection,
    next_node: u64,
}

impl<'a> Editor<'a> {
    /// Makes empty trees in a new stowage.
    pub fn plant(db: &Connection) -> Result<()> {
        for tree in TREES {
            let root = Node::Leaf(Vec::new()).encode();
            table::put(db, STOWAGE, &Key::Node(tree as u64), Some(&root))?;
        }
        table::put(db, STOWAGE, &Key::NextNode, Some(&encode(&(TREES.len() as u64))))
    }

    pub fn edit(db: &'a Connection, edits: [Edits; 2]) -> Result<()> {
        let mut editor = Self { db, next_node: table::get_in(db, STOWAGE, &Key::NextNode)? };
        for (tree, Edits { mut out, mut into }) in TREES.into_iter().zip(edits) {
            out.sort_unstable();
            into.sort_unstable();
            let mut parts = editor.amend(tree, tree as u64, &out, &into)?.split();
            while parts.len() > 1 {
                parts = Node::Branch(editor.save(tree, None, parts)?).split();
            }
            table::put(db, STOWAGE, &Key::Node(tree as u64), Some(&parts[0].0))?;
        }
        table::put(db, STOWAGE, &Key::NextNode, Some(&encode(&editor.next_node)))
    }

    /// Writes all that is below the node, and gives it as it is to be: of any size.
    fn amend<'l>(
        &mut self,
        tree: Tree,
        number: u64,
        mut out: &'l [Line],
        mut into: &'l [Line],
    ) -> Result<Node> {
        let children = match Node::read(self.db, number)? {
            Node::Branch(children) => children,
            Node::Leaf(mut lines) => {
                lines.retain(|line| out.binary_search(line).is_err());
                lines.extend_from_slice(into);
                lines.sort();
                return Ok(Node::Leaf(lines));
            }
        };
        let (mut children, mut amended) = (children.into_iter().peekable(), Vec::new());
        while let Some(child) = children.next() {
            let end = children.peek().map(|next| &next.first);
            let [out, into] = [&mut out, &mut into].map(|lines| {
                let count = lines.partition_point(|line| end.is_none_or(|end| line.key < *end));
                lines.split_off(..count).unwrap_or_default()
            });
            if out.is_empty() && into.is_empty() {
                amended.push(child);
            } else {
                let parts = self.amend(tree, child.node, out, into)?.split();
                amended.extend(self.save(tree, Some(child.node), parts)?);
            }
        }
        Ok(if amended.is_empty() { Node::Leaf(Vec::new()) } else { Node::Branch(amended) })
    }

    /// The first part takes the `number`. Small nodes are not merged, since a row takes only its own room.
    fn save(
        &mut self,
        tree: Tree,
        mut number: Option<u64>,
        parts: Vec<(Vec<u8>, Node)>,
    ) -> Result<Vec<Child>> {
        let mut children = Vec::new();
        for (bytes, part) in parts {
            let number = number.take().unwrap_or_else(|| {
                self.next_node += 1;
                self.next_node - 1
            });
            let child = part.as_child(tree, number);
            table::put(self.db, STOWAGE, &Key::Node(number), child.as_ref().map(|_| &*bytes))?;
            children.extend(child);
        }
        Ok(children)
    }
}

/// What a walk comes to.
pub enum Met<'a> {
    Line(&'a Line),
    /// With a key that is after all of its own. The last child of each level is not shown.
    Child(&'a Child, &'a [u8]),
}

#[derive(PartialEq, Eq)]
pub enum Step {
    /// Into the child, or on from the line.
    On,
    Over,
    Stop,
}

/// Decoded branches, by their checksums.
#[derive(Default)]
pub struct Cache(FxHashMap<i64, Arc<[Child]>>);

/// One reading of a tree, in order. It needs a transaction.
pub struct Walk<'a> {
    pub db: &'a Connection,
    pub cache: &'a mut Cache,
    pub visit: &'a mut dyn FnMut(Met) -> Step,
}

enum End {
    Stopped,
    Paused(Vec<u8>),
}

impl Walk<'_> {
    /// Shows what lies at or after `from`. If it pauses, it gives the key from which to go on.
    pub fn from(mut self, tree: Tree, from: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(match self.node(tree as u64, from, None, &mut 0)? {
            Some(End::Paused(key)) => Some(key),
            _ => None,
        })
    }

    /// Gives a branch's children. A leaf is shown at once, without a copy of each key.
    fn read(&mut self, number: u64, from: &[u8]) -> Result<ControlFlow<Option<End>, Arc<[Child]>>> {
        let (cache, visit) = (&mut self.cache.0, &mut self.visit);
        if cache.len() >= CACHED_BRANCHES {
            cache.clear();
        }
        table::read(self.db, STOWAGE, &Key::Node(number), |checksum, bytes| {
            if let Some(children) = cache.get(&checksum) {
                return Ok(Continue(children.clone()));
            }
            let lines = match postcard::from_bytes(bytes).map_err(undecodable)? {
                Encoded::Leaf(lines) => lines,
                Encoded::Branch(it) => {
                    return Ok(Continue(cache.entry(checksum).or_insert(it.into()).clone()));
                }
            };
            let mut line = Line::default();
            let stops = lines.into_iter().any(|encoded| {
                line.advance(encoded);
                *line.key >= *from && visit(Met::Line(&line)) == Step::Stop
            });
            Ok(Break(stops.then_some(End::Stopped)))
        })
    }

    fn node(
        &mut self,
        number: u64,
        from: &[u8],
        end: Option<&[u8]>,
        read: &mut usize,
    ) -> Result<Option<End>> {
        *read += 1;
        let children = match self.read(number, from)? {
            Continue(children) => children,
            Break(end) => return Ok(end),
        };
        let first = children.partition_point(|it| *it.first <= *from).saturating_sub(1);
        for (at, child) in children.iter().enumerate().skip(first) {
            if *read > NODES_A_WALK && *child.first > *from {
                return Ok(Some(End::Paused(child.first.clone())));
            }
            let end = children.get(at + 1).map(|next| &*next.first).or(end);
            let shown = end.filter(|_| *child.first >= *from);
            let ended = match shown.map_or(Step::On, |end| (self.visit)(Met::Child(child, end))) {
                Step::On => self.node(child.node, from, end, read)?,
                Step::Over => None,
                Step::Stop => Some(End::Stopped),
            };
            if ended.is_some() {
                return Ok(ended);
            }
        }
        Ok(None)
    }
}

/// Shows every line, and tells whether all are in order and every parent is right about its children.
pub fn check(db: &Connection, tree: Tree, show: &mut dyn FnMut(&Line)) -> Result<bool> {
    fn below(db: &Connection, tree: Tree, node: &Node, leaf: &mut Leaves) -> Result<bool> {
        let children = match node {
            Node::Leaf(lines) => return Ok(leaf(lines)),
            Node::Branch(children) => children,
        };
        for child in children {
            let node = Node::read(db, child.node)?;
            if node.as_child(tree, child.node).as_ref() != Some(child)
                || !below(db, tree, &node, leaf)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
    type Leaves<'a> = dyn FnMut(&[Line]) -> bool + 'a;
    let mut last = None;
    below(db, tree, &Node::read(db, tree as u64)?, &mut |lines| {
        lines.iter().for_each(&mut *show);
        let before = std::mem::replace(&mut last, lines.last().map(|it| it.key.clone()));
        lines.is_sorted() && lines.first().is_none_or(|it| before.as_ref() < Some(&it.key))
    })
}
