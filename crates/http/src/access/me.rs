//! `/api/v1/me`: who a request is taken to be from.

use axum::{Json, extract::State};
use http::Method;
use schemars::JsonSchema;
use serde::Serialize;

use super::{
    Principal, Scope,
    policy::{Kind, Policy},
};
use crate::{Node, audit, openapi::DescribedRouter};

#[derive(Serialize, JsonSchema)]
struct Me {
    /// Such as `key:ci` or `user:ann@example.com`. Null on a node without keys.
    subject: Option<String>,
    tenant: String,
    /// Those that the header `Stratum-Tenant` may name.
    tenants: Vec<String>,
    /// The only services that it may read. Null if it may read all.
    services: Option<Vec<String>>,
}

/// Adds the one.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let policy = Policy::json(Kind::Control(&[Scope::Read, Scope::Admin]));
    router.route(Method::GET, "/api/v1/me", policy, me, |it| {
        it.summary("Who the caller is, and what they may read")
            .gives::<Me>();
    })
}

async fn me(State(node): State<Node>, principal: Principal) -> Json<Me> {
    let tenants = principal
        .tenants
        .iter()
        .filter(|it| node.audit().is_on() || **it != audit::tenant());
    let readable = principal.scopes.reach(Scope::Read);
    Json(Me {
        subject: principal.subject.as_deref().map(str::to_owned),
        tenant: principal.tenant.to_string(),
        tenants: tenants.map(ToString::to_string).collect(),
        services: readable
            .unwrap_or(&principal.services)
            .patterns()
            .map(Vec::from),
    })
}
