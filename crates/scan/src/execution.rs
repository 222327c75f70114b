//! One running query: the snapshot that it reads, its deadline, and what it has cost.

use std::{
    collections::{HashMap, HashSet},
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use datafusion::execution::{
    TaskContext,
    memory_pool::{MemoryConsumer, MemoryReservation},
};
use parking_lot::Mutex;
use stratum_catalog::Snapshot;
use stratum_model::{Kind, ObjectName, Signal, Tenant, TimeRange};
use stratum_plan::RegexBudget;
use stratum_store::{Reads, Spent, Store};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::{
    AggregateCache, Cluster, Counters, Interrupt, QueryMemory, ReadAhead, Window,
    cpu_scheduler::{Account, CpuPermit, CpuScheduler},
    error::{QueryError, Result},
    footer_cache::FooterCache,
    repairs::Repairs,
};

/// A recursive query may have any number of scans.
const COUNTED_SCANS_MAX: usize = 64;

/// What all of a node's queries share.
pub struct Resources {
    pub store: Store,
    pub footers: FooterCache,
    pub memory: QueryMemory,
    pub read_ahead: ReadAhead,
    /// For what is decoded from summaries, and held while their cells are fetched. It is kept apart
    /// because a small node answers only as fast as its `read_ahead` comes free.
    pub decoded_ahead: ReadAhead,
    /// `None` if caching is off.
    pub aggregate_cache: Option<AggregateCache>,
    pub window: Window,

    pub repairs: Repairs,
    pub cluster: Arc<dyn Cluster>,
    pub scheduler: Arc<CpuScheduler>,
    /// The CPU time that a query may still spend among everyday ones once it has begun to scan.
    pub scan_allowance: Duration,
    pub cores: usize,
}

impl Resources {
    /// Makes room for a query, at the price of reading again what the node had kept.
    pub fn empty_caches(&self) {
        self.store.empty_memory();
        self.footers.empty();
        self.window.empty();
        self.aggregate_cache.iter().for_each(AggregateCache::empty);
        self.scheduler.governor.ask_for_sweep();
    }
}

/// What a query has cost.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    pub elapsed: Duration,
    pub files_total: u64,
    pub files_read: u64,
    pub bytes_total: u64,
    pub bytes_read: u64,
    pub requests: u64,
    /// Only of a partial answer.
    pub coverage: Option<Coverage>,
}

/// How far the scans got, among the rows that nothing cheaper could rule out or answer for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coverage {
    pub rows_searched: u64,
    /// At most: a file that was never opened counts whole.
    pub rows_left: u64,
}

/// One query, of any number of scans. Clones are the same query, and share what it has cost.
#[derive(Clone)]
pub struct Execution {
    pub resources: Arc<Resources>,
    pub tenant: Tenant,
    pub snapshot: Snapshot,
    pub reads: Reads,
    pub deadline: Instant,
    /// When the scans of a partial answer stop, to leave time for the rest. `None` unless one is
    /// allowed.
    pub partial_at: Option<Instant>,
    pub interrupt: Interrupt,
    pub account: Arc<Account>,
    /// What its tasks have taken on other nodes, added up.
    pub on_peers: Arc<Mutex<Spent>>,
    /// To be replaced by that of its request, if that has several queries.
    pub regexes: Arc<RegexBudget>,
    /// For DataFusion's operators. They charge the query's memory pool, and spill to the node's disk.
    pub(crate) operators: Arc<TaskContext>,
    has_head_start: Arc<AtomicBool>,
    needs_every_row: Arc<AtomicBool>,
    rows_searched: Arc<AtomicU64>,
    rows_left: Arc<AtomicU64>,
    /// For each signal, the hull of the ranges of those of its scans that reach back to expired times.
    hidden: Arc<Mutex<HashMap<Signal, TimeRange>>>,
    /// Cancelled when the bucket first fails to deliver some rows.
    whole: CancellationToken,
    files_read: Arc<Mutex<HashSet<ObjectName>>>,
    /// Of its first scans.
    counters: Arc<Mutex<Vec<Arc<Counters>>>>,
}

impl Execution {
    pub fn new(
        resources: Arc<Resources>,
        tenant: Tenant,
        snapshot: Snapshot,
        deadline: Instant,
        partial_at: Option<Instant>,
    ) -> Self {
        let (rows_searched, rows_left, whole, files_read, counters) = Default::default();
        let account = resources.scheduler.open_account();
        account.tenant.get_or_init(|| tenant.clone());
        Self {
            regexes: Arc::default(),
            hidden: Arc::default(),
            operators: resources.memory.context(),
            resources,
            tenant,
            snapshot,
            reads: account.reads(),
            on_peers: Arc::default(),
            deadline,
            partial_at,
            interrupt: Interrupt::at(deadline),
            account,
            has_head_start: Arc::new(true.into()),
            needs_every_row: Arc::default(),
            rows_searched,
            rows_left,
            whole,
            files_read,
            counters,
        }
    }

    /// The same query, for scans of other files.
    pub fn on(&self, snapshot: Snapshot) -> Self {
        Self {
            snapshot,
            ..self.clone()
        }
    }

    /// Before it has begun.
    pub fn charge_to(&mut self, account: Arc<Account>) {
        account.tenant.get_or_init(|| self.tenant.clone());
        self.reads = account.reads();
        self.account = account;
    }

    /// The part of `times` that the snapshot shows. The rest is noted.
    pub(crate) fn unexpired(&self, signal: Signal, times: TimeRange) -> TimeRange {
        let first = self.snapshot.expired_before();
        if times.min < first && !times.is_empty() {
            self.note_hidden(signal, times);
        }
        times.intersection(TimeRange::since(first))
    }

    /// Notes that some rows of these `times` were asked for, and are hidden.
    pub fn note_hidden(&self, signal: Signal, times: TimeRange) {
        let mut hidden = self.hidden.lock();
        let hull = hidden.entry(signal).or_insert(times);
        *hull = hull.hull(times);
    }

    /// Whether a scan has asked for any of these hidden `times` at which a file has rows.
    pub fn has_passed_over(&self, times: TimeRange) -> bool {
        self.hidden.lock().iter().any(|(&signal, asked)| {
            let times = times.intersection(*asked);
            let mut files = (self.snapshot).entries(&self.tenant, signal, Kind::Data, times);
            !times.is_empty() && files.next().is_some()
        })
    }

    /// The only way to go on without some rows: it marks the answer, or gives the error back.
    pub fn tolerate(&self, error: QueryError) -> Result<()> {
        let is_of_storage = matches!(error, QueryError::Damaged(_) | QueryError::Unavailable(_));
        if self.partial_at.is_none() || !is_of_storage || self.needs_every_row.load(Relaxed) {
            return Err(error);
        }
        self.whole.cancel();
        Ok(())
    }

    /// Takes back the leave to be partial. It is for a query that has not begun to read.
    pub fn forbid_partial(&self) {
        self.needs_every_row.store(true, Relaxed);
    }

    pub fn is_partial(&self) -> bool {
        self.whole.is_cancelled()
    }

    /// Returns once the answer is partial already and time is short: a silent bucket takes long to
    /// give up on, file after file. Lateness alone makes no answer partial, since a busy node is
    /// late too.
    pub async fn time_to_cut_losses(&self) {
        self.whole.cancelled().await;
        sleep_until(self.partial_at.unwrap_or(self.deadline)).await;
    }

    /// Waits for a core.
    pub async fn cpu_permit(&self) -> CpuPermit {
        self.account.cpu_permit().await
    }

    /// It is going to read what neither counts nor the index have led to, and is soon large if that is much.
    pub fn note_scan(&self) {
        self.account.allow_only(self.resources.scan_allowance);
    }

    /// True once, for its first morsel.
    pub(crate) fn take_head_start(&self) -> bool {
        self.has_head_start.swap(false, Relaxed)
    }

    /// An empty share of the node's memory for queries.
    pub fn reserve(&self, purpose: &str) -> MemoryReservation {
        MemoryConsumer::new(purpose).register(self.operators.memory_pool())
    }

    pub fn count_as_read(&self, object: &ObjectName) {
        self.files_read.lock().insert(object.clone());
    }

    pub fn files_read(&self) -> Vec<ObjectName> {
        self.files_read.lock().iter().cloned().collect()
    }

    /// From now on the scan's counters are among its [steps](Self::steps).
    pub fn count_steps_of(&self, scan: &Arc<Counters>) {
        let mut known = self.counters.lock();
        if known.len() < COUNTED_SCANS_MAX && !known.iter().any(|it| Arc::ptr_eq(it, scan)) {
            known.push(scan.clone());
        }
    }

    /// What its scans have skipped and read so far, added up.
    pub fn steps(&self) -> Counters {
        let all = Counters::default();
        for scan in self.counters.lock().iter() {
            all.add(&scan.counts());
        }
        all
    }

    /// Each of these rows is left until it is counted as ruled out or as searched.
    pub fn count_as_left(&self, rows: u64) {
        self.rows_left.fetch_add(rows, Relaxed);
    }

    pub fn count_as_ruled_out(&self, rows: u64) {
        self.rows_left.fetch_sub(rows, Relaxed);
    }

    pub fn count_as_searched(&self, rows: u64) {
        self.count_as_ruled_out(rows);
        self.rows_searched.fetch_add(rows, Relaxed);
    }

    /// How far its scans have got.
    pub fn coverage(&self) -> Coverage {
        Coverage {
            rows_searched: self.rows_searched.load(Relaxed),
            rows_left: self.rows_left.load(Relaxed),
        }
    }

    pub fn stats(&self, elapsed: Duration) -> Stats {
        let totals = self.snapshot.totals(&self.tenant);
        Stats {
            elapsed,
            files_total: totals.files,
            files_read: self.files_read.lock().len() as u64,
            bytes_total: totals.bytes,
            bytes_read: self.reads.bytes(),
            requests: self.reads.requests(),
            coverage: self.is_partial().then(|| self.coverage()),
        }
    }
}

impl fmt::Debug for Execution {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "Execution({} at {})",
            self.tenant,
            self.snapshot.version()
        )
    }
}
