//! Runs SQL in other processes, so that no statement can crash a node or take its memory.
//!
//! A worker is the node's own binary, started with an empty environment, a socket, and a limit on
//! its memory that the kernel enforces. It parses, plans and runs one statement at a time, and
//! reads no data itself: it sends `ScanRequest`s to the node, and gets Arrow batches back
//! (`protocol`).
//!
//! A statement starts in the pool of *shared* workers, which never wait for the bucket
//! (`statement`):
//!
//! 1. A worker runs it until it needs the results of some scans, names those, and is released.
//! 2. The node runs the scans to their end, and holds their results.
//! 3. The same worker carries on with those results, which mostly gives the answer. If that worker
//!    has died meanwhile, another plans the statement again.
//!
//! So a few workers serve thousands of statements that wait. One that needs more than a few
//! megabytes, or a quarter of a second of processor, moves to a *dedicated* worker (`dedicated`): a
//! new process with several threads and a folder to spill to, which gets batches as they are scanned,
//! yields to writes (`pacing`) and ends with the statement. If it joins or groups many rows, the other query
//! nodes each start one too (`shuffle`). `large` says what is tried when one fails.
//!
//! Invariants:
//!
//! - A worker is killed when its statement is dropped, as it is at the deadline (`process`).
//! - All workers together stay within what the node leaves of its memory (`monitor`).
//! - An answer ends well only when the worker has said that it is whole. A worker that dies means
//!   that the statement starts again on the same snapshot, or fails.

mod dedicated;
mod large;
mod monitor;
mod pacing;
mod pieces;
mod plain;
mod pool;
mod process;
mod protocol;
mod serve;
mod shuffle;
mod statement;

pub use self::{
    pool::{Config, Pool},
    serve::serve,
    shuffle::Invitation,
    statement::Statement,
};
