//! The absolute paths that a word of a command names.

use std::path::{Path, PathBuf};

use corvid_protocol::fleet::Kind;

/// Where programs are installed, besides a kind's `readable` folders.
const INSTALLED: [&str; 2] = ["/opt", "/usr/local"];

/// A word that is a path, or has one after a `=`, may be a list of them. Any other can be a script or a
/// pattern, so there only a path counts that leads to where something is installed.
pub fn paths_in(word: &str, readable: &[PathBuf]) -> Vec<PathBuf> {
    find(word, readable, |path| is_installed(path, readable))
}

/// Those that a kind's variables name, where programs are installed. The system's files change with its updates.
pub fn paths_in_environment(kind: &Kind) -> impl Iterator<Item = PathBuf> {
    let all = kind.environment.values().flat_map(|it| paths_in(it, &kind.readable));
    all.filter(|it| is_installed(it, &kind.readable))
}

fn is_installed(path: &Path, readable: &[PathBuf]) -> bool {
    readable
        .iter()
        .map(PathBuf::as_path)
        .chain(INSTALLED.map(Path::new))
        .any(|it| path.starts_with(it))
}

/// Those that are surely meant as paths, whatever is there.
pub fn plain_paths_in(word: &str, readable: &[PathBuf]) -> Vec<PathBuf> {
    find(word, readable, |_| false)
}

/// The word with the text of these folders blanked out, since a sign in their names parts nothing.
fn outline(word: &str, folders: &[PathBuf]) -> String {
    let mut outline = word.to_owned();
    for folder in folders.iter().filter(|it| it.is_absolute()).filter_map(|it| it.to_str()) {
        for (at, _) in word.match_indices(folder) {
            outline.replace_range(at + 1..at + folder.len(), &"_".repeat(folder.len() - 1));
        }
    }
    outline
}

fn find(word: &str, readable: &[PathBuf], counts: impl Fn(&Path) -> bool) -> Vec<PathBuf> {
    let outline = outline(word, readable);
    let start = if word.starts_with('/') { Some(0) } else { outline.find("=/").map(|at| at + 1) };
    let is_list = start.is_some() && !outline.contains(char::is_whitespace);
    let mut paths = Vec::from_iter(start.map(|at| PathBuf::from(&word[at..])));
    let is_sign = |it: char| it.is_whitespace() || "\"&'(),:;<=>`|".contains(it);
    let mut rest = word;
    for part in outline.split_inclusive(is_sign) {
        let piece = &rest[..part.trim_end_matches(is_sign).len()];
        rest = &rest[part.len()..];
        let Some((before, path)) = piece.find('/').map(|at| piece.split_at(at)) else { continue };
        let path = PathBuf::from(path);
        if (before.is_empty() || before.starts_with(['-', '@']))
            && (is_list || counts(&path))
            && !paths.contains(&path)
        {
            paths.push(path);
        }
    }
    paths
}

#[test]
fn patterns_and_scratch_files_are_not_taken_for_installed_files() {
    for word in
        ["-F/", "s:/a:/b:", "https://host/opt", "sort > /tmp/a", "$HOME/opt/a", "{output}/opt"]
    {
        assert_eq!(paths_in(word, &[]), [] as [PathBuf; 0], "{word}");
    }
    assert_eq!(
        paths_in("exec '/opt/a' </srv/b", &["/srv".into()]),
        ["/opt/a", "/srv/b"].map(Path::new)
    );
}

#[test]
fn a_list_is_not_split_inside_a_readable_folder() {
    let folders = ["/é".into(), "/é, (b)=/c".into()];
    assert_eq!(
        plain_paths_in("/é, (b)=/c/d:/srv/e", &folders)[1..],
        ["/é, (b)=/c/d", "/srv/e"].map(Path::new)
    );
}
