//! `/api/v1/saved/`: searches, dashboards and alert rules, each under a name. Its revision is its `ETag`.
//!
//! A document is about its `services`, or without them about all. For someone who is limited to some, it exists
//! only if theirs cover those, and what they save is about their own.

use std::{convert::Infallible, iter::once, sync::Arc};

use axum::{
    Json,
    body::Body,
    extract::{Path, State},
    response::IntoResponse,
};
use futures::stream;
use http::{
    HeaderMap, Method, StatusCode, Uri,
    header::{CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_MATCH, IF_NONE_MATCH},
};
use itertools::Itertools;
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::{
    Map, Value,
    value::{RawValue, to_raw_value},
};
use stratum_http::{
    access::{
        Principal,
        Scope::{Edit, Read},
        Services,
        policy::{Kind::Control, Policy},
    },
    body::{read_json, refuse_parameters},
    failure::Failure,
    openapi::Operation,
};
use stratum_model::Tenant;
use stratum_saved::{AlertRule, Dashboard, Document, Error, Expected, Kind, Saved, SavedSearch};
use stratum_search::format_time;

use crate::{AppState, alerts, document_services::services_of, state::DescribedRouter};

/// Adds them all.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let all = [add::<SavedSearch>, add::<Dashboard>, add::<AlertRule>];
    all.into_iter().fold(router, |router, add| add(router))
}

fn add<D: Document + 'static>(router: DescribedRouter) -> DescribedRouter {
    let (look, change) = (
        Policy::json(Control(&[Read, Edit])),
        Policy::json(Control(&[Edit])),
    );
    let all = format!("/api/v1/saved/{}", D::KIND.name());
    let one = format!("{all}/{{name}}");
    router
        .route(Method::PUT, &one, change, put::<D>, |it| {
            let it = conditional(it).summary("Checks it, and saves it");
            let it = it.header(
                "If-None-Match",
                "With `*`, fails with a 412 if the name is taken.",
            );
            gives_document(
                it.takes::<D>(serde_json::from_str(D::EXAMPLE).expect("an example is JSON")),
            );
        })
        .route(
            Method::GET,
            &all,
            look,
            |node, caller| list(D::KIND, node, caller),
            |it| {
                it.summary("All that the tenant has saved of this kind")
                    .gives::<List>();
            },
        )
        .route(
            Method::GET,
            &one,
            look,
            |node, caller, name| get(D::KIND, node, caller, name),
            |it| {
                gives_document(named(it).summary("One of them, as it was saved"));
            },
        )
        .route(
            Method::DELETE,
            &one,
            change,
            |node, caller, name, uri, headers| delete(D::KIND, node, caller, name, uri, headers),
            |it| {
                conditional(it).summary("Deletes it").gives_nothing();
            },
        )
}

fn named<'o, 's>(it: &'o mut Operation<'s>) -> &'o mut Operation<'s> {
    it.in_path(
        "name",
        "errors",
        "Any text of up to 200 bytes, without a slash.",
    )
}

fn conditional<'o, 's>(it: &'o mut Operation<'s>) -> &'o mut Operation<'s> {
    named(it).header(
        "If-Match",
        "An `ETag`. Fails with a 412 if it has been changed since.",
    )
}

fn gives_document(it: &mut Operation) {
    it.gives::<Map<String, Value>>()
        .gives_header::<String>("ETag", "Its revision, in quotes.");
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "SavedList")]
struct List {
    /// By name.
    items: Vec<Item>,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "SavedItem")]
struct Item {
    name: String,
    revision: u64,
    saved_at: String,
    #[schemars(with = "Map<String, Value>")]
    document: Box<RawValue>,
}

async fn list(
    kind: Kind,
    State(node): State<AppState>,
    Principal {
        tenant, services, ..
    }: Principal,
) -> Result<impl IntoResponse, Failure> {
    let listed = node.library()?.list(kind, Some(&tenant)).await?;
    let mut all: Vec<_> = listed.into_iter().map(|it| it.1).try_collect()?;
    all.retain(|it| !services.is_limited() || services.covers(&services_of(&it.json)));
    all.sort_by(|a, b| a.name.cmp(&b.name));
    let pieces = stream::iter(pieces_of_list(all).map(Ok::<_, Infallible>));
    Ok((
        [(CONTENT_TYPE, "application/json")],
        Body::from_stream(pieces),
    ))
}

/// A [`List`] as JSON. Documents are shared, and each is copied only as it is sent, so a slow reader holds little.
fn pieces_of_list(all: Vec<Arc<Saved>>) -> impl Iterator<Item = Vec<u8>> {
    let items = all.into_iter().enumerate().map(|(place, it)| {
        let item = Item {
            name: it.name.clone(),
            revision: it.revision,
            saved_at: format_time(it.saved_at),
            document: it.json.clone(),
        };
        let mut piece = Vec::from_iter((place > 0).then_some(b','));
        serde_json::to_writer(&mut piece, &item).expect("it is JSON already");
        piece
    });
    once(br#"{"items":["#.into())
        .chain(items)
        .chain(once(b"]}".into()))
}

async fn get(
    kind: Kind,
    State(node): State<AppState>,
    Principal {
        tenant, services, ..
    }: Principal,
    Path(name): Path<String>,
) -> Result<impl IntoResponse, Failure> {
    let saved = node
        .library()?
        .get(kind, &tenant, &name)
        .await?
        .filter(|it| services.covers(&services_of(&it.json)))
        .ok_or_else(not_found)?;
    Ok(with_revision(saved.json.clone(), saved.revision))
}

async fn put<D: Document>(
    State(node): State<AppState>,
    Principal {
        tenant, services, ..
    }: Principal,
    Path(name): Path<String>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Failure> {
    refuse_parameters(&uri)?;
    let document: Box<RawValue> = read_json(body).await?;
    D::parse(document.get())?;
    let document = limited_to(&services, document)?;
    let expected = own_revision(&node, (D::KIND, &tenant, &name), &services, &headers).await?;
    let revision = node
        .library()?
        .put(D::KIND, &tenant, &name, &document, expected)
        .await?;
    alerts::tell_of_change(&node, D::KIND);
    Ok(with_revision(document, revision))
}

async fn delete(
    kind: Kind,
    State(node): State<AppState>,
    Principal {
        tenant, services, ..
    }: Principal,
    Path(name): Path<String>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<StatusCode, Failure> {
    refuse_parameters(&uri)?;
    let expected = own_revision(&node, (kind, &tenant, &name), &services, &headers).await?;
    let was_there = node
        .library()?
        .delete(kind, &tenant, &name, expected)
        .await?;
    alerts::tell_of_change(&node, kind);
    was_there
        .then_some(StatusCode::NO_CONTENT)
        .ok_or_else(not_found)
}

/// One that is about no service is for everyone to see, and so for nobody who is limited to change.
fn check_may_change(own: &Services, document: &RawValue, otherwise: &str) -> Result<(), Failure> {
    let about = services_of(document);
    let may_change = own.covers(&about) && about.patterns() != Some(&[]);
    (may_change.then_some(())).ok_or_else(|| Failure::new(StatusCode::FORBIDDEN, otherwise))
}

/// With its author's services, if they are limited and it names none.
fn limited_to(own: &Services, document: Box<RawValue>) -> Result<Box<RawValue>, Failure> {
    let Some(patterns) = own.patterns() else {
        return Ok(document);
    };
    let mut members: Map<_, _> = serde_json::from_str(document.get()).map_err(Failure::invalid)?;
    if members.get("services").is_none_or(Value::is_null) {
        members.insert("services".to_owned(), patterns.into());
    }
    let document = to_raw_value(&members).map_err(Failure::invalid)?;
    check_may_change(
        own,
        &document,
        "services: name some of your own, or leave this out",
    )?;
    Ok(document)
}

/// What a write expects to replace. For someone who is limited, that is the very revision that they
/// were found to own, so that they overwrite nobody else's in a race.
async fn own_revision(
    node: &AppState,
    (kind, tenant, name): (Kind, &Tenant, &str),
    own: &Services,
    headers: &HeaderMap,
) -> Result<Expected, Failure> {
    node.catalog()?.check_is_no_backup().await?;
    let expected = expected(headers)?;
    if !own.is_limited() {
        return Ok(expected);
    }
    let saved = node.library()?.get(kind, tenant, name).await?;
    if let Some(saved) = &saved {
        check_may_change(
            own,
            &saved.json,
            "this name is taken by something that is not about your services alone",
        )?;
    }
    let found = saved.map_or(Expected::Absent, |it| Expected::Revision(it.revision));
    match [Expected::Anything, found].contains(&expected) {
        true => Ok(found),
        false => Err(Error::Changed.into()),
    }
}

fn with_revision(document: Box<RawValue>, revision: u64) -> impl IntoResponse {
    (
        [
            (ETAG, format!("\"{revision}\"")),
            (CACHE_CONTROL, "no-store".into()),
        ],
        Json(document),
    )
}

fn expected(headers: &HeaderMap) -> Result<Expected, Failure> {
    let [matching, none_matching] = [IF_MATCH, IF_NONE_MATCH]
        .map(|it| headers.get(it).map(|it| it.to_str().unwrap_or_default()));
    // A proxy that compresses a reply makes its tag weak.
    let revision = |tag: &str| tag.trim_start_matches("W/").trim_matches('"').parse();
    match (matching, none_matching) {
        (None, None) => Ok(Expected::Anything),
        (None, Some("*")) => Ok(Expected::Absent),
        (Some(tag), None) if let Ok(revision) = revision(tag) => Ok(Expected::Revision(revision)),
        _ => Err(Failure::new(
            StatusCode::PRECONDITION_FAILED,
            "give `If-Match` with one ETag of this route's, or `If-None-Match: *`",
        )),
    }
}

fn not_found() -> Failure {
    Failure::new(StatusCode::NOT_FOUND, "nothing is saved under this name")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_written_one_document_at_a_time() {
        let saved = Arc::new(Saved {
            tenant: Tenant::default(),
            name: "a".into(),
            revision: 1,
            saved_at: 0,
            json: to_raw_value(&"x".repeat(60_000)).unwrap(),
        });
        for count in [0, 1, 100] {
            let pieces = Vec::from_iter(pieces_of_list(vec![saved.clone(); count]));
            assert!(pieces.iter().all(|it| it.len() < 64 << 10));
            let list: Value = serde_json::from_slice(&pieces.concat()).unwrap();
            assert_eq!(list["items"].as_array().unwrap().len(), count);
        }
    }
}
