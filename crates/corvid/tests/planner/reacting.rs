//! Plans that react to what has come, and to what was found.

mod authors;
mod derived;
mod editions;
mod findings;
mod folders;
mod gates;
mod outputs;
mod revisions;
mod tags;
mod times;
mod wishes;

use corvid_harness::Links;

use crate::support::{Basin, Ran};

/// Its argument is a script, in which `$1` is the output and the inputs follow.
const SHELL: &str = r#"
[kind.sh]
command = ["sh", "-ec", "{args}", "sh", "{output}", "{inputs}"]
checks_writes = true
"#;

const JOIN: &str = "out=$1; shift; cat $@ > $out";

/// The landers `l1` and up, the rovers `r1` and up, and the kind `sh`.
fn fleet(landers: u32, rovers: u32) -> String {
    let nodes = |letter, count, role| {
        let name = format!("{letter}{{1..{count}}}");
        format!("[[node]]\nname = '{name}'\nrole = '{role}'\nstorage = '1 GB'\nslots = 1\n")
    };
    nodes('l', landers, "lander") + &nodes('r', rovers, "rover") + SHELL
}

/// A `[[tasks]]` block that runs a script.
fn block(name: &str, script: &str, keys: &str) -> String {
    let size = if keys.contains("outputs.") { "" } else { "output_size = '1 kB'" };
    let estimates = format!("runtime = '1s'\ndeadline = '30h'\n{size}");
    format!("[[tasks]]\nname = '{name}'\nkind = 'sh'\nargs = ['{script}']\n{estimates}\n{keys}\n")
}

impl Basin {
    /// One rover, whose only link carries 2.8 MB in a contact of 90 seconds.
    fn on_thin_link() -> Self {
        let links = Links::Trace(corvid_emulator::always_up(4, 250_000));
        let basin = Self::on_links(links, 10.0, &fleet(3, 1));
        basin.fleet.cut("r1", "l2");
        basin.fleet.cut("r1", "l3");
        basin
    }

    /// Submits `NAME.toml` at `l1`, and returns once all nodes have its tasks.
    #[track_caller]
    fn hand_out(&self, name: &str, text: &str) -> Ran {
        self.write(&format!("{name}.toml"), format!("name = '{name}'\n{text}"));
        let submitted = self.run("l1", &format!("submit {name}.toml")).exits(0);
        for node in self.fleet.nodes() {
            let has_them = |ran: &Ran| ran.code == 0 && !ran.mentions("unknown");
            self.until(node.name(), &format!("tasks {name}"), has_them);
        }
        submitted
    }

    /// Cuts these nodes off from all others, or heals that cut.
    fn set_apart(&self, side: &[&str], is_cut: bool) {
        for other in self.fleet.nodes().iter().filter(|node| !side.contains(&node.name())) {
            for node in side {
                match is_cut {
                    true => self.fleet.cut(node, other.name()),
                    false => self.fleet.heal(node, other.name()),
                }
            }
        }
    }

    /// How many datasets on the node have names that end so.
    fn count_ending(&self, node: &str, end: &str) -> usize {
        self.run(node, "ls --json").names().iter().filter(|name| name.ends_with(end)).count()
    }
}

#[test]
fn get_of_a_failed_task_does_not_advise_waiting() {
    let basin = Basin::with(&fleet(1, 2));
    basin.hand_out("p", &block("t", "exit 1", ""));
    basin.until("l1", "why t --json", |ran| {
        ran.code == 0 && ran.json()["answer"]["task"]["state"] == "failed"
    });
    let got = basin.run("l1", "get t --timeout 0s").exits(3).says("t has failed");
    assert!(!got.mentions("try again later"), "{got:?}");
}
