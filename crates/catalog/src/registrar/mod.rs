//! Registrars keep two commits from storing one id, so that the leader need not see ids.
//!
//! A store's ids are divided into shards by their hashes. The leader assigns each shard to one process,
//! under a random *epoch*. That process is the shard's registrar, and has its index. A commit then has two phases:
//!
//! 1. Its sender *claims* its ids (`client`). Each registrar *grants* its part, unless an id is stored. If another
//!    commit has claimed one, it first waits for that to be decided.
//! 2. The leader applies the commit if every grant is of a current epoch, and adds it to the *id log*. Few ids are
//!    logged as they are. For many, the log only names the file, whose lineage has them.
//!
//! Each registrar follows that log (`follow`). It adds the ids of applied commits to its index, and only then frees the
//! claims of decided ones. It archives the index, and the leader makes each manifest durable. A new registrar begins with
//! that manifest, and reads the ids of the later commits from the log and its files.
//!
//! No two commits store one id, since:
//! - a claim that was granted ends only once its commit can be applied no more, and is in the index if it was;
//! - an epoch is one run of one process, so no claim is forgotten within it;
//! - a commit of an earlier epoch is refused, or is in the log before the next epoch begins.
//!
//! None of that rests on a clock. journal/registrars.md has the alternatives and the figures.

mod claims;
pub mod client;
mod file_reads;
mod follow;
mod hosted;
mod log;
mod messages;
mod room;
mod service;

pub use self::{
    follow::LeaderLink,
    hosted::Registrars,
    log::{LogEntry, LoggedFile, ShardSet, read_ids, times_of_unlogged},
    messages::{Assignment, Feed, Grant, Inquiry, Owner, Poll},
    room::{Admitted, IdRoom},
};
