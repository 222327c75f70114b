//! Random records, with few enough distinct values that random predicates hit.

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use stratum_model::*;

pub const SERVICES: [&str; 7] = [
    "api",
    "api-gateway",
    "auth",
    "cart",
    "ledger",
    "search",
    "zebra",
];
pub const WORDS: [&str; 8] = [
    "Timeout",
    "timeouts",
    "card",
    "declined",
    "réussi",
    "ok",
    "read_timeout",
    "42",
];

#[derive(Clone)]
pub enum Record {
    Log(Origin<'static>, Log<'static>),
    Span(Origin<'static>, Span<'static>),
}

pub fn trace_id(number: u64) -> TraceId {
    TraceId(
        u128::from(number + 1)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
            .to_be_bytes(),
    )
}

/// Such as logs mention: payments, users, addresses and UUIDs.
pub fn id_text(number: u64) -> String {
    let hex = trace_id(number).to_string();
    match number % 4 {
        0 => format!("pay_{}", hex[..14].to_uppercase()),
        1 => format!("user-{}", 100_000 + number),
        2 => format!("10.{}.{}.{}", number % 3, number / 256 % 256, number % 256),
        _ => format!(
            "{}-{}-{}-{}-{}",
            &hex[..8],
            &hex[8..12],
            &hex[12..16],
            &hex[16..20],
            &hex[20..]
        ),
    }
}

fn text(text: String) -> Value<'static> {
    Value::Text(text.into())
}

fn origin(random: &mut SmallRng) -> Origin<'static> {
    // Skewed, so that some services fill whole row groups and others share one.
    let service = SERVICES[(random.random::<f64>().powi(3) * SERVICES.len() as f64) as usize];
    let mut resource = vec![("service.name".into(), service.into())];
    if random.random_bool(0.95) {
        resource.push((
            "host.name".into(),
            text(format!("{service}-{}", random.random_range(0..4))),
        ));
        resource.push((
            "version".into(),
            text(format!("1.{}", random.random_range(0..2))),
        ));
    }
    Origin {
        resource,
        ..Origin::default()
    }
}

fn attributes(random: &mut SmallRng, ids: u64) -> Attributes<'static> {
    let mut attributes = Vec::new();
    if random.random_bool(0.7) {
        let code = *[200, 200, 404, 500].choose(random).unwrap();
        attributes.push((
            "code".into(),
            if random.random_bool(0.9) {
                Value::Int(code)
            } else {
                "n/a".into()
            },
        ));
    }
    if random.random_bool(0.2) {
        attributes.push(("ref".into(), text(id_text(random.random_range(0..ids)))));
    }
    if random.random_bool(0.02) {
        attributes.push((
            format!("rare.{}", random.random_range(0..300)).into(),
            Value::Bool(random.random()),
        ));
    }
    attributes
}

/// `ids` is how many distinct traces, and other ids, there are.
pub fn record(random: &mut SmallRng, signal: Signal, times: TimeRange, ids: u64) -> Record {
    let time = random.random_range(times.min..=times.max);
    // Ties, and rows exactly on round bounds.
    let time = if random.random_bool(0.1) {
        (time - time % SECOND).max(times.min)
    } else {
        time
    };
    let trace = trace_id(random.random_range(0..ids));
    let span_id = SpanId(random.random_range(1..u64::MAX).to_be_bytes());
    let (origin, attributes) = (origin(random), attributes(random, ids));
    if signal == Signal::Spans {
        let span = Span {
            start: time,
            name: (*["GET /", "query", "charge"].choose(random).unwrap()).into(),
            kind: *SpanKind::ALL.choose(random).unwrap(),
            duration_ns: 1 << random.random_range(0..34),
            status: if random.random_bool(0.03) {
                SpanStatus::Error
            } else {
                SpanStatus::Unset
            },
            attributes,
            ..Span::new(trace, span_id)
        };
        return Record::Span(origin, span);
    }
    let mut body = WORDS
        .choose_multiple(random, 2)
        .copied()
        .collect::<Vec<_>>()
        .join(" ");
    if random.random_bool(0.3) {
        let (before, after) = *[
            (" id=", ""),
            (" ", ":80"),
            (" 1.", "."),
            ("x", " "),
            (" (", "-9)"),
        ]
        .choose(random)
        .unwrap();
        body = format!(
            "{body}{before}{}{after}",
            id_text(random.random_range(0..ids))
        );
    }
    let log = Log {
        time,
        severity_number: if random.random_bool(0.9) {
            9
        } else {
            *[0, 5, 13, 17, 21].choose(random).unwrap()
        },
        body: if random.random_bool(0.99) {
            text(body)
        } else {
            Value::Empty
        },
        attributes,
        trace_id: random.random_bool(0.5).then_some(trace),
        span_id: Some(span_id),
        ..Log::default()
    };
    Record::Log(origin, log)
}

/// Gives some records lists, maps and events, also under keys that are plain in other records.
pub fn nest(random: &mut SmallRng, record: &mut Record, ids: u64) {
    let pick =
        |random: &mut SmallRng, texts: &[&'static str]| Value::from(*texts.choose(random).unwrap());
    let id = text(id_text(random.random_range(0..ids)));
    let user = Value::Map(vec![(
        "plan".into(),
        pick(random, &["gold", "free", "a\n\"b\""]),
    )]);
    let (key, value) = match random.random_range(0..8) {
        0 => ("code", Value::Array(vec![Value::Int(404), "n/a".into()])),
        1 => ("ref", Value::Array(vec!["a\nb".into(), id.clone()])),
        2 => ("user", user),
        3 => (
            "user.plan",
            Value::Array(vec![pick(random, &["gold", "free"])]),
        ),
        4 => ("rare", Value::Map(vec![("7".into(), Value::Bool(true))])),
        _ => return,
    };
    let (origin, attributes) = match record {
        Record::Log(origin, log) => (origin, &mut log.attributes),
        Record::Span(origin, span) => {
            span.events.push(Event {
                name: "retry".into(),
                time: span.start,
                attributes: vec![("ref".into(), id)],
                dropped_attributes: 0,
            });
            (origin, &mut span.attributes)
        }
    };
    attributes.retain(|it| it.0 != key);
    attributes.push((key.into(), value));
    if random.random_bool(0.1) {
        origin.resource.retain(|it| it.0 != "version");
        let versions = vec!["1.1".into(), pick(random, &["1.0", "2.0"])];
        origin
            .resource
            .push(("version".into(), Value::Array(versions)));
    }
}

/// A test of what [`nest`] adds, as a search writes it.
pub fn member_test(random: &mut SmallRng, signal: Signal, ids: u64) -> String {
    let field = |key: &str, value: &str| {
        let in_map = |map| {
            format!("{map}['{key}'] = '{value}' OR has_member({map}, '{key}', '=', '{value}')")
        };
        format!("({} OR {})", in_map("attributes"), in_map("resource"))
    };
    let id = id_text(random.random_range(0..ids));
    let mut tests = vec![
        field("user.plan", ["gold", "a\n\"b\""].choose(random).unwrap()),
        field("code", "404"),
        field("version", ["1.1", "2.0"].choose(random).unwrap()),
        field("rare.7", "true"),
        field("ref", &id),
        "has_member(attributes, 'code', '>=', '404')".to_owned(),
        "has_member(attributes, 'user.plan')".to_owned(),
        "has_member(attributes, 'ref', 'in_subnet', '10.1.0.0/16')".to_owned(),
        "in_subnet(attributes['ref'], '10.1.0.0/16')".to_owned(),
        format!("has_member(attributes, '*', 'has_token', '{id}')"),
        "has_member(attributes, '*', '~', '^(gold|n/a)$')".to_owned(),
        "has_member(resource, '*', 'like', '%t-1')".to_owned(),
        "coalesce(member_text(attributes, 'user.plan'), attributes['user.plan']) = 'gold'"
            .to_owned(),
    ];
    if signal == Signal::Spans {
        tests.push(format!("has_member(events, 'attributes.ref', '=', '{id}')"));
        tests.push("has_member(events, 'name', '=', 'retry')".to_owned());
    }
    tests.choose(random).unwrap().clone()
}
