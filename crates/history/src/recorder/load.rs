//! What the clients do all the time. None of them waits for another, or knows of the faults.

use std::sync::Arc;

use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Load;
use super::session::Session;
use super::user::{RETRY_S, TRIES, User};
use crate::record::Order;
use crate::work::{Job, Kind, Task};

/// Mission seconds between bulk puts, for every four basins.
const PUT_GAP_S: f64 = 1.5;
const PUTS_A_JOB: usize = 20;
const BULK_BYTES: usize = 300_000;
const INPUT_BYTES: usize = 8_000;
const SMALL_INPUT_BYTES: usize = 100;
/// Late inputs keep tokens waiting under a lease, so that every cut strands some.
pub const LATE_S: f64 = 120.0;
const PINNED_S: f64 = 120.0;

pub async fn send(session: &Arc<Session>, load: Load) {
    let mut rng = StdRng::seed_from_u64(load.seed);
    let end = session.now() + load.duration.as_millis() as u64;
    let mut users = JoinSet::new();
    let pace = session.layout.basins.div_ceil(4);
    for turn in (0..).take_while(|_| session.now() < end) {
        let user = User::new(session, &mut rng, turn);
        if turn % (PUTS_A_JOB * pace) == 0 {
            users.spawn(user.plan());
        } else {
            users.spawn(user.store());
        }
        session.sleep(PUT_GAP_S / pace as f64).await;
    }
    users.join_all().await;
}

/// Spreads them evenly over the load, so that every fault meets some that are half done.
pub async fn send_small_plans(session: &Arc<Session>, load: Load) {
    let mut rng = StdRng::seed_from_u64(load.seed.rotate_left(32));
    let (began, mut users) = (Instant::now(), JoinSet::new());
    for turn in 0..load.small_plans {
        tokio::time::sleep_until(began + load.duration * turn / load.small_plans).await;
        users.spawn(User::new(session, &mut rng, format!("p{turn}")).small_plan());
    }
    users.join_all().await;
}

impl User {
    async fn small_plan(mut self) {
        let (producer, submitter) = (self.any_node(), self.any_node());
        self.put(producer, &self.part("in"), SMALL_INPUT_BYTES).await;
        let task = self.task("out", Kind::Join, &["in"], producer);
        self.submit(submitter, &Job::new(&self.name, vec![task])).await;
    }

    /// Puts one item. Then it may wait for it, try to replace it, get it from another node, pin it
    /// there for a while, or release it.
    async fn store(mut self) {
        let (node, other) = (self.any_node(), self.any_node());
        let (name, size) = (format!("bulk/{}", self.name), self.rng.random_range(16..BULK_BYTES));
        if !self.put(node, &name, size).await {
            return;
        }
        match self.rng.random_range(0..32) {
            0..8 => self.wait_until_saved(node, &name).await,
            8..12 => self.rebind(node, &name, size + 1).await,
            12..16 => self.get(other, &name).await,
            16 => {
                self.order(other, Order::Pin, name.clone()).await;
                self.session.sleep(PINNED_S).await;
                for _ in 0..TRIES {
                    if self.order(other, Order::Unpin, name.clone()).await {
                        break;
                    }
                    self.session.sleep(RETRY_S).await;
                }
            }
            17..21 => {
                self.wait_until_saved(node, &name).await;
                self.release(node, name).await;
            }
            _ => {}
        }
    }

    /// Puts inputs on one node, and submits a plan for them at another.
    async fn plan(mut self) {
        let (producer, submitter) = (self.any_node(), self.any_node());
        let mut job = self.job(producer);
        for input in ["in/a", "in/b"].map(|input| self.part(input)) {
            let size = self.rng.random_range(16..INPUT_BYTES);
            self.put(producer, &input, size).await;
        }
        self.seal(producer, self.part("in/")).await;
        // Two planners who hand in the same plan across a cut cause duplicate runs.
        let twin = self.rng.random_bool(0.4).then(|| self.any_node()).filter(|&n| n != submitter);
        let layout = self.session.layout;
        if twin.is_some() && layout.basins > 1 {
            // The manual asks for this of a plan that is submitted twice to a fleet of many landers.
            let landers = layout.all_landers().cycle().skip(layout.landers(self.basin).start);
            job.witnesses = landers.take(4).map(|node| self.session.name(node).into()).collect();
        }
        let submit = |node| self.submit(node, &job);
        join_all([submitter].into_iter().chain(twin).map(submit)).await;
        self.order(submitter, Order::Cancel, self.part("dropped")).await;

        self.session.sleep(LATE_S).await;
        let node = self.any_node();
        self.put(node, &self.part("late"), INPUT_BYTES).await;
        self.order(submitter, Order::Withdraw, self.part("wrong")).await;

        self.session.sleep(LATE_S).await;
        for node in layout.landers(self.basin).chain([submitter, producer]) {
            for result in ["wrong", "on-wrong"] {
                self.session.read(node, &self.part(result), None).await;
            }
        }
    }

    fn job(&mut self, producer: usize) -> Job {
        let [x, y, z] = [(); 3].map(|()| self.any_node());
        let task = |name, kind, inputs, near, verify| Task {
            verify,
            ..self.task(name, kind, inputs, near)
        };
        let tasks = vec![
            task("left", Kind::Join, &["in/a"], producer, false),
            task("right", Kind::Join, &["in/b"], producer, true),
            Task {
                deliver: vec![self.session.name(x).into()],
                ..task("both", Kind::Join, &["left", "right"], producer, false)
            },
            task("void", Kind::Join, &["in/c"], producer, false),
            task("wrong", Kind::Join, &["in/b"], producer, false),
            task("on-wrong", Kind::Join, &["wrong"], producer, false),
            task("roll", Kind::Roll, &[], x, false),
            task("on-roll", Kind::Join, &["roll"], x, false),
            task("checked-roll", Kind::Roll, &[], y, true),
            task("noise", Kind::Noise, &[], z, true),
            task("late-x", Kind::Join, &["late"], x, false),
            task("late-y", Kind::Join, &["late", "roll"], y, false),
            task("late-z", Kind::Join, &["late"], z, false),
            task("dropped", Kind::Join, &["late"], producer, false),
        ];
        Job::new(&self.name, tasks)
    }
}
