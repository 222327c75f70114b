//! The bucket's clock is wrong, or the store was off.

use std::time::{Duration, Instant};

use serde_json::json;
use stratum_lab::check::Shim;

use super::salvage::recover;
use super::{data_files, node_with_grace, stop, store_batch, under_load, until_logged};
use crate::bed::{Bed, eventually, node, status_of};
use crate::records::{CENSUS, DAY, census_of, log, logs_of, now, numbered};

const DAY_SECONDS: i32 = 86_400;

async fn restart_with_clock(bed: &mut Bed, days_ahead: i32) {
    stop(bed).await;
    bed.bucket
        .shift_clock(days_ahead * DAY_SECONDS)
        .await
        .unwrap();
    bed.cluster.start_stopped().await.unwrap();
}

async fn check_jump(days_ahead: i32) {
    let mut bed = Bed::single().await;
    store_batch(&bed, 0).await;
    restart_with_clock(&mut bed, days_ahead).await;
    store_batch(&bed, 1).await;
    bed.store(&logs_of("unstamped", [log(0, "20")])).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(21));
    let recent = "logs WHERE time BETWEEN now() - INTERVAL '1 hour' AND now() + INTERVAL '1 hour'";
    assert_eq!(
        bed.count(&format!("{recent} AND service <> 'unstamped'"))
            .await,
        20
    );
    until_logged(&bed, "the bucket's clock disagrees").await;

    restart_with_clock(&mut bed, 0).await;
    bed.store(&numbered(now(), 21..30)).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(30));
    let wrong = logs_of(
        "shop",
        [log(now() - 31 * DAY, "old"), log(now() + 2 * DAY, "early")],
    );
    assert_eq!(
        bed.cluster
            .fleet("ingest")
            .send(&wrong)
            .await
            .unwrap()
            .rejected,
        2
    );
}

#[tokio::test]
async fn a_node_that_starts_while_the_clock_is_ahead_loses_nothing() {
    check_jump(40).await;
}

#[tokio::test]
async fn a_node_that_starts_while_the_clock_is_behind_loses_nothing() {
    check_jump(-40).await;
}

/// A folder's clock is the machine's, so the two are wrong together.
#[tokio::test]
async fn a_store_that_is_recovered_under_a_wrong_clock_loses_nothing() {
    for days_ahead in [40, -2] {
        let shim = Shim::build().unwrap();
        let mut bed = Bed::start([shim.preload(node("all"), 0).unwrap()]).await;
        store_batch(&bed, 0).await;
        stop(&mut bed).await;
        shim.shift_clock(0, (days_ahead * 24).into()).unwrap();
        let shifted = bed.bucket.shift_clock(days_ahead * DAY_SECONDS).await;
        shifted.unwrap();
        recover(&bed).await;
        bed.cluster.start_stopped().await.unwrap();
        store_batch(&bed, 1).await;
        assert_eq!(bed.rows(CENSUS).await, census_of(20));
    }
}

#[tokio::test]
async fn a_store_that_is_created_under_a_wrong_clock_loses_nothing() {
    for days_ahead in [40, -40] {
        let mut bed = Bed::stopped([node("all")]);
        bed.bucket
            .shift_clock(days_ahead * DAY_SECONDS)
            .await
            .unwrap();
        bed.cluster.start_stopped().await.unwrap();
        store_batch(&bed, 0).await;
        restart_with_clock(&mut bed, 0).await;
        store_batch(&bed, 1).await;
        assert_eq!(bed.rows(CENSUS).await, census_of(20));
    }
}

#[tokio::test]
async fn after_a_week_off_writes_are_taken_at_once_and_expiry_catches_up_after_the_grace() {
    let mut bed = Bed::start([node_with_grace("all", "5s").flag("retention", "5d")]).await;
    bed.store(&logs_of("shop", [log(now(), "before")])).await;
    let stopped = Instant::now();
    restart_with_clock(&mut bed, 7).await;
    bed.store(&logs_of("shop", [log(now() + 7 * DAY, "after")]))
        .await;
    let bodies = async || bed.rows("SELECT body FROM logs").await;
    eventually("the older log expires", bodies, |bodies| {
        *bodies == json!([["after"]])
    })
    .await;
    assert!(stopped.elapsed() >= Duration::from_secs(5));
}

#[tokio::test]
async fn the_buckets_clock_alone_loses_no_record_however_long_it_is_ahead() {
    let mut bed = Bed::start([node_with_grace("all", "1s")]).await;
    store_batch(&bed, 0).await;
    bed.bucket.shift_clock(40 * DAY_SECONDS).await.unwrap();
    let count = async || bed.count("logs").await;
    eventually("the wrong time is believed", count, |it| *it == 0).await;
    // Several times the grace.
    tokio::time::sleep(Duration::from_secs(5)).await;
    let current = bed.client(0).send(&numbered(now(), 10..20)).await;
    assert_eq!(status_of(current), 503);
    restart_with_clock(&mut bed, 0).await;
    store_batch(&bed, 1).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
}

#[tokio::test]
async fn after_two_wrong_clocks_outlasted_the_grace_writes_are_refused_and_not_dropped() {
    let shim = Shim::build().unwrap();
    let spec = shim.preload(node_with_grace("all", "1s"), 0).unwrap();
    let mut bed = Bed::start([spec]).await;
    // Records are dropped only as far as there are any.
    bed.store(&numbered(now() + DAY / 2, 0..10)).await;
    shim.shift_clock(0, 40 * 24).unwrap();
    bed.bucket.shift_clock(40 * DAY_SECONDS).await.unwrap();
    eventually(
        "all has expired for good",
        async || data_files(&bed).await,
        Vec::is_empty,
    )
    .await;
    shim.shift_clock(0, 0).unwrap();
    restart_with_clock(&mut bed, 0).await;
    assert_eq!(
        status_of(bed.client(0).send(&numbered(now(), 10..20)).await),
        503
    );
}

#[tokio::test]
async fn after_two_wrong_clocks_a_log_that_is_newer_than_all_that_were_dropped_is_not_lost() {
    let shim = Shim::build().unwrap();
    let spec = shim.preload(node_with_grace("all", "1s"), 0).unwrap();
    let mut bed = Bed::start([spec]).await;
    bed.store(&numbered(now() - DAY, 10..20)).await;
    shim.shift_clock(0, 40 * 24).unwrap();
    bed.bucket.shift_clock(40 * DAY_SECONDS).await.unwrap();
    let files = async || data_files(&bed).await;
    eventually("all has expired for good", files, Vec::is_empty).await;
    shim.shift_clock(0, 0).unwrap();
    restart_with_clock(&mut bed, 0).await;
    bed.store(&numbered(now(), 0..10)).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(10));
}

#[tokio::test]
async fn a_jump_under_a_running_leader_loses_nothing() {
    let check = async |days_ahead: i32| {
        let bed = Bed::start([node_with_grace("all", "1m")]).await;
        let jump = async {
            bed.bucket
                .shift_clock(days_ahead * DAY_SECONDS)
                .await
                .unwrap();
            until_logged(&bed, "the bucket's clock disagrees").await;
            bed.bucket.shift_clock(0).await.unwrap();
            until_logged(&bed, "agree again").await;
        };
        let count = under_load(bed.cluster.fleet("ingest"), jump).await;
        assert_eq!(bed.rows(CENSUS).await, census_of(count));
    };
    tokio::join!(check(40), check(-40));
}

#[tokio::test]
async fn now_stays_right_after_a_wrong_clock_outlasted_the_grace() {
    let check = async |hours_ahead: i32| {
        let bed = Bed::start([node_with_grace("all", "1s")]).await;
        store_batch(&bed, 0).await;
        bed.bucket.shift_clock(hours_ahead * 3600).await.unwrap();
        until_logged(&bed, "the bucket's clock disagrees").await;
        until_logged(&bed, "agree again").await;
        let recent = "logs WHERE time BETWEEN now() - INTERVAL '1 hour' AND now()";
        assert_eq!(bed.count(recent).await, 10);
    };
    tokio::join!(check(30), check(-30));
}

#[tokio::test]
async fn a_log_that_is_too_old_is_not_stored_while_the_clock_is_behind() {
    let bed = Bed::start([node_with_grace("all", "1h")]).await;
    store_batch(&bed, 0).await;
    bed.bucket.shift_clock(-40 * DAY_SECONDS).await.unwrap();
    until_logged(&bed, "the bucket's clock disagrees").await;
    let old = logs_of("shop", [log(now() - 40 * DAY, "old")]);
    // The ingester may take a moment to hear of the jump.
    for _ in 0..50 {
        match bed.cluster.fleet("ingest").pick().send(&old).await {
            Ok(ack) => assert!(ack.rejected == 1, "a log beyond the retention was taken"),
            refusal => assert_eq!(status_of(refusal), 503),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    let old_by_both = logs_of("shop", [log(now() - 71 * DAY, "older")]);
    let ack = bed.cluster.fleet("ingest").send(&old_by_both).await;
    assert_eq!(ack.unwrap().rejected, 1);
    store_batch(&bed, 1).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
}

/// All services but one are kept for three days.
async fn set_a_rule(bed: &Bed) {
    let rules = json!([{ "query": "service:audit", "retention": "400days" }]);
    let change = json!({ "retention": "3days", "rules": rules });
    let put = bed.client(0).put("/api/v1/retention").json(&change);
    assert_eq!(crate::removal::call(put).await.0, 200);
}

#[tokio::test]
async fn after_two_wrong_clocks_a_rule_hides_no_new_log() {
    let shim = Shim::build().unwrap();
    let spec = shim.preload(node_with_grace("all", "1s"), 0).unwrap();
    let mut bed = Bed::start([spec]).await;
    set_a_rule(&bed).await;
    bed.store(&numbered(now() - DAY, 10..20)).await;
    shim.shift_clock(0, 40 * 24).unwrap();
    bed.bucket.shift_clock(40 * DAY_SECONDS).await.unwrap();
    let files = async || data_files(&bed).await;
    eventually("all has expired for good", files, Vec::is_empty).await;
    shim.shift_clock(0, 0).unwrap();
    restart_with_clock(&mut bed, 0).await;
    bed.store(&numbered(now(), 0..10)).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(10));
    let among_dropped = numbered(now() - 2 * DAY, 20..21);
    let ack = bed.cluster.fleet("ingest").send(&among_dropped).await;
    assert_eq!(ack.unwrap().rejected, 1);
}

#[tokio::test]
async fn after_a_day_off_a_rule_rejects_what_it_would_hide() {
    let shim = Shim::build().unwrap();
    let spec = shim.preload(node_with_grace("all", "1h"), 0).unwrap();
    let mut bed = Bed::start([spec]).await;
    set_a_rule(&bed).await;
    stop(&mut bed).await;
    shim.shift_clock(0, 24).unwrap();
    bed.bucket.shift_clock(DAY_SECONDS).await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let logs = [log(now() - 5 * DAY, "hidden"), log(now(), "shown")];
    let ack = bed
        .cluster
        .fleet("ingest")
        .send(&logs_of("shop", logs))
        .await;
    assert_eq!(ack.unwrap().rejected, 1);
    assert_eq!(bed.rows("SELECT body FROM logs").await, json!([["shown"]]));
}

#[tokio::test]
async fn a_log_that_a_rule_hides_only_by_a_disputed_clock_is_refused() {
    let bed = Bed::start([node_with_grace("all", "1s")]).await;
    set_a_rule(&bed).await;
    store_batch(&bed, 0).await;
    bed.bucket.shift_clock(40 * DAY_SECONDS).await.unwrap();
    let count = async || bed.count("logs").await;
    eventually("the wrong time is believed", count, |it| *it == 0).await;
    let send = async || status_of(bed.client(0).send(&numbered(now(), 10..20)).await);
    eventually("it is refused", send, |it| *it == 503).await;
}
