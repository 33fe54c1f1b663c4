//! Strings with `{variable}`, `{1..9}` and `{3,5,7}` holes, filled in by index and matched back to it.
//!
//! Two mixed-radix numbers pick one string of a template: the *combination* of the block's
//! variables, and the *variant* of the template's own ranges. Both count last digit fastest.

mod matching;

pub(super) use self::matching::Numbered;
use super::axis::Axis;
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
