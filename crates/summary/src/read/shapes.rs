//! One block's shapes, reduced to what a query can tell apart.
//!
//! A template matters only by which of the query's phrases it has, and a label only by its values
//! of the query's fields. So each is looked at once, and thousands of cells become a few.

use std::collections::HashMap;

use ahash::RandomState;
use stratum_format::{Severity, derived::Damage};
use stratum_model::Nanos;

use super::{open_label, senseless_label};
use crate::{
    Block, DurationBucket, Field, FieldValue, Lookup, Phrase, Truth,
    key::{OMITTED, TEMPLATE},
};

/// What a query wants to know of each shape.
pub struct ShapeQuery<'a> {
    /// Whether the body has each of these.
    pub phrases: &'a [Phrase],
    /// Whether the list has templates. If not, nothing is known of the phrases.
    pub has_templates: bool,
    /// The values of these.
    pub fields: &'a [Field],
    /// Whether rows can matter, given that much about the phrases.
    pub is_wanted: &'a dyn Fn(&[Truth]) -> bool,
}

/// Rows that a query cannot tell apart.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// The start of their period.
    pub time: Nanos,
    /// A log's level, or a span's status.
    pub severity: Severity,
    /// Only in a list that has durations.
    pub bucket: DurationBucket,
    /// Their place in [`Shapes::phrases`].
    pub phrases: u32,
    /// The places in [`Shapes::values`] of their own fields, and of their stream's.
    pub values: [u32; 2],
    /// How many they are.
    pub rows: i64,
}

/// What a block has for a look-up in a list of shapes.
#[derive(Default)]
pub struct Shapes<'a> {
    /// In no order.
    pub shapes: Vec<Shape>,
    /// Each has a truth for each of the query's phrases.
    pub phrases: Vec<Vec<Truth>>,
    /// Each has a value for each of the query's fields.
    pub values: Vec<Vec<FieldValue<'a>>>,
    /// The starts of the periods whose shapes were too many to keep.
    pub omitted: Vec<Nanos>,
}

impl<'a> Shapes<'a> {
    /// Reads them from `block`.
    pub fn read(block: &'a Block, lookup: &'a Lookup, query: &ShapeQuery) -> Result<Self, Damage> {
        let mut found = Self::default();
        let time = |period| lookup.resolution.times_of(lookup.day, period).min;
        let mut labels = vec![[None; 2]; block.labels.len() as usize];
        let (mut value_numbers, mut rows) = (
            HashMap::with_hasher(RandomState::new()),
            HashMap::with_hasher(RandomState::new()),
        );
        let mut truths = Vec::new();
        for (tail, row) in block.find(lookup) {
            let mut cells = row
                .cells
                .iter()
                .filter_map(|cell| Some((lookup.period(cell.period)?, cell)))
                .peekable();
            if cells.peek().is_none() {
                continue;
            }
            if tail == OMITTED {
                found.omitted.extend(cells.map(|(period, _)| time(period)));
                continue;
            }
            truths.clear();
            truths.extend(query.phrases.iter().map(
                |phrase| match tail.strip_prefix(&[TEMPLATE]) {
                    _ if !query.has_templates => Truth::ANY,
                    Some(template) => phrase.is_in(template, row.stamps),
                    None => Truth::NULL,
                },
            ));
            if !(query.is_wanted)(&truths) {
                continue;
            }
            let phrases = found
                .phrases
                .iter()
                .position(|known| *known == truths)
                .unwrap_or_else(|| {
                    found.phrases.push(truths.clone());
                    found.phrases.len() - 1
                });
            for (period, cell) in cells {
                let mut project = |which: usize| -> Result<(Severity, u32), Damage> {
                    let known = &mut labels[cell.labels[which] as usize][which];
                    if known.is_none() {
                        let (severity, values) = values_of(
                            block.labels.get(cell.labels[which]),
                            which == 1,
                            query.fields,
                        )?;
                        let number = *value_numbers.entry(values).or_insert_with_key(|values| {
                            found.values.push(values.clone());
                            found.values.len() as u32 - 1
                        });
                        *known = Some((severity, number));
                    }
                    known.ok_or_else(senseless_label)
                };
                let ((severity, own), (_, stream)) = (project(0)?, project(1)?);
                let sum: &mut i64 = rows
                    .entry((phrases as u32, [own, stream], period, cell.bucket, severity))
                    .or_default();
                *sum = sum.wrapping_add(cell.count);
            }
        }
        found.shapes.extend(rows.into_iter().map(
            |((phrases, values, period, bucket, severity), rows)| Shape {
                time: time(period),
                severity,
                bucket,
                phrases,
                values,
                rows,
            },
        ));
        Ok(found)
    }
}

fn values_of<'a>(
    label: &'a [u8],
    is_stream: bool,
    fields: &[Field],
) -> Result<(Severity, Vec<FieldValue<'a>>), Damage> {
    let (severity, _, listed) = if is_stream {
        (Severity::default(), true, label)
    } else {
        open_label(label)?
    };
    let values: Option<_> = fields.iter().map(|field| field.find(listed)).collect();
    Ok((severity, values.ok_or_else(senseless_label)?))
}
