//! The values of one variable or range, by position and by text.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::{MAX_TASKS, TemplateError, Values};

/// The most digits that a `u64` has.
const MAX_DIGITS: usize = 20;

#[derive(Clone, Debug)]
pub(super) enum Axis {
    Numbers { first: u64, last: u64, width: u8 },
    Words(Arc<Words>),
}

#[derive(Debug)]
pub(super) struct Words {
    pub list: Vec<String>,
    positions: FxHashMap<Box<[u8]>, u32>,
    /// The distinct lengths of the words, rising.
    lengths: Vec<usize>,
    /// Which bytes occur in any word.
    alphabet: [bool; 256],
}

impl Axis {
    pub fn new(values: &Values) -> Result<Self, TemplateError> {
        match *values {
            Values::Range { first, last, .. } if last < first => {
                Err(TemplateError::Backwards { first, last })
            }
            Values::Range { first, last, .. } if last - first >= MAX_TASKS.into() => {
                Err(TemplateError::LongRange { first, last })
            }
            Values::Range { width, .. } if usize::from(width) > MAX_DIGITS => {
                Err(TemplateError::WidePadding(MAX_DIGITS))
            }
            Values::Range { first, last, width } => Ok(Self::Numbers { first, last, width }),
            Values::List(ref list) => Ok(Self::Words(Arc::new(Words::new(list)?))),
        }
    }

    pub fn count(&self) -> u32 {
        match self {
            Self::Numbers { first, last, .. } => (last - first) as u32 + 1,
            Self::Words(words) => words.list.len() as u32,
        }
    }

    /// The length of the longest value.
    pub fn longest(&self) -> usize {
        match *self {
            Self::Numbers { last, width, .. } => printed_length(last, width),
            Self::Words(ref words) => words.lengths.last().copied().unwrap_or(0),
        }
    }

    pub fn write(&self, position: u32, out: &mut String) {
        match *self {
            Self::Numbers { first, width, .. } => {
                let mut number = first + u64::from(position);
                let mut digits = [b'0'; MAX_DIGITS];
                let digits = &mut digits[..printed_length(number, width)];
                for digit in digits.iter_mut().rev() {
                    *digit += (number % 10) as u8;
                    number /= 10;
                }
                out.extend(digits.iter().map(|&digit| char::from(digit)));
            }
            Self::Words(ref words) => out.push_str(&words.list[position as usize]),
        }
    }

    /// Calls `found(position, rest)` for every value that `text` starts with.
    pub fn strip<'t>(&self, text: &'t [u8], mut found: impl FnMut(u32, &'t [u8])) {
        match *self {
            Self::Numbers { first, last, width } => {
                let width = usize::from(width).max(1);
                let mut number = 0u128;
                for (k, digit) in text.iter().take_while(|byte| byte.is_ascii_digit()).enumerate() {
                    number = number * 10 + u128::from(digit - b'0');
                    let needless_zero = k >= width && text[0] == b'0';
                    if needless_zero || number > last.into() {
                        break;
                    }
                    if k + 1 >= width && number >= first.into() {
                        found((number as u64 - first) as u32, &text[k + 1..]);
                    }
                }
            }
            Self::Words(ref words) => {
                for (word, rest) in words.lengths.iter().map_while(|&n| text.split_at_checked(n)) {
                    if let Some(&position) = words.positions.get(word) {
                        found(position, rest);
                    }
                }
            }
        }
    }

    pub fn contains(&self, text: &[u8]) -> bool {
        let mut whole = false;
        self.strip(text, |_, rest| whole |= rest.is_empty());
        whole
    }

    /// Whether a value can hold this byte.
    pub fn uses(&self, byte: u8) -> bool {
        match self {
            Self::Numbers { .. } => byte.is_ascii_digit(),
            Self::Words(words) => words.alphabet[usize::from(byte)],
        }
    }

    /// Whether the two have a value in common.
    pub fn meets(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Words(words), other) | (other, Self::Words(words)) => {
                words.list.iter().any(|word| other.contains(word.as_bytes()))
            }
            (
                &Self::Numbers { first, last, width },
                &Self::Numbers { first: other_first, last: other_last, width: other_width },
            ) => {
                // The highest common number is the one least touched by padding.
                let top = last.min(other_last);
                top >= first.max(other_first)
                    && printed_length(top, width) == printed_length(top, other_width)
            }
        }
    }
}

impl Words {
    fn new(list: &[String]) -> Result<Self, TemplateError> {
        if list.is_empty() {
            return Err(TemplateError::EmptyList);
        }
        let mut positions = FxHashMap::default();
        let mut alphabet = [false; 256];
        for (position, word) in (0..).zip(list) {
            if positions.insert(word.as_bytes().into(), position).is_some() {
                return Err(TemplateError::RepeatedValue(word.clone()));
            }
            for byte in word.bytes() {
                alphabet[usize::from(byte)] = true;
            }
        }
        let mut lengths: Vec<usize> = list.iter().map(String::len).collect();
        lengths.sort_unstable();
        lengths.dedup();
        Ok(Self { list: list.to_vec(), positions, lengths, alphabet })
    }
}

fn printed_length(number: u64, width: u8) -> usize {
    (number.checked_ilog10().unwrap_or(0) as usize + 1).max(width.into())
}
