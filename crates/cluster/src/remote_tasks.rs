//! Reads tasks of other nodes' scans, at the priority that their queries have there.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use axum::{Router, body::Bytes, extract::DefaultBodyLimit, http::StatusCode, routing::post};
use foyer::{Cache, CacheBuilder};
use parking_lot::Mutex;
use stratum_catalog::Snapshot;
use stratum_model::{Digest, Tenant};
use stratum_plan::ScanRequest;
use stratum_scan::{
    Account, Execution, Interrupt, Lease, QueryError, Resources, Result, Scan, TraceBloom,
    WindowFile,
};
use tokio::{
    runtime::Handle,
    sync::OnceCell,
    time::{Instant, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    WholeScans,
    wire::{Done, PATH, REPLY_BYTES_MAX, Refusal, RuntimeFilter, Task, TaskReply, Yield},
};

/// The longest request and the largest task fit many times.
const REQUEST_BYTES_MAX: usize = 16 << 20;
/// What a task is charged beside the bytes that it fetches, which bounds their number.
const TASK_OVERHEAD_BYTES: usize = 256 << 10;

const RUNTIME_FILTER_OVERHEAD_BYTES: usize = 256;

/// The route by which peers have this node read for them.
pub struct RemoteTasks {
    resources: Arc<Resources>,
    present: Present<RemoteScan>,
    runtime_filters: Cache<Digest, Arc<TraceBloom>>,
    whole_scans: Option<Arc<dyn WholeScans>>,
}

/// The scans that have a task here now, by their tenant and their request.
struct Present<T>(Mutex<HashMap<Digest, Weak<T>>>);

/// What the tasks of one scan share.
struct RemoteScan {
    account: Arc<Account>,
    compiled: OnceCell<Scan>,
}

impl RemoteTasks {
    /// It keeps `runtime_filter_bytes` of the traces of other nodes' joins.
    pub fn new(
        resources: Arc<Resources>,
        runtime_filter_bytes: usize,
        whole_scans: Option<Arc<dyn WholeScans>>,
    ) -> Self {
        let runtime_filters = CacheBuilder::new(runtime_filter_bytes).with_shards(1);
        let runtime_filters = runtime_filters
            .with_weighter(|_: &Digest, traces: &Arc<TraceBloom>| {
                RUNTIME_FILTER_OVERHEAD_BYTES + traces.bytes.len()
            })
            .build();
        Self {
            resources,
            present: Present(Mutex::default()),
            runtime_filters,
            whole_scans,
        }
    }

    /// They read on `runtime`, and check nobody themselves.
    pub fn routes(self, runtime: Handle) -> Router {
        let remote_tasks = Arc::new(self);
        let answer = async move |request: Bytes| {
            let task: Task = stratum_wire::decode(&request).or(Err(StatusCode::BAD_REQUEST))?;
            let deadline = Instant::now()
                .checked_add(task.time_left)
                .ok_or(StatusCode::BAD_REQUEST)?;
            // If the caller hangs up, these two are dropped.
            let interrupt = Interrupt::at(deadline);
            let _interrupt = interrupt.on_drop();
            let work = AbortOnDropHandle::new(
                runtime.spawn(async move { remote_tasks.read(task, deadline, interrupt).await }),
            );
            let reply = work
                .await
                .unwrap_or_else(|panic| TaskReply::refusing(Refusal::Failed(panic.to_string())));
            Ok::<_, StatusCode>(stratum_wire::encode(&reply))
        };
        Router::new()
            .route(PATH, post(answer))
            .layer(DefaultBodyLimit::max(REQUEST_BYTES_MAX))
    }

    async fn read(&self, task: Task, deadline: Instant, interrupt: Interrupt) -> TaskReply {
        match (task.snapshot, self.whole_scans.clone()) {
            (Some(snapshot), Some(home)) => return home.answer(task, snapshot, interrupt).await,
            (Some(_), None) => return TaskReply::declining(),
            (None, _) => {}
        }
        let traces = match task
            .runtime_filter
            .as_ref()
            .map(|runtime_filter| self.traces(runtime_filter))
        {
            Some(None) => {
                return TaskReply::refusing(Refusal::Failed(
                    "the join's traces are not kept here".to_owned(),
                ));
            }
            traces => traces.flatten(),
        };
        let remote_scan = self
            .present
            .join(&task.tenant, &task.request, || RemoteScan {
                account: self.resources.scheduler.open_account_as(task.class()),
                compiled: OnceCell::new(),
            });
        task.pass_priority_to(&remote_scan.account);
        // No other node can do the window's work cheaply, so that is never refused.
        let memory = (task.window_files.is_empty()).then(|| self.admit(&remote_scan, &task));
        if let Some(None) = memory {
            return TaskReply::refusing(Refusal::Busy);
        }
        let Task {
            tenant,
            request,
            query_bytes,
            query_cpu: _,
            query_age: _,
            allowance: _,
            is_background: _,
            snapshot: _,
            runtime_filter: _,
            time_left: _,
            splits,
            window_files,
            segments,
            openings,
            probes,
            whole_spans,
        } = task;
        let resources = self.resources.clone();
        // With no files, and no partial answers: it reads the splits, all of them, and nothing
        // else.
        let mut query = Execution::new(resources, tenant, Snapshot::empty(), deadline, None);
        query.charge_to(remote_scan.account.clone());
        query.interrupt = interrupt;
        query.reads.expect_more(query_bytes);
        let query = Arc::new(query);
        let (account, reads) = (query.account.clone(), query.reads.clone());
        let read = async move {
            let compile = async || {
                let request = ScanRequest::decode(&request)
                    .map_err(|error| QueryError::Invalid(error.to_string()))?;
                Scan::new(query.clone(), request, Arc::default())
            };
            let scan = remote_scan
                .compiled
                .get_or_try_init(compile)
                .await?
                .charged_to(query.clone());
            let scan = traces.into_iter().fold(scan, Scan::among);
            if !window_files.is_empty() {
                return read_window(&scan, window_files).await;
            }
            if let Some(segments) = segments {
                return Ok(Done {
                    sums: Some(scan.sum_segments(&segments, REPLY_BYTES_MAX).await?),
                    counters: scan.counters.counts(),
                    ..Done::default()
                });
            }
            if !probes.is_empty() {
                let probed = scan.probe_for_peer(&probes).await?;
                return Ok(Done {
                    probed: probed.into_iter().map(|hits| (hits,)).collect(),
                    counters: scan.counters.counts(),
                    ..Done::default()
                });
            }
            let scan = match whole_spans {
                true => scan.of_whole_spans(),
                false => scan,
            };
            if !openings.is_empty() {
                let opened = scan.open_for_peer(&openings).await?;
                return Ok(Done {
                    opened: opened.into_iter().map(|groups| (groups,)).collect(),
                    counters: scan.counters.counts(),
                    ..Done::default()
                });
            }
            let read = scan.read_splits(splits, REPLY_BYTES_MAX).await?;
            Ok(Done {
                yields: read
                    .batches
                    .iter()
                    .map(|batches| Yield::of(batches))
                    .collect::<Result<_>>()?,
                scores: read.scores,
                files_read: query.files_read(),
                counters: scan.counters.counts(),
                ..Done::default()
            })
        };
        let outcome = timeout_at(deadline, account.run(read))
            .await
            .unwrap_or(Err(QueryError::Deadline))
            .map_err(Refusal::of);
        TaskReply {
            outcome,
            requests: reads.requests(),
            bytes_read: reads.bytes(),
            spent: Some(account.waits.take()),
        }
    }

    fn traces(&self, runtime_filter: &RuntimeFilter) -> Option<Arc<TraceBloom>> {
        match runtime_filter {
            RuntimeFilter::Named(name) => self
                .runtime_filters
                .get(&Digest(*name))
                .map(|kept| kept.value().clone()),
            RuntimeFilter::Whole { name, bytes } => {
                let (name, bytes) = (Digest(*name), bytes.clone());
                let traces = Arc::new(TraceBloom { name, bytes });
                self.runtime_filters.insert(traces.name, traces.clone());
                Some(traces)
            }
        }
    }

    /// Where smaller queries queue for the cores already, a large one's task would only add the cost of moving it.
    /// But a small query comes for what this node has cached.
    fn admit(&self, RemoteScan { account, .. }: &RemoteScan, task: &Task) -> Option<Lease> {
        let footers = (task.openings.iter()).map(|it| it.file.footer.length as usize);
        let bytes = task.splits.iter().map(|split| split.bytes).chain(footers);
        let bytes = bytes.fold(TASK_OVERHEAD_BYTES, usize::saturating_add);
        let lease = self.resources.read_ahead.try_lease(account, bytes);
        lease.filter(|_| !account.is_large() || !account.is_crowded_out())
    }
}

async fn read_window(scan: &Scan, files: Vec<WindowFile>) -> Result<Done> {
    let read = scan.read_window(files).await?;
    Ok(Done {
        yields: vec![Yield::of(&read.states)?],
        found: read.found,
        left: read.left,
        ..Done::default()
    })
}

impl<T> Present<T> {
    fn join(&self, tenant: &Tenant, request: &Bytes, begin: impl FnOnce() -> T) -> Arc<T> {
        let (key, mut present) = (Digest::of((tenant, request)), self.0.lock());
        present
            .get(&key)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| {
                let scan = Arc::new(begin());
                present.retain(|_, scan| scan.strong_count() > 0);
                present.insert(key, Arc::downgrade(&scan));
                scan
            })
    }
}

#[cfg(test)]
mod tests {
    use std::hash::Hash;

    use xxhash_rust::xxh3::Xxh3;

    use super::*;

    #[test]
    fn requests_with_one_unkeyed_hash_do_not_share_a_scan() {
        let tenant = Tenant::default();
        // A word whose low half cancels XXH3's public secret is only added to a sum, so the high
        // halves of two such words can change places.
        let [one, other] = [[1, 2], [2, 1]].map(|[first, second]| {
            let mut request = vec![0; 512];
            request[..5].copy_from_slice(&[0xde, 0xd4, 0x6d, 0xe9, first]);
            request[64..69].copy_from_slice(&[0x72, 0x40, 0xa4, 0xa4, second]);
            Bytes::from(request)
        });
        let hash = |request: &Bytes| {
            let mut hasher = Xxh3::new();
            (&tenant, request).hash(&mut hasher);
            hasher.digest128()
        };
        assert_eq!(hash(&one), hash(&other));

        let present = Present(Mutex::default());
        let first = present.join(&tenant, &one, || 1);
        assert_eq!(*present.join(&tenant, &other, || 2), 2);
        assert_eq!(*present.join(&"shop".parse().unwrap(), &one, || 3), 3);
        assert_eq!(present.join(&tenant, &one, || 4), first);
    }
}
