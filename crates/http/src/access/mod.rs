//! Who is asking, and whether they may.
//!
//! Invariant: every handler that touches data takes a [`Principal`], which only the `guard` provides,
//! and the engine is had only in exchange for one (`QueryNode::query_within`). So a route that
//! was left outside the guard refuses everyone, and no query can forget a limit to some services.

pub mod browser;
mod gate;
pub mod guard;
mod keys;
mod limits;
pub mod me;
mod pending;
mod person;
pub mod policy;
mod principal;
mod roles;
mod services;
pub mod sign_on;

pub use self::{
    gate::{Gate, key_routes},
    keys::{InvalidKeys, Key, Keys, Scope},
    limits::{Quota, WriteCharge},
    principal::{Forwarded, Principal, Scopes},
    services::Services,
};
