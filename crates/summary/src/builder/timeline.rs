//! Adds one service's rows to a timeline.

use stratum_model::Signal;

use super::{
    fields::{Kept, Pair},
    service::ServiceRows,
};
use crate::{
    Interner,
    timeline::{ATTRIBUTES, CONTENTS, Row, SectionDraft, for_each_word},
};

/// The `service` has kept its rows' times.
pub(super) fn add(
    draft: &mut SectionDraft,
    (signal, name): (Signal, &str),
    service: &ServiceRows,
    kept: &[Kept],
) {
    assert_eq!(service.times.len(), service.rows.len());
    // The sets that are left once values are hidden, and the number there of each of the service's.
    let [attributes, streams] = [&service.attributes, &service.streams].map(|all| {
        let (mut sets, mut shown) = (Interner::default(), Vec::new());
        let numbers = Vec::from_iter(all.iter().map(|pairs| {
            shown.clear();
            shown.extend(pairs.iter().map(|&it| match kept[it.field() as usize] {
                Kept::Nowhere => Pair::hidden(it.field()),
                _ => it,
            }));
            sets.intern(&shown)
        }));
        (sets, numbers)
    });
    let rows = (service.rows.iter().zip(&service.times)).map(|(row, &time)| Row {
        time,
        severity: row.severity,
        codes: [
            match signal {
                Signal::Logs => row.template,
                Signal::Spans => row.bucket.0.into(),
            },
            attributes.1[row.attributes as usize],
            streams.1[row.stream as usize],
        ],
    });
    let mut text = Vec::new();
    draft.add(
        name.as_bytes(),
        rows.collect(),
        |dimension, code, mut poster| {
            if dimension == CONTENTS {
                // Its first byte only says whether the rows have a body.
                service.templates.get(code)[1..].clone_into(&mut text);
                text.make_ascii_lowercase();
                return for_each_word(&text, |key| poster.post(key));
            }
            let (sets, _) = if dimension == ATTRIBUTES {
                &attributes
            } else {
                &streams
            };
            for pair in sets.get(code) {
                let field = &service.fields[pair.field() as usize];
                text.clear();
                (field.field).write(pair.value().map(|it| field.values.get(it)), &mut text);
                poster.post(&text);
            }
        },
    );
}
