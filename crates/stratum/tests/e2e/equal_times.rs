//! Logs of one time come back in the order in which they were sent.

use serde_json::{Value, json};

use crate::bed::{Bed, eventually, node};
use crate::records::*;
use crate::search::{ask, cells, line};

async fn pages(bed: &Bed, query: &str, order: &str, limit: usize) -> Vec<String> {
    let (mut bodies, mut cursor) = (Vec::new(), Value::Null);
    loop {
        let request = json!({ "query": query, "order": order, "limit": limit, "cursor": cursor });
        let mut page = ask(bed, "", request).await;
        bodies.extend(cells(&page, "/body"));
        cursor = page["next"].take();
        if cursor.is_null() {
            return bodies;
        }
    }
}

async fn check_order(bed: &Bed, sent: &[String]) {
    for limit in [7, 100] {
        for (query, order) in [("", "oldest"), ("| sort time", "newest")] {
            assert_eq!(pages(bed, query, order, limit).await, sent);
        }
        for (query, order) in [("", "newest"), ("| sort -time", "oldest")] {
            assert!(pages(bed, query, order, limit).await.iter().rev().eq(sent));
        }
    }
}

#[tokio::test]
async fn equal_times_keep_their_order_across_requests_nodes_pages_and_merges() {
    let mut bed = Bed::start([node("ingest,query,catalog"), node("ingest")]).await;
    let (fine, mut sent) = (now(), Vec::new());
    let before = ask(&bed, "", json!({ "query": "" })).await["snapshot"].take();
    for time in [fine - fine % SECOND, fine] {
        for (request, count) in [9, 1, 1, 5].into_iter().enumerate() {
            let logs = Vec::from_iter((0..count).map(|_| {
                let body = format!("step {}", sent.len() * 37 % 101);
                // A file keeps errors apart.
                let level = ["INFO", "ERROR", "INFO"][sent.len() % 3];
                sent.push(body.clone());
                line(time, level, &body, &[])
            }));
            let export = logs_of(["shop", "bank"][request / 2], logs);
            bed.client(request % 2).send(&export).await.unwrap();
        }
    }
    check_order(&bed, &sent).await;
    let tail = ask(&bed, "/tail", json!({ "query": "", "after": before })).await;
    assert_eq!(cells(&tail, "/body"), sent);

    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let status = async || bed.client(0).status().await;
    eventually("the files are merged", status, |status| {
        (status.as_ref()).is_ok_and(|it| it.compaction_backlog == 0 && it.files < 8)
    })
    .await
    .unwrap();
    check_order(&bed, &sent).await;
}
