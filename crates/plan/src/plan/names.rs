//! What a dataset may be called.

use super::MAX_NAME_BYTES;
use super::axis::Axis;
use super::template::Template;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the name {name:?} {flaw}")]
pub struct NameError {
    /// Cut short if it is too long.
    pub name: String,
    pub flaw: String,
}

/// Refuses a name that would be unsafe as a relative path or in a terminal, or that is reserved.
pub fn check_name(name: &str) -> Result<(), NameError> {
    let flaw = if name.is_empty() {
        "is empty"
    } else if name.len() > MAX_NAME_BYTES {
        &format!("is longer than {MAX_NAME_BYTES} bytes")
    } else if has_control(name) {
        "holds a control character"
    } else if name.starts_with('/') {
        "is an absolute path"
    } else if name
        .as_bytes()
        .split(|&byte| byte == b'/')
        .any(|it| matches!(it, [] | [b'.'] | [b'.', b'.']))
    {
        "has a part that is empty, \".\" or \"..\""
    } else if name.starts_with('.') {
        "starts with \".\", which is reserved"
    } else {
        return Ok(());
    };
    let name = name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned();
    Err(NameError { name, flaw: flaw.to_owned() })
}

/// A plan has millions of names, and those in ASCII can be looked at many bytes at a time.
fn has_control(name: &str) -> bool {
    let is_plain = name.bytes().fold(true, |all, byte| all & matches!(byte, b' '..=b'~'));
    !is_plain && name.contains(char::is_control)
}

/// Refuses a prefix that is not a whole folder of names. Seals and releases cannot be undone, and
/// `raw/rover-1` would also cover `raw/rover-10`.
pub fn check_prefix(prefix: &str) -> Result<(), NameError> {
    let folder = prefix.strip_suffix('/');
    check_name(folder.unwrap_or(prefix))?;
    let flaw = "must end in \"/\" to be a prefix".to_owned();
    folder.map(drop).ok_or(NameError { name: prefix.to_owned(), flaw })
}

impl Template {
    /// Applies [`check_name`] to all that the template stands for.
    pub fn check_names(&self) -> Result<(), NameError> {
        if self.holes.is_empty() {
            return check_name(&self.head);
        }
        // Swapping one value that is a sound name for another cannot spoil the whole.
        let harmless = self.holes.iter().all(|hole| match &hole.axis {
            Axis::Numbers { .. } => true,
            Axis::Words(words) => words.list.iter().all(|word| check_name(word).is_ok()),
        });
        let to_try = if harmless { 1 } else { usize::MAX };
        self.all().take(to_try).try_for_each(|name| check_name(&name))
    }
}
