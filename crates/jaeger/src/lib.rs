//! Jaeger's query API, for the tools that have a Jaeger data source.

pub mod about;
mod adjusted;
mod call_graph;
mod calls;
mod classic;
mod dependencies;
mod distinct;
mod operation;
pub mod otlp_json;
mod parameters;
mod reply;
mod summaries;
mod trace_json;
pub mod v3;
mod warnings;

use axum::handler::Handler;
use http::Method;
use stratum_http::{
    access::policy::{Delivery, Kind, Policy},
    openapi::About,
};
use stratum_query_http::{DescribedRouter, QueryNode};

/// Adds them all.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let all = Queries(router)
        .get("/api/services", classic::services, about::services)
        .get(
            "/api/services/{service}/operations",
            classic::operation_names,
            about::operation_names,
        )
        .get("/api/operations", classic::operations, about::operations)
        .get("/api/traces", classic::search, about::search)
        .get("/api/traces/{id}", classic::trace, about::trace)
        .get(
            "/api/dependencies",
            dependencies::dependencies,
            about::dependencies,
        )
        .get("/api/v3/services", v3::services, about::services_v3)
        .get("/api/v3/operations", v3::operations, about::operations_v3)
        .get("/api/v3/traces", v3::search, about::search_v3)
        .get(
            "/api/v3/trace-summaries",
            summaries::summaries,
            about::summaries,
        )
        .get("/api/v3/traces/{id}", v3::trace, about::trace_v3);
    all.0
}

/// Every one of Jaeger's routes is a GET and a query.
struct Queries(DescribedRouter);

impl Queries {
    fn get<T: 'static>(
        self,
        path: &str,
        handler: impl Handler<T, QueryNode>,
        about: About,
    ) -> Self {
        let policy = Policy::json(Kind::Query(Delivery::Whole));
        Self(self.0.route(Method::GET, path, policy, handler, about))
    }
}
