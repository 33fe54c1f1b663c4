//! A steady load of small plans and puts on a fleet that is already running, and how its answers
//! change over time. Faults are the caller's to add.
//!
//! The load is open: each request starts on schedule, and is timed from then, however slow the
//! ones before it are. The fleet file needs `[kind.work]` with `synthetic = true`.

mod agreement;
mod timeline;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use clap::Parser;
use corvid_api::{Client, FeedKind, FeedQuery, Lookup, NewDataset, State};
use tokio::time::{sleep, sleep_until};

use self::timeline::{Measure, Timeline};

const SMALL_PUT_BYTES: usize = 20_000;
/// One put in ten is this large, and so gets a file of its own.
const LARGE_PUT_BYTES: usize = 2_000_000;
/// One put in this many is followed until it is saved.
const FOLLOWED_PUTS: u64 = 7;
/// A plan reads the item that was due this long before it.
const INPUT_AGE_S: f64 = 2.0;
const RETRY: Duration = Duration::from_millis(200);

#[derive(Parser)]
struct Args {
    /// A node that takes plans, as ADDRESS=CREDENTIAL_FILE. Give it once for each.
    #[arg(long = "lander", required = true, value_parser = connect)]
    landers: Vec<Target>,
    /// The same for a node that takes puts. Its tasks run there, so give its name too:
    /// ADDRESS=CREDENTIAL_FILE=NAME.
    #[arg(long = "rover", required = true, value_parser = connect)]
    rovers: Vec<Target>,
    #[arg(long, default_value_t = 380.0)]
    seconds: f64,
    /// How long to wait for the last answers.
    #[arg(long, default_value_t = 20)]
    grace_seconds: u64,
    #[arg(long, default_value_t = 100.0)]
    tasks_a_second: f64,
    #[arg(long, default_value_t = 2)]
    tasks_a_plan: u64,
    #[arg(long, default_value_t = 15.0)]
    puts_a_second: f64,
    /// Cargo passes this to every benchmark.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone)]
struct Target {
    client: Client,
    name: String,
}

fn connect(text: &str) -> Result<Target> {
    let (address, rest) = text.split_once('=').context("expected ADDRESS=CREDENTIAL_FILE")?;
    let (file, name) = rest.split_once('=').unwrap_or((rest, "rover"));
    let credential =
        std::fs::read_to_string(file).with_context(|| format!("cannot read {file}"))?;
    Ok(Target { client: Client::new(address, &credential)?, name: name.into() })
}

struct Load {
    args: Args,
    /// Sets this run's names apart from an earlier one's.
    run: u64,
    timeline: Arc<Timeline>,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let args = Args::parse();
    let run = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?.as_secs();
    println!("began at Unix time {run}");
    let load = Arc::new(Load { args, run, timeline: Arc::new(Timeline::new()) });
    let Args { landers, rovers, tasks_a_second, tasks_a_plan, puts_a_second, .. } = &load.args;

    for lander in landers {
        tokio::spawn(load.clone().follow_results(lander.client.clone()));
    }
    let compared = landers.iter().chain(rovers.first()).map(|node| node.client.clone());
    tokio::spawn(agreement::watch(compared.collect(), load.timeline.clone()));
    tokio::join!(
        load.repeat(tasks_a_second / *tasks_a_plan as f64, Load::submit),
        load.repeat(*puts_a_second, Load::put),
    );
    sleep(Duration::from_secs(load.args.grace_seconds)).await;
    load.timeline.print();
    Ok(())
}

impl Load {
    async fn repeat<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        rate: f64,
        request: impl Fn(Arc<Self>, u64, Instant) -> F,
    ) {
        for number in 0..(self.args.seconds * rate) as u64 {
            let due = self.timeline.began + Duration::from_secs_f64(number as f64 / rate);
            sleep_until(due.into()).await;
            tokio::spawn(request(self.clone(), number, due));
        }
    }

    fn rover_of(&self, item: u64) -> &Target {
        &self.args.rovers[item as usize % self.args.rovers.len()]
    }

    fn item_name(&self, item: u64) -> String {
        format!("raw/{}/{}/{item}", self.rover_of(item).name, self.run)
    }

    async fn submit(self: Arc<Self>, plan: u64, due: Instant) {
        let Args { landers, tasks_a_plan, puts_a_second, .. } = &self.args;
        let at_s = (due - self.timeline.began).as_secs_f64();
        let input = self.item_name(((at_s - INPUT_AGE_S) * puts_a_second) as u64);
        let outputs = format!("out/{}/{plan}/", self.run);
        let text = format!(
            r#"
            name = "load-{}-{plan}"
            [[tasks]]
            name = "{outputs}{{i}}"
            each = {{ i = "1..{tasks_a_plan}" }}
            kind = "work"
            inputs = ["{input}"]
            runtime = "10ms"
            output_size = "1 kB"
            deadline = "1h""#,
            self.run
        );
        for task in 1..=*tasks_a_plan {
            self.timeline.begin(Measure::Accepted, format!("{outputs}{task}"), due);
        }
        let client = &landers[plan as usize % landers.len()].client;
        while let Err(error) = client.submit("plan.toml", text.clone()).await {
            self.timeline.note_error(&error);
            sleep(RETRY).await;
        }
    }

    async fn follow_results(self: Arc<Self>, lander: Client) {
        let mut cursor = None;
        loop {
            match lander
                .feed(&FeedQuery { cursor: cursor.clone(), wait_ms: 10_000, stale: false })
                .await
            {
                Ok(feed) => {
                    let finals = feed.events.iter().filter(|event| event.kind == FeedKind::Final);
                    for event in finals {
                        self.timeline.end(Measure::Accepted, &event.name);
                    }
                    cursor = Some(feed.cursor);
                }
                Err(error) => {
                    self.timeline.note_error(&error);
                    sleep(RETRY).await;
                }
            }
        }
    }

    async fn put(self: Arc<Self>, item: u64, due: Instant) {
        let (client, name) = (&self.rover_of(item).client, self.item_name(item));
        let size = if item % 10 == 9 { LARGE_PUT_BYTES } else { SMALL_PUT_BYTES };
        let mut bytes = vec![0; size];
        blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
        let is_followed = item.is_multiple_of(FOLLOWED_PUTS);
        if is_followed {
            self.timeline.begin(Measure::Saved, name.clone(), due);
        }
        while let Err(error) = client.put(&NewDataset::named(&name), false, bytes.clone()).await {
            self.timeline.note_error(&error);
            sleep(RETRY).await;
        }
        if is_followed {
            // Slow items are asked about less often, so that a partition does not add to the load.
            while !is_saved(client, &name).await {
                sleep(RETRY.max(due.elapsed() / 50)).await;
            }
            self.timeline.end(Measure::Saved, &name);
        }
    }
}

async fn is_saved(client: &Client, name: &str) -> bool {
    let found = client.lookup(&Lookup { names: vec![name.into()], stale: true }).await;
    let mut datasets = found.iter().flat_map(|view| &view.answer).flat_map(|name| &name.datasets);
    datasets.any(|dataset| dataset.state == State::Saved)
}
