//! A plan's names that lie in any of many folders, found in one pass over the plan.

use std::collections::BTreeSet;
use std::ops::{Bound, ControlFlow};

use crate::plan::table::{Table, Texts};
use crate::plan::{Plan, Template};

/// Each ends in `/`.
type Folders = BTreeSet<String>;

/// How far a pass over a plan's inputs has come.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Bookmark {
    /// Or the task of a table.
    template: usize,
    folder: usize,
    string: u64,
}

impl Plan {
    /// About `most` of them, and where to go on if there are more. A name may come again.
    pub fn inputs_in(
        &self,
        folders: &Folders,
        from: Bookmark,
        most: usize,
    ) -> (BTreeSet<String>, Option<Bookmark>) {
        let mut names = BTreeSet::new();
        let rest = match &self.table {
            Some(table) => self.fill_from_rows(table, folders, from.template, most, &mut names),
            None => self.fill_from_templates(folders, from, most, &mut names).break_value(),
        };
        (names, rest)
    }

    fn fill_from_templates(
        &self,
        folders: &Folders,
        from: Bookmark,
        most: usize,
        names: &mut BTreeSet<String>,
    ) -> ControlFlow<Bookmark> {
        let templates = self.input_templates().take_while(|_| !folders.is_empty());
        for (template, input) in templates.enumerate().skip(from.template) {
            let first = if template == from.template { from } else { Bookmark::default() };
            for (folder, prefix) in input.folders_around(folders).enumerate().skip(first.folder) {
                let from = if folder == first.folder { first.string } else { 0 };
                input.starting_from(prefix, from, &mut |name, string| {
                    if names.len() >= most {
                        return ControlFlow::Break(Bookmark { template, folder, string });
                    }
                    names.insert(name.to_owned());
                    ControlFlow::Continue(())
                })?;
            }
        }
        ControlFlow::Continue(())
    }

    /// If there are many, it goes by tasks, so that each turn concerns neighbours.
    fn fill_from_rows(
        &self,
        table: &Table,
        folders: &Folders,
        from: usize,
        most: usize,
        names: &mut BTreeSet<String>,
    ) -> Option<Bookmark> {
        if from == 0 {
            let mut texts = texts_in(table.input_texts(), folders);
            while names.len() <= most {
                names.insert(texts.next()?.to_owned());
            }
            names.clear();
        }
        for task in from as u32..self.task_count() {
            if names.len() >= most {
                return Some(Bookmark { template: task as usize, ..Bookmark::default() });
            }
            let inputs = table.inputs(task).filter(|it| outermost(it, folders).is_some());
            names.extend(inputs.map(String::from));
        }
        None
    }

    /// One of the folders that holds an input.
    pub fn folder_read<'a>(&'a self, folders: &'a Folders) -> Option<&'a str> {
        if let Some(table) = self.table.as_ref().filter(|_| !folders.is_empty()) {
            return table.input_texts().all().find_map(|input| outermost(input, folders));
        }
        let mut inputs = self.input_templates();
        inputs.find_map(|it| it.folders_around(folders).find(|dir| it.first_under(dir).is_some()))
    }

    pub fn outputs_in(&self, folders: &Folders) -> BTreeSet<String> {
        match &self.table {
            Some(table) => texts_in(table.names(), folders).map(String::from).collect(),
            None => names_in(self.templates.iter().map(|block| &block.name), folders),
        }
    }
}

fn outermost<'t>(text: &'t str, folders: &Folders) -> Option<&'t str> {
    text.match_indices('/').map(|(at, _)| &text[..=at]).find(|&it| folders.contains(it))
}

impl Template {
    /// The folders in which it may have names.
    pub(in crate::plan) fn folders_around<'a>(
        &'a self,
        folders: &'a Folders,
    ) -> impl Iterator<Item = &'a str> {
        let head = self.head.as_str();
        let above = outermost(head, folders);
        let after = folders.range::<str, _>((Bound::Excluded(head), Bound::Unbounded));
        let is_below = move |folder: &&str| above.is_none() && folder.starts_with(head);
        above.into_iter().chain(after.map(String::as_str).take_while(is_below))
    }
}

fn texts_in<'t>(texts: Texts<'t>, folders: &Folders) -> impl Iterator<Item = &'t str> {
    let texts = texts.near(folders.iter().map(String::as_str));
    texts.filter(|text| outermost(text, folders).is_some())
}

fn names_in<'t>(
    templates: impl Iterator<Item = &'t Template>,
    folders: &Folders,
) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for template in templates.take_while(|_| !folders.is_empty()) {
        for folder in template.folders_around(folders) {
            let _ = template.starting_with(folder, &mut |name| {
                names.insert(name.to_owned());
                ControlFlow::<()>::Continue(())
            });
        }
    }
    names
}
