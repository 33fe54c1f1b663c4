//! CSV files with a header, as spreadsheets save them.

use std::cell::OnceCell;

use csv::{ReaderBuilder, StringRecord};

use crate::source::{Error, Source};

/// How many lines of titles and notes may stand above the header.
const MAX_LINES_ABOVE: usize = 50;

pub(crate) struct Table<'s> {
    source: &'s Source,
    delimiter: u8,
    /// In lower case, with `_` for spaces.
    columns: Vec<String>,
    header_line: usize,
    /// The text from the end of the header on.
    text: &'s str,
    decimal_comma: OnceCell<bool>,
}

pub(crate) struct Row<'t> {
    table: &'t Table<'t>,
    cells: &'t StringRecord,
    pub line: usize,
}

impl<'s> Table<'s> {
    /// Looks for a header that has at least two of these columns.
    pub fn find(source: &'s Source, telling: &[&str]) -> Option<Self> {
        let lines = source.lines().take(MAX_LINES_ABOVE).filter(|(_, line)| !line.starts_with('#'));
        let mut tries = lines.flat_map(|line| b",;\t".map(|delimiter| (line, delimiter)));
        tries.find_map(|((header_line, header), delimiter)| {
            // No column has a `#` in its name, so one starts a comment.
            let names = header.split_once('#').map_or(header, |(names, _)| names);
            let cells = reader(names, delimiter).into_records().next()?.ok()?;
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
                text,
                decimal_comma: OnceCell::new(),
            })
        })
    }

    /// Refuses a missing, unknown or repeated column.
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
        match required.iter().find(|name| self.position(name).is_none()) {
            Some(missing) => refuse(format!("the column {missing:?} is missing")),
            None => Ok(()),
        }
    }

    /// Calls `read` for each row that is neither blank nor a comment.
    pub fn rows(&self, mut read: impl FnMut(Row) -> Result<(), String>) -> Result<(), Error> {
        let mut reader = reader(self.text, self.delimiter);
        let mut cells = StringRecord::new();
        loop {
            // The reader's position is that of the blank lines before a row.
            let position = reader.position();
            let ahead = self.text.bytes().skip(position.byte() as usize);
            let blank = ahead.take_while(|&byte| byte == b'\n').count();
            let line = self.header_line + position.line() as usize - 1 + blank;
            let refuse = |cause: String| self.source.error(line, cause);
            if !reader.read_record(&mut cells).map_err(|error| refuse(error.to_string()))? {
                return Ok(());
            }
            let filled = || cells.iter().filter(|cell| !cell.trim().is_empty());
            if filled().next().is_none() || is_comment(&cells[0], filled()) {
                continue;
            }
            let unnamed = |k: usize| self.columns.get(k).is_none_or(String::is_empty);
            let mut strays = cells.iter().enumerate().filter(|&(k, _)| unnamed(k));
            if let Some(stray) =
                strays.find_map(|(_, cell)| Some(cell.trim()).filter(|c| !c.is_empty()))
            {
                return Err(refuse(format!("{stray:?} stands in a column that has no header")));
            }
            read(Row { table: self, cells: &cells, line }).map_err(refuse)?;
        }
    }

    /// Whether some cell has a comma that cannot mark thousands, as spreadsheets write decimals in
    /// the countries where they separate cells by semicolons.
    fn has_decimal_comma(&self) -> bool {
        let telling = |cell: &str| {
            let Some((whole, fraction)) = cell.trim().split_once(',') else { return false };
            let digits =
                |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
            digits(whole)
                && digits(fraction)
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

    pub fn text(&self, column: &str) -> Result<&'t str, String> {
        self.get(column).ok_or_else(|| format!("{column}: the cell is empty"))
    }

    pub fn number(&self, column: &str) -> Result<f64, String> {
        let text = self.text(column)?;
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

/// A row that starts with a spreadsheet's `#N/A` is no comment, and must not vanish.
fn is_comment(first_cell: &str, filled_cells: impl Iterator) -> bool {
    first_cell.starts_with("# ") || (first_cell.starts_with('#') && filled_cells.count() == 1)
}

/// Refuses commas, which mark thousands in one country and decimals in the next.
pub(crate) fn number(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|number: &f64| number.is_finite()).ok_or_else(|| {
        format!("{text:?} is not a number; write it as 1234.5, with no unit or grouping")
    })
}

fn reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes())
}
