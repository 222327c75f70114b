//! A tail from now must not start afresh when it is passed to a peer, or it would skip the rows that
//! were stored meanwhile. So its request is made to name its start before it runs.

use bytes::Bytes;
use serde_json::{Map, Value};
use stratum_model::Version;

/// The request of a tail that names neither a snapshot nor a cursor.
pub struct TailFromNow(Map<String, Value>);

impl TailFromNow {
    /// `None` for any other body of a tail, be it valid or not.
    pub fn of(body: &[u8]) -> Option<Self> {
        let request: Map<_, _> = serde_json::from_slice(body).ok()?;
        let lacks = |name| request.get(name).is_none_or(Value::is_null);
        (lacks("after") && lacks("cursor")).then_some(Self(request))
    }

    /// The body of the same request, from this version on.
    pub fn after(&self, version: Version) -> Bytes {
        let mut request = self.0.clone();
        request.insert("after".to_owned(), version.0.into());
        Value::Object(request).to_string().into()
    }
}
