//! Searches by time answer to a full scan.

use std::sync::Arc;

use proptest::prelude::*;
use stratum_model::{
    DAY, Entry, Kind, Nanos, ObjectName, Part, SECOND, Signal, Tenant, TimeRange, TimeRanges, Version,
};

use super::{Position, shelves::Shelves};

fn any_range() -> impl Strategy<Value = TimeRange> {
    let start = prop_oneof![8 => 0..10 * DAY, 8 => 0..100 * SECOND, 1 => any::<Nanos>(), 1 => Just(Nanos::MIN)];
    (start, any::<u64>(), 0..64_u32).prop_map(|(min, width, shift): (Nanos, u64, u32)| TimeRange {
        min,
        max: min.saturating_add_unsigned(width >> shift),
    })
}

fn entry(unique: u64, times: Vec<TimeRange>) -> Arc<Entry> {
    Arc::new(Entry {
        object: ObjectName { tenant: Tenant::default(), kind: Kind::Data, began: Version(0), unique },
        signal: Signal::Logs,
        bytes: 1,
        rows: 1,
        times: TimeRanges::covering(times),
        services: Default::default(),
        part: Part::WHOLE,
        merges: 0,
        covered: false,
        directory: Default::default(),
    })
}

proptest! {
    #[test]
    fn finds_exactly_the_entries_that_overlap(
        files in prop::collection::vec((prop::collection::vec(any_range(), 1..3), any::<bool>()), 1..600),
        queries in prop::collection::vec(any_range(), 20),
    ) {
        let position = |id| Position { version: Version(1), id };
        let entries: Vec<_> = (0..).zip(&files).map(|(id, (times, _))| entry(id, times.clone())).collect();
        let mut shelves = Shelves::default();
        entries.iter().for_each(|entry| shelves.insert(position(entry.object.unique), entry));
        let (kept, removed): (Vec<_>, Vec<_>) = entries.iter().partition(|entry| files[entry.object.unique as usize].1);
        removed.iter().for_each(|entry| shelves.remove(position(entry.object.unique), entry));

        prop_assert_eq!(shelves.totals.files, kept.len() as u64);
        prop_assert!(entries.iter().all(|entry| shelves.find(entry).is_some() == kept.contains(&entry)));
        let edges = kept.iter().take(10).flat_map(|entry| [entry.times.hull().min, entry.times.hull().max]);
        for query in edges.map(TimeRange::at).chain(queries).chain([TimeRange::ALL, TimeRange::EMPTY]) {
            let mut found: Vec<_> = shelves.all().flat_map(|shelf| shelf.overlapping(query)).map(|it| it.0.id).collect();
            found.sort_unstable();
            let expected = kept.iter().filter(|entry| entry.times.overlaps(query)).map(|entry| entry.object.unique);
            prop_assert_eq!(found, expected.collect::<Vec<_>>());
        }
    }
}
