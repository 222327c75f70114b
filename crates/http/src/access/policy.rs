//! What a route needs, as the route itself declares it.
//!
//! Invariant: nothing is inferred from a path or a method, and there is no default. A route cannot
//! be added without a [`Policy`], which the layers around it then find among the request's
//! extensions.

use std::{collections::HashMap, sync::Arc};

use axum::{
    extract::{MatchedPath, Request, State},
    response::{IntoResponse, Response},
};
use http::{HeaderMap, Method};

use super::keys::Scope;
use crate::failure::Failure;

/// What a client accepts to get [`Delivery::Progressive`].
pub const PROGRESSIVE_MEDIA_TYPE: &str = "application/x-ndjson";

/// Words a refusal for a route's clients, given the headers of their request.
pub type Refuse = fn(Failure, &HeaderMap) -> Response;

/// Who may call a route, and how it is treated.
#[derive(Clone, Copy)]
pub struct Policy {
    pub kind: Kind,
    pub refuse: Refuse,
    /// Its clients may give their key as Basic's password, though it does not only write.
    pub takes_password: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Needs no key.
    Public,
    /// Stores records, and needs `write`. A final refusal is counted as dropped data.
    Write,
    /// Needs `read`, and a place among the tenant's concurrent queries. It must change nothing,
    /// since it may run twice, or on a peer.
    Query(Delivery),
    /// Needs any one of these scopes. It runs once, on the node that was asked.
    Control(&'static [Scope]),
}

/// How a query's answer comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Once, when it is complete.
    Whole,
    /// With previews, if the client accepts those. See `progressive`.
    Progressive,
    /// When there are new rows, so being slow is no sign of a sick node.
    Tail,
}

impl Policy {
    /// For a route that words its refusals in its own way.
    pub const fn new(kind: Kind, refuse: Refuse) -> Self {
        Self {
            kind,
            refuse,
            takes_password: false,
        }
    }

    /// For a route whose failures are Stratum's own JSON.
    pub const fn json(kind: Kind) -> Self {
        Self::new(kind, |failure, _| failure.into_response())
    }
}

impl Kind {
    /// Any one is enough.
    pub fn scopes(self) -> &'static [Scope] {
        match self {
            Self::Public => &[],
            Self::Write => &[Scope::Write],
            Self::Query(_) => &[Scope::Read],
            Self::Control(scopes) => scopes,
        }
    }
}

/// Each route's policies, by the pattern that the router matches, so that no spelling of a path can
/// pass for another.
#[derive(Default)]
pub struct Policies(HashMap<String, Vec<(Method, Policy)>>);

impl Policies {
    pub fn declare(&mut self, method: Method, path: &str, policy: Policy) {
        let declared = self.0.entry(path.to_owned()).or_default();
        declared.push((method, policy));
    }

    /// A method that the path lacks is judged as its first, and then gets the router's 405.
    fn of(&self, method: &Method, path: &str) -> Option<Policy> {
        let method = if method == Method::HEAD {
            &Method::GET
        } else {
            method
        };
        let declared = self.0.get(path)?;
        let exact = declared.iter().find(|(it, _)| it == method);
        exact.or(declared.first()).map(|(_, policy)| *policy)
    }
}

/// The outermost layer: it puts the route's [`Policy`] among the request's extensions.
pub async fn attach(State(policies): State<Arc<Policies>>, mut request: Request) -> Request {
    let path = request.extensions().get::<MatchedPath>();
    if let Some(policy) = path.and_then(|path| policies.of(request.method(), path.as_str())) {
        request.extensions_mut().insert(policy);
    }
    request
}
