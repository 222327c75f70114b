//! One admitted query's way into its snapshot. Every `ScanRequest` is started here.

use std::sync::Arc;

use arrow::{
    array::{Array, RecordBatch},
    datatypes::SchemaRef,
};
use datafusion::execution::memory_pool::MemoryLimit;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use stratum_model::Kind;
use stratum_plan::ScanRequest;
use stratum_scan::{Batches, Counters, Execution, QueryError, Result, Scan, compacted, finish};
use stratum_sql::Host;

use crate::progress::RecordedQuery;

/// An answer is held whole, so that a failure can still be reported as one.
const RESULT_BYTES_MAX: usize = 256 << 20;

/// A whole answer.
#[derive(Clone, Debug)]
pub struct Table {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
}

pub(crate) struct Session {
    pub query: Arc<Execution>,
    pub scans: Scans,
}

/// What becomes of a request.
pub(crate) enum Scans {
    Run,
    /// It is run, and its partial results are kept here too.
    Record(Arc<RecordedQuery>),
    /// It gets those that were kept.
    Replay(Arc<RecordedQuery>),
}

impl Session {
    /// The request's whole answer: merged, sorted and cut.
    pub async fn answer(&self, request: ScanRequest) -> Result<Table> {
        let partial_results = self.scan(request.clone(), Arc::default());
        self.collect(finish(&self.query, &request, partial_results)?)
            .await
    }

    /// An answer that could never fit must not be called an overload, which a client would retry for ever.
    pub fn answer_bytes_max(&self) -> usize {
        match self.query.resources.memory.memory_limit() {
            MemoryLimit::Finite(pool_bytes) => RESULT_BYTES_MAX.min(pool_bytes / 2),
            MemoryLimit::Infinite | MemoryLimit::Unknown => RESULT_BYTES_MAX,
        }
    }

    pub async fn collect(&self, Batches { schema, mut stream }: Batches) -> Result<Table> {
        let mut table = Table {
            schema,
            batches: Vec::new(),
        };
        let memory = self.query.reserve("answer");
        let bytes_max = self.answer_bytes_max();
        while let Some(batch) = stream.try_next().await? {
            let batch = compacted(&batch)?;
            let sizes = batch
                .columns()
                .iter()
                .map(|column| column.to_data().get_slice_memory_size());
            let bytes = sizes.sum::<Result<usize, _>>()?;
            if memory.size() + bytes > bytes_max {
                let message = format!(
                    "the result is too large, at over {} MiB: add a LIMIT",
                    bytes_max >> 20
                );
                return Err(QueryError::TooLarge(message));
            }
            memory.try_grow(bytes)?;
            table.batches.push(batch);
        }
        Ok(table)
    }
}

impl Host for Session {
    fn scan(
        &self,
        request: ScanRequest,
        counters: Arc<Counters>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let run = |request| match Scan::new(self.query.clone(), request, counters) {
            Ok(scan) => scan.partial_results(),
            Err(error) => stream::iter([Err(error)]).boxed(),
        };
        match &self.scans {
            Scans::Run => run(request),
            Scans::Record(recorded) => recorded.keep(request.clone(), run(request)),
            Scans::Replay(recorded) => recorded.replay(&request),
        }
    }

    fn rows_expected(&self, request: &ScanRequest) -> u64 {
        let Execution {
            snapshot, tenant, ..
        } = &*self.query;
        request.rows_expected(|times| {
            snapshot
                .entries(tenant, request.signal, Kind::Data, times)
                .map(|file| file.rows)
                .sum()
        })
    }
}
