use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_model::{RetentionRule, SECOND, Selector, ServiceRange};

use super::*;
use crate::{
    leader::removals::expired_by_rules,
    rebuild::tests::entry,
    state::{Head, Level, Record},
};

const GRACE: u64 = 4;
const SERVICES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// A rule for each of some services, so that a floor over a service is that of one rule.
fn policy(rng: &mut SmallRng) -> RetentionPolicy {
    let rule = |service: &str| {
        let seconds = *[0, 0, 20, 20, 20, 40].choose(rng)?;
        (seconds > 0).then(|| RetentionRule {
            tenant: None,
            signal: None,
            query: service.into(),
            selector: Selector::Service(vec![service.into()]),
            retention: Duration::from_secs(seconds),
        })
    };
    RetentionPolicy {
        default: Duration::from_hours(1),
        rules: SERVICES.into_iter().filter_map(rule).collect(),
    }
}

/// Its entry allows every service. Service `c` has no rows, and `d` has few.
fn file(rng: &mut SmallRng, head: &Head, now: Nanos) -> (Record, Vec<OldestRow>) {
    let row = |_| OldestRow {
        service: (*["a", "a", "a", "b", "b", "b", "e", "e", "d"]
            .choose(rng)
            .unwrap())
        .into(),
        level: None,
        time: now - rng.random_range(0..60) * SECOND,
    };
    let rows = Vec::from_iter((0..2).map(row));
    let classes = (head.rules).classes(head.retention, &Tenant::default(), Signal::Logs);
    let has_all = |class: &&Class| {
        rows.iter()
            .all(|it| class.selector.matches(&it.service, None))
    };
    let mut entry = Entry {
        times: stratum_model::TimeRanges::of_times(rows.iter().map(|it| it.time)),
        services: ServiceRange::new("a", "e"),
        class: classes.iter().find(has_all).and_then(|it| it.id),
        covered: true,
        merges: 1,
        ..Entry::clone(&entry("1:a"))
    };
    entry.object.unique = head.version.0;
    let record = Record {
        id: head.version.0,
        added: head.version,
        removed: None,
        entry: entry.into(),
    };
    (record, rows)
}

/// Rules change, files arrive below the floors, reads lag and leaders forget, for 150 s. Then all is calm.
#[test]
fn a_floor_covers_every_removed_row_and_no_rule_without_one() {
    let (tenant, mut removed_in_all) = (&Tenant::default(), 0);
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (mut state, mut head, mut census) = <(State, Head, Census)>::default();
        let (mut live, mut removed) = (Vec::new(), Vec::new());
        head.retention = Duration::from_hours(1);
        for second in 1..250 {
            let (now, is_calm) = ((1000 + second) as Nanos * SECOND, second > 150);
            head.version = Version(second);
            if !is_calm && rng.random_ratio(1, 20) {
                assert!(head.rules.change(policy(rng), head.version));
            }
            if !is_calm && rng.random_ratio(1, 6) {
                let (record, rows) = file(rng, &head, now);
                state.apply(record.clone());
                live.push((record, rows));
            }
            head.rules.raise_floors(
                (now, Duration::from_secs(second)),
                (Duration::from_secs(GRACE), Level::NEWEST),
                |_| Some(Nanos::MAX),
                |policy, rule| census.oldest_row(policy, rule),
            );
            let read_floors = [2, 1].map(|age| Version(second.saturating_sub(age)));
            head.rules.forget_covered(read_floors, 0);
            let gone = expired_by_rules(&state.draft(&head), &head.rules, &census);
            for (mut record, rows) in live.extract_if(.., |it| gone.contains(&it.0.entry)) {
                record.removed = Some(head.version);
                state.apply(record);
                removed.extend(rows);
            }

            let floors = head.rules.dropped(tenant, Signal::Logs);
            let covers =
                |floor: &Expiry, row: &OldestRow| floor.covers(&row.service, None, row.time);
            for row in &removed {
                assert!(
                    floors.iter().any(|it| covers(it, row)),
                    "seed {seed}: {row:?} can return"
                );
            }
            for (floor, service) in iproduct!(&floors, SERVICES) {
                let mut rows = live.iter().flat_map(|it| &it.1).chain(&removed);
                assert!(
                    !floor.selector.matches(service, None)
                        || rows.any(|it| it.service == service && covers(floor, it)),
                    "seed {seed}: {service} is turned away for nothing"
                );
            }

            if !is_calm && rng.random_ratio(1, 30) {
                census = Census::default();
            }
            if !census.is_for(&head.rules) {
                census.begin_again(&head.rules, 0);
            }
            let mut searches = census.searches(&head.rules, (tenant, Signal::Logs));
            for (Record { entry, .. }, rows) in &live {
                if is_wanted(&searches, entry, now) && (is_calm || rng.random_ratio(1, 3)) {
                    census.add_file(&mut searches, entry.clone(), Some(rows.clone()));
                }
            }
        }
        let policy = head.rules.policy(head.retention);
        let floors = head.rules.dropped(tenant, Signal::Logs);
        let classes = head.rules.classes(head.retention, tenant, Signal::Logs);
        for (record, row) in live.iter().flat_map(|it| iproduct!([&it.0], &it.1)) {
            if policy.rule_of(tenant, Signal::Logs, &row.service, None) < policy.rules.len() {
                let is_dropped = floors
                    .iter()
                    .any(|it| it.covers(&row.service, None, row.time));
                let waits_for_a_compactor = classes.iter().all(|it| it.id != record.entry.class);
                assert!(
                    is_dropped && waits_for_a_compactor,
                    "seed {seed}: {row:?} stays"
                );
            }
        }
        removed_in_all += removed.len();
    }
    assert!(removed_in_all > 1000, "{removed_in_all}");
}

#[test]
fn a_file_that_cannot_be_read_counts_for_each_rule_that_its_entry_allows() {
    let (mut rules, mut census) = <(RuleHistory, Census)>::default();
    let rule = |service: &str| RetentionRule {
        tenant: None,
        signal: None,
        query: service.into(),
        selector: Selector::Service(vec![service.into()]),
        retention: Duration::from_secs(1),
    };
    let policy = RetentionPolicy {
        default: Duration::from_hours(1),
        rules: ["b", "x"].map(rule).into(),
    };
    assert!(rules.change(policy, Version(1)));
    let file = Arc::new(Entry {
        services: ServiceRange::new("a", "c"),
        ..Entry::clone(&entry("1:a"))
    });
    let stream = (&Tenant::default(), Signal::Logs);
    let mut searches = census.searches(&rules, stream);
    census.add_file(&mut searches, file.clone(), None);
    let oldest = census
        .searches(&rules, stream)
        .into_iter()
        .map(|it| it.before);
    assert_eq!(oldest.collect_vec(), [file.times.hull().min, Nanos::MAX]);
}
