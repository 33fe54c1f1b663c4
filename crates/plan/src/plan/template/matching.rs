//! Finding a template's strings without rendering them all: those equal to a text, or under a prefix.

use std::ops::{ControlFlow, Range};

use super::{Digit, Hole, Source, Template};
use crate::plan::axis::Axis;
use crate::plan::index::Index;

impl Template {
    /// Calls `found(combinations, variant)` for every way in which it renders as `text`.
    pub fn matches(&self, text: &str, mut found: impl FnMut(Range<u32>, u32)) {
        if let Some(rest) = after(text.as_bytes(), &self.head) {
            match_holes(&self.holes, rest, 0, 0, &mut |combination, variant| {
                spread(&self.unused, combination, &mut |run| found(run, variant));
            });
        }
    }

    /// Visits those of its strings that start with `prefix`, without rendering the others.
    pub(in crate::plan) fn starting_with<B>(
        &self,
        prefix: &str,
        visit: &mut impl FnMut(&str) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        self.starting_from(prefix, 0, &mut |name, _| visit(name))
    }

    /// The same from the string of that number on. Each comes with its number, and those rise.
    pub(in crate::plan) fn starting_from<B>(
        &self,
        prefix: &str,
        from: u64,
        visit: &mut impl FnMut(&str, u64) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        fill_holes(&self.holes, &mut self.head.clone(), (0, 0), (prefix, from), visit)
    }

    pub(in crate::plan) fn first_under(&self, prefix: &str) -> Option<String> {
        self.starting_with(prefix, &mut |name| ControlFlow::Break(name.to_owned())).break_value()
    }

    /// False only if none of its strings is in a set. `has_under` tells whether any of the set starts
    /// with a prefix, and is asked only about prefixes that stand for [`WORTH_ASKING`] strings.
    pub(in crate::plan) fn may_be_among(&self, has_under: &impl Fn(&str) -> bool) -> bool {
        may_continue(&self.holes, &mut self.head.clone(), has_under)
    }
}

/// A name in which one number is left open, though it has more values than a variable may have.
/// That number is the variant.
#[derive(Debug)]
pub(in crate::plan) struct Numbered(Template);

impl Numbered {
    /// Stands for the number in the text of a template. No name can hold it.
    pub const MARK: &str = "\0";

    pub fn new(marked: Template) -> Self {
        let mut open = Template::blank();
        let mut source = Source::Range;
        let mut extend = |open: &mut Template, text: &str| {
            let mut pieces = text.split(Self::MARK);
            open.end().extend(pieces.next());
            for tail in pieces {
                let axis = Axis::Numbers { first: 0, last: u32::MAX.into(), width: 0 };
                open.holes.push(Hole { axis, source, stride: 1, tail: tail.into() });
                source = Source::SameNumber;
            }
        };
        extend(&mut open, &marked.head);
        for hole in marked.holes {
            let stride = if hole.source == Source::Range { 0 } else { hole.stride };
            open.holes.push(Hole { stride, tail: String::new(), ..hole });
            extend(&mut open, &hole.tail);
        }
        Self(open)
    }

    pub fn index<'t>(all: impl Iterator<Item = &'t Self>) -> Index<u32> {
        Index::new(all.map(|it| &it.0).zip(0..))
    }

    /// Whether it renders as `text` with a number that is `wanted`, or without any.
    pub fn matches(&self, text: &str, wanted: impl Fn(u32) -> bool) -> bool {
        let is_number = |hole: &Hole| hole.source == Source::Range && hole.stride == 1;
        let mut found = false;
        self.0.matches(text, |_, number| {
            found = found || !self.0.holes.iter().any(is_number) || wanted(number);
        });
        found
    }
}

/// As `strip_prefix`, whose call to `memcmp` costs more than comparing a byte or two.
fn after<'t>(text: &'t [u8], literal: &str) -> Option<&'t [u8]> {
    let (start, rest) = text.split_at_checked(literal.len())?;
    start.iter().copied().eq(literal.bytes()).then_some(rest)
}

/// Tries every value of each hole in turn, adding its digit to the combination or the variant.
fn match_holes(
    holes: &[Hole],
    text: &[u8],
    combination: u32,
    variant: u32,
    found: &mut impl FnMut(u32, u32),
) {
    let Some((hole, later)) = holes.split_first() else {
        if text.is_empty() {
            found(combination, variant);
        }
        return;
    };
    hole.axis.strip(text, |position, rest| {
        let Some(rest) = after(rest, &hole.tail) else { return };
        let digit = position * hole.stride;
        let (combination, variant) = match hole.source {
            Source::Variable => (combination + digit, variant),
            Source::Range => (combination, variant + digit),
            Source::Repeat if position == hole.position(combination, 0) => (combination, variant),
            Source::SameNumber if position == variant => (combination, variant),
            Source::Repeat | Source::SameNumber => return,
        };
        match_holes(later, rest, combination, variant, found);
    });
}

/// A search of an index by prefix costs about as much as looking up this many names.
const WORTH_ASKING: u64 = 512;

fn may_continue(holes: &[Hole], text: &mut String, has_under: &impl Fn(&str) -> bool) -> bool {
    if strings_of(holes) < WORTH_ASKING {
        return true;
    }
    let (hole, length) = (&holes[0], text.len());
    let goes_on = |position, text: &mut String| {
        text.truncate(length);
        hole.axis.write(position, text);
        text.push_str(&hole.tail);
        may_continue(&holes[1..], text, has_under)
    };
    has_under(text)
        && (hole.source == Source::Repeat || (0..hole.axis.count()).any(|k| goes_on(k, text)))
}

/// Extends `text` with every value of each hole in turn, for as long as it agrees with `prefix`.
/// `first` is the number of the first string that begins so.
fn fill_holes<B>(
    holes: &[Hole],
    text: &mut String,
    (combination, first): (u32, u64),
    wanted @ (prefix, from): (&str, u64),
    visit: &mut impl FnMut(&str, u64) -> ControlFlow<B>,
) -> ControlFlow<B> {
    let inside = text.starts_with(prefix);
    let Some((hole, later)) = holes.split_first().filter(|_| inside || prefix.starts_with(&**text))
    else {
        return if inside && first >= from {
            visit(text, first)
        } else {
            ControlFlow::Continue(())
        };
    };
    let (length, fixed) = (text.len(), hole.position(combination, 0));
    let (positions, strings) = match hole.source {
        Source::Repeat => (fixed..fixed + 1, 0),
        _ => {
            let strings = strings_of(later);
            ((from.saturating_sub(first) / strings) as u32..hole.axis.count(), strings)
        }
    };
    for position in positions {
        text.truncate(length);
        hole.axis.write(position, text);
        text.push_str(&hole.tail);
        let digit = if hole.source == Source::Variable { position * hole.stride } else { 0 };
        let place = (combination + digit, first + u64::from(position) * strings);
        fill_holes(later, text, place, wanted, visit)?;
    }
    ControlFlow::Continue(())
}

/// How many ways there are to fill them.
fn strings_of(holes: &[Hole]) -> u64 {
    let free = holes.iter().filter(|hole| hole.source != Source::Repeat);
    free.fold(1, |count, hole| count.saturating_mul(hole.axis.count().into()))
}

/// Gives the combinations that differ from `base` only in these digits, in runs.
fn spread(digits: &[Digit], base: u32, found: &mut impl FnMut(Range<u32>)) {
    match *digits {
        [] => found(base..base + 1),
        [Digit { stride: 1, count }] => found(base..base + count),
        [Digit { stride, count }, ref faster @ ..] => {
            for k in 0..count {
                spread(faster, base + k * stride, found);
            }
        }
    }
}
