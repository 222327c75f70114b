//! A purge reaches what is left of expired records, in the day that the retention's end divides.

use std::collections::BTreeSet;

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::{Value, json};
use stratum_lab::s3::Family;

use super::{SECRETS, call, places_with_the_secret, until_purge_is};
use crate::bed::{Bed, eventually, forgetful_node};
use crate::records::{DAY, attributes, log, logs_of, now};

const HOUR: u64 = DAY / 24;

fn yesterday() -> u64 {
    now() / DAY * DAY - DAY
}

async fn expire_before(bed: &Bed, time: u64) {
    let retention = json!({ "retention": format!("{}s", (now() - time) / 1_000_000_000) });
    let (status, reply) = call(bed.client(0).put("/api/v1/retention").json(&retention)).await;
    assert_eq!(status, 200, "{reply}");
}

async fn purge(bed: &Bed, query: &str, dry_run: bool) -> Value {
    let request = json!({ "query": query, "from": "now-20d", "dry_run": dry_run });
    let (status, purge) = call(bed.client(0).post("/api/v1/purges").json(&request)).await;
    assert_eq!(status, 200, "{purge}");
    purge
}

async fn until_there_are(bed: &Bed, family: Family, count: usize) {
    let objects = async || bed.objects(&[family]).await.len();
    eventually("so many objects are left", objects, |it| *it == count).await;
}

#[tokio::test]
async fn a_purge_of_an_id_finds_expired_rows_whose_index_is_gone() {
    let (bed, day) = (Bed::start([forgetful_node("all")]).await, yesterday());
    // So many ids keep the morning's index from merging with the evening's.
    let paid = |at: u64| LogRecord {
        trace_id: rand::random::<[u8; 16]>().to_vec(),
        ..log(
            day + 6 * HOUR + at,
            &format!(
                "paid {}",
                rand::random_range(10u64.pow(15)..4 * 10u64.pow(15))
            ),
        )
    };
    let leak = log(day + 6 * HOUR, &format!("paid {}", SECRETS[1]));
    bed.store(&logs_of("shop", (1..60_000).map(paid).chain([leak])))
        .await;
    until_there_are(&bed, Family::Index, 1).await;
    bed.store(&logs_of(
        "shop",
        [log(day + 18 * HOUR, "paid 5000000000000000")],
    ))
    .await;
    until_there_are(&bed, Family::Index, 2).await;
    until_there_are(&bed, Family::Data, 1).await;

    expire_before(&bed, day + 12 * HOUR).await;
    let indexes =
        async || Vec::from_iter(bed.objects(&[Family::Index]).await.iter().map(|it| it.size));
    eventually("only the evening's is left", indexes, |it| {
        matches!(it[..], [..10_000])
    })
    .await;
    assert_eq!(
        purge(&bed, &format!("/{}|none/", SECRETS[1]), true).await["rows"],
        1
    );
    assert_eq!(purge(&bed, SECRETS[1], true).await["rows"], 1);
}

/// The places that have the secret once it is purged, if only expired logs had it, with these attributes too.
async fn left_of_expired_logs(pairs: &[(&str, &str)]) -> BTreeSet<String> {
    let (bed, day) = (Bed::start([forgetful_node("all")]).await, yesterday());
    let shipped = |hour, count| {
        logs_of(
            "shop",
            (0..count).map(|at| log(day + hour * HOUR + at, "shipped")),
        )
    };
    let leaked = |at| LogRecord {
        attributes: attributes(pairs),
        ..log(day + 6 * HOUR + at, &format!("charged {}", SECRETS[0]))
    };
    bed.store(&logs_of("shop", (0..60_000).map(leaked))).await;
    bed.store(&shipped(18, 60_000)).await;
    let places = async || places_with_the_secret(&bed).await;
    eventually("it is summarized", places, |it| it.contains("summary")).await;
    until_there_are(&bed, Family::Summary, 1).await;
    until_there_are(&bed, Family::Data, 1).await;

    expire_before(&bed, day + 12 * HOUR).await;
    let mut looks = 0;
    let merge_and_count = async || {
        // A new file has the day merged again, once it is quiet.
        looks += 1;
        if looks % 300 == 60 {
            bed.store(&shipped(19, 100)).await;
        }
        purge(&bed, SECRETS[0], true).await["rows"].clone()
    };
    eventually(
        "the expired rows have left their file",
        merge_and_count,
        |it| *it == 0,
    )
    .await;
    until_purge_is(&bed, &purge(&bed, SECRETS[0], false).await, "erased").await;
    assert_eq!(bed.count("logs").await, 60_000 + (looks + 240) / 300 * 100);
    places().await
}

#[tokio::test]
async fn a_purge_erases_the_words_of_expired_rows_that_only_a_summary_has() {
    let left = left_of_expired_logs(&[("holder", SECRETS[0])]).await;
    assert_eq!(left, BTreeSet::new());
}

#[tokio::test]
async fn known_issue_a_file_keeps_the_attribute_names_of_its_expired_rows() {
    let left = left_of_expired_logs(&[(SECRETS[0], "1")]).await;
    assert_eq!(left, ["data".to_owned()].into());
}
