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

use futures::FutureExt;
use parking_lot::Mutex;
use stratum_scan::{
    Account, Class, CpuScheduler, FairPermit, FairPool, FairSemaphore, Holding, Owner, QueryError,
    Result, count_down,
};
use stratum_store::{Wait, Waits};
use tokio::time::{Instant, sleep, timeout_at};

/// Queries that run or wait. 200 dashboards of nine panels, opened together, must fit.
const QUERIES_MAX: usize = 4096;
/// Of one tenant, in all its lanes. It leaves the others half of the pool's last reserve.
const TENANT_QUERIES_MAX: usize = QUERIES_MAX + QUERIES_MAX / 4 + QUERIES_MAX / 8;
/// An idle door passes hundreds a second. There are several so that they can be shared fairly.
const DOORS: usize = 16;
/// Divided by the cores: how long a door stays shut after a query, if others wait. A first turn costs next to
/// nothing, so the whole line would otherwise pass while those who have started wait for one round trip.
const DOOR_PAUSE: Duration = Duration::from_millis(5);
/// Of a query's timeout. The rest is for its work.
const PATIENCE_SHARE: f64 = 0.75;
/// Of a query's patience. A line that has stood for less may only have met a burst or a pause.
const JUDGED_AFTER_SHARE: f64 = 0.25;

/// A tenant's queries of one lane do not keep out those of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Lane {
    Background,
    Sql,
    Search,
    Trace,
}

impl Lane {
    const COUNT: usize = Self::Trace as usize + 1;

    fn class(self) -> Class {
        match self {
            Self::Background => Class::Background,
            Self::Sql | Self::Search | Self::Trace => Class::Person,
        }
    }
}

/// Everything here is shared equally among tenants, then among a tenant's lanes, and then among its people.
pub(crate) struct Admission {
    scheduler: Arc<CpuScheduler>,
    /// Each lane of a tenant has a share of its own here, so the next bounds their sum.
    present: Arc<FairPool>,
    present_by_tenant: Mutex<HashMap<Arc<str>, usize>>,
    places: Arc<FairSemaphore>,
    /// For background queries, and for the others.
    doors: [Arc<FairSemaphore>; 2],
    /// By tenant and lane, while any of its queries wait.
    lines: Mutex<HashMap<(Arc<str>, Lane), Line>>,
}

#[derive(Default)]
struct Line {
    /// By arrival: whose each is, when it came, and how many had started by then.
    waiting: BTreeMap<u64, (Arc<str>, Instant, u64)>,
    by_person: HashMap<Arc<str>, usize>,
    arrivals: u64,
    started: u64,
}

/// A query that has not been refused at once.
pub(crate) struct Ticket<'a> {
    admission: &'a Admission,
    owner: Owner,
    lane: Lane,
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
            present_by_tenant: Mutex::default(),
            places: FairSemaphore::with_lanes(places, Lane::COUNT),
            doors: [DOORS; 2].map(FairSemaphore::new),
            lines: Mutex::default(),
        }
    }

    pub fn enter(&self, owner: Owner, lane: Lane, timeout: Duration) -> Result<Ticket<'_>> {
        let (patience, tenant) = (timeout.mul_f64(PATIENCE_SHARE), &owner.tenant);
        let is_slow = |line: &Line| {
            let mut passed = self.places.people_at_their_limit(tenant, lane as u8);
            passed.retain(|it| *it != owner.person);
            line.is_too_slow(&owner.person, &passed, patience)
        };
        if (self.lines.lock().get(&(tenant.clone(), lane))).is_some_and(is_slow) {
            return Err(refuse(lane.class(), "slow_line"));
        }
        let share = Owner {
            tenant: format!("{tenant} {lane:?}").into(),
            person: owner.person.clone(),
        };
        let mut by_tenant = self.present_by_tenant.lock();
        let present = (self.present.try_take(share, 1))
            .filter(|_| {
                by_tenant
                    .get(tenant)
                    .is_none_or(|&it| it < TENANT_QUERIES_MAX)
            })
            .ok_or_else(|| refuse(lane.class(), "full"))?;
        *by_tenant.entry(tenant.clone()).or_default() += 1;
        Ok(Ticket {
            _present: present,
            admission: self,
            owner,
            lane,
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
    /// Judged by how many have started while the first in line has waited. The people who are `passed`
    /// wait only for their own queries to end, which says nothing of this person's wait.
    fn is_too_slow(&self, person: &str, passed: &[Arc<str>], patience: Duration) -> bool {
        let first = self.waiting.values().find(|it| !passed.contains(&it.0));
        let Some((_, since, started_by_then)) = first else {
            return false;
        };
        // People take turns, so one who floods the line is not ahead of the others.
        let own = self.by_person.get(person).unwrap_or(&0);
        let of_passed = passed.iter().filter_map(|it| self.by_person.get(it));
        let people = self.by_person.len() - of_passed.clone().count();
        let ahead = (self.waiting.len() - of_passed.sum::<usize>()).min((own + 1) * people);
        let (stood, started) = (since.elapsed(), self.started - started_by_then);
        stood >= patience.mul_f64(JUDGED_AFTER_SHARE)
            && stood.mul_f64(ahead as f64 / (started + 1) as f64) > patience
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        count_down(
            &mut self.admission.present_by_tenant.lock(),
            &self.owner.tenant,
            1,
        );
    }
}

impl Ticket<'_> {
    fn line(&self) -> (Arc<str>, Lane) {
        (self.owner.tenant.clone(), self.lane)
    }

    /// Gives its place, and an account that has had its first turn.
    pub async fn start(&self, waits: &Arc<Waits>) -> Result<(FairPermit, Arc<Account>)> {
        let (admission, Owner { tenant, person }) = (self.admission, &self.owner);
        let (lane, class) = (self.lane as u8, self.lane.class());
        let mut in_line = InLine::join(self);
        let start = async {
            let waiting = waits.begin(Wait::Admission);
            let place = admission.places.acquire_in(tenant, lane, person).await;
            let doors = &admission.doors[usize::from(class != Class::Background)];
            let door = doors.acquire_in(tenant, lane, person).await;
            drop(waiting);
            let account = (admission.scheduler).open_account_with(class, waits.clone());
            account.run(async { Ok(()) }).await?;
            in_line.has_started = true;
            if admission.lines.lock()[&self.line()].waiting.len() > 1 {
                let pause = sleep(DOOR_PAUSE / admission.scheduler.cores as u32);
                tokio::spawn(pause.map(|()| drop(door)));
            }
            Ok((place, account))
        };
        let outcome = timeout_at(self.start_by, start).await;
        outcome.map_err(|_| refuse(class, "waited"))?
    }
}

impl<'a> InLine<'a> {
    fn join(ticket: &'a Ticket<'a>) -> Self {
        let mut lines = ticket.admission.lines.lock();
        let line = lines.entry(ticket.line()).or_default();
        line.arrivals += 1;
        (line.waiting).insert(
            line.arrivals,
            (ticket.owner.person.clone(), Instant::now(), line.started),
        );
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
        let (key, person) = (self.ticket.line(), &self.ticket.owner.person);
        let mut lines = self.ticket.admission.lines.lock();
        let line = lines.get_mut(&key).expect("it has joined it");
        line.waiting.remove(&self.arrival);
        count_down(&mut line.by_person, person, 1);
        line.started += u64::from(self.has_started);
        if line.waiting.is_empty() {
            lines.remove(&key);
        }
    }
}
