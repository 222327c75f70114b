//! Whoever a request is from, with their rights.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use http::{StatusCode, request::Parts};
use stratum_model::Tenant;
use stratum_query::Owner;

use super::{Quota, Scope, Services};
use crate::failure::Failure;

/// The default has no scope, and sees all of the default tenant.
#[derive(Clone, Default)]
pub struct Principal {
    /// Who has proved to be asking, such as `key:ci`. `None` on a node without keys.
    pub subject: Option<Arc<str>>,
    pub tenant: Tenant,
    pub scopes: Arc<[Scope]>,
    /// The engine adds these to every scan. A route that tells of services in any other way must test them itself.
    pub services: Services,
    /// Queries are admitted, and memory is shared, fairly among a tenant's people. A client can choose
    /// this, so it decides nothing else.
    pub person: Arc<str>,
    pub quota: Quota,
}

impl Principal {
    /// Scopes that reach beyond one's services are void for whoever is limited to some.
    pub fn may(&self, scope: Scope) -> bool {
        let is_limitable = matches!(scope, Scope::Read);
        self.scopes.contains(&scope) && (is_limitable || !self.services.is_limited())
    }

    /// Whose share of a pool it uses.
    pub fn owner(&self) -> Owner {
        Owner {
            tenant: self.tenant.to_string().into(),
            person: self.person.clone(),
        }
    }
}

impl<S: Sync> FromRequestParts<S> for Principal {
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
