//! The decoders answer to prost, and to the examples of OTLP's specification.

mod fuzz;
mod random;
mod reference;
mod truncation;

use std::sync::Arc;

use opentelemetry_proto::tonic::{logs::v1::LogsData, trace::v1::TracesData};
use proptest::{prelude::*, sample::Index};
use prost::Message;
use stratum_ingest::WriteError;
use stratum_model::{Log, Origin, Rejection, Signal, Span, SpanId, Value};

use super::{
    json,
    protobuf::{self, Decoded},
};
use crate::RECORD_BYTES_MAX;

#[derive(Debug)]
#[expect(dead_code, reason = "read through Debug")]
enum Record<'r> {
    Log(&'r Origin<'r>, &'r Log<'r>),
    Span(&'r Origin<'r>, &'r Span<'r>),
    Rejected(Rejection),
}

impl Record<'_> {
    /// Compared as printed, since NaN does not equal itself.
    fn show(&self) -> String {
        format!("{self:?}")
    }
}

fn decode(signal: Signal, bytes: &[u8]) -> Result<Vec<String>, WriteError> {
    let mut records = Vec::new();
    protobuf::decode(signal, bytes, |decoded| {
        match decoded {
            Decoded::NewOrigin | Decoded::EndOfBlock => {}
            Decoded::Log(origin, log) => records.push(Record::Log(origin, log).show()),
            Decoded::Span(origin, span) => records.push(Record::Span(origin, span).show()),
            Decoded::Rejected(rejection) => records.push(Record::Rejected(rejection).show()),
        }
        Ok(())
    })?;
    Ok(records)
}

fn decode_json(signal: Signal, text: &[u8]) -> Result<Vec<String>, WriteError> {
    let (bytes, _) = json::to_protobuf(signal, text)?;
    assert!(bytes.len() <= json::protobuf_bytes_max(text.len()));
    decode(signal, &bytes)
}

fn any_request() -> impl Strategy<Value = (Signal, Vec<u8>)> {
    (prop::sample::select(&Signal::ALL[..]), any::<u64>())
        .prop_map(|(signal, seed)| (signal, random::request(signal, seed)))
}

proptest! {
    #[test]
    fn protobuf_means_what_prost_says((signal, bytes) in any_request()) {
        prop_assert_eq!(decode(signal, &bytes).unwrap(), reference::decode(signal, &bytes).unwrap());
    }

    #[test]
    fn so_does_damaged_protobuf((signal, whole) in any_request(), changes in any::<[(Index, u8); 16]>()) {
        for (place, byte) in changes.into_iter().filter(|_| !whole.is_empty()) {
            let (mut bytes, place) = (whole.clone(), place.index(whole.len()));
            if byte % 8 == 0 { bytes.truncate(place) } else { bytes[place] = byte }
            match (decode(signal, &bytes), reference::decode(signal, &bytes)) {
                (Ok(ours), Ok(theirs)) => prop_assert_eq!(ours, theirs),
                (Err(_), theirs) => prop_assert!(theirs.is_err()),
                // We mend text, and do not read the string indexes that only profiles use.
                (Ok(_), Err(error)) => {
                    let error = error.to_string();
                    prop_assert!(error.contains("UTF-8") || error.contains("AnyValue") || error.contains("strindex"), "{}", error);
                }
            }
        }
    }

    #[test]
    fn json_means_what_its_protobuf_does((signal, bytes) in any_request()) {
        let text = match signal {
            Signal::Logs => serde_json::to_vec(&LogsData::decode(&*bytes).unwrap()),
            Signal::Spans => serde_json::to_vec(&TracesData::decode(&*bytes).unwrap()),
        };
        prop_assert_eq!(decode_json(signal, &text.unwrap()).unwrap(), decode(signal, &bytes).unwrap());
    }

    #[test]
    fn spans_written_as_json_read_back(seed in any::<u64>()) {
        let mut spans = Vec::new();
        for group in TracesData::decode(&*random::request(Signal::Spans, seed)).unwrap().resource_spans {
            for scope in group.scope_spans {
                let origin = Arc::new(reference::origin(&group.resource, &group.schema_url, &scope.scope, &scope.schema_url));
                spans.extend(scope.spans.iter().filter_map(reference::span).map(|span| (origin.clone(), span)));
            }
        }
        let mut read = decode_json(Signal::Spans, &serde_json::to_vec(&stratum_jaeger::otlp_json::traces_data(&spans)).unwrap()).unwrap();
        let mut written: Vec<_> = spans.iter().map(|(origin, span)| Record::Span(origin, span).show()).collect();
        read.sort();
        written.sort();
        prop_assert_eq!(read, written);
    }
}

fn json_log(fields: &str) -> Result<Vec<String>, WriteError> {
    decode_json(
        Signal::Logs,
        format!(r#"{{"resourceLogs":[{{"scopeLogs":[{{"logRecords":[{{{fields}}}]}}]}}]}}"#)
            .as_bytes(),
    )
}

fn only(log: Log) -> Result<Vec<String>, WriteError> {
    Ok(vec![Record::Log(&Origin::default(), &log).show()])
}

#[test]
fn an_unknown_name_of_an_enum_is_named_in_the_warning() {
    let warning = |code: &str| {
        let span = format!(r#"{{"status":{{"code":"{code}"}}}}"#);
        let text = format!(r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{span}]}}]}}]}}"#);
        let (bytes, skipped) = json::to_protobuf(Signal::Spans, text.as_bytes()).unwrap();
        super::skipped::warning(Signal::Spans, &bytes, skipped).unwrap()
    };
    assert_eq!(warning("STATUS_CODE_ERROR"), None);
    assert!(warning("ERROR").unwrap().contains(r#"enum value "ERROR""#));
}

#[test]
fn json_in_every_allowed_spelling() {
    let check = |fields, log| assert_eq!(json_log(fields), only(log), "{fields}");
    let body = |body| Log {
        body,
        ..Log::default()
    };
    check(
        r#""timeUnixNano":"1700000000000000001""#,
        Log {
            time: 1_700_000_000_000_000_001,
            ..Log::default()
        },
    );
    check(
        r#""time_unix_nano":1700000000000000001"#,
        Log {
            time: 1_700_000_000_000_000_001,
            ..Log::default()
        },
    );
    check(
        r#""severityNumber":"SEVERITY_NUMBER_WARN""#,
        Log {
            severity_number: 13,
            ..Log::default()
        },
    );
    check(
        r#""spanId":"aBaBaBaBaBaBaBaB","traceId":"""#,
        Log {
            span_id: Some(SpanId([0xab; 8])),
            ..Log::default()
        },
    );
    check(
        r#""body":null,"attributes":null,"flags":null,"new":[{"a":1}]"#,
        Log::default(),
    );
    check(
        r#""body":{"intValue":"-9223372036854775808"}"#,
        body(Value::Int(i64::MIN)),
    );
    check(r#""body":{"intValue":1e3}"#, body(Value::Int(1000)));
    check(
        r#""body":{"doubleValue":"NaN"}"#,
        body(Value::Double(f64::NAN)),
    );
    check(
        r#""body":{"doubleValue":"-Infinity"}"#,
        body(Value::Double(f64::NEG_INFINITY)),
    );
    check(r#""body":{"doubleValue":3}"#, body(Value::Double(3.0)));
    check(r#""body":{"doubleValue":-0.0}"#, body(Value::Double(-0.0)));
    check(
        r#""body":{"bytesValue":"-_8"}"#,
        body(Value::Bytes(vec![0xfb, 0xff].into())),
    );
    check(
        r#""body":{"arrayValue":{}}"#,
        body(Value::Array(Vec::new())),
    );
    check(
        r#""body":{"arrayValue":{"values":[null,{"intValue":1},{}]}},"attributes":[null]"#,
        body(Value::Array(vec![
            Value::Empty,
            Value::Int(1),
            Value::Empty,
        ])),
    );
    check(
        r#""body":{"stringValue":"a\ud800"}"#,
        body("a\u{fffd}\u{fffd}\u{fffd}".into()),
    );
}

#[test]
fn malformed_json() {
    let nested = format!(
        r#""body":{}"#,
        r#"{"arrayValue":{"values":["#.repeat(100_000)
    );
    let records = [
        r#""timeUnixNano":-1"#,
        r#""timeUnixNano":"soon""#,
        r#""flags":4294967296"#,
        r#""traceId":"not hex""#,
        r#""traceId":"123""#,
        r#""body":"bare""#,
        r#""body":{"intValue":"many"}"#,
        r#""body":{"stringValue":1}"#,
        r#""attributes":{}"#,
        &nested,
    ];
    let requests =
        ["", "[]", "null", "{}{}"].map(|text| decode_json(Signal::Logs, text.as_bytes()));
    for (case, decoded) in records
        .map(json_log)
        .into_iter()
        .chain(requests)
        .enumerate()
    {
        assert!(
            matches!(decoded, Err(WriteError::Malformed(_))),
            "case {case}: {decoded:?}"
        );
    }
}

/// `bytes` as the field `path[0]` of a message that is the field `path[1]`, and so on outwards.
fn wrap(bytes: &[u8], path: &[u32]) -> Vec<u8> {
    path.iter().fold(bytes.to_vec(), |inner, &number| {
        let mut outer = Vec::new();
        prost::encoding::bytes::encode(number, &inner, &mut outer);
        outer
    })
}

#[test]
fn values_nest_to_the_limit_and_no_further() {
    let nested = |depth: usize| {
        decode(
            Signal::Logs,
            &wrap(
                b"",
                &[&[1, 5].repeat(depth - 1)[..], &[5, 2, 2, 1]].concat(),
            ),
        )
    };
    assert!(nested(Value::DEPTH_MAX).unwrap()[0].starts_with("Log"));
    let rejected = Record::Rejected(Rejection::Unreadable).show();
    assert_eq!(nested(Value::DEPTH_MAX + 1), Ok(vec![rejected]));
}

#[test]
fn bad_text_is_mended() {
    let decoded = decode(Signal::Logs, &wrap(b"a\xff", &[1, 5, 2, 2, 1]));
    assert_eq!(
        decoded,
        only(Log {
            body: "a\u{fffd}".into(),
            ..Log::default()
        })
    );
}

#[test]
fn a_record_is_measured_with_its_resource() {
    let request = |resource_bytes, record_bytes, records| {
        let resource = wrap(&vec![b'k'; resource_bytes], &[1, 1, 1]);
        let records = wrap(&vec![b'x'; record_bytes], &[3, 2]).repeat(records);
        wrap(&[resource, wrap(&records, &[2])].concat(), &[1])
    };
    let rejected = |bytes: Vec<u8>| {
        let mut count = 0;
        let counting = |decoded: Decoded| {
            count += usize::from(matches!(decoded, Decoded::Rejected(Rejection::TooLarge)));
            Ok(())
        };
        protobuf::decode(Signal::Logs, &bytes, counting).map(|()| count)
    };
    assert_eq!(rejected(request(0, RECORD_BYTES_MAX - 20, 2)), Ok(0));
    assert_eq!(rejected(request(0, RECORD_BYTES_MAX, 2)), Ok(2));
    assert_eq!(rejected(request(20, RECORD_BYTES_MAX - 20, 2)), Ok(2));
    assert_eq!(rejected(request(RECORD_BYTES_MAX, 0, 2)), Ok(2));
    assert!(matches!(
        rejected(request(RECORD_BYTES_MAX / 2, 0, 5000)),
        Err(WriteError::TooLarge(_))
    ));
}
