//! The allocator of every test binary that uses this crate. It counts what the thread of a case
//! holds, and feeds the meters as a node's does.
#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    io::Write,
};

use stratum_memory::Metered;

/// An allocator cannot unwind, so past this the process ends, before the machine suffers.
const BYTES_FATAL: isize = 2 << 30;

#[derive(Clone, Copy)]
struct Case {
    seed: u64,
    bytes: isize,
    peak_bytes: isize,
}

thread_local! {
    static CASE: Cell<Option<Case>> = const { Cell::new(None) };
}

/// The most that this thread held during `work`, beyond what it held before.
pub fn peak_bytes<T>(seed: u64, work: impl FnOnce() -> T) -> (T, usize) {
    CASE.set(Some(Case {
        seed,
        bytes: 0,
        peak_bytes: 0,
    }));
    let result = work();
    (
        result,
        CASE.take().map_or(0, |case| case.peak_bytes as usize),
    )
}

/// For work that is not under test, such as finding the right answer. It is still stopped before
/// the machine suffers.
pub fn uncounted<T>(work: impl FnOnce() -> T) -> T {
    let case = CASE.get();
    let (result, _) = peak_bytes(case.map_or(0, |case| case.seed), work);
    CASE.set(case);
    result
}

pub fn abort(seed: u64, how: &str) -> ! {
    // Straight to the stream, since what a test captures is lost with the process.
    let _ = writeln!(
        std::io::stderr(),
        "the case with STRATUM_FUZZ_SEED={seed} {how}"
    );
    std::process::abort()
}

fn count(change: isize) {
    let Some(Case {
        seed,
        bytes,
        peak_bytes,
    }) = CASE.take()
    else {
        return;
    };
    let bytes = bytes.saturating_add(change);
    if bytes > BYTES_FATAL {
        abort(
            seed,
            &format!(
                "asks for {bytes} bytes\n{}",
                std::backtrace::Backtrace::capture()
            ),
        );
    }
    CASE.set(Some(Case {
        seed,
        bytes,
        peak_bytes: peak_bytes.max(bytes),
    }));
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call goes unchanged to the system's allocator, and `count` does not unwind.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { Metered(System).alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { Metered(System).alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        count(bytes as isize - layout.size() as isize);
        unsafe { Metered(System).realloc(block, layout, bytes) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { Metered(System).dealloc(block, layout) }
    }
}
