//! What clients do now and then: change their minds, clash over a name, pin for good, and seal
//! long after they began. It draws its own random numbers, so a seed's main load is as without it.

use std::sync::Arc;

use corvid_api::TaskState;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;

use super::Load;
use super::load::LATE_S;
use super::session::Session;
use super::user::{RETRY_S, TRIES, User};
use crate::record::{Ms, Order};
use crate::work::{Job, Kind};

// In mission seconds.
const GAP_S: f64 = 30.0;
/// With 12 nodes in turn, each is always in a survey, so every loss of a disk falls in one.
const SURVEY_S: f64 = 400.0;
/// Small, so that the rovers' room is left to the main load.
const BYTES: usize = 200;

pub async fn send(session: &Arc<Session>, load: Load) {
    let mut rng = StdRng::seed_from_u64(load.seed.rotate_left(32) ^ 1);
    let end = session.now() + load.duration.as_millis() as Ms;
    let mut users = JoinSet::new();
    for (turn, node) in session.ids().cycle().enumerate().take_while(|_| session.now() < end) {
        users.spawn(User::new(session, &mut rng, format_args!("s{turn}")).survey(node, end));
        let user = User::new(session, &mut rng, format_args!("r{turn}"));
        match turn % 3 {
            0 => users.spawn(user.reconsider()),
            1 => users.spawn(user.clash()),
            _ => users.spawn(user.keep()),
        };
        session.sleep(GAP_S).await;
    }
    users.join_all().await;
}

impl User {
    /// Takes frames over some minutes, and tries to replace the first, which a rover has deleted by
    /// then. Seals them, and tries to add another.
    async fn survey(self, node: usize, end: Ms) {
        let frame = |number: u8| self.part(&format!("frames/{number}"));
        let taken = self.put(node, &frame(0), BYTES).await;
        if taken {
            self.wait_until_saved(node, &frame(0)).await;
        }
        let left_s = end.saturating_sub(self.session.now()) as f64 / 1e3;
        self.session.sleep(SURVEY_S.min(left_s * self.session.header.time_scale)).await;
        if taken {
            self.rebind(node, &frame(0), BYTES + 1).await;
        }
        self.put(node, &frame(1), BYTES).await;
        for _ in 0..TRIES {
            if self.seal(node, self.part("frames/")).await {
                break;
            }
            self.session.sleep(RETRY_S).await;
        }
        self.put(node, &frame(2), BYTES).await;
    }

    /// Cancels and amends tasks. A planner at another node then overrules both orders, and the
    /// first has some work redone.
    async fn reconsider(mut self) {
        let [producer, submitter, other, far] = [(); 4].map(|()| self.any_node());
        let tasks = vec![
            self.task("first", Kind::Join, &["in"], producer),
            self.task("second", Kind::Join, &["first"], producer),
            self.task("retried", Kind::Join, &["late"], far),
            self.task("raced", Kind::Join, &["last"], far),
            self.task("amended", Kind::Join, &["last"], far),
            self.task("broken", Kind::Broken, &[], far),
        ];
        let job = Job::new(&self.name, tasks);
        self.put(producer, &self.part("in"), BYTES).await;
        self.submit(submitter, &job).await;
        self.order(submitter, Order::Cancel, self.part("retried")).await;
        self.order(submitter, Order::Priority(9), self.part("amended")).await;

        self.session.sleep(LATE_S / 2.0).await;
        self.put(producer, &self.part("late"), BYTES).await;

        self.session.sleep(LATE_S / 2.0).await;
        let nodes = [other, submitter];
        self.overrule(nodes, "retried", |t| t.state == TaskState::Cancelled, Order::Retry).await;
        self.overrule(nodes, "broken", |t| t.state == TaskState::Failed, Order::Retry).await;
        self.overrule(nodes, "amended", |t| t.priority == 9, Order::Priority(2)).await;
        // The second node may not have heard of this cancel, and either clock may be wrong.
        if self.order(submitter, Order::Cancel, self.part("raced")).await {
            self.order(other, Order::Retry, self.part("raced")).await;
        }
        self.redo(submitter, &job, self.part("first")).await;

        self.session.sleep(LATE_S).await;
        self.put(producer, &self.part("last"), BYTES).await;
    }

    /// Gives the order at the first node that shows what it undoes, so that it is surely the later.
    async fn overrule(
        &self,
        nodes: [usize; 2],
        task: &str,
        shows: fn(&corvid_api::Task) -> bool,
        order: Order,
    ) {
        for node in nodes {
            if self.lists(node, &self.part(task), shows).await {
                self.order(node, order, self.part(task)).await;
                return;
            }
        }
    }

    /// Puts different bytes under one name on two nodes at once, and reads the name here and there.
    async fn clash(mut self) {
        let (a, b, name) = (self.any_node(), self.any_node(), self.part("clash"));
        if a == b {
            return;
        }
        tokio::join!(self.put(a, &name, BYTES), self.put(b, &name, BYTES + 1));
        tokio::join!(self.wait_until_saved(a, &name), self.wait_until_saved(b, &name));
        self.session.sleep(LATE_S).await;
        for node in self.session.layout.landers(self.basin).chain([a, b]) {
            self.session.read(node, &name, None).await;
        }
    }

    /// Pins an item on a busy rover for good, there or from afar, and may release it all the same.
    async fn keep(mut self) {
        let (producer, name) = (self.any_node(), self.part("kept"));
        let rover = self.rng.random_range(self.session.layout.busy(self.basin));
        let (node, pin) = match self.rng.random_bool(0.5) {
            true => (rover, Order::Pin),
            false => (producer, Order::PinOn(rover)),
        };
        if !self.put(producer, &name, BYTES).await {
            return;
        }
        self.wait_until_saved(producer, &name).await;
        if self.order(node, pin, name.clone()).await && self.rng.random_bool(0.5) {
            self.session.sleep(LATE_S).await;
            self.release(node, name).await;
        }
    }
}
