//! Where a CSV record ends. The `csv` crate takes any text, and so lets a quote that was left open
//! swallow the rows below it.

/// The length of the record that starts the text, with its newline. `is_row` tells whether a line
/// has the cells of a row.
pub(crate) fn record_length(
    text: &str,
    delimiter: u8,
    is_row: impl Fn(&str) -> bool,
) -> Result<usize, &'static str> {
    const OPEN: &str = "a quote opens a cell, and is not closed at that cell's end";
    let (bytes, mut at, mut column) = (text.as_bytes(), 0, 0);
    let line_at = |at: usize| {
        let start = text[..at].rfind('\n').map_or(0, |newline| newline + 1);
        text[start..].lines().next().unwrap_or_default().replace('"', "")
    };
    loop {
        let start = at;
        let is_quoted = bytes.get(at) == Some(&b'"');
        // Two quotes in a row stand for one.
        while bytes.get(at) == Some(&b'"') {
            at += 2 + text[at + 1..].find('"').ok_or(OPEN)?;
        }
        let rest = bytes[at..].iter().take_while(|&&byte| byte != delimiter && byte != b'\n');
        let end = at + rest.count();
        // Two stray quotes, such as ditto marks, stand in one column of two whole rows.
        let joins_rows = || {
            let last = text[start..at].rsplit_once('\n').map(|(_, last)| last);
            last.is_some_and(|last| last.matches(char::from(delimiter)).count() == column)
                && [start, at].into_iter().all(|at| is_row(&line_at(at)))
        };
        if is_quoted && !text[at..end].trim().is_empty() {
            return Err(OPEN);
        } else if is_quoted && (text[start..at].lines().skip(1).any(&is_row) || joins_rows()) {
            return Err("a quoted cell runs on over what looks like a row; close it on this line");
        } else if bytes.get(end) != Some(&delimiter) {
            return Ok(text.len().min(end + 1));
        }
        (at, column) = (end + 1, column + 1);
    }
}
