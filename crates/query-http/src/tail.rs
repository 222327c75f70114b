//! What a node must know of a tail's request before it runs it or passes it on: its wait, and its start.
//!
//! A tail from now must not start afresh when it is passed to a peer, or it would skip the rows that
//! were stored meanwhile. So its request is made to name its start before it runs.
//!
//! The body is edited as text, since a tree of it could take a hundred times its size.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, de::IgnoredAny};
use serde_json::value::RawValue;
use stratum_model::SnapshotNumber;

/// Proxies commonly give up on a quiet request after a minute.
const TAIL_WAIT_MAX: Duration = Duration::from_secs(30);

/// How long a tail with this `wait_ms` may wait for a row.
pub fn tail_wait(millis: Option<u64>) -> Duration {
    Duration::from_millis(millis.unwrap_or(10_000)).min(TAIL_WAIT_MAX)
}

/// The request of a tail that names neither a snapshot nor a cursor.
pub struct TailFromNow {
    body: Bytes,
    /// Where the body has `null` for its `after`, if it does.
    null: Option<Range<usize>>,
}

#[derive(Deserialize)]
struct Start<'b> {
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    after: Option<&'b RawValue>,
    cursor: Option<IgnoredAny>,
}

fn even_if_null<'b, D: Deserializer<'b>>(value: D) -> Result<Option<&'b RawValue>, D::Error> {
    Deserialize::deserialize(value).map(Some)
}

impl TailFromNow {
    /// `None` for any other body of a tail, be it valid or not.
    pub fn of(body: &Bytes) -> Option<Self> {
        let body = body.slice_ref(body.trim_ascii());
        let start: Start = serde_json::from_slice(&body).ok()?;
        let after = start.after.map(RawValue::get);
        let is_from_now = start.cursor.is_none() && after.is_none_or(|text| text == "null");
        let null = after.map(|text| {
            let at = text.as_ptr().addr() - body.as_ptr().addr();
            at..at + text.len()
        });
        (is_from_now && body.starts_with(b"{")).then_some(Self { body, null })
    }

    /// The body of the same request, from this version on.
    pub fn after(&self, version: SnapshotNumber) -> Bytes {
        let (body, version) = (&self.body, version.0);
        let (place, text) = match &self.null {
            Some(null) => (null.clone(), version.to_string()),
            None if body[1..].trim_ascii() == b"}" => (1..1, format!(r#""after":{version}"#)),
            None => (1..1, format!(r#""after":{version},"#)),
        };
        let parts = [&body[..place.start], text.as_bytes(), &body[place.end..]];
        parts.concat().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_tail_without_a_start_is_given_one() {
        for (body, expected) in [
            (" { } ", Some(r#"{"after":7 }"#)),
            (r#"{"cursor":null}"#, Some(r#"{"after":7,"cursor":null}"#)),
            (r#"{"a":1,"after": null }"#, Some(r#"{"a":1,"after": 7 }"#)),
            (r#"{"after":3}"#, None),
            (r#"{"cursor":"x"}"#, None),
            ("[null,null]", None),
            ("", None),
        ] {
            let edited = TailFromNow::of(&body.into()).map(|tail| tail.after(SnapshotNumber(7)));
            assert_eq!(edited, expected.map(Bytes::from), "{body}");
        }
    }
}
