//! The allocator, and how much freed memory it may keep.
//!
//! mimalloc keeps freed pages for seconds, which saves faulting them in again but can double a busy node's size. No
//! budget sees those pages, so the nearer a node is to `--memory`, the sooner the allocator is told to give them back.

use std::{
    io,
    time::{Duration, Instant},
};

use mimalloc::{MiMalloc, option_get, option_set, sys::mi_option_purge_delay};

use crate::machine;

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// Within this of the limit, or a third of it, pages are kept only briefly. A steady load still reuses most of them.
const NEAR_BYTES_MIN: u64 = 512 << 20;
pub const BRIEFLY_MILLIS: i64 = 100;
/// Within this, or a quarter, none are kept, which costs a tenth of the rate of writes. It leaves room for a late look.
const CLOSE_BYTES_MIN: u64 = 320 << 20;
const LOOK_PERIOD: Duration = Duration::from_millis(25);
/// Keeping none itself brings the size down, so it has to outlast the reading that began it.
const THRIFT_PERIOD: Duration = Duration::from_secs(1);

/// On a thread of its own, which no busy runtime can delay.
pub fn keep_under(memory_bytes: u64) -> io::Result<()> {
    let near_bytes = memory_bytes.saturating_sub(NEAR_BYTES_MIN.max(memory_bytes / 3));
    let close_bytes = memory_bytes.saturating_sub(CLOSE_BYTES_MIN.max(memory_bytes / 4));
    let watch = move || {
        let usual_delay = option_get(mi_option_purge_delay);
        let mut last_close: Option<Instant> = None;
        loop {
            let resident_bytes = machine::resident_bytes().unwrap_or(0);
            metrics::gauge!("stratum_resident_bytes").set(resident_bytes as f64);
            if resident_bytes > close_bytes {
                if last_close.replace(Instant::now()).is_none() {
                    option_set(mi_option_purge_delay, 0);
                    mimalloc::collect(true);
                }
            } else if last_close.is_none_or(|close| close.elapsed() > THRIFT_PERIOD) {
                last_close = None;
                option_set(
                    mi_option_purge_delay,
                    if resident_bytes > near_bytes { BRIEFLY_MILLIS } else { usual_delay },
                );
            }
            std::thread::sleep(LOOK_PERIOD);
        }
    };
    std::thread::Builder::new().name("allocator".into()).spawn(watch).map(drop)
}
