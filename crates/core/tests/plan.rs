//! Compares the template engine with a naive expansion of the same plans.

#[path = "plan/heavy.rs"]
mod heavy;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use corvid_core::fleet::{Fleet, Kind, NodeSpec, Role};
use corvid_core::plan::{
    Block, BlockDef, Dozing, Draft, Plan, PlanDef, PlanError, Values, check_name,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::{Config, RngSeed};

const VARIABLES: [&str; 3] = ["a", "b", "c"];
/// Digits beside holes, and holes beside each other, make names that split in several ways.
const PIECES: &[&str] = &[
    "{a}", "{b}", "{c}", "{a}", "{b}", "{c}", "/", "/", "-", "x", "1", "0", "{0..2}", "{09..10}",
    "{1..1}",
];
const WORDS: &[&str] = &["", "1", "11", "0", "01", "x", "x/1", "1-", "é"];

fn fleet() -> Fleet {
    let kinds = [(String::new(), Kind::default())].into();
    Fleet {
        name: "test".into(),
        max_drift_ppm: 0,
        silence: 1,
        nodes: Vec::new(),
        founders: 0,
        escrow: Default::default(),
        relays: Default::default(),
        power: Default::default(),
        scrub: 0,
        third_copies: true,
        kinds,
    }
}

fn plan(blocks: Vec<BlockDef>) -> PlanDef {
    PlanDef { name: "test".into(), blocks, ..PlanDef::default() }
}

fn block(name: &str, each: &[(&str, &str)], inputs: &[&str]) -> BlockDef {
    BlockDef {
        name: name.into(),
        each: each
            .iter()
            .map(|(name, range)| (name.to_string(), Values::parse_range(range).unwrap()))
            .collect(),
        inputs: inputs.iter().map(ToString::to_string).collect(),
        ..BlockDef::default()
    }
}

fn refusal(blocks: Vec<BlockDef>) -> String {
    Plan::new(plan(blocks), &fleet()).and_then(|plan| plan.check(&fleet())).unwrap_err().cause
}

fn any_values() -> impl Strategy<Value = Values> {
    let range = (select(&[0, 1, 8, 9, 99][..]), 0..4u64, 0..4u8)
        .prop_map(|(first, more, width)| Values::Range { first, last: first + more, width });
    let list = proptest::sample::subsequence(WORDS, 1..4)
        .prop_map(|words| Values::List(words.iter().map(ToString::to_string).collect()));
    prop_oneof![2 => range, 1 => list]
}

fn any_template() -> impl Strategy<Value = String> {
    let wild = vec(select(PIECES), 1..5).prop_map(|pieces| pieces.concat());
    let tidy = (select(&["x", "y", "1"][..]), Just(["{a}", "{b}", "{c}"]).prop_shuffle())
        .prop_map(|(head, holes)| format!("{head}/{}", holes.join("/")));
    prop_oneof![wild, tidy]
}

fn any_plan() -> impl Strategy<Value = PlanDef> {
    let parts =
        (any_template(), vec(any_values(), 3), vec(any_template(), 0..3), 0..10u8, 0..10u64);
    let block =
        (parts, any::<bool>()).prop_map(|((name, values, inputs, priority, deadline), unique)| {
            // Fixing the variables that the name lacks makes more plans valid.
            let each = VARIABLES.iter().zip(values).map(|(variable, values)| {
                let fixed = unique && !name.contains(&format!("{{{variable}}}"));
                (variable.to_string(), if fixed { Values::range(1, 1) } else { values })
            });
            let args = vec!["{a} {b} {c}".into()];
            BlockDef {
                each: each.collect(),
                name,
                inputs,
                args,
                priority,
                deadline,
                ..BlockDef::default()
            }
        });
    vec(block, 1..4).prop_map(plan)
}

fn listed(values: &Values) -> Vec<String> {
    match values {
        &Values::Range { first, last, width } => {
            (first..=last).map(|n| format!("{n:0width$}", width = width.into())).collect()
        }
        Values::List(list) => list.clone(),
    }
}

/// Replaces the first hole by each of its values, and goes on.
fn naive_names(text: &str, binding: &[&String; 3]) -> Vec<String> {
    let Some((head, rest)) = text.split_once('{') else { return vec![text.into()] };
    let (hole, tail) = rest.split_once('}').unwrap();
    let values = match VARIABLES.iter().position(|variable| *variable == hole) {
        Some(k) => vec![binding[k].clone()],
        None => listed(&Values::parse_range(hole).unwrap()),
    };
    values.iter().flat_map(|value| naive_names(&format!("{head}{value}{tail}"), binding)).collect()
}

/// A task's block, name, arguments and inputs.
type Task = (usize, String, Vec<String>, Vec<String>);

fn naive_tasks(def: &PlanDef) -> Vec<Task> {
    let mut tasks = Vec::new();
    for (k, block) in def.blocks.iter().enumerate() {
        let [a, b, c] = [0, 1, 2].map(|k| listed(&block.each[k].1));
        for n in 0..a.len() * b.len() * c.len() {
            let binding = [&a[n % a.len()], &b[n / a.len() % b.len()], &c[n / a.len() / b.len()]];
            let all = |texts: &[String]| {
                texts.iter().flat_map(|text| naive_names(text, &binding)).collect()
            };
            for name in naive_names(&block.name, &binding) {
                tasks.push((k, name, all(&block.args), all(&block.inputs)));
            }
        }
    }
    tasks
}

fn tasks(plan: &Plan) -> Vec<Task> {
    (0..plan.task_count())
        .map(|t| (plan.block_index(t), plan.name(t), plan.args(t), plan.inputs(t)))
        .collect()
}

fn has_cycle(tasks: &[Task]) -> bool {
    let mut left: BTreeMap<_, _> = tasks.iter().map(|task| (&task.1, &task.3)).collect();
    while let Some((&free, _)) =
        left.iter().find(|(_, inputs)| !inputs.iter().any(|i| left.contains_key(i)))
    {
        left.remove(free);
    }
    !left.is_empty()
}

/// Whether an input that no task makes lies under a task that is built on no name under its own.
fn reads_inside(tasks: &[Task]) -> bool {
    let inputs_of: BTreeMap<&str, _> = tasks.iter().map(|task| (&*task.1, &task.3)).collect();
    let gathers = |folder: &str| {
        let mut upstream = BTreeSet::from([folder]);
        for _ in tasks {
            let inputs = upstream.iter().filter_map(|name| inputs_of.get(name).copied()).flatten();
            let all = BTreeSet::from_iter(inputs.map(String::as_str).chain([folder]));
            if std::mem::replace(&mut upstream, all) == upstream {
                break;
            }
        }
        upstream.iter().any(|name| name.starts_with(&format!("{folder}/")))
    };
    let unmade = tasks.iter().flat_map(|task| &task.3).filter(|it| !inputs_of.contains_key(&***it));
    let folders = unmade.filter_map(|input| {
        input.rmatch_indices('/').map(|(at, _)| &input[..at]).find(|it| inputs_of.contains_key(it))
    });
    BTreeSet::from_iter(folders).into_iter().any(|folder| !gathers(folder))
}

proptest! {
    #![proptest_config(Config { cases: 1_500, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() })]

    #[test]
    fn indices_cover_the_naive_expansion(def in any_plan()) {
        let mut expected = naive_tasks(&def);
        let mut tasks = tasks(&Plan::new(def, &fleet()).unwrap());
        expected.sort();
        tasks.sort();
        prop_assert_eq!(tasks, expected);
    }

    #[test]
    fn matching_inverts_rendering(def in any_plan()) {
        let plan = Plan::new(def, &fleet()).unwrap();
        let mut makers = BTreeMap::new();
        let mut users: BTreeMap<String, Vec<(u32, u32)>> = BTreeMap::new();
        for (task, (_, name, _, inputs)) in (0..).zip(tasks(&plan)) {
            makers.entry(name).or_insert(task);
            prop_assert_eq!(inputs.len() as u32, plan.block(task).input_count);
            for (position, input) in (0..).zip(inputs) {
                prop_assert_eq!(&plan.input(task, position), &input);
                users.entry(input).or_default().push((task, position));
            }
        }
        let near_misses = |name: &String| [name.clone(), format!("0{name}"), format!("{name}1"), name.replacen('0', "", 1)];
        for name in makers.keys().chain(users.keys()).flat_map(near_misses) {
            prop_assert_eq!(plan.producer(&name), makers.get(&name).copied(), "{}", name);
            let mut found = Vec::new();
            plan.consumers(&name, |tasks, position| found.extend(tasks.map(|task| (task, position))));
            found.sort_unstable();
            prop_assert_eq!(found, users.get(&name).cloned().unwrap_or_default(), "{}", name);
        }
    }

    #[test]
    fn check_refuses_exactly_the_bad_plans(def in any_plan()) {
        let tasks = naive_tasks(&def);
        let names: BTreeSet<_> = tasks.iter().map(|task| &task.1).collect();
        let sound_graph = names.len() == tasks.len() && !has_cycle(&tasks);
        let sound_names = tasks.iter().flat_map(|t| t.3.iter().chain([&t.1])).all(|n| check_name(n).is_ok());
        let plan = Plan::new(def, &fleet()).unwrap();
        prop_assert_eq!(plan.check_graph().is_ok(), sound_graph);
        prop_assert_eq!(plan.check(&fleet()).is_ok(), sound_graph && sound_names && !reads_inside(&tasks));
    }

    #[test]
    fn a_task_is_as_urgent_as_any_that_needs_it(def in any_plan()) {
        let plan = Plan::new(def, &fleet()).unwrap();
        for (k, _, _, inputs) in tasks(&plan) {
            let user = &plan.blocks()[k];
            prop_assert!(user.urgent_deadline <= user.deadline && user.urgent_priority >= user.priority);
            for maker in inputs.iter().filter_map(|input| plan.producer(input)).map(|t| plan.block(t)) {
                prop_assert!(maker.urgent_deadline <= user.urgent_deadline);
                prop_assert!(maker.urgent_priority >= user.urgent_priority);
            }
        }
    }

    #[test]
    fn damaged_bytes_give_an_error_or_a_usable_plan(def in any_plan(), damage in vec(any::<(usize, u8)>(), 1..4)) {
        let bytes = def.to_bytes();
        prop_assert_eq!(&PlanDef::from_bytes(&bytes).unwrap(), &def);
        prop_assert!(PlanDef::from_bytes(&bytes[..damage[0].0 % bytes.len()]).is_err());
        let mut plain = zstd::decode_all(&bytes[1..]).unwrap();
        let length = plain.len();
        for &(at, byte) in &damage {
            plain[at % length] = byte;
        }
        let damaged = [&bytes[..1], &zstd::encode_all(plain.as_slice(), 1).unwrap()].concat();
        if let Ok(plan) = PlanDef::from_bytes(&damaged).and_then(|def| Plan::new(def, &fleet())) {
            for task in plan.blocks().iter().map(|block| block.tasks.end - 1) {
                prop_assert!(plan.producer(&plan.name(task)).is_some_and(|first| first <= task));
            }
        }
    }
}

#[test]
fn a_small_message_cannot_unpack_without_bound() {
    let frame = zstd::encode_all(vec![0; 1 << 20].as_slice(), 1).unwrap();
    let bytes = [&plan(Vec::new()).to_bytes()[..1], &frame.repeat(100_000)].concat();
    assert!(PlanDef::from_bytes(&bytes).unwrap_err().cause.contains("unpacks to more than"));
}

#[test]
fn urgency_stays_out_of_look_alike_blocks() {
    let each = [("r", "1..9"), ("i", "0..9")];
    let urgent = BlockDef { priority: 9, ..block("map/{r}", &each[..1], &["m/{r}/vis/{0..9}"]) };
    let others =
        ["m/{r}/vis/{i}", "m/{r}/nir/{i}", "m/{r}/vis/{i}/0"].map(|name| block(name, &each, &[]));
    let apart = block("m/{r}/vis/{i}", &[("r", "10..19"), each[1]], &[]);
    let plan = Plan::new(plan([&others[..], &[apart, urgent]].concat()), &fleet()).unwrap();
    let priorities: Vec<_> = plan.blocks().iter().map(|block| block.urgent_priority).collect();
    assert_eq!(priorities, [9, 0, 0, 0, 9]);
}

#[test]
fn tasks_near_one_node_are_neighbours_and_lead_with_the_varying_input() {
    let each = [("pass", "1..2"), ("i", "0..1"), ("r", "1..2")];
    let def = BlockDef {
        near: Some("rover-{r}".into()),
        ..block("{r}/{i}/{pass}", &each, &["lib/{0..2}", "raw/{i}/{r}"])
    };
    let plan = Plan::new(plan(vec![def]), &fleet()).unwrap();
    assert_eq!(
        (0..5).map(|task| plan.name(task)).collect::<Vec<_>>(),
        ["1/0/1", "1/0/2", "1/1/1", "1/1/2", "2/0/1"]
    );
    assert_eq!(plan.blocks()[0].lead, 3);
    // A node with an older fleet file can hold the plan, but could not have taken it.
    assert_eq!(plan.near(0), None);
    assert_eq!(plan.check(&fleet()).unwrap_err().cause, "unknown node \"rover-1\"");
}

#[test]
fn arguments_keep_their_braces() {
    let args = ["{\"n\":{\"i\":{i}}}", "{{i}}", "a{1..3}", "x{2,}", "{"].map(String::from).into();
    let plan = Plan::new(
        plan(vec![BlockDef { args, ..block("t{i}", &[("i", "07..08")], &[]) }]),
        &fleet(),
    );
    assert_eq!(plan.unwrap().args(1), ["{\"n\":{\"i\":08}}", "{i}", "a{1..3}", "x{2,}", "{"]);
}

#[test]
fn a_prefix_finds_just_the_names_under_it() {
    let each = [("r", "1..12"), ("i", "0..3")];
    let blocks = vec![block("out/{r}/{i}", &each, &["raw/{r}/{i}/{r}", "raw/1{0..2}/x"])];
    let plan = Plan::new(plan(blocks), &fleet()).unwrap();
    let all: BTreeSet<_> = (0..plan.task_count()).flat_map(|task| plan.inputs(task)).collect();
    for prefix in ["r", "raw/1", "raw/1/", "raw/11/", "raw/2/3/2", "raw/2/3/1", "raw/13", "out/"] {
        let under = all.iter().filter(|name| name.starts_with(prefix)).cloned().collect();
        assert_eq!(plan.inputs_under(prefix), under, "{prefix}");
    }
    for prefix in ["", "out/", "out/1", "out/1/", "out/12/3", "out/13", "raw/"] {
        let under = (0..plan.task_count()).filter(|&task| plan.name(task).starts_with(prefix));
        assert!(plan.named_under(prefix, 0..plan.task_count()).eq(under), "{prefix}");
    }
    assert_eq!(plan.output_under("out/12/").as_deref(), Some("out/12/0"));
    assert_eq!(plan.output_under("out/13/"), None);
}

#[test]
fn a_redo_renames_what_it_repeats_and_keeps_all_braces() {
    let mut mesh = block("m{{{i}}}", &[("i", "0..1")], &["raw/{i}"]);
    mesh.args = ["{{x}}", "{{{x}}}", "{\"a\": {i}}", "}{", "{0..2}"].map(Into::into).into();
    let blocks = vec![mesh, block("map", &[], &["m{{{0..1}}}"]), block("aside", &[], &["m{{0}}"])];
    let old = Plan::new(plan(blocks), &fleet()).unwrap();
    let task = old.producer("m{1}").unwrap();
    let id = corvid_core::ids::PlanId([0; 8]);
    let versions = corvid_core::plan::Versions::new(vec![(id, &old)]);
    let new =
        versions.redo((id, [task].into_iter()), "b", &[], Default::default(), &fleet()).unwrap();
    assert_eq!((new.task_count(), new.name(0), new.name(1)), (2, "b/m{1}".into(), "b/map".into()));
    assert_eq!(new.args(0), old.args(task));
    assert_eq!(new.inputs(1), ["m{0}", "b/m{1}"]);
}

#[test]
fn which_tasks_stand_does_not_depend_on_what_was_asked_before() {
    use corvid_core::ids::PlanId;
    use corvid_core::plan::{Revision, Versions};

    let id = |number| PlanId([number; 8]);
    let new = |name: &str| Plan::new(plan(vec![block(name, &[], &[])]), &fleet()).unwrap();
    let revision = |tag: &str, replaces: &[(u8, [u32; 2])]| {
        let replaces = replaces.iter().map(|&(plan, run)| (id(plan), vec![run])).collect();
        let (tag, input_tags) = (tag.to_owned(), BTreeSet::new());
        new(&format!("t0{tag}"))
            .with_revision(Revision { of: id(0), tag, input_tags, own: 1, replaces }, &fleet())
            .unwrap()
    };
    let first = revision("-a", &[(0, [0, 1])]);
    // A revision that names an outvoted plan keeps its id, and replaces more.
    let redirected = revision("-a", &[(0, [0, 2])]);
    let (second, rival) = (revision("-b", &[(1, [0, 1])]), revision("-c", &[(0, [0, 1])]));
    let lineups: [&[(u8, &Plan)]; 5] = [
        &[],
        &[(1, &first)],
        &[(1, &redirected)],
        &[(1, &first), (2, &second)],
        &[(1, &first), (3, &rival)],
    ];
    let standing = |original: &Plan, lineup: &[(u8, &Plan)]| {
        let plans = lineup.iter().copied().chain([(0, original)]);
        Versions::new(plans.map(|(number, plan)| (id(number), plan)).collect()).standing(id(0))
    };
    for before in lineups {
        for lineup in lineups {
            let (original, fresh) = (new("t{0..2}"), standing(&new("t{0..2}"), lineup));
            let is_same = std::ptr::eq(before, lineup);
            assert_eq!(standing(&original, before) == fresh, is_same);
            assert_eq!(standing(&original, lineup), fresh);
        }
    }
}

#[test]
fn plans_past_a_limit_are_refused_without_expansion() {
    let wide = [("a", "1..10000"), ("b", "1..1000")];
    for (blocks, cause) in [
        (vec![block("t{1..1000000000}", &[], &[])], "more than 20000000 values"),
        (vec![block("t{0..18446744073709551615}", &[], &[])], "more than 20000000 values"),
        (vec![block("{a}/{b}/{1..3}", &wide, &[])], "number of tasks in the plan is 30000000"),
        (vec![block("t", &[], &["i{0..1000000}"])], "number of a task's inputs is 1000001"),
        (vec![block("{a}/{b}", &wide, &["i{1..21}"])], "inputs and deliveries"),
        (vec![block(&"x".repeat(256), &[], &[])], "longer than 255 bytes"),
        (vec![block("t{9..1}", &[], &[])], "runs backwards"),
        (vec![block("a", &[], &["b"]), block("b", &[], &["a"])], "a cycle: a needs b needs a"),
    ] {
        let refusal = refusal(blocks);
        assert!(refusal.contains(cause), "{refusal}");
    }
}

#[test]
fn names_cannot_leave_their_folder() {
    for name in ["", "/etc", "a/../b", "..", "a//b", "a/", ".log/x", "a\nb", "a\u{1b}[2J", "a/./b"]
    {
        assert!(check_name(name).is_err(), "{name:?}");
    }
    for name in ["a", "raw/rover-1/0.tif", "a..b", "a/.b", "crater é"] {
        assert_eq!(check_name(name), Ok(()));
    }
}

/// A plan of one row a task, in which stretches of rows share all but their strings.
fn any_sheet() -> impl Strategy<Value = PlanDef> {
    let stretch = (1..40usize, 0..3usize, 0..3u8, 0..3u64, any::<bool>(), 0..600usize);
    vec(stretch, 40..50).prop_map(|stretches| {
        let mut blocks = Vec::new();
        for (rows, inputs, priority, deadline, near, source) in stretches {
            for _ in 0..rows + 12 {
                let k = blocks.len();
                let all = [format!("out/{}", source.min(k)), format!("raw/{k}/{{0..1}}")];
                blocks.push(BlockDef {
                    name: format!("out/{}", k + 1),
                    inputs: all[..inputs].to_vec(),
                    args: vec![String::new(), format!("é{k}")],
                    near: near.then(|| "rover".into()),
                    deliver: if inputs == 1 { vec!["rover".into()] } else { Vec::new() },
                    priority,
                    deadline,
                    ..BlockDef::default()
                });
            }
        }
        plan(blocks)
    })
}

fn fleet_of_one() -> Fleet {
    let rover = NodeSpec {
        name: "rover".into(),
        role: Role::Rover,
        storage_bytes: 1,
        slots: 1,
        speed: 1.0,
        memory_bytes: None,
        radio_bps: None,
        produces_bytes: 0,
        devices: Vec::new(),
    };
    Fleet { nodes: vec![rover], ..fleet() }
}

fn compact(def: PlanDef, fleet: &Fleet) -> Result<Plan, PlanError> {
    Draft::from_iter(def.blocks).into_compact(def.name, def.witnesses, fleet)
}

/// All that a node can ask about a task.
fn answers(plan: &Plan, task: u32) -> impl PartialEq + std::fmt::Debug + use<> {
    let (name, inputs) = (plan.name(task), plan.inputs(task));
    let block = format!("{:?}", Block { tasks: 0..0, ..plan.block(task).clone() });
    let mut users = BTreeSet::new();
    for used in inputs.iter().chain([&name]) {
        plan.consumers(used, |tasks, position| {
            assert!(tasks.end <= plan.block(tasks.start).tasks.end);
            users.extend(tasks.map(|task| (used.clone(), task, position)));
        });
    }
    let last = plan.block(task).input_count.checked_sub(1).map(|last| plan.input(task, last));
    let places = (plan.near(task), plan.deliver(task));
    (plan.producer(&name), name, inputs, last, plan.args(task), places, block, users)
}

proptest! {
    #![proptest_config(Config { cases: 12, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() })]

    #[test]
    fn a_table_answers_as_the_rows_that_it_was_made_from(def in any_sheet()) {
        let fleet = fleet_of_one();
        let rows = Plan::new(def.clone(), &fleet).unwrap();
        rows.check(&fleet).unwrap();
        let fresh = compact(def, &fleet).unwrap();
        let table = Plan::from_bytes(&fresh.to_bytes(), &fleet).unwrap();
        prop_assert!(table.blocks().len() < rows.blocks().len() / 4);
        prop_assert_eq!(table.task_count(), rows.task_count());
        for task in 0..rows.task_count() {
            prop_assert_eq!(answers(&table, task), answers(&rows, task));
            prop_assert_eq!(answers(&fresh, task), answers(&rows, task));
        }
        prop_assert_eq!(table.content_hash(), rows.content_hash());
        prop_assert_eq!(table.inputs_under("raw/1"), rows.inputs_under("raw/1"));
        prop_assert!(table.output_under("out/7").is_some() && table.output_under("raw/").is_none());
        let mut renamed = rows.into_def();
        renamed.blocks.iter_mut().for_each(|block| block.name.insert(0, 'x'));
        prop_assert_eq!(table.shared_output(&compact(renamed.clone(), &fleet).unwrap()), None);
        renamed.blocks.last_mut().unwrap().name.remove(0);
        let last = Some(format!("out/{}", renamed.blocks.len()));
        prop_assert_eq!(table.shared_output(&compact(renamed, &fleet).unwrap()), last);
        for (pattern, shared) in [("out/{0..1}", Some("out/1".to_owned())), ("x/{0..1}", None)] {
            let other = Plan::new(plan(vec![block(pattern, &[], &[])]), &fleet).unwrap();
            prop_assert_eq!(&table.shared_output(&other), &shared);
            prop_assert_eq!(&other.shared_output(&table), &shared);
        }
    }

    #[test]
    fn a_table_refuses_as_the_rows_do(def in any_sheet(), rows in any::<[proptest::sample::Index; 2]>()) {
        let fleet = fleet_of_one();
        let [a, b] = rows.map(|row| row.index(def.blocks.len() / 2) * 2);
        type Flaw<'f> = &'f dyn Fn(&mut [BlockDef]);
        let flaws: [Flaw; 6] = [
            &|rows| rows[a].name = rows[b + 1].name.clone(),
            &|rows| rows[a].name = "out/{7..9}".into(),
            &|rows| rows[a].name = "../x".into(),
            &|rows| rows[a].near = Some("nobody".into()),
            &|rows| rows[a].inputs.push("{".into()),
            &|rows| {
                rows[a].inputs.push(rows[b].name.clone());
                rows[b].inputs.push(rows[a].name.clone());
            },
        ];
        for flaw in flaws {
            let mut def = def.clone();
            // A range in a name gives the later rows' tasks other numbers than the rows have.
            def.blocks[1].name = "two/{0..1}".into();
            flaw(&mut def.blocks);
            let expected = Plan::new(def.clone(), &fleet).and_then(|plan| plan.check(&fleet));
            prop_assert_eq!(compact(def, &fleet).unwrap_err(), expected.unwrap_err());
        }
    }

    #[test]
    fn a_damaged_table_gives_an_error_or_a_usable_plan(def in any_sheet(), damage in vec(any::<(usize, u8)>(), 60)) {
        let fleet = fleet_of_one();
        let bytes = compact(def, &fleet).unwrap().to_bytes();
        let plain = zstd::decode_all(&bytes[2..]).unwrap();
        for (at, byte) in damage {
            // The blocks come last.
            let (mut plain, at) = (plain.clone(), plain.len() - 1 - at % 1_000);
            plain[at] = byte;
            let damaged = [&bytes[..2], &zstd::encode_all(plain.as_slice(), 1).unwrap()].concat();
            if let Ok(plan) = Plan::from_bytes(&damaged, &fleet) {
                for task in plan.blocks().iter().map(|block| block.tasks.end - 1) {
                    prop_assert_eq!(plan.inputs(task).len() as u32, plan.block(task).input_count);
                }
            }
        }
    }
}

#[test]
fn a_dozing_plan_knows_all_its_names() {
    let config =
        Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() };
    proptest!(config, |(def in any_plan())| {
        let fleet = Arc::new(fleet());
        let Ok(plan) = Plan::new(def, &fleet).map(Arc::new) else { return Ok(()) };
        let mut dozing = Dozing::new(plan.clone());
        dozing.doze(&fleet);
        let names = |task| plan.inputs(task).into_iter().chain([plan.name(task)]);
        for name in (0..plan.task_count()).flat_map(names) {
            let [mut expected, mut found] = [Vec::new(), Vec::new()];
            plan.consumers(&name, |tasks, position| expected.push((tasks, position)));
            dozing.consumers(&name, |tasks, position| found.push((tasks, position)));
            prop_assert_eq!((dozing.producer(&name), found), (plan.producer(&name), expected));
        }
    });
}

#[test]
fn another_sols_names_do_not_wake_a_plan() {
    let mesh = block("mesh/sol-3/{i}", &[("i", "0..9")], &["raw/{i}/sol-3/left", "maps/dem"]);
    let row = |i| {
        let frame = format!("raw/{i}/sol-3/left");
        block(&format!("mesh/sol-3/{i}"), &[], &[&frame, "maps/dem"])
    };
    let fleet = Arc::new(fleet());
    for (blocks, is_table) in [(vec![mesh], false), ((0..600).map(row).collect(), true)] {
        let mut dozing = Dozing::new(Arc::new(compact(plan(blocks), &fleet).unwrap()));
        assert_eq!(dozing.is_slow_to_wake(), is_table);
        dozing.doze(&fleet);
        dozing.consumers("raw/4/sol-30/left", |_, _| panic!("it has no such input"));
        assert!(dozing.producer("maps/dem").is_none());
        assert_eq!(dozing.by_block(2..5).map(|(tasks, _)| tasks.len()).sum::<usize>(), 3);
        assert!(dozing.producer("mesh/sol-4/4").is_none() && dozing.awake().is_none());
        assert!(dozing.producer("mesh/sol-3/4") == Some(4) && dozing.awake().is_some());
        dozing.doze(&fleet);
        let mut users = 0;
        dozing.consumers("maps/dem", |tasks, _| users += tasks.len() as u32);
        assert_eq!(users, dozing.task_count());
    }
}

#[test]
fn a_few_prefixes_rule_out_a_sols_names_but_never_one_that_is_there() {
    let each = [("r", "1..12"), ("i", "0..599")];
    let inputs = ["raw/{r}/sol-1/{i}", "maps/{0..1}", "twice/{r}/{r}/{i}"];
    let blocks = vec![block("mesh/sol-1/{r}/{i}", &each, &inputs), block("sum", &[], &[])];
    let plan = Plan::new(plan(blocks), &fleet()).unwrap();
    let asked = std::cell::Cell::new(0);
    let among = |name: &str| {
        let has_under = |prefix: &str| {
            asked.set(asked.get() + 1);
            name.starts_with(prefix)
        };
        let tasks = plan.tasks_among(has_under).into_iter().flatten().count();
        (tasks, plan.inputs_among(0, has_under))
    };
    // What has few names is looked up anyway.
    assert_eq!(among("raw/3/sol-0/7"), (1, vec![1, 2]));
    assert!(asked.get() < 20);
    for task in (0..7_200).step_by(97) {
        assert_eq!(among(&plan.name(task)), (7_201, vec![1, 2]));
        for (input, position) in plan.inputs(task).iter().zip(0..) {
            assert!(among(input).1.contains(&position), "{input}");
        }
    }
}
