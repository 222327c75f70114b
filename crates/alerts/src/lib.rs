//! Evaluates alert rules, and tells Alertmanager or a webhook when they fire.
//!
//! 1. A rule's state belongs to its name, which hashes to a shard: one object in the bucket, with one owner.
//!    `run::scheduler` follows the saved rules and the other nodes, and holds the shards that are this node's.
//! 2. A `run::runner` runs the search that some rules share, at each multiple of their period, and `eval` takes the
//!    answer into each rule's state. `run::late` goes back to the windows that gained rows or were deferred.
//! 3. `store` writes the shard, on condition that nobody else has. If somebody has, the two copies merge.
//! 4. `notify` sends each receiver the difference between the alerts and what it has confirmed.
//!
//! Each of `eval`, `store`, `notify` and `run` imports only those before it.
//!
//! Invariants:
//!
//! - Each window up to a rule's `evaluated` has had a result, is deferred, or was named in a failure.
//! - An alert begins in a window only by the condition that first evaluated it, unless it is the newest.
//! - An alert stays in its rule's state until every receiver has confirmed its start and its end, or has them in a
//!   backlog in the bucket. Otherwise a failure says that it was lost.
//! - Nothing is sent before it has been written, to the bucket or else to the node's disk, if either takes it. A failure
//!   that only the disk has is deposited with a peer first.
//!
//! So a fault can repeat a notification, or delay it, and does not lose it. `tests::simulation` and
//! `tests::edit_simulation` check that. journal/alerts.md and the entries that follow it have the reasons.

mod eval;
mod node;
mod notify;
mod preview;
mod quota;
mod run;
mod status;
mod store;
#[cfg(test)]
mod tests;

pub use self::{
    eval::{
        labels::label_value,
        loss::Purged,
        table::{Mute, Question, Row, Table},
    },
    node::{Arrivals, Deposit, Node, SearchError, SharedAnswer, Stamps, StateCopy},
    notify::notifier::{Notifier, Receiver, ReceiverKind},
    preview::sampling::{Preview, preview},
    run::scheduler::{Control, run},
    status::{RuleStatus, statuses},
    store::erasure::sweep,
};
