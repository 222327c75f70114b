//! Holds all of a request's partial results, in as little room as will give the same answer.

use arrow::{
    array::{AsArray, BooleanArray, RecordBatch},
    compute::{concat_batches, filter_record_batch, min},
    datatypes::TimestampNanosecondType,
};
use futures::{StreamExt, TryStreamExt, stream};
use stratum_model::Nanos;
use stratum_plan::{Output, ScanRequest};
use stratum_scan::{Execution, Result, bytes_of, condense, first_with_ties};

use crate::visible::PartialResults;

pub(super) enum Held {
    Whole(Vec<RecordBatch>),
    /// They would not fit. None has been lost.
    TooLarge(PartialResults),
}

pub(super) fn yielding(batches: Vec<RecordBatch>) -> PartialResults {
    stream::iter(batches).map(Ok).boxed()
}

/// Reads to the end, unless the results take more than `bytes_max` and reducing them does not halve that.
pub(super) async fn hold(
    query: &Execution,
    request: &ScanRequest,
    mut results: PartialResults,
    bytes_max: usize,
) -> Result<Held> {
    let (mut held, memory) = (Vec::new(), query.reserve("standing result"));
    while let Some(batch) = results.try_next().await? {
        let bytes = bytes_of(&batch);
        let mut fits = bytes <= bytes_max && memory.try_grow(bytes).is_ok();
        held.extend(Some(batch).filter(|it| it.num_rows() > 0));
        if fits && memory.size() > bytes_max {
            held = reduced(query, request, held).await;
            memory.resize(held.iter().map(bytes_of).sum());
            fits = memory.size() <= bytes_max / 2;
        }
        if !fits {
            return Ok(Held::TooLarge(yielding(held).chain(results).boxed()));
        }
    }
    Ok(Held::Whole(held))
}

/// With each group once, or only the rows that can still come first. Without memory for that, as they are.
pub(super) async fn reduced(
    query: &Execution,
    request: &ScanRequest,
    batches: Vec<RecordBatch>,
) -> Vec<RecordBatch> {
    let reduced = match (&request.output, batches.first()) {
        (_, None) => return batches,
        (Output::Groups { .. }, _) => condense(query, request, batches.clone()).await,
        // SQL tells a scan only its first sort key, so the rows that tie with the last must stay.
        (Output::Rows(_), Some(first)) => concat_batches(first.schema_ref(), &batches)
            .map_err(Into::into)
            .and_then(|rows| first_with_ties(&rows, request))
            .map(|rows| vec![rows]),
    };
    reduced.unwrap_or(batches)
}

/// Takes the reduced results of a request for the newest rows. Gives those from `start` on, and the earliest
/// time at which another row could displace one of them.
pub(super) fn newest_since(
    request: &ScanRequest,
    batches: &[RecordBatch],
    start: Nanos,
) -> Result<(Vec<RecordBatch>, Nanos)> {
    let (mut since, mut rows, mut oldest) = (Vec::new(), 0, Nanos::MAX);
    for batch in batches {
        let times = batch.column(request.order[0].column);
        let times = times.as_primitive::<TimestampNanosecondType>();
        (rows, oldest) = (rows + times.len(), oldest.min(min(times).unwrap_or(oldest)));
        let is_wanted = BooleanArray::from_unary(times, |time| time >= start);
        since.push(filter_record_batch(batch, &is_wanted)?);
    }
    let is_full = Some(rows) >= request.limit;
    Ok((since, if is_full { start.max(oldest) } else { start }))
}
