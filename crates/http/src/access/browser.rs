//! Keeps web pages away from a node without keys, which any page that its user opens could
//! otherwise write to or read. The same goes for a session's cookie. A key needs none of this: a browser never
//! adds a bearer token by itself.

use std::net::IpAddr;

use http::{HeaderMap, StatusCode, uri::Authority};

use crate::failure::Failure;

/// A page cannot set these headers, and other clients do not send them.
pub fn check_origin(headers: &HeaderMap, refusal: &str) -> Result<(), Failure> {
    let is_own = match (header(headers, "sec-fetch-site"), header(headers, "origin")) {
        (Some(site), _) => site == "same-origin" || site == "none",
        (None, Some(origin)) => origin
            .split_once("://")
            .is_some_and(|(_, host)| Some(host) == header(headers, "host")),
        (None, None) => true,
    };
    if is_own {
        Ok(())
    } else {
        Err(forbidden(&format!("{refusal} pages from another origin")))
    }
}

/// Whoever owns a name can point it at 127.0.0.1 after their page has loaded, and so become the
/// node's own origin. HTTP/2 has no such header, but browsers speak it only over TLS, where the
/// certificate vouches for the name.
pub fn check_host(headers: &HeaderMap) -> Result<(), Failure> {
    let is_local = |authority: Authority| {
        let host = authority.host().trim_end_matches('.').to_ascii_lowercase();
        host.rsplit('.').next() == Some("localhost")
            || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    };
    if header(headers, "host").is_none_or(|host| host.parse().is_ok_and(is_local)) {
        return Ok(());
    }
    Err(forbidden(
        "a node without keys answers only to localhost or an address: use one, or pass --keys or --no-auth",
    ))
}

fn header<'h>(headers: &'h HeaderMap, name: &str) -> Option<&'h str> {
    headers
        .get(name)
        .map(|value| value.to_str().unwrap_or_default())
}

fn forbidden(message: &str) -> Failure {
    Failure::new(StatusCode::FORBIDDEN, message)
}
