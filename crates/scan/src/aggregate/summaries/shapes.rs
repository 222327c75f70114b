//! The second step of a tile: the shapes of the services that are still undecided.

use std::{collections::HashMap, sync::Arc};

use ahash::RandomState;
use arrow::{
    array::{ArrayRef, AsArray, Int64Array, StringViewArray, UInt32Array},
    compute::take,
};
use stratum_format::{Column, Fixed, Severity};
use stratum_model::Nanos;
use stratum_plan::summaries::{LeafKind, Pending, Periods, Tile};
use stratum_summary::{DurationBucket, FieldValue, Truth};

use super::{
    Open, SummaryScan,
    patterns::{Content, body_column},
    segments::{Asked, Sums},
    terms::time_column,
};
use crate::{Result, aggregate::weighted::Weighted, evaluate::Columns};

/// Rows that the query cannot tell apart. One of them stands for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Shape {
    /// The start of their period.
    pub time: Nanos,
    pub severity: Severity,
    pub bucket: DurationBucket,
    /// Their place in [`Shapes::bodies`].
    pub body: u32,
    /// The places in [`Shapes::values`] of their own fields, and of their stream's.
    pub values: [u32; 2],
}

/// One service's rows, from all its segments.
#[derive(Default)]
struct Shapes {
    rows: HashMap<Shape, i64, RandomState>,
    bodies: Numbered<Content>,
    /// Each has a value for each of the query's fields.
    values: Numbered<Vec<FieldValue>>,
}

/// Values without repeats.
pub(super) struct Numbered<T> {
    pub values: Vec<T>,
    numbers: HashMap<T, u32, RandomState>,
}

impl<T> Default for Numbered<T> {
    fn default() -> Self {
        Self {
            values: Vec::new(),
            numbers: HashMap::default(),
        }
    }
}

impl<T: Clone + Eq + std::hash::Hash> Numbered<T> {
    pub fn number(&mut self, value: T) -> u32 {
        *self.numbers.entry(value).or_insert_with_key(|value| {
            self.values.push(value.clone());
            self.values.len() as u32 - 1
        })
    }
}

impl Shapes {
    fn add(&mut self, sums: Sums) {
        let streams = Vec::from_iter(
            sums.streams
                .into_iter()
                .map(|it| self.values.number(it.values)),
        );
        let attributes = sums.attributes.into_iter();
        let attributes =
            Vec::from_iter(attributes.map(|it| (it.severity, self.values.number(it.values))));
        let bodies = Vec::from_iter(sums.bodies.into_iter().map(|it| self.bodies.number(it)));
        for ([stream, content, own, period], rows) in sums.rows {
            let shape = Shape {
                time: sums.times[period],
                severity: attributes[own].0,
                bucket: sums.buckets.get(content).copied().unwrap_or_default(),
                body: bodies.get(content).copied().unwrap_or_default(),
                values: [attributes[own].1, streams[stream]],
            };
            *self.rows.entry(shape).or_default() += rows;
        }
    }

    fn memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<(Shape, i64)>()
            + (self.values.values.len() + 2 * self.bodies.values.len()) * 256
    }
}

impl SummaryScan {
    /// Leaves `open` undecided as it was if it cannot read.
    ///
    /// Unless `by_period`, each service is added up over the whole tile, which is far fewer rows, and
    /// is settled whole or not at all.
    pub(super) async fn ask_shapes(
        self: &Arc<Self>,
        tile: Tile,
        by_period: bool,
        open: &mut Open,
    ) -> Result<()> {
        let names = Vec::from_iter(open.undecided.by_service.keys().cloned());
        let (objects, gaps) = self.open_segments(tile, &names).await?;
        // Every part has all the gaps, so earlier steps saw these and have settled nothing there.
        for gap in gaps.into_iter().filter(|gap| gap.service.is_none()) {
            open.missing.everywhere = open.missing.everywhere.with(tile.periods_in(gap.times));
        }
        let wanted = |name: String| {
            let periods = open.undecided.of(&name).without(open.missing.of(&name));
            (name, periods)
        };
        let services = names.into_iter().map(wanted).collect();
        let asked = Arc::new(Asked {
            tile,
            by_period,
            services,
        });

        let memory = self.scan.query.reserve("shapes");
        let mut all = Vec::from_iter(asked.services.iter().map(|_| Shapes::default()));
        self.read_segments(&asked, objects, |service, sums| {
            let before = all[service].memory_bytes();
            all[service].add(sums);
            Ok(memory.try_grow(all[service].memory_bytes().saturating_sub(before))?)
        })
        .await?;

        open.undecided = Pending::default();
        for ((name, periods), shapes) in asked.services.iter().zip(all) {
            if shapes.rows.is_empty() {
                continue;
            }
            let permit = self.scan.query.cpu_permit().await;
            let (passing, undecided) = self.judge_shapes(tile, name, &shapes)?;
            drop(permit);
            match by_period || undecided == Periods::default() {
                true => open.undecided.add(name, undecided),
                false => open.undecided.add(name, *periods),
            }
            self.send(passing).await?;
        }
        Ok(())
    }

    /// The shapes that pass, in the periods that are decided, and the periods that are not.
    fn judge_shapes(&self, tile: Tile, service: &str, all: &Shapes) -> Result<(Weighted, Periods)> {
        let (shapes, values) = (Vec::from_iter(all.rows.keys().copied()), &all.values.values);
        let mut columns = self.columns_of(service, &shapes, values)?;
        if self.plan.outputs_patterns {
            columns.push(body_column(
                &all.bodies.values,
                shapes.iter().map(|it| it.body),
            ));
        }
        let mut rows = Weighted::new(columns, all.rows.values().copied());
        let of_fields = self.judge_fields(&mut rows, &shapes, values)?;
        let (mut passing, mut undecided) = (Vec::new(), Periods::default());
        for (row, shape) in shapes.iter().enumerate() {
            let body = &all.bodies.values[shape.body as usize];
            let truth = self
                .plan
                .test
                .truth(&|leaf| match self.plan.leaves[leaf].kind {
                    LeafKind::Fields(_) => of_fields[leaf][row],
                    LeafKind::Phrase(phrase) => body.phrases[phrase],
                    LeafKind::Pattern => body.tests[leaf],
                    LeafKind::Duration(comparison, bound) => {
                        comparison.truth_within(shape.bucket.durations(), bound)
                    }
                });
            let is_shown = |&field: &usize| {
                matches!(
                    self.value(shape, values, field),
                    FieldValue::Null | FieldValue::Text(_)
                )
            };
            let has_output = self.plan.output_fields.iter().all(is_shown)
                && body.pattern != Some(FieldValue::Unknown)
                && (!self.plan.outputs_durations || shape.bucket.middle().is_some());
            let (period, passes) = (
                tile.period_of(shape.time),
                truth == Truth::TRUE && has_output,
            );
            passing.push(passes.then_some(period));
            if truth.may_pass() && !passes {
                undecided.insert(period);
            }
        }
        let is_settled =
            |period: &Option<usize>| Some(period.is_some_and(|it| !undecided.contains(it)));
        rows.keep(&passing.iter().map(is_settled).collect())?;
        Ok((rows, undecided))
    }

    /// For each leaf that tests fields, its truth for each shape. `rows` are the shapes' columns.
    pub(super) fn judge_fields(
        &self,
        rows: &mut Weighted,
        shapes: &[Shape],
        values: &[Vec<FieldValue>],
    ) -> Result<Vec<Vec<Truth>>> {
        let mut truths = Vec::new();
        for (leaf, formula) in self.plan.leaves.iter().zip(&self.formulas) {
            let (LeafKind::Fields(fields), Some(formula)) = (&leaf.kind, formula) else {
                truths.push(Vec::new());
                continue;
            };
            let truth = |(shape, verdict): (&Shape, Option<bool>)| {
                let is_enough = |&field: &usize| match self.value(shape, values, field) {
                    FieldValue::Null | FieldValue::Text(_) => true,
                    FieldValue::Hidden => leaf.ignores_values(),
                    FieldValue::Unknown => false,
                };
                if fields.iter().all(is_enough) {
                    verdict.into()
                } else {
                    Truth::ANY
                }
            };
            let verdicts = formula.evaluate(rows, &self.scan.query.interrupt)?;
            truths.push(
                shapes
                    .iter()
                    .zip(verdicts.as_boolean())
                    .map(truth)
                    .collect(),
            );
        }
        Ok(truths)
    }

    fn value<'a>(
        &self,
        shape: &Shape,
        values: &'a [Vec<FieldValue>],
        field: usize,
    ) -> &'a FieldValue {
        &values[shape.values[usize::from(self.plan.fields[field].is_of_stream())] as usize][field]
    }

    /// A value that was not kept is an empty text here, and a duration is the middle of its bucket.
    pub(super) fn columns_of(
        &self,
        service: &str,
        shapes: &[Shape],
        values: &[Vec<FieldValue>],
    ) -> Result<Vec<(Column, ArrayRef)>> {
        let services = StringViewArray::from_iter_values([service]);
        let services = take(&services, &UInt32Array::from_value(0, shapes.len()), None)?;
        let mut columns: Vec<(Column, ArrayRef)> = vec![
            (Column::Fixed(Fixed::Service), services),
            self.severity_column(shapes.iter().map(|shape| shape.severity)),
            time_column(shapes.iter().map(|shape| shape.time)),
        ];
        if self.plan.outputs_durations {
            let middles = Int64Array::from_iter(shapes.iter().map(|shape| shape.bucket.middle()));
            columns.push((Column::Fixed(Fixed::Duration), Arc::new(middles)));
        }
        for (number, (column, field)) in self.plan.columns.iter().zip(&self.plan.fields).enumerate()
        {
            let texts =
                StringViewArray::from_iter(values.iter().map(|values| match &values[number] {
                    FieldValue::Null => None,
                    FieldValue::Hidden | FieldValue::Unknown => Some(""),
                    FieldValue::Text(text) => Some(text.as_str()),
                }));
            let places = shapes
                .iter()
                .map(|shape| shape.values[usize::from(field.is_of_stream())]);
            columns.push((
                column.clone(),
                take(&texts, &UInt32Array::from_iter_values(places), None)?,
            ));
        }
        Ok(columns)
    }
}
