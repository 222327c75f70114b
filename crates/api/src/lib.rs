//! Stratum's outside: OTLP in; SQL, Jaeger's API and the node's status out.
//!
//! Wire formats end here. Each failure becomes a status in one place, `failure`, and each request
//! gets its tenant in one place, `access`.
// Proving that a search's future is `Send` takes about the default depth.
#![recursion_limit = "256"]

mod access;
mod admin;
mod alerts;
mod audit;
mod body;
mod body_budget;
mod distinct;
mod failure;
mod flight;
mod forwarding;
mod inputs;
mod jaeger;
mod lazy;
mod mcp;
mod openapi;
mod otlp;
mod outcome;
mod progressive;
mod reply_budget;
mod reruns;
mod routes;
mod saved;
mod search;
mod sql;
mod state;
mod tail;
mod trace_sample;

pub use access::{
    Gate, InvalidKeys, Key, Keys, Scope, key_routes,
    sign_on::{SignOn, SignOnConfig},
};
pub use alerts::evaluate_alerts;
pub use audit::{AuditWriter, Recorded, audit_routes};
pub use forwarding::peer_routes;
pub use inputs::syslog::Syslog;
pub use otlp::protobuf::{Decoded, decode as decode_otlp};
pub use outcome::start_counters;
pub use routes::{routes, without_keyless_admin};
pub use state::{AppState, Parts, Queries};

#[cfg(test)]
mod fuzz;
#[cfg(test)]
mod tests;
