//! `/api/v1/masking`: what is masked in the records of the key's tenant, before they are stored.

use axum::{Json, body::Body, extract::State};
use http::{Method, StatusCode, Uri};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratum_catalog::{RuleChange, TenantRules};
use stratum_http::{
    access::{
        Principal,
        Scope::Admin,
        policy::{Kind::Control, Policy},
    },
    audit::MASKING_PATH as PATH,
    body::{read_json, refuse_parameters},
    failure::Failure,
};
use stratum_mask::Masker;
use stratum_model::{Masking, Tenant};

use crate::{AppState, state::DescribedRouter};

pub fn routes(router: DescribedRouter) -> DescribedRouter {
    // Also to look, since a pattern may quote a secret.
    let admin = Policy::json(Control(&[Admin]));
    router
        .route(Method::GET, PATH, admin, get, |it| {
            it.summary("What is masked in the tenant's records")
                .gives::<Setting>();
        })
        .route(Method::PUT, PATH, admin, put, |it| {
            it.summary(
                "Replaces that. From its answer on, every record that is acknowledged is masked so",
            )
            .takes::<Setting>(json!({ "cards": true, "keys": ["cvv"], "patterns": [] }))
            .gives::<Setting>();
        })
}

/// A field that is left out masks nothing.
#[derive(Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "Masking")]
struct Setting {
    /// Whether the numbers of payment cards are masked, but for their last four digits.
    cards: bool,
    /// The names of the fields whose values are masked.
    keys: Vec<String>,
    /// The regular expressions whose matches are masked.
    patterns: Vec<String>,
    /// What a GET gave. If the masking is no longer so, the change gets a 409.
    #[serde(skip_serializing_if = "Option::is_none")]
    replaces: Option<InForce>,
}

/// The masking as it is stored.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "MaskingInForce")]
struct InForce {
    cards: bool,
    keys: Vec<String>,
    patterns: Vec<String>,
}

impl From<Masking> for Setting {
    fn from(
        Masking {
            cards,
            keys,
            patterns,
        }: Masking,
    ) -> Self {
        Self {
            cards,
            keys,
            patterns,
            replaces: None,
        }
    }
}

async fn get(State(node): State<AppState>, principal: Principal) -> Result<Json<Setting>, Failure> {
    node.check_ready()?;
    let rules = node
        .catalog()?
        .confirmed_write_rules(&principal.tenant)
        .await?;
    Ok(Json(rules.masking.clone().into()))
}

async fn put(
    State(node): State<AppState>,
    principal: Principal,
    uri: Uri,
    body: Body,
) -> Result<Json<Setting>, Failure> {
    refuse_parameters(&uri)?;
    let Setting {
        cards,
        keys,
        patterns,
        replaces,
    } = read_json(body).await?;
    if principal.tenant == Tenant::of_audit_trail() {
        return Err(Failure::invalid("the audit trail cannot be masked"));
    }
    let masking = Masking {
        cards,
        keys,
        patterns,
    };
    let check = tokio::task::spawn_blocking(|| Masker::check(&masking).map(|()| masking));
    let masking = (check.await.map_err(Failure::unavailable)?).map_err(Failure::invalid)?;
    let change = RuleChange::SetMasking(masking.clone());
    let old = replaces.clone().map(|it| Masking {
        cards: it.cards,
        keys: it.keys,
        patterns: it.patterns,
    });
    // A change whose reply was lost may be sent again.
    let is_current = |it: &TenantRules| {
        old.as_ref()
            .is_none_or(|old| [old, &masking].contains(&&it.masking))
    };
    if !(node
        .catalog()?
        .change_write_rules_if(&principal.tenant, change, is_current))
    .await?
    {
        let message =
            "someone else has changed the masking, so nothing was changed: read it again first";
        return Err(Failure::new(StatusCode::CONFLICT, message));
    }
    let (keys, patterns) = (masking.keys.len(), masking.patterns.len());
    tracing::warn!(tenant = %principal.tenant, cards, keys, patterns, "changed the masking");
    Ok(Json(Setting {
        replaces,
        ..masking.into()
    }))
}
