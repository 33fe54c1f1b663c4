//! Cuts and faults. They fall at random, but leave the model able to tell what a planner's node has heard.

use corvid_api::Done;
use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use corvid_formats::scenario::FaultKind;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::json;

use crate::client::granted;
use crate::site::Site;

const BPS: u64 = 20_000_000;
const LONGEST_OUTAGE: Millis = 3 * MINUTE;
/// An aimed crash falls within two minutes. After its outage, a minute of contact brings agreement.
const CALM: Millis = 10 * MINUTE;

impl Site {
    pub fn split(&mut self) -> [Vec<NodeId>; 2] {
        self.split_into(2).try_into().expect("there are two")
    }

    /// Cuts the fleet into so many sides, at random.
    pub fn split_into(&mut self, count: usize) -> Vec<Vec<NodeId>> {
        let (mut nodes, mut sides) = (self.nodes.clone(), vec![Vec::new(); count]);
        nodes.shuffle(&mut self.dice);
        for (place, node) in nodes.into_iter().enumerate() {
            sides[if place < count { place } else { self.dice.random_range(0..count) }].push(node);
        }
        for side in &sides[1..] {
            self.cut_off(side);
        }
        sides
    }

    fn cut_off(&mut self, side: &[NodeId]) {
        for other in self.nodes.clone().into_iter().filter(|it| !side.contains(it)) {
            for &node in side {
                self.world.cut(node, other);
            }
        }
        let names = Vec::from_iter(side.iter().map(|&it| self.name(it)));
        self.tell(format!("{names:?} are cut off"));
    }

    /// Lets some time pass, and may strike one of these nodes with a fault that loses no data.
    pub fn trouble(&mut self, side: &[NodeId]) {
        let dice = &mut self.dice;
        let (node, lasting) =
            (*side.choose(dice).expect("a side has nodes"), dice.random_range(1..LONGEST_OUTAGE));
        let span = *[0, 0, SECOND, MINUTE].choose(dice).expect("there is a choice");
        let fault = match dice.random_range(0..16) {
            // A node that restarts alone answers nothing until it meets another.
            0..3 if side.len() > 1 => Some(FaultKind::Crash { lasting }),
            3 => Some(FaultKind::Pause { lasting }),
            4 => Some(FaultKind::Drift { ppm: dice.random_range(-200..=200) }),
            5 => Some(FaultKind::ClockJump { by_ms: dice.random_range(-90_000..90_000) }),
            _ => None,
        };
        self.pass(span);
        if let Some(fault) = fault {
            self.strike(node, fault);
        }
    }

    pub fn strike(&mut self, node: NodeId, fault: FaultKind) {
        self.tell(format!("{} {fault:?}", self.name(node)));
        self.world.inject(node, fault);
    }

    /// Ends any cut with brief contacts between pairs, so that news comes in pieces and in any order.
    /// Returns once all are linked, and have heard all.
    pub fn heal(&mut self) {
        let all = self.nodes.clone();
        self.world.cut_all(&all);
        for _ in 0..self.dice.random_range(0..6) {
            let pair = Vec::from_iter(all.choose_multiple(&mut self.dice, 2).copied());
            self.world.connect(pair[0], pair[1], 50_000);
            let span = self.dice.random_range(0..3 * SECOND);
            self.pass(span);
            self.trouble(&pair);
            self.world.cut(pair[0], pair[1]);
        }
        self.link_all();
    }

    pub fn link_all(&mut self) {
        self.world.connect_all(&self.nodes, BPS);
        self.pass(CALM);
        self.tell("all have heard all");
    }

    /// In a fleet of five that is at rest, one may be destroyed and retired.
    pub fn may_lose_node(&mut self) {
        if self.nodes.len() < 5 || self.dice.random_bool(0.8) {
            return;
        }
        let lost = self.anyone();
        self.nodes.retain(|&it| it != lost);
        self.strike(lost, FaultKind::Destroy);
        self.pass(CALM);
        let (node, name) = (self.anyone(), self.name(lost));
        granted::<Done>(self.post(node, "retirements", &[], json!({"node": name})));
        self.pass(HOUR);
    }

    /// In a fleet at rest, one node may lose its disk, or go back to the one that it had before.
    pub fn around_lost_disk(&mut self) -> impl FnOnce(&mut Self) + use<> {
        let (node, then, draw) = (self.anyone(), self.world.now(), self.dice.random_range(0..12));
        if draw == 0 {
            self.world.keep_disk(node);
        }
        move |site| {
            let (lasting, age) = (MINUTE, site.world.now() - then);
            match draw {
                0 => site.strike(node, FaultKind::Rollback { lasting, age }),
                1 => site.strike(node, FaultKind::Wipe { lasting }),
                _ => return,
            }
            site.pass(HOUR);
        }
    }
}
