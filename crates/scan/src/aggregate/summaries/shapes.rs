//! The second step of a tile: the shapes of the services that are still undecided.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use ahash::RandomState;
use arrow::{
    array::{
        ArrayRef, AsArray, Int64Array, MapBuilder, StringViewArray, StringViewBuilder, UInt32Array,
    },
    compute::take,
};
use futures::future::OptionFuture;
use stratum_format::{Column, Fixed, Severity};
use stratum_model::{Entry, Nanos};
use stratum_plan::summaries::{LeafKind, Pending, Periods, Tile};
use stratum_summary::{DurationBucket, FieldValue, SegmentName, Truth};

use super::{
    Open, Step, SummaryScan,
    patterns::{Content, body_column},
    segments::Asked,
    sums::Sums,
    terms::time_column,
};
use crate::{
    Result, Threshold,
    aggregate::{percentile_states::PercentileStates, weighted::Weighted},
    evaluate::Columns,
};

/// In a table, and then in columns.
const BYTES_PER_SHAPE: usize = 192;

/// A tile that asks so many has work for every core by itself.
const WIDE_SERVICES_MIN: Threshold = Threshold::new(128);

/// Rows that the query cannot tell apart. One of them stands for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Shape {
    /// Its place in [`Shapes::services`].
    pub service: u32,
    /// The start of their period.
    pub time: Nanos,
    pub severity: Severity,
    pub bucket: DurationBucket,
    /// Their place in [`Shapes::bodies`].
    pub body: u32,
    /// The places in [`Shapes::values`] of their own fields, and of their stream's.
    pub values: [u32; 2],
}

/// The rows of all the segments so far.
#[derive(Default)]
pub(super) struct Shapes {
    pub services: Numbered<Arc<str>>,
    pub shapes: Numbered<Shape>,
    /// By shape.
    rows: Vec<i64>,
    /// Likewise, if the output has percentiles. Kept beside the shapes, they need not be judged.
    pub durations: Option<PercentileStates>,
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
    fn number_of(&mut self, value: &T) -> u32 {
        let known = self.numbers.get(value).copied();
        known.unwrap_or_else(|| self.number(value.clone()))
    }

    pub fn number(&mut self, value: T) -> u32 {
        *self.numbers.entry(value).or_insert_with_key(|value| {
            self.values.push(value.clone());
            self.values.len() as u32 - 1
        })
    }
}

impl Shapes {
    /// `times` has the start of each class of ticks.
    pub fn add(&mut self, sums: &Sums, times: &[Nanos]) {
        let stream = |(service, values): &_| {
            (
                self.services.number_of(service),
                self.values.number_of(values),
            )
        };
        let streams = Vec::from_iter(sums.streams.iter().map(stream));
        let attributes = sums.attributes.iter();
        let attributes =
            Vec::from_iter(attributes.map(|it| (it.severity, self.values.number_of(&it.values))));
        // Most patterns of a segment may have no row that matches, so each is kept once it has one.
        let mut bodies = vec![None; sums.bodies.len()];
        for (at, sum) in (0..).zip(&sums.rows) {
            let (service, of_stream) = streams[sum.stream as usize];
            let (severity, of_row) = attributes[sum.attributes as usize];
            let body = || self.bodies.number_of(&sums.bodies[sum.body as usize]);
            let number = self.shapes.number(Shape {
                service,
                time: times[sum.ticks as usize],
                severity,
                bucket: sum.bucket,
                body: *bodies[sum.body as usize].get_or_insert_with(body),
                values: [of_row, of_stream],
            }) as usize;
            self.rows.resize(self.shapes.values.len(), 0);
            self.rows[number] += sum.rows;
            if let Some(all) = &mut self.durations {
                all.push(number, sums.durations.get(at));
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.len() * BYTES_PER_SHAPE
            + self
                .durations
                .as_ref()
                .map_or(0, PercentileStates::memory_bytes)
            + (self.values.values.len() + 2 * self.bodies.values.len()) * 256
    }
}

/// The segments that count these periods, in the order of their positions.
fn segment_names(tile: Tile, wanted: &Pending) -> Vec<(SegmentName, Periods)> {
    let own = wanted.by_service.iter();
    let mut names = Vec::from_iter(own.map(|(name, it)| (SegmentName::of_service(name), *it)));
    let mut of_all = BTreeMap::<_, Periods>::new();
    for (resolution, times) in tile.runs() {
        let periods = of_all.entry(SegmentName::of_all(resolution)).or_default();
        *periods = periods.with(tile.periods_in(times).within(wanted.everywhere));
    }
    names.extend(of_all.into_iter().filter(|it| !it.1.is_empty()));
    names.sort_by_cached_key(|it| it.0.position());
    names
}

fn is_wide(wanted: &Pending) -> bool {
    wanted.by_service.len() >= WIDE_SERVICES_MIN.get()
}

impl SummaryScan {
    /// Asks the segments of the undecided services, or those of all services if all are undecided.
    pub(super) async fn ask_shapes(self: &Arc<Self>, tile: Tile, wanted: &Pending) -> Result<Step> {
        let _turn = OptionFuture::from(is_wide(wanted).then(|| self.wide_tiles.acquire())).await;
        let names = segment_names(tile, wanted);
        let parts = self.parts(tile, names.iter().map(|it| it.0.position()));
        let count = self.count_shapes(tile, wanted, &parts);
        self.cached(("shapes", tile, wanted), &parts, count).await
    }

    async fn count_shapes(
        self: &Arc<Self>,
        tile: Tile,
        wanted: &Pending,
        parts: &[Arc<Entry>],
    ) -> Result<Step> {
        let is_everyday = self.plan.has_one_condition() || self.plan.reads_only_durations();
        // To put several conditions to many services' segments is a scan, of templates in place of rows.
        if !is_everyday && (is_wide(wanted) || !wanted.everywhere.is_empty()) {
            self.scan.query.note_scan();
        }
        let objects = self.open_objects(parts).await?;
        // An earlier step may have settled other services here, from parts whose gaps are narrower.
        let gaps = objects.iter().flat_map(|it| it.1.gaps());
        let gaps = gaps.filter(|gap| gap.service.is_none());
        let gaps =
            (gaps.map(|gap| tile.periods_lacking(gap))).fold(Periods::default(), Periods::with);
        let (taken, in_gaps) = wanted.split(gaps);

        // Periods that the output does not show make many more rows. They matter only if some rows
        // turn out to be undecided, to narrow what is left to scan.
        let mut asked = Asked {
            tile,
            buckets: self.buckets(tile),
            names: segment_names(tile, &taken),
        };
        loop {
            let (mut shapes, memory) = (Shapes::default(), self.scan.query.reserve("shapes"));
            shapes.durations = self.plan.has_percentiles().then(PercentileStates::default);
            (self.read_segments(&asked, &objects, &mut shapes, &memory)).await?;
            if let Some(durations) = &mut shapes.durations {
                durations.merge(&self.scan.query, None).await?;
            }
            let _permit = self.scan.query.cpu_permit().await;
            let (passing, undecided) = self.judge_shapes(tile, &shapes)?;
            if asked.buckets.len() == tile.period_count() || undecided.by_service.is_empty() {
                let missing = in_gaps;
                return self.step(passing, Open { undecided, missing });
            }
            asked.buckets = (0..tile.period_count()).map(|it| it..it + 1).collect();
        }
    }

    /// The shapes that pass, in the periods that are decided, and the periods that are not.
    fn judge_shapes(&self, tile: Tile, all: &Shapes) -> Result<(Weighted, Pending)> {
        let (mut rows, verdicts) = self.judge_each(all)?;
        let (services, each) = (&all.services.values, all.shapes.values.iter().zip(verdicts));
        let mut undecided = vec![Periods::default(); services.len()];
        for (shape, _) in each.clone().filter(|it| it.1.is_none()) {
            undecided[shape.service as usize].insert(tile.period_of(shape.time));
        }
        let is_settled = |(shape, verdict): (&Shape, Option<bool>)| {
            let undecided = undecided[shape.service as usize];
            Some(verdict == Some(true) && !undecided.contains(tile.period_of(shape.time)))
        };
        rows.keep(&each.map(is_settled).collect())?;
        let mut pending = Pending::default();
        (services.iter().zip(undecided)).for_each(|(name, periods)| pending.add(name, periods));
        Ok((rows, pending))
    }

    /// The shapes as rows, and whether each passes. `None` if it may, or if its output is not known.
    pub(super) fn judge_each(&self, all: &Shapes) -> Result<(Weighted, Vec<Option<bool>>)> {
        let shapes = &all.shapes.values;
        let (services, values) = (&all.services.values, &all.values.values);
        let mut columns = self.columns_of(services, shapes, values)?;
        if self.plan.outputs_patterns {
            columns.push(body_column(
                &all.bodies.values,
                shapes.iter().map(|it| it.body),
            ));
        }
        let mut rows = Weighted::new(columns, all.rows.iter().copied());
        rows.durations = all.durations.as_ref().map(PercentileStates::to_array);
        let of_fields = self.judge_fields(&mut rows, shapes, values)?;
        let mut verdicts = Vec::new();
        for (row, shape) in shapes.iter().enumerate() {
            let body = &all.bodies.values[shape.body as usize];
            let truth = self
                .plan
                .test
                .truth(&|leaf| match self.plan.leaves[leaf].kind {
                    LeafKind::Fields(_) => of_fields[leaf][row],
                    LeafKind::Phrase(_) | LeafKind::Regex(_) => {
                        (self.plan.truth_of_search(leaf, &body.searches)).expect("it is one")
                    }
                    LeafKind::Unround => Truth::ANY,
                    LeafKind::Pattern => body.tests[leaf],
                    LeafKind::Duration(comparison, bound) => {
                        comparison.truth_within(shape.bucket, bound)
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
            let passes = truth == Truth::TRUE && has_output;
            verdicts.push((passes || !truth.may_pass()).then_some(passes));
        }
        Ok((rows, verdicts))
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
        services: &[impl AsRef<str>],
        shapes: &[Shape],
        values: &[Vec<FieldValue>],
    ) -> Result<Vec<(Column, ArrayRef)>> {
        let services = StringViewArray::from_iter_values(services);
        let services = take(
            &services,
            &UInt32Array::from_iter_values(shapes.iter().map(|it| it.service)),
            None,
        )?;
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
            let texts = array_of(column, values.iter().map(|it| &it[number]))?;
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

fn array_of<'a>(column: &Column, values: impl Iterator<Item = &'a FieldValue>) -> Result<ArrayRef> {
    let Column::Whole(_) = column else {
        return Ok(Arc::new(StringViewArray::from_iter(values.map(
            |value| match value {
                FieldValue::Null => None,
                FieldValue::Hidden | FieldValue::Unknown => Some(""),
                FieldValue::Text(text) => Some(text.as_str()),
            },
        ))));
    };
    let mut maps = MapBuilder::new(None, StringViewBuilder::new(), StringViewBuilder::new());
    for value in values {
        for (key, value) in value.pairs() {
            maps.keys().append_value(key);
            maps.values().append_value(value);
        }
        maps.append(true)?;
    }
    Ok(Arc::new(maps.finish()))
}
