//! The memory that writes may hold, from the first byte of a body to the commit.
//!
//! A request's size is known only bit by bit, as it is read, decompressed and decoded. New requests
//! are therefore refused early, which leaves room for those that have already cost some work to
//! finish. When even that room runs out, one request may wait while the others drain: were all to
//! wait they would deadlock, and were none to, a large request would never get through a stream of
//! small ones.
//!
//! A tenant that holds little is not refused for what others hold. Its requests then go into a
//! *reserve*, which is a small budget of its own. Half of that is open to any tenant's small requests.
//!
//! A request that outgrows the reserve is refused all the same, which gives its tenant a *claim* for as
//! long as its retries may take. A tenant that holds far more makes room: at once it gives up the bodies
//! that have stalled. Then it keeps that room free, by beginning or reading no more while its other
//! requests have over half of the budget. So a lone upload is never refused for an earlier shortage.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use stratum_model::Tenant;
use tokio::{
    sync::{Notify, Semaphore},
    time::Instant,
};

use crate::{SMALL_BODY_BYTES_MAX, WriteError};

/// Long enough for the flushes in flight to end and give their memory back.
const WAIT_MAX: Duration = Duration::from_secs(4);
/// Stands for a request's connection buffers and bookkeeping, and so bounds the number of requests.
const REQUEST_BYTES_MIN: usize = 16 << 10;
/// The Collector waits about so long between retries, at most.
const CLAIM_LIFETIME: Duration = Duration::from_secs(45);
/// Long enough for each body that was in a claimant's way to count as stalled, and to look.
const CLAIM_PRESSING_TIME: Duration = Duration::from_secs(3);
const FULL: WriteError = WriteError::Overloaded("the memory for writes is full");

pub(crate) struct Budget {
    bytes_max: usize,
    /// Takes the place of `bytes_max` for a request that needs over half of that.
    peak_bytes_max: usize,
    used: AtomicUsize,
    /// Of this and of its reserve together.
    used_by_tenant: Mutex<HashMap<Tenant, Arc<AtomicUsize>>>,
    /// Shared with the reserve.
    claims: Arc<Claims>,
    /// `None` in a reserve.
    reserve: Option<Arc<Budget>>,
    /// Held by the one request that waits.
    first_in_line: Semaphore,
    released: Notify,
    scarce: Notify,
}

/// What each tenant that was refused of late holds, and when that was.
#[derive(Default)]
struct Claims(Mutex<Vec<(Arc<AtomicUsize>, Instant)>>);

impl Claims {
    fn add(&self, used_by_tenant: &Arc<AtomicUsize>) {
        let mut claims = self.0.lock();
        claims.retain(|(of, at)| !Arc::ptr_eq(of, used_by_tenant) && at.elapsed() < CLAIM_LIFETIME);
        claims.push((used_by_tenant.clone(), Instant::now()));
    }

    /// Whether some claim that is younger than `age_max` is of a tenant with under half of these bytes.
    fn are_against(&self, bytes: usize, age_max: Duration) -> bool {
        let claims = self.0.lock();
        (claims.iter()).any(|(of, at)| of.load(SeqCst) < bytes / 2 && at.elapsed() < age_max)
    }
}

impl Budget {
    pub fn new(bytes_max: usize, peak_bytes_max: usize) -> Arc<Self> {
        let reserve = Self::with(bytes_max / 8, 0, None);
        Self::with(bytes_max, peak_bytes_max, Some(reserve))
    }

    fn with(bytes_max: usize, peak_bytes_max: usize, reserve: Option<Arc<Self>>) -> Arc<Self> {
        Arc::new(Self {
            bytes_max,
            peak_bytes_max: peak_bytes_max.max(bytes_max),
            used: AtomicUsize::new(0),
            used_by_tenant: Mutex::default(),
            claims: (reserve.as_ref()).map_or_else(Arc::default, |it| it.claims.clone()),
            reserve,
            first_in_line: Semaphore::new(1),
            released: Notify::new(),
            scarce: Notify::new(),
        })
    }

    pub fn admit(self: &Arc<Self>, tenant: &Tenant) -> Result<Reservation, WriteError> {
        metrics::gauge!("stratum_ingest_memory_bytes").set(self.used.load(SeqCst) as f64);
        let own = self.used_by(tenant);
        self.check_share(&own, 0, false)?;
        let opened = self.open(own.clone()).or_else(|full| match &self.reserve {
            Some(reserve) if own.load(SeqCst) < reserve.bytes_max / 2 => reserve.open(own.clone()),
            _ => Err(full),
        });
        opened.inspect_err(|_| self.claims.add(&own))
    }

    /// For a request that would get this `refusal`, but whose body may be small.
    pub fn admit_if_small(
        &self,
        tenant: &Tenant,
        refusal: WriteError,
    ) -> Result<Reservation, WriteError> {
        let has_room = |it: &&Arc<Self>| it.used.load(SeqCst) < it.bytes_max / 2;
        let own = self.used_by(tenant);
        let reserve = self.reserve.as_ref().filter(has_room);
        let Some(mut reservation) = reserve.and_then(|it| it.open(own).ok()) else {
            return Err(refusal);
        };
        reservation.refusal_if_large = Some(refusal);
        Ok(reservation)
    }

    /// `asking` are the bytes of the request in question, which may be over half by itself.
    fn check_share(
        &self,
        own: &AtomicUsize,
        asking: usize,
        is_stalled: bool,
    ) -> Result<(), WriteError> {
        let own = own.load(SeqCst);
        let is_in_the_way = |bytes: usize, claim_age_max| {
            bytes > self.bytes_max / 2 && self.claims.are_against(own, claim_age_max)
        };
        match is_stalled && is_in_the_way(self.used.load(SeqCst), CLAIM_PRESSING_TIME)
            || is_in_the_way(own.saturating_sub(asking), CLAIM_LIFETIME)
        {
            true => Err(FULL),
            false => Ok(()),
        }
    }

    fn open(self: &Arc<Self>, used_by_tenant: Arc<AtomicUsize>) -> Result<Reservation, WriteError> {
        let used = self.used.load(SeqCst);
        let mut reservation = Reservation {
            budget: self.clone(),
            used_by_tenant,
            bytes: 0,
            expected_bytes: 0,
            is_small: false,
            connection: None,
            refusal_if_large: None,
        };
        if used <= self.bytes_max / 4 * 3 && !self.has_waiter() && reservation.try_resize(0) {
            return Ok(reservation);
        }
        self.scarce.notify_waiters();
        Err(FULL)
    }

    /// Ends when a request next finds too little room, so that batches can stop waiting for
    /// company.
    pub async fn scarcity(&self) {
        if !self.has_waiter() {
            self.scarce.notified().await;
        }
    }

    fn used_by(&self, tenant: &Tenant) -> Arc<AtomicUsize> {
        let mut used_by_tenant = self.used_by_tenant.lock();
        used_by_tenant.entry(tenant.clone()).or_default().clone()
    }

    fn has_waiter(&self) -> bool {
        self.first_in_line.available_permits() == 0
    }
}

/// One request's share of the memory for writes, given back when dropped.
pub struct Reservation {
    budget: Arc<Budget>,
    used_by_tenant: Arc<AtomicUsize>,
    bytes: usize,
    expected_bytes: usize,
    /// Whether its body is known to be small so far.
    pub(crate) is_small: bool,
    pub(crate) connection: Option<crate::IsQuiet>,
    /// If it was admitted only for being small.
    refusal_if_large: Option<WriteError>,
}

impl Reservation {
    /// Says how long the body is at least. Fails if only a small one has room.
    pub fn note_body_length(&mut self, bytes: usize) -> Result<(), WriteError> {
        self.is_small = bytes <= SMALL_BODY_BYTES_MAX;
        let refusal = self.refusal_if_large.as_ref().filter(|_| !self.is_small);
        refusal.cloned().map_or(Ok(()), Err)
    }

    /// Later sizes count as no less than this guess at the request's final need, so that one which
    /// would not fit is refused before it is decoded. A wild guess is cut down, and never makes a
    /// request too large.
    pub fn expect(&mut self, bytes: usize) {
        self.expected_bytes = bytes.min(self.budget.bytes_max / 8);
    }

    /// For a request whose body is still arriving. Fails if it must make room for another tenant.
    pub fn check_share(&self, is_stalled: bool) -> Result<(), WriteError> {
        self.budget
            .check_share(&self.used_by_tenant, self.bytes, is_stalled)
    }

    /// Makes the share `bytes` in all.
    pub async fn resize(&mut self, bytes: usize) -> Result<(), WriteError> {
        if self.try_resize(bytes) {
            return Ok(());
        }
        let (budget, is_too_large) = (self.budget.clone(), bytes > self.bytes_max());
        if is_too_large && budget.reserve.is_some() {
            let share = budget.peak_bytes_max >> 20;
            return Err(WriteError::TooLarge(format!(
                "it needs over the {share} MiB that --memory leaves for writes"
            )));
        }
        budget.claims.add(&self.used_by_tenant);
        if is_too_large {
            // For the reserve. It may fit once the others have made room.
            return Err(FULL);
        }
        let _first = budget.first_in_line.try_acquire().map_err(|_| FULL)?;
        let room = async {
            loop {
                let released = budget.released.notified();
                if self.try_resize(bytes) {
                    return;
                }
                budget.scarce.notify_waiters();
                released.await;
            }
        };
        tokio::time::timeout(WAIT_MAX, room).await.map_err(|_| FULL)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Moves up to so many bytes of the share into another, which is given back by itself.
    pub(crate) fn split_off(&mut self, bytes: usize) -> Self {
        let bytes = bytes.min(self.bytes);
        self.bytes -= bytes;
        Self {
            budget: self.budget.clone(),
            used_by_tenant: self.used_by_tenant.clone(),
            bytes,
            expected_bytes: 0,
            is_small: false,
            connection: None,
            refusal_if_large: None,
        }
    }

    /// The most that one request can ever be given.
    pub(crate) fn bytes_max(&self) -> usize {
        self.budget.peak_bytes_max.saturating_sub(REQUEST_BYTES_MIN)
    }

    pub(crate) fn try_resize(&mut self, bytes: usize) -> bool {
        let (budget, bytes) = (
            &self.budget,
            bytes
                .max(self.expected_bytes)
                .saturating_add(REQUEST_BYTES_MIN),
        );
        let limit = if bytes > budget.bytes_max / 2 {
            budget.peak_bytes_max
        } else {
            budget.bytes_max
        };
        let fits = |used: &usize| bytes <= self.bytes || *used <= limit;
        let resize = |used: usize| (used - self.bytes).checked_add(bytes).filter(fits);
        let resized = budget.used.fetch_update(SeqCst, SeqCst, resize).is_ok();
        if resized {
            let before = std::mem::replace(&mut self.bytes, bytes);
            // It wraps round to a subtraction.
            self.used_by_tenant
                .fetch_add(bytes.wrapping_sub(before), SeqCst);
            if before > bytes {
                budget.released.notify_waiters();
            }
        }
        resized
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.bytes, SeqCst);
        self.used_by_tenant.fetch_sub(self.bytes, SeqCst);
        self.budget.released.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    async fn holding(budget: &Arc<Budget>, bytes: usize) -> Reservation {
        let mut reservation = budget.admit(&Tenant::default()).unwrap();
        reservation.resize(bytes).await.unwrap();
        reservation
    }

    #[tokio::test]
    async fn new_requests_are_refused_before_admitted_ones() {
        let budget = Budget::new(100 * MIB, 0);
        let mut held = holding(&budget, 80 * MIB).await;
        assert_eq!(budget.admit(&Tenant::default()).err(), Some(FULL));
        assert_eq!(held.resize(99 * MIB).await, Ok(()));
        assert!(matches!(
            held.resize(101 * MIB).await,
            Err(WriteError::TooLarge(_))
        ));
        drop(held);
        assert_eq!(budget.used.load(SeqCst), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_request_gets_through_while_small_ones_give_way() {
        let budget = Budget::new(100 * MIB, 0);
        let mut small = holding(&budget, 20 * MIB).await;
        let mut large = holding(&budget, 10 * MIB).await;
        let mut growing = std::pin::pin!(large.resize(90 * MIB));
        assert!(futures::poll!(&mut growing).is_pending());
        assert_eq!(budget.admit(&Tenant::default()).err(), Some(FULL));
        assert_eq!(small.resize(95 * MIB).await, Err(FULL));
        drop(small);
        assert_eq!(growing.await, Ok(()));
    }

    #[tokio::test]
    async fn a_tenant_that_holds_little_is_not_refused_for_another() {
        let (budget, quiet) = (Budget::new(160 * MIB, 400 * MIB), "quiet".parse().unwrap());
        let _hoard = holding(&budget, 300 * MIB).await;
        let mut own = budget.admit(&quiet).unwrap();
        assert_eq!(own.resize(30 * MIB).await, Err(FULL), "and not too large");
        assert_eq!(own.resize(11 * MIB).await, Ok(()));
        assert_eq!(budget.admit(&quiet).err(), Some(FULL));
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenant_makes_room_for_one_that_was_refused_but_not_for_itself() {
        let (budget, quiet) = (Budget::new(160 * MIB, 0), "quiet".parse().unwrap());
        let mut stalled = holding(&budget, 130 * MIB).await;
        assert_eq!(budget.admit(&Tenant::default()).err(), Some(FULL));
        assert_eq!(stalled.check_share(true), Ok(()));

        assert_eq!(
            budget.admit(&quiet).unwrap().resize(30 * MIB).await,
            Err(FULL)
        );
        assert_eq!(stalled.check_share(true), Err(FULL));
        stalled.resize(90 * MIB).await.unwrap();
        assert_eq!(budget.admit(&Tenant::default()).err(), Some(FULL));
        assert_eq!(budget.admit(&quiet).unwrap().resize(30 * MIB).await, Ok(()));
        tokio::time::advance(CLAIM_LIFETIME).await;
        assert_eq!(stalled.check_share(true), Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_can_never_fit_claims_no_room() {
        let (budget, other) = (Budget::new(160 * MIB, 0), "other".parse().unwrap());
        let refusal = budget.admit(&other).unwrap().resize(200 * MIB).await;
        assert!(matches!(refusal, Err(WriteError::TooLarge(_))));
        assert_eq!(holding(&budget, 90 * MIB).await.check_share(true), Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_claim_does_not_keep_out_one_large_request_that_arrives_quickly() {
        let (budget, other) = (Budget::new(160 * MIB, 0), "other".parse().unwrap());
        let mut small = holding(&budget, MIB).await;
        let large = holding(&budget, 100 * MIB).await;
        let refusal = budget.admit(&other).unwrap().resize(70 * MIB).await;
        assert_eq!(refusal, Err(FULL));
        assert_eq!(large.check_share(false), Ok(()));
        small.resize(2 * MIB).await.unwrap();
        assert_eq!(small.check_share(false), Err(FULL));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_upload_is_not_refused_for_an_earlier_shortage() {
        let (budget, other) = (Budget::new(160 * MIB, 0), "other".parse().unwrap());
        let earlier = holding(&budget, 130 * MIB).await;
        let refusal = budget.admit(&other).unwrap().resize(30 * MIB).await;
        assert_eq!(refusal, Err(FULL));
        drop(earlier);
        tokio::time::advance(Duration::from_secs(5)).await;
        assert_eq!(holding(&budget, 90 * MIB).await.check_share(true), Ok(()));
    }

    #[tokio::test]
    async fn a_guess_is_charged_within_reason() {
        let budget = Budget::new(80 * MIB, 0);
        let mut reservation = budget.admit(&Tenant::default()).unwrap();
        for (expected, charged) in [(4, 4), (1000, 10), (0, 1)] {
            reservation.expect(expected * MIB);
            reservation.resize(MIB).await.unwrap();
            assert_eq!(budget.used.load(SeqCst), charged * MIB + REQUEST_BYTES_MIN);
        }
    }

    #[tokio::test]
    async fn only_a_large_request_may_overdraw() {
        let budget = Budget::new(100 * MIB, 200 * MIB);
        let mut small = holding(&budget, 20 * MIB).await;
        let _large = holding(&budget, 150 * MIB).await;
        assert!(!small.try_resize(21 * MIB));
        assert!(small.try_resize(19 * MIB));
    }

    #[tokio::test(start_paused = true)]
    async fn the_wait_ends_in_a_refusal() {
        let budget = Budget::new(100 * MIB, 0);
        let _held = holding(&budget, 50 * MIB).await;
        assert_eq!(
            budget
                .admit(&Tenant::default())
                .unwrap()
                .resize(60 * MIB)
                .await,
            Err(FULL)
        );
    }
}
