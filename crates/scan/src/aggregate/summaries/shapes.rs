//! The later steps of a tile: the shapes of the services that are still undecided.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, Int64Array, StringViewArray, UInt32Array},
    compute::take,
};
use stratum_format::{Column, Fixed};
use stratum_model::TimeRange;
use stratum_plan::summaries::{LeafKind, Pending, Periods, Tile};
use stratum_summary::{Detail, FieldValue, List, Lookup, Shape, ShapeQuery, Shapes, Truth};

use super::{Open, SummaryScan, terms::time_column};
use crate::{QueryError, Result, aggregate::weighted::Weighted, evaluate::Columns};

/// One service's shapes, judged.
struct Judged {
    /// Those that pass, in the periods that are decided.
    passing: Weighted,
    undecided: Periods,
    /// Which kinds of the request's fields the undecided rows have.
    present: Detail,
}

impl SummaryScan {
    /// Leaves `open` as it was if it cannot read. Returns which kinds of the request's fields the
    /// rows have that are still undecided.
    pub(super) async fn ask_shapes(
        &self,
        tile: Tile,
        detail: Detail,
        open: &mut Open,
    ) -> Result<Detail> {
        let (mut asked, mut lookups, mut askers) = (Vec::new(), Vec::new(), Vec::new());
        for (name, periods) in &open.undecided.by_service {
            let periods = periods.without(open.missing.of(name));
            let Some(times) = tile.hull(periods) else {
                continue;
            };
            lookups.extend(Lookup::all(
                List::Shapes(detail),
                name.as_bytes(),
                tile.resolution,
                times,
            ));
            askers.resize(lookups.len(), asked.len());
            asked.push((name.clone(), periods, Shapes::default()));
        }
        let memory = self.scan.query.reserve("shapes");
        let gaps = self.visit_blocks(tile, &lookups, |lookup, block| {
            let query = ShapeQuery {
                phrases: &self.plan.phrases,
                has_templates: detail.content,
                fields: &self.plan.fields,
                is_wanted: &|phrases| self.may_pass_with(phrases),
            };
            let shapes = &mut asked[askers[lookup]].2;
            let before = shapes.memory_bytes();
            shapes.add(block, &lookups[lookup], &query)?;
            let more = shapes.memory_bytes().saturating_sub(before);
            Ok(memory.try_grow(more).map_err(QueryError::from)?)
        });
        // Every part has all the gaps, so earlier steps saw these and have settled nothing there.
        for gap in gaps.await?.into_iter().filter(|gap| gap.service.is_none()) {
            open.missing.everywhere = open.missing.everywhere.with(tile.periods_in(gap.times));
        }

        open.undecided = Pending::default();
        let mut present = Detail::default();
        for (name, periods, mut shapes) in asked {
            let mut kept = periods;
            for &time in &shapes.omitted {
                kept = kept.without(tile.periods_in(TimeRange::at(time)));
            }
            open.missing.add(&name, periods.without(kept));
            let wanted = kept.without(open.missing.everywhere);
            shapes
                .rows
                .retain(|shape, _| wanted.contains(tile.period_of(shape.time)));
            if shapes.rows.is_empty() {
                continue;
            }
            let permit = self.scan.query.cpu_permit().await;
            let judged = self.judge_shapes(tile, detail, &name, &shapes)?;
            drop(permit);
            open.undecided.add(&name, judged.undecided);
            present.stream |= judged.present.stream;
            present.attributes |= judged.present.attributes;
            self.send(judged.passing).await?;
        }
        Ok(present)
    }

    fn may_pass_with(&self, phrases: &[Truth]) -> bool {
        let of_leaf = |leaf: usize| match self.plan.leaves[leaf].kind {
            LeafKind::Phrase(phrase) => phrases[phrase],
            _ => Truth::ANY,
        };
        self.plan.test.truth(&of_leaf).may_pass()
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
            &shapes.values[values as usize][field]
        };
        let hides = |shape: &Shape, fields: &[usize]| {
            fields
                .iter()
                .any(|&it| *value(shape, it) == FieldValue::Hidden)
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
        for (row, shape) in shapes.rows.keys().enumerate() {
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
            passing.push(passes.then_some(period));
            if truth.may_pass() && !passes {
                undecided.insert(period);
                for (number, field) in self.plan.fields.iter().enumerate() {
                    let kind = if field.is_of_stream() {
                        &mut present.stream
                    } else {
                        &mut present.attributes
                    };
                    *kind |= *value(shape, number) != FieldValue::Null;
                }
            }
        }
        let is_settled =
            |period: &Option<usize>| Some(period.is_some_and(|it| !undecided.contains(it)));
        rows.keep(&passing.iter().map(is_settled).collect())?;
        Ok(Judged {
            passing: rows,
            undecided,
            present,
        })
    }

    /// A hidden value is an empty text here, and a duration is the middle of its bucket.
    fn columns_of(&self, service: &str, shapes: &Shapes) -> Result<Weighted> {
        let all = || shapes.rows.keys();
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
            let texts =
                StringViewArray::from_iter(shapes.values.iter().map(|values| {
                    match &values[number] {
                        FieldValue::Null => None,
                        FieldValue::Hidden => Some(""),
                        FieldValue::Text(text) => Some(text.as_str()),
                    }
                }));
            let places = all().map(|shape| shape.values[usize::from(field.is_of_stream())]);
            columns.push((
                column.clone(),
                take(&texts, &UInt32Array::from_iter_values(places), None)?,
            ));
        }
        Ok(Weighted::new(columns, shapes.rows.values().copied()))
    }
}
