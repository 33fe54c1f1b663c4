//! Random raw data, plans and planners' requests.

use std::ops::Range;

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};

use super::case::{Dice, Twists, quoted};
use super::fleet::{BROKEN, FLAKY, Roster, STEADY};

/// More tasks than one batch has.
const WIDE: &str = "i = \"1..3\", p = \"1..700\"";
/// As many, of which only the last 300 have an input. The first batch ends among those. With a
/// differing run of each on every node, all 2,100 cost as much as sixty other cases.
const WIDE_AT_THE_SEAM: &str = "i = [4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 1, 2, 3], p = \"1..100\"";

#[derive(Default)]
pub struct Work {
    twists: Twists,
    /// The policy runs most tasks on most nodes.
    pub is_repeated: bool,
    /// How many storms have had their work.
    rounds: usize,
    /// Blocks of the scenario.
    pub blocks: String,
    /// Names and texts.
    pub plans: Vec<(String, String)>,
    /// The latest plan's home, and when it is submitted.
    pub home: Option<(NodeId, Millis)>,
}

/// The `name`, `each` and `inputs` of one `[[tasks]]` block.
type Stage<'a> = (String, &'a str, Vec<String>);

/// The raw data of one `[[produce]]` block.
struct Stream<'a> {
    name: &'a str,
    each: &'a str,
    size: &'a str,
    priority: u64,
}

impl Work {
    pub fn new(twists: Twists) -> Self {
        Self { twists, ..Self::default() }
    }

    /// Adds one storm's raw data, and a plan over it.
    pub fn add(
        &mut self,
        dice: &mut Dice,
        roster: &Roster,
        alive: &[NodeId],
        storm: &Range<Millis>,
    ) {
        let round = self.rounds;
        let anyone = |dice: &mut Dice| roster.name(dice.pick(alive));
        let (producers, groups) = (dice.between(1, roster.rovers as u64), dice.between(1, 5));
        let by_group = format!("r = \"1..{producers}\", g = \"1..{groups}\"");
        let by_item = format!("{by_group}, i = \"1..3\"");

        let sizes: &[_] =
            if roster.is_tight { &["15 MB", "40 MB"] } else { &["1 kB", "1 MB", "20 MB"] };
        let (raw, map) = (format!("raw/{round}/{{r}}/{{g}}/{{i}}"), format!("map/{round}"));
        let frames = Stream { name: &raw, each: &by_item, size: dice.pick(sizes), priority: 5 };
        self.produce("rover-{r}", &frames, storm);
        let at = dice.moment(storm);
        let stream = Stream { name: &map, each: "", size: "30 MB", priority: dice.between(0, 9) };
        self.produce(anyone(dice), &stream, &(at..at));
        // Small items of several priorities keep several packs open at once.
        let by_note = format!("r = \"1..{producers}\", i = \"1..6\"");
        for number in 0..dice.pick(&[0, 1, 3]) {
            let name = &format!("raw/{round}/{{r}}/note-{number}/{{i}}");
            let (size, priority) = (dice.pick(&["1 kB", "1 MB"]), dice.pick(&[0, 5, 7, 8, 9]));
            let from = if dice.chance(0.5) { storm.start } else { dice.moment(storm) };
            let notes = Stream { name, each: &by_note, size, priority };
            self.produce("rover-{r}", &notes, &(from..storm.end));
        }

        let mut plan = format!("name = \"plan-{round}\"\n");
        if alive.len() >= 4 && dice.chance(0.2) {
            let witnesses = alive.iter().rev().take(4).map(|&node| roster.name(node));
            plan += &format!("witnesses = {:?}\n", witnesses.collect::<Vec<_>>());
        }
        let first = format!("first/{round}/{{r}}/{{g}}");
        let mut stages = vec![(format!("{first}/{{i}}"), by_item.as_str(), vec![raw])];
        if dice.chance(0.8) {
            let gathered = format!("{first}/{{1..3}}");
            stages.push((format!("gather/{round}/{{r}}/{{g}}"), &by_group, vec![gathered]));
            if dice.chance(0.5) {
                let all = format!("gather/{round}/{{1..{producers}}}/1");
                stages.push((format!("top/{round}"), "", vec![all]));
            }
        }
        if round > 0 && dice.chance(0.6) {
            let inputs = [round - 1, round].map(|round| format!("first/{round}/1/1/{{i}}"));
            stages.push((format!("across/{round}/{{i}}"), "i = \"1..3\"", inputs.into()));
        }
        if dice.chance(0.4) {
            stages.push((format!("free/{round}/{{i}}"), "i = \"1..20\"", Vec::new()));
        }
        if dice.chance(0.02) {
            let inputs = vec![format!("raw/{round}/1/1/{{i}}")];
            let each = if self.is_repeated { WIDE_AT_THE_SEAM } else { WIDE };
            stages.push((format!("wide/{round}/{{i}}/{{p}}"), each, inputs));
        }
        if dice.chance(0.2) {
            stages.push((format!("never/{round}"), "", vec!["raw/never".into()]));
        }
        let by_wait = format!("r = \"1..{producers}\", i = \"1..40\"");
        if dice.chance(0.2) {
            // A rover with many tasks in hand is slow to close its packs and to tell its news.
            let inputs = vec!["raw/never/{r}/{i}".into()];
            stages.push((format!("later/{round}/{{r}}/{{i}}"), &by_wait, inputs));
        }
        if self.twists.rereads {
            let earlier = dice.between(0, round as u64);
            let old = [format!("raw/{earlier}/1/1/{{i}}"), format!("first/{earlier}/1/1/{{i}}")];
            let mut inputs = vec![dice.pick(&[&old[0], &old[1]]).clone()];
            if dice.chance(0.5) {
                inputs.push("raw/never".into());
            }
            stages.push((format!("again/{round}/{{i}}"), "i = \"1..3\"", inputs));
        }
        let from_zero = format!("{by_group}, i = \"0..1\"");
        if self.twists.void_leads {
            // No frame has the number 0.
            let (frames, scans) =
                (format!("raw/{round}/{{r}}/{{g}}"), format!("scan/{round}/{{r}}/{{g}}"));
            stages.push((format!("{scans}/{{i}}"), &from_zero, vec![format!("{frames}/{{i}}")]));
            let inputs =
                dice.pick(&[&format!("{frames}/{{0..3}}"), &format!("{scans}/{{0..1}}")]).clone();
            stages.push((format!("sweep/{round}/{{r}}/{{g}}"), &by_group, vec![inputs]));
        }
        for stage in stages {
            plan += &self.block(dice, roster, alive, stage);
        }
        let file = format!("plan-{round}.toml");
        let submitted = if dice.chance(0.5) { storm.start } else { dice.moment(storm) };
        let home = dice.pick(alive);
        let named = self.name_home(dice, roster, alive, &mut plan);
        self.home = Some((named.unwrap_or(home), submitted));
        self.request("submit", submitted, roster.name(home), &format!("plan = \"{file}\""));
        self.plans.push((file, plan));

        let this_plan = format!("plan = \"plan-{round}\"");
        let requests = [
            ("pin", format!("names = [\"{map}\", \"raw/{round}/1/1/1\"]")),
            ("throttle", "slots = 0\nfor = \"1h\"".into()),
            ("amend", format!("{this_plan}\npriority = 9\ndeadline = \"3h\"")),
            ("cancel", format!("{this_plan}\ntasks = [\"first/{round}/1/1/{{2..3}}\"]")),
        ];
        for (block, keys) in requests {
            if dice.chance(0.15) {
                self.request(block, dice.moment(&(submitted..storm.end)), anyone(dice), &keys);
            }
        }
        self.add_decrees(dice, roster, alive, storm, producers);
        if self.twists.standing_plans && dice.chance(0.7) {
            self.add_standing_plan(dice, roster, alive, (home, submitted));
        }
        self.rounds += 1;
    }

    fn name_home(
        &self,
        dice: &mut Dice,
        roster: &Roster,
        alive: &[NodeId],
        plan: &mut String,
    ) -> Option<NodeId> {
        let home = (self.twists.relays && dice.chance(0.7)).then(|| dice.pick(alive))?;
        plan.insert_str(0, &format!("home = \"{}\"\n", roster.name(home)));
        Some(home)
    }

    fn block(
        &self,
        dice: &mut Dice,
        roster: &Roster,
        alive: &[NodeId],
        stage: Stage<'_>,
    ) -> String {
        let (name, each, mut inputs) = stage;
        if dice.chance(0.25) {
            inputs.push(format!("map/{}", self.rounds));
        }
        let longest = if name.starts_with("wide") { 5 * SECOND } else { 10 * MINUTE };
        let mut block = format!(
            "\n[[tasks]]\nname = \"{name}\"\neach = {{ {each} }}\ninputs = {inputs:?}\n\
             kind = \"{}\"\nruntime = {}\noutput_size = \"{}\"\ndeadline = {}\npriority = {}\n",
            if dice.chance(0.85) { STEADY } else { dice.pick(&[FLAKY, FLAKY, BROKEN]) },
            quoted(dice.span(2 * SECOND, longest)),
            dice.pick(if longest < MINUTE { &["100 B"] } else { &["100 B", "200 kB", "3 MB"] }),
            quoted(dice.span(30 * MINUTE, 24 * HOUR)),
            dice.between(0, 9),
        );
        let verify = dice.chance(0.15);
        block += &format!("verify = {verify}\n");
        if self.twists.sole_hosts && !verify && dice.chance(0.4) {
            block += &format!("nodes = {:?}\n", [roster.name(dice.pick(&roster.workers))]);
        }
        if name.starts_with("sweep") || name.starts_with("gather") && dice.chance(0.5) {
            block += "gather = true\n";
        }
        for (key, chance, [open, close]) in [("near", 0.7, ["", ""]), ("deliver", 0.25, ["[", "]"])]
        {
            let own = each.starts_with('r') && dice.chance(0.75);
            let node = if own { "rover-{r}" } else { roster.name(dice.pick(alive)) };
            if dice.chance(chance) {
                block += &format!("{key} = {open}\"{node}\"{close}\n");
            }
        }
        block
    }

    /// Its last repeat begins within a day, so that there is time left to finish it.
    fn add_standing_plan(
        &mut self,
        dice: &mut Dice,
        roster: &Roster,
        alive: &[NodeId],
        (home, submitted): (NodeId, Millis),
    ) {
        let (round, every) = (self.rounds, quoted(dice.span(HOUR, 6 * HOUR)));
        let mut plan =
            format!("name = \"standing-{round}\"\nrepeat = {{ every = {every}, last = 4 }}\n");
        let (frame, result) =
            (format!("raw/{round}/1/1/{{i}}"), format!("first/{round}/1/1/{{i}}"));
        let inputs = dice.pick(&[&[][..], &[frame], &[result]]).to_vec();
        let stage = (format!("daily/{round}/{{sol}}/{{i}}"), "i = \"1..3\"", inputs);
        plan += &self.block(dice, roster, alive, stage);
        self.name_home(dice, roster, alive, &mut plan);
        let file = format!("standing-{round}.toml");
        self.request("submit", submitted, roster.name(home), &format!("plan = \"{file}\""));
        self.plans.push((file, plan));
    }

    /// Releases and seals, at any moment, so also while the data that they concern is being put.
    fn add_decrees(
        &mut self,
        dice: &mut Dice,
        roster: &Roster,
        alive: &[NodeId],
        storm: &Range<Millis>,
        producers: u64,
    ) {
        let round = self.rounds;
        let own = |rover| format!("raw/{round}/{rover}/");
        for _ in 0..dice.pick(&[0, 0, 1, 4]) {
            let of_a_rover = own(dice.between(1, producers));
            let prefix = dice.pick(&["raw/", "raw/", &of_a_rover, "map/", "first/", "free/"]);
            let (at, node) = (dice.moment(storm), roster.name(dice.pick(alive)));
            self.request("release", at, node, &format!("prefix = \"{prefix}\""));
        }
        let share = if self.twists.void_leads { 1.0 } else { dice.pick(&[0.0, 0.0, 0.5, 1.0]) };
        for rover in 1..=producers {
            if dice.chance(share) {
                let at = if dice.chance(0.3) { storm.end } else { dice.moment(storm) };
                let prefix = format!("prefix = \"{}\"", own(rover));
                self.request("seal", at, &format!("rover-{rover}"), &prefix);
            }
        }
    }

    fn produce(&mut self, node: &str, stream: &Stream<'_>, span: &Range<Millis>) {
        let Stream { name, each, size, priority } = stream;
        self.blocks += &format!(
            "\n[[produce]]\nnode = \"{node}\"\nname = \"{name}\"\neach = {{ {each} }}\n\
             size = \"{size}\"\npriority = {priority}\nfrom = {}\nto = {}\n",
            quoted(span.start),
            quoted(span.end),
        );
    }

    fn request(&mut self, block: &str, at: Millis, node: &str, keys: &str) {
        self.blocks += &format!("\n[[{block}]]\nat = {}\nnode = \"{node}\"\n{keys}\n", quoted(at));
    }
}
