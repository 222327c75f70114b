//! One release stores a corpus of every input and purges some of it, and this one takes the retries.
//!
//! Each form of line is one that some release reads otherwise than the next. Add one here with any change to the parser or
//! to the joining of lines.

use std::{collections::BTreeMap, path::PathBuf};

use itertools::{Itertools, iproduct};
use serde_json::{Value, json};

use super::{
    copy_of,
    histories::settle,
    node_with_grace,
    resending::IDS,
    salvage::{holding, recover, without},
    stop,
};
use crate::{
    bed::{BINARY, Bed, eventually},
    operation::upgrading::{levels, release_0_3, release_0_4, upgrade},
    records::{SECOND, now, rfc3339},
    removal::{call, until_purge_is},
};

/// Of each first request.
const LOGS: u64 = 8;
/// The number of the log that the first release purges, and of the one that this release does.
const PURGED: [(u64, &str); 2] = [(2, "quokka"), (5, "wombat")];

/// `TIME` is the log's time without a zone, `LATER` and `LAST` are just after that, and `TEXT` its own words.
const FORMS: [&str; 18] = [
    "TIMEZ INFO TEXT",
    "TIME WARN TEXT user=ann",
    "TIMEZ INFO TEXT otelTraceID=4bf92f3577b34da6a3ce929d0e0e4736",
    r#"{"@timestamp":"TIMEZ","message":"TEXT"}"#,
    r#"{"@timestamp":"TIME","message":"TEXT"}"#,
    r#"{"@timestamp":"TIMEZ","message":"TEXT","traceparent":"00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"}"#,
    r#"{"@timestamp":"TIMEZ","message":"TEXT","status":"info","dd":{"service":"cart"}}"#,
    r#"{"@timestamp":"TIMEZ","message":"TEXT","log.record.uid":"its-own"}"#,
    "TIMEZ ERROR TEXT\njava.io.IOException: reset\n\tat shop.Cart.pay(Cart.java:7)",
    "TIMEZ INFO failed\njava.io.IOException: TEXT\n\tat shop.Cart.pay(Cart.java:7)",
    "TIMEZ ERROR failed\nTraceback (most recent call last):\n  File \"cart.py\", line 7, in pay\nValueError: TEXT",
    "TIMEZ stderr F ERROR failed\nLATERZ stderr F java.io.IOException: TEXT\nLASTZ stderr F \tat shop.Cart.pay(Cart.java:7)",
    "TIMEZ stderr F ERROR TEXT\nLATERZ stderr F java.io.IOException: reset",
    "TIMEZ INFO done error=None\nTraceback (most recent call last):\n  File \"cart.py\", line 7, in pay\nValueError: TEXT",
    "TIMEZ WARN slow\nError: TEXT",
    "TIMEZ INFO miss\n  File \"cart.py\", line 7, in pay\nERROR: TEXT",
    "TIMEZ INFO miss\nStack (most recent call last):\n  File \"TEXT\", line 7, in pay",
    r#"TIMEZ INFO TEXT {"trace_id":"4bf92f3577b34da6a3ce929d0e0e4736"}"#,
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    Lines,
    Loki,
    Bulk,
    BulkWithIds,
    Otlp,
    OtlpWithUids,
}

/// One sender of the corpus.
struct Sender {
    name: String,
    route: Route,
    form: &'static str,
    has_key: bool,
    start: u64,
}

impl Sender {
    fn all() -> Vec<Self> {
        use Route::*;
        let routes = [Lines, Loki, Bulk, BulkWithIds, Otlp, OtlpWithUids];
        let began = (now() / SECOND - 600) * SECOND;
        let all = iproduct!(routes, FORMS.into_iter().enumerate(), [false, true]);
        let all = all.filter(|it| !matches!(it.0, Bulk | BulkWithIds) || it.1.1.starts_with('{'));
        let sender =
            |(place, (route, (number, form), has_key)): (u64, (Route, (usize, _), bool))| Self {
                name: format!(
                    "{route:?}{number}{}",
                    if has_key { "keyed" } else { "bare" }
                )
                .to_lowercase(),
                start: began + place * 2_000_300,
                route,
                form,
                has_key,
            };
        (0..).zip(all).map(sender).collect()
    }

    /// It is precise, so an unchanged retry is certain to be one.
    fn time(&self, number: u64) -> u64 {
        self.start + number * 1_000_137_700 + number * number * 7900 + 11
    }

    fn line(&self, number: u64) -> String {
        let word = PURGED
            .iter()
            .find(|it| it.0 == number)
            .map_or("fine", |it| it.1);
        let stamp = |time| rfc3339(time).replace('Z', "");
        (self.form.replace("TIME", &stamp(self.time(number))))
            .replace("LATER", &stamp(self.time(number) + 21_300))
            .replace("LAST", &stamp(self.time(number) + 47_100))
            .replace("TEXT", &format!("{word} <{} {number}>", self.name))
    }

    fn request(&self, numbers: &[u64]) -> (String, String) {
        let (name, logs) = (&self.name, numbers.iter().map(|&it| (it, self.line(it))));
        let time = |number| self.time(number).to_string();
        match self.route {
            Route::Lines => (
                format!("/api/v1/lines?service={name}"),
                logs.map(|it| it.1 + "\n").collect(),
            ),
            Route::Loki => {
                let values =
                    logs.map(|it| json!([time(it.0), it.1, { "traceId": "ab".repeat(16) }]));
                let stream = json!({ "stream": { "job": name }, "values": values.collect_vec() });
                (
                    "/loki/api/v1/push".into(),
                    json!({ "streams": [stream] }).to_string(),
                )
            }
            Route::Bulk | Route::BulkWithIds => {
                let id =
                    |number: u64| (self.route == Route::BulkWithIds).then(|| number.to_string());
                let action = |number| json!({ "index": { "_index": name, "_id": id(number) } });
                (
                    "/_bulk".into(),
                    logs.map(|it| format!("{}\n{}\n", action(it.0), it.1))
                        .join(""),
                )
            }
            Route::Otlp | Route::OtlpWithUids => {
                let pair =
                    |key, text: &str| json!({ "key": key, "value": { "stringValue": text } });
                let record = |(number, line): (u64, String)| {
                    let uid = (self.route == Route::OtlpWithUids)
                        .then(|| pair("log.record.uid", &number.to_string()));
                    json!({ "timeUnixNano": time(number), "body": { "stringValue": line }, "attributes": uid.as_slice() })
                };
                let resource = json!({ "attributes": [pair("service.name", name)] });
                let block = json!({ "resource": resource, "scopeLogs": [{ "logRecords": logs.map(record).collect_vec() }] });
                (
                    "/v1/logs".into(),
                    json!({ "resourceLogs": [block] }).to_string(),
                )
            }
        }
    }

    async fn send(&self, bed: &Bed, numbers: &[u64]) {
        let (path, body) = self.request(numbers);
        let mut request = bed
            .client(0)
            .post(&path)
            .header("content-type", "application/json");
        if self.has_key {
            request = request.header("idempotency-key", &self.name);
        }
        let request = request.body(body);
        let send = async || {
            request
                .try_clone()
                .unwrap()
                .send()
                .await
                .unwrap()
                .status()
                .as_u16()
        };
        let status = eventually("it is answered", send, |it| *it != 503).await;
        // Loki's route has no other way to tell of a purged entry.
        assert!(
            status < 300 || (status, self.route) == (400, Route::Loki),
            "{} {status}",
            self.name
        );
    }
}

/// What has been sent, and which of it must be stored.
#[derive(Clone)]
struct Corpus<'s> {
    senders: &'s [Sender],
    purged: Vec<u64>,
    /// The number of the next new log.
    next: u64,
}

impl Corpus<'_> {
    async fn send(&self, bed: &Bed, numbers: &[u64]) {
        for some in self.senders.chunks(32) {
            futures::future::join_all(some.iter().map(|it| it.send(bed, numbers))).await;
        }
    }

    async fn purge(&mut self, bed: &Bed, (number, word): (u64, &str)) {
        let request = json!({ "query": word, "from": "now-1d" });
        let (_, purge) = call(bed.client(0).post("/api/v1/purges").json(&request)).await;
        until_purge_is(bed, &purge, "removed").await;
        self.purged.push(number);
    }

    async fn check(&self, bed: &Bed, stage: &str) {
        let rows = bed
            .rows("SELECT body FROM logs WHERE body LIKE '%<%>%'")
            .await;
        let text = |row: &Value| Some(row[0].as_str()?.split(['<', '>']).nth(1)?.to_owned());
        let mut stored = rows.as_array().unwrap().iter().filter_map(text).counts();
        let wrong = iproduct!(self.senders, 0..self.next).filter_map(|(sender, number)| {
            let text = format!("{} {number}", sender.name);
            let copies = stored.remove(&text).unwrap_or(0);
            (copies != usize::from(!self.purged.contains(&number))).then_some((text, copies))
        });
        assert_eq!(BTreeMap::from_iter(wrong), BTreeMap::new(), "{stage}");
    }

    /// Sends the first requests again, and then their purged logs among new ones.
    async fn retry(&mut self, bed: &Bed, stage: &str) {
        self.send(bed, &Vec::from_iter(0..LOGS)).await;
        self.check(bed, &format!("whole, {stage}")).await;
        let new = self.next..self.next + 3;
        self.next = new.end;
        self.send(bed, &Vec::from_iter(self.purged.iter().copied().chain(new)))
            .await;
        self.check(bed, &format!("cut, {stage}")).await;
    }

    /// The same, in a copy of the store that has lost its ids. It stops the `bed`.
    async fn retry_without_ids(&self, bed: &mut Bed, stage: &str) {
        settle(bed).await;
        stop(bed).await;
        let mut copy = holding(&without(&copy_of(bed, "").await, &IDS)).await;
        assert!(recover(&copy).await.contains("lack ids"));
        copy.cluster.start_stopped().await.unwrap();
        self.clone()
            .retry(&copy, &format!("without ids, {stage}"))
            .await;
    }
}

async fn retry_what_is_stored_by(first: PathBuf) {
    let (mut bed, senders) = (Bed::stopped([node_with_grace("all", "1s")]), Sender::all());
    let mut corpus = Corpus {
        senders: &senders,
        purged: Vec::new(),
        next: LOGS,
    };
    bed.cluster.nodes[0].binary = first;
    bed.cluster.start_stopped().await.unwrap();
    corpus.send(&bed, &Vec::from_iter(0..LOGS)).await;
    corpus.purge(&bed, PURGED[0]).await;
    corpus.check(&bed, "at first").await;
    stop(&mut bed).await;

    bed.cluster.nodes[0].binary = BINARY.into();
    bed.cluster.start_stopped().await.unwrap();
    corpus.retry(&bed, "before the upgrade").await;
    corpus
        .retry_without_ids(&mut bed, "before the upgrade")
        .await;

    eventually(
        "it is upgraded",
        async || upgrade(&bed.cluster).await,
        |it| it.0,
    )
    .await;
    bed.cluster.start_stopped().await.unwrap();
    let [level, level_max] = levels(&bed.cluster).await;
    assert_eq!(level, level_max);
    corpus.purge(&bed, PURGED[1]).await;
    corpus.retry(&bed, "after the upgrade").await;
    let masking = json!({ "patterns": ["quokka|wombat|Cart"] });
    assert_eq!(
        call(bed.client(0).put("/api/v1/masking").json(&masking))
            .await
            .0,
        200
    );
    corpus.retry(&bed, "masked").await;
    corpus.retry_without_ids(&mut bed, "masked").await;
}

#[tokio::test]
async fn nothing_that_release_0_3_stored_is_doubled_or_brought_back() {
    let Some(old) = release_0_3() else { return };
    retry_what_is_stored_by(old).await;
}

#[tokio::test]
async fn nor_what_release_0_4_did() {
    let Some(old) = release_0_4() else { return };
    retry_what_is_stored_by(old).await;
}

#[tokio::test]
async fn nor_what_this_release_did() {
    retry_what_is_stored_by(BINARY.into()).await;
}

/// Release 0.3 made a log of each line, so a rule could reject the first lines and take their frames, or the reverse.
#[tokio::test]
async fn a_retry_stores_just_the_lines_of_a_stack_trace_that_release_0_3_rejected() {
    let Some(old) = release_0_3() else { return };
    let mut bed = Bed::stopped([node_with_grace("all", "1s")]);
    bed.cluster.nodes[0].binary = old;
    bed.cluster.start_stopped().await.unwrap();
    let time = now() - 3600 * SECOND;
    let log = |(number, level): (u64, &str)| {
        let time = rfc3339(time + number * SECOND);
        format!(
            "{time} {level} payment {number}\njava.io.IOException: {number}\n\tat shop.Cart.pay(Cart.java:{number})\n"
        )
    };
    let text = String::from_iter((0..).zip(["INFO", "ERROR", "INFO"]).map(log));
    let send = async |bed: &Bed, service: &str| {
        let request = bed
            .client(0)
            .post(&format!("/api/v1/lines?service={service}"));
        call(
            request
                .header("idempotency-key", service)
                .body(text.clone()),
        )
        .await
        .1["rejected"]
            .take()
    };
    let set_rules = async |bed: &Bed, rules: Value| {
        let policy = json!({ "retention": "30d", "rules": rules });
        assert_eq!(
            call(bed.client(0).put("/api/v1/retention").json(&policy))
                .await
                .0,
            200
        );
    };
    let cases = [
        ("firsts", "level:info", 2),
        ("frames", "-level:error -level:info", 6),
    ];
    for (service, query, rejected) in cases {
        let rule = json!({ "query": format!("service:{service} {query}"), "retention": "10min" });
        set_rules(&bed, json!([rule])).await;
        assert_eq!(send(&bed, service).await, rejected);
        set_rules(&bed, json!([])).await;
    }
    stop(&mut bed).await;
    bed.cluster.nodes[0].binary = BINARY.into();
    eventually(
        "it is upgraded",
        async || upgrade(&bed.cluster).await,
        |it| it.0,
    )
    .await;
    bed.cluster.start_stopped().await.unwrap();
    for (service, ..) in cases.repeat(2) {
        assert_eq!(send(&bed, service).await, 0);
        let rows = bed
            .rows(&format!(
                "SELECT body FROM logs WHERE service = '{service}'"
            ))
            .await;
        let stored =
            (rows.as_array().unwrap().iter()).flat_map(|it| it[0].as_str().unwrap().lines());
        assert_eq!(
            stored.sorted().collect_vec(),
            text.lines().sorted().collect_vec(),
            "{service}"
        );
    }
}

/// At a time that is finer than a millisecond, the tombstone of an older row is in doubt, and the sender is told.
#[tokio::test]
async fn another_log_at_a_purged_ones_time_is_rejected_only_if_that_was_stored_below_level_4() {
    let old = release_0_4().map(|it| (it, 1));
    for (first, rejected) in [(BINARY.into(), 0)].into_iter().chain(old) {
        let mut bed = Bed::stopped([node_with_grace("all", "1s")]);
        bed.cluster.nodes[0].binary = first;
        bed.cluster.start_stopped().await.unwrap();
        let time = rfc3339((now() / SECOND - 60) * SECOND + 1_234_567);
        let send = async |bed: &Bed, service: &str, texts: &[&str]| {
            let request = bed
                .client(0)
                .post(&format!("/api/v1/lines?service={service}"));
            let body = texts
                .iter()
                .map(|it| format!("{time} INFO {it}\n"))
                .join("");
            call(request.body(body)).await.1["rejected"].take()
        };
        send(&bed, "old", &["quokka"]).await;
        stop(&mut bed).await;
        bed.cluster.nodes[0].binary = BINARY.into();
        eventually(
            "it is upgraded",
            async || upgrade(&bed.cluster).await,
            |it| it.0,
        )
        .await;
        bed.cluster.start_stopped().await.unwrap();
        send(&bed, "new", &["quokka"]).await;
        let mut corpus = Corpus {
            senders: &[],
            purged: Vec::new(),
            next: 0,
        };
        corpus.purge(&bed, PURGED[0]).await;

        assert_eq!(send(&bed, "old", &["other"]).await, rejected);
        assert_eq!(send(&bed, "new", &["other"]).await, 0);
        for service in ["old", "new"] {
            assert_eq!(send(&bed, service, &["quokka", "beside it"]).await, 1);
        }
        assert_eq!(bed.count("logs WHERE body LIKE '%beside it'").await, 2);
    }
}

/// A node of release 0.4, if that is at hand.
async fn bed_of_0_4() -> Option<Bed> {
    let old = release_0_4()?;
    let mut bed = Bed::stopped([node_with_grace("all", "1s")]);
    bed.cluster.nodes[0].binary = old;
    bed.cluster.start_stopped().await.unwrap();
    Some(bed)
}

async fn replace_with_this_release(bed: &mut Bed) {
    stop(bed).await;
    bed.cluster.nodes[0].binary = BINARY.into();
    bed.cluster.start_stopped().await.unwrap();
}

/// Returns the reply.
async fn post(bed: &Bed, path: &str, key: Option<&str>, body: &str) -> Value {
    let send = async || {
        let mut request = bed.client(0).post(path).body(body.to_owned());
        if let Some(key) = key {
            request = request.header("idempotency-key", key);
        }
        call(request.header("content-type", "application/json")).await
    };
    let (status, reply) = eventually("it is answered", send, |it| it.0 != 503).await;
    assert_eq!(status, 200, "{reply}");
    reply
}

#[tokio::test]
async fn an_older_tombstone_stops_no_other_log_of_its_second_or_millisecond() {
    let Some(mut bed) = bed_of_0_4().await else {
        return;
    };
    let second = (now() / SECOND - 60) * SECOND;
    let times = [second, second + 7_000_000].map(rfc3339);
    let text = |word: &str| {
        times
            .iter()
            .map(|it| format!("{it} INFO {word}\n"))
            .join("")
    };
    let path = "/api/v1/lines?service=shop";
    post(&bed, path, None, &text("quokka")).await;
    replace_with_this_release(&mut bed).await;
    let mut corpus = Corpus {
        senders: &[],
        purged: Vec::new(),
        next: 0,
    };
    corpus.purge(&bed, PURGED[0]).await;
    assert_eq!(post(&bed, path, None, &text("other")).await["rejected"], 0);
    assert_eq!(post(&bed, path, None, &text("quokka")).await["rejected"], 2);
    assert_eq!(bed.count("logs WHERE service = 'shop'").await, 2);
}

#[tokio::test]
async fn different_logs_with_one_time_and_first_line_are_stored_once_ids_are_lost() {
    let second = (now() / SECOND - 60) * SECOND;
    let (coarse, precise) = (rfc3339(second), rfc3339(second + 1_234_567));
    let send = async |bed: &Bed, host: &str| {
        let trace = |time: &str| format!("{time} ERROR failed\njava.io.IOException: {host}\n");
        post(bed, "/api/v1/lines?service=lines", None, &trace(&precise)).await;
        post(
            bed,
            "/api/v1/lines?service=keyed",
            Some("nightly"),
            &trace(&coarse),
        )
        .await;
        for (time, id, key) in [
            (&precise, Some(host), None),
            (&coarse, None, Some("nightly")),
        ] {
            let action = json!({ "create": { "_index": "documents", "_id": id } });
            let document = json!({ "@timestamp": time, "message": "failed", "order": host });
            post(bed, "/_bulk", key, &format!("{action}\n{document}\n")).await;
        }
    };
    for first in [BINARY.into()].into_iter().chain(release_0_4()) {
        let mut bed = Bed::stopped([node_with_grace("all", "1s")]);
        bed.cluster.nodes[0].binary = first;
        bed.cluster.start_stopped().await.unwrap();
        send(&bed, "a").await;
        replace_with_this_release(&mut bed).await;
        settle(&bed).await;
        stop(&mut bed).await;
        let mut copy = holding(&without(&copy_of(&bed, "").await, &IDS)).await;
        assert!(recover(&copy).await.contains("lack ids"));
        copy.cluster.start_stopped().await.unwrap();
        send(&copy, "b").await;
        let query = "SELECT service, count(*) FROM logs WHERE service IN ('documents', 'keyed', 'lines') GROUP BY 1 ORDER BY 1";
        assert_eq!(
            copy.rows(query).await,
            json!([["documents", 4], ["keyed", 2], ["lines", 2]])
        );
    }
}

/// Release 0.4 joined a frame to the line before it, whoever wrote that and however long ago.
#[tokio::test]
async fn a_retry_stores_each_line_once_that_release_0_4_joined_otherwise() {
    let Some(mut bed) = bed_of_0_4().await else {
        return;
    };
    let start = (now() / SECOND - 3600) * SECOND + 17;
    let time = |line: u64| rfc3339(start + line * 13_001);
    let (cause, frame) = (
        "java.io.IOException: reset",
        "\tat shop.Cart.pay(Cart.java:7)",
    );
    let streams = [
        ("stderr", "INFO first"),
        ("stderr", cause),
        ("stdout", "WARN other"),
        ("stderr", frame),
    ];
    let pods = [
        ("a", "ERROR first"),
        ("b", "WARN other"),
        ("a", cause),
        ("a", frame),
    ];
    let of_stream = |(line, (stream, text))| format!("{} {stream} F {text}\n", time(line));
    let of_pod = |(line, (pod, text))| {
        let line = json!({ "log": format!("{text}\n"), "stream": "stderr", "time": time(line), "pod": pod });
        format!("{line}\n")
    };
    let pause = format!(
        "{} stderr F first\n{} stderr F {frame}\n",
        time(0),
        time(200_000)
    );
    let all = ["first", "reset", "other", "Cart.pay"];
    let cases = [
        (
            "streams",
            (0..).zip(streams).map(of_stream).join(""),
            1,
            &all[..],
        ),
        ("pods", (0..).zip(pods).map(of_pod).join(""), 0, &all),
        ("pause", pause, 0, &["first", "Cart.pay"]),
    ];
    let set_rules = async |bed: &Bed, rules: Value| {
        let policy = json!({ "retention": "30d", "rules": rules });
        assert_eq!(
            call(bed.client(0).put("/api/v1/retention").json(&policy))
                .await
                .0,
            200
        );
    };
    let send = async |bed: &Bed, service: &str, text: &str| {
        let path = format!("/api/v1/lines?service={service}");
        post(bed, &path, Some(service), text).await["rejected"].take()
    };
    set_rules(
        &bed,
        json!([{ "query": "service:streams level:info", "retention": "10min" }]),
    )
    .await;
    for (service, text, rejected, _) in &cases {
        assert_eq!(send(&bed, service, text).await, *rejected, "{service}");
    }
    set_rules(&bed, json!([])).await;
    replace_with_this_release(&mut bed).await;
    for (service, text, _, words) in cases.iter().chain(&cases) {
        assert_eq!(send(&bed, service, text).await, 0, "{service}");
        let query = format!("SELECT body FROM logs WHERE service = '{service}'");
        let bodies = bed.rows(&query).await.to_string();
        assert!(
            words.iter().all(|it| bodies.matches(it).count() == 1),
            "{bodies}"
        );
    }
}
