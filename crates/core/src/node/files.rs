//! Carrying an operator's files to every node, in parts, as a plan's definition is carried.
//!
//! The core never looks inside one. Whether to believe it is for the driver to decide.

use super::Node;
use crate::ids::Hash;
use crate::io::Refusal;
use crate::ledger::ShardKey;
use crate::ledger::decrees::{FILE_BYTES, FileId, FileKind};
use crate::ledger::values::Part;

impl Node {
    pub(super) fn spread(&mut self, kind: FileKind, bytes: &[u8]) -> Result<(), Refusal> {
        if !(1..=FILE_BYTES).contains(&bytes.len()) {
            let cause = format!("it has {} bytes, and 1 to {FILE_BYTES} can travel", bytes.len());
            return Err(Refusal::Invalid(cause));
        }
        let file = FileId { kind, hash: Hash::of(bytes), parts: Part::count(bytes) };
        self.cx.ledger.add_parts(bytes, |number| ShardKey::File(file, number));
        self.cx.push_soon();
        Ok(())
    }

    pub(super) fn file_changed(&mut self, file: FileId) {
        if parts_of(file).all(|key| self.cx.ledger.shard(key).is_some()) {
            self.files.insert(file);
        }
    }

    /// Those of which every part is here.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.files.iter().copied()
    }

    /// `None` unless it is whole and matches its hash.
    pub fn file(&self, file: FileId) -> Option<Vec<u8>> {
        self.cx.ledger.join_parts(parts_of(file)).filter(|bytes| Hash::of(bytes) == file.hash)
    }
}

fn parts_of(file: FileId) -> impl Iterator<Item = ShardKey> {
    (0..file.parts).map(move |number| ShardKey::File(file, number))
}
