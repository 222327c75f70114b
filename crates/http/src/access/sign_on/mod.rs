//! Signing in by OpenID Connect. journal/sign-on.md has the reasons.
//!
//! 1. `routes` sends the browser to the `provider`, which sends it back with a code.
//! 2. The node exchanges the code for an ID token, and checks that.
//! 3. It gives the browser a [`Session`]: who they are and their groups, under a `seal`.
//! 4. On each request, any node opens the seal, and looks the groups up in its file of keys.
//!
//! Nodes keep nothing of a session, unless it is ended early (`sign_outs`). The seal's key is derived from
//! the client's secret, which is not in the bucket, and the cluster's, which the provider does not have.

mod claims;
mod provider;
pub mod routes;
mod seal;
mod sign_outs;

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::FutureExt;
use http::{HeaderMap, StatusCode, header::COOKIE};
use serde::{Deserialize, Serialize};
use stratum_catalog::Catalog;
use stratum_saved::Library;
use url::Url;

pub use self::claims::Person;
use self::{
    provider::Provider,
    seal::{Seal, Sealed, Seconds},
    sign_outs::{Realm, SignOuts},
};
use crate::failure::Failure;

const SESSION_COOKIE: &str = "stratum_session";

/// As the flags give it.
pub struct SignOnConfig {
    /// Exactly as the provider spells it.
    pub issuer: String,
    pub client_id: String,
    pub client_secret: String,
    /// The claim that lists a person's groups.
    pub groups_claim: String,
    pub session_lifetime: Duration,
    /// Where browsers reach the nodes. Without it, each request's `Host` says.
    pub public_url: Option<Url>,
    pub has_tls: bool,
}

/// A node's part in signing in.
pub struct SignOn {
    config: SignOnConfig,
    provider: Provider,
    /// Once the node has reached its store.
    opened: OnceLock<(Seal, Arc<SignOuts>)>,
}

/// One sign-in.
#[derive(Serialize, Deserialize)]
pub struct Session {
    id: u64,
    /// As it was when the session began.
    #[serde(flatten)]
    realm: Realm,
    /// With only the groups that the file of keys listed then, since a cookie is small.
    #[serde(flatten)]
    pub person: Person,
}

impl Sealed for Session {
    /// It lets scanners find a token that has leaked.
    const PREFIX: &str = "stratum_session_";
}

impl SignOn {
    /// It does not call the provider, so a node starts, and sessions hold, while that is down.
    pub fn new(config: SignOnConfig) -> Result<Self, String> {
        Ok(Self {
            provider: Provider::new(&config)?,
            config,
            opened: OnceLock::new(),
        })
    }

    pub(crate) fn open(&self, catalog: &Catalog, library: &Arc<Library>) {
        let of_cluster = catalog.peers().keys().derive("stratum 2027-01-08 sessions");
        let key = blake3::keyed_hash(&of_cluster, self.config.client_secret.as_bytes());
        let catalog = catalog.clone();
        let is_a_backup = Box::new(move || {
            let catalog = catalog.clone();
            async move {
                // Until then the place may be a backup that is yet to be copied whole, or restored.
                catalog.ready().await;
                catalog.is_a_backup().await.ok()
            }
            .boxed()
        });
        (self.opened).get_or_init(|| {
            (
                Seal(key.into()),
                SignOuts::new(library.clone(), is_a_backup),
            )
        });
    }

    /// A key that all nodes have, and that reading the bucket does not give.
    pub(crate) fn derive_key(&self, purpose: &str) -> Option<[u8; 32]> {
        Some(blake3::derive_key(purpose, &self.seal().ok()?.0))
    }

    pub(super) fn is_token(secret: &[u8]) -> bool {
        secret.starts_with(Session::PREFIX.as_bytes())
    }

    pub(super) fn token_in_cookie(headers: &HeaderMap) -> Option<&str> {
        cookie(headers, SESSION_COOKIE)
    }

    /// Whether or not it has been ended early.
    pub(super) fn unseal(&self, token: &[u8]) -> Result<(Session, Seconds), Failure> {
        let token = str::from_utf8(token).unwrap_or_default();
        self.seal()?.open(token, seal::now()).ok_or_else(has_ended)
    }

    pub(super) async fn session(&self, token: &[u8]) -> Result<Session, Failure> {
        let (session, _) = self.unseal(token)?;
        match self.opened()?.1.has(session.id, session.realm).await? {
            true => Err(has_ended()),
            false => Ok(session),
        }
    }

    fn seal(&self) -> Result<&Seal, Failure> {
        Ok(&self.opened()?.0)
    }

    fn opened(&self) -> Result<&(Seal, Arc<SignOuts>), Failure> {
        let starting = || Failure::unavailable("this node is starting, or cannot reach its store");
        self.opened.get().ok_or_else(starting)
    }
}

fn has_ended() -> Failure {
    let message = "this session has ended, or is not valid: sign in again";
    Failure::new(StatusCode::UNAUTHORIZED, message)
}

fn cookie<'h>(headers: &'h HeaderMap, name: &str) -> Option<&'h str> {
    let lines = headers.get_all(COOKIE).into_iter();
    let pairs = lines.flat_map(|line| line.as_bytes().split(|it| *it == b';'));
    let mut pairs = pairs.filter_map(|pair| str::from_utf8(pair).ok());
    pairs.find_map(|pair| pair.trim().strip_prefix(name)?.strip_prefix('='))
}
