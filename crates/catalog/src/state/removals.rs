//! What a snapshot says of purges and retention rules.

use std::sync::Arc;

use itertools::Itertools;
use stratum_model::{
    Class, ClassId, Entry, Expiry, Kind, Nanos, ObjectName, PurgeState, Region, RetentionPolicy,
    Signal, Tenant, TimeRange, Version,
};

use super::{State, history::Head, rules::RuleHistory, snapshot::Snapshot};

/// A snapshot's part of the head.
#[derive(Clone, Default)]
pub struct Removals {
    rules: RuleHistory,
    /// By which the rules hide rows.
    time: Nanos,
    retention: std::time::Duration,
    last: Version,
}

impl Removals {
    pub(super) fn at(head: &Head, version: Version) -> Self {
        Self {
            rules: head.rules.at(version),
            time: head.timeline.time_of_rules(version),
            ..Self::hiding_nothing(head, version)
        }
    }

    pub(super) fn hiding_nothing(head: &Head, version: Version) -> Self {
        Self {
            retention: head.retention,
            last: head.last_removal.min(version),
            ..Self::default()
        }
    }
}

impl State {
    /// The names of their tombstones.
    pub fn unerased_purges(&self) -> Vec<ObjectName> {
        let snapshot = self.snapshot();
        let purges = snapshot.all_purges();
        let unerased = purges.filter(|it| !matches!(it.purge_state(), Some(PurgeState::Erased(_))));
        unerased.map(|it| it.object.clone()).collect()
    }
}

impl Snapshot {
    /// Two snapshots that agree on this differ only by arrivals, and by what they hide. Between any others
    /// a purge or a retention rule may have removed rows.
    pub fn last_removal(&self) -> Version {
        self.removals.last
    }

    /// The same files, with the expired rows that they still hold.
    #[must_use]
    pub fn with_hidden_rows(mut self) -> Self {
        (self.expired_before, self.removals.rules) = (Nanos::MIN, RuleHistory::default());
        self
    }

    /// Whether it has this very entry.
    pub fn lists(&self, entry: &Entry) -> bool {
        self.file_index.find(entry).is_some()
    }

    /// The tombstones of a tenant's purges.
    pub fn purges<'a>(&'a self, tenant: &Tenant) -> impl Iterator<Item = &'a Arc<Entry>> + use<'a> {
        let sets = Signal::ALL.map(|signal| self.file_index.get(tenant, signal, Kind::Tombstones));
        sets.into_iter()
            .flatten()
            .flat_map(|it| it.uncovered.values())
    }

    /// Those of every tenant.
    pub fn all_purges(&self) -> impl Iterator<Item = &Arc<Entry>> {
        self.tenants().flat_map(|tenant| self.purges(tenant))
    }

    /// No log from this time on has a tombstone.
    pub fn logs_purged_before(&self) -> Nanos {
        let purges = (self.all_purges()).filter(|it| it.signal == Signal::Logs && it.rows > 0);
        let ends = purges.map(|it| it.times.hull().max.saturating_add(1));
        ends.max().unwrap_or(0)
    }

    /// Where derived objects of this `kind` still have rows that were purged.
    pub fn stale_regions<'a>(
        &'a self,
        tenant: &Tenant,
        signal: Signal,
        kind: Kind,
    ) -> impl Iterator<Item = &'a Region> + use<'a> {
        let entry_set = self.file_index.get(tenant, signal, kind);
        (entry_set.into_iter()).flat_map(|it| it.stale.iter().map(|(region, _)| region))
    }

    /// That of the newest version, if this is an earlier one without rules.
    pub fn retention_policy(&self) -> RetentionPolicy {
        self.removals.rules.policy(self.removals.retention)
    }

    /// Those into which a first merge is to sort rows.
    pub fn classes(&self, tenant: &Tenant, signal: Signal) -> Vec<Class> {
        (self.removals.rules).classes(self.removals.retention, tenant, signal)
    }

    /// The rows that count as gone, beside those before [`Self::expired_before`]. Files and derived
    /// objects may each have any of them, or not.
    pub fn hidden_by_rules(&self, tenant: &Tenant, signal: Signal) -> Vec<Expiry> {
        (self.removals.rules).hidden(tenant, signal, Some(self.removals.time))
    }

    /// No row from this time on is hidden for its age, by the store's retention or by any rule.
    pub fn all_shown_from(&self) -> Nanos {
        let Removals { rules, time, .. } = &self.removals;
        let by_rules = rules.shortest().map(|it| Expiry::cutoff(*time, it));
        self.expired_before().max(by_rules.unwrap_or(Nanos::MIN))
    }

    /// Those that no later snapshot brings back.
    pub fn dropped_by_rules(&self, tenant: &Tenant, signal: Signal) -> Vec<Expiry> {
        self.removals.rules.dropped(tenant, signal)
    }

    /// Tells by an object's class before which time the rules have dropped all its rows, but for any of an
    /// idle rule in force. `None` if they have dropped nothing.
    pub fn floors_of_classes(
        &self,
        tenant: &Tenant,
        signal: Signal,
    ) -> Option<impl Fn(Option<ClassId>) -> Nanos + use<>> {
        let dropped = self.removals.rules.floors_of_classes(tenant, signal);
        if dropped.is_empty() {
            return None;
        }
        let floors = self.classes(tenant, signal).into_iter().map(|class| {
            let own = dropped.iter().filter(|it| it.selector == class.selector);
            (class.id, own.map(|it| it.before).fold(Nanos::MIN, Ord::max))
        });
        let floors = floors.collect_vec();
        // An object from before the last change of the rules may have rows of any class.
        let lowest = floors.iter().map(|it| it.1).fold(Nanos::MAX, Ord::min);
        Some(move |class| (floors.iter().find(|it| it.0 == class)).map_or(lowest, |it| it.1))
    }

    /// Each class and UTC day of which there are covered files or derived objects.
    pub fn days_of_classes(
        &self,
        tenant: &Tenant,
        signal: Signal,
    ) -> Vec<(Option<ClassId>, TimeRange)> {
        let sets = self.file_index.of_signal(tenant, signal);
        let days = sets.flat_map(|it| it.classes.keys().copied());
        days.sorted().dedup().collect()
    }

    /// As many objects of one class and day as lie wholly before `time`, and share no row with the rest.
    /// So the derived ones among them have the rows of exactly those data files.
    pub fn wholly_before(
        &self,
        (tenant, signal): (&Tenant, Signal),
        (class, day): (Option<ClassId>, TimeRange),
        mut time: Nanos,
    ) -> Vec<Arc<Entry>> {
        if time <= day.min {
            return Vec::new();
        }
        let of_class = self
            .of_day(tenant, signal, day)
            .filter(|it| it.class == class);
        let mut entries = of_class.collect_vec();
        entries.sort_by_key(|it| it.times.hull().max);
        while let Some(across) = entries.pop_if(|it| it.times.hull().max >= time) {
            time = time.min(across.times.hull().min);
        }
        entries
    }
}
