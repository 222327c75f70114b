//! Measures the memory that a job really holds, and stops the job when that is too much.
//!
//! What a merge needs depends on what its rows turn out to be, so every estimate is wrong for some
//! data. This needs none:
//!
//! 1. The global allocator ([`Metered`]) counts what each thread allocates and frees.
//! 2. A job runs on one thread, under an [`Account`] with a [`Pool`] that it may share with others.
//! 3. Code that grows with its input calls [`checkpoint`], which enters the count in the account.
//!    If the pool is overdrawn and the job holds more than it reserved, the job unwinds, which frees
//!    all that it holds, and [`Account::run`] returns [`Exceeded`].
//!
//! An allocator must not unwind, hence the checkpoints. One sees every allocation since the last,
//! wherever it was made, so a few in the lowest building blocks serve all the code above them.

#![warn(missing_docs)]

mod account;
mod allocator;

pub use account::{Account, Exceeded, Pool, checkpoint, checkpoint_before};
pub use allocator::Metered;
