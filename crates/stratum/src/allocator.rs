//! The allocator, and how much freed memory it may keep.
//!
//! Keeping freed pages saves faulting them in again, which stalls a thread once files have filled
//! the machine's memory. But it can double a busy node's size, and no budget sees those pages. So
//! the nearer a node is to `--memory`, the sooner the allocator is told to give them back.
//!
//! By itself it returns only huge pages that are wholly free. The scraps between what lives on stay
//! resident, and each burst of queries leaves more of them, so a node that is short of room gives
//! those back too. If it is still nearly full, the governor stops its largest query.
//!
//! No sweep reaches the room inside a page that still has a live block. That room is only of use
//! if whichever thread allocates next can have it, so threads share their pages.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use mimalloc::{
    MiMalloc, option_get, option_set,
    sys::{
        mi_option_arena_purge_min_size, mi_option_generic_collect, mi_option_page_full_retain,
        mi_option_page_max_reclaim, mi_option_purge_delay,
    },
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
/// Of a thread's allocations that miss the fast path. It is the least that the allocator honours.
const TIDY_PERIOD_ALLOCATIONS: i64 = 1000;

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
    share_pages();
    let resident_bytes = || Some(machine::resident_bytes()? as usize);
    let governor = Governor::new(memory_bytes as usize, resident_bytes);
    let watched = governor.clone();
    let watch = move || {
        let usual_delay = option_get(mi_option_purge_delay);
        let usual_size = option_get(mi_option_arena_purge_min_size);
        let (mut keep, mut held_until, mut swept) = (Keep::AsUsual, Instant::now(), Instant::now());
        loop {
            let resident_bytes = machine::resident_bytes();
            metrics::gauge!("stratum_resident_bytes").set(resident_bytes.unwrap_or(0) as f64);
            let is_asked = watched.take_wish_for_sweep();
            let wanted = match is_asked {
                true => Keep::Never,
                false => resident_bytes.map_or(Keep::AsUsual, |it| Keep::at(it, memory_bytes)),
            };
            let is_held =
                Instant::now() < held_until && (keep == Keep::Never || wanted == Keep::Long);
            // Pages that were freed before would otherwise wait out the old delay.
            let must_collect =
                is_asked || wanted != keep && (wanted == Keep::Never || keep == Keep::Long);
            if !is_held {
                keep = wanted;
                let (delay, size) = match keep {
                    Keep::Long => (LONG_MILLIS, usual_size),
                    Keep::AsUsual => (usual_delay, usual_size),
                    Keep::Briefly => (BRIEFLY_MILLIS, SCRAP_KIBIBYTES),
                    Keep::Never => (0, SCRAP_KIBIBYTES),
                };
                option_set(mi_option_purge_delay, delay);
                option_set(mi_option_arena_purge_min_size, size);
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
                mimalloc::collect(true);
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

/// By default a thread that frees a block in a page that it once filled takes that page back, for
/// itself alone. One cached block then keeps the page there, so each thread comes to hold the pages of
/// its own busiest moment, and the node the sum of those. Here a page that has been full is left to
/// all threads, and each looks sooner for pages of its own that others have emptied.
///
/// It must come before the threads start.
fn share_pages() {
    option_set(mi_option_page_max_reclaim, 0);
    option_set(mi_option_page_full_retain, 0);
    option_set(mi_option_generic_collect, TIDY_PERIOD_ALLOCATIONS);
}

#[cfg(test)]
mod tests {
    use std::{
        collections::HashSet,
        sync::{Barrier, Mutex},
    };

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

    /// Eight threads have a burst each, in turn. A cache keeps one block in sixteen.
    #[test]
    fn the_room_that_one_thread_has_freed_is_used_by_the_next() {
        const BLOCK_BYTES: usize = 20_000;
        const BURST_BLOCKS: usize = 800;
        share_pages();
        let (turn, all_done) = (Mutex::new(HashSet::new()), Barrier::new(8));
        let burst = || {
            let mut touched = turn.lock().unwrap();
            let blocks = Vec::from_iter((0..BURST_BLOCKS).map(|_| vec![1_u8; BLOCK_BYTES]));
            touched.extend(blocks.iter().map(|block| block.as_ptr().addr()));
            let cached = Vec::from_iter(blocks.into_iter().step_by(16));
            drop(touched);
            // A thread that ends gives up its pages anyway.
            all_done.wait();
            drop(cached);
        };
        std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(burst))));
        let places = turn.into_inner().unwrap().len();
        assert!(places < 3 * BURST_BLOCKS, "blocks lay in {places} places");
    }

    /// As a store's files are merged, a cache's small entries make way for larger ones.
    #[test]
    #[should_panic(expected = "lie in the room that was freed")]
    fn known_issue_the_room_of_small_blocks_is_not_used_for_larger_ones() {
        const SMALL_BYTES: usize = 12_000;
        let small = Vec::from_iter((0..800).map(|_| vec![1_u8; SMALL_BYTES]));
        let places = Vec::from_iter(small.iter().map(|block| block.as_ptr().addr()));
        let _cached = Vec::from_iter(small.into_iter().step_by(16));
        let large = Vec::from_iter((0..100).map(|_| vec![1_u8; 4 * SMALL_BYTES]));
        let is_in_room = |block: &&Vec<u8>| {
            let is_near = |place: &usize| place.abs_diff(block.as_ptr().addr()) < SMALL_BYTES;
            places.iter().any(is_near)
        };
        let reused = large.iter().filter(is_in_room).count();
        assert!(reused >= 90, "{reused} lie in the room that was freed");
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn what_is_freed_between_what_lives_on_is_given_back() {
        // Each is too large to share one of the allocator's pages, and too small to fill a huge
        // page.
        let mut blocks: Vec<_> = (0..400).map(|_| vec![1_u8; 700 << 10]).collect();
        option_set(mi_option_arena_purge_min_size, SCRAP_KIBIBYTES);
        let before = machine::resident_bytes().unwrap();
        blocks
            .iter_mut()
            .step_by(2)
            .for_each(|block| *block = Vec::new());
        mimalloc::collect(true);
        let freed_mib = before.saturating_sub(machine::resident_bytes().unwrap()) >> 20;
        assert!(freed_mib > 100, "{freed_mib} MiB of 137");
    }
}
