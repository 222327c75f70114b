//! Counts an edge from *match lists*: the service, severity and time of each matching row of a file.
//!
//! No two queries have the same exact bounds, so the states of an edge cannot be cached. But the viewers of a
//! dashboard ask the same thing within seconds, and the start of a range only moves forward. So the first of them
//! lists the matches in its edge, and the others count those that lie in theirs. They open no file.
//!
//! Lists are cached on the node that was asked, since a busy peer refuses its tasks.
//!
//! Invariant: a cached list has every match of one file within its times, which lie in one period.

use std::sync::Arc;

use ahash::AHashMap;
use arrow::{
    array::{
        ArrayRef, AsArray, BinaryArray, RecordBatch, StringArray, StringViewArray, UInt64Array,
    },
    buffer::OffsetBuffer,
    compute::{cast, concat_batches},
    datatypes::{DataType, Int32Type, UInt64Type},
};
use futures::{TryStreamExt, stream::BoxStream};
use itertools::{Itertools, izip};
use stratum_format::{Column, Fixed, Severity};
use stratum_model::{Digest, Entry, Nanos, SECOND, TimeRange};
use stratum_plan::{Counter, Measure, Output, ScanRequest, Share};
use tokio::sync::mpsc;

use super::{
    AggregateCache, Aggregation, Cached, edges::period_of, summaries::time_column,
    weighted::Weighted,
};
use crate::{Columns, Morsel, QueryError, Result, Scan, Selected, producer::produce};

/// The nanoseconds since the start of the period take 34 bits.
const MATCH_BYTES: usize = 5;
const SEVERITY_BITS: u32 = 4;
/// A list reaches this far beyond its edge, since requests overtake each other.
const SLACK: Nanos = SECOND / 2;

/// The matches of one file.
#[derive(Clone)]
struct MatchList {
    times: TimeRange,
    /// As [`Morsel::list_matches`] gives them. `None` if there are none.
    runs: Option<RecordBatch>,
}

impl Cached for MatchList {
    fn memory_bytes(&self) -> usize {
        self.runs.as_ref().map_or(0, Cached::memory_bytes)
    }
}

/// Counts the summarized rows in a scan's times.
struct EdgeCount {
    scan: Scan,
    aggregation: Arc<Aggregation>,
    /// The same for every request with this predicate and period.
    fingerprint: Digest,
}

impl Aggregation {
    /// Whether match lists have all that it needs of the `edge` of a scan.
    pub(super) fn can_count_lists(&self, scan: &Scan, edge: TimeRange) -> bool {
        let (listed, measures) = (listed_columns(scan), scan.request.output.parts().1);
        let is_listed = |column: &Column| listed.map(Column::Fixed).contains(column);
        self.input.columns.iter().all(is_listed)
            && measures.iter().all(Measure::takes_weights)
            && self.times_like(edge.min).covers(edge)
            && period_of(edge).covers(edge)
            && scan.filter.tests_more()
            && scan.request.joined_to.is_none()
            && scan.query.resources.aggregate_cache.is_some()
    }

    /// The states of the summarized rows of a scan, for whose times it [can](Self::can_count_lists).
    pub(super) fn count_lists(
        self: &Arc<Self>,
        scan: Scan,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let count = EdgeCount {
            fingerprint: Digest::of(listing(&scan, period_of(scan.request.times)).encode()),
            aggregation: self.clone(),
            scan,
        };
        produce(&count.scan.query.clone(), |results| count.run(results))
    }
}

fn listed_columns(scan: &Scan) -> [Fixed; 3] {
    let severity = Fixed::severity(scan.request.signal);
    [Fixed::Service, severity, Fixed::Time]
}

/// The request that lists a scan's matches in `times`.
fn listing(scan: &Scan, times: TimeRange) -> ScanRequest {
    let output = Output::Rows(listed_columns(scan).map(Into::into).into());
    let predicate = scan.request.predicate.clone();
    ScanRequest::new(scan.request.signal, times, predicate, output)
}

impl EdgeCount {
    fn cache(&self) -> &AggregateCache {
        let cache = self.scan.query.resources.aggregate_cache.as_ref();
        cache.expect("lists are made only for a cache")
    }

    fn key_of(&self, file: &Entry) -> Digest {
        Digest::of(("matches", self.fingerprint, &file.object))
    }

    async fn run(self, results: mpsc::Sender<RecordBatch>) -> Result<()> {
        let (scan, services) = (&self.scan, self.scan.filter.services());
        let may_match = |file: &&Arc<Entry>| {
            let has_any = |all: &Vec<String>| all.iter().any(|it| file.services.may_contain(it));
            services.as_ref().is_none_or(has_any)
                && scan.located.as_ref().is_none_or(|it| it.may_be_in(file))
        };
        let files = scan.summarized_files_in(scan.request.times);
        let mut files = files.filter(may_match).cloned().collect_vec();
        self.count_cached(&mut files, &results).await?;
        if files.is_empty() {
            return Ok(());
        }
        // A list is of the whole period, wherever in it the range ends.
        let (account, until) = (&scan.query.account, period_of(scan.request.times).max);
        let _turn = (self.cache().long_turn(self.fingerprint, account, until)).await;
        self.count_cached(&mut files, &results).await?;
        match files.is_empty() {
            true => Ok(()),
            false => self.list_and_count(&files, &results).await,
        }
    }

    /// Leaves the `files` that have no list of the whole edge.
    async fn count_cached(
        &self,
        files: &mut Vec<Arc<Entry>>,
        results: &mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        let (edge, mut all_runs) = (self.scan.request.times, Vec::new());
        files.retain(|file| {
            let list = self.cache().get::<MatchList>(self.key_of(file));
            let list = list.filter(|it| it.times.covers(edge));
            list.map(|it| all_runs.push(it.runs)).is_none()
        });
        (self.scan.counters.match_lists_from_cache).add(all_runs.len());
        let all_runs = all_runs.into_iter().flatten().collect_vec();
        self.send_states(&all_runs, results).await
    }

    async fn list_and_count(
        &self,
        files: &[Arc<Entry>],
        results: &mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        let (query, edge) = (&self.scan.query, self.scan.request.times);
        // If a list was too short, bounds move the other way here, as the end of a range does.
        let times = match files.iter().any(|it| self.cache().has(self.key_of(it))) {
            true => period_of(edge),
            false => period_of(edge).intersection(TimeRange {
                min: edge.min.saturating_sub(SLACK),
                max: edge.max.saturating_add(SLACK),
            }),
        };
        let request = listing(&self.scan, times);
        let mut scan = Scan::new(query.clone(), request, self.scan.counters.clone())?;
        scan.located = self.scan.located.clone();
        scan.listed_files = Some(Arc::new(files.iter().map(|it| it.object.unique).collect()));

        let mut listed = scan.read_share(Share::Instead(Counter::Summaries, times));
        let (memory, mut kept) = (query.reserve("match lists"), Some(Vec::new()));
        while let Some(runs) = listed.try_next().await? {
            (self.send_states(std::slice::from_ref(&runs), results)).await?;
            kept = kept.filter(|_| memory.try_grow(runs.memory_bytes()).is_ok());
            match &mut kept {
                Some(kept) => kept.push((file_of(&runs).ok_or_else(senseless)?, runs)),
                None => _ = memory.free(),
            }
        }
        let Some(kept) = kept.filter(|_| !query.is_partial()) else {
            return Ok(());
        };
        let (by_file, times) = (kept.into_iter().into_group_map(), scan.request.times);
        for file in files {
            let runs = by_file.get(&file.object.unique);
            let runs = runs.map(|all| concat_batches(all[0].schema_ref(), all));
            let runs = runs.transpose()?;
            (self.cache()).insert(self.key_of(file), MatchList { times, runs })?;
        }
        Ok(())
    }

    /// Those of the matches that lie in the edge.
    async fn send_states(
        &self,
        all_runs: &[RecordBatch],
        results: &mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        let (edge, query) = (self.scan.request.times, &self.scan.query);
        let start = period_of(edge).min;
        let wanted = edge.min.abs_diff(start)..=edge.max.abs_diff(start);
        let by_service = self.aggregation.reads(Fixed::Service);
        let mut counts = AHashMap::<&str, [i64; 1 << SEVERITY_BITS]>::new();
        for runs in all_runs {
            let (services, matches) = services_and_matches(runs).ok_or_else(senseless)?;
            for (service, matches) in services.iter().zip(matches) {
                let service = service.filter(|_| by_service).unwrap_or_default();
                let counts = counts.entry(service).or_default();
                for &bytes in matches.unwrap_or_default().as_chunks().0 {
                    let (offset, severity) = unpack(bytes);
                    counts[severity] += i64::from(wanted.contains(&offset));
                }
            }
        }
        let cells = Vec::from_iter(counts.into_iter().flat_map(|(service, counts)| {
            let counted = Severity::NAMES.into_iter().zip(counts);
            (counted.filter(|it| it.1 > 0)).map(move |(severity, rows)| (service, severity, rows))
        }));
        if cells.is_empty() {
            return Ok(());
        }
        let [service, severity, _] = listed_columns(&self.scan).map(Column::Fixed);
        let services = StringViewArray::from_iter_values(cells.iter().map(|it| it.0));
        let severities = StringViewArray::from_iter(cells.iter().map(|it| it.1));
        let columns = vec![
            (service, Arc::new(services) as ArrayRef),
            (severity, Arc::new(severities)),
            time_column(cells.iter().map(|_| edge.min)),
        ];
        let mut rows = Weighted::new(columns, cells.iter().map(|it| it.2));
        let states = self.aggregation.states(&mut rows, &query.interrupt)?;
        // The receiver is dropped only with this task.
        let _ = results.send(states).await;
        Ok(())
    }
}

impl Morsel {
    /// A row for each run of the selected `rows` that is of one service: its file, its service and its matches.
    pub(crate) fn list_matches(&self, rows: &mut Selected) -> Result<RecordBatch> {
        let [service, severity, time] = listed_columns(&self.scan);
        let as_codes = DataType::Dictionary(DataType::Int32.into(), DataType::Utf8.into());
        let services = cast(&rows.column(&Column::Fixed(service))?, &as_codes)?;
        let severities = cast(&rows.column(&Column::Fixed(severity))?, &as_codes)?;
        let [services, severities] =
            [&services, &severities].map(|it| it.as_dictionary::<Int32Type>());

        let names = severities.values().as_string::<i32>().iter();
        let by_code = Vec::from_iter(names.map(|it| Severity::of(it.unwrap_or("").as_bytes())));
        let (start, times) = (
            period_of(self.scan.request.times).min,
            rows.integers(time)?.values().clone(),
        );
        let packed = Vec::from_iter(izip!(&times, severities.keys()).map(|(time, code)| {
            let severity = code.map_or(Severity::default(), |it| by_code[it as usize]);
            pack(time.abs_diff(start), severity)
        }));

        let runs = || services.keys().values().chunk_by(PartialEq::eq);
        let name_of = |run: &[i32]| services.values().as_string::<i32>().value(run[0] as usize);
        let names = StringArray::from(runs().map(name_of).collect_vec());
        let ends = OffsetBuffer::from_lengths(runs().map(|it| it.len() * MATCH_BYTES));
        let files = UInt64Array::from_value(self.file().unique, ends.len() - 1);
        let matches = BinaryArray::new(ends, packed.into_flattened().into(), None);
        Ok(RecordBatch::try_from_iter([
            ("file", Arc::new(files) as ArrayRef),
            ("service", Arc::new(names)),
            ("matches", Arc::new(matches)),
        ])?)
    }
}

fn pack(offset: u64, severity: Severity) -> [u8; MATCH_BYTES] {
    let number = offset << SEVERITY_BITS | u64::from(severity.number());
    number.to_le_bytes().as_chunks().0[0]
}

fn unpack([a, b, c, d, e]: [u8; MATCH_BYTES]) -> (u64, usize) {
    let number = u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]);
    let severity = number as usize % (1 << SEVERITY_BITS);
    (number >> SEVERITY_BITS, severity)
}

fn file_of(runs: &RecordBatch) -> Option<u64> {
    let files = runs.columns().first()?.as_primitive_opt::<UInt64Type>()?;
    files.values().first().copied()
}

fn services_and_matches(runs: &RecordBatch) -> Option<(&StringArray, &BinaryArray)> {
    let [_, services, matches] = runs.columns() else {
        return None;
    };
    services.as_string_opt().zip(matches.as_binary_opt())
}

fn senseless() -> QueryError {
    QueryError::Internal("a peer's list of matches is malformed".to_owned())
}
