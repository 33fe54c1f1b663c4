//! Opening a node's store, if it is the node's own, with all that its [side stores](crate::mount) hold.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::mpsc;

use corvid_core::ids::StartId;
use corvid_core::io::Write;
use corvid_core::migrate::{joined, migrate, stored_charters};
use corvid_core::record::Record;
use corvid_core::vault::{PackSet, Vault};
use corvid_formats::Source;
use corvid_store::{Damage, Opened, Options, may_exist, open_thoroughly};

use crate::charter::Charter;
use crate::error::Error;
use crate::handle::Input;
use crate::leftover::{Leftover, Rest};
use crate::mount::{Mount, remove_scratch};
use crate::setup::Setup;

type Opener = fn(&Path, Options) -> corvid_store::Result<Opened>;

/// Opens the folder that the mount has chosen.
pub fn open(
    setup: &Setup,
    mount: &mut Mount,
    engine: &mpsc::Sender<Input>,
) -> Result<(Opened, Option<Leftover>), Error> {
    let data = &setup.settings.data;
    let usual = corvid_store::open;
    let side = if mount.is_data(data) { None } else { open_side(setup, data, engine, usual)? };
    let mut opened = side.map_or_else(|| open_own(setup, data, engine, usual), Ok)?;
    mount.enter()?;
    if !mount.is_data(data) || !mount.has_more_in_reach() {
        return Ok((opened, None));
    }
    let leftover = take_in_all(setup, &mut opened, mount);
    // The node starts from what the disk holds now. The first opening has repaired all other damage.
    let mut damage = std::mem::take(&mut opened.damage);
    drop(opened);
    mount.enter()?;
    let mut opened = open_own(setup, data, engine, usual)?;
    mount.enter()?;
    damage.retain(|it| !matches!(it, Damage::Missing(_)));
    opened.damage.extend(damage);
    Ok((opened, leftover))
}

/// Each side store that comes free serves as the way in for a covered one.
fn take_in_all(setup: &Setup, own: &mut Opened, mount: &mut Mount) -> Option<Leftover> {
    let mut leftover = None;
    for side in mount.sides() {
        if !may_exist(&side) {
            mount.uncover(&side);
        }
        if !may_exist(&side) {
            continue;
        }
        let (outcome, spare) = (take_in(setup, own, &side), side.display());
        match outcome {
            Ok(None) => tracing::warn!(%spare, "took in what the spare store held"),
            Ok(Some(rest)) => {
                tracing::error!(%spare, "some of the spare store is left for later, for lack of room");
                leftover = Some(Leftover::NoRoom(rest));
            }
            Err(error) => {
                tracing::error!(%spare, %error, "some of the spare store is left for later")
            }
        }
    }
    leftover.or_else(|| mount.has_more_in_reach().then(|| Leftover::Failed(mount.next_pause())))
}

/// It may be cut short and done again.
fn take_in(setup: &Setup, own: &mut Opened, side: &Path) -> Result<Option<Rest>, Error> {
    let Some(mut other) = open_side(setup, side, &mpsc::channel().0, open_thoroughly)? else {
        return Ok(None);
    };
    own.damage.append(&mut other.damage);
    let start = StartId { node: setup.me, nonce: rand::random() };
    let records = migrate(other.committer.all_records()?, start, &setup.fleet).records;
    // An earlier side store has brought records too.
    let joined = joined(&own.records, own.store.book(), &records);
    own.records.extend(joined.iter().cloned());
    own.store.apply(joined.into_iter().map(Write::Put).collect());
    let committed = own.committer.commit();
    let are_facts_in = committed.is_ok();
    match committed.and_then(|_| own.take_packs(&mut other, &records, setup.me)) {
        Err(corvid_store::Error::Full(_)) => {
            let left = other.committer.all_records()?.into_iter().filter_map(|it| match it {
                Record::Pack(manifest) => Some((manifest.id, manifest.size())),
                Record::OpenItem { pack, offset, item, .. } => {
                    Some((pack, offset + item.blob.size))
                }
                _ => None,
            });
            // The last item of an open pack tells its size.
            let mut left = BTreeMap::from_iter(BTreeSet::from_iter(left));
            let mut own = PackSet::default();
            own.extend(left.keys().copied().filter(|it| it.start.node == setup.me));
            left.retain(|&pack, _| own.is_empty() || own.contains(pack));
            let least_bytes = left.into_values().min().unwrap_or(0);
            return Ok(Some(Rest { side: side.into(), own, least_bytes, are_facts_in }));
        }
        outcome => outcome?,
    }
    drop(other);
    remove_scratch(side);
    corvid_store::discard(side)?;
    Ok(None)
}

/// A store is brought from beneath a mount by its node's name alone. If it is another's, it is set aside.
fn open_side(
    setup: &Setup,
    side: &Path,
    engine: &mpsc::Sender<Input>,
    opener: Opener,
) -> Result<Option<Opened>, Error> {
    match open_own(setup, side, engine, opener) {
        Err(Error::OtherFleet(_) | Error::Moved { .. }) => {
            let to = corvid_store::set_aside(side)?;
            tracing::error!(to = %to.display(), "set aside another fleet's store");
            Ok(None)
        }
        opened => opened.map(Some),
    }
}

fn open_own(
    setup: &Setup,
    folder: &Path,
    engine: &mpsc::Sender<Input>,
    opener: Opener,
) -> Result<Opened, Error> {
    let engine = engine.clone();
    let options = Options {
        owner: setup.store_owner(),
        reserve_bytes: setup.reserve_bytes(),
        log_bytes: setup.log_bytes(),
        on_rot: Box::new(move |pack| drop(engine.send(Input::Rotten(pack)))),
    };
    let opened = opener(folder, options)?;
    keep_fleet(setup, folder, &opened)?;
    keep_number(setup, &opened)?;
    Ok(opened)
}

/// Two fleets can share all their names, and the other's results and orders would spread through this one.
fn keep_fleet(setup: &Setup, folder: &Path, opened: &Opened) -> Result<(), Error> {
    let credentials = &setup.links.credentials;
    let own = credentials.authority_fingerprint();
    let noted = opened.records.iter().find_map(|record| match record {
        Record::Authority(noted) => Some(noted),
        _ => None,
    });
    // Before disk format 1.8, only signed fleet files told.
    let parse =
        |bytes: Vec<u8>| Charter::parse(&Source::from_bytes(&setup.settings.fleet, &bytes)?);
    let mut charters = stored_charters(&opened.records).flat_map(parse).peekable();
    match noted {
        Some(noted) if *noted == own => {}
        None if charters.peek().is_none() || charters.any(|it| it.verifies(credentials)) => {
            opened.store.apply(vec![Write::Put(Record::Authority(own))]);
        }
        _ => return Err(Error::OtherFleet(folder.into())),
    }
    Ok(())
}

/// Tokens name nodes by number, so a node that moved would take another's copies for its own.
fn keep_number(setup: &Setup, opened: &Opened) -> Result<(), Error> {
    let number = |record: &Record| if let Record::Number(was) = *record { Some(was) } else { None };
    match opened.records.iter().find_map(number) {
        None => opened.store.apply(vec![Write::Put(Record::Number(setup.me))]),
        Some(was) if was == setup.me => {}
        Some(was) => {
            let [now, was] = [setup.me, was].map(|node| node.index() + 1);
            return Err(Error::Moved { name: setup.settings.name.clone(), now, was });
        }
    }
    Ok(())
}
