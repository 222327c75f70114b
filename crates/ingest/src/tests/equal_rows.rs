//! What lets rows stand in for ids: a stored row has the fingerprint of the record that was sent.

use std::borrow::Cow;

use proptest::{collection::vec, prelude::*, sample::select};
use stratum_dedup::{Fingerprint, Fingerprinter, Id};
use stratum_format::{Additions, MergeOptions, encode_flush, merge_files, visit_rows};
use stratum_model::{Attributes, Delivery, EntityRef, Event, Level, Lineage, SpanKind, Value};

use super::*;
use crate::row_finder::fingerprint;

#[derive(Clone, Debug)]
struct Sent {
    origin: Origin<'static>,
    log: Log<'static>,
    span: Span<'static>,
    additions: Additions<'static>,
    delivery: Option<Delivery>,
}

fn any_text() -> impl Strategy<Value = Cow<'static, str>> + Clone {
    prop_oneof!["[a@^ {\"\n\0\u{e9}]{0,3}", "x{300}"].prop_map(Cow::from)
}

fn any_key() -> impl Strategy<Value = Cow<'static, str>> + Clone {
    let keys = [
        "",
        "a",
        "b",
        "host.name",
        "service.name",
        "k8s.pod.name",
        "log.record.uid",
    ];
    select(keys.to_vec()).prop_map(Cow::from)
}

fn any_value() -> impl Strategy<Value = Value<'static>> {
    let scalar = prop_oneof![
        Just(Value::Empty),
        any_text().prop_map(Value::Text),
        any::<bool>().prop_map(Value::Bool),
        any::<i64>().prop_map(Value::Int),
        prop::num::f64::ANY.prop_map(Value::Double),
        vec(select(&b"a \xff"[..]), 0..3).prop_map(|bytes| Value::Bytes(bytes.into())),
    ];
    scalar.prop_recursive(3, 8, 3, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..3).prop_map(Value::Array),
            vec((any_key(), inner), 0..3).prop_map(Value::Map),
        ]
    })
}

fn any_attributes() -> BoxedStrategy<Attributes<'static>> {
    vec((any_key(), any_value()), 0..4).boxed()
}

prop_compose! {
    fn any_record()(
        texts in vec(any_text(), 8),
        maps in vec(any_attributes(), 4),
        numbers in vec(0..3u8, 12),
        body in any_value(),
        time in 1..3000i64,
        observed_time in prop::option::of(prop_oneof![0..3i64, any::<i64>()]),
        large in any::<u32>(),
    ) -> Sent {
        let (text, map) = (|at: usize| texts[at].clone(), |at: usize| maps[at].clone());
        let number = |at: usize| [0, 1, large][usize::from(numbers[at])];
        let entity = |at: usize| EntityRef {
            kind: text(at).into(),
            id_keys: vec![text(at + 1).into(), text(at + 2).into()],
            ..EntityRef::default()
        };
        let deliveries = [None, Some(Delivery::Block(large)), Some(Delivery::Key(!u64::from(large)))];
        Sent {
            origin: Origin {
                resource: map(0),
                resource_dropped_attributes: number(0),
                resource_schema_url: text(0),
                entity_refs: (0..numbers[1].into()).map(entity).collect(),
                scope_name: text(1),
                scope_version: text(2),
                scope_attributes: map(1),
                scope_dropped_attributes: number(2),
                scope_schema_url: text(3),
            },
            log: Log {
                time,
                observed_time,
                severity_number: number(3) as i32,
                severity_text: text(4),
                body,
                attributes: map(2),
                dropped_attributes: number(4),
                flags: number(5),
                trace_id: TraceId::from_bytes(&[numbers[6]; 16]),
                span_id: SpanId::from_bytes(&[numbers[7]; 8]),
                event_name: text(5),
            },
            span: Span {
                start: time,
                duration_ns: observed_time.unwrap_or(0),
                parent_span_id: SpanId::from_bytes(&[numbers[7]; 8]),
                name: text(6),
                kind: SpanKind::from_number(number(8) as i32),
                attributes: map(2),
                events: vec![Event { attributes: map(3), ..Event::default() }; numbers[9].into()],
                ..Span::new(TraceId([1; 16]), SpanId([2; 8]))
            },
            additions: Additions {
                level: (numbers[10] > 0).then_some(Level::Error),
                attributes: map(3),
                trace_id: TraceId::from_bytes(&[numbers[9]; 16]),
                span_id: SpanId::from_bytes(&[numbers[8]; 8]),
            },
            delivery: deliveries[usize::from(numbers[11])],
        }
    }
}

/// Puts the keys of every map in descending order. The values of a repeated one keep theirs.
fn respell(map: &mut Attributes) {
    fn respell_within(value: &mut Value) {
        match value {
            Value::Array(items) => items.iter_mut().for_each(respell_within),
            Value::Map(map) => respell(map),
            _ => {}
        }
    }
    map.sort_by(|a, b| b.0.cmp(&a.0));
    map.iter_mut().for_each(|it| respell_within(&mut it.1));
}

impl Sent {
    /// As another client would spell it, for a node that parses nothing.
    fn retry(&self) -> Self {
        let mut retry = self.clone();
        let Self {
            origin, log, span, ..
        } = &mut retry;
        [
            &mut origin.resource,
            &mut origin.scope_attributes,
            &mut log.attributes,
        ]
        .into_iter()
        .for_each(respell);
        origin.entity_refs.reverse();
        span.attributes.push(("gateway".into(), "b".into()));
        retry.additions = Additions::default();
        retry
    }

    fn id(&self, signal: Signal) -> Id {
        let mut builder = IdentityBuilder::new(&Tenant::default(), signal, Some(b"key"));
        match signal {
            Signal::Logs => builder.add_log(&self.origin, &self.log, self.log.time, Ok(())),
            Signal::Spans => builder.add_span(&self.origin, &self.span, self.span.start, Ok(())),
        }
        builder.finish().unwrap().request.unwrap()
    }
}

/// Those of the `records`, and those of their rows once they have been flushed and merged.
fn fingerprints(signal: Signal, records: &[Sent]) -> [Vec<Fingerprint>; 2] {
    let mut fingerprinter = Fingerprinter::new(&Tenant::default(), signal);
    let (mut builder, mut sent, mut stored) = (RowsBuilder::new(signal), Vec::new(), Vec::new());
    for it in records {
        builder.set_origin(&it.origin);
        if signal == Signal::Logs {
            builder.push_parsed_log(&it.log, &it.additions, false);
            sent.push(fingerprinter.log(&it.origin, &it.log, it.delivery));
        } else {
            builder.push_span(&it.span);
            sent.push(fingerprinter.span(&it.origin, &it.span, it.delivery));
        }
    }
    let rows = (builder.finish()).delivered(&mut records.iter().map(|it| it.delivery));
    let name = || stratum_model::ObjectName::parse("data/00/default/1-0000000000000000.parquet");
    let flushed = encode_flush(&[rows], &Lineage::default(), false, Some(0)).unwrap();
    let input = (Arc::new(flushed.entry(name().unwrap())), flushed.bytes);
    let outputs = merge_files(&[input], &MergeOptions::BY_DAY).unwrap();
    for file in outputs.iter().filter(|it| it.kind == Kind::Data) {
        visit_rows(&file.entry(name().unwrap()), &file.bytes, |row| {
            stored.push(
                fingerprint(&mut fingerprinter, row, row.delivery()).expect("it can be restored"),
            );
        })
        .unwrap();
    }
    [sent, stored].map(|mut all| {
        all.sort_by_cached_key(|it| format!("{it:?}"));
        all
    })
}

proptest! {
    #[test]
    fn equal_ids_give_equal_rows(records in vec(any_record(), 1..20)) {
        let retries = Vec::from_iter(records.iter().map(Sent::retry));
        for signal in Signal::ALL {
            prop_assert!(std::iter::zip(&records, &retries).all(|(a, b)| a.id(signal) == b.id(signal)));
            let [sent, stored] = fingerprints(signal, &records);
            prop_assert_eq!(&sent, &stored);
            prop_assert_eq!([sent, stored], fingerprints(signal, &retries));
        }
    }
}
