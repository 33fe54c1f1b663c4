//! Results whose lists of inputs take longer than a contact.

use corvid_core::ids::TaskId;
use corvid_core::io::{Command, Order};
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

#[test]
fn so_it_does_if_its_receiver_restarts_after_each() -> Outcome {
    cross_in_short_contacts("lander-1")
}

#[test]
fn a_cancel_does_not_wait_for_a_long_manifest() -> Outcome {
    let plan = "[[tasks]]\nname = 't'\nkind = 'work'\ninputs = ['raw/{1..40000}']\nruntime = '1m'\n\
                output_size = '1 kB'\ndeadline = '1d'\nnodes = ['rover-1']\n\
                [[tasks]]\nname = 'u'\nkind = 'work'\ninputs = ['never']\nruntime = '1m'\n\
                output_size = '1 kB'\ndeadline = '1d'";
    let mut world = Script::new().rovers(1, "64 GB").landers(2).submit("lander-1", plan).start();
    let [maker, home, other] = world.ids(["rover-1", "lander-1", "lander-2"]);
    world.stand_still(maker, HOUR)?;
    world.connect_all(&[maker, home, other], FAST);
    (1..=40_000).try_for_each(|k| world.put_now(maker, &format!("raw/{k}"), 100))?;
    world.run_for(HOUR / 2)?;
    for lander in [home, other] {
        world.cut(maker, lander);
    }
    world.run_for(HOUR)?;
    world.connect(maker, home, SLOW);
    world.run_for(8 * SECOND)?;
    let task = TaskId { plan: world.plan_id(0).unwrap(), index: 1 };
    let (plan, tasks) = (task.plan, vec![task.alone()]);
    world.command(maker, Command::Order { plan, tasks, order: Order::Cancel })?;
    world.run_for(15 * SECOND)?;
    assert!(world.node(home).unwrap().locate("t").is_none(), "the manifest is too short");
    assert!(world.node(home).unwrap().ledger().task(task).unwrap().cancelled(), "the cancel waits");
    assert!(world.wait_for(90 * SECOND, |world| world.audit().is_final("t"))?);
    audited(world);
    Ok(())
}
