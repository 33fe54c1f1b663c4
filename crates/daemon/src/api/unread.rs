//! Finding the sealed names and the files of folders that a plan's ranges leave out.

use std::collections::{BTreeMap, BTreeSet};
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
use super::view::Answer;

/// Of sealed names, and of files.
const EXAMPLES: usize = 3;
/// Each may have its pack's manifest read from disk, on the node's thread.
const FOLDERS_A_TURN: usize = 64;

/// Find the data that a plan's ranges leave out
///
/// These are the sealed names, and the files of folders, that differ from its inputs only in a number
/// that varies among those, and that no task of any plan reads.
#[utoipa::path(get, path = "/v1/unread", params(LatestQuery), responses((status = 200, body = View<Unread>)))]
pub async fn unread(State(api): State<Api>, Query(query): Query<LatestQuery>) -> Answer<Unread> {
    let (stale, scope) = (query.stale, api.scope(query).await?);
    let take = move |node: &Inspector| {
        let parts = scope.defined(node)?;
        let plans = parts.iter().filter_map(|part| part.plan.definition.as_ref());
        Ok((plans.flat_map(|plan| node.seals_around(plan)).collect(), parts))
    };
    let found = api.study(stale, take, |(seals, parts), _| Search::new(&parts, seals)).await?;
    let View { as_of, answer: (mut search, folders) } = found;
    let mut folders = folders.into_iter().peekable();
    while folders.peek().is_some() {
        let (some, plan) = (Vec::from_iter(folders.by_ref().take(FOLDERS_A_TURN)), search.plan);
        let find = move |node: &Inspector| {
            Vec::from_iter(some.into_iter().map(|it| (node.folder(plan, &it.0), it)))
        };
        let (found, store) = (api.inspect(find).await?, api.handle.store().clone());
        search = api.advance(search, move |search| search.list(&store, found)).await;
    }
    if !search.is_over() {
        for id in api.inspect(|node| node.plan_ids()).await? {
            if search.is_over() {
                break;
            } else if let Some(other) = api.inspect(move |node| node.plan(id).cloned()).await? {
                search = api.advance(search, move |search| search.excuse(&other)).await;
            }
        }
    }
    Ok(Json(View { as_of, answer: search.into_answer() }))
}

impl Api {
    async fn advance(
        &self,
        mut search: Search,
        step: impl FnOnce(&mut Search) + Send + 'static,
    ) -> Search {
        let work = move || {
            step(&mut search);
            search
        };
        self.turns.view_threads.run(u64::MAX, work).await
    }
}

/// What continues a range, and is not yet known to be read.
struct Search {
    plan: PlanId,
    own: Vec<Arc<Plan>>,
    /// By their seals' prefixes.
    names: BTreeMap<String, Vec<String>>,
    /// By their folders.
    paths: BTreeMap<String, Vec<String>>,
    answer: Unread,
}

impl Search {
    /// With the folders that have yet to be listed.
    fn new(parts: &[Part], seals: Vec<Shared<Seal>>) -> (Self, BTreeMap<String, Ranges>) {
        let own = Vec::from_iter(parts.iter().filter_map(|it| it.plan.definition.clone()));
        let tasks = Vec::from_iter(own.iter().zip(parts).map(|(plan, it)| (&**plan, &*it.tasks)));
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
            listed.retain(|name| !own.iter().any(|it| it.is_input(name)) && ranges.fit(name));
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
            self.own.iter().for_each(|plan| keep_unread(plan, &name, &mut paths));
            self.paths.extend((!paths.is_empty()).then_some((name, paths)));
        }
    }

    /// Drops what this plan reads.
    fn excuse(&mut self, plan: &Plan) {
        self.names.retain(|prefix, names| {
            let agrees = |it: &[u8]| it.iter().zip(prefix.as_bytes()).all(|(a, b)| a == b);
            if plan.inputs_outline().prefixes().any(agrees) {
                names.retain(|name| !plan.is_input(name));
            }
            !names.is_empty()
        });
        self.paths.retain(|folder, paths| {
            keep_unread(plan, folder, paths);
            !paths.is_empty()
        });
    }

    fn is_over(&self) -> bool {
        self.names.is_empty() && self.paths.is_empty()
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
fn keep_unread(plan: &Plan, folder: &str, paths: &mut Vec<String>) {
    let read = plan.files_read_in(folder);
    paths.retain(|path| {
        let ends = path.match_indices('/').map(|(at, _)| at).chain([path.len()]);
        !ends.into_iter().any(|end| read.contains(&path[..end]))
    });
}
