//! The morsels of a large scan, on their way to every query node and back. `fan_out` tells the
//! whole story.
//!
//! The future that carries a task owns its morsels, and either delivers all that they yield or
//! returns them untouched.

use std::{sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::future::try_join_all;
use tokio::{
    sync::{OnceCell, mpsc},
    task::JoinSet,
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{Morsel, Output, Scan};
use crate::{
    error::Result,
    fan_out::{Done, HERE, Refusal, RuntimeFilter, Schedule, Task, TaskFailure, Yield},
};

/// Enough that a core has work while the other tasks wait for the bucket, and so few that nodes
/// finish together.
const TASKS_PER_CORE: usize = 8;
const TASKS_PER_NODE_MAX: usize = 48;
/// Pruning waits while this many morsels are queued.
const QUEUED_MORSELS_MAX: usize = 16_384;
const TICK: Duration = Duration::from_millis(50);
const REST_WHEN_BUSY: Duration = Duration::from_millis(250);
/// By then the catalog has struck a dead or paused node off its list.
const REST_WHEN_SILENT: Duration = Duration::from_secs(5);

/// Morsels, each with its weight.
type Morsels = Vec<(Morsel, usize)>;

pub(super) struct ScatterGather<O: Output> {
    scan: Scan,
    output: Arc<O>,
    results: mpsc::Sender<O::Item>,
    /// Of the morsels offered so far.
    weight: usize,
    /// `None` while the scan is small, or has nobody to help it.
    dispatch: Option<Dispatch>,
}

struct Dispatch {
    addresses: Arc<[Arc<str>]>,
    schedule: Schedule<Morsel>,
    /// By node: when it was last sent a task, and what its tasks share.
    peer_states: Vec<(Option<Instant>, Arc<PeerState>)>,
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

impl<O: Output> ScatterGather<O> {
    pub fn new(scan: Scan, output: Arc<O>, results: mpsc::Sender<O::Item>) -> Self {
        Self {
            scan,
            output,
            results,
            weight: 0,
            dispatch: None,
        }
    }

    /// Gives the morsel back if it is better read here and now.
    pub async fn offer(&mut self, morsel: Morsel) -> Result<Option<Morsel>> {
        // Finding an id is a matter of round trips, to which a peer would only add. A join may have
        // thousands.
        let is_look_up = self.scan.filter.names_ids() && self.scan.filter.trace_bloom.is_none();
        if self.scan.name.is_none() || is_look_up || !self.output.is_worth_sending(&morsel) {
            return Ok(Some(morsel));
        }
        let weight = morsel.weight();
        self.weight += weight;
        let resources = &self.scan.query.resources;
        if self.dispatch.is_none() && self.weight > resources.peers.above_bytes {
            self.dispatch = resources
                .peers
                .addresses()
                .map(|addresses| Dispatch::new(addresses, resources.cores));
        }
        let Some(dispatch) = &mut self.dispatch else {
            return Ok(Some(morsel));
        };
        self.scan.query.reads.expect(self.weight as u64);
        dispatch.schedule.push(morsel.block(), morsel, weight);
        while let Some(result) = dispatch.in_flight.try_join_next() {
            dispatch.land(&self.scan, result??);
        }
        self.dispatch(true);
        self.work_until(|dispatch| dispatch.schedule.queued() < QUEUED_MORSELS_MAX)
            .await?;
        Ok(None)
    }

    /// Ends when every morsel taken so far is delivered.
    pub async fn finish(&mut self) -> Result<()> {
        self.work_until(|dispatch| dispatch.schedule.queued() == 0 && dispatch.in_flight.is_empty())
            .await
    }

    async fn work_until(&mut self, is_enough: impl Fn(&Dispatch) -> bool) -> Result<()> {
        while self
            .dispatch
            .as_ref()
            .is_some_and(|dispatch| !is_enough(dispatch))
        {
            self.dispatch(false);
            let Some(dispatch) = &mut self.dispatch else {
                break;
            };
            match timeout(TICK, dispatch.in_flight.join_next()).await {
                Ok(Some(result)) => dispatch.land(&self.scan, result??),
                Ok(None) | Err(_) => {
                    dispatch.recall_overdue(self.scan.query.resources.peers.timeout)
                }
            }
        }
        Ok(())
    }

    fn dispatch(&mut self, may_grow: bool) {
        let (Some(dispatch), resources) = (&mut self.dispatch, &self.scan.query.resources) else {
            return;
        };
        let is_open =
            |node: usize| node == HERE || !resources.peers.is_resting(&dispatch.addresses[node]);
        while let Some((node, morsels)) = dispatch.schedule.next(may_grow, is_open) {
            let (scan, output, results) =
                (self.scan.clone(), self.output.clone(), self.results.clone());
            let (sent, (last_sent, peer_state)) = (Instant::now(), &mut dispatch.peer_states[node]);
            scan.steps
                .nodes_used
                .add(usize::from(last_sent.replace(sent).is_none()));
            if node != HERE {
                let (peer, peer_state, weight) = (
                    dispatch.addresses[node].clone(),
                    peer_state.clone(),
                    self.weight,
                );
                let flight = async move {
                    let undone = read_there(
                        &scan,
                        &peer,
                        &peer_state,
                        weight,
                        morsels,
                        &*output,
                        &results,
                    )
                    .await?;
                    Ok(TaskResult { node, sent, undone })
                };
                dispatch
                    .in_flight
                    .spawn_on(flight, &self.scan.query.account.runtime());
                continue;
            }
            // One task goes ahead regardless, so that scans cannot deadlock each other.
            let memory = MemoryConsumer::new("scan").register(&resources.read_ahead);
            if memory.try_grow(bytes_of(&morsels)).is_err() && dispatch.schedule.in_flight(HERE) > 1
            {
                dispatch.schedule.give_back(HERE, morsels);
                continue;
            }
            let flight = async move {
                try_join_all(
                    morsels
                        .into_iter()
                        .map(|(morsel, _)| morsel.deliver(&*output, &results)),
                )
                .await?;
                drop(memory);
                Ok(TaskResult {
                    node,
                    sent,
                    undone: None,
                })
            };
            dispatch
                .in_flight
                .spawn_on(flight, &self.scan.query.account.runtime());
        }
    }
}

impl Dispatch {
    fn new(addresses: Arc<[Arc<str>]>, cores: usize) -> Self {
        Self {
            schedule: Schedule::new(&addresses, (TASKS_PER_CORE * cores).min(TASKS_PER_NODE_MAX)),
            peer_states: addresses.iter().map(|_| Default::default()).collect(),
            in_flight: JoinSet::new(),
            done: Default::default(),
            addresses,
        }
    }

    fn land(&mut self, scan: &Scan, TaskResult { node, sent, undone }: TaskResult) {
        let outcome = undone
            .as_ref()
            .map_or("done", |(_, failure)| failure.name());
        metrics::counter!("stratum_query_tasks_total", "outcome" => outcome)
            .increment(u64::from(node != HERE));
        let Some((morsels, failure)) = undone else {
            self.done = (self.done.0 + 1, self.done.1 + sent.elapsed());
            return self.schedule.done(node);
        };
        let (peers, peer) = (&scan.query.resources.peers, &self.addresses[node]);
        if let TaskFailure::Lost(reason) | TaskFailure::Refused(Refusal::Failed(reason)) = &failure
        {
            tracing::debug!(%peer, reason, "a task came back undone");
        }
        scan.steps.tasks_taken_back.add(1);
        self.schedule.give_back(node, morsels);
        match failure {
            // If it has taken others, it only wants fewer at a time.
            TaskFailure::Refused(Refusal::Busy) if self.schedule.in_flight(node) > 0 => {}
            TaskFailure::Refused(Refusal::Busy) => peers.rest(peer, REST_WHEN_BUSY),
            TaskFailure::Refused(Refusal::Failed(_)) => self.schedule.dismiss(node),
            TaskFailure::Refused(Refusal::Bulky) | TaskFailure::NoRoom => {
                (HERE + 1..self.addresses.len()).for_each(|node| self.schedule.dismiss(node));
            }
            TaskFailure::Lost(_) | TaskFailure::Overdue => peers.rest(peer, REST_WHEN_SILENT),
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
    morsels.iter().map(|(morsel, _)| morsel.bytes).sum()
}

/// Returns the morsels if the peer did not read them.
async fn read_there<O: Output>(
    scan: &Scan,
    peer: &str,
    peer_state: &PeerState,
    scan_weight: usize,
    morsels: Morsels,
    output: &O,
    results: &mpsc::Sender<O::Item>,
) -> Result<Option<(Morsels, TaskFailure)>> {
    let memory = scan.query.reserve("reply");
    let asked = peer_state
        .recall
        .run_until_cancelled(ask(scan, peer, peer_state, scan_weight, &morsels, &memory))
        .await;
    let (done, yields) = match asked.unwrap_or(Err(TaskFailure::Overdue)) {
        Ok(answer) => answer,
        Err(failure) => return Ok(Some((morsels, failure))),
    };
    scan.steps.add(&done.steps);
    done.files_read
        .iter()
        .for_each(|file| scan.query.count_as_read(file));
    if let Some(top_k) = &morsels[0].0.top_k {
        top_k.offer(&done.top_k);
    }
    for ((morsel, _), batches) in morsels.into_iter().zip(yields) {
        scan.steps.row_groups_on_peers.add(morsel.group_count());
        for item in output.adopt(&morsel, batches)? {
            let _ = results.send(item).await;
        }
        scan.query.count_as_searched(morsel.row_count());
    }
    Ok(None)
}

async fn ask(
    scan: &Scan,
    peer: &str,
    peer_state: &PeerState,
    scan_weight: usize,
    morsels: &Morsels,
    memory: &MemoryReservation,
) -> Result<(Done, Vec<Vec<RecordBatch>>), TaskFailure> {
    let query = &scan.query;
    let (name, statement) = scan
        .name
        .zip(query.statement.get())
        .expect("only the scans of SQL have names");
    let task = |runtime_filter, splits| Task {
        tenant: query.tenant.clone(),
        statement: statement.clone(),
        scan: name,
        scan_weight,
        runtime_filter,
        time_left: query.deadline - Instant::now(),
        splits,
    };
    let (peers, traces) = (&query.resources.peers, scan.filter.trace_bloom.as_ref());
    if let Some(traces) = traces {
        let whole = || task(Some(RuntimeFilter::Whole(traces.bytes.clone())), Vec::new());
        peer_state
            .has_runtime_filter
            .get_or_try_init(async || peers.call(peer, &whole(), memory).await.map(drop))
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
                traces.map(|traces| RuntimeFilter::Named(traces.name)),
                splits,
            ),
            memory,
        )
        .await?;
    query.reads.add(reply.requests, reply.bytes_read);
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
