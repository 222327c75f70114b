//! How much each service has sent to this node in the last minute. The heaviest go to the leader with the heartbeats.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use itertools::Itertools;
use stratum_model::Tenant;
use stratum_wire::message;
use tokio::time::Instant;

/// With the one that is under way, they cover 55 to 60 s.
const PERIODS: usize = 12;
const PERIOD: Duration = Duration::from_secs(5);
/// Of one tenant. Further ones are not counted until some have fallen silent.
const SERVICES_MAX: usize = 10_000;
/// A service with a longer name is not counted.
const NAME_BYTES_MAX: usize = 256;
const NAMED_OF_TENANT_MAX: usize = 10;

/// What a service has sent in the last minute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sent {
    pub tenant: Tenant,
    pub service: String,
    /// Its records' share of their requests, after decompression.
    pub bytes: u64,
}
message!(Sent { 1 tenant, 2 service, 3 bytes });

impl Sent {
    /// The heaviest services of each tenant, the heaviest first. `all` has the bytes that some nodes have counted.
    pub(crate) fn heaviest<'a>(
        all: impl Iterator<Item = ((&'a Tenant, &'a str), u64)>,
    ) -> Vec<Self> {
        let all = all
            .sorted_by_key(|it| it.0)
            .coalesce(|a, b| match a.0 == b.0 {
                true => Ok((a.0, a.1 + b.1)),
                false => Err((a, b)),
            });
        let by_tenant = all.chunk_by(|it| it.0.0);
        let order = |it: &((&'a Tenant, &'a str), u64)| (Reverse(it.1), it.0);
        let named = (by_tenant.into_iter())
            .flat_map(|it| it.1.k_smallest_by_key(NAMED_OF_TENANT_MAX, order));
        let named = named.sorted_by_key(order);
        Vec::from_iter(named.map(|((tenant, service), bytes)| Self {
            tenant: tenant.clone(),
            service: service.to_owned(),
            bytes,
        }))
    }
}

#[derive(Default)]
pub(crate) struct Senders {
    /// The bytes of each period, the latest first.
    bytes: BTreeMap<Tenant, BTreeMap<String, [u64; PERIODS]>>,
    /// Of the period that is under way.
    start: Option<Instant>,
}

impl Senders {
    pub fn count(&mut self, tenant: &Tenant, sent: Vec<(String, u64)>, now: Instant) {
        self.advance(now);
        let services = self.bytes.entry(tenant.clone()).or_default();
        for (service, bytes) in sent {
            let has_room = services.len() < SERVICES_MAX || services.contains_key(&service);
            if has_room && service.len() <= NAME_BYTES_MAX {
                services.entry(service).or_default()[0] += bytes;
            }
        }
    }

    pub fn heaviest_of(&mut self, tenant: &Tenant, now: Instant) -> Option<String> {
        self.advance(now);
        let services = self.bytes.get(tenant)?.iter();
        Some(
            services
                .max_by_key(|it| it.1.iter().sum::<u64>())?
                .0
                .clone(),
        )
    }

    /// As [`Sent::heaviest`].
    pub fn heaviest(&mut self, now: Instant) -> Vec<Sent> {
        self.advance(now);
        Sent::heaviest(self.bytes.iter().flat_map(|(tenant, services)| {
            (services.iter())
                .map(move |(service, bytes)| ((tenant, &**service), bytes.iter().sum()))
        }))
    }

    fn advance(&mut self, now: Instant) {
        let start = self.start.get_or_insert(now);
        let passed = (now.duration_since(*start).as_secs() / PERIOD.as_secs()) as u32;
        if passed == 0 {
            return;
        }
        *start += PERIOD * passed;
        let passed = PERIODS.min(passed as usize);
        self.bytes.retain(|_, services| {
            services.retain(|_, bytes| {
                bytes.rotate_right(passed);
                bytes[..passed].fill(0);
                *bytes != [0; PERIODS]
            });
            !services.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn each_tenant_s_heaviest_of_the_last_minute_are_named() {
        let (mut senders, start) = (Senders::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let [large, small]: [Tenant; 2] = ["large", "small"].map(|it| it.parse().unwrap());
        let many = (1..=30).map(|it| (it.to_string(), 100 * it));
        senders.count(&large, many.collect(), at(0));
        senders.count(&large, vec![("1".into(), 5000)], at(30));
        senders.count(&small, vec![("cart".into(), 7)], at(30));
        let mut named = |seconds| {
            let named = senders.heaviest(at(seconds)).into_iter();
            named
                .map(|it| format!("{}={}", it.service, it.bytes))
                .join(" ")
        };
        assert_eq!(
            named(59),
            "1=5100 30=3000 29=2900 28=2800 27=2700 26=2600 25=2500 24=2400 23=2300 22=2200 cart=7"
        );
        assert_eq!(named(60), "1=5000 cart=7");
        assert_eq!(senders.heaviest_of(&small, at(89)).unwrap(), "cart");
        assert_eq!(senders.heaviest_of(&small, at(900)), None);
    }

    #[test]
    fn busier_tenants_leave_a_tenant_its_list() {
        let tenants: Vec<Tenant> = (0..50)
            .map(|it| format!("t{it}").parse().unwrap())
            .collect();
        let services = Vec::from_iter((0..12).map(|it| it.to_string()));
        let sent = itertools::iproduct!(tenants.iter().zip(1..), &services);
        let named = Sent::heaviest(sent.map(|((tenant, bytes), it)| ((tenant, &**it), bytes)));
        let of_lightest = named.iter().filter(|it| it.tenant == tenants[0]);
        assert_eq!(of_lightest.count(), NAMED_OF_TENANT_MAX);
    }
}
