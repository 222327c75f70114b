//! What a writer accepts, a reader reads: records near each limit of size and count are flushed,
//! merged and derived from. Every object is then decoded, every data file must describe itself, and
//! the last must have the very rows that were given.

use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_format::{
    AttributeMap, EncodedFile, Fixed, Footer, Group, Rows, Storage, derived::verified, describe,
    encode_flush, visit_file,
};
use stratum_model::{
    Attributes, EntityRef, Event, Lineage, Link, SECOND, Span, SpanId, TraceId, Value, Version,
};

use super::*;
use crate::{derive::derive, merge::merge};

type Stored = (Arc<Entry>, Bytes);

/// The most that one record may have when it arrives.
const RECORD_BYTES: usize = 1 << 20;

fn checked(file: &EncodedFile, covered: bool) -> Stored {
    let object = ObjectName {
        tenant: Tenant::default(),
        kind: file.kind,
        began: Version(0),
        unique: 0,
    };
    let entry = Entry {
        covered,
        ..file.entry(object)
    };
    check_object(&entry, &file.bytes).unwrap();
    if file.kind == Kind::Data {
        describe(&entry.object, &file.bytes).unwrap();
    }
    (entry.into(), file.bytes.clone())
}

fn run(step: Step, inputs: &[Stored]) -> Vec<Stored> {
    let job = Job::new(step, &Vec::from_iter(inputs.iter().map(|it| &it.0)));
    let outputs = match step {
        Step::Summarize => {
            let options = stratum_summary::SummaryOptions {
                keep_since: 0,
                keeps_longest: true,
                rows_per_second: 1e6,
                with_timeline: false,
                memory_bytes: job.summary_memory_bytes(),
                threads: 1,
                run: &|tasks| tasks.into_iter().for_each(|task| task()),
            };
            derive(&job, inputs, &options)
        }
        _ => merge(&job, inputs, 0, &[], Limits::within(8 << 30), usize::MAX),
    };
    outputs
        .unwrap()
        .iter()
        .map(|it| checked(&it.file, it.covered))
        .collect()
}

/// Of all their texts, numbers and attributes, in whatever order.
fn digest(rows: &Rows) -> u64 {
    let of_row = |row: stratum_format::Row| {
        let mut hasher = DefaultHasher::new();
        for &column in Fixed::of(rows.signal()) {
            match column.storage() {
                _ if column == Fixed::Template => {}
                Storage::Label | Storage::Prose => row.text(column).hash(&mut hasher),
                Storage::Time | Storage::Integer => row.integer(column).hash(&mut hasher),
                Storage::Id(_) => {}
            }
        }
        let pairs = AttributeMap::ALL.into_iter().flat_map(|map| {
            let pairs = row.attributes(map);
            pairs.map(move |(key, value)| (map as u8, row.key(map, key), value))
        });
        let of_pair = |pair: (u8, &str, &str)| {
            let mut hasher = hasher.clone();
            pair.hash(&mut hasher);
            hasher.finish()
        };
        pairs.map(of_pair).fold(hasher.finish(), u64::wrapping_add)
    };
    rows.iter().map(of_row).fold(0, u64::wrapping_add)
}

/// Takes the rows that `push` gives each of two flushes through every kind of job. Returns the last
/// data file.
fn check(signal: Signal, push: impl Fn(&mut RowsBuilder, usize, &mut SmallRng)) -> Stored {
    let (random, mut objects, mut rows) = (&mut SmallRng::seed_from_u64(0), Vec::new(), 0);
    let mut given = 0_u64;
    for flush in 0..2 {
        let mut builder = RowsBuilder::new(signal);
        push(&mut builder, flush, random);
        rows += builder.len() as u64;
        let batch = builder.finish();
        given = given.wrapping_add(digest(&batch));
        let flushed = checked(&encode_file(&[batch]).unwrap(), false);
        objects.extend(run(Step::First, &[flushed]));
    }
    let [mut data, indexes, rollups, _, _] = Kind::ALL.map(|kind| {
        Vec::from_iter(
            objects
                .iter()
                .filter(|it| it.0.object.kind == kind)
                .cloned(),
        )
    });
    let summaries = Vec::from_iter(data.chunks(1).flat_map(|it| run(Step::Summarize, it)));
    for derived in [indexes, rollups, summaries]
        .iter()
        .filter(|it| !it.is_empty())
    {
        run(Step::Derived, derived);
    }
    data = run(Step::Settle, &data);
    assert_eq!(Vec::from_iter(data.iter().map(|it| it.0.rows)), [rows]);
    let ((entry, bytes), mut read) = (&data[0], 0_u64);
    let add = |rows: &Rows| read = read.wrapping_add(digest(rows));
    visit_file(entry, bytes, Fixed::of(signal), |_| true, add).unwrap();
    assert_eq!(read, given, "the rows have changed");
    data.remove(0)
}

fn log(random: &mut SmallRng) -> Log<'static> {
    Log {
        time: DAY + random.random_range(0..SECOND),
        ..Log::default()
    }
}

fn keys(names: impl IntoIterator<Item = String>) -> Attributes<'static> {
    names
        .into_iter()
        .map(|name| (name.into(), Value::Empty))
        .collect()
}

fn origin(service: String) -> Origin<'static> {
    let resource = vec![("service.name".into(), Value::Text(service.into()))];
    Origin {
        resource,
        ..Origin::default()
    }
}

/// Each row has a list of keys of its own, and every list repeats the shredded keys.
#[test]
fn many_short_keys_beside_long_shredded_ones() {
    let pair = |number: u32| [number / 95, number % 95].map(|it| char::from(32 + it as u8));
    let short = Vec::from_iter((0..95 * 95).map(|number| String::from_iter(pair(number))));
    let (entry, bytes) = check(Signal::Logs, |builder, flush, random| {
        let long = keys((0..64).map(|number| format!("{number:k<128}")));
        let with_long = Log {
            attributes: long,
            ..log(random)
        };
        builder.set_origin(&origin("a".into()));
        builder.push_log(&with_long);
        for _ in 0..[3_000, 0][flush] {
            let attributes = keys(short.choose_multiple(random, 1_025).cloned());
            builder.push_log(&Log {
                attributes,
                ..log(random)
            });
        }
        builder.set_origin(&origin("b".into()));
        (0..500).for_each(|_| builder.push_log(&with_long));
    });
    let footer = Footer::decode(
        &entry,
        &verified(&entry.object, &bytes, entry.footer).unwrap(),
    );
    // A list takes 12.5 kB, so 5,400 would pass the 64 MiB that earlier releases read.
    assert!(footer.unwrap().groups()[0].rows < 3_000);
}

#[test]
fn long_span_names() {
    check(Signal::Spans, |builder, flush, random| {
        for number in 0..34 {
            let mut span = Span::new(TraceId(random.random()), SpanId([1; 8]));
            span.name = format!("{flush} {number}{}", "?".repeat(RECORD_BYTES - 9)).into();
            span.start = DAY;
            builder.push_span(&span);
        }
    });
}

#[test]
fn many_services_with_the_longest_names() {
    check(Signal::Logs, |builder, flush, random| {
        for number in 0..3_000 {
            builder.set_origin(&origin(format!("{:s<300}", 2 * number + flush)));
            builder.push_log(&log(random));
        }
    });
}

/// Each record spends its bytes in one way, drawn at random, and sometimes all of them.
#[test]
fn records_of_any_shape() {
    check(Signal::Logs, |builder, _, random| {
        for number in 0..48 {
            let bytes = RECORD_BYTES >> random.random_range(0..6);
            let piece = *["1 a ", "x", "\u{1}", "a-123 ", "word, "]
                .choose(random)
                .unwrap();
            let text = piece.repeat(bytes / piece.len());
            let (mut source, mut log) = (origin(format!("s{}", number % 3)), log(random));
            let many = || keys((0..bytes / 16).map(|key| format!("{key:x}")));
            match number % 8 {
                0 => log.body = Value::Text(text.into()),
                1 => log.body = Value::Array(vec![Value::Text(text.into())]),
                2 => log.attributes = keys([text]),
                3 => log.attributes = vec![("key".into(), Value::Text(text.into()))],
                4 => log.attributes = many(),
                5 => source.resource.extend(many()),
                6 => source
                    .resource
                    .push(("host.name".into(), Value::Text(text.into()))),
                _ => log.severity_text = text.into(),
            }
            builder.set_origin(&source);
            builder.push_log(&log);
        }
    });
}

fn span(random: &mut SmallRng) -> Span<'static> {
    let mut span = Span::new(TraceId(random.random()), SpanId(random.random()));
    span.start = DAY + random.random_range(0..SECOND);
    span
}

/// In one of `VALUE_SHAPES` ways, a value that takes about so many `bytes` of a request.
fn value(shape: usize, bytes: usize) -> Value<'static> {
    let nested = |wrap: fn(Value<'static>) -> Value<'static>| {
        let leaf = Value::Text("x".repeat(bytes / 2).into());
        (1..Value::DEPTH_MAX).fold(leaf, |inner, _| wrap(inner))
    };
    match shape {
        0 => Value::Bytes(vec![0xff; bytes].into()),
        1 => Value::Array(vec![Value::Empty; bytes / 2]),
        2 => Value::Array(vec![Value::Double(-f64::MIN_POSITIVE); bytes / 11]),
        3 => Value::Map(keys(repeat_n(String::new(), bytes / 2))),
        4 => nested(|inner| Value::Array(vec![inner])),
        _ => nested(|inner| Value::Map(vec![("k".into(), inner)])),
    }
}
const VALUE_SHAPES: usize = 6;

#[test]
fn values_of_every_type_at_the_greatest_size_and_depth() {
    check(Signal::Logs, |builder, flush, random| {
        for shape in 0..VALUE_SHAPES {
            let (mut log, value) = (log(random), value(shape, RECORD_BYTES));
            match flush {
                0 => log.body = value,
                _ => log.attributes = vec![("key".into(), value)],
            }
            builder.push_log(&log);
        }
    });
}

/// Each record spends all its bytes on one field. Escaping makes some six times as long.
#[test]
fn every_field_of_a_span_and_its_origin_at_the_greatest_size() {
    check(Signal::Spans, |builder, flush, random| {
        let text = || ["\u{1}", "a "][flush].repeat(RECORD_BYTES / (flush + 1));
        let pair = || vec![("key".into(), Value::Text(text().into()))];
        for field in 0..15 {
            let (mut source, mut span) = (origin("a".into()), span(random));
            let (mut event, mut link) = (Event::default(), Link::default());
            match field {
                0 => span.trace_state = text().into(),
                1 => span.status_message = text().into(),
                2 => span.attributes = pair(),
                3 => span.events = vec![Event::default(); RECORD_BYTES / 2],
                4 => span.links = vec![Link::default(); RECORD_BYTES / 2],
                5 => event.name = text().into(),
                6 => event.attributes = vec![("key".into(), value(4 + flush, RECORD_BYTES))],
                7 => link.trace_id = text().into_bytes().into(),
                8 => link.attributes = pair(),
                9 => source = origin(text()),
                10 => source.scope_name = text().into(),
                11 => source.scope_version = text().into(),
                12 => source.scope_attributes = pair(),
                13 => source.resource_schema_url = text().into(),
                _ => source.entity_refs = vec![EntityRef::default(); RECORD_BYTES / 2],
            }
            span.events.push(event);
            span.links.push(link);
            span.duration_ns = [i64::MAX, -i64::MAX][flush];
            span.dropped_events = u32::MAX;
            builder.set_origin(&source);
            builder.push_span(&span);
        }
    });
}

/// Lengths and counts at which the format, an index or a summary changes its ways: of a short text,
/// a token, a key, a service, a list of keys, a field's values, a page and a row group.
const EDGES: [usize; 14] = [
    16, 24, 32, 40, 48, 64, 128, 160, 256, 512, 1000, 1200, 4096, 5000,
];

#[test]
fn every_length_and_count_around_an_edge() {
    let edges = EDGES.into_iter().flat_map(|edge| edge - 2..=edge + 1);
    let edges = Vec::from_iter(edges);
    check(Signal::Logs, |builder, flush, random| {
        for &edge in &edges {
            // In the second flush a character lies across the edge.
            let text = format!("{}{}", "x".repeat(edge - 1), ["x", "é"][flush]);
            builder.set_origin(&origin(text.clone()));
            let mut wide = log(random);
            wide.event_name = text.clone().into();
            wide.body = Value::Text(format!("{text} {edge}").into());
            wide.attributes = keys((0..edge).map(|key| key.to_string()));
            wide.attributes
                .push((text.clone().into(), Value::Text(text.into())));
            builder.push_log(&wide);
            for number in 0..edge {
                let mut narrow = log(random);
                let value = Value::Text(format!("v{number}").into());
                narrow.attributes = vec![(format!("of {edge}").into(), value)];
                builder.push_log(&narrow);
            }
        }
    });
}

#[test]
fn row_groups_that_are_just_full_and_just_over() {
    for signal in Signal::ALL {
        check(signal, |builder, flush, random| {
            for number in 0..Group::ROWS_MAX + flush {
                match signal {
                    Signal::Logs => builder.push_log(&log(random)),
                    Signal::Spans => builder.push_span(&Span {
                        name: format!("{flush} {number}").into(),
                        ..span(random)
                    }),
                }
            }
        });
    }
}

/// A batch of requests whose records were nearly all refused has few rows, and many ids. One that is
/// turned down here is flushed in halves.
#[test]
fn ids_of_any_size_are_read_back_or_never_written() {
    let is_written = [63, 65].map(|mib| {
        let mut builder = RowsBuilder::new(Signal::Logs);
        builder.push_log(&Log::default());
        let lineage = Lineage {
            ids: vec![0; mib << 20].into(),
            ..Lineage::default()
        };
        let file = encode_flush(&[builder.finish()], &lineage, false, None);
        file.map(|it| checked(&it, false)).is_ok()
    });
    assert_eq!(is_written, [true, false]);
}
