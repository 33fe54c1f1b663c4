//! Finding the sealed names and the files of folders that a plan's ranges leave out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use corvid_api::{LatestQuery, Unread, View};
use corvid_core::ids::PlanId;
use corvid_core::ledger::decrees::Seal;
use corvid_core::ledger::runs::Shared;
use corvid_core::node::inspect::{Folder, Inspector};
use corvid_core::plan::{INTO_FOLDER, Plan, Ranges, ranges_in_folders, ranges_under};
use corvid_store::Store;

use super::Api;
use super::extract::Query;
use super::parts::Part;
use super::view::{self, Answer};
use crate::handle::INLINE_BYTES;

/// Of sealed names, and of files.
const EXAMPLES: usize = 3;
/// Each may have its pack's manifest read from disk, on the node's thread.
const FOLDERS_A_TURN: usize = 64;
/// Looking at a name takes about as long as writing this much.
const BYTES_A_NAME: u64 = 64;

/// Find the data that a plan's ranges leave out
///
/// These are the sealed names, and the files of folders, that differ from its inputs only in a number
/// that varies among those, and that no task of any plan reads.
#[utoipa::path(get, path = "/v1/unread", params(LatestQuery), responses((status = 200, body = View<Unread>)))]
pub async fn unread(State(api): State<Api>, Query(query): Query<LatestQuery>) -> Answer<Unread> {
    let (key, stale) = (query.plan.clone(), query.stale);
    // A revision has only the tasks that it changes, and the ranges are those of its file.
    let first = move |node: &Inspector| Ok(node.revised_by(view::find_plan(node, &key)?.id));
    let first = api.view(stale, first).await?.0.answer;
    let query = first.map_or(query, |id| LatestQuery { plan: id.to_string(), latest: true, stale });
    let scope = api.scope(query).await?;
    let take = move |node: &Inspector| {
        let parts = scope.defined(node)?;
        let plans = parts.iter().filter_map(|part| part.plan.definition.as_ref());
        Ok((Vec::from_iter(plans.flat_map(|plan| node.seals_around(plan))), parts))
    };
    let View { as_of, answer: (seals, parts) } = api.view(stale, take).await?.0;
    let plans = parts.iter().filter_map(|part| part.plan.definition.as_ref());
    let inputs =
        plans.flat_map(|it| it.blocks()).map(|it| it.tasks.len() * it.input_count as usize);
    let names = inputs.chain(seals.iter().map(|it| it.count() as usize)).sum::<usize>() as u64;
    let begin = move || Search::new(&parts, seals);
    let (mut search, folders) = api.search(names, begin).await;
    let mut folders = folders.into_iter().peekable();
    while folders.peek().is_some() {
        let (some, plan) = (Vec::from_iter(folders.by_ref().take(FOLDERS_A_TURN)), search.plan);
        let find = move |node: &Inspector| {
            Vec::from_iter(some.into_iter().map(|it| (node.folder(plan, &it.0), it)))
        };
        let (found, store) = (api.inspect(find).await?, api.handle.store().clone());
        let list = move || {
            search.list(&store, found);
            search
        };
        search = api.turns.view_threads.run(u64::MAX, list).await;
    }
    if search.left() > 0 {
        for id in api.inspect(|node| node.plan_ids()).await? {
            if search.left() == 0 {
                break;
            } else if let Some(other) = api.inspect(move |node| node.reading_tasks(id)).await? {
                let names = search.left() + u64::from(other.0.task_count());
                let excuse = move || {
                    search.excuse(&other);
                    search
                };
                search = api.search(names, excuse).await;
            }
        }
    }
    Ok(Json(View { as_of, answer: search.into_answer() }))
}

impl Api {
    /// Takes work that looks at so many names. A little of it waits for nothing.
    async fn search<T: Send + 'static>(
        &self,
        names: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let bytes = names * BYTES_A_NAME;
        let turn = if bytes > INLINE_BYTES { Some(self.turns.searches.turn().await) } else { None };
        let in_turn = move || {
            let _turn = turn;
            work()
        };
        self.turns.view_threads.run(bytes, in_turn).await
    }
}

/// Some tasks of a plan, sorted.
type Readers = (Arc<Plan>, Vec<Range<u32>>);

/// What continues a range, and is not yet known to be read.
struct Search {
    plan: PlanId,
    own: Vec<Readers>,
    /// By their seals' prefixes.
    names: BTreeMap<String, Vec<String>>,
    /// By their folders.
    paths: BTreeMap<String, Vec<String>>,
    answer: Unread,
}

impl Search {
    /// With the folders that have yet to be listed.
    fn new(parts: &[Part], seals: Vec<Shared<Seal>>) -> (Self, BTreeMap<String, Ranges>) {
        let readers = |it: &Part| Some((it.plan.definition.clone()?, it.tasks.clone()));
        let own = Vec::from_iter(parts.iter().filter_map(readers));
        let tasks = Vec::from_iter(own.iter().map(|(plan, tasks)| (&**plan, &**tasks)));
        let prefixes = BTreeSet::from_iter(seals.iter().map(|seal| seal.prefix.clone()));
        let (ranges, mut read) = ranges_under(&tasks, &prefixes);
        let (mut names, mut outer) = (BTreeMap::new(), None::<&str>);
        // A seal lists the names of the seals within it too.
        read.retain(|&it| {
            let is_inner = outer.is_some_and(|outer| it.starts_with(outer));
            outer = if is_inner { outer } else { Some(it) };
            !is_inner && !ranges.is_empty()
        });
        for seal in seals.iter().filter(|seal| read.remove(&*seal.prefix)) {
            let mut listed = seal.names().unwrap_or_default();
            listed.retain(|name| {
                !own.iter().any(|(it, tasks)| it.is_input_of(tasks, name)) && ranges.fit(name)
            });
            names.extend((!listed.is_empty()).then(|| (seal.prefix.clone(), listed)));
        }
        let folders = ranges_in_folders(&tasks);
        let (plan, paths, answer) = (parts[0].plan.id, BTreeMap::new(), Unread::default());
        (Self { plan, own, names, paths, answer }, folders)
    }

    fn list(&mut self, store: &Store, folders: Vec<(Folder, (String, Ranges))>) {
        for (folder, (name, ranges)) in folders {
            let listed = match folder {
                Folder::None => continue,
                Folder::Here(it) => store.read(it).ok().map(|it| corvid_tree::paths(it.skim())),
                Folder::Coming | Folder::Elsewhere => None,
            };
            let Some(Ok(mut paths)) = listed else {
                self.answer.unchecked += 1;
                self.answer.coming += u32::from(matches!(folder, Folder::Coming));
                continue;
            };
            paths.retain(|path| ranges.fit(path));
            self.own.iter().for_each(|own| keep_unread(own, &name, &mut paths));
            self.paths.extend((!paths.is_empty()).then_some((name, paths)));
        }
    }

    /// Drops what these tasks read.
    fn excuse(&mut self, readers @ (plan, tasks): &Readers) {
        self.names.retain(|prefix, names| {
            let agrees = |it: &[u8]| it.iter().zip(prefix.as_bytes()).all(|(a, b)| a == b);
            if plan.inputs_outline().prefixes().any(agrees) {
                names.retain(|name| !plan.is_input_of(tasks, name));
            }
            !names.is_empty()
        });
        self.paths.retain(|folder, paths| {
            keep_unread(readers, folder, paths);
            !paths.is_empty()
        });
    }

    fn left(&self) -> u64 {
        self.names.values().chain(self.paths.values()).map(|it| it.len() as u64).sum()
    }

    fn into_answer(self) -> Unread {
        let count = |all: &BTreeMap<_, Vec<_>>| all.values().map(|it| it.len() as u64).sum();
        let first = |all: &[String]| {
            let mut by_number = Vec::from_iter(all.iter().map(|it| (it.len(), it)));
            by_number.sort_unstable();
            Vec::from_iter(by_number.into_iter().take(EXAMPLES).map(|it| it.1.clone()))
        };
        let names = self.names.values().flat_map(|names| first(names)).take(EXAMPLES);
        let files = self.paths.iter().flat_map(|(folder, paths)| {
            first(paths).into_iter().map(move |path| format!("{folder}{INTO_FOLDER}{path}"))
        });
        let examples = names.chain(files.take(EXAMPLES)).collect();
        Unread { sealed: count(&self.names), files: count(&self.paths), examples, ..self.answer }
    }
}

/// A task that names a subfolder reads all in it. One that takes the whole folder is no part of a range.
fn keep_unread((plan, tasks): &Readers, folder: &str, paths: &mut Vec<String>) {
    let read = plan.files_read_in(tasks, folder);
    paths.retain(|path| {
        let ends = path.match_indices('/').map(|(at, _)| at).chain([path.len()]);
        !ends.into_iter().any(|end| read.contains(&path[..end]))
    });
}
