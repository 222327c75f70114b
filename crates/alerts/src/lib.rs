//! Evaluates alert rules, and tells Alertmanager or a webhook when they fire.
//!
//! 1. A rule's `state` belongs to its name, which hashes to a `shard`: one object in the bucket, with one owner.
//!    `scheduler` follows the saved rules and the other nodes, and holds the shards that are this node's.
//! 2. A `runner` asks the search that some rules share, at each multiple of their period. `judging` takes the
//!    answer into each rule's state. `late` goes back to the windows that gained rows or were put off. If those
//!    rules have several owners, `sharing` has one of them search for all.
//! 3. The shard is written, on condition that nobody else has. If somebody has, the two copies `merge`.
//! 4. `delivery` sends each receiver the difference between the alerts and what it has confirmed.
//!
//! Invariants:
//!
//! - Each window up to a rule's `evaluated` has been judged, is in its `unjudged`, or was named in a failure.
//! - An alert stays in its rule's state until every receiver has confirmed its start and its end, or has them
//!   in a `spill`. Otherwise a failure says that the `backlog` was too large.
//! - Nothing is sent before it has been written, to the bucket or else to the node's disk, if either takes it.
//! - A rule is judged only by the revision that its state names, and a window again only by its first condition.
//!
//! So a fault can repeat a notification, or delay it, and does not lose it. `tests::simulation` checks that, and
//! journal/alerts.md and journal/alerts-by-name.md have the reasons.

mod alert;
mod announced;
mod backlog;
mod crossings;
mod delivery;
mod erasure;
mod judging;
mod late;
mod level_1;
mod link;
mod listing;
mod loss;
mod many_groups;
mod merge;
mod message;
mod node;
mod notifier;
mod preview;
mod provisional;
mod quota;
mod reading;
mod replay;
mod rule;
mod runner;
mod scheduler;
mod shard;
mod sharing;
mod spill;
mod state;
mod status;
mod stored;
#[cfg(test)]
mod tests;
mod windows;
mod writer;

pub use self::{
    erasure::sweep,
    loss::Purged,
    node::{Arrivals, Node, Question, Row, SearchError, Stamps, StateCopy, Table},
    notifier::{Notifier, Receiver, ReceiverKind},
    preview::{Preview, preview},
    reading::label_value,
    scheduler::{Control, run},
    sharing::SharedAnswer,
    status::{RuleStatus, statuses},
};
