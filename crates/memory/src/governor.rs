//! Keeps a process under its limit, by stopping the largest of its meters.
//!
//! It goes by the resident size, so whatever else has filled the process counts too: writes, merges,
//! caches and connections. Those are never stopped.
//!
//! - Above the *soft limit* it stops large meters, largest first, until what they are about to free
//!   brings the process back under it. So while the process stays that full, each new request is
//!   stopped as it becomes large, and small ones go on.
//! - Above the *hard limit* it no longer counts on what is about to be freed, and spares only the
//!   very small.
//! - In a *small process* the code and the allocator's own pages alone can pass both limits. Stopping
//!   queries cannot cure that, so there they may always hold a little between them.
//! - What a meter has *reserved* does not count towards its size, so it is stopped after the others.
//!
//! Each meter is *assured* a fixed part of the limit. Within that it is only ever [`Stopped::Crowded`],
//! whatever else the process holds. It may hold more for as long as there is room. If it must then be
//! stopped it is [`Stopped::TooLarge`], unless it could still gain by waiting for the other meters.

use std::{
    cmp::Reverse,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;

use crate::{Meter, Stopped, meter::WeakMeter};

const SOFT_PERCENT: usize = 82;
const HARD_PERCENT: usize = 91;
/// A large meter has this much, or a 64th of the limit if that is less.
const LARGE_BYTES: usize = 32 << 20;
/// Enough for a look-up.
const SPARED_BYTES_MAX: usize = 4 << 20;
/// About what a node has resident between queries, with its code, once it has answered a few.
const IDLE_BYTES: usize = 320 << 20;
/// A process is small if its limit is less.
pub const SMALL_PROCESS_BYTES: usize = 512 << 20;
/// What the meters of a small process may always hold between them. Enough for a search's first screen.
const ALLOWANCE_BYTES: usize = 64 << 20;
/// Without huge pages, which a process of up to [`SMALL_PROCESS_BYTES`] forgoes.
const SMALL_IDLE_BYTES: usize = 240 << 20;

type ResidentBytes = Box<dyn Fn() -> Option<usize> + Send + Sync>;

/// See the module.
pub struct Governor {
    limit_bytes: usize,
    resident_bytes: ResidentBytes,
    meters: Mutex<Vec<WeakMeter>>,
    wants_sweep: AtomicBool,
}

impl Governor {
    /// Where `resident_bytes` cannot tell, the sum of the meters stands in for it.
    pub fn new(
        limit_bytes: usize,
        resident_bytes: impl Fn() -> Option<usize> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            limit_bytes,
            resident_bytes: Box::new(resident_bytes),
            meters: Mutex::default(),
            wants_sweep: AtomicBool::new(false),
        })
    }

    /// One that never stops anything.
    pub fn unlimited() -> Arc<Self> {
        Self::new(usize::MAX, || Some(0))
    }

    /// A meter for new work, which this may stop.
    pub fn meter(self: &Arc<Self>) -> Meter {
        let (meter, mut meters) = (
            Meter::new(usize::MAX, Some(self.clone())),
            self.meters.lock(),
        );
        // Sweeping only when the list is full keeps it in proportion to the work in flight.
        if meters.len() == meters.capacity() {
            meters.retain(WeakMeter::is_alive);
            let in_flight = meters.len();
            meters.reserve(in_flight);
        }
        meters.push(meter.downgrade());
        meter
    }

    /// Stops what must be stopped, and says whether the process is above the soft limit. Meters call
    /// it as they grow. Call it now and then besides, for the growth of everything else.
    pub fn look(&self) -> bool {
        let resident_bytes = (self.resident_bytes)();
        let soft_bytes = self.limit_bytes / 100 * SOFT_PERCENT;
        if resident_bytes.is_some_and(|bytes| bytes <= soft_bytes) {
            return false;
        }
        // Held to the end, or two threads could each stop a meter for the same excess.
        let listed = self.meters.lock();
        let meters = Vec::from_iter(listed.iter().filter_map(WeakMeter::upgrade));
        let usage = |meter: &Meter| Usage {
            bytes: meter.bytes(),
            reserved_bytes: meter.reserved_bytes(),
            is_stopped: meter.verdict().is_err(),
        };
        let usages = Vec::from_iter(meters.iter().map(usage));
        let all_bytes = usages.iter().map(|it| it.bytes).sum();
        let resident_bytes = resident_bytes.unwrap_or(all_bytes);
        for at in victims(&usages, resident_bytes, self.limit_bytes) {
            meters[at].stop(usages[at].verdict(all_bytes, self.assured_bytes()));
        }
        resident_bytes > soft_bytes
    }

    /// Whether it would be above the hard limit with every meter stopped. A small process nearly always
    /// is, by its code alone, and so never counts.
    pub fn is_full_without_meters(&self) -> bool {
        let hard_bytes = self.limit_bytes / 100 * HARD_PERCENT;
        let excess_bytes = (self.resident_bytes)().and_then(|it| it.checked_sub(hard_bytes));
        self.limit_bytes >= SMALL_PROCESS_BYTES
            && excess_bytes.is_some_and(|it| it > self.metered_bytes())
    }

    /// Asks that the allocator give back what has been freed, though this process may have room: another
    /// that shares its limit has none.
    pub fn ask_for_sweep(&self) {
        self.wants_sweep.store(true, Relaxed);
    }

    /// Whether that has been asked since the last call.
    pub fn take_wish_for_sweep(&self) -> bool {
        self.wants_sweep.swap(false, Relaxed)
    }

    /// What all its meters hold.
    pub(crate) fn metered_bytes(&self) -> usize {
        let meters = Vec::from_iter(self.meters.lock().iter().filter_map(WeakMeter::upgrade));
        meters.iter().map(Meter::bytes).sum()
    }

    /// What an idle process is sure to have room for in one meter. A quarter of its room is for what no
    /// meter sees, such as fetched bytes and the allocator's own pages.
    pub(crate) fn assured_bytes(&self) -> usize {
        let idle_bytes = match self.limit_bytes <= SMALL_PROCESS_BYTES {
            true => SMALL_IDLE_BYTES,
            false => IDLE_BYTES,
        };
        let room_bytes = (self.limit_bytes / 100 * SOFT_PERCENT).saturating_sub(idle_bytes);
        (room_bytes / 4 * 3).clamp(ALLOWANCE_BYTES, ALLOWANCE_BYTES.max(self.limit_bytes / 2))
    }
}

impl fmt::Debug for Governor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Governor({} bytes)", self.limit_bytes)
    }
}

struct Usage {
    bytes: usize,
    reserved_bytes: usize,
    is_stopped: bool,
}

impl Usage {
    /// Why it is stopped, when the meters hold `all_bytes` together.
    fn verdict(&self, all_bytes: usize, assured_bytes: usize) -> Stopped {
        let is_alone = self.bytes > 3 * (all_bytes - self.bytes);
        let has_waited = self.reserved_bytes >= assured_bytes;
        match self.bytes > assured_bytes && (is_alone || has_waited) {
            true => Stopped::TooLarge,
            false => Stopped::Crowded,
        }
    }
}

/// Which meters to stop.
fn victims(usages: &[Usage], resident_bytes: usize, limit_bytes: usize) -> Vec<usize> {
    let [soft_bytes, hard_bytes] = [SOFT_PERCENT, HARD_PERCENT].map(|it| limit_bytes / 100 * it);
    let stopped = usages.iter().filter(|it| it.is_stopped);
    let (freed_bytes, spared_bytes) = match resident_bytes > hard_bytes {
        true => (0, SPARED_BYTES_MAX),
        false => (
            stopped.map(|it| it.bytes).sum(),
            (limit_bytes / 64).clamp(SPARED_BYTES_MAX, LARGE_BYTES),
        ),
    };
    let mut excess_bytes = resident_bytes.saturating_sub(soft_bytes + freed_bytes);
    let mut order = Vec::from_iter((0..usages.len()).filter(|&at| !usages[at].is_stopped));
    if limit_bytes < SMALL_PROCESS_BYTES {
        let running_bytes: usize = order.iter().map(|&at| usages[at].bytes).sum();
        excess_bytes = excess_bytes.min(running_bytes.saturating_sub(ALLOWANCE_BYTES));
    }
    order.retain(|&at| usages[at].bytes > spared_bytes);
    order
        .sort_by_key(|&at| Reverse(usages[at].bytes as isize - usages[at].reserved_bytes as isize));
    let is_needed = |&at: &usize| {
        let is_needed = excess_bytes > 0;
        excess_bytes = excess_bytes.saturating_sub(usages[at].bytes);
        is_needed
    };
    order.into_iter().take_while(is_needed).collect()
}

#[cfg(test)]
mod tests {
    use super::{Stopped::*, *};

    /// In MiB, of a limit of 1,000. A meter that is stopped already is negative.
    #[track_caller]
    fn check(resident: usize, meters: &[isize], expected: &[usize]) {
        check_under(1000, resident, meters, expected);
    }

    #[track_caller]
    fn check_under(limit: usize, resident: usize, meters: &[isize], expected: &[usize]) {
        let usages = Vec::from_iter(meters.iter().map(|&size| usage(size, 0)));
        assert_eq!(victims(&usages, resident << 20, limit << 20), expected);
    }

    fn usage(size: isize, reserved: usize) -> Usage {
        Usage {
            bytes: size.unsigned_abs() << 20,
            reserved_bytes: reserved << 20,
            is_stopped: size < 0,
        }
    }

    /// What becomes of a lone query of this size. All are in MiB, and its pages are never touched.
    fn verdict(limit: usize, resident: usize, size: usize) -> Result<(), Stopped> {
        let meter = Governor::new(limit << 20, move || Some(resident << 20)).meter();
        meter.run(|| Vec::<u8>::with_capacity(size << 20)).map(drop)
    }

    #[test]
    fn the_largest_is_stopped() {
        check(800, &[600], &[]);
        check(830, &[1, 600, 20], &[1]);
        check(830, &[290, 300, 20], &[1]);
        check(870, &[30, 40, 20], &[1, 0]);
    }

    #[test]
    fn work_within_its_assured_size_is_never_too_large() {
        assert_eq!(verdict(1000, 500, 300), Ok(()));
        assert_eq!(verdict(1000, 830, 300), Err(Crowded));
        assert_eq!(usage(300, 375).verdict(300 << 20, 375 << 20), Crowded);
    }

    #[test]
    fn larger_work_goes_on_while_there_is_room() {
        assert_eq!(verdict(1000, 800, 600), Ok(()));
        assert_eq!(verdict(512, 400, 280), Ok(()));
    }

    #[test]
    fn larger_work_is_too_large_if_it_is_alone_or_has_waited() {
        assert_eq!(verdict(1000, 830, 600), Err(TooLarge));
        let among_others = |reserved| usage(400, reserved).verdict(700 << 20, 375 << 20);
        assert_eq!([among_others(0), among_others(375)], [Crowded, TooLarge]);
    }

    #[test]
    fn work_within_its_reservation_is_stopped_last() {
        let usages = [usage(200, 300), usage(30, 0), usage(90, 50)];
        assert_eq!(victims(&usages, 920 << 20, 1000 << 20), [2, 1]);
        assert_eq!(victims(&usages, 990 << 20, 1000 << 20), [2, 1, 0]);
    }

    #[test]
    fn memory_that_is_about_to_be_freed_counts_up_to_the_hard_limit() {
        check(850, &[290, -300], &[]);
        check(920, &[290, -300], &[0]);
    }

    #[test]
    fn small_work_goes_on_in_a_full_process() {
        check(900, &[10, 3], &[]);
        check(990, &[10, 3], &[0]);
    }

    #[test]
    fn a_small_process_that_is_full_when_idle_still_answers() {
        check_under(256, 340, &[30, 10], &[]);
        check_under(256, 340, &[30, 25, 20], &[0]);
        assert_eq!(verdict(256, 340, 70), Err(TooLarge));
    }

    #[test]
    #[should_panic(expected = "the process passed its limit")]
    fn known_issue_a_query_within_its_allowance_takes_the_smallest_process_past_its_limit() {
        let verdict = verdict(128, 133, 60);
        assert!(verdict.is_err(), "the process passed its limit");
    }

    #[test]
    fn a_lone_query_that_an_idle_node_has_no_room_for_is_not_to_be_tried_again() {
        // An idle node of 512 MiB has 240 resident.
        assert_eq!(verdict(512, 425, 185), Err(TooLarge));
    }
}
