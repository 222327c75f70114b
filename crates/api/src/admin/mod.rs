//! What operators ask of a node: readiness, metrics, status, `retention`, `masking`, `mutes`, `purges` and `usage`.

mod masking;
mod mutes;
mod purges;
mod retention;
mod usage;
mod visible_rules;

use axum::{Json, extract::State, response::IntoResponse};
use http::{Method, header::CONTENT_TYPE};
use schemars::JsonSchema;
use serde::Serialize;
use stratum_catalog::{ServiceNote, Trouble};
use stratum_http::{
    access::{
        Principal,
        Scope::{Admin, Metrics, Read},
        policy::{Kind, Policy},
    },
    failure::Failure,
    openapi::Operation,
};
use stratum_model::Tenant;

use crate::{AppState, state::DescribedRouter};

/// Adds them all.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let public = Policy::json(Kind::Public);
    let scrape = Policy::json(Kind::Control(&[Metrics, Admin]));
    let look = Policy::json(Kind::Control(&[Read, Admin]));
    usage::routes(purges::routes(masking::routes(mutes::routes(
        retention::routes(router),
    ))))
    .route(Method::GET, "/api/v1/status", look, status, about_status)
    .route(Method::GET, "/ready", public, ready, about_ready)
    .route(Method::GET, "/metrics", scrape, metrics, about_metrics)
}

async fn ready(State(node): State<AppState>) -> Result<&'static str, Failure> {
    node.answer_check().map(|()| "ready\n")
}

async fn metrics(State(node): State<AppState>) -> impl IntoResponse {
    let strain = node.catalog().map(|it| it.own_strain()).unwrap_or_default();
    let sent = (strain.senders.iter()).map(|it| (&it.tenant, &it.service, it.bytes));
    let refused = (strain.services.iter())
        .filter(|it| it.trouble == Trouble::Refused && it.service != ServiceNote::WHOLE_TENANT)
        .map(|it| (&it.tenant, &it.service, 1));
    let all = node.metrics()
        + &gauges("stratum_heaviest_service_bytes", sent)
        + &gauges("stratum_refused_service", refused);
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], all)
}

/// The registry would keep the series of every service that has ever been named.
fn gauges<'a>(name: &str, series: impl Iterator<Item = (&'a Tenant, &'a String, u64)>) -> String {
    let lines = String::from_iter(series.map(|(tenant, service, value)| {
        let service = (service.replace('\\', r"\\").replace('"', "\\\"")).replace('\n', r"\n");
        format!("{name}{{tenant=\"{tenant}\",service=\"{service}\"}} {value}\n")
    }));
    match lines.is_empty() {
        true => lines,
        false => format!("# TYPE {name} gauge\n{lines}\n"),
    }
}

#[derive(Serialize, JsonSchema)]
pub struct Status {
    /// The current version of the store.
    snapshot: u64,
    /// Of the key's tenant. Not for a caller who is limited to some services.
    #[serde(flatten)]
    own: Option<Holdings>,
    /// Only for a key with the scope `admin`.
    all_tenants: Option<Holdings>,
    /// Likewise: all that the store holds, with the ids of records, the catalog, and objects that await
    /// deletion. It rests on a listing, which in a large store may be hours old.
    bucket_bytes: Option<u64>,
    /// Files that compaction would work on now, or is working on.
    compaction_backlog: usize,
    /// For how long compactors would be busy with the rows that wait for their first merge or their
    /// summary. From a few seconds on, late records and the heaviest services are refused.
    compaction_debt_seconds: u64,
    /// Of the key's tenant: the ten services that sent most in the last minute, the heaviest first.
    heaviest_services: Vec<Sent>,
    /// Likewise, those that were refused within the last minute for sending more than their share.
    refused_services: Vec<String>,
    /// Likewise, those that sent a request which a retry would double.
    services_without_identity: Vec<String>,
    /// Tenants whose writes were refused within the last minute for their `write_bytes_per_second`. Without the scope
    /// `admin`, only the key's own.
    throttled_tenants: Vec<String>,
    /// Copies that `stratum recover` has made under `damaged/`. They go once their rows must have expired.
    damaged_files: usize,
    nodes: Vec<Member>,
    /// The address of the node that leads the catalog.
    leader: Option<String>,
    /// The leader could not be asked. The numbers are the last that this node heard, and the other
    /// nodes are not listed.
    stale: bool,
    /// Of this node's program.
    version: &'static str,
    /// Which releases' additions the store may hold.
    feature_level: u32,
    /// The highest that this node knows, and to which its `stratum upgrade` would raise the store.
    feature_level_max: u32,
}

#[derive(Serialize, JsonSchema)]
struct Holdings {
    files: u64,
    bytes: u64,
    rows: u64,
}

#[derive(Serialize, JsonSchema)]
struct Sent {
    service: String,
    /// Its share of the requests that were admitted, after decompression. Muted logs count too.
    bytes: u64,
}

#[derive(Serialize, JsonSchema)]
struct Member {
    address: String,
    roles: Vec<String>,
}

async fn status(
    State(node): State<AppState>,
    principal: Principal,
) -> Result<Json<Status>, Failure> {
    let catalog = node.catalog()?;
    if !catalog.is_ready() {
        // Zeros would read as an empty store.
        return Err(Failure::unavailable(
            "this node has not found the catalog's leader yet",
        ));
    }
    let status = catalog.status().await;
    let all = status.totals;
    let own = if principal.subject.is_some() {
        catalog.totals_of(&principal.tenant).await?
    } else {
        all
    };
    let [own, all] = [own, all].map(|totals| Holdings {
        files: totals.files,
        bytes: totals.bytes,
        rows: totals.rows,
    });
    let (of_tenants, of_services): (Vec<_>, Vec<_>) = (status.services.iter())
        .partition(|it| it.trouble == Trouble::Refused && it.service == ServiceNote::WHOLE_TENANT);
    let throttled = (of_tenants.into_iter().map(|it| &it.tenant))
        .filter(|it| principal.may(Admin) || **it == principal.tenant);
    let services_with = |trouble| {
        let notes = (of_services.iter())
            .filter(|it| it.tenant == principal.tenant && it.trouble == trouble)
            .filter(|it| principal.services.contains(&it.service));
        notes.map(|it| it.service.clone()).collect()
    };
    let heaviest = (status.senders.into_iter())
        .filter(|it| it.tenant == principal.tenant && principal.services.contains(&it.service))
        .map(|it| Sent {
            service: it.service,
            bytes: it.bytes,
        });
    // One without roles is a visitor, such as `stratum verify`.
    let members = status
        .nodes
        .into_iter()
        .filter(|node| !node.roles.is_empty());
    Ok(Json(Status {
        snapshot: status.snapshot.0,
        own: (!principal.services.is_limited()).then_some(own),
        all_tenants: principal.may(Admin).then_some(all),
        bucket_bytes: match principal.may(Admin) {
            true => Some(catalog.bucket_bytes(status.totals.bytes).await),
            false => None,
        },
        compaction_backlog: status.backlog,
        compaction_debt_seconds: catalog.compaction_debt().total.as_secs(),
        heaviest_services: heaviest.collect(),
        refused_services: services_with(Trouble::Refused),
        services_without_identity: services_with(Trouble::NoIdentity),
        throttled_tenants: throttled.map(ToString::to_string).collect(),
        damaged_files: status.damaged_files,
        nodes: members
            .map(|node| Member {
                address: node.address,
                roles: node.roles,
            })
            .collect(),
        stale: status.leader.is_none(),
        leader: status.leader,
        version: env!("CARGO_PKG_VERSION"),
        feature_level: catalog.level().number(),
        feature_level_max: stratum_catalog::Level::NEWEST.number(),
    }))
}

fn about_ready(it: &mut Operation) {
    it.summary("Succeeds while this node can do its roles")
        .gives_text();
}

fn about_metrics(it: &mut Operation) {
    it.summary("This node's metrics, for Prometheus")
        .gives_text();
}

fn about_status(it: &mut Operation) {
    it.summary("The cluster's nodes, and how much it holds")
        .gives::<Status>();
}
