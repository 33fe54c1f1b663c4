//! Plays a scenario, and prints what its nodes keep at the end of each sol, or of every few.
//!
//! `cargo run --release -p corvid-sim --example growth -- SCENARIO [SOLS]`

use std::error::Error;
use std::num::NonZeroUsize;
use std::process::ExitCode;

use corvid_core::Node;
use corvid_core::fleet::Role;
use corvid_core::ids::{NodeId, StartId};
use corvid_core::io::Boot;
use corvid_core::ledger::Shard;
use corvid_core::record::Record;
use corvid_core::time::{HOUR, SOL};
use corvid_core::vault::Vault;
use corvid_formats::Scenario;
use corvid_sim::{Options, Simulation};

const COLUMNS: [&str; 9] = [
    "lines",
    "task_runs",
    "pack_runs",
    "ledger_kB",
    "items",
    "in_memory",
    "store_kB",
    "heap_kB",
    "data_GB",
];

fn encode(record: &Record) -> Vec<u8> {
    postcard::to_stdvec(record).expect("every record has an encoding")
}

/// The heap and the items in memory of a node, an hour after its start on this one's disk.
/// Simulated nodes share manifests and cells, so a running one cannot be weighed.
fn weigh(world: &Simulation, id: NodeId) -> (usize, usize) {
    let (scenario, (vault, records)) = (world.scenario(), world.disk(id).open(None, Record::clone));
    // The simulated index sorts its names when it is first asked, and is no part of the node.
    vault.entries(("", None));
    let boot = Boot {
        fleet: scenario.fleet.clone(),
        forecast: scenario.forecast.clone(),
        start: StartId { node: id, ..StartId::default() },
        wall: world.now(),
        data_scale: 1,
        vault,
        limits: Default::default(),
    };
    let policy = corvid_policy::by_name(corvid_policy::DEFAULT).expect("it is the default");
    let mut started = None;
    let counts = allocation_counter::measure(|| {
        let copy = |record| postcard::from_bytes(&encode(record)).expect("it was encoded");
        let node = started.insert(Node::start(boot, policy, records.iter().map(copy).collect()));
        let mut now = 0;
        while now < HOUR {
            now = node.poll(now).wake_at.max(now + 1);
        }
    });
    let items = started.map_or(0, |node| node.inspect(0).items_in_memory());
    (counts.bytes_current.try_into().unwrap_or(0), items)
}

/// The values of [`COLUMNS`].
fn measure(world: &Simulation, id: NodeId) -> Option<[usize; 9]> {
    // A node that is only switched off has its disk.
    world.disk(id).records().next()?;
    let (heap, in_memory) = weigh(world, id);
    let [mut lines, mut task_runs, mut pack_runs, mut ledger, mut items, mut store] = [0; 6];
    for record in world.disk(id).records() {
        let bytes = encode(record).len();
        store += bytes;
        match record {
            Record::Pack(manifest) => items += manifest.items.len(),
            Record::Shard(_, shard) | Record::Fold(_, shard) => {
                (lines, ledger) = (lines + 1, ledger + bytes);
                match shard {
                    Shard::Tasks(runs) => task_runs += runs.len(),
                    Shard::Packs(runs) => pack_runs += runs.len(),
                    _ => {}
                }
            }
            _ => {}
        }
    }
    let [ledger, store, heap] = [ledger, store, heap].map(|bytes| bytes / 1000);
    let data = (world.disk(id).used_bytes() / 1_000_000_000) as usize;
    Some([lines, task_runs, pack_runs, ledger, items, in_memory, store, heap, data])
}

/// The median rover, and the largest lander and archive, column by column.
fn print_sol(world: &Simulation, sol: u64, costs: &str) {
    let fleet = &world.scenario().fleet;
    for role in [Role::Rover, Role::Lander, Role::Archive] {
        let nodes = fleet.ids().filter(|&node| fleet.role(node) == role);
        let all: Vec<_> = nodes.filter_map(|node| measure(world, node)).collect();
        let figures = (0..COLUMNS.len()).filter_map(|column| {
            let mut values: Vec<_> = all.iter().map(|node| node[column]).collect();
            values.sort_unstable();
            let figure =
                if role == Role::Rover { values.get(all.len() / 2) } else { values.last() };
            figure.map(usize::to_string)
        });
        if !all.is_empty() {
            println!("{sol} {role:?} {} {costs}", figures.collect::<Vec<_>>().join(" "));
        }
    }
}

/// Of this thread, which plays and audits the whole fleet.
fn cpu_s() -> Result<f64, Box<dyn Error>> {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(figures.split(' ').next().unwrap_or_default().parse::<f64>()? / 1e9)
}

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let scenario =
        Scenario::read(std::env::args_os().nth(1).ok_or("usage: growth SCENARIO [SOLS]")?)?;
    let every: NonZeroUsize = std::env::args().nth(2).as_deref().unwrap_or("1").parse()?;
    let sols = scenario.duration / SOL;
    let mut world = Simulation::new(scenario, Options { parallel: false, ..Options::default() })?;
    println!("Figures are of the median rover, and of the largest lander and archive.");
    println!("sol role {} fleet_metadata_MB_a_sol cpu_s_a_sol", COLUMNS.join(" "));
    for first in (0..sols).step_by(every.get()) {
        let (sol, bytes, cpu) =
            (sols.min(first + every.get() as u64), world.metadata_bytes(), cpu_s()?);
        world.run_until(sol * SOL)?;
        let [mb, cpu] = [(world.metadata_bytes() - bytes) as f64 / 1e6, cpu_s()? - cpu]
            .map(|all| all / (sol - first) as f64);
        print_sol(&world, sol, &format!("{mb:.1} {cpu:.2}"));
    }
    let report = world.finish()?;
    println!("\nsol rejoins mean_bytes most_bytes");
    for (sol, rejoins) in (1..).zip(&report.rejoins_by_sol) {
        let mean = rejoins.total_bytes / rejoins.count.max(1);
        println!("{sol} {} {mean} {}", rejoins.count, rejoins.most_bytes);
    }
    println!("\n{report}");
    for (node, refusals) in &report.raw.refused_by {
        println!("{node} refused raw data from {} s to {} s", refusals.first_s, refusals.last_s);
    }
    Ok(if report.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
