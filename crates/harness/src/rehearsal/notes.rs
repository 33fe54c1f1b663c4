//! What the players write down as they go, and the folder in which it lies beside the nodes' logs.
//!
//! The audit reads nothing else, so it can run on another machine. A part that is started again
//! reads from it how far it had got. As with the event log, only the program that wrote it reads it.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use corvid_audit::costs::Footprint;
use corvid_audit::evidence::Evidence;
use corvid_core::fleet::Fleet;
use corvid_core::ids::{NodeId, PackId, PlanId};
use corvid_core::pack::SharedManifest;
use corvid_core::time::Millis;
use corvid_daemon::event_log::read_frames;
use corvid_deploy::node_dir;
use corvid_emulator::Traffic;
use corvid_kinds::synthetic::RUNS;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::agreement::Disagreement;
use super::failing::Logged;
use crate::error::{At, Result};
use crate::setup::{EVENTS, WORLD};

/// The evidence of one start of the harness on one machine. The host's clock does not carry over a
/// power cut, so each start has its own. It is laid out as the folder of a run on one machine is.
#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf);

impl Folder {
    /// Starts count from 0.
    pub fn of_start(machine: &Path, start: usize) -> Self {
        Self(machine.join(format!("start-{}", start + 1)))
    }

    pub fn all(machine: &Path) -> Vec<Self> {
        let starts = (0..).map(|start| Self::of_start(machine, start));
        starts.take_while(|folder| folder.0.exists()).collect()
    }

    pub fn world(&self) -> PathBuf {
        self.0.join(WORLD)
    }

    pub fn notes(&self) -> PathBuf {
        self.world().join("notes.log")
    }

    pub fn runs(&self) -> PathBuf {
        self.world().join(RUNS)
    }

    pub fn events(&self, node: &str) -> PathBuf {
        node_dir(&self.0, node).join(EVENTS)
    }

    /// All that the audit reads. Each only ever grows. The notes say when the rest is complete, so
    /// they come last.
    pub fn files(&self, fleet: &Fleet, nodes: &[NodeId]) -> Vec<PathBuf> {
        let events = nodes.iter().map(|&node| self.events(&fleet.node(node).name));
        events.chain([self.runs(), self.notes()]).collect()
    }
}

/// Evidence with the host's clock, which orders what falls into one mission millisecond.
#[derive(Serialize, Deserialize)]
pub struct Sighting {
    pub host_ns: u64,
    pub node: NodeId,
    pub evidence: Evidence,
}

/// Counts since this start, which are noted every few seconds so that a power cut loses little.
#[derive(Default, Serialize, Deserialize)]
pub struct Gauges {
    pub host_ns: u64,
    pub footprints: Vec<(NodeId, Footprint)>,
    /// What this machine's nodes sent.
    pub traffic: Traffic,
    /// The metadata in that, counted for both ends of each link.
    pub metadata_bytes: HashMap<NodeId, u64>,
    pub unread_results: u64,
    pub missed_feed_events: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Note {
    /// The host's clock at mission time 0, which may be before its boot, and now.
    Began {
        origin_ns: i64,
        host_ns: u64,
    },
    Saw(Sighting),
    Disagreement(Box<Disagreement>),
    /// A timer of the emulator was late for this long.
    LinkStall(Range<Millis>),
    /// One of the harness's own syncs was slow.
    DiskStall(Range<Millis>),
    /// The node's process died, on the host's clock.
    Died(NodeId, u64),
    /// The sound packs that the last start left on the node's disk.
    Left(NodeId, Vec<SharedManifest>),
    /// Rot in a pack that was still being filled.
    OpenRot(NodeId, PackId),
    /// A node first answered.
    Up(Millis),
    /// The node's next raw item has been dealt with. Unless it was refused, it was stored that late.
    Put(NodeId, Option<Millis>),
    /// The request with this index in the scenario has been answered.
    Asked(usize),
    /// The next cue of the node's faults has been played.
    Played(NodeId),
    SnapshotLag(Millis),
    Mishap(String),
    /// The logs of failed runs that a disk had at the end.
    Failures(Logged),
    Gauges(Gauges),
    /// Every node is dead, and its disk has been read.
    Ended,
}

/// Writes on a thread of its own, so that a slow disk holds up no player.
pub struct Notebook {
    path: PathBuf,
    /// `None` ends the thread.
    frames: mpsc::Sender<Option<Vec<u8>>>,
    writer: Mutex<Option<JoinHandle<io::Result<()>>>>,
}

impl Notebook {
    pub fn create(path: PathBuf) -> Result<Self> {
        let mut file = BufWriter::new(File::create(&path).at(&path)?);
        let (frames, queue) = mpsc::channel::<Option<Vec<u8>>>();
        let writer = thread::spawn(move || {
            loop {
                let next = match queue.try_recv() {
                    Ok(next) => next,
                    Err(_) => file.flush().map(|()| queue.recv().ok().flatten())?,
                };
                let Some(frame) = next else { return file.flush() };
                file.write_all(&frame)?;
            }
        });
        Ok(Self { path, frames, writer: Mutex::new(Some(writer)) })
    }

    pub fn note(&self, note: Note) {
        let frame = postcard::to_stdvec_cobs(&note).expect("a note is plain data");
        // If the writer has failed, `close` says why.
        let _ = self.frames.send(Some(frame));
    }

    pub fn has_failed(&self) -> bool {
        self.writer.lock().as_ref().is_some_and(JoinHandle::is_finished)
    }

    /// Returns once all that was noted is in the file.
    pub fn close(&self) -> Result<()> {
        let _ = self.frames.send(None);
        let Some(writer) = self.writer.lock().take() else { return Ok(()) };
        writer.join().expect("the writer does not panic").at(&self.path)
    }
}

/// A file that was never written, or never reached this machine, has no entries.
pub fn read_log<T: serde::de::DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    if path.exists() { read_frames(path).at(path) } else { Ok(Vec::new()) }
}

/// How far a machine's earlier starts got.
#[derive(Default)]
pub struct Done {
    pub starts: usize,
    pub puts: HashMap<NodeId, usize>,
    pub cues: HashMap<NodeId, usize>,
    pub requests: HashSet<usize>,
    pub plans: HashMap<usize, PlanId>,
}

impl Done {
    pub fn read(starts: &[Folder]) -> Result<Self> {
        let mut done = Self { starts: starts.len(), ..Self::default() };
        for folder in starts {
            for note in read_log(&folder.notes())? {
                match note {
                    Note::Put(node, _) => *done.puts.entry(node).or_default() += 1,
                    Note::Played(node) => *done.cues.entry(node).or_default() += 1,
                    Note::Asked(request) => _ = done.requests.insert(request),
                    Note::Saw(Sighting {
                        evidence: Evidence::Submitted { submission, plan },
                        ..
                    }) => _ = done.plans.insert(submission, plan),
                    _ => {}
                }
            }
        }
        Ok(done)
    }
}
