//! A release covers what is saved beyond its node's region.

use corvid_core::time::{HOUR, MINUTE};

use super::Chain;
use crate::{MB, Outcome, audited};

/// The last rover puts `raw/early` after an hour, and `raw/` is released on that node at these hours.
fn released(node: &str, hours: &[u32]) -> Result<Chain, Box<dyn std::error::Error>> {
    let release = |at| format!("[[release]]\nat = '{at}h'\nnode = '{node}'\nprefix = 'raw/'\n");
    let mut chain = Chain::with(&[], &String::from_iter(hours.iter().map(release)));
    chain.world.run_for(HOUR)?;
    chain.world.put_now(chain.rovers[8], "raw/early", MB)?;
    Ok(chain)
}

fn is_kept(chain: &Chain, name: &str) -> bool {
    chain.landers.iter().any(|&it| chain.world.node(it).unwrap().locate(name).is_some())
}

#[test]
fn a_release_covers_far_data_but_not_what_is_put_later() -> Outcome {
    let mut chain = released("lander-1", &[5])?;
    chain.world.run_until(5 * HOUR + MINUTE)?;
    chain.world.put_now(chain.rovers[8], "raw/late", MB)?;
    chain.world.run_for(4 * HOUR)?;
    chain.world.squeeze(&chain.landers)?;
    assert_eq!(["raw/early", "raw/late"].map(|name| is_kept(&chain, name)), [false, true]);
    audited(chain.world);
    Ok(())
}

#[test]
fn so_does_a_second_release_on_a_rover() -> Outcome {
    let mut chain = released("rover-1", &[5, 6])?;
    chain.world.run_until(7 * HOUR)?;
    chain.world.squeeze(&chain.landers)?;
    assert!(!is_kept(&chain, "raw/early"));
    audited(chain.world);
    Ok(())
}
