//! Where the fields of the running kernel's structures lie, by its own description of them.
//!
//! The format is that of <https://docs.kernel.org/bpf/btf.html>.

const STRUCT: u32 = 4;

pub struct Types<'a> {
    /// Each from its start on. Their ids count from 1.
    types: Vec<&'a [u8]>,
    names: &'a [u8],
}

fn word(bytes: &[u8], index: usize) -> Option<u32> {
    Some(u32::from_ne_bytes(*bytes.get(4 * index..)?.first_chunk()?))
}

/// A type's kind, and how many members it has.
fn shape(entry: &[u8]) -> Option<(u32, usize)> {
    word(entry, 1).map(|info| (info >> 24 & 0x1f, info as usize & 0xffff))
}

/// `None` for a kind that is newer than this code. The kernel's main structures come before those.
fn length(entry: &[u8]) -> Option<usize> {
    let (kind, members) = shape(entry)?;
    let further_words = match kind {
        2 | 7..=12 | 16 | 18 => 0,
        1 | 14 | 17 => 1,
        3 => 3,
        6 | 13 => 2 * members,
        4 | 5 | 15 | 19 => 3 * members,
        _ => return None,
    };
    Some(4 * (3 + further_words))
}

impl<'a> Types<'a> {
    pub fn parse(file: &'a [u8]) -> Option<Self> {
        let section = |at| {
            let rest = file.get(word(file, 1)? as usize + word(file, at)? as usize..)?;
            rest.get(..word(file, at + 1)? as usize)
        };
        let types = std::iter::successors(section(2), |rest| rest.get(length(rest)?..));
        Some(Self { types: types.collect(), names: section(4)? })
    }

    /// In bytes.
    pub fn offset(&self, structure: &str, field: &str) -> Option<i32> {
        let mut named = self.types.iter().filter(|it| self.is_named(it, structure));
        named.find_map(|it| self.bits_before(it, field)).map(|bits| bits as i32 / 8)
    }

    fn bits_before(&self, entry: &[u8], field: &str) -> Option<u32> {
        let (_, members) = shape(entry).filter(|it| it.0 == STRUCT)?;
        entry.get(12..)?.chunks(12).take(members).find_map(|member| {
            let bits = word(member, 2)? & 0xff_ffff;
            if self.is_named(member, "") {
                // A kernel that shuffles its fields wraps them in a structure without a name.
                let inner = self.types.get((word(member, 1)? as usize).checked_sub(1)?)?;
                return Some(bits + self.bits_before(inner, field)?);
            }
            self.is_named(member, field).then_some(bits)
        })
    }

    fn is_named(&self, entry: &[u8], name: &str) -> bool {
        let text = word(entry, 0).and_then(|at| self.names.get(at as usize..));
        text.and_then(|it| it.strip_prefix(name.as_bytes())?.first()) == Some(&0)
    }
}
