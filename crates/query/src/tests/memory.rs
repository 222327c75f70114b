//! What queries really hold, as the allocator counts it.

use std::sync::Arc;

use futures::{StreamExt, stream};
use stratum_memory::{Governor, Meter};
use stratum_model::{Log, Origin, Signal, Tenant, TimeRange};
use stratum_plan::{Fixed, Measure, Output, Predicate, ScanRequest};
use tokio::sync::Notify;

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
            body: stratum_model::Value::Text(body.into()),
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
        memory_bytes: 32 << 20,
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
        memory_bytes: 32 << 20,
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
