//! What a spreadsheet or a slip of the hand leaves in a cell of a CSV file.

use corvid_protocol::plan::check_name;

/// The error values that have neither `!`, `?` nor `/`, in the languages of Excel.
const BARE_ERRORS: [&str; 6] =
    ["NV", "YOK", "SAKNAS", "HIÁNYZIK", "NENÍ_K_DISPOZICI", "GETTING_DATA"];
/// What R, pandas and databases write for an empty cell.
const MISSING: [&str; 6] = ["NA", "N/A", "<NA>", "NaN", "nan", "NULL"];

/// Refuses a cell that does not hold what its author sees or meant.
pub(crate) fn check(cell: &str) -> Result<(), String> {
    // A plan has millions of cells, and few have any of these.
    if cell.bytes().fold(true, |all, byte| all & byte.is_ascii() & !matches!(byte, b'#' | b':')) {
        Ok(())
    } else if let Some(unseen) = cell.chars().find(|&c| is_invisible(c)) {
        Err(format!(
            "the cell holds the invisible character U+{:04X}; type it again",
            unseen as u32
        ))
    } else if let Some(word) = cell.split_whitespace().find(|word| is_error_value(word))
        && !cell.trim_start().starts_with('[')
    {
        Err(format!(
            "{word:?} is a spreadsheet's error; mend the formula, or format the cell as text if it starts with a dash"
        ))
    } else {
        Ok(())
    }
}

/// The joiners are left out, since some scripts need them.
fn is_invisible(c: char) -> bool {
    matches!(c, '\u{ad}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

/// Such as `#NAME?`, `#N/A`, `#ЗНАЧ!`, the `####` of a narrow column, or LibreOffice's `Err:509`.
fn is_error_value(word: &str) -> bool {
    match word.strip_prefix('#') {
        Some(rest) if rest.contains(char::is_alphabetic) && !rest.contains(char::is_lowercase) => {
            rest.ends_with(['!', '?']) || rest.contains('/') || BARE_ERRORS.contains(&rest)
        }
        Some(rest) => rest.len() > 1 && rest.bytes().all(|byte| byte == b'#'),
        None => word.split_once(':').is_some_and(|(label, code)| {
            matches!(label, "Err" | "Fehler" | "Errore") && code.len() == 3 && is_digits(code)
        }),
    }
}

pub(crate) fn is_missing_value(cell: &str) -> bool {
    MISSING.contains(&cell)
}

pub(crate) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether a word of a list of names is, or holds, something that was meant to separate two.
pub(crate) fn has_false_separator(word: &str) -> bool {
    let is_path = |side: &str| side.contains('/');
    word.bytes().all(|byte| byte.is_ascii_punctuation())
        || word.split_once('|').is_some_and(|(left, right)| {
            left.is_empty() || right.is_empty() || is_path(left) && is_path(right)
        })
}

/// Whether two words are in one folder, or differ only in their digits.
pub(crate) fn are_alike(one: &str, other: &str) -> bool {
    let letters = |word| str::bytes(word).filter(|byte| !byte.is_ascii_digit());
    let folder = |word| str::split_once(word, '/').map(|it| it.0).filter(|it| !it.is_empty());
    letters(one).eq(letters(other)) || folder(one).is_some() && folder(one) == folder(other)
}

/// Whether a word reads as the name of a dataset in a folder, unlike `n/a`, a date or an address.
pub(crate) fn is_path(word: &str) -> bool {
    let is_folder = |it: &str| it.len() > 1 && it.contains(char::is_alphabetic);
    word.split_once('/').is_some_and(|(folder, _)| is_folder(folder)) && check_name(word).is_ok()
}
