//! When a query starts, or that it does not.
//!
//! Work that has begun is finished before more is begun. So an overload makes queries wait while that costs
//! nothing, and no CPU time goes to answers that will be too late.
//!
//! 1. It is refused at once if its line moves too slowly for it to start in time.
//! 2. It waits for a *place*. Places bound memory, and say nothing of the processor.
//! 3. It waits for a *door* of its class, and holds that until it has had its first turn on a core. Its age
//!    counts from the door, so that turn comes after the ready work of all who have started, here or on peers.
//! 4. It is refused if it is still waiting when its *patience* ends.
//!
//! Nothing is estimated, and no number of queries is fixed: doors open as fast as the cores get through
//! whatever the queries cost. People's open first, because their turns come first. Peers' tasks belong to
//! queries that have started, and never wait here.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use stratum_scan::{
    Account, Class, CpuScheduler, FairPermit, FairPool, FairSemaphore, Holding, Owner, QueryError,
    Result, count_down,
};
use stratum_store::{Wait, Waits};
use tokio::time::{Instant, timeout_at};

/// Queries that run or wait. 200 dashboards of nine panels, opened together, must fit.
const QUERIES_MAX: usize = 4096;
/// An idle door passes hundreds a second. There are several so that they can be shared fairly.
const DOORS: usize = 16;
/// Of a query's timeout. The rest is for its work.
const PATIENCE_SHARE: f64 = 0.75;
/// Of a query's patience. A line that has stood for less may only have met a burst or a pause.
const JUDGED_AFTER_SHARE: f64 = 0.25;

/// Everything here is shared equally among tenants, and among the people of each.
pub(crate) struct Admission {
    scheduler: Arc<CpuScheduler>,
    present: Arc<FairPool>,
    places: Arc<FairSemaphore>,
    /// For background queries, and for the others.
    doors: [Arc<FairSemaphore>; 2],
    /// By tenant, while any of its queries wait.
    lines: Mutex<HashMap<Arc<str>, Line>>,
}

#[derive(Default)]
struct Line {
    /// By arrival: when each came, and how many had started by then.
    waiting: BTreeMap<u64, (Instant, u64)>,
    by_person: HashMap<Arc<str>, usize>,
    arrivals: u64,
    started: u64,
}

/// A query that has not been refused at once.
pub(crate) struct Ticket<'a> {
    admission: &'a Admission,
    owner: Owner,
    class: Class,
    start_by: Instant,
    _present: Holding,
}

/// Leaves its line when it is dropped.
struct InLine<'a> {
    ticket: &'a Ticket<'a>,
    arrival: u64,
    has_started: bool,
}

impl Admission {
    pub fn new(scheduler: Arc<CpuScheduler>, places: usize) -> Self {
        Self {
            scheduler,
            present: FairPool::new(QUERIES_MAX),
            places: FairSemaphore::new(places),
            doors: [DOORS; 2].map(FairSemaphore::new),
            lines: Mutex::default(),
        }
    }

    /// Each class of a tenant's queries must count as a tenant of its own.
    pub fn enter(&self, owner: Owner, class: Class, timeout: Duration) -> Result<Ticket<'_>> {
        let patience = timeout.mul_f64(PATIENCE_SHARE);
        let is_slow = |line: &Line| line.is_too_slow(&owner.person, patience);
        if self.lines.lock().get(&owner.tenant).is_some_and(is_slow) {
            return Err(refuse(class, "slow_line"));
        }
        let present = self.present.try_take(owner.clone(), 1);
        Ok(Ticket {
            _present: present.ok_or_else(|| refuse(class, "full"))?,
            admission: self,
            owner,
            class,
            start_by: Instant::now() + patience,
        })
    }
}

fn refuse(class: Class, reason: &'static str) -> QueryError {
    let priority = match class {
        Class::Background => "background",
        _ => "person",
    };
    metrics::counter!("stratum_queries_refused_total", "priority" => priority, "reason" => reason)
        .increment(1);
    QueryError::Overloaded("too many queries are waiting on this node: try again".to_owned())
}

impl Line {
    /// Judged by how many have started while the first in line has waited.
    fn is_too_slow(&self, person: &str, patience: Duration) -> bool {
        let Some((since, started_by_then)) = self.waiting.values().next() else {
            return false;
        };
        // People take turns, so one who floods the line is not ahead of the others.
        let own = self.by_person.get(person).unwrap_or(&0);
        let ahead = (self.waiting.len()).min((own + 1) * self.by_person.len());
        let (stood, started) = (since.elapsed(), self.started - started_by_then);
        stood >= patience.mul_f64(JUDGED_AFTER_SHARE)
            && stood.mul_f64(ahead as f64 / (started + 1) as f64) > patience
    }
}

impl Ticket<'_> {
    /// Gives its place, and an account that has had its first turn.
    pub async fn start(&self, waits: &Arc<Waits>) -> Result<(FairPermit, Arc<Account>)> {
        let (admission, Owner { tenant, person }) = (self.admission, &self.owner);
        let mut in_line = InLine::join(self);
        let start = async {
            let waiting = waits.begin(Wait::Admission);
            let place = admission.places.acquire(tenant, person).await;
            let doors = &admission.doors[usize::from(self.class != Class::Background)];
            let _door = doors.acquire(tenant, person).await;
            drop(waiting);
            let account = (admission.scheduler).open_account_with(self.class, waits.clone());
            account.run(async { Ok(()) }).await?;
            in_line.has_started = true;
            Ok((place, account))
        };
        let outcome = timeout_at(self.start_by, start).await;
        outcome.map_err(|_| refuse(self.class, "waited"))?
    }
}

impl<'a> InLine<'a> {
    fn join(ticket: &'a Ticket<'a>) -> Self {
        let mut lines = ticket.admission.lines.lock();
        let line = lines.entry(ticket.owner.tenant.clone()).or_default();
        line.arrivals += 1;
        (line.waiting).insert(line.arrivals, (Instant::now(), line.started));
        *(line.by_person.entry(ticket.owner.person.clone())).or_default() += 1;
        Self {
            ticket,
            arrival: line.arrivals,
            has_started: false,
        }
    }
}

impl Drop for InLine<'_> {
    fn drop(&mut self) {
        let (Owner { tenant, person }, admission) = (&self.ticket.owner, self.ticket.admission);
        let mut lines = admission.lines.lock();
        let line = lines.get_mut(tenant).expect("it has joined it");
        line.waiting.remove(&self.arrival);
        count_down(&mut line.by_person, person, 1);
        line.started += u64::from(self.has_started);
        if line.waiting.is_empty() {
            lines.remove(tenant);
        }
    }
}
