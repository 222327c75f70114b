//! Counts and adds up the logs of each series, between the edges of a range's windows.
//!
//! A window is `(end - width, end]`. The ends are a step apart, and so are the starts. Two time buckets therefore cut the
//! time into pieces that lie wholly within a window or wholly outside it, and one does if the edges coincide.
//!
//! Rollups and summaries count periods that have their start and not their end, which is one nanosecond off. So where
//! they could answer, the pieces are asked for in that form. A second request finds the logs that lie exactly on an edge,
//! and those are moved to the piece before. Summaries rule out most times for that one too.

use std::collections::{BTreeMap, HashMap};

use arrow::{
    array::{Array, AsArray},
    datatypes::{Float64Type, Int64Type, TimestampNanosecondType},
};
use futures::future::try_join_all;
use itertools::Itertools;
use stratum_logql::{Labels, Result, Wanted};
use stratum_model::{Nanos, SECOND, Signal, TimeRange};
use stratum_plan::{Fixed, Measure, Output, Predicate, RegexBudget, Scalar, ScanRequest};
use stratum_query::{QueryError, Scanner, Table};

use crate::{
    lines::AS_SENT,
    query::{Instants, Logs},
    reading::{Reading, Work, checkpoint},
};

/// Each edge is tested against each row group's times.
const MOVED_EDGES_MAX: usize = 4096;

/// Which logs are counted together.
#[derive(Clone, Copy)]
pub struct Windows {
    pub ends: Instants,
    pub width: Nanos,
}

/// What is wanted of a series' logs, beside their number.
#[derive(Clone, Debug, PartialEq)]
pub enum Detail {
    None,
    /// The sum of this number.
    Sum(Wanted),
    /// How many have each unwrapped value.
    Values,
    /// The same for each place in the order of sending.
    ValuesAndTimes,
}

/// Some logs of a series.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sample {
    /// A time that is in the same windows as theirs.
    pub time: Nanos,
    pub count: i64,
    /// The sum or the one value that the [`Detail`] asks for.
    pub value: f64,
    /// Among those of one time, if the detail asks for that.
    place: [i64; 2],
}

/// How the rows of an answer become samples. Its columns are times, the series, the count and perhaps a value.
#[derive(Clone, Copy, Debug)]
enum Form {
    /// With so many time buckets, whose latest start is so much before a time of the piece.
    Pieces(usize, Nanos),
    OnEdges,
    /// Its times are the columns of [`AS_SENT`].
    AsSent,
}

/// The requests for one range.
pub struct Plan {
    pub requests: Vec<ScanRequest>,
    decoder: Decoder,
}

struct Decoder {
    forms: Vec<Form>,
    /// If the series is still to be made from columns.
    work: Option<Work>,
    has_value_key: bool,
    last_end: Nanos,
}

/// Their answers.
pub struct Counted {
    tables: Vec<Table>,
    decoder: Decoder,
    /// As in [`Reading`].
    pub may_lack_json: bool,
}

impl Windows {
    /// One that has these times, which are not empty.
    pub fn of(times: TimeRange) -> Self {
        let ends = Instants {
            first: times.max,
            step: SECOND,
            count: 1,
        };
        Self {
            ends,
            width: times.max - times.min + 1,
        }
    }

    fn starts(self) -> Instants {
        self.ends.earlier_by(self.width)
    }

    fn times(self) -> TimeRange {
        TimeRange {
            min: self.starts().first + 1,
            max: self.ends.last(),
        }
    }

    /// Each begins this much after an edge.
    fn buckets(self, after: Nanos) -> Vec<Scalar> {
        let width = self.ends.step;
        let origins = [self.ends, self.starts()].map(|it| (it.first + after).rem_euclid(width));
        let origins = origins.into_iter().dedup().filter(|_| self.ends.count > 1);
        origins
            .map(|origin| Scalar::TimeBucket { width, origin })
            .collect()
    }

    fn have_edges_of_periods(self) -> bool {
        (2..=MOVED_EDGES_MAX / 2).contains(&self.ends.count)
            && [self.ends.first, self.ends.step, self.width]
                .iter()
                .all(|it| it % SECOND == 0)
    }
}

impl Plan {
    pub fn new(
        reading: &Reading,
        series: Wanted,
        detail: &Detail,
        windows: Windows,
    ) -> Result<Self> {
        let work = reading.work(series)?;
        let groups_by_columns = *detail == Detail::None && work.reads_only_labels();
        let moves_edges =
            *detail == Detail::None && work.suits_summaries() && windows.have_edges_of_periods();
        let mut keys = match groups_by_columns {
            true => Vec::from_iter(work.scalars()),
            false => vec![work.scalar()],
        };
        let mut measures = vec![Measure::CountRows];
        let number = |wanted| {
            reading
                .work(wanted)
                .map(|it| Scalar::Float(it.scalar().into()))
        };
        let has_value_key = matches!(detail, Detail::Values | Detail::ValuesAndTimes);
        if has_value_key {
            keys.push(number(Wanted::Unwrapped)?);
        } else if let Detail::Sum(wanted) = detail {
            measures.push(Measure::Sum(number(wanted.clone())?));
        }
        let request = |times, time_keys: Vec<Scalar>, test| {
            let output = Output::Groups {
                keys: [time_keys, keys.clone()].concat(),
                measures: measures.clone(),
            };
            let predicate = Predicate::all([test, reading.predicate.clone()]);
            ScanRequest::new(Signal::Logs, times, predicate, output)
        };
        let TimeRange { min, max } = windows.times();
        let parts = if moves_edges {
            let buckets = windows.buckets(0);
            let form = Form::Pieces(buckets.len(), 1);
            let (min, before_last) = (min - 1, max - 1);
            let pieces = request(
                TimeRange {
                    min,
                    max: before_last,
                },
                buckets,
                Predicate::TRUE,
            );
            let edges = (0..windows.ends.count)
                .flat_map(|it| [windows.starts().at(it), windows.ends.at(it)]);
            let is_on_edge = Predicate::In(
                Fixed::Time.into(),
                edges.sorted().dedup().map_into().collect(),
            );
            let on_edges = request(TimeRange { min, max }, vec![Fixed::Time.into()], is_on_edge);
            vec![(pieces, form), (on_edges, Form::OnEdges)]
        } else if *detail == Detail::ValuesAndTimes {
            let order = AS_SENT.map(Scalar::from).into();
            vec![(
                request(windows.times(), order, Predicate::TRUE),
                Form::AsSent,
            )]
        } else {
            let time_keys = windows.buckets(1);
            let form = Form::Pieces(time_keys.len(), 0);
            vec![(request(windows.times(), time_keys, Predicate::TRUE), form)]
        };
        let (requests, forms) = parts.into_iter().unzip();
        let decoder = Decoder {
            forms,
            work: groups_by_columns.then_some(work),
            has_value_key,
            last_end: max,
        };
        Ok(Self { requests, decoder })
    }
}

impl Counted {
    pub async fn scan(
        scanner: &Scanner,
        (logs, series): (&Logs, Wanted),
        detail: Detail,
        windows: Windows,
        regexes: &RegexBudget,
    ) -> Result<Self, QueryError> {
        // The logs on the first edge may be counted, and then taken away.
        let times = windows.times().hull(TimeRange::at(windows.starts().first));
        let reading = Reading::find(scanner, (logs, series.clone()), times, regexes).await?;
        let Plan { requests, decoder } = Plan::new(&reading, series, &detail, windows)?;
        let tables = try_join_all(requests.into_iter().map(|it| scanner.answer(it))).await?;
        Ok(Self {
            tables,
            decoder,
            may_lack_json: reading.may_lack_json,
        })
    }

    /// Each series that has logs, with its samples in order of time.
    pub fn series(self) -> Result<BTreeMap<Labels, Vec<Sample>>> {
        let (decoder, mut all) = (self.decoder, HashMap::new());
        for (table, &form) in self.tables.into_iter().zip_eq(&decoder.forms) {
            for batch in table.batches {
                decoder.add(form, batch.columns(), &mut all)?;
            }
        }
        let series = all.into_iter().filter_map(|(labels, samples)| {
            stratum_memory::checkpoint();
            let samples = Some(decoder.merged(samples)).filter(|it| !it.is_empty())?;
            Some((
                serde_json::from_str(&labels).expect("a program wrote them"),
                samples,
            ))
        });
        Ok(series.collect())
    }
}

impl Decoder {
    fn add(
        &self,
        form: Form,
        columns: &[arrow::array::ArrayRef],
        all: &mut HashMap<String, Vec<Sample>>,
    ) -> Result<()> {
        let rows = columns[0].len();
        let (times, rest) = columns.split_at(match form {
            Form::Pieces(count, _) => count,
            Form::OnEdges | Form::AsSent => 1,
        });
        let (places, rest) = rest.split_at(if matches!(form, Form::AsSent) { 2 } else { 0 });
        let (series, rest) = match &self.work {
            Some(work) => {
                let (labels, rest) = rest.split_at(work.columns.len());
                (
                    work.program
                        .texts(&work.columns, labels, rows, &checkpoint)?,
                    rest,
                )
            }
            None => (rest[0].as_string_view().clone(), &rest[1..]),
        };
        let counts = rest[usize::from(self.has_value_key)].as_primitive::<Int64Type>();
        let values = rest.get(usize::from(!self.has_value_key));
        for (row, labels) in series.iter().enumerate() {
            let Some(labels) = labels else { continue };
            let starts = times
                .iter()
                .map(|it| it.as_primitive::<TimestampNanosecondType>().value(row));
            let (time, count) = (starts.max().unwrap_or(self.last_end), counts.value(row));
            let value = values.map_or(0.0, |it| it.as_primitive::<Float64Type>().value(row));
            let samples = all.entry(labels.to_owned()).or_default();
            let place = [0, 1].map(|number| match places.get(number) {
                Some(it) if it.is_valid(row) => it.as_primitive::<Int64Type>().value(row),
                _ => i64::MAX,
            });
            let mut add = |time, count| {
                samples.push(Sample {
                    time,
                    count,
                    value,
                    place,
                })
            };
            match form {
                Form::Pieces(_, lag) => add(time + lag, count),
                Form::AsSent => add(time, count),
                Form::OnEdges => {
                    add(time, count);
                    if time < self.last_end {
                        add(time + 1, -count);
                    }
                }
            }
        }
        Ok(())
    }

    fn merged(&self, mut samples: Vec<Sample>) -> Vec<Sample> {
        samples.sort_by(|a, b| {
            (a.time, a.place)
                .cmp(&(b.time, b.place))
                .then(a.value.total_cmp(&b.value))
        });
        // Several groups of columns can be one series, and logs on an edge are taken away. Those have no values.
        if self.work.is_some() || self.forms.len() > 1 {
            samples.dedup_by(|later, kept| {
                let is_same = later.time == kept.time;
                kept.count += if is_same { later.count } else { 0 };
                is_same
            });
        }
        debug_assert!(
            samples.iter().all(|it| it.count >= 0),
            "both read one snapshot"
        );
        samples.retain(|it| it.count != 0);
        samples
    }
}
