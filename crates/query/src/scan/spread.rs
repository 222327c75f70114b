//! The runs of a large scan, on their way to every query node and back. `fan_out` tells the whole story.
//!
//! The task that carries a parcel owns its runs, and either delivers all that they yield or returns them untouched.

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

use super::{Output, Run, Scan};
use crate::{
    error::Result,
    fan_out::{Done, HERE, Parcel, Refusal, Schedule, Setback, Sieve, Yield},
};

/// Enough that a core has work while the other parcels wait for the bucket, and so few that nodes finish together.
const PARCELS_PER_CORE: usize = 8;
const PARCELS_PER_NODE_MAX: usize = 48;
/// Pruning waits while this many runs are queued.
const QUEUED_RUNS_MAX: usize = 16_384;
const TICK: Duration = Duration::from_millis(50);
const REST_WHEN_BUSY: Duration = Duration::from_millis(250);
/// By then the catalog has struck a dead or paused node off its list.
const REST_WHEN_SILENT: Duration = Duration::from_secs(5);

/// Runs, each with its weight.
type Runs = Vec<(Run, usize)>;

pub(super) struct Spread<O: Output> {
    scan: Scan,
    output: Arc<O>,
    results: mpsc::Sender<O::Item>,
    /// Of the runs offered so far.
    weight: usize,
    /// `None` while the scan is small, or has nobody to help it.
    away: Option<Away>,
}

struct Away {
    addresses: Arc<[Arc<str>]>,
    schedule: Schedule<Run>,
    /// By node: when it was last sent a parcel, and what its parcels share.
    lanes: Vec<(Option<Instant>, Arc<Lane>)>,
    flights: JoinSet<Result<Landing>>,
    /// How many parcels are done, and how long they took together.
    done: (u32, Duration),
}

#[derive(Default)]
struct Lane {
    /// Calls back the parcels that the node has.
    recall: CancellationToken,
    has_sieve: OnceCell<()>,
}

struct Landing {
    node: usize,
    sent: Instant,
    undone: Option<(Runs, Setback)>,
}

impl<O: Output> Spread<O> {
    pub fn new(scan: Scan, output: Arc<O>, results: mpsc::Sender<O::Item>) -> Self {
        Self { scan, output, results, weight: 0, away: None }
    }

    /// Gives the run back if it is better read here and now.
    pub async fn offer(&mut self, run: Run) -> Result<Option<Run>> {
        // Finding an id is a matter of round trips, to which a peer would only add. A join may have thousands.
        let is_look_up = self.scan.filter.names_ids() && self.scan.filter.rough_traces.is_none();
        if self.scan.name.is_none() || is_look_up || !self.output.is_worth_sending(&run) {
            return Ok(Some(run));
        }
        let weight = run.weight();
        self.weight += weight;
        let resources = &self.scan.query.resources;
        if self.away.is_none() && self.weight > resources.team.above_bytes {
            self.away = resources.team.addresses().map(|addresses| Away::new(addresses, resources.cores));
        }
        let Some(away) = &mut self.away else { return Ok(Some(run)) };
        self.scan.query.reads.expect(self.weight as u64);
        away.schedule.push(run.block(), run, weight);
        while let Some(landing) = away.flights.try_join_next() {
            away.land(&self.scan, landing??);
        }
        self.dispatch(true);
        self.work_until(|away| away.schedule.queued() < QUEUED_RUNS_MAX).await?;
        Ok(None)
    }

    /// Ends when every run taken so far is delivered.
    pub async fn finish(&mut self) -> Result<()> {
        self.work_until(|away| away.schedule.queued() == 0 && away.flights.is_empty()).await
    }

    async fn work_until(&mut self, is_enough: impl Fn(&Away) -> bool) -> Result<()> {
        while self.away.as_ref().is_some_and(|away| !is_enough(away)) {
            self.dispatch(false);
            let Some(away) = &mut self.away else { break };
            match timeout(TICK, away.flights.join_next()).await {
                Ok(Some(landing)) => away.land(&self.scan, landing??),
                Ok(None) | Err(_) => away.recall_overdue(self.scan.query.resources.team.patience),
            }
        }
        Ok(())
    }

    fn dispatch(&mut self, may_grow: bool) {
        let (Some(away), resources) = (&mut self.away, &self.scan.query.resources) else { return };
        let is_open = |node: usize| node == HERE || !resources.team.is_resting(&away.addresses[node]);
        while let Some((node, runs)) = away.schedule.next(may_grow, is_open) {
            let (scan, output, results) = (self.scan.clone(), self.output.clone(), self.results.clone());
            let (sent, (last_sent, lane)) = (Instant::now(), &mut away.lanes[node]);
            scan.steps.nodes_used.add(usize::from(last_sent.replace(sent).is_none()));
            if node != HERE {
                let (peer, lane, weight) = (away.addresses[node].clone(), lane.clone(), self.weight);
                let flight = async move {
                    let undone = read_there(&scan, &peer, &lane, weight, runs, &*output, &results).await?;
                    Ok(Landing { node, sent, undone })
                };
                away.flights.spawn_on(flight, &self.scan.query.account.runtime());
                continue;
            }
            // One parcel goes ahead regardless, so that scans cannot deadlock each other.
            let memory = MemoryConsumer::new("scan").register(&resources.read_ahead);
            if memory.try_grow(bytes_of(&runs)).is_err() && away.schedule.in_flight(HERE) > 1 {
                away.schedule.give_back(HERE, runs);
                continue;
            }
            let flight = async move {
                try_join_all(runs.into_iter().map(|(run, _)| run.deliver(&*output, &results))).await?;
                drop(memory);
                Ok(Landing { node, sent, undone: None })
            };
            away.flights.spawn_on(flight, &self.scan.query.account.runtime());
        }
    }
}

impl Away {
    fn new(addresses: Arc<[Arc<str>]>, cores: usize) -> Self {
        Self {
            schedule: Schedule::new(&addresses, (PARCELS_PER_CORE * cores).min(PARCELS_PER_NODE_MAX)),
            lanes: addresses.iter().map(|_| Default::default()).collect(),
            flights: JoinSet::new(),
            done: Default::default(),
            addresses,
        }
    }

    fn land(&mut self, scan: &Scan, Landing { node, sent, undone }: Landing) {
        let outcome = undone.as_ref().map_or("done", |(_, setback)| setback.name());
        metrics::counter!("stratum_query_parcels_total", "outcome" => outcome).increment(u64::from(node != HERE));
        let Some((runs, setback)) = undone else {
            self.done = (self.done.0 + 1, self.done.1 + sent.elapsed());
            return self.schedule.done(node);
        };
        let (team, peer) = (&scan.query.resources.team, &self.addresses[node]);
        if let Setback::Lost(reason) | Setback::Refused(Refusal::Failed(reason)) = &setback {
            tracing::debug!(%peer, reason, "a parcel came back undone");
        }
        scan.steps.parcels_taken_back.add(1);
        self.schedule.give_back(node, runs);
        match setback {
            // If it has taken others, it only wants fewer at a time.
            Setback::Refused(Refusal::Busy) if self.schedule.in_flight(node) > 0 => {}
            Setback::Refused(Refusal::Busy) => team.rest(peer, REST_WHEN_BUSY),
            Setback::Refused(Refusal::Failed(_)) => self.schedule.dismiss(node),
            Setback::Refused(Refusal::Bulky) | Setback::NoRoom => {
                (HERE + 1..self.addresses.len()).for_each(|node| self.schedule.dismiss(node));
            }
            Setback::Lost(_) | Setback::Overdue => team.rest(peer, REST_WHEN_SILENT),
        }
    }

    /// Overdue is three times what a parcel usually takes. But while this node has work, waiting costs nothing.
    fn recall_overdue(&mut self, patience_min: Duration) {
        let patience = patience_min.max(3 * self.done.1 / self.done.0.max(1));
        for (node, (last_sent, lane)) in self.lanes.iter().enumerate().skip(HERE + 1) {
            let is_overdue = self.schedule.in_flight(node) > 0 && last_sent.is_some_and(|at| at.elapsed() > patience);
            if is_overdue && self.schedule.in_flight(HERE) == 0 {
                lane.recall.cancel();
                self.schedule.dismiss(node);
            }
        }
    }
}

fn bytes_of(runs: &Runs) -> usize {
    runs.iter().map(|(run, _)| run.bytes).sum()
}

/// Returns the runs if the peer did not read them.
async fn read_there<O: Output>(
    scan: &Scan,
    peer: &str,
    lane: &Lane,
    scan_weight: usize,
    runs: Runs,
    output: &O,
    results: &mpsc::Sender<O::Item>,
) -> Result<Option<(Runs, Setback)>> {
    let memory = scan.query.reserve("reply");
    let asked = lane.recall.run_until_cancelled(ask(scan, peer, lane, scan_weight, &runs, &memory)).await;
    let (done, yields) = match asked.unwrap_or(Err(Setback::Overdue)) {
        Ok(answer) => answer,
        Err(setback) => return Ok(Some((runs, setback))),
    };
    scan.steps.add(&done.steps);
    done.files_read.iter().for_each(|file| scan.query.count_as_read(file));
    if let Some(leaders) = &runs[0].0.leaders {
        leaders.offer(&done.leaders);
    }
    for ((run, _), batches) in runs.into_iter().zip(yields) {
        scan.steps.row_groups_on_peers.add(run.group_count());
        for item in output.adopt(&run, batches)? {
            let _ = results.send(item).await;
        }
        scan.query.count_as_searched(run.row_count());
    }
    Ok(None)
}

async fn ask(
    scan: &Scan,
    peer: &str,
    lane: &Lane,
    scan_weight: usize,
    runs: &Runs,
    memory: &MemoryReservation,
) -> Result<(Done, Vec<Vec<RecordBatch>>), Setback> {
    let query = &scan.query;
    let (name, statement) = scan.name.zip(query.statement.get()).expect("only the scans of SQL have names");
    let parcel = |sieve, pieces| Parcel {
        tenant: query.tenant.clone(),
        statement: statement.clone(),
        scan: name,
        scan_weight,
        sieve,
        time_left: query.deadline - Instant::now(),
        pieces,
    };
    let (team, traces) = (&query.resources.team, scan.filter.rough_traces.as_ref());
    if let Some(traces) = traces {
        let whole = || parcel(Some(Sieve::Whole(traces.bytes.clone())), Vec::new());
        lane.has_sieve.get_or_try_init(async || team.call(peer, &whole(), memory).await.map(drop)).await?;
    }
    let pieces = runs.iter().map(|(run, _)| run.to_piece()).collect();
    let reply = team.call(peer, &parcel(traces.map(|traces| Sieve::Named(traces.name)), pieces), memory).await?;
    query.reads.add(reply.requests, reply.bytes_read);
    let done = reply.outcome.map_err(Setback::Refused)?;
    match done.yields.iter().map(Yield::batches).collect::<Result<Vec<_>>>() {
        Ok(yields) if yields.len() == runs.len() => Ok((done, yields)),
        _ => Err(Setback::Lost("the reply does not answer the parcel".to_owned())),
    }
}
