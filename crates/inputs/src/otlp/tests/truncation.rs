//! Random records of about 1 MiB, whose bulk lies in any of their parts.

use opentelemetry_proto::tonic::{
    common::v1::{
        AnyValue, ArrayValue, InstrumentationScope, KeyValue, KeyValueList, any_value::Value as Any,
    },
    logs::v1::{LogRecord, LogsData, ResourceLogs, ScopeLogs},
    resource::v1::Resource,
    trace::v1::{
        ResourceSpans, ScopeSpans, Span, Status, TracesData,
        span::{Event, Link},
    },
};
use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_model::Signal;

use super::{RECORD_BYTES_MAX, decode};
use crate::otlp::truncation::cut_to_fit;

fn attribute(key: &str, value: Any) -> KeyValue {
    KeyValue {
        key: key.into(),
        value: Some(any(value)),
        ..KeyValue::default()
    }
}

fn any(value: Any) -> AnyValue {
    AnyValue { value: Some(value) }
}

fn text(bytes: usize) -> String {
    "订".repeat(bytes / 3)
}

/// It takes about so many bytes.
fn value(random: &mut SmallRng, bytes: usize) -> Any {
    let list = |it, count| {
        Any::ArrayValue(ArrayValue {
            values: vec![any(it); count],
        })
    };
    match random.random_range(0..6) {
        0 => Any::BytesValue(vec![0xbf; bytes]),
        1 => list(Any::IntValue(42), bytes / 4),
        2 => list(Any::BytesValue(vec![1; 129]), bytes / 135),
        3 => {
            let (a, b) = (value(random, bytes), Any::DoubleValue(f64::NAN));
            Any::KvlistValue(KeyValueList {
                values: vec![attribute("a", a), attribute("b", b)],
            })
        }
        _ => Any::StringValue(text(bytes)),
    }
}

/// How many parts share so many bytes.
fn count(random: &mut SmallRng, bytes: usize) -> usize {
    (bytes / 30).min(*[1, 3, 128, 1500, 60_000].choose(random).unwrap())
}

/// The attribute that must stay is the last.
fn attributes(random: &mut SmallRng, bytes: usize, kept: Option<(&str, &str)>) -> Vec<KeyValue> {
    let count = count(random, bytes);
    let value = value(random, (bytes / count.max(1)).saturating_sub(14));
    let kept = kept.map(|(key, value)| attribute(key, Any::StringValue(value.into())));
    (0..count)
        .map(|it| attribute(&format!("k{it}"), value.clone()))
        .chain(kept)
        .collect()
}

/// Shares of `bytes`, most of them none.
fn shares<const N: usize>(random: &mut SmallRng, bytes: usize) -> [usize; N] {
    let mut shares = [0; N];
    let parts = random.random_range(1..4);
    (0..parts).for_each(|_| shares[random.random_range(0..N)] += bytes / parts);
    shares
}

fn bulk(random: &mut SmallRng) -> usize {
    *[0, 500_000, 1_000_000, 1_100_000, 2_500_000]
        .choose(random)
        .unwrap()
}

fn log(random: &mut SmallRng, uid: &str) -> LogRecord {
    let bytes = bulk(random);
    let [body, own, name, severity] = shares(random, bytes);
    LogRecord {
        time_unix_nano: 7,
        body: Some(any(value(random, body))),
        attributes: attributes(random, own, Some(("log.record.uid", uid))),
        dropped_attributes_count: 2,
        event_name: text(name),
        severity_text: text(severity),
        ..LogRecord::default()
    }
}

fn span(random: &mut SmallRng, uid: &str) -> Span {
    let bytes = bulk(random);
    let [own, events, links, name, message] = shares(random, bytes);
    let [event_count, link_count] = [events, links].map(|it| count(random, it));
    let [of_name, of_event] = shares(random, events / event_count.max(1));
    let event = Event {
        name: text(of_name),
        attributes: attributes(random, of_event, None),
        ..Event::default()
    };
    let link = Link {
        attributes: attributes(random, links / link_count.max(1), None),
        ..Link::default()
    };
    Span {
        trace_id: vec![1; 16],
        span_id: vec![1; 8],
        name: text(name),
        attributes: attributes(random, own, Some(("log.record.uid", uid))),
        dropped_attributes_count: 2,
        events: vec![event; event_count],
        links: vec![link; link_count],
        status: Some(Status {
            message: text(message),
            code: 2,
        }),
        ..Span::default()
    }
}

/// One of three records, and then one for each of those alone.
fn requests(signal: Signal, random: &mut SmallRng) -> [Vec<u8>; 4] {
    let bytes = bulk(random) * random.random_range(0..2);
    let [of_resource, of_scope, url] = shares(random, bytes);
    let resource = Some(Resource {
        attributes: attributes(random, of_resource, Some(("service.name", "shop"))),
        ..Resource::default()
    });
    let scope = Some(InstrumentationScope {
        attributes: attributes(random, of_scope, None),
        ..Default::default()
    });
    let (uids, ranges) = (["uid-0", "uid-1", "uid-2"], [0..3, 0..1, 1..2, 2..3]);
    match signal {
        Signal::Logs => {
            let logs = uids.map(|it| log(random, it));
            ranges.map(|range| {
                let scope_logs = vec![ScopeLogs {
                    scope: scope.clone(),
                    log_records: logs[range].into(),
                    schema_url: text(url),
                }];
                let group = ResourceLogs {
                    resource: resource.clone(),
                    scope_logs,
                    ..Default::default()
                };
                LogsData {
                    resource_logs: vec![group],
                }
                .encode_to_vec()
            })
        }
        Signal::Spans => {
            let spans = uids.map(|it| span(random, it));
            ranges.map(|range| {
                let scope_spans = vec![ScopeSpans {
                    scope: scope.clone(),
                    spans: spans[range].into(),
                    ..Default::default()
                }];
                let group = ResourceSpans {
                    resource: resource.clone(),
                    scope_spans,
                    schema_url: text(url),
                };
                TracesData {
                    resource_spans: vec![group],
                }
                .encode_to_vec()
            })
        }
    }
}

fn cut(signal: Signal, request: &[u8]) -> Vec<u8> {
    let cut = cut_to_fit(signal, request, |_| Ok(())).unwrap();
    cut.map_or_else(|| request.into(), |it| it.request)
}

/// A span's attributes, events and links, with those that it counts as dropped, and without the mark.
fn counts(request: &[u8]) -> [usize; 3] {
    let span = &TracesData::decode(request).unwrap().resource_spans[0].scope_spans[0].spans[0];
    let own = span
        .attributes
        .iter()
        .filter(|it| it.key != "stratum.truncated");
    [
        own.count() + span.dropped_attributes_count as usize,
        span.events.len() + span.dropped_events_count as usize,
        span.links.len() + span.dropped_links_count as usize,
    ]
}

#[test]
fn a_record_that_fits_is_unchanged_and_any_other_is_cut_and_marked_whatever_its_neighbours() {
    let mut outcomes = [0; 2];
    for seed in 0..60 {
        let signal = Signal::ALL[seed as usize % 2];
        let [together, alone @ ..] = requests(signal, &mut SmallRng::seed_from_u64(seed));
        let together = decode(signal, &cut(signal, &together)).unwrap();
        assert_eq!(together.len(), 3, "seed {seed}");
        for (place, sent) in alone.iter().enumerate() {
            let stored = cut(signal, sent);
            let [before, after] = [sent, &stored].map(|it| decode(signal, it).unwrap().remove(0));
            let fits = before != "Rejected(TooLarge)";
            let kept = [&format!("\"uid-{place}\""), "\"shop\""];
            assert!(
                kept.iter().all(|it| after.contains(it)),
                "seed {seed}: {after:.200}"
            );
            assert!(
                together.contains(&after) && !after.contains('\u{fffd}'),
                "seed {seed}"
            );
            assert_eq!(
                [before == after, !after.contains("stratum.truncated")],
                [fits; 2],
                "seed {seed}"
            );
            assert!(
                fits || stored.len() > RECORD_BYTES_MAX / 5,
                "seed {seed} keeps {}",
                stored.len()
            );
            if signal == Signal::Spans {
                assert_eq!(counts(&stored), counts(sent), "seed {seed}");
            }
            outcomes[usize::from(fits)] += 1;
        }
    }
    assert!(outcomes.iter().all(|it| *it > 40), "{outcomes:?}");
}

#[test]
fn the_longest_values_are_cut_first() {
    let texts = [
        ("dump", 2_000_001),
        ("stack", 30_000),
        ("other dump", 900_000),
    ];
    let mut attributes =
        Vec::from(texts.map(|(key, bytes)| attribute(key, Any::StringValue(text(bytes)))));
    let values = vec![any(Any::IntValue(42)); 1000];
    attributes.push(attribute("list", Any::ArrayValue(ArrayValue { values })));
    let log_records = vec![LogRecord {
        attributes: attributes.clone(),
        ..Default::default()
    }];
    let scope_logs = vec![ScopeLogs {
        log_records,
        ..Default::default()
    }];
    let resource_logs = vec![ResourceLogs {
        scope_logs,
        ..Default::default()
    }];
    let stored = cut(Signal::Logs, &LogsData { resource_logs }.encode_to_vec());
    assert!(stored.len() > RECORD_BYTES_MAX / 100 * 99);
    let stored = LogsData::decode(&*stored).unwrap();
    let kept = &stored.resource_logs[0].scope_logs[0].log_records[0].attributes[1..];
    let is_whole = Vec::from_iter(kept.iter().zip(&attributes).map(|(a, b)| a == b));
    assert_eq!(is_whole, [false, true, false, true]);
    assert_eq!(kept[0].value, kept[2].value);
}
