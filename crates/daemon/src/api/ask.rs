//! Asking the node about its state, without holding up its loop for more than a few milliseconds.

use std::sync::Arc;

use axum::Json;
use corvid_api::{AsOf, View};
use corvid_core::node::inspect::{Inspector, Survey, Untraced};

use super::Api;
use super::refusal::Result;
use super::view::{self, Answer};
use crate::handle::on_disk;

/// How many rows are made in one turn on the node's thread.
pub const ROWS_A_TURN: usize = 500;

/// What must be done before a question can be answered.
enum Lack {
    Survey(Survey),
    Trace(Untraced),
}

impl Api {
    /// Runs `look` on the node's thread, once the withdrawals and flags that the node knew of when
    /// it was asked have been traced. Waiting for later ones too could last as long as they come.
    pub async fn inspect<T: Send + 'static>(
        &self,
        mut look: impl FnOnce(&Inspector) -> T + Send + 'static,
    ) -> Result<T> {
        let untraced = loop {
            let taint = self.taint.lock().await.clone();
            let looked = self.handle.query(move |node, now| {
                let node = node.inspect(now);
                if let Some(survey) = node.survey_for(&taint) {
                    return Err(Box::new((Lack::Survey(survey), look)));
                }
                match node.outdates(&taint) {
                    None => Ok(look(&node.with_taint(taint))),
                    Some(untraced) => Err(Box::new((Lack::Trace(untraced), look))),
                }
            });
            let lack;
            (lack, look) = match looked.await? {
                Ok(seen) => return Ok(seen),
                Err(unseen) => *unseen,
            };
            match lack {
                Lack::Survey(survey) => self.survey(survey).await?,
                Lack::Trace(untraced) => break untraced,
            }
        };
        // The trace goes on if this client gives up, so that an impatient one gets there too.
        let mut latest = self.taint.clone().lock_owned().await;
        let trace = move || {
            if !latest.covers(&untraced) {
                *latest = Arc::new(untraced.trace());
            }
            latest.clone()
        };
        let taint = on_disk(u64::MAX, trace).await;
        Ok(self.handle.query(move |node, now| look(&node.inspect(now).with_taint(taint))).await?)
    }

    /// Like a trace, it goes on if this client gives up. Others wait for it, and make none of their own.
    async fn survey(&self, mut survey: Survey) -> Result<()> {
        let (mut latest, handle) = (self.taint.clone().lock_owned().await, self.handle.clone());
        let work = async move {
            if !latest.is_surveyed() {
                while !survey.is_over() {
                    survey = handle.peek(move |node, now| node.inspect(now).survey(survey)).await?;
                }
                *latest = Arc::new(survey.into_taint());
            }
            Ok(())
        };
        tokio::spawn(work).await.expect("a panic stops the node")
    }

    /// Answers from the node's state, unless an old disk could make the answer wrong and the
    /// client has not asked for the `stale` view.
    pub async fn view<T: Send + 'static>(
        &self,
        stale: bool,
        look: impl FnOnce(&Inspector) -> Result<T> + Send + 'static,
    ) -> Answer<T> {
        self.inspect(move |node| dated(node, stale, look)).await?.map(Json)
    }

    /// A view in two steps: `take` a snapshot on the node's thread, and `work` on it elsewhere.
    pub async fn study<S: Send + 'static, T: Send + 'static>(
        &self,
        stale: bool,
        take: impl FnOnce(&Inspector) -> Result<S> + Send + 'static,
        work: impl FnOnce(S, &AsOf) -> T + Send + 'static,
    ) -> Result<View<T>> {
        let View { as_of, answer } = self.view(stale, take).await?.0;
        let work = move || View { answer: work(answer, &as_of), as_of };
        let view = self.turns.view_threads.run(u64::MAX, work).await;
        // A store that cannot read answers with nothing.
        if self.handle.store().has_misled() { Err(crate::Stopped.into()) } else { Ok(view) }
    }

    /// The rows that `rows` makes of each key. The view is dated by the first, which is the oldest.
    pub async fn rows<K: Send + 'static, T: Send + 'static, R: IntoIterator<Item = T>>(
        &self,
        stale: bool,
        keys: Vec<K>,
        rows: impl Fn(&Inspector, K) -> R + Copy + Send + 'static,
    ) -> Result<View<Vec<T>>> {
        let turn = |keys: Vec<K>| {
            self.view(stale, move |node| {
                Ok(Vec::from_iter(keys.into_iter().flat_map(|key| rows(node, key))))
            })
        };
        let mut keys = keys.into_iter();
        let mut all = turn(keys.by_ref().take(ROWS_A_TURN).collect()).await?.0;
        while keys.len() > 0 {
            all.answer.extend(turn(keys.by_ref().take(ROWS_A_TURN).collect()).await?.0.answer);
        }
        Ok(all)
    }
}

fn dated<T>(
    node: &Inspector,
    stale: bool,
    look: impl FnOnce(&Inspector) -> Result<T>,
) -> Result<View<T>> {
    if !stale && !node.caught_up() {
        return Err(view::catching_up());
    }
    Ok(View { answer: look(node)?, as_of: view::as_of(node) })
}
