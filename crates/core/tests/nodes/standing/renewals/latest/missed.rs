//! A revision has copied a repeat's task, so that the task cannot follow a redo by itself.

use super::*;

/// Each map reads the table, the mask of a plan of its own, and its sol's frame, which comes when it is asked for.
struct Maps {
    story: Story,
    /// That of a node which has traced all along.
    taint: Arc<Taint>,
    masks: u32,
}

impl Maps {
    fn new() -> Self {
        let mut maps = Self { story: Story::new(false), taint: Arc::default(), masks: 0 };
        for def in [maps.single("mask"), maps.file("table", "usual")] {
            let id = maps.story.bench.submit(0, &def);
            maps.story.sign(0, id);
        }
        maps
    }

    fn single(&self, name: &str) -> PlanDef {
        let args = vec![self.masks.to_string()];
        let task = BlockDef { name: name.into(), each: vec![], args, ..block("", 1, &[], false) };
        PlanDef { name: name.replace('/', "-"), ..plan(0..4, vec![task]) }
    }

    fn file(&self, table: &str, word: &str) -> PlanDef {
        let repeat = Repeat { variable: "sol".into(), period: SOL, ..Repeat::default() };
        let map = block("map/{sol}", 1, &[table, "mask", "frame/{sol}"], false);
        let draft = Draft::from_iter([BlockDef { args: vec![word.into()], ..map }]);
        let fleet = &self.story.bench.fleet;
        draft.into_standing("daily".into(), vec![], repeat, fleet).unwrap().into_def()
    }

    fn revise(&mut self, name: &str, file: PlanDef) {
        let bench = &mut self.story.bench;
        let plan = maker(bench, name).unwrap().plan;
        if let Reply::Submitted { plan, .. } =
            bench.hosts[0].node.revise(bench.now, plan, file).unwrap()
        {
            self.story.sign(0, plan);
        }
    }

    fn correct(&mut self, sol: u32) {
        self.revise(&format!("map/{sol}/1"), self.file("table", "special"));
    }

    fn revise_mask(&mut self) {
        self.masks += 1;
        self.revise("mask", self.single("mask"));
    }

    /// Lets the sol's map be accepted, and the sol end.
    fn run(&mut self, sol: u32) {
        let frame = self.single(&format!("frame/{sol}"));
        self.story.bench.submit(0, &frame);
        pass(&mut self.story.bench, (25 * u64::from(sol)).max(1));
        assert!(self.story.bench.accepted.contains_key(&self.map(sol)));
    }

    fn map(&self, sol: u32) -> TaskId {
        self.story.task(3, &format!("map/{sol}/1"))
    }

    /// The plain name of the table that the map reads, and whether the map is outdated.
    #[track_caller]
    fn is(&mut self, sol: u32, table: &str, is_outdated: bool) {
        let (node, task) = (self.story.bench.hosts[3].node.inspect(0), self.map(sol));
        if let Some(untraced) = node.outdates(&self.taint) {
            self.taint = Arc::new(untraced.trace());
        }
        let validity = node.taint().validity(task);
        assert_eq!(self.taint.validity(task), validity);
        let input = node.plan(task.plan).unwrap().input(task.index, 0);
        let plain = input.split('@').next().unwrap();
        assert_eq!((plain, validity.outdated.is_some()), (table, is_outdated));
    }
}

/// The second map is corrected, misses a redo, and is accepted.
fn missed() -> Maps {
    let mut maps = Maps::new();
    maps.correct(2);
    maps.story.redo("table", "fix");
    maps.run(2);
    maps.is(2, "table", true);
    maps
}

#[test]
fn the_mark_ends_when_the_redo_loses_its_place_after_the_repeat_has_run() {
    let endings: [fn(&mut Story); 2] = [|it| it.withdraw("fix/table"), |it| it.correct(&["table"])];
    for end in endings {
        let mut maps = missed();
        end(&mut maps.story);
        maps.is(2, "table", false);
        maps.story.redo("table", "too-late");
        let task = maps.map(2);
        maps.correct(2);
        maps.is(2, "table", false);
        assert_eq!(maps.map(2), task, "a right result is replaced");
    }
}

#[test]
fn a_withdrawal_falls_back_on_the_redo_before() {
    let mut maps = Maps::new();
    maps.correct(2);
    maps.story.redo("table", "fix");
    maps.story.redo("table", "second");
    maps.run(2);
    maps.story.withdraw("second/table");
    maps.is(2, "table", true);
    maps.correct(2);
    maps.is(2, "fix/table", false);
}

#[test]
fn revising_a_repeat_that_ran_on_a_withdrawn_redo_leaves_that() {
    let mut maps = Maps::new();
    maps.story.redo("table", "fix");
    maps.run(2);
    maps.story.withdraw("fix/table");
    maps.revise("map/2/1", maps.file("table", "usual"));
    maps.is(2, "table", false);
}

#[test]
fn the_mark_stays_when_another_input_is_revised() {
    let mut maps = missed();
    for _ in 0..2 {
        let task = maps.map(2);
        maps.revise_mask();
        assert_ne!(maps.map(2), task);
        maps.is(2, "table", true);
    }
    maps.correct(2);
    maps.is(2, "fix/table", false);
}

#[test]
fn a_repeat_that_has_begun_is_marked_unless_it_ran_before_the_redo() {
    let copyings: [fn(&mut Maps); 2] = [|it| it.correct(0), Maps::revise_mask];
    for copy in copyings {
        for has_run in [false, true] {
            let mut maps = Maps::new();
            copy(&mut maps);
            if has_run {
                let frame = maps.single("frame/0");
                maps.story.bench.submit(0, &frame);
                pass(&mut maps.story.bench, 1);
            }
            maps.story.redo("table", "fix");
            maps.is(0, "table", !has_run);
            maps.correct(0);
            maps.is(0, if has_run { "table" } else { "fix/table" }, false);
        }
    }
}

#[test]
fn a_revision_falls_back_on_a_redo_that_no_round_has_read() {
    let mut maps = Maps::new();
    maps.story.redo("table", "good");
    maps.story.redo("table", "bad");
    assert_eq!(maker(&maps.story.bench, "map/8/1"), None);
    maps.run(8);
    maps.story.withdraw("bad/table");
    maps.revise("map/8/1", maps.file("table", "usual"));
    maps.is(8, "good/table", false);
}

#[test]
fn a_correction_that_has_waited_for_sols_is_marked() {
    let mut maps = Maps::new();
    maps.correct(0);
    pass(&mut maps.story.bench, 4 * 25);
    maps.story.redo("table", "fix");
    maps.run(0);
    maps.is(0, "table", true);
    maps.story.redo("table", "too-late");
    maps.correct(0);
    maps.is(0, "fix/table", false);
}

#[test]
fn an_input_that_only_a_correction_has_is_chosen_like_the_others() {
    let mut maps = Maps::new();
    maps.revise("map/2/1", maps.file("flat", "special"));
    maps.story.redo("flat", "fix");
    maps.is(2, "flat", true);
    maps.revise("map/2/1", maps.file("flat", "special"));
    maps.is(2, "fix/flat", false);
    maps.story.redo("flat", "second");
    maps.is(2, "fix/flat", true);
}

#[test]
fn the_revision_of_a_cancelled_repeat_reads_the_redo() {
    let mut maps = Maps::new();
    let task = maps.map(0);
    let order = Command::Order { plan: task.plan, tasks: vec![task.alone()], order: Order::Cancel };
    maps.story.bench.command(0, order).unwrap();
    maps.story.redo("table", "fix");
    maps.correct(0);
    maps.is(0, "fix/table", false);
}

#[test]
fn a_file_that_does_not_repeat_mends_the_mark_too() {
    let mut maps = missed();
    let map = block("map/2", 1, &["table", "mask", "frame/2"], false);
    maps.revise("map/2/1", PlanDef { name: "daily-2".into(), ..plan(0..4, vec![map]) });
    maps.is(2, "fix/table", false);
}

#[test]
fn the_mark_outlasts_filing_and_a_restart() {
    let mut maps = missed();
    pass(&mut maps.story.bench, 3 * 25);
    maps.story.redo("table", "too-late");
    pass(&mut maps.story.bench, 3 * 25);
    maps.story.bench.restart(3, maps.story.bench.hosts[3].disk.clone());
    maps.taint = Arc::default();
    maps.is(2, "table", true);
    maps.story.bench.link_all();
    maps.correct(2);
    maps.is(2, "fix/table", false);
}

#[test]
fn a_redo_is_in_time_by_its_date_whoever_had_heard_of_it() {
    for is_first in [true, false] {
        let mut maps = Maps::new();
        maps.correct(0);
        isolate(&mut maps.story.bench, &[5]);
        if !is_first {
            maps.run(0);
        }
        maps.story.redo_at(5, "table", "fix", &[]);
        if is_first {
            maps.run(0);
        }
        maps.story.bench.link_all();
        pass(&mut maps.story.bench, 1);
        maps.is(0, "table", is_first);
    }
}

/// The redo that the correction names has a revision, so its name gets a tag.
fn naming_a_redo() -> Maps {
    let mut maps = Maps::new();
    maps.story.redo("table", "fix");
    maps.story.correct(&["pose"]);
    maps.revise("map/2/1", maps.file("fix/table", "special"));
    maps.story.redo("table", "second");
    maps
}

/// Release 0.7.0 recorded neither that a correction names a redo, nor what it was given.
fn as_of_an_earlier_release() -> Maps {
    let mut maps = Maps::new();
    maps.story.redo("table", "fix");
    let (def, bench) = (maps.file("fix/table", "special"), &maps.story.bench);
    let file = Plan::new(def, &bench.fleet).unwrap();
    let kin = bench.hosts[0].node.inspect(0).kin(maps.map(2).plan, Some(&file)).unwrap();
    let mut def = kin.revise(&file).unwrap().plan.unwrap().into_def();
    def.keys.retain(|key| !matches!(key, PlanKey::Named(_) | PlanKey::Substituted(_)));
    let id = maps.story.bench.submit(0, &def);
    maps.story.sign(0, id);
    maps.story.redo("table", "second");
    maps
}

#[test]
fn revising_again_ends_the_mark_of_a_correction_that_names_a_redo() {
    for mut maps in [as_of_an_earlier_release(), naming_a_redo()] {
        maps.revise("map/2/1", maps.file("fix/table", "special"));
        maps.is(2, "fix/table", false);
    }
}

#[test]
#[should_panic(expected = r#"left: ("fix/table", true)"#)]
fn known_issue_a_named_redo_of_an_earlier_release_is_not_marked() {
    let mut maps = as_of_an_earlier_release();
    maps.is(2, "fix/table", false);
}

#[test]
fn a_correction_that_names_a_revised_redo_is_not_marked() {
    naming_a_redo().is(2, "fix/table", false);
}
