//! The [bundles](corvid_daemon::bundles) of a fleet file, and the earlier versions that stay beside them.

use std::collections::BTreeMap;
use std::path::Path;

use corvid_core::fleet::Fleet;
use corvid_daemon::bundles::{Cut, Depot};
use corvid_daemon::charter::{Charter, Clauses, Earlier};
use corvid_daemon::real_path;
use corvid_formats::{Source, bundled_folders};

use crate::{AUTHORITY, Error, FLEET, link_or_copy, refusal};

/// The authority cannot tell which versions open tasks name, so it signs this many of each kind.
const EARLIER_VERSIONS: usize = 8;

#[derive(Default)]
pub struct Bundles {
    /// By kind.
    cuts: BTreeMap<String, Cut>,
    /// All that are signed.
    signed: Vec<String>,
}

impl Bundles {
    pub fn cut(
        source: &Source,
        fleet: &Fleet,
        dir: &Path,
        old: Option<&Charter>,
    ) -> Result<Self, Error> {
        let (mut cuts, mut firsts) = (BTreeMap::<String, Cut>::new(), BTreeMap::new());
        for (kind, folders) in bundled_folders(source)? {
            let mut sources = folders.iter().map(|it| source.path().with_file_name(it));
            if let Some(folder) = sources.find(|it| would_hold_keys(it, dir)) {
                let (folder, dir) = (folder.display(), dir.display());
                let cause = format!(
                    "the bundle of kind {kind} would send the keys in {dir} to every node; keep that apart from {folder}"
                );
                return Err(refusal(source.path(), cause));
            }
            // Nodes could not run a version that they have until its new parts had come.
            let last = old.and_then(|old| {
                let version = old.fleet.kinds.get(&kind).map(|it| &it.version);
                Some((
                    &**old.clauses.bundles.get(&kind)?,
                    version == Some(&fleet.kinds[&kind].version),
                ))
            });
            let (depot, wanted) =
                (Depot::beside(&dir.join(FLEET)), (&fleet.kinds[&kind], &*folders));
            // Kinds often share their libraries, which take long to compile and cut.
            let python = corvid_daemon::bundles::compiler(wanted.0);
            let first =
                firsts.entry((folders.clone(), last, python)).or_insert_with(|| kind.clone());
            if let Some(Cut { bundle, content, uncompiled, .. }) = cuts.get(first) {
                let (bundle, content, uncompiled) = (bundle.clone(), *content, uncompiled.clone());
                cuts.insert(kind, Cut { bundle, content, uncompiled, new_parts: Vec::new() });
                continue;
            }
            let cut = tempfile::tempdir()
                .and_then(|it| depot.cut(source.path(), wanted, last, it.path()));
            let flaw =
                |cause| refusal(source.path(), format!("the bundle of kind {kind}: {cause}"));
            cuts.insert(kind.clone(), cut.map_err(flaw)?);
        }
        Ok(Self { cuts, signed: Vec::new() })
    }

    /// By kind, a hash that changes only with what the folders hold.
    pub fn contents(&self) -> impl Iterator<Item = (String, String)> {
        self.cuts.iter().map(|(kind, cut)| (kind.clone(), cut.content.to_string()))
    }

    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.cuts.iter().filter_map(|(kind, cut)| {
            let cause = cut.uncompiled.as_ref()?;
            Some(format!("kind {kind}: its bundle is not compiled, which slows each run: {cause}"))
        })
    }

    pub fn add_to(&mut self, clauses: &mut Clauses, fleet: &Fleet, old: Option<&Charter>) {
        clauses.bundles =
            self.cuts.iter().map(|(kind, cut)| (kind.clone(), cut.bundle.clone())).collect();
        for (earlier, bundle) in old.into_iter().flat_map(versions_in) {
            let kept = clauses.earlier.iter().filter(|it| it.kind == earlier.kind).count();
            let is_past =
                fleet.kinds.get(&earlier.kind).is_some_and(|it| it.version != earlier.version);
            if is_past && kept < EARLIER_VERSIONS {
                clauses.bundles.insert(earlier.key(), bundle);
                clauses.earlier.push(earlier);
            }
        }
        self.signed = clauses.bundles.values().cloned().collect();
    }

    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let mut parts = self.cuts.values().flat_map(|cut| &cut.new_parts);
        let depot = Depot::beside(&dir.join(FLEET));
        parts.try_for_each(|part| depot.write(part)).map_err(|cause| refusal(dir, cause))
    }

    pub fn copy_to(&self, dir: &Path, node: &Path) -> Result<(), Error> {
        let [own, theirs] = [dir, node].map(|folder| Depot::beside(&folder.join(FLEET)));
        for part in self.signed.iter().flat_map(|bundle| own.parts_of(bundle)) {
            if own.part(&part).exists() && !theirs.part(&part).exists() {
                link_or_copy(&own.part(&part), &theirs.part(&part))?;
            }
        }
        Ok(())
    }
}

/// The fleet's `dir` need not exist yet.
fn would_hold_keys(folder: &Path, dir: &Path) -> bool {
    let [folder, dir] =
        [folder, dir].map(|it| real_path(&std::path::absolute(it).unwrap_or_default()));
    dir.starts_with(&folder)
        || [AUTHORITY, "nodes"].iter().any(|it| folder.starts_with(dir.join(it)))
}

/// Every version that it has a bundle for and that nodes would run, the latest first.
fn versions_in(charter: &Charter) -> Vec<(Earlier, String)> {
    let file: toml::Table = toml::from_str(&charter.text()).unwrap_or_default();
    let Clauses { bundles, earlier, .. } = &charter.clauses;
    let runs = |key: &str| charter.fleet.kinds.get(key).is_none_or(|it| it.misplaced().is_none());
    let earlier = earlier.iter().filter(|it| runs(&it.key()));
    let present = bundles.iter().filter(|it| runs(it.0)).filter_map(|(kind, bundle)| {
        let keys = file
            .get("kind")?
            .get(kind)?
            .as_table()?
            .to_string()
            .lines()
            .map(String::from)
            .collect();
        let version = charter.fleet.kinds.get(kind)?.version.clone();
        Some((Earlier { kind: kind.clone(), version, keys }, bundle.clone()))
    });
    present
        .chain(earlier.filter_map(|it| Some((it.clone(), bundles.get(&it.key())?.clone()))))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_that_no_node_runs_is_not_kept() {
        for (value, kept) in [("{output}", 0), ("plain", 1)] {
            let text = format!(
                "name='f'\nmax_drift_ppm=200\nnode=[{{name='a',role='rover',storage='1 GB',slots=1}}]
                kind.k={{version='1',command=['sh'],environment={{OUT='{value}'}}}}"
            );
            let mut charter = Charter::parse(&Source::new(Path::new(FLEET), &text)).unwrap();
            charter.clauses.bundles.insert("k".into(), "hash".into());
            assert_eq!(versions_in(&charter).len(), kept, "{value}");

            let earlier = Earlier { kind: "k".into(), version: "0".into(), keys: Vec::new() };
            charter.fleet.kinds.insert(earlier.key(), charter.fleet.kinds["k"].clone());
            charter.clauses.bundles.insert(earlier.key(), "hash".into());
            charter.clauses.earlier.push(earlier);
            assert_eq!(versions_in(&charter).len(), 2 * kept, "{value}");
        }
    }
}
