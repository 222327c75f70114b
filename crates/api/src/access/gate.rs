//! Decides on a request by its headers.

use std::{collections::HashMap, sync::Arc};

use http::{HeaderMap, StatusCode, header::AUTHORIZATION};
use parking_lot::Mutex;
use stratum_model::Tenant;

use super::{
    browser,
    keys::{Keys, Scope},
    limits::{Allowance, Usage},
};
use crate::failure::Failure;

/// Who is let in. Clones are the same gate.
#[derive(Clone)]
pub struct Gate(Mode);

#[derive(Clone)]
enum Mode {
    ThisMachine,
    Anyone,
    Keys(Arc<Mutex<Keyed>>),
}

#[derive(Default)]
struct Keyed {
    keys: Keys,
    /// Only of tenants that have had a key.
    usage: HashMap<Tenant, Arc<Usage>>,
}

/// What a request that was let in may do.
#[derive(Clone)]
pub struct Grant {
    pub tenant: Tenant,
    pub is_admin: bool,
    pub has_key: bool,
    pub allowance: Allowance,
}

impl Gate {
    /// For a node that listens on loopback.
    pub fn for_this_machine() -> Self {
        Self(Mode::ThisMachine)
    }

    pub fn for_anyone() -> Self {
        Self(Mode::Anyone)
    }

    /// The gate, which lets nobody in so far, and the function that sets its keys.
    pub fn for_keys() -> (Self, impl Fn(Keys) + Send + Sync + 'static) {
        let keyed = Arc::<Mutex<Keyed>>::default();
        (Self(Mode::Keys(keyed.clone())), move |keys| {
            let mut keyed = keyed.lock();
            keyed.keys = keys;
            keyed
                .usage
                .values()
                .for_each(|usage| usage.forgive_writes());
        })
    }

    /// Whether this value of the header `Authorization` has a key, with whatever scopes.
    pub fn knows_key(&self, authorization: &[u8]) -> bool {
        match (&self.0, secret_of(authorization)) {
            (Mode::Keys(keyed), Some(secret)) => keyed.lock().keys.find(secret).is_some(),
            _ => false,
        }
    }

    /// One of `scopes` is enough.
    pub(super) fn admit(&self, headers: &HeaderMap, scopes: &[Scope]) -> Result<Grant, Failure> {
        match &self.0 {
            Mode::Keys(keyed) => return keyed.lock().admit(bearer(headers)?, scopes),
            Mode::ThisMachine => browser::check_host(headers)?,
            Mode::Anyone => {}
        }
        browser::check_origin(headers)?;
        Ok(Grant {
            tenant: Tenant::default(),
            is_admin: true,
            has_key: false,
            allowance: Allowance::default(),
        })
    }
}

impl Keyed {
    fn admit(&mut self, secret: &[u8], scopes: &[Scope]) -> Result<Grant, Failure> {
        // OTLP clients drop their data on a 401, and a file is mostly empty because its writer is slow or
        // has failed.
        if self.keys.count() == 0 && scopes == [Scope::Write] {
            return Err(Failure::unavailable(
                "this node's --keys lists no key just now",
            ));
        }
        let key = self
            .keys
            .find(secret)
            .ok_or_else(|| unauthorized("this key is not known, or has been revoked"))?;
        if !scopes.iter().any(|scope| key.scopes.contains(scope)) {
            let wanted = scopes
                .iter()
                .map(Scope::to_string)
                .collect::<Vec<_>>()
                .join(" or ");
            return Err(Failure::new(
                StatusCode::FORBIDDEN,
                format!("this needs a key with the scope {wanted}"),
            ));
        }
        let (tenant, is_admin) = (key.tenant.clone(), key.scopes.contains(&Scope::Admin));
        let usage = self.usage.entry(tenant.clone()).or_default().clone();
        let allowance = Allowance {
            limits: self.keys.limits(&tenant),
            usage,
        };
        Ok(Grant {
            tenant,
            is_admin,
            has_key: true,
            allowance,
        })
    }
}

fn bearer(headers: &HeaderMap) -> Result<&[u8], Failure> {
    let secret = (headers.get(AUTHORIZATION)).and_then(|value| secret_of(value.as_bytes()));
    secret.ok_or_else(|| {
        unauthorized("this node needs a key, in the header Authorization: Bearer KEY")
    })
}

fn secret_of(authorization: &[u8]) -> Option<&[u8]> {
    let (scheme, secret) = authorization.split_at_checked("bearer ".len())?;
    scheme
        .eq_ignore_ascii_case(b"bearer ")
        .then(|| secret.trim_ascii())
}

fn unauthorized(message: &str) -> Failure {
    Failure::new(StatusCode::UNAUTHORIZED, message)
}
