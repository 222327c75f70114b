//! Muting a service.

use super::*;

async fn call(node: &AppState, route: &str, body: Json) -> (u16, Json) {
    let reply = send(node, route, &[JSON], body.to_string()).await;
    (reply.status, reply.json())
}

/// How many of the `lines` are rejected, under this `key`.
async fn rejected(node: &AppState, key: &'static str, lines: &[Json]) -> Json {
    let body = String::from_iter(lines.iter().map(|it| format!("{it}\n")));
    let reply = send(
        node,
        "POST /api/v1/lines",
        &[("idempotency-key", key)],
        body,
    )
    .await;
    reply.json()["rejected"].take()
}

#[tokio::test]
async fn a_mute_rejects_only_its_logs_is_shown_and_lets_their_retry_in_once_it_is_over() {
    let node = ready_node().await;
    let earlier = stratum_search::format_time(
        node.catalog().unwrap().clock().unwrap().now - stratum_model::MINUTE,
    );
    let mute = json!({ "service": "cart", "level": "info", "for": "1h" });
    let (status, mute) = call(&node, "POST /api/v1/mutes", mute).await;
    assert_eq!(status, 200, "{mute}");
    let log =
        |service: &str, level: &str| json!({ "service": service, "level": level, "msg": "up" });
    let lines = [
        log("cart", "debug"),
        log("cart", "info"),
        log("cart", "warn"),
        log("shop", "info"),
        json!({ "service": "cart", "msg": "no level" }),
        json!({ "service": "cart", "level": "info", "msg": "late", "time": earlier }),
    ];
    for _ in 0..2 {
        assert_eq!(rejected(&node, "a", &lines).await, 2);
        assert_eq!(rows(&node, "SELECT count(*) FROM logs").await, json!([[4]]));
    }
    let listed = async || send(&node, "GET /api/v1/mutes", &[], "").await.json()["mutes"].take();
    assert_eq!(listed().await, json!([mute]));

    let lift = format!("DELETE /api/v1/mutes/{}", mute["id"].as_str().unwrap());
    assert_eq!(send(&node, &lift, &[], "").await.status, 200);
    assert_eq!(listed().await, json!([]));
    assert_eq!(rejected(&node, "a", &lines).await, 0);
    assert_eq!(rows(&node, "SELECT count(*) FROM logs").await, json!([[6]]));
    for (search, is_thinned) in [
        (json!({ "query": "up" }), true),
        (json!({ "query": "service:cart level:debug up" }), true),
        (json!({ "query": "service:shop up" }), false),
        (json!({ "query": "level:error" }), false),
        (json!({ "signal": "spans" }), false),
        (json!({ "to": earlier }), false),
    ] {
        let (_, answer) = call(&node, "POST /api/v1/search", search.clone()).await;
        assert_eq!(
            answer["muted"][0]["service"] == "cart",
            is_thinned,
            "{search} {answer}"
        );
    }
    for (sql, is_thinned) in [
        ("count(*) FROM logs", true),
        ("body FROM logs WHERE service = 'cart' LIMIT 1", true),
        ("1 FROM spans JOIN logs USING (trace_id)", true),
        ("* FROM logs WHERE service = 'shop'", false),
        ("* FROM logs WHERE level = 'ERROR'", false),
        (&format!("* FROM logs WHERE time < '{earlier}'"), false),
        ("count(*) FROM spans", false),
    ] {
        let request = json!({ "sql": format!("SELECT {sql}") });
        let (status, answer) = call(&node, "POST /api/v1/sql", request).await;
        let is_shown = answer["muted"][0]["service"] == "cart";
        assert_eq!((status, is_shown), (200, is_thinned), "{sql} {answer}");
    }
    for (route, is_thinned) in [
        ("query_range?query={service_name=%22cart%22}", true),
        (
            "query?query=count_over_time({service_name=%22cart%22}[1h])",
            true,
        ),
        ("labels", true),
        ("query_range?query={service_name=%22shop%22}", false),
    ] {
        let reply = send(&node, &format!("GET /loki/api/v1/{route}"), &[], "").await;
        let (status, answer) = (reply.status, reply.json());
        let warning = answer["warnings"][0].as_str();
        let is_shown = warning.is_some_and(|it| it.starts_with("cart was muted from"));
        assert_eq!((status, is_shown), (200, is_thinned), "{route} {answer}");
    }
}

#[tokio::test]
async fn a_mute_is_checked_and_ends_by_itself() {
    let node = ready_node().await;
    for wrong in [
        json!({ "service": "cart" }),
        json!({ "service": "cart", "for": "8d" }),
        json!({ "service": "*", "for": "1h" }),
        json!({ "service": "cart", "for": "1h", "level": "loud" }),
        json!({ "service": "cart", "for": "1h", "levels": "info" }),
    ] {
        assert_eq!(call(&node, "POST /api/v1/mutes", wrong).await.0, 400);
    }
    assert_eq!(
        call(
            &node,
            "POST /api/v1/mutes",
            json!({ "service": "cart", "for": "1s" })
        )
        .await
        .0,
        200
    );
    let is_stored = async {
        while rejected(&node, "a", &[json!({ "service": "cart", "msg": "up" })]).await != 0 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_mins(4), is_stored)
        .await
        .unwrap();
    assert_eq!(rows(&node, "SELECT count(*) FROM logs").await, json!([[1]]));
}

#[tokio::test]
async fn a_lifted_mute_is_named_for_the_later_times_of_logs_that_it_rejected() {
    let node = ready_node().await;
    let now = node.catalog().unwrap().clock().unwrap().now;
    let ahead = |hours| stratum_search::format_time(now + hours * stratum_model::HOUR);
    let mute = json!({ "service": "cart", "for": "7d" });
    let (_, mute) = call(&node, "POST /api/v1/mutes", mute).await;
    let line = json!({ "service": "cart", "msg": "up", "time": ahead(2) });
    assert_eq!(rejected(&node, "a", &[line]).await, 1);
    let lift = format!("DELETE /api/v1/mutes/{}", mute["id"].as_str().unwrap());
    assert_eq!(send(&node, &lift, &[], "").await.status, 200);
    for (hours, is_named) in [(1, true), (30, false)] {
        let search = json!({ "from": ahead(hours), "to": ahead(hours + 2) });
        let (_, answer) = call(&node, "POST /api/v1/search", search).await;
        assert_eq!(
            answer["muted"][0]["service"] == "cart",
            is_named,
            "{answer}"
        );
    }
    let stats = "GET /loki/api/v1/index/stats?query={service_name=%22cart%22}";
    assert_eq!(
        send(&node, stats, &[], "").await.headers["stratum-muted"],
        "true"
    );
}
