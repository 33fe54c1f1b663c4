//! CSV files with a header, as spreadsheets save them.

use std::cell::OnceCell;

use csv::{ReaderBuilder, StringRecord};

use crate::cells::{self, is_digits};
use crate::quotes::record_length;
use crate::source::{Error, Source};
use crate::values::parse_rate;

/// How many lines of titles and notes may stand above the header.
const MAX_LINES_ABOVE: usize = 50;

pub(crate) struct Table<'s> {
    source: &'s Source,
    delimiter: u8,
    /// In lower case, with `_` for spaces.
    columns: Vec<String>,
    header_line: usize,
    /// A line that fills this many cells is taken for a row.
    least_cells: usize,
    /// The text from the end of the header on.
    text: &'s str,
    decimal_comma: OnceCell<bool>,
}

pub(crate) struct Row<'t> {
    table: &'t Table<'t>,
    cells: &'t StringRecord,
    /// As it stands in the file.
    record: &'t str,
    pub line: usize,
}

impl<'s> Table<'s> {
    /// Looks for a header that has at least two of these columns, all of which a row must fill.
    pub fn find(source: &'s Source, telling: &[&str]) -> Option<Self> {
        let lines = source.lines().take(MAX_LINES_ABOVE).filter(|(_, line)| !line.starts_with('#'));
        let mut tries = lines.flat_map(|line| b",;\t".map(|delimiter| (line, delimiter)));
        tries.find_map(|((header_line, header), delimiter)| {
            // No column has a `#` in its name, so one starts a comment.
            let names = header.split_once('#').map_or(header, |(names, _)| names);
            let cells = cells_of(names, delimiter)?;
            let columns: Vec<_> = cells
                .iter()
                .map(|cell| cell.trim().to_lowercase().replace([' ', '-'], "_"))
                .collect();
            let known = telling.iter().filter(|name| columns.iter().any(|column| column == *name));
            let text = &source.text[source.offset_of(header) + header.len()..];
            (known.count() >= 2).then_some(Self {
                source,
                delimiter,
                columns,
                header_line,
                least_cells: telling.len(),
                text,
                decimal_comma: OnceCell::new(),
            })
        })
    }

    /// Refuses a missing, unknown or repeated column, and a row above the header.
    pub fn expect(&self, required: &[&str], optional: &[&str]) -> Result<(), Error> {
        let refuse = |cause: String| Err(self.source.error(self.header_line, cause));
        let known = [required, optional].concat();
        for (k, column) in self.columns.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
            if !known.contains(&column.as_str()) {
                return refuse(format!("unknown column {column:?}; expected {}", known.join(", ")));
            }
            if self.columns[..k].contains(column) {
                return refuse(format!("the column {column:?} appears twice"));
            }
        }
        let mut above = self.source.lines().take(self.header_line - 1);
        if let Some((line, _)) = above.find(|(_, text)| !text.starts_with('#') && self.is_row(text))
        {
            let cause = "a row stands above the header; move it below, or start it with \"# \"";
            return Err(self.source.error(line, cause));
        }
        match required.iter().find(|name| self.position(name).is_none()) {
            Some(missing) => refuse(format!("the column {missing:?} is missing")),
            None => Ok(()),
        }
    }

    /// Calls `read` for each row that is neither blank nor a comment.
    pub fn rows(&self, mut read: impl FnMut(Row) -> Result<(), String>) -> Result<(), Error> {
        // It skips the same lines as this loop: the empty ones, and those that start with `#`.
        let mut reader =
            builder(self.delimiter).comment(Some(b'#')).from_reader(self.text.as_bytes());
        let mut cells = StringRecord::new();
        let (mut rest, mut next_line) = (self.text, self.header_line);
        while let Some(first_line) = rest.split_inclusive('\n').next() {
            let line = next_line;
            let refuse = |cause: String| self.source.error(line, cause);
            if first_line.starts_with(['\n', '#']) {
                self.is_skipped(first_line.split(char::from(self.delimiter))).map_err(refuse)?;
                (rest, next_line) = (&rest[first_line.len()..], line + 1);
                continue;
            }
            let length = record_length(rest, self.delimiter, |text| self.is_row(text));
            let (record, after) = rest.split_at(length.map_err(|cause| refuse(cause.into()))?);
            (rest, next_line) = (after, line + record.lines().count());
            reader.read_record(&mut cells).map_err(|error| refuse(error.to_string()))?;
            if self.is_skipped(cells.iter()).map_err(refuse)? {
                continue;
            }
            let unnamed = |k: usize| self.columns.get(k).is_none_or(String::is_empty);
            let mut strays = cells.iter().enumerate().filter(|&(k, _)| unnamed(k));
            if let Some(stray) =
                strays.find_map(|(_, cell)| Some(cell.trim()).filter(|c| !c.is_empty()))
            {
                return Err(refuse(format!("{stray:?} stands in a column that has no header")));
            }
            for (column, cell) in self.columns.iter().zip(&cells).filter(|it| it.0 != "notes") {
                cells::check(cell).map_err(|cause| refuse(format!("{column}: {cause}")))?;
            }
            read(Row { table: self, cells: &cells, record, line }).map_err(refuse)?;
        }
        Ok(())
    }

    /// Whether a row is blank or a comment. One that starts with a spreadsheet's `#N/A` or with a note
    /// must not vanish, and one that was meant to be commented out must not be read, so they are refused.
    fn is_skipped<'c>(&self, mut cells: impl Iterator<Item = &'c str>) -> Result<bool, String> {
        let first = cells.next().unwrap_or_default();
        let others = || cells.filter(|cell| !cell.trim().is_empty()).count();
        match first.trim() {
            "" => Ok(others() == 0),
            cell if !cell.starts_with('#') => Ok(false),
            cell => match others() {
                0 => Ok(true),
                filled if self.columns[0] == "notes" && filled >= self.least_cells => Err(format!(
                    "{cell:?} could be a row's note or a comment; remove the \"#\" or the row"
                )),
                _ if first.starts_with("# ") => Ok(true),
                _ => Err(format!(
                    "{cell:?} is not a number or a name; a comment's line starts with \"# \""
                )),
            },
        }
    }

    fn is_row(&self, line: &str) -> bool {
        let filled = |cells: StringRecord| cells.iter().filter(|it| !it.trim().is_empty()).count();
        cells_of(line, self.delimiter).map_or(0, filled) >= self.least_cells
    }

    /// Whether some cell has a comma that cannot mark thousands, as spreadsheets write decimals in
    /// the countries where they separate cells by semicolons.
    fn has_decimal_comma(&self) -> bool {
        let telling = |cell: &str| {
            let Some((whole, fraction)) = cell.trim().split_once(',') else { return false };
            is_digits(whole)
                && is_digits(fraction)
                && (fraction.len() != 3 || whole.len() > 3 || whole == "0")
        };
        let mut cells = self.text.split([char::from(self.delimiter), '\n']);
        *self.decimal_comma.get_or_init(|| self.delimiter != b',' && cells.any(telling))
    }

    /// Inlined, it compares with a constant and calls no `memcmp`, which every cell of every row would.
    #[inline(always)]
    fn position(&self, column: &str) -> Option<usize> {
        self.columns.iter().position(|name| name == column)
    }
}

impl<'t> Row<'t> {
    /// `None` if the cell is empty, or the table lacks the column.
    #[inline(always)]
    pub fn get(&self, column: &str) -> Option<&'t str> {
        let cell = self.cells.get(self.table.position(column)?)?.trim();
        (!cell.is_empty()).then_some(cell)
    }

    /// Refuses the next cell if a delimiter that was meant as part of this one may have made it.
    ///
    /// Such a row is sound CSV. So `is_its_rest` judges by the next column's name and cell, and by whether
    /// the row has more cells than the header.
    pub fn check_end(
        &self,
        column: &str,
        is_its_rest: impl FnOnce(&str, &str, bool) -> bool,
    ) -> Result<(), String> {
        let Table { columns, delimiter, .. } = self.table;
        let next = self.table.position(column).and_then(|at| columns.get(at + 1));
        let Some((own, next)) = self.get(column).zip(next) else { return Ok(()) };
        let Some(rest) = self.get(next) else { return Ok(()) };
        let is_quoted = |cell: &str| {
            cell.contains([char::from(*delimiter), '"'])
                || self.record.contains(&format!("\"{cell}\""))
        };
        let is_long = self.cells.len() > columns.len();
        if !is_its_rest(next, rest, is_long) || !is_long && (is_quoted(own) || is_quoted(rest)) {
            return Ok(());
        }
        Err(format!(
            "{column}: {own:?} may run on into the {rest:?} under {next:?}; put the whole cell in quotes, \
             or {}",
            if is_long { "remove the last delimiter" } else { "move a column between the two" }
        ))
    }

    pub fn has_commas(&self) -> bool {
        self.table.delimiter == b','
    }

    /// Refuses a number with a comma in it, as in `9,600` or `0,5`.
    pub fn check_number_ends(&self, column: &str) -> Result<(), String> {
        self.check_end(column, |next, rest, _| {
            let digits = rest.split(|c: char| !c.is_ascii_digit()).next().unwrap_or_default();
            let is_in_notes = next == "notes"
                && is_digits(digits)
                && (digits == rest || parse_rate(rest).is_ok());
            let is_group = digits.len() == 3 && digits.starts_with('0');
            self.has_commas()
                && self.get(column).is_some_and(|own| {
                    is_digits(own)
                        && own.len() <= 3
                        && (is_in_notes || is_group && !own.starts_with('0'))
                })
        })
    }

    pub fn text(&self, column: &str) -> Result<&'t str, String> {
        self.get(column).ok_or_else(|| format!("{column}: the cell is empty"))
    }

    pub fn number(&self, column: &str) -> Result<f64, String> {
        let text = self.text(column)?;
        self.check_number_ends(column)?;
        let read = match self.table.has_decimal_comma() {
            true if text.contains('.') => Err(format!(
                "{text:?} has a point, in a file with decimal commas; write it with no grouping"
            )),
            true => number(&text.replacen(',', ".", 1)).or_else(|_| number(text)),
            false => number(text),
        };
        read.map_err(|cause| format!("{column}: {cause}"))
    }

    pub fn number_or(&self, column: &str, default: f64) -> Result<f64, String> {
        self.get(column).map_or(Ok(default), |_| self.number(column))
    }
}

/// Refuses commas, which mark thousands in one country and decimals in the next.
pub(crate) fn number(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|number: &f64| number.is_finite()).ok_or_else(|| {
        format!("{text:?} is not a number; write it as 1234.5, with no unit or grouping")
    })
}

fn cells_of(line: &str, delimiter: u8) -> Option<StringRecord> {
    builder(delimiter).from_reader(line.as_bytes()).into_records().next()?.ok()
}

fn builder(delimiter: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder
}
