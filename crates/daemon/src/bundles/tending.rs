//! Getting the bundles that a node needs, and giving its neighbours theirs.
//!
//! Parts cross links as ordinary raw data. Every node asks for those that it lacks, and a node that has
//! one puts it once a neighbour asks. So a fleet whose folders all came with a bundle moves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;

use corvid_core::io::Command;
use corvid_core::node::Node;
use corvid_core::plan::DEFAULT_PRIORITY;
use corvid_core::time::{HOUR, Millis};

use super::room::Need;
use super::{Depot, LOCKED, PARTS};
use crate::charter::Charter;
use crate::handle::{Handle, Stopped, on_disk};
use crate::putting::Put;
use crate::settings::Timestamp;

/// The most parts that a node asks for at once, and that it puts at once.
const MOST_ASKED: usize = 1024;
const MOST_PUT: usize = 64;
/// An earlier version stays unpacked this long after its last task, and requests are renewed as often.
const PATIENCE: Millis = HOUR;
/// Parts may be copied ahead of their fleet file, so one that no bundle has stays for this many seconds.
const GRACE_S: i64 = 7 * 86_400;

#[derive(Debug, thiserror::Error)]
pub enum Trouble {
    #[error(transparent)]
    Stopped(#[from] Stopped),
    #[error(transparent)]
    Disk(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] corvid_store::Error),
    #[error(transparent)]
    Refused(#[from] corvid_core::io::Refusal),
}

#[derive(Default)]
pub struct Tending {
    /// Those of each bundle whose recipe is here.
    parts: BTreeMap<String, BTreeSet<String>>,
    /// The parts that were found to be here and right.
    sound: BTreeSet<String>,
    asked: BTreeSet<String>,
    /// The bundles that have been needed since the last tidying, and when that was.
    used: BTreeSet<String>,
    tidied: Millis,
    /// What it takes to unpack each bundle whose parts have all come.
    needs: BTreeMap<String, Need>,
    /// The bundles for which there was no room at the last look.
    too_large: BTreeSet<String>,
    has_begun: bool,
    has_told_of_lock: bool,
}

fn dataset(part: &str) -> String {
    format!("corvid-bundle/{part}")
}

impl Tending {
    pub async fn tend(&mut self, handle: &Handle, charter: &Charter) -> Result<(), Trouble> {
        let depot = charter.depot.clone();
        if !std::mem::replace(&mut self.has_begun, true) {
            let depot = depot.clone();
            on_disk(u64::MAX, move || depot.remove_draft()).await?;
        }
        let (bundles, mut outcome) = (&charter.clauses.bundles, Ok(()));
        let mut all = BTreeSet::new();
        // A recipe that comes in names more parts, which may be on the disk already.
        loop {
            let known = all.len();
            all.extend(bundles.values().flat_map(|bundle| self.parts_of(&depot, bundle)));
            if all.len() == known {
                break;
            }
            self.exchange(handle, &depot, &all).await?;
        }
        if !all.is_empty() {
            let kinds = Vec::from_iter(bundles.keys().cloned());
            let needed = move |node: &Node, now| {
                let is_open = |(name, version)| node.inspect(now).has_open_task_of(name, version);
                Vec::from_iter(
                    kinds.iter().filter(|kind| kind.split_once('@').is_none_or(is_open)).cloned(),
                )
            };
            for kind in handle.peek(needed).await? {
                // One that fails must not hold up the others, nor the tidying.
                outcome = outcome.and(self.provide(handle, &depot, &bundles[&kind]).await);
            }
        }
        if handle.now() >= self.tidied + PATIENCE {
            (self.tidied, self.asked) = (handle.now(), BTreeSet::new());
            on_disk(u64::MAX, self.tidying(depot, all, Timestamp::now().as_second())).await?;
        }
        outcome
    }

    /// The work of deleting what has not been needed since the last time. `all` are the signed parts.
    fn tidying(
        &mut self,
        depot: Depot,
        all: BTreeSet<String>,
        now_s: i64,
    ) -> impl FnOnce() -> io::Result<()> + use<> {
        self.sound.retain(|part| all.contains(part));
        let used = std::mem::take(&mut self.used);
        // A recipe that has yet to come may name any part.
        let parts = used.is_subset(&self.sound).then_some(all);
        move || depot.tidy(&used, parts.as_ref(), now_s)
    }

    fn parts_of(&mut self, depot: &Depot, bundle: &str) -> BTreeSet<String> {
        let parts = self.parts.entry(bundle.into()).or_default();
        if parts.len() <= 1 {
            *parts = depot.parts_of(bundle);
        }
        parts.clone()
    }

    /// Takes in those of these parts that have come, and puts those that a neighbour asks for.
    async fn exchange(
        &mut self,
        handle: &Handle,
        depot: &Depot,
        parts: &BTreeSet<String>,
    ) -> Result<(), Trouble> {
        let (sound, lacking): (Vec<_>, Vec<_>) =
            parts.iter().cloned().partition(|it| self.sound.contains(it));
        let look = move |node: &Node, now| {
            let node = node.inspect(now);
            let copy = |part: &String| {
                let mut copies = node.copies(&dataset(part)).into_iter().map(|copy| copy.extent);
                copies.find(|extent| extent.blob.hash.to_string() == *part)
            };
            let sought = sound
                .into_iter()
                .filter(|it| node.is_asked_for_nearby(&dataset(it)) && copy(it).is_none());
            (
                Vec::from_iter(sought.take(MOST_PUT)),
                Vec::from_iter(lacking.into_iter().map(|it| (copy(&it), it))),
            )
        };
        let (sought, lacking) = handle.peek(look).await?;
        for (copy, part) in lacking {
            if copy.is_none() && !depot.part(&part).exists() {
                continue;
            }
            let (depot, store) = (depot.clone(), handle.store().clone());
            let take_in = move || {
                if let Some(extent) = copy.filter(|_| depot.read(&part).is_err()) {
                    let mut bytes = Vec::new();
                    store.read(extent)?.read_to_end(&mut bytes)?;
                    depot.write(&bytes)?;
                }
                Ok::<_, Trouble>(depot.read(&part).is_ok().then_some(part))
            };
            self.sound.extend(on_disk(u64::MAX, take_in).await?);
        }
        // A node with no room for them must still unpack its own.
        if let Err(error) = self.put(handle, depot, sought).await {
            tracing::debug!(%error, "cannot hand on a part of a bundle");
        }
        Ok(())
    }

    async fn put(
        &mut self,
        handle: &Handle,
        depot: &Depot,
        parts: Vec<String>,
    ) -> Result<(), Trouble> {
        let is_any = !parts.is_empty();
        for part in parts {
            let (name, depot, store) = (dataset(&part), depot.clone(), handle.store().clone());
            let hash = part.clone();
            let stage = move || Ok::<_, Trouble>(store.stage(&depot.read(&hash)?, false)?);
            let bytes =
                on_disk(u64::MAX, stage).await.inspect_err(|_| _ = self.sound.remove(&part))?;
            // It travels at the priority of the requests for it, and otherwise after all else.
            for outcome in handle
                .put(vec![Put { name, bytes, priority: Some(0), attributes: Vec::new() }])
                .await?
            {
                outcome?;
            }
        }
        if is_any {
            handle.command(Command::Flush).await??;
        }
        Ok(())
    }

    /// A node without slots gets the parts too, since its neighbours may have no other.
    async fn provide(
        &mut self,
        handle: &Handle,
        depot: &Depot,
        bundle: &str,
    ) -> Result<(), Trouble> {
        self.used.insert(bundle.into());
        // The parts that are here still go to the neighbours.
        if !depot.mark(bundle).exists() && depot.is_locked() {
            if !std::mem::replace(&mut self.has_told_of_lock, true) {
                tracing::error!(folder = %depot.0.display(), "{LOCKED}");
            }
            return Ok(());
        }
        let lacking =
            Vec::from_iter(self.parts[bundle].difference(&self.sound).take(MOST_ASKED).cloned());
        let has_slots = handle.fleet().node(handle.me()).slots > 0;
        let (copy, hash) = (depot.clone(), bundle.to_owned());
        if lacking.iter().any(|part| !self.asked.contains(part)) {
            let need = on_disk(u64::MAX, move || copy.need_to_fetch(&hash, has_slots)).await;
            if !self.note_room(bundle, depot.has_room(handle, need).await?) {
                return Ok(());
            }
            let names = lacking.iter().map(|part| dataset(part)).collect();
            handle.command(Command::FetchAt(DEFAULT_PRIORITY, names)).await??;
            self.asked.extend(lacking);
        } else if lacking.is_empty() && has_slots && !depot.mark(bundle).exists() {
            if !self.needs.contains_key(bundle) {
                let need = on_disk(u64::MAX, move || copy.need_to_unpack(&hash)).await;
                self.needs.insert(bundle.into(), need.inspect_err(|_| self.sound.clear())?);
            }
            if !self.note_room(bundle, depot.has_room(handle, self.needs[bundle]).await?) {
                return Ok(());
            }
            let bytes = handle.store().staged_bytes() + self.needs[bundle].unpacked_bytes;
            if depot.is_beside_store(handle)? && !handle.clear_for(bytes).await {
                return Ok(());
            }
            let (depot, hash) = (depot.clone(), bundle.to_owned());
            on_disk(u64::MAX, move || depot.unpack(&hash))
                .await
                .inspect_err(|_| self.sound.clear())?;
            tracing::info!(bundle, "unpacked a bundle");
        }
        Ok(())
    }

    /// Logs a lack of room once, and gives `fits` back.
    fn note_room(&mut self, bundle: &str, fits: bool) -> bool {
        if fits {
            self.too_large.remove(bundle);
        } else if self.too_large.insert(bundle.into()) {
            tracing::warn!(bundle, "no room for a bundle; leaving its kind to other nodes");
        }
        fits
    }
}

impl Depot {
    /// Deletes all but these unpacked bundles and, if it is told which, these parts.
    fn tidy(
        &self,
        bundles: &BTreeSet<String>,
        parts: Option<&BTreeSet<String>>,
        now_s: i64,
    ) -> io::Result<()> {
        // An operator may have a folder of this name, so only what is named as a hash is touched.
        let hashes = |folder| {
            let names = fs::read_dir(folder)
                .into_iter()
                .flatten()
                .flatten()
                .flat_map(|it| it.file_name().into_string());
            BTreeSet::from_iter(names.filter(|name| blake3::Hash::from_hex(name).is_ok()))
        };
        for bundle in hashes(self.0.clone()).difference(bundles) {
            self.remove_unpacked(bundle)?;
        }
        let Some(parts) = parts else { return Ok(()) };
        for part in hashes(self.0.join(PARTS)).difference(parts).map(|part| self.part(part)) {
            if part.metadata()?.ctime() + GRACE_S < now_s {
                fs::remove_file(part)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use corvid_core::ids::Hash;

    use super::*;

    #[test]
    fn old_parts_stay_while_a_recipe_is_on_its_way() {
        let dir = tempfile::tempdir().unwrap();
        let depot = Depot::beside(&dir.path().join("fleet.toml"));
        depot.write(b"part").unwrap();
        let part = depot.part(&Hash::of(b"part").to_string());
        let recipe = BTreeSet::from([Hash::of(b"recipe").to_string()]);
        let written_s = part.metadata().unwrap().ctime();
        for (has_come, age_s, stays) in
            [(false, GRACE_S + 1, true), (true, GRACE_S, true), (true, GRACE_S + 1, false)]
        {
            let sound = if has_come { recipe.clone() } else { BTreeSet::new() };
            let mut tending = Tending { used: recipe.clone(), sound, ..Tending::default() };
            tending.tidying(depot.clone(), recipe.clone(), written_s + age_s)().unwrap();
            assert_eq!(part.exists(), stays, "{has_come} {age_s}");
        }
    }
}
