//! Who said that the programs on this machine are of which version.
//!
//! A charter can arrive before its program does, or after. Either way one version's program must not
//! run under another's name, and no file says which version it is. So somebody must vouch for it.

mod whole;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, chown};
use std::path::{Component, Path, PathBuf};

use corvid_core::fleet::Kind;
use corvid_link::write_private;
use corvid_runner::paths_in_environment;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::whole::{Wholes, is_whole_binary};
use crate::charter::Charter;
use crate::fleet_file::{held_path, issued_path, read_latest};
use crate::programs::{self, hash};
use crate::settings::{Settings, SettingsError, Timestamp};

/// Stands for the version of a vouch whose successor could not be stored. No kind has it.
const ENDED: &str = "\n";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vouches {
    /// Whether earlier ones were lost, so that no kind can be taken for new to the node.
    was_lost: bool,
    /// The hash of the held file of release 0.4.0 from whose notes they were inherited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    inherited_from: Option<String>,
    /// That of a removed kind stays, since it may come back under another version.
    #[serde(default)]
    kinds: BTreeMap<String, Vouch>,
    /// They are new, on a node that has run an earlier release.
    #[serde(skip)]
    are_inherited: bool,
    #[serde(skip)]
    home: Home,
    /// Where they are stored.
    #[serde(skip)]
    file: PathBuf,
    #[serde(skip)]
    wholes: Wholes,
}

/// The bytes of the stored ones, and what those say.
#[derive(Default)]
pub(crate) struct LastRead(Option<(Vec<u8>, Vouches)>);

/// The parts of a kind's program whose bytes the authority has signed. Any other is *installed*.
pub struct Signed {
    /// The command's first word.
    pub program: bool,
    /// The folder of the unpacked bundle.
    pub bundle: Option<PathBuf>,
}

impl Signed {
    pub fn of(charter: &Charter, kind: &str) -> Self {
        let mark = charter.clauses.bundles.get(kind).map(|it| charter.depot.mark(it));
        let bundle = mark.and_then(|mark| Some(mark.parent()?.to_owned()));
        Self { program: charter.clauses.programs.contains_key(kind), bundle }
    }

    pub(crate) fn installed_paths(&self, kind: &Kind) -> Vec<PathBuf> {
        let program = self.program.then(|| programs::path(kind)).flatten();
        let is_signed = |path: &PathBuf| {
            Some(path) == program.as_ref()
                // Like one on `PATH`, the system's own interpreter serves all versions of a bundle.
                || self.bundle.is_some() && is_the_systems(path)
                || self.is_bundled(path)
        };
        programs::named_paths(kind).filter(|path| !is_signed(path)).collect()
    }

    /// The files that its `environment` names. They take nobody's word, but must stay as they were first seen.
    pub(crate) fn noted_files(&self, kind: &Kind) -> Vec<PathBuf> {
        paths_in_environment(kind).filter(|it| !self.is_bundled(it) && it.is_file()).collect()
    }

    /// By its text, since a word may go on as a list of paths or a script.
    fn is_bundled(&self, path: &Path) -> bool {
        let bundle = self.bundle.as_ref().map(|it| it.to_string_lossy());
        bundle.is_some_and(|it| path.to_string_lossy().starts_with(&*it))
    }

    /// The program that is found on `PATH`, and the system's files that the command names.
    fn taken_as_found(&self, kind: &Kind) -> Vec<PathBuf> {
        // The node's own executable is running already.
        let first = kind.command.iter().flatten().next();
        let is_bare = first.is_some_and(|it| !it.contains('/') && it != "corvid");
        let found = is_bare.then(|| programs::path(kind)).flatten();
        let named = programs::named_paths(kind).filter(|it| is_the_systems(it));
        found.into_iter().filter(|it| !self.is_bundled(it)).chain(named).collect()
    }

    /// The installed files that may be cut copies, unless they are as the authority's.
    pub fn copied_by_hand(&self, kind: &Kind) -> impl Iterator<Item = PathBuf> + use<> {
        self.installed_paths(kind).into_iter().filter(|path| !is_the_systems(path))
    }

    /// Whether it has neither a program on `PATH` nor an installed folder.
    fn is_all_hashed(&self, kind: &Kind) -> bool {
        kind.command.iter().flatten().next().is_some_and(|program| program.contains('/'))
            && kind.readable.iter().all(|it| Some(it) == self.bundle.as_ref())
            && !self.installed_paths(kind).iter().any(|it| it.is_dir())
    }

    pub fn needs_vouch(&self, kind: &Kind) -> bool {
        let is_any_signed = self.program || self.bundle.is_some();
        kind.command.is_some() && (!is_any_signed || !self.installed_paths(kind).is_empty())
    }
}

/// It serves every version of every kind.
pub(crate) fn is_the_systems(path: &Path) -> bool {
    ["/bin", "/usr/bin"].iter().any(|it| path.starts_with(it))
        && !path.components().any(|it| it == Component::ParentDir)
}

/// The hash of each file that nodes must be given by hand, as far as this machine has them.
pub fn samples(charter: &Charter) -> BTreeMap<PathBuf, String> {
    let kinds = charter.fleet.kinds.iter();
    let paths = kinds.flat_map(|(name, kind)| {
        let signed = Signed::of(charter, name);
        let found = signed.taken_as_found(kind).into_iter().filter(|it| it.is_file());
        signed.copied_by_hand(kind).chain(found.filter(|it| !is_whole_binary(it)))
    });
    let files = paths.filter(|path| path.is_absolute() && path.is_file());
    files.filter_map(|path| Some((path.clone(), hash(&path)?))).collect()
}

/// The device and inode of the fleet file's folder, which may be moved or reached by many paths.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Home(Option<(u64, u64)>);

impl Home {
    fn at(folder: &Path) -> Self {
        Self(folder.metadata().ok().map(|it| (it.dev(), it.ino())))
    }

    fn of(settings: &Settings) -> Self {
        settings.fleet.parent().map(Self::at).unwrap_or_default()
    }

    /// The name under which a file's hash is kept. Under a second name it would pass for a new file.
    fn name(self, path: &Path) -> &Path {
        let home = path.ancestors().find(|it| self.0.is_some() && Self::at(it) == self);
        home.and_then(|home| path.strip_prefix(home).ok()).unwrap_or(path)
    }
}

/// A kind has one at a time, because a program that is found on `PATH` is known by it alone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vouch {
    /// `None` if the node has had the kind, and cannot tell at which version.
    pub version: Option<String>,
    /// How many times it was given anew. It tells a return to a version from never having left.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    serial: Option<u64>,
    /// The hash of each file, as it was when a command first named it under this vouch.
    files: BTreeMap<PathBuf, String>,
    /// The paths that had no file then, or one that was being written. Nothing tells when a copy is
    /// whole, so what comes there takes another vouch.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    missing: BTreeSet<PathBuf>,
    /// Whether it was given on the node, for a version that the node has yet to start on.
    is_ahead: bool,
    /// The last of the authority's vouches for all nodes that was heard. Each counts once.
    heard: Option<Timestamp>,
    /// The hash in the charter, if it has one.
    signed: Option<String>,
    /// The hash of the program that was there when the charter called for another.
    pub displaced: Option<String>,
}

impl Vouch {
    fn of(version: &str) -> Self {
        Self { version: Some(version.to_owned()), ..Self::default() }
    }

    /// Tells it from any that was given before or after.
    fn word(&self) -> (Option<&String>, Option<u64>) {
        (self.version.as_ref(), self.serial)
    }

    /// Forgets the files, and keeps what it knows of the charter.
    fn give_anew(&mut self, version: &str) {
        let Self { serial, heard, signed, displaced, .. } = std::mem::take(self);
        let serial = Some(serial.unwrap_or(0) + 1);
        *self = Self { serial, heard, signed, displaced, ..Self::of(version) };
    }

    fn is_new(&self, name: &Path) -> bool {
        !self.files.contains_key(name) && !self.missing.contains(name)
    }

    fn bind_new_files(&mut self, paths: &[PathBuf], home: Home) {
        for path in paths {
            let name = home.name(path);
            if !self.is_new(name) {
                continue;
            }
            if path.is_file() && !programs::is_being_written(path) {
                self.files.extend(hash(path).map(|hash| (name.to_owned(), hash)));
            } else {
                self.missing.insert(name.to_owned());
            }
        }
    }
}

impl Vouches {
    pub fn of(&self, kind: &str) -> Option<&Vouch> {
        self.kinds.get(kind)
    }

    /// The hash that the kind's vouch has for this file.
    pub fn hash_of(&self, kind: &str, path: &Path) -> Option<&String> {
        self.of(kind)?.files.get(self.home.name(path))
    }

    /// A file of the kind that takes no vouch, and that nothing shows to be whole.
    pub(crate) fn doubtful_file(&self, signed: &Signed, kind: &Kind) -> Option<PathBuf> {
        signed.taken_as_found(kind).into_iter().find(|it| self.wholes.unknown_hash(it).is_some())
    }

    /// Whether the kind's vouch is still the one that is stored. It parses the file only if its bytes have changed.
    pub(crate) fn stands(&self, kind: &str, last: &Mutex<LastRead>) -> bool {
        let Ok(bytes) = fs::read(&self.file) else { return false };
        let mut last = last.lock();
        if last.0.as_ref().is_none_or(|it| it.0 != bytes) {
            last.0 = toml::from_slice(&bytes).ok().map(|stored| (bytes, stored));
        }
        let stored = last.0.as_ref().map(|it| &it.1);
        stored.is_some_and(|it| it.of(kind).map(Vouch::word) == self.of(kind).map(Vouch::word))
    }

    /// Brings the node's vouches up to date for a start on this charter.
    pub fn renew(settings: &Settings, charter: &Charter) -> Result<Self, SettingsError> {
        Self::change(settings, charter, |vouches| vouches.take_up_all(settings, charter))
    }

    /// For when they cannot be renewed: the stored ones that a renewal would leave as they are.
    pub(crate) fn unaffected_by(settings: &Settings, charter: &Charter) -> Self {
        let (file, notes) = (path(settings), old_notes(settings));
        let is_current = |it: &Self| notes.is_none() || notes == it.inherited_from;
        let stored = Self::stored_in(&file).filter(is_current).unwrap_or_default();
        let (home, wholes) = (Home::of(settings), Wholes::load(settings, charter));
        let mut vouches = Self { home, file, wholes, ..stored.clone() };
        vouches.take_up_all(settings, charter);
        vouches.kinds.retain(|name, vouch| stored.of(name) == Some(vouch));
        vouches
    }

    fn stored_in(file: &Path) -> Option<Self> {
        toml::from_slice(&fs::read(file).ok()?).ok()
    }

    fn take_up_all(&mut self, settings: &Settings, charter: &Charter) {
        let latest = read_latest(settings);
        // A rehearsal's fleet has no authority, and its programs are on the operator's own machine.
        let has_authority =
            charter.clauses.at.or(latest).is_some() || issued_path(&settings.fleet).exists();
        let is_trusting = std::mem::take(&mut self.are_inherited) || !has_authority;
        for (name, kind) in charter.fleet.kinds.iter().filter(|it| it.1.command.is_some()) {
            if programs::answers(kind) {
                self.take_up(charter, name, kind, latest, is_trusting);
            }
        }
    }

    /// `latest` is the time of the latest charter that the node has run on. Unless `has_word`, or
    /// somebody vouches now, a file that is seen for the first time must be as the authority's.
    fn take_up(
        &mut self,
        charter: &Charter,
        name: &str,
        kind: &Kind,
        latest: Option<Timestamp>,
        mut has_word: bool,
    ) {
        let parts = Signed::of(charter, name);
        let is_of_version = |vouch: &Vouch| vouch.version.as_ref() == Some(&kind.version);
        if kind.name(name) != name {
            // An earlier version of a bundle runs only for as long as its kind's vouch is for it.
            if let Some(vouch) = self.kinds.get_mut(kind.name(name)).filter(|it| is_of_version(it))
            {
                vouch.bind_new_files(&parts.installed_paths(kind), self.home);
            }
            return self.wholes.learn(charter, name, has_word);
        }
        let is_first = !self.was_lost && !self.kinds.contains_key(name);
        let vouch = self.kinds.entry(name.to_owned()).or_default();
        if is_first {
            *vouch = Vouch::of(&kind.version);
        }
        let signed = charter.clauses.programs.get(name);
        if signed.is_some() && !parts.needs_vouch(kind) {
            if !is_of_version(vouch) {
                vouch.give_anew(&kind.version);
                vouch.signed = None;
            }
        } else if let Some(term) = charter.clauses.installed.get(name)
            && term.version == kind.version
            && vouch.heard.replace(term.at) != Some(term.at)
            // A node that has lost its vouches may have heard this one, and changed programs since.
            && (vouch.version.is_some() || latest < Some(term.at))
        {
            has_word = true;
            if !vouch.is_ahead {
                vouch.give_anew(&kind.version);
            } else if !is_of_version(vouch) && !parts.is_all_hashed(kind) {
                // Either may be the later word, and no hash would show that the program was put back.
                vouch.give_anew(&kind.version);
                vouch.version = None;
            }
        }
        self.wholes.learn(charter, name, has_word);
        let copied = signed.zip(programs::path(kind));
        if vouch.signed.as_ref() != signed && !is_first {
            vouch.displaced = copied.as_ref().and_then(|(_, path)| hash(path));
        }
        vouch.signed = signed.cloned();
        if is_of_version(vouch) {
            has_word |= std::mem::take(&mut vouch.is_ahead);
            let mut unproven = Vec::from_iter(parts.copied_by_hand(kind));
            unproven.retain(|it| !has_word && vouch.is_new(self.home.name(it)) && it.is_file());
            // An unsigned fleet file may follow.
            vouch.files.extend(copied.map(|(it, path)| (self.home.name(&path).into(), it.clone())));
            vouch.bind_new_files(&parts.installed_paths(kind), self.home);
            vouch.bind_new_files(&parts.noted_files(kind), self.home);
            let is_whole = |path: &PathBuf| {
                let sample = charter.clauses.samples.get(path);
                sample.is_some() && sample == vouch.files.get(self.home.name(path))
            };
            if !unproven.iter().all(is_whole) {
                vouch.version = None;
            }
        }
    }

    /// Reads, changes and stores them, with the node and the operator's command taking turns.
    fn change(
        settings: &Settings,
        charter: &Charter,
        change: impl FnOnce(&mut Self),
    ) -> Result<Self, SettingsError> {
        let path = path(settings);
        let attempt = || {
            let folder = File::open(&settings.keys)?;
            folder.lock()?;
            let (mut vouches, stored) = match fs::read(&path) {
                Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                    (Self::inherit(settings, charter), None)
                }
                read => {
                    let stored: Option<Self> = toml::from_slice(&read?).ok();
                    let lost = || Self { was_lost: true, ..Self::default() };
                    (stored.clone().unwrap_or_else(lost), stored)
                }
            };
            // An upgrade may have backed out, and the earlier release have gone on since.
            let notes = old_notes(settings);
            if notes.is_some() && notes != vouches.inherited_from {
                vouches = Self { inherited_from: notes, ..Self::inherit(settings, charter) };
            }
            (vouches.home, vouches.file) = (Home::of(settings), path.clone());
            vouches.wholes = Wholes::load(settings, charter);
            change(&mut vouches);
            let Self { home, wholes, .. } = vouches.clone();
            let stored = stored.map(|it| Self { home, file: path.clone(), wholes, ..it });
            // The list comes first, or a crash would leave what passes for an upgrade.
            let mut files = Vec::new();
            if Wholes::stored(settings).as_ref() != Some(&vouches.wholes) {
                files.push((Wholes::path(settings), vouches.wholes.text()));
            }
            if stored.as_ref() != Some(&vouches) {
                files.push((path.clone(), toml::to_string(&vouches).map_err(io::Error::other)?));
            }
            for (path, text) in files {
                if let Err(error) = write_private(&path, &text) {
                    stored.map_or(Ok(()), |it| it.end_outdated(&vouches))?;
                    return Err(io::Error::other(error));
                }
                // The operator may be root, and the node not.
                let owner = folder.metadata()?.uid();
                if path.metadata()?.uid() != owner && rustix::process::geteuid().is_root() {
                    chown(&path, Some(owner), None)?;
                }
            }
            io::Result::Ok(vouches)
        };
        attempt().map_err(|cause| SettingsError::new(&path, cause))
    }

    /// Ends the stored vouches that the `next` replace, for when those cannot be stored. Or else the
    /// new program would pass for the old one, if the fleet file went back.
    ///
    /// It writes in place, which takes no room. A file that this spoils vouches for nothing.
    fn end_outdated(mut self, next: &Self) -> io::Result<()> {
        let mut has_changed = false;
        for (name, vouch) in &mut self.kinds {
            if vouch.version.as_ref().is_some_and(|it| it != ENDED)
                && next.of(name).map(Vouch::word) != Some(vouch.word())
            {
                (vouch.version, has_changed) = (Some(ENDED.into()), true);
            }
        }
        if !has_changed {
            return Ok(());
        }
        let text = toml::to_string(&self).map_err(io::Error::other)?;
        let file = File::options().write(true).open(&self.file)?;
        let length = file.write_all_at(text.as_bytes(), 0).map_or(0, |()| text.len());
        file.set_len(length as u64)?;
        file.sync_all()
    }

    /// For a node that has none: a new one, one that has lost them, or one of an earlier release.
    /// Only the programs that it is known to have run are vouched for.
    fn inherit(settings: &Settings, charter: &Charter) -> Self {
        let (held, mut kinds) = (held_path(settings), BTreeMap::new());
        let is_later = read_latest(settings).is_some_and(|at| Some(at) < charter.clauses.at);
        if let Ok(held) = Charter::read(&held) {
            kinds.extend(held.fleet.kinds.keys().map(|name| (name.clone(), Vouch::default())));
            for (name, note) in &held.notes.programs {
                // Its files are hashed only at a start on that version, which could come much later.
                let is_left =
                    charter.fleet.kinds.get(name).is_some_and(|it| it.version != note.version);
                let signed = held.clauses.programs.get(name).cloned();
                let vouch = Vouch { signed, ..Vouch::of(&note.version) };
                let is_known = !note.was_held_back() && !is_left;
                kinds.insert(name.clone(), if is_known { vouch } else { Vouch::default() });
            }
        } else if held.exists() || is_later {
            return Self { was_lost: true, ..Self::default() };
        } else if read_latest(settings).is_none()
            && let Ok(issued) = Charter::read(&issued_path(&settings.fleet))
        {
            let unsigned = |name: &&String| !issued.clauses.programs.contains_key(*name);
            for name in issued.fleet.kinds.keys().filter(unsigned) {
                kinds.insert(name.clone(), Vouch::of(&issued.fleet.kinds[name].version));
            }
        }
        kinds.extend(charter.outdated.keys().map(|name| (name.clone(), Vouch::default())));
        Self {
            kinds,
            are_inherited: held.exists() || read_latest(settings).is_some(),
            ..Self::default()
        }
    }
}

/// The hash of the held file, if release 0.4.0 has noted programs in it.
fn old_notes(settings: &Settings) -> Option<String> {
    let held = held_path(settings);
    Charter::read(&held).ok().filter(|it| !it.notes.programs.is_empty()).and_then(|_| hash(&held))
}

/// Beside the keys, which outlast a wiped store.
pub(crate) fn path(settings: &Settings) -> PathBuf {
    settings.keys.join("programs.toml")
}

/// Vouches that the program which is now on this machine is this version of the kind. Gives the
/// files whose bytes that covers.
pub fn vouch(
    settings: &Settings,
    name: &str,
    version: &str,
) -> Result<Vec<PathBuf>, SettingsError> {
    let refuse = |cause: String| SettingsError::new(&settings.fleet, cause);
    let charter = Charter::read(&settings.fleet).map_err(|error| refuse(error.cause))?;
    let kind = charter.fleet.kinds.get(name).filter(|kind| kind.command.is_some());
    let kind = kind.ok_or_else(|| refuse(format!("it has no kind {name} with a command")))?;
    let signed = Signed::of(&charter, name);
    let found = signed.taken_as_found(kind);
    let paths = [signed.installed_paths(kind), signed.noted_files(kind)].concat();
    if signed.program && paths.is_empty() && found.is_empty() {
        return Err(refuse(format!("it has the hash of {name}'s program, so copy that one here")));
    }
    let files = Vec::from_iter(paths.iter().filter(|path| path.is_file()).cloned());
    if let Some(path) = files.iter().chain(&found).find(|it| programs::is_being_written(it)) {
        return Err(SettingsError::new(path, "it is still being written; let the copy end first"));
    }
    // Hashed before the node is made to wait.
    let mut bound = Vouch::default();
    bound.bind_new_files(&paths, Home::of(settings));
    Vouches::change(settings, &charter, |vouches| {
        vouches.wholes.learn(&charter, name, true);
        let vouch = vouches.kinds.entry(name.to_owned()).or_default();
        vouch.give_anew(version);
        (vouch.files, vouch.missing) = (bound.files, bound.missing);
        let is_past =
            charter.clauses.earlier.iter().any(|it| it.kind == name && it.version == version);
        vouch.is_ahead = kind.version != version && !is_past;
        vouch.heard = charter.clauses.installed.get(name).map(|term| term.at);
    })?;
    Ok(files)
}
