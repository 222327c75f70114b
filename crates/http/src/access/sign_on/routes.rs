//! `/auth/`: the routes that begin and end a session. Each step may reach another node.
//!
//! `stratum login` is to a node what a node is to the provider (RFC 8252). It sends the browser here with the
//! hash of a secret, gets a ticket back on a port of its own machine, and exchanges that and the secret for a session.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    body::Body,
    extract::{Query, State},
    response::{AppendHeaders, IntoResponse, Redirect, Response},
};
use http::{
    HeaderName, Method, StatusCode, Uri,
    header::{HOST, SET_COOKIE},
    request::Parts,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::json;
use url::Url;

use super::{
    Person, SESSION_COOKIE, Session, SignOn, cookie,
    provider::Challenge,
    seal::{self, Sealed, Seconds},
};
use crate::{
    Node,
    access::{
        gate::secret_for,
        policy::{Kind, Policy},
    },
    body::read_json,
    failure::Failure,
    openapi::DescribedRouter,
};

pub const LOGIN_PATH: &str = "/auth/login";
const CALLBACK_PATH: &str = "/auth/callback";
/// For typing a password, and finding a second factor.
const LOGIN_TIME_MAX: Duration = Duration::from_mins(10);
const TICKET_LIFETIME: Duration = Duration::from_mins(2);
/// Browsers drop a cookie of over 4,096 bytes without a word.
const COOKIE_BYTES_MAX: usize = 3900;
const NEXT_BYTES_MAX: usize = 2000;

/// A sign-in that is under way, in a cookie.
#[derive(Serialize, Deserialize)]
struct Login {
    challenge: Challenge,
    wish: Wish,
}

/// Where a sign-in is to end.
#[derive(Serialize, Deserialize)]
struct Wish {
    next: Option<String>,
    secret_hash: Option<String>,
    port: Option<u16>,
}

/// A session for whoever has the secret of this hash.
#[derive(Serialize, Deserialize)]
struct Ticket {
    session: Session,
    expires: Seconds,
    secret_hash: String,
}

impl Sealed for Login {
    const PREFIX: &str = "login_";
}

impl Sealed for Ticket {
    const PREFIX: &str = "ticket_";
}

/// Adds them all.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let public = Policy::json(Kind::Public);
    let login = async |State(node), head| for_a_browser(login(&node, &head).await);
    let callback = async |State(node), head| for_a_browser(callback(&node, &head).await);
    router
        .route(Method::GET, LOGIN_PATH, public, login, |it| {
            it.summary("Sends a browser to the identity provider")
                .optional::<String>("next", "The path in the web UI at which to end.")
                .optional::<String>(
                    "secret_hash",
                    "Ends with a ticket instead, for whoever has the secret with this BLAKE3 hash.",
                )
                .optional::<u16>(
                    "port",
                    "The port of 127.0.0.1 to which the ticket goes. Without it, it is shown.",
                )
                .redirects();
        })
        .route(Method::GET, CALLBACK_PATH, public, callback, |it| {
            it.summary("Where the identity provider sends a browser back")
                .redirects();
        })
        .route(Method::POST, "/auth/token", public, token, |it| {
            it.summary("Exchanges a ticket for a session's token")
                .takes::<Exchange>(json!({ "ticket": "ticket_…", "secret": "…" }))
                .gives::<Token>();
        })
        .route(Method::POST, "/auth/logout", public, logout, |it| {
            it.summary("Ends the request's session, on every node")
                .gives_nothing();
        })
}

async fn login(node: &Node, head: &Parts) -> Result<Response, Failure> {
    let (sign_on, mut wish) = (sign_on_of(node), parameters::<Wish>(&head.uri)?);
    wish.next.take_if(|path| !is_own_path(path));
    let (site, seal) = (sign_on.site(head)?, sign_on.seal()?);
    let callback = site.join(CALLBACK_PATH).map_err(Failure::invalid)?;
    let (provider, challenge) = sign_on.provider.begin(callback).await?;
    let name = login_cookie(challenge.state.secret());
    let login = seal.make(&Login { challenge, wish }, seal::after(LOGIN_TIME_MAX));
    let cookie = set_cookie(&site, &name, &login, CALLBACK_PATH, LOGIN_TIME_MAX)?;
    Ok(([cookie], Redirect::to(provider.as_str())).into_response())
}

async fn callback(node: &Node, head: &Parts) -> Result<Response, Failure> {
    #[derive(Deserialize)]
    struct Answer {
        state: String,
        code: Option<String>,
        error: Option<String>,
    }
    let (sign_on, answer) = (sign_on_of(node), parameters::<Answer>(&head.uri)?);
    let (site, seal) = (sign_on.site(head)?, sign_on.seal()?);
    let cookie_name = login_cookie(&answer.state);
    let login =
        cookie(&head.headers, &cookie_name).and_then(|it| seal.open::<Login>(it, seal::now()));
    let (Login { challenge, wish }, _) = login
        .filter(|(login, _)| *login.challenge.state.secret() == answer.state)
        .ok_or_else(|| {
            refused(format!(
                "it took too long, or did not begin in this browser at {site}"
            ))
        })?;
    let declined = || {
        refused(format!(
            "the provider says {}",
            answer.error.unwrap_or_default()
        ))
    };
    let person = sign_on
        .provider
        .finish(answer.code.ok_or_else(declined)?, challenge)
        .await?;

    let groups = node.gate().listed_groups(&person);
    node.audit()
        .note_session("sign-in", &person.name, head, groups.as_ref().err());
    let session = Session {
        id: rand::random(),
        realm: sign_on.opened()?.1.realm().await?,
        person: Person {
            groups: groups?,
            ..person
        },
    };
    let lifetime = sign_on.config.session_lifetime;
    let expires = seal::after(lifetime);
    let used_up = set_cookie(&site, &cookie_name, "", CALLBACK_PATH, Duration::ZERO)?;
    let Some(secret_hash) = wish.secret_hash else {
        let cookie = set_cookie(
            &site,
            SESSION_COOKIE,
            &seal.make(&session, expires),
            "/",
            lifetime,
        )?;
        let next = Redirect::to(wish.next.as_deref().unwrap_or("/"));
        return Ok((AppendHeaders([used_up, cookie]), next).into_response());
    };
    let ticket = seal.make(
        &Ticket {
            session,
            expires,
            secret_hash,
        },
        seal::after(TICKET_LIFETIME),
    );
    let hand_over = match wish.port {
        Some(port) => Redirect::to(&format!("http://127.0.0.1:{port}/{ticket}")).into_response(),
        None => format!(
            "Paste this into your own `stratum login`, and give it to nobody else:\n\n{ticket}\n"
        )
        .into_response(),
    };
    Ok(([used_up], hand_over).into_response())
}

#[derive(Deserialize, JsonSchema)]
struct Exchange {
    ticket: String,
    secret: String,
}

#[derive(Serialize, JsonSchema)]
struct Token {
    /// To be sent as a key is.
    token: String,
    name: String,
    /// In seconds since 1970.
    expires: Seconds,
}

async fn token(State(node): State<Node>, body: Body) -> Result<Json<Token>, Failure> {
    // Nobody is charged for this body.
    let body = Body::new(http_body_util::Limited::new(body, 4 * COOKIE_BYTES_MAX));
    let (sign_on, exchange): (_, Exchange) = (sign_on_of(&node), read_json(body).await?);
    let (seal, hash) = (sign_on.seal()?, blake3::hash(exchange.secret.as_bytes()));
    let (
        Ticket {
            session, expires, ..
        },
        _,
    ) = (seal.open::<Ticket>(&exchange.ticket, seal::now()))
        .filter(|(ticket, _)| ticket.secret_hash == hash.to_hex().as_str())
        .ok_or_else(|| refused("this ticket has expired, or is another sign-in's"))?;
    let token = seal.make(&session, expires);
    Ok(Json(Token {
        token,
        name: session.person.name,
        expires,
    }))
}

async fn logout(State(node): State<Node>, head: Parts) -> Result<Response, Failure> {
    let sign_on = sign_on_of(&node);
    let (_, sign_outs) = sign_on.opened()?;
    if let Ok((session, expires)) = sign_on.unseal(&secret_for(&head.headers, &[])?)
        && !sign_outs.has(session.id, session.realm).await?
    {
        sign_outs.add(session.id, expires).await?;
        node.audit()
            .note_session("sign-out", &session.person.name, &head, None);
    }
    let cookie = set_cookie(
        &sign_on.site(&head)?,
        SESSION_COOKIE,
        "",
        "/",
        Duration::ZERO,
    )?;
    Ok((StatusCode::NO_CONTENT, [cookie]).into_response())
}

impl SignOn {
    /// Where the browser thinks that it is. A client that lies gains nothing: the provider sends codes only to
    /// the addresses that are registered with it.
    fn site(&self, head: &Parts) -> Result<Url, Failure> {
        if let Some(url) = &self.config.public_url {
            return Ok(url.clone());
        }
        let host = (head.headers.get(HOST).and_then(|it| it.to_str().ok()))
            .or(head.uri.authority().map(|it| it.as_str()));
        let behind_tls = head
            .headers
            .get("x-forwarded-proto")
            .is_some_and(|it| it == "https");
        let scheme = if self.config.has_tls || behind_tls {
            "https"
        } else {
            "http"
        };
        Url::parse(&format!("{scheme}://{}", host.unwrap_or_default())).map_err(Failure::invalid)
    }
}

fn sign_on_of(node: &Node) -> Arc<SignOn> {
    node.gate()
        .sign_on
        .clone()
        .expect("only such a node has these routes")
}

/// Each sign-in has its own, since several tabs may begin one at once.
fn login_cookie(state: &str) -> String {
    format!(
        "stratum_login_{:.16}",
        blake3::hash(state.as_bytes()).to_hex().as_str()
    )
}

fn set_cookie(
    site: &Url,
    name: &str,
    value: &str,
    path: &str,
    lifetime: Duration,
) -> Result<(HeaderName, String), Failure> {
    if value.len() > COOKIE_BYTES_MAX {
        return Err(Failure::invalid(
            "the names of your groups do not fit in a cookie",
        ));
    }
    let (seconds, secure) = (
        lifetime.as_secs(),
        if site.scheme() == "https" {
            "; Secure"
        } else {
            ""
        },
    );
    Ok((
        SET_COOKIE,
        format!("{name}={value}; Path={path}; Max-Age={seconds}; HttpOnly; SameSite=Lax{secure}"),
    ))
}

/// Browsers read `//host` and `/\host` as other sites, and skip tabs and line breaks first.
fn is_own_path(path: &str) -> bool {
    path.len() <= NEXT_BYTES_MAX
        && path.bytes().all(|it| it.is_ascii_graphic())
        && path
            .strip_prefix('/')
            .is_some_and(|rest| !rest.starts_with(['/', '\\']))
}

fn parameters<T: DeserializeOwned>(uri: &Uri) -> Result<T, Failure> {
    Ok(Query::try_from_uri(uri).map_err(Failure::invalid)?.0)
}

fn refused(message: impl ToString) -> Failure {
    Failure::new(StatusCode::UNAUTHORIZED, message)
}

/// A failure is plain text, so nothing in it can be markup.
fn for_a_browser(outcome: Result<Response, Failure>) -> Response {
    let explain =
        |it: Failure| it.respond_with(format!("You are not signed in: {}.\n", it.message));
    let headers = [
        ("cache-control", "no-store"),
        ("referrer-policy", "no-referrer"),
        ("x-content-type-options", "nosniff"),
    ];
    (headers, outcome.unwrap_or_else(explain)).into_response()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_sign_in_ends_on_this_site() {
        assert!(super::is_own_path("/logs?q=a%20b&from=//x"));
        for path in [
            "",
            "//evil",
            "/\\evil",
            "/\t/evil",
            "https://evil",
            "logs",
            "/é",
        ] {
            assert!(!super::is_own_path(path), "{path}");
        }
    }
}
