//! Asks both ends of a contact for their tokens, 60 mission seconds apart.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use corvid_api::{Bytes, Client};
use corvid_audit::evidence::{self, AGREEMENT_BPS, AGREEMENT_DELAY, AGREEMENT_TIME, Evidence};
use corvid_core::ids::NodeId;
use corvid_core::time::{MINUTE, Millis};
use corvid_daemon::clock::host_ns;
use corvid_formats::Scenario;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinSet, block_in_place};

use super::notes::Note;
use super::serving::Remote;
use super::stage::{Presence, Stage, Stint};
use crate::error::{Error, Result};
use crate::starvation::Starvation;

/// Up to this time scale every window is checked, and none is excused.
const STRICT_TIME_SCALE: f64 = 10.0;
/// Above it, the checks are kept from loading the nodes that they measure.
const SAMPLES_A_REAL_SECOND: f64 = 5.0;
/// A long contact is checked again this often.
const WINDOW_PERIOD: Millis = 30 * MINUTE;
/// A node that takes longer to give its tokens, in real time, has not answered.
const PATIENCE: Duration = Duration::from_secs(30);
/// How often another machine is asked whether a node runs, until it says so.
const ASK_AGAIN: Duration = Duration::from_millis(100);

/// A check that may start at `from`, and must be over by `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Window {
    from: Millis,
    until: Millis,
    pair: [NodeId; 2],
}

pub struct Windows {
    pub all: usize,
    /// One window in this many is checked.
    pub stride: usize,
    chosen: Vec<Window>,
}

/// A window after which a node lacked something. A stall may outlast it, so it is judged at the end.
#[derive(Serialize, Deserialize)]
pub struct Disagreement {
    pub node: NodeId,
    pub during: Range<Millis>,
    /// The longest that a thread of either node or the emulator waited for a processor meanwhile,
    /// as far as they were on the machine that checked.
    pub starved: Millis,
    pub contact: evidence::Contact,
}

impl Windows {
    pub fn chosen(&self) -> usize {
        self.chosen.len()
    }

    pub fn of(scenario: &Scenario) -> Self {
        let mut windows = Vec::new();
        for (pair, spans) in linked_spans(scenario) {
            let outages: Vec<_> = pair.iter().flat_map(|&node| scenario.outages(node)).collect();
            for span in outages.iter().fold(spans, without) {
                let until = span.end.min(scenario.duration);
                let starts = (span.start..until).step_by(WINDOW_PERIOD as usize);
                let fitting = starts.filter(|from| from + AGREEMENT_TIME <= until);
                windows.extend(fitting.map(|from| Window { from, until, pair }));
            }
        }
        windows.sort_unstable();
        let real_s = scenario.duration as f64 / 1e3 / scenario.time_scale;
        let affordable = (real_s * SAMPLES_A_REAL_SECOND).ceil() as usize;
        let stride = if scenario.time_scale <= STRICT_TIME_SCALE {
            1
        } else {
            windows.len().div_ceil(affordable.max(1)).max(1)
        };
        Self { all: windows.len(), stride, chosen: windows.into_iter().step_by(stride).collect() }
    }
}

/// For each pair, when it is linked without a break at a rate that the promise covers.
fn linked_spans(scenario: &Scenario) -> BTreeMap<[NodeId; 2], Vec<Range<Millis>>> {
    let mut spans: BTreeMap<_, Vec<Range<Millis>>> = BTreeMap::new();
    for contact in &scenario.contacts {
        let pair = [contact.a, contact.b];
        let radios = pair.iter().filter_map(|&node| scenario.fleet.node(node).radio_bps);
        let mut rates = radios.chain([contact.a_to_b_bps, contact.b_to_a_bps]);
        if contact.delay > AGREEMENT_DELAY || rates.any(|bps| bps < AGREEMENT_BPS) {
            continue;
        }
        let spans = spans.entry(pair).or_default();
        match spans.last_mut() {
            Some(last) if last.end == contact.start => last.end = contact.end,
            _ => spans.push(contact.start..contact.end),
        }
    }
    spans
}

fn without(spans: Vec<Range<Millis>>, gap: &Range<Millis>) -> Vec<Range<Millis>> {
    let split = |s: Range<Millis>| [s.start..s.end.min(gap.start), s.start.max(gap.end)..s.end];
    spans.into_iter().flat_map(split).filter(|span| !span.is_empty()).collect()
}

/// Of a window's two nodes, the machine of the first checks it.
pub async fn watch(stage: Arc<Stage>, windows: Windows) -> Result<()> {
    let mut checks = JoinSet::new();
    // An earlier start may have checked those that have opened.
    let since = if stage.done.starts > 0 { stage.clock.now() } else { 0 };
    let is_own = |window: &Window| stage.is_here(window.pair[0]) && window.from >= since;
    for window in windows.chosen.into_iter().filter(is_own) {
        stage.clock.reach(window.from).await;
        checks.spawn(check(stage.clone(), window));
        while let Some(ended) = checks.try_join_next() {
            ended.expect("a check neither panics nor is cancelled")?;
        }
    }
    checks.join_all().await.into_iter().collect()
}

async fn check(stage: Arc<Stage>, window: Window) -> Result<()> {
    let [node, peer] = window.pair;
    let Sample { during, starved, before, after } = match sample(&stage, window).await {
        Ok(sample) => sample,
        Err(Unsampled::Skipped) => return Ok(()),
        Err(Unsampled::Unanswered(cause)) => {
            stage.saw(host_ns(), node, Evidence::Unanswered { peer, cause });
            return Ok(());
        }
    };
    let decode = |[own, other]: [Bytes; 2]| {
        let one = |node, bytes: Bytes| match postcard::from_bytes(&bytes) {
            Ok(snapshot) => Ok(Arc::new(snapshot)),
            Err(cause) => Err(Error::Node {
                node: stage.name(node).into(),
                cause: format!("its tokens are garbled: {cause}"),
            }),
        };
        Result::Ok([one(node, own)?, one(peer, other)?])
    };
    block_in_place(|| {
        let (before, after) = (decode(before)?, decode(after)?);
        let contact = evidence::Contact { peer, before, after, stalled: false };
        if contact.gap().is_some() {
            stage.note(Note::Disagreement(Disagreement { node, during, starved, contact }.into()));
        } else {
            stage.saw(stage.clock.host_ns_at(during.end), node, Evidence::Agreed);
        }
        Ok(())
    })
}

struct Sample {
    during: Range<Millis>,
    starved: Millis,
    before: [Bytes; 2],
    after: [Bytes; 2],
}

type Sampled<T> = std::result::Result<T, Unsampled>;

enum Unsampled {
    /// A fault interrupted the window, or the contact had less than 60 s left.
    Skipped,
    Unanswered(String),
}

/// The 60 s start when both first answers are in, so the nodes knew all of those by then.
async fn sample(stage: &Stage, window: Window) -> Sampled<Sample> {
    let [a, b] = window.pair;
    let pair = tokio::select! {
        both = async { tokio::join!(End::running(stage, a), End::running(stage, b)) } => Pair(both.into()),
        () = stage.clock.reach(window.until) => return Err(Unsampled::Skipped),
    };
    let before = pair.tokens().await?;
    let from = stage.clock.now();
    let during = from..from + AGREEMENT_TIME;
    if during.end > window.until {
        return Err(Unsampled::Skipped);
    }

    let [a_pid, b_pid] = window.pair.map(|node| stage.fleet.find(node)?.pid());
    let path = [(a_pid, ""), (Some(std::process::id()), "emulator"), (b_pid, "")];
    let of = |(pid, threads): (Option<_>, _)| pid.map(|pid| Starvation::of(pid, threads));
    let starvation = || path.map(|process| of(process).unwrap_or_default());
    let earlier = starvation();
    stage.clock.reach(during.end).await;
    let (after, later) = tokio::join!(pair.tokens(), async { starvation() });
    let after = after?;
    stage.note(Note::SnapshotLag(stage.clock.now().saturating_sub(during.end)));
    let starved_ns = later.iter().zip(&earlier).map(|(later, earlier)| later.ns_since(earlier));
    // The three may wait at the same time, and a sum would count that thrice.
    let starved = stage.clock.span(starved_ns.max().unwrap_or(0));
    Ok(Sample { during, starved, before, after })
}

/// One end of a contact, with the means to hear of its faults.
enum End {
    Here(Client, Presence),
    There(Remote, NodeId, Stint),
}

impl End {
    /// Waits until the node is running.
    async fn running(stage: &Stage, node: NodeId) -> Self {
        let Some(machine) = stage.elsewhere.get(&node) else {
            let (client, presence) = stage.running(node).await;
            return Self::Here(client, presence);
        };
        loop {
            if let Ok(Some(stint)) = machine.stint(node).await {
                return Self::There(machine.clone(), node, stint);
            }
            tokio::time::sleep(ASK_AGAIN).await;
        }
    }

    async fn tokens(&self) -> std::result::Result<Bytes, String> {
        match self {
            Self::Here(client, _) => client.tokens().await.map_err(|cause| cause.to_string()),
            Self::There(machine, node, _) => machine.tokens(*node).await,
        }
    }

    /// A fault is announced before it strikes. A machine that is silent is waited for, since only
    /// it can say whether it lost power.
    async fn was_interrupted(&self) -> bool {
        match self {
            Self::Here(_, presence) => presence.has_changed().unwrap_or(true),
            Self::There(machine, node, stint) => loop {
                match machine.stint(*node).await {
                    Ok(present) => break present != Some(*stint),
                    Err(_) => tokio::time::sleep(ASK_AGAIN).await,
                }
            },
        }
    }
}

struct Pair([End; 2]);

impl Pair {
    async fn tokens(&self) -> Sampled<[Bytes; 2]> {
        let [a, b] = &self.0;
        let both = async { tokio::try_join!(a.tokens(), b.tokens()) };
        let answers = tokio::time::timeout(PATIENCE, both).await;
        if a.was_interrupted().await || b.was_interrupted().await {
            return Err(Unsampled::Skipped);
        }
        match answers {
            Ok(Ok(tokens)) => Ok(tokens.into()),
            Ok(Err(cause)) => Err(Unsampled::Unanswered(cause)),
            Err(_) => Err(Unsampled::Unanswered(format!("no answer within {PATIENCE:?}"))),
        }
    }
}

/// How much of the window the stalls cover.
pub fn stalled(window: &Range<Millis>, stalls: &[&[Range<Millis>]]) -> Millis {
    let overlapping = |stall: &&Range<Millis>| stall.start < window.end && window.start < stall.end;
    let stalls = stalls.iter().copied().flatten().filter(overlapping);
    let left = stalls.fold(vec![window.clone()], without);
    window.end - window.start - left.iter().map(|span| span.end - span.start).sum::<Millis>()
}

/// The longest single stall that took at least half of the window, with its parts outside it.
pub fn longest_stall(window: &Range<Millis>, stalls: &[&[Range<Millis>]]) -> Millis {
    let inside = |stall: &Range<Millis>| stalled(window, &[std::slice::from_ref(stall)]);
    let stalls = stalls.iter().copied().flatten().filter(|s| inside(s) >= AGREEMENT_TIME / 2);
    stalls.map(|stall| stall.end - stall.start).max().unwrap_or(0)
}

/// Whether a stall of this length excuses a late agreement. Many short ones do not.
pub fn excuses(time_scale: f64, stall: Millis) -> bool {
    time_scale > STRICT_TIME_SCALE && stall >= AGREEMENT_TIME
}

#[cfg(test)]
#[allow(clippy::single_range_in_vec_init)]
mod tests {
    use super::*;

    fn windows(contacts: &str, rest: &str) -> Windows {
        let fleet = "name = 'f'\nmax_drift_ppm = 1\n\
                     [[node]]\nname = 'r-{1..3}'\nrole = 'rover'\nstorage = '1 GB'\nslots = 1";
        let scenario = format!("fleet = 'fleet'\ncontacts = 'contacts'\nduration = '1h'\n{rest}");
        let contacts = format!("start,end,a,b,rate\n{contacts}");
        let files = [("scenario", scenario.as_str()), ("fleet", fleet), ("contacts", &contacts)];
        Windows::of(&Scenario::from_files(&files).unwrap())
    }

    fn starts_s(windows: &Windows) -> Vec<Millis> {
        windows.chosen.iter().map(|window| window.from / 1_000).collect()
    }

    #[test]
    fn short_and_slow_contacts_have_no_window_and_rows_that_touch_make_one() {
        let contacts = "0,59,r-1,r-2,1000000\n100,400,r-1,r-2,249000\n\
                        500,540,r-1,r-2,250000\n540,580,r-1,r-2,2000000";
        assert_eq!(starts_s(&windows(contacts, "")), [500]);
    }

    #[test]
    fn a_window_opens_after_an_outage_and_again_in_a_long_contact() {
        let fault = "[[fault]]\nat = '30s'\nnode = 'r-2'\nkind = 'crash'\nfor = '70s'";
        assert_eq!(starts_s(&windows("0,3600,r-1,r-2,1000000", fault)), [100, 1900]);
    }

    #[test]
    fn only_a_fast_rehearsal_is_sampled() {
        let row = |k| format!("{},{},r-1,r-2,1000000\n", k * 100, k * 100 + 90);
        let contacts: String = (0..30).map(row).collect();
        assert_eq!(windows(&contacts, "time_scale = 10").chosen.len(), 30);
        let fast = windows(&contacts, "time_scale = 1800");
        assert_eq!((fast.all, fast.stride, fast.chosen.len()), (30, 3, 10));
    }

    #[tokio::test]
    async fn a_call_that_fails_is_counted_unless_a_fault_explains_it() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client = Client::new(listener.local_addr().unwrap(), "credential").unwrap();
        std::thread::spawn(move || listener.incoming().take(4).for_each(drop));
        let presence = tokio::sync::watch::Sender::new(Some((client.clone(), Stint::default())));
        let pair = Pair([(); 2].map(|()| End::Here(client.clone(), presence.subscribe())));
        assert!(matches!(pair.tokens().await, Err(Unsampled::Unanswered(_))));
        presence.send_replace(None);
        assert!(matches!(pair.tokens().await, Err(Unsampled::Skipped)));
    }

    #[test]
    fn stalls_excuse_only_a_fast_rehearsal_and_count_once() {
        let window = 100_000..160_000;
        assert_eq!(stalled(&window, &[&[90_000..115_000], &[140_000..155_000]]), 30_000);
        assert_eq!(stalled(&window, &[&[100_000..120_000], &[100_000..125_000]]), 25_000);
        assert!(excuses(200.0, 60_000) && !excuses(200.0, 59_999) && !excuses(10.0, 60_000));
    }

    #[test]
    fn neither_short_stalls_nor_one_that_only_grazes_the_window_make_a_long_one() {
        let longest = |stalls: &[_]| longest_stall(&(100_000..160_000), &[stalls]);
        assert_eq!(longest(&[100_000..120_000, 120_000..140_000, 140_000..160_000]), 0);
        assert_eq!(longest(&[10_000..129_999, 130_001..300_000]), 0);
        assert_eq!(longest(&[70_000..135_000, 120_000..160_000]), 65_000);
    }
}
