//! Counts of the logs that lie exactly on round times, which summaries narrow down.

use itertools::Itertools;
use rand::{Rng, seq::IndexedRandom};
use stratum_model::{HOUR, Kind, MINUTE, Nanos, SECOND, Signal, Tenant, TimeRange};
use stratum_plan::{Fixed, Measure, Output, Predicate, ScanRequest, SortKey};

use super::{
    fixture::{Fixture, lines},
    records::{Record, SERVICES, record},
};

const STEPS: [Nanos; 7] = [
    SECOND,
    15 * SECOND,
    30 * SECOND,
    MINUTE,
    2 * MINUTE,
    10 * MINUTE,
    HOUR,
];

/// Of two hours. Only `round` of them may have a whole second for a time.
async fn add_file(fixture: &mut Fixture, round: usize, is_merged: bool) {
    let (min, max) = (fixture.start, fixture.start + 2 * HOUR - 1);
    let log = |number| {
        let mut made = record(
            &mut fixture.random,
            Signal::Logs,
            TimeRange { min, max },
            100,
        );
        if let Record::Log(_, log) = &mut made {
            log.time = match number < round {
                true => {
                    TimeRange::window(log.time, *STEPS.choose(&mut fixture.random).unwrap()).min
                }
                false => log.time | 1,
            };
        }
        made
    };
    let records = Vec::from_iter((0..3_000).map(log));
    let flushed = fixture.commit(Signal::Logs, records).await;
    if is_merged {
        fixture.merge(vec![flushed.into()], false).await;
    }
}

fn on_edges(first: Nanos, step: Nanos, count: i64, test: Predicate) -> ScanRequest {
    let edges = (0..=count).map(|it| first + it * step).map_into();
    let output = Output::Groups {
        keys: [Fixed::Time, Fixed::Service, Fixed::Host]
            .map(Into::into)
            .into(),
        measures: vec![Measure::CountRows],
    };
    let (min, max) = (first, first + count * step);
    let predicate = Predicate::all([Predicate::In(Fixed::Time.into(), edges.collect()), test]);
    ScanRequest::new(Signal::Logs, TimeRange { min, max }, predicate, output)
        .ordered_by((0..3).map(SortKey::ascending))
}

#[tokio::test(flavor = "multi_thread")]
async fn they_equal_a_plain_scan_whatever_the_summaries_count_by() {
    let mut with_rows = 0;
    for (seed, rate) in [(0, 1e6), (1, 1e6), (2, 300.0), (3, 1.0)] {
        let mut fixture = Fixture::new(seed).await;
        (fixture.summarizes, fixture.rows_per_second) = (true, Some(rate));
        for (round, is_merged) in [(0, true), (40, true), (15, true), (10, false)] {
            add_file(&mut fixture, round, is_merged).await;
        }
        let summaries = fixture.entries(Signal::Logs, Kind::Summary).await;
        let days = summaries
            .into_iter()
            .into_group_map_by(|it| it.times.hull().min / (24 * HOUR));
        for day in days.into_values().filter(|_| seed % 2 == 0) {
            fixture.merge(day, true).await;
        }
        let plain = fixture.plain();
        for _ in 0..50 {
            let random = &mut fixture.random;
            let (step, unit) = (
                *STEPS.choose(random).unwrap(),
                *STEPS.choose(random).unwrap(),
            );
            let first = TimeRange::window(fixture.start + random.random_range(0..HOUR), unit).min;
            let service = Predicate::equals(Fixed::Service, *SERVICES.choose(random).unwrap());
            let tests = [
                Predicate::TRUE,
                Predicate::NotTrue(service.clone().into()),
                service,
            ];
            let test = tests.choose(random).unwrap().clone();
            let request = on_edges(first, step, random.random_range(1..300), test);
            let sql = request.to_string();
            let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
            let answer = (fixture.engine)
                .scan(&Tenant::default(), request, Default::default())
                .await;
            assert_eq!(
                lines(&answer.unwrap().value.batches),
                expected,
                "seed {seed}: {sql}"
            );
            with_rows += usize::from(!expected.is_empty());
        }
    }
    assert!(with_rows > 100, "{with_rows}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_file_is_read_if_no_time_is_round() {
    let mut fixture = Fixture::new(0).await;
    (fixture.summarizes, fixture.rows_per_second) = (true, Some(1e6));
    add_file(&mut fixture, 0, true).await;
    for step in STEPS {
        let mut request = on_edges(fixture.start, step, HOUR / step, Predicate::TRUE);
        // The last instant is no whole period.
        request.times.max -= 1;
        let answer = (fixture.engine)
            .scan(&Tenant::default(), request, Default::default())
            .await;
        assert_eq!(answer.unwrap().stats.files_read, 0, "{step}");
    }
}
