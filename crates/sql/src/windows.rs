//! `ORDER BY time LIMIT n`, under a filter that the scan cannot apply.
//!
//! The scan cannot tell when it has found enough, so it is asked for one window of time after
//! another, each eight times as long as the last, until `n` rows have passed. The first is as long
//! as the first few thousand rows take, which a probe of their times finds out.

use std::sync::Arc;

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::TimestampNanosecondType,
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use stratum_model::{Nanos, TimeRange};
use stratum_plan::{Column, Fixed, Output, Predicate, ScanRequest, SortKey};
use stratum_scan::Result;

const GROWTH: Nanos = 8;
const PROBED_ROWS: usize = 4096;

type Batches = BoxStream<'static, Result<RecordBatch>>;
/// Starts a scan.
pub(crate) type Start = Arc<dyn Fn(ScanRequest) -> Batches + Send + Sync>;

struct Windows {
    /// Its times are those that are left.
    request: ScanRequest,
    newest: bool,
    /// Where the next window ends.
    edge: Nanos,
    length: Nanos,
    rows_wanted: usize,
    current: Batches,
}

/// At least the first `limit` rows that pass. `probe` is the scan of [`probe_of`], and `filtered`
/// yields a scan's batches after the leaf's filters.
pub(crate) fn first_rows(request: ScanRequest, probe: Batches, filtered: Start) -> Batches {
    let start = async move {
        let (rows_wanted, newest) = request.first_by_time().expect("the leaf looked");
        let (first, edge) = probe_times(probe, newest).await?;
        let request = ScanRequest {
            order: Vec::new(),
            limit: None,
            ..request
        };
        let (length, current) = (
            first.abs_diff(edge).clamp(1, Nanos::MAX as u64),
            stream::empty(),
        );
        let (length, current) = (length as Nanos, current.boxed());
        let windows = Windows {
            request,
            newest,
            edge,
            length,
            rows_wanted,
            current,
        };
        Result::<_>::Ok(stream::try_unfold(windows, move |windows| {
            windows.next(filtered.clone())
        }))
    };
    stream::once(start).try_flatten().boxed()
}

impl Windows {
    async fn next(mut self, filtered: Start) -> Result<Option<(RecordBatch, Self)>> {
        loop {
            if let Some(batch) = self.current.try_next().await? {
                self.rows_wanted = self.rows_wanted.saturating_sub(batch.num_rows());
                return Ok(Some((batch, self)));
            }
            if self.rows_wanted == 0 || self.request.times.is_empty() {
                return Ok(None);
            }
            let reach = if self.newest {
                TimeRange::since
            } else {
                TimeRange::until
            }(self.edge);
            let times = self.request.times.intersection(reach);
            self.current = filtered(ScanRequest {
                times,
                ..self.request.clone()
            });
            self.request.times = self.request.times.without(reach)[usize::from(!self.newest)];
            self.length = self.length.saturating_mul(GROWTH);
            self.edge = self.edge.saturating_add(if self.newest {
                -self.length
            } else {
                self.length
            });
        }
    }
}

/// It has only the tests that footers settle, so it reads a row group or two.
pub(crate) fn probe_of(request: &ScanRequest) -> ScanRequest {
    let newest = request.first_by_time().is_some_and(|(_, newest)| newest);
    let in_footers = [Fixed::Service, Fixed::severity(request.signal)].map(Column::Fixed);
    let is_cheap = |test: &&Predicate| test.columns().all(|column| in_footers.contains(&column));
    let predicate = Predicate::all(
        request
            .predicate
            .conjuncts()
            .iter()
            .filter(is_cheap)
            .cloned(),
    );
    let output = Output::Rows(vec![Fixed::Time.into()]);
    ScanRequest::new(request.signal, request.times, predicate, output)
        .ordered_by([SortKey::new(0, newest)])
        .limited_to(PROBED_ROWS)
}

/// The times of the first row and of the last that was probed, or the end of time if there are few.
async fn probe_times(mut batches: Batches, newest: bool) -> Result<(Nanos, Nanos)> {
    let mut times = Vec::<Nanos>::new();
    while let Some(batch) = batches.try_next().await? {
        times.extend(
            batch
                .column(0)
                .as_primitive::<TimestampNanosecondType>()
                .values(),
        );
        times.sort_by_key(|&time| if newest { !time } else { time });
        times.truncate(PROBED_ROWS);
    }
    let end = if newest { Nanos::MIN } else { Nanos::MAX };
    Ok(times
        .get(PROBED_ROWS - 1)
        .map_or((end, end), |&last| (times[0], last)))
}
