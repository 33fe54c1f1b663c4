//! A charter: a fleet file that the fleet's authority has signed.
//!
//! What it adds stands in comments. So it is still a fleet file, it is replaced in one move, and
//! a copy that is made by hand is as good as one that came over a link.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use corvid_core::fleet::Fleet;
use corvid_formats::{Source, parse_fleet, parse_kind};
use corvid_link::{Authority, Credentials, KeyError};
use corvid_mail::PublicKey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::bundles::Depot;
use crate::places::{self, Places};
use crate::settings::Timestamp;

/// Starts each line of the [`Clauses`].
const CLAUSE: &str = "#signed ";
/// The first line, by which a copy that has lost its end is told from an unsigned file. As a line of
/// the [`Clauses`] it is a comment.
const HEAD: &str =
    "#signed # A signed fleet file, which is not whole without its #signature line.\n";
/// Covers every line but its own, and those below.
const SIGNATURE: &str = "#signature ";
/// Those of an Ed25519 signature, in hex.
const SIGNATURE_DIGITS: usize = 128;
/// Starts each line of [`Charter::outdated`].
const OUTDATED: &str = "#outdated ";
/// Starts each line of [`Charter::notes`].
const NOTED: &str = "#noted ";

/// What the authority says beyond the fleet file's own keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Clauses {
    /// Later than that of every charter signed before it from the same folder.
    pub at: Option<Timestamp>,
    pub founders: Option<usize>,
    /// As in `revoked.txt`.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked: BTreeSet<String>,
    /// The `host:port` of each node that is no founder.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub addresses: BTreeMap<String, String>,
    /// The BLAKE3 hash of each kind's program, where the authority had it at hand.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub programs: BTreeMap<String, String>,
    /// The hash of each installed file that the authority had under the same path. Such a copy is whole.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub samples: BTreeMap<PathBuf, String>,
    /// The kinds without a hash for which the authority vouches that all nodes have the program.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub installed: BTreeMap<String, Installed>,
    pub places: Option<Places>,
    /// The key to which each node's letters are encrypted.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub keys: BTreeMap<String, PublicKey>,
    /// The hash of each bundle's recipe, by its kind or by the [key](Earlier::key) of its version.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub bundles: BTreeMap<String, String>,
    /// The latest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<Earlier>,
}

/// A version of a kind that open tasks may still name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Earlier {
    pub kind: String,
    pub version: String,
    /// The kind's table, as TOML, a line at a time. A string of several lines would lose its blank ones.
    pub keys: Vec<String>,
}

impl Earlier {
    /// Its name among the fleet's kinds.
    pub fn key(&self) -> String {
        format!("{}@{}", self.kind, self.version)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Installed {
    pub version: String,
    /// Tells this vouch from another for the same version.
    pub at: Timestamp,
}

/// What a node keeps from its earlier fleet files. It is not signed and does not travel.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Notes {
    /// Stands in for [`Clauses::founders`] in an unsigned file.
    pub founders: Option<usize>,
    /// The same for [`Clauses::places`].
    pub places: Option<Places>,
    /// By kind. Only 0.4.0 wrote these.
    #[serde(skip_serializing)]
    pub programs: BTreeMap<String, Seen>,
}

/// A kind's program, as 0.4.0 last saw it.
#[derive(Clone, Debug, Deserialize)]
pub struct Seen {
    pub version: String,
    /// When each file was last written.
    times: BTreeMap<String, i64>,
    /// The sums of those times that it took for another version's.
    old: BTreeSet<i64>,
}

impl Seen {
    pub fn was_held_back(&self) -> bool {
        self.old.contains(&self.times.values().copied().fold(0, i64::wrapping_add))
    }
}

/// Any fleet file reads as one, but only one that [verifies](Self::verifies) may travel.
#[derive(Clone, Debug)]
pub struct Charter {
    pub fleet: Fleet,
    pub clauses: Clauses,
    /// A note that 0.3.0 left, which is not signed and does not travel: the kinds whose program it
    /// took for an old one when this charter came, each with that program's stamp.
    pub outdated: BTreeMap<String, i64>,
    pub notes: Notes,
    pub(crate) depot: Depot,
    signed: String,
    signature: String,
}

impl Charter {
    pub fn parse(source: &Source) -> Result<Self, corvid_formats::Error> {
        // Inside a string of several lines, an unsigned line would be no comment.
        let signed = without(source.text(), &[SIGNATURE, OUTDATED, NOTED]);
        let mut fleet = parse_fleet(&Source::new(source.path(), &signed))?;
        let clauses: Clauses = read_marked(source, CLAUSE)?;
        let notes: Notes = read_marked(source, NOTED)?;
        fleet.founders = clauses.founders.or(notes.founders).unwrap_or(fleet.founders);
        places::apply(notes.places.as_ref().or(clauses.places.as_ref()), &mut fleet);
        for earlier in &clauses.earlier {
            let kind = parse_kind(&Source::new(source.path(), &earlier.keys.join("\n")), &fleet)?;
            fleet.kinds.insert(earlier.key(), kind);
        }
        let depot = Depot::beside(source.path());
        for (name, kind) in &mut fleet.kinds {
            if let Some(bundle) = clauses.bundles.get(name) {
                depot.resolve(kind, bundle);
            }
        }
        Ok(Self {
            fleet,
            clauses,
            outdated: read_marked(source, OUTDATED)?,
            notes,
            depot,
            signed,
            signature: marked(source.text(), SIGNATURE).trim().into(),
        })
    }

    pub fn read(path: &Path) -> Result<Self, corvid_formats::Error> {
        Self::parse(&Source::read(path)?)
    }

    /// The text of a charter, from that of a fleet file or of an earlier charter.
    pub fn sign(text: &str, clauses: &Clauses, authority: &Authority) -> Result<String, KeyError> {
        let body = without(text, &[CLAUSE, SIGNATURE, OUTDATED, NOTED]);
        let signed = format!("{HEAD}{body}{}", mark(CLAUSE, clauses));
        Ok(format!("{signed}{SIGNATURE}{}\n", authority.sign(&signed)?))
    }

    /// Whether the text begins as a charter, and ends before its signature does.
    pub fn is_cut(text: &str) -> bool {
        let is_whole = |rest: &str| rest.ends_with('\n') || rest.len() >= SIGNATURE_DIGITS;
        let is_signature = |line: &str| line.strip_prefix(SIGNATURE).is_some_and(is_whole);
        text.starts_with(HEAD.trim_end()) && !text.split_inclusive('\n').any(is_signature)
    }

    pub fn verifies(&self, credentials: &Credentials) -> bool {
        credentials.authority_signed(&self.signed, &self.signature)
    }

    /// As the authority wrote it.
    pub fn text(&self) -> String {
        format!("{}{SIGNATURE}{}\n", self.signed, self.signature)
    }

    /// As a node keeps it.
    pub fn local_text(&self) -> String {
        self.text() + &mark(NOTED, &self.notes)
    }

    /// Of two charters, the greater holds. Nodes are only ever added, so this is the order in which
    /// one folder signed them. Between two copies of that folder, it never drops a node.
    pub fn rank(&self) -> (usize, Option<Timestamp>) {
        (self.fleet.nodes.len(), self.clauses.at)
    }

    /// Refuses roles that would give `fleet` other first witnesses. A plan's id covers them, so
    /// nodes with either file would make two plans of one.
    pub fn check_roles_of(&self, fleet: &Fleet) -> Result<(), String> {
        let first = Fleet { founders: self.fleet.founders, ..fleet.clone() }.first_witnesses();
        let out = self.fleet.first_witnesses().into_iter().find(|node| !first.contains(node));
        out.map_or(Ok(()), |out| {
            let name = &self.fleet.node(out).name;
            Err(format!(
                "these roles would take {name} from the fleet's first witnesses; keep the roles"
            ))
        })
    }

    /// Why this cannot take the place of `old`, whose node numbers are in every store.
    pub fn conflict_with(&self, old: &Fleet) -> Option<String> {
        if self.fleet.name != old.name {
            return Some(format!("it calls the fleet {}, not {}", self.fleet.name, old.name));
        }
        if let Some(cause) = places::conflict(old, &self.fleet) {
            return Some(cause);
        }
        let mut pairs = (1..).zip(old.nodes.iter().zip(&self.fleet.nodes));
        let (number, (old, new)) = pairs.find(|(_, (old, new))| {
            old.name != new.name && !self.clauses.revoked.contains(&new.name)
        })?;
        Some(format!("its node number {number} is {}, not {}", new.name, old.name))
    }
}

fn marked(text: &str, mark: &str) -> String {
    text.lines().filter_map(|line| line.strip_prefix(mark)).flat_map(|line| [line, "\n"]).collect()
}

fn without(text: &str, marks: &[&str]) -> String {
    let kept = text.lines().filter(|line| !marks.iter().any(|mark| line.starts_with(mark)));
    // Editors and transfers add and drop blank lines at the end.
    kept.collect::<Vec<_>>().join("\n").trim_end().to_owned() + "\n"
}

fn mark(mark: &str, value: &impl Serialize) -> String {
    let text = toml::to_string(value).expect("terms and notes are tables of plain values");
    text.lines().filter(|line| !line.is_empty()).flat_map(|line| [mark, line, "\n"]).collect()
}

fn read_marked<T: DeserializeOwned>(
    source: &Source,
    mark: &str,
) -> Result<T, corvid_formats::Error> {
    toml::from_str(&marked(source.text(), mark)).map_err(|error| corvid_formats::Error {
        file: source.path().display().to_string(),
        line: None,
        cause: format!("the lines that start with {mark:?} are damaged: {}", error.message()),
    })
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn fleet_text(names: &[&str], kinds: &str) -> String {
        let block =
            |name| format!("[[node]]\nname='{name}'\nrole='rover'\nstorage='1 GB'\nslots=1\n");
        format!("name='f'\nmax_drift_ppm=1\n{}{kinds}", names.iter().map(block).collect::<String>())
    }

    fn parse(text: &str) -> Charter {
        Charter::parse(&Source::new("fleet.toml", text)).unwrap()
    }

    #[test]
    fn only_the_authoritys_own_text_verifies() {
        let [authority, other] = [(); 2].map(|()| Authority::generate().unwrap());
        let credentials = authority.issue("a").unwrap();
        let plain = fleet_text(&["a"], "[kind.k]\ncommand=['sort']");
        let clauses = Clauses { founders: Some(1), ..Clauses::default() };
        let signed = Charter::sign(&plain, &clauses, &authority).unwrap();
        let noted = format!("{signed}{OUTDATED}k = -7\n{NOTED}founders = 1\n");
        assert_eq!((parse(&noted).outdated["k"], parse(&noted).text()), (-7, signed.clone()));
        assert_eq!(Charter::sign(&noted, &clauses, &authority).unwrap(), signed);
        for good in [
            &signed,
            &noted,
            &format!("{signed}\n \n"),
            &format!("\u{feff}{}", signed.replace('\n', "\r\n")),
        ] {
            assert!(parse(good).verifies(&credentials), "{good}");
        }
        for bad in [
            Charter::sign(&plain, &clauses, &other).unwrap(),
            signed.replace("sort", "cat"),
            signed.replace("founders = 1", "founders = 2"),
            format!("{signed}[kind.more]\ncommand=['cat']"),
            plain,
        ] {
            assert!(!parse(&bad).verifies(&credentials), "{bad}");
        }
    }

    #[test]
    fn an_unsigned_line_is_no_part_of_a_command() {
        let plain = fleet_text(&["a"], "[kind.k]\ncommand=['sh', '-c', '''sort\n''']\n");
        let noted = plain.replace("sort\n", "sort\n#outdated k = 1\n");
        let command = |text| parse(text).fleet.kinds["k"].command.clone();
        assert_eq!(command(&noted), command(&plain));
    }

    #[test]
    fn a_team_comes_only_by_a_handover_and_never_goes() {
        let plain = parse(&fleet_text(&["a", "b"], ""));
        let mut teamed = parse(&fleet_text(&["a", "b"], "team='t'"));
        let conflict = Some("it gives b another basin or team".to_owned());
        assert_eq!(teamed.conflict_with(&plain.fleet), conflict);
        teamed.fleet.escrow.since = corvid_core::fleet::Since::Handover;
        assert_eq!(teamed.conflict_with(&plain.fleet), None);
        assert_eq!(plain.conflict_with(&teamed.fleet), conflict);
    }

    #[test]
    fn a_number_changes_its_name_only_to_be_retired() {
        let old = parse(&fleet_text(&["a", "b"], "")).fleet;
        assert_eq!(parse(&fleet_text(&["a", "b", "c"], "")).conflict_with(&old), None);
        let mut rival = parse(&fleet_text(&["a", "c", "b"], ""));
        assert_eq!(rival.conflict_with(&old).unwrap(), "its node number 2 is c, not b");
        rival.clauses.revoked.insert("c".into());
        assert_eq!(rival.conflict_with(&old), None);
    }
}
