//! Bugs that are open. Each test passes for as long as its bug shows.

use rustix::process::{Pid, Signal, kill_process};

use crate::rig::{Rig, is_named, processes_under, until};

pub async fn descendants_outlive_a_warden_that_is_killed() {
    let rig = Rig::new();
    let named = |name| processes_under(rig.root.path()).into_iter().find(|it| is_named(it, name));
    let kill = |name| {
        let number = named(name)?.file_name()?.to_str()?.parse().ok()?;
        kill_process(Pid::from_raw(number)?, Signal::KILL).ok()
    };
    let strike = async {
        until("it sleeps", || named("sleep").is_some()).await;
        kill("corvid-warden").unwrap();
    };
    tokio::join!(rig.sh("setsid sleep 600 & wait"), strike);
    assert!(kill("sleep").is_some(), "none survived, so this is no longer a known issue");
}
