//! Opening a node's store, if it is the node's own, with all that a [spare one](crate::mount) holds.

use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use corvid_core::ids::StartId;
use corvid_core::io::Write;
use corvid_core::migrate::{joined, migrate, stored_charters};
use corvid_core::record::Record;
use corvid_core::vault::Vault;
use corvid_formats::Source;
use corvid_store::{Damage, Opened};

use crate::charter::Charter;
use crate::error::Error;
use crate::handle::{Handle, Input};
use crate::mount::{Mount, remove_scratch};
use crate::setup::Setup;

/// How often a node looks for room for the rest of a spare store.
const RETRY: Duration = Duration::from_secs(3600);

/// Why some of the spare store is left.
#[derive(Clone, Copy)]
pub enum Leftover {
    NoRoom,
    /// The cause may have passed after this long.
    Failed(Duration),
}

pub fn open(
    setup: &Setup,
    mount: &mut Mount,
    engine: &mpsc::Sender<Input>,
) -> Result<(Opened, Option<Leftover>), Error> {
    let (data, spare) = (&setup.settings.data, &mount.spare().to_owned());
    let own_spare = if spare == data { open_spare(setup, spare, engine)? } else { None };
    let mut opened = own_spare.map_or_else(|| open_own(setup, data, engine), Ok)?;
    mount.enter(data)?;
    if spare == data || !spare.exists() {
        return Ok((opened, None));
    }
    let (outcome, spare) = (take_in(setup, &mut opened, spare), spare.display());
    match &outcome {
        Ok(()) => tracing::warn!(%spare, "took in what the spare store held"),
        Err(error) => tracing::error!(%spare, %error, "some of the spare store is left for later"),
    }
    // The node starts from what the disk holds now. The first opening has repaired all other damage.
    let mut damage = std::mem::take(&mut opened.damage);
    drop(opened);
    mount.enter(data)?;
    let mut opened = open_own(setup, data, engine)?;
    mount.enter(data)?;
    damage.retain(|it| !matches!(it, Damage::Missing(_)));
    opened.damage.extend(damage);
    let leftover = outcome.err().map(|error| match error {
        Error::Store(corvid_store::Error::Full(_)) => Leftover::NoRoom,
        _ => Leftover::Failed(mount.next_pause()),
    });
    Ok((opened, leftover))
}

/// Ends once a new start could take in more.
pub async fn await_retry(handle: &Handle, leftover: Leftover) {
    if let Leftover::Failed(pause) = leftover {
        return tokio::time::sleep(pause).await;
    }
    let room = || handle.store().room().unwrap_or(0);
    let at_first = room();
    while room() <= at_first {
        tokio::time::sleep(RETRY.div_f64(handle.settings().time_scale())).await;
    }
}

/// It may be cut short and done again.
fn take_in(setup: &Setup, own: &mut Opened, spare: &Path) -> Result<(), Error> {
    let Some(mut other) = open_spare(setup, spare, &mpsc::channel().0)? else { return Ok(()) };
    let start = StartId { node: setup.me, nonce: rand::random() };
    let records = migrate(other.committer.all_records()?, start, &setup.fleet).records;
    let joined = joined(&own.records, own.store.book(), &records);
    own.store.apply(joined.into_iter().map(Write::Put).collect());
    own.committer.commit()?;
    own.take_packs(&mut other, &records)?;
    drop(other);
    remove_scratch(spare);
    Ok(corvid_store::discard(spare)?)
}

/// A store is brought from beneath a mount by its node's name alone. If it is another's, it is set aside.
fn open_spare(
    setup: &Setup,
    spare: &Path,
    engine: &mpsc::Sender<Input>,
) -> Result<Option<Opened>, Error> {
    match open_own(setup, spare, engine) {
        Err(Error::OtherFleet(_) | Error::Moved { .. }) => {
            let to = corvid_store::set_aside(spare)?;
            tracing::error!(to = %to.display(), "set aside another fleet's store");
            Ok(None)
        }
        opened => opened.map(Some),
    }
}

fn open_own(setup: &Setup, folder: &Path, engine: &mpsc::Sender<Input>) -> Result<Opened, Error> {
    let engine = engine.clone();
    let options = corvid_store::Options {
        owner: setup.store_owner(),
        reserve_bytes: setup.reserve_bytes(),
        log_bytes: setup.log_bytes(),
        on_rot: Box::new(move |pack| drop(engine.send(Input::Rotten(pack)))),
    };
    let opened = corvid_store::open(folder, options)?;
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
