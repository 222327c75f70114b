//! The route that turns a text into the search for the events of whoever asked for it.

use axum::{Json, body::Body, extract::State};
use http::{Method, StatusCode};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{event, redact::Redactor, tenant};
use crate::{
    Node,
    access::{
        Principal,
        policy::{Delivery, Kind, Policy},
    },
    body::read_json,
    failure::Failure,
    openapi::DescribedRouter,
};

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Sought {
    /// Such as a customer's id.
    text: String,
}

#[derive(Serialize, JsonSchema)]
struct SearchForIt {
    /// Finds the events of the requests that had the text's words of eight or more characters.
    query: String,
}

/// Adds the one, for a node with sign-on. It counts as a query, so that each use is in the trail.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let policy = Policy::json(Kind::Query(Delivery::Whole));
    router.route(
        Method::POST,
        "/api/v1/audit/fingerprints",
        policy,
        fingerprints,
        |it| {
            it.summary("The search of the audit trail that tells who asked for a text")
                .takes::<Sought>(json!({ "text": "user_4821" }))
                .gives::<SearchForIt>();
        },
    )
}

async fn fingerprints(
    State(node): State<Node>,
    principal: Principal,
    body: Body,
) -> Result<Json<SearchForIt>, Failure> {
    /// More would make this a quick way to try every card number.
    const WORDS_MAX: usize = 8;
    if principal.tenant != tenant() {
        let message = "this needs the scope admin, and the header Stratum-Tenant: _audit";
        return Err(Failure::new(StatusCode::FORBIDDEN, message));
    }
    let Sought { text } = read_json(body).await?;
    node.check_ready()?;
    let mut redactor = Redactor::of(node.gate());
    redactor.redact(&text[..text.floor_char_boundary(event::TEXT_BYTES_MAX)]);
    let terms = Vec::from_iter(
        redactor
            .take_fingerprints()
            .iter()
            .map(|it| format!("fingerprints:{it}")),
    );
    match terms.len() {
        1..=WORDS_MAX => Ok(Json(SearchForIt {
            query: format!("{} -tenant:{}", terms.join(" "), tenant()),
        })),
        _ => Err(Failure::invalid(format!(
            "give 1 to {WORDS_MAX} words of eight or more characters: shorter ones leave no trace"
        ))),
    }
}
