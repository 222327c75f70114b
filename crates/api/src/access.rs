//! Who is asking. Every handler that touches data takes a [`Caller`], and no other code names a tenant.

use std::convert::Infallible;

use axum::extract::FromRequestParts;
use http::request::Parts;
use stratum_model::Tenant;

pub struct Caller(pub Tenant);

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Infallible;

    /// A node without keys has one tenant.
    async fn from_request_parts(_: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self(Tenant::default()))
    }
}
