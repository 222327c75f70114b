//! What makes a resent request the same request.
//!
//! Invariant: the id follows from the request alone, never from a clock or from which records were
//! accepted. The catalog keeps it until every row of its file has expired, unstamped ones included.

use stratum_model::{Nanos, RequestId, Signal, Tenant};

pub(crate) struct Identity {
    hasher: blake3::Hasher,
    keyed: bool,
    newest: Option<Nanos>,
}

impl Identity {
    pub fn new(tenant: &Tenant, signal: Signal, key: Option<&[u8]>) -> Self {
        let mut hasher = blake3::Hasher::new();
        for part in [
            tenant.as_str().as_bytes(),
            signal.name().as_bytes(),
            key.unwrap_or_default(),
        ] {
            hasher
                .update(&(part.len() as u64).to_le_bytes())
                .update(part);
        }
        Self {
            hasher,
            keyed: key.is_some(),
            newest: None,
        }
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
    }

    pub fn add_record(&mut self, stated_time: Option<Nanos>) {
        self.newest = self.newest.max(stated_time);
    }

    /// `None` when equal bytes may well be new events: no record states a time, and there is no
    /// key.
    pub fn finish(&self) -> Option<RequestId> {
        let mut hash = [0; 16];
        self.hasher.finalize_xof().fill(&mut hash);
        (self.keyed || self.newest.is_some()).then_some(RequestId {
            newest: self.newest,
            hash,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(
        tenant: &str,
        signal: Signal,
        key: Option<&str>,
        bytes: &str,
        times: &[Option<Nanos>],
    ) -> Option<RequestId> {
        let mut identity = Identity::new(&tenant.parse().unwrap(), signal, key.map(str::as_bytes));
        identity.add_bytes(bytes.as_bytes());
        times.iter().for_each(|&time| identity.add_record(time));
        identity.finish()
    }

    #[test]
    fn a_request_needs_a_time_or_a_key_to_have_an_id() {
        let check = |key, times: &[_], expected| {
            assert_eq!(
                id("a", Signal::Logs, key, "", times).map(|id| id.newest),
                expected
            );
        };
        check(None, &[Some(9), Some(3)], Some(Some(9)));
        check(None, &[Some(9), None], Some(Some(9)));
        check(Some("k"), &[None], Some(None));
        check(None, &[None, None], None);
    }

    #[test]
    fn every_part_tells_requests_apart() {
        let ids = [
            id("a", Signal::Logs, None, "xy", &[Some(1)]),
            id("b", Signal::Logs, None, "xy", &[Some(1)]),
            id("a", Signal::Spans, None, "xy", &[Some(1)]),
            id("a", Signal::Logs, Some("x"), "xy", &[Some(1)]),
            id("a", Signal::Logs, Some("x"), "y", &[Some(1)]),
        ];
        assert_eq!(
            ids.iter().collect::<std::collections::HashSet<_>>().len(),
            ids.len()
        );
    }
}
