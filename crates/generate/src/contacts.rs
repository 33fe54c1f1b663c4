//! Which nodes meet, and when.

use std::ops::Range;

use itertools::Itertools;
use rand::prelude::*;
use rand_distr::{Exp1, StandardNormal};

use crate::fleet::{Survey, lander, rover};
use crate::shape::{Foresight, Shape, Stream};
use crate::terrain::{Cut, Terrain};
use crate::{HOUR, Regime, SOL};

const SHORTEST_S: f64 = 90.0;
/// The sigma of the logarithm of a contact's length.
const LENGTH_SPREAD: f64 = 0.8;
/// The share of windows that a typical forecast invents, and the share that it misses.
const ERROR_SHARE: f64 = 0.1;
const SLIP_S: f64 = 60.0;
/// When the moving rover is on its way.
const MOVE: Range<f64> = 0.5 * SOL..0.5 * SOL + 2.0 * HOUR;

/// How a pair meets while terrain allows.
#[derive(Clone, Copy)]
struct Habit {
    median_s: f64,
    mean_gap_h: f64,
    mbit_s: &'static [f64],
}

const CLOSE: &[f64] = &[10.0, 20.0, 40.0];
const DISTANT: &[f64] = &[2.0, 10.0, 20.0];
const TEAMMATES: Habit = Habit { median_s: 400.0, mean_gap_h: 1.0, mbit_s: CLOSE };
const CONVOY: Habit = Habit { median_s: 1.5 * HOUR, mean_gap_h: 0.1, mbit_s: CLOSE };
const NEXT_TEAM: Habit = Habit { median_s: 150.0, mean_gap_h: 2.0, mbit_s: DISTANT };
const OWN_LANDER: Habit = Habit { median_s: 300.0, mean_gap_h: 1.0, mbit_s: CLOSE };
const FAR_LANDER: Habit = Habit { mean_gap_h: 3.0, ..OWN_LANDER };
const SECOND_LANDER: Habit = Habit { median_s: 150.0, mean_gap_h: 3.0, mbit_s: DISTANT };
const BETWEEN_LANDERS: Habit = Habit { median_s: 1_800.0, mean_gap_h: 2.0, mbit_s: &[100.0] };
const BETWEEN_BASINS: Habit = Habit { median_s: 600.0, mean_gap_h: 4.0, mbit_s: &[20.0] };
const TO_GROUND: Habit = Habit { median_s: 2.0 * HOUR, mean_gap_h: 8.0, mbit_s: &[100.0] };

/// An orbiter rises this often, and comes into each node's view within [`RISING_S`].
const ORBIT_S: f64 = 2.0 * HOUR;
const RISING_S: f64 = 120.0;
const PASS_S: f64 = 600.0;
/// The share of the passes that fail. No forecast knows which.
const FAILED_PASSES: f64 = 0.05;

#[derive(Clone, Copy)]
enum Pattern {
    Random(Habit),
    Passes { mbit_s: f64 },
}

/// A time in which a pair may meet, as it happens and as a typical forecast has it.
struct Window {
    real: Option<Range<f64>>,
    told: Option<Range<f64>>,
    mbit_s: f64,
}

/// One end of a link.
#[derive(Clone, Default)]
struct End {
    name: String,
    /// A rover's number and team.
    seat: Option<(u32, usize)>,
    /// When it is somewhere else.
    away: Option<Range<f64>>,
}

struct Link {
    ends: [End; 2],
    pattern: Pattern,
}

struct Row<'l> {
    during: Range<f64>,
    link: &'l Link,
    mbit_s: f64,
}

/// The text of the real contacts, and of the forecast.
pub fn draw(shape: &Shape, survey: &Survey, terrain: &Terrain) -> (String, Option<String>) {
    let links = links(shape, survey);
    let [real, typical] = rows(shape, &links, terrain, Stream::Contacts);
    let real = csv(shape, real);
    let forecast = match shape.forecast {
        _ if shape.regime == Regime::CutOffTeams => None,
        Foresight::Typical => Some(csv(shape, typical)),
        Foresight::Exact => Some(real.clone()),
        Foresight::Wrong => {
            let elsewhere = Terrain::new(shape, survey, Stream::WrongTerrain);
            let [_, unrelated] = rows(shape, &links, &elsewhere, Stream::WrongContacts);
            Some(csv(shape, unrelated))
        }
        Foresight::None => None,
    };
    (real, forecast)
}

fn links(shape: &Shape, survey: &Survey) -> Vec<Link> {
    let fixed = |name| End { name, ..End::default() };
    let seat = |number, team| End { name: rover(number), seat: Some((number, team)), away: None };
    let mut crews: Vec<Vec<End>> = (survey.teams.iter().enumerate())
        .map(|(k, team)| team.rovers.clone().map(|number| seat(number, k)).collect())
        .collect();
    if shape.moving_rover && crews.len() > 1 {
        // The middle of the last basin, since its last team is the first team's neighbour.
        let last_basin =
            survey.teams.iter().positions(|t| t.basin + 1 == survey.basins.len()).collect_vec();
        let team = last_basin[last_basin.len() / 2];
        crews[0][0].away = Some(MOVE.start..f64::INFINITY);
        crews[team].push(End { away: Some(f64::NEG_INFINITY..MOVE.end), ..seat(1, team) });
    }

    let mut rng = shape.rng(Stream::Neighbours);
    let mut links = Vec::new();
    let mut link = |a: &End, b: &End, habit| {
        if a.name != b.name {
            links.push(Link { ends: [a.clone(), b.clone()], pattern: Pattern::Random(habit) });
        }
    };
    for (k, (team, crew)) in survey.teams.iter().zip(&crews).enumerate() {
        let landers = &survey.basins[team.basin].landers;
        let nth_lander =
            |n: u32| fixed(lander(landers.start + (team.rank + n) % landers.len() as u32));
        for (a, b) in crew.iter().tuple_combinations() {
            link(a, b, if shape.regime == Regime::Drives { CONVOY } else { TEAMMATES });
        }
        if shape.regime.has_orbiter() {
            continue;
        }
        for member in crew {
            // Every fourth team is far out, and needs its neighbours to carry some of its data.
            if team.rank % 4 == 3 {
                link(member, &nth_lander(0), FAR_LANDER);
            } else {
                link(member, &nth_lander(0), OWN_LANDER);
                link(member, &nth_lander(1), SECOND_LANDER);
            }
            if crews.len() > 1 {
                let next = &crews[(k + 1) % crews.len()];
                for other in next.choose_multiple(&mut rng, 2) {
                    link(member, other, NEXT_TEAM);
                }
            }
        }
    }
    for basin in &survey.basins {
        for (a, b) in basin.landed().tuple_combinations() {
            link(&fixed(lander(a)), &fixed(lander(b)), BETWEEN_LANDERS);
        }
        if let first @ 2.. = basin.landers.start {
            link(&fixed(lander(first - 1)), &fixed(lander(first)), BETWEEN_BASINS);
        }
    }
    for (archive, number) in (1..=shape.archives).cartesian_product(survey.landers()) {
        link(&fixed(format!("archive-{archive}")), &fixed(lander(number)), TO_GROUND);
    }
    for (b, basin) in survey.basins.iter().enumerate() {
        let Some(orbiter) = basin.orbiter else { continue };
        let crews = survey.teams.iter().zip(&crews).filter(|(team, _)| team.basin == b);
        let rovers = crews.flat_map(|(_, crew)| crew).map(|member| (member.clone(), 10.0));
        let landers = basin.landed().map(|number| (fixed(lander(number)), 100.0));
        for (end, mbit_s) in rovers.chain(landers) {
            let ends = [end, fixed(lander(orbiter))];
            links.push(Link { ends, pattern: Pattern::Passes { mbit_s } });
        }
    }
    links
}

impl Link {
    fn cuts(&self, terrain: &Terrain) -> Vec<Cut> {
        let seats = || self.ends.iter().filter_map(|end| end.seat);
        let away = self.ends.iter().filter_map(|end| end.away.clone());
        let mut cuts: Vec<_> = away.map(|during| Cut { during, foreseen: true }).collect();
        cuts.extend_from_slice(&terrain.storms);
        let teammates = seats().count() == 2 && seats().map(|(_, team)| team).all_equal();
        for (number, team) in seats() {
            cuts.extend_from_slice(&terrain.of_rover[number as usize - 1]);
            if !teammates {
                cuts.extend_from_slice(&terrain.of_team[team]);
            }
        }
        if seats().count() == 1 {
            cuts.extend_from_slice(&terrain.of_landers);
        }
        if let Some(party) = &terrain.party
            && seats().filter(|&(_, team)| team < party.teams).count() == 1
        {
            cuts.push(Cut { during: party.during.clone(), foreseen: false });
        }
        cuts
    }
}

/// What happens, and a typical forecast of it.
fn rows<'l>(
    shape: &Shape,
    links: &'l [Link],
    terrain: &Terrain,
    stream: Stream,
) -> [Vec<Row<'l>>; 2] {
    let mut rng = shape.rng(stream);
    let (mut real, mut told) = (Vec::new(), Vec::new());
    for link in links {
        let cuts = link.cuts(terrain);
        let windows = match link.pattern {
            Pattern::Random(habit) => meetings(shape, habit, &mut rng),
            Pattern::Passes { mbit_s } => passes(shape, mbit_s, &mut rng),
        };
        for window in windows {
            let row = |during| Row { during, link, mbit_s: window.mbit_s };
            let foreseen = cuts.iter().filter(|cut| cut.foreseen);
            real.extend(window.real.and_then(|it| until_cut(it, cuts.iter())).map(row));
            told.extend(window.told.and_then(|it| until_cut(it, foreseen)).map(row));
        }
    }
    [real, told]
}

fn meetings(shape: &Shape, habit: Habit, rng: &mut impl Rng) -> Vec<Window> {
    let Habit { median_s, mean_gap_h, mbit_s } = habit;
    let (mut windows, mut end) = (Vec::new(), 0.0);
    loop {
        let start = end + rng.sample::<f64, _>(Exp1) * mean_gap_h * HOUR / shape.regime.frequency();
        if start >= shape.duration() {
            return windows;
        }
        let [spread, slip]: [f64; 2] = [(); 2].map(|()| rng.sample(StandardNormal));
        end = start + (median_s * (LENGTH_SPREAD * spread).exp()).max(SHORTEST_S);
        let mbit_s = *mbit_s.choose(rng).expect("every habit has a rate");
        let fate: f64 = rng.random();
        let slipped = (start + slip * SLIP_S).max(0.0)..end + slip * SLIP_S;
        let real = (fate >= ERROR_SHARE).then_some(start..end);
        windows.push(Window { real, told: (fate < 1.0 - ERROR_SHARE).then_some(slipped), mbit_s });
    }
}

fn passes(shape: &Shape, mbit_s: f64, rng: &mut impl Rng) -> Vec<Window> {
    let rises = (0..).map(|orbit| (f64::from(orbit) + 0.5) * ORBIT_S);
    let pass = |rise: f64| {
        let start = rise + rng.random_range(0.0..RISING_S);
        let real = (!rng.random_bool(FAILED_PASSES)).then_some(start..start + PASS_S);
        Window { real, told: Some(start..start + PASS_S), mbit_s }
    };
    rises.take_while(|&rise| rise < shape.duration()).map(pass).collect()
}

/// The part of a window before any cut, in whole seconds, if it is long enough for a contact.
fn until_cut<'c>(window: Range<f64>, cuts: impl Iterator<Item = &'c Cut>) -> Option<Range<f64>> {
    let ahead = cuts.filter(|cut| cut.during.end > window.start);
    let end = ahead.map(|cut| cut.during.start).fold(window.end, f64::min);
    Some(window.start.round()..end.round()).filter(|span| span.end - span.start >= SHORTEST_S)
}

fn csv(shape: &Shape, mut rows: Vec<Row>) -> String {
    rows.sort_by(|a, b| a.during.start.total_cmp(&b.during.start));
    let lines = rows.iter().format_with("", |Row { during, link, mbit_s }, write| {
        let ([a, b], rate) = (&link.ends, mbit_s * 1e6 * shape.link_rate);
        let rate = if a.seat.or(b.seat).is_some() { shape.regime.rover_bit_s(rate) } else { rate };
        write(&format_args!("{},{},{},{},{rate:.0}\n", during.start, during.end, a.name, b.name))
    });
    format!("start,end,a,b,rate\n{lines}")
}
