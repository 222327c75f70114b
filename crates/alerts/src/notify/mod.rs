//! Tells receivers what their `receipts` lack, once that has been written.

pub mod delivery;
pub mod drain;
pub mod message;
pub mod notifier;
pub mod receipts;
