//! A whole store is kept for each format, and every later release must be able to carry on from it.
//!
//! `make sample` writes the one for the current format, or with `STRATUM_SAMPLE_BIN` the one for that
//! binary's. Once released, a sample never changes, nor do its records below.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::trace::v1::{Span, Status, span::Event};
use serde_json::{Value, json};
use stratum_lab::client::{Export, Signal};
use stratum_lab::cluster::Store;
use stratum_lab::s3::Family;

use super::{
    full_samples,
    upgrading::{levels, upgrade},
    verify::verify,
};
use crate::bed::{BINARY, Bed, eventually, node};
use crate::records::{attributes, log, logs_of, rfc3339, span, spans_of, trace_id};

/// 2024-01-01.
pub const START: u64 = 1_704_067_200_000_000_000;
pub const SECOND: u64 = 1_000_000_000;

/// By their paths in the store, in hex.
pub type Objects = BTreeMap<String, String>;

/// A hundred logs and spans, one a second.
fn exports(batch: u64) -> [Export; 2] {
    exports_of(batch * 100 + 1..=batch * 100 + 100)
}

pub fn exports_of(numbers: RangeInclusive<u64>) -> [Export; 2] {
    let line = |number: u64| LogRecord {
        severity_number: if number.is_multiple_of(10) { 17 } else { 9 },
        trace_id: u128::from(number).to_be_bytes().into(),
        attributes: attributes(&[("route", "/pay"), (&format!("rare{}", number % 70), "x")]),
        ..log(
            START + number * SECOND,
            &format!("charged order-{number:08x}ab"),
        )
    };
    let call = |number: u64| Span {
        attributes: attributes(&[("route", "/pay")]),
        events: vec![Event {
            name: "retried".into(),
            ..Event::default()
        }],
        status: number.is_multiple_of(10).then(|| Status {
            code: 2,
            message: "declined".into(),
        }),
        ..span(number.into(), number, "charge", START + number * SECOND)
    };
    [
        logs_of("shop", numbers.clone().map(line)),
        spans_of("shop", numbers.map(call)),
    ]
}

/// A stopped store in which each signal has a merged file, an index, a rollup and a file as it was
/// flushed.
pub async fn fill() -> Bed {
    fill_by(BINARY.into()).await
}

async fn fill_by(binary: PathBuf) -> Bed {
    let mut bed = Bed::stopped([node("all").flag("retention", "100years")]);
    bed.cluster.nodes[0].binary = binary;
    bed.cluster.start_stopped().await.unwrap();
    for export in exports(0) {
        bed.store(&export).await;
    }
    let look = async || {
        (
            bed.objects(&[Family::Index]).await.len(),
            bed.client(0).status().await.unwrap(),
        )
    };
    eventually("both are indexed", look, |(indexes, status)| {
        *indexes >= 2 && status.compaction_backlog == 0
    })
    .await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.cluster.nodes[0].spec = node("ingest,query,catalog");
    bed.cluster.start_stopped().await.unwrap();
    for export in exports(1) {
        bed.store(&export).await;
    }
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed
}

pub async fn check_answers(bed: &Bed) {
    let check =
        async |sql: &str, expected: Value| assert_eq!(bed.rows(sql).await, expected, "{sql}");
    check(
        "SELECT level, count(*) FROM logs GROUP BY 1 ORDER BY 1",
        json!([["ERROR", 20], ["INFO", 180]]),
    )
    .await;
    check(
        "SELECT name, count(*) FROM spans WHERE status = 'ERROR' GROUP BY 1",
        json!([["charge", 20]]),
    )
    .await;
    check(
        "SELECT count(attributes['rare7']), sum(length(body)) FROM logs",
        json!([[3, 200 * 24]]),
    )
    .await;
    for number in [30, 130] {
        let (id, time) = (trace_id(number.into()), rfc3339(START + number * SECOND));
        for condition in [
            format!("has_token(body, 'order-{number:08x}ab')"),
            format!("trace_id = '{id}'"),
        ] {
            let sql = format!(
                "SELECT time, service, attributes['route'], trace_id FROM logs WHERE {condition}"
            );
            check(&sql, json!([[time, "shop", "/pay", id]])).await;
        }
        let trace = bed.client(0).trace_as_otlp(&id).await.unwrap().body;
        let span = &trace["result"]["resourceSpans"][0]["scopeSpans"][0]["spans"][0];
        assert_eq!(
            json!([span["events"][0]["name"], span["status"]["message"]]),
            json!(["retried", "declined"])
        );
    }
}

pub async fn objects_of(bed: &Bed) -> Objects {
    let mut objects = Objects::new();
    for object in bed.bucket.objects(Store::S3_PREFIX).await.unwrap() {
        let bytes = bed.bucket.read(&object.path).await.unwrap();
        objects.insert(
            object.path[Store::S3_PREFIX.len()..].to_owned(),
            hex::encode(bytes),
        );
    }
    objects
}

pub async fn restore(objects: &Objects) -> Bed {
    let bed = Bed::stopped([node("ingest,query,catalog")]);
    for (path, bytes) in objects {
        bed.put(path, hex::decode(bytes).unwrap()).await;
    }
    bed
}

pub fn manifest(objects: &Objects) -> Value {
    serde_json::from_slice(&hex::decode(&objects["cluster/charter.json"]).unwrap()).unwrap()
}

pub fn samples() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/e2e/operation/samples")
}

pub fn read_sample(path: &Path) -> Objects {
    let sample = std::fs::read(path).unwrap();
    serde_json::from_slice(&zstd::decode_all(&*sample).unwrap()).unwrap()
}

fn write_sample(path: &Path, objects: &Objects) {
    let json = serde_json::to_vec(objects).unwrap();
    std::fs::write(path, zstd::encode_all(&*json, 19).unwrap()).unwrap();
}

pub fn store_of_e3ae1b8() -> Objects {
    read_sample(&samples().join("format-3.json.zst"))
}

#[tokio::test]
async fn the_current_format_has_a_sample() {
    let binary = PathBuf::from(std::env::var_os("STRATUM_SAMPLE_BIN").unwrap_or(BINARY.into()));
    let objects = objects_of(&fill_by(binary.clone()).await).await;
    let name = format!("format-{}.json.zst", manifest(&objects)["format"]);
    let [plain, full] = [samples(), full_samples::folder()].map(|folder| folder.join(&name));
    if std::env::var_os("WRITE_SAMPLE").is_some() {
        write_sample(&plain, &objects);
        write_sample(&full, &full_samples::make(binary).await);
    }
    assert!(plain.exists() && full.exists(), "run `make sample`");
}

#[tokio::test]
async fn every_sample_can_be_read_and_carried_on() {
    for sample in std::fs::read_dir(samples()).unwrap() {
        let sample = sample.unwrap().path();
        println!(
            "If this fails, a format has changed: see docs/formats.md. Reading {}",
            sample.display()
        );
        let objects = read_sample(&sample);
        let mut bed = restore(&objects).await;
        // First, since queries would quietly work around an index that they cannot read.
        let (is_sound, said) = verify(&bed, &[]).await;
        assert!(
            is_sound && said.contains("4 data files, 2 indexes and 2 rollups"),
            "{said}"
        );

        bed.cluster.start_stopped().await.unwrap();
        let migrated = manifest(&objects)["format"].as_u64().unwrap().max(6);
        // Other objects may go between a listing and their reads, now that a node runs.
        let path = format!("{}cluster/charter.json", Store::S3_PREFIX);
        let stored = bed.bucket.read(&path).await.unwrap();
        let stored: Value = serde_json::from_slice(&stored).unwrap();
        assert_eq!(stored["format"], migrated);
        assert_eq!(levels(&bed.cluster).await[0], migrated - 4);
        // Format 3 gave records other ids.
        let knows_retries = manifest(&objects)["format"] != 3;
        for [logs, spans] in [0, 1].map(exports).into_iter().filter(|_| knows_retries) {
            // Their times are whole seconds.
            bed.store_again(&logs, 100).await;
            bed.store(&spans).await;
        }
        check_answers(&bed).await;

        let (is_done, said) = upgrade(&bed.cluster).await;
        let [level, level_max] = levels(&bed.cluster).await;
        assert!(is_done && level == level_max, "{said}");

        bed.cluster.add(node("compact")).unwrap();
        bed.cluster.start_stopped().await.unwrap();
        let backlog = async || bed.client(0).status().await.unwrap().compaction_backlog;
        eventually("its files are merged", backlog, |backlog| *backlog == 0).await;
        check_answers(&bed).await;
        assert!(![bed.log(0), bed.log(1)].concat().contains("damaged"));
    }
}

#[tokio::test]
async fn a_retry_of_what_format_3_stored_is_stored_again() {
    let mut bed = restore(&read_sample(&samples().join("format-3.json.zst"))).await;
    bed.cluster.start_stopped().await.unwrap();
    let before = bed.count("spans").await;
    bed.store(&exports(0)[1]).await;
    assert_eq!(bed.count("spans").await, before + 100);
}

/// Release 0.1 stored a span whose resource has only `k8s.deployment.name`, and a log whose body is bytes.
#[tokio::test]
async fn rows_of_release_0_1_keep_their_reading() {
    let mut bed = restore(&read_sample(&samples().join("../readings/0.1.json.zst"))).await;
    bed.cluster.start_stopped().await.unwrap();
    let rows = bed.rows("SELECT s.service, l.body FROM spans s, logs l");
    let rows = rows.await;
    assert_eq!(rows, json!([["unknown_service", "Y2FyZCBkZWNsaW5lZA=="]]));
}

#[tokio::test]
async fn a_retry_that_is_regrouped_across_an_upgrade_is_stored_once() {
    let mut bed = restore(&read_sample(&samples().join("format-4.json.zst"))).await;
    bed.cluster.start_stopped().await.unwrap();
    for numbers in [1..=10, 91..=110, 200..=200] {
        bed.store(&exports_of(numbers)[1]).await;
    }
    // Messages that are joined make one request with the blocks of both.
    let joined = [0, 1].map(|batch| exports(batch)[0].body.to_vec()).concat();
    let joined = Export::protobuf(Signal::Logs, joined);
    bed.store_again(&joined, 200).await;
    check_answers(&bed).await;
    assert_eq!(bed.count("spans").await, 200);
}

#[tokio::test]
async fn a_store_that_is_too_new_or_too_old_is_refused_and_left_alone() {
    let mut objects = objects_of(&fill().await).await;
    let newer = manifest(&objects)["format"].as_u64().unwrap() + 1;
    for (format, cure) in [(newer, "upgrade Stratum"), (2, "an empty --store")] {
        objects.insert(
            "cluster/charter.json".into(),
            hex::encode(json!({ "format": format }).to_string()),
        );
        let mut bed = restore(&objects).await;
        super::starting::check_refusal(&mut bed, &[cure]).await;
        assert!(verify(&bed, &["--repair"]).await.1.contains(cure));
        assert!(objects_of(&bed).await == objects);
    }
}
