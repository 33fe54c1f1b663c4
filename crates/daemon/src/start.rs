//! One start of a node: from opening its store until it is told to stop, or a commit fails.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use corvid_core::Node;
use corvid_core::ids::StartId;
use corvid_core::io::{Boot, Event};
use corvid_core::pack::SharedManifest;
use corvid_core::policy::Policy;
use corvid_core::record::Record;
use corvid_link::Links;
use corvid_runner::Runner;
use corvid_store::{Committer, Damage, Opened, Usage};
use tokio::runtime::Runtime;
use tokio::sync::broadcast;

use crate::clock::{self, Clock};
use crate::counters::Counters;
use crate::engine::Engine;
use crate::error::Error;
use crate::event_log::{self, EventLog};
use crate::handle::{Handle, Input, Places, Shared};
use crate::holding::Holding;
use crate::jobs::Jobs;
use crate::leftover::Turns;
use crate::mail::{Office, Register, open_spool};
use crate::mount::Mount;
use crate::process::Signals;
use crate::settings::{Settings, SettingsError, replace_file};
use crate::setup::Setup;
use crate::succession::{self, Succession};
use crate::syncing::Syncing;
use crate::writer::Writer;
use crate::{allocator, opening, panics, retirement, revocations, scrub, session, syncing};

const DEFAULT_THREADS: usize = 2;
/// Threads for large reads and writes. They exist only while there is such work, and are few
/// because the allocator keeps memory for each.
const DISK_THREADS: usize = 4;
/// How many batches of notices a client may fall behind by.
const NOTICE_BACKLOG: usize = 256;

/// Returns `Ok` once all that it had taken on is durable: with the setup for the next start, or
/// with `None` if it was told to stop.
pub fn run(
    setup: &mut Setup,
    policy: Box<dyn Policy>,
    api: &TcpListener,
    signals: &mut Signals,
    mount: &mut Mount,
    turns: &mut Turns,
) -> Result<Option<Setup>, Error> {
    let (to_engine, inputs) = mpsc::channel();
    setup.settings.data = mount.choose()?;
    let (opened, leftover) = opening::open(setup, mount, &to_engine)?;
    let (handle, committer, records) = share(setup, opened, to_engine)?;
    sync_keys_and_settings(&setup.settings);
    // Only with the store's lock, or a second process would send the clients astray.
    if let Some(path) = &setup.settings.api.address_file {
        let address = format!("{}\n", api.local_addr()?);
        publish_address(path, &address)?;
    }
    succession::remember(setup);
    let runner = Runner::new(setup.runner())?;
    let spool = open_spool(setup, &handle);
    let (store, usage) = (handle.store().clone(), committer.usage()?);
    let mut node = panics::on_store(&store, || start_node(setup, &handle, policy, records, usage))?;
    node.note_store_trouble(mount.trouble(leftover.as_ref()));

    let runtime = runtime(setup)?;
    let mut config = setup.links.clone();
    config.roster.revoked.extend(retirement::names(&handle, &node));
    config.roster.revoked.extend(revocations::at_start(setup, &node));
    let links = runtime.block_on(Links::start(config))?;
    handle.counters().failed_calls.get_or_init(|| links.failed_calls());
    let roster = links.roster_handle();
    runtime.spawn(retirement::enforce(handle.clone(), roster.clone()));
    retirement::declare(&handle, &setup.charter);
    let office = runtime.block_on(async { Office::open(setup, &handle, roster.watch(), spool) });
    let office = office.map_err(Error::Mail)?;
    let introductions = [links.introductions(), office.introductions()];
    // Before the engine's first step, so that the API misses no notice.
    let mut serving = serve(&runtime, api, &handle)?;
    let holding = Arc::new(Holding::new(handle.clone()));
    let jobs = Jobs::new(handle.clone(), runner, runtime.handle().clone());
    let engine = Engine::new(node, handle.clone(), jobs, holding.clone(), office, &runtime);
    let writer = Writer::new(committer, handle.clone(), holding);

    // The writer ends on a failed commit, or after the engine, so its end stands for both.
    let (writing, mut written) = tokio::sync::oneshot::channel::<()>();
    let engine = move || panics::on_store(&store, || engine.run(&inputs));
    let engine = thread::Builder::new().name("engine".into()).spawn(engine)?;
    let writer = thread::Builder::new().name("writer".into()).spawn(move || {
        let _writing = writing;
        writer.run()
    })?;
    runtime.spawn(session::accept(links, handle.clone()));
    runtime.spawn(syncing::tidy(handle.clone()));
    runtime.spawn(scrub::run(handle.clone()));
    runtime.spawn(allocator::trim_now_and_then(handle.clone()));
    tracing::info!(node = setup.settings.name, start = %handle.start(), signed = signed(setup), "started");

    let served = loop {
        let succession =
            Succession::new(setup.clone(), handle.clone(), roster.clone(), introductions.clone());
        let (same, mut store_moves) = (setup.clone(), false);
        let next_store = async {
            turns.await_next(&handle, mount, leftover.as_ref()).await;
            store_moves = true;
        };
        let ended = async {
            tokio::select! {
                _ = &mut written => Ok(None),
                served = &mut serving => served.unwrap_or_else(|panic| Err(panic.into())).map(|()| None),
                Ok(next) = succession.next() => Ok(Some(next)),
                () = next_store => Ok(Some(same)),
            }
        };
        let served = signals.wait_for(ended, || {
            setup.refresh();
            handle.0.clock.set_drift(setup.clock_fault.drift_ppm);
            roster.revoke(setup.links.roster.revoked.entries().map(String::from));
        });
        match served {
            served if store_moves => break served,
            Some(Ok(Some(next))) if setup.differs_only_in_kinds(&next) => *setup = next,
            served => break served,
        }
        roster.revoke(setup.links.roster.revoked.entries().map(String::from));
        succession::remember(setup);
        roster.set_charter(setup.links.roster.charter.clone());
        handle.send(Input::Kinds(setup.kinds()));
        tracing::info!(signed = signed(setup), "took up kinds");
    };
    handle.send(Input::Stop);
    let ran = join(engine);
    join(writer).and(ran)?;
    let address = setup.settings.api.listen;
    served.unwrap_or(Ok(None)).map_err(|cause| Error::Api { address, cause })
}

/// They may have just been copied by hand, and a node that loses them in a power cut cannot start.
/// They may also lie on a file system that has no sync, which is no reason not to run.
fn sync_keys_and_settings(settings: &Settings) {
    let files = [&settings.fleet, &settings.api.credential].into_iter();
    let files = files.chain(&settings.revoked).chain(&settings.forecast).chain(&settings.mail.keys);
    let folders = files.chain([&settings.keys]).filter_map(|path| path.parent());
    for folder in BTreeSet::from_iter(folders.chain([&*settings.keys])) {
        if let Err(error) = corvid_store::sync_folder(folder) {
            tracing::warn!(%error, "cannot sync the node's keys and settings");
        }
    }
}

fn signed(setup: &Setup) -> Option<String> {
    setup.charter.clauses.at.filter(|_| setup.is_signed).map(|at| at.to_string())
}

/// Writes nothing if the file is right already, since the disk may be full.
fn publish_address(path: &Path, address: &str) -> Result<(), SettingsError> {
    if std::fs::read_to_string(path).is_ok_and(|written| written == address) {
        return Ok(());
    }
    // A disk without a free inode has no room for a draft, and the node must start all the same.
    let written = replace_file(path, address).or_else(|_| std::fs::write(path, address));
    written.map_err(|cause| SettingsError::new(path, cause))
}

fn join<T>(thread: thread::JoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn runtime(setup: &Setup) -> io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(setup.settings.threads.unwrap_or(DEFAULT_THREADS))
        // Each slot can hold one for as long as it takes to copy a task's inputs.
        .max_blocking_threads(
            DISK_THREADS + syncing::THREADS + setup.fleet.node(setup.me).slots as usize,
        )
        .enable_all()
        .build()
}

fn serve(
    runtime: &Runtime,
    listener: &TcpListener,
    handle: &Handle,
) -> io::Result<tokio::task::JoinHandle<io::Result<()>>> {
    let _inside = runtime.enter();
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
    Ok(runtime.spawn(crate::api::serve(listener, handle.clone())))
}

fn share(
    setup: &Setup,
    Opened { store, mut committer, mut records, damage, salvaged }: Opened,
    inputs: mpsc::Sender<Input>,
) -> Result<(Handle, Committer, Vec<Record>), Error> {
    let settings = &setup.settings;
    for damage in &damage {
        tracing::error!(data = %settings.data.display(), %damage, "the store is damaged");
    }
    if !damage.is_empty() {
        let (records, salvaged_packs) = (records.len(), salvaged.len());
        tracing::warn!(records, salvaged_packs, "going on with what verifies");
    }
    let start = StartId { node: setup.me, nonce: rand::random() };
    let (sent, flaws) = committer.list_sent_in(&settings.keys.join(corvid_store::SENT), start)?;
    records.extend(sent);
    for flaw in flaws {
        tracing::warn!(%flaw, "the list that tells a seal what a wipe has taken is faulty");
    }
    let counters = Counters::default();
    counters.damage_found.set(damage.len() as u64);

    let open_log = |path| EventLog::open(path).map_err(|cause| SettingsError::new(path, cause));
    let log_path = settings.rehearsal.as_ref().and_then(|rehearsal| rehearsal.event_log.as_deref());
    let shared = Shared {
        settings: settings.clone(),
        kinds: setup.kinds().into(),
        knows_first_witnesses: setup.knows_first_witnesses(),
        start,
        clock: Clock::new(settings.time_scale()),
        store,
        damage,
        counters,
        mail: Register::of(&setup.mail.routes),
        event_log: log_path.map(open_log).transpose()?,
        inputs,
        places: Places::default(),
        syncing: Syncing::default(),
        unchecked: Default::default(),
        lull: Default::default(),
        kept_inputs: Default::default(),
        notices: broadcast::Sender::new(NOTICE_BACKLOG),
    };
    shared.clock.set_drift(setup.clock_fault.drift_ppm);
    Ok((Handle(Arc::new(shared)), committer, records))
}

fn start_node(
    setup: &Setup,
    handle: &Handle,
    policy: Box<dyn Policy>,
    records: Vec<Record>,
    usage: Usage,
) -> Node {
    let boot = Boot {
        fleet: setup.fleet.clone(),
        forecast: setup.forecast.clone(),
        start: handle.start(),
        wall: clock::wall(&setup.settings, setup.clock_fault).saturating_sub(handle.now()),
        data_scale: setup.settings.data_scale(),
        vault: Arc::new(handle.store().clone()),
        limits: Default::default(),
    };
    let missing = handle.damage().iter().filter_map(|damage| match damage {
        Damage::Missing(pack) => Some(*pack),
        _ => None,
    });
    let missing: BTreeSet<_> = missing.collect();
    if handle.0.event_log.is_some() {
        let after = |last: &SharedManifest| handle.store().pack_after(Some(last.id));
        let packs = std::iter::successors(handle.store().pack_after(None), after);
        let packs = packs.filter(|manifest| !missing.contains(&manifest.id)).collect();
        handle.log_events([event_log::Event::Started { start: boot.start, packs }]);
    }

    let partials = Vec::from_iter(records.iter().filter_map(|record| match record {
        Record::Partial(pack) => Some((pack.id, handle.store().lacks_of(pack))),
        _ => None,
    }));
    let mut node = Node::start(boot, policy, records);
    node.note_host(crate::processor::number(), crate::processor::release());
    for (pack, to_come) in partials {
        node.note_progress(pack, to_come);
    }
    let arriving = usage.partial_bytes + handle.counters().spool_bytes.get();
    let (metadata_bytes, free_bytes) = (usage.metadata_bytes, usage.free_bytes + arriving);
    node.handle(handle.now(), Event::Disk { metadata_bytes, free_bytes });
    for pack in missing {
        handle.send(Input::Rotten(pack));
    }
    node
}
