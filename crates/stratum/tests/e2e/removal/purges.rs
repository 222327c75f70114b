//! A purge removes what its search found, for good, and nothing else.

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::json;

use super::{SECRETS, call, leaky, purge_the_secret, run, run_with_input, until_purge_is};
use crate::access::KeyFile;
use crate::bed::{Bed, eventually, forgetful_node, metric, node, status_of};
use crate::records::{HOUR, attributes, log, logs_of, now, span, spans_of, trace_id};

#[tokio::test]
async fn it_outlasts_a_crash_and_spares_later_matches() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    let time = now() - HOUR;
    bed.store(&leaky("pay", time, 100)).await;
    let purge = purge_the_secret(&bed).await;
    assert_eq!(
        (&purge["rows"], &purge["state"]),
        (&json!(10), &json!("running"))
    );
    // They lie between the others, and are merged with them.
    bed.store(&leaky("pay", time + 2, 50)).await;
    bed.cluster.kill_all();
    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    until_purge_is(&bed, &purge, "removed").await;
    assert_eq!(bed.count("logs").await, 140);
    assert_eq!(
        bed.count("logs WHERE attributes['card'] IS NOT NULL").await,
        5
    );
}

#[tokio::test]
async fn a_retry_brings_nothing_back_even_once_its_ids_are_gone() {
    let bed = Bed::start([forgetful_node("all").flag("id-window", "0s")]).await;
    let time = now() - HOUR;
    let spans = |ids: std::ops::Range<u64>| {
        spans_of(
            "pay",
            ids.map(|id| span(u128::from(id % 2 + 1), id, "charge", time + id)),
        )
    };
    let with_uids = |numbers: std::ops::Range<u64>| {
        let line = |number: u64| LogRecord {
            attributes: attributes(&[("log.record.uid", &number.to_string())]),
            ..log(time + number, [SECRETS[0], "paid"][number as usize % 2])
        };
        logs_of("bank", numbers.map(line))
    };
    bed.store(&leaky("pay", time, 100)).await;
    bed.store(&with_uids(0..10)).await;
    bed.store(&spans(1..9)).await;
    let of_spans = json!({ "query": trace_id(1), "signal": "spans" });
    for purge in [
        purge_the_secret(&bed).await,
        call(bed.client(0).post("/api/v1/purges").json(&of_spans))
            .await
            .1,
    ] {
        until_purge_is(&bed, &purge, "removed").await;
    }
    bed.store(&leaky("pay", time, 100)).await;
    assert_eq!(bed.count("logs").await, 95);

    let count = async |kind| metric(&bed, &format!("stratum_catalog_ids{{kind=\"{kind}\"}}")).await;
    let ids = async || [count("request").await, count("record").await];
    eventually("only requests and blocks have ids", ids, |it| *it == [3, 0]).await;
    // Each is cut from its first try, so no id of a whole request knows it.
    for retry in [leaky("pay", time, 60), with_uids(2..7), spans(2..7)] {
        bed.cluster.fleet("ingest").send(&retry).await.unwrap();
    }
    assert_eq!(
        (
            bed.count("logs WHERE service = 'pay'").await,
            bed.count("spans").await
        ),
        (90, 4)
    );
    assert_eq!(bed.count("logs WHERE service = 'bank'").await, 5);
    assert!(metric(&bed, "stratum_ingest_sought_records_total").await > 0);
    assert_eq!(status_of(bed.client(0).trace(&trace_id(1)).await), 404);
}

/// Their times are whole milliseconds, so no piece has an identity.
#[tokio::test]
async fn nor_does_a_retry_in_very_small_pieces() {
    let bed = Bed::single().await;
    let time = (now() - HOUR) / 1_000_000 * 1_000_000;
    let logs = |numbers: std::ops::Range<u64>| {
        let body = |number| if number % 10 == 3 { SECRETS[0] } else { "paid" };
        logs_of(
            "pay",
            numbers.map(|it| log(time + it * 1_000_000, body(it))),
        )
    };
    bed.store(&logs(0..100)).await;
    bed.store(&logs(100..200).with_key("k")).await;
    until_purge_is(&bed, &purge_the_secret(&bed).await, "removed").await;
    for (export, rejected) in [
        (logs(3..4), 1),
        (logs(10..25), 2),
        (logs(92..100), 1),
        (logs(100..105).with_key("k"), 1),
        (logs(103..104).with_key("another"), 0),
    ] {
        let ack = bed.cluster.fleet("ingest").send(&export).await.unwrap();
        assert_eq!(ack.rejected, rejected);
    }
    assert_eq!(bed.count("logs WHERE body <> 'paid'").await, 1);
}

#[tokio::test]
async fn it_needs_its_scope_keeps_to_its_tenant_and_refuses_what_is_unclear() {
    let keys = KeyFile::new();
    let all = [
        ("a", "read,write,purge"),
        ("b", "read,write,admin"),
        ("a", "purge"),
    ]
    .map(|it| keys.add(it.0, it.1));
    let bed = Bed::start([keys.node("all")]).await;
    let [a, b, blind] = all.map(|key| bed.client(0).clone().with_key(key));
    let export = leaky("pay", now(), 100);
    for client in [&a, &b] {
        eventually(
            "it is stored",
            async || client.send(&export).await,
            Result::is_ok,
        )
        .await
        .unwrap();
    }
    let purge = async |client: &stratum_lab::client::Client, body| {
        call(client.post("/api/v1/purges").json(&body)).await
    };
    for unclear in [
        json!({}),
        json!({ "query": " " }),
        json!({ "query": "\"\"" }),
        json!({ "query": "| fields body" }),
        json!({ "query": "charged", "dryrun": true }),
        json!({ "query": "charged", "signal": "traces" }),
        json!({ "query": "charged | limit 1" }),
        json!({ "query": "charged | stats count()" }),
        json!({ "query": "(charged" }),
        json!({ "query": "charged", "from": "yesterday" }),
    ] {
        assert_eq!(purge(&a, unclear.clone()).await.0, 400, "{unclear}");
    }
    let secret = json!({ "query": SECRETS[0] });
    assert_eq!(
        call(a.post("/api/v1/purges?dry_run=true").json(&secret))
            .await
            .0,
        400
    );
    assert_eq!(purge(&b, secret.clone()).await.0, 403);
    let everything = json!({ "query": "service:*", "dry_run": true });
    for (client, sampled) in [(&a, 10), (&blind, 0)] {
        let dry = purge(client, everything.clone()).await.1;
        assert_eq!(
            (&dry["rows"], dry["sample"].as_array().unwrap().len()),
            (&json!(100), sampled)
        );
    }
    assert_eq!(call(a.get("/api/v1/purges")).await.1["purges"], json!([]));

    let path = format!(
        "/api/v1/purges/{}",
        purge(&a, secret).await.1["id"].as_str().unwrap()
    );
    eventually(
        "removed",
        async || call(a.get(&path)).await.1,
        |it| it["state"] == "removed",
    )
    .await;
    assert_eq!(call(b.get(&path)).await.0, 404);
    for (client, left) in [(&a, 90), (&b, 100)] {
        assert_eq!(call(client.get("/api/v1/usage")).await.1["records"], left);
    }
}

#[tokio::test]
async fn the_command_shows_what_it_would_do_and_does_nothing_unasked() {
    let bed = Bed::single().await;
    bed.store(&leaky("pay", now() - 30 * HOUR, 100)).await;
    let (code, shown) = run(&bed, &["purge", SECRETS[0], "--dry-run"]);
    assert!(
        code == 0 && shown.contains("Found 10 records") && shown.contains(SECRETS[1]),
        "{shown}"
    );
    assert_eq!(run(&bed, &["purge", SECRETS[0]]).0, 2);

    let (code, shown) = run(&bed, &["purge", SECRETS[0], "--yes"]);
    assert!(code == 0 && !shown.contains(SECRETS[0]), "{shown}");
    assert_eq!(bed.count("logs").await, 90);
    assert_eq!(run(&bed, &["purge"]).1.matches("10  removed").count(), 1);
    assert_eq!(run(&bed, &["purge", SECRETS[0], "--yes"]).0, 1);
}

#[tokio::test]
async fn every_line_of_standard_input_is_part_of_the_search() {
    let bed = Bed::single().await;
    bed.store(&leaky("pay", now(), 100)).await;
    let search = format!("\u{feff}service:pay\r\n{}\r\n", SECRETS[0]);
    assert_eq!(run_with_input(&bed, &["purge", "-", "--yes"], &search).0, 0);
    assert_eq!(bed.count("logs").await, 90);
}

#[tokio::test]
async fn no_default_leaves_a_match_behind() {
    let bed = Bed::single().await;
    bed.store(&leaky("pay", now() - 2 * HOUR, 100)).await;
    bed.store(&spans_of("pay", [span(1, 1, SECRETS[0], now())]))
        .await;
    for (stated, value, missing) in [("signal", "logs", "`from`"), ("from", "now-1d", "`signal`")] {
        let request = json!({ "query": SECRETS[0], stated: value });
        let (status, answer) = call(bed.client(0).post("/api/v1/purges").json(&request)).await;
        assert!(
            status == 400 && answer.to_string().contains(missing),
            "{answer}"
        );
    }
    let both = ["purge", SECRETS[0], "--yes", "--logs", "--spans"];
    assert_eq!((run(&bed, &both[..3]).0, bed.count("logs").await), (2, 100));
    assert_eq!(run(&bed, &both).0, 0);
    assert_eq!((bed.count("logs").await, bed.count("spans").await), (90, 0));
}

#[tokio::test]
async fn it_removes_what_its_dry_run_found_and_no_equal_record_that_came_later() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    let export = leaky("pay", now(), 100);
    bed.store(&export.clone().with_key("first")).await;
    let mut request = json!({ "query": SECRETS[0], "dry_run": true });
    let found = call(bed.client(0).post("/api/v1/purges").json(&request))
        .await
        .1;
    bed.store(&export.with_key("second")).await;
    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let status = async || call(bed.client(0).get("/api/v1/status")).await.1;
    eventually("they are merged", status, |it| {
        it["compaction_backlog"] == 0
    })
    .await;

    (request["dry_run"], request["snapshot"]) = (false.into(), found["snapshot"].clone());
    let purge = call(bed.client(0).post("/api/v1/purges").json(&request))
        .await
        .1;
    until_purge_is(&bed, &purge, "removed").await;
    assert_eq!((&purge["rows"], bed.count("logs").await), (&json!(10), 190));
}
