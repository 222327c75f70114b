//! Which of a tenant's people a request is from, so that they can take turns.
//!
//! We have no accounts, so this is a guess: the user or the address that a proxy names, or else the
//! address of the connection, together with the key. A client can claim to be anyone, or many
//! people, but that only moves it in its own tenant's queue.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    net::IpAddr,
    sync::Arc,
};

use axum::extract::Request;
use http::header::AUTHORIZATION;

/// The first that is there counts.
const HEADERS: [&str; 3] = ["x-grafana-user", "x-forwarded-user", "x-forwarded-for"];

tokio::task_local! {
    /// While a query's handler runs.
    pub static PERSON: Arc<str>;
}

pub fn person_of(request: &Request) -> Arc<str> {
    let (headers, mut hasher) = (request.headers(), DefaultHasher::new());
    match HEADERS.iter().find_map(|name| headers.get(*name)) {
        Some(named) => named.hash(&mut hasher),
        None => request.extensions().get::<IpAddr>().hash(&mut hasher),
    }
    headers.get(AUTHORIZATION).hash(&mut hasher);
    format!("{:x}", hasher.finish()).into()
}
