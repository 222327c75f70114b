//! The allocator, and how much freed memory it may keep.
//!
//! mimalloc keeps freed pages for seconds, which saves faulting them in again but can double a busy node's size. No
//! budget sees those pages, so near `--memory` the allocator is told to give them back at once.

use std::{
    io,
    time::{Duration, Instant},
};

use mimalloc::{MiMalloc, option_get, option_set, sys::mi_option_purge_delay};

use crate::machine;

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// On a crowded machine a look can come late, and pages freed before it are slow to go.
const MARGIN_BYTES_MIN: u64 = 512 << 20;
const LOOK_PERIOD: Duration = Duration::from_millis(25);
/// Thrift itself brings the size down, so it has to outlast the reading that began it.
const THRIFT_PERIOD: Duration = Duration::from_secs(10);

/// On a thread of its own, which no busy runtime can delay.
pub fn keep_under(memory_bytes: u64) -> io::Result<()> {
    let near_bytes = memory_bytes.saturating_sub(MARGIN_BYTES_MIN.max(memory_bytes / 3));
    let watch = move || {
        let usual_delay = option_get(mi_option_purge_delay);
        let mut last_near: Option<Instant> = None;
        loop {
            let resident_bytes = machine::resident_bytes().unwrap_or(0);
            metrics::gauge!("stratum_resident_bytes").set(resident_bytes as f64);
            if resident_bytes > near_bytes {
                if last_near.replace(Instant::now()).is_none() {
                    option_set(mi_option_purge_delay, 0);
                    mimalloc::collect(true);
                }
            } else if last_near.take_if(|near| near.elapsed() > THRIFT_PERIOD).is_some() {
                option_set(mi_option_purge_delay, usual_delay);
            }
            std::thread::sleep(LOOK_PERIOD);
        }
    };
    std::thread::Builder::new().name("allocator".into()).spawn(watch).map(drop)
}
