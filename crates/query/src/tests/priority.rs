//! What a large scan may take from small queries: nothing.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use stratum_catalog::Snapshot;
use stratum_cluster::wire::Task;
use stratum_model::{Kind, Signal, Tenant};
use stratum_scan::{Account, Class, Execution};
use stratum_store::{
    Store,
    faulty::{Fault, FaultyStore},
};
use stratum_wire::{decode, encode};
use tokio::{
    runtime::Builder,
    time::{Instant, sleep, sleep_until},
};

use super::fixture::{Fixture, config, lines};
use crate::{Config, Engine, QueryError, SqlRequest};

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// The clock stands still but for the bucket's delays, so it counts round trips.
#[tokio::test(start_paused = true)]
async fn scans_that_get_no_processor_cost_a_small_query_no_round_trip() {
    let mut fixture = Fixture::new(1).await;
    for minute in 0..60 {
        fixture
            .flush(Signal::Logs, 5000, minute..minute + 1, 1_000_000)
            .await;
    }
    let bucket = Arc::new(FaultyStore::default());
    let store = Store::from_object_store(bucket.clone());
    for file in fixture.entries(Signal::Logs, Kind::Data).await {
        let bytes = fixture.store.get(&file.object, file.bytes).await.unwrap();
        store.put(&file.object, bytes).await.unwrap();
    }
    bucket.fail_all_but("no object", Fault::Delay(ROUND_TRIP));
    // Nobody drives it, so the scans keep whatever they have taken.
    let stopped = Builder::new_current_thread().build().unwrap();
    let config = Config {
        memory: crate::Budgets::of(16 << 20),
        large_queries: Some(stopped.handle().clone()),
        cache_bytes: 0,
        ..config()
    };
    fixture.engine = Engine::new(fixture.catalog.clone(), store, config);
    let round_trips = async || {
        let started = Instant::now();
        fixture.lines("SELECT max(host) FROM logs").await;
        started.elapsed().as_millis() / ROUND_TRIP.as_millis()
    };
    assert_eq!([round_trips().await, round_trips().await], [2, 1]);

    let scans =
        vec!["SELECT max(trace_id), max(span_id), max(body) FROM logs"; 100].join(" UNION ALL ");
    let (engine, request) = (fixture.engine.clone(), Fixture::request(&scans));
    let large = tokio::spawn(async move { engine.sql(&Tenant::default(), request).await });
    sleep(20 * ROUND_TRIP).await;
    assert_eq!(round_trips().await, 1);
    assert!(!large.is_finished());
    stopped.shutdown_background();
}

#[tokio::test(start_paused = true)]
async fn a_query_that_has_waited_takes_a_new_snapshot_unless_it_named_one() {
    let mut fixture = Fixture::new(1).await;
    let memory = crate::Budgets::of(16 << 20);
    fixture.fan_out_with([], Config { memory, ..config() });
    fixture.flush(Signal::Logs, 10, 0..1, 10).await;
    let first = fixture.catalog.snapshot(None).await.unwrap().number();
    // These hold all the places.
    let end = Instant::now() + Duration::from_secs(5);
    for _ in 0..16 {
        let engine = fixture.engine.clone();
        tokio::spawn(async move {
            let (tenant, hold) = (Tenant::default(), |_| sleep_until(end).map(Ok));
            (engine.stream_sql(&tenant, "SELECT 1", Duration::MAX, hold)).await
        });
    }
    sleep(ROUND_TRIP).await;
    let [free, named] = [None, Some(first)].map(|snapshot| {
        let engine = fixture.engine.clone();
        let request = SqlRequest {
            snapshot,
            ..Fixture::request("SELECT count(*) FROM logs")
        };
        tokio::spawn(async move { engine.sql(&Tenant::default(), request).await })
    });
    sleep(10 * ROUND_TRIP).await;
    fixture.flush(Signal::Logs, 10, 0..1, 10).await;
    for (answer, count) in [(free, "20"), (named, "10")] {
        let batches = answer.await.unwrap().unwrap().value.batches;
        assert_eq!(lines(&batches), [count]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_goes_to_the_back_by_its_plan_however_little_it_has_used() {
    let mut fixture = Fixture::new(1).await;
    for minute in 0..20 {
        (fixture.flush(Signal::Logs, 5000, minute..minute + 1, 1_000_000)).await;
    }
    // Nobody drives it, so whatever goes there never ends.
    let stopped = Builder::new_current_thread().build().unwrap();
    let config = Config {
        large_queries: Some(stopped.handle().clone()),
        large_query_cpu: Duration::MAX,
        scan_allowance: Duration::ZERO,
        cache_bytes: 0,
        ..config()
    };
    fixture.fan_out_with([], config);
    for (sql, is_large) in [
        (
            "SELECT body FROM logs WHERE has_token(body, 'card') ORDER BY time DESC LIMIT 9",
            false,
        ),
        (
            "SELECT max(span_id) FROM logs WHERE service = 'ledger' AND body ~ 'c.*d'",
            true,
        ),
        (
            "SELECT trace_id, max(span_id) FROM logs WHERE level = 'ERROR' GROUP BY 1",
            true,
        ),
    ] {
        let request = SqlRequest {
            timeout: Duration::from_secs(5),
            ..Fixture::request(sql)
        };
        let answer = fixture.engine.sql(&Tenant::default(), request).await;
        assert_eq!(
            answer.err(),
            is_large.then_some(QueryError::Deadline),
            "{sql}"
        );
    }
    stopped.shutdown_background();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_task_has_the_class_and_the_allowance_of_its_query_on_a_peer() {
    let fixture = Fixture::new(1).await;
    let resources = fixture.engine.resources();
    let deadline = Instant::now() + Duration::from_mins(1);
    for (class, allowance) in [(Class::Background, 0), (Class::Person, 70)] {
        let (tenant, snapshot) = (Tenant::default(), Snapshot::empty());
        let mut query = Execution::new(resources.clone(), tenant, snapshot, deadline, None);
        query.charge_to(resources.scheduler.open_account_as(class));
        query.account.allow_only(Duration::from_millis(allowance));
        let task: Task = decode(&encode(&Task::empty(&query, "".into()))).unwrap();
        let there = resources.scheduler.open_account_as(Class::Background);
        task.pass_priority_to(&there);
        let standing = |it: &Account| (it.class(), it.allowance(), it.is_large());
        assert_eq!(standing(&there), standing(&query.account));
    }
}
