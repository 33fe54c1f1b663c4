//! The fleet and plan of the benchmark, and a node's disk with their state on it.

use std::sync::Arc;

use corvid_core::fleet::Fleet;
use corvid_core::ids::PlanId;
use corvid_core::io::Write;
use corvid_core::ledger::clocks::Beacon;
use corvid_core::ledger::definitions::Definition;
use corvid_core::ledger::runs::{Runs, Shared};
use corvid_core::ledger::task::TaskCell;
use corvid_core::ledger::values::Part;
use corvid_core::ledger::{BatchId, Header, Shard, ShardKey};
use corvid_core::record::Record;
use corvid_daemon::Settings;
use corvid_formats::{Source, parse_plan};

use crate::history::{History, Pattern};

const LANDERS: u16 = 3;
/// Two rovers, and four witnesses that are absent.
pub const FEWEST_NODES: u16 = 6;

pub fn fleet_toml(nodes: u16) -> String {
    let block = |role, count: u16, storage| {
        format!(
            "[[node]]\nname = '{role}-{{1..{count}}}'\nrole = '{role}'\nstorage = '{storage}'\nslots = 2\n"
        )
    };
    let rovers = block("rover", nodes - LANDERS, "64 GB");
    let landers = block("lander", LANDERS, "8 TB");
    format!(
        "name = 'rejoin'\nmax_drift_ppm = 200\n{rovers}{landers}[kind.mesh]\nsynthetic = true\n"
    )
}

/// The tasks' inputs are on neither rover, so the two run nothing while they are measured.
fn plan_toml(tasks: u32) -> String {
    format!(
        "name = 'backlog'\n[[tasks]]\nname = 'mesh/{{i}}'\neach = {{ i = '1..{tasks}' }}\n\
         kind = 'mesh'\ninputs = ['raw/{{i}}']\nruntime = '35s'\noutput_size = '200 kB'\n\
         deadline = '2 sol'\n"
    )
}

/// All that a rover knows: the plan, every clock, and these tokens.
pub fn records(
    fleet: &Fleet,
    history: &History,
    tokens: &Runs<TaskCell>,
) -> anyhow::Result<Vec<Record>> {
    let tasks = tokens.span().end;
    let def = parse_plan(&Source::new("plan.toml", &plan_toml(tasks)), fleet)?.into_def();
    let plan = PlanId(std::array::from_fn(|k| def.content_hash().0[k]));
    let witnesses: Vec<_> = fleet.ids().skip(fleet.nodes.len() - 4).collect();
    let homes = witnesses[3..].into();
    let header = Header { name: def.name.clone(), witnesses, tasks, homes, ..Header::default() };
    let bytes = def.to_bytes();
    let part = ShardKey::Part(Definition::of(plan, &bytes), 0);
    let beacon =
        |&(start, reading_s)| Beacon { start, generation: 1, reading_s, age_s: 60, shelved_s: 0 };
    let mut records = vec![
        Record::Shard(ShardKey::Header(plan), Shard::Header(Shared::new(header))),
        Record::Shard(part, Shard::Part(Shared::new(Part(bytes)))),
        Record::Clocks(history.clocks.iter().map(beacon).collect()),
    ];
    records.extend(BatchId::covering(plan, 0..tasks).map(|(batch, tasks)| {
        Record::Shard(ShardKey::Tasks(batch), Shard::Tasks(Arc::new(tokens.slice([tasks]))))
    }));
    Ok(records)
}

/// Gives a node of [`fleet_toml`] the plan `backlog`, as a fleet leaves it in the middle of the work.
pub fn write_backlog(fleet: &Fleet, settings: &Settings, tasks: u32) -> anyhow::Result<()> {
    let nodes = fleet.nodes.len() as u16;
    let history = History::new(Pattern::Stragglers, tasks, tasks / 6 * 5, nodes, 1);
    write(fleet, settings, records(fleet, &history, &history.after)?)
}

/// Writes them through the node's own store, as the node would have.
pub fn write(fleet: &Fleet, settings: &Settings, records: Vec<Record>) -> anyhow::Result<()> {
    let owner = corvid_daemon::store_owner(fleet, &settings.name);
    let options = corvid_store::Options {
        owner,
        reserve_bytes: 1 << 20,
        log_bytes: 2 << 20,
        on_rot: Box::new(drop),
    };
    let mut opened = corvid_store::open(&settings.data, options)?;
    opened.store.apply(records.into_iter().map(Write::Put).collect());
    opened.committer.commit()?;
    Ok(())
}
