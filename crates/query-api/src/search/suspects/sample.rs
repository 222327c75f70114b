//! Chooses the rows to compare, so that their cost is bounded however many there are.
//!
//! 1. Count the rows over time. If they are few, all are compared.
//! 2. If they are many, and of many services, keep only the services that changed most by their
//!    counts, and those that the search names.
//! 3. Keep a few windows of time, and in them a share of the traces (`trace_sample`). Where the
//!    search names quiet services, a larger share of their traces is added.
//! 4. Equal logs of one time are drawn together or not at all, so a storm of them could be missed.
//!    Lines that repeat at one time outside traces are counted exactly, and get their due share.

use std::{
    cmp::Reverse,
    collections::HashSet,
    iter::{repeat_n, zip},
};

use arrow::{
    array::{AsArray, RecordBatch},
    compute::filter_record_batch,
    datatypes::TimestampNanosecondType,
};
use itertools::Itertools;
use stratum_http::failure::Failure;
use stratum_model::{Expiry, Signal, TimeRange};
use stratum_plan::{
    Extraction, Fixed, LOTS, Literal, Output, Predicate, Scalar, ScanRequest, SortKey,
};
use stratum_query_http::trace_sample::{self, Counter, Windows};
use stratum_search::{Search, in_traces_by_reading};
use stratum_suspects::Line;

use super::{
    census::{Sides, shortlist},
    pieces::scan_in_pieces,
    rows::{self, count, count_in, counts_in, of_services},
};
use crate::search::context::{SearchContext, unreadable};

/// Of the selection. The baseline may have three times as many.
pub const RETURNED_ROWS_MAX: f64 = 120e3;
/// Likewise, where only windows are read. Their scan then takes most of the time that there is.
const RETURNED_OF_WINDOWS_MAX: f64 = 50e3;
/// About as many as the rows allow, at 30 to a trace.
const LISTED_TRACES_MAX: f64 = 2000.0;
/// Of the times that most logs share, and of the lots that most lines fall in.
const STORMS_MAX: usize = 5000;
/// A storm is due at least so many rows of the sample.
const STORM_ROWS_MIN: f64 = 5.0;

/// Those of a sample, in any order.
#[derive(Default)]
pub struct Rows {
    pub spans: Vec<RecordBatch>,
    pub logs: Vec<RecordBatch>,
    /// The logs that retention rules hide from it.
    hidden: Vec<Expiry>,
}

/// Which rows to compare.
#[derive(Default)]
pub struct Sample {
    /// In order, and apart from each other.
    pub windows: Vec<TimeRange>,
    /// If only some services are read.
    pub services: Option<Vec<String>>,
    /// If only the selection's traces that match the search count.
    pub matching: Option<Vec<String>>,
    pub is_partial: bool,
    /// For both sides, so that a trace that crosses over stays whole.
    share: f64,
    /// Traces that are read beside that share.
    listed: Vec<String>,
    /// Some services, and the larger share that is read of their logs outside any trace.
    untraced: Option<(Vec<String>, f64)>,
    /// Passes the logs outside any trace that count as `matching`.
    matching_lines: Option<Predicate>,
    /// Lines outside any trace that repeat at one time, each with its count.
    storms: Option<RecordBatch>,
}

impl Sample {
    /// A shortlist has the services of `focus`.
    pub async fn choose(
        context: &mut SearchContext,
        sides: &Sides,
        focus: &[String],
    ) -> Result<Self, Failure> {
        let mut windows = windows_of(context, sides, None).await?;
        let mut services = None;
        if windows.iter().any(|it| it.share < 1.0) {
            services = shortlist(context, sides, focus).await?;
            if services.is_some() {
                windows = windows_of(context, sides, services.as_deref()).await?;
            }
        }
        let [selection, baseline] = windows;
        let is_cut = selection.share.min(baseline.share) < 1.0;
        let returned = if is_cut {
            RETURNED_OF_WINDOWS_MAX
        } else {
            RETURNED_ROWS_MAX
        };
        // A long baseline may cost three times the rows before it thins the selection.
        let share = (returned / selection.rows.max(baseline.rows / 3.0)).min(1.0);
        Ok(Self {
            windows: trace_sample::joined([selection.times, baseline.times].concat()),
            is_partial: is_cut || share < 1.0 || services.is_some(),
            services,
            share,
            ..Self::default()
        })
    }

    /// A share of all traces may have few of a quiet service, so this adds a larger share of that
    /// service's own: of those that its spans name, of those that its logs name, and of its logs
    /// outside any trace.
    pub async fn add_traces_through(
        &mut self,
        context: &mut SearchContext,
        focus: &[String],
    ) -> Result<(), Failure> {
        if self.share >= 1.0 || focus.is_empty() {
            return Ok(());
        }
        let (times, among) = self.bounds(Some(focus));
        for signal in Signal::ALL {
            let request = ScanRequest::new(signal, times, among.clone(), count([]));
            let rows = count_in(&context.scan(request.clone()).await?);
            if rows == 0.0 || rows * self.share >= LISTED_TRACES_MAX {
                continue;
            }
            let share = 2.0 * LISTED_TRACES_MAX / rows;
            let listed = context.scan(a_share_of(request, share)).await?;
            self.listed.extend(ids_in(&listed));
            if signal == Signal::Logs {
                self.untraced = Some((focus.to_vec(), share.min(1.0)));
            }
        }
        Ok(())
    }

    /// Lists a share of the traces that have a row which matches the search.
    pub async fn list_matching(&mut self, context: &mut SearchContext) -> Result<(), Failure> {
        let (times, (_, among)) = (context.times, self.bounds(self.services.as_deref()));
        let matches = move |search: &Search| {
            let mut request = search.request(times, count([]));
            request.predicate = Predicate::all([among.clone(), request.predicate]);
            request
        };
        let share = LISTED_TRACES_MAX / count_in(&context.scan_matches(matches.clone()).await?);
        let request = move |search: &Search| a_share_of(matches(search), share);
        self.matching = Some(ids_in(&context.scan_matches(request).await?));
        self.is_partial |= share < 1.0;
        let search = &context.search;
        let is_of_lines = search.signal() == Signal::Logs && search.unresolved().is_none();
        self.matching_lines = is_of_lines.then(|| search.predicate().clone());
        Ok(())
    }

    /// The times are counted first, since that is far cheaper, and fine times have no storms. Then
    /// the lots are, so that only the lines of a few have to be told apart in memory.
    pub async fn count_storms(&mut self, context: &mut SearchContext) -> Result<(), Failure> {
        let (services, share) = match &self.untraced {
            Some((focus, share)) => (Some(&focus[..]), *share),
            None => (self.services.as_deref(), self.share),
        };
        if share >= 1.0 {
            return Ok(());
        }
        let (times, among) = self.bounds(services);
        let count = |times, keys: Vec<Scalar>, only: Predicate| {
            let among = Predicate::all([among.clone(), is_untraced(), only]);
            ScanRequest::new(Signal::Logs, times, among, count(keys))
        };
        let storm_rows = STORM_ROWS_MIN / share;

        let request = count(times, vec![Fixed::Time.into()], Predicate::TRUE);
        let request = request.ordered_by([SortKey::descending(1), SortKey::ascending(0)]);
        let [pieces] = scan_in_pieces(context, [request.limited_to(STORMS_MAX)]).await?;
        let busy = pieces.iter().flat_map(|piece| {
            let times = piece.column(0).as_primitive::<TimestampNanosecondType>();
            zip(counts_in(piece), times.values().iter().map(Reverse))
        });
        let busy = busy.filter(|it| *it.0 as f64 >= storm_rows);
        let busy = (busy.k_largest(STORMS_MAX)).map(|(_, Reverse(&time))| TimeRange::at(time));
        let Some(times) = busy.reduce(TimeRange::hull) else {
            return Ok(());
        };

        let lot = Scalar::lot([
            Scalar::Text(Box::new(Fixed::Time.into())),
            Fixed::Host.into(),
            Scalar::from(Fixed::Body).extract(Extraction::Pattern),
        ]);
        let lots = count(times, vec![lot.clone()], Predicate::TRUE);
        let lots = context.scan(lots).await?;
        // What a lot has of other lines, on average.
        let others = count_in(&lots) / LOTS as f64;
        let lots = with_at_least(&lots, storm_rows.max(others + 4.0 * others.sqrt()))?;
        let lots = zip(counts_in(&lots), lots.column(0).as_string_view());
        let lots = lots.k_largest(STORMS_MAX).filter_map(|it| it.1);
        let lots = Vec::from_iter(lots.map(Literal::from));
        if !lots.is_empty() {
            let keys = rows::columns(Signal::Logs, self.matching_lines.as_ref());
            let lines = count(times, keys, Predicate::In(lot, lots));
            self.storms = Some(with_at_least(&context.scan(lines).await?, storm_rows)?);
        }
        Ok(())
    }

    pub async fn read(&self, context: &mut SearchContext) -> Result<Rows, Failure> {
        let requests = [Signal::Spans, Signal::Logs].map(|it| self.request(it));
        let [spans, logs] = scan_in_pieces(context, requests).await?;
        let hidden = context.hidden_by_rules(Signal::Logs).await?;
        Ok(Rows {
            spans,
            logs,
            hidden,
        })
    }

    /// The lines of `tables`, which [`Self::read`] gave, with each storm at its due share.
    pub fn lines<'t>(&'t self, tables: &'t Rows) -> Vec<Line<'t>> {
        let lines = |table| rows::lines(table, &tables.hidden);
        let read = tables.logs.iter().flat_map(lines);
        let Some(storms) = &self.storms else {
            return read.collect();
        };
        let share = self.untraced.as_ref().map_or(self.share, |it| it.1);
        let counted: HashSet<_> = lines(storms).collect();
        let due = lines(storms).zip(counts_in(storms));
        let due =
            due.flat_map(|(line, &rows)| repeat_n(line, (rows as f64 * share).round() as usize));
        let others = read.filter(|it| !counted.contains(it));
        others.chain(due).collect()
    }

    fn request(&self, signal: Signal) -> ScanRequest {
        let (times, among) = self.bounds(self.services.as_deref());
        let listed = self.listed.iter().chain(self.matching.iter().flatten());
        let traces = [
            trace_sample::share_of_traces(signal, self.share),
            in_traces_by_reading(listed.map(String::as_str)),
        ];
        let untraced = self.untraced.as_ref().filter(|_| signal == Signal::Logs);
        let untraced = untraced.map(|(focus, share)| {
            let drawn = trace_sample::share_of_traces(signal, *share);
            Predicate::all([of_services(Some(focus)), is_untraced(), drawn])
        });
        let traces = Predicate::any(traces.into_iter().chain(untraced));
        ScanRequest::new(
            signal,
            times,
            Predicate::all([among, traces]),
            Output::Rows(rows::columns(signal, self.matching_lines.as_ref())),
        )
    }

    /// Of the rows of these services in the windows.
    fn bounds(&self, services: Option<&[String]>) -> (TimeRange, Predicate) {
        let times = self.windows.iter().copied().reduce(TimeRange::hull);
        let among = Predicate::all([of_services(services), trace_sample::within(&self.windows)]);
        (times.unwrap_or(TimeRange::EMPTY), among)
    }
}

async fn windows_of(
    context: &mut SearchContext,
    sides: &Sides,
    services: Option<&[String]>,
) -> Result<[Windows; 2], Failure> {
    let (among, [selection, baseline]) = (of_services(services), sides);
    Ok([
        Windows::choose(context, &Signal::ALL, selection, &among).await?,
        Windows::choose(context, &Signal::ALL, baseline, &among).await?,
    ])
}

impl Counter for SearchContext {
    async fn count(&mut self, requests: Vec<ScanRequest>) -> Result<Vec<RecordBatch>, Failure> {
        self.scan_all(requests).await
    }
}

fn is_untraced() -> Predicate {
    Predicate::Not(Predicate::Exists(Fixed::TraceId.into()).into())
}

/// The groups of a table that have so many rows.
fn with_at_least(table: &RecordBatch, rows: f64) -> Result<RecordBatch, Failure> {
    let has = counts_in(table).iter().map(|&it| it as f64 >= rows);
    filter_record_batch(table, &has.collect()).map_err(unreadable)
}

/// Asks for the ids of a share of the request's traces.
fn a_share_of(mut request: ScanRequest, share: f64) -> ScanRequest {
    let sampled = trace_sample::share_of_traces(Signal::Spans, share);
    request.predicate = Predicate::all([request.predicate, sampled]);
    request.output = count([Fixed::TraceId.into()]);
    // A share is worked out from a count of these very rows, and has at most half as many on average.
    request.limited_to(4 * LISTED_TRACES_MAX as usize)
}

fn ids_in(table: &RecordBatch) -> Vec<String> {
    let ids = table.column(0).as_string_view();
    ids.iter().flatten().map(str::to_owned).collect()
}
