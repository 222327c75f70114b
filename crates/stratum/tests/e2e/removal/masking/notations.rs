//! A seeded property test with two sides. Random lines in every notation are sent by every input. Afterwards no text of
//! any row has a listed key's value, and all else is as it was sent, even where it equals a secret.

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::*;
use crate::removal::run_with_input;

const LINES: usize = 600;
const TRACE: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
/// In every secret that must be gone altogether.
const MARKER: &str = "zq7";
/// It is also each line's status, which must stay.
const SHORT_SECRET: &str = "200";
const INPUTS: [&str; 7] = ["otlp", "lines", "file", "pipe", "bulk", "loki", "syslog"];

/// Each as it is sent, and as it is stored. `KEY` stands for a name, and `VALUE` for a secret.
const NOTATIONS: [(&str, &str); 25] = [
    ("KEY=VALUE", "KEY=***"),
    ("KEY: VALUE", "KEY: ***"),
    ("KEY=\"VALUE \\\" VALUE\"", "KEY=\"***\""),
    ("KEY=a\"VALUE", "KEY=***"),
    ("KEY=b'VALUE VALUE'", "KEY=***"),
    ("KEY: Some(\"VALUE\")", "KEY: ***"),
    ("KEY=Card(a=VALUE, b=VALUE)", "KEY=***"),
    ("KEY: Card { a: \"VALUE\" }", "KEY: ***"),
    ("/pay?KEY=VALUE&a=1", "/pay?KEY=***&a=1"),
    ("form[KEY]=VALUE", "form[KEY]=***"),
    ("{'KEY': 'VALUE', 'a': 1}", "{'KEY': '***', 'a': 1}"),
    (r#"{"KEY":"VALUE","a":1}"#, r#"{"KEY":"***","a":1}"#),
    (r#"{"KEY[0]":{"a":["VALUE"]}}"#, r#"{"KEY[0]":"***"}"#),
    (
        r#"{"a":"{\"KEY\":[\"VALUE\"]}"}"#,
        r#"{"a":"{\"KEY\":\"***\"}"}"#,
    ),
    ("<KEY>VALUE</KEY>", "<KEY>***</KEY>"),
    ("<KEY><a>VALUE</a> <b>VALUE</b></KEY>", "<KEY>***</KEY>"),
    // These are for patterns.
    ("pass=VALUE", "***"),
    ("to VALUE@shop.example", "to ***"),
    // These have no secret.
    ("Optional<KEY>", "Optional<KEY>"),
    ("Map<String, List<KEY>>", "Map<String, List<KEY>>"),
    (r#"{"a":"/pay?KEY=","b":1}"#, r#"{"a":"/pay?KEY=","b":1}"#),
    ("why=\"no KEY:\"", "why=\"no KEY:\""),
    ("the KEY is wrong", "the KEY is wrong"),
    ("KEY_checked=true", "KEY_checked=true"),
    ("KEY= a=1", "KEY= a=1"),
];
/// The listed keys are `cvv` and `пароль`.
const NAMES: [&str; 5] = ["cvv", "CVV", "cardCvv", "cvv_2", "Пароль"];

/// A line, and what it is once it is masked.
struct Case {
    sent: String,
    masked: String,
    /// Masked. Some inputs store only this as the body, if the line is JSON.
    message: String,
}

fn random_case(random: &mut SmallRng, number: usize) -> Case {
    let mut messages = [String::from("charged"), String::from("charged")];
    for _ in 0..random.random_range(1..3) {
        let (sent, masked) = NOTATIONS.choose(random).unwrap();
        let name = NAMES.choose(random).unwrap();
        let secret = match random.random_range(0..3) {
            0 => SHORT_SECRET.into(),
            _ => format!("{MARKER}{}", random.random_range(0..100_000)),
        };
        messages[0] += &format!(" {}", sent.replace("KEY", name).replace("VALUE", &secret));
        messages[1] += &format!(" {}", masked.replace("KEY", name));
    }
    let (form, secret) = (random.random_range(0..5), format!("{MARKER}{number}"));
    let line = |message: &str, is_masked: bool| {
        let pairs = format!("INFO n={number} {message} status=200 merchant=shop trace_id={TRACE}");
        let object = |first: &str| {
            format!(
                r#"{{{first},"n":{number},"status":200,"merchant":"shop","trace_id":"{TRACE}"}}"#
            )
        };
        let msg = format!(r#""msg":{}"#, json!(message));
        let secret = if is_masked { "***" } else { &secret };
        match form {
            0 => pairs,
            1 => object(&msg),
            // As Go's and Gson's encoders write it.
            2 => object(
                &msg.replace('<', r"\u003c")
                    .replace('>', r"\u003e")
                    .replace('&', r"\u0026"),
            ),
            3 => object(&format!(
                r#"{msg},"form":{{"card[cvv]":"{secret}"}},"body":"{secret}""#
            )),
            // The parser takes this member for the message.
            _ => object(&format!(r#""body":"{secret}""#)),
        }
    };
    let [sent, masked] = [line(&messages[0], false), line(&messages[1], true)];
    let message = match form {
        0 => masked.clone(),
        4 => "***".into(),
        _ => messages[1].clone(),
    };
    Case {
        sent,
        masked,
        message,
    }
}

/// The `input` is also their service.
async fn send(bed: &Bed, syslog: &Port, input: &str, lines: &[&str]) {
    let timed = (certain_time()..).step_by(2).zip(lines);
    let text = lines.join("\n") + "\n";
    let (path, body) = match input {
        "otlp" => {
            let logs = timed.map(|(time, line)| LogRecord {
                severity_number: 0,
                severity_text: String::new(),
                ..log(time, line)
            });
            bed.store(&logs_of(input, logs)).await;
            return;
        }
        "file" | "pipe" => {
            let file = bed.cluster.scratch().join("pay.log");
            std::fs::write(&file, &text).unwrap();
            let loads = match input {
                "file" => vec![(file.to_str().unwrap(), String::new())],
                // No more than a pipe holds.
                _ => lines.chunks(100).map(|it| ("-", it.join("\n"))).collect(),
            };
            for (path, text) in loads {
                let (code, said) =
                    run_with_input(bed, &["ingest", path, "--service", input], &text);
                assert_eq!(code, 0, "{said}");
            }
            return;
        }
        "syslog" => {
            let frames =
                String::from_iter(lines.iter().map(|it| format!("{}{it}\n", prefix_of(input))));
            let mut sender = TcpStream::connect(syslog.address()).await.unwrap();
            return sender.write_all(frames.as_bytes()).await.unwrap();
        }
        "lines" => ("/api/v1/lines?service=lines", text),
        "bulk" => {
            let document = |line: &&str| match line.starts_with('{') {
                true => format!("{{\"create\":{{}}}}\n{line}\n"),
                false => format!("{{\"create\":{{}}}}\n{}\n", json!({ "message": line })),
            };
            ("/bulk/_bulk", lines.iter().map(document).collect())
        }
        _ => {
            let values = Value::from_iter(timed.map(|it| json!([it.0.to_string(), it.1])));
            let push =
                json!({ "streams": [{ "stream": { "service_name": input }, "values": values }] });
            ("/loki/api/v1/push", push.to_string())
        }
    };
    let (status, reply) = post(bed, 0, path, body).await;
    assert!(status < 300, "{input}: {reply}");
}

fn prefix_of(input: &str) -> &'static str {
    if input == "syslog" {
        "<14>1 - web syslog - - - "
    } else {
        ""
    }
}

/// The body, the attributes and the trace of each log that each input has stored of these `lines`.
async fn stored(masking: Value, lines: &[&str]) -> Vec<(&'static str, Vec<Value>)> {
    let port = Port::reserve().unwrap();
    let bed = Bed::start([node("all").flag("syslog", port.address())]).await;
    set(&bed, 0, masking).await;
    let mut all = Vec::new();
    for input in INPUTS {
        send(&bed, &port, input, lines).await;
        let sql = format!(
            "SELECT body, attributes, trace_id, host FROM logs WHERE service = '{input}' ORDER BY time"
        );
        let rows = async || bed.rows(&sql).await.as_array().unwrap().clone();
        let count = lines.iter().filter(|it| !it.is_empty()).count();
        all.push((input, eventually(input, rows, |it| it.len() >= count).await));
    }
    all
}

#[tokio::test]
async fn every_input_loses_the_secrets_of_every_notation_and_nothing_else() {
    let mut random = SmallRng::seed_from_u64(108);
    let cases = Vec::from_iter((0..LINES).map(|it| random_case(&mut random, it)));
    let masking = json!({
        "cards": true,
        "keys": ["cvv", "пароль", "body", "line", "keys"],
        "patterns": [r"pass=\S+", r"\S+@\S+"],
    });
    let lines = Vec::from_iter(cases.iter().map(|it| &*it.sent));
    for (input, rows) in stored(masking, &lines).await {
        assert_eq!(rows.len(), LINES, "{input}");
        for row in rows {
            let attributes = &row[1];
            let number = attributes["n"]
                .as_str()
                .and_then(|it| it.parse::<usize>().ok());
            let case = &cases[number.unwrap_or_else(|| panic!("{input}: {row}"))];
            let about = format!("{input}: {}\n{row}", case.sent);
            assert!(!row.to_string().contains(MARKER), "{about}");
            for (name, value) in attributes.as_object().unwrap() {
                let is_text =
                    ["status", "n", "log.record.uid", "stratum.pushed_line"].contains(&&**name);
                assert!(
                    is_text || !value.to_string().contains(SHORT_SECRET),
                    "{about}"
                );
            }
            let kept = [&attributes["status"], &attributes["merchant"], &row[2]];
            assert_eq!(kept, ["200", "shop", TRACE], "{about}");
            let body = match input {
                "otlp" | "syslog" => format!("{}{}", prefix_of(input), case.masked),
                _ => case.message.clone(),
            };
            assert_eq!(row[0], body, "{about}");
            if input == "loki" && case.masked != case.message {
                assert_eq!(attributes["stratum.pushed_line"], case.masked, "{about}");
            }
            let is_marked = attributes["stratum.masked"].is_string();
            assert_eq!(is_marked, case.sent != case.masked, "{about}");
        }
    }
}

#[tokio::test]
async fn a_pattern_sees_a_line_of_json_on_every_input() {
    let line = r#"{"msg":"vault reply","token":"zq7","hostname":"zq7.example","amount":5}"#;
    let masking = json!({ "keys": ["hostname"], "patterns": [r#""token":"[^"]*""#] });
    for (input, rows) in stored(masking, &[line]).await {
        let kept = [&rows[0][1]["token"], &rows[0][1]["amount"]];
        assert!(
            kept == ["***", "5"] && !rows[0].to_string().contains(MARKER),
            "{input}: {rows:?}"
        );
    }
}

#[tokio::test]
async fn a_value_takes_the_logs_below_it_on_every_input_and_no_others() {
    let time = rfc3339(now());
    let own = [
        "card: |",
        "  a=zq7",
        "",
        "  zq7",
        "kept",
        "ERROR failed card=",
        "  kept",
        "no card:",
        &format!(" INFO {time} kept"),
    ];
    let docker = |it: &str| {
        format!(
            r#"{{"log":{},"stream":"stdout","time":"{time}"}}"#,
            json!(format!("{it}\n"))
        )
    };
    let wrapped = [
        own.map(str::to_owned),
        own.map(docker),
        own.map(|it| format!("{time} stdout F {it}")),
    ];
    for (form, lines) in wrapped.iter().enumerate() {
        let lines = lines.each_ref().map(String::as_str);
        // Syslog's prefix has no other within it.
        let all = stored(json!({ "keys": ["card"] }), &lines).await;
        for (input, rows) in all.iter().filter(|it| form == 0 || it.0 != "syslog") {
            let kept = rows
                .iter()
                .filter(|it| it[0].to_string().contains("kept"))
                .count();
            assert!(
                kept == 3 && !json!(rows).to_string().contains(MARKER),
                "{input}: {rows:?}"
            );
        }
    }
}
