//! All that SQL needs of the node that it runs on.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::stream::BoxStream;
use stratum_plan::{ScanRequest, TimeCuts};
use stratum_scan::{Counters, Result};

/// One statement's way into stored data. The tenant and the snapshot are the host's own business.
pub trait Host: Send + Sync {
    /// The request's partial results, as `stratum_scan::Scan::partial_results` describes them.
    fn scan(
        &self,
        request: ScanRequest,
        counters: Arc<Counters>,
    ) -> BoxStream<'static, Result<RecordBatch>>;

    /// The same, for a statement that is large. Its results are not kept for other statements, and a slice of
    /// a shuffle is read by the node that it was given to.
    fn large_scan(
        &self,
        request: ScanRequest,
        counters: Arc<Counters>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        self.scan(request, counters)
    }

    /// A guess at how many rows pass its predicate, good for comparing two requests.
    fn rows_expected(&self, request: &ScanRequest) -> u64;

    /// Said before any scan, of a statement that would have false rows, and not only too few, if a scan left
    /// some out. It then fails where it could have been partial.
    fn needs_every_row(&self) {}

    /// Where to cut its times, for several nodes to read a slice each. Any cuts give right answers.
    fn time_cuts(&self, _request: &ScanRequest) -> TimeCuts {
        TimeCuts::default()
    }
}
