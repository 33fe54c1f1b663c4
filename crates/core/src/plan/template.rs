//! Strings with `{variable}`, `{1..9}` and `{3,5,7}` holes, filled in by index and matched back to it.
//!
//! Two mixed-radix numbers pick one string of a template: the *combination* of the block's
//! variables, and the *variant* of the template's own ranges. Both count last digit fastest.

use std::ops::{ControlFlow, Range};

use super::axis::Axis;
use super::index::Index;
use super::{MAX_ARG_BYTES, MAX_HOLES, MAX_NAME_BYTES, MAX_TASKS, Values};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TemplateError {
    #[error("the range {first}..{last} runs backwards")]
    Backwards { first: u64, last: u64 },
    #[error("the range {first}..{last} has more than {MAX_TASKS} values")]
    LongRange { first: u64, last: u64 },
    #[error("a range is padded to more than {0} digits")]
    WidePadding(usize),
    #[error("a variable has an empty list of values")]
    EmptyList,
    #[error("the value {0:?} is listed twice")]
    RepeatedValue(String),
    #[error("{0:?} cannot name a variable: use letters, digits and _, and start with a letter")]
    BadVariable(String),
    #[error("the variable {0:?} is defined twice")]
    RepeatedVariable(String),
    #[error("{{{0}}} is neither a variable of `each` nor a range; write {{{{{0}}}}} to keep it")]
    Unknown(String),
    #[error("the list {{{0}}} has an item that is empty or a range; write each value out")]
    BadList(String),
    #[error("a brace has no partner; write {{{{ or }}}} for the brace itself")]
    LoneBrace,
    #[error("more than {MAX_TASKS} combinations")]
    TooMany,
    #[error("more than {MAX_HOLES} variables and ranges")]
    TooManyHoles,
    #[error("longer than {0} bytes")]
    TooLong(usize),
}

/// A block's variables.
#[derive(Clone, Debug, Default)]
pub struct Each {
    variables: Vec<(String, Axis)>,
}

impl Each {
    pub fn new(variables: &[(String, Values)]) -> Result<Self, TemplateError> {
        if variables.len() > MAX_HOLES {
            return Err(TemplateError::TooManyHoles);
        }
        let mut each = Self::default();
        for (name, values) in variables {
            if !is_identifier(name) {
                return Err(TemplateError::BadVariable(name.clone()));
            }
            if each.find(name).is_some() {
                return Err(TemplateError::RepeatedVariable(name.clone()));
            }
            let axis = Axis::new(values)?;
            multiply(each.count(), axis.count())?;
            each.variables.push((name.clone(), axis));
        }
        Ok(each)
    }

    /// How many combinations there are.
    pub fn count(&self) -> u32 {
        self.count_from(0)
    }

    pub(super) fn varies_in(&self, text: &str) -> bool {
        self.variables
            .iter()
            .any(|(name, axis)| axis.count() > 1 && first_use(name, text).is_some())
    }

    /// Makes the variables that these texts use the slowest, in the order of their first use.
    pub(super) fn order_by_use(&mut self, texts: &[&str]) {
        self.variables.sort_by_cached_key(|(name, _)| {
            let mut uses =
                texts.iter().enumerate().filter_map(|(k, t)| Some((k, first_use(name, t)?)));
            uses.next().unwrap_or((texts.len(), 0))
        });
    }

    fn count_from(&self, first: usize) -> u32 {
        self.variables[first..].iter().map(|(_, axis)| axis.count()).product()
    }

    /// A variable's values, and how many combinations pass before it changes.
    fn find(&self, name: &str) -> Option<(&Axis, u32)> {
        let k = self.variables.iter().position(|(known, _)| known == name)?;
        Some((&self.variables[k].1, self.count_from(k + 1)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Source {
    Variable,
    /// A variable that an earlier hole has already fixed.
    Repeat,
    Range,
    /// In a [`Numbered`], the number that an earlier hole has already fixed.
    SameNumber,
}

#[derive(Clone, Debug)]
pub(super) struct Hole {
    pub axis: Axis,
    pub source: Source,
    stride: u32,
    /// The literal text up to the next hole.
    pub tail: String,
}

impl Hole {
    fn position(&self, combination: u32, variant: u32) -> u32 {
        let index = if self.source == Source::Range { variant } else { combination };
        index / self.stride % self.axis.count()
    }
}

/// One digit of a combination, or several adjacent ones.
#[derive(Clone, Copy, Debug)]
struct Digit {
    stride: u32,
    count: u32,
}

#[derive(Clone, Debug)]
pub struct Template {
    /// The literal text before the first hole.
    pub(super) head: String,
    /// Each has two values or more: a single value is literal text.
    pub(super) holes: Vec<Hole>,
    /// The digits of the combination that the text does not depend on, slowest first.
    unused: Vec<Digit>,
    variants: u32,
}

impl Template {
    /// Reads a name. `{{` and `}}` stand for braces, and `{*}` for a star. A list counts as a range.
    pub fn name(text: &str, each: &Each) -> Result<Self, TemplateError> {
        let mut template = Self::blank();
        let mut rest = text;
        while let Some(at) = rest.bytes().position(|byte| matches!(byte, b'{' | b'}')) {
            template.end().push_str(&rest[..at]);
            rest = &rest[at..];
            if rest.starts_with("{{") || rest.starts_with("}}") {
                template.end().push_str(&rest[..1]);
                rest = &rest[2..];
                continue;
            }
            let inside;
            (inside, rest) = braced(rest).ok_or(TemplateError::LoneBrace)?;
            match Values::parse_range(inside) {
                Some(range) => template.push_range(Axis::new(&range)?)?,
                None if inside == "*" => template.end().push('*'),
                None if inside.contains(',') => template.push_range(list(inside)?)?,
                None => template.push_variable(inside, each)?,
            }
        }
        template.finish(rest, each, MAX_NAME_BYTES)
    }

    /// Reads a program's argument. Only `{variable}` is filled in, and `{{word}}` stands for
    /// `{word}`. All other braces stay, so that JSON and regular expressions pass through.
    pub fn argument(text: &str, each: &Each) -> Result<Self, TemplateError> {
        let word = |text| braced(text).filter(|(inside, _)| is_identifier(inside));
        let mut template = Self::blank();
        let mut rest = text;
        while let Some(at) = rest.find('{') {
            template.end().push_str(&rest[..at]);
            rest = &rest[at..];
            if let Some((inside, after)) = word(rest) {
                template.push_variable(inside, each)?;
                rest = after;
            } else if let Some((inside, after)) = word(&rest[1..])
                && let Some(after) = after.strip_prefix('}')
            {
                template.end().extend(["{", inside, "}"]);
                rest = after;
            } else {
                template.end().push('{');
                rest = &rest[1..];
            }
        }
        template.finish(rest, each, MAX_ARG_BYTES)
    }

    /// How many strings it stands for in one combination.
    pub fn variants(&self) -> u32 {
        self.variants
    }

    /// How many strings [`Self::all`] gives.
    pub(super) fn count(&self) -> u64 {
        let free = self.holes.iter().filter(|hole| hole.source != Source::Repeat);
        free.map(|hole| u64::from(hole.axis.count())).product()
    }

    /// Whether it changes from one combination to another.
    pub fn varies(&self) -> bool {
        self.holes.iter().any(|hole| hole.source == Source::Variable)
    }

    pub fn render(&self, combination: u32, variant: u32) -> String {
        let mut out = String::with_capacity(self.longest());
        self.write(combination, variant, &mut out);
        out
    }

    pub(super) fn write(&self, combination: u32, variant: u32, out: &mut String) {
        out.push_str(&self.head);
        for hole in &self.holes {
            hole.axis.write(hole.position(combination, variant), out);
            out.push_str(&hole.tail);
        }
    }

    /// Its strings in one combination.
    pub fn expand(&self, combination: u32) -> impl Iterator<Item = String> {
        (0..self.variants).map(move |variant| self.render(combination, variant))
    }

    /// Its strings in all combinations, leaving out those that differ only in unused variables.
    pub fn all(&self) -> impl Iterator<Item = String> {
        let used = || self.holes.iter().filter(|hole| hole.source == Source::Variable);
        let combinations: u32 = used().map(|hole| hole.axis.count()).product();
        (0..combinations).flat_map(move |mut k| {
            let mut combination = 0;
            for hole in used().rev() {
                combination += k % hole.axis.count() * hole.stride;
                k /= hole.axis.count();
            }
            self.expand(combination)
        })
    }

    /// Calls `found(combinations, variant)` for every way in which it renders as `text`.
    pub fn matches(&self, text: &str, mut found: impl FnMut(Range<u32>, u32)) {
        if let Some(rest) = after(text.as_bytes(), &self.head) {
            match_holes(&self.holes, rest, 0, 0, &mut |combination, variant| {
                spread(&self.unused, combination, &mut |run| found(run, variant));
            });
        }
    }

    /// Visits those of its strings that start with `prefix`, without rendering the others.
    pub(super) fn starting_with<B>(
        &self,
        prefix: &str,
        visit: &mut impl FnMut(&str) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        fill_holes(&self.holes, &mut self.head.clone(), 0, prefix, visit)
    }

    pub(super) fn first_under(&self, prefix: &str) -> Option<String> {
        self.starting_with(prefix, &mut |name| ControlFlow::Break(name.to_owned())).break_value()
    }

    /// False only if none of its strings is in a set. `has_under` tells whether any of the set starts
    /// with a prefix, and is asked only about prefixes that stand for [`WORTH_ASKING`] strings.
    pub(super) fn may_be_among(&self, has_under: &impl Fn(&str) -> bool) -> bool {
        may_continue(&self.holes, &mut self.head.clone(), has_under)
    }

    /// Whether it is certain that no two combinations or variants give the same string.
    pub(super) fn is_one_to_one(&self) -> bool {
        let ends_clearly = |hole: &Hole| hole.tail.bytes().any(|byte| !hole.axis.uses(byte));
        let fixed_width = |hole: &Hole| match hole.axis {
            Axis::Numbers { width, .. } => hole.axis.longest() == usize::from(width).max(1),
            Axis::Words(_) => false,
        };
        let mut all_but_last = self.holes.iter().rev().skip(1);
        self.unused.is_empty() && all_but_last.all(|hole| ends_clearly(hole) || fixed_width(hole))
    }

    /// The literal text after the last hole, or all the text if there is no hole.
    pub(super) fn tail(&self) -> &str {
        self.holes.last().map_or(&self.head, |hole| &hole.tail)
    }

    /// Whether any of its strings holds this byte.
    pub(super) fn uses(&self, byte: u8) -> bool {
        let holds = |text: &str| text.as_bytes().contains(&byte);
        holds(&self.head) || self.holes.iter().any(|h| h.axis.uses(byte) || holds(&h.tail))
    }

    fn longest(&self) -> usize {
        let holes = self.holes.iter().map(|hole| hole.axis.longest() + hole.tail.len());
        self.head.len() + holes.sum::<usize>()
    }

    fn blank() -> Self {
        Self { head: String::new(), holes: Vec::new(), unused: Vec::new(), variants: 1 }
    }

    pub(super) fn end(&mut self) -> &mut String {
        self.holes.last_mut().map_or(&mut self.head, |hole| &mut hole.tail)
    }

    fn push_range(&mut self, axis: Axis) -> Result<(), TemplateError> {
        self.variants = multiply(self.variants, axis.count())?;
        for earlier in self.holes.iter_mut().filter(|hole| hole.source == Source::Range) {
            earlier.stride *= axis.count();
        }
        self.push(axis, Source::Range, 1)
    }

    fn push_variable(&mut self, name: &str, each: &Each) -> Result<(), TemplateError> {
        let (axis, stride) = each.find(name).ok_or_else(|| TemplateError::Unknown(name.into()))?;
        let source = if self.has_variable(stride) { Source::Repeat } else { Source::Variable };
        self.push(axis.clone(), source, stride)
    }

    /// Variables with several values differ in their strides.
    fn has_variable(&self, stride: u32) -> bool {
        self.holes.iter().any(|hole| hole.source == Source::Variable && hole.stride == stride)
    }

    fn push(&mut self, axis: Axis, source: Source, stride: u32) -> Result<(), TemplateError> {
        if self.end().len() > MAX_ARG_BYTES {
            return Err(TemplateError::TooLong(MAX_ARG_BYTES));
        } else if axis.count() == 1 {
            axis.write(0, self.end());
        } else if self.holes.len() == MAX_HOLES {
            return Err(TemplateError::TooManyHoles);
        } else {
            self.holes.push(Hole { axis, source, stride, tail: String::new() });
        }
        Ok(())
    }

    fn finish(mut self, rest: &str, each: &Each, limit: usize) -> Result<Self, TemplateError> {
        self.end().push_str(rest);
        if self.longest() > limit {
            return Err(TemplateError::TooLong(limit));
        }
        for (k, (_, axis)) in each.variables.iter().enumerate() {
            let (stride, count) = (each.count_from(k + 1), axis.count());
            if count == 1 || self.has_variable(stride) {
                continue;
            }
            match self.unused.last_mut() {
                Some(slower) if slower.stride == stride * count => {
                    *slower = Digit { stride, count: slower.count * count };
                }
                _ => self.unused.push(Digit { stride, count }),
            }
        }
        Ok(self)
    }
}

/// A name in which one number is left open, though it has more values than a variable may have.
/// That number is the variant.
#[derive(Debug)]
pub(super) struct Numbered(Template);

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
    let free = holes.iter().filter(|hole| hole.source != Source::Repeat);
    if free.fold(1u64, |count, hole| count.saturating_mul(hole.axis.count().into())) < WORTH_ASKING
    {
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
fn fill_holes<B>(
    holes: &[Hole],
    text: &mut String,
    combination: u32,
    prefix: &str,
    visit: &mut impl FnMut(&str) -> ControlFlow<B>,
) -> ControlFlow<B> {
    let inside = text.starts_with(prefix);
    let Some((hole, later)) = holes.split_first().filter(|_| inside || prefix.starts_with(&**text))
    else {
        return if inside { visit(text) } else { ControlFlow::Continue(()) };
    };
    let (length, fixed) = (text.len(), hole.position(combination, 0));
    let positions =
        if hole.source == Source::Repeat { fixed..fixed + 1 } else { 0..hole.axis.count() };
    for position in positions {
        text.truncate(length);
        hole.axis.write(position, text);
        text.push_str(&hole.tail);
        let digit = if hole.source == Source::Variable { position * hole.stride } else { 0 };
        fill_holes(later, text, combination + digit, prefix, visit)?;
    }
    ControlFlow::Continue(())
}

/// Gives the combinations that differ from `base` only in these digits, in runs.
fn spread(digits: &[Digit], base: u32, found: &mut impl FnMut(Range<u32>)) {
    match *digits {
        [] => found(base..base + 1),
        [Digit { stride: 1, count }] => found(base..base + count),
        [Digit { stride, count }, ref faster @ ..] => {
            (0..count).for_each(|k| spread(faster, base + k * stride, found));
        }
    }
}

/// Reads `3,5,7`.
fn list(text: &str) -> Result<Axis, TemplateError> {
    let items = Vec::from_iter(text.split(',').map(|item| item.trim().to_owned()));
    if items.iter().any(|item| item.is_empty() || Values::parse_range(item).is_some()) {
        return Err(TemplateError::BadList(text.into()));
    }
    Axis::new(&Values::List(items))
}

/// Splits `{inside}rest`.
fn braced(text: &str) -> Option<(&str, &str)> {
    let (inside, rest) = text.split_at(text.get(1..)?.find(['{', '}'])? + 1);
    Some((inside.strip_prefix('{')?, rest.strip_prefix('}')?))
}

fn first_use(variable: &str, text: &str) -> Option<usize> {
    text.find(&format!("{{{variable}}}"))
}

fn is_identifier(text: &str) -> bool {
    text.starts_with(|c: char| c.is_alphabetic() || c == '_')
        && text.chars().all(|c| c.is_alphanumeric() || c == '_')
}

fn multiply(a: u32, b: u32) -> Result<u32, TemplateError> {
    a.checked_mul(b).filter(|&product| product <= MAX_TASKS).ok_or(TemplateError::TooMany)
}

/// The text that [`Template::name`] reads as just this name.
pub(super) fn escape_name(name: &str) -> String {
    name.replace('{', "{{").replace('}', "}}").replace('*', "{*}")
}

/// The text that [`Template::argument`] reads as just this argument.
pub(super) fn escape_argument(mut rest: &str) -> String {
    let mut text = String::new();
    while let Some(at) = rest.find('{') {
        text.push_str(&rest[..at]);
        match braced(&rest[at..]).filter(|(inside, _)| is_identifier(inside)) {
            Some((inside, after)) => {
                text.extend(["{{", inside, "}}"]);
                rest = after;
            }
            None => {
                text.push('{');
                rest = &rest[at + 1..];
            }
        }
    }
    text + rest
}

/// The names that a pattern such as `rover-{1..60}` stands for.
pub fn expand(
    pattern: &str,
) -> Result<impl ExactSizeIterator<Item = String> + use<>, TemplateError> {
    let template = Template::name(pattern, &Each::default())?;
    Ok((0..template.variants).map(move |variant| template.render(0, variant)))
}
