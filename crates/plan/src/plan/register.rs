//! What [`Prefixes`](super::Prefixes) does, in a tenth of the memory, for values that never leave it.

use crate::ids::PlanId;

/// It must be [sorted](Self::sort) between adding and asking.
#[derive(Debug)]
pub struct Register<V = PlanId> {
    /// The texts, end to end.
    bytes: Vec<u8>,
    lines: Vec<Line<V>>,
}

#[derive(Clone, Copy, Debug)]
struct Line<V> {
    start: u32,
    end: u32,
    value: V,
}

impl<V> Line<V> {
    fn text<'b>(&self, bytes: &'b [u8]) -> &'b [u8] {
        &bytes[self.start as usize..self.end as usize]
    }
}

impl<V> Default for Register<V> {
    fn default() -> Self {
        Self { bytes: Vec::new(), lines: Vec::new() }
    }
}

impl<V: Copy + Ord> Register<V> {
    pub fn add(&mut self, text: &[u8], value: V) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(text);
        let end = self.bytes.len().try_into().expect("no node has the memory for 4 GB of prefixes");
        self.lines.push(Line { start, end, value });
    }

    pub fn sort(&mut self) {
        let Self { bytes, lines } = self;
        lines.sort_by_key(|line| (line.text(bytes), line.value));
        lines.dedup_by_key(|line| (line.text(bytes), line.value));
        lines.shrink_to_fit();
        bytes.shrink_to_fit();
    }

    /// The lines from this text on.
    pub fn lines_from(&self, first: &[u8]) -> impl Iterator<Item = (&[u8], V)> + use<'_, V> {
        let lines = &self.lines[self.lines.partition_point(|it| it.text(&self.bytes) < first)..];
        lines.iter().map(|it| (it.text(&self.bytes), it.value))
    }

    pub fn equal(&self, text: &[u8]) -> impl Iterator<Item = V> {
        self.lines_from(text).take_while(move |it| it.0 == text).map(|(_, value)| value)
    }

    /// The lines with a prefix that the text starts with.
    fn lines_above<'a>(&'a self, mut text: &'a [u8]) -> impl Iterator<Item = (&'a [u8], V)> {
        let mut lines = &self.lines[..];
        std::iter::from_fn(move || {
            // The last line before the text is either its longest prefix, or shows how short that is.
            loop {
                let end = lines.partition_point(|it| it.text(&self.bytes) <= text);
                let (last, before) = lines[..end].split_last()?;
                let key = last.text(&self.bytes);
                let shared = key.iter().zip(text).take_while(|(a, b)| a == b).count();
                (text, lines) = (&text[..shared], before);
                if shared == key.len() {
                    return Some((key, last.value));
                }
            }
        })
    }

    /// Those, and the lines with a prefix that starts with the text.
    pub fn lines_around<'a>(&'a self, text: &'a [u8]) -> impl Iterator<Item = (&'a [u8], V)> {
        let below = self.lines_from(text).take_while(move |it| it.0.starts_with(text));
        self.lines_above(text).chain(below)
    }

    pub fn above<'a>(&'a self, text: &'a [u8]) -> impl Iterator<Item = V> {
        self.lines_above(text).map(|(_, value)| value)
    }

    pub fn around<'a>(&'a self, text: &'a [u8]) -> impl Iterator<Item = V> {
        self.lines_around(text).map(|(_, value)| value)
    }
}
