//! It is a way in like the others. `access::services` tries every route with a limited key, too.

use serde_json::json;
use stratum_lab::s3::Family;

use super::{earlier, lines, push, request, vector};
use crate::{
    access::KeyFile,
    bed::{Bed, eventually, node},
    removal::{SECRETS, call},
};

const ALL: &str = r#"{app=~".+"}"#;

#[tokio::test]
async fn a_key_is_a_token_or_a_password_and_decides_the_tenant_and_the_services() {
    let keys = KeyFile::new();
    let [shop, bank] = ["shop", "bank"].map(|it| keys.add(it, "read,write"));
    let (of_cart, writer) = (
        keys.add_with("shop", "read", &["--services", "cart"]),
        keys.add("shop", "write"),
    );
    let bed = Bed::start([keys.node("all")]).await;
    let with = |key: &str| bed.client(0).clone().with_key(key);
    for (key, app) in [(&shop, "cart"), (&shop, "pay"), (&bank, "vault")] {
        push(&with(key), json!({ "app": app }), json!([[earlier(), app]])).await;
    }
    for (key, expected) in [
        (&shop, &["cart", "pay"][..]),
        (&bank, &["vault"]),
        (&of_cart, &["cart"]),
    ] {
        assert_eq!(lines(&with(key), ALL).await, expected);
        let count = vector(&with(key), &format!("sum(count_over_time({ALL} [2h]))")).await;
        assert_eq!(count[0][1], expected.len().to_string());
    }

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let with_password = |path: &str, key: &str| {
        http.get(format!("{}{path}", bed.client(0).url()))
            .basic_auth("anyone", Some(key))
    };
    let values =
        |key| with_password("/loki/api/v1/label/app/values", key).header("x-scope-orgid", "bank");
    assert_eq!(call(values(&of_cart)).await.1["data"], json!(["cart"]));
    for (request, expected) in [
        (values(&writer), 403),
        (values(&shop[1..]), 401),
        // A browser adds a password that it has been given to any site's requests.
        (values(&shop).header("sec-fetch-site", "cross-site"), 401),
        (with_password("/api/services", &shop), 401),
    ] {
        let reply = request.send().await.unwrap();
        assert_eq!(reply.status(), expected);
        let challenges = reply.headers().get_all("www-authenticate");
        assert!(challenges.iter().all(|it| it == "Bearer"));
    }
}

#[tokio::test]
async fn a_query_counts_against_its_tenants_limit() {
    let keys = KeyFile::new();
    let key = keys.add("shop", "read");
    keys.append("[limits.shop]\nconcurrent_queries = 1");
    let bed = Bed::start([keys.node("all")]).await;
    let client = bed.client(0).clone().with_key(&key);
    let wait_for_rows = async {
        loop {
            let tail = client
                .post("/api/v1/search/tail")
                .json(&json!({ "wait_ms": 30_000 }));
            tail.send().await.unwrap();
        }
    };
    let labels = async || {
        request(&client, "labels", &[])
            .send()
            .await
            .unwrap()
            .status()
    };
    tokio::select! {
        () = wait_for_rows => {}
        _ = eventually("it is refused", labels, |it| *it == 429) => {}
    }
}

#[tokio::test]
async fn the_audit_trail_has_each_query_without_its_values() {
    let keys = KeyFile::new();
    let secrets = ["read", "admin"].map(|it| keys.add_with("shop", it, &["--name", it]));
    let bed = Bed::start([keys.node("all").env("STRATUM_AUDIT", "true")]).await;
    let [reader, admin] = secrets.map(|key| bed.client(0).clone().with_key(&key));
    let query = format!(r#"{{app="pay"}} |= "{}""#, SECRETS[1]);
    lines(&reader, &query).await;
    let form = url::form_urlencoded::Serializer::new(String::new())
        .append_pair("query", &query)
        .finish();
    let post = reader.post("/loki/api/v1/query_range").body(form);
    assert_eq!(
        call(post.header("content-type", "application/x-www-form-urlencoded"))
            .await
            .0,
        200
    );

    let sql = json!({ "sql": "SELECT body FROM logs WHERE body LIKE 'key:read%' ORDER BY time" });
    let read = async || {
        let request = admin.post("/api/v1/sql").header("stratum-tenant", "_audit");
        call(request.json(&sql)).await.1["rows"].take()
    };
    let events = eventually("both are recorded", read, |it| it[1].is_array()).await;
    for (at, method) in ["GET", "POST"].into_iter().enumerate() {
        let event = events[at][0].as_str().unwrap();
        assert!(
            event.starts_with(&format!("key:read {method} /loki/api/v1/query_range ")),
            "{event}"
        );
        assert!(
            event.contains("|=") && !event.contains(SECRETS[1]),
            "{event}"
        );
    }
}

#[tokio::test]
async fn a_file_that_cannot_be_read_fails_the_query_rather_than_shorten_its_answer() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    push(
        bed.client(0),
        json!({ "app": "pay" }),
        json!([[earlier(), "paid"]]),
    )
    .await;
    let look = async || bed.objects(&[Family::Data]).await;
    let file = eventually("it is uploaded", look, |it| !it.is_empty())
        .await
        .remove(0);
    // Later commits, so that the last one does not carry the file.
    for app in ["cart", "web"] {
        push(
            bed.client(0),
            json!({ "app": app }),
            json!([[earlier(), "up"]]),
        )
        .await;
    }
    let path = &file.path[stratum_lab::cluster::Store::S3_PREFIX.len()..];
    let length = bed.bucket.read(&file.path).await.unwrap().len();
    bed.put(path, vec![0; length]).await;
    bed.cluster.add(node("query")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let request = request(
        bed.client(1),
        "query_range",
        &[("query", ALL), ("since", "2h")],
    );
    let (status, reply) = call(request).await;
    assert_eq!(
        (status, &reply["status"]),
        (503, &json!("error")),
        "{reply}"
    );
}
