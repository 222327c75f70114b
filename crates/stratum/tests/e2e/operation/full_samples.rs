//! From format 5 on, a second sample holds what the plain one (`samples`) is too small or too young to
//! have: a summary, checkpoints, shards of ids, a purge, a retention rule and saved things. Its node
//! was killed, so some ids are only in a data file. From format 7 on it also has masking, a mute and a timeline.
//!
//! Once released, a sample never changes, nor do its records below.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use stratum_lab::{client::Export, cluster::Store};

use super::{
    samples::{Objects, SECOND, START, manifest, objects_of, read_sample, restore},
    upgrading::levels,
    verify::verify,
};
use crate::accidents::salvage::recover;
use crate::bed::{Bed, eventually, forgetful_node, node};
use crate::records::{log, logs_of, now, numbered, rfc3339};
use crate::removal::{SECRETS, call, leaky, until_purge_is};

/// Enough to be summarized. They have no identity, since their ids would take megabytes.
fn dense() -> Export {
    let line = |number: u64| {
        let body = ["cache hit", "cache miss", "took 15 ms"][number as usize / 1000 % 3];
        log(START + number / 12_000 * SECOND, body)
    };
    logs_of("cache", (0..120_000).map(line))
}

/// A tenth of them is purged.
fn purged() -> Export {
    leaky("bank", START + 1001, 200)
}

fn settings() -> [(&'static str, Value); 4] {
    let query = "level:error | stats count() by service";
    let rules = json!([{ "query": "level:debug", "retention": "99years" }]);
    [
        (
            "/api/v1/retention",
            json!({ "retention": "100years", "rules": rules }),
        ),
        ("/api/v1/saved/searches/errors", json!({ "query": query })),
        (
            "/api/v1/saved/dashboards/errors",
            json!({ "panels": [{ "title": "Errors", "query": query }] }),
        ),
        (
            "/api/v1/saved/alerts/errors",
            json!({ "query": query, "window": "5m", "every": "30s", "above": 0.5 }),
        ),
    ]
}

fn masking() -> Value {
    json!({ "cards": true, "keys": ["cvv"], "patterns": [r"vip-\d+"] })
}

/// Its service is masked too. The first two differ only in what is masked, and the last is purged.
fn masked() -> Export {
    let bodies = [
        (0, "paid 4111111111111111"),
        (0, "paid 4000000000061111"),
        (2, "checked cvv=123"),
        (4, "refunded 4111111111111111"),
    ];
    logs_of("vip-7", bodies.map(|it| log(START + 1001 + it.0, it.1)))
}

/// What feature level 3 has added. Only recent and dense rows get a timeline.
async fn add_level_3(bed: &Bed) {
    // As in `dense`, its times are too few for an identity.
    let start = (now() / (60 * SECOND) - 5) * 60 * SECOND;
    let line = |number: u64| {
        let body = ["up", "down"][number as usize / 1000 % 2];
        log(start + number / 62_000 * 3 * SECOND, body)
    };
    // Its reply warns that not all texts were parsed.
    let dense = logs_of("link", (0..620_000).map(line));
    assert_eq!(bed.client(0).send(&dense).await.unwrap().rejected, 0);
    let prefix = format!("{}timeline/", Store::S3_PREFIX);
    let count = async || bed.bucket.objects(&prefix).await.unwrap().len();
    eventually("it has a timeline", count, |count| *count > 0).await;

    let mute = json!({ "service": "noisy", "level": "info", "for": "1h" });
    for request in [
        bed.client(0).put("/api/v1/masking").json(&masking()),
        bed.client(0).post("/api/v1/mutes").json(&mute),
    ] {
        let (status, said) = call(request).await;
        assert_eq!(status, 200, "{said}");
    }
    bed.store(&masked()).await;
    let request = json!({ "query": "refunded", "from": rfc3339(START) });
    let (_, purge) = call(bed.client(0).post("/api/v1/purges").json(&request)).await;
    until_purge_is(bed, &purge, "erased").await;
}

async fn check_level_3(bed: &Bed) {
    let (fleet, masked) = (bed.cluster.fleet("ingest"), masked());
    fleet.retry(|client| client.send(&masked)).await.unwrap();
    assert_eq!(
        call(bed.client(0).get("/api/v1/masking")).await.1,
        masking()
    );
    let sql = json!({ "sql": "SELECT body FROM logs WHERE service LIKE 'masked-%' ORDER BY 1" });
    let (_, answer) = call(bed.client(0).post("/api/v1/sql").json(&sql)).await;
    let paid = ["paid ************1111"];
    assert_eq!(answer["rows"], json!([["checked cvv=***"], paid, paid]));
    let sql = json!({ "sql": "SELECT min(time) FROM logs WHERE service IN ('link', 'noisy')" });
    let (_, answer) = call(bed.client(0).post("/api/v1/sql").json(&sql)).await;
    assert_eq!(answer["muted"][0]["service"], "noisy");
    // Both bounds lie within the summary's periods, so the timeline counts the edges.
    let start = format!("TIMESTAMP '{}'", answer["rows"][0][0].as_str().unwrap());
    let times = format!(
        "time >= {start} + INTERVAL '3 seconds' AND time < {start} + INTERVAL '24 seconds'"
    );
    let rows = format!("logs WHERE has_token(body, 'down') AND {times}");
    assert_eq!(bed.count(&rows).await, 217_000);
}

pub async fn make(binary: PathBuf) -> Objects {
    let spec = forgetful_node("all").flag("id-shards", 3);
    let mut bed = Bed::stopped([spec.flag("retention", "100years")]);
    bed.cluster.nodes[0].binary = binary;
    bed.cluster.start_stopped().await.unwrap();
    for (path, body) in settings() {
        let (status, said) = call(bed.client(0).put(path).json(&body)).await;
        assert_eq!(status, 200, "{said}");
    }
    bed.store(&dense()).await;
    bed.store(&purged()).await;
    let request = json!({ "query": SECRETS[0], "from": rfc3339(START) });
    let (_, purge) = call(bed.client(0).post("/api/v1/purges").json(&request)).await;
    until_purge_is(&bed, &purge, "erased").await;
    if levels(&bed.cluster).await[0] >= 3 {
        add_level_3(&bed).await;
    }
    let backlog = async || bed.client(0).status().await.unwrap().compaction_backlog;
    eventually("all is derived", backlog, |backlog| *backlog == 0).await;
    for folder in ["summary/", "checkpoints/", "ids/", "tombstones/"] {
        let prefix = format!("{}{folder}", Store::S3_PREFIX);
        let count = async || bed.bucket.objects(&prefix).await.unwrap().len();
        eventually(folder, count, |count| *count > 0).await;
    }

    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.cluster.nodes[0].spec = node("ingest,query,catalog");
    bed.cluster.start_stopped().await.unwrap();
    // The catalog only names the first file, and holds the bytes of the second.
    for numbers in [0..10_000, 10_000..10_020] {
        bed.store(&numbered(START + 1001, numbers)).await;
    }
    bed.cluster.kill_all();
    objects_of(&bed).await
}

async fn check(mut bed: Bed) {
    bed.cluster.start_stopped().await.unwrap();
    // No retry adds a row, whether its ids are in a segment, a data file or the catalog.
    let fleet = bed.cluster.fleet("ingest");
    // Each piece has its first try's service.
    let [large, small] = [700..900, 10_007..10_020].map(|it| numbered(START + 1001, it));
    for export in [purged(), large, small] {
        fleet.retry(|client| client.send(&export)).await.unwrap();
    }
    for (condition, count) in [
        ("service <> 'link' AND service NOT LIKE 'masked-%'", 130_200),
        ("service = 'bank'", 180),
        ("service = 'cache' AND has_token(body, 'miss')", 40_000),
        ("service = 'cache' AND body ~ 'ca.he'", 80_000),
        (&format!("has_token(body, '{}')", SECRETS[0]), 0),
    ] {
        let rows = format!("logs WHERE {condition}");
        assert_eq!(bed.count(&rows).await, count, "{rows}");
    }
    for (path, sent) in settings() {
        let (_, got) = call(bed.client(0).get(path)).await;
        for (field, value) in sent.as_object().unwrap() {
            assert_eq!(&got[field], value, "{path}");
        }
    }
    let has_level_3 = levels(&bed.cluster).await[0] >= 3;
    if has_level_3 {
        check_level_3(&bed).await;
    }
    let all = if has_level_3 { 750_203 } else { 130_200 };
    assert_eq!(bed.count("logs").await, all);
    let said = bed.log(0);
    assert!(!said.contains("damaged") && !said.contains("ids are lost"));
}

pub fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/e2e/operation/full_samples")
}

#[tokio::test]
async fn every_full_sample_can_be_served_and_recovered() {
    for sample in std::fs::read_dir(folder()).unwrap() {
        let sample = sample.unwrap().path();
        println!("See docs/formats.md if this fails on {}", sample.display());
        let mut objects = read_sample(&sample);
        let bed = restore(&objects).await;
        let (is_sound, said) = verify(&bed, &[]).await;
        let days = 1 + u8::from(manifest(&objects)["format"].as_u64() >= Some(7));
        assert!(
            is_sound && said.contains(&format!("with {days} summar")),
            "{said}"
        );
        check(bed).await;

        objects.retain(|path, _| !path.starts_with("catalog/"));
        let bed = restore(&objects).await;
        recover(&bed).await;
        check(bed).await;
    }
}
