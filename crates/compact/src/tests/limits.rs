//! What a writer accepts, a reader reads: records near each limit of size and count are flushed,
//! merged and derived from, and every object is then decoded.

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_format::{EncodedFile, Footer, derived::verified};
use stratum_model::{Attributes, SECOND, Span, SpanId, TraceId, Value, Version};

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
    (entry.into(), file.bytes.clone())
}

fn run(step: Step, inputs: &[Stored]) -> Vec<Stored> {
    let job = Job::new(step, &Vec::from_iter(inputs.iter().map(|it| &it.0)));
    let outputs = match step {
        Step::Summarize => derive(&job, inputs, 0, 1e6),
        _ => merge(&job, inputs, 0, &[], Limits::within(8 << 30), usize::MAX),
    };
    outputs
        .unwrap()
        .iter()
        .map(|it| checked(&it.file, it.covered))
        .collect()
}

/// Takes the rows that `push` gives each of two flushes through every kind of job. Returns the last
/// data file.
fn check(signal: Signal, push: impl Fn(&mut RowsBuilder, usize, &mut SmallRng)) -> Stored {
    let (random, mut objects, mut rows) = (&mut SmallRng::seed_from_u64(0), Vec::new(), 0);
    for flush in 0..2 {
        let mut builder = RowsBuilder::new(signal);
        push(&mut builder, flush, random);
        rows += builder.len() as u64;
        let flushed = checked(&encode_file(&[builder.finish()]).unwrap(), false);
        objects.extend(run(Step::First, &[flushed]));
    }
    let [mut data, indexes, rollups, _] = Kind::ALL.map(|kind| {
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
