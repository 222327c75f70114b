//! What queries really hold, as the allocator counts it.

use std::{future::poll_fn, sync::Arc, task::Poll, time::Duration};

use futures::{StreamExt, stream};
use stratum_memory::{Governor, Meter};
use stratum_model::{Log, Origin, Signal, Tenant, TimeRange, TraceId, Value};
use stratum_plan::{Extraction, Fixed, Measure, Output, Predicate, Scalar, ScanRequest};
use stratum_scan::{Execution, Scan};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{
    fixture::{Fixture, config, lines},
    records::Record,
};
use crate::{Config, Engine, QueryError};

/// With one log for each body, in files of a thousand.
async fn fixture_of(config: Config, bodies: impl Iterator<Item = String>) -> Fixture {
    let mut fixture = Fixture::new(1).await;
    fixture.engine = Engine::new(fixture.catalog.clone(), fixture.store.clone(), config);
    let log = |(body, time): (String, i64)| {
        let log = Log {
            time,
            body: Value::Text(body.into()),
            ..Log::default()
        };
        Record::Log(Origin::default(), log)
    };
    for records in Vec::from_iter(bodies.zip(fixture.start..).map(log)).chunks(1000) {
        fixture.commit(Signal::Logs, records.to_vec()).await;
    }
    fixture
}

fn groups(keys: &[Fixed], measures: Vec<Measure>) -> ScanRequest {
    let keys = keys.iter().map(|&it| it.into()).collect();
    let output = Output::Groups { keys, measures };
    ScanRequest::new(Signal::Logs, TimeRange::ALL, Predicate::TRUE, output)
}

fn counts_by_pattern() -> ScanRequest {
    let pattern = Scalar::from(Fixed::Body).extract(Extraction::Pattern);
    let output = Output::Groups {
        keys: vec![pattern],
        measures: vec![Measure::CountRows],
    };
    ScanRequest::new(Signal::Logs, TimeRange::ALL, Predicate::TRUE, output)
}

async fn ask(fixture: &Fixture, request: ScanRequest) -> Result<Vec<String>, QueryError> {
    let (engine, tenant) = (&fixture.engine, Tenant::default());
    let answer = engine.scan(&tenant, request, Default::default()).await;
    Ok(lines(&answer?.value.batches))
}

/// A query that allocates so many megabytes, of which no pool is told, and holds them until `release`.
async fn planted(
    fixture: &Fixture,
    mebibytes: usize,
    release: Arc<Notify>,
) -> Result<(), QueryError> {
    let request = groups(&[], vec![Measure::CountRows]);
    let piece = request.clone();
    let hoard = async move {
        let mut blocks = Vec::new();
        for _ in 0..mebibytes {
            blocks.push(vec![1_u8; 1 << 20]);
            tokio::task::yield_now().await;
        }
        release.notified().await;
        Ok(piece)
    };
    let (engine, tenant) = (&fixture.engine, Tenant::default());
    let pieces = |_| stream::once(hoard).boxed();
    let answer = engine.scan_in_pieces(&tenant, request, pieces, Default::default());
    answer.await.map(drop)
}

#[test]
fn an_allocation_that_no_estimate_knows_of_stops_only_the_largest_query() {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let config = Config {
        governor: Governor::new(100 << 20, || None),
        ..config()
    };
    let fixture = runtime.block_on(fixture_of(config, (0..10).map(|it| it.to_string())));
    let queries = async {
        let [now, later] = [(); 2].map(|()| Arc::new(Notify::new()));
        now.notify_one();
        let runaway = async {
            let outcome = planted(&fixture, 1000, now).await;
            later.notify_one();
            outcome
        };
        let count = ask(&fixture, groups(&[], vec![Measure::CountRows]));
        tokio::join!(runaway, planted(&fixture, 10, later.clone()), count)
    };
    let ((runaway, modest, count), peak_bytes) =
        stratum_fuzz::peak_bytes(0, || runtime.block_on(queries));
    assert!(
        matches!(runaway, Err(QueryError::TooLarge(_))),
        "{runaway:?}"
    );
    assert_eq!((modest, count), (Ok(()), Ok(vec!["10".to_owned()])));
    assert!(peak_bytes < 100 << 20, "{peak_bytes} bytes");
}

#[tokio::test]
async fn distinct_counts_of_many_groups_take_little() {
    let fixture = fixture_of(config(), (0..5000).map(|it| format!("order {it}"))).await;
    let distinct = vec![Measure::CountDistinct(Fixed::Body.into())];
    let in_scan = ask(&fixture, groups(&[Fixed::Body], distinct));
    let in_scan = Meter::with_limit(12 << 20).scope(in_scan).await;
    assert_eq!(in_scan.map(|it| it.unwrap().len()), Ok(5000));

    // SQL's own half is held to the memory pool.
    let config = Config {
        memory: crate::Budgets::of(32 << 20),
        cores: 1,
        ..config()
    };
    let engine = Engine::new(fixture.catalog.clone(), fixture.store.clone(), config);
    let sql = "SELECT sum(n), sum(d) FROM (SELECT count(*) n, count(DISTINCT body) d FROM logs GROUP BY body)";
    assert_eq!(Fixture { engine, ..fixture }.lines(sql).await.len(), 1);
}

#[tokio::test]
async fn the_distinct_values_of_one_group_spill() {
    // Its pool has 14 MiB, and the bodies 20.
    let config = Config {
        memory: crate::Budgets::of(32 << 20),
        ..config()
    };
    let fixture = fixture_of(
        config,
        (0..120_000).map(|it| format!("{:0200}", it % 100_000)),
    )
    .await;
    let measures = vec![
        Measure::CountDistinct(Fixed::Body.into()),
        Measure::CountRows,
    ];
    let answer = ask(&fixture, groups(&[], measures)).await.unwrap();
    let numbers = answer[0].split(|it: char| !it.is_ascii_digit());
    let numbers = Vec::from_iter(numbers.filter(|it| !it.is_empty()));
    assert_eq!(numbers, ["100000", "120000"]);
}

#[tokio::test]
async fn a_trace_by_id_does_not_wait_for_a_place_behind_searches() {
    // It has eight places.
    let config = Config {
        memory: crate::Budgets::of(32 << 20),
        ..config()
    };
    let fixture = fixture_of(config, (0..10).map(|it| it.to_string())).await;
    let searches = (0..20).map(|_| planted(&fixture, 0, Arc::default()));
    let (tenant, ids) = (Tenant::default(), [TraceId::from_bytes(&[1; 16]).unwrap()]);
    tokio::select! {
        biased;
        _ = futures::future::select_all(searches.map(Box::pin)) => panic!("it waited for the searches"),
        found = fixture.engine.traces(&tenant, &ids) => assert!(found.unwrap().value.is_empty()),
    }
}

/// With 120,000 logs in one summary. They take turns among the `services`, and have so many `patterns`.
async fn summarized(config: Config, services: i64, patterns: i64) -> Fixture {
    let mut fixture = fixture_of(config, std::iter::empty()).await;
    let log = |row: i64| {
        let letter = |unit: i64| char::from(b'g' + (row % patterns / unit % 20) as u8);
        let word = String::from_iter([1, 20, 400, 8000].map(letter));
        let service = Value::Text(format!("service-{}", row % services).into());
        let origin = Origin {
            resource: vec![("service.name".into(), service)],
            ..Origin::default()
        };
        let log = Log {
            time: fixture.start + row,
            body: Value::Text(format!("paid by {word}").into()),
            ..Log::default()
        };
        Record::Log(origin, log)
    };
    let records = (0..120_000).map(log).collect();
    let flushed = fixture.commit(Signal::Logs, records).await;
    fixture.summarizes = true;
    fixture.merge(vec![flushed.into()], false).await;
    fixture
}

#[tokio::test]
async fn patterns_too_many_to_count_from_summaries_are_counted_from_rows() {
    // Its pool has 14 MiB, and a summary's count of one pattern is charged 700 bytes.
    let config = Config {
        memory: crate::Budgets::of(32 << 20),
        ..config()
    };
    let fixture = summarized(config, 1000, 30_000).await;
    let counts = ask(&fixture, counts_by_pattern()).await.unwrap();
    assert_eq!(counts.len(), 30_000);
    assert!(counts.iter().all(|it| it.ends_with('4')), "{}", counts[0]);
}

#[tokio::test]
async fn a_count_over_many_services_leaves_others_room_to_read_ahead() {
    // It reads ahead in 12 MiB, and each service's decoded segment is charged over 8 KiB.
    let config = Config {
        memory: crate::Budgets::of(64 << 20),
        ..config()
    };
    let fixture = summarized(config, 500, 1).await;
    let resources = fixture.engine.resources();
    let other = resources.scheduler.open_account();
    // It looks between any two polls of the query's tasks.
    let until_no_room = tokio::spawn(poll_fn(move |context| {
        context.waker().wake_by_ref();
        match resources.read_ahead.try_lease(&other, 9 << 20) {
            Some(_) => Poll::Pending,
            None => Poll::Ready(()),
        }
    }));
    let (engine, tenant) = (&fixture.engine, Tenant::default());
    let answer = engine.scan(&tenant, counts_by_pattern(), Default::default());
    assert_eq!(answer.await.unwrap().stats.files_read, 0);
    assert!(!until_no_room.is_finished());
}

#[tokio::test(start_paused = true)]
async fn groups_that_are_as_many_as_the_rows_do_not_pile_up_before_their_merge() {
    // In 30 files, whose groups take 5 MB each.
    let fixture = fixture_of(config(), (0..30_000).map(|it| format!("{it:05000}"))).await;
    let (meter, resources) = (Meter::with_limit(usize::MAX), fixture.engine.resources());
    let slow_merge = async {
        let snapshot = fixture.catalog.snapshot(None).await.unwrap();
        let deadline = Instant::now() + Duration::from_mins(5);
        let query = Execution::new(resources, Tenant::default(), snapshot, deadline, None);
        let request = groups(&[Fixed::Body], vec![Measure::CountRows]);
        let scan = Scan::new(query.into(), request, Arc::default()).unwrap();
        let (mut states, mut rows) = (scan.partial_results(), 0);
        while let Some(batch) = states.next().await {
            sleep(Duration::from_secs(1)).await;
            assert!(meter.bytes() < 60 << 20, "{} bytes", meter.bytes());
            rows += batch.unwrap().num_rows();
        }
        rows
    };
    assert_eq!(meter.clone().scope(slow_merge).await, Ok(30_000));
}

#[tokio::test(start_paused = true)]
async fn the_caches_give_way_when_what_has_no_budget_fills_the_node() {
    for (resident_mebibytes, is_kept) in [(900, true), (950, false)] {
        let governor = Governor::new(1000 << 20, move || Some(resident_mebibytes << 20));
        let fixture = fixture_of(
            Config {
                governor,
                ..config()
            },
            ["one".into()].into_iter(),
        )
        .await;
        let request = groups(&[Fixed::Body], vec![Measure::CountRows]);
        ask(&fixture, request).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(fixture.engine.footer_bytes() > 0, is_kept);
    }
}
