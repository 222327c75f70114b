//! Gives back the freed memory that no delay of the allocator's would.
//!
//! mimalloc returns only huge pages that are wholly free. The scraps between what lives on stay resident, and each burst
//! of queries leaves more of them: 150 MiB of a node of 1 GiB within 40 minutes, and still rising.

use std::{io, time::Duration};

use mimalloc::{
    option_get, option_set,
    sys::{mi_option_arena_purge_min_size, mi_option_purge_delay},
};

use crate::allocator::BRIEFLY_MILLIS;

/// A sweep breaks up huge pages, which are then dearer to fault in. So it is rare, and only for a node short of room.
const PERIOD: Duration = Duration::from_secs(30);
/// The allocator's own unit.
const SCRAP_KIBIBYTES: i64 = 64;

pub fn keep_sweeping() -> io::Result<()> {
    let watch = || {
        loop {
            std::thread::sleep(PERIOD);
            let is_short_of_room = option_get(mi_option_purge_delay) <= BRIEFLY_MILLIS;
            if is_short_of_room {
                sweep();
            }
        }
    };
    std::thread::Builder::new().name("scraps".into()).spawn(watch).map(drop)
}

fn sweep() {
    let usual_size = option_get(mi_option_arena_purge_min_size);
    option_set(mi_option_arena_purge_min_size, SCRAP_KIBIBYTES);
    mimalloc::collect(true);
    option_set(mi_option_arena_purge_min_size, usual_size);
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::machine::resident_bytes;

    #[test]
    fn what_is_freed_between_what_lives_on_is_given_back() {
        // Each is too large to share one of the allocator's pages, and too small to fill a huge page.
        let mut blocks: Vec<_> = (0..400).map(|_| vec![1_u8; 700 << 10]).collect();
        let before = resident_bytes().unwrap();
        blocks.iter_mut().step_by(2).for_each(|block| *block = Vec::new());
        sweep();
        let freed_mib = before.saturating_sub(resident_bytes().unwrap()) >> 20;
        assert!(freed_mib > 100, "{freed_mib} MiB of 137");
    }
}
