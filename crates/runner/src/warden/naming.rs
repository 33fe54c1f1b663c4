//! Nothing is looked for any more, since `{output}` leads to one place from every folder.

use std::path::Path;

#[derive(Default)]
pub struct Misaims(());

impl Misaims {
    pub fn note(&mut self, _: &Path, _: &Path) {}
}
