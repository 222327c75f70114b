//! Who is asking, and whether they may.
//!
//! Invariant: every handler that touches data takes a [`Caller`], which only the `guard` provides,
//! and no other code names a tenant. So a route that was left outside the guard refuses everyone.

mod browser;
mod gate;
pub mod guard;
mod keys;
mod limits;
mod pending;
pub mod person;
pub mod policy;

use axum::extract::FromRequestParts;
use http::{StatusCode, request::Parts};
use stratum_model::Tenant;

pub use self::{
    gate::{Gate, Grant},
    keys::{InvalidKeys, Key, Keys, Scope},
    limits::Quota,
    pending::key_routes,
};
use crate::failure::Failure;

pub struct Caller(pub Tenant);

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Failure;

    async fn from_request_parts(request: &mut Parts, state: &S) -> Result<Self, Failure> {
        Ok(Self(
            Grant::from_request_parts(request, state).await?.tenant,
        ))
    }
}

impl<S: Sync> FromRequestParts<S> for Grant {
    type Rejection = Failure;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Failure> {
        let unguarded = || {
            Failure::new(
                StatusCode::FORBIDDEN,
                "this route checks no keys, which is a bug in Stratum",
            )
        };
        request.extensions.get().cloned().ok_or_else(unguarded)
    }
}
