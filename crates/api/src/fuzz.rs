//! Damaged searches, Jaeger queries and Flight calls, through the routes of a whole node. Each may
//! get an answer or a refusal, but must not meet a bug.

use arrow_flight::{
    Action, FlightDescriptor, Ticket,
    sql::{
        ActionCreatePreparedStatementRequest, CommandGetSqlInfo, CommandGetTables,
        CommandStatementQuery, ProstMessageExt,
    },
};
use prost::Message;
use serde_json::{Value as Json, json};
use stratum_fuzz::{IndexedRandom, Rng, SmallRng, edge, mutate};

use crate::{
    AppState,
    testing::{JSON, PROTOBUF, Reply, framed, ready_node, send, two_spans},
};

const BYTES_MAX: usize = 128 << 20;

#[rustfmt::skip]
const TERMS: &[&str] = &[
    "card ", "\"card declined\" ", "ca*d ", r"/(\w+) d.{2}/ ", "service:cart ", "level>=warn ", "duration>200ms ",
    "code:>=500 ", "host:(a OR b) ", "-k:* ", "NOT ", "OR ", "(", ") ", "resource.zone:/^e/ ", "trace_id:1 ", "é ",
    "00000000000000000000000000000001 ",
];
const TIMES: &[&str] = &[
    "now",
    "now-15m",
    "now-300y",
    "1677-09-22T00:00:00Z",
    "2262-04-11T23:47:16.854775807Z",
];
#[rustfmt::skip]
const PARAMETERS: &[&str] = &[
    "service=unknown_service&", "operation=a&", "tag=a:b&", "tags=%7B%22error%22:true%7D&", "limit=20&", "start=1&",
    "end=1900000000000000&", "endTs=1900000000000&", "lookback=1h&", "lookback=100&", "minDuration=1.5ms&", "maxDuration=2s&",
    "traceID=1&", "spanKind=server&", "query.num_traces=5&", "query.duration_min=1s&",
    "query.start_time_min=2020-01-01T00:00:00Z&query.start_time_max=2200-01-01T00:00:00Z&",
];
#[rustfmt::skip]
const PATHS: &[&str] = &[
    "traces?", "traces?", "traces?", "v3/traces?", "traces/1?", "v3/traces/1?", "operations?", "v3/operations?",
    "services/cart/operations?", "dependencies?",
];

fn fuzz(case: impl AsyncFn(&AppState, &mut SmallRng) -> Reply) {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let node = runtime.block_on(async {
        let node = ready_node().await;
        let records =
            json!([{ "body": { "stringValue": "card declined" } }, { "severityText": "error" }]);
        let logs = json!({ "resourceLogs": [{ "scopeLogs": [{ "logRecords": records }] }] });
        send(&node, "POST /v1/logs", &[JSON], logs.to_string()).await;
        send(&node, "POST /v1/traces", &[PROTOBUF], two_spans(&node)).await;
        node
    });
    stratum_fuzz::run(300, BYTES_MAX, |random| {
        let Reply {
            status,
            headers,
            body,
        } = runtime.block_on(case(&node, random));
        let said = format!("{headers:?} {}", String::from_utf8_lossy(&body));
        assert!(
            status != 500 && !said.contains("in Stratum") && !said.contains("in%20Stratum"),
            "{said:.500}"
        );
        status == 200
            && headers
                .get("grpc-status")
                .is_none_or(|status| status == "0")
    });
}

/// Some of the pieces, now and then thousands of one, and half of the time damaged.
fn text(pieces: &[&str], most: usize, random: &mut SmallRng) -> Vec<u8> {
    let mut bytes = Vec::new();
    for _ in 0..random.random_range(1..=most) {
        let times = if random.random_ratio(1, 40) {
            1 << random.random_range(0..14)
        } else {
            1
        };
        bytes.extend(pieces.choose(random).unwrap().repeat(times).bytes());
    }
    if random.random() {
        mutate(&mut bytes, random);
    }
    bytes
}

fn number(random: &mut SmallRng) -> u64 {
    if random.random() {
        random.random_range(0..5)
    } else {
        edge(random)
    }
}

#[test]
fn fuzz_search() {
    fuzz(async |node, random| {
        let string = |pieces, most, random: &mut _| {
            Json::from(String::from_utf8_lossy(&text(pieces, most, random)))
        };
        let mut request = json!({ "query": string(TERMS, 5, random), "field": string(&["host", "k"], 1, random), "wait_ms": 0 });
        for _ in 0..random.random_range(0..4) {
            let (names, value): (&[&str], _) = match random.random_range(0..8) {
                0..3 => (
                    &["from", "to", "around_from", "around_to"],
                    string(TIMES, 1, random),
                ),
                3 | 4 => (
                    &["limit", "buckets", "after", "snapshot", "timeout_ms"],
                    number(random).into(),
                ),
                5 => {
                    let [snapshot, min, max, skip] = [(); 4].map(|()| number(random) as i64);
                    let within = ["", "0."].choose(random).unwrap();
                    (
                        &["cursor"],
                        format!("{within}{snapshot}_{min}_{max}_{skip}").into(),
                    )
                }
                6 => (&["prefix"], string(TERMS, 2, random)),
                _ => (&["signal"], "spans".into()),
            };
            request[names.choose(random).unwrap()] = value;
        }
        let route = [
            "",
            "/tail",
            "/histogram",
            "/values",
            "/fields",
            "/difference",
        ]
        .choose(random)
        .unwrap();
        stratum_fuzz::show(&(route, request.to_string()));
        send(
            node,
            &format!("POST /api/v1/search{route}"),
            &[],
            request.to_string(),
        )
        .await
    });
}

#[test]
fn fuzz_jaeger() {
    fuzz(async |node, random| {
        let mut line = format!("GET /api/{}", PATHS.choose(random).unwrap());
        for byte in text(PARAMETERS, 5, random) {
            let is_allowed = byte.is_ascii_alphanumeric() || b"&=%:._-".contains(&byte);
            line += &if is_allowed {
                char::from(byte).to_string()
            } else {
                format!("%{byte:02x}")
            };
        }
        // The longest that HTTP's library takes.
        line.truncate(65_000);
        stratum_fuzz::show(&line);
        send(node, &line, &[], "").await
    });
}

#[test]
fn fuzz_flight() {
    fuzz(async |node, random| {
        let query = "SELECT time, attributes, [body] FROM logs LIMIT 10".to_owned();
        let pattern =
            Some(String::from_utf8_lossy(&text(&["%", "_", "logs", "\\"], 3, random)).into_owned());
        let command = match random.random_range(0..4) {
            0 => CommandStatementQuery {
                query,
                ..Default::default()
            }
            .as_any(),
            1 => ActionCreatePreparedStatementRequest {
                query,
                ..Default::default()
            }
            .as_any(),
            2 => CommandGetSqlInfo {
                info: vec![0, number(random) as u32],
            }
            .as_any(),
            _ => CommandGetTables {
                table_name_filter_pattern: pattern,
                include_schema: true,
                ..Default::default()
            }
            .as_any(),
        };
        // At one of its three layers.
        let (layer, call) = (random.random_range(0..4), random.random_range(0..4));
        let mut damage = |this: u8, mut bytes: Vec<u8>| {
            if this == layer {
                mutate(&mut bytes, random);
            }
            bytes
        };
        let command = damage(0, command.encode_to_vec());
        let (method, message) = match call {
            0 => ("DoGet", Ticket::new(command).encode_to_vec()),
            1 => (
                "DoAction",
                Action::new("CreatePreparedStatement", command).encode_to_vec(),
            ),
            2 => (
                "GetSchema",
                FlightDescriptor::new_cmd(command).encode_to_vec(),
            ),
            _ => (
                "GetFlightInfo",
                FlightDescriptor::new_cmd(command).encode_to_vec(),
            ),
        };
        let message = damage(1, message);
        let body = damage(2, framed(false, &message));
        send(
            node,
            &format!("POST /arrow.flight.protocol.FlightService/{method}"),
            &[],
            body,
        )
        .await
    });
}
