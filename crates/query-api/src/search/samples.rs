//! The answers that look at every field, and so at only some of the rows: which fields there are,
//! and what is different about a stretch of time. Both say when they sampled.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use arrow::{
    array::{Array, ArrayRef, AsArray, MapArray, RecordBatch},
    datatypes::{DataType, Int64Type, TimestampNanosecondType},
};
use itertools::{Itertools, izip};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_http::failure::Failure;
use stratum_model::{Nanos, NestedKeys, Signal, TimeRange};
use stratum_plan::{Fixed, Predicate, Scalar, lot_of};
use stratum_query_http::reply_budget::JsonReply;
use stratum_search::{
    ByService, Difference, FieldSummary, GROUPS_MAX, Search, Source, Steps, Tally, leaves_of,
};

use super::{
    context::{Route, SearchContext, cast_to},
    counts::count_by_step,
};

/// A key that one row in 200 has is then missed less than once in 100 times, if such rows come at
/// random.
const FIELDS_ROWS: usize = 1000;
/// Of the selection, and as many of the baseline.
const DIFFERENCE_ROWS: u64 = 5000;
/// Rows that are drawn lie up to 50 apart. Neighbours share a trace or a host, which would pass for
/// a difference.
const SHARE_MIN: f64 = 0.02;
/// Of the logs that a side's sample has too few of, the commonest are added.
const LINES_ADDED_MAX: usize = 20;
/// With the service, the columns in which repeats of one log are equal.
const LINE: [Fixed; 3] = [Fixed::Host, Fixed::Level, Fixed::Body];
/// Each slice of a range is one query.
const SLICES_MAX: usize = 12;
/// Rows lie by service, so one moment of many busy services takes a read for each. Beyond these, only
/// a shortlist of services is compared.
const SERVICES_MAX: usize = 40;
const ROWS_OF_ALL_SERVICES_MAX: i64 = 5_000_000;
/// Of those that grew most, and again of the busiest, without which growing would not stand out.
const SHORTLISTED: usize = 4;
/// How far the baseline reaches on each side, in widths of the selection.
const REACH_DEFAULT: i64 = 3;

#[derive(Clone, Deserialize, JsonSchema)]
pub(super) struct FieldsRequest {}

/// What the request's range, the selection, is compared with.
#[derive(Clone, Deserialize, JsonSchema)]
pub(super) struct Baseline {
    /// With `around_to`, the range of the baseline. The default reaches three times the selection
    /// to each side.
    around_from: Option<String>,
    around_to: Option<String>,
}

impl Baseline {
    pub(super) fn is_default(&self) -> bool {
        self.around_from.is_none() && self.around_to.is_none()
    }

    /// The baseline is what of this is not selected.
    pub(super) fn around(&self, context: &SearchContext) -> Result<TimeRange, Failure> {
        let near = Self::near(context.times);
        context.other_range(&self.around_from, &self.around_to, near)
    }

    /// The default range for a selection.
    pub(super) fn near(TimeRange { min, max }: TimeRange) -> TimeRange {
        let reach = (max - min + 1).saturating_mul(REACH_DEFAULT);
        TimeRange {
            min: (min - reach).max(0),
            max: max.saturating_add(reach),
        }
    }
}

#[derive(Serialize, JsonSchema)]
pub(super) struct FieldsReply<'t> {
    fields: Vec<FieldSummary<'t>>,
    rows: usize,
    sampled: bool,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct DifferenceReply<'t> {
    differences: Vec<Difference<'t>>,
    selection: Coverage,
    baseline: Coverage,
    sampled: bool,
    /// If there were too many services to read: those that were. All else is of their rows alone.
    shortlist: Option<Vec<String>>,
}

/// How many rows match, and how many of them were looked at.
#[derive(Serialize, JsonSchema)]
struct Coverage {
    total: u64,
    rows: usize,
}

impl Route for FieldsRequest {
    type Reply = FieldsReply<'static>;
    const PATH: &str = "/api/v1/search/fields";
    const SUMMARY: &str = "The fields of the newest 1,000 matching rows";
    const EXAMPLE: &str = r#"{"signal": "spans"}"#;

    async fn answer(self, mut context: SearchContext) -> Result<JsonReply, Failure> {
        let times = context.times;
        let newest = move |it: &Search| it.sample(times, 1.0, FIELDS_ROWS + 1);
        let (found, is_cut) = context.first_matches(vec![newest]).await?.remove(0);
        let sample = Sample::of(&[found.slice(0, found.num_rows().min(FIELDS_ROWS))])?;
        let (fields, sampled) = (
            sample.tally(context.search.signal()).summaries(),
            is_cut || found.num_rows() > FIELDS_ROWS,
        );
        context.respond(FieldsReply {
            fields,
            rows: sample.rows,
            sampled,
        })
    }
}

impl Route for Baseline {
    type Reply = DifferenceReply<'static>;
    const PATH: &str = "/api/v1/search/difference";
    const SUMMARY: &str = "The values that are commoner in the range than around it, by samples";
    const EXAMPLE: &str = r#"{"from": "now-5m"}"#;
    const RESOLVES_ITSELF: bool = true;

    fn times_read(&self, context: &mut SearchContext) -> Result<TimeRange, Failure> {
        context.end_now_unless_told();
        Ok(self.around(context)?.hull(context.times))
    }

    async fn answer(self, mut context: SearchContext) -> Result<JsonReply, Failure> {
        context.end_now_unless_told();
        let (selected, signal) = (context.times, context.search.signal());
        let around = self.around(&context)?;
        context.resolve(around.hull(selected)).await?;
        let sides = [
            TimeRange::until(selected.min - 1),
            TimeRange::since(selected.max + 1),
        ];

        let shortlist = shortlist(&mut context, [selected, around.hull(selected)]).await?;
        if let Some(services) = &shortlist {
            context.search.keep_services(services);
        }
        let mut drawn = draw(&mut context, &[selected]).await?;
        let sides = sides.map(|side| side.intersection(around));
        let mut usual = draw(&mut context, &sides).await?;
        let sampled = drawn.is_partial() || usual.is_partial();
        for side in [&mut drawn, &mut usual] {
            if signal == Signal::Logs && side.is_partial() {
                side.add_missed_lines(&mut context).await?;
            }
        }
        let (selection, baseline) = (Sample::of(&drawn.tables)?, Sample::of(&usual.tables)?);
        let sizes = [
            selection.rows.min(drawn.total as usize),
            baseline.rows.min(usual.total as usize),
        ];
        let together = match sampled {
            true => selection.drawn_together().max(baseline.drawn_together()),
            false => 1.0,
        };
        let mut differences = selection
            .tally(signal)
            .differences(&baseline.tally(signal), together);
        if sampled && !differences.is_empty() {
            let tests = differences.iter().map(|it| it.test(signal));
            let tests = Vec::from_iter([Predicate::TRUE].into_iter().chain(tests));
            let counts = count_exactly(&mut context, selected, sides, &tests).await?;
            let proposed = differences.into_iter().zip(&counts[1..]);
            let confirmed = proposed.filter_map(|(it, rows)| it.confirmed(rows, &counts[0], sizes));
            differences = confirmed.sorted_by(Difference::order).collect();
        }
        context.respond(DifferenceReply {
            differences,
            selection: Coverage {
                total: drawn.total,
                rows: sizes[0],
            },
            baseline: Coverage {
                total: usual.total,
                rows: sizes[1],
            },
            sampled,
            shortlist,
        })
    }
}

/// For each test, the matches that pass it. `sides` are the baseline.
async fn count_exactly(
    context: &mut SearchContext,
    selected: TimeRange,
    sides: [TimeRange; 2],
    tests: &[Predicate],
) -> Result<Vec<ByService>, Failure> {
    let mut counts = vec![ByService::new(); tests.len()];
    let ranges = [(0, selected), (1, sides[0]), (1, sides[1])];
    for (side, times) in ranges.into_iter().filter(|it| !it.1.is_empty()) {
        let request =
            |test: Predicate| move |it: &Search| it.counts_by_service(times, test.clone());
        let requests = tests.iter().cloned().map(request).collect();
        let tables = context.scan_all_matches(requests).await?;
        for (counts, table) in counts.iter_mut().zip(tables) {
            let rows = table.column(1).as_primitive::<Int64Type>().values();
            for (service, &rows) in table.column(0).as_string_view().iter().zip(rows) {
                let service = service.unwrap_or_default().to_owned();
                counts.entry(service).or_default()[side] += rows as u64;
            }
        }
    }
    Ok(counts)
}

/// `ranges` are the selection, and the same with its baseline.
async fn shortlist(
    context: &mut SearchContext,
    ranges: [TimeRange; 2],
) -> Result<Option<Vec<String>>, Failure> {
    let mut sides = Vec::new();
    for times in ranges {
        let table = context
            .scan_matches(move |it| it.busiest_services(times, GROUPS_MAX))
            .await?;
        let services = table
            .column(0)
            .as_string_view()
            .iter()
            .flatten()
            .map(str::to_owned);
        let rows = table.column(1).as_primitive::<Int64Type>().values();
        sides.push((
            Vec::from_iter(services.zip(rows.iter().copied())),
            rows.iter().sum::<i64>(),
        ));
    }
    let [(selected, selected_rows), (all, all_rows)] = &sides[..] else {
        unreachable!("there is one for each range")
    };
    if all.len() <= SERVICES_MAX || *all_rows <= ROWS_OF_ALL_SERVICES_MAX {
        return Ok(None);
    }
    let (usual, share) = (
        HashMap::<_, _>::from_iter(all.iter().cloned()),
        *selected_rows as f64 / *all_rows as f64,
    );
    let excess = |(service, rows): &&(String, i64)| {
        let expected = usual.get(service).map_or(0.0, |&it| it as f64 * share);
        (*rows as f64 - expected) / (expected + 1.0).sqrt()
    };
    let grown = selected
        .iter()
        .sorted_by(|a, b| excess(b).total_cmp(&excess(a)));
    let listed = grown.take(SHORTLISTED).chain(all.iter().take(SHORTLISTED));
    Ok(Some(listed.map(|it| it.0.clone()).unique().collect()))
}

/// Some of the matches of some ranges.
struct Drawn {
    tables: Vec<RecordBatch>,
    /// Of all the matches.
    total: u64,
    read: Vec<Stretch>,
}

/// Times whose every row was read for a draw.
struct Stretch {
    times: TimeRange,
    /// Those that came from it.
    tables: Range<usize>,
    /// How many rows it should have given.
    due: usize,
}

impl Drawn {
    fn is_partial(&self) -> bool {
        let rows: usize = self.tables.iter().map(RecordBatch::num_rows).sum();
        (rows as u64) < self.total
    }

    /// Equal logs of one time are drawn together or not at all, so a draw can miss a storm of any
    /// size. This counts the lines of each lot exactly, and adds rows of those that have far too few.
    async fn add_missed_lines(&mut self, context: &mut SearchContext) -> Result<(), Failure> {
        let mut missed = Vec::new();
        for stretch in &self.read {
            let times = stretch.times;
            let lots = move |it: &Search| it.counts_by(times, lot_of_line());
            let lots = context.scan_matches(lots).await?;
            let counts = lots.column(1).as_primitive::<Int64Type>().values();
            let share = stretch.due as f64 / counts.iter().sum::<i64>() as f64;
            let drawn = Sample::of(&self.tables[stretch.tables.clone()])?.rows_by_lot();
            for (lot, &rows) in izip!(lots.column(0).as_string_view(), counts) {
                let (lot, due) = (lot.unwrap_or_default(), rows as f64 * share);
                let lacking = due - drawn.get(lot).map_or(0.0, |&it| it as f64);
                // Rows that are each drawn by themselves are hardly ever so far short.
                if lacking > 3.0 * due.sqrt() {
                    missed.push((Reverse(lacking as usize), times.min, lot.to_owned(), times));
                }
            }
        }
        missed.sort_by(|a, b| (a.0, a.1, &a.2).cmp(&(b.0, b.1, &b.2)));
        let requests = missed.into_iter().take(LINES_ADDED_MAX);
        let requests = requests.map(|(Reverse(rows), _, lot, times)| {
            move |search: &Search| {
                let mut request = search.sample(times, 1.0, rows);
                let is_of_lot = Predicate::equals(lot_of_line(), lot.as_str());
                request.predicate = Predicate::all([request.predicate, is_of_lot]);
                request
            }
        });
        let tables = context.first_matches(requests.collect()).await?;
        self.tables.extend(tables.into_iter().map(|it| it.0));
        Ok(())
    }
}

/// The same for repeats of one log.
fn lot_of_line() -> Scalar {
    Scalar::lot(LINE.map(Scalar::from))
}

pub fn text(table: &RecordBatch, column: usize, row: usize) -> Option<&str> {
    let texts = table.column(column).as_string_view();
    texts.is_valid(row).then(|| texts.value(row))
}

/// Rows from each slice of time, in proportion to how many it has. Only the end of a large slice is
/// drawn from, which bounds the rows that are read. The ranges are in order.
async fn draw(context: &mut SearchContext, ranges: &[TimeRange]) -> Result<Drawn, Failure> {
    let mut slices = Vec::new();
    for &times in ranges.iter().filter(|times| !times.is_empty()) {
        let steps = Steps::covering(times, SLICES_MAX);
        for (start, counts) in count_by_step(context, times, steps).await? {
            slices.push((
                TimeRange::window(start, steps.length).intersection(times),
                counts.values().sum::<u64>(),
            ));
        }
    }
    let total: u64 = slices.iter().map(|(_, count)| count).sum();
    let share = (DIFFERENCE_ROWS as f64 / total as f64).max(SHARE_MIN);
    slices.retain(|it| it.1 > 0);
    let due = |count: u64| (count * DIFFERENCE_ROWS).div_ceil(total).min(count) as usize;
    let requests = slices.iter().map(|&(times, count)| {
        let rows = due(count);
        move |search: &Search| search.sample(times, share, rows)
    });
    let tables = context.first_matches(requests.collect()).await?;
    let stretch = |times, tables: Range<usize>| Stretch {
        times,
        due: slices[tables.clone()].iter().map(|it| due(it.1)).sum(),
        tables,
    };
    let read = if share > SHARE_MIN {
        let of_range = |&times: &TimeRange| {
            let first = slices.partition_point(|it| it.0.min < times.min);
            let end = slices.partition_point(|it| it.0.min <= times.max);
            (first < end).then(|| stretch(times, first..end))
        };
        Vec::from_iter(ranges.iter().filter_map(of_range))
    } else {
        let of_slice = |(at, &(times, count), (table, is_cut)): (
            usize,
            &(TimeRange, u64),
            &(RecordBatch, bool),
        )| {
            let is_full = *is_cut || table.num_rows() >= due(count);
            let drawn = table.column(0).as_primitive::<TimestampNanosecondType>();
            let oldest = drawn.values().last().filter(|_| is_full);
            let min = oldest.copied().unwrap_or(times.min);
            stretch(TimeRange { min, ..times }, at..at + 1)
        };
        Vec::from_iter(izip!(0.., &slices, &tables).map(of_slice))
    };
    Ok(Drawn {
        tables: tables.into_iter().map(|it| it.0).collect(),
        total,
        read,
    })
}

/// Rows, as the texts that a [`Tally`] borrows.
pub(super) struct Sample {
    rows: usize,
    times: Vec<Nanos>,
    /// Each with the place of its first row in the sample.
    columns: Vec<(usize, String, ArrayRef)>,
    maps: Vec<(usize, Source, Entries)>,
    /// What is within lists and maps, by the row and the name of each. It stands in their place.
    leaves: BTreeMap<(usize, Source, String), Vec<(String, String)>>,
}

/// The entries of some maps.
struct Entries {
    /// Where those of each row start.
    offsets: Vec<usize>,
    keys: ArrayRef,
    values: ArrayRef,
}

impl Sample {
    pub(super) fn of(tables: &[RecordBatch]) -> Result<Self, Failure> {
        let mut sample = Self {
            rows: 0,
            times: Vec::new(),
            columns: Vec::new(),
            maps: Vec::new(),
            leaves: BTreeMap::new(),
        };
        for table in tables {
            let first = sample.rows;
            sample.rows += table.num_rows();
            for (field, column) in table.schema_ref().fields().iter().zip(table.columns()) {
                match field.name().as_str() {
                    "time" => sample
                        .times
                        .extend(column.as_primitive::<TimestampNanosecondType>().values()),
                    "attributes" => {
                        sample
                            .maps
                            .push((first, Source::Attributes, Entries::of(column.as_map())?))
                    }
                    "resource" => {
                        sample
                            .maps
                            .push((first, Source::Resource, Entries::of(column.as_map())?))
                    }
                    name => sample.columns.push((
                        first,
                        name.to_owned(),
                        cast_to(column, DataType::Utf8View)?,
                    )),
                }
            }
        }
        let mut leaves = BTreeMap::new();
        sample.for_each_value(|row, source, name, value| {
            let is_json = source != Source::Column || ["events", "links"].contains(&name);
            let mut found = if is_json {
                leaves_of(name, value)
            } else {
                Vec::new()
            };
            if !found.is_empty() {
                found.retain(|it| it.0 != "events.time_unix_nano");
                leaves.insert((row, source, name.to_owned()), found);
            }
        });
        Ok(Self { leaves, ..sample })
    }

    fn column(&self, wanted: &str) -> impl Iterator<Item = Option<&str>> {
        let parts = self.columns.iter().filter(move |it| it.1 == wanted);
        parts.flat_map(|(_, _, values)| values.as_string_view())
    }

    /// By [`lot_of_line`].
    fn rows_by_lot(&self) -> HashMap<String, usize> {
        let [hosts, levels, bodies] = LINE.map(|it| self.column(it.name()));
        let lines = izip!(self.column("service"), hosts, levels, bodies).map(<[_; 4]>::from);
        let texts = lines.map(|line| line.map(|it| it.or(line[0]).unwrap_or_default()).concat());
        texts.counts_by(|text| lot_of(&text))
    }

    /// How many rows the average row was drawn with, itself included. Logs are drawn by their time,
    /// host and body, and spans each by itself.
    fn drawn_together(&self) -> f64 {
        let draws = izip!(&self.times, self.column("host"), self.column("body")).counts();
        let companions: usize = draws.values().map(|rows| rows * (rows - 1)).sum();
        1.0 + companions as f64 / self.rows.max(1) as f64
    }

    pub(super) fn tally(&self, signal: Signal) -> Tally<'_> {
        let services = self.column("service").map(Option::unwrap_or_default);
        let mut tally = Tally::new(signal, services.zip(self.column("trace_id")).collect());
        self.for_each_value(|row, source, name, value| {
            let leaves = Some(name).filter(|_| NestedKeys::is_nested(value.as_bytes()));
            match leaves.and_then(|name| self.leaves.get(&(row, source, name.to_owned()))) {
                Some(leaves) => {
                    (leaves.iter()).for_each(|(path, value)| tally.add(row, source, path, value))
                }
                None => tally.add(row, source, name, value),
            }
        });
        tally
    }

    /// With its row, and its source and name.
    fn for_each_value<'a>(&'a self, mut visit: impl FnMut(usize, Source, &'a str, &'a str)) {
        for (first, name, values) in &self.columns {
            for (row, value) in (*first..).zip(values.as_string_view()) {
                value
                    .into_iter()
                    .for_each(|value| visit(row, Source::Column, name, value));
            }
        }
        for (first, source, entries) in &self.maps {
            let (keys, values) = (
                entries.keys.as_string_view(),
                entries.values.as_string_view(),
            );
            for (row, bounds) in (*first..).zip(entries.offsets.windows(2)) {
                for entry in (bounds[0]..bounds[1]).filter(|&entry| values.is_valid(entry)) {
                    visit(row, *source, keys.value(entry), values.value(entry));
                }
            }
        }
    }
}

impl Entries {
    fn of(maps: &MapArray) -> Result<Self, Failure> {
        // A slice of maps still holds the entries of the rows around it.
        let [start, end] = [0, maps.len()].map(|row| maps.value_offsets()[row] as usize);
        let texts = |all: &ArrayRef| cast_to(&all.slice(start, end - start), DataType::Utf8View);
        let offsets = maps
            .value_offsets()
            .iter()
            .map(|&offset| offset as usize - start)
            .collect();
        Ok(Self {
            offsets,
            keys: texts(maps.keys())?,
            values: texts(maps.values())?,
        })
    }
}
