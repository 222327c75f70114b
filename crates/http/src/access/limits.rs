//! How much of a node one tenant may take. Each node counts for itself.

use std::{
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytesize::ByteSize;
use http::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, de::Error};
use stratum_model::Tenant;

use crate::failure::Failure;

/// A tenant that has been quiet may write this long's worth at once.
const BURST: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// Of requests after decompression.
    #[serde(default, deserialize_with = "size")]
    write_bytes_per_second: Option<NonZero<u64>>,
    concurrent_queries: Option<NonZero<usize>>,
}

fn size<'de, D: Deserializer<'de>>(text: D) -> Result<Option<NonZero<u64>>, D::Error> {
    let size = match toml::Value::deserialize(text)? {
        toml::Value::Integer(bytes) => u64::try_from(bytes).ok(),
        toml::Value::String(text) => text.parse().ok().map(|ByteSize(bytes)| bytes),
        _ => None,
    };
    size.and_then(NonZero::new)
        .map(Some)
        .ok_or_else(|| Error::custom("expected a size above zero, like \"10MiB\""))
}

/// Outlives a reload of the limits.
#[derive(Default)]
pub struct Usage {
    queries: AtomicUsize,
    /// When all that was written so far would have been through, at the rate allowed.
    paid_off_at: Mutex<Option<Instant>>,
}

/// The default is unlimited.
#[derive(Clone, Default)]
pub struct Quota {
    pub(super) tenant: Tenant,
    pub(super) limits: Limits,
    pub(super) usage: Arc<Usage>,
}

impl Quota {
    /// A request is let in on credit, because its size is not known yet. So one of any size gets in
    /// sooner or later.
    pub fn admit_write(&self, now: Instant) -> Result<(), Failure> {
        match self
            .limits
            .write_bytes_per_second
            .zip(*self.usage.paid_off_at.lock())
        {
            Some((rate, paid_off_at)) if paid_off_at > now + BURST => {
                Err(self.over("write_bytes_per_second", ByteSize(rate.get())))
            }
            _ => Ok(()),
        }
    }

    pub fn charge_write(&self, bytes: usize, now: Instant) {
        let Some(rate) = self.limits.write_bytes_per_second else {
            return;
        };
        let mut paid_off_at = self.usage.paid_off_at.lock();
        let from = paid_off_at.unwrap_or(now).max(now);
        *paid_off_at = Some(from + Duration::from_secs_f64(bytes as f64 / rate.get() as f64));
    }

    pub(super) fn admit_query(&self) -> Result<RunningQuery, Failure> {
        let most = self
            .limits
            .concurrent_queries
            .map_or(usize::MAX, NonZero::get);
        let admitted = self.usage.queries.fetch_update(Relaxed, Relaxed, |count| {
            (count < most).then_some(count + 1)
        });
        admitted
            .map(|_| RunningQuery(self.usage.clone()))
            .map_err(|_| self.over("concurrent_queries", most))
    }

    fn over(&self, limit: &'static str, value: impl std::fmt::Display) -> Failure {
        let tenant = self.tenant.to_string();
        metrics::counter!("stratum_tenant_limit_refusals_total", "limit" => limit, "tenant" => tenant).increment(1);
        Failure::new(
            StatusCode::TOO_MANY_REQUESTS,
            format!("this tenant is at its limit, {limit} = {value}: try again"),
        )
    }
}

impl Usage {
    /// A debt that was run up at one rate would keep the tenant out for too long at a higher one.
    pub fn forgive_writes(&self) {
        *self.paid_off_at.lock() = None;
    }
}

pub(super) struct RunningQuery(Arc<Usage>);

impl Drop for RunningQuery {
    fn drop(&mut self) {
        self.0.queries.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The kilobytes that get in during 100 s, when a request is offered every 10 ms.
    fn kilobytes_admitted(request_bytes: usize) -> usize {
        let limits = toml::from_str("write_bytes_per_second = '10kB'").unwrap();
        let (quota, start) = (
            Quota {
                limits,
                ..Quota::default()
            },
            Instant::now(),
        );
        let offers = (0..10_000).map(|tick| start + Duration::from_millis(tick * 10));
        let admitted = offers.filter(|&now| quota.admit_write(now).is_ok());
        admitted
            .map(|now| quota.charge_write(request_bytes, now))
            .count()
            * request_bytes
            / 1000
    }

    #[test]
    fn the_rate_holds_whatever_the_size_of_requests() {
        assert_eq!(kilobytes_admitted(50), 500, "under the limit");
        assert_eq!(kilobytes_admitted(1000), 1010, "the rate, and one burst");
        assert_eq!(
            kilobytes_admitted(300_000),
            1200,
            "the rate, and the last on credit"
        );
    }
}
