//! The thread that owns the node: inputs in, steps out.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use corvid_core::Node;
use corvid_core::ids::{NodeId, PackId};
use corvid_core::io::mail::MailEffect;
use corvid_core::io::{Effect, Event};
use corvid_core::time::Millis;
use tokio::runtime::Runtime;

use crate::event_log;
use crate::handle::{Answer, Handle, Input, Query};
use crate::holding::{Held, Holding};
use crate::jobs::Jobs;
use crate::mail::Office;
use crate::rot::{Doubts, Ruling};
use crate::session::Link;
use crate::shortage::ShortageLog;
use crate::transfer::{Arrival, Arrivals};

/// Timeouts do not count while the machine sleeps and the local clock does, so no wait is long.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// A flood of inputs still lets the node be polled, and its steps be committed, this often.
const LONGEST_INTAKE: Duration = Duration::from_millis(5);

pub struct Engine {
    node: Node,
    handle: Handle,
    jobs: Jobs,
    holding: Arc<Holding>,
    office: Arc<Office>,
    links: HashMap<NodeId, Link>,
    /// To the commands of the step in the making.
    answers: Vec<Answer>,
    /// Whether that step must commit the fetched bytes that the store has been given.
    checkpoints: bool,
    queries: Vec<Query>,
    wake_at: Millis,
    shortage_log: ShortageLog,
    doubts: Doubts,
    arrivals: Arrivals,
}

impl Engine {
    pub fn new(
        node: Node,
        handle: Handle,
        jobs: Jobs,
        holding: Arc<Holding>,
        office: Arc<Office>,
        runtime: &Runtime,
    ) -> Self {
        let (links, answers, checkpoints, queries, shortage_log, arrivals) = Default::default();
        let doubts = Doubts::new(handle.clone(), runtime.handle().clone());
        Self {
            node,
            handle,
            jobs,
            holding,
            office,
            links,
            answers,
            checkpoints,
            queries,
            wake_at: 0,
            shortage_log,
            doubts,
            arrivals,
        }
    }

    /// Returns on [`Input::Stop`].
    pub fn run(mut self, inputs: &Receiver<Input>) {
        // The first step announces every result again, and a put in it could evict none of them.
        self.step();
        loop {
            for pack in self.doubts.due(&self.node, self.handle.now()) {
                self.handle.send(Input::Rotten(pack));
            }
            let wait =
                self.handle.0.clock.until(self.wake_at).min(self.handle.0.lull.gap(LONGEST_WAIT));
            let mut next = match inputs.recv_timeout(wait) {
                Ok(input) => Some(input),
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let woke = Instant::now();
            if next.is_none() && self.handle.now() < self.wake_at {
                continue;
            }
            while let Some(input) = next {
                if !self.take(input) {
                    return self.step();
                }
                next = (woke.elapsed() < LONGEST_INTAKE).then(|| inputs.try_recv().ok()).flatten();
            }
            self.step();
            self.handle.note_turn(woke.elapsed());
        }
    }

    /// Says whether to go on.
    fn take(&mut self, input: Input) -> bool {
        match input {
            Input::Event(event) => self.event(event),
            Input::Received(event, _place) => self.event(event),
            Input::Rotten(pack) => {
                self.step();
                let ruling = self.doubts.judge(pack, &mut self.node);
                self.carry_out_ruling(pack, ruling);
            }
            Input::Examined(inquest) => {
                self.step();
                let (pack, ruling) = (inquest.pack, self.doubts.resume(inquest, &mut self.node));
                self.carry_out_ruling(pack, ruling);
            }
            Input::AwaitRuling(pack, reply) => self.doubts.answer_once_ruled(pack, reply),
            Input::Arrival(Arrival::Checking(peer, pack)) => self.arrivals.begin(peer, pack),
            Input::Arrival(Arrival::Checked(peer, pack, incoming)) => {
                if !self.arrivals.is_awaited_throughout(pack) {
                    // The store must know if the node has dropped the pack meanwhile.
                    self.step();
                }
                if let Some(event) = self.arrivals.end(&self.handle, peer, pack, incoming) {
                    self.event(event);
                }
            }
            Input::LinkUp(peer, link) => {
                self.links.insert(peer, link);
                self.link_changed(event_log::Event::LinkUp(peer));
                self.event(Event::LinkUp(peer));
            }
            Input::LinkDown(peer) => {
                self.links.remove(&peer);
                self.link_changed(event_log::Event::LinkDown(peer));
                self.event(Event::LinkDown(peer));
                // Whatever the node still had for that session must not find the next one.
                self.step();
                self.arrivals.link_down(peer);
            }
            Input::Change(change) => {
                self.answers.push(change(&mut self.node, self.handle.now()));
            }
            Input::Kinds(kinds) => {
                // A job that was made for one version must not find the next under its key.
                self.step();
                self.event(Event::Kinds(kinds.fleet.kinds.clone()));
                *self.handle.0.kinds.write() = kinds;
            }
            Input::Checkpoint(answer) => {
                self.answers.push(answer);
                self.checkpoints = true;
            }
            Input::Query(query) => self.queries.push(query),
            Input::Peek(query) => query(&self.node, self.handle.now())(),
            Input::Stop => {
                self.event(Event::Stopping);
                return false;
            }
        }
        true
    }

    fn event(&mut self, event: Event) {
        if let Event::Finished { job, .. }
        | Event::Failed { job, .. }
        | Event::Yielded { job, .. }
        | Event::Aborted(job)
        | Event::NoRoom(job, _)
        | Event::Lost(job) = event
        {
            self.jobs.stop(job);
        }
        self.node.handle(self.handle.now(), event);
    }

    fn carry_out_ruling(&mut self, pack: PackId, Ruling { saved, delete }: Ruling) {
        for (index, bytes) in saved {
            self.event(Event::Salvaged { pack, index, bytes });
        }
        if !delete {
            return;
        }
        tracing::error!(%pack, "deleting a pack whose bytes are missing or wrong");
        self.handle.counters().rotten_packs.add(1);
        self.event(Event::Rotten(pack));
    }

    fn link_changed(&self, event: event_log::Event) {
        self.handle.counters().links.set(self.links.len() as u64);
        self.handle.log_events([event]);
    }

    fn step(&mut self) {
        let now = self.handle.now();
        let step = self.node.poll(now);
        self.wake_at = step.wake_at;
        self.shortage_log.follow(self.node.shortage());
        let is_idle = step.writes.is_empty()
            && self.answers.is_empty()
            && self.queries.is_empty()
            && self.jobs.are_over()
            && self.node.shortage().is_none();
        if !is_idle && self.handle.0.lull.stir() {
            self.holding.rouse();
        }
        self.holding.clone().step(step.writes, step.effects, |effect| self.carry_out(effect));
        // Queries run last, so that all that they can see is in a step that their answers follow.
        let mut answers = std::mem::take(&mut self.answers);
        answers.extend(self.queries.drain(..).map(|query| query(&self.node, now)));
        if !answers.is_empty() {
            self.holding.answer(answers, std::mem::take(&mut self.checkpoints));
        }
    }

    /// Those that an operator should know of.
    fn log(&self, notice: &corvid_core::io::Notice) {
        use corvid_core::io::Notice::{Faulty, Trusted, Unfit, Varies};
        let fleet = self.handle.fleet();
        let name = |id: &NodeId| fleet.nodes.get(id.index()).map(|it| &it.name);
        match notice {
            Unfit(kind) => {
                tracing::warn!(kind, "this node fails tasks that others finish, so it takes few");
            }
            Faulty(id) => {
                tracing::warn!(node = name(id), "checks show that a node computes wrongly")
            }
            Trusted(id) => tracing::info!(node = name(id), "a node has earned trust back"),
            Varies(kind) => tracing::warn!(kind, "a kind's bytes vary; see `corvid kinds`"),
            _ => {}
        }
    }

    /// Does what reveals nothing, and gives the rest for the barrier to let out.
    fn carry_out(&mut self, effect: Effect) -> Held {
        match effect {
            Effect::Send(peer, message) => {
                let link = self.links.get(&peer);
                return link.map_or(Held::Done, |link| Held::Send(link.prepare(&message)));
            }
            Effect::Notice(notice) => {
                self.log(&notice);
                return Held::Notice(notice);
            }
            Effect::Run(job) => return Held::Answer(self.jobs.prepare(job)),
            Effect::Fetch(peer, manifest, rank) => {
                if let Some(link) = self.links.get(&peer)
                    && !self.arrivals.join(peer, manifest.id)
                {
                    link.fetcher.fetch(self.handle.store().receive(manifest), rank);
                }
            }
            Effect::StopFetch(peer, pack) => {
                if let Some(link) = self.links.get(&peer) {
                    link.fetcher.stop(pack);
                }
            }
            Effect::Mail(effect) => {
                if let MailEffect::Assemble(manifest) = &effect {
                    self.arrivals.supersede(manifest.id);
                }
                return self.office.carry_out(effect);
            }
            Effect::Rate(question) => self.jobs.rate(*question),
            Effect::Check(pack) => self.jobs.check(pack),
            Effect::Stop(job) => self.jobs.stop(job),
            Effect::Suspend(job) => self.jobs.suspend(job),
            Effect::Resume(job) => self.jobs.resume(job),
            Effect::Discard(bytes) => self.handle.store().discard(bytes),
            Effect::Commit => {}
        }
        Held::Done
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.holding.close();
    }
}
