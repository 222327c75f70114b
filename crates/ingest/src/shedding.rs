//! Whom to refuse when the cluster cannot take all that it is offered: late records first, then the
//! heaviest services, and a quiet one only if such ones are too much by themselves.
//!
//! A connection says little of a sender, since gateways and load balancers carry many. So a request is
//! judged at its first record, by that one's service and time:
//!
//! 1. The *strain*, from 0 to 1, follows the compaction debt and this node's own queues. Late records
//!    feel it sooner than live ones, and not at all on a node that gets no live ones.
//! 2. The strain sets a *fair rate*, from more than this node could take down to [`QUIET_RATE`].
//! 3. A request is refused if it would take its service over that rate. All late records together
//!    count as one service. A tenant that has had under half of an equal share is never refused.
//! 4. The live debt also sets a *ceiling* on all that the node takes, which falls more slowly than the fair rate. It
//!    binds only where a great many services are too much together. The small requests of quiet services pass it.
//! 5. If the debt goes on growing all the same, the ceiling falls further, and then the fair rate of those requests.
//!
//! The debt grows while more is admitted than compactors can take, which lowers both limits until it
//! no longer does. That needs no estimate of the capacity. `storm` holds the whole loop to a level rate.
//!
//! To be judged, a request must have been read and decompressed. In a flood that would take the time
//! of the admitted ones, so beyond a budget requests are refused unread, unless the last one on their
//! connection was of a quiet service. journal/admission.md has the runs.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use stratum_catalog::{CompactionDebt, LIVE_AGE_MAX};
use stratum_model::{Nanos, Tenant, checksum};
use tokio::time::Instant;

use crate::{SMALL_BODY_BYTES_MAX, WriteError};

/// Records a second, of one service on one node, that count as quiet.
const QUIET_RATE: f64 = 1_000.0;
const RATE_PER_CORE_MAX: f64 = 200_000.0;
/// To tell a request's records from its length.
const BYTES_PER_RECORD: usize = 256;
/// Seconds of debt over which the strain on live records, and on late ones, rises from 0 to 1. The debt follows a
/// change of the rate 3 to 5 s later, and narrower bands would swing.
const DEBT_BANDS: [Range<f64>; 2] = [3.0..18.0, 0.5..12.0];
/// The seconds of live debt that halve the ceiling. Likewise, fewer would swing.
const CEILING_HALF_LIFE: f64 = 3.5;
/// The same, of seconds in this node's queues. From one second on, it reads only small requests.
const QUEUE_BANDS: [Range<f64>; 2] = [0.5..1.0, 0.2..0.5];
/// The debt may grow for so long from what was let in before, whose acks may be slow.
const DEBT_DELAY: Duration = Duration::from_secs(10);
/// Seconds of further debt over which the strain on quiet senders rises from 1 to 2.
const OVERRUN_BAND: Range<f64> = 3.0..9.0;
/// Rates are of the last one or two of these.
const PERIOD: Duration = Duration::from_secs(1);
/// For how long after a live request late ones give way.
const LIVE_LIFETIME: Duration = Duration::from_secs(30);
const SERVICES_MAX: usize = 1 << 15;
/// The share of the processor that may go to requests which are read and then refused.
const WASTE_SHARE_MAX: f64 = 0.15;
/// The same while the processor is what this node lacks, as a share of what its admitted records take.
const WASTE_SHARE_MAX_WHEN_FULL: f64 = 0.05;
/// About what receiving a body costs.
const READ_BYTES_PER_SECOND: f64 = 1.5e9;

const TOO_HEAVY: WriteError = WriteError::Overloaded("this service is sending more than its share");
const FULL: WriteError = WriteError::Overloaded("more is sent than can be merged and summarized");
const LATE: WriteError = WriteError::Overloaded("old records must wait for live ones");

/// A hash of a tenant and a service.
type Key = (u32, u32);
const ALL_LATE: Key = (0, 0);

/// Whether the last request on a connection was admitted, and of a quiet service.
pub type IsQuiet = Arc<AtomicBool>;

pub(crate) struct Shedder {
    cores: usize,
    recent: Mutex<Recent>,
}

struct Recent {
    /// The last, and the one that is under way.
    periods: [Period; 2],
    began: Instant,
    /// The records a second that were admitted, of all services, and when that was so. It decays smoothly: by periods, a
    /// node at its ceiling could take twice that in one and nothing in the next.
    rate: f64,
    rate_at: Instant,
    last_live_request: Option<Instant>,
    /// Since when the live debt has been past its band, and the least that it has been since [`DEBT_DELAY`]
    /// after that.
    overrun: Option<(Instant, Duration)>,
}

#[derive(Default)]
struct Period {
    admitted_records: HashMap<Key, u32>,
    /// By the lengths of their requests.
    refused_records: HashMap<Key, u32>,
    /// These two are by the hash of the tenant.
    admitted_by_tenant: HashMap<u32, u64>,
    wasted: HashMap<u32, Duration>,
}

/// How hard the cluster and this node are pressed, from 0 to 1, for live records and for late ones.
#[derive(Clone, Copy, Default)]
pub(crate) struct Strain {
    by_age: [f64; 2],
    live_debt: Duration,
}

impl Strain {
    pub fn of(debt: CompactionDebt, queue: Duration) -> Self {
        let debts = [debt.live, debt.total].map(|it| it * u32::from(debt.is_being_paid));
        let of_age = |it| within(debts[it], &DEBT_BANDS[it]).max(within(queue, &QUEUE_BANDS[it]));
        Self {
            by_age: [0, 1].map(of_age),
            live_debt: debts[0],
        }
    }
}

/// How far `time` is through a `band` of seconds, from 0 to 1.
fn within(time: Duration, band: &Range<f64>) -> f64 {
    ((time.as_secs_f64() - band.start) / (band.end - band.start)).clamp(0.0, 1.0)
}

/// Follows one request as it is decoded.
pub(crate) struct Sender {
    shedder: Arc<Shedder>,
    strain: Strain,
    tenant: u32,
    began: Instant,
    /// Each run of records of one service.
    runs: Vec<(Key, u32)>,
    is_late: bool,
    connection: IsQuiet,
    /// That of its first record, unless it was refused through no fault of that service's.
    pub service: Option<String>,
    pub was_refused: bool,
}

impl Shedder {
    pub fn new(cores: usize) -> Arc<Self> {
        let recent = Mutex::new(Recent {
            periods: Default::default(),
            began: Instant::now(),
            rate: 0.0,
            rate_at: Instant::now(),
            last_live_request: None,
            overrun: None,
        });
        Arc::new(Self { cores, recent })
    }

    pub fn begin(self: &Arc<Self>, tenant: &Tenant, strain: Strain, connection: IsQuiet) -> Sender {
        Sender {
            shedder: self.clone(),
            strain,
            tenant: hash_of(tenant),
            began: Instant::now(),
            runs: Vec::new(),
            is_late: false,
            connection,
            service: None,
            was_refused: false,
        }
    }

    /// Whether so much time has gone to refused requests that this tenant's are to be refused unread.
    pub fn is_flooded_by(&self, tenant: &Tenant, queue: Duration) -> bool {
        let mut recent = self.recent.lock();
        let seconds = recent.advance();
        let wasted = recent.periods.iter().map(|it| &it.wasted);
        let tenants = wasted.clone().map(HashMap::len).max().unwrap_or(0);
        let own: Duration = wasted.filter_map(|it| it.get(&hash_of(tenant))).sum();
        let budget = if queue.as_secs_f64() > QUEUE_BANDS[0].start {
            recent.admitted_records() as f64 / RATE_PER_CORE_MAX * WASTE_SHARE_MAX_WHEN_FULL
        } else {
            seconds * self.cores as f64 * WASTE_SHARE_MAX
        };
        own.as_secs_f64() * tenants as f64 > budget
    }

    /// The records a second, of all services together, beyond which only quiet senders get in.
    fn ceiling(&self, live_debt: Duration, overrun: Duration) -> f64 {
        let Range { start, end } = DEBT_BANDS[0];
        match live_debt.as_secs_f64().min(end) + overrun.as_secs_f64() - start {
            ..=0.0 => f64::INFINITY,
            seconds => {
                self.cores as f64 * RATE_PER_CORE_MAX * 0.5_f64.powf(seconds / CEILING_HALF_LIFE)
            }
        }
    }

    /// Geometric, so that a step in the strain takes the same share off any rate.
    fn fair_rate(&self, strain: f64) -> f64 {
        match strain {
            0.0 => f64::INFINITY,
            _ => {
                QUIET_RATE.powf(strain) * (self.cores as f64 * RATE_PER_CORE_MAX).powf(1.0 - strain)
            }
        }
    }
}

fn count(by_service: &mut HashMap<Key, u32>, key: Key, records: u32) {
    if by_service.len() < SERVICES_MAX || by_service.contains_key(&key) {
        let sum = by_service.entry(key).or_default();
        *sum = sum.saturating_add(records);
    }
}

fn hash_of(tenant: &Tenant) -> u32 {
    checksum(tenant.as_str().as_bytes())
}

impl Recent {
    fn admitted_records(&self) -> u64 {
        let by_tenant = self.periods.iter().map(|it| &it.admitted_by_tenant);
        by_tenant.flat_map(HashMap::values).sum()
    }

    fn has_had_little(&self, tenant: u32) -> bool {
        let admitted = self.periods.iter().map(|it| &it.admitted_by_tenant);
        let tenants = admitted.clone().map(HashMap::len).max().unwrap_or(0);
        let own: u64 = admitted.filter_map(|it| it.get(&tenant)).sum();
        2 * own * (tenants as u64) < self.admitted_records()
    }

    /// By how much the live `debt` has grown although only quiet rates were let in.
    fn overrun_at(&mut self, debt: Duration) -> Duration {
        if debt.as_secs_f64() < DEBT_BANDS[0].end {
            self.overrun = None;
            return Duration::ZERO;
        }
        let (since, least) = self.overrun.get_or_insert((Instant::now(), debt));
        if since.elapsed() < DEBT_DELAY || debt < *least {
            *least = debt;
        }
        debt - *least
    }

    /// Returns how many seconds the periods then cover.
    fn advance(&mut self) -> f64 {
        let since = std::mem::replace(&mut self.rate_at, Instant::now()).elapsed();
        self.rate *= (-since.div_duration_f64(PERIOD)).exp();
        let age = self.began.elapsed();
        if age >= PERIOD {
            let [_, last] = std::mem::take(&mut self.periods);
            if age < 2 * PERIOD {
                self.periods[0] = last;
            } else {
                // What was not sent here has caused no debt.
                self.overrun = None;
            }
            self.began = Instant::now();
        }
        (PERIOD + self.began.elapsed()).as_secs_f64()
    }
}

impl Sender {
    /// Comes before each run of records of one resource, the first of which is `age` old.
    pub fn begin_run(
        &mut self,
        service: &str,
        age: Nanos,
        request_bytes: usize,
    ) -> Result<(), WriteError> {
        let is_first = self.service.is_none();
        if is_first {
            self.service = Some(service.to_owned());
            self.is_late = age > LIVE_AGE_MAX;
        }
        // A small request is no backlog, though its sender's clock may be wrong.
        let key = match self.is_late && request_bytes > SMALL_BODY_BYTES_MAX {
            true => ALL_LATE,
            false => (self.tenant, checksum(service.as_bytes())),
        };
        if self.runs.last().is_none_or(|last| last.0 != key) && self.runs.len() < SERVICES_MAX {
            self.runs.push((key, 0));
        }
        if is_first && let Some(refusal) = self.refusal(key, request_bytes) {
            self.was_refused = true;
            self.service.take_if(|_| refusal == FULL);
            return Err(refusal);
        }
        Ok(())
    }

    pub fn count_record(&mut self) {
        if let Some((_, records)) = self.runs.last_mut() {
            *records += 1;
        }
    }

    /// Charges each service with its records, once the request has been decoded.
    pub fn charge(&self) {
        let mut recent = self.shedder.recent.lock();
        recent.advance();
        let records: u64 = self.runs.iter().map(|it| u64::from(it.1)).sum();
        recent.rate += records as f64 / PERIOD.as_secs_f64();
        let period = &mut recent.periods[1];
        *period.admitted_by_tenant.entry(self.tenant).or_default() += records;
        for (key, records) in &self.runs {
            count(&mut period.admitted_records, *key, *records);
        }
    }

    /// For a request that was decoded to its end, and then refused.
    pub fn count_as_wasted(&self, request_bytes: usize) {
        let mut recent = self.shedder.recent.lock();
        recent.advance();
        self.connection.store(false, Relaxed);
        let reading = Duration::from_secs_f64(request_bytes as f64 / READ_BYTES_PER_SECOND);
        *recent.periods[1].wasted.entry(self.tenant).or_default() += reading + self.began.elapsed();
    }

    fn refusal(&self, key: Key, request_bytes: usize) -> Option<WriteError> {
        let mut recent = self.shedder.recent.lock();
        if !self.is_late {
            recent.last_live_request = Some(Instant::now());
        } else if (recent.last_live_request).is_none_or(|it| it.elapsed() > LIVE_LIFETIME) {
            return None;
        }
        let seconds = recent.advance();
        let rate_in = |records: fn(&Period) -> &HashMap<Key, u32>| {
            let own = recent.periods.iter().filter_map(|it| records(it).get(&key));
            own.map(|it| f64::from(*it)).sum::<f64>() / seconds
        };
        let admitted = rate_in(|it| &it.admitted_records);
        let is_quiet = admitted + rate_in(|it| &it.refused_records) < QUIET_RATE;
        let is_spared = is_quiet && request_bytes <= SMALL_BODY_BYTES_MAX;
        let overrun = recent.overrun_at(self.strain.live_debt);
        let mut strain = self.strain.by_age[usize::from(key == ALL_LATE)];
        let mut is_node_full = false;
        if is_spared {
            strain += within(overrun, &OVERRUN_BAND);
        } else {
            is_node_full = recent.rate > self.shedder.ceiling(self.strain.live_debt, overrun);
        }
        let records = request_bytes / BYTES_PER_RECORD;
        let is_heavy = admitted + records as f64 / seconds > self.shedder.fair_rate(strain);
        let is_over = (is_heavy || is_node_full) && !recent.has_had_little(self.tenant);
        self.connection.store(is_quiet && !is_over, Relaxed);
        if is_over {
            count(&mut recent.periods[1].refused_records, key, records as u32);
            let reading = Duration::from_secs_f64(request_bytes as f64 / READ_BYTES_PER_SECOND);
            // By the clock, decompressing can seem to take any time on a starved node.
            *recent.periods[1].wasted.entry(self.tenant).or_default() +=
                reading + self.began.elapsed().min(reading * 4);
        }
        is_over.then_some(match is_heavy {
            _ if key == ALL_LATE => LATE,
            true => TOO_HEAVY,
            false => FULL,
        })
    }
}

#[cfg(test)]
mod storm;

#[cfg(test)]
mod tests {
    use stratum_model::HOUR;

    use super::*;

    /// A sender's service, the age of its records, and how many it offers in each tenth of a second.
    type Offer = (&'static str, Nanos, usize);

    /// Plays a minute against compactors that take 100,000 records a second. Returns the percentage of each
    /// offer that was admitted in its second half.
    async fn play<const N: usize>(offers: [Offer; N], is_being_paid: bool) -> [usize; N] {
        play_for(600, offers, is_being_paid).await
    }

    /// As [`play`], for so many tenths of a second, of which the last 300 count.
    async fn play_for<const N: usize>(
        ticks: usize,
        offers: [Offer; N],
        is_being_paid: bool,
    ) -> [usize; N] {
        let (shedder, mut queue, mut admitted) = (Shedder::new(8), [0usize; 2], [0; N]);
        for tick in 0..ticks {
            let [live, total] =
                [queue[0], queue[0] + queue[1]].map(|it| Duration::from_micros(10 * it as u64));
            let debt = CompactionDebt {
                total,
                live,
                is_being_paid,
            };
            for ((service, age, records), admitted) in offers.into_iter().zip(&mut admitted) {
                for _ in 0..records.div_ceil(500) {
                    let records = records.min(500);
                    let mut sender = shedder.begin(
                        &Tenant::default(),
                        Strain::of(debt, Duration::ZERO),
                        IsQuiet::default(),
                    );
                    if sender
                        .begin_run(service, age, records * BYTES_PER_RECORD)
                        .is_ok()
                    {
                        (0..records).for_each(|_| sender.count_record());
                        sender.charge();
                        queue[usize::from(age > 0)] += records;
                        *admitted += records * usize::from(tick >= ticks - 300);
                    }
                }
            }
            let spare = 10_000usize.saturating_sub(queue[0]);
            queue = [
                queue[0].saturating_sub(10_000),
                queue[1].saturating_sub(spare),
            ];
            tokio::time::advance(PERIOD / 10).await;
        }
        std::array::from_fn(|it| (admitted[it] as f64 / 3.0 / offers[it].2 as f64).round() as usize)
    }

    #[tokio::test(start_paused = true)]
    async fn the_heaviest_service_gets_what_the_others_leave() {
        let offers = [("burst", 0, 30_000), ("busy", 0, 4_000), ("quiet", 0, 20)];
        assert_eq!(play(offers, true).await, [20, 100, 100]);
        assert_eq!(play(offers, false).await, [100; 3], "no compactor works");
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenants_rare_large_request_is_not_refused_for_anothers_burst() {
        let shedder = Shedder::new(2);
        let is_admitted = |tenant: &str, strain| {
            let strain = Strain {
                by_age: [strain; 2],
                ..Strain::default()
            };
            let mut sender = shedder.begin(&tenant.parse().unwrap(), strain, IsQuiet::default());
            let verdict = sender.begin_run("shop", 0, 4 << 20);
            sender.count_record();
            verdict.map(|()| sender.charge()).is_ok()
        };
        assert!(is_admitted("noisy", 0.0));
        let verdicts = ["noisy", "quiet", "quiet"].map(|it| is_admitted(it, 1.0));
        assert_eq!(verdicts, [false, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_at_its_ceiling_blames_no_service_and_takes_small_requests() {
        let shedder = Shedder::new(1);
        let debt = CompactionDebt {
            total: 10 * PERIOD,
            live: 10 * PERIOD,
            is_being_paid: true,
        };
        let send = |service: usize, records| {
            let strain = Strain::of(debt, Duration::ZERO);
            let mut sender = shedder.begin(&Tenant::default(), strain, IsQuiet::default());
            let verdict = sender.begin_run(&service.to_string(), 0, records * BYTES_PER_RECORD);
            (0..records).for_each(|_| sender.count_record());
            (verdict.map(|()| sender.charge()), sender.service)
        };
        let taken = (0..1_000).take_while(|&it| send(it, 500).0.is_ok()).count();
        assert_eq!(taken, 101, "a quarter of a core's most");
        assert_eq!(send(1_000, 500), (Err(FULL), None));
        assert_eq!(send(1_001, 50).0, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn small_requests_of_many_quiet_services_are_held_to_what_compactors_take() {
        // 150,000 records a second in all.
        let offers: [Offer; 300] = std::array::from_fn(|it| (&*it.to_string().leak(), 0, 50));
        let percent = play_for(1200, offers, true).await.iter().sum::<usize>() / 300;
        assert!((62..=70).contains(&percent), "{percent}% were admitted");
    }

    /// The heavy ones alone are too much at the quiet rate. The quiet ones are 75,000 records a second.
    #[tokio::test(start_paused = true)]
    async fn quiet_services_are_spared_unless_they_are_too_much_by_themselves() {
        let records = |number| if number < 150 { 50 } else { 500 };
        let offers: [Offer; 300] =
            std::array::from_fn(|it| (&*it.to_string().leak(), 0, records(it)));
        let percents = play_for(1200, offers, true).await;
        assert_eq!(percents[..150], [100; 150]);
        let of_heavy = percents[150..].iter().sum::<usize>() as f64 / 150.0;
        assert!((2.0..5.0).contains(&of_heavy), "{of_heavy}%");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the whole backlog was admitted")]
    async fn known_issue_a_sudden_backlog_gets_in_before_it_is_felt() {
        let shedder = Shedder::new(8);
        let is_admitted = |age| {
            let (tenant, no_debt_yet) = (Tenant::default(), Strain::default());
            let mut sender = shedder.begin(&tenant, no_debt_yet, IsQuiet::default());
            let verdict = sender.begin_run("shop", age, 5000 * BYTES_PER_RECORD);
            (0..5000).for_each(|_| sender.count_record());
            verdict.map(|()| sender.charge()).is_ok()
        };
        assert!(is_admitted(0));
        let are_all = (0..1000).all(|_| is_admitted(HOUR));
        assert!(!are_all, "the whole backlog was admitted");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "its other services are refused unread")]
    async fn known_issue_a_flood_keeps_out_the_large_requests_of_a_new_connection() {
        let (shedder, tenant) = (Shedder::new(1), Tenant::default());
        let strain = Strain::of(CompactionDebt::default(), PERIOD);
        for _ in 0..1000 {
            let mut sender = shedder.begin(&tenant, strain, IsQuiet::default());
            assert_eq!(sender.begin_run("burst", 0, 1 << 20), Err(TOO_HEAVY));
        }
        let is_flooded = shedder.is_flooded_by(&tenant, Duration::ZERO);
        assert!(!is_flooded, "its other services are refused unread");
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_gets_what_live_records_leave_or_all_that_it_asks_for() {
        let backlog = ("old", HOUR, 30_000);
        let offers = [backlog, ("live", 0, 7_000), ("wrong clock", HOUR, 20)];
        assert_eq!(play(offers, true).await, [10, 100, 100]);
        assert_eq!(play([backlog], true).await, [100]);
    }
}
