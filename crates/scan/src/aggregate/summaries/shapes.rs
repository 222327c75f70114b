//! The later steps of a tile: the shapes of the services that are still undecided.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, Int64Array, StringViewArray, UInt32Array},
    compute::take,
};
use stratum_format::{Column, Fixed};
use stratum_plan::summaries::{LeafKind, Pending, Periods, Tile};
use stratum_summary::{Detail, FieldValue, List, Lookup, Shape, ShapeQuery, Shapes, Truth};

use super::{Open, SummaryScan, terms::time_column};
use crate::{QueryError, Result, aggregate::weighted::Weighted, evaluate::Columns};

/// About what a shape that passes takes, until its step ends.
const BYTES_PER_SHAPE: usize = 96;

/// One block's shapes, judged.
struct Judged {
    rows: Weighted,
    /// For each row, its period if it passes.
    passing: Vec<Option<u8>>,
    undecided: Periods,
    /// Which kinds of the request's fields the undecided rows have.
    present: Detail,
}

impl SummaryScan {
    /// Leaves `open` as it was if it fails. Returns which kinds of the request's fields the rows
    /// have that are still undecided.
    pub(super) async fn ask_shapes(
        &self,
        tile: Tile,
        detail: Detail,
        open: &mut Open,
    ) -> Result<Detail> {
        let asked = open
            .undecided
            .by_service
            .iter()
            .map(|(name, periods)| (name, periods.without(open.missing.of(name))));
        let (asked, lookups): (Vec<_>, Vec<_>) = asked
            .filter_map(|(name, periods)| Some((name, periods, tile.hull(periods)?)))
            .flat_map(|(name, periods, times)| {
                let lookups = Lookup::all(
                    List::Shapes(detail),
                    name.as_bytes(),
                    tile.resolution,
                    times,
                );
                lookups.map(move |lookup| ((name.clone(), periods), lookup))
            })
            .unzip();
        let (mut undecided, mut missing) = (Pending::default(), open.missing.clone());
        let (mut found, mut present) = (Vec::new(), Detail::default());
        let memory = self.scan.query.reserve("shapes");
        let gaps = self.visit_blocks(tile, &lookups, |lookup, block| {
            let (service, periods) = &asked[lookup];
            let is_wanted = |phrases: &[Truth]| {
                let of_leaf = |leaf: usize| match self.plan.leaves[leaf].kind {
                    LeafKind::Phrase(phrase) => phrases[phrase],
                    _ => Truth::ANY,
                };
                self.plan.test.truth(&of_leaf).may_pass()
            };
            let query = ShapeQuery {
                phrases: &self.plan.phrases,
                has_templates: detail.content,
                fields: &self.plan.fields,
                is_wanted: &is_wanted,
            };
            let mut shapes = Shapes::read(block, &lookups[lookup], &query)?;
            let mut omitted = Periods::default();
            shapes
                .omitted
                .iter()
                .map(|&time| tile.period_of(time))
                .filter(|&it| periods.contains(it))
                .for_each(|it| omitted.insert(it));
            missing.add(service, omitted);
            shapes
                .shapes
                .retain(|shape| periods.contains(tile.period_of(shape.time)));
            if !shapes.shapes.is_empty() {
                let mut judged = self.judge_shapes(tile, detail, service, &shapes)?;
                undecided.add(service, judged.undecided);
                present.stream |= judged.present.stream;
                present.attributes |= judged.present.attributes;
                judged
                    .rows
                    .keep(&judged.passing.iter().map(|it| Some(it.is_some())).collect())?;
                memory
                    .try_grow(judged.rows.len() * BYTES_PER_SHAPE)
                    .map_err(QueryError::from)?;
                found.push((
                    lookup,
                    judged.rows,
                    Vec::from_iter(judged.passing.into_iter().flatten()),
                ));
            }
            Ok(())
        });
        // Earlier steps saw the same gaps, since every part has them, and so have settled nothing there.
        for gap in gaps.await?.into_iter().filter(|gap| gap.service.is_none()) {
            missing.everywhere = missing.everywhere.with(tile.periods_in(gap.times));
        }
        let mut passing = Vec::new();
        for (lookup, mut rows, periods) in found {
            let is_open = undecided
                .of(&asked[lookup].0)
                .with(missing.of(&asked[lookup].0));
            rows.keep(&BooleanArray::from_iter(
                periods.iter().map(|&it| Some(!is_open.contains(it.into()))),
            ))?;
            passing.push(rows);
        }
        *open = Open { undecided, missing };
        self.send(passing).await?;
        Ok(present)
    }

    fn judge_shapes(
        &self,
        tile: Tile,
        detail: Detail,
        service: &str,
        shapes: &Shapes,
    ) -> Result<Judged> {
        let mut rows = self.columns_of(service, shapes)?;
        let value = |shape: &Shape, field: usize| {
            let values = shape.values[usize::from(self.plan.fields[field].is_of_stream())];
            shapes.values[values as usize][field]
        };
        let hides = |shape: &Shape, fields: &[usize]| {
            fields
                .iter()
                .any(|&it| value(shape, it) == FieldValue::Hidden)
        };
        let mut verdicts = Vec::new();
        for formula in &self.formulas {
            let evaluated = formula
                .as_ref()
                .map(|it| it.evaluate(&mut rows, &self.scan.query.interrupt));
            verdicts.push(evaluated.transpose()?.map_or(Vec::new(), |it| {
                it.as_boolean().iter().map(Truth::from).collect()
            }));
        }
        let (mut passing, mut undecided, mut present) =
            (Vec::new(), Periods::default(), Detail::default());
        for (row, shape) in shapes.shapes.iter().enumerate() {
            let truth = self.plan.test.truth(&|number| {
                let leaf = &self.plan.leaves[number];
                match &leaf.kind {
                    LeafKind::Fields(fields) if hides(shape, fields) && !leaf.ignores_values() => {
                        Truth::ANY
                    }
                    LeafKind::Fields(_) => verdicts[number][row],
                    LeafKind::Phrase(phrase) => shapes.phrases[shape.phrases as usize][*phrase],
                    LeafKind::Duration(..) if !detail.content => Truth::ANY,
                    LeafKind::Duration(comparison, bound) => {
                        comparison.truth_within(shape.bucket.durations(), *bound)
                    }
                }
            });
            let has_duration = detail.content && shape.bucket.middle().is_some();
            let has_output = !hides(shape, &self.plan.output_fields)
                && (has_duration || !self.plan.outputs_durations);
            let (period, passes) = (
                tile.period_of(shape.time),
                truth == Truth::TRUE && has_output,
            );
            passing.push(passes.then_some(period as u8));
            if truth.may_pass() && !passes {
                undecided.insert(period);
                for (number, field) in self.plan.fields.iter().enumerate() {
                    let kind = if field.is_of_stream() {
                        &mut present.stream
                    } else {
                        &mut present.attributes
                    };
                    *kind |= value(shape, number) != FieldValue::Null;
                }
            }
        }
        Ok(Judged {
            rows,
            passing,
            undecided,
            present,
        })
    }

    /// A hidden value is an empty text here, and a duration is the middle of its bucket.
    fn columns_of(&self, service: &str, shapes: &Shapes) -> Result<Weighted> {
        let all = || shapes.shapes.iter();
        let services = StringViewArray::from_iter_values([service]);
        let services = take(&services, &UInt32Array::from_value(0, all().len()), None)?;
        let mut columns: Vec<(Column, ArrayRef)> = vec![
            (Column::Fixed(Fixed::Service), services),
            self.severity_column(all().map(|shape| shape.severity)),
            time_column(all().map(|shape| shape.time)),
        ];
        if self.plan.outputs_durations {
            let middles = Int64Array::from_iter(all().map(|shape| shape.bucket.middle()));
            columns.push((Column::Fixed(Fixed::Duration), Arc::new(middles)));
        }
        for (number, (column, field)) in self.plan.columns.iter().zip(&self.plan.fields).enumerate()
        {
            let texts = StringViewArray::from_iter(shapes.values.iter().map(|values| match values
                [number]
            {
                FieldValue::Null => None,
                FieldValue::Hidden => Some("".into()),
                FieldValue::Text(text) => Some(String::from_utf8_lossy(text)),
            }));
            let places = all().map(|shape| shape.values[usize::from(field.is_of_stream())]);
            columns.push((
                column.clone(),
                take(&texts, &UInt32Array::from_iter_values(places), None)?,
            ));
        }
        Ok(Weighted::new(columns, all().map(|shape| shape.rows)))
    }
}
