use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::env;
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, bail};
use corvid_api::{Checked, NodeStatus, OtherPlan, ViewQuery};
use corvid_audit::ceiling::{Doomed, Obstacle, Outlook};
use corvid_core::fleet::{Fleet, Forecast};
use corvid_core::ids::{NodeId, StartId, ranges_of};
use corvid_core::io::Boot;
use corvid_core::needs::UnsureNodes;
use corvid_core::node::Node;
use corvid_core::plan::Plan;
use corvid_core::time::{Millis, SECOND};
use corvid_core::vault::NoVault;
use corvid_daemon::{PlanPreview, Settings};
use corvid_formats::values::{parse_duration, parse_rate, show_duration, show_size};
use corvid_formats::{Source, TraceOptions, parse_compact_plan, read_fleet, read_trace};
use serde::Serialize;
use serde_json::json;

use crate::exit::{self, Exit, Outcome};
use crate::planner::output::printable;
use crate::planner::{self, Connection};
use crate::print::Stdout;

const JSON_VERSION: u32 = 1;
/// How many blocks with late tasks the text lists.
const SHOWN: usize = 20;
/// A node that says nothing for this long is taken not to be running.
const PATIENCE: Duration = Duration::from_secs(5);

/// Check a plan without submitting it, and tell how many of its tasks would be on time
///
/// A running node answers from its queues, its news and its forecast. If there is none, or with
/// --forecast or only --fleet, the fleet is taken to be idle. Exits 0 if the plan is valid, even if tasks will be late, and 2 if not.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid check sol-3.toml
  corvid check tasks.csv --fleet fleet.toml --forecast forecast.csv --from lander-1 --at '3 sol'")]
pub struct Args {
    /// The plan: TOML, JSON or CSV
    plan: PathBuf,
    /// The fleet.toml [default: that of the node in $CORVID_NODE]
    #[arg(long, value_name = "FILE")]
    fleet: Option<PathBuf>,
    /// The expected contacts, in any trace format
    #[arg(long, value_name = "FILE", requires = "from")]
    forecast: Option<PathBuf>,
    /// The node at which the plan will be submitted
    #[arg(long, value_name = "NODE", requires = "forecast")]
    from: Option<String>,
    /// When it will be submitted, in the forecast's time
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    at: Millis,
    /// The rate of links, for a forecast that has none
    #[arg(long, value_name = "RATE", value_parser = parse_rate, requires = "forecast")]
    default_rate: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Verdict {
    version: u32,
    valid: bool,
    plan: String,
    /// Equal for files that mean the same plan, however they are spelled.
    content_hash: String,
    tasks: u32,
    runtime_s: u64,
    /// What second runs are expected to add, for `verify` and on nodes that are known to be unsure.
    second_runs_s: u64,
    output_bytes: u64,
    forecast_used: bool,
    late_tasks: u32,
    late: Vec<Late>,
    warnings: Vec<String>,
    outlook: Option<corvid_api::Outlook>,
    /// The running node that gave the outlook. Without one it is that of an idle fleet.
    asked: Option<String>,
    others: Vec<OtherPlan>,
}

/// Tasks of one block that are late for one reason.
#[derive(Serialize)]
struct Late {
    block: String,
    tasks: u32,
    reason: Obstacle,
    first_task: String,
    deadline_s: u64,
    earliest_s: Option<u64>,
}

pub fn run(args: Args) -> Outcome {
    let verdict = judge(&args).map_err(|error| match exit::code_of(&error) {
        _ if planner::is_outage(&error) => (Exit::Unreachable, error),
        Exit::Failed => (Exit::BadInput, error),
        code => (code, error),
    });
    match &verdict {
        Ok(verdict) if args.connection.json => {
            writeln!(Stdout, "{}", serde_json::to_string(verdict)?)?
        }
        Ok(verdict) => verdict.print(&mut Stdout)?,
        Err((code, error)) if args.connection.json => {
            let (refusal, message) =
                (error.downcast_ref().and_then(corvid_api::Error::code), format!("{error:#}"));
            let mut error = match error.downcast_ref::<corvid_formats::Error>() {
                Some(error) => {
                    json!({ "file": error.file, "line": error.line, "cause": error.cause })
                }
                None => json!({ "file": null, "line": null, "cause": error.to_string() }),
            };
            (error["code"], error["exit"]) = (json!(refusal), json!(*code as u8));
            error["message"] = message.into();
            writeln!(
                Stdout,
                "{}",
                json!({ "version": JSON_VERSION, "valid": false, "error": error })
            )?;
        }
        Err(_) => {}
    }
    verdict.map(|_| Exit::Done).map_err(|(code, error)| code.because(error))
}

fn judge(args: &Args) -> anyhow::Result<Verdict> {
    let node = args.connection.node.clone().or(env::var_os("CORVID_NODE").map(PathBuf::from));
    let fleet = match (&args.fleet, node) {
        (Some(file), _) => read_fleet(file)?,
        (None, Some(node)) => read_fleet(&Settings::load(&node)?.fleet)?,
        (None, None) => {
            bail!("name the fleet with --fleet FILE, or a node's folder in CORVID_NODE")
        }
    };
    let plan = Arc::new(parse_compact_plan(&Source::read(&args.plan)?, &fleet)?);
    let mut warnings = Vec::new();
    let mut route = None;
    if let (Some(path), Some(from)) = (&args.forecast, &args.from) {
        let home = fleet.find(from).ok_or_else(|| anyhow!("--from: unknown node {from:?}"))?;
        let options = TraceOptions { default_rate_bps: args.default_rate, ..Default::default() };
        let trace = read_trace(path, &fleet, &options)?;
        warnings = trace.warnings();
        let unhinted = plan.blocks().iter().all(|block| plan.near(block.tasks.start).is_none());
        if unhinted {
            warnings.push("no task has a `near` hint, so no path was checked".into());
        }
        route = Some((Forecast { contacts: trace.contacts }, home));
    }
    let outlook = Outlook::of(&plan, &fleet, route.as_ref().map(|(f, home)| (f, *home, args.at)));
    warnings.extend(outlook.overload.map(|due| {
        let deadline = show_duration(due.deadline);
        format!("the work due within {deadline} is {:.2} times what all slots can do", due.load)
    }));
    let forecast_used = route.is_some();
    let answer = ask_node(args)?;
    let nodes = answer.as_ref().map_or(&[][..], |(_, _, nodes)| nodes);
    let second_runs_s = second_runs(&plan, &fleet, nodes) / SECOND;
    let (expected, asked, others) = match answer {
        Some((node, checked, _)) => {
            let known = "the node has this plan already, so submitting it would change nothing";
            let its =
                checked.warnings.into_iter().chain(checked.known_before.then(|| known.into()));
            warnings.extend(its);
            (checked.outlook, Some(node), checked.others)
        }
        None => {
            // A node gives a warning of its own, which also covers the witnesses that it chooses.
            if let count @ 2..=3 = plan.def().witnesses.len() {
                warnings.push(format!(
                    "with {count} witnesses, losing one can stop acceptance; name four"
                ));
            }
            let misspelt = plan.misspellings(&[]);
            warnings.extend(misspelt.iter().map(ToString::to_string));
            let stuck = misspelt.into_iter().flat_map(|it| it.waiting).flatten();
            let stuck = ranges_of(BTreeSet::from_iter(stuck));
            (when_idle(&plan, &stuck, fleet, route, args.at), None, Vec::new())
        }
    };
    let total = |of: fn(&corvid_core::plan::Block) -> u64| {
        let blocks = plan.blocks().iter().map(|b| u128::from(of(b)) * b.tasks.len() as u128);
        blocks.sum::<u128>()
    };
    Ok(Verdict {
        version: JSON_VERSION,
        valid: true,
        plan: plan.def().name.clone(),
        content_hash: plan.content_hash().to_string(),
        tasks: plan.task_count(),
        runtime_s: (total(|block| if block.rides() { 0 } else { block.runtime })
            / u128::from(SECOND)) as u64,
        second_runs_s,
        output_bytes: total(|block| block.output_bytes) as u64,
        forecast_used,
        late_tasks: outlook.doomed.iter().map(|doomed| doomed.count).sum(),
        late: outlook.doomed.iter().map(|doomed| Late::new(&plan, doomed)).collect(),
        warnings,
        outlook: expected,
        asked,
        others,
    })
}

fn second_runs(plan: &Plan, fleet: &Fleet, nodes: &[NodeStatus]) -> Millis {
    let named = nodes.iter().filter(|it| it.unsure && !it.retired);
    let ids = Vec::from_iter(named.filter_map(|it| fleet.find(&it.node)));
    let unsure = UnsureNodes::of(fleet, |node| ids.contains(&node));
    let added = plan.blocks().iter().filter(|block| !block.rides()).map(|block| {
        block.runtime as f64 * block.tasks.len() as f64 * (unsure.runs(block, fleet) - 1.0)
    });
    added.sum::<f64>().round() as Millis
}

/// The name of the node, its answer and what it knows of the others, if one is to be asked and is running.
fn ask_node(args: &Args) -> anyhow::Result<Option<(String, Checked, Vec<NodeStatus>)>> {
    let is_named = args.connection.node.is_some() || args.connection.api.is_some();
    let is_wanted = args.forecast.is_none() && (args.fleet.is_none() || is_named);
    let Some(client) = is_wanted.then(|| args.connection.client().ok()).flatten() else {
        return Ok(None);
    };
    let (file, text) = (args.plan.to_string_lossy(), planner::read_text(&args.plan)?);
    let ask = async {
        let node = tokio::time::timeout(PATIENCE, client.health()).await.ok()?.ok()?.node;
        let answers = async {
            let checked = client.check(&file, text).await?;
            Ok((node, checked, client.nodes(&ViewQuery { stale: true }).await?.answer))
        };
        Some::<Result<_, corvid_api::Error>>(answers.await)
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(args.connection.attend(async { Ok(ask.await.transpose()?) }))
}

/// What a node would say that has just started, in a fleet with nothing else to do.
fn when_idle(
    plan: &Arc<Plan>,
    stuck: &[Range<u32>],
    fleet: Fleet,
    route: Option<(Forecast, NodeId)>,
    at: Millis,
) -> Option<corvid_api::Outlook> {
    let roomiest = fleet.ids().min_by_key(|&id| Reverse(fleet.node(id).storage_bytes))?;
    let (forecast, home) = route.unwrap_or((Forecast::default(), roomiest));
    let boot = Boot {
        fleet: Arc::new(fleet),
        forecast: Arc::new(forecast),
        start: StartId { node: home, ..StartId::default() },
        wall: at,
        data_scale: 1,
        vault: Arc::new(NoVault),
        limits: Default::default(),
    };
    let node = Node::start(boot, corvid_policy::by_name(corvid_policy::DEFAULT)?, Vec::new());
    Some(PlanPreview::of(&node.inspect(0), plan.clone(), stuck)?.answer().0)
}

impl Late {
    fn new(plan: &Plan, doomed: &Doomed) -> Self {
        let task = doomed.first_task;
        // Rows that are alike have become one block, which has no pattern.
        let pattern = plan.def().blocks.get(plan.block_index(task)).map(|it| it.name.clone());
        Self {
            block: pattern.unwrap_or_else(|| plan.name(plan.block(task).tasks.start)),
            tasks: doomed.count,
            reason: doomed.obstacle,
            first_task: plan.name(task),
            deadline_s: plan.block(task).deadline / SECOND,
            earliest_s: doomed.earliest.map(|at| at.div_ceil(SECOND)),
        }
    }
}

impl Verdict {
    fn print(&self, out: &mut impl Write) -> io::Result<()> {
        let Self { plan, tasks, late_tasks, .. } = self;
        let hours = (self.runtime_s as f64 + self.second_runs_s as f64) / 3_600.0;
        let size = show_size(self.output_bytes);
        writeln!(out, "{plan} is valid: {tasks} tasks, {hours:.1} slot-hours, {size} of output")?;
        self.warnings.iter().try_for_each(|warning| writeln!(out, "warning: {warning}"))?;
        if let Some(outlook) = &self.outlook {
            match &self.asked {
                Some(node) => writeln!(out, "If it is submitted now at {node}:")?,
                None => writeln!(out, "If the fleet has nothing else to do (no node was asked):")?,
            }
            for (label, line) in planner::outlook::lines(outlook, &self.others) {
                writeln!(out, "  {}", printable(&format!("{label}: {line}")))?;
            }
        }
        match (late_tasks, self.forecast_used) {
            (0, false) if self.asked.is_some() => {}
            (0, true) => writeln!(
                out,
                "The forecast rules out no deadline. Tasks can still be late for their inputs, or \
                 for other plans."
            )?,
            (0, false) => {
                writeln!(out, "Add --forecast and --from to check deadlines against contacts.")?
            }
            _ => writeln!(out, "At least {late_tasks} tasks cannot make their deadline:")?,
        }
        for Late { block, tasks, reason, first_task, deadline_s, earliest_s } in
            self.late.iter().take(SHOWN)
        {
            let [due, earliest] = [*deadline_s, earliest_s.unwrap_or(0)]
                .map(|s| show_duration(s.saturating_mul(SECOND)));
            let why = match reason {
                Obstacle::Runtime => format!("takes {earliest} with the tasks it needs"),
                Obstacle::LatePath => format!("has its first path home after {earliest}"),
                Obstacle::NoPath => "has no path home in the forecast".into(),
                Obstacle::Slots => "the slots cannot run all that is due by then".into(),
                Obstacle::Links => "the links home cannot carry all that is due by then".into(),
            };
            writeln!(out, "{tasks:>8}  {block}\n{:10}{first_task} is due in {due}, and {why}", "")?;
        }
        match self.late.len().saturating_sub(SHOWN) {
            0 => Ok(()),
            more => writeln!(out, "and {more} more; --json lists all"),
        }
    }
}
