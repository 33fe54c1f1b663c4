//! Which of an input's revisions and redos the coming repeats read, and which a release leaves for them.

mod kept;
mod missed;

use corvid_core::ids::NodeId;
use corvid_core::io::Sealing;
use corvid_core::ledger::Shard;
use corvid_core::ledger::deeds::Deeds;
use corvid_core::ledger::runs::Shared;
use corvid_core::plan::PlanKey;

use super::*;

/// The table of plan `cal` reads its dark and its flat, and the pose of plan `geo`. The repeats read the table.
struct Story {
    bench: Bench,
    /// Those of the pose, dark, flat and table.
    arguments: [u32; 4],
    cal_starts: bool,
    /// Those of the last redo.
    warnings: Vec<String>,
}

const TASKS: [&str; 4] = ["pose", "dark", "flat", "table"];

impl Story {
    fn new(cal_starts: bool) -> Self {
        let mut story =
            Self { bench: Bench::new(), arguments: [0; 4], cal_starts, warnings: Vec::new() };
        story.bench.link_all();
        for plan in ["geo", "cal"] {
            let id = story.bench.submit(0, &story.file(plan));
            story.sign(0, id);
        }
        story
    }

    fn with_repeats() -> Self {
        let mut story = Self::new(false);
        story.stand(None);
        story
    }

    fn file(&self, name: &str) -> PlanDef {
        let task = |k: usize| BlockDef {
            name: TASKS[k].into(),
            each: Vec::new(),
            args: vec![self.arguments[k].to_string()],
            ..block("", 1, if k == 3 { &TASKS[..3] } else { &[] }, false)
        };
        let blocks = if name == "geo" { 0..1 } else { 1..4 }.map(task).collect();
        let keys = (name == "cal" && self.cal_starts).then_some(PlanKey::Start(0)).into_iter();
        PlanDef { name: name.into(), keys: keys.collect(), ..plan(0..4, blocks) }
    }

    /// Records the submission as the daemon does, and lets the plan run.
    fn sign(&mut self, node: usize, plan: PlanId) {
        self.bench.hosts[node].node.note_deed(plan, Deed::new("", Act::Submit, &[]));
        pass(&mut self.bench, 1);
    }

    fn stand(&mut self, start: Option<TimeOfDay>) {
        let repeat = Repeat { variable: "sol".into(), period: SOL, start, ..Repeat::default() };
        let draft = Draft::from_iter([block("map/{sol}", 1, &["table"], false)]);
        let daily = draft.into_standing("daily".into(), vec![], repeat, &self.bench.fleet).unwrap();
        let id = self.bench.submit(0, daily.def());
        self.sign(0, id);
    }

    /// The task that now stands for the name.
    fn task(&self, node: usize, name: &str) -> TaskId {
        let node = self.bench.hosts[node].node.inspect(0);
        node.producer(&node.latest(name).unwrap()).unwrap()
    }

    fn correct(&mut self, tasks: &[&str]) {
        for task in tasks {
            self.arguments[TASKS.iter().position(|it| it == task).unwrap()] += 1;
        }
        let (plan, now) = (maker(&self.bench, tasks[0]).unwrap().plan, self.bench.now);
        let file = self.file(if tasks[0] == "pose" { "geo" } else { "cal" });
        let reply = self.bench.hosts[0].node.revise(now, plan, file);
        let Ok(Reply::Submitted { plan, .. }) = reply else { panic!("{reply:?}") };
        self.sign(0, plan);
    }

    fn redo(&mut self, task: &str, name: &str) {
        self.redo_at(0, task, name, &[]);
    }

    fn redo_at(&mut self, node: usize, task: &str, name: &str, reading: &[&str]) {
        let (task, view) = (self.task(node, task), self.bench.hosts[node].node.inspect(0));
        let ids = Vec::from_iter(reading.iter().map(|it| view.plans_named(it)[0]));
        let earlier = Vec::from_iter(ids.iter().map(|&it| &**view.plan(it).unwrap()));
        let kin = view.kin_to_redo(task.plan, &ids).unwrap();
        let redo = kin.redo((task.plan, task.alone()), name, &earlier, Vec::new()).unwrap();
        let reply = self.bench.command(node, Command::Submit(redo.into_def()));
        let Ok(Reply::Submitted { plan, warnings, .. }) = reply else { panic!("{reply:?}") };
        self.warnings = warnings;
        self.sign(node, plan);
    }

    fn withdraw(&mut self, name: &str) {
        let (task, order) =
            (self.task(0, name), Order::Withdraw { reason: "-".into(), successor: None });
        let order = Command::Order { plan: task.plan, tasks: vec![task.alone()], order };
        self.bench.command(0, order).unwrap();
        pass(&mut self.bench, 1);
    }

    /// The next repeat reads the latest version of this name, also after a restart of its home.
    #[track_caller]
    fn reads(&mut self, name: &str) {
        for _ in 0..2 {
            let latest = self.bench.hosts[0].node.inspect(0).latest(name).unwrap();
            assert_eq!(input(&self.bench, "map/2/1"), latest);
            self.bench.restart(0, self.bench.hosts[0].disk.clone());
            self.bench.link_all();
            pass(&mut self.bench, 1);
        }
    }
}

#[test]
fn a_corrected_task_beats_the_copy_of_an_earlier_redo() {
    for corrected in [&["table"][..], &["dark", "table"]] {
        for cal_starts in [false, true] {
            let mut story = Story::new(cal_starts);
            story.stand(None);
            story.redo("table", "fix");
            story.reads("fix/table");
            story.correct(corrected);
            story.reads("table");
            story.correct(&["pose"]);
            story.reads("table");
            story.redo("table", "again");
            story.reads("again/table");
        }
    }
}

#[test]
fn a_redo_outlasts_revisions_that_only_take_its_task_along() {
    for name in ["a", "b", "c", "d"] {
        let mut story = Story::with_repeats();
        story.redo("dark", name);
        for corrected in ["pose", "flat", "pose"] {
            story.correct(&[corrected]);
            story.reads(&format!("{name}/table"));
        }
        story.correct(&["dark"]);
        story.reads("table");
    }
}

#[test]
fn a_correction_beats_a_redo_that_is_built_on_a_redo_of_the_earlier_text() {
    let mut story = Story::with_repeats();
    story.redo("pose", "fix");
    story.redo_at(0, "table", "after", &["fix"]);
    story.reads("after/table");
    story.correct(&["pose"]);
    story.reads("table");
}

#[test]
fn a_correction_beats_a_later_redo_that_had_not_heard_of_it() {
    for (corrected, redone) in [("table", "table"), ("dark", "dark"), ("dark", "table")] {
        let mut story = Story::with_repeats();
        isolate(&mut story.bench, &[1, 5]);
        story.correct(&[corrected]);
        story.redo_at(1, redone, "fix", &[]);
        story.bench.link_all();
        pass(&mut story.bench, 1);
        story.reads("table");
    }
}

#[test]
fn a_redo_from_before_the_standing_plan_is_passed_over_whatever_its_start() {
    for start in [None, Some(TimeOfDay::once(0)), Some(TimeOfDay::once(9 * HOUR))] {
        let mut story = Story::new(false);
        story.redo("table", "trial");
        story.stand(start);
        story.redo("trial/table", "second");
        story.reads("table");
        assert_eq!(story.bench.hosts[1].node.inspect(0).later_readers("trial/table"), [""; 0]);
    }
}

#[test]
fn a_redo_of_a_task_that_was_taken_along_is_read() {
    let mut story = Story::with_repeats();
    story.correct(&["pose"]);
    story.withdraw("table");
    story.redo("table", "fix");
    story.reads("fix/table");
}

#[test]
fn a_redo_that_is_built_on_a_withdrawn_redo_is_passed_over() {
    let mut story = Story::with_repeats();
    story.redo("dark", "fix");
    story.withdraw("fix/dark");
    story.reads("table");
    story.redo("pose", "one");
    story.redo_at(0, "table", "two", &["one"]);
    story.reads("two/table");
    story.withdraw("one/pose");
    story.reads("table");
}

#[test]
fn a_redo_is_dated_by_its_record_once_that_comes() {
    let mut story = Story::new(false);
    let (task, view) = (story.task(0, "table"), story.bench.hosts[0].node.inspect(0));
    let kin = view.kin_to_redo(task.plan, &[]).unwrap();
    let mut redo = kin.redo((task.plan, task.alone()), "fix", &[], vec![]).unwrap().into_def();
    redo.keys.insert(PlanKey::Start(20 * HOUR));
    let id = story.bench.submit(1, &redo);
    let deed = Deed { at: story.bench.now, node: NodeId(1), ..Deed::new("", Act::Submit, &[]) };
    pass(&mut story.bench, 1);
    story.stand(None);
    assert_eq!(input(&story.bench, "map/2/1"), "fix/table");
    let record = Shard::Deeds(Shared::new(Deeds([deed].into())));
    let record = Record::Shard(ShardKey::Deeds(id), record);
    story.bench.restart(5, [(record.key(), record)].into());
    story.bench.link_all();
    pass(&mut story.bench, 1);
    story.reads("table");
}

#[test]
fn a_release_leaves_the_redo_that_only_a_repeat_yet_to_be_made_will_read() {
    let (mut bench, tables) = with_a_table_for_each_sol(None);
    redo_second_table(&mut bench, tables);
    let release = Command::Release { prefixes: vec!["b/".into()], names: vec![] };
    bench.command(0, release).unwrap();
    bench.restart(1, bench.hosts[1].disk.clone());
    assert_eq!(restart_home_and_read_sol_22(&mut bench), "b/table/22/1");
    while !is_accepted(&bench, "map/22/1") {
        assert!(bench.now < 12 * SOL, "the repeat's input is deleted");
        pass(&mut bench, 6);
    }
    assert!(bench.run_until(|it| it.hosts[0].node.locate("b/table/22/1").is_none()));
}

/// Gives what the corrected task reads.
fn correct_second_repeat(bench: &mut Bench) -> String {
    correct_second_repeat_with(bench, "map/{sol}", "table")
}

/// The file has a block of that name and input, beside the usual one if that is another.
fn correct_second_repeat_with(bench: &mut Bench, name: &str, input: &str) -> String {
    let repeat = Repeat { variable: "sol".into(), period: SOL, ..Repeat::default() };
    let map = BlockDef { args: vec!["special".into()], ..block(name, 1, &[input], false) };
    let usual = (name != "map/{sol}").then(|| block("map/{sol}", 1, &["table"], false));
    let file = Draft::from_iter(usual.into_iter().chain([map])).into_standing(
        "daily".into(),
        vec![],
        repeat,
        &bench.fleet,
    );
    let plan = maker(bench, "map/2/1").unwrap().plan;
    bench.hosts[0].node.revise(bench.now, plan, file.unwrap().into_def()).unwrap();
    input_of_second_repeat(bench)
}

fn input_of_second_repeat(bench: &Bench) -> String {
    input(bench, &bench.hosts[0].node.inspect(0).latest("map/2/1").unwrap())
}

#[test]
fn a_corrected_repeat_takes_up_a_redo_when_it_is_revised_again() {
    let mut story = Story::with_repeats();
    assert_eq!(correct_second_repeat(&mut story.bench), "table");
    story.redo("table", "fix");
    assert!(story.warnings.concat().contains("of daily-2 still"), "{:?}", story.warnings);
    assert_eq!(correct_second_repeat(&mut story.bench), "fix/table");
}

#[test]
fn a_correction_is_outdated_while_it_reads_what_its_repeat_no_longer_does() {
    for (block, name) in [("map/{sol}", "map/2/1"), ("added/{sol}", "added/2/1")] {
        let (mut story, mut taint) = (Story::with_repeats(), Arc::<Taint>::default());
        // As a node finds it that has traced all along, and one that begins afresh.
        let mut cause = |story: &Story| {
            let (node, task) = (story.bench.hosts[3].node.inspect(0), story.task(3, name));
            if let Some(untraced) = node.outdates(&taint) {
                taint = Arc::new(untraced.trace());
            }
            assert_eq!(taint.validity(task), node.taint().validity(task));
            let input = taint.validity(task).outdated?.input;
            Some(node.plan(input.plan)?.name(input.index))
        };
        let correct = |story: &mut Story, input| {
            correct_second_repeat_with(&mut story.bench, block, input);
            pass(&mut story.bench, 1);
        };
        correct(&mut story, "table");
        assert_eq!(cause(&story), None);
        story.redo("table", "fix");
        assert_eq!(cause(&story).as_deref(), Some("table"), "{name} passes for the latest");
        story.withdraw("fix/table");
        assert_eq!(cause(&story), None);
        story.redo("table", "second");
        correct(&mut story, "table");
        assert_eq!(cause(&story), None);
        story.redo("table", "third");
        assert_eq!(cause(&story).as_deref(), Some("second/table"));
        correct(&mut story, "table");
        assert_eq!(cause(&story), None);
    }
}

#[test]
fn it_is_not_if_it_names_the_redo_that_it_reads() {
    let mut story = Story::with_repeats();
    story.redo("table", "fix");
    correct_second_repeat_with(&mut story.bench, "map/{sol}", "fix/table");
    story.redo("table", "second");
    assert_eq!(input(&story.bench, "map/3/1"), "second/table");
    let node = story.bench.hosts[0].node.inspect(0);
    assert_eq!(node.taint().validity(story.task(0, "map/2/1")).outdated, None);
}

#[test]
#[should_panic(expected = "the correction misses the redo")]
fn known_issue_a_corrected_repeat_takes_up_a_redo_by_itself() {
    let mut story = Story::with_repeats();
    correct_second_repeat(&mut story.bench);
    story.redo("table", "fix");
    assert_eq!(input(&story.bench, "map/3/1"), "fix/table");
    assert_eq!(input_of_second_repeat(&story.bench), "fix/table", "the correction misses the redo");
}

#[test]
fn an_order_for_a_skipped_task_does_not_take_back_the_gather_that_left_it_out() {
    for order in [Order::Cancel, Order::Withdraw { reason: "-".into(), successor: None }] {
        let mut story = Story::new(false);
        let tile = block("tile", 1, &["never/{i}"], false);
        let mosaic = BlockDef { gather: true, ..block("mosaic", 1, &["tile/1", "dark"], false) };
        let base = story.bench.submit(0, &plan(0..4, vec![tile, mosaic]));
        let seal = Sealing { prefix: "never/".into(), empty: true, partial: true };
        story.bench.command(0, Command::Seal(seal)).unwrap();
        story.sign(0, base);
        let blocks = [block("map/{sol}", 1, &["mosaic/1"], false)];
        let daily = standing(&story.bench, "daily", blocks.into_iter());
        let daily = story.bench.submit(0, daily.def());
        story.sign(0, daily);
        story.redo("tile/1", "fix");
        assert!(is_accepted(&story.bench, "fix/mosaic/1"));
        let tile = story.task(0, "fix/tile/1");
        let order = Command::Order { plan: tile.plan, tasks: vec![tile.alone()], order };
        story.bench.command(0, order).unwrap();
        pass(&mut story.bench, 1);
        assert_eq!(input(&story.bench, "map/14/1"), "fix/mosaic/1");
    }
}
