//! The allocator, and how much freed memory it may keep.
//!
//! Keeping freed pages saves faulting them in again, which stalls a thread once files have filled
//! the machine's memory. But it can double a busy node's size, and no budget sees those pages. So
//! the nearer a node is to `--memory`, the sooner the allocator is told to give them back.
//!
//! By itself it returns only huge pages that are wholly free. The scraps between what lives on stay
//! resident, and each burst of queries leaves more of them, so a node that is short of room sweeps
//! those up too. If it is still nearly full, the governor stops its largest query.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use mimalloc::{
    MiMalloc, option_get, option_set,
    sys::{mi_option_arena_purge_min_size, mi_option_purge_delay},
};
use stratum_memory::{Governor, Metered, SMALL_PROCESS_BYTES};

use crate::machine;

#[global_allocator]
static ALLOCATOR: Metered<MiMalloc> = Metered(MiMalloc);

/// This much further from the limit than `NEAR_BYTES_MIN` asks, pages are kept from one large query
/// to the next.
const FAR_BYTES: u64 = 1 << 30;
const LONG_MILLIS: i64 = 60_000;
/// Within this of the limit, or a third of it, pages are kept only briefly. A steady load still
/// reuses most of them.
const NEAR_BYTES_MIN: u64 = 512 << 20;
const BRIEFLY_MILLIS: i64 = 100;
/// Within this, or a quarter, none are kept, which costs a tenth of the rate of writes. It leaves
/// room for a late look.
const CLOSE_BYTES_MIN: u64 = 320 << 20;
const LOOK_PERIOD: Duration = Duration::from_millis(25);
/// Keeping fewer itself brings the size down, so it has to outlast the reading that began it.
const THRIFT_PERIOD: Duration = Duration::from_secs(1);
/// What is swept up and then wanted again is faulted in by small pages, which is dear.
const SWEEP_PERIOD: Duration = Duration::from_secs(5);
/// Scraps then cost queries their answers, which is dearer.
const SWEEP_PERIOD_WHEN_FULL: Duration = Duration::from_millis(100);
/// The allocator's own unit.
const SCRAP_KIBIBYTES: i64 = 64;

/// How long freed pages are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Keep {
    Long,
    AsUsual,
    Briefly,
    Never,
}

impl Keep {
    fn at(resident_bytes: u64, memory_bytes: u64) -> Self {
        let (left_bytes, near_bytes) = (
            memory_bytes.saturating_sub(resident_bytes),
            NEAR_BYTES_MIN.max(memory_bytes / 3),
        );
        match left_bytes {
            left if left < CLOSE_BYTES_MIN.max(memory_bytes / 4) => Self::Never,
            left if left < near_bytes => Self::Briefly,
            left if left < near_bytes + FAR_BYTES => Self::AsUsual,
            _ => Self::Long,
        }
    }
}

/// On a thread of its own, which no busy runtime can delay. Queries are to run under the governor.
pub fn keep_under(memory_bytes: u64) -> io::Result<Arc<Governor>> {
    if memory_bytes <= SMALL_PROCESS_BYTES as u64 {
        machine::forgo_huge_pages();
    }
    let resident_bytes = || Some(machine::resident_bytes()? as usize);
    let governor = Governor::new(memory_bytes as usize, resident_bytes);
    let watched = governor.clone();
    let watch = move || {
        let usual_delay = option_get(mi_option_purge_delay);
        let (mut keep, mut held_until, mut swept) = (Keep::AsUsual, Instant::now(), Instant::now());
        loop {
            let resident_bytes = machine::resident_bytes();
            metrics::gauge!("stratum_resident_bytes").set(resident_bytes.unwrap_or(0) as f64);
            let wanted =
                resident_bytes.map_or(Keep::AsUsual, |bytes| Keep::at(bytes, memory_bytes));
            let is_held =
                Instant::now() < held_until && (keep == Keep::Never || wanted == Keep::Long);
            // Pages that were freed before would otherwise wait out the old delay.
            let must_collect = wanted != keep && (wanted == Keep::Never || keep == Keep::Long);
            if !is_held {
                keep = wanted;
                let delay = match keep {
                    Keep::Long => LONG_MILLIS,
                    Keep::AsUsual => usual_delay,
                    Keep::Briefly => BRIEFLY_MILLIS,
                    Keep::Never => 0,
                };
                option_set(mi_option_purge_delay, delay);
            }
            if must_collect {
                mimalloc::collect(true);
            }
            if must_collect || wanted == Keep::Never {
                held_until = Instant::now() + THRIFT_PERIOD;
            }
            let period = match watched.look() {
                true => SWEEP_PERIOD_WHEN_FULL,
                false => SWEEP_PERIOD,
            };
            if matches!(keep, Keep::Briefly | Keep::Never) && swept.elapsed() > period {
                sweep();
                swept = Instant::now();
            }
            std::thread::sleep(LOOK_PERIOD);
        }
    };
    std::thread::Builder::new()
        .name("allocator".into())
        .spawn(watch)
        .map(|_| governor)
}

fn sweep() {
    let usual_size = option_get(mi_option_arena_purge_min_size);
    option_set(mi_option_arena_purge_min_size, SCRAP_KIBIBYTES);
    mimalloc::collect(true);
    option_set(mi_option_arena_purge_min_size, usual_size);
}

#[cfg(test)]
mod tests {
    use super::{Keep::*, *};

    #[test]
    fn only_a_node_with_much_room_keeps_pages_long() {
        let check = |memory: u64, resident: [u64; 4]| {
            resident.map(|mebibytes| Keep::at(mebibytes << 20, memory << 20))
        };
        assert_eq!(
            check(24_000, [14_000, 15_500, 17_000, 19_000]),
            [Long, AsUsual, Briefly, Never]
        );
        assert_eq!(
            check(1024, [0, 500, 600, 2000]),
            [AsUsual, AsUsual, Briefly, Never]
        );
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn what_is_freed_between_what_lives_on_is_given_back() {
        // Each is too large to share one of the allocator's pages, and too small to fill a huge
        // page.
        let mut blocks: Vec<_> = (0..400).map(|_| vec![1_u8; 700 << 10]).collect();
        let before = machine::resident_bytes().unwrap();
        blocks
            .iter_mut()
            .step_by(2)
            .for_each(|block| *block = Vec::new());
        sweep();
        let freed_mib = before.saturating_sub(machine::resident_bytes().unwrap()) >> 20;
        assert!(freed_mib > 100, "{freed_mib} MiB of 137");
    }
}
