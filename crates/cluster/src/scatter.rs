//! The morsels of a large scan, on their way to every query node and back.
//!
//! The future that carries a task owns its morsels, and either delivers all that they yield or
//! returns them untouched.

use std::{sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use async_trait::async_trait;
use bytes::Bytes;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::future::try_join_all;
use stratum_model::{Entry, ObjectName, Threshold};
use stratum_scan::{
    Cluster, Declined, GroupRows, Hits, Morsel, Opening, Probe, Result, Scan, Scatter, SegmentSums,
    SegmentTask, WindowFile,
};
use tokio::{
    sync::{OnceCell, mpsc},
    task::JoinSet,
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    HERE, Homes, QueryPeers,
    peers::{REST_WHEN_SILENT, TaskFailure},
    schedule::Schedule,
    window_calls,
    wire::{Done, Refusal, RuntimeFilter, Task, Yield},
};

/// Enough that a core has work while the other tasks wait for the bucket, and so few that nodes
/// finish together.
const TASKS_PER_CORE: Threshold = Threshold::new(8);
const TASKS_PER_NODE_MAX: usize = 48;
/// Pruning waits while this many morsels are queued. With fewer, homes would take over each other's. With
/// more, a morsel would find its footer gone from its home's cache.
const QUEUED_MORSELS_MAX: Threshold = Threshold::new(256);
const TICK: Duration = Duration::from_millis(50);
const REST_WHEN_BUSY: Duration = Duration::from_millis(250);

/// Morsels, each with its weight.
type Morsels = Vec<(Morsel, usize)>;

/// What all the tasks of one scan share.
struct Shared {
    scan: Scan,
    peers: Arc<QueryPeers>,
    results: mpsc::Sender<RecordBatch>,
    /// Encoded for the first task.
    request: std::sync::OnceLock<Bytes>,
}

struct ScatterGather {
    shared: Arc<Shared>,
    /// `None` until it is offered a morsel.
    dispatch: Option<Dispatch>,
}

struct Dispatch {
    homes: Homes,
    schedule: Schedule<Morsel>,
    /// By node: when it was last sent a task, and what its tasks share.
    peer_states: Vec<(Option<Instant>, Arc<PeerState>)>,
    /// By node. One that is too busy for this scan may have room for a smaller query's.
    busy_until: Vec<Instant>,
    in_flight: JoinSet<Result<TaskResult>>,
    /// How many tasks are done, and how long they took together.
    done: (u32, Duration),
}

#[derive(Default)]
struct PeerState {
    /// Calls back the tasks that the node has.
    recall: CancellationToken,
    has_runtime_filter: OnceCell<()>,
}

struct TaskResult {
    node: usize,
    sent: Instant,
    undone: Option<(Morsels, TaskFailure)>,
}

#[async_trait]
impl Cluster for QueryPeers {
    fn scatter(
        self: Arc<Self>,
        scan: Scan,
        results: mpsc::Sender<RecordBatch>,
    ) -> Box<dyn Scatter> {
        let shared = Arc::new(Shared {
            scan,
            peers: self,
            results,
            request: Default::default(),
        });
        Box::new(ScatterGather {
            shared,
            dispatch: None,
        })
    }

    fn keep_own(&self, files: &mut Vec<Arc<Entry>>) {
        let homes = self.homes();
        files.retain(|file| homes.first(file.object.unique) == HERE);
    }

    fn ask_homes(self: Arc<Self>, scan: Scan, files: Vec<WindowFile>) -> window_calls::Answers {
        window_calls::ask_homes(self, scan, files)
    }

    async fn sum_at_home(&self, scan: &Scan, task: Arc<SegmentTask>) -> Option<SegmentSums> {
        self.sum_segments(scan, task).await
    }

    fn shares(&self, weight: u64) -> bool {
        weight > self.above_bytes as u64 && self.has_helpers()
    }

    fn shares_everything(&self) -> bool {
        self.shares(1)
    }

    fn home_of(&self, file: &ObjectName) -> Option<Arc<str>> {
        self.living_home_of(file)
    }

    async fn probe_at(
        &self,
        home: &str,
        scan: &Scan,
        probes: Vec<Probe>,
    ) -> Option<Vec<Option<Hits>>> {
        let count = probes.len();
        let task = Task {
            probes,
            ..Task::empty(&scan.query, scan.request.encode().into())
        };
        let done = self.ask(home, &task, scan, self.timeout).await.ok()?;
        (done.probed.len() == count).then(|| done.probed.into_iter().map(|it| it.0).collect())
    }

    async fn open_at(
        &self,
        home: &str,
        scan: &Scan,
        openings: Vec<Opening>,
    ) -> Result<Vec<Vec<GroupRows>>, Declined> {
        let task = Task {
            query_bytes: scan.query.reads.appetite(),
            openings,
            whole_spans: scan.is_of_whole_spans(),
            ..Task::empty(&scan.query, scan.request.encode().into())
        };
        match self.ask(home, &task, scan, self.timeout).await {
            Ok(done) => Ok(done.opened.into_iter().map(|it| it.0).collect()),
            Err(TaskFailure::Refused(Refusal::Busy) | TaskFailure::NoRoom) => Err(Declined::Busy),
            Err(_) => Err(Declined::Failed),
        }
    }
}

#[async_trait]
impl Scatter for ScatterGather {
    fn offer(&mut self, morsels: Vec<(Option<Arc<str>>, Morsel)>) {
        let Shared { scan, peers, .. } = &*self.shared;
        let dispatch = (self.dispatch).get_or_insert_with(|| Dispatch::new(peers.homes(), scan));
        for (home, morsel) in morsels {
            let (node, weight) = (
                home.and_then(|it| dispatch.homes.find(&it)),
                morsel.weight(),
            );
            dispatch.schedule.push(node.unwrap_or(HERE), morsel, weight);
        }
        self.dispatch();
    }

    async fn make_room(&mut self) -> Result<()> {
        if let Some(dispatch) = &mut self.dispatch {
            while let Some(result) = dispatch.in_flight.try_join_next() {
                dispatch.land(&self.shared, result??);
            }
        }
        self.dispatch();
        self.work_until(|dispatch| dispatch.schedule.queued() < QUEUED_MORSELS_MAX.get())
            .await
    }

    async fn finish(&mut self) -> Result<()> {
        self.work_until(|dispatch| dispatch.schedule.queued() == 0 && dispatch.in_flight.is_empty())
            .await
    }
}

impl ScatterGather {
    async fn work_until(&mut self, is_enough: impl Fn(&Dispatch) -> bool) -> Result<()> {
        while self
            .dispatch
            .as_ref()
            .is_some_and(|dispatch| !is_enough(dispatch))
        {
            self.dispatch();
            let Some(dispatch) = &mut self.dispatch else {
                break;
            };
            match timeout(TICK, dispatch.in_flight.join_next()).await {
                Ok(Some(result)) => dispatch.land(&self.shared, result??),
                Ok(None) | Err(_) => dispatch.recall_overdue(self.shared.peers.timeout),
            }
        }
        Ok(())
    }

    fn dispatch(&mut self) {
        let (Some(dispatch), Shared { scan, peers, .. }) = (&mut self.dispatch, &*self.shared)
        else {
            return;
        };
        let (account, now) = (&scan.query.account, Instant::now());
        let is_open = |node: usize| {
            node == HERE
                || dispatch.busy_until[node] <= now
                    && !peers.is_resting(dispatch.homes.address(node))
        };
        while let Some((node, morsels)) = dispatch.schedule.next(is_open) {
            let shared = self.shared.clone();
            let (sent, (last_sent, peer_state)) = (Instant::now(), &mut dispatch.peer_states[node]);
            scan.counters
                .nodes_used
                .add(usize::from(last_sent.replace(sent).is_none()));
            if node != HERE {
                let (peer, peer_state) = (dispatch.homes.address(node).clone(), peer_state.clone());
                let flight = async move {
                    let undone = shared.read_there(&peer, &peer_state, morsels).await?;
                    Ok(TaskResult { node, sent, undone })
                };
                account.spawn(&mut dispatch.in_flight, flight);
                continue;
            }
            // One task goes ahead regardless, so that scans cannot deadlock each other.
            let memory = (scan.query.resources.read_ahead).try_lease(account, bytes_of(&morsels));
            if memory.is_none() && dispatch.schedule.in_flight(HERE) > 1 {
                dispatch.schedule.give_back(HERE, morsels);
                continue;
            }
            let flight = async move {
                try_join_all(
                    morsels
                        .into_iter()
                        .map(|(morsel, _)| morsel.read_here(&shared.results)),
                )
                .await?;
                drop(memory);
                Ok(TaskResult {
                    node,
                    sent,
                    undone: None,
                })
            };
            account.spawn(&mut dispatch.in_flight, flight);
        }
    }
}

impl Dispatch {
    fn new(homes: Homes, Scan { query, .. }: &Scan) -> Self {
        let cores = query.resources.cores;
        let window = (TASKS_PER_CORE.get() * cores).min(TASKS_PER_NODE_MAX);
        let mut schedule = Schedule::new(homes.count(), window);
        // It may never get the processor, and should then have fetched little in vain.
        if query.account.is_large() {
            schedule.start_slowly(cores);
        }
        Self {
            schedule,
            peer_states: (0..homes.count()).map(|_| Default::default()).collect(),
            busy_until: vec![Instant::now(); homes.count()],
            in_flight: JoinSet::new(),
            done: Default::default(),
            homes,
        }
    }

    fn land(
        &mut self,
        Shared { scan, .. }: &Shared,
        TaskResult { node, sent, undone }: TaskResult,
    ) {
        let outcome = undone
            .as_ref()
            .map_or("done", |(_, failure)| failure.name());
        metrics::counter!("stratum_query_tasks_total", "outcome" => outcome)
            .increment(u64::from(node != HERE));
        let Some((morsels, failure)) = undone else {
            self.done = (self.done.0 + 1, self.done.1 + sent.elapsed());
            return self.schedule.done(node);
        };
        let peer = self.homes.address(node);
        if let TaskFailure::Lost(reason) | TaskFailure::Refused(Refusal::Failed(reason)) = &failure
        {
            tracing::debug!(%peer, reason, "a task came back undone");
        }
        scan.counters.tasks_taken_back.add(1);
        self.schedule.give_back(node, morsels);
        match failure {
            // If it has taken others, it only wants fewer at a time.
            TaskFailure::Refused(Refusal::Busy) if self.schedule.in_flight(node) > 0 => {}
            TaskFailure::Refused(Refusal::Busy) => {
                self.busy_until[node] = Instant::now() + REST_WHEN_BUSY
            }
            TaskFailure::Refused(Refusal::Failed(_)) | TaskFailure::Overdue => {
                self.schedule.dismiss(node)
            }
            TaskFailure::Refused(Refusal::Bulky) | TaskFailure::NoRoom => {
                (HERE + 1..self.homes.count()).for_each(|node| self.schedule.dismiss(node));
            }
            TaskFailure::Lost(_) => self.busy_until[node] = Instant::now() + REST_WHEN_SILENT,
        }
    }

    /// Overdue is three times what a task usually takes. But while this node has work, waiting
    /// costs nothing.
    fn recall_overdue(&mut self, timeout_min: Duration) {
        let timeout = timeout_min.max(3 * self.done.1 / self.done.0.max(1));
        for (node, (last_sent, peer_state)) in self.peer_states.iter().enumerate().skip(HERE + 1) {
            let is_overdue = self.schedule.in_flight(node) > 0
                && last_sent.is_some_and(|at| at.elapsed() > timeout);
            if is_overdue && self.schedule.in_flight(HERE) == 0 {
                peer_state.recall.cancel();
                self.schedule.dismiss(node);
            }
        }
    }
}

fn bytes_of(morsels: &Morsels) -> usize {
    morsels.iter().map(|(morsel, _)| morsel.bytes()).sum()
}

impl Shared {
    /// Returns the morsels if the peer did not read them.
    async fn read_there(
        &self,
        peer: &str,
        peer_state: &PeerState,
        morsels: Morsels,
    ) -> Result<Option<(Morsels, TaskFailure)>> {
        let scan = &self.scan;
        let memory = scan.query.reserve("reply");
        let asked = peer_state
            .recall
            .run_until_cancelled(self.ask(peer, peer_state, &morsels, &memory))
            .await;
        let (mut done, yields) = match asked.unwrap_or(Err(TaskFailure::Overdue)) {
            Ok(answer) => answer,
            Err(failure) => return Ok(Some((morsels, failure))),
        };
        scan.counters.add(&done.counters);
        done.files_read
            .iter()
            .for_each(|file| scan.query.count_as_read(file));

        for ((morsel, _), batches) in morsels.into_iter().zip(yields) {
            scan.counters.row_groups_on_peers.add(morsel.group_count());
            let scores = std::mem::take(&mut done.scores);
            morsel.adopt(batches, &scores, &self.results).await?;
        }
        Ok(None)
    }

    async fn ask(
        &self,
        peer: &str,
        peer_state: &PeerState,
        morsels: &Morsels,
        memory: &MemoryReservation,
    ) -> Result<(Done, Vec<Vec<RecordBatch>>), TaskFailure> {
        let Self {
            scan: Scan { query, request, .. },
            peers,
            ..
        } = self;
        let request = self.request.get_or_init(|| request.encode().into());
        let task = |runtime_filter, splits| Task {
            query_bytes: query.reads.appetite(),
            runtime_filter,
            splits,
            whole_spans: self.scan.is_of_whole_spans(),
            ..Task::empty(query, request.clone())
        };
        let traces = self.scan.traces_from_join();
        if let Some(traces) = traces {
            let (name, bytes) = (traces.name.0, traces.bytes.clone());
            let whole = || task(Some(RuntimeFilter::Whole { name, bytes }), Vec::new());
            peer_state
                .has_runtime_filter
                .get_or_try_init(async || peers.call(peer, &whole(), query, memory).await.map(drop))
                .await?;
        }
        let splits = morsels
            .iter()
            .map(|(morsel, _)| morsel.to_split())
            .collect();
        let reply = peers
            .call(
                peer,
                &task(
                    traces.map(|traces| RuntimeFilter::Named(traces.name.0)),
                    splits,
                ),
                query,
                memory,
            )
            .await?;
        let done = reply.outcome.map_err(TaskFailure::Refused)?;
        match done
            .yields
            .iter()
            .map(Yield::batches)
            .collect::<Result<Vec<_>>>()
        {
            Ok(yields) if yields.len() == morsels.len() => Ok((done, yields)),
            _ => Err(TaskFailure::Lost(
                "the reply does not answer the task".to_owned(),
            )),
        }
    }
}
