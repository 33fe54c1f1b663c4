//! Results whose lists of inputs take longer than a contact.

use corvid_core::time::{HOUR, SECOND};
use corvid_formats::scenario::FaultKind;
use corvid_sim::Script;

use crate::{FAST, Outcome, SLOW, audited};

/// That node starts again after each contact.
fn cross_in_short_contacts(restarting: &str) -> Outcome {
    let plan = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['raw/{1..20000}']\nruntime = '1m'\n\
                output_size = '1 kB'\ndeadline = '1d'\nnodes = ['rover-1']";
    let mut world = Script::new().rovers(1, "64 GB").landers(2).submit("lander-1", plan).start();
    let [maker, home, other, restarting] =
        world.ids(["rover-1", "lander-1", "lander-2", restarting]);
    world.stand_still(maker, HOUR)?;
    world.connect_all(&[maker, home, other], FAST);
    (1..=20_000).try_for_each(|k| world.put_now(maker, &format!("raw/{k}"), 100))?;
    world.run_for(HOUR / 2)?;
    for lander in [home, other] {
        world.cut(maker, lander);
    }
    for _ in 0..8 {
        world.run_for(HOUR)?;
        world.connect(maker, home, SLOW);
        world.run_for(15 * SECOND)?;
        world.cut(maker, home);
        world.inject(restarting, FaultKind::Crash { lasting: SECOND });
    }
    world.run_for(HOUR)?;
    assert!(world.audit().is_final("t"), "the result never crosses");
    audited(world);
    Ok(())
}

#[test]
fn a_result_crosses_in_contacts_that_are_too_short_for_its_manifest() -> Outcome {
    cross_in_short_contacts("rover-1")
}

/// A known issue: the pieces of a manifest are only in memory.
#[test]
#[should_panic(expected = "the result never crosses")]
fn so_it_does_if_its_receiver_restarts_after_each() {
    cross_in_short_contacts("lander-1").unwrap();
}
