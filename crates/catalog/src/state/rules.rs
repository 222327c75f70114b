//! The retention rules that are in force, and what earlier ones have dropped.
//!
//! The store's own retention, by which the `timeline` hides and drops rows, is the longest of any
//! rule. What is here hides and drops some classes sooner, in the same two steps:
//!
//! 1. A row is *hidden* as soon as it is older than its rule allows. Queries leave it out.
//! 2. Once the same rules have hidden it for the grace period, its class's *floor* passes it. Only
//!    then is it removed.
//!
//! Invariant: a floor hides its rows for good, whatever the rules become. So a rollup that still counts
//! them is never believed, and a retry cannot bring them back.

use std::{sync::Arc, time::Duration};

use stratum_model::{Class, Expiry, Nanos, RetentionPolicy, Signal, Tenant, TimeRange, Version};
use stratum_wire::message;

use super::delayed::Delayed;

/// Of those that have floors, and of those that have none. All are written with every version. Further
/// rules hide rows, but drop none until an earlier floor has passed the store's retention.
const GENERATIONS_MAX: usize = 64;

/// Empty in a store that has never had a rule.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RuleHistory {
    /// Oldest first.
    generations: Vec<Arc<Generation>>,
}
message!(RuleHistory { 1 generations });

/// One policy, from when it was set until the next was.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Generation {
    since: Version,
    policy: RetentionPolicy,
    /// The least time of the last grace period.
    clock: Delayed,
    /// For some of the policy's retentions, the time before which their rows are gone for good.
    floors: Vec<(Duration, Nanos)>,
}
message!(Generation { 1 since, 2 policy, 3 clock, 4 floors });

impl Generation {
    fn floor(&self, retention: Duration) -> Option<Nanos> {
        Some(self.floors.iter().find(|it| it.0 == retention)?.1)
    }

    fn dropped(&self, tenant: &Tenant, signal: Signal) -> Vec<Expiry> {
        if self.floors.is_empty() {
            return Vec::new();
        }
        let expiry = |Class {
                          selector,
                          retention,
                          ..
                      }| {
            self.floor(retention)
                .map(|before| Expiry { selector, before })
        };
        let classes = self.policy.classes(tenant, signal);
        classes.into_iter().filter_map(expiry).collect()
    }
}

impl RuleHistory {
    pub fn is_empty(&self) -> bool {
        self.generations.is_empty()
    }

    /// The version of the last change.
    pub fn since(&self) -> Version {
        (self.generations.last()).map_or(Version(0), |it| it.since)
    }

    /// The one in force. Without rules, that is just the store's `retention`.
    pub fn policy(&self, retention: Duration) -> RetentionPolicy {
        match self
            .generations
            .last()
            .filter(|it| !it.policy.rules.is_empty())
        {
            Some(last) => last.policy.clone(),
            None => RetentionPolicy {
                default: retention,
                rules: Vec::new(),
            },
        }
    }

    /// The shortest retention in force, if there are rules.
    pub fn shortest(&self) -> Option<Duration> {
        let policy = &self.generations.last()?.policy;
        let of_rules = policy.rules.iter().map(|it| it.retention).min()?;
        Some(of_rules.min(policy.default))
    }

    /// Returns false, and does nothing, if too many changes can still be read.
    pub fn change(&mut self, policy: RetentionPolicy, since: Version) -> bool {
        let recent = self.generations.iter().filter(|it| it.floors.is_empty());
        let has_room = recent.count() < GENERATIONS_MAX;
        let (clock, floors) = Default::default();
        let next = Generation {
            since,
            policy,
            clock,
            floors,
        };
        self.generations.extend(has_room.then(|| next.into()));
        has_room
    }

    /// For a tick at an undisputed time `now`. A floor rises only if there `are_rows` below its new
    /// place, so that a longer retention still lets old records in where none were dropped.
    pub fn raise_floors(
        &mut self,
        (now, uptime): (Nanos, Duration),
        grace: Duration,
        are_rows: impl Fn(TimeRange) -> bool,
    ) {
        let Some((last, earlier)) = self.generations.split_last_mut() else {
            return;
        };
        if earlier.iter().filter(|it| !it.floors.is_empty()).count() >= GENERATIONS_MAX {
            return;
        }
        let last = Arc::make_mut(last);
        last.clock.propose(now, uptime, grace);
        let Some(settled) = last.clock.settled() else {
            return;
        };
        let mut shorter = last.policy.retentions();
        shorter.pop();
        let raised = |retention| {
            let (floor, cutoff) = (last.floor(retention), Expiry::cutoff(settled, retention));
            let passed = TimeRange {
                min: floor.unwrap_or(Nanos::MIN),
                max: cutoff - 1,
            };
            Some((retention, are_rows(passed).then_some(cutoff).max(floor)?))
        };
        last.floors = shorter.into_iter().filter_map(raised).collect();
    }

    /// The time by which the rules in force have dropped rows. They must never hide by an earlier one.
    pub fn settled_time(&self) -> Option<Nanos> {
        self.generations.last()?.clock.settled()
    }

    /// Forgets what no readable snapshot needs, and the floors below which the store has no rows at all.
    pub fn forget(&mut self, read_floor: Version, dropped_before: Nanos) {
        let in_force = self.generations.iter().rfind(|it| it.since <= read_floor);
        let first_read = in_force.map_or(Version(0), |it| it.since);
        self.generations.retain(|it| {
            it.since >= first_read || it.floors.iter().any(|floor| floor.1 > dropped_before)
        });
        if self.generations.iter().all(|it| it.policy.rules.is_empty()) {
            self.generations.clear();
        }
    }

    /// As it was at `version`, but for the floors of the rules that were then in force.
    #[must_use]
    pub fn at(&self, version: Version) -> Self {
        let generations = self.generations.iter().filter(|it| it.since <= version);
        Self {
            generations: generations.cloned().collect(),
        }
    }

    /// What is hidden at the time `now`, beside what the store's retention hides. Without a time, only
    /// what earlier rules have dropped.
    pub fn hidden(&self, tenant: &Tenant, signal: Signal, now: Option<Nanos>) -> Vec<Expiry> {
        let Some((last, earlier)) = self.generations.split_last() else {
            return Vec::new();
        };
        let mut classes = last.policy.classes(tenant, signal);
        classes.retain(|it| it.retention < last.policy.longest());
        let by_age = classes.into_iter().filter_map(|class| {
            let before = Expiry::cutoff(now?, class.retention);
            Some(Expiry {
                selector: class.selector,
                before,
            })
        });
        let dropped = earlier.iter().flat_map(|it| it.dropped(tenant, signal));
        by_age.chain(dropped).collect()
    }

    /// What is below a floor, and so may be removed.
    pub fn dropped(&self, tenant: &Tenant, signal: Signal) -> Vec<Expiry> {
        let generations = self.generations.iter();
        generations
            .flat_map(|it| it.dropped(tenant, signal))
            .collect()
    }

    /// For a catalog that is recovered as `version`: the floors of all these `histories`, and then the
    /// `policy`, whose grace period begins again.
    pub fn recovered<'a>(
        histories: impl Iterator<Item = &'a Self>,
        policy: RetentionPolicy,
        version: Version,
    ) -> Self {
        let mut generations = Vec::from_iter(histories.flat_map(|it| &it.generations).cloned());
        generations.retain(|it| !it.floors.is_empty());
        generations.sort_by_key(|it| (it.since, std::cmp::Reverse(it.clock.settled())));
        generations.dedup_by(|a, b| (a.since, &a.policy) == (b.since, &b.policy));
        let mut history = Self { generations };
        history.change(policy, version);
        history.forget(version, Nanos::MIN);
        history
    }
}
