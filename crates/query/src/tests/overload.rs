//! A crowd on one simulated core, behind the real admission and the real scheduler.
//!
//! The clock is paused, and a query's steps move it on by their cost. So each run follows from its seed.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_memory::Governor;
use stratum_scan::{CpuScheduler, Owner, QueryError, Result};
use tokio::{
    task::JoinSet,
    time::{Instant, advance, sleep, sleep_until, timeout},
};

use crate::admission::{Admission, Lane};

const RUN: Duration = Duration::from_mins(4);
const TIMEOUT: Duration = Duration::from_secs(20);
const REFRESH: Duration = Duration::from_secs(30);
const ROUND_TRIP: Duration = Duration::from_millis(30);
const ROUNDS: u32 = 3;
const STEP: Duration = Duration::from_millis(2);
/// Those of a pool of 512 MiB, and of one of 2 GiB.
const PLACES: [usize; 2] = [146, 585];

struct Node {
    admission: Admission,
    end: Instant,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    peoples_waits: Vec<Duration>,
    peoples_failures: usize,
    /// This and the next are of those that were answered before the end.
    answers: usize,
    useful_cpu: Duration,
    /// With that of queries that failed.
    all_cpu: Duration,
    answered_cpu: Duration,
    /// The longest that a panel went without an answer.
    oldest_panel: Duration,
    refused_at_once: usize,
    refused_later: usize,
}

impl Node {
    async fn ask(self: &Arc<Self>, person: usize, lane: Lane, cost: Duration) -> Result<()> {
        let owner = Owner {
            tenant: "shop".into(),
            person: person.to_string().into(),
        };
        let ticket = self.admission.enter(owner, lane, TIMEOUT);
        let ticket = ticket.inspect_err(|_| self.record.lock().refused_at_once += 1)?;
        let run = async {
            let started = ticket.start(&Arc::default()).await;
            let (_place, account) =
                started.inspect_err(|_| self.record.lock().refused_later += 1)?;
            let (node, own) = (self.clone(), account.clone());
            let work = async move {
                let mut used = Duration::ZERO;
                for round in 1..=ROUNDS {
                    sleep(ROUND_TRIP).await;
                    while used < cost * round / ROUNDS {
                        drop(own.cpu_permit().await);
                        let step = STEP.min(cost * round / ROUNDS - used);
                        advance(step).now_or_never();
                        used += step;
                        own.rank_as(used);
                        node.record.lock().all_cpu += step;
                    }
                }
                Ok(())
            };
            account.run(work).await
        };
        (timeout(TIMEOUT, run).await).unwrap_or(Err(QueryError::Deadline))?;
        let mut record = self.record.lock();
        record.answered_cpu += cost;
        if Instant::now() < self.end {
            record.answers += 1;
            record.useful_cpu += cost;
        }
        Ok(())
    }

    /// Most of their queries take 10 to 60 ms of CPU time, and one in thirty takes up to 0.8 s.
    async fn person(self: Arc<Self>, person: usize, mut random: SmallRng) {
        while Instant::now() < self.end {
            sleep(Duration::from_millis(random.random_range(0..12_000))).await;
            let millis = match random.random_ratio(1, 30) {
                true => random.random_range(200..800),
                false => random.random_range(10..60),
            };
            let (asked, cost) = (Instant::now(), Duration::from_millis(millis));
            let outcome = self.ask(person, Lane::Search, cost).await;
            let mut record = self.record.lock();
            record.peoples_waits.push(asked.elapsed());
            record.peoples_failures += usize::from(outcome.is_err());
        }
    }

    /// All refresh within 5 s of each other. A panel that fails is asked again until its next refresh.
    async fn dashboard(self: Arc<Self>, person: usize, mut random: SmallRng) {
        let opened = Instant::now() + Duration::from_millis(random.random_range(0..5000));
        let panel = async |mut random: SmallRng| {
            let cost = Duration::from_millis(random.random_range(3..20));
            let (mut due, mut answered) = (opened, opened);
            while due < self.end {
                sleep_until(due).await;
                due += REFRESH;
                while Instant::now() < due {
                    let is_answered = self.ask(person, Lane::Background, cost).await.is_ok();
                    {
                        let mut record = self.record.lock();
                        record.oldest_panel = record.oldest_panel.max(answered.elapsed());
                    }
                    if is_answered {
                        answered = Instant::now();
                        break;
                    }
                    sleep(Duration::from_millis(random.random_range(2000..4000))).await;
                }
            }
        };
        join_all([(); 9].map(|()| panel(SmallRng::seed_from_u64(random.random())))).await;
    }
}

/// Odd seeds have more places. Each ten people take 0.08 of the core, and each ten dashboards 0.03.
async fn run(seed: u64, people: usize, dashboards: usize) -> Record {
    let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
    let node = Arc::new(Node {
        admission: Admission::new(scheduler, PLACES[seed as usize % 2]),
        end: Instant::now() + RUN,
        record: Mutex::default(),
    });
    let (mut seeds, mut askers) = (SmallRng::seed_from_u64(seed), JoinSet::new());
    for number in 0..people + dashboards {
        let random = SmallRng::seed_from_u64(seeds.random());
        match number < people {
            true => askers.spawn(node.clone().person(number, random)),
            false => askers.spawn(node.clone().dashboard(number, random)),
        };
    }
    askers.join_all().await;
    let mut record = std::mem::take(&mut *node.record.lock());
    record.peoples_waits.sort();
    record
}

impl Record {
    fn peoples_wait(&self, percent: usize) -> Duration {
        self.peoples_waits[self.peoples_waits.len() * percent / 100]
    }
}

#[tokio::test(start_paused = true)]
async fn dashboards_cost_people_no_wait_and_five_times_too_many_cost_no_answers() {
    for seed in 0..2 {
        let (alone, fitting) = (run(seed, 20, 0).await, run(seed, 20, 200).await);
        let too_many = run(seed, 20, 1000).await;
        for crowd in [&fitting, &too_many] {
            assert_eq!(crowd.peoples_failures, 0);
            for percent in [50, 99] {
                let (wait, idle) = (crowd.peoples_wait(percent), alone.peoples_wait(percent));
                assert!(wait < idle.mul_f64(1.25), "{wait:?} and {idle:?}");
            }
        }
        assert!(
            fitting.oldest_panel < 2 * REFRESH,
            "{:?}",
            fitting.oldest_panel
        );
        assert!(too_many.answers >= fitting.answers && too_many.useful_cpu > RUN.mul_f64(0.9));
        assert!(too_many.refused_at_once > 10 * too_many.refused_later);
    }
}

#[tokio::test(start_paused = true)]
async fn people_who_need_five_times_the_core_waste_little_of_it() {
    for seed in 0..2 {
        let crowd = run(seed, 600, 50).await;
        let wasted = crowd.all_cpu - crowd.answered_cpu;
        assert!(wasted < crowd.all_cpu / 20, "{wasted:?}");
        assert!(
            crowd.useful_cpu > RUN.mul_f64(0.9),
            "{:?}",
            crowd.useful_cpu
        );
    }
}

#[tokio::test(start_paused = true)]
async fn one_who_floods_a_line_is_refused_at_once_and_the_others_are_not() {
    let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
    let (admission, waits) = (Admission::new(scheduler, 2), Arc::default());
    let enter = |person: &str| {
        let (tenant, person) = ("shop".into(), person.into());
        admission.enter(Owner { tenant, person }, Lane::Search, TIMEOUT)
    };
    let tickets = Vec::from_iter((0..100).map(|_| enter("flood").unwrap()));
    let _place = tickets[0].start(&waits).await.unwrap();
    let began = Instant::now();
    let later = async {
        sleep(TIMEOUT / 4).await;
        assert!(enter("flood").is_err() && enter("other").is_ok());
    };
    let (starts, ()) = tokio::join!(
        join_all(tickets[1..].iter().map(|it| it.start(&waits))),
        later
    );
    assert!((starts.iter()).all(|it| matches!(it, Err(QueryError::Overloaded(_)))));
    assert!(began.elapsed() < TIMEOUT && enter("flood").is_ok());
}

/// One with the places of a node of 1 GiB.
fn small_node() -> Arc<Admission> {
    let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
    Admission::new(scheduler, 21).into()
}

fn owner(tenant: &str, person: &str) -> Owner {
    let (tenant, person) = (tenant.into(), person.into());
    Owner { tenant, person }
}

/// Ann's twenty queries in each lane, which hold their places for good, after a minute.
async fn endless_queries(admission: &Arc<Admission>, lanes: &[Lane]) -> JoinSet<()> {
    let mut queries = JoinSet::new();
    for (&lane, _) in itertools::iproduct!(lanes, 0..20) {
        let admission = admission.clone();
        queries.spawn(async move {
            let ticket = admission.enter(owner("shop", "ann"), lane, RUN).unwrap();
            let _place = ticket.start(&Arc::default()).await.unwrap();
            std::future::pending().await
        });
    }
    sleep(Duration::from_mins(1)).await;
    queries
}

#[tokio::test(start_paused = true)]
async fn endless_queries_of_several_lanes_keep_out_no_tenant_and_no_colleague() {
    let lanes = [Lane::Sql, Lane::Background, Lane::Search, Lane::Trace];
    for flooded in 1..=lanes.len() {
        let admission = small_node();
        let _queries = endless_queries(&admission, &lanes[..flooded]).await;
        for (tenant, lane) in itertools::iproduct!(["bank", "shop"], lanes) {
            let ticket = admission
                .enter(owner(tenant, "bob"), lane, TIMEOUT)
                .unwrap();
            ticket.start(&Arc::default()).await.unwrap();
        }
        assert!(
            admission
                .enter(owner("shop", "ann"), Lane::Sql, TIMEOUT)
                .is_err()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn one_tenants_lanes_cannot_fill_the_room_for_waiting_queries() {
    let admission = small_node();
    let enter = |tenant, person: u32, lane| {
        (admission.enter(owner(tenant, &person.to_string()), lane, TIMEOUT)).ok()
    };
    let flood = |lane| Vec::from_iter((0..).map_while(|it| enter("shop", it, lane)));
    let tickets = [Lane::Background, Lane::Sql].map(flood);
    assert!(!tickets[1].is_empty() && enter("bank", 0, Lane::Trace).is_some());
    drop(tickets);
    assert!(enter("shop", 0, Lane::Sql).is_some());
}
