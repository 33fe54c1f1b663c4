//! The faults, and the return from them.

use corvid_audit::evidence::Evidence;
use corvid_core::ids::NodeId;
use corvid_core::time::{MINUTE, Millis};
use corvid_formats::scenario::FaultKind;
use rand::Rng;

use super::clients::Receipt;
use super::sessions::PATIENCE;
use super::{Happening, World};
use crate::agenda::micros;
use crate::disk::Disk;

/// How long an aimed crash waits for its node to write.
const AIM_TIME: Millis = 2 * MINUTE;
/// The share of syncs that a waiting crash strikes.
const AIM_CHANCE: f64 = 0.3;

impl World {
    pub fn inject(&mut self, id: NodeId, fault: FaultKind) {
        self.trace(id, "fault", &fault);
        self.observe(id, Evidence::Fault(fault));
        let (now, host) = (self.now(), &mut self.hosts[id]);
        match fault {
            FaultKind::Destroy => self.replace_disk(id, Disk::default(), Millis::MAX),
            FaultKind::Wipe { lasting } => self.replace_disk(id, Disk::default(), lasting),
            FaultKind::Rollback { lasting, age } => {
                // Before the run began there was nothing on it.
                let old = now.checked_sub(age).map_or_else(Disk::default, |then| {
                    host.old_disks.get(&then).expect("the old disk was kept").clone()
                });
                self.replace_disk(id, old, lasting);
            }
            FaultKind::Crash { lasting } if self.setting.options.aim_crashes => {
                host.aimed_crash = Some(lasting);
                self.schedule(self.time + micros(AIM_TIME), Happening::AimEnds(id));
            }
            FaultKind::Crash { lasting } => self.crash(id, lasting),
            FaultKind::Pause { lasting } => self.pause(id, lasting),
            FaultKind::Drift { ppm } => self.drift(id, ppm.into()),
            FaultKind::ClockJump { by_ms } => host.wall_jump += by_ms,
            FaultKind::Rot { share } => {
                let spoiled = host.disk.rot(share, &mut host.rng);
                for pack in spoiled {
                    self.observe(id, Evidence::Rotted(pack));
                }
            }
            FaultKind::StuckBit { share, lasting } => {
                host.stuck_bit = (self.time.saturating_add(micros(lasting)), share);
                self.observe(id, Evidence::WrongResults { lasting });
            }
            FaultKind::WrongResults { share, lasting } => {
                host.wrong_results = (self.time.saturating_add(micros(lasting)), share);
                self.observe(id, Evidence::WrongResults { lasting });
            }
        }
    }

    pub fn keep_disk(&mut self, id: NodeId) {
        let (now, host) = (self.now(), &mut self.hosts[id]);
        host.old_disks.insert(now, host.disk.clone());
    }

    pub(super) fn drift(&mut self, id: NodeId, ppm: f64) {
        let (now, host) = (self.now(), &mut self.hosts[id]);
        host.drift_ppm = ppm;
        host.wall.set_drift(now, ppm);
        if let Some(process) = &mut host.process {
            process.clock.set_drift(now, ppm);
            self.set_timer(id);
        }
        self.observe(id, Evidence::Drift { ppm });
    }

    fn replace_disk(&mut self, id: NodeId, mut disk: Disk, lasting: Millis) {
        if self.hosts[id].out_until == u64::MAX {
            return;
        }
        self.crash(id, lasting);
        disk.lose_power(&mut self.hosts[id].rng);
        self.observe(id, Evidence::DiskReplaced(disk.good_packs()));
        let rotten = disk.rotten_packs().into_iter().filter(|&pack| disk.has_whole(pack));
        for pack in rotten {
            self.observe(id, Evidence::RottenAlready(pack));
        }
        disk.keep_sent_of(&self.hosts[id].disk);
        self.hosts[id].disk = disk;
    }

    pub(super) fn aimed_crash_strikes(&mut self, id: NodeId) -> bool {
        let strikes =
            self.hosts[id].aimed_crash.is_some() && self.hosts[id].rng.random_bool(AIM_CHANCE);
        if strikes {
            self.end_aim(id);
        }
        strikes
    }

    pub(super) fn end_aim(&mut self, id: NodeId) {
        if let Some(lasting) = self.hosts[id].aimed_crash.take() {
            self.crash(id, lasting);
        }
    }

    fn crash(&mut self, id: NodeId, lasting: Millis) {
        self.take_out(id, lasting);
        if self.hosts[id].process.is_none() {
            return;
        }
        self.cut_steps_short(id);
        self.kill_jobs(id);
        let host = &mut self.hosts[id];
        let process = host.process.take().expect("checked above");
        for receipt in process.writer.into_unanswered().into_iter().chain(process.receipts) {
            if let Receipt::Request(request, _) = receipt {
                host.waiting.push(*request);
            }
        }
        host.disk.lose_power(&mut host.rng);
        self.trace(id, "fault", &"the power is cut");
        self.review_links_of(id);
    }

    fn pause(&mut self, id: NodeId, lasting: Millis) {
        let frozen_until = self.hosts[id].out_until.max(self.time);
        self.take_out(id, lasting);
        let host = &mut self.hosts[id];
        let Some(process) = &mut host.process else { return };
        process.backlog.get_or_insert_default();
        for running in process.jobs.values_mut() {
            running.ends = running.ends.saturating_add(host.out_until - frozen_until);
        }
        self.schedule(self.time + PATIENCE, Happening::PeersGiveUp(id));
        self.review_links_of(id);
    }

    /// Until now, what peers sent to a frozen node has been piling up in its sockets.
    pub(super) fn give_up_on(&mut self, id: NodeId) {
        if self.hosts[id].process.as_ref().is_some_and(|process| process.backlog.is_some()) {
            for link in self.hosts[id].contacts.clone() {
                self.disconnect(link, 0);
            }
        }
    }

    fn take_out(&mut self, id: NodeId, lasting: Millis) {
        let (until, host) = (self.time.saturating_add(micros(lasting)), &mut self.hosts[id]);
        host.out_until = host.out_until.max(until);
        self.schedule(until, Happening::Returns(id));
    }

    /// Starts or wakes a node, unless another fault still has it out.
    pub(super) fn bring_back(&mut self, id: NodeId) {
        let host = &mut self.hosts[id];
        if host.out_until > self.time {
            return;
        }
        match host.process.as_mut().map(|process| process.backlog.take()) {
            None => self.boot(id),
            Some(backlog) => {
                for late in backlog.into_iter().flatten() {
                    self.stimulate(id, late);
                }
            }
        }
        for request in std::mem::take(&mut self.hosts[id].waiting) {
            self.request(id, request);
        }
        self.review_links_of(id);
    }
}
