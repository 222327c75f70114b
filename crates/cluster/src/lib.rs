//! Scatter and gather: shares a scan among the query nodes, each file to its home (`homes`).
//!
//! 1. The node that was asked has each home open its files, and offers the morsels that are left to
//!    `scatter`. A scan of small files does neither.
//! 2. `schedule` queues each morsel for its home, and packs them into tasks.
//! 3. A task (`wire`) carries the `ScanRequest` as it is, and the row groups to read. `peers` sends
//!    it.
//! 4. The peer (`remote_tasks`) compiles the request, reads those row groups and answers with what
//!    each morsel yields: rows, or partial states. It plans no SQL, and since files never change it
//!    needs no snapshot.
//!
//! The newest files go another way, to the nodes that hold them in memory (`window_calls`). So do
//! the large segments of summaries, each to its home (`segment_calls`). A request that recurs goes to its
//! home whole (`whole_scans`).
//!
//! journal/fan-out.md has the reasons and the numbers.
//!
//! Invariant: a morsel is in one place at a time, and a reply counts whole or not at all. Whatever
//! goes wrong with a task, its morsels return to the queue, and in the end the asking node reads
//! them itself. So no row is lost or counted twice, and no error is a peer's word alone. Tested in
//! `query/src/tests/fan_out.rs`.

mod homes;
mod peers;
mod remote_tasks;
mod scatter;
mod schedule;
mod segment_calls;
mod whole_scans;
mod window_calls;
pub mod wire;

pub use self::{
    homes::{HERE, Homes},
    peers::QueryPeers,
    remote_tasks::RemoteTasks,
    whole_scans::WholeScans,
};
