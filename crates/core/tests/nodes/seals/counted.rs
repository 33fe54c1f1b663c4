//! Seals by a client that knows how many frames it has put.

use super::*;

fn seal_counted(bench: &mut Bench, prefix: &str, count: u32) -> Result<Reply, Refusal> {
    bench.command(ROVER, Command::SealCounted { prefix: prefix.into(), count })
}

fn sealed(names: &[&str]) -> Result<Reply, Refusal> {
    Ok(Reply::Sealed(names.iter().map(|&name| name.into()).collect()))
}

fn must_wait(outcome: Result<Reply, Refusal>) -> bool {
    matches!(outcome, Err(Refusal::Incomplete { .. }))
}

#[test]
fn a_new_disk_waits_for_no_absent_node_once_it_has_all_its_names() {
    let mut bench = Bench::new();
    bench.link_among(0..4);
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/1", "one");
    rest(&mut bench);
    bench.restart(ROVER, Disk::new());
    bench.link(0, ROVER);
    bench.put(ROVER, "raw/2", "two");
    rest(&mut bench);
    assert!(matches!(seal(&mut bench), Err(Refusal::Incomplete { .. })), "node 4 is away");
    assert_eq!(seal_counted(&mut bench, "raw/", 2), sealed(&["raw/1", "raw/2"]));
}

#[test]
fn a_loss_that_no_node_in_reach_knows_of_makes_no_seal_short() {
    for is_snapshot in [false, true] {
        let mut bench = Bench::new();
        bench.put(ROVER, "other", "text");
        let old = if is_snapshot { bench.hosts[ROVER].disk.clone() } else { Disk::new() };
        bench.put(ROVER, "raw/1", "one");
        bench.link(4, ROVER);
        rest(&mut bench);
        bench.restart(ROVER, old);
        bench.link_among(0..4);
        bench.link(0, ROVER);
        bench.put(ROVER, "raw/2", "two");
        for _ in 0..2 {
            rest(&mut bench);
            assert!(must_wait(seal_counted(&mut bench, "raw/", 2)));
        }
        bench.link(4, 0);
        rest(&mut bench);
        // The first try after the news asks for the names.
        let _ = seal_counted(&mut bench, "raw/", 2);
        rest(&mut bench);
        assert_eq!(seal_counted(&mut bench, "raw/", 2), sealed(&["raw/1", "raw/2"]));
    }
}

#[test]
fn neither_the_data_of_another_node_nor_an_inner_list_makes_up_the_count() {
    let mut bench = Bench::new();
    bench.link(4, ROVER);
    bench.put(4, "raw/theirs", "theirs");
    bench.put(ROVER, "raw/a/1", "one");
    rest(&mut bench);
    seal_counted(&mut bench, "raw/a/", 1).unwrap();
    bench.put(ROVER, "raw/a/.sealed", "raw/a/1");
    assert!(must_wait(seal_counted(&mut bench, "raw/", 2)));
    let all = sealed(&["raw/a/.sealed", "raw/a/1", "raw/theirs"]);
    assert_eq!(seal_counted(&mut bench, "raw/", 1), all);
}

#[test]
fn a_short_seal_that_stands_is_not_confirmed() {
    let mut bench = lose_a_frame_unnoticed();
    seal(&mut bench).unwrap();
    let refusal = seal_counted(&mut bench, "raw/", 2).unwrap_err().to_string();
    assert!(refusal.contains("sealed already, with 1 of the 2"), "{refusal}");
    assert_eq!(seal_counted(&mut bench, "raw/", 1), sealed(&["raw/2"]));
}
