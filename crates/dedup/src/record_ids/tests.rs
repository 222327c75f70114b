use proptest::prelude::*;
use stratum_model::{
    EntityRef, Log, Origin, Rejection, Signal, Span, SpanId, SpanKind, Tenant, TraceId,
};

use super::*;

/// Blocks are separated by `|`, and records by spaces. A record is a body, `@` and a time in
/// nanoseconds. These bodies are special: `span`; `uid`, a log that has one; `instance`, a log of a
/// resource that names its instance; and `seen`, a log that was observed at 5,000. A log that is too
/// old has `!` before it, and one that is too new has it after. One at 0 is stamped at 500.
pub(crate) fn identity_in(mut builder: IdentityBuilder, request: &str) -> Identity {
    for block in request.split('|') {
        for record in block.split_whitespace() {
            let verdict = match record {
                _ if record.starts_with('!') => Err(Rejection::TooOld),
                _ if record.ends_with('!') => Err(Rejection::TooNew),
                _ => Ok(()),
            };
            let record = record.trim_matches('!');
            let (body, time) = record.split_once('@').expect("a record has a time");
            let time = time.parse().unwrap();
            let only_for = |name, key: &'static str| {
                Vec::from_iter((body == name).then(|| (key.into(), "x".into())))
            };
            let origin = Origin {
                resource: only_for("instance", INSTANCE_KEY),
                ..Origin::default()
            };
            if body == "span" {
                builder.add_span(&origin, &span(time), time, verdict);
            } else {
                let log = Log {
                    time,
                    observed_time: (body == "seen").then_some(5000),
                    body: body.into(),
                    attributes: only_for("uid", UID_KEY),
                    ..Log::default()
                };
                let time = if time == 0 { 500 } else { time };
                builder.add_log(&origin, &log, time, verdict);
            }
        }
        builder.end_block().unwrap();
    }
    builder.finish().unwrap()
}

pub(crate) fn identity(request: &str) -> Identity {
    identity_in(builder(), request)
}

/// Logs whose times are `step` apart, from `first`.
pub(crate) fn lines(first: Nanos, step: Nanos, count: Nanos) -> String {
    let line = |number| format!("a@{} ", first + number * step);
    (0..count).map(line).collect()
}

pub(crate) fn builder() -> IdentityBuilder {
    IdentityBuilder::new(&Tenant::default(), Signal::Logs, None)
}

fn span(start: Nanos) -> Span<'static> {
    Span {
        start,
        ..Span::new(TraceId([1; 16]), SpanId([1; 8]))
    }
}

#[test]
fn a_block_has_ids_only_if_an_equal_one_could_hardly_be_new() {
    let check = |block: &str, has_id: bool| {
        let identity = identity(block);
        let doubtful_rows = if has_id { 0 } else { identity.row_count() };
        assert_eq!(
            (
                identity.request.is_some(),
                !identity.parts.is_empty(),
                identity.doubtful_rows as usize
            ),
            (has_id, has_id, doubtful_rows),
            "{block}"
        );
    };
    let milliseconds = |count| lines(1_000_000, 1_000_000, count);
    check("a@0", false);
    check("a@1000", false);
    check("a@1000 b@2000", false);
    check(&milliseconds(15).repeat(2), false);
    check(&milliseconds(16), true);
    check("instance@1000 b@1000", false);
    check("instance@1000 instance@2000", true);
    check("a@1001", true);
    check("a@1001 a@1001", false);
    check("a@1001 b@1001", true);
    check("a@1001 a@1001 a@0", true);
    check("seen@1001", false);
    check("span@1000", true);
    check("uid@0 a@0", true);
}

#[test]
fn within_a_block_only_named_records_and_pairs_have_ids() {
    let check = |request, expected: &[_]| {
        let parts = identity(request).parts.into_iter();
        let within = parts.filter(|part| matches!(part.shape, Shape::Named | Shape::Pair));
        let rows = Vec::from_iter(within.map(|part| (part.rows.start, part.rows.end)));
        assert_eq!(rows, expected, "{request}")
    };
    check("a@1001", &[]);
    check("a@1001 a@1002 a@1003", &[(0, 2), (1, 3)]);
    check("a@1000 a@1000 a@2001", &[(0, 2), (1, 3)]);
    check("a@1000 a@2000", &[]);
    check("a@1001 | a@1002", &[]);
    check("a@1002 !a@1001 a@1003", &[(0, 2)]);
    check("span@1000 span@1000 | uid@0", &[(0, 1), (1, 2), (2, 3)]);
    check("a@1000 uid@1000", &[(0, 2), (1, 2)]);
}

/// So a block that an earlier release stored in order is known too, and costs no more ids.
#[test]
fn only_a_block_that_is_out_of_order_has_a_second_id_which_is_that_of_the_sorted_block() {
    let block_ids = |request| {
        let parts = identity(request).parts.into_iter();
        Vec::from_iter(parts.filter(|it| it.kind == IdKind::Block).map(|it| it.id))
    };
    let sorted = block_ids("a@1001 a@1001 b@1002 c@1003");
    assert_eq!(sorted.len(), 1);
    assert_eq!(block_ids("c@1003 a@1001 b@1002 a@1001")[1..], sorted);
    assert_eq!(block_ids("span@1003 span@1002 span@1001"), []);
}

#[test]
fn a_request_has_an_id_for_a_key_or_for_any_one_block() {
    let check = |identity: Identity, doubtful_rows| {
        assert!(identity.request.is_some() && identity.blocks().count() == 0);
        assert_eq!(identity.doubtful_rows, doubtful_rows);
    };
    let keyed = IdentityBuilder::new(&Tenant::default(), Signal::Logs, Some(b"k"));
    check(identity_in(keyed, "a@0"), 0);
    check(identity("a@2000 | !a@1001"), 1);
}

#[test]
fn a_verdict_changes_the_id_neither_of_a_request_nor_of_its_block() {
    let [first, second] = ["a@1 a@2", "a@1 a@2!"].map(identity);
    assert_eq!(first.request, second.request);
    assert_eq!(first.parts[0].id, second.parts[0].id);
}

#[test]
fn tenant_signal_key_and_records_all_tell_ids_apart() {
    let cases = [
        ("a", Signal::Logs, None, "a@1 b@2"),
        ("b", Signal::Logs, None, "a@1 b@2"),
        ("a", Signal::Spans, None, "a@1 b@2"),
        ("a", Signal::Logs, Some("k"), "a@1 b@2"),
        ("a", Signal::Logs, None, "c@1 b@2"),
        ("a", Signal::Logs, None, "b@2 a@1"),
    ];
    let mut ids = std::collections::HashSet::new();
    for (tenant, signal, key, request) in cases {
        let builder =
            IdentityBuilder::new(&tenant.parse().unwrap(), signal, key.map(str::as_bytes));
        let identity = identity_in(builder, request);
        ids.extend(identity.parts.iter().map(|part| (part.kind, part.id)));
        ids.extend(identity.request.map(|id| (IdKind::Request, id)));
    }
    assert_eq!(ids.len(), 3 * cases.len());
}

type Change<'a, T> = &'a dyn Fn(&mut Origin<'static>, &mut T);

/// Each `change` is made to a record, and must change its id or leave it, as its flag says.
fn check_changes<T: Clone>(
    record: &T,
    add: impl Fn(&mut IdentityBuilder, &Origin, &T),
    changes: &[(bool, Change<T>)],
) {
    let id_after = |change: Change<T>| {
        let (mut builder, mut origin, mut record) = (builder(), Origin::default(), record.clone());
        change(&mut origin, &mut record);
        add(&mut builder, &origin, &record);
        builder.finish().unwrap().parts[0].id
    };
    for (case, (changes_id, change)) in changes.iter().enumerate() {
        let has_changed = id_after(change) != id_after(&|_, _| {});
        assert_eq!(has_changed, *changes_id, "case {case}");
    }
}

fn add_log(builder: &mut IdentityBuilder, origin: &Origin, log: &Log) {
    let time = Some(log.time).filter(|&time| time != 0);
    let time = time.or(log.observed_time).unwrap_or(7);
    builder.add_log(origin, log, time, Ok(()));
}

fn pair(
    key: &'static str,
    value: &'static str,
) -> (std::borrow::Cow<'static, str>, Value<'static>) {
    (key.into(), value.into())
}

#[test]
fn a_span_keeps_its_id_whatever_a_collector_adds() {
    check_changes(
        &span(1000),
        |builder, origin, span| builder.add_span(origin, span, span.start, Ok(())),
        &[
            (false, &|origin, _| {
                origin.resource.push(pair("gateway", "a"))
            }),
            (false, &|origin, _| origin.scope_name = "other".into()),
            (false, &|_, span| span.attributes.push(pair("seen", "now"))),
            (true, &|origin, _| {
                origin.resource.push(pair("service.name", "a"))
            }),
            (true, &|_, span| span.trace_id.0[15] = 2),
            (true, &|_, span| span.span_id.0[7] = 2),
            (true, &|_, span| span.parent_span_id = Some(SpanId([2; 8]))),
            (true, &|_, span| span.start += 1),
            (true, &|_, span| span.duration_ns += 1),
            (true, &|_, span| span.kind = SpanKind::Client),
            (true, &|_, span| span.name = "other".into()),
        ],
    );
}

#[test]
fn a_log_with_a_uid_keeps_its_id_whatever_a_collector_adds() {
    for time in [0, 1000] {
        let log = Log {
            time,
            attributes: vec![pair(UID_KEY, "01JGM4Z8Q9-1")],
            ..Log::default()
        };
        check_changes(
            &log,
            add_log,
            &[
                (false, &|origin, _| {
                    origin.resource.push(pair("gateway", "a"))
                }),
                (false, &|_, log| log.observed_time = Some(1 << 40)),
                (false, &|_, log| log.attributes.push(pair("file", "a.1"))),
                (true, &|origin, _| {
                    origin.resource.push(pair("service.name", "a"))
                }),
                (true, &|_, log| log.attributes[0].1 = "01JGM4Z8Q9-2".into()),
                (true, &|_, log| log.time += 1),
                (true, &|_, log| log.body = "other".into()),
            ],
        );
    }
}

#[test]
fn events_without_a_body_that_share_a_uid_are_told_apart_by_their_names() {
    let log = Log {
        attributes: vec![pair(UID_KEY, "order-7")],
        event_name: "order.placed".into(),
        ..Log::default()
    };
    check_changes(
        &log,
        add_log,
        &[
            (false, &|_, log| log.attributes.push(pair("gateway", "a"))),
            (true, &|_, log| log.event_name = "order.paid".into()),
        ],
    );
}

#[test]
fn a_uid_that_was_left_empty_names_nothing() {
    for uid in [
        Value::Empty,
        "".into(),
        Value::Bytes(b"".into()),
        Value::Array(Vec::new()),
        Value::Map(Vec::new()),
    ] {
        let log = Log {
            attributes: vec![(UID_KEY.into(), uid)],
            ..Log::default()
        };
        let mut builder = builder();
        add_log(&mut builder, &Origin::default(), &log);
        assert_eq!(builder.finish().unwrap().request, None, "{log:?}");
    }
}

#[test]
fn any_other_log_is_known_by_all_that_it_says() {
    let log = Log {
        time: 1001,
        body: "ab".into(),
        attributes: vec![pair("k", "v")],
        ..Log::default()
    };
    check_changes(
        &log,
        add_log,
        &[
            (true, &|origin, _| origin.resource.push(pair("host", "a"))),
            (true, &|origin, _| origin.resource_dropped_attributes = 1),
            (true, &|origin, _| origin.resource_schema_url = "a".into()),
            (true, &|origin, _| {
                origin.entity_refs.push(Default::default())
            }),
            (true, &|origin, _| origin.scope_name = "a".into()),
            (true, &|origin, _| origin.scope_version = "a".into()),
            (true, &|origin, _| {
                origin.scope_attributes.push(pair("", ""))
            }),
            (true, &|origin, _| origin.scope_dropped_attributes = 1),
            (true, &|origin, _| origin.scope_schema_url = "a".into()),
            (true, &|_, log| log.observed_time = Some(1001)),
            (true, &|_, log| log.body = Value::Bytes(b"ab".into())),
            (true, &|_, log| {
                (log.severity_text, log.body) = ("a".into(), "b".into())
            }),
            (true, &|_, log| log.attributes[0] = pair("kv", "")),
            (true, &|_, log| log.trace_id = Some(TraceId([1; 16]))),
        ],
    );
}

/// If this fails, every stored id has changed, and no retry of what a store holds would be known.
#[test]
fn ids_never_change() {
    let identity = identity("a@1001 a@1001 a@1001 b@0 | span@5 | uid@0");
    let is_newer = |it: &&Part| it.is_tie() || matches!(it.shape, Shape::Place { .. });
    let (newer, older): (Vec<_>, Vec<_>) = identity.parts.iter().partition(is_newer);
    let hash = |ids: Vec<Id>| {
        let bytes = ids.into_iter().flat_map(|id| stratum_wire::encode(&(id,)));
        blake3::hash(&Vec::from_iter(bytes)).to_hex()[..16].to_owned()
    };
    let older = older.iter().map(|it| it.id).chain(identity.request);
    assert_eq!(hash(older.collect()), "4b7b884f6a2dd5bc");
    assert_eq!(
        hash(newer.iter().map(|it| it.id).collect()),
        "7240b495ffe5c450"
    );
}

#[test]
fn a_request_has_all_its_ids_or_is_refused() {
    let parts_of = |spans: usize| {
        let mut builder = builder();
        for start in 1..=spans as Nanos {
            let origin = Origin::default();
            builder.add_span(&origin, &span(start), start, Ok(()));
        }
        builder.finish().map(|identity| identity.parts.len())
    };
    assert_eq!(parts_of(300_000), Ok(300_000));
    assert_eq!(parts_of(PARTS_MAX + 1), Err(TooManyIds));
}

/// A map, and another spelling of it. Its keys differ, at every depth.
fn spellings() -> impl Strategy<Value = [Attributes<'static>; 2]> {
    fn maps(
        values: impl Strategy<Value = [Value<'static>; 2]>,
    ) -> impl Strategy<Value = [Attributes<'static>; 2]> {
        let maps = prop::collection::btree_map("[a-d]{0,2}", values, 0..5);
        maps.prop_flat_map(|map| {
            [0, 1].map(|side| {
                let entries = (map.iter()).map(|(key, it)| (key.clone().into(), it[side].clone()));
                Just(Vec::from_iter(entries)).prop_shuffle()
            })
        })
    }
    let scalar = any::<i64>().prop_map(|number| [(); 2].map(|()| Value::Int(number)));
    maps(scalar.prop_recursive(3, 16, 4, |inner| {
        prop_oneof![
            maps(inner.clone()).prop_map(|it| it.map(Value::Map)),
            inner.prop_map(|it| it.map(|item| Value::Array(vec![item]))),
        ]
    }))
}

proptest! {
    #[test]
    fn no_id_depends_on_the_order_of_keys_or_on_a_value_that_a_later_one_replaces(
        maps in [spellings(), spellings(), spellings(), spellings()],
        has_uid: bool,
    ) {
        let [one, other] = [0, 1].map(|side| {
            let [resource, scope_attributes, mut attributes, body] =
                maps.clone().map(|it| it[side].clone());
            let replaced = attributes.first().map(|(key, _)| (key.clone(), Value::Bool(true)));
            attributes.splice(..0, replaced);
            attributes.extend(has_uid.then(|| pair(UID_KEY, "7")));
            let mut origin = Origin { resource, scope_attributes, ..Origin::default() };
            for kind in [["host", "pod"], ["pod", "host"]][side] {
                let id_keys = [["a", "b"], ["b", "a"]][side].map(Into::into).to_vec();
                origin.entity_refs.push(EntityRef { kind: kind.into(), id_keys, ..EntityRef::default() });
            }
            let (mut builder, body) = (builder(), Value::Map(body));
            let log = Log { body, attributes, ..Log::default() };
            for time in [1001, 1003, 1002] {
                add_log(&mut builder, &origin, &Log { time, ..log.clone() });
            }
            let identity = builder.finish().unwrap();
            (identity.request, identity.parts)
        });
        prop_assert_eq!(one, other);
    }
}
