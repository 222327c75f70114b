//! Decides on a request by its headers.

use std::{
    borrow::Cow,
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use axum::{Json, Router, routing::post};
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use http::{HeaderMap, StatusCode, header::AUTHORIZATION};
use parking_lot::Mutex;
use stratum_catalog::Catalog;
use stratum_model::Tenant;
use tokio::time::Instant;

use super::{
    Principal, Scopes, Services, browser,
    keys::{Key, KeyHash, Keys, Scope, hash_of},
    limits::{Quota, Usage},
    pending::{self, PendingKeys, Writer},
    roles::{self, AccessRole},
    sign_on::{Person, Session, SignOn},
};
use crate::failure::Failure;

/// How long the last good keys stay in force while their file is missing or invalid. It may be meant
/// to revoke one, so after that nobody is let in.
const UNUSABLE_TIME_MAX: Duration = Duration::from_secs(60);

/// Chooses among the tenants that a caller has.
const TENANT: &str = "stratum-tenant";

/// Who is let in. Clones are the same gate.
#[derive(Clone)]
pub struct Gate {
    mode: Mode,
    pub sign_on: Option<Arc<SignOn>>,
}

#[derive(Clone)]
enum Mode {
    ThisMachine,
    Anyone,
    Keys(Arc<Mutex<Keyed>>, Arc<PendingKeys>),
}

#[derive(Default)]
struct Keyed {
    keys: Keys,
    /// Since when their file has been missing or invalid.
    unusable_since: Option<Instant>,
    /// A key that was here and has gone is revoked, whatever a peer says.
    ever_listed: HashSet<KeyHash>,
    /// Only of tenants that have had a key.
    usage: HashMap<Tenant, Arc<Usage>>,
}

impl Gate {
    fn of(mode: Mode) -> Self {
        Self {
            mode,
            sign_on: None,
        }
    }

    /// It lets people in too, by the groups in its file of keys.
    pub fn with_sign_on(self, sign_on: Option<SignOn>) -> Self {
        Self {
            sign_on: sign_on.map(Arc::new),
            ..self
        }
    }

    /// For a node that listens on loopback.
    pub fn for_this_machine() -> Self {
        Self::of(Mode::ThisMachine)
    }

    pub fn for_anyone() -> Self {
        Self::of(Mode::Anyone)
    }

    /// The gate, which lets nobody in so far, and the function that sets its keys, or with `None` says
    /// that their file is unusable. `read_file` gives what that file holds at the moment.
    pub fn for_keys(
        read_file: impl Fn() -> Option<String> + Send + Sync + 'static,
    ) -> (Self, impl Fn(Option<Keys>) + Clone + Send + Sync + 'static) {
        let keyed = Arc::<Mutex<Keyed>>::default();
        let gate = Self::of(Mode::Keys(
            keyed.clone(),
            PendingKeys::new(read_file).into(),
        ));
        (gate, move |keys| keyed.lock().set(keys))
    }

    /// Fails while nobody can be let in, for want of a usable file of keys.
    pub(crate) fn check_usable(&self) -> Result<(), Failure> {
        match &self.mode {
            Mode::Keys(keyed, _) => keyed.lock().check_usable(),
            _ => Ok(()),
        }
    }

    pub(super) async fn writers(&self) -> Vec<Writer> {
        let Mode::Keys(keyed, pending) = &self.mode else {
            return Vec::new();
        };
        let in_file = pending.in_file().await.unwrap_or_default();
        let mut writers = HashSet::<_>::from_iter(in_file.iter().cloned());
        writers.extend(keyed.lock().keys.writers());
        Vec::from_iter(writers)
    }

    /// Whether this request may have a key whose right to write, or to write for more services, has yet to reach this node.
    pub(super) async fn awaits_key(&self, headers: &HeaderMap, catalog: Option<&Catalog>) -> bool {
        let (Mode::Keys(keyed, pending), Ok(secret)) =
            (&self.mode, secret_for(headers, &[Scope::Write]))
        else {
            return false;
        };
        let key = hash_of(&secret);
        let (is_settled, present) = {
            let keyed = keyed.lock();
            match keyed.keys.find(&secret) {
                Some(known) => (
                    (headers.get(TENANT)).is_some_and(|it| it != known.tenant.as_str()),
                    known.writable().cloned(),
                ),
                None => (keyed.ever_listed.contains(&key), None),
            }
        };
        !is_settled && pending.may_gain(&key, present.as_ref(), catalog).await
    }

    /// Those of a person's groups that give them a role. It fails if there is none.
    pub(super) fn listed_groups(&self, person: &Person) -> Result<Vec<String>, Failure> {
        let Mode::Keys(keyed, _) = &self.mode else {
            return Ok(Vec::new());
        };
        let keyed = keyed.lock();
        let roles = keyed.roles_of(person)?;
        let mut groups = person.groups.clone();
        groups.retain(|group| roles.iter().any(|it| it.name == *group));
        Ok(groups)
    }

    /// Whether this value of the header `Authorization` has a key or a session, with whatever scopes.
    pub fn knows_key(&self, authorization: &[u8]) -> bool {
        match (&self.mode, secret_of(authorization)) {
            (Mode::Keys(keyed, _), Some((secret, _))) => {
                keyed.lock().keys.find(&secret).is_some()
                    || self.sign_on.iter().any(|it| it.unseal(&secret).is_ok())
            }
            _ => false,
        }
    }

    /// Who it is, with their rights on a route that takes any of these `scopes`. They may have none of them.
    pub async fn identify(
        &self,
        headers: &HeaderMap,
        scopes: &[Scope],
    ) -> Result<Principal, Failure> {
        let tenant = headers
            .get(TENANT)
            .map(|it| String::from_utf8_lossy(it.as_bytes()).parse());
        let tenant: Option<Tenant> = tenant.transpose().map_err(Failure::invalid)?;
        match &self.mode {
            Mode::Keys(keyed, _) => {
                let secret = secret_for(headers, scopes)?;
                let session = match self.sign_on.as_ref().filter(|_| SignOn::is_token(&secret)) {
                    Some(sign_on) => Some(sign_on.session(&secret).await?),
                    None => None,
                };
                return keyed.lock().identify(&secret, session, tenant, scopes);
            }
            _ if tenant.is_some_and(|it| it != Tenant::default()) => {
                return Err(Failure::new(
                    StatusCode::FORBIDDEN,
                    "a node without keys has only the tenant default",
                ));
            }
            Mode::ThisMachine => {
                browser::check_host(headers)?;
                check_not_proxied(headers)?;
            }
            Mode::Anyone => {}
        }
        browser::check_origin(headers, "a node without keys does not answer")?;
        Ok(Principal {
            scopes: Scopes::reaching(Scope::ALL, &Services::default()),
            ..Principal::default()
        })
    }
}

/// Tells peers the keys that may write here, or soon will.
pub fn key_routes(gate: Gate) -> Router {
    let writers = async move || Json(gate.writers().await);
    Router::new().route(pending::PATH, post(writers))
}

impl Keyed {
    fn set(&mut self, keys: Option<Keys>) {
        let Some(keys) = keys else {
            self.unusable_since.get_or_insert_with(Instant::now);
            return;
        };
        self.ever_listed.extend(keys.listed());
        (self.keys, self.unusable_since) = (keys, None);
        self.usage.values().for_each(|usage| usage.forgive_writes());
    }

    fn check_usable(&self) -> Result<(), Failure> {
        match self.unusable_since {
            Some(since) if since.elapsed() >= UNUSABLE_TIME_MAX => Err(Failure::unavailable(
                "this node's --keys has been missing or invalid for over a minute: its log says why",
            )),
            _ => Ok(()),
        }
    }

    fn roles_of(&self, person: &Person) -> Result<Vec<&AccessRole>, Failure> {
        let roles = Some(self.keys.roles_of(person)).filter(|it| !it.is_empty());
        let message = || {
            format!(
                "{} is in no group that this Stratum lets in, or has been revoked",
                person.name
            )
        };
        roles.ok_or_else(|| Failure::new(StatusCode::FORBIDDEN, message()))
    }

    fn identify(
        &mut self,
        secret: &[u8],
        session: Option<Session>,
        tenant: Option<Tenant>,
        scopes: &[Scope],
    ) -> Result<Principal, Failure> {
        self.check_usable()?;
        // OTLP clients drop their data on a 401, and a file is mostly empty because its writer is slow or
        // has failed.
        if self.keys.is_empty() && scopes == [Scope::Write] {
            return Err(Failure::unavailable(
                "this node's --keys lists no key just now",
            ));
        }
        let mut principal = match (session, self.keys.find(secret).map(Key::role)) {
            (Some(Session { person, .. }), _) => {
                let roles = self.roles_of(&person)?;
                roles::principal(
                    format!("user:{}", person.name).into(),
                    &roles,
                    tenant,
                    scopes,
                )
            }
            (None, Some(role)) => roles::principal(
                format!("key:{}", role.name).into(),
                &[&role],
                tenant,
                scopes,
            ),
            (None, None) => {
                return Err(unauthorized(
                    "this key is not known, or has been revoked or has expired",
                ));
            }
        };
        if principal.require(scopes).is_ok() {
            principal.quota = Quota {
                tenant: principal.tenant.clone(),
                limits: self.keys.limits(&principal.tenant),
                usage: self
                    .usage
                    .entry(principal.tenant.clone())
                    .or_default()
                    .clone(),
            };
        }
        Ok(principal)
    }
}

/// A node without keys trusts whoever is on its machine, and a proxy there speaks for others.
fn check_not_proxied(headers: &HeaderMap) -> Result<(), Failure> {
    const ADDED_BY_PROXIES: [&str; 6] = [
        "forwarded",
        "via",
        "x-forwarded-for",
        "x-forwarded-host",
        "x-forwarded-proto",
        "x-real-ip",
    ];
    match ADDED_BY_PROXIES
        .iter()
        .find(|it| headers.contains_key(**it))
    {
        Some(name) => Err(Failure::new(
            StatusCode::FORBIDDEN,
            format!(
                "this request has the header {name}, and a node without keys answers none that a proxy passes on: pass --keys or --no-auth"
            ),
        )),
        None => Ok(()),
    }
}

/// A browser adds a password that it was once given to any site's requests. So only routes that need nothing
/// but `write` take one. It adds cookies likewise, so a session's counts only from our own pages.
pub(super) fn secret_for<'h>(
    headers: &'h HeaderMap,
    scopes: &[Scope],
) -> Result<Cow<'h, [u8]>, Failure> {
    let authorization = headers.get(AUTHORIZATION).map(|it| it.as_bytes());
    match authorization.and_then(secret_of) {
        Some((secret, is_bearer)) if is_bearer || scopes == [Scope::Write] => Ok(secret),
        None if let Some(token) = SignOn::token_in_cookie(headers) => {
            browser::check_origin(headers, "a session does not hold for")
                .map(|()| token.as_bytes().into())
        }
        _ => Err(unauthorized(
            "this node needs a key, in the header Authorization: Bearer KEY",
        )),
    }
}

/// Has a password count as a key, for a route whose policy says so. Like a cookie, it does not from another site's page.
pub(super) fn take_password_for_key(headers: &mut HeaderMap) {
    let secret = (headers.get(AUTHORIZATION)).and_then(|it| secret_of(it.as_bytes()));
    if let Some((secret, false)) = secret
        && browser::check_origin(headers, "").is_ok()
        && let Ok(bearer) = [b"Bearer ", &*secret].concat().try_into()
    {
        headers.insert(AUTHORIZATION, bearer);
    }
}

/// With whether it came as `Bearer`. Shippers for other stores send `Basic` or `ApiKey`, with any name before it.
fn secret_of(authorization: &[u8]) -> Option<(Cow<'_, [u8]>, bool)> {
    let (scheme, credentials) = str::from_utf8(authorization).ok()?.split_once(' ')?;
    let credentials = credentials.trim_ascii().as_bytes();
    let after_name = || {
        let mut pair = BASE64.decode(credentials).ok()?;
        let colon = pair.iter().position(|it| *it == b':')?;
        Some(Cow::Owned(pair.split_off(colon + 1)))
    };
    match &*scheme.to_ascii_lowercase() {
        "bearer" => Some((credentials.into(), true)),
        "basic" => Some((after_name()?, false)),
        "apikey" => Some((after_name().unwrap_or(credentials.into()), false)),
        _ => None,
    }
}

fn unauthorized(message: &str) -> Failure {
    Failure::new(StatusCode::UNAUTHORIZED, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_last_good_keys_outlast_their_file_by_a_minute() {
        let (secret, key) = Key::generate(Tenant::default(), vec![Scope::Read]);
        let headers =
            HeaderMap::from_iter([(AUTHORIZATION, format!("Bearer {secret}").parse().unwrap())]);
        let (gate, set_keys) = Gate::for_keys(|| None);
        let refusal = async || {
            gate.identify(&headers, &[Scope::Read])
                .await
                .err()
                .map(|it| it.status.as_u16())
        };
        let pass = async |seconds| tokio::time::advance(Duration::from_secs(seconds)).await;

        set_keys(key.to_toml().parse().ok());
        set_keys(None);
        pass(59).await;
        assert_eq!(refusal().await, None);
        // Another bad file does not start the minute again.
        set_keys(None);
        pass(1).await;
        assert_eq!(refusal().await, Some(503));
        assert!(gate.check_usable().is_err());
        set_keys(key.to_toml().parse().ok());
        assert_eq!(refusal().await, None);
    }

    #[tokio::test]
    async fn a_node_that_cannot_ask_its_peers_calls_no_key_unknown() {
        let headers = HeaderMap::from_iter([(AUTHORIZATION, "Bearer new".parse().unwrap())]);
        let (gate, _) = Gate::for_keys(|| None);
        assert!(gate.awaits_key(&headers, None).await);
    }
}
