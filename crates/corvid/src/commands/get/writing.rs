//! Writing many datasets into a folder.

use std::collections::{HashMap, HashSet};
use std::io::Write;
use std::path::Path;

use anyhow::bail;
use corvid_api::{Client, Code, Content, Error, Lookup, Problem, ReadOutcome, ReadRequest, limits};

use super::layout::Layout;
use super::listing::Listing;
use super::{Args, Report};
use crate::planner::download;
use crate::planner::drafts::{self, Draft, Drafts};
use crate::planner::{self};

/// So many bytes are worth another batch's lookups, or a sync of the folder.
const ROUND_BYTES: u64 = limits::BATCH_BYTES as u64 / 2;

/// What the folder has for a name.
#[derive(Clone, Copy)]
pub(super) enum Written {
    /// Its task was skipped.
    Nothing,
    /// Its result is empty, and gets no file.
    Empty,
    Provisional,
    Accepted,
}

/// The names that have been dealt with.
pub(super) type Settled = HashMap<String, Written>;

/// What a follower's earlier passes have done.
#[derive(Default)]
pub(super) struct Earlier {
    pub settled: Settled,
    layout: Option<Layout>,
}

impl Earlier {
    /// Forgets the results that a revision has replaced, dropped or moved, or whose path another may now take.
    pub(super) fn update(&mut self, listing: &Listing, layout: &Layout) {
        let Some(former) = self.layout.replace(layout.clone()) else { return };
        let standing: HashSet<_> = listing.standing().map(|row| &row.name).collect();
        self.settled.retain(|name, _| {
            let (path, _) = layout.path(name, false);
            standing.contains(name)
                && former.path(name, false).0 == path
                && former.alias(&path) == layout.alias(&path)
        });
    }
}

/// Writes results under a folder, and keeps count.
pub(super) struct Writer<'a> {
    pub client: &'a Client,
    pub args: &'a Args,
    pub folder: &'a Path,
    pub layout: Layout,
    /// See [`super::outdated::mere_folders`].
    pub mere_folders: HashSet<&'a str>,
    /// For each name, the plan whose result is wanted, if any is.
    pub plans: HashMap<&'a str, &'a str>,
    pub drafts: Drafts,
    pub report: Report,
    pub settled: Settled,
    /// Results count only once they have their names.
    pub unpublished: Vec<(String, Content)>,
}

impl Writer<'_> {
    /// Returns the names that are not on the node.
    pub(super) async fn write(&mut self, mut names: Vec<String>) -> anyhow::Result<Vec<String>> {
        let Args { provisional, withdrawn, .. } = *self.args;
        let stale = self.args.freshness.stale;
        let mut absent = Vec::new();
        while !names.is_empty() {
            let request =
                ReadRequest { names: std::mem::take(&mut names), provisional, withdrawn, stale };
            let outcomes = self.client.read_batch(&request).await?;
            let batched: u64 = outcomes.iter().map(|(_, bytes)| bytes.len() as u64).sum();
            let mut streamed = 0;
            for (name, (outcome, bytes)) in request.names.into_iter().zip(outcomes) {
                let written = match outcome {
                    ReadOutcome::Read(content) => {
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
                    ReadOutcome::Refused(_) if batched >= ROUND_BYTES => {
                        names.push(name);
                        continue;
                    }
                    // It is large, or the node has no memory for full batches.
                    ReadOutcome::Refused(_) => {
                        let written = self.stream(&name).await.map(|size| streamed += size);
                        if streamed >= ROUND_BYTES {
                            streamed = 0;
                            self.publish()?;
                        }
                        written
                    }
                };
                let Err(error) = written else { continue };
                match error.downcast_ref::<Error>().and_then(Error::code) {
                    Some(Code::NotHere | Code::Damaged | Code::CatchingUp) => absent.push(name),
                    Some(Code::Withdrawn) => self.report.withdrawn += 1,
                    _ if planner::is_outage(&error) => return Err(error),
                    _ => self.report.failures.push(format!("{name}: {error:#}")),
                }
            }
            self.publish()?;
        }
        Ok(absent)
    }

    /// Returns its size.
    async fn stream(&mut self, name: &str) -> anyhow::Result<u64> {
        let download = self.client.get(&self.args.query(name)).await?;
        let content = download.content.clone();
        self.save(name, &content, async |draft| download::drain(download, &mut draft.file).await)
            .await?;
        Ok(content.size)
    }

    async fn save(
        &mut self,
        name: &str,
        content: &Content,
        fill: impl AsyncFnOnce(&mut Draft) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        // The name becomes a path, so it is checked here whatever the node says.
        corvid_core::plan::check_name(name)?;
        self.check_compared(name, content).await?;
        if content.empty {
            self.report.empty += 1;
            self.report.count_doubts(content);
            self.settled.insert(name.to_owned(), Written::Empty);
            return Ok(());
        }
        let (path, _) = self.layout.path(name, content.provisional);
        let mut draft = self.drafts.begin(&self.folder.join(&path))?;
        if draft.ignores_case()
            && let Some(other) = self.layout.alias(&path)
        {
            bail!("this disk ignores case, and {other} needs the same path; get it by its name");
        }
        fill(&mut draft).await?;
        self.drafts.finish(draft, content, self.args.force)?;
        self.unpublished.push((name.to_owned(), content.clone()));
        Ok(())
    }

    /// For the sake of its feed's readers, the node serves a result that it has yet to compare with
    /// another. That will do only if it is the accepted result of the plan that was asked for.
    async fn check_compared(&self, name: &str, content: &Content) -> Result<(), Error> {
        if !content.uncompared {
            return Ok(());
        }
        let lookup = Lookup { names: vec![name.to_owned()], stale: self.args.freshness.stale };
        let found = self.client.lookup(&lookup).await?.answer;
        let sides = found.iter().flat_map(|it| &it.datasets).filter(|it| it.hash == content.hash);
        let is_own = |plan: &&str| sides.flat_map(|side| &side.plans).any(|it| it == plan);
        if !content.provisional && self.plans.get(name).is_none_or(is_own) {
            return Ok(());
        }
        let message = format!("{name} has yet to be compared with the result that was accepted");
        Err(Problem::new(Code::NotHere, message).into())
    }

    fn publish(&mut self) -> anyhow::Result<()> {
        let mut refused = self.drafts.publish_each()?;
        for (name, content) in std::mem::take(&mut self.unpublished) {
            let (path, moved) = self.layout.path(&name, content.provisional);
            let path = self.folder.join(path);
            if let Some(error) = refused.remove(&path) {
                self.report.failures.push(format!("{name}: {error:#}"));
                continue;
            }
            if moved
                && !content.provisional
                && let Err(error) = self.make_way(&name, &path)
            {
                self.report.failures.push(format!("{name}: {error:#}"));
            }
            self.report.moved += u64::from(moved);
            self.report.count_doubts(&content);
            let (count, written) = match content.provisional {
                true => (&mut self.report.provisional, Written::Provisional),
                false => (&mut self.report.accepted, Written::Accepted),
            };
            *count += 1;
            self.settled.insert(name, written);
        }
        Ok(())
    }

    /// Removes the copy of a moved result that an earlier command left at its plain path. A folder of
    /// other results or of the planner's stays, though a gather may hold the very same.
    fn make_way(&self, name: &str, moved_to: &Path) -> anyhow::Result<()> {
        let plain = self.layout.plain(name);
        let former = self.folder.join(plain);
        if !former.exists()
            || former.is_dir() && self.mere_folders.contains(plain)
            || self.layout.paths_under(plain).any(|it| self.folder.join(it).exists())
        {
            return Ok(());
        }
        drafts::remove_copy(&former, moved_to)
    }
}
