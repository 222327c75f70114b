//! Words are found in any script and however they are dressed, before and after files are merged.

use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValueList, any_value};
use opentelemetry_proto::tonic::logs::v1::LogRecord;

use crate::bed::{Bed, eventually};
use crate::records::*;

#[tokio::test]
async fn filters_and_indexes_cut_tokens_as_scans_do() {
    let bed = Bed::single().await;
    let values = attributes(&[("msg", "failed\nstructured\tpay_1234567")]);
    let structured = LogRecord {
        body: Some(AnyValue {
            value: Some(any_value::Value::KvlistValue(KeyValueList { values })),
        }),
        ..log(now(), "")
    };
    let texts = [
        "ОШИБКА сети",
        "支付timeout了ref7654321号",
        "left—right",
        "\x1b[1;31mred \x1b[0m12345678",
    ];
    // A service and a file for each, so that no row is read for its neighbour's sake.
    for (number, record) in texts
        .map(|body| log(now(), body))
        .into_iter()
        .chain([structured])
        .enumerate()
    {
        bed.store(&logs_of(&format!("service-{number}"), [record]))
            .await;
    }
    let check = async || {
        for needle in [
            "ошибка",
            "timeout",
            "支付",
            "ref7654321",
            "right",
            "red",
            "12345678",
            "structured",
            "pay_1234567",
        ] {
            let from = format!("logs WHERE has_token(body, '{needle}')");
            assert_eq!(bed.count(&from).await, 1, "{needle}");
        }
        for pattern in ["%[1;31mred %", "%;31mred %", "ОШИБКА %"] {
            let from = format!("logs WHERE body LIKE '{pattern}'");
            assert_eq!(bed.count(&from).await, 1, "{pattern}");
        }
    };
    check().await;
    let backlog = async || bed.client(0).status().await.unwrap().compaction_backlog;
    eventually("compaction settles", backlog, |files| *files == 0).await;
    check().await;
}
