//! Stratum's outside: it gathers the routes of `inputs`, `query-api` and `jaeger`, puts them behind the
//! layers of `http`, and adds those of operators, saved documents and alerts.
// Proving that a search's future is `Send` takes about the default depth.
#![recursion_limit = "256"]

mod admin;
mod alerts;
mod document_services;
mod forwarding;
mod routes;
mod saved;
mod state;
pub mod testing;

pub use alerts::evaluate_alerts;
pub use forwarding::peer_routes;
pub use routes::{routes, without_keyless_admin};
pub use state::AppState;

#[cfg(test)]
mod fuzz;
#[cfg(test)]
mod tests;
