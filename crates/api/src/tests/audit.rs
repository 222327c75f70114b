//! The audit writer, in front of an ingester that refuses it.

use http::{HeaderMap, StatusCode};
use stratum_http::{
    Node,
    audit::{Recorded, writer::AuditWriter},
};

use crate::testing::*;

#[tokio::test]
async fn a_batch_is_sent_again_unless_it_is_refused_for_good() {
    for (status, is_sent_again) in [
        (StatusCode::SERVICE_UNAVAILABLE, true),
        (StatusCode::BAD_REQUEST, false),
        (StatusCode::PAYLOAD_TOO_LARGE, false),
    ] {
        let (node, (sender, mut keys)) =
            (ready_node().await, tokio::sync::mpsc::unbounded_channel());
        let refuse = axum::routing::post(async move |headers: HeaderMap| {
            sender.send(headers["idempotency-key"].clone()).ok();
            status
        });
        let _writer =
            AuditWriter::start(Node::clone(&node), Recorded::Everything, "a".into(), refuse);
        let mut next_key = async || {
            send(&node, "POST /api/v1/search", &[JSON], "{}").await;
            keys.recv().await.unwrap()
        };
        assert_eq!(
            next_key().await == next_key().await,
            is_sent_again,
            "{status}"
        );
    }
}
