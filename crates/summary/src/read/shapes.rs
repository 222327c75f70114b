//! One service's shapes, reduced to what a query can tell apart.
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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
}

/// The sums of the blocks that have been added, for one service and one query.
#[derive(Default)]
pub struct Shapes {
    /// How many rows have each.
    pub rows: HashMap<Shape, i64, RandomState>,
    /// Each has a truth for each of the query's phrases.
    pub phrases: Vec<Vec<Truth>>,
    /// Each has a value for each of the query's fields.
    pub values: Vec<Vec<FieldValue>>,
    value_numbers: HashMap<Vec<FieldValue>, u32, RandomState>,
    /// The starts of the periods whose shapes were too many to keep.
    pub omitted: Vec<Nanos>,
}

impl Shapes {
    /// Adds what a block has for one of the service's look-ups.
    pub fn add(
        &mut self,
        block: &Block,
        lookup: &Lookup,
        query: &ShapeQuery,
    ) -> Result<(), Damage> {
        let time = |period: u16| lookup.day + Nanos::from(period) * lookup.resolution.length();
        let (mut labels, mut truths) = (vec![[None; 2]; block.labels.len() as usize], Vec::new());
        for (tail, row) in block.find(lookup) {
            let cells = row
                .cells
                .iter()
                .filter_map(|cell| Some((time(lookup.period(cell.period)?), cell)));
            let mut cells = cells.peekable();
            if tail == OMITTED {
                self.omitted.extend(cells.map(|(time, _)| time));
                continue;
            }
            let truth = |phrase: &Phrase| match tail.strip_prefix(&[TEMPLATE]) {
                _ if !query.has_templates => Truth::ANY,
                Some(template) => phrase.is_in(template, row.stamps),
                None => Truth::NULL,
            };
            if cells.peek().is_none() {
                continue;
            }
            truths.clear();
            truths.extend(query.phrases.iter().map(truth));
            if !(query.is_wanted)(&truths) {
                continue;
            }
            let phrases = self
                .phrases
                .iter()
                .position(|known| *known == truths)
                .unwrap_or_else(|| {
                    self.phrases.push(truths.clone());
                    self.phrases.len() - 1
                }) as u32;
            for (time, cell) in cells {
                let mut project =
                    |which: usize| match &mut labels[cell.labels[which] as usize][which] {
                        Some(known) => Ok(*known),
                        unknown => {
                            let label = block.labels.get(cell.labels[which]);
                            self.project(label, which == 1, query.fields)
                                .map(|it| *unknown.insert(it))
                        }
                    };
                let ((severity, own), (_, stream)) = (project(0)?, project(1)?);
                let shape = Shape {
                    time,
                    severity,
                    bucket: cell.bucket,
                    phrases,
                    values: [own, stream],
                };
                let sum = self.rows.entry(shape).or_default();
                *sum = sum.wrapping_add(cell.count);
            }
        }
        Ok(())
    }

    /// About what it takes.
    pub fn memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<(Shape, i64)>() + self.values.len() * 256
    }

    /// A label's severity, and the place in `values` of what it has in `fields`.
    fn project(
        &mut self,
        label: &[u8],
        is_stream: bool,
        fields: &[Field],
    ) -> Result<(Severity, u32), Damage> {
        let (severity, _, listed) = if is_stream {
            (Severity::default(), true, label)
        } else {
            open_label(label)?
        };
        let values: Option<_> = fields.iter().map(|field| field.find(listed)).collect();
        let number = self
            .value_numbers
            .entry(values.ok_or_else(senseless_label)?)
            .or_insert_with_key(|values| {
                self.values.push(values.clone());
                self.values.len() as u32 - 1
            });
        Ok((severity, *number))
    }
}
