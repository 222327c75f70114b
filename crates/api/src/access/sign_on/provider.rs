//! The identity provider: OpenID Connect's authorization code flow, with PKCE.

use std::{error::Error, time::Duration};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD as BASE64};
use futures::future::BoxFuture;
use http::StatusCode;
use itertools::Itertools;
use openidconnect::{
    AdditionalClaims, AsyncHttpClient, AuthorizationCode, ClientId, ClientSecret, CsrfToken,
    EndpointMaybeSet, EndpointNotSet, EndpointSet, HttpRequest, HttpResponse, IssuerUrl, Nonce,
    OAuth2TokenResponse, PkceCodeChallenge, PkceCodeVerifier, RedirectUrl, Scope, TokenResponse,
    UserInfoClaims,
    core::{CoreAuthenticationFlow, CoreClient, CoreGenderClaim, CoreProviderMetadata},
};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tokio::{sync::Mutex, time::Instant};
use url::{Host, Url};

use super::SignOnConfig;
use crate::failure::Failure;

const TIMEOUT: Duration = Duration::from_secs(20);
/// Anyone can begin to sign in, and must not be able to flood the provider. Its new signing keys wait no longer.
const DISCOVERY_LIFETIME: Duration = Duration::from_secs(10);

type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;

pub struct Provider {
    issuer: IssuerUrl,
    client_id: ClientId,
    client_secret: ClientSecret,
    groups_claim: String,
    http: Http,
    discovered: Mutex<Option<(Instant, Result<CoreProviderMetadata, Failure>)>>,
}

/// What ties the provider's answer to the browser that asked for it.
#[derive(Serialize, Deserialize)]
pub struct Challenge {
    pub state: CsrfToken,
    nonce: Nonce,
    verifier: PkceCodeVerifier,
    callback: RedirectUrl,
}

#[derive(Debug, Serialize, Deserialize)]
struct OtherClaims {
    #[serde(flatten)]
    all: Map<String, Value>,
}

impl AdditionalClaims for OtherClaims {}

impl Provider {
    pub fn new(config: &SignOnConfig) -> Result<Self, String> {
        let issuer = IssuerUrl::new(config.issuer.clone()).map_err(|it| it.to_string())?;
        let is_local = match issuer.url().host() {
            Some(Host::Domain(name)) => name == "localhost",
            Some(Host::Ipv4(address)) => address.is_loopback(),
            Some(Host::Ipv6(address)) => address.is_loopback(),
            None => false,
        };
        let http = reqwest::Client::builder()
            .timeout(TIMEOUT)
            .redirect(reqwest::redirect::Policy::none());
        let http = match issuer.url().scheme() {
            "https" => http,
            "http" if is_local => http.no_proxy().tls_certs_only([]),
            _ => return Err("it must start with https://, unless it is on this machine".to_owned()),
        };
        Ok(Self {
            issuer,
            client_id: ClientId::new(config.client_id.clone()),
            client_secret: ClientSecret::new(config.client_secret.clone()),
            groups_claim: config.groups_claim.clone(),
            http: Http(http.build().map_err(|it| with_causes(&it))?),
            discovered: Mutex::default(),
        })
    }

    /// Where to send a browser that is to come back to `callback`.
    pub async fn begin(&self, callback: Url) -> Result<(Url, Challenge), Failure> {
        let (metadata, callback) = (self.discover().await?, RedirectUrl::from_url(callback));
        // Some refuse a scope that they do not know, and give groups without one.
        let offered = metadata.scopes_supported().into_iter().flatten();
        let scopes: Vec<Scope> = offered
            .filter(|it| ["email", "profile", "groups"].contains(&it.as_str()))
            .cloned()
            .collect();
        let (pkce, verifier) = PkceCodeChallenge::new_random_sha256();
        let (url, state, nonce) = (self.client(metadata, callback.clone()))
            .authorize_url(
                CoreAuthenticationFlow::AuthorizationCode,
                CsrfToken::new_random,
                Nonce::new_random,
            )
            .add_scopes(scopes)
            .set_pkce_challenge(pkce)
            .url();
        Ok((
            url,
            Challenge {
                state,
                nonce,
                verifier,
                callback,
            },
        ))
    }

    /// The name and the groups of whoever was given this `code`.
    pub async fn finish(
        &self,
        code: String,
        challenge: Challenge,
    ) -> Result<(String, Vec<String>), Failure> {
        let client = self.client(self.discover().await?, challenge.callback);
        let exchange = client
            .exchange_code(AuthorizationCode::new(code))
            .map_err(refused)?;
        let exchange = exchange.set_pkce_verifier(challenge.verifier);
        let tokens = exchange.request_async(&self.http).await.map_err(refused)?;
        let no_token = || Failure::new(StatusCode::UNAUTHORIZED, "the provider gave no ID token");
        let token = tokens.id_token().ok_or_else(no_token)?;
        let verified = token
            .claims(&client.id_token_verifier(), &challenge.nonce)
            .map_err(refused)?;

        let mut email = (verified.email().cloned(), verified.email_verified());
        let mut groups =
            payload_of(&token.to_string()).and_then(|mut it| it.remove(&self.groups_claim));
        // The standard leaves all but the subject to this endpoint.
        let subject = verified.subject();
        if groups.is_none()
            && let Ok(request) =
                client.user_info(tokens.access_token().clone(), Some(subject.clone()))
        {
            let info: UserInfoClaims<OtherClaims, CoreGenderClaim> =
                request.request_async(&self.http).await.map_err(refused)?;
            groups = info
                .additional_claims()
                .all
                .get(&self.groups_claim)
                .cloned();
            if email.0.is_none() {
                email = (info.email().cloned(), info.email_verified());
            }
        }
        let name = match email {
            (Some(address), None | Some(true)) => address.to_string(),
            _ => subject.to_string(),
        };
        let groups = match groups {
            Some(Value::Array(all)) => all,
            one => Vec::from_iter(one),
        };
        Ok((
            name,
            groups
                .iter()
                .filter_map(|it| Some(it.as_str()?.to_owned()))
                .collect(),
        ))
    }

    fn client(&self, metadata: CoreProviderMetadata, callback: RedirectUrl) -> Client {
        let (id, secret) = (self.client_id.clone(), self.client_secret.clone());
        CoreClient::from_provider_metadata(metadata, id, Some(secret)).set_redirect_uri(callback)
    }

    async fn discover(&self) -> Result<CoreProviderMetadata, Failure> {
        let mut last = self.discovered.lock().await;
        if let Some((_, found)) = last
            .as_ref()
            .filter(|it| it.0.elapsed() < DISCOVERY_LIFETIME)
        {
            return found.clone();
        }
        let found = CoreProviderMetadata::discover_async(self.issuer.clone(), &self.http).await;
        let found = found.map_err(|error| {
            tracing::warn!(error = with_causes(&error), "cannot use --oidc-issuer");
            Failure::unavailable("the identity provider cannot be used: this node's log says why")
        });
        last.insert((Instant::now(), found)).1.clone()
    }
}

/// All the claims of a token that has been verified.
fn payload_of(token: &str) -> Option<Map<String, Value>> {
    serde_json::from_slice(&BASE64.decode(token.split('.').nth(1)?).ok()?).ok()
}

fn refused(error: impl Error + 'static) -> Failure {
    let message = format!(
        "the identity provider did not vouch for you: {}",
        with_causes(&error)
    );
    Failure::new(StatusCode::UNAUTHORIZED, message)
}

fn with_causes(error: &(dyn Error + 'static)) -> String {
    std::iter::successors(Some(error), |it| (*it).source()).join(": ")
}

struct Http(reqwest::Client);

impl<'c> AsyncHttpClient<'c> for Http {
    type Error = reqwest::Error;
    type Future = BoxFuture<'c, reqwest::Result<HttpResponse>>;

    fn call(&'c self, request: HttpRequest) -> Self::Future {
        Box::pin(async {
            let reply = self.0.execute(request.try_into()?).await?;
            let mut response = HttpResponse::default();
            (*response.status_mut(), *response.headers_mut()) =
                (reply.status(), reply.headers().clone());
            *response.body_mut() = reply.bytes().await?.into();
            Ok(response)
        })
    }
}
