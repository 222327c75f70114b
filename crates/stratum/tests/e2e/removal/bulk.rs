//! A bulk document that a purge or a rule keeps out has an item that says so.

use serde_json::{Value, json};

use super::{SECRETS, call, purge_the_secret, rules::drop_level, until_purge_is};
use crate::bed::{Bed, forgetful_node};
use crate::records::{HOUR, now, rfc3339};

/// Each document has the `_id` beside it, unless that is empty.
fn body(documents: &[(&str, &Value)]) -> String {
    let lines =
        |(id, it): &(&str, &Value)| format!("{}\n{it}\n", json!({ "create": { "_id": id } }));
    documents.iter().map(lines).collect()
}

/// The reply's `errors`, and the statuses of its items. Each that fails with a 400 but is an object must give the `reason`.
async fn send(bed: &Bed, agent: &str, body: &str, reason: &str) -> (bool, Vec<u64>) {
    let request = bed.client(0).post("/pay/_bulk").header("user-agent", agent);
    let (status, reply) = call(request.body(body.to_owned())).await;
    assert_eq!(status, 200, "{reply}");
    let statuses = reply["items"].as_array().unwrap().iter().map(|item| {
        if let Some(said) = item["create"]["error"]["reason"].as_str() {
            assert!(said.contains(reason) || said.contains("JSON"), "{said}");
        }
        item["create"]["status"].as_u64().unwrap()
    });
    (reply["errors"] == true, statuses.collect())
}

#[tokio::test]
async fn one_that_equals_a_purged_one_fails_in_every_try() {
    let (bed, time) = (Bed::start([forgetful_node("all")]).await, now() - HOUR);
    let [a, purged, b, c] = [(1, "a"), (2, SECRETS[0]), (3, "b"), (4, "c")].map(|(place, text)| {
        let time = time / 1_000_000 * 1_000_000 + place * 11_111;
        json!({ "@timestamp": rfc3339(time), "message": text })
    });
    let stored = send(&bed, "vector", &body(&[("", &purged)]), "").await;
    assert_eq!(stored, (false, vec![201]));
    until_purge_is(&bed, &purge_the_secret(&bed).await, "removed").await;

    // Its times are certain, so every later try is known by the id of the request.
    let no_object = json!(1);
    let request = [&no_object, &a, &purged, &b, &c].map(|it| ("", it));
    let (request, statuses) = (body(&request), vec![400, 201, 400, 201, 201]);
    for _ in 0..2 {
        let tries = [(); 2].map(|()| send(&bed, "vector", &request, "purged"));
        for reply in futures::future::join_all(tries).await {
            assert_eq!(reply, (true, statuses.clone()));
        }
    }
    assert_eq!(bed.count("logs").await, 3);
    // Fluent Bit would send the batch again for ever.
    for (agent, errors) in [("vector", true), ("Fluent-Bit", false)] {
        let reply = send(&bed, agent, &body(&[("", &purged)]), "purged").await;
        assert_eq!(reply, (errors, vec![400]));
    }
}

#[tokio::test]
async fn so_does_one_that_a_rule_may_have_dropped() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let [kept, dropped, purged] = [("info", "a"), ("debug", "b"), ("debug", SECRETS[0])]
        .map(|(level, text)| json!({ "level": level, "message": text }));
    let request = body(&[
        ("1", &kept),
        ("1", &kept),
        ("2", &purged),
        ("3", &dropped),
        ("2", &purged),
    ]);
    assert_eq!(send(&bed, "vector", &request, "").await.1, [201; 5]);
    until_purge_is(&bed, &purge_the_secret(&bed).await, "removed").await;
    drop_level(&bed, "debug", 1).await;
    for _ in 0..2 {
        let reply = send(&bed, "vector", &request, "sent before").await;
        assert_eq!(reply, (true, vec![201, 201, 400, 201, 400]));
        assert_eq!(bed.count("logs").await, 2);
    }
}
