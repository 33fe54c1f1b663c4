//! Inputs such as `mesh/7//lod/1.obj`, which stand for one file of a folder.
//!
//! The folder is the dataset that the task waits for, and that its result is built on. Only the
//! runner looks inside it. No name has an empty part, so the double slash is never ambiguous.

use std::collections::BTreeMap;

use super::{
    Block, BlockDef, BlockKey, Each, NARROW_INPUTS, Plan, PlanError, Repeat, Template, expand,
};

/// Stands between the name of a dataset and the path of a file in it.
pub const INTO_FOLDER: &str = "//";

impl BlockDef {
    /// Cuts the files' paths off the inputs as a planner wrote them, and stores them apart. The
    /// inputs of a standing plan may hold its variable, which the block does not list yet.
    pub fn with_files_apart(mut self, repeat: Option<&Repeat>) -> Result<Self, PlanError> {
        if !self.inputs.iter().any(|input| input.contains(INTO_FOLDER)) {
            return Ok(self);
        }
        let variables = Vec::from_iter(self.each.iter().cloned().chain(repeat.map(Repeat::value)));
        let each = Each::new(&variables).map_err(|error| PlanError::of_key("each", error))?;
        let (mut groups, mut position) = (Vec::new(), 0_u32);
        for written in std::mem::take(&mut self.inputs) {
            let flaw = |cause| PlanError::of_key("inputs", format!("in {written:?}: {cause}"));
            for (dataset, file) in split(&written, &each).map_err(flaw)? {
                let names = Template::name(&dataset, &each).map_err(|it| flaw(it.to_string()))?;
                let first = position;
                position = position.saturating_add(names.variants());
                if file.is_some() {
                    groups.push([first, position - 1]);
                }
                self.inputs.push(dataset);
                self.args.extend(file);
            }
        }
        self.keys.insert(BlockKey::Files(groups));
        Ok(self)
    }
}

/// The datasets and files that an input names. A range in the path gives a pair for each file.
fn split(input: &str, each: &Each) -> Result<Vec<(String, Option<String>)>, String> {
    let pair = |input: &str| match input.split_once(INTO_FOLDER) {
        Some((dataset, file)) => (dataset.to_owned(), Some(file.to_owned())),
        None => (input.to_owned(), None),
    };
    let (dataset, Some(file)) = pair(input) else { return Ok(vec![pair(input)]) };
    let read = |text: &str| Template::name(text, each).map_err(|error| error.to_string());
    let whole = read(&format!("{dataset}/{file}"))?;
    whole.check_names().map_err(|error| error.to_string())?;
    if file.contains('*') || input.contains("{{") || input.contains("}}") {
        return Err("name each file, with no * and no doubled brace".into());
    } else if read(&file)?.variants() == 1 && !file.contains("..") {
        return Ok(vec![pair(input)]);
    } else if whole.variants() > NARROW_INPUTS {
        return Err(format!("it lists over {NARROW_INPUTS} files; read the folder whole"));
    }
    // Doubling the braces of variables keeps them while the ranges are spelled out.
    let keep = |piece: &str| match piece.rsplit_once('{') {
        Some((text, hole)) if !hole.contains([',', '.']) => format!("{text}{{{{{hole}}}"),
        _ => piece.to_owned(),
    };
    let pattern = String::from_iter(input.split_inclusive('}').map(keep));
    Ok(expand(&pattern).map_err(|error| error.to_string())?.map(|input| pair(&input)).collect())
}

impl Block {
    pub(super) fn file_groups(&self) -> &[[u32; 2]] {
        let groups = self.keys.iter().find_map(|key| match key {
            BlockKey::Files(groups) => Some(&groups[..]),
            _ => None,
        });
        groups.unwrap_or_default()
    }
}

impl Plan {
    pub fn args(&self, task: u32) -> Vec<String> {
        let mut args = self.args_and_files(task);
        args.truncate(args.len().saturating_sub(self.block(task).file_groups().len()));
        args
    }

    /// The path that the task reads in its input at that position, unless it reads that whole.
    pub(super) fn file(&self, task: u32, position: u32) -> Option<String> {
        let groups = self.block(task).file_groups();
        let group = groups.partition_point(|it| it[1] < position);
        groups.get(group).filter(|it| it[0] <= position)?;
        self.args_and_files(task).into_iter().nth_back(groups.len() - 1 - group)
    }

    /// By their positions, the inputs of which the task reads one file, and its path.
    pub fn files(&self, task: u32) -> BTreeMap<u32, String> {
        let groups = self.block(task).file_groups();
        if groups.is_empty() {
            return BTreeMap::new();
        }
        let paths = groups.iter().rev().zip(self.args_and_files(task).into_iter().rev());
        paths.flat_map(|(&[a, b], path)| (a..=b).map(move |at| (at, path.clone()))).collect()
    }
}
