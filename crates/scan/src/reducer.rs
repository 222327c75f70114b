//! What a scan makes of the rows that it selects.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, LargeBinaryArray, RecordBatch};
use itertools::Itertools;
use stratum_format::{Column, Footer, Rows};
use stratum_model::{Entry, Signal, StoredSpan};
use tokio::sync::mpsc;

use crate::{
    Morsel, QueryError, Result, Scan, Selected, Step, aggregate::Aggregation,
    projection::Projection, pruner::Candidate,
};

/// Turns each morsel into the items of a scan's stream.
pub(crate) trait Reducer: Send + Sync + 'static {
    type Item: Send;

    /// Those that it reads of a row group.
    fn columns(&self, candidate: &Candidate) -> &[Column];

    /// Sends what becomes of a morsel's rows. A closed queue means that nobody wants them.
    fn deliver(
        &self,
        morsel: &Morsel,
        results: &mpsc::Sender<Self::Item>,
    ) -> impl Future<Output = Result<()>> + Send;

    /// Whether it knows already what the morsel yields.
    fn has_cached(&self, _: &Morsel) -> bool {
        false
    }

    /// The same queue, if its items are Arrow batches.
    fn batches(_: &mpsc::Sender<Self::Item>) -> Option<&mpsc::Sender<RecordBatch>> {
        None
    }

    /// Whether it gains by having other nodes read. Only Arrow batches can come back from them.
    fn can_share(&self, _: &Scan) -> bool {
        false
    }
}

/// Makes the batches that a request asks for.
pub(crate) enum Batcher {
    Rows(Projection),
    Groups(Arc<Aggregation>),
    /// In place of the request's output: all these columns of spans. Each row group's are one binary value.
    Spans(Vec<Column>),
}

impl Reducer for Batcher {
    type Item = RecordBatch;

    fn columns(&self, candidate: &Candidate) -> &[Column] {
        match self {
            Self::Rows(projection) => &projection.columns,
            Self::Groups(aggregation) => aggregation.columns(candidate),
            Self::Spans(columns) => columns,
        }
    }

    async fn deliver(&self, morsel: &Morsel, results: &mpsc::Sender<RecordBatch>) -> Result<()> {
        match self {
            Self::Rows(projection) => {
                let interrupt = morsel.scan.query.interrupt.clone();
                let produce = |_: &_, rows: &mut _| match morsel.step {
                    Step::List => morsel.list_matches(rows),
                    _ => projection.project(rows, &interrupt),
                };
                morsel
                    .send_each(&projection.columns, results, produce)
                    .await
            }
            Self::Groups(aggregation) => aggregation.deliver(morsel, results).await,
            Self::Spans(columns) => {
                let produce = |_: &_, rows: &mut Selected| {
                    let sent = rows.reader().whole_rows(Signal::Spans)?.send();
                    let sent: ArrayRef = Arc::new(LargeBinaryArray::from_iter_values([sent]));
                    Ok(RecordBatch::try_from_iter([("spans", sent)])?)
                };
                morsel.send_each(columns, results, produce).await
            }
        }
    }

    fn has_cached(&self, morsel: &Morsel) -> bool {
        matches!(self, Self::Groups(aggregation) if aggregation.has_cached(morsel))
    }

    fn batches(results: &mpsc::Sender<RecordBatch>) -> Option<&mpsc::Sender<RecordBatch>> {
        Some(results)
    }

    /// Rows that all pass cost as much to receive as to decode.
    fn can_share(&self, scan: &Scan) -> bool {
        matches!(self, Self::Groups(_)) || scan.filter.tests_more() || scan.top.is_some()
    }
}

/// Those in a batch of [`Batcher::Spans`].
pub(crate) fn spans_of(batch: &RecordBatch) -> Result<Vec<StoredSpan>> {
    let sent = batch
        .columns()
        .first()
        .and_then(|it| it.as_binary_opt::<i64>());
    let spans = sent.and_then(|it| Rows::spans_sent(it.iter().exactly_one().ok()??));
    spans.ok_or_else(|| QueryError::Internal("a span's columns disagree".to_owned()))
}

/// Gives rows as they are stored, each row group's with its file.
pub(crate) struct WholeRows(Vec<Column>);

impl WholeRows {
    pub fn of(signal: Signal) -> Self {
        Self(Footer::all_columns(signal))
    }
}

impl Reducer for WholeRows {
    type Item = (Arc<Entry>, Rows);

    fn columns(&self, _: &Candidate) -> &[Column] {
        &self.0
    }

    async fn deliver(&self, morsel: &Morsel, results: &mpsc::Sender<Self::Item>) -> Result<()> {
        let output = |_: &_| &self.0[..];
        let mut reading = morsel.read(&output);
        while let Some((place, mut selected)) = reading.next().await? {
            let file = morsel.candidates[place].file.clone();
            let rows = selected.reader().whole_rows(file.signal)?;
            reading.without_core(results.send((file, rows))).await.ok();
        }
        Ok(())
    }
}
