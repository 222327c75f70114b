//! Words that version 0 of the tokens missed are found, also in a store that it wrote.
//!
//! `older_tokens.json.zst` is the store that commit e3ae1b8 made of [`export`]: of `merged` with an
//! index and a summary, and then of `flushed` with no compactor. It cannot be made again by this code.

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::json;
use stratum_lab::client::Export;

use super::samples::restore;
use crate::bed::{Bed, eventually, node};
use crate::records::{attributes, log, logs_of};
use crate::search::ask;

/// 2024-01-01.
const START: u64 = 1_704_067_200_000_000_000;
/// A word and the body that has it. Those with digits are ids, which the index leads to.
const BODIES: [(&str, &str); 7] = [
    ("cherry", "{\"msg\":\"failed\\ncherry\"}\n"),
    ("damson", " {\"msg\":\"failed\\ndamson\"}"),
    ("grape", r#"{"name":"\ud83d","msg":"failed\ngrape"}"#),
    ("lemon", "\x1b[38:5:196mlemon\x1b[0m"),
    ("mango", "cut \x1b[\x1b[0mmango"),
    ("8f3a77c1", "{\"msg\":\"failed\\n8f3a77c1\"}\n"),
    ("5e2b66d0", "\x1b[38:5:196m5e2b66d0"),
];

fn export(service: &str) -> Export {
    // Filters of words are read only to save many rows.
    let bodies = BODIES
        .map(|it| it.1)
        .into_iter()
        .chain(std::iter::repeat_n("an ordinary line", 25_000));
    let logs = bodies
        .zip(1..)
        .map(|(body, number)| log(START + number * 1_000_000, body));
    let in_attribute = LogRecord {
        attributes: attributes(&[
            ("reply", r#"{"error":"no such:\npay_7c1d55e9"}"#),
            ("zone", "a"),
        ]),
        ..log(START, "refused")
    };
    logs_of(service, logs.chain([in_attribute]))
}

async fn check_each_is_found(bed: &Bed, times: usize) {
    let search = async |route, query| {
        let request =
            json!({ "query": query, "from": "2024-01-01T00:00:00Z", "to": "2024-01-02T00:00:00Z" });
        ask(bed, route, request).await
    };
    for word in BODIES.map(|it| it.0).into_iter().chain(["pay_7c1d55e9"]) {
        assert_eq!(search("/histogram", word).await["total"], times, "{word}");
        let page = search("", word).await;
        assert_eq!(page["rows"].as_array().unwrap().len(), times, "{word}");
    }
    let by_sql = "logs WHERE has_token(values_text(attributes), 'pay_7c1d55e9')";
    assert_eq!(bed.count(by_sql).await, times as u64);
    assert_eq!(
        bed.count("logs WHERE log_pattern(body) = 'lemon'").await,
        times as u64
    );
}

/// Until a word is counted without a data file.
async fn until_summaries_answer(bed: &Bed) {
    let files_read = async || {
        let request = json!({ "query": "cherry", "from": "2024-01-01T00:00:00Z", "to": "2024-01-02T00:00:00Z" });
        ask(bed, "/histogram", request).await["stats"]["files_read"].clone()
    };
    eventually("summaries answer", files_read, |files| *files == 0).await;
}

#[tokio::test]
async fn what_older_tokens_missed_is_found_at_once_and_then_derived_again() {
    let json = zstd::decode_all(&include_bytes!("older_tokens.json.zst")[..]).unwrap();
    let mut bed = restore(&serde_json::from_slice(&json).unwrap()).await;
    bed.cluster.start_stopped().await.unwrap();
    check_each_is_found(&bed, 2).await;
    bed.store(&export("new")).await;
    check_each_is_found(&bed, 3).await;

    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    until_summaries_answer(&bed).await;
    check_each_is_found(&bed, 3).await;
}
