//! No plan takes more of a node's memory than it must, or than the node has.

use corvid_core::ids::PlanId;
use corvid_core::plan::{Health, Relative, Versions};

use super::*;

const ID: PlanId = PlanId([1; 8]);

/// So many tasks with eight inputs each, and a gather of them.
fn sol(tasks: u32, argument: &str) -> Plan {
    let (all, each) = (format!("mesh/{{1..{tasks}}}"), format!("1..{tasks}"));
    let mesh = block("mesh/{i}", &[("i", &each)], &["raw/{i}/{0..6}", "library"]);
    let mesh = BlockDef { args: vec!["{i}".into(), argument.into()], ..mesh };
    compact(plan(vec![mesh, block("map", &[], &[&all])]), &fleet()).unwrap()
}

fn redo(old: &Plan, tasks: impl Iterator<Item = u32>) -> Result<Plan, PlanError> {
    Versions::new(vec![(ID, old)]).redo((ID, tasks), "b", &[], Default::default(), &fleet())
}

fn strings(plan: &Plan) -> Vec<usize> {
    plan.def().blocks.iter().map(|it| it.inputs.len()).collect()
}

#[test]
fn a_redo_of_whole_blocks_keeps_their_templates() {
    for tasks in [6_000, 24_000] {
        let old = sol(tasks, "x");
        let new = redo(&old, 0..tasks).unwrap();
        assert_eq!(strings(&new), [2, 1]);
        for task in 0..tasks {
            assert_eq!(new.name(task), format!("b/{}", old.name(task)));
            assert_eq!((new.inputs(task), new.args(task)), (old.inputs(task), old.args(task)));
        }
        assert!(new.inputs(tasks).into_iter().eq((0..tasks).map(|task| new.name(task))));
    }
}

#[test]
fn a_redo_with_templates_is_of_the_same_file_as_one_that_is_spelled_out() {
    let new = redo(&sol(6_000, "x"), 0..6_000).unwrap();
    for (last, is_same) in [("x", true), ("y", false)] {
        let row = |task: u32| {
            let mut row = BlockDef {
                inputs: new.inputs(task),
                each: Vec::new(),
                ..new.def().blocks[task as usize / 6_000].clone()
            };
            (row.name, row.args) = (new.name(task), new.args(task));
            if task == 5_999 {
                row.args[1] = last.into();
            }
            row
        };
        let def = PlanDef { blocks: (0..=6_000).map(row).collect(), ..new.def().clone() };
        let old = Plan::from_bytes(&def.to_bytes(), &fleet()).unwrap();
        assert_eq!(
            [old.is_same_file(&new, &fleet()), new.is_same_file(&old, &fleet())],
            [is_same; 2]
        );
        assert_eq!(old.likeness().rules_out(new.likeness()), !is_same);
    }
}

#[test]
fn a_redo_spells_out_a_block_whose_inputs_no_template_gives() {
    let old = sol(7_000, "x");
    // The gather's first and last inputs are redone, and one between them is not.
    let new = redo(&old, (0..7_000).filter(|&task| task != 3_000)).unwrap();
    let inputs = new.inputs(6_999);
    assert_eq!(inputs[2_999..3_002], ["b/mesh/3000", "mesh/3001", "b/mesh/3002"]);
}

#[test]
fn a_revision_of_whole_blocks_keeps_their_templates() {
    let (old, file) = (Arc::new(sol(6_000, "x")), sol(6_000, "y"));
    let health = [(0..old.task_count(), Health::Done)].into_iter().collect();
    let (homes, amended) = Default::default();
    let old = Relative { id: ID, plan: old, homes, begins: 0, health, amended };
    let new = file.revise((ID, 1), &[old], Vec::new(), 0, &fleet()).unwrap().plan.unwrap();
    assert_eq!(strings(&new), [2, 1]);
    assert_eq!((new.plain_name(7), new.args(7)), (file.name(7), file.args(7)));
    assert_eq!((new.input(6_000, 7), new.inputs(7)), (new.name(7), file.inputs(7)));
    assert_ne!(new.name(7), file.name(7));
}

fn rows(count: u32, inputs: u32) -> Vec<BlockDef> {
    let row = |row| BlockDef {
        inputs: (0..inputs).map(|input| format!("raw/{row}/{input}")).collect(),
        ..block(&format!("out/{row}"), &[], &[])
    };
    (0..count).map(row).collect()
}

#[test]
fn rows_with_many_inputs_become_a_table() {
    for (count, inputs) in [(3_000, 40), (2, 60_000)] {
        let table = compact(plan(rows(count, inputs)), &fleet()).unwrap();
        assert_eq!((table.def().blocks.len(), table.task_count()), (0, count));
    }
}

#[test]
fn a_stored_plan_of_many_blocks_opens_as_a_table_with_its_hash() {
    // Only the submitter knew this kind and node.
    let foreign = |row| BlockDef { kind: "new".into(), near: Some("new".into()), ..row };
    let def = plan(rows(12_000, 8).into_iter().map(foreign).collect());
    let opened = Plan::from_bytes(&def.to_bytes(), &fleet()).unwrap();
    assert_eq!((opened.blocks().len(), opened.content_hash()), (1, def.content_hash()));
    let whole = Plan::new(def, &fleet()).unwrap();
    for task in (0..12_000).step_by(97) {
        assert_eq!(answers(&opened, task), answers(&whole, task));
    }
}

#[test]
fn a_plan_that_is_too_large_in_either_form_is_refused() {
    let vast = block("vast/{i}", &[("i", "1..19000000")], &[]);
    let refusal = compact(plan([vec![vast], rows(6, 180_000)].concat()), &fleet()).err();
    assert!(refusal.is_some_and(|it| it.cause.contains("of every node's memory")));
    let refusal = redo(&sol(3_000, &"x".repeat(60_000)), 1..3_000).err();
    assert!(refusal.is_some_and(|it| it.cause.contains("the plan exceeds")));
}
