//! The core: a rule's state and a window's rows in, alerts that begin and end out. No I/O, no clocks.
//!
//! `evaluate` is the one step by which a window changes a `state`. The present, a catch-up after an outage, an edit, a
//! `replay` of past windows and a preview all take it. `schedule` says which windows are due, and `merge` joins the
//! states of two owners.

pub mod alert;
pub mod announced;
pub mod backlog;
pub mod edits;
pub mod evaluate;
pub mod held_ends;
pub mod labels;
pub mod link;
pub mod loss;
pub mod memory;
pub mod merge;
pub mod mutes;
pub mod provisional;
pub mod reading;
pub mod redaction;
pub mod replay;
pub mod retries;
pub mod rule;
pub mod schedule;
pub mod state;
pub mod table;
pub mod windows;
