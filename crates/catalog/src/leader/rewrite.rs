//! What it takes to remove rows from one data file. Purges, retention rules and recoveries share it.
//!
//! Indexes, rollups and summaries merge up to a day, and nothing can be subtracted from them. So in the
//! version in which the file is replaced, those that have the removed rows begin to be derived again
//! (`rederive`). That takes a while. Until then they stay in use, and for a purge their entries say in
//! which region they are *stale*. The timelines that may have those rows are dropped in that same version.
//!
//! Invariant: outside its stale region, and above the floors of retention rules, a rollup or summary
//! counts exactly the rows of live files. No timeline has a row that was removed.

use std::{collections::BTreeMap, sync::Arc};

use itertools::Itertools;
use stratum_model::{
    DAY, Entry, Kind, Nanos, ObjectName, Part, PurgeMark, Rederiving, Region, TimeRange,
};

use super::rederive::{self, Marks};
use crate::{protocol::Rewrite, state::Snapshot};

/// A state that is being changed.
pub trait Draft {
    fn snapshot(&self) -> Snapshot;

    /// What it removes is live.
    fn apply(&mut self, marks: Marks);
}

/// Returns false, and does nothing, if the input is gone.
pub fn apply(draft: &mut impl Draft, rewrite: &Rewrite) -> bool {
    for kind in [
        Kind::Index,
        Kind::Rollup,
        Kind::Summary,
        Kind::Timeline,
        Kind::Data,
    ] {
        let snapshot = draft.snapshot();
        let Some(input) = live(&snapshot, &rewrite.input) else {
            return false;
        };
        draft.apply(match kind {
            Kind::Data => replace(input, rewrite),
            Kind::Timeline if !input.summarized => Marks::default(),
            Kind::Timeline => drop_timelines(&snapshot, &input, rewrite.removed.times.ranges()),
            _ => derive_again(&snapshot, &input, kind, rewrite),
        });
    }
    true
}

/// The file as it is described now.
fn live(snapshot: &Snapshot, file: &Entry) -> Option<Arc<Entry>> {
    let start = TimeRange::at(file.times.hull().min);
    let mut files = snapshot.entries(&file.object.tenant, file.signal, Kind::Data, start);
    files.find(|it| it.object == file.object && it.covered == file.covered)
}

fn replace(input: Arc<Entry>, rewrite: &Rewrite) -> Marks {
    let in_its_place = |output: &Arc<Entry>| Entry {
        // A tail would take a file without merges for a new one.
        merges: input.merges.max(1),
        oldest_input: input.oldest_version(),
        covered: input.covered,
        summarized: input.summarized,
        class: input.class,
        rederiving: input.rederiving,
        ..Entry::clone(output)
    };
    Marks {
        add: rewrite
            .output
            .iter()
            .map(in_its_place)
            .map(Arc::new)
            .collect(),
        remove: vec![input],
    }
}

/// Those of these `times`, and of the tenant and signal of an entry.
fn drop_timelines(snapshot: &Snapshot, of: &Entry, times: &[TimeRange]) -> Marks {
    let within = |&times| snapshot.entries(&of.object.tenant, of.signal, Kind::Timeline, times);
    let timelines = times.iter().flat_map(within);
    Marks::dropping(timelines.unique_by(|it| it.object.clone()).collect())
}

fn derive_again(snapshot: &Snapshot, input: &Entry, kind: Kind, rewrite: &Rewrite) -> Marks {
    if !input.covered || kind == Kind::Summary && !input.summarized {
        return Marks::default();
    }
    let (removed, day) = (
        &rewrite.removed,
        TimeRange::window(input.times.hull().min, DAY),
    );
    let has_rows = |it: &Arc<Entry>| {
        it.class == input.class
            && removed
                .times
                .ranges()
                .iter()
                .any(|&at| it.times.overlaps(at))
    };
    let of_day = snapshot.entries(&input.object.tenant, input.signal, kind, day);
    let objects = Vec::from_iter(of_day.filter(has_rows));

    // To start again would throw away all that has been derived from the other files.
    let is_under_way = objects
        .iter()
        .all(|it| it.rederiving == Some(Rederiving::Outgoing))
        && match kind {
            Kind::Index => input.wanted().index == Some(Part::WHOLE),
            _ => input.wanted().includes(kind),
        };
    let marks = match is_under_way {
        true => Marks::default(),
        false => rederive::start(snapshot, &objects),
    };
    match rewrite.is_purge {
        true => with_stale(marks, objects, removed),
        false => marks,
    }
}

/// For a `purge` whose rows no file has any more. Merges and expiry take the rows that were `dropped_before`, and
/// leave derived objects as they are. So those may have rows that the purge would have found, or did find.
pub fn derive_expired_again(draft: &mut impl Draft, purge: &Entry, dropped_before: Nanos) {
    let dropped = TimeRange::until(dropped_before.saturating_sub(1));
    draft.apply(drop_timelines(&draft.snapshot(), purge, &[dropped]));
    let region = Region::of_all_services([dropped].into_iter());
    let has_found_rows = |object: &Arc<Entry>| {
        (purge.times.ranges().iter()).any(|it| object.times.overlaps(it.intersection(dropped)))
    };
    for kind in [Kind::Index, Kind::Rollup, Kind::Summary] {
        let days = (draft.snapshot())
            .entries(&purge.object.tenant, purge.signal, kind, dropped)
            .into_grouping_map_by(|it| (it.class, it.times.hull().min / DAY))
            .collect::<Vec<_>>();
        for objects in BTreeMap::from_iter(days).into_values() {
            // If each purge began that work again, a stream of them would keep all from being erased.
            let is_under_way = (objects.iter())
                .all(|it| it.rederiving == Some(Rederiving::Outgoing) && !has_found_rows(it));
            if !is_under_way {
                let marks = rederive::start(&draft.snapshot(), &objects);
                draft.apply(with_stale(marks, objects, &region));
            }
        }
    }
}

/// Adds to some marks that the `objects` still have rows that were `removed`.
fn with_stale(
    Marks { mut remove, add }: Marks,
    objects: Vec<Arc<Entry>>,
    removed: &Region,
) -> Marks {
    let mut add: BTreeMap<ObjectName, _> =
        add.into_iter().map(|it| (it.object.clone(), it)).collect();
    for object in objects {
        let stale = object
            .stale_region()
            .map_or(removed.clone(), |it| it.union(removed));
        let marked = Entry {
            rederiving: Some(Rederiving::Outgoing),
            purge: Some(PurgeMark::Stale(stale).into()),
            ..Entry::clone(&object)
        };
        if marked != *object && add.insert(object.object.clone(), marked.into()).is_none() {
            remove.push(object);
        }
    }
    Marks {
        remove,
        add: add.into_values().collect(),
    }
}
