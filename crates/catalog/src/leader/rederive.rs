//! Marks what it takes to replace one derived object. Compactors then do the work.
//!
//! Derived objects name no files, so the rows behind one are found by its times:
//!
//! - **An index** may hold a posting twice. So only the object itself is *outgoing*, and the files
//!   that overlap it become *sources* of its part of the keys.
//! - **Rollups and summaries** must count each row once. So the times are widened until no file or
//!   object of that kind reaches out of them. Those objects then count exactly those files' rows,
//!   and all become outgoing, and all the files sources.
//! - **A timeline** is only dropped. Queries see that its rows are missing, and read them from data files.
//!
//! The leader does this, since a node could not: on a busy day some merge would always finish
//! between its look at the files and its swap.

use std::{collections::HashSet, sync::Arc};

use itertools::Itertools;
use stratum_model::{DAY, Entry, Kind, Part, Rederiving, TimeRange};

use crate::state::Snapshot;

/// A swap, nearly all of which describes objects anew.
#[derive(Default)]
pub struct Marks {
    pub remove: Vec<Arc<Entry>>,
    pub add: Vec<Arc<Entry>>,
}

impl Marks {
    pub fn dropping(remove: Vec<Arc<Entry>>) -> Self {
        let add = Vec::new();
        Self { remove, add }
    }

    fn set(&mut self, entry: &Arc<Entry>, rederiving: Rederiving) {
        if entry.rederiving != Some(rederiving) {
            self.remove.push(entry.clone());
            self.add.push(Arc::new(Entry {
                rederiving: Some(rederiving),
                ..Entry::clone(entry)
            }));
        }
    }
}

/// The `objects` are live, and of one kind, class and day.
pub fn start(snapshot: &Snapshot, objects: &[Arc<Entry>]) -> Marks {
    let Some(object) = objects.first() else {
        return Marks::default();
    };
    if object.object.kind == Kind::Timeline {
        return Marks::dropping(objects.to_vec());
    }
    let names: HashSet<_> = objects.iter().map(|it| &it.object).collect();
    let part = objects
        .iter()
        .map(|it| it.part)
        .all_equal_value()
        .unwrap_or(Part::WHOLE);
    let (kind, day) = (
        object.object.kind,
        TimeRange::window(object.times.hull().min, DAY),
    );
    let is_concerned = |entry: &Arc<Entry>| match entry.object.kind {
        Kind::Data => kind != Kind::Summary || entry.summarized,
        other => other == kind && (kind != Kind::Index || names.contains(&entry.object)),
    };
    let of_day = snapshot.of_day(&object.object.tenant, object.signal, day);
    // An earlier attempt's sources may have merged with other files since, so its work is dropped.
    let (incoming, entries): (Vec<_>, Vec<_>) = of_day
        .filter(|entry| entry.class == object.class && is_concerned(entry))
        .partition(|entry| entry.rederiving == Some(Rederiving::Incoming));
    let times = objects.iter().flat_map(|it| it.times.ranges()).copied();
    let times = match kind {
        Kind::Index => times.sorted().dedup().collect(),
        _ => vec![closure(
            times.fold(TimeRange::EMPTY, TimeRange::hull),
            &entries,
        )],
    };

    let mut marks = Marks {
        remove: incoming,
        ..Marks::default()
    };
    for entry in &entries {
        if !times.iter().any(|&times| entry.times.overlaps(times)) {
            continue;
        }
        let mut wanted = entry.wanted();
        match kind {
            Kind::Index if wanted.index.is_some_and(|other| other != part) => {
                wanted.index = Some(Part::WHOLE)
            }
            Kind::Index => wanted.index = Some(part),
            Kind::Rollup => wanted.rollup = true,
            Kind::Summary => wanted.summary = true,
            Kind::Data | Kind::Timeline | Kind::Tombstones => {}
        }
        match entry.object.kind {
            Kind::Data => marks.set(entry, Rederiving::Source(wanted)),
            _ => marks.set(entry, Rederiving::Outgoing),
        }
    }
    marks
}

/// The least range that holds `times` and the outgoing objects, and that no entry reaches out of.
fn closure(times: TimeRange, entries: &[Arc<Entry>]) -> TimeRange {
    let outgoing = entries
        .iter()
        .filter(|entry| entry.rederiving == Some(Rederiving::Outgoing));
    let times = outgoing.fold(times, |times, entry| times.hull(entry.times.hull()));
    let mut hulls: Vec<_> = entries.iter().map(|entry| entry.times.hull()).collect();
    hulls.sort_unstable();
    hulls.dedup_by(|next, last| {
        let overlaps = next.overlaps(*last);
        if overlaps {
            *last = last.hull(*next);
        }
        overlaps
    });
    let met = hulls.into_iter().filter(|hull| hull.overlaps(times));
    met.fold(times, TimeRange::hull)
}
