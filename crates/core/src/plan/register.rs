//! What [`Prefixes`](super::Prefixes) does, in a tenth of the memory, for plans that never leave it.

use crate::ids::PlanId;

/// It must be [sorted](Self::sort) between adding and asking.
#[derive(Debug, Default)]
pub struct Register {
    /// The texts, end to end.
    bytes: Vec<u8>,
    lines: Vec<Line>,
}

#[derive(Clone, Copy, Debug)]
struct Line {
    start: u32,
    end: u32,
    plan: PlanId,
}

impl Line {
    fn text(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.start as usize..self.end as usize]
    }
}

impl Register {
    pub fn add(&mut self, text: &[u8], plan: PlanId) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(text);
        let end = self.bytes.len().try_into().expect("no node has the memory for 4 GB of prefixes");
        self.lines.push(Line { start, end, plan });
    }

    pub fn sort(&mut self) {
        let Self { bytes, lines } = self;
        lines.sort_by_key(|line| (line.text(bytes), line.plan));
        lines.dedup_by_key(|line| (line.text(bytes), line.plan));
        lines.shrink_to_fit();
        bytes.shrink_to_fit();
    }

    /// The plans whose texts pass the test, from this text on and until one does not.
    fn starting_at(
        &self,
        first: &[u8],
        test: impl Fn(&[u8]) -> bool,
    ) -> impl Iterator<Item = PlanId> {
        let lines = &self.lines[self.lines.partition_point(|it| it.text(&self.bytes) < first)..];
        lines.iter().take_while(move |it| test(it.text(&self.bytes))).map(|it| it.plan)
    }

    pub fn equal(&self, text: &[u8]) -> impl Iterator<Item = PlanId> {
        self.starting_at(text, move |it| it == text)
    }

    /// The plans with a prefix that the text starts with.
    pub fn above(&self, mut text: &[u8]) -> impl Iterator<Item = PlanId> + use<> {
        let (mut plans, mut lines) = (Vec::new(), &self.lines[..]);
        // The last line before the text is either its longest prefix, or shows how short that is.
        while let Some((last, before)) =
            lines[..lines.partition_point(|it| it.text(&self.bytes) <= text)].split_last()
        {
            let key = last.text(&self.bytes);
            let shared = key.iter().zip(text).take_while(|(a, b)| a == b).count();
            if shared == key.len() {
                plans.push(last.plan);
            }
            (text, lines) = (&text[..shared], before);
        }
        plans.into_iter()
    }

    /// Those, and the plans with a prefix that starts with the text.
    pub fn around(&self, text: &[u8]) -> impl Iterator<Item = PlanId> {
        self.above(text).chain(self.starting_at(text, move |it| it.starts_with(text)))
    }
}
