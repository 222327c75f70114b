//! The audit trail.

use serde_json::{Value, json};
use stratum_lab::client::Client;

use super::{KeyFile, client, status};
use crate::bed::{Bed, eventually};

const CARD: &str = "4111111111111111";

fn in_trail(client: &Client, sql: &str) -> reqwest::RequestBuilder {
    let request = client.post("/api/v1/sql").json(&json!({ "sql": sql }));
    request.header("stratum-tenant", "_audit")
}

#[tokio::test]
async fn it_tells_administrators_who_asked_and_changed_what_and_keeps_no_value() {
    let keys = KeyFile::new();
    let secrets = [("ann", "read,edit"), ("root", "admin")]
        .map(|(name, scopes)| keys.add_with("shop", scopes, &["--name", name]));
    // The first cannot store its events by itself.
    let nodes = ["query", "all"].map(|roles| keys.node(roles).env("STRATUM_AUDIT", "true"));
    let bed = Bed::start(nodes).await;
    let [ann, root] = secrets.each_ref().map(|key| client(&bed, 0, key));

    let search =
        json!({ "query": format!("service:pay {CARD}"), "filters": [format!("{CARD}:x")] });
    for (request, expected) in [
        (ann.post("/api/v1/search").json(&search), 200),
        (
            ann.post("/api/v1/search")
                .json(&json!({ "from": CARD, "signal": CARD })),
            400,
        ),
        (ann.get(&format!("/api/traces/{CARD}")), 404),
        (
            ann.put("/api/v1/saved/searches/cards")
                .json(&json!({ "query": "level:error" })),
            200,
        ),
        (ann.get("/api/v1/status"), 200),
        (ann.get("/metrics"), 403),
        (in_trail(&ann, "SELECT * FROM logs"), 403),
        (
            root.post("/v1/logs")
                .header("stratum-tenant", "_audit")
                .json(&json!({})),
            403,
        ),
        (
            root.put("/api/v1/retention")
                .json(&json!({ "retention": "7d" })),
            200,
        ),
    ] {
        assert_eq!(status(request).await, expected);
    }
    let (url, sql) = (
        format!("grpc://{}", bed.cluster.nodes[0].grpc()),
        format!("SELECT {CARD}"),
    );
    super::over_flight(&secrets[0], &[&url, "frame", &sql, "len(frame)"]);

    let read = async |sql: &str| {
        in_trail(&root, sql)
            .send()
            .await
            .unwrap()
            .json::<Value>()
            .await
            .unwrap()["rows"]
            .take()
    };
    // The driver makes some calls without a statement, too.
    let events = async || {
        read("SELECT attributes['status_code'] || ' ' || body FROM logs WHERE body NOT LIKE '%{method} ?' ORDER BY time LIMIT 8")
            .await
    };
    assert_eq!(
        eventually("they are stored", events, |it| it[7].is_array()).await,
        json!([
            ["200 key:ann POST /api/v1/search service:pay ? ?:?"],
            ["400 key:ann POST /api/v1/search"],
            ["404 key:ann GET /api/traces/{id} ?"],
            ["200 key:ann PUT /api/v1/saved/searches/{name} cards level:error"],
            ["403 key:ann GET /metrics"],
            ["403 key:ann POST /api/v1/sql"],
            ["200 key:root PUT /api/v1/retention 7d"],
            ["200 key:ann POST /arrow.flight.protocol.FlightService/{method} ? SELECT ?"],
        ])
    );
    assert!(!read("SELECT * FROM logs").await.to_string().contains(CARD));
}
