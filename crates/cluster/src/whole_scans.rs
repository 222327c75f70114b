//! Puts a whole request to its home, which keeps the results of those that recur.
//!
//! A home is waited for as long as it answers probes: in an overload, running the request here as well
//! would only double the work. If the home declines or is lost, the asking node runs the request itself.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::BoxFuture;
use stratum_plan::ScanRequest;
use stratum_scan::{Counters, Execution, Interrupt};

use crate::{
    QueryPeers,
    peers::TaskFailure,
    wire::{Done, PeerSnapshot, Task, TaskReply},
};

/// A home's side of these calls.
pub trait WholeScans: Send + Sync {
    /// All the partial results of the task's request in that snapshot, as one yield.
    fn answer(
        self: Arc<Self>,
        task: Task,
        snapshot: PeerSnapshot,
        interrupt: Interrupt,
    ) -> BoxFuture<'static, TaskReply>;
}

impl QueryPeers {
    /// All the partial results of `request`, which must have its row filter. `None` if it is to be run here.
    pub async fn scan_at(
        &self,
        home: &str,
        query: &Execution,
        request: &ScanRequest,
        counters: &Counters,
    ) -> Option<Vec<RecordBatch>> {
        let _place = self.whole_scans.try_acquire().ok()?;
        let task = Task {
            snapshot: Some(PeerSnapshot {
                head: query.snapshot.head()?,
                version: query.snapshot.version(),
                is_stale: query.snapshot.is_stale(),
            }),
            ..Task::empty(query, request.encode().into())
        };
        let memory = query.reserve("reply");
        let reply = self.call(home, &task, query, &memory).await;
        let outcome = reply.and_then(|it| it.outcome.map_err(TaskFailure::Refused));
        let name = match &outcome {
            Ok(done) if done.is_whole => "answered",
            Ok(_) => "declined",
            Err(_) => "taken_back",
        };
        metrics::counter!("stratum_searches_sent_home_total", "outcome" => name).increment(1);
        let done: Done = outcome.ok().filter(|it| it.is_whole)?;
        let batches = done.yields.first()?.batches().ok()?;
        counters.add(&done.counters);
        (done.files_read.iter()).for_each(|file| query.count_as_read(file));
        Some(batches)
    }
}
