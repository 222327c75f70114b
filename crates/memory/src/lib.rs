//! Measures the memory that a piece of work really holds, and stops the work that holds too much.
//!
//! Memory pools go by estimates, and an allocation that nobody estimated passes them by. This is the
//! bound behind them:
//!
//! 1. A request runs under a [`Meter`]. The allocator, [`Metered`], charges that meter for
//!    whatever the work allocates, on any thread.
//! 2. As meters grow, a [`Governor`] compares the process's resident size with its limit. Near the
//!    limit it stops the largest meter.
//! 3. Stopped work ends at its next poll or [`checkpoint`], which frees what it holds.
//!
//! An allocator can neither fail nor unwind, so work overshoots by what it allocates between two
//! checkpoints. A loop whose length depends on a request or on stored data should have one.
//!
//! Merges and flushes are held to pools of their own, by the same allocator ([`job`]).
#![warn(missing_docs)]

mod allocator;
mod governor;
pub mod job;
mod meter;

pub use self::{
    allocator::Metered,
    governor::{Governor, SMALL_PROCESS_BYTES},
    meter::{Meter, StopOnDrop, Stopped, checkpoint},
};

#[cfg(test)]
#[global_allocator]
static ALLOCATOR: Metered<std::alloc::System> = Metered(std::alloc::System);
