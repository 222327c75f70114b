//! Shares a large scan among the query nodes. This is the part that knows nothing of what is
//! shared: who the peers are and how they are called (`peers`), what is said (`wire`), and who gets
//! what (`schedule`).
//!
//! The node that was asked prunes as ever, and cuts what is left into morsels. Once those add up to
//! more than a small query would read, `scan::scatter` sends the rest out in tasks. A peer
//! (`remote_tasks`) plans the same SQL, finds the same scan in it, and answers with what each
//! morsel yields: rows, or partial states. Files never change, so it needs no snapshot.
//! journal/fan-out.md has the reasons and the numbers.
//!
//! Invariant: a morsel is in one place at a time, and a reply counts whole or not at all. Whatever
//! goes wrong with a task, its morsels return to the queue, and in the end the asking node reads
//! them itself. So no row is lost or counted twice, and no error is a peer's word alone. Tested in
//! `tests/fan_out.rs`.

mod peers;
mod schedule;
mod wire;

pub(crate) use self::{
    peers::{QueryPeers, TaskFailure},
    schedule::{HERE, Schedule},
    wire::{
        Done, GroupRows, PATH, REPLY_BYTES_MAX, Refusal, RuntimeFilter, Split, Statement, Task,
        TaskReply, Yield,
    },
};
