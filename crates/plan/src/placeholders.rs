//! The words in braces that a node fills in when it starts a kind's program.

use crate::fleet::Kind;

/// Each becomes any number of words.
const LISTS: [&str; 2] = ["{inputs}", "{args}"];

/// After a `$`, the braces name a variable of a script's own, and stay.
pub fn expand(word: &str, placeholder: &str, value: &str) -> String {
    let fill = |part: &str| match part.strip_suffix(placeholder) {
        Some(before) if !before.ends_with('$') => [before, value].concat(),
        _ => part.to_owned(),
    };
    word.split_inclusive(placeholder).map(fill).collect()
}

fn mentions(word: &str, placeholder: &str) -> bool {
    word.match_indices(placeholder).any(|(at, _)| !word[..at].ends_with('$'))
}

impl Kind {
    /// Whether anything in its command would be filled in for this placeholder.
    pub fn mentions(&self, placeholder: &str) -> bool {
        self.command.iter().flatten().any(|word| mentions(word, placeholder))
    }

    /// Whether its program would never see a task's `args`.
    pub fn drops_args(&self) -> bool {
        self.command.as_ref().is_some_and(|words| words.iter().all(|word| word != "{args}"))
    }

    /// A placeholder that only a variable has, so that results would be wrong. No node runs such a kind.
    /// `{checkpoint}` is not among them, since a run without it only starts afresh.
    pub fn misplaced(&self) -> Option<&'static str> {
        LISTS.into_iter().chain(["{output}"]).find(|word| {
            !self.mentions(word) && self.environment.values().any(|it| mentions(it, word))
        })
    }

    /// A variable in which a placeholder would reach the program as text, and what to say of it.
    pub fn environment_flaw(&self) -> Option<(&str, String)> {
        self.environment.iter().find_map(|(key, value)| {
            let mut all = LISTS.into_iter().chain(["{output}", "{checkpoint}"]);
            let found = all.find(|placeholder| mentions(value, placeholder))?;
            Some((&**key, format!("has {found}, but that is filled in only in `command`")))
        })
    }

    /// What is wrong with its command, if a placeholder there would reach the program as text, or is missing.
    pub fn placeholder_flaw(&self) -> Option<String> {
        if self.keeps_checkpoints() && !self.mentions("{output}") {
            let flaw =
                "has {checkpoint}, which needs {output}, since what an earlier run printed is lost";
            return Some(flaw.to_owned());
        }
        self.command.iter().flatten().find_map(|word| {
            let list = LISTS.into_iter().find(|&it| word != it && mentions(word, it))?;
            Some(format!(
                "has {list} inside {word:?}, but that is filled in only as a word by itself; \
                 a script can take such words as \"$@\""
            ))
        })
    }
}
