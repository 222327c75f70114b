//! What every route shares: who may call it, the audit trail, its description and its failures.
//!
//! Each failure becomes a status in one place, [`failure`], and each request gets its tenant in one
//! place, [`access`].

pub mod access;
pub mod audit;
pub mod body;
pub mod failure;
pub mod grpc;
mod node;
pub mod openapi;
pub mod outcome;

pub use node::{Node, Parts, lacks_role};
