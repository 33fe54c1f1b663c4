//! Asking the node about its state, without holding up its loop for more than a few milliseconds.

use std::sync::Arc;

use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use corvid_api::{AsOf, View};
use corvid_core::ids::PlanId;
use corvid_core::node::inspect::{Inspector, PlanState, Survey, Untraced};
use serde::Serialize;
use tokio::sync::OwnedSemaphorePermit;

use super::Api;
use super::refusal::Result;
use super::turns::{Lane, Share, Turns};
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

    /// A study of the plans that `choose` gives, in as many turns as their definitions' memory calls
    /// for. What `choose` gives besides is passed on. The view is dated by the first turn.
    pub async fn study_plans<C: Send + 'static, S: Send + 'static, T: Send + 'static>(
        &self,
        stale: bool,
        choose: impl FnOnce(&Inspector) -> (Vec<PlanId>, C) + Send + 'static,
        take: impl Fn(&Inspector, Vec<PlanState>) -> S + Copy + Send + 'static,
        work: impl Fn(S, &AsOf) -> Vec<T> + Clone + Send + 'static,
    ) -> Result<View<(Vec<T>, C)>> {
        let turn = move |node: &Inspector, (mut rest, besides): (Vec<PlanId>, C)| {
            let states =
                node.take_turn_of(&mut rest).into_iter().filter_map(|id| node.plan_state(id));
            Ok((take(node, states.collect()), (rest, besides)))
        };
        let first = work.clone();
        let first = move |(taken, left), as_of: &AsOf| (first(taken, as_of), left);
        let View { as_of, answer: (mut all, mut left) } =
            self.study(stale, move |node| turn(node, choose(node)), first).await?;
        while !left.0.is_empty() {
            let (work, then) = (work.clone(), as_of.clone());
            let more;
            let next = move |(taken, left), _: &AsOf| (work(taken, &then), left);
            (more, left) = self.study(stale, move |node| turn(node, left), next).await?.answer;
            all.extend(more);
        }
        Ok(View { as_of, answer: (all, left.1) })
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
        let _turn = self.turns.rows.turn_for(keys.len()).await;
        let mut keys = keys.into_iter();
        let mut all = turn(keys.by_ref().take(ROWS_A_TURN).collect()).await?.0;
        while keys.len() > 0 {
            all.answer.extend(turn(keys.by_ref().take(ROWS_A_TURN).collect()).await?.0.answer);
        }
        Ok(all)
    }
}

impl Lane {
    /// Few rows are made at once and take little memory, so they wait for no turn.
    async fn turn_for(&self, rows: usize) -> Option<OwnedSemaphorePermit> {
        if rows > ROWS_A_TURN { Some(self.turn().await) } else { None }
    }
}

impl Turns {
    /// Answers with up to so many `rows`. It begins to `make` them only in its turn, and their encoding
    /// counts against the budget for answers until it is sent.
    pub async fn listing<T: Serialize>(
        &self,
        rows: usize,
        make: impl Future<Output = Result<T>>,
    ) -> Result<Response> {
        let _turn = self.listings.turn_for(rows).await;
        let mut body = serde_json::to_vec(&make.await?).expect("a view has an encoding");
        body.shrink_to_fit();
        let mut share = Share::default();
        self.answers.grow(&mut share, body.len()).await?;
        Ok(([(CONTENT_TYPE, "application/json")], share.hold(body)).into_response())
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn few_long_listings_are_made_at_once_and_count_until_they_are_sent() {
        for callers in [8, 80] {
            let (turns, begun, node) =
                (Turns::default(), Cell::new(0), tokio::sync::Mutex::new(()));
            let busy = node.lock().await;
            let page = async || {
                begun.set(begun.get() + 1);
                drop(node.lock().await);
                Ok("x".repeat(1 << 20))
            };
            let mut calls = Box::pin(join_all((0..callers).map(|_| turns.listing(10_000, page()))));
            assert!(tokio::task::unconstrained(&mut calls).now_or_never().is_none());
            assert_eq!(begun.get(), 4);
            assert!(turns.listing(1, async { Ok(()) }).await.is_ok());
            drop(busy);
            let unsent = calls.await;
            assert!(
                unsent.iter().all(Result::is_ok) && turns.answers.try_take(127 << 20).is_none()
            );
            drop(unsent);
            assert!(turns.answers.try_take(127 << 20).is_some());
        }
    }
}
