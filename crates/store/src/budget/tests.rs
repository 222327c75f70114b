//! Nodes that share a bucket with a limit on its rate, in simulated time.

use std::{iter::repeat_n, ops::Range};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use stratum_model::Extent;

use super::*;
use crate::{
    Store,
    faulty::{Fault, FaultyStore},
    tests::name,
};

const OBJECTS: u64 = 1000;
const BODY: &[u8] = b"some rows";
const SECOND: Duration = Duration::from_secs(1);

async fn cluster(nodes: usize) -> (Arc<FaultyStore>, Vec<Store>) {
    let bucket = Arc::new(FaultyStore::default());
    let nodes: Vec<_> = (0..nodes)
        .map(|_| Store::from_object_store(bucket.clone()))
        .collect();
    for object in 0..OBJECTS {
        let body = Bytes::from_static(BODY);
        nodes[0].put(&name(object), body).await.unwrap();
    }
    (bucket, nodes)
}

/// One GET for each object, all at once.
async fn query(node: &Store, objects: Range<u64>, reads: &Reads) -> Result<()> {
    let read = |object| async move {
        let (object, extents) = (name(object % OBJECTS), [Extent::of(0, BODY)]);
        node.read(&object, &extents, reads).await
    };
    try_join_all(objects.map(read)).await.map(drop)
}

/// Starts a query of ten GETs on each node ten times a second, however the earlier ones fare.
fn crowd(nodes: &[Store], is_heavy: bool) {
    for node in nodes {
        let node = node.clone();
        tokio::spawn(async move {
            for first in (0..).step_by(10) {
                let node = node.clone();
                tokio::spawn(async move {
                    let reads = Reads::default();
                    reads.expect_more(u64::from(is_heavy) << 24);
                    query(&node, first..first + 10, &reads).await
                });
                sleep(SECOND / 10).await;
            }
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_serves_half_of_what_is_wanted_is_asked_for_little_more() {
    for nodes in [1, 4] {
        let (bucket, stores) = cluster(nodes).await;
        let limit = 50.0 * nodes as f64;
        bucket.limit_rate(Some(limit));
        crowd(&stores, false);
        sleep(60 * SECOND).await;
        let (served, refused) = bucket.served_and_refused();
        println!("{nodes} nodes: {served} served, {refused} refused");
        assert!(f64::from(refused) <= 0.3 * f64::from(served));
        assert!(f64::from(served) >= 0.8 * 60.0 * limit);

        bucket.limit_rate(None);
        sleep(12 * SECOND).await;
        for store in stores {
            let state = store.bucket.budget.0.lock();
            assert!(state.limit.is_none() && state.waiting.is_empty());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn writes_and_light_queries_pass_the_queue() {
    let (bucket, nodes) = cluster(1).await;
    bucket.limit_rate(Some(50.0));
    crowd(&nodes, true);
    sleep(10 * SECOND).await;
    let (node, reads) = (&nodes[0], Reads::default);
    for round in 0..20 {
        assert!(node.bucket.budget.0.lock().waiting.len() > 300);
        let (object, body) = (name(OBJECTS + round), Bytes::from_static(BODY));
        let write_and_read = async {
            node.put(&object, body).await?;
            node.read(&object, &[Extent::of(0, BODY)], &reads()).await
        };
        let outcome = timeout(5 * SECOND, write_and_read).await;
        assert_eq!(outcome, Ok(Ok(vec![Bytes::from_static(BODY)])));
        sleep(SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn seconds_of_refusals_are_outlasted_and_endless_ones_are_a_retryable_error() {
    let (bucket, nodes) = cluster(1).await;
    let (node, reads) = (&nodes[0], Reads::default());
    bucket.limit_rate(Some(0.0));
    let (outcome, ()) = tokio::join!(query(node, 0..20, &reads), async {
        sleep(4 * SECOND).await;
        bucket.limit_rate(None);
    });
    assert_eq!(outcome, Ok(()));

    bucket.limit_rate(Some(0.0));
    for outcome in join_all((0..200).map(|at| query(node, at..at + 1, &reads))).await {
        assert!(outcome.unwrap_err().is_retryable());
    }
}

#[tokio::test(start_paused = true)]
async fn one_throttled_object_does_not_slow_the_others() {
    let (bucket, nodes) = cluster(1).await;
    bucket.inject(repeat_n(Fault::SlowDown, 6));
    query(&nodes[0], 0..1, &Reads::default()).await.unwrap();
    assert!(!nodes[0].bucket.budget.is_limited());
}

fn in_background() -> Reads {
    let standing = crate::Standing {
        is_background: true.into(),
        ..Default::default()
    };
    Reads::of_query(Arc::default(), standing.into())
}

#[tokio::test(start_paused = true)]
async fn people_pass_background_work_even_for_a_get_that_it_began() {
    let (bucket, nodes) = cluster(1).await;
    bucket.limit_rate(Some(50.0));
    let node = &nodes[0];
    let panels = join_all((0..100).map(|panel| async move {
        query(node, panel * 10..panel * 10 + 10, &in_background()).await
    }));
    let people = async {
        sleep(3 * SECOND).await;
        for first in [990, 950, 900] {
            assert!(node.bucket.budget.0.lock().waiting.len() > 300);
            let outcome = timeout(
                2 * SECOND,
                query(node, first..first + 10, &Reads::default()),
            )
            .await;
            assert_eq!(outcome, Ok(Ok(())));
        }
    };
    let (panels, ()) = tokio::join!(panels, people);
    assert!(panels.iter().any(Result::is_err) && panels.iter().any(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_person_hastens_only_the_gets_of_a_scan_that_they_join() {
    let (bucket, nodes) = cluster(1).await;
    bucket.limit_rate(Some(10.0));
    let standing = crate::Standing {
        is_large: true.into(),
        ..Default::default()
    };
    let (node, scan) = (&nodes[0], Reads::of_query(Arc::default(), standing.into()));
    // The node keeps its limit for a while, so the scan's GETs wait in their order, and none is refused.
    query(node, 500..550, &Reads::default()).await.unwrap();
    bucket.limit_rate(None);
    let person = async {
        sleep(SECOND / 10).await;
        for object in [249, 230, 210] {
            assert!(node.bucket.budget.0.lock().waiting.len() > 100);
            let reads = Reads::default();
            let outcome = timeout(SECOND, query(node, object..object + 1, &reads)).await;
            assert_eq!((outcome, reads.requests()), (Ok(Ok(())), 0));
        }
    };
    let _ = tokio::join!(query(node, 0..250, &scan), person);
    assert!(scan.can_wait());
}

#[tokio::test(start_paused = true)]
async fn people_wait_for_as_long_as_the_bucket_serves_some_gets() {
    let (bucket, nodes) = cluster(1).await;
    bucket.limit_rate(Some(50.0));
    let (node, began) = (&nodes[0], Instant::now());
    let people = (0..100).map(|person| async move {
        query(node, person * 10..person * 10 + 10, &Reads::default()).await
    });
    assert_eq!(try_join_all(people).await.map(drop), Ok(()));
    assert!(began.elapsed() > SLOW_DOWN_TIMEOUT);
}
