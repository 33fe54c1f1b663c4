//! Random contacts and faults.

use std::ops::Range;

use corvid_core::ids::NodeId;
use corvid_core::time::{HOUR, MINUTE, Millis, SECOND};
use rand::seq::SliceRandom;

use super::case::{Dice, quoted};
use super::fleet::Roster;
use crate::script::pairs;

const HEADER: &str = "start,end,a,b,rate,delay,loss,rate_back\n";

pub struct Weather {
    /// The nodes that have not been destroyed.
    pub alive: Vec<NodeId>,
    /// `[[fault]]` and `[[retire]]` blocks.
    pub faults: String,
    /// Nodes are destroyed for as long as four are left, and not just once.
    pub may_destroy_again: bool,
    /// Nodes are linked in a row, in a ring, or through one of them.
    pub is_sparse: bool,
    names: Vec<String>,
    /// The nodes that reach the others only by letters, and the delay in seconds.
    apart: (Vec<NodeId>, f64),
    /// Each contact's span, and the rest of its row.
    contacts: Vec<(Range<Millis>, String)>,
}

impl Weather {
    pub fn new(roster: &Roster) -> Self {
        let alive = (0..roster.names.len() as u16).map(NodeId).collect();
        let (faults, apart, contacts) = Default::default();
        Self {
            alive,
            faults,
            may_destroy_again: false,
            is_sparse: false,
            names: roster.names.clone(),
            apart,
            contacts,
        }
    }

    pub fn set_apart(&mut self, dice: &mut Dice) {
        let nodes = (0..dice.between(1, 3)).map(|_| dice.pick(&self.alive)).collect();
        self.apart = (nodes, dice.pick(&[3.0, 240.0, 1440.0]));
    }

    /// Links that come and go, and faults that lose no data.
    pub fn storm(&mut self, dice: &mut Dice, roster: &Roster, storm: &Range<Millis>) {
        let density = dice.pick(&[0.3, 0.6, 1.0]);
        for (a, b) in pairs(&self.alive.clone()) {
            let longest_gap = dice.pick(&[20 * MINUTE, 2 * HOUR, 10 * HOUR]);
            let mut at = if dice.chance(0.3) { storm.start } else { dice.moment(storm) };
            let meets = dice.chance(density);
            while meets && at < storm.end {
                let end = storm.end.min(at + dice.span(2 * SECOND, 2 * HOUR));
                let bps = dice.pick(&[50_000, 250_000, 2_000_000, 10_000_000, 40_000_000]);
                let delay = dice.pick(&[0.005, 0.005, 0.005, 0.25, 5.0]);
                let loss = dice.pick(&[0.0, 0.0, 0.0, 0.02]);
                if !self.apart.0.is_empty() && dice.chance(0.3) {
                    self.contact(at..end, dice.pick(&[[a, b], [b, a]]), [bps, 0], delay, loss);
                } else {
                    self.contact(at..end, [a, b], [bps; 2], delay, loss);
                }
                at = end + dice.span(5 * SECOND, longest_gap);
            }
        }
        for _ in 0..dice.pick(&[0, 2, 6, 20]) {
            let (at, node) = (dice.moment(storm), dice.pick(&self.alive));
            let lasting = outage(dice, at, storm);
            let drift = roster.drift_ppm as i64;
            let (kind, keys) = match dice.between(0, 9) {
                0..=4 => ("crash", format!("for = {lasting}")),
                5 | 6 => ("pause", format!("for = {lasting}")),
                7 => ("drift", format!("ppm = {}", dice.pick(&[-drift, drift]))),
                8 => {
                    ("clock-jump", format!("by = \"{}\"", dice.pick(&["-6h", "-10m", "90s", "1d"])))
                }
                _ => (
                    "wrong-results",
                    format!("share = {}\nfor = {lasting}", dice.pick(&[0.2, 1.0])),
                ),
            };
            self.fault(at, node, kind, &keys);
        }
    }

    /// Most nodes give wrong results throughout, and restart often, so that witnesses must choose
    /// among rival results with short memories.
    pub fn dispute(&mut self, dice: &mut Dice, storm: &Range<Millis>) {
        let lasting = quoted(storm.end - storm.start);
        for node in self.alive.clone() {
            let share = dice.pick(&[0.0, 0.5, 1.0, 1.0]);
            self.fault(
                storm.start,
                node,
                "wrong-results",
                &format!("share = {share}\nfor = {lasting}"),
            );
            for _ in 0..dice.between(0, 4) {
                let at = dice.moment(storm);
                self.fault(
                    at,
                    node,
                    "crash",
                    &format!("for = {}", outage(dice, at, &(at..storm.end.min(at + MINUTE)))),
                );
            }
        }
    }

    /// About half of the nodes restart again and again. None is down in the span's last minutes.
    pub fn restarts(
        &mut self,
        dice: &mut Dice,
        nodes: &[NodeId],
        span: &Range<Millis>,
        gaps: Range<Millis>,
    ) {
        for &node in nodes {
            let (restarts, longest_gap) = (dice.chance(0.5), dice.span(gaps.start, gaps.end));
            let mut at = span.start + dice.moment(&(0..longest_gap));
            while restarts && at + 5 * MINUTE < span.end {
                let lasting = quoted(dice.span(SECOND, 30 * SECOND));
                self.fault(at, node, "crash", &format!("for = {lasting}"));
                at += dice.span(gaps.start, longest_gap);
            }
        }
    }

    /// One `destroy`, `wipe`, `rollback` or `rot`. A destroyed node may then be retired.
    /// If a plan's `home` is given, with when it takes the plan, that is the node to destroy.
    pub fn lose_data(
        &mut self,
        dice: &mut Dice,
        roster: &Roster,
        storm: &Range<Millis>,
        home: Option<(NodeId, Millis)>,
    ) {
        let (at, node) = match home {
            Some((home, submitted)) => (dice.moment(&(submitted..storm.end)), home),
            None => (dice.moment(storm), dice.pick(&self.alive)),
        };
        let lasting = outage(dice, at, storm);
        let kind = if home.is_some() { 0 } else { dice.between(0, 4) };
        let is_again = self.may_destroy_again && self.alive.len() > 4;
        match kind {
            0..=2 if is_again || kind == 0 && self.alive.len() == roster.names.len() => {
                self.fault(at, node, "destroy", "");
                self.alive.retain(|&other| other != node);
                if dice.chance(0.5) {
                    let at = quoted(dice.moment(&(at..storm.end)));
                    let [asked, lost] = [dice.pick(&self.alive), node].map(|it| roster.name(it));
                    self.faults += &format!(
                        "\n[[retire]]\nat = {at}\nnode = \"{asked}\"\nlost = \"{lost}\"\n"
                    );
                }
            }
            0 | 1 => self.fault(at, node, "wipe", &format!("for = {lasting}")),
            2 | 3 => {
                let age = quoted(dice.span(5 * SECOND, 12 * HOUR));
                self.fault(at, node, "rollback", &format!("for = {lasting}\nage = {age}"));
            }
            _ => self.fault(at, node, "rot", &format!("share = {}", dice.pick(&[0.02, 0.3, 1.0]))),
        }
    }

    /// Connects the nodes throughout the span: sparsely, all to all, or as a random tree.
    pub fn link(&mut self, dice: &mut Dice, nodes: &[NodeId], span: &Range<Millis>) {
        let links: Vec<_> = if self.is_sparse {
            sparse_links(dice, nodes)
        } else if dice.chance(0.5) {
            pairs(nodes).collect()
        } else {
            (1..nodes.len()).map(|k| (dice.pick(&nodes[..k]), nodes[k])).collect()
        };
        for (a, b) in links {
            self.contact(span.clone(), [a, b], [20_000_000; 2], 0.005, 0.0);
        }
    }

    pub fn contacts_file(&self) -> String {
        file(self.contacts.iter().map(|(span, rest)| (span.clone(), rest)))
    }

    /// None, the truth, or a forecast with contacts missing and late.
    pub fn forecast_file(&self, dice: &mut Dice) -> Option<String> {
        let (missing, latest) = dice.pick(&[None, Some((0.0, SECOND)), Some((0.3, 3 * HOUR))])?;
        let rows = self.contacts.iter().filter_map(|(span, rest)| {
            let late = dice.moment(&(0..latest));
            (!dice.chance(missing)).then_some((span.start + late..span.end + late, rest))
        });
        Some(file(rows)).filter(|file| file != HEADER)
    }

    fn contact(
        &mut self,
        span: Range<Millis>,
        pair: [NodeId; 2],
        [bps, back]: [u64; 2],
        delay: f64,
        loss: f64,
    ) {
        let (apart, light_time) = &self.apart;
        let delay =
            if apart.contains(&pair[0]) == apart.contains(&pair[1]) { delay } else { *light_time };
        let back = if back == bps { String::new() } else { back.to_string() };
        let [a, b] = pair.map(|node| &self.names[node.index()]);
        self.contacts.push((span, format!("{a},{b},{bps},{delay},{loss},{back}")));
    }

    fn fault(&mut self, at: Millis, node: NodeId, kind: &str, keys: &str) {
        let (at, node) = (quoted(at), &self.names[node.index()]);
        self.faults +=
            &format!("\n[[fault]]\nat = {at}\nnode = \"{node}\"\nkind = \"{kind}\"\n{keys}\n");
    }
}

/// A row, a ring, or two halves that only the first node links, which is a rover if any is.
fn sparse_links(dice: &mut Dice, nodes: &[NodeId]) -> Vec<(NodeId, NodeId)> {
    let mut row = nodes.to_vec();
    let shape = dice.between(0, 2);
    if shape == 0 && nodes.len() >= 3 {
        row[1..].shuffle(&mut dice.0);
        let halves = <[_; 2]>::from(row[1..].split_at(nodes.len() / 2));
        return halves.into_iter().flat_map(|it| pairs(it).chain([(nodes[0], it[0])])).collect();
    }
    row.shuffle(&mut dice.0);
    if shape == 1 && nodes.len() >= 3 {
        row.push(row[0]);
    }
    row.windows(2).map(|it| (it[0], it[1])).collect()
}

/// How long a fault lasts. It is over when the storm is.
fn outage(dice: &mut Dice, at: Millis, storm: &Range<Millis>) -> String {
    quoted(dice.span(SECOND, 5 * HOUR).min(storm.end - at))
}

fn file<'a>(rows: impl Iterator<Item = (Range<Millis>, &'a String)>) -> String {
    rows.fold(HEADER.into(), |file, (span, rest)| {
        file + &format!("{},{},{rest}\n", span.start / SECOND, span.end / SECOND)
    })
}
