//! Making this node a plan's home.

use axum::Json;
use axum::extract::State;
use corvid_api::{OrderQuery, TakenOver};
use corvid_core::io::Command;
use corvid_core::ledger::deeds::Act;

use super::authors::Author;
use super::extract::Query;
use super::refusal::Result;
use super::{Api, repeats, view};

/// Make this node a plan's leading home
///
/// The plan's results are brought here, also those that are already accepted. Its other homes go on
/// getting them too. Asking again changes nothing. The name of a standing plan stands for the repeat
/// that is under way, and the later ones follow it.
#[utoipa::path(post, path = "/v1/takeovers", params(OrderQuery), responses((status = 200, body = TakenOver)))]
pub async fn take_over(
    State(api): State<Api>,
    author: Author,
    Query(OrderQuery { plan }): Query<OrderQuery>,
) -> Result<Json<TakenOver>> {
    let found = api
        .view(true, move |node| {
            let first_named = repeats::find(node, &plan)?.and_then(|repeats| {
                let (current, definition) = repeats.current;
                let is_whole = definition.def().repeat().is_some_and(|it| it.name == plan);
                repeats.made.first().copied().or(is_whole.then_some(current))
            });
            first_named.map_or_else(|| Ok(view::find_plan(node, &plan)?.id), Ok)
        })
        .await?;
    let plan = found.0.answer;
    let kin = api.inspect(move |node| node.kin(plan, None).filter(|kin| kin.first == plan)).await?;
    let plans = [plan].into_iter().chain(kin.into_iter().flat_map(|kin| kin.revisions));
    api.on_record(
        plan,
        plans.map(Command::TakeOver).collect(),
        vec![author.of_plan(Act::TakeOver)],
    )
    .await?;
    Ok(Json(TakenOver { plan: plan.to_string() }))
}
