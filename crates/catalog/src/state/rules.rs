//! The retention rules that are in force, and what earlier ones have dropped.
//!
//! The store's own retention, by which the `timeline` hides and drops rows, is the longest of any
//! rule. What is here hides and drops some classes sooner, in the same two steps:
//!
//! 1. A row is *hidden* as soon as it is older than its rule allows. Queries leave it out.
//! 2. Once every policy of the last grace period has hidden it, its class's *floor* passes it. Only
//!    then is it removed.
//!
//! For the second step, a change *carries over* the clock of each earlier policy, in a generation that
//! keeps rows as long as that policy and the new one both do. So the grace begins again only for the
//! rows that a changed rule matches.
//!
//! Rules of one retention share a floor, which spares each until it has passed a row of that rule. Until
//! then the rule is *idle*, and leaves nothing behind if it is removed. `leader::census` finds those rows.
//!
//! Invariant: a floor hides its rows for good, whatever the rules become. So a rollup that still counts
//! them is never believed, and a retry cannot bring them back.

use std::{borrow::Cow, cmp::Reverse, sync::Arc, time::Duration};

use stratum_model::{
    Class, Expiry, Nanos, RetentionPolicy, Selector, Signal, Tenant, TimeRange, Version,
};
use stratum_wire::message;

use super::{delayed::Delayed, level::Level};

/// All generations are written with every version. With so many that have no floors, or so many that have,
/// a change is taken only if it shortens no retention.
const RECENT_MAX: usize = 64 + CARRIED_MAX;
const WITH_FLOORS_MAX: usize = 256;
/// With so many, none is.
const GENERATIONS_MAX: usize = 512;
/// With more changes in a grace period, the rows of the latest wait for up to another.
const CARRIED_MAX: usize = 16;
/// A policy that is carried over has the rules of several. Its selectors nest as deep as it has rules.
const CARRIED_RULES_MAX: usize = 128;
/// A floor is compared with those of the next generation and the latest alone, since the leader does that between commits.
const COVERING_MAX: usize = 8;

/// Empty in a store that has never had a rule.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RuleHistory {
    /// Oldest first.
    generations: Vec<Arc<Generation>>,
}
message!(RuleHistory { 1 generations });

/// One policy, from when it was set until the next was. Of those with the same `since`, the last is the
/// one that was set, and the others were carried over, oldest first.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Generation {
    since: Version,
    policy: RetentionPolicy,
    /// The least time of the last grace period.
    clock: Delayed,
    /// For some of the policy's retentions, the time before which their rows are gone for good.
    floors: Vec<(Duration, Nanos)>,
    /// The places of the rules that those floors spare, since they have passed no row of theirs.
    spared: Vec<u32>,
}
message!(Generation { 1 since, 2 policy, 3 clock, 4 floors, 5 spared });

/// A rule whose clock runs, and which has dropped no row.
pub struct IdleRule<'a> {
    pub policy: &'a RetentionPolicy,
    /// See [`RetentionPolicy::rule_of`].
    pub rule: usize,
    /// That of its class.
    pub floor: Option<Nanos>,
}

impl Generation {
    fn new(policy: RetentionPolicy, since: Version) -> Self {
        let (clock, floors, spared) = Default::default();
        Self {
            since,
            policy,
            clock,
            floors,
            spared,
        }
    }

    /// `None` if it could drop nothing beside the `next`.
    fn carried_over(&self, next: &Self) -> Option<Self> {
        let policy = self.policy.at_least(&next.policy);
        // Without rules, its retention may have changed since it was set.
        let is_of_use = !self.policy.rules.is_empty()
            && policy.retentions()[0] < next.policy.longest()
            && policy.rules.len() <= CARRIED_RULES_MAX;
        is_of_use.then(|| Self {
            clock: self.clock.clone(),
            ..Self::new(policy, next.since)
        })
    }

    /// Whether each row that it has dropped is below a floor of the `others` too, or below the store's.
    fn is_covered_by(&self, others: &[Arc<Self>], dropped_before: Nanos) -> bool {
        let policies = others.iter().map(|it| &it.policy).chain([&self.policy]);
        RetentionPolicy::streams(policies)
            .iter()
            .all(|(tenant, signal)| {
                let floors =
                    Vec::from_iter(others.iter().flat_map(|it| it.dropped(tenant, *signal)));
                self.dropped(tenant, *signal).into_iter().all(|own| {
                    let higher = floors.iter().filter(|it| it.before >= own.before);
                    let covered = Selector::Or(higher.map(|it| it.selector.clone()).collect());
                    let rest = Selector::And(vec![own.selector, Selector::Not(covered.into())]);
                    own.before <= dropped_before || !rest.may_match()
                })
            })
    }

    fn floor(&self, retention: Duration) -> Option<Nanos> {
        Some(self.floors.iter().find(|it| it.0 == retention)?.1)
    }

    /// The places of its rules, with the default, that have this `retention`.
    fn rules_of(&self, retention: Duration) -> impl Iterator<Item = usize> {
        (0..=self.policy.rules.len()).filter(move |it| self.policy.retention_of(*it) == retention)
    }

    fn dropped(&self, tenant: &Tenant, signal: Signal) -> Vec<Expiry> {
        let mut policy = Cow::Borrowed(&self.policy);
        for &rule in &self.spared {
            let RetentionPolicy { default, rules } = policy.to_mut();
            *(rules.get_mut(rule as usize)).map_or(default, |it| &mut it.retention) = Duration::MAX;
        }
        self.below_floors(&policy, tenant, signal)
    }

    fn below_floors(
        &self,
        policy: &RetentionPolicy,
        tenant: &Tenant,
        signal: Signal,
    ) -> Vec<Expiry> {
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
        let classes = policy.classes(tenant, signal);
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
            Some(last) => last.policy.without_audit_rule(),
            None => RetentionPolicy {
                default: retention,
                rules: Vec::new(),
            },
        }
    }

    /// Those of the policy in force.
    pub fn classes(&self, retention: Duration, tenant: &Tenant, signal: Signal) -> Vec<Class> {
        match self
            .generations
            .last()
            .filter(|it| !it.policy.rules.is_empty())
        {
            Some(last) => last.policy.classes(tenant, signal),
            None => self.policy(retention).classes(tenant, signal),
        }
    }

    /// The shortest retention in force, if there are rules.
    pub fn shortest(&self) -> Option<Duration> {
        let policy = &self.generations.last()?.policy;
        let of_rules = policy.rules.iter().map(|it| it.retention).min()?;
        Some(of_rules.min(policy.default))
    }

    /// Returns false, and does nothing, if there is no room for it.
    pub fn change(&mut self, policy: RetentionPolicy, since: Version) -> bool {
        let next = Generation::new(policy.with_audit_rule(), since);
        if !self.has_room_for(&next.policy) {
            return false;
        }
        let mut running = self.generations.split_off(self.first_running());
        let superseded = running.iter().rposition(|it| it.clock.settled().is_some());
        let carried = running[superseded.unwrap_or(0)..].iter();
        let mut carried = Vec::from_iter(carried.filter_map(|it| it.carried_over(&next)));
        carried.dedup_by(|a, b| a.policy == b.policy);
        carried.truncate(CARRIED_MAX);
        // No snapshot has a policy that is replaced within its own version.
        let replaced = running.pop().filter(|it| it.since < since);
        running.retain(|it| !it.floors.is_empty());
        self.generations.extend(running.into_iter().chain(replaced));
        self.generations
            .extend(carried.into_iter().chain([next]).map(Arc::new));
        true
    }

    fn has_room_for(&self, policy: &RetentionPolicy) -> bool {
        let all = &self.generations;
        let recent = all.iter().filter(|it| it.floors.is_empty()).count();
        recent < RECENT_MAX && all.len() - recent < WITH_FLOORS_MAX
            || all.len() < GENERATIONS_MAX
                && all.last().is_some_and(|it| !policy.may_shorten(&it.policy))
    }

    /// What must take the place of a policy that release 0.2.0 stored: one that spares the audit trail, and
    /// has no rule that expires records early by a relation. It shortens no row's retention.
    pub fn migrated(&self) -> Option<RetentionPolicy> {
        let stored = &self.generations.last()?.policy;
        let mut policy = stored.without_audit_rule();
        for at in (0..policy.rules.len()).rev() {
            let (rule, later) = (&policy.rules[at], &policy.rules[at + 1..]);
            if rule.has_a_relation() && rule.retention < stored.default {
                // Its rows must not fall to a shorter rule.
                match later.iter().any(|it| it.retention < rule.retention) {
                    true => policy.rules[at].retention = stored.default,
                    false => _ = policy.rules.remove(at),
                }
            }
        }
        (policy.clone().with_audit_rule() != *stored).then_some(policy)
    }

    /// For a tick at an undisputed time `now`. A floor rises no further than to the `end_of_rows` that it
    /// passes. It is first set, and ceases to spare a rule, once it has passed the rule's `oldest_row`.
    /// So a longer retention, or a corrected clock, still lets records in where none were dropped.
    pub fn raise_floors(
        &mut self,
        (now, uptime): (Nanos, Duration),
        (grace, level): (Duration, Level),
        end_of_rows: impl Fn(TimeRange) -> Option<Nanos>,
        oldest_row: impl Fn(&RetentionPolicy, usize) -> Nanos,
    ) {
        let mut running = self.generations.split_off(self.first_running());
        let longest = running.last().map(|it| it.policy.longest());
        // The youngest that has outlasted the grace drops all that older ones would.
        let mut superseded = 0;
        for (at, generation) in running.iter_mut().enumerate().rev() {
            let generation = Arc::make_mut(generation);
            generation.clock.propose(now, uptime, grace);
            let Some(settled) = generation.clock.settled().filter(|it| *it <= now) else {
                continue;
            };
            let (mut floors, mut spared) = (Vec::new(), generation.spared.clone());
            let retentions = generation.policy.retentions().into_iter();
            for retention in retentions.filter(|it| Some(*it) < longest) {
                let (floor, cutoff) = (
                    generation.floor(retention),
                    Expiry::cutoff(settled, retention),
                );
                let passed = TimeRange {
                    min: floor.unwrap_or(Nanos::MIN),
                    max: cutoff - 1,
                };
                let has_row = |rule| oldest_row(&generation.policy, rule) < cutoff;
                let may_rise = floor.is_some() || generation.rules_of(retention).any(has_row);
                let risen = may_rise.then(|| end_of_rows(passed)).flatten();
                if risen.is_some() && floor.is_none() && level >= Level::IDLE_RULES {
                    spared.extend(generation.rules_of(retention).map(|it| it as u32));
                }
                floors
                    .extend((risen.map(|it| it.min(cutoff)).max(floor)).map(|it| (retention, it)));
            }
            (generation.floors, generation.spared) = (floors, spared);
            superseded = at;
            break;
        }
        for generation in &mut running {
            let is_idle = |&&rule: &&u32| {
                let floor = generation.floor(generation.policy.retention_of(rule as usize));
                Some(oldest_row(&generation.policy, rule as usize)) >= floor
            };
            let spared = Vec::from_iter(generation.spared.iter().filter(is_idle).copied());
            if spared != generation.spared {
                Arc::make_mut(generation).spared = spared;
            }
        }
        let last = running.pop();
        // A clock that is ahead was wrong, and must not hide the rows of the next policy.
        let carried = running.into_iter().enumerate().filter(|(at, it)| {
            !it.floors.is_empty() || *at >= superseded && it.clock.settled() <= Some(now)
        });
        self.generations.extend(carried.map(|it| it.1).chain(last));
    }

    /// Those of each policy whose clock runs. Until the next change they only become fewer.
    pub fn idle_rules(&self) -> impl Iterator<Item = Vec<IdleRule<'_>>> {
        let longest = self.generations.last().map(|it| it.policy.longest());
        let running = self.generations[self.first_running()..].iter();
        running.map(move |generation| {
            let policy = &generation.policy;
            let idle = |rule| {
                let floor = generation.floor(policy.retention_of(rule));
                let is_idle = floor.is_none() || generation.spared.contains(&(rule as u32));
                (is_idle && Some(policy.retention_of(rule)) < longest).then_some(IdleRule {
                    policy,
                    rule,
                    floor,
                })
            };
            (0..=policy.rules.len()).filter_map(idle).collect()
        })
    }

    /// The time by which the rules in force have dropped rows. They must never hide by an earlier one.
    pub fn settled_time(&self) -> Option<Nanos> {
        let running = &self.generations[self.first_running()..];
        running.iter().filter_map(|it| it.clock.settled()).max()
    }

    /// The rules in force hide by a time, which never falls below the one by which they have dropped rows. If that
    /// was a wrong clock's, they would hide all new records. So they begin again as `version`, and their floors
    /// alone go on hiding what was dropped.
    pub fn begin_again_if_ahead(&mut self, now: Nanos, version: Version) {
        if self.settled_time() > Some(now)
            && let Some(last) = self.generations.last()
        {
            self.change(last.policy.without_audit_rule(), version);
        }
    }

    /// Forgets what no readable snapshot needs, and the floors below which the store has no rows at all.
    pub fn forget(&mut self, read_floor: Version, dropped_before: Nanos) {
        let first_read = self.since_at(read_floor);
        self.generations.retain(|it| {
            it.since >= first_read || it.floors.iter().any(|floor| floor.1 > dropped_before)
        });
        if self.generations.iter().all(|it| it.policy.rules.is_empty()) {
            self.generations.clear();
        }
    }

    /// Forgets the floors that later ones cover. There are more of those only when the read floor has
    /// passed a change, on its way `from` one version `to` another.
    pub fn forget_covered(&mut self, [from, to]: [Version; 2], dropped_before: Nanos) {
        let first_read = self.since_at(to);
        if first_read == self.since_at(from) {
            return;
        }
        // Every readable snapshot heeds their floors.
        let mut past = self.generations.partition_point(|it| it.since < first_read);
        for at in (0..past).rev() {
            let later = &self.generations[at + 1..past];
            // In a run of changes the latest all spare the same rows, which the next one does not.
            let latest = later.iter().skip(1).rev().take(COVERING_MAX);
            let later = Vec::from_iter(later.iter().take(1).chain(latest).cloned());
            if self.generations[at].is_covered_by(&later, dropped_before) {
                self.generations.remove(at);
                past -= 1;
            }
        }
    }

    fn since_at(&self, version: Version) -> Version {
        let in_force = self.generations.iter().rfind(|it| it.since <= version);
        in_force.map_or(Version(0), |it| it.since)
    }

    /// From here on the generations' clocks run.
    fn first_running(&self) -> usize {
        self.generations
            .partition_point(|it| it.since < self.since())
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
    /// what has been dropped.
    pub fn hidden(&self, tenant: &Tenant, signal: Signal, now: Option<Nanos>) -> Vec<Expiry> {
        if now.is_none() {
            return self.dropped(tenant, signal);
        }
        let earlier = self.generations[..self.first_running()].iter();
        let mut hidden = self.too_old(tenant, signal, now);
        hidden.extend(earlier.flat_map(|it| it.dropped(tenant, signal)));
        hidden
    }

    /// The part of that which the rules in force hide.
    pub fn too_old(&self, tenant: &Tenant, signal: Signal, now: Option<Nanos>) -> Vec<Expiry> {
        let Some((last, now)) = self.generations.last().zip(now) else {
            return Vec::new();
        };
        let mut classes = last.policy.classes(tenant, signal);
        classes.retain(|it| it.retention < last.policy.longest());
        let expiry = |class: Class| Expiry {
            selector: class.selector,
            before: Expiry::cutoff(now, class.retention),
        };
        classes.into_iter().map(expiry).collect()
    }

    /// What is below a floor, and so may be removed.
    pub fn dropped(&self, tenant: &Tenant, signal: Signal) -> Vec<Expiry> {
        let generations = self.generations.iter();
        generations
            .flat_map(|it| it.dropped(tenant, signal))
            .collect()
    }

    /// The same, but as if the floors whose clocks run spared no rule, so that their selectors are those of classes.
    pub fn floors_of_classes(&self, tenant: &Tenant, signal: Signal) -> Vec<Expiry> {
        let (earlier, running) = self.generations.split_at(self.first_running());
        let whole = (running.iter()).flat_map(|it| it.below_floors(&it.policy, tenant, signal));
        let earlier = earlier.iter().flat_map(|it| it.dropped(tenant, signal));
        earlier.chain(whole).collect()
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
        // Of the copies of a generation, the one that has dropped most comes first.
        generations.sort_by_key(|it| {
            let progress = Reverse((it.clock.settled(), it.floors.len()));
            (it.since, progress, it.spared.len())
        });
        generations.dedup_by(|a, b| (a.since, &a.policy) == (b.since, &b.policy));
        let mut history = Self { generations };
        let next = Generation::new(policy.with_audit_rule(), version);
        history.generations.push(next.into());
        history.forget(version, Nanos::MIN);
        history
    }
}

#[cfg(test)]
mod tests;
