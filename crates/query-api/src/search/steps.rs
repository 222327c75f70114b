//! `/steps`: what a query's steps do to the form of its answer, so that a client can choose the route
//! and the order without a parser of its own. It reads nothing.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_http::failure::Failure;
use stratum_query_http::reply_budget::JsonReply;

use super::context::{Route, SearchContext};

#[derive(Clone, Deserialize, JsonSchema)]
pub(super) struct StepsRequest {}

#[derive(Serialize, JsonSchema)]
pub(super) struct StepsReply {
    /// It has `stats` or `fields`, which choose the columns.
    tabular: bool,
    /// It has `sort` or `limit`, which say what rows come first.
    ordered: bool,
}

impl Route for StepsRequest {
    type Reply = StepsReply;
    const PATH: &str = "/api/v1/search/steps";
    const SUMMARY: &str = "Whether a query's steps choose its columns or its order";
    const EXAMPLE: &str = r#"{"query": "timeout | limit 3"}"#;
    const RESOLVES_ITSELF: bool = true;
    const READS_ROWS: bool = false;

    async fn answer(self, context: SearchContext) -> Result<JsonReply, Failure> {
        context.respond(StepsReply {
            tabular: context.search.is_tabular(),
            ordered: !context.search.is_by_time(),
        })
    }
}
