//! Earth never has a session with Mars, and gets its results through each carrier.

use std::fs;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use corvid_daemon::Settings;
use corvid_daemon::charter::Charter;
use corvid_link::Authority;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::{Basin, Ran};

const MARS: &str = "
[[node]]
name = 'lander'
role = 'lander'
storage = '400 MB'
slots = 2
[[node]]
name = 'rover'
role = 'rover'
storage = '400 MB'
slots = 2
";
const EARTH: &str = "[[node]]\nname = 'earth'\nrole = 'archive'\nstorage = '400 MB'\nslots = 0\n";
const SUM: &str =
    "[kind.sum]\ncommand = ['sh', '-c', 'cksum < \"$0\"', '{inputs}']\nchecks_writes = true";

/// A fleet that `corvid init` made in `desk`. The emulator links only the two nodes on Mars.
struct Mission(Basin);

impl Mission {
    fn of(founders: &str) -> Self {
        let mission = Self(Basin::at_speed(50.0, &format!("{MARS}{EARTH}")));
        mission.0.fleet.kill_all();
        mission.0.fleet.isolate("earth");
        mission.init(founders, "");
        mission
    }

    fn new() -> Self {
        Self::of(&format!("{MARS}{EARTH}"))
    }

    fn init(&self, nodes: &str, options: &str) {
        self.0.write("fleet.toml", format!("name = 'f'\nmax_drift_ppm = 200\n{nodes}{SUM}"));
        self.0
            .run("earth", format!("init fleet.toml --radio --dir desk {options}").trim())
            .exits(0);
    }

    fn dir(&self, node: &str) -> &Path {
        self.0.fleet.node(node).dir()
    }

    /// Starts a node on an empty disk, with its folder from the desk and this `[mail]` table.
    fn land(&self, name: &str, mail: &str) {
        let node = self.0.fleet.node(name);
        node.wipe().unwrap();
        let from = self.0.path(&format!("desk/nodes/{name}/."));
        assert!(Command::new("cp").arg("-r").args([&from, node.dir()]).status().unwrap().success());
        let settings = Settings { fleet: "fleet.toml".into(), ..node.settings().clone() };
        let text = format!("{}[mail]\n{mail}", settings.to_toml().unwrap());
        fs::write(node.dir().join("node.toml"), text).unwrap();
        self.0.restart(name);
    }

    fn land_all(&self, earth: &str, lander: &str) {
        for (node, mail) in [("earth", earth), ("lander", lander), ("rover", "")] {
            self.land(node, mail);
        }
    }

    fn until(&self, node: &str, words: &str, wanted: impl Fn(&Ran) -> bool) -> Ran {
        self.0.until(node, words, |ran| ran.code == 0 && wanted(ran))
    }

    /// Plans on Earth for a frame that the rover takes, and that needs several letters.
    fn plan(&self, name: &str) -> Vec<u8> {
        self.plan_with_frame_of(2_500_000, name)
    }

    fn plan_with_frame_of(&self, bytes: usize, name: &str) -> Vec<u8> {
        let mut frame = vec![0; bytes];
        SmallRng::seed_from_u64(name.len() as u64).fill(&mut frame[..]);
        self.0.write(name, &frame);
        self.until("rover", &format!("put raw/{name} {name}"), |_| true);
        self.until("earth", "status", |_| true);
        let keys = format!("inputs = ['raw/{name}']\nnear = 'rover'");
        self.0.submit("earth", name, &[(name, "sum", &keys)]).exits(0);
        frame
    }

    /// Until Earth has the accepted result, and the frame itself.
    fn finish(&self, name: &str, frame: &[u8]) {
        let sum = Command::new("cksum").stdin(fs::File::open(self.0.path(name)).unwrap()).output();
        self.until("earth", &format!("wait {name} --timeout 1s"), |_| true);
        assert_eq!(
            self.until("earth", &format!("get {name}"), |_| true).bytes,
            sum.unwrap().stdout
        );
        assert!(self.until("earth", &format!("get raw/{name}"), |_| true).bytes == frame);
    }

    /// Until Earth has spooled some pieces of the frame.
    fn until_midway(&self) {
        self.until("earth", "status", |_| {
            let packs = fs::read_dir(self.dir("earth").join("data/spool")).into_iter().flatten();
            packs
                .flatten()
                .filter_map(|pack| fs::read_dir(pack.path()).ok())
                .any(|it| it.count() > 2)
        });
    }

    fn work(&self, name: &str) {
        self.finish(name, &self.plan(name));
    }

    /// Moves each outbox's letters to the other's inbox, by this means.
    fn courier(&self, mut carry: impl FnMut(Vec<u8>, PathBuf) + Send + 'static) -> Arc<()> {
        let [earth, lander] = ["earth", "lander"].map(|node| self.dir(node).to_owned());
        repeat(move || {
            for (from, to) in [(&earth, &lander), (&lander, &earth)] {
                for file in fs::read_dir(from.join("out")).into_iter().flatten().flatten() {
                    if file.path().extension().is_some_and(|it| it == "letter")
                        && to.join("in").exists()
                        && let Ok(letter) = fs::read(file.path())
                    {
                        carry(letter, to.join("in").join(file.file_name()));
                        fs::remove_file(file.path()).ok();
                    }
                }
            }
            std::thread::sleep(Duration::from_millis(20));
        })
    }
}

fn folders(peer: &str) -> String {
    format!("peers.{peer} = {{ outbox = 'out', inbox = 'in' }}")
}

fn carefully(letter: Vec<u8>, to: PathBuf) {
    fs::write(to, letter).ok();
}

/// Goes on until the answer is dropped.
fn repeat(mut work: impl FnMut() + Send + 'static) -> Arc<()> {
    let wanted = Arc::new(());
    let watch = Arc::downgrade(&wanted);
    std::thread::spawn(move || {
        while watch.strong_count() > 0 {
            work();
        }
    });
    wanted
}

#[test]
fn a_plan_finishes_through_a_folder_that_is_copied_carelessly() {
    let mission = Mission::new();
    mission.land_all(&folders("lander"), &folders("earth"));
    let (mut rng, mut earlier) = (SmallRng::seed_from_u64(1), Vec::new());
    let _courier = mission.courier(move |letter, to| {
        let mut damaged = letter.clone();
        damaged[rng.random_range(16..letter.len())] ^= 1;
        carefully(damaged, to.with_extension("damaged.letter"));
        carefully(letter[..letter.len() / 2].into(), to.with_extension("half.letter"));
        earlier.push((letter.clone(), to.with_extension("replayed.letter")));
        carefully(letter, to);
        let (old, to) = earlier[rng.random_range(0..earlier.len())].clone();
        carefully(old, to);
    });
    mission.work("crater");
    mission
        .until("earth", "nodes", |ran| ran.mentions("letters refused here: "))
        .says("letters with lander (folder, open): ")
        .says("earth, which has only letters, and news that is at least ");
    let spool = mission.dir("earth").join("data/spool");
    mission.until("earth", "status", |_| fs::read_dir(&spool).unwrap().next().is_none());
}

#[test]
fn a_frame_that_is_stored_in_several_steps_comes_by_letter() {
    let mission = Mission::new();
    mission.land_all(&folders("lander"), &folders("earth"));
    let _courier = mission.courier(carefully);
    let frame = mission.plan_with_frame_of(3 * corvid_store::STEP_BYTES as usize + 1, "crater");
    mission.finish("crater", &frame);
    let spool = mission.dir("earth").join("data/spool");
    mission.until("earth", "status", |_| fs::read_dir(&spool).unwrap().next().is_none());
}

#[test]
fn a_node_whose_letters_still_come_is_not_retired_by_a_slip() {
    let mission = Mission::new();
    mission.land_all(&folders("lander"), &folders("earth"));
    let _courier = mission.courier(carefully);
    mission.until("earth", "status", |_| true);
    assert!(
        mission.0.run("earth", "retire lander").mentions("lander is not lost: its last letter")
    );
    mission.0.run("earth", "retire lander --linked").exits(0);
}

#[test]
fn a_fleet_whose_file_lists_no_keys_writes_letters_and_init_then_lists_them() {
    let mission = Mission::new();
    let Charter { mut clauses, .. } = Charter::read(&mission.0.path("desk/fleet.toml")).unwrap();
    let keys = std::mem::take(&mut clauses.keys);
    let authority = Authority::load(&mission.0.path("desk/authority")).unwrap();
    let as_of_0_4 = Charter::sign(&mission.0.read("fleet.toml"), &clauses, &authority).unwrap();
    for dir in ["desk", "desk/nodes/earth", "desk/nodes/lander", "desk/nodes/rover"] {
        mission.0.write(&format!("{dir}/fleet.toml"), &as_of_0_4);
        mission.0.write(&format!("{dir}/fleet.toml.issued"), &as_of_0_4);
    }
    mission.land_all(&folders("lander"), &folders("earth"));
    let _courier = mission.courier(carefully);
    mission.work("crater");

    mission.init(&format!("{MARS}{EARTH}"), "");
    assert_eq!(keys.len(), 3);
    assert_eq!(Charter::read(&mission.0.path("desk/fleet.toml")).unwrap().clauses.keys, keys);
}

#[test]
fn a_newcomer_joins_by_letter_and_its_leaked_key_is_revoked_by_letter() {
    let (mission, all) = (Mission::of(MARS), format!("{MARS}{EARTH}"));
    mission.land("rover", "");
    mission.land("lander", &folders("earth"));
    mission.init(&all, "");
    mission.land("earth", &folders("lander"));
    let (keep, kept) = std::sync::mpsc::channel();
    let _courier = mission.courier(move |letter, to| {
        keep.send((letter.clone(), to.clone())).ok();
        carefully(letter, to);
    });
    mission.work("crater");

    let (letter, to) = kept.iter().find(|(_, to)| to.starts_with(mission.dir("lander"))).unwrap();
    mission.init(&all, "--rekey earth");
    mission.land("earth", &folders("lander"));
    mission.until("lander", "nodes --stale", |ran| {
        carefully(letter.clone(), to.clone());
        ran.mentions("the key of earth is revoked")
    });
    mission.work("dune");
}

#[test]
fn a_pack_goes_on_from_its_spooled_pieces_after_a_crash() {
    let mission = Mission::new();
    mission
        .land_all(&folders("lander"), &folders("earth").replace(" }", ", rate = '100 kbit/s' }"));
    let (count, carried) = std::sync::mpsc::channel();
    let counting = move |letter: Vec<u8>, to| {
        count.send(letter.len()).ok();
        carefully(letter, to);
    };
    let (courier, frame) = (mission.courier(counting.clone()), mission.plan("crater"));
    let mut before = 0;
    while before < frame.len() / 2 {
        before += carried.recv_timeout(Duration::from_secs(60)).unwrap();
    }
    drop(courier);
    mission.until_midway();
    mission.0.restart("earth");
    let _courier = mission.courier(counting);
    mission.finish("crater", &frame);
    let all = before + carried.try_iter().sum::<usize>();
    assert!(all < frame.len() * 5 / 4, "{all} bytes were carried");
}

/// A socket on a loopback address that this process's id makes its own.
fn socket() -> UdpSocket {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    UdpSocket::bind(SocketAddr::from(([127, 64 | high, middle, low], 0))).unwrap()
}

#[test]
fn a_plan_finishes_through_datagrams_of_which_a_tenth_are_lost() {
    let (mission, wires) = (Mission::new(), [socket(), socket()]);
    let [to_earth, to_lander] = wires.each_ref().map(|wire| wire.local_addr().unwrap());
    let ends @ [earth, lander] = [socket(), socket()].map(|free| free.local_addr().unwrap());
    let lossy = |(wire, end): (UdpSocket, SocketAddr)| {
        let (mut rng, mut datagram) = (SmallRng::seed_from_u64(1), [0; 2_000]);
        wire.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        repeat(move || {
            if let Ok(length) = wire.recv(&mut datagram)
                && !rng.random_bool(0.1)
            {
                wire.send_to(&datagram[..length], end).ok();
            }
        })
    };
    let _wires: Vec<_> = wires.into_iter().zip(ends).map(lossy).collect();
    let mail = |listen, peer, address| {
        format!(
            "listen = '{listen}'\n[mail.peers.{peer}]\naddress = '{address}'\nrate = '200 kbit/s'\nloss = 0.1"
        )
    };
    mission.land_all(&mail(earth, "lander", to_lander), &mail(lander, "earth", to_earth));
    mission.work("crater");
    mission.until("earth", "nodes", |_| true).says("letters with lander (datagrams, open): ");
}

/// A `dtn7` agent with nothing on disk, on loopback only, and with its discovery off.
struct Agent(Child);

impl Agent {
    /// Agent `number` of a chain. Each has a port for its HTTP interface, and one for its links.
    fn start(number: usize, ports: &[[u16; 2]; 3]) -> Self {
        let [web, link] = ports[number - 1];
        let mut command = Command::new(std::env::var_os("DTND").unwrap_or("dtnd".into()));
        // Only with --ipv6 does its HTTP interface listen on loopback alone.
        let options = format!(
            "--ipv6 --disable_nd --db mem --routing epidemic --janitor 1s --nodeid {number} \
             --web-port {web} --cla tcp:port={link}:bind=127.0.0.1"
        );
        command.args(options.split(' '));
        for peer in (1..=3).filter(|peer| number.abs_diff(*peer) == 1) {
            command
                .args(["--static-peer", &format!("tcp://127.0.0.1:{}/{peer}", ports[peer - 1][1])]);
        }
        Self(command.stderr(Stdio::null()).spawn().expect("set DTND to the agent's program"))
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
#[ignore = "needs `dtnd` of the crate dtn7, on PATH or in DTND"]
fn plans_finish_through_three_agents_of_which_one_is_killed_midway() {
    let mission = Mission::new();
    let free =
        [(); 3].map(|()| ["[::1]:0", "127.0.0.1:0"].map(|it| TcpListener::bind(it).unwrap()));
    let ports = free.map(|pair| pair.map(|held| held.local_addr().unwrap().port()));
    let mut agents = [1, 2, 3].map(|number| Some(Agent::start(number, &ports)));
    let mail = |number: usize, peer, other| {
        format!(
            "agent = '[::1]:{}'\nendpoint = 'ipn:{number}.7'\n\
             peers.{peer} = {{ endpoint = 'ipn:{other}.7', rate = '100 kbit/s' }}",
            ports[number - 1][0]
        )
    };
    mission.land_all(&mail(1, "lander", 3), &mail(3, "earth", 1));

    // First the relay, and then Earth's own.
    for (name, victim) in [("crater", 2), ("dune", 1)] {
        let frame = mission.plan(name);
        mission.until_midway();
        agents[victim - 1] = None;
        let sent = |ran: &Ran| ran.json()["answer"][2]["letters"]["sent"].as_u64().unwrap();
        let before = sent(&mission.until("lander", "nodes --json", |_| true));
        mission.until("lander", "nodes --json", |ran| sent(ran) > before + 2);
        assert_ne!(mission.0.run("earth", &format!("get raw/{name} --timeout 1s")).code, 0);
        agents[victim - 1] = Some(Agent::start(victim, &ports));
        mission.finish(name, &frame);
    }
}
