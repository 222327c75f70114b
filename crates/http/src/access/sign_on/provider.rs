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
    UserInfoClaims, UserInfoError,
    core::{CoreAuthenticationFlow, CoreClient, CoreGenderClaim, CoreProviderMetadata},
};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tokio::{sync::Mutex, time::Instant};
use url::{Host, Url};

use super::{Person, SignOnConfig, claims::Claims};
use crate::failure::Failure;

const TIMEOUT: Duration = Duration::from_secs(20);
/// Anyone can begin to sign in, and must not be able to flood the provider.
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
        let (metadata, callback) = (
            self.discover(DISCOVERY_LIFETIME).await?,
            RedirectUrl::from_url(callback),
        );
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

    /// Whoever was given this `code`.
    pub async fn finish(&self, code: String, challenge: Challenge) -> Result<Person, Failure> {
        let client = self.client(
            self.discover(DISCOVERY_LIFETIME).await?,
            challenge.callback.clone(),
        );
        let exchange = client
            .exchange_code(AuthorizationCode::new(code))
            .map_err(refused)?;
        let exchange = exchange.set_pkce_verifier(challenge.verifier);
        let tokens = exchange.request_async(&self.http).await.map_err(refused)?;
        let no_token = || Failure::new(StatusCode::UNAUTHORIZED, "the provider gave no ID token");
        let token = tokens.id_token().ok_or_else(no_token)?;
        // It may have just changed its signing key. Only a code that it has accepted gets this far.
        let client = self.client(self.discover(Duration::ZERO).await?, challenge.callback);
        // Some providers name further audiences, such as the client's project.
        let verifier = (client.id_token_verifier()).set_other_audience_verifier_fn(|_| true);
        let verified = token.claims(&verifier, &challenge.nonce).map_err(refused)?;
        let is_for_this_client = verified.authorized_party() == Some(&self.client_id);
        if verified.audiences().len() > 1 && !is_for_this_client {
            let message = "the ID token has several audiences, and its `azp` is not this client";
            return Err(Failure::new(StatusCode::UNAUTHORIZED, message));
        }
        let subject = verified.subject();
        let mut claims = Claims {
            email: verified.email().map(|it| it.to_string()),
            is_email_verified: verified.email_verified(),
            groups: payload_of(&token.to_string()).and_then(|it| self.groups_in(&it)),
        };

        // The standard leaves all but the subject to this endpoint.
        if !claims.is_complete()
            && let Ok(request) =
                client.user_info(tokens.access_token().clone(), Some(subject.clone()))
        {
            let info: Result<UserInfoClaims<OtherClaims, CoreGenderClaim>, _> =
                request.request_async(&self.http).await;
            match info {
                Ok(info) => claims.add(Claims {
                    email: info.email().map(|it| it.to_string()),
                    is_email_verified: info.email_verified(),
                    groups: self.groups_in(&info.additional_claims().all),
                }),
                // It tells this client no more than the token does.
                Err(UserInfoError::Response(
                    StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN,
                    ..,
                )) if claims.groups.is_some() => {}
                // The token names the person, and the provider has signed that.
                Err(error) if claims.groups.is_some() && claims.email.is_some() => {
                    tracing::warn!(
                        error = with_causes(&error),
                        "cannot ask the provider's userinfo"
                    );
                }
                Err(error) => return Err(refused(error)),
            }
        }
        Ok(claims.into_person(subject.to_string()))
    }

    fn groups_in(&self, claims: &Map<String, Value>) -> Option<Vec<String>> {
        let groups = match claims.get(&self.groups_claim)? {
            Value::Null => return None,
            Value::Array(all) => &all[..],
            one => std::slice::from_ref(one),
        };
        Some(groups.iter().filter_map(Value::as_str).map_into().collect())
    }

    fn client(&self, metadata: CoreProviderMetadata, callback: RedirectUrl) -> Client {
        let (id, secret) = (self.client_id.clone(), self.client_secret.clone());
        CoreClient::from_provider_metadata(metadata, id, Some(secret)).set_redirect_uri(callback)
    }

    async fn discover(&self, age_max: Duration) -> Result<CoreProviderMetadata, Failure> {
        let mut last = self.discovered.lock().await;
        if let Some((_, found)) = last.as_ref().filter(|it| it.0.elapsed() < age_max) {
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
