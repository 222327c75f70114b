//! How much of a node one tenant may take. Each node counts for itself.
//!
//! A tenant that is at its limit of writes still gets in the requests that do not mostly hold its heaviest service. They
//! run up a second debt besides the first, at the same rate. So they keep the heaviest out for longer, and the limit holds.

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
    debts: Mutex<Debts>,
}

#[derive(Default)]
struct Debts {
    all: Debt,
    /// Of the writes that were let in while that one was too high.
    at_limit: Debt,
}

/// When some writes would have been through, at the rate allowed.
#[derive(Default)]
struct Debt(Option<Instant>);

impl Debt {
    fn is_over(&self, now: Instant) -> bool {
        self.0.is_some_and(|it| it > now + BURST)
    }

    fn add(&mut self, time: Duration, now: Instant) {
        self.0 = Some(self.0.unwrap_or(now).max(now) + time);
    }
}

/// Charges one write to its tenant.
pub struct WriteCharge {
    quota: Quota,
    /// Only if the tenant was at its limit: what is charged at the end, unless the write is refused for that.
    held_bytes: Option<usize>,
}

impl WriteCharge {
    pub fn is_at_limit(&self) -> bool {
        self.held_bytes.is_some()
    }

    pub fn add(&mut self, bytes: usize, now: Instant) {
        if let Some(held) = &mut self.held_bytes {
            *held += bytes;
        } else if let Some(time) = self.quota.time_for(bytes) {
            self.quota.usage.debts.lock().all.add(time, now);
        }
    }

    /// Whether the write may go on, now that its services are known.
    pub fn settle(&mut self, is_of_heaviest: bool, now: Instant) -> bool {
        let Some(time) = (self.held_bytes.take()).and_then(|it| self.quota.time_for(it)) else {
            return true;
        };
        let mut debts = self.quota.usage.debts.lock();
        if is_of_heaviest || debts.at_limit.is_over(now) {
            return false;
        }
        debts.all.add(time, now);
        debts.at_limit.add(time, now);
        true
    }
}

/// One that has failed has cost the work all the same.
impl Drop for WriteCharge {
    fn drop(&mut self) {
        self.settle(false, Instant::now());
    }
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
    /// sooner or later. `None` if it is to be refused unread.
    pub fn admit_write(&self, now: Instant) -> Option<WriteCharge> {
        let debts = self.usage.debts.lock();
        let is_at_limit = self.limits.write_bytes_per_second.is_some() && debts.all.is_over(now);
        (!is_at_limit || !debts.at_limit.is_over(now)).then(|| WriteCharge {
            quota: self.clone(),
            held_bytes: is_at_limit.then_some(0),
        })
    }

    pub fn refuse_write(&self) -> Failure {
        let rate = self.limits.write_bytes_per_second.map_or(0, NonZero::get);
        self.over("write_bytes_per_second", ByteSize(rate))
    }

    fn time_for(&self, bytes: usize) -> Option<Duration> {
        let rate = self.limits.write_bytes_per_second?;
        Some(Duration::from_secs_f64(bytes as f64 / rate.get() as f64))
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
        *self.debts.lock() = Debts::default();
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

    /// The kilobytes of the heaviest service and of the others that get in during 100 s, when each offers a request of so
    /// many bytes every 10 ms.
    fn kilobytes_admitted(request_bytes: [usize; 2]) -> [usize; 2] {
        let limits = toml::from_str("write_bytes_per_second = '10kB'").unwrap();
        let quota = Quota {
            limits,
            ..Quota::default()
        };
        let (start, mut admitted) = (Instant::now(), [0; 2]);
        for now in (0..10_000).map(|tick| start + Duration::from_millis(tick * 10)) {
            for (sender, bytes) in request_bytes.into_iter().enumerate() {
                if let Some(mut charge) = quota.admit_write(now) {
                    charge.add(bytes, now);
                    admitted[sender] += bytes * usize::from(charge.settle(sender == 0, now));
                }
            }
        }
        admitted.map(|it| it / 1000)
    }

    #[test]
    fn the_rate_holds_whatever_the_size_of_requests() {
        let alone = |bytes| kilobytes_admitted([bytes, 0])[0];
        assert_eq!(alone(50), 500, "under the limit");
        assert_eq!(alone(1000), 1010, "the rate, and one burst");
        assert_eq!(alone(300_000), 1200, "the rate, and the last on credit");
    }

    #[test]
    fn the_heaviest_service_gets_what_the_others_leave() {
        for (offers, of_others, of_all) in [
            ([1000, 30], 300..=300, 1000..=1011),
            ([300_000, 30], 300..=300, 1000..=1311),
            ([1000, 1000], 990..=1030, 1000..=1030),
        ] {
            let [heaviest, others] = kilobytes_admitted(offers);
            let holds = of_others.contains(&others) && of_all.contains(&(heaviest + others));
            assert!(holds, "{offers:?}: {heaviest}, {others}");
        }
    }
}
