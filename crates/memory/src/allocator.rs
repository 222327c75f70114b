//! Charges each allocation to the counter that is current on its thread.
//!
//! A *large* block, of 4 KiB or more, is credited to the counter that was charged for it, whoever
//! frees it. Scans free many buffers that the bucket's threads allocated, which would otherwise hide
//! their own. No two live large blocks start in the same 4 KiB of addresses, so a table with an
//! entry for each such page holds their owners, and the blocks themselves are unchanged.
//!
//! Small blocks are too many for that. Each thread keeps a running sum of them, and adds it to the
//! counter when it leaves that or reaches a checkpoint.
#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr,
    sync::{
        Arc,
        atomic::{
            AtomicPtr, AtomicUsize,
            Ordering::{AcqRel, Acquire, Relaxed, Release},
        },
    },
};

const PAGE_BITS: u32 = 12;
const LARGE_BYTES_MIN: usize = 1 << PAGE_BITS;
/// Of each of the table's two levels. Together they cover addresses of 48 bits.
const LEVEL_BITS: u32 = 18;

/// The owners of the large blocks in one GiB of addresses. Each holds a reference to its counter.
type Leaf = [AtomicPtr<Counter>; 1 << LEVEL_BITS];

static OWNERS: [AtomicPtr<Leaf>; 1 << LEVEL_BITS] =
    [const { AtomicPtr::new(ptr::null_mut()) }; 1 << LEVEL_BITS];

thread_local! {
    /// Null, or from an `Arc` that [`charging`] has borrowed.
    static CURRENT: Cell<*const Counter> = const { Cell::new(ptr::null()) };
    /// Allocated less freed, since the last [`flush`].
    static SMALL_BYTES: Cell<isize> = const { Cell::new(0) };
    /// Of blocks of any size, since they were last entered in a job's account.
    pub(crate) static UNENTERED: Cell<isize> = const { Cell::new(0) };
}

/// The bytes that were allocated under it, and are not yet freed.
#[derive(Debug, Default)]
pub(crate) struct Counter {
    large: AtomicUsize,
    small: AtomicUsize,
}

impl Counter {
    pub fn bytes(&self) -> usize {
        self.large.load(Relaxed) + self.small.load(Relaxed)
    }
}

/// Runs `work` with `counter` as the current one.
pub(crate) fn charging<T>(counter: &Arc<Counter>, work: impl FnOnce() -> T) -> T {
    struct Restore(*const Counter);
    impl Drop for Restore {
        fn drop(&mut self) {
            flush();
            CURRENT.set(self.0);
        }
    }
    flush();
    let _restore = Restore(CURRENT.replace(Arc::as_ptr(counter)));
    work()
}

/// Adds this thread's small blocks to the current counter.
pub(crate) fn flush() {
    let change = SMALL_BYTES.replace(0);
    // SAFETY: `charging` borrows the counter for as long as it is current.
    if let Some(counter) = unsafe { CURRENT.get().as_ref() }.filter(|_| change != 0) {
        // Freeing what others allocated earns no credit for later.
        let add = |bytes: usize| Some(bytes.saturating_add_signed(change));
        let _ = counter.small.fetch_update(Relaxed, Relaxed, add);
    }
}

/// The table's entry for a large block. `None` if its leaf does not exist and is not `to_be_made`.
fn owner_of(block: *mut u8, to_be_made: bool) -> Option<&'static AtomicPtr<Counter>> {
    let page = block.addr() >> PAGE_BITS;
    let slot = OWNERS.get(page >> LEVEL_BITS)?;
    if to_be_made && slot.load(Acquire).is_null() {
        // SAFETY: the layout is not empty, and zeros are null pointers.
        let new = unsafe { System.alloc_zeroed(Layout::new::<Leaf>()) };
        let set = slot.compare_exchange(ptr::null_mut(), new.cast(), AcqRel, Acquire);
        if set.is_err() && !new.is_null() {
            // SAFETY: it was allocated just now, and nobody else has seen it.
            unsafe { System.dealloc(new, Layout::new::<Leaf>()) };
        }
    }
    // SAFETY: a leaf is never freed.
    let leaf = unsafe { slot.load(Acquire).as_ref() }?;
    Some(&leaf[page % leaf.len()])
}

#[inline]
fn charge(block: *mut u8, bytes: usize) -> *mut u8 {
    UNENTERED.set(UNENTERED.get().wrapping_add(bytes as isize));
    if bytes < LARGE_BYTES_MIN {
        SMALL_BYTES.set(SMALL_BYTES.get().wrapping_add(bytes as isize));
    } else {
        charge_large(block, bytes);
    }
    block
}

fn charge_large(block: *mut u8, bytes: usize) {
    let counter = CURRENT.get();
    if !counter.is_null()
        && !block.is_null()
        && let Some(owner) = owner_of(block, true)
    {
        // SAFETY: it comes from an `Arc`, which `charging` borrows for as long as it is current.
        unsafe {
            Arc::increment_strong_count(counter);
            (*counter).large.fetch_add(bytes, Relaxed);
        }
        owner.store(counter.cast_mut(), Release);
    }
}

/// Must come before the block is freed, since another thread may then be given its address.
#[inline]
fn credit(block: *mut u8, bytes: usize) {
    UNENTERED.set(UNENTERED.get().wrapping_sub(bytes as isize));
    if bytes < LARGE_BYTES_MIN {
        SMALL_BYTES.set(SMALL_BYTES.get().wrapping_sub(bytes as isize));
    } else {
        credit_large(block, bytes);
    }
}

fn credit_large(block: *mut u8, bytes: usize) {
    let Some(owner) = owner_of(block, false) else {
        return;
    };
    let counter = owner.load(Acquire);
    if !counter.is_null() {
        owner.store(ptr::null_mut(), Release);
        // SAFETY: this takes over the reference that `charge_large` made for this block.
        let counter = unsafe { Arc::from_raw(counter) };
        counter.large.fetch_sub(bytes, Relaxed);
    }
}

/// A global allocator that feeds the meters. Without it they all read zero.
pub struct Metered<A>(pub A);

// SAFETY: every call goes unchanged to the inner allocator, and the counting does not unwind.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Metered<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        charge(unsafe { self.0.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        charge(unsafe { self.0.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        credit(block, layout.size());
        charge(unsafe { self.0.realloc(block, layout, bytes) }, bytes)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        credit(block, layout.size());
        unsafe { self.0.dealloc(block, layout) }
    }
}
