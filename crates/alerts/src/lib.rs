//! Evaluates alert rules, and tells Alertmanager or a webhook when they fire.
//!
//! 1. `scheduler` reads the saved rules, puts those that can share a search into a `group`, and runs the groups that
//!    hash to this node.
//! 2. `runner` asks a group's search at each multiple of its period. `state` judges the answer.
//! 3. `notifier` sends what has changed, as `message` words it. Then the state is written to the bucket.
//!
//! Invariant: a state in the bucket holds every notification, up to its last evaluation, that a receiver has
//! not confirmed. Whoever takes the group over goes on from that evaluation. So a fault can repeat a
//! notification, or delay it, and does not lose it. journal/alerts.md has the reasons.

mod group;
mod message;
mod node;
mod notifier;
mod preview;
mod quota;
mod reading;
mod runner;
mod scheduler;
mod state;
mod status;
#[cfg(test)]
mod tests;

pub use self::{
    node::{Node, Question, Row, SearchError, Table},
    notifier::{Notifier, Receiver, ReceiverKind},
    preview::{Preview, preview},
    reading::label_value,
    scheduler::run,
    status::{RuleStatus, statuses},
};
