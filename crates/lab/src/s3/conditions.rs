//! How slow and how unreliable the store is, and what that means for one request.

use std::time::Duration;

use rand::Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use super::request::Operation;
use super::vendors::Vendor;

/// The default is a perfect store: no waiting, no limits, no faults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Conditions {
    /// Of GET, HEAD and LIST, to the first byte.
    pub read_latency: Latency,
    pub write_latency: Latency,
    /// Of each request on its own.
    pub bytes_per_second: Option<u64>,
    /// That limit holds only for data files and what is derived from them.
    pub spares_control_objects: bool,
    /// Beyond this, a prefix answers 503 SlowDown for the rest of the second.
    pub gets_per_second_per_prefix: Option<u32>,
    /// Of all kinds and to all prefixes together, as in a bucket that S3 has yet to split. Those
    /// beyond it are answered 503 SlowDown. A quarter of a second's may come at once.
    pub requests_per_second: Option<u32>,
    pub faults: Faults,
    pub vendor: Vendor,
}

impl Conditions {
    /// S3 Standard on an ordinary day.
    pub fn cloud() -> Self {
        Self {
            read_latency: Latency {
                p50_ms: 30.0,
                p99_ms: 150.0,
            },
            write_latency: Latency {
                p50_ms: 60.0,
                p99_ms: 250.0,
            },
            bytes_per_second: Some(90_000_000),
            spares_control_objects: false,
            gets_per_second_per_prefix: Some(5_500),
            requests_per_second: None,
            vendor: Vendor::Amazon,
            faults: Faults {
                errors: 0.0005,
                resets: 0.0005,
                ..Faults::default()
            },
        }
    }

    pub(super) fn latency(&self, operation: Operation, rng: &mut impl Rng) -> Duration {
        if operation.writes() {
            self.write_latency
        } else {
            self.read_latency
        }
        .sample(rng)
    }
}

/// A log-normal distribution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl Latency {
    fn sample(self, rng: &mut impl Rng) -> Duration {
        const DEVIATIONS_TO_P99: f64 = 2.326_348;
        let deviations: f64 = rng.sample(StandardNormal);
        let ms = self.p50_ms * (self.p99_ms / self.p50_ms).powf(deviations / DEVIATIONS_TO_P99);
        // Percentiles of zero give NaN, and mean no wait.
        Duration::try_from_secs_f64(ms / 1e3).unwrap_or_default()
    }
}

/// Shares of requests, from 0 to 1. A request meets at most one fault.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Answered 500 and not applied.
    pub errors: f64,
    /// The connection closes: before anything is applied or, for half of the GETs, in the middle of
    /// the body.
    pub resets: f64,
    /// Applied, and then the connection closes in place of the reply.
    pub lost_replies: f64,
    /// Held for `hang_ms` and then served. A held write is applied even if its client has long
    /// gone.
    pub hangs: f64,
    pub hang_ms: u64,
    /// Answered by a gateway that has no route, with a 404 of its own, and not applied.
    pub no_routes: f64,
    /// Answered by a gateway with a 200 and a static page, and not applied.
    pub pages: f64,
    pub outage: Option<Outage>,
    /// Taken off every request, as a store or a proxy that does not know them would.
    pub ignored_headers: Vec<String>,
    /// Spares every request whose path does not hold this text.
    pub path_contains: String,
}

/// What every request meets while the store is down. None is applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// 503 at once.
    Refuse,
    /// The connection closes.
    Reset,
    /// No answer until the outage ends; then the connection closes.
    Silence,
    /// 403, as for wrong credentials. Like S3's, the reply quotes the request's session token.
    Denied,
    /// 404, as for a bucket that does not exist.
    NoBucket,
    /// 403 for every PUT, as from Ceph at a bucket's quota. Reads and deletes are served.
    Quota,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Error,
    Reset,
    CutBody,
    LostReply,
    Hang(Duration),
    NoRoute,
    Page,
    Outage(Outage),
    SlowDown,
}

impl Faults {
    pub(super) fn draw(
        &self,
        operation: Operation,
        path: &str,
        rng: &mut impl Rng,
    ) -> Option<Fault> {
        if !path.contains(&self.path_contains) {
            return None;
        }
        let is_met = |outage: &Outage| *outage != Outage::Quota || operation == Operation::Put;
        if let Some(outage) = self.outage.filter(is_met) {
            return Some(Fault::Outage(outage));
        }
        let reset = if operation == Operation::Get && rng.random() {
            Fault::CutBody
        } else {
            Fault::Reset
        };
        let shares = [
            (self.errors, Fault::Error),
            (self.resets, reset),
            (self.lost_replies, Fault::LostReply),
            (self.hangs, Fault::Hang(Duration::from_millis(self.hang_ms))),
            (self.no_routes, Fault::NoRoute),
            (self.pages, Fault::Page),
        ];
        let mut roll: f64 = rng.random();
        shares.into_iter().find_map(|(share, fault)| {
            roll -= share;
            (roll < 0.0).then_some(fault)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn latency_has_the_stated_percentiles() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut waits: Vec<_> = (0..100_000)
            .map(|_| Conditions::cloud().latency(Operation::Get, &mut rng))
            .collect();
        waits.sort();
        assert!(
            (29..=30).contains(&waits[50_000].as_millis()),
            "{:?}",
            waits[50_000]
        );
        assert!(
            (145..=155).contains(&waits[99_000].as_millis()),
            "{:?}",
            waits[99_000]
        );
        assert!((0..100).all(|_| {
            Conditions::default()
                .latency(Operation::Put, &mut rng)
                .is_zero()
        }));
    }

    #[test]
    fn faults_come_in_their_shares_and_only_on_chosen_paths() {
        let mut rng = SmallRng::seed_from_u64(1);
        let faults = Faults {
            errors: 0.1,
            lost_replies: 0.3,
            path_contains: "/data/".into(),
            ..Faults::default()
        };
        let mut percent = |path, fault| {
            ((0..100_000)
                .filter(|_| faults.draw(Operation::Put, path, &mut rng) == fault)
                .count()
                + 500)
                / 1000
        };
        assert_eq!(percent("/b/data/x", Some(Fault::Error)), 10);
        assert_eq!(percent("/b/data/x", Some(Fault::LostReply)), 30);
        assert_eq!(percent("/b/data/x", None), 60);
        assert_eq!(percent("/b/index/x", None), 100);
    }
}
