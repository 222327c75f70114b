//! A range that is reckoned from `now` misses no record in silence while clocks disagree.

use serde_json::{Value, json};
use stratum_lab::check::Shim;
use stratum_lab::cluster::{Cluster, Store};

use super::{grace::set_retention, node_with_grace, stop, until_logged};
use crate::bed::{BINARY, Bed, eventually, node};
use crate::records::{DAY, SECOND, log, logs_of, now};
use crate::search::{ask, cells};

const RECENT: &str =
    "SELECT count(*) FROM logs WHERE time BETWEEN now() - INTERVAL '15 minutes' AND now()";

async fn is_stale(bed: &Bed, sql: &str) -> bool {
    bed.client(0).sql(sql).await.unwrap().stale
}

#[tokio::test]
async fn a_range_that_ends_now_finds_logs_that_were_stamped_by_a_later_clock() {
    let check = async |bucket_hours: i32, node_hours: i64| {
        let shim = Shim::build().unwrap();
        let spec = shim.preload(node_with_grace("all", "5m"), 0).unwrap();
        let mut bed = Bed::start([spec]).await;
        bed.store(&logs_of("app", [log(now() - 9000 * SECOND, "old")]))
            .await;
        stop(&mut bed).await;
        bed.bucket.shift_clock(bucket_hours * 3600).await.unwrap();
        shim.shift_clock(0, node_hours).unwrap();
        bed.cluster.start_stopped().await.unwrap();
        until_logged(&bed, "the bucket's clock disagrees").await;
        assert!(!is_stale(&bed, RECENT).await);

        bed.store(&logs_of("app", [log(0, "unstamped")])).await;
        for round in [false, true] {
            let request = json!({ "from": "now-15m", "to": "now", "round": round });
            let answer = ask(&bed, "", request).await;
            assert_eq!(cells(&answer, "/body"), ["unstamped"]);
            assert_eq!(answer["stale"], false);
        }
        let earlier = json!({ "from": "now-15m", "to": "now-1s" });
        assert_eq!(ask(&bed, "", earlier).await["stale"], true);
        assert!(is_stale(&bed, RECENT).await);
        let open_ended = "SELECT count(*) FROM logs WHERE time > now() - INTERVAL '15 minutes'";
        assert!(!is_stale(&bed, open_ended).await);
    };
    // The first is as on a folder, whose clock is the machine's.
    tokio::join!(check(-1, -1), check(1, 0));
}

#[tokio::test]
async fn a_step_back_of_a_folders_clock_hides_no_recent_log_in_silence() {
    let check = async |seconds_back: u64| {
        let (shim, dir) = (Shim::build().unwrap(), tempfile::tempdir().unwrap());
        let spec = shim.preload(node("all").env("SHIM_FILES", "1"), 0).unwrap();
        let cluster = Cluster::start(BINARY, Store::folder(dir.path()), [spec]);
        let cluster = cluster.await.unwrap();
        let (fleet, before) = (cluster.fleet("ingest"), logs_of("app", [log(0, "stamped")]));
        fleet.send(&before).await.unwrap();
        (shim.shift_clock_by_seconds(0, -(seconds_back as i64))).unwrap();
        let after = logs_of("app", [log(now() - seconds_back * SECOND, "current")]);
        fleet.send(&after).await.unwrap();
        // The node has heard from its leader since the step.
        fleet.sql("SELECT count(*) FROM logs").await.unwrap();
        let answer = fleet.sql(RECENT).await.unwrap();
        assert_eq!((json!(answer.rows), answer.stale), (json!([[1]]), true));
    };
    tokio::join!(check(180), check(3600));
}

#[tokio::test]
async fn a_recovery_remembers_that_logs_were_stamped_by_a_later_clock() {
    let shim = Shim::build().unwrap();
    let mut bed = Bed::start([shim.preload(node("all"), 0).unwrap()]).await;
    bed.store(&logs_of("app", [log(0, "stamped")])).await;
    stop(&mut bed).await;
    bed.bucket.shift_clock(-3600).await.unwrap();
    shim.shift_clock(0, -1).unwrap();
    super::salvage::recover(&bed).await;
    bed.cluster.start_stopped().await.unwrap();
    let answer = ask(&bed, "", json!({ "from": "now-3h", "to": "now" })).await;
    assert_eq!(cells(&answer, "/body"), ["stamped"]);
}

/// Until the grace is over, logs are stamped by the time that the clock would have had.
#[tokio::test]
async fn no_log_is_missed_in_silence_once_a_clock_that_was_set_back_is_believed() {
    let (shim, dir) = (Shim::build().unwrap(), tempfile::tempdir().unwrap());
    let spec = node_with_grace("all", "15s").env("SHIM_FILES", "1");
    let cluster = Cluster::start(
        BINARY,
        Store::folder(dir.path()),
        [shim.preload(spec, 0).unwrap()],
    );
    let cluster = cluster.await.unwrap();
    shim.shift_clock(0, -1).unwrap();
    let (fleet, mut stored) = (cluster.fleet("ingest"), 0);
    let early_stamps = async || {
        fleet
            .send(&logs_of("app", [log(0, "stamped")]))
            .await
            .unwrap();
        stored += 1;
        let request = json!({ "from": "now-3h", "to": "now", "limit": 5000 });
        let search = cluster.nodes[0].client().post("/api/v1/search");
        let answer: Value = search
            .json(&request)
            .send()
            .await
            .unwrap()
            .json()
            .await
            .unwrap();
        let is_whole = answer["rows"]
            .as_array()
            .is_none_or(|it| it.len() >= stored);
        assert!(is_whole || answer["stale"] == true, "of {stored}: {answer}");
        let behind = format!(
            "SELECT count(*) FROM logs WHERE CAST(time AS BIGINT) < {}",
            now() - 1800 * SECOND
        );
        json!(fleet.sql(&behind).await.unwrap().rows)
    };
    eventually("logs are stamped by the earlier time", early_stamps, |it| {
        it[0][0].as_u64() > Some(1)
    })
    .await;
}

/// The same readings would come of a leader that stayed ahead when the bucket's clock was set right.
#[tokio::test]
async fn an_answer_is_stale_if_only_one_of_two_clocks_hides_some_of_its_records() {
    let mut bed = Bed::start([node_with_grace("all", "1h")]).await;
    let logs = [log(now() - 20 * DAY, "old"), log(now(), "new")];
    bed.store(&logs_of("app", logs)).await;
    set_retention(&bed, "10d").await;
    let all = "SELECT count(*) FROM logs";
    assert!(!is_stale(&bed, all).await);

    // A running leader may not read the clock for a minute.
    stop(&mut bed).await;
    bed.bucket.shift_clock(-15 * 86_400).await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let answer = async || bed.client(0).sql(all).await.unwrap();
    let answer = eventually("it is stale", answer, |it| it.stale).await;
    assert_eq!(json!(answer.rows), json!([[1]]));
    assert!(!is_stale(&bed, "SELECT count(*) FROM spans").await);
    let since = format!(
        "{all} WHERE time > to_timestamp({})",
        (now() - DAY) / SECOND
    );
    assert!(!is_stale(&bed, &since).await);
    let of_a_trace = json!({ "query": "4bf92f3577b34da6a3ce929d0e0e4736" });
    for request in [json!({ "from": "2020-01-01T00:00:00Z" }), of_a_trace] {
        assert_eq!(ask(&bed, "", request).await["stale"], true);
    }
}

#[tokio::test]
async fn an_answer_is_stale_if_it_rests_on_a_now_that_no_two_clocks_bear_out() {
    let shim = Shim::build().unwrap();
    let mut bed = Bed::start([shim.preload(node("all"), 0).unwrap()]).await;
    bed.store(&logs_of("app", [log(now(), "true")])).await;
    stop(&mut bed).await;
    bed.bucket.shift_clock(2 * 3600).await.unwrap();
    shim.shift_clock(0, -1008).unwrap();
    bed.cluster.start_stopped().await.unwrap();

    assert_eq!(ask(&bed, "", json!({})).await["stale"], true);
    assert!(is_stale(&bed, RECENT).await);
    for path in ["/api/traces?service=app", "/api/dependencies"] {
        let reply = bed.client(0).get(path).send().await.unwrap();
        assert!(reply.headers().contains_key("stratum-stale"), "{path}");
    }
    let absolute = ask(&bed, "", json!({ "from": "2020-01-01T00:00:00Z" })).await;
    assert_eq!(cells(&absolute, "/body"), ["true"]);
    assert_eq!(absolute["stale"], false);

    shim.shift_clock(0, 0).unwrap();
    let answer = ask(&bed, "", json!({})).await;
    assert_eq!(cells(&answer, "/body"), ["true"]);
    assert_eq!(answer["stale"], false);
}

#[tokio::test]
async fn an_answer_is_stale_if_a_rule_hides_its_records_by_only_one_of_two_clocks() {
    let mut bed = Bed::start([node_with_grace("all", "1h")]).await;
    bed.store(&logs_of("app", [log(now() - 20 * DAY, "old")]))
        .await;
    let policy =
        json!({ "retention": "10d", "rules": [{ "query": "service:audit", "retention": "400d" }] });
    crate::removal::call(bed.client(0).put("/api/v1/retention").json(&policy)).await;
    let all = "SELECT count(*) FROM logs";
    assert!(!is_stale(&bed, all).await);

    stop(&mut bed).await;
    bed.bucket.shift_clock(-15 * 86_400).await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let answer = async || bed.client(0).sql(all).await.unwrap();
    let answer = eventually("it is stale", answer, |it| it.stale).await;
    assert_eq!(json!(answer.rows), json!([[0]]));
    assert!(!is_stale(&bed, "SELECT count(*) FROM spans").await);
}

#[tokio::test]
async fn a_clock_that_is_far_ahead_does_not_coarsen_a_rounded_start() {
    let mut bed = Bed::start([node_with_grace("all", "5m")]).await;
    // Whatever the time, a start that is rounded to the hour takes in one of these for one of the ranges.
    let earlier = (0..720).map(|it| log(now() - it * 10 * SECOND, "earlier"));
    bed.store(&logs_of("app", earlier)).await;
    stop(&mut bed).await;
    bed.bucket.shift_clock(20 * 86_400).await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    until_logged(&bed, "the bucket's clock disagrees").await;
    bed.store(&logs_of("app", [log(0, "unstamped")])).await;
    for minutes in [1, 5] {
        let request = json!({ "from": format!("now-{minutes}m"), "round": true });
        let bodies = cells(&ask(&bed, "", request).await, "/body");
        assert_eq!(bodies[0], "unstamped");
        assert!(bodies.len() <= 6 * minutes + 3, "{} rows", bodies.len());
    }
}
