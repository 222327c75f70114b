//! `/api/v1/mutes`: rejecting a service's logs for a while.

use std::time::Duration;

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, State},
};
use http::{Method, StatusCode, Uri};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratum_catalog::{Mute, RuleChange};
use stratum_http::{
    access::{
        Principal,
        Scope::{Admin, Read},
        policy::{Kind::Control, Policy},
    },
    audit::Asked,
    body::{read_json, refuse_parameters},
    failure::Failure,
};
use stratum_model::{Level, Nanos, Tenant, TimeRange, nanos};
use stratum_search::format_time;

use crate::{AppState, state::DescribedRouter};

/// Each log is compared with them all.
const IN_FORCE_MAX: usize = 32;
/// A mute loses logs, so none may be forgotten for long.
const LENGTH_MAX: Duration = Duration::from_hours(7 * 24);
const SERVICE_BYTES_MAX: usize = 255;

pub fn routes(router: DescribedRouter) -> DescribedRouter {
    const PATH: &str = "/api/v1/mutes";
    let (look, change) = (
        Policy::json(Control(&[Read, Admin])),
        Policy::json(Control(&[Admin])),
    );
    router
        .route(Method::GET, PATH, look, list, |it| {
            it.summary("The tenant's mutes that are in force")
                .gives::<Mutes>();
        })
        .route(Method::POST, PATH, change, add, |it| {
            it.summary("Rejects a service's logs at or below a level, for a while")
                .takes::<NewMute>(json!({ "service": "cart", "level": "info", "for": "1h" }))
                .gives::<Shown>();
        })
        .route(Method::DELETE, "/api/v1/mutes/{id}", change, lift, |it| {
            it.summary("Ends a mute now")
                .in_path("id", "5c1e0b6f2a9d4e77", "As its first answer gave it.")
                .gives::<Shown>();
        })
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct NewMute {
    /// Its exact name.
    service: String,
    /// The highest that is rejected. Without it all logs are, also those that have no level.
    #[serde(default)]
    level: Option<String>,
    /// Such as `30m`. At most `7d`.
    #[serde(rename = "for")]
    length: String,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Mute")]
struct Shown {
    id: String,
    service: String,
    level: Option<String>,
    from: String,
    until: String,
}

#[derive(Serialize, JsonSchema)]
struct Mutes {
    mutes: Vec<Shown>,
}

fn shown(mute: &Mute) -> Shown {
    Shown {
        id: format!("{:016x}", mute.id),
        service: mute.service.clone(),
        level: mute.level.as_deref().map(str::to_lowercase),
        from: format_time(mute.times.min),
        until: format_time(mute.times.max + 1),
    }
}

/// All the tenant's, and the time.
async fn mutes_of(node: &AppState, tenant: &Tenant) -> Result<(Vec<Mute>, Nanos), Failure> {
    node.check_ready()?;
    let catalog = node.catalog()?;
    let rules = catalog.confirmed_write_rules(tenant).await?;
    Ok((rules.mutes.clone(), catalog.now_for_query().await?.time))
}

async fn list(State(node): State<AppState>, principal: Principal) -> Result<Json<Mutes>, Failure> {
    let (mut mutes, now) = mutes_of(&node, &principal.tenant).await?;
    mutes.retain(|it| it.is_in_force(now) && principal.services.contains(&it.service));
    let mutes = mutes.iter().map(shown).collect();
    Ok(Json(Mutes { mutes }))
}

async fn add(
    State(node): State<AppState>,
    principal: Principal,
    uri: Uri,
    body: Body,
) -> Result<Json<Shown>, Failure> {
    refuse_parameters(&uri)?;
    let NewMute {
        service,
        level,
        length,
    } = read_json(body).await?;
    let length = humantime::parse_duration(&length).ok();
    let length = length.filter(|it| !it.is_zero() && *it <= LENGTH_MAX);
    let length =
        length.ok_or_else(|| Failure::invalid("`for` is a time such as 30m, of at most 7d"))?;
    let level = level.map(|it| {
        Level::from_text(&it).ok_or("`level` is trace, debug, info, warn, error or fatal")
    });
    let level = level.transpose().map_err(Failure::invalid)?;
    if service.is_empty() || service.len() > SERVICE_BYTES_MAX || service.contains('*') {
        return Err(Failure::invalid(
            "`service` is the exact name of one service",
        ));
    }
    if principal.tenant == Tenant::of_audit_trail() {
        return Err(Failure::invalid("the audit trail cannot be muted"));
    }
    if !principal.services.contains(&service) {
        return Err(Failure::new(
            StatusCode::FORBIDDEN,
            "the key is limited to other services",
        ));
    }
    let (mutes, now) = mutes_of(&node, &principal.tenant).await?;
    if mutes.iter().filter(|it| it.is_in_force(now)).count() >= IN_FORCE_MAX {
        return Err(Failure::invalid(format!(
            "a tenant may have {IN_FORCE_MAX} mutes at once"
        )));
    }
    let catalog = node.catalog()?;
    let mute = Mute {
        id: catalog.random(),
        service,
        level: level.map(|it| it.name().to_owned()),
        times: TimeRange {
            min: now,
            max: now + nanos(length) - 1,
        },
        is_lifted: false,
        last_rejected: 0,
    };
    (catalog.change_write_rules(&principal.tenant, RuleChange::PutMute(mute.clone()))).await?;
    Ok(Json(shown(&mute)))
}

/// One that is over stays as it is.
async fn lift(
    State(node): State<AppState>,
    principal: Principal,
    uri: Uri,
    Path(id): Path<String>,
    asked: Option<Extension<Asked>>,
) -> Result<Json<Shown>, Failure> {
    refuse_parameters(&uri)?;
    let id =
        u64::from_str_radix(&id, 16).map_err(|_| Failure::invalid("that is no id of a mute"))?;
    let (mutes, now) = mutes_of(&node, &principal.tenant).await?;
    let mute =
        (mutes.into_iter()).find(|it| it.id == id && principal.services.contains(&it.service));
    let mut mute =
        mute.ok_or_else(|| Failure::new(StatusCode::NOT_FOUND, "there is no such mute"))?;
    if let Some(Extension(Asked(asked))) = asked {
        asked.get_or_init(|| format!("service:{}", mute.service));
    }
    if mute.is_in_force(now) {
        mute.lift(now);
        let change = RuleChange::PutMute(mute.clone());
        (node
            .catalog()?
            .change_write_rules(&principal.tenant, change))
        .await?;
    }
    Ok(Json(shown(&mute)))
}
