//! A repeat waits for its frame while its tables are redone. Each redo gives other bytes.

use corvid_api::{Editions, Submitted, Task, TaskState};
use corvid_core::ids::{Hash, NodeId};
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_sim::answer;
use rand::Rng;
use serde_json::json;

use crate::client::{block, granted};
use crate::site::{BROKEN_KIND, STAMPED, Site};

const TABLES: [&str; 2] = ["table/clear", "table/dusty"];
const PERIOD: Millis = 6 * HOUR;
/// So short that the third repeat is not handed out with the first.
pub const LEAD: Millis = 8 * HOUR;

fn standing(blocks: &str) -> String {
    // A repeat is filed only once it is overdue.
    format!("repeat = {{ every = '6h', last = 2 }}\n{}", blocks.replace("30h", "1h"))
}

/// What the manual says of one repeat.
#[derive(Default)]
struct Repeat {
    /// The place of the table that its last file names.
    table: usize,
    label: String,
    /// The redos that came before it ran and are not withdrawn, oldest first.
    in_time: Vec<String>,
    /// The table that it has been given.
    reads: String,
    is_corrected: bool,
    is_cancelled: bool,
    has_run: bool,
}

impl Repeat {
    fn meant(&self) -> String {
        let table = TABLES[self.table];
        self.in_time.last().map_or(table.into(), |redo| format!("{redo}/{table}"))
    }

    fn file(&self) -> String {
        standing(&block("map/{sol}", &self.label, &[TABLES[self.table], "frame/{sol}"], ""))
    }
}

impl Site {
    pub fn redo_under_a_repeat(&mut self) {
        self.link_all();
        let home = self.anyone();
        self.submit(home, STAMPED, &TABLES.map(|it| block(it, "", &[""; 0], "")).concat());
        self.link_all();
        match self.dice.random_range(0..6) {
            0 => self.redo_beside_a_failure(home),
            1 => self.redo_beside_an_edition(home),
            _ => self.redo_and_correct(home),
        }
    }

    fn redo_tables(&mut self, node: NodeId, name: &str) {
        let redo = json!({"tasks": "all", "name": name});
        granted::<Submitted>(self.post(node, "redo", &[("plan", STAMPED)], redo));
    }

    fn task(&mut self, node: NodeId, plan: &str, name: &str) -> Task {
        let mut tasks = self.tasks(node, plan).into_iter();
        tasks.find(|it| it.name.starts_with(name)).expect("it stands")
    }

    /// A correction is outdated just while it misses a redo that came in time, and a revision reads that.
    fn redo_and_correct(&mut self, home: NodeId) {
        let mut it = Repeat { label: "usual".into(), reads: TABLES[0].into(), ..Repeat::default() };
        let (sol, mut redos) = (self.dice.random_range(0..3), Vec::new());
        let begins = self.world.now() + sol * PERIOD + HOUR;
        let [plan, map, frame] = ["daily-", "map/", "frame/"].map(|it| format!("{it}{sol}"));
        self.submit(home, "daily", &it.file());
        let drawn = Vec::from_iter((0..7).map(|_| self.dice.random_range(0..8)));
        let (correct, cancel, redo, withdraw, wait, run) = (0, 2, 3, 5, 6, 7);
        let early = if sol == 2 { &[redo, redo, wait][..] } else { &[] };
        for (step, &act) in [early, &drawn, &[run, withdraw, correct]].concat().iter().enumerate() {
            self.link_all();
            let node = self.anyone();
            let is_stuck = it.is_cancelled || it.reads != it.meant();
            if act < cancel
                || act == run && is_stuck && !it.has_run && it.reads != TABLES[it.table]
                || act == run && it.is_cancelled
            {
                if self.dice.random() {
                    (it.table, it.label) = (self.dice.random_range(0..2), format!("v{step}"));
                }
                self.revise(node, &plan, &it.file());
                (it.reads, it.is_cancelled) = (it.meant(), false);
                it.is_corrected = self.task(node, &plan, &map).name != map;
            } else if act == cancel && !it.has_run {
                self.order(node, &plan, json!("all"), json!("cancel"));
                it.is_cancelled = true;
            } else if (redo..withdraw).contains(&act) {
                redos.push(format!("{STAMPED}-{step}"));
                self.redo_tables(node, &redos[redos.len() - 1]);
                it.in_time.extend(redos.last().filter(|_| !it.has_run).cloned());
            } else if act == withdraw
                && let Some(last) = redos.pop()
            {
                self.withdraw(node, &last, json!("all"));
                it.in_time.retain(|redo| *redo != last);
            } else if act == wait {
                self.pass(PERIOD);
            }
            if !it.is_corrected && !it.has_run {
                it.reads = it.meant();
            }
            if act == run && !std::mem::replace(&mut it.has_run, true) {
                granted(self.put(node, &frame));
                self.pass(begins.saturating_sub(self.world.now()));
            }
            self.link_all();
            let node = self.anyone();
            if it.is_corrected && !it.is_cancelled {
                let is_marked = self.task(node, &plan, &map).outdated.is_some();
                assert_eq!(is_marked, it.reads != it.meant(), "the mark of {map} on {}", it.reads);
            }
            let is_sound = |redo: &String| it.reads.starts_with(&format!("{redo}/"));
            if it.has_run && (it.reads == TABLES[it.table] || redos.iter().any(is_sound)) {
                let inputs =
                    [answer(&format!("{} at 0", it.reads), []), Hash::of(frame.as_bytes())];
                let latest = self.task(node, &plan, &map).name;
                self.expect(node, &latest, Ok(answer(&it.label, inputs)));
            }
        }
    }

    fn redo_beside_a_failure(&mut self, home: NodeId) {
        let mut kinds = self.world.scenario().fleet.kinds.clone();
        kinds.insert(BROKEN_KIND.into(), kinds["work"].clone());
        self.give_kinds(&self.nodes.clone(), &kinds);
        let probe = block("probe/{sol}", "", &[""; 0], "").replace("work", BROKEN_KIND);
        let map = block("map/{sol}", "", &[TABLES[0], "frame/{sol}"], "");
        self.submit(home, "daily", &standing(&(map + &probe)));
        let state = |site: &mut Self| site.task(home, "daily-0", "probe/0").state;
        self.eventually(|it| {
            (state(it) == TaskState::Failed).then_some(()).ok_or("no failure".into())
        });
        self.redo_tables(home, "table-fix");
        for _ in 0..20 {
            assert_eq!(state(self), TaskState::Failed, "nobody has retried it");
            self.pass(SECOND);
        }
        granted(self.put(home, "frame/0"));
        let inputs = [answer("table-fix/table/clear at 0", []), Hash::of(b"frame/0")];
        self.expect(home, "map/0", Ok(answer("", inputs)));
    }

    fn redo_beside_an_edition(&mut self, home: NodeId) {
        let inputs = [TABLES[0], TABLES[1], "frame/{sol}/1", "frame/{sol}/2"];
        let keys = "gather = true\neditions = { at = ['5m'] }";
        granted(self.put(home, "frame/0/1"));
        for table in TABLES {
            self.get(home, table).expect("it is sound");
        }
        self.submit(home, "daily", &standing(&block("map/{sol}", "map", &inputs, keys)));
        self.pass(30 * MINUTE);
        self.redo_tables(home, "table-fix");
        self.link_all();
        let editions: Editions = granted(self.ask(home, "editions", &[("name", "map/0")]));
        let [clear, dusty] = TABLES.map(|it| answer(&format!("{it} at 0"), []));
        let wanted = answer("map", [clear, dusty, Hash::of(b"frame/0/1")]);
        self.expect(home, &editions.best.expect("it had an edition"), Ok(wanted));
    }
}
