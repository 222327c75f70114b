//! Answers the requests that other nodes put to this one, as the home of their keys.

use std::sync::Arc;

use futures::future::BoxFuture;
use stratum_cluster::{
    WholeScans,
    wire::{Done, PeerSnapshot, Refusal, Task, TaskReply, Yield},
};
use stratum_plan::ScanRequest;
use stratum_scan::{Counters, Execution, Interrupt, QueryError, Result, thinned};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

use super::{
    key::{Asked, Key},
    partial::{Held, hold},
    results::Results,
};
use crate::interest::Interest;

pub(crate) struct Home {
    pub results: Arc<Results>,
    pub interest: Arc<Interest>,
    /// A request was admitted where it was asked. It never waits for a place here too, or two full
    /// nodes could wait for each other.
    pub places: Semaphore,
}

impl WholeScans for Home {
    fn answer(
        self: Arc<Self>,
        task: Task,
        snapshot: PeerSnapshot,
        interrupt: Interrupt,
    ) -> BoxFuture<'static, TaskReply> {
        Box::pin(async move {
            let answer = self.try_answer(task, snapshot, interrupt);
            answer.await.unwrap_or_else(TaskReply::declining)
        })
    }
}

impl Home {
    /// `None` if the asking node is to run it, as it would have without a home.
    async fn try_answer(
        &self,
        task: Task,
        named: PeerSnapshot,
        interrupt: Interrupt,
    ) -> Option<TaskReply> {
        let (results, catalog) = (self.results.clone(), &self.results.catalog);
        let deadline = Instant::now() + task.time_left.min(catalog.settings().query_timeout_max);
        let request = ScanRequest::decode(&task.request).ok()?;
        request.check().ok()?;
        Key::of(&task.tenant, &request, catalog).filter(|key| results.stands(key))?;
        let snapshot = catalog
            .snapshot_of_peer(named.head, named.version, named.is_stale)
            .await?;
        let (resources, tenant) = (results.resources.clone(), task.tenant.clone());
        let mut query = Execution::new(resources, tenant, snapshot, deadline, None);
        let asked = Asked::by(&query, &request, catalog)?;
        let _place = self.places.try_acquire().ok()?;

        self.interest.note(&task.tenant);
        query.charge_to(results.resources.scheduler.open_account_as(task.class()));
        task.pass_priority_to(&query.account);
        if catalog.is_on_backup() {
            query.account.unpin_reads();
        }
        query.interrupt = interrupt;
        let query = Arc::new(query);
        let read = query
            .account
            .run(read(results, query.clone(), asked, request));
        let outcome = tokio::select! {
            biased;
            // A node that is sick passes on its own queries too.
            _ = catalog.until_peer_is_healthier(true, |_| true) => Err(Refusal::Busy),
            read = timeout_at(deadline, read) => {
                read.unwrap_or(Err(QueryError::Deadline)).map_err(Refusal::of)
            }
        };
        let mut spent = query.account.waits.take();
        spent.add(&query.on_peers.lock());
        Some(TaskReply {
            outcome,
            requests: query.reads.requests(),
            bytes_read: query.reads.bytes(),
            spent: Some(spent),
        })
    }
}

async fn read(
    results: Arc<Results>,
    query: Arc<Execution>,
    asked: Asked,
    request: ScanRequest,
) -> Result<Done> {
    let (counters, digest) = (Arc::<Counters>::default(), asked.key.digest);
    let all = results.partial_results(&query, asked, request.clone(), counters.clone());
    let all = thinned(&query, &request, all);
    let Held::Whole(batches) = hold(&query, &request, all, results.bytes_max).await? else {
        results.note_bulky(digest);
        return Err(QueryError::TooLarge("the task yields too much".to_owned()));
    };
    Ok(Done {
        is_whole: true,
        yields: vec![Yield::of(&batches)?],
        files_read: query.files_read(),
        counters: counters.counts(),
        ..Done::default()
    })
}
