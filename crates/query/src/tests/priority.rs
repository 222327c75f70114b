//! What a large scan may take from small queries: nothing.

use std::{sync::Arc, time::Duration};

use stratum_model::{Kind, Signal, Tenant};
use stratum_store::{
    Store,
    faulty::{Fault, FaultyStore},
};
use tokio::{
    runtime::Builder,
    time::{Instant, sleep},
};

use super::fixture::{Fixture, config};
use crate::{Config, Engine};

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
