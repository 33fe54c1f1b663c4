//! Keeps a real program to a rehearsal's clock.
//!
//! The machine that rehearses is not the node that it stands for, and the clock may run fast. So a
//! run keeps its slot for as long as a synthetic task of the same estimate would, and keeps the same record.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use corvid_kinds::synthetic::{End, Run, World, boot_ns};
use corvid_protocol::io::Job;
use tokio::sync::watch;

use crate::{Error, Outcome, Settings};

pub struct Pace<'a> {
    world: &'a Path,
    /// One for each output.
    records: Vec<Run>,
    began: Instant,
    allotted: Duration,
}

impl<'a> Pace<'a> {
    /// `None` outside a rehearsal, and for a synthetic task, which paces itself.
    pub fn begin(job: &Job, is_command: bool, settings: &'a Settings) -> io::Result<Option<Self>> {
        let Some(folder) = settings.world.as_deref().filter(|_| is_command) else {
            return Ok(None);
        };
        let world = World::read(folder)?;
        if !world.paces_programs {
            return Ok(None);
        }
        let (node, start_ns) = (job.run.start.node, boot_ns());
        let names = job.outputs.iter().map(|it| &it.name);
        let names = names.chain(job.outputs.is_empty().then_some(&job.name));
        let record = |task: &String| Run {
            task: task.clone(),
            node,
            run: job.run.to_string(),
            start_ns,
            end: None,
        };
        let records = Vec::from_iter(names.map(record));
        records.iter().try_for_each(|it| it.append(folder))?;
        let allotted = world.runtime(&job.name, settings.real_seconds(job));
        Ok(Some(Self { world: folder, records, began: Instant::now(), allotted }))
    }

    /// Holds a good run's outcome back until its time is up, which stands still while it is suspended.
    pub async fn end(
        self,
        outcome: Outcome,
        stop: impl Future<Output = ()>,
        mut suspended: watch::Receiver<bool>,
    ) -> Outcome {
        let Outcome::Finished(output) = &outcome else { return outcome };
        let took = self.began.elapsed();
        let rest = async {
            let mut left = self.allotted.saturating_sub(took);
            while !left.is_zero() {
                _ = suspended.wait_for(|&it| !it).await;
                let resumed = Instant::now();
                tokio::select! {
                    () = tokio::time::sleep(left) => break,
                    true = async { suspended.wait_for(|&it| it).await.is_ok() } => {}
                }
                left = left.saturating_sub(resumed.elapsed());
            }
        };
        tokio::select! {
            () = rest => {}
            () = stop => return Outcome::Stopped,
        }
        let own_share = Some(took.div_duration_f32(self.allotted.max(Duration::from_micros(1))));
        let end = Some(End { at_ns: boot_ns(), output: output.blob.hash, wrong: false, own_share });
        match self.records.into_iter().try_for_each(|it| Run { end, ..it }.append(self.world)) {
            Ok(()) => outcome,
            Err(cause) => unrecorded(cause),
        }
    }
}

pub fn unrecorded(cause: io::Error) -> Outcome {
    Outcome::Aborted(Error::Host(format!("cannot record the run for the rehearsal: {cause}")))
}
