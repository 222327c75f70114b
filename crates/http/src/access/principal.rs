//! Whoever a request is from, with their rights.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use http::{StatusCode, request::Parts};
use itertools::Itertools;
use stratum_model::Tenant;
use stratum_query::Owner;

use super::{Quota, Scope, Services};
use crate::failure::Failure;

/// The default has no scope, and sees all of the default tenant.
#[derive(Clone, Default)]
pub struct Principal {
    /// Who has proved to be asking, such as `key:ci` or `user:ann@example.com`. `None` on a node without keys.
    pub subject: Option<Arc<str>>,
    pub tenant: Tenant,
    /// Those that it could have chosen.
    pub tenants: Arc<[Tenant]>,
    pub scopes: Scopes,
    /// Those that the route's own scopes reach. The engine adds them to every scan. A route that tells of
    /// services in any other way must test them itself.
    pub services: Services,
    /// Queries are admitted, and memory is shared, fairly among a tenant's people. A client can choose
    /// this, so it decides nothing else.
    pub person: Arc<str>,
    /// The request says that nobody is waiting to read its answer.
    pub is_background: bool,
    pub quota: Quota,
}

/// Marks a request that a peer has let in. No client can set it.
#[derive(Clone)]
pub struct Forwarded(pub Principal);

/// The scopes that someone has in one tenant, each with the services that it reaches.
#[derive(Clone, Default)]
pub struct Scopes(Arc<[(Scope, Services)]>);

impl Scopes {
    /// Each of these reaches the same `services`.
    pub fn reaching(scopes: impl IntoIterator<Item = Scope>, services: &Services) -> Self {
        Self::from_iter(scopes.into_iter().map(|it| (it, services.clone())))
    }

    /// `None` if they lack the scope.
    pub fn reach(&self, scope: Scope) -> Option<&Services> {
        self.0.iter().find(|it| it.0 == scope).map(|it| &it.1)
    }
}

impl FromIterator<(Scope, Services)> for Scopes {
    fn from_iter<I: IntoIterator<Item = (Scope, Services)>>(scopes: I) -> Self {
        Self(scopes.into_iter().collect())
    }
}

impl Principal {
    /// Whether the scope reaches all that this request can see.
    pub fn may(&self, scope: Scope) -> bool {
        (self.scopes.reach(scope)).is_some_and(|it| it.covers(&self.services))
    }

    /// One of `scopes` is enough.
    pub fn require(&self, scopes: &[Scope]) -> Result<(), Failure> {
        if scopes.iter().any(|it| self.scopes.reach(*it).is_some()) {
            return Ok(());
        }
        let is_key = self
            .subject
            .as_ref()
            .is_none_or(|it| it.starts_with("key:"));
        let (holder, scopes) = (
            if is_key { "key" } else { "group" },
            scopes.iter().join(" or "),
        );
        let message = format!(
            "this needs a {holder} with the scope {scopes}, for the tenant {}",
            self.tenant
        );
        Err(Failure::new(StatusCode::FORBIDDEN, message))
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
