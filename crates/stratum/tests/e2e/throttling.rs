//! A bucket that serves fewer requests than queries want.

use std::time::Duration;

use futures::future::join_all;
use stratum_lab::s3::{Conditions, Operation};

use crate::bed::{Bed, eventually, node};
use crate::records::{now, numbered};

#[tokio::test]
async fn a_throttled_bucket_is_asked_for_little_more_than_it_serves_and_takes_writes() {
    const FILES: u64 = 40;
    const LIMIT: u32 = 150;
    // With no compactor and no cache, each query needs a GET for each file.
    let bed = Bed::start([
        node("catalog,ingest"),
        node("query").env("STRATUM_CACHE_SIZE", "0"),
    ])
    .await;
    let time = now();
    let write = |file: u64| numbered(time, file * 100..(file + 1) * 100);
    for file in 0..FILES {
        bed.store(&write(file)).await;
    }
    let limited = Conditions {
        requests_per_second: Some(LIMIT),
        ..Conditions::default()
    };
    bed.bucket.set_conditions(&limited).await.unwrap();
    let before = bed.bucket.counters().await.unwrap();
    let gets = async || {
        let counters = bed.bucket.counters().await.unwrap().since(&before);
        counters.sum(|operation, _| operation == Operation::Get)
    };
    let engineer = async || {
        while gets().await.requests < u64::from(LIMIT) * 15 {
            let found = bed.count("logs WHERE length(body) > 0").await;
            assert!(found >= FILES * 100 && found.is_multiple_of(100), "{found}");
        }
    };
    let writer = async {
        for file in FILES..FILES + 20 {
            bed.store(&write(file)).await;
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    tokio::join!(join_all((0..4).map(|_| engineer())), writer);
    let gets = gets().await;
    println!("{gets:?}");
    assert!(gets.slow_downs > 0);
    assert!(gets.requests * 10 <= (gets.requests - gets.slow_downs) * 13);

    let unlimited = Conditions::default();
    bed.bucket.set_conditions(&unlimited).await.unwrap();
    let metrics = async || {
        let found = bed.count("logs WHERE length(body) > 0").await;
        assert_eq!(found, (FILES + 20) * 100);
        bed.client(1).metrics().await.unwrap()
    };
    eventually("the node lifts its limit", metrics, |metrics| {
        (metrics.lines()).any(|line| line == "stratum_store_get_limit 0")
    })
    .await;
}
