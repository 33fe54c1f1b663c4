//! Keeps `node` in layers, so that each can be read without those above it.

use std::fs;
use std::path::{Path, PathBuf};

/// From the bottom up. All else in `node` lies above these.
const LAYERS: &str = "shelf signals context directory demand neighbours storage names plans acceptance work transport";

fn layer(module: &str) -> usize {
    LAYERS.split(' ').position(|it| it == module).unwrap_or(usize::MAX)
}

fn files_under(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files_under(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

fn first_word(text: &str) -> &str {
    text.split(|c: char| !c.is_alphanumeric() && c != '_').next().unwrap()
}

#[test]
fn no_layer_uses_one_above_it() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/node");
    let mut wrong = Vec::new();
    for module in LAYERS.split(' ') {
        let files = [root.join(module), root.join(module).with_extension("rs")];
        let files = files.into_iter().filter(|it| it.exists()).flat_map(files_under);
        let files = Vec::from_iter(files.map(|it| (fs::read_to_string(&it).unwrap(), it)));
        assert!(!files.is_empty(), "there is no layer `{module}`");
        let defines = |name| {
            let heads = ["struct", "enum"].map(|kind| format!("{kind} {name}"));
            files.iter().any(|(source, _)| {
                heads.iter().any(|it| source.split(it).skip(1).any(|it| first_word(it).is_empty()))
            })
        };
        for (source, file) in &files {
            let file = file.strip_prefix(&root).unwrap();
            let to_node =
                "super::".repeat(file.iter().count() - usize::from(file.ends_with("mod.rs")));
            for line in source.lines().filter(|line| !line.trim_start().starts_with("//")) {
                let paths =
                    ["crate::node::", "crate::Node", &to_node].map(|it| line.split(it).skip(1));
                // In a module of tests, `super` is the file itself.
                let mut used = paths.into_iter().flatten().filter(|it| *it != "*;").map(first_word);
                // A lower layer could call a method that a higher one has added to its type.
                let head = line.strip_prefix("impl").and_then(|it| it.strip_suffix(" {"));
                let extended = head.map(|it| first_word(it.rsplit([' ', ':']).next().unwrap()));
                if used.any(|it| layer(it) > layer(module))
                    || extended.is_some_and(|it| !defines(it))
                {
                    wrong.push(format!("{}: {line}", file.display()));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "these use a higher layer, or extend another's type: {wrong:#?}");
}
