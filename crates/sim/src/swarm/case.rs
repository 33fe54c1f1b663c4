//! One seed's scenario, as the files that a user would write.

mod bad_nodes;
mod devices;
mod gates;
mod needs;
mod outputs;
mod sleep;

use std::ops::Range;

use corvid_core::ids::NodeId;
use corvid_core::io::SizeLimits;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::Scenario;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::fleet::{BROKEN, FLAKY, Roster};
use super::reactions::{self, Reaction};
use super::weather::Weather;
use super::work::Work;
use super::{ballast, whims};
use crate::{Mishaps, Options, Whim};

/// How long the healed group has. It must wait out leases that run to a deadline a day away,
/// and then perhaps those of its own claims.
const FINISH_TIME: Millis = 96 * HOUR;

const MOST_EVENTS: u64 = 30_000_000;

/// Short, since each calm must last for a whole pass.
pub(super) const QUICK_SCRUB: Millis = 6 * HOUR;
/// Seeds whose last six digits are at least this keep the default `scrub`, so rot lies unseen for sols.
pub const DEFAULT_SCRUB_FROM: u64 = 950_000;

/// Long enough for a release to be swept, and too short to count on for a repair.
const LULL: Millis = HOUR;

/// With one seed in this many, a loss of data is the loss of a plan's home.
const HOME_LOST_EVERY: u64 = 5;
/// One seed in this many gives its tasks needs, and wrong estimates.
const NEEDS_EVERY: u64 = 3;

/// One case in this many is a chain of losses over many sols, with this many more storms.
const CHAIN_EVERY: u64 = 10;
const CHAIN_STORMS: u64 = 4;

/// Seeds from this one on also draw [`Twists`]. Tests and the journal rest on the cases below it.
pub const FIRST_TWISTED_SEED: u64 = 1_000_000_000;
/// Seeds from this one on also draw whims, small limits, full landers and lasting holds.
pub const FIRST_WIDE_SEED: u64 = 2_000_000_000;
/// Seeds from this one on also give some plans a `start`, before or after their submission.
const FIRST_TIMED_SEED: u64 = 2_002_000_000;
/// Seeds from this one to the first mailed also have rovers that sleep, and that have budgets.
pub const FIRST_SLEEPY_SEED: u64 = 2_500_000_000;
/// In seeds from this one on, some nodes are reached only by letters, and the post is hostile.
pub const FIRST_MAILED_SEED: u64 = 3_000_000_000;
/// Mailed seeds give plans a `start` only from this one on.
const FIRST_TIMED_MAILED_SEED: u64 = 3_001_000_000;
/// These wide seeds also have tasks with several outputs, editions and revisions.
pub const REACTING_SEEDS: Range<u64> = 2_300_000_000..2_400_000_000;
/// Those from this one on also have tasks that depend on findings.
pub const FIRST_GATED_SEED: u64 = 2_301_000_000;
/// Seeds from this one on also have relays, and plans that name a `home`.
pub const FIRST_RELAYED_SEED: u64 = 3_002_000_000;
/// Wide seeds that have the millions digit of this one also seal with counts.
pub const FIRST_COUNTED_SEED: u64 = 2_005_000_000;
/// Those that have this one's also have ballast, and are linked in rows and rings.
pub const FIRST_BALLASTED_SEED: u64 = 2_008_000_000;
/// Wide seeds that have the ten-millions digit of this one also have devices.
pub const FIRST_DEVICE_SEED: u64 = 2_030_000_000;
/// Those that have this one's also have nodes that compute wrongly, and a kind whose bytes vary.
const FIRST_BAD_NODE_SEED: u64 = 2_040_000_000;
/// Those of them with this one's millions digit also have such nodes distrusted.
const FIRST_DISTRUSTED_SEED: u64 = 2_046_000_000;

const HOSTILE_POST: Mishaps =
    Mishaps { lost: 0.2, held: 0.2, repeated: 0.2, longest_hold: 48 * HOUR };

const WASTEFUL: [&str; 2] = ["flood", "escrow,claims=everyone,lease=0.01"];

#[derive(Clone, Debug)]
pub struct Case {
    /// Names and texts, the scenario first.
    pub files: Vec<(String, String)>,
    pub options: Options,
    pub whims: Vec<Whim>,
    /// A case that takes more fails, so that each has a verdict.
    pub most_events: u64,
    pub(super) reactions: Vec<Reaction>,
    /// The spans in which the faults so far must be repaired, and the nodes that are linked in each.
    pub(super) calms: Vec<(Range<Millis>, Vec<NodeId>)>,
    pub(super) healed_at: Millis,
    pub(super) group: Vec<NodeId>,
    /// The group has the room for two copies of everything.
    pub(super) has_room: bool,
    /// Nobody is dark, and enough witnesses are left, so results must be accepted too.
    pub(super) has_quorum: bool,
    pub(super) has_ballast: bool,
    /// No node sleeps, has a budget or is reached by letter.
    pub(super) is_prompt: bool,
}

/// Further ways for work to get stuck. One that is off takes no throw of the dice.
#[derive(Clone, Copy, Default)]
pub(super) struct Twists {
    /// Some rovers and landers have no slots.
    pub slotless: bool,
    /// Some blocks may run on one node only.
    pub sole_hosts: bool,
    /// Some tasks gather from inputs of which the first will never exist.
    pub void_leads: bool,
    pub standing_plans: bool,
    /// Nodes restart every few minutes in a storm, and every few hours after the last.
    pub restarts: bool,
    /// The fleet has two or three landers, without which no raw data is ever deleted.
    pub landers: bool,
    /// Where rovers' disks are tight, so are the landers'.
    pub full_landers: bool,
    /// Plans also read the data of earlier storms, and some of their tasks wait for good.
    pub rereads: bool,
    /// The first three or four rovers are a team, which witnesses the plans that are near it.
    pub team: bool,
    /// All that it takes for releases to delete: landers, time for sweeps after each storm, and no
    /// node that is dark or awaited.
    pub purges: bool,
    /// One or two nodes are relays, and most plans name a `home`.
    pub relays: bool,
    pub default_scrub: bool,
    pub counted_seals: bool,
    pub bad_nodes: bool,
    pub ballast: bool,
}

impl Twists {
    fn new(dice: &mut Dice, seed: u64) -> Self {
        if seed < FIRST_TWISTED_SEED {
            return Self::default();
        }
        let [slotless, sole_hosts, void_leads, standing_plans, restarts] =
            [(); 5].map(|()| dice.chance(0.5));
        let [landers, full_landers, rereads, team, purges] =
            [0.5, 0.5, 0.4, 0.3, 0.4].map(|share| seed >= FIRST_WIDE_SEED && dice.chance(share));
        Self {
            slotless,
            sole_hosts,
            void_leads,
            standing_plans,
            restarts,
            landers: landers || purges,
            full_landers,
            rereads: rereads || purges,
            team,
            purges,
            relays: seed >= FIRST_RELAYED_SEED,
            default_scrub: seed % 1_000_000 >= DEFAULT_SCRUB_FROM,
            counted_seals: has_millions_of(seed, FIRST_COUNTED_SEED),
            bad_nodes: is_of_family(seed, FIRST_BAD_NODE_SEED),
            ballast: seed >= FIRST_WIDE_SEED && has_millions_of(seed, FIRST_BALLASTED_SEED),
        }
    }
}

/// The random choices of one case.
pub(super) struct Dice(pub SmallRng);

impl Dice {
    pub fn chance(&mut self, share: f64) -> bool {
        self.0.random_bool(share)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).expect("there is a choice")
    }

    pub fn between(&mut self, least: u64, most: u64) -> u64 {
        self.0.random_range(least..=most)
    }

    /// A place in a list of this length.
    pub fn index(&mut self, length: usize) -> usize {
        self.0.random_range(0..length)
    }

    /// A time in whole seconds, as likely in each order of magnitude.
    pub fn span(&mut self, least: Millis, most: Millis) -> Millis {
        let span = self.0.random_range((least as f64).ln()..=(most as f64).ln()).exp();
        (span as Millis).next_multiple_of(SECOND)
    }

    /// A whole second in the span.
    pub fn moment(&mut self, span: &Range<Millis>) -> Millis {
        self.0.random_range(span.start / SECOND..span.end / SECOND) * SECOND
    }
}

/// A time as a scenario writes it, quotes included.
pub(super) fn quoted(time: Millis) -> String {
    format!("\"{}s\"", time / SECOND)
}

impl Case {
    pub fn new(seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(seed));
        let twists = Twists::new(dice, seed);
        let roster = Roster::new(dice, twists);
        let (mut weather, mut work) = (Weather::new(&roster), Work::new(twists));
        weather.is_sparse = twists.ballast;
        let is_mailed = seed >= FIRST_MAILED_SEED;
        if is_mailed {
            weather.set_apart(dice);
        }

        // Two runs of a task are rare by default, so a dispute needs a policy that repeats work.
        let is_dispute = dice.chance(0.3);
        let policy = if is_dispute { dice.pick(&WASTEFUL) } else { corvid_policy::DEFAULT };
        let (mut now, mut calms, mut may_lose) = (0, Vec::new(), true);
        let is_chain = seed % CHAIN_EVERY == CHAIN_EVERY - 1;
        weather.may_destroy_again = is_chain;
        let storms = dice.between(1, 3) + if is_chain { CHAIN_STORMS } else { 0 };
        work.is_repeated = is_dispute;
        let mut spans = Vec::new();
        for storms_left in (0..storms).rev() {
            let storm = now..now + dice.span(HOUR, 10 * HOUR);
            now = storm.end;
            work.add(dice, &roster, &roster.without_relays(&weather.alive), &storm);
            weather.storm(dice, &roster, &storm);
            if is_dispute {
                weather.dispute(dice, &storm);
            }
            if twists.restarts {
                weather.restarts(dice, &weather.alive.clone(), &storm, MINUTE..HOUR);
            }
            if may_lose && (dice.chance(0.6) || is_chain) {
                let home = work.home.filter(|_| seed.is_multiple_of(HOME_LOST_EVERY));
                weather.lose_data(dice, &roster, &storm, home);
                may_lose = storms_left > 0 && roster.has_room(&weather.alive);
                if may_lose {
                    let calm = now..now + roster.silence + roster.scrub() + 3 * HOUR;
                    weather.link(dice, &weather.alive.clone(), &calm);
                    now = calm.end;
                    calms.push((calm, weather.alive.clone()));
                }
            }
            let mut exile = None;
            if twists.purges && now == storm.end {
                let mut linked = weather.alive.clone();
                exile = dice.chance(0.6).then(|| linked.remove(dice.index(linked.len())));
                weather.link(dice, &linked, &(now..now + LULL));
                now += LULL;
            }
            spans.push((storm, exile));
        }
        let mut group = weather.alive.clone();
        if dice.chance(0.6) && !twists.purges {
            for _ in 0..dice.between(0, group.len() as u64 - 2) {
                group.remove(dice.between(0, group.len() as u64 - 1) as usize);
            }
        }
        let duration = now + FINISH_TIME;
        weather.link(dice, &group, &(now..duration));
        if twists.restarts {
            weather.restarts(dice, &group, &(now..duration), 2 * HOUR..12 * HOUR);
        }

        let mut files = vec![("fleet.toml".to_owned(), roster.file.clone())];
        files.push(("contacts.csv".into(), weather.contacts_file()));
        let mut scenario = format!(
            "fleet = \"fleet.toml\"\ncontacts = \"contacts.csv\"\nduration = {}\nseed = {}\n\
             runtime_noise = {:.1}\n",
            quoted(duration),
            seed & i64::MAX as u64,
            dice.pick(&[0.0, 0.3, 1.0]),
        );
        if let Some(forecast) = weather.forecast_file(dice) {
            scenario += "forecast = \"forecast.csv\"\n";
            files.push(("forecast.csv".into(), forecast));
        }
        files.insert(0, ("scenario.toml".into(), scenario + &work.blocks + &weather.faults));
        if (FIRST_TIMED_SEED..FIRST_MAILED_SEED).contains(&seed) || seed >= FIRST_TIMED_MAILED_SEED
        {
            let dice = &mut Dice(SmallRng::seed_from_u64(seed.rotate_left(32)));
            for (_, plan) in work.plans.iter_mut().filter(|(_, plan)| !plan.contains("repeat =")) {
                if dice.chance(0.3) {
                    plan.insert_str(
                        0,
                        &format!("start = \"sol 0 + {}ms\"\n", dice.moment(&(0..now))),
                    );
                }
            }
        }
        if REACTING_SEEDS.contains(&seed) {
            outputs::add(dice, &mut work.plans);
            if seed >= FIRST_GATED_SEED {
                gates::add(dice, &mut work.plans);
            }
            reactions::add_editions(dice, &mut work.plans);
        }
        files.extend(work.plans);
        if seed.is_multiple_of(NEEDS_EVERY) && !twists.sole_hosts {
            needs::add(&mut Dice(SmallRng::seed_from_u64(!seed)), &mut files);
        }
        if twists.bad_nodes {
            bad_nodes::add(dice, &mut files, &roster, [now, duration]);
        }
        if is_of_family(seed, FIRST_DEVICE_SEED) {
            devices::add(dice, &mut files, &roster);
        }
        if (FIRST_SLEEPY_SEED..FIRST_MAILED_SEED).contains(&seed) {
            sleep::add(dice, &mut files, &roster.names[..roster.rovers], now..duration);
        }

        let everyone = roster.names.len();
        let mut case = Self {
            files,
            whims: Vec::new(),
            most_events: MOST_EVENTS,
            reactions: Vec::new(),
            options: Options {
                policy: policy.into(),
                fsync: dice.pick(&[5, 50, 500]),
                gather: dice.pick(&[0, 10, 200]),
                recheck: dice.span(10 * MINUTE, 2 * HOUR),
                thorough: true,
                aim_crashes: dice.chance(0.7),
                failing: [(FLAKY.into(), 0.3), (BROKEN.into(), 1.0)].into(),
                mishaps: if is_mailed { HOSTILE_POST } else { Mishaps::default() },
                dials_far: !is_mailed,
                may_name_retired_homes: true,
                ..Options::default()
            },
            calms,
            healed_at: now,
            has_room: roster.has_room(&group),
            has_quorum: group == weather.alive
                && (group.len() == everyone || everyone - roster.relays >= 4),
            has_ballast: twists.ballast,
            is_prompt: seed < FIRST_SLEEPY_SEED,
            group,
        };
        if seed >= FIRST_WIDE_SEED {
            let scenario = Scenario::from_files(&case.files).expect("the case is valid");
            case.whims = whims::draw(dice, &scenario, &spans, twists);
            if dice.chance(0.5) || twists.ballast {
                case.options.limits = small_limits(dice);
            }
            let (unsure, cut) = (dice.pick(&[0.0, 0.0, 0.0, 0.3, 1.0]), dice.pick(&[0.0, 0.2]));
            for name in roster.names.iter().filter(|_| dice.chance(unsure)) {
                case.options.unsure.insert(name.clone(), cut);
            }
            if twists.bad_nodes {
                bad_nodes::vary(dice, &roster, &mut case.options);
                if has_millions_of(seed, FIRST_DISTRUSTED_SEED) {
                    case.whims.extend(bad_nodes::distrust(dice, &scenario, now));
                }
            }
            if REACTING_SEEDS.contains(&seed) {
                case.reactions = reactions::draw(dice, &scenario, spans.iter().map(|it| &it.0));
            }
            if twists.ballast {
                case.whims.extend(ballast::draw(dice, &scenario, &case.group, now));
                if dice.chance(0.5) {
                    let storms = spans.iter().map(|it| &it.0);
                    case.whims.extend(ballast::put_twice(dice, &scenario, storms));
                }
            }
        }
        case
    }

    /// A guess at what the case costs, most of which goes to linked nodes that are idle.
    pub fn effort(&self) -> u64 {
        let calms = self.calms.iter().map(|(calm, linked)| (calm.end - calm.start, linked));
        let spans = calms.chain([(self.healed_at, &self.group)]);
        spans.map(|(span, linked)| span / MINUTE * linked.len().pow(2) as u64).sum()
    }
}

/// Whether it is a wide seed with the ten-millions digit of `first`.
fn is_of_family(seed: u64, first: u64) -> bool {
    seed >= FIRST_WIDE_SEED && seed / 10_000_000 % 10 == first / 10_000_000 % 10
}

fn has_millions_of(seed: u64, first: u64) -> bool {
    seed / 1_000_000 % 10 == first / 1_000_000 % 10
}

fn small_limits(dice: &mut Dice) -> SizeLimits {
    SizeLimits {
        basin_nodes: dice.pick(&[6, 8]),
        parcel_bytes: dice.pick(&[100, 2_000]),
        message_keys: dice.pick(&[3, 30]),
        unasked_bytes: dice.pick(&[10, 1_000]),
        crowd_items: dice.pick(&[5, 50]),
        awake_items: dice.pick(&[3, 30]),
        turn_items: dice.pick(&[1, 10]),
        turn_names: dice.pick(&[2, 20]),
        backlog_packs: dice.pick(&[2, 8]),
        offer_packs: 16,
        step_tasks: dice.pick(&[3, 100]),
        wants: 32,
        round_tasks: 16,
        plan_bytes: SizeLimits::REAL.plan_bytes,
        filed_after: MINUTE,
        repeats_ahead: MINUTE,
    }
}
