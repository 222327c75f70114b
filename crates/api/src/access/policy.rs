//! What each route needs. One that is not listed needs `read` if it is a GET, and otherwise
//! `admin`.

use http::Method;

use super::keys::Scope::{self, Admin, Metrics, Read, Write};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Nothing,
    AnyOf(&'static [Scope]),
    /// `read`, and a place among the tenant's concurrent queries.
    Query,
}

/// `route` is the pattern that the router matched, so no spelling of a path can pass for another.
pub fn need(method: &Method, route: &str) -> Need {
    let is_get = [Method::GET, Method::HEAD].contains(method);
    match route {
        "/ready" => Need::Nothing,
        "/metrics" => Need::AnyOf(&[Metrics, Admin]),
        "/api/v1/status" | "/api/v1/retention" | "/api/v1/openapi.json" if is_get => {
            Need::AnyOf(&[Read, Admin])
        }
        _ if is_export(route) => Need::AnyOf(&[Write]),
        "/api/v1/sql" => Need::Query,
        _ if route.starts_with("/api/v1/search")
            || route.starts_with("/arrow.flight.")
            || is_get =>
        {
            Need::Query
        }
        _ => Need::AnyOf(&[Admin]),
    }
}

pub fn is_export(route: &str) -> bool {
    matches!(route, "/v1/logs" | "/v1/lines" | "/v1/traces")
        || route.starts_with("/opentelemetry.proto.collector.")
}

impl Need {
    pub fn scopes(self) -> &'static [Scope] {
        match self {
            Self::Nothing => &[],
            Self::AnyOf(scopes) => scopes,
            Self::Query => &[Read],
        }
    }
}
