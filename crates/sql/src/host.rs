//! All that SQL needs of the node that it runs on.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{future::BoxFuture, stream::BoxStream};
use stratum_plan::ScanRequest;
use stratum_scan::{Counters, Result};
use tokio::runtime::Handle;

/// One statement's way into stored data. The tenant and the snapshot are the host's own business.
pub trait Host: Send + Sync {
    /// The request's partial results, as `stratum_scan::Scan::partial_results` describes them.
    fn scan(
        &self,
        request: ScanRequest,
        counters: Arc<Counters>,
    ) -> BoxStream<'static, Result<RecordBatch>>;

    /// A guess at how many rows pass its predicate, good for comparing two requests.
    fn rows_expected(&self, request: &ScanRequest) -> u64;

    /// Does about a row group's worth of work, when the query's turn at a core comes.
    fn compute(&self, work: Work) -> BoxFuture<'static, Result<RecordBatch>>;

    /// Where operators that are fed this many rows should run, if not on the caller's threads.
    fn runtime_for(&self, rows: u64) -> Option<Handle>;
}

/// What [`Host::compute`] runs.
pub type Work = Box<dyn FnOnce() -> Result<RecordBatch> + Send>;
