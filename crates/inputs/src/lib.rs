//! The ways of writing: OTLP, plain lines, Elasticsearch's bulk API, Loki's push and syslog.
//!
//! Every write passes through `export`: admission, reading the body, decompression, a *decoder*, and the
//! ack. An input is a decoder that fills an `Intake`, a reply, and a way to word a refusal that its clients
//! retry. All but OTLP's hand their text to `parsing`.

pub mod compression;
mod elastic;
pub mod export;
mod lines;
mod loki;
mod names;
pub mod otlp;
pub mod parsing;
mod progress;
pub mod syslog;
#[cfg(test)]
mod tests;
pub mod wire;

use http::Method;
use itertools::Itertools;
use stratum_http::{
    access::policy::{Kind, Policy},
    openapi::DescribedRouter,
};

/// As it was sent, with its resource or its labels, which are stored with every record.
pub const RECORD_BYTES_MAX: usize = 1 << 20;
/// Of all the records of a request, measured in the same way. A large resource over a million empty
/// records would otherwise be a terabyte of work.
pub const EXPANDED_BYTES_MAX: usize = 2 << 30;

/// Adds them all, but for syslog, which has a port of its own.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let write = Policy::new(Kind::Write, lines::refuse);
    elastic::routes(otlp::routes(router))
        .route(
            Method::POST,
            "/api/v1/lines",
            write,
            lines::handle,
            lines::about,
        )
        .route(
            Method::POST,
            "/loki/api/v1/push",
            write,
            loki::handle,
            loki::about,
        )
        .route(
            Method::POST,
            loki::LENIENT_PATH,
            write,
            loki::handle,
            loki::about_lenient,
        )
}

/// The size of a record that is sent as this `json`. If that is too much, an escape counts as the bytes that it
/// stands for: a shipper needs six for each NUL of a file's hole, and Python for each letter beyond ASCII.
fn json_bytes(json: &[u8]) -> usize {
    if json.len() <= RECORD_BYTES_MAX {
        return json.len();
    }
    let bytes = json.iter().batching(|rest| {
        if *rest.next()? != b'\\' || rest.next() != Some(&b'u') {
            return Some(1);
        }
        let digits = rest
            .as_slice()
            .get(..4)
            .and_then(|it| str::from_utf8(it).ok());
        let code = digits.and_then(|it| u32::from_str_radix(it, 16).ok());
        rest.nth(3);
        // Half of a surrogate pair.
        Some(code.and_then(char::from_u32).map_or(2, char::len_utf8))
    });
    bytes.sum()
}

/// What `String::from_utf8_lossy` allocates. Each invalid sequence becomes three bytes.
pub fn mended_bytes(text: &[u8]) -> usize {
    match text
        .utf8_chunks()
        .filter(|it| !it.invalid().is_empty())
        .count()
    {
        0 => 0,
        count => text.len() + 2 * count,
    }
}
