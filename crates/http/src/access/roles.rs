//! From the roles that someone holds to their rights on one request. No I/O.
//!
//! A key holds one role, and a person one for each of their groups. Roles add up, but only scope by scope:
//! who may read everything and edit `cart` may not edit everything.

use std::sync::Arc;

use itertools::Itertools;
use serde::Deserialize;
use stratum_model::Tenant;

use super::{Principal, Scope, Scopes, Services};
use crate::audit;

/// As a `[[group]]` states it.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessRole {
    pub name: String,
    pub tenant: Tenant,
    pub scopes: Vec<Scope>,
    #[serde(default)]
    pub services: Services,
}

impl AccessRole {
    /// Scopes that reach beyond some services are void in a role that is limited to those.
    fn grants(&self, scope: Scope) -> bool {
        let is_limitable = matches!(scope, Scope::Read | Scope::Write | Scope::Edit);
        self.scopes.contains(&scope) && (is_limitable || !self.services.is_limited())
    }
}

/// For a route that takes any of the `wanted` scopes.
/// Without a `tenant` it is that of the first role, so that all routes agree.
pub fn principal(
    subject: Arc<str>,
    roles: &[&AccessRole],
    tenant: Option<Tenant>,
    wanted: &[Scope],
) -> Principal {
    let auditor = roles
        .iter()
        .any(|it| it.grants(Scope::Admin))
        .then(|| AccessRole {
            name: String::new(),
            tenant: audit::tenant(),
            scopes: vec![Scope::Read],
            services: Services::default(),
        });
    let roles = roles.iter().copied().chain(&auditor);
    let tenants: Arc<[_]> = roles.clone().map(|it| it.tenant.clone()).unique().collect();
    let tenant = tenant.or(tenants.first().cloned()).unwrap_or_default();
    let with_reach = |scope| {
        let granting = roles
            .clone()
            .filter(|it| it.tenant == tenant && it.grants(scope));
        granting.clone().next()?;
        Some((scope, Services::union(granting.map(|it| &it.services))))
    };
    let scopes = Scopes::from_iter(Scope::ALL.into_iter().filter_map(with_reach));
    Principal {
        subject: Some(subject),
        services: Services::union(wanted.iter().filter_map(|it| scopes.reach(*it))),
        scopes,
        tenant,
        tenants,
        ..Principal::default()
    }
}

#[cfg(test)]
mod tests {
    use super::{Scope::*, *};

    #[test]
    fn roles_add_up_within_a_tenant_and_a_scope() {
        let role = |tenant: &str, scopes: &[Scope], service: &str| AccessRole {
            name: String::new(),
            tenant: tenant.parse().unwrap(),
            scopes: scopes.to_vec(),
            services: Some(vec![service.to_owned()]).into(),
        };
        let roles = [
            &role("shop", &[Read, Edit, Admin, Purge, Metrics], "cart"),
            &role("shop", &[Read], "pay-*"),
            &role("shop", &[Write], "*"),
            &role("bank", &[Read], "*"),
        ];
        for (tenant, scope, expected) in [
            (None, Read, Some("cart pay-*")),
            (None, Edit, Some("cart")),
            (None, Write, Some("*")),
            (None, Admin, None),
            (None, Purge, None),
            (None, Metrics, None),
            (Some("bank"), Read, Some("*")),
            (Some("bank"), Edit, None),
            (Some("other"), Read, None),
            (Some("_audit"), Read, None),
        ] {
            let it = principal(
                "".into(),
                &roles,
                tenant.map(|it| it.parse().unwrap()),
                &[scope],
            );
            let services = it.services.patterns().map_or("*".into(), |it| it.join(" "));
            assert_eq!(
                it.may(scope).then_some(&*services),
                expected,
                "{tenant:?} {scope}"
            );
        }
    }
}
