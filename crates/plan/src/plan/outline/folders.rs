//! A plan's names that lie in any of many folders, found in one pass over the plan.

use std::collections::BTreeSet;
use std::ops::{Bound, ControlFlow};

use crate::plan::table::Texts;
use crate::plan::{Plan, Template};

/// Each ends in `/`.
type Folders = BTreeSet<String>;

impl Plan {
    pub fn inputs_in(&self, folders: &Folders) -> BTreeSet<String> {
        match &self.table {
            Some(table) => texts_in(table.input_texts(), folders),
            None => names_in(self.input_templates(), folders),
        }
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
            Some(table) => texts_in(table.names(), folders),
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

fn texts_in(texts: Texts, folders: &Folders) -> BTreeSet<String> {
    let texts = texts.near(folders.iter().map(String::as_str));
    texts.filter(|text| outermost(text, folders).is_some()).map(String::from).collect()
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
