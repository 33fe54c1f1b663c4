//! Spreading this node's charter, and watching for the one that will follow it.
//!
//! A node takes up a charter as an operator would have it do: it replaces its fleet file, and
//! starts again from its disk. So the choice outlasts a wiped store, and needs no path of its own
//! through the core.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use corvid_core::ids::Hash;
use corvid_core::io::Command;
use corvid_core::ledger::decrees::{FILE_BYTES, FileId, FileKind};
use corvid_core::packed;
use corvid_formats::Source;
use corvid_link::{RosterHandle, write_private, write_program};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::bundles::Tending;
use crate::charter::Charter;
use crate::error::Error;
use crate::fleet_file::{self, held_path, latest_path, read_latest};
use crate::handle::{Handle, Stopped};
use crate::programs::{self, Guard, Identities, Identity};
use crate::revocations;
use crate::settings::Timestamp;
use crate::setup::Setup;
use crate::vouches::{self, Vouches};

/// Between looks at the ledger and the files. It also gives a charter time to be passed on.
const PERIOD: Duration = Duration::from_secs(1);
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(10);

/// What decides whether the kinds can run: the file of vouches, and the absent programs' files.
type Look = (Option<Identity>, Vec<Identities>);

pub struct Succession {
    setup: Setup,
    handle: Handle,
    roster: RosterHandle,
    /// From the links, and from the mail.
    introductions: [watch::Receiver<Vec<u8>>; 2],
    /// The files in the ledger, as of the last look.
    files: BTreeSet<FileId>,
    /// Every charter that was heard, from the ledger or from a newcomer.
    seen: BTreeSet<Hash>,
    /// Those that verify, and that have been neither taken up nor refused.
    heard: Vec<Charter>,
    /// The time of the latest charter that this node has run on.
    latest: Option<Timestamp>,
    /// When the fleet file had last changed, as of the last look.
    fleet_stamp: Option<String>,
    /// The last look at the programs, and the last at which they were judged.
    looks: (Option<Look>, Option<Look>),
    /// Why the fleet file could not be read at the last look.
    fleet_error: Option<corvid_formats::Error>,
}

impl Succession {
    pub fn new(
        setup: Setup,
        handle: Handle,
        roster: RosterHandle,
        introductions: [watch::Receiver<Vec<u8>>; 2],
    ) -> Self {
        let (files, seen, heard, fleet_stamp, looks) = Default::default();
        let latest = setup.charter.clauses.at.max(read_latest(&setup.settings));
        Self {
            setup,
            handle,
            roster,
            introductions,
            files,
            seen,
            heard,
            latest,
            fleet_stamp,
            looks,
            fleet_error: None,
        }
    }

    /// Ends with the setup on which the node should start again.
    pub async fn next(mut self) -> Result<Setup, Stopped> {
        self.spread_own().await?;
        let mut bundles = Tending::default();
        loop {
            if let Err(error) = bundles.tend(&self.handle, &self.setup.charter).await {
                tracing::error!(%error, "cannot take up a bundle yet");
                sleep(PAUSE_AFTER_ERROR).await;
            }
            self.read_ledger().await?;
            self.read_introduction();
            match self.review(self.fetch_programs().await?) {
                Ok(Some(next)) => return Ok(next),
                // A change of a program is judged once a second look has found the same.
                Ok(None) if self.looks.0 != self.looks.1 => sleep(PERIOD).await,
                Ok(None) => self.handle.0.lull.rest(PERIOD).await,
                Err(error) => {
                    tracing::error!(%error, "cannot take up a fleet file or program yet");
                    sleep(PAUSE_AFTER_ERROR).await;
                }
            }
        }
    }

    async fn spread_own(&self) -> Result<(), Stopped> {
        let charter = &self.setup.charter;
        if !self.setup.is_signed {
            return Ok(());
        }
        let programs = charter.clauses.programs.iter().filter_map(|(name, hash)| {
            let path =
                programs::path(charter.fleet.kinds.get(name).filter(|it| programs::answers(it))?)?;
            let bytes =
                (path.metadata().ok()?.len() <= FILE_BYTES as u64).then(|| fs::read(path))?;
            bytes.ok().filter(|bytes| Hash::of(bytes).to_string() == *hash)
        });
        let programs = programs.map(|bytes| Command::Spread(FileKind::Program, bytes));
        for command in programs.chain([Command::Spread(FileKind::Charter, charter.text().into())]) {
            if let Err(refusal) = self.handle.command(command).await? {
                tracing::warn!(%refusal, "cannot spread the fleet file or a program");
            }
        }
        Ok(())
    }

    async fn read_ledger(&mut self) -> Result<(), Stopped> {
        // A query would force a commit every period.
        for file in self.handle.peek(|node, _| node.files().collect::<Vec<_>>()).await? {
            if self.files.insert(file)
                && file.kind == FileKind::Charter
                && let Some(bytes) = self.handle.query(move |node, _| node.file(file)).await?
            {
                self.hear(&bytes);
            }
        }
        Ok(())
    }

    fn read_introduction(&mut self) {
        let mut texts = Vec::new();
        for source in &mut self.introductions {
            if source.has_changed().unwrap_or(false) {
                texts.extend(packed::unpack::<String>(&source.borrow_and_update(), 2 * FILE_BYTES));
            }
        }
        for text in texts {
            self.hear(text.as_bytes());
        }
    }

    fn hear(&mut self, bytes: &[u8]) {
        if !self.seen.insert(Hash::of(bytes)) {
            return;
        }
        let source = Source::from_bytes(&self.setup.settings.fleet, bytes);
        match source.and_then(|source| Charter::parse(&source)) {
            Ok(charter) if charter.verifies(&self.setup.links.credentials) => {
                self.revoke_by(&charter);
                self.heard.push(charter);
                self.heard.sort_by_key(Charter::rank);
            }
            Ok(_) => tracing::error!("ignoring a fleet file that the authority did not sign"),
            Err(error) => tracing::error!(%error, "ignoring a fleet file that cannot be read"),
        }
    }

    /// Even a file that is outranked or refused may revoke a key that the other does not.
    fn revoke_by(&self, charter: &Charter) {
        let Setup { settings, links, .. } = &self.setup;
        self.roster.revoke(revocations::gather(settings, &links.credentials, [charter]));
    }

    /// The absent programs that the ledger has, and where each belongs. A file that is neither
    /// displaced nor a copy cut short stays, as it may be the next version, ahead of its charter.
    async fn fetch_programs(&self) -> Result<Vec<(PathBuf, Vec<u8>)>, Stopped> {
        let (charter, mut fetched) = (&self.setup.charter, Vec::new());
        for (name, hash) in charter.clauses.programs.iter().filter(|_| self.setup.is_signed) {
            if let Some(kind) = self.setup.fleet.kinds.get(name).filter(|kind| kind.absent)
                && programs::answers(kind)
                && let Some(path) = programs::path(kind)
                && let Some(&file) = self.files.iter().find(|file| file.hash.to_string() == *hash)
                && let Some(bytes) = self.handle.peek(move |node, _| node.file(file)).await?
                && (self.is_displaced(name, &path) || holds_less_of(&path, &bytes))
            {
                fetched.push((path, bytes));
            }
        }
        Ok(fetched)
    }

    fn review(&mut self, fetched: Vec<(PathBuf, Vec<u8>)>) -> Result<Option<Setup>, Error> {
        if let Some(next) = self.copied_by_hand()? {
            return Ok(Some(next));
        }
        if let Some(next) = self.take_up_heard()? {
            return Ok(Some(next));
        }
        for (path, bytes) in &fetched {
            write_program(path, bytes)?;
        }
        let changed =
            self.were_programs_changed() || self.was_program_lost() || !fetched.is_empty();
        changed.then(|| self.setup.with(Charter::clone(&self.setup.charter))).transpose()
    }

    /// A file that does not verify may be half copied or half edited, so it waits for a restart.
    fn copied_by_hand(&mut self) -> Result<Option<Setup>, Error> {
        let (settings, credentials) = (&self.setup.settings, &self.setup.links.credentials);
        let stamp = fleet_file::stamp(settings);
        if self.fleet_stamp == stamp {
            return Ok(None);
        }
        let new = fleet_file::read(settings, credentials);
        let known = std::mem::replace(&mut self.fleet_error, new.as_ref().err().cloned());
        if let Some(error) = self.fleet_error.as_ref().filter(|&it| Some(it) != known.as_ref()) {
            tracing::warn!(%error, "cannot read the fleet file, so running on the last good one");
        }
        let (old, Ok(new)) = (&self.setup.charter, new) else { return Ok(None) };
        self.revoke_by(&new);
        let (is_signed, mut next) = (new.verifies(credentials), None);
        if is_signed && let Some(stamp) = &stamp {
            fleet_file::remember_intact(settings, stamp);
        }
        if is_signed && new.rank() > old.rank() {
            next = self.prepare(new)?;
        } else if is_signed && self.setup.is_signed && new.rank() < old.rank() {
            tracing::warn!("an earlier signed fleet file was copied here; putting the later back");
            write_private(&settings.fleet, &old.text())?;
        } else if new.text() != old.text() {
            tracing::warn!(
                "the fleet file has changed, but is not newly signed; restart to use it"
            );
        }
        self.fleet_stamp = stamp;
        Ok(next)
    }

    fn take_up_heard(&mut self) -> Result<Option<Setup>, Error> {
        let (nodes, at) = self.setup.charter.rank();
        let floor = (nodes, if self.setup.is_signed { at } else { self.latest });
        self.heard.retain(|charter| charter.rank() > floor);
        while let Some(charter) = self.heard.last() {
            if let Some(next) = self.prepare(charter.clone())? {
                write_private(&next.settings.fleet, &next.charter.text())?;
                return Ok(Some(next));
            }
            self.heard.pop();
        }
        Ok(None)
    }

    /// `None` if the node can never start on it. An error may pass.
    fn prepare(&self, new: Charter) -> Result<Option<Setup>, Error> {
        let old = &self.setup.charter;
        if let Some(cause) = new.conflict_with(&old.fleet) {
            let signed = new.clauses.at.map(|at| at.to_string());
            tracing::error!(signed, cause, "refusing a newer fleet file");
            return Ok(None);
        }
        self.setup.with(new).map(Some)
    }

    fn is_displaced(&self, name: &str, path: &Path) -> bool {
        let displaced = self.setup.programs.vouches.of(name).and_then(|it| it.displaced.as_ref());
        displaced.is_some_and(|displaced| programs::hash(path).as_ref() == Some(displaced))
    }

    /// Whether a program was installed or vouched for. Its files must have stopped changing, as they
    /// may be being copied.
    fn were_programs_changed(&mut self) -> bool {
        let Setup { settings, charter, fleet, programs: guard, .. } = &self.setup;
        let absent = || fleet.kinds.iter().filter(|(_, kind)| kind.absent).map(|(name, _)| name);
        let files = absent().map(|name| guard.identities(name)).collect();
        let look = Some((programs::identity(&vouches::path(settings)), files));
        let (last, judged) = &mut self.looks;
        if std::mem::replace(last, look.clone()) != look || *judged == look {
            return false;
        }
        // It was logged at the start, and may pass.
        let Ok(vouches) = Vouches::renew(settings, charter) else { return false };
        *judged = look;
        let fresh = Guard::new(charter.clone(), vouches, &settings.readable).on(&settings.name);
        let can_run = |name: &String| {
            let cause = fresh.lack(name, &fresh.identities(name));
            cause.inspect(|cause| guard.note_absence(name, cause)).is_none()
        };
        fresh.vouches != guard.vouches || absent().any(can_run)
    }

    /// The node must then stop offering the kind, or its tasks would keep the slots from all others.
    fn was_program_lost(&self) -> bool {
        let mut present = self.setup.fleet.kinds.iter().filter(|(_, kind)| !kind.absent);
        let guard = &self.setup.programs;
        let was_refused = guard.take_refusal();
        present.any(|(name, _)| {
            was_refused && guard.lack(name, &guard.identities(name)).is_some()
                || guard.lacks_folder(name)
        })
    }
}

/// Whether the file is missing, or has only the start of these bytes.
fn holds_less_of(path: &Path, bytes: &[u8]) -> bool {
    let Ok(file) = path.metadata() else { return true };
    file.len() < bytes.len() as u64 && fs::read(path).is_ok_and(|start| bytes.starts_with(&start))
}

/// Call it before the node acts on the charter, so that no crash takes it back to an earlier one.
pub fn remember(setup: &Setup) {
    remember_held(setup);
    remember_latest(setup);
}

/// A node that has never had a signed file has nothing to remember.
fn remember_held(setup: &Setup) {
    // Until the vouches are stored, they follow from the notes of the file that this would replace.
    if held_path(&setup.settings).exists() && !vouches::path(&setup.settings).exists() {
        return;
    }
    let (path, text) = (held_path(&setup.settings), setup.charter.local_text());
    if (setup.is_signed || path.exists())
        && !fs::read_to_string(&path).is_ok_and(|held| held == text)
        && let Err(error) = write_private(&path, &text)
    {
        tracing::warn!(%error, "cannot keep a copy of the fleet file");
    }
}

/// A fleet file that is put in place unsigned holds against every charter that the
/// node has already run on. So the time of the latest is kept beside it.
fn remember_latest(setup: &Setup) {
    let (path, kept) = (latest_path(&setup.settings), read_latest(&setup.settings));
    let own = setup.charter.clauses.at;
    if let Some(at) = own.filter(|_| own > kept)
        && let Err(error) = write_private(&path, &format!("{at}\n"))
    {
        tracing::warn!(%error, "cannot write beside the fleet file, so it may not be replaceable");
    }
}
