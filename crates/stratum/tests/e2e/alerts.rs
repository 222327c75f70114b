//! Saved things and alert rules, with a real Alertmanager.

use std::collections::BTreeSet;
use std::process::{Output, Stdio};

use serde_json::{Value, json};
use stratum_lab::client::Client;
use stratum_lab::cluster::{Cluster, Port, Store};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::access::KeyFile;
use crate::bed::{BINARY, Bed, eventually, node};
use crate::records::{log, logs_of, now, span, spans_of};

struct Alertmanager {
    port: Port,
    _process: Child,
    _folder: TempDir,
}

impl Alertmanager {
    fn start() -> Self {
        let (port, folder) = (Port::reserve().unwrap(), TempDir::new().unwrap());
        let config = "route: {receiver: nobody}\nreceivers: [{name: nobody}]\n";
        std::fs::write(folder.path().join("alertmanager.yml"), config).unwrap();
        let process = Command::new(concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../.tools/alertmanager"
        ))
        .args([
            "--cluster.listen-address=",
            &format!("--web.listen-address={}", port.address()),
        ])
        .current_dir(&folder)
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn();
        Self {
            port,
            _process: process.expect("run `make tools`"),
            _folder: folder,
        }
    }

    fn url(&self) -> String {
        format!("http://{}", self.port.address())
    }

    /// Waits until the rule `errors` fires for just these, and returns its alerts.
    async fn until_firing(&self, services: &[&str]) -> Vec<Value> {
        let client = Client::new(&self.url());
        let look = async || {
            let reply = client
                .get("/api/v2/alerts?filter=alertname%3D%22errors%22")
                .send()
                .await;
            reply.ok()?.json::<Vec<Value>>().await.ok()
        };
        let are_those =
            |all: &Vec<Value>| all.iter().map(|it| &it["labels"]["service"]).eq(services);
        let seen = eventually(&format!("{services:?} fire"), look, |it| {
            it.as_ref().is_some_and(are_those)
        })
        .await;
        seen.unwrap()
    }
}

async fn apply(url: &str, name: &str, text: &str) -> Output {
    let folder = TempDir::new().unwrap();
    std::fs::write(folder.path().join(name), text).unwrap();
    let mut command = Command::new(BINARY);
    command
        .args(["apply", name, "--url", url])
        .current_dir(&folder)
        .env("no_proxy", "127.0.0.1");
    command.output().await.unwrap()
}

async fn get(client: &Client, path: &str) -> Value {
    client.get(path).send().await.unwrap().json().await.unwrap()
}

async fn log_lines(bed: &Bed, service: &str, severity_number: i32, count: u64) {
    let time = now();
    let line = |number| opentelemetry_proto::tonic::logs::v1::LogRecord {
        severity_number,
        ..log(time + number, "charge")
    };
    bed.store(&logs_of(service, (0..count).map(line))).await;
}

#[tokio::test]
async fn a_rule_fires_for_the_sick_service_alone_and_resolves_while_nodes_die() {
    let manager = Alertmanager::start();
    let spec = node("all").flag("alertmanager", manager.url());
    // The last has no receiver, so it must leave the rule to the others.
    let mut bed = Bed::start([spec.clone(), spec, node("all")]).await;
    let query = "| stats count_if(level:error) / count() by service";
    let rule = json!({ "query": query, "window": "1h", "every": "1s", "above": 0.5 });
    let applied = apply(
        bed.client(0).url(),
        "errors.json",
        &format!("\u{feff}{rule:#}\r\n"),
    )
    .await;
    assert!(applied.status.success(), "{applied:?}");
    log_lines(&bed, "cart", 9, 30).await;

    let leader = eventually(
        "a node leads",
        async || bed.cluster.leader().await,
        Option::is_some,
    )
    .await;
    bed.cluster.nodes[leader.unwrap()].kill();
    log_lines(&bed, "pay", 17, 30).await;
    let firing = manager.until_firing(&["pay"]).await;
    assert!(
        firing[0]["generatorURL"]
            .as_str()
            .unwrap()
            .contains("/logs?q=%7C+stats")
    );

    bed.cluster.start_stopped().await.unwrap();
    let state = async || get(bed.client(2), "/api/v1/alerts").await["rules"][0]["state"].take();
    eventually("every node shows it", state, |it| it == "firing").await;
    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();
    log_lines(&bed, "pay", 9, 100).await;
    manager.until_firing(&[]).await;
}

#[tokio::test]
async fn saved_things_survive_a_recovery_and_are_in_a_backup() {
    let mut bed = Bed::single().await;
    let board = json!({ "panels": [{ "query": "| stats count() by time()" }] });
    let file = json!({ "dashboards": { "Café <b>": board }, "searches": { "bad": { "query": "level>=loud" } } });
    let applied = apply(bed.client(0).url(), "all.json", &file.to_string()).await;
    let said = String::from_utf8_lossy(&applied.stderr);
    assert!(
        applied.status.code() == Some(2)
            && said.contains("all.json: searches/bad: query, at character 8")
            && !said.contains('^'),
        "{said}"
    );

    let copy = TempDir::new().unwrap();
    let mut backup = Command::from(bed.cluster.nodes[0].command("backup"));
    assert!(
        backup
            .arg("--to")
            .arg(copy.path())
            .status()
            .await
            .unwrap()
            .success()
    );
    bed.cluster.nodes[0].terminate().await.unwrap();
    let mut recover = Command::from(bed.cluster.nodes[0].command("recover"));
    assert!(recover.status().await.unwrap().success());
    bed.cluster.start_stopped().await.unwrap();

    let restored = Cluster::start(BINARY, Store::folder(copy.path()), [node("all")])
        .await
        .unwrap();
    for client in [bed.client(0), restored.nodes[0].client()] {
        assert_eq!(
            get(client, "/api/v1/saved/dashboards/Café <b>").await,
            board
        );
        assert_eq!(
            get(client, "/api/v1/saved/searches").await,
            json!({ "items": [] })
        );
    }
}

#[tokio::test]
async fn a_save_does_not_overwrite_one_that_it_has_not_seen_and_tenants_are_apart() {
    const PATH: &str = "/api/v1/saved/searches/mine";
    let keys = KeyFile::new();
    let both = ["acme", "other"].map(|it| keys.add(it, "edit"));
    let bed = Bed::start([keys.node("all")]).await;
    let [acme, other] = both.map(|it| bed.client(0).clone().with_key(it));
    let put = async |query: &str, name: &str, value: &str| {
        let reply = acme
            .put(PATH)
            .header(name, value)
            .json(&json!({ "query": query }));
        reply.send().await.unwrap()
    };
    let first = put("a", "if-none-match", "*").await;
    let tag = first.headers()["etag"].to_str().unwrap();
    assert_eq!(put("b", "if-none-match", "*").await.status(), 412);
    assert_eq!(put("c", "if-match", tag).await.status(), 200);
    assert_eq!(put("d", "if-match", tag).await.status(), 412);
    assert_eq!(get(&acme, PATH).await, json!({ "query": "c" }));
    assert_eq!(other.get(PATH).send().await.unwrap().status(), 404);
}

#[tokio::test]
async fn an_alert_on_latency_states_durations_with_their_units() {
    let bed = Bed::single().await;
    let two_minutes_ago = now() - 120_000_000_000;
    bed.store(&spans_of("pay", [span(1, 1, "charge", two_minutes_ago)]))
        .await;
    let rule = json!({
        "signal": "spans", "query": "| stats max(duration) by service",
        "window": "1h", "every": "30s", "above": 250e3,
    });
    let asking = bed.client(0).post("/api/v1/alerts/preview");
    let asking = asking.json(&json!({ "rule": rule, "from": "now-10m", "to": "now" }));
    let preview: Value = asking.send().await.unwrap().json().await.unwrap();
    let summary = &preview["alerts"][0]["summary"];
    assert_eq!(summary, "1ms is above 250µs, over 1h", "{preview}");
}

#[tokio::test]
async fn silence_and_hidden_groups_are_judged_whatever_the_steps() {
    const DAY: u64 = 86_400_000_000_000;
    let (bed, today) = (Bed::single().await, now() / DAY * DAY);
    for (service, lines, days) in [("cart", 20, 1..6), ("pay", 8, 3..6), ("batch", 8, 3..6)] {
        let times = days.flat_map(|day| (1..=lines).map(move |it| today - day * DAY + it));
        bed.store(&logs_of(service, times.map(|it| log(it, "done"))))
            .await;
    }
    let (below, no_data) = (json!({ "below": 1 }), json!({ "no_data": true }));
    let cases: [(&str, &Value, &[&str]); 10] = [
        ("| stats count() by service", &no_data, &["batch", "pay"]),
        ("| stats count() / 4 by service", &below, &["batch", "pay"]),
        (
            "| stats count() by service | where count<5",
            &below,
            &["batch", "pay"],
        ),
        (
            "| stats count() by service | where -service:batch",
            &below,
            &["pay"],
        ),
        (
            "| stats count() by service | where -service:batch",
            &no_data,
            &["pay"],
        ),
        (
            "| stats count() by service | where count>5",
            &json!({ "below": 7 }),
            &[],
        ),
        (
            "| stats count() by service | sort -count | limit 1",
            &no_data,
            &["batch", "pay"],
        ),
        ("service:pay | stats count() / 4", &no_data, &["-"]),
        (
            "service:pay | stats count() | where count<5",
            &below,
            &["-"],
        ),
        (
            "| stats count() by service | fields count",
            &json!({ "above": 10 }),
            &["cart"],
        ),
    ];
    for (query, limits, expected) in cases {
        let mut rule = limits.clone();
        for (name, text) in [("query", query), ("window", "1d"), ("every", "1d")] {
            rule[name] = text.into();
        }
        let asking = bed.client(0).post("/api/v1/alerts/preview");
        let asking = asking.json(&json!({ "rule": rule, "from": "now-4d" }));
        let preview: Value = asking.send().await.unwrap().json().await.unwrap();
        let alerts = preview["alerts"].as_array().unwrap().iter();
        let services = alerts.map(|it| it["labels"]["service"].as_str().unwrap_or("-"));
        assert_eq!(Vec::from_iter(services), expected, "{rule}");
    }
}

#[tokio::test]
async fn a_rule_for_silence_with_a_limit_is_judged_among_any_number_of_groups() {
    use crate::records::{SECOND, rfc3339};

    let (bed, minute) = (Bed::single().await, 60 * SECOND);
    let start = (now() / minute - 5) * minute;
    let of_user = |time, user: &str| crate::search::line(time, "info", "call", &[("user", user)]);
    // In the second minute `ann` falls silent, and `bob` only drops out of the first two.
    for (time, busiest) in [
        (start, &[("ann", 9), ("bob", 8)][..]),
        (start + minute, &[("bob", 2), ("cy", 9), ("di", 8)]),
    ] {
        let rare = (0..100_001).map(|it| format!("u{it}"));
        let busy = busiest.iter().flat_map(|it| vec![it.0.to_owned(); it.1]);
        let logs = (time..)
            .zip(rare.chain(busy))
            .map(|it| of_user(it.0, &it.1));
        bed.store(&logs_of("web", logs)).await;
    }
    let query = "| stats count() by user | sort -count | limit 2";
    let rule = json!({ "query": query, "window": "1m", "every": "1m", "below": 5 });
    let request =
        json!({ "rule": rule, "from": rfc3339(start + minute), "to": rfc3339(start + 2 * minute) });
    let reply = bed
        .client(0)
        .post("/api/v1/alerts/preview")
        .json(&request)
        .send()
        .await;
    let preview: Value = reply.unwrap().json().await.unwrap();
    let users = preview["alerts"]
        .as_array()
        .into_iter()
        .flatten()
        .map(|it| &it["labels"]["user"]);
    assert_eq!(Vec::from_iter(users), ["ann"], "{preview}");
}

#[tokio::test]
async fn a_share_or_a_difference_that_has_lost_records_fires_and_says_so() {
    let bed = Bed::single().await;
    let client = bed.client(0);
    for (name, measure, above) in [
        ("difference", "count_if(bad) - count_if(good)", 0.0),
        ("share", "count_if(bad) / count()", 0.5),
    ] {
        let query = format!("| stats {measure} by service");
        let rule = json!({ "query": query, "window": "1s", "every": "1s", "above": above });
        let applied = apply(client.url(), &format!("{name}.json"), &rule.to_string()).await;
        assert!(applied.status.success(), "{applied:?}");
    }
    let time = now() / 1_000_000_000 * 1_000_000_000 + 1_000_000_000;
    let store = async |service, body, count| {
        let lines = (0..count).map(|it| log(time + it, body));
        bed.store(&logs_of(service, lines)).await;
    };
    // Of each rule, the services whose alerts are over.
    let fired = async || {
        let rules = get(client, "/api/v1/alerts").await["rules"].take();
        [0, 1].map(|rule| {
            let history = rules[rule]["history"].as_array().unwrap().iter();
            let services = history.filter_map(|it| it["labels"]["service"].as_str());
            BTreeSet::from_iter(services.map(str::to_owned))
        })
    };
    let until_fired = async |service: &str| {
        let has_it = |all: &[BTreeSet<String>; 2]| all.iter().all(|it| it.contains(service));
        eventually(service, &fired, has_it).await
    };
    for service in ["healed", "stormy", "untouched"] {
        store(service, "good secret", 10).await;
        store(service, "bad", 2).await;
    }
    store("marker", "bad", 1).await;
    until_fired("marker").await;

    let purge = json!({ "query": "secret", "from": "now-1h", "signal": "logs" });
    let purged = client.post("/api/v1/purges").json(&purge).send().await;
    purged.unwrap().error_for_status().unwrap();
    store("healed", "good and late", 1).await;
    store("stormy", "bad and late", 100).await;
    until_fired("stormy").await;
    let rules = get(client, "/api/v1/alerts").await["rules"].take();
    for rule in rules.as_array().unwrap() {
        for alert in rule["history"].as_array().unwrap() {
            let is_marked = alert["summary"].as_str().unwrap().ends_with("been purged");
            assert_eq!(is_marked, alert["labels"]["service"] != "marker", "{alert}");
        }
    }
}

#[tokio::test]
async fn a_preview_of_a_day_finds_a_burst_between_its_samples() {
    const MINUTE: u64 = 60_000_000_000;
    let bed = Bed::single().await;
    // The samples are 12 minutes apart.
    let time = (now() / (12 * MINUTE) - 10) * 12 * MINUTE + 5 * MINUTE;
    bed.store(&logs_of("cart", (0..20).map(|it| log(time + it, "failed"))))
        .await;
    for query in [
        "| stats count()",
        "service:cart | stats count()",
        "failed | stats count() / 2 by service, level",
        "| stats 10 * count_if(failed) / count() by service",
    ] {
        let rule = json!({ "query": query, "window": "1m", "every": "30s", "above": 5 });
        let asking = bed.client(0).post("/api/v1/alerts/preview");
        let asking = asking.json(&json!({ "rule": rule, "from": "now-1d" }));
        let preview: Value = asking.send().await.unwrap().json().await.unwrap();
        let alerts = preview["alerts"].as_array().unwrap().iter();
        let times = alerts.flat_map(|it| [&it["began"], &it["ended"]]);
        let times = times.map(|it| chrono::DateTime::parse_from_rfc3339(it.as_str().unwrap()));
        let times = times.map(|it| it.unwrap().timestamp_nanos_opt().unwrap() as u64 - time);
        assert_eq!(
            Vec::from_iter(times),
            [MINUTE / 2, 3 * MINUTE / 2],
            "{query}"
        );
    }
}

#[tokio::test]
async fn a_long_preview_of_a_rate_or_a_sum_finds_each_burst() {
    const MINUTE: u64 = 60_000_000_000;
    let bed = Bed::single().await;
    let time = (now() / (12 * MINUTE) - 50) * 12 * MINUTE + 3 * MINUTE;
    let bursts = [(0, 3), (MINUTE, 1), (240 * MINUTE, 50)];
    let times = bursts
        .into_iter()
        .flat_map(|(at, count)| time + at..time + at + count);
    let lines = times.map(|it| log(it, r#"{"v": -5}"#));
    bed.store(&logs_of("cart", lines)).await;
    // A sum that is too low fires on until it has a value again.
    let healthy = [13, 491].map(|it| log(time + it * MINUTE / 2 - 1, r#"{"v": 9}"#));
    bed.store(&logs_of("healed", healthy)).await;
    let rules = [
        ("service:cart | stats count() / 300", "above", 0),
        ("| stats sum(v)", "below", 1),
    ];
    for (query, side, limit) in rules {
        let rule = json!({ "query": query, "window": "5m", "every": "30s", side: limit });
        let asking = bed.client(0).post("/api/v1/alerts/preview");
        let asking = asking.json(&json!({ "rule": rule, "from": "now-1d" }));
        let preview: Value = asking.send().await.unwrap().json().await.unwrap();
        let alerts = preview["alerts"].as_array().unwrap().iter();
        let times = alerts.flat_map(|it| [&it["began"], &it["ended"]]);
        let times = times.map(|it| chrono::DateTime::parse_from_rfc3339(it.as_str().unwrap()));
        let times = times.map(|it| it.unwrap().timestamp_nanos_opt().unwrap() as u64 - time);
        let expected = [1, 13, 481, 491].map(|it| it * MINUTE / 2);
        assert_eq!(Vec::from_iter(times), expected, "{query}");
    }
}

#[tokio::test]
async fn a_services_bare_numbers_are_not_lost_among_anothers_durations() {
    let bed = Bed::single().await;
    let time = now() - 5_000_000_000;
    for (service, value, count) in [("billing", "5000", 1), ("search", "12ms", 3)] {
        let line = |it| crate::search::line(time + it, "info", "done", &[("duration", value)]);
        bed.store(&logs_of(service, (0..count).map(line))).await;
    }
    let rule = |filter: &str, steps: &str| {
        let query = format!("{filter} | stats max(duration) {steps}");
        json!({ "query": query, "window": "1h", "every": "1s", "above": 1000 })
    };
    let file = json!({ "alerts": {
        "all": rule("", "by service"),
        "billing": rule("service:billing", ""),
        "search": rule("service:search", ""),
    } });
    let applied = apply(bed.client(0).url(), "all.json", &file.to_string()).await;
    assert!(applied.status.success(), "{applied:?}");
    let rules = async || get(bed.client(0), "/api/v1/alerts").await["rules"].take();
    let are_judged = |it: &Value| (0..3).all(|rule| it[rule]["state"] != "new");
    let rules = eventually("the rules are evaluated", rules, are_judged).await;
    assert_eq!(rules[0]["state"], "failing", "{rules}");
    let summaries = [1, 2].map(|it| &rules[it]["firing"][0]["summary"]);
    let expected = ["5000 is above 1000, over 1h", "12ms is above 1µs, over 1h"];
    assert_eq!(summaries, expected);
}

#[tokio::test]
async fn a_rule_with_gaps_between_its_windows_is_saved_with_a_warning() {
    let bed = Bed::single().await;
    for (window, warns) in [("59s", true), ("1m", false)] {
        let rule =
            json!({ "query": "| stats count()", "window": window, "every": "60s", "above": 1 });
        let applied = apply(bed.client(0).url(), "errors.json", &rule.to_string()).await;
        let said = String::from_utf8_lossy(&applied.stderr);
        assert!(applied.status.success(), "{said}");
        assert_eq!(said.contains("shorter than its `every`"), warns, "{said}");
    }
}

#[tokio::test]
async fn a_rules_state_and_its_alert_name_a_mute() {
    let bed = Bed::single().await;
    let client = bed.client(0);
    log_lines(&bed, "cart", 17, 1).await;
    let mute = json!({ "service": "cart", "level": "info", "for": "1h" });
    let muted = client.post("/api/v1/mutes").json(&mute).send().await;
    muted.unwrap().error_for_status().unwrap();
    let query = "| stats count_if(level:error) / count() by service";
    let rule = json!({ "query": query, "window": "1h", "every": "1s", "above": 0.5 });
    apply(client.url(), "share.json", &rule.to_string()).await;
    let state = async || get(client, "/api/v1/alerts").await["rules"][0].take();
    let state = eventually("it names the mute", state, |it| {
        it["muted"][0]["level"] == "info"
    })
    .await;
    let summary = "1 is above 0.5, over 1h, while the logs of cart up to info were muted";
    assert_eq!(state["firing"][0]["summary"], summary);
}
