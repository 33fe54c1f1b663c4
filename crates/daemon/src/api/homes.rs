//! Making this node a plan's home.

use axum::Json;
use axum::extract::State;
use corvid_api::{Done, OrderQuery};
use corvid_core::io::Command;

use super::extract::Query;
use super::refusal::Result;
use super::{Api, view};

/// Make this node a plan's leading home
///
/// The plan's results are brought here, also those that are already accepted. Its other homes go on
/// getting them too. Asking again changes nothing.
#[utoipa::path(post, path = "/v1/takeovers", params(OrderQuery), responses((status = 200, body = Done)))]
pub async fn take_over(
    State(api): State<Api>,
    Query(OrderQuery { plan }): Query<OrderQuery>,
) -> Result<Json<Done>> {
    let found = api.view(true, move |node| Ok(view::find_plan(node, &plan)?.id)).await?;
    api.command(Command::TakeOver(found.0.answer)).await
}
