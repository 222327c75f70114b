//! What each tick does for retention rules and purges. Pure functions of a snapshot.

use std::{collections::BTreeSet, sync::Arc};

use itertools::{Itertools, iproduct};
use stratum_model::{Entry, Kind, ObjectName, PurgeState, Rederiving, Signal, Tenant, Version};

use super::{census::Census, rederive::Marks};
use crate::state::{RuleHistory, Snapshot};

/// The objects that have only rows below the floors of the `rules` in force.
pub fn expired_by_rules(
    snapshot: &Snapshot,
    rules: &RuleHistory,
    census: &Census,
) -> Vec<Arc<Entry>> {
    let mut gone = Vec::new();
    for (tenant, signal) in iproduct!(snapshot.tenants(), Signal::ALL) {
        let Some(floor_of) = snapshot.floors_of_classes(tenant, signal) else {
            continue;
        };
        let is_unread = census.unread_below_floors(rules, (tenant, signal));
        for day in snapshot.days_of_classes(tenant, signal) {
            let objects = snapshot.wholly_before((tenant, signal), day, floor_of(day.0));
            if !(objects.iter()).any(|it| it.object.kind == Kind::Data && is_unread(it)) {
                gone.extend(objects);
            }
        }
    }
    gone
}

/// Takes each purge a step further, if it can be in this `version`. Those that are `erased` have left
/// nothing in the bucket or in a cache.
pub fn advance_purges(
    snapshot: &Snapshot,
    version: Version,
    erased: &BTreeSet<ObjectName>,
) -> Marks {
    let mut marks = Marks::default();
    for tenant in snapshot.tenants() {
        // None overtakes an earlier one. Whoever repeats a purge finds no rows, and yet waits for them.
        for purge in snapshot.purges(tenant).sorted_by_key(|it| &it.object) {
            let next = match purge.purge_state() {
                Some(PurgeState::Running) => break,
                Some(PurgeState::Removed) if is_still_derived(snapshot, tenant, purge) => break,
                Some(PurgeState::Removed) => PurgeState::Unlisted(version),
                Some(PurgeState::Unlisted(at)) if erased.contains(&purge.object) => {
                    PurgeState::Erased(at)
                }
                _ => continue,
            };
            marks.remove.push(purge.clone());
            marks.add.push(purge.with_purge_state(next).into());
        }
    }
    marks
}

/// Whether a live derived object may have rows of the `purge`. Whatever took them out of their file, be it a
/// retention rule, has begun to replace those objects.
fn is_still_derived(snapshot: &Snapshot, tenant: &Tenant, purge: &Entry) -> bool {
    let kinds = [Kind::Index, Kind::Rollup, Kind::Summary];
    let times = (purge.times.ranges().iter().copied()).chain([snapshot.dropped_times()]);
    iproduct!(kinds, times).any(|(kind, times)| {
        let mut objects = snapshot.entries(tenant, purge.signal, kind, times);
        objects.any(|it| it.rederiving == Some(Rederiving::Outgoing))
    })
}
