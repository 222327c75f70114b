//! Searches by time, part and day answer to a full scan.

use std::sync::Arc;

use proptest::prelude::*;
use stratum_model::{
    DAY, Entry, Kind, Nanos, ObjectName, Part, SECOND, ServiceRange, Signal, Tenant, TimeRange,
    TimeRanges, Version,
};

use super::{Position, Snapshot, file_index::FileIndex};

/// Long ones are cut in an entry.
const SERVICE: &str = "(a{44})?[ab\u{e9}\u{1f600}]{0,6}";

fn any_range() -> impl Strategy<Value = TimeRange> {
    let start = prop_oneof![8 => 0..10 * DAY, 8 => 0..100 * SECOND, 1 => any::<Nanos>(), 1 => Just(Nanos::MIN)];
    (start, any::<u64>(), 0..64_u32).prop_map(|(min, width, shift): (Nanos, u64, u32)| TimeRange {
        min,
        max: min.saturating_add_unsigned(width >> shift),
    })
}

fn entry(unique: u64, times: Vec<TimeRange>) -> Arc<Entry> {
    Arc::new(Entry {
        object: ObjectName {
            tenant: Tenant::default(),
            kind: Kind::Data,
            began: Version(0),
            unique,
        },
        signal: Signal::Logs,
        bytes: 1,
        rows: 1,
        times: TimeRanges::covering(times),
        services: Default::default(),
        part: Part::WHOLE,
        merges: 0,
        covered: false,
        summarized: false,
        class: None,
        purge: None,
        rederiving: None,
        setback: None,
        group_bytes: 0,
        nested_keys: Default::default(),
        late: None,
        oldest_input: Default::default(),
        token_version: stratum_model::token::VERSION,
        key_layout: None,
        footer: Default::default(),
    })
}

fn any_part() -> impl Strategy<Value = Part> {
    let part = |(min, width, shift): (u32, u32, u32)| Part {
        min,
        max: min.saturating_add(width >> shift),
    };
    prop_oneof![1 => Just(Part::WHOLE), 9 => (any::<u32>(), any::<u32>(), 0..32_u32).prop_map(part)]
}

fn uniques(entries: impl IntoIterator<Item = Arc<Entry>>) -> Vec<u64> {
    let mut uniques: Vec<_> = entries
        .into_iter()
        .map(|entry| entry.object.unique)
        .collect();
    uniques.sort_unstable();
    uniques
}

proptest! {
    #[test]
    fn finds_parts_days_and_uncovered_files(
        objects in prop::collection::vec((any_range(), any_part(), 0..3_usize, any::<[bool; 2]>()), 1..300),
        mut positions in prop::collection::vec(any::<u32>(), 0..5),
    ) {
        let (tenant, signal, position) = (&Tenant::default(), Signal::Logs, |id| Position { version: Version(1), id });
        let mut all = Snapshot { number: Default::default(), version: Version(1), expired_before: 0, dropped_before: 0, file_index: FileIndex::default(), history: None, is_stale: false, removals: Default::default() };
        let (mut kept, mut removed) = (Vec::new(), Vec::new());
        for (id, (times, part, kind, [covered, is_kept])) in (0..).zip(objects) {
            let mut made = Entry { part, covered, ..Entry::clone(&entry(id, vec![times])) };
            made.object.kind = Kind::ALL[kind];
            let made = Arc::new(made);
            all.file_index.insert(position(id), &made);
            if is_kept { &mut kept } else { &mut removed }.push(made);
        }
        let mut left = all.clone();
        removed.iter().for_each(|entry| left.file_index.remove(position(entry.object.unique), entry));
        let kept_if = |test: &dyn Fn(&Entry) -> bool| uniques(kept.iter().filter(|entry| test(entry)).cloned());

        positions.extend(kept.iter().take(6).flat_map(|entry| [entry.part.min, entry.part.max]));
        positions.sort_unstable();
        let has_position = |it: &Entry| it.object.kind == Kind::Index && positions.iter().any(|at| it.part.contains(*at));
        prop_assert_eq!(uniques(left.parts_at(tenant, signal, Kind::Index, &positions)), kept_if(&has_position));

        let uncovered = || left.uncovered(tenant, signal, TimeRange::ALL);
        prop_assert_eq!(uniques(uncovered()), kept_if(&|entry| entry.object.kind == Kind::Data && !entry.covered));
        let days = left.days(tenant, signal);
        let by_day = days.keys().flat_map(|day| left.of_day(tenant, signal, *day));
        prop_assert_eq!(uniques(by_day.chain(uncovered())), kept_if(&|_| true));
        for (day, fingerprint) in all.days(tenant, signal) {
            let is_same = uniques(all.of_day(tenant, signal, day)) == uniques(left.of_day(tenant, signal, day));
            prop_assert_eq!(days.get(&day) == Some(&fingerprint), is_same);
        }
    }

    #[test]
    fn partitions_have_each_file_once_and_follow_every_change(
        files in prop::collection::vec((any_range(), [SERVICE, SERVICE], 0..3_u8, any::<bool>()), 1..200),
        queries in prop::collection::vec(any_range(), 5),
    ) {
        let (tenant, signal, position) = (&Tenant::default(), Signal::Logs, |id| Position { version: Version(1), id });
        let (mut snapshot, mut made) = (Snapshot::empty(), Vec::new());
        for (id, (times, mut names, stage, is_kept)) in (0..).zip(files) {
            names.sort();
            let services = ServiceRange::new(&names[0], &names[1]);
            let file = Entry { services, covered: stage > 0, summarized: stage > 1, ..Entry::clone(&entry(id, vec![times])) };
            made.push((Arc::new(file), names, is_kept));
        }
        let check = |snapshot: &Snapshot, live: &[(Arc<Entry>, [String; 2], bool)]| {
            for times in queries.iter().copied().chain([TimeRange::ALL]) {
                let live = || live.iter().filter(|it| it.0.times.overlaps(times));
                let partitions = || snapshot.partitions(tenant, signal, times);
                let listed = partitions().flat_map(|it| it.files_in(times)).cloned();
                assert_eq!(uniques(listed), uniques(live().map(|it| it.0.clone())));
                assert_eq!(snapshot.rows_in(tenant, signal, times), live().count() as u64);
                let unsummarized = live().map(|it| it.0.clone()).filter(|it| !it.summarized);
                assert_eq!(uniques(snapshot.unsummarized(tenant, signal, times)), uniques(unsummarized));
                for service in live().take(4).flat_map(|it| &it.1) {
                    let found = uniques(partitions().flat_map(|it| it.files_of(service)).cloned());
                    let mut holders = live().filter(|it| (&it.1[0]..=&it.1[1]).contains(&service));
                    assert!(holders.all(|it| found.contains(&it.0.object.unique)));
                }
            }
        };
        for live in [&made[..made.len() / 2], &made] {
            let known = snapshot.totals(tenant).files as usize;
            live[known..].iter().for_each(|it| snapshot.file_index.insert(position(it.0.object.unique), &it.0));
            check(&snapshot, live);
        }
        let (mut later, mut kept) = (snapshot.clone(), made.clone());
        kept.extract_if(.., |it| !it.2).for_each(|it| later.file_index.remove(position(it.0.object.unique), &it.0));
        check(&later, &kept);
        check(&snapshot, &made);
    }

    #[test]
    fn finds_exactly_the_entries_that_overlap(
        files in prop::collection::vec((prop::collection::vec(any_range(), 1..3), any::<bool>()), 1..600),
        queries in prop::collection::vec(any_range(), 20),
    ) {
        let position = |id| Position { version: Version(1), id };
        let entries: Vec<_> = (0..).zip(&files).map(|(id, (times, _))| entry(id, times.clone())).collect();
        let mut file_index = FileIndex::default();
        entries.iter().for_each(|entry| file_index.insert(position(entry.object.unique), entry));
        let (kept, removed): (Vec<_>, Vec<_>) = entries.iter().partition(|entry| files[entry.object.unique as usize].1);
        removed.iter().for_each(|entry| file_index.remove(position(entry.object.unique), entry));

        prop_assert_eq!(file_index.totals.files, kept.len() as u64);
        prop_assert!(entries.iter().all(|entry| file_index.find(entry).is_some() == kept.contains(&entry)));
        let edges = kept.iter().take(10).flat_map(|entry| [entry.times.hull().min, entry.times.hull().max]);
        for query in edges.map(TimeRange::at).chain(queries).chain([TimeRange::ALL, TimeRange::EMPTY]) {
            let mut found: Vec<_> = file_index.all().flat_map(|entry_set| entry_set.overlapping(query)).map(|it| it.0.id).collect();
            found.sort_unstable();
            let expected = kept.iter().filter(|entry| entry.times.overlaps(query)).map(|entry| entry.object.unique);
            prop_assert_eq!(found, expected.collect::<Vec<_>>());
        }
    }
}
