//! Counts each thread's allocations.
#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
};

thread_local! {
    /// Bytes allocated less bytes freed, since they were last entered in an account.
    pub(crate) static UNENTERED: Cell<isize> = const { Cell::new(0) };
}

/// Another allocator, counted. In a program without it, no job is seen to allocate anything.
pub struct Metered<A>(pub A);

#[inline(always)]
fn count(change: isize) {
    UNENTERED.set(UNENTERED.get().wrapping_add(change));
}

// SAFETY: every call goes unchanged to the inner allocator, and `count` neither allocates nor
// unwinds.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Metered<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        count(bytes as isize - layout.size() as isize);
        unsafe { self.0.realloc(block, layout, bytes) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { self.0.dealloc(block, layout) }
    }
}
