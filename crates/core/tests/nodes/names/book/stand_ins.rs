//! A third lander takes the place of a released pack's retired scribe.

use std::sync::Arc;

use corvid_core::fleet::Role;

use super::*;
use crate::names::near;

const STAND_IN: usize = 4;

/// Whether it ends with the scribes' page. It may have had a copy while one of two results was accepted.
fn gets_the_whole_page(had_copy: bool, restarts: bool) -> bool {
    let mut bench = Bench::new();
    Arc::make_mut(&mut bench.fleet).nodes[STAND_IN].role = Role::Lander;
    (0..NODES).for_each(|node| bench.restart(node, Disk::new()));
    bench.slow_jobs = true;
    let blocks = [block("t/once", 1, &[], false), block("t/twice", 1, &[], true)];
    bench.submit(3, &plan(0..4, blocks.map(|it| near(3, it)).into()));
    assert!(bench.finish(3, false) && bench.finish(3, false));
    let pack_of = |name| bench.hosts[3].node.locate(name).unwrap().1.pack;
    let page = RecordKey::Page(pack_of("t/once/1"));
    assert_eq!(page, RecordKey::Page(pack_of("t/twice/1")));
    bench.link_among(0..STAND_IN);
    pass(&mut bench, 1);
    assert_eq!(bench.accepted.len(), 1);
    bench.link_all();
    if had_copy {
        bench.command(STAND_IN, Command::Fetch(vec!["t/once/1".into()])).unwrap();
        rest(&mut bench);
        for free_bytes in [0, 10_000_000_000] {
            bench.handle(STAND_IN, Event::Disk { metadata_bytes: 0, free_bytes });
        }
        assert!(bench.hosts[STAND_IN].disk.contains_key(&page));
    }
    if restarts {
        bench.restart(STAND_IN, bench.hosts[STAND_IN].disk.clone());
        bench.link_all();
    }
    bench.slow_jobs = false;
    assert!(bench.run_until(|it| it.accepted.len() == 2));
    bench.command(0, Command::Release { prefixes: vec!["t/".into()], names: vec![] }).unwrap();
    assert!(bench.run_until_full(is_gone("t/twice/1")));
    (0..NODES).for_each(|peer| bench.cut(1, peer));
    bench.command(0, Command::Retire(NodeId(1))).unwrap();
    let page_on =
        |it: &Bench, node: usize| postcard::to_stdvec(it.hosts[node].disk.get(&page)?).ok();
    assert!(page_on(&bench, 0).is_some());
    bench.run_until(|it| page_on(it, STAND_IN) == page_on(it, 0))
}

#[test]
fn it_asks_for_a_page_of_which_it_has_only_some_lines() {
    assert!(gets_the_whole_page(false, false));
    for restarts in [false, true] {
        assert!(gets_the_whole_page(true, restarts), "a part of the page passes for all");
    }
}
