//! Retention rules keep some records for a shorter or a longer time than the others.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use serde_json::{Value, json};
use stratum_lab::client::Export;
use stratum_lab::s3::Family;

use super::{call, run, until_purge_is};
use crate::access::KeyFile;
use crate::bed::{Bed, eventually, forgetful_node, metric};
use crate::records::{DAY, logs_of, now, resource_logs, span, spans_of};
use crate::search::line;

const PATH: &str = "/api/v1/retention";

async fn set(bed: &Bed, body: &Value) {
    assert_eq!(
        call(bed.client(0).put(PATH).json(body)).await,
        (200, body.clone())
    );
}

/// Sends one log, whose body tells its level and its age in days. Returns whether it was taken.
async fn send(bed: &Bed, service: &str, level: &str, days: u64) -> bool {
    let export = logs_of(
        service,
        [line(
            now() - days * DAY,
            level,
            &format!("{level} {days}"),
            &[],
        )],
    );
    bed.cluster
        .fleet("ingest")
        .send(&export)
        .await
        .unwrap()
        .rejected
        == 0
}

async fn bodies(bed: &Bed) -> Value {
    bed.rows("SELECT string_agg(body, ', ' ORDER BY body) FROM logs")
        .await[0][0]
        .clone()
}

#[tokio::test]
async fn the_first_rule_that_matches_decides_and_a_change_can_be_undone() {
    let bed = Bed::single().await;
    for (service, level, days) in [
        ("shop", "DEBUG", 1),
        ("shop", "DEBUG", 5),
        ("audit", "DEBUG", 6),
        ("shop", "INFO", 5),
        ("shop", "INFO", 20),
        ("audit", "INFO", 21),
    ] {
        assert!(send(&bed, service, level, days).await);
    }
    bed.store(&spans_of(
        "shop",
        [
            span(1, 1, "kept", now() - 5 * DAY),
            span(1, 2, "expired", now() - 20 * DAY),
        ],
    ))
    .await;
    let rules = json!([{ "query": "level:debug", "retention": "3days" }, { "query": "service:aud*", "retention": "100days" }]);
    let change = json!({ "retention": "10days", "rules": rules });
    let preview = call(
        bed.client(0)
            .post("/api/v1/retention/preview")
            .json(&change),
    )
    .await
    .1;
    assert_eq!(
        (&preview["records"], &preview["services"][0]),
        (
            &json!(4),
            &json!({ "tenant": "default", "service": "shop", "records": 3 })
        )
    );
    assert_eq!(bed.count("logs").await, 6);

    set(&bed, &change).await;
    assert_eq!(bodies(&bed).await, "DEBUG 1, INFO 21, INFO 5");
    assert_eq!(
        (
            bed.count("logs").await,
            bed.rows("SELECT name FROM spans").await
        ),
        (3, json!([["kept"]]))
    );
    assert!(send(&bed, "audit", "INFO", 90).await);
    assert!(!send(&bed, "shop", "INFO", 11).await && !send(&bed, "audit", "DEBUG", 4).await);

    // A program that knows nothing of rules must not remove them.
    set(&bed, &json!({ "retention": "25days" })).await;
    let shown = call(bed.client(0).get(PATH)).await.1;
    assert_eq!(
        (&shown["retention"], &shown["rules"][0]),
        (&json!("25days"), &rules[0])
    );
    assert_eq!(
        bodies(&bed).await,
        "DEBUG 1, INFO 20, INFO 21, INFO 5, INFO 90"
    );
    assert_eq!(run(&bed, &["retention", "30d", "--no-rules"]).0, 0);
    assert_eq!(
        bodies(&bed).await,
        "DEBUG 1, DEBUG 5, DEBUG 6, INFO 20, INFO 21, INFO 5"
    );
    assert_eq!(
        call(bed.client(0).get(PATH)).await.1,
        json!({ "retention": "30days" })
    );
}

#[tokio::test]
async fn after_the_grace_they_are_gone_for_good() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let time = now() - 5 * DAY;
    let export = logs_of(
        "shop",
        [
            line(time, "DEBUG", "noise", &[]),
            line(time + 1, "INFO", "news", &[]),
        ],
    );
    bed.store(&export).await;
    let status = async || call(bed.client(0).get("/api/v1/status")).await.1;
    eventually("it is merged", status, |it| it["compaction_backlog"] == 0).await;
    let change = [
        "retention",
        "30d",
        "--rule",
        "default/logs/level<=debug=3d",
        "--dry-run",
    ];
    assert!(run(&bed, &change).1.contains("expire 1 record at once"));
    let changed = run(&bed, &change[..4]);
    assert_eq!(changed.0, 0);
    assert!(changed.1.contains("Rules now in force: 1."), "{changed:?}");
    eventually("it is dropped", status, |it| it["rows"] == 1).await;

    set(&bed, &json!({ "retention": "30d", "rules": [] })).await;
    let ack = bed.cluster.fleet("ingest").send(&export).await.unwrap();
    assert!(
        ack.reason
            .contains("1 older than records that a shorter retention dropped"),
        "{ack:?}"
    );
    assert!(send(&bed, "shop", "INFO", 6).await && send(&bed, "shop", "DEBUG", 2).await);
    assert_eq!(bodies(&bed).await, "DEBUG 2, INFO 6, news");
}

#[tokio::test]
async fn a_tenant_has_rules_of_its_own_and_mistakes_change_nothing() {
    let keys = KeyFile::new();
    let all = [("a", "read,write,admin"), ("b", "read,write")].map(|it| keys.add(it.0, it.1));
    let bed = Bed::start([keys.node("all")]).await;
    let [a, b] = all.map(|key| bed.client(0).clone().with_key(key));
    let export = spans_of("shop", [span(1, 1, "old", now() - 5 * DAY)]);
    for client in [&a, &b] {
        eventually(
            "it is stored",
            async || client.send(&export).await,
            Result::is_ok,
        )
        .await
        .unwrap();
    }
    let with = |rule| json!({ "retention": "30d", "rules": [rule] });
    for mistake in [
        json!({ "query": "timeout", "retention": "1d" }),
        json!({ "query": "service:shop host:web-1", "retention": "1d" }),
        json!({ "query": "level:debgu", "retention": "1d" }),
        json!({ "query": "service:shop | limit 1", "retention": "1d" }),
        json!({ "query": "service:shop", "retention": "0s" }),
        json!({ "query": "service:shop", "retention": "1d", "tenants": ["a"] }),
        json!({ "query": "level:debug", "signal": "spans", "retention": "1d" }),
        json!({ "retention": "1d" }),
        json!({ "query": "-in_trace:(status:error)", "retention": "1d" }),
        json!({ "query": "under:(service:load-test)", "retention": "1d" }),
        json!({ "query": "-service:web-?", "retention": "1d" }),
        json!({ "query": "*", "retention": "1d" }),
        json!({ "query": "service:shop", "retention": "6m" }),
        json!({ "tenant": "_audit", "retention": "1d" }),
    ] {
        assert_eq!(
            call(a.put(PATH).json(&with(mistake.clone()))).await.0,
            400,
            "{mistake}"
        );
    }
    let change = with(json!({ "tenant": "a", "retention": "1d" }));
    assert_eq!(call(b.put(PATH).json(&change)).await.0, 403);
    assert_eq!(call(a.put(PATH).json(&change)).await.0, 200);
    assert_eq!(call(b.get(PATH)).await.1, json!({ "retention": "30days" }));
    for (client, left) in [(&a, 0), (&b, 1)] {
        assert_eq!(
            call(client.get("/api/v1/usage?from=now-9d")).await.1["records"],
            left
        );
    }
}

#[tokio::test]
async fn a_retry_stores_just_what_a_rule_once_refused() {
    let (bed, time) = (Bed::single().await, now() - 2 * DAY);
    let logs = (0..9).map(|at| {
        line(
            time + 1003 * at,
            ["INFO", "DEBUG"][at as usize % 2],
            "x",
            &[],
        )
    });
    let plain = logs_of("shop", logs);
    let exports = [plain.clone(), plain.with_key("one")];
    let rule = json!({ "query": "level:debug", "retention": "1d" });
    set(&bed, &json!({ "retention": "30d", "rules": [rule] })).await;
    for export in exports.iter().chain(&exports) {
        let ack = bed.cluster.fleet("ingest").send(export).await.unwrap();
        assert_eq!(ack.rejected, 4);
    }
    set(&bed, &json!({ "retention": "30d", "rules": [] })).await;
    assert_eq!(bed.count("logs").await, 10);
    for export in exports.iter().chain(&exports) {
        bed.store(export).await;
    }
    assert_eq!(bed.count("logs").await, 18);
}

#[tokio::test]
async fn a_log_without_a_time_is_stored_again_once_a_rule_has_dropped_it() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let logs = |key| ["DEBUG", "INFO"].map(|level| line(0, level, level, &[(key, level)]));
    let exports = [
        logs_of("ci", logs("log.record.uid")),
        logs_of("ci", logs("step")).with_key("one"),
    ];
    for export in &exports {
        bed.store(export).await;
    }
    let rule = json!({ "query": "level:debug", "retention": "1s" });
    set(&bed, &json!({ "retention": "30d", "rules": [rule] })).await;
    let status = async || call(bed.client(0).get("/api/v1/status")).await.1;
    eventually("they are dropped", status, |it| it["rows"] == 2).await;
    set(&bed, &json!({ "retention": "30d", "rules": [] })).await;
    for export in exports.iter().chain(&exports) {
        bed.store(export).await;
    }
    assert_eq!(bodies(&bed).await, "DEBUG, DEBUG, INFO, INFO");
}

/// Drops all the logs of that `level` so far, until so many `rows` are left.
pub(super) async fn drop_level(bed: &Bed, level: &str, rows: u64) {
    let rule = json!({ "query": format!("level:{level}"), "retention": "1s" });
    set(bed, &json!({ "retention": "30d", "rules": [rule] })).await;
    let status = async || call(bed.client(0).get("/api/v1/status")).await.1;
    eventually("they are dropped", status, |it| it["rows"] == rows).await;
    set(bed, &json!({ "retention": "30d", "rules": [] })).await;
}

#[tokio::test]
async fn a_rule_doubles_no_log_of_another_level_that_comes_again_without_its_observed_time() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let log = |observed, level, uid| {
        let mut log = line(0, level, uid, &[("log.record.uid", uid)]);
        log.observed_time_unix_nano = observed;
        log
    };
    let first = [("INFO", "a"), ("INFO", "b"), ("DEBUG", "c")];
    let first = first.map(|(level, uid)| log(now(), level, uid));
    bed.store(&logs_of("ci", first)).await;
    bed.store(&logs_of("ci", [log(0, "INFO", "d")])).await;
    drop_level(&bed, "debug", 3).await;
    for (level, uid) in [("INFO", "a"), ("DEBUG", "b"), ("DEBUG", "d")].repeat(2) {
        bed.store(&logs_of("ci", [log(0, level, uid)])).await;
        assert_eq!(bodies(&bed).await, "a, b, d");
    }
}

#[tokio::test]
async fn after_the_id_window_a_dropped_row_that_is_still_in_its_file_cancels_no_retry() {
    let bed = Bed::start([forgetful_node("all").flag("id-window", "0s")]).await;
    let time = now() - 2_000_000_000;
    let logs = |level| {
        ["1", "2", "3", "4", "5"].map(|uid| line(time, level, "a", &[("log.record.uid", uid)]))
    };
    let ahead = line(time + 120_000_000_000, "DEBUG", "b", &[]);
    bed.store(&logs_of("ci", logs("DEBUG").into_iter().chain([ahead])))
        .await;
    assert!(send(&bed, "ci", "DEBUG", 5).await);
    let rule = json!({ "query": "level:debug", "retention": "1s" });
    set(&bed, &json!({ "retention": "30d", "rules": [rule] })).await;
    let status = async || call(bed.client(0).get("/api/v1/status")).await.1;
    eventually("a floor is set", status, |it| it["rows"] != 7).await;
    set(&bed, &json!({ "retention": "30d", "rules": [] })).await;
    let ids = async || metric(&bed, "stratum_catalog_ids{kind=\"record\"}").await;
    eventually("only the ids of a pair are left", ids, |it| *it == 2).await;
    for _ in 0..2 {
        bed.store(&logs_of("ci", logs("INFO"))).await;
        assert_eq!(bed.count("logs WHERE body = 'a'").await, 5);
    }
}

#[tokio::test]
async fn each_resend_stores_the_logs_that_have_been_dropped_since_the_last() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let logs = ["DEBUG", "INFO", "WARN"].map(|level| line(0, level, level, &[]));
    let export = logs_of("ci", logs).with_key("one");
    bed.store(&export).await;
    for level in ["debug", "info"] {
        drop_level(&bed, level, 2).await;
        for _ in 0..2 {
            bed.store(&export).await;
            assert_eq!(bodies(&bed).await, "DEBUG, INFO, WARN");
        }
    }
}

#[tokio::test]
async fn a_purged_log_that_its_block_repeats_stays_purged_after_two_drops() {
    let bed = Bed::start([forgetful_node("all")]).await;
    // A letter is a log with a uid. None has a time.
    let send = async |names: &str| {
        let logs = names.split_inclusive(|_| true).map(|name| {
            let level = if "12".contains(name) { "DEBUG" } else { "WARN" };
            let uid = ("ABCDEF".contains(name)).then_some(("log.record.uid", name));
            let attributes = Vec::from_iter([("g", name)].into_iter().chain(uid));
            line(0, level, name, &attributes)
        });
        let export = logs_of("ci", logs);
        bed.cluster
            .fleet("ingest")
            .send(&export)
            .await
            .unwrap()
            .rejected
    };
    assert_eq!(send("121CB012A").await, 0);
    drop_level(&bed, "debug", 4).await;
    // They are tied to their neighbours, so they are not stored again.
    assert_eq!([send("B012A").await, send("121CB012A").await], [2, 5]);
    assert_eq!(bed.count("logs").await, 4);
    // This block is new, and its `1` is purged before a rule can drop it.
    assert_eq!(send("D1E21F").await, 0);
    let request = json!({ "query": "g:1", "signal": "logs" });
    let (status, purge) = call(bed.client(0).post("/api/v1/purges").json(&request)).await;
    assert_eq!(status, 200, "{purge}");
    until_purge_is(&bed, &purge, "removed").await;
    drop_level(&bed, "debug", 7).await;
    for piece in ["121CB0", "21CB01", "121CB01", "D1E21F", "1E21", "21F"] {
        send(piece).await;
    }
    let purged = bed.count("logs WHERE body = '1'").await;
    assert_eq!(purged, 0, "a purged log is back");
}

#[tokio::test]
async fn a_retry_with_another_level_is_judged_by_its_stored_row() {
    let (bed, time) = (Bed::start([forgetful_node("all")]).await, now());
    let export = |[kept, dropped]: [&str; 2]| {
        let logs = [(0, kept, "a"), (0, dropped, "b"), (time, dropped, "c")];
        logs_of(
            "ci",
            logs.map(|(time, level, uid)| line(time, level, uid, &[("log.record.uid", uid)])),
        )
    };
    bed.store(&export(["INFO", "DEBUG"])).await;
    drop_level(&bed, "debug", 1).await;
    for _ in 0..2 {
        bed.store(&export(["DEBUG", "INFO"])).await;
        assert_eq!(bodies(&bed).await, "a, b, c");
    }
}

#[tokio::test]
async fn no_rule_is_stored_that_a_node_could_not_read() {
    let mut bed = Bed::single().await;
    for (depth, status) in [(18, 200), (22, 400)] {
        let nest = |inner, n| format!("(service:team{n}-* OR level:info {inner})");
        let query = (0..depth).fold("-service:(web OR pay*) level>=warn".to_owned(), nest);
        let change =
            json!({ "retention": "30d", "rules": [{ "query": query, "retention": "1d" }] });
        let answer = call(bed.client(0).put(PATH).json(&change)).await;
        assert_eq!(answer.0, status, "{answer:?}");
    }
    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();
    assert!(!send(&bed, "team17-a", "INFO", 2).await);
}

#[tokio::test]
async fn a_change_does_not_undo_another_in_silence() {
    let bed = Bed::single().await;
    let put = async |body: &Value| call(bed.client(0).put(PATH).json(body)).await.0;
    let read = call(bed.client(0).get(PATH)).await.1;
    let [first, second] = ["service:ledger", "service:shop"].map(|query| {
        json!({ "retention": "30d", "rules": [{ "query": query, "retention": "6min" }], "replaces": read })
    });
    assert_eq!(
        [put(&first).await, put(&second).await, put(&first).await],
        [200, 409, 200]
    );
    assert_eq!(put(&call(bed.client(0).get(PATH)).await.1).await, 200);
    let said = run(
        &bed,
        &[
            "retention",
            "30d",
            "--rule",
            "level:debug=3d",
            "--tenant",
            "default",
        ],
    )
    .1;
    assert!(
        said.contains("Removed the rule service:ledger=6min"),
        "{said}"
    );
}

#[tokio::test]
async fn no_rules_remove_the_audit_trail_alone() {
    let keys = KeyFile::new();
    let key = keys.add("a", "read,admin");
    let bed = Bed::start([keys.node("all").env("STRATUM_AUDIT", "true")]).await;
    let admin = bed.client(0).clone().with_key(key);
    let changes = [
        json!({ "retention": "30d", "rules": [{ "query": "service:*", "retention": "1ms" }] }),
        json!({ "retention": "1ms", "rules": [{ "tenant": "a", "retention": "30d" }] }),
    ];
    for (change, count) in changes.iter().zip(1..) {
        assert_eq!(call(admin.put(PATH).json(change)).await.0, 200);
        let sql =
            json!({ "sql": "SELECT count(*) FROM logs WHERE attributes['route'] LIKE 'PUT %'" });
        let events = async || {
            call(
                admin
                    .post("/api/v1/sql")
                    .header("Stratum-Tenant", "_audit")
                    .json(&sql),
            )
            .await
            .1
        };
        eventually("the trail has every change", events, |it| {
            it["rows"][0][0].as_u64() >= Some(count)
        })
        .await;
    }
}

/// A rule for `billing`, which has no records, outlasts the grace beside one file of `shop` and an `other`.
async fn check_billing_is_taken_after_its_rule(other: &str) {
    let bed = Bed::start([forgetful_node("all")]).await;
    let block = |(service, level)| {
        resource_logs(
            &[("service.name", service)],
            vec![line(now() - 5 * DAY, level, "old", &[])],
        )
    };
    let resource_logs = [("shop", "INFO"), (other, "DEBUG")].map(block).into();
    bed.store(&Export::logs(&ExportLogsServiceRequest { resource_logs }))
        .await;
    let status = async || call(bed.client(0).get("/api/v1/status")).await.1;
    let rollups = async || bed.objects(&[Family::Rollup]).await.len();
    eventually("a merge has mixed the classes", rollups, |it| *it > 0).await;
    let rules = json!([{ "query": "service:billing", "retention": "1d" }, { "query": "level:debug", "retention": "2d" }]);
    set(&bed, &json!({ "retention": "30d", "rules": rules })).await;
    eventually("the grace is over", status, |it| it["rows"] == 1).await;
    set(&bed, &json!({ "retention": "30d", "rules": [] })).await;
    assert!(send(&bed, "billing", "INFO", 4).await, "it is turned away");
}

#[tokio::test]
async fn a_rule_that_has_dropped_nothing_turns_nothing_away_once_it_is_gone() {
    check_billing_is_taken_after_its_rule("cart").await;
}

/// Rules of one retention share a floor.
#[tokio::test]
async fn a_rule_for_a_level_without_logs_turns_none_away_once_it_is_gone() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let dropped = now() - 5 * DAY;
    let debug = |body| logs_of("shop", [line(dropped, "DEBUG", body, &[])]);
    bed.store(&debug("first")).await;
    let rules = ["level:debug", "level:trace"].map(|it| json!({ "query": it, "retention": "1d" }));
    set(&bed, &json!({ "retention": "30d", "rules": rules })).await;
    let status = async || call(bed.client(0).get("/api/v1/status")).await.1;
    eventually("the grace is over", status, |it| it["rows"] == 0).await;
    set(&bed, &json!({ "retention": "30d", "rules": [] })).await;
    assert!(send(&bed, "shop", "TRACE", 4).await, "it is turned away");
    assert!(send(&bed, "shop", "TRACE", 6).await, "it is turned away");
    let ack = bed.cluster.fleet("ingest").send(&debug("second")).await;
    assert_eq!(ack.unwrap().rejected, 1);
    assert_eq!(bodies(&bed).await, "TRACE 4, TRACE 6");
}

#[tokio::test]
async fn nor_does_a_rule_for_a_service_between_those_of_a_file() {
    check_billing_is_taken_after_its_rule("audit").await;
}

/// The footer says only that the row group has both levels, and times on both sides of the floor.
#[tokio::test]
async fn nor_does_a_rule_whose_logs_are_younger_than_the_others_of_their_row_group() {
    let (bed, minute) = (Bed::start([forgetful_node("all")]).await, DAY / 1440);
    let logs = [(40, "DEBUG"), (20, "TRACE")];
    let logs = logs.map(|(age, level)| line(now() - age * minute, level, level, &[]));
    bed.store(&logs_of("shop", logs)).await;
    assert!(send(&bed, "shop", "DEBUG", 5).await);
    let rules =
        ["level:debug", "level:trace"].map(|it| json!({ "query": it, "retention": "30min" }));
    set(&bed, &json!({ "retention": "30d", "rules": rules })).await;
    let status = async || call(bed.client(0).get("/api/v1/status")).await.1;
    eventually("the grace is over", status, |it| it["rows"] != 3).await;
    set(&bed, &json!({ "retention": "30d", "rules": [] })).await;
    assert!(send(&bed, "shop", "TRACE", 4).await, "it is turned away");
    assert_eq!(bodies(&bed).await, "TRACE, TRACE 4");
}

/// The leader drops the files of their class whole. The last rule never has a row.
#[tokio::test]
async fn a_rule_that_drops_its_first_log_late_keeps_its_retry_out() {
    let mut bed = Bed::start([forgetful_node("all")]).await;
    let rules = ["debug", "trace", "warn"];
    let rules = rules.map(|it| json!({ "query": format!("level:{it}"), "retention": "5s" }));
    set(&bed, &json!({ "retention": "30d", "rules": rules })).await;
    let mut dropped = Vec::new();
    for level in ["DEBUG", "TRACE"] {
        bed.cluster.nodes[0].terminate().await.unwrap();
        bed.cluster.start_stopped().await.unwrap();
        let export = logs_of("shop", [line(now(), level, level, &[])]);
        bed.store(&export).await;
        let status = async || call(bed.client(0).get("/api/v1/status")).await.1;
        eventually("it is dropped", status, |it| it["rows"] == 0).await;
        dropped.push(export);
    }
    set(&bed, &json!({ "retention": "30d", "rules": [] })).await;
    for export in &dropped {
        assert_eq!(bed.client(0).send(export).await.unwrap().rejected, 1);
    }
    assert!(send(&bed, "shop", "WARN", 4).await, "it is turned away");
    assert_eq!(bodies(&bed).await, "WARN 4");
}

#[tokio::test]
async fn a_floor_rejects_its_records_and_no_others_while_the_clock_is_in_doubt() {
    let mut bed = Bed::start([forgetful_node("all").env("STRATUM_GRACE", "15s")]).await;
    assert!(send(&bed, "shop", "DEBUG", 5).await);
    let rule = json!({ "query": "level:debug", "retention": "1d" });
    set(&bed, &json!({ "retention": "30d", "rules": [rule] })).await;
    let status = async || call(bed.client(0).get("/api/v1/status")).await.1;
    eventually("it is dropped", status, |it| it["rows"] == 0).await;
    set(&bed, &json!({ "retention": "40d" })).await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.bucket.shift_clock(3600).await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let logs = [4 * DAY, 0].map(|age| line(now() - age, "DEBUG", "x", &[]));
    let ack = bed.client(0).send(&logs_of("shop", logs)).await;
    assert_eq!(ack.unwrap().rejected, 1);
}
