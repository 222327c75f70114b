//! Which of a tenant's people a request is from, so that they can take turns.
//!
//! Unless they have signed in, this is a guess: the user or the address that a proxy names, or else the
//! address of the connection, together with the key. A client can claim to be anyone, or many
//! people, but that only moves it in its own tenant's queue.

use std::{net::IpAddr, sync::Arc};

use http::{header::AUTHORIZATION, request::Parts};
use stratum_model::Digest;

/// The first that is there counts.
const HEADERS: [&str; 3] = ["x-grafana-user", "x-forwarded-user", "x-forwarded-for"];

pub fn person_of(request: &Parts, subject: Option<&Arc<str>>) -> Arc<str> {
    if let Some(user) = subject.filter(|it| it.starts_with("user:")) {
        return user.clone();
    }
    let headers = &request.headers;
    let named = HEADERS.iter().find_map(|name| headers.get(*name));
    let who = named.ok_or_else(|| request.extensions.get::<IpAddr>());
    hex::encode(&Digest::of((who, headers.get(AUTHORIZATION))).0[..8]).into()
}
