//! A query works while the lease is read, and shows nothing that the lease has not confirmed.

use std::{sync::Arc, time::Duration};

use stratum_catalog::Catalog;
use stratum_model::{Signal, Tenant, TraceId};
use stratum_store::{
    Store,
    faulty::{Fault, FaultyStore},
};

use super::fixture::{Fixture, config, lines};
use crate::Engine;

const SQL: &str = "SELECT count(span_id) FROM logs";
const ROUND_TRIP: Duration = Duration::from_millis(40);

async fn with_one_file() -> (Arc<FaultyStore>, Fixture) {
    let (bucket, mut fixture) = (Arc::new(FaultyStore::default()), Fixture::new(1).await);
    fixture.store = Store::from_object_store(bucket.clone());
    fixture.catalog = Catalog::for_tests(fixture.store.clone()).await;
    fixture.engine = Engine::new(fixture.catalog.clone(), fixture.store.clone(), config());
    fixture.flush(Signal::Logs, 10, 0..1, 100).await;
    (bucket, fixture)
}

#[tokio::test(start_paused = true)]
async fn the_lease_adds_no_round_trip_to_a_footer_and_a_column() {
    let (bucket, fixture) = with_one_file().await;
    bucket.fail_under(Some(("", Fault::Delay(ROUND_TRIP))));
    let answer = fixture.sql(SQL).await.unwrap();
    assert_eq!((answer.stats.requests, answer.stale), (2, false));
    assert!(answer.stats.elapsed < 3 * ROUND_TRIP, "in simulated time");
}

#[tokio::test(start_paused = true)]
async fn a_stale_look_up_that_finds_nothing_waits_for_the_leader() {
    let (bucket, fixture) = with_one_file().await;
    let (tenant, ids) = (Tenant::default(), [TraceId([7; 16])]);
    let engine = fixture.engine.node().for_request("someone".into(), None);
    bucket.fail_under(Some(("cluster", Fault::Hang)));
    assert!(fixture.sql(SQL).await.unwrap().stale);
    let mend = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        bucket.fail_under(None);
    };
    let answer = tokio::join!(engine.traces(&tenant, &ids), mend).0.unwrap();
    assert!(answer.value.is_empty() && !answer.stale);
}

#[tokio::test(start_paused = true)]
async fn an_answer_waits_for_the_lease_and_is_stale_without_it() {
    let (bucket, fixture) = with_one_file().await;
    for (fault, is_stale) in [(Fault::Delay(ROUND_TRIP), false), (Fault::Hang, true)] {
        bucket.fail_under(Some(("cluster", fault)));
        let answer = fixture.sql(SQL).await.unwrap();
        assert_eq!(lines(&answer.value.batches), ["10"]);
        assert_eq!(answer.stale, is_stale);
        assert!(answer.stats.elapsed >= ROUND_TRIP, "in simulated time");
    }
}
