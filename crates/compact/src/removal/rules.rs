//! Applies retention rules to the files that were merged before those rules were set.
//!
//! Any later file has rows of only one class, and the leader drops it whole. An earlier one may mix
//! classes. It is left as it is until one of those has passed its floor, and is then written again
//! without that. So a change of the rules costs nothing until its grace is over.

use std::collections::HashMap;

use futures::FutureExt;
use itertools::iproduct;
use stratum_catalog::Snapshot;
use stratum_format::{Removal, Row, Segment};
use stratum_model::{ClassId, Entry, Expiry, Kind, Signal, Tenant};
use tokio::time::Instant;

use super::{Clean, PAUSE, Remover, Unwanted};

/// Planning takes at most one part in so many of a core. It walks every file that mixes classes.
const PLANNING_DIVISOR: u32 = 100;

impl Remover {
    pub(super) async fn keep_applying_rules(&self) {
        let (mut clean, mut pause) = (HashMap::<(Tenant, Signal, ClassId), Clean>::new(), PAUSE);
        loop {
            let has_floors = |snapshot: &Snapshot| {
                let mut streams = iproduct!(snapshot.tenants(), Signal::ALL);
                streams
                    .any(|(tenant, signal)| !snapshot.dropped_by_rules(tenant, signal).is_empty())
            };
            let snapshot = self
                .next(pause, |it| has_floors(it).then(|| it.clone()))
                .await;
            let began = Instant::now();
            let plans = tokio::task::spawn_blocking(move || plan(&snapshot)).await;
            let (mut earlier, last_pause) = (std::mem::take(&mut clean), pause);
            pause = PAUSE
                .max(began.elapsed() * PLANNING_DIVISOR)
                .min(4 * super::PAUSE_MAX);
            for (expiry, files) in plans.unwrap_or_default() {
                let key = (
                    files[0].object.tenant.clone(),
                    files[0].signal,
                    expiry.selector.id(),
                );
                let known = earlier.remove(&key).unwrap_or_default();
                let (done, files): (Vec<_>, _) = files
                    .into_iter()
                    .partition(|it| known.contains(&it.object.unique));
                let clean = clean.entry(key).or_default();
                clean.extend(done.iter().map(|it| it.object.unique));
                let clear = |file| self.clear(file, Expired(expiry.clone())).boxed();
                let jobs = files.into_iter().map(clear).collect();
                pause = pause.max(self.round(jobs, clean, last_pause).await);
            }
        }
    }
}

/// Each floor, with the files of mixed classes that lie wholly below it. They wait for all that shares
/// their derived objects, which would otherwise be made again for each hour of a day.
fn plan(snapshot: &Snapshot) -> Vec<(Expiry, Vec<std::sync::Arc<Entry>>)> {
    let mut plans = Vec::new();
    for (tenant, signal) in iproduct!(snapshot.tenants(), Signal::ALL) {
        let classes = snapshot.classes(tenant, signal);
        let mut days = snapshot.days_of_classes(tenant, signal);
        days.retain(|(id, _)| id.is_none() || classes.iter().all(|it| it.id != *id));
        let mut floors = snapshot.dropped_by_rules(tenant, signal);
        floors.sort_by_cached_key(|it| (it.selector.id(), -it.before));
        floors.dedup_by(|a, b| a.selector == b.selector);
        for floor in floors {
            let below = |day: &_| snapshot.wholly_before((tenant, signal), *day, floor.before);
            let files = days.iter().flat_map(below);
            let files = Vec::from_iter(files.filter(|it| it.object.kind == Kind::Data));
            plans.extend((!files.is_empty()).then_some((floor, files)));
        }
    }
    plans
}

/// It is only applied to files that lie wholly before its time.
struct Expired(Expiry);

impl Expired {
    /// For each severity that the segment has.
    fn verdicts(&self, segment: &Segment) -> impl Iterator<Item = bool> {
        (segment.severities.iter()).map(|it| self.0.selector.matches(segment.service, it.name()))
    }
}

impl Removal for Expired {
    fn may_touch(&self, segment: &Segment) -> bool {
        self.verdicts(segment).any(|it| it)
    }

    fn removes(&self, row: Row) -> bool {
        self.0
            .covers(row.service(), row.severity().name(), row.time())
    }
}

impl Unwanted for Expired {
    const IS_PURGE: bool = false;

    fn takes_whole(&self, segment: &Segment) -> bool {
        self.verdicts(segment).all(|it| it)
    }
}
