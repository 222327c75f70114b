//! Someone who is limited to some services.

use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::{Value, json};
use stratum_lab::client::Client;

use super::{KeyFile, client, status};
use crate::{
    bed::{BINARY, Bed, eventually, status_of},
    records::*,
    search::line,
};

/// Every name and value of the other service has it, and no request does.
const MARK: &str = "secret";
const TRACE: u128 = 0x4bf9_2f35_77b3_4da6_a3ce_929d_0e0e_4736;
const EVERY_SCOPE: &str = "read,write,edit,purge,admin,metrics";

/// What a route owes someone who is limited.
enum Duty {
    /// With this query string and body it tells others of the other service, and not them.
    Hides(&'static str, Value),
    /// With this query string, which selects only the other service, it tells others more than it tells them.
    /// They get this.
    Counts(&'static str, &'static str),
    /// It tells of no service. The description's example is answered.
    Answers,
    /// The example gets a 403.
    Refuses,
}

/// A new route must be entered here.
fn duty(method: &str, path: &str) -> Duty {
    let hides = |body| Duty::Hides("", body);
    match (method, path.trim_start_matches("/api/v1/")) {
        ("post", "search" | "search/fields" | "search/patterns") => hides(json!({})),
        ("post", "search/tail") => hides(json!({ "after": "FIRST", "wait_ms": 0 })),
        ("post", "search/values") => hides(json!({ "field": "service" })),
        ("post", "search/table") => hides(json!({ "query": "| stats count() by service" })),
        ("post", "search/hints") => hides(json!({ "query": "service:sekret-db" })),
        ("post", "search/difference" | "search/suspects") => hides(json!({ "from": "INCIDENT" })),
        ("post", "sql") => hides(
            json!({ "sql": "SELECT DISTINCT s.name FROM logs l JOIN spans s USING (trace_id)" }),
        ),
        ("post", "/mcp") => hides(
            json!({ "jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": { "name": "fields", "arguments": {} } }),
        ),
        ("post", "alerts/preview") => {
            hides(json!({ "rule": rule(json!(["*"])), "from": "now-2m" }))
        }
        ("get", "/api/traces") => Duty::Hides("service=cart", Value::Null),
        ("get", "/api/v3/traces" | "/api/v3/trace-summaries") => Duty::Hides(
            "query.service_name=cart&query.start_time_min=2020-01-01T00:00:00Z&query.start_time_max=2100-01-01T00:00:00Z",
            Value::Null,
        ),
        ("get", "/api/operations" | "/api/v3/operations") => {
            Duty::Hides("service=%73ecret-db", Value::Null)
        }
        (
            "get",
            "/api/services"
            | "/api/v3/services"
            | "/api/services/{service}/operations"
            | "/api/dependencies"
            | "/api/traces/{id}"
            | "/api/v3/traces/{id}"
            | "alerts"
            | "usage",
        ) => hides(Value::Null),
        (_, "/loki/api/v1/query_range" | "/loki/api/v1/index/volume") => {
            Duty::Hides("query={service_name=~`.%2B`}", Value::Null)
        }
        (_, "/loki/api/v1/query") => {
            Duty::Hides("query=rate({service_name=~`.%2B`}[1h])", Value::Null)
        }
        (_, "/loki/api/v1/series" | "/loki/api/v1/label/{name}/values") => hides(Value::Null),
        (_, "/loki/api/v1/labels") => {
            Duty::Counts("query={service_name=`%73ecret-db`}", r#""data":[]"#)
        }
        (_, "/loki/api/v1/index/stats") => {
            Duty::Counts("query={service_name=`%73ecret-db`}", r#""entries":0,"#)
        }
        ("get", saved) if saved.starts_with("saved/") => hides(Value::Null),
        (_, saved) if saved.starts_with("saved/") => Duty::Refuses,
        // Their numbers are checked apart.
        ("post", "search/histogram") | ("get", "status") => Duty::Answers,
        ("post", "search/steps") | ("get", "me" | "retention" | "openapi.json" | "/ready") => {
            Duty::Answers
        }
        (
            "get",
            "/elasticsearch"
            | "/elasticsearch/"
            | "/elasticsearch/_license"
            | "/elasticsearch/_cluster/health"
            | "/_cluster/health"
            | "/_cat/health",
        ) => Duty::Answers,
        // These examples have no record, and the next are of other services.
        ("post", "/v1/traces" | "/v1/lines" | "/loki/api/v1/push") => Duty::Answers,
        ("post", "/lenient/loki/api/v1/push") => Duty::Answers,
        (
            _,
            "/v1/logs"
            | "/otlp/v1/logs"
            | "lines"
            | "/_bulk"
            | "/trace/_bulk"
            | "/{index}/_bulk"
            | "/elasticsearch/{index}/_bulk",
        ) => Duty::Refuses,
        ("get", "mutes") => Duty::Answers,
        (_, "mutes" | "mutes/{id}") => Duty::Refuses,
        ("put", "retention") | ("get", "/metrics") | ("post", "audit/fingerprints") => {
            Duty::Refuses
        }
        (
            _,
            "masking" | "purges" | "purges/sweep" | "purges/{id}" | "retention/preview"
            | "usage/metrics",
        ) => Duty::Refuses,
        _ => panic!("what does {method} {path} owe someone who is limited to some services?"),
    }
}

fn rule(services: Value) -> Value {
    json!({ "query": "| stats count() by service", "window": "1h", "every": "5s", "above": 0, "services": services })
}

/// Half an hour of both services in one trace. The other one fails from `incident` on.
async fn store_both(client: &Client, incident: u64) {
    let times = || (0..1800).map(|it| incident + it * SECOND - 1500 * SECOND);
    let added = |time| opentelemetry_proto::tonic::logs::v1::LogRecord {
        trace_id: TRACE.to_be_bytes().into(),
        ..log(time, "added")
    };
    let other = |time| match time < incident {
        true => line(time, "info", "secret kept", &[]),
        false => line(time, "error", "secret lost", &[("secret.field", "secret")]),
    };
    let called = Span {
        parent_span_id: 1_u64.to_be_bytes().into(),
        ..span(TRACE, 2, "secret call", incident)
    };
    for export in [
        logs_of(
            "cart",
            times()
                .skip(1)
                .map(|it| log(it, "added"))
                .chain([added(incident + 1)]),
        ),
        logs_of("secret-db", times().map(other)),
        spans_of("cart", [span(TRACE, 1, "add", incident)]),
        spans_of("secret-db", [called]),
    ] {
        eventually(
            "it is stored",
            async || client.send(&export).await,
            Result::is_ok,
        )
        .await
        .unwrap();
    }
}

/// The status and the body, once the status is final.
async fn answer(request: reqwest::RequestBuilder) -> (u16, String) {
    let ask = async || {
        let reply = request.try_clone().unwrap().send().await.unwrap();
        (reply.status().as_u16(), reply.text().await.unwrap())
    };
    eventually("it is answered", ask, |it| ![429, 503, 504].contains(&it.0)).await
}

async fn json_of(request: reqwest::RequestBuilder) -> Value {
    answer(request).await.1.parse().unwrap()
}

#[tokio::test]
async fn every_route_keeps_to_the_limit() {
    let keys = KeyFile::new();
    let secrets =
        [&[][..], &["--services", "ca*t,web"]].map(|it| keys.add_with("shop", EVERY_SCOPE, it));
    // So that it has every route. The provider is never called, and any file holds a secret.
    let node = keys
        .node("all")
        .flag("oidc-issuer", "http://127.0.0.1:0")
        .flag("oidc-client-id", "stratum");
    let bed = Bed::start([node.flag("oidc-client-secret-file", keys.path().display())]).await;
    let [unlimited, limited] = secrets.each_ref().map(|key| client(&bed, 0, key));
    let first = json_of(unlimited.get("/api/v1/status")).await["snapshot"].to_string();
    let incident = now() - 600 * SECOND;
    store_both(&unlimited, incident).await;
    for (kind, mut document) in [
        ("searches", json!({ "query": "" })),
        ("dashboards", json!({ "panels": [] })),
        ("alerts", rule(Value::Null)),
    ] {
        document["description"] = MARK.into();
        assert_eq!(
            answer(
                unlimited
                    .put(&format!("/api/v1/saved/{kind}/errors"))
                    .json(&document)
            )
            .await
            .0,
            200
        );
    }
    let own = json_of(
        limited
            .put("/api/v1/saved/alerts/own")
            .json(&rule(Value::Null)),
    )
    .await;
    assert_eq!(own["services"], json!(["ca*t", "web"]));
    let states = async || answer(unlimited.get("/api/v1/alerts")).await.1;
    eventually("both rules fire", states, |it| {
        it.matches(r#""state":"firing""#).count() == 2
    })
    .await;
    let backlog = async || json_of(unlimited.get("/api/v1/status")).await;
    eventually("summaries answer", backlog, |it| {
        it["compaction_backlog"] == 0
    })
    .await;

    let description = json_of(unlimited.get("/api/v1/openapi.json")).await;
    let paths = description["paths"].as_object().unwrap().iter();
    // Those take nobody's key.
    for (path, methods) in paths.filter(|it| !it.0.starts_with("/auth/")) {
        for (method, operation) in methods.as_object().unwrap() {
            let ask = async |client: &Client, query: &str, media_type: &str, body: String| {
                let path = (path
                    .replace("{id}", &format!("{TRACE:x}"))
                    .replace("{service}", "%73ecret-db"))
                .replace("label/{name}", "label/service_name")
                .replace("{name}", "errors")
                .replace("{index}", "shop");
                let (http, request) = client
                    .get(&format!("{path}?{query}"))
                    .header("content-type", media_type)
                    .body(body)
                    .build_split();
                let mut request = request.unwrap();
                *request.method_mut() = method.to_uppercase().parse().unwrap();
                answer(reqwest::RequestBuilder::from_parts(http, request)).await
            };
            let duty = duty(method, path);
            let (status, told) = if let Duty::Hides(query, body) = &duty {
                let body = (Some(body).filter(|it| !it.is_null()))
                    .map_or(String::new(), Value::to_string)
                    .replace("\"FIRST\"", &first)
                    .replace("INCIDENT", &rfc3339(incident));
                let control = ask(&unlimited, query, "application/json", body.clone()).await;
                assert!(control.1.contains(MARK), "{method} {path}: {control:?}");
                ask(&limited, query, "application/json", body).await
            } else if let Duty::Counts(query, nothing) = duty {
                let control = ask(&unlimited, query, "text/plain", String::new()).await;
                let own = ask(&limited, query, "text/plain", String::new()).await;
                let is_hidden =
                    control.0 == 200 && !control.1.contains(nothing) && own.1.contains(nothing);
                assert!(is_hidden, "{method} {path}: {control:?} {own:?}");
                own
            } else {
                let mut contents = operation["requestBody"]["content"]
                    .as_object()
                    .into_iter()
                    .flatten();
                let example = contents
                    .find_map(|(media_type, it)| Some((media_type.as_str(), it.get("example")?)));
                let (media_type, body) = example.unwrap_or(("text/plain", &Value::Null));
                ask(
                    &limited,
                    "",
                    media_type,
                    body.as_str().map_or(body.to_string(), str::to_owned),
                )
                .await
            };
            let expected: &[u16] = match duty {
                Duty::Hides(..) if path.ends_with("{name}") => &[404],
                Duty::Hides(..) | Duty::Counts(..) => &[200],
                Duty::Answers => &[200, 204],
                Duty::Refuses => &[403],
            };
            let tells = told.contains(MARK) && !path.ends_with("openapi.json");
            assert!(
                expected.contains(&status) && !tells,
                "{method} {path}: {status} {told}"
            );
        }
    }

    let histogram = json_of(limited.post("/api/v1/search/histogram").body("{}")).await;
    assert_eq!(
        json!([histogram["total"], histogram["stats"]["bytes_total"]]),
        json!([1800, 0])
    );
    let told = json_of(limited.get("/api/v1/status")).await;
    assert!(
        told["rows"].is_null() && told["all_tenants"].is_null(),
        "{told}"
    );
    let url = format!("grpc://{}", bed.cluster.nodes[0].grpc());
    let flight = [
        &*url,
        "frame",
        "SELECT DISTINCT service FROM logs",
        "sorted(frame.service)",
    ];
    assert_eq!(super::over_flight(&secrets[1], &flight), r#"["cart"]"#);
    assert_eq!(
        status_of(limited.send(&logs_of("web", [log(now(), "own")])).await),
        200
    );
}

#[tokio::test]
async fn a_saved_thing_is_seen_and_changed_by_those_whose_services_cover_it() {
    let keys = KeyFile::new();
    let secrets =
        ["*", "pay-*", "pay-eu"].map(|it| keys.add_with("shop", "edit", &["--services", it]));
    let bed = Bed::start([keys.node("all")]).await;
    let [all, team, member] = secrets.map(|key| client(&bed, 0, &key));
    for (services, [sees, changes]) in [
        (json!(["pay-eu"]), [[200, 200], [200, 200]]),
        (json!(["pay-*"]), [[200, 404], [200, 403]]),
        (json!([]), [[200, 200], [403, 403]]),
        (json!(["pay-eu", "web"]), [[404, 404], [403, 403]]),
    ] {
        let (path, document) = (
            "/api/v1/saved/searches/one",
            json!({ "query": "", "services": services }),
        );
        assert_eq!(status(all.put(path).json(&document)).await, 200);
        for (index, client) in [&team, &member].into_iter().enumerate() {
            assert_eq!(status(client.get(path)).await, sees[index], "{services}");
            assert_eq!(
                status(client.put(path).json(&document)).await,
                changes[index],
                "{services}"
            );
        }
    }
}

#[tokio::test]
async fn apply_saves_every_document_that_is_theirs_to_save() {
    let (keys, folder) = (KeyFile::new(), tempfile::tempdir().unwrap());
    let team = keys.add_with("shop", "read,edit", &["--services", "cart"]);
    let anyone = keys.add("shop", "read,edit");
    let bed = Bed::start([keys.node("all")]).await;
    let (anyone, search) = (client(&bed, 0, &anyone), json!({ "query": "level:error" }));
    let path = |number| format!("/api/v1/saved/searches/s{number}");
    assert_eq!(status(anyone.put(&path(0)).json(&search)).await, 200);
    let apply = async |numbers: std::ops::Range<u32>| {
        let named =
            serde_json::Map::from_iter(numbers.map(|it| (format!("s{it}"), search.clone())));
        let file = folder.path().join("team.json");
        std::fs::write(&file, json!({ "searches": named }).to_string()).unwrap();
        let url = format!("http://{}", bed.cluster.nodes[0].http());
        let mut command = tokio::process::Command::new(BINARY);
        command.args(["apply", "--url", &url, "--key", &team]);
        let output = command.arg(file).env("no_proxy", "127.0.0.1").output();
        let output = output.await.unwrap();
        (
            output.status.code(),
            String::from_utf8(output.stderr).unwrap(),
        )
    };
    let (code, said) = apply(0..40).await;
    assert_eq!(code, Some(4), "{said}");
    assert!(said.contains("searches/s0: this name is taken"), "{said}");
    for number in 1..40 {
        assert_eq!(status(anyone.get(&path(number))).await, 200, "{number}");
    }
    assert_eq!(apply(1..40).await, (Some(0), "39 documents saved\n".into()));
}
