//! Writing many datasets into a folder.

use std::collections::HashSet;
use std::io::Write;
use std::path::Path;

use corvid_api::{Client, Code, Content, Error, ReadOutcome, ReadRequest};

use super::{Args, Report};
use crate::planner::download;
use crate::planner::drafts::{self, Draft, Drafts};
use crate::planner::{self};

const PROVISIONAL: &str = ".provisional";

/// Gives each result a path of its own, though `site` and `site/0` can both be names.
pub(super) struct Layout {
    /// Folders of results, and the names that look like those of provisional results.
    pub taken: HashSet<String>,
    /// Added to a name whose path is taken. No name holds it.
    pub suffix: String,
    /// The endings of revisions' names, which paths do without.
    pub tags: Vec<String>,
}

impl Layout {
    pub(super) fn plain<'n>(&self, name: &'n str) -> &'n str {
        self.tags.iter().find_map(|tag| name.strip_suffix(tag)).unwrap_or(name)
    }

    pub(super) fn add(&mut self, name: &str) {
        let name = self.plain(name);
        self.taken.extend(name.match_indices('/').map(|(at, _)| format!("{}/", &name[..at])));
        if name.ends_with(PROVISIONAL) {
            self.taken.insert(name.to_owned());
        }
        while name.contains(&self.suffix) {
            self.suffix.push('_');
        }
    }

    /// Also tells whether the result had to make way.
    pub(super) fn path(&self, name: &str, provisional: bool) -> (String, bool) {
        let name = self.plain(name);
        let state = if provisional { PROVISIONAL } else { "" };
        let path = format!("{name}{state}");
        if self.taken.contains(&format!("{path}/")) || provisional && self.taken.contains(&path) {
            return (format!("{name}{}{state}", self.suffix), true);
        }
        (path, false)
    }
}

/// Writes results under a folder, and keeps count.
pub(super) struct Writer<'a> {
    pub client: &'a Client,
    pub args: &'a Args,
    pub folder: &'a Path,
    pub layout: Layout,
    pub drafts: Drafts,
    pub report: Report,
    pub done: Vec<(String, bool)>,
}

impl Writer<'_> {
    /// Returns the names that are not on the node.
    pub(super) async fn write(&mut self, mut names: Vec<String>) -> anyhow::Result<Vec<String>> {
        let (withdrawn, stale) = (self.args.withdrawn, self.args.freshness.stale);
        let mut absent = Vec::new();
        while !names.is_empty() {
            let request = ReadRequest { names: std::mem::take(&mut names), withdrawn, stale };
            let outcomes = self.client.read_batch(&request).await?;
            let mut any_read = false;
            for (name, (outcome, bytes)) in request.names.into_iter().zip(outcomes) {
                let written = match outcome {
                    ReadOutcome::Read(Content { empty: true, flagged, .. }) => {
                        any_read = true;
                        self.report.empty += 1;
                        self.report.flagged += u64::from(flagged);
                        self.expect_no_file(&name);
                        if self.args.follow {
                            self.done.push((name, true));
                        }
                        continue;
                    }
                    ReadOutcome::Read(content) => {
                        any_read = true;
                        self.save(&name, &content, async |draft| {
                            download::verify(blake3::hash(&bytes), &content)?;
                            Ok(draft.file.write_all(&bytes)?)
                        })
                        .await
                    }
                    ReadOutcome::Refused(problem) if problem.code != Code::TooLarge => {
                        Err(Error::Refused(problem).into())
                    }
                    // The batch was full, so it goes in the next.
                    ReadOutcome::Refused(_) if any_read => {
                        names.push(name);
                        continue;
                    }
                    ReadOutcome::Refused(_) => {
                        let streamed = self.stream(&name).await;
                        self.drafts.publish()?;
                        streamed
                    }
                };
                let Err(error) = written else { continue };
                match error.downcast_ref::<Error>().and_then(Error::code) {
                    Some(Code::NotHere | Code::Damaged) => absent.push(name),
                    Some(Code::Withdrawn) => self.report.withdrawn += 1,
                    Some(Code::CatchingUp) => return Err(error),
                    _ if planner::is_outage(&error) => return Err(error),
                    _ => self.report.failures.push(format!("{name}: {error:#}")),
                }
            }
            self.drafts.publish()?;
        }
        Ok(absent)
    }

    /// Nothing tells an outdated result from a file of the planner's own, so neither is deleted.
    pub(super) fn expect_no_file(&mut self, name: &str) {
        let path = self.folder.join(self.layout.path(name, false).0);
        if self.args.latest && path.exists() {
            let cause = "is no result of the plan as it now stands; delete it";
            self.report.failures.push(format!("{} {cause}", path.display()));
        }
    }

    async fn stream(&mut self, name: &str) -> anyhow::Result<()> {
        let download = self.client.get(&self.args.query(name)).await?;
        let content = download.content.clone();
        self.save(name, &content, async |draft| download::drain(download, &mut draft.file).await)
            .await
    }

    async fn save(
        &mut self,
        name: &str,
        content: &Content,
        fill: impl AsyncFnOnce(&mut Draft) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        // The name becomes a path, so it is checked here whatever the node says.
        corvid_core::plan::check_name(name)?;
        let (path, moved) = self.layout.path(name, content.provisional);
        let path = self.folder.join(path);
        let mut draft = self.drafts.begin(&path)?;
        fill(&mut draft).await?;
        self.drafts.finish(draft, content, self.args.force)?;
        let former = self.folder.join(self.layout.plain(name));
        if moved && !content.provisional && former.exists() {
            self.drafts.publish()?;
            drafts::remove_copy(&former, &path)?;
        }
        if self.args.follow {
            self.done.push((name.to_owned(), false));
        }
        self.report.moved += u64::from(moved);
        self.report.flagged += u64::from(content.flagged);
        match content.provisional {
            true => self.report.provisional += 1,
            false => self.report.accepted += 1,
        }
        Ok(())
    }
}
