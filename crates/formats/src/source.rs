//! A file's text, and errors that point into it.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde_json::value::RawValue;
use toml::de::{DeTable, DeValue};

/// The largest file that is read.
const MAX_FILE_BYTES: u64 = 256 << 20;
/// The longest cause in an error, which may quote the input.
const MAX_CAUSE_BYTES: usize = 2_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{file}{}: {cause}", line.map_or(String::new(), |line| format!(":{line}")))]
pub struct Error {
    pub file: String,
    /// From 1. `None` if the fault is in no one line.
    pub line: Option<usize>,
    pub cause: String,
}

/// Text to read, and the name by which errors call it.
#[derive(Clone, Debug)]
pub struct Source {
    pub(crate) path: PathBuf,
    pub(crate) text: String,
    /// Above 0 if the text is a piece of its file.
    pub(crate) lines_above: usize,
}

/// What is wrong with a value, before it is known where the value stands.
#[derive(Debug)]
pub(crate) struct Flaw {
    /// Keys and array positions, from the outside in.
    path: Vec<String>,
    cause: String,
    /// Set if the fault lies in another file that the value names.
    elsewhere: Option<Error>,
}

impl From<Error> for Flaw {
    fn from(error: Error) -> Self {
        Self { elsewhere: Some(error), ..Self::new("") }
    }
}

impl Flaw {
    pub fn new(cause: impl ToString) -> Self {
        Self { path: Vec::new(), cause: cause.to_string(), elsewhere: None }
    }

    pub fn at(key: &str, cause: impl ToString) -> Self {
        Self::new(cause).within(key)
    }

    pub fn within(mut self, step: impl ToString) -> Self {
        self.path.insert(0, step.to_string());
        self
    }

    /// The cause, led by the innermost key.
    pub fn describe(&self) -> String {
        match self.path.last().filter(|step| step.parse::<usize>().is_err()) {
            Some(key) => format!("{key}: {}", self.cause),
            None => self.cause.clone(),
        }
    }
}

impl Source {
    pub fn new(path: impl Into<PathBuf>, text: &str) -> Self {
        let text = text.trim_start_matches('\u{feff}');
        let text = match text.contains('\r') {
            true => text.replace("\r\n", "\n").replace('\r', "\n"),
            false => text.to_owned(),
        };
        Self { path: path.into(), text, lines_above: 0 }
    }

    /// Decodes UTF-8, or UTF-16 with a byte order mark.
    pub fn from_bytes(path: impl Into<PathBuf>, bytes: &[u8]) -> Result<Self, Error> {
        let (text, _, malformed) = encoding_rs::UTF_8.decode(bytes);
        let source = Self::new(path, &text);
        let replaced = || source.text.find(['\0', char::REPLACEMENT_CHARACTER]);
        match if malformed { replaced() } else { source.text.find('\0') } {
            Some(at) => Err(source.error(source.line_at(at), "not UTF-8 text; save it as UTF-8")),
            None => Ok(source),
        }
    }

    pub fn read(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        let unreadable = |cause| Self::new(path, "").error(None, cause);
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
            .map_err(|error| unreadable(format!("cannot read it: {error}")))?;
        if bytes.len() as u64 > MAX_FILE_BYTES {
            return Err(unreadable(format!("larger than the limit of {MAX_FILE_BYTES} bytes")));
        }
        Self::from_bytes(path, &bytes)
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where a file lies that this one names.
    pub(crate) fn beside(&self, name: &str) -> PathBuf {
        self.path.parent().unwrap_or(Path::new("")).join(name)
    }

    /// The lines with their numbers.
    pub(crate) fn lines(&self) -> impl Iterator<Item = (usize, &str)> {
        (1..).zip(self.text.lines())
    }

    pub(crate) fn line_at(&self, offset: usize) -> usize {
        1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
    }

    /// Where a part of the text begins.
    pub(crate) fn offset_of(&self, part: &str) -> usize {
        part.as_ptr().addr() - self.text.as_ptr().addr()
    }

    pub(crate) fn error(&self, line: impl Into<Option<usize>>, cause: impl ToString) -> Error {
        let mut cause = cause.to_string().replace(char::is_control, " ");
        cause.truncate(cause.floor_char_boundary(MAX_CAUSE_BYTES));
        let line = line.into().map(|line| self.lines_above + line);
        Error { file: self.path.display().to_string(), line, cause }
    }

    pub(crate) fn toml<'s, T: Deserialize<'s>>(&'s self) -> Result<T, Error> {
        self.toml_with(|_| {})
    }

    /// Lets `amend` change each value at the top level before it is read.
    pub(crate) fn toml_with<'s, T: Deserialize<'s>>(
        &'s self,
        amend: fn(&mut DeValue),
    ) -> Result<T, Error> {
        let read = DeTable::parse(&self.text).and_then(|mut root| {
            for (_, value) in root.get_mut().iter_mut() {
                amend(value.get_mut());
            }
            T::deserialize(toml::de::Deserializer::from(root))
        });
        read.map_err(|error| {
            let line = error.span().map(|span| self.line_at(span.start));
            match line.filter(|_| DeTable::parse(&self.text).is_err()) {
                Some(line) => self.syntax_error(line, error.message()),
                None => self.error(line, error.message()),
            }
        })
    }

    pub(crate) fn json<'s, T: Deserialize<'s>>(&'s self) -> Result<T, Error> {
        self.json_in(&self.text)
    }

    /// Reads a part of the text.
    pub(crate) fn json_in<'s, T: Deserialize<'s>>(&self, part: &'s str) -> Result<T, Error> {
        serde_json::from_str(part).map_err(|error| {
            let line = self.line_at(self.offset_of(part)) - 1 + error.line();
            match error.is_syntax() {
                true => self.syntax_error(line, &json_cause(&error)),
                false => self.error(line, json_cause(&error)),
            }
        })
    }

    /// Quotes the line, which shows a stray fence or an invisible character where a parser's words do not.
    fn syntax_error(&self, line: usize, cause: &str) -> Error {
        const LONGEST_QUOTE: usize = 100;
        match self.text.lines().nth(line.saturating_sub(1)).map(|text| text.trim_matches(' ')) {
            Some(text) if text.len() <= LONGEST_QUOTE => {
                self.error(line, format!("{cause}, in {text:?}"))
            }
            _ => self.error(line, cause),
        }
    }

    pub(crate) fn is_json(&self) -> bool {
        self.has_extension("json") || self.text.trim_start().starts_with('{')
    }

    pub(crate) fn has_extension(&self, extension: &str) -> bool {
        self.path.extension().is_some_and(|own| own.eq_ignore_ascii_case(extension))
    }

    /// Finds the flaw's line by parsing again, so that reading sound files keeps no positions.
    pub(crate) fn locate(&self, flaw: Flaw) -> Error {
        if let Some(error) = flaw.elsewhere {
            return error;
        }
        let offset = if self.is_json() { self.json_offset(&flaw) } else { self.toml_offset(&flaw) };
        self.error(offset.map(|offset| self.line_at(offset)), flaw.describe())
    }

    fn toml_offset(&self, flaw: &Flaw) -> Option<usize> {
        let root = DeValue::Table(DeTable::parse(&self.text).ok()?.into_inner());
        let inward = flaw.path.iter().scan(&root, |value, step| {
            let inner = match value {
                DeValue::Array(array) => array.get(step.parse::<usize>().ok()?),
                _ => value.get(step.as_str()),
            }?;
            *value = inner.get_ref();
            Some(inner.span().start)
        });
        inward.last()
    }

    fn json_offset(&self, flaw: &Flaw) -> Option<usize> {
        type Object<'t> = std::collections::HashMap<String, &'t RawValue>;
        let inward = flaw.path.iter().scan(self.text.as_str(), |text, step| {
            let inner = match step.parse::<usize>() {
                Ok(k) => *serde_json::from_str::<Vec<&RawValue>>(text).ok()?.get(k)?,
                Err(_) => *serde_json::from_str::<Object>(text).ok()?.get(step)?,
            };
            *text = inner.get();
            Some(self.offset_of(text))
        });
        inward.last()
    }
}

/// The error's message without its position.
pub(crate) fn json_cause(error: &serde_json::Error) -> String {
    let text = error.to_string();
    text.rsplit_once(" at line ").map_or(text.as_str(), |(cause, _)| cause).to_owned()
}
