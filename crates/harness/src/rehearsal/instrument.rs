//! Puts one node's raw data as it appears.

use std::fs;
use std::sync::Arc;

use corvid_api::{Bytes, Code, NewDataset, Problem, PutOutcome, limits};
use corvid_audit::evidence::Evidence;
use corvid_core::ids::{Hash, NodeId};
use corvid_formats::scenario::RawItem;
use corvid_kinds::synthetic::{raw_item, stored_size};

use super::notes::Note;
use super::stage::Stage;
use crate::error::{At, Result};

/// Leaves room for the names within a batch's limit.
const BATCH_ITEMS: usize = 1_000;
const BATCH_BYTES: u64 = limits::BATCH_BYTES as u64 / 2;

pub async fn play(stage: Arc<Stage>, node: NodeId) -> Result<()> {
    let outages = stage.outages(node);
    let appears = |item: &RawItem| !outages.iter().any(|outage| outage.contains(&item.at));
    let size = |item: &RawItem| stored_size(item.size, stage.scenario.data_scale);
    // What fell due while the machine had no power is put late.
    let done = stage.done.puts.get(&node).copied().unwrap_or(0);
    let mut items = stage.scenario.production.items(node).filter(appears).skip(done).peekable();
    while let Some(first) = items.next() {
        stage.clock.reach(first.at).await;
        let (now, mut bytes, mut batch) = (stage.clock.now(), size(&first), vec![first]);
        while batch.len() < BATCH_ITEMS
            && let Some(item) = items.next_if(|it| it.at <= now && bytes + size(it) <= BATCH_BYTES)
        {
            bytes += size(&item);
            batch.push(item);
        }
        let datasets = batch.iter().map(|item| dataset(&stage, item, size(item)));
        let datasets = datasets.collect::<Result<Vec<_>>>()?;
        let verdicts = put(&stage, node, &datasets).await;
        for ((item, (_, bytes)), verdict) in batch.into_iter().zip(&datasets).zip(verdicts) {
            note(&stage, item, bytes, verdict);
        }
    }
    Ok(())
}

fn dataset(stage: &Stage, item: &RawItem, size: u64) -> Result<(NewDataset, Bytes)> {
    let new = NewDataset { priority: Some(item.priority), ..NewDataset::named(&item.name) };
    let bytes = match stage.scenario.production.file(&item.name) {
        Some(path) => fs::read(path).at(path)?,
        None => raw_item(&item.name, size),
    };
    Ok((new, bytes.into()))
}

/// Why each dataset was refused, if it was.
async fn put(
    stage: &Stage,
    node: NodeId,
    datasets: &[(NewDataset, Bytes)],
) -> Vec<Option<Problem>> {
    if let [(new, bytes)] = datasets {
        let one =
            |client: corvid_api::Client| async move { client.put(new, false, bytes.clone()).await };
        return vec![stage.ask(node, one).await.err()];
    }
    let refusal = |outcome| match outcome {
        PutOutcome::Stored(_) => None,
        PutOutcome::Refused(problem) => Some(problem),
    };
    match stage.ask(node, |client| async move { client.put_batch(datasets).await }).await {
        Ok(outcomes) => outcomes.into_iter().map(refusal).collect(),
        Err(problem) => vec![Some(problem); datasets.len()],
    }
}

/// An item counts from when it was due, so a node that is slow to take it gains nothing.
fn note(stage: &Stage, item: RawItem, bytes: &[u8], refusal: Option<Problem>) {
    let RawItem { at, node, name, .. } = item;
    let lag = refusal.is_none().then(|| stage.clock.now().saturating_sub(at));
    let evidence = match refusal {
        None => {
            stage.counts.lock().progress.raw_items += 1;
            Evidence::Produced { name, hash: Hash::of(bytes) }
        }
        Some(problem) => {
            if problem.code != Code::Full {
                stage.mishap(node, format!("refused {name}: {problem}"));
            }
            Evidence::Refused
        }
    };
    stage.saw(stage.clock.host_ns_at(at), node, evidence);
    stage.note(Note::Put(node, lag));
}
