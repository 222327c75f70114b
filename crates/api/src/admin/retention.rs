//! `/api/v1/retention`: how long records are kept, and what a change of that would remove.

use std::time::Duration;

use axum::{Json, body::Body, extract::State};
use http::{Method, StatusCode, Uri};
use itertools::{Itertools, iproduct};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratum_http::{
    access::{
        Principal,
        Scope::{Admin, Read},
        policy::{Kind::Control, Policy},
    },
    body::{read_json, refuse_parameters},
    failure::Failure,
};
use stratum_model::{RetentionPolicy, RetentionRule, Selector, Signal, Tenant, TimeRange};
use stratum_plan::Predicate;
use stratum_search::{Search, format_retention, parse_retention};

use super::{usage::Meter, visible_rules::as_seen_by};
use crate::{AppState, state::DescribedRouter};

/// The rules are written with every version of the catalog.
const RULES_MAX: usize = 64;
const QUERIES_BYTES_MAX: usize = 4096;
/// Of the rules. A first merge decodes its inputs once for each.
const RETENTIONS_MAX: usize = 8;
const PREVIEWED_SERVICES_MAX: usize = 100;

pub fn routes(router: DescribedRouter) -> DescribedRouter {
    const PATH: &str = "/api/v1/retention";
    let (look, change) = (
        Policy::json(Control(&[Read, Admin])),
        Policy::json(Control(&[Admin])),
    );
    router
        .route(Method::GET, PATH, look, get, |it| {
            it.summary("How long records are kept").gives::<InForce>();
        })
        .route(Method::PUT, PATH, change, put, |it| {
            it.summary("Changes how long records are kept, for all tenants. What expired within the grace period comes back")
                .takes::<Retention>(json!({ "retention": "30d" }))
                .gives::<Retention>();
        })
        .route(Method::POST, "/api/v1/retention/preview", change, preview, |it| {
            let rule = json!({ "query": "level:debug", "retention": "3d" });
            it.summary("What such a change would remove. It changes nothing")
                .takes::<Retention>(json!({ "retention": "30d", "rules": [rule] }))
                .gives::<Preview>();
        })
}

#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Retention {
    /// For the records that no rule matches, such as `30d`.
    retention: String,
    /// The first that matches decides. A change without this leaves them as they are: send `[]` to remove them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rules: Option<Vec<Rule>>,
    /// What a GET or a preview gave. If the retention or the rules are no longer so, the change gets a 409.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replaces: Option<InForce>,
}

/// The retention and the rules as they are stored.
#[derive(Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "RetentionInForce")]
struct InForce {
    /// For the records that no rule matches.
    retention: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rules: Vec<Rule>,
}

impl From<RetentionPolicy> for InForce {
    fn from(policy: RetentionPolicy) -> Self {
        Self {
            retention: format_retention(policy.default),
            rules: policy.rules.into_iter().map_into().collect(),
        }
    }
}

impl Retention {
    /// What it makes of the `current` policy.
    fn applied_to(&self, current: &RetentionPolicy) -> Result<RetentionPolicy, Failure> {
        let rules = self.rules.as_deref().map(compile).transpose()?;
        let policy = RetentionPolicy {
            default: duration(&self.retention)?,
            rules: rules.unwrap_or_else(|| current.rules.clone()),
        };
        let shortens_audit_trail = |it: &RetentionRule| {
            it.tenant == Some(Tenant::of_audit_trail()) && it.retention < policy.longest()
        };
        if self.rules.is_some() && policy.rules.iter().any(shortens_audit_trail) {
            return Err(Failure::invalid(
                "the audit trail is kept as long as any record, so a rule for _audit must have the longest retention",
            ));
        }
        let is_outdated = |it: &InForce| *it != current.clone().into();
        // A change whose reply was lost may be sent again.
        match self.replaces.as_ref().is_some_and(is_outdated) && policy != *current {
            true => Err(conflict()),
            false => Ok(policy),
        }
    }
}

fn conflict() -> Failure {
    Failure::new(
        StatusCode::CONFLICT,
        "someone else has changed the retention or its rules, so nothing was changed: read them again first",
    )
}

#[derive(Clone, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "RetentionRule")]
struct Rule {
    /// A search that names only `service` and `level`. One that names a level matches no span.
    #[serde(default)]
    query: String,
    /// `logs` or `spans`. The default is both.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    signal: Option<String>,
    /// The default is all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    tenant: Option<String>,
    retention: String,
}

pub fn signal_named(name: &str) -> Result<Signal, Failure> {
    let signal = Signal::ALL.into_iter().find(|it| it.name() == name);
    signal.ok_or_else(|| Failure::invalid("`signal` is \"logs\" or \"spans\""))
}

fn duration(text: &str) -> Result<Duration, Failure> {
    parse_retention(text).map_err(Failure::invalid)
}

impl Rule {
    fn compile(&self) -> Result<RetentionRule, Failure> {
        let selector = match self.query.trim() {
            "" => Some(Selector::ALL),
            _ => Search::for_removal(Signal::Logs, &self.query, false)?
                .predicate()
                .as_selector(),
        };
        let selector = selector.ok_or_else(|| {
            Failure::invalid(
                "a rule names only services and levels, as in `service:audit-* level<=info`",
            )
        })?;
        let signal = self.signal.as_deref().map(signal_named).transpose()?;
        if signal == Some(Signal::Spans) && selector.names_a_level() {
            return Err(Failure::invalid("spans have no level"));
        }
        if self.query.trim().is_empty() && signal.is_none() && self.tenant.is_none() {
            return Err(Failure::invalid(
                "a rule needs a query, a signal or a tenant",
            ));
        }
        Ok(RetentionRule {
            tenant: self
                .tenant
                .as_deref()
                .map(str::parse)
                .transpose()
                .map_err(Failure::invalid)?,
            signal,
            query: self.query.clone(),
            selector,
            retention: duration(&self.retention)?,
        })
    }
}

impl From<RetentionRule> for Rule {
    fn from(rule: RetentionRule) -> Self {
        Self {
            query: rule.query,
            signal: rule.signal.map(|it| it.name().to_owned()),
            tenant: rule.tenant.map(Into::into),
            retention: format_retention(rule.retention),
        }
    }
}

fn compile(rules: &[Rule]) -> Result<Vec<RetentionRule>, Failure> {
    if rules.len() > RULES_MAX
        || rules.iter().map(|it| it.query.len()).sum::<usize>() > QUERIES_BYTES_MAX
    {
        return Err(Failure::invalid(format!(
            "there may be {RULES_MAX} rules, whose queries have {QUERIES_BYTES_MAX} bytes in all"
        )));
    }
    let compiled = rules.iter().zip(1..).map(|(rule, number)| {
        rule.compile()
            .map_err(|it| Failure::invalid(format!("in rule {number}: {}", it.message)))
    });
    let rules: Vec<_> = compiled.try_collect()?;
    match rules.iter().unique_by(|it| it.retention).count() {
        ..=RETENTIONS_MAX => Ok(rules),
        _ => Err(Failure::invalid(format!(
            "the rules may have {RETENTIONS_MAX} different retentions"
        ))),
    }
}

async fn get(State(node): State<AppState>, principal: Principal) -> Result<Json<InForce>, Failure> {
    node.check_ready()?;
    let RetentionPolicy { default, mut rules } =
        node.catalog()?.confirmed_retention_policy().await?;
    // They name tenants and services.
    let is_own = |it: &RetentionRule| it.tenant.as_ref().is_none_or(|it| *it == principal.tenant);
    rules.retain(|it| principal.may(Admin) || is_own(it));
    if let Some(own) = principal.services.patterns()
        && !principal.may(Admin)
    {
        rules = Vec::from_iter(rules.into_iter().filter_map(|it| as_seen_by(own, it)));
    }
    Ok(Json(RetentionPolicy { default, rules }.into()))
}

async fn put(
    State(node): State<AppState>,
    principal: Principal,
    uri: Uri,
    body: Body,
) -> Result<Json<Retention>, Failure> {
    refuse_parameters(&uri)?;
    let mut request: Retention = read_json(body).await?;
    let catalog = node.catalog()?;
    let current = catalog.confirmed_retention_policy().await?;
    let policy = request.applied_to(&current)?;
    tracing::warn!(retention = request.retention, tenant = %principal.tenant, "asked to change the retention");
    let old = request.replaces.take().map(|_| current);
    if old.is_none() && request.rules.is_none() {
        catalog.set_retention(policy.default).await?;
    } else if !catalog.replace_retention_policy(old, policy).await? {
        return Err(conflict());
    }
    Ok(Json(request))
}

/// The records that can be found now, and would be hidden at once.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "RetentionPreview")]
struct Preview {
    records: u64,
    /// An estimate.
    bytes: u64,
    /// Those that would lose the most.
    services: Vec<Loss>,
    /// How many further services would lose records.
    more_services: usize,
    /// For how long the change could be undone.
    grace: String,
    /// What it was compared with. Send it with the change.
    replaces: InForce,
    /// The rules in force that the change lacks.
    removed_rules: Vec<Rule>,
    /// The change's rules that would apply to no record, since earlier ones match all that they do.
    unreachable_rules: Vec<Rule>,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "RetentionLoss")]
struct Loss {
    tenant: String,
    service: String,
    records: u64,
}

async fn preview(
    State(node): State<AppState>,
    principal: Principal,
    uri: Uri,
    body: Body,
) -> Result<Json<Preview>, Failure> {
    refuse_parameters(&uri)?;
    let (request, catalog): (Retention, _) = (read_json(body).await?, node.catalog()?.clone());
    let current = catalog.confirmed_retention_policy().await?;
    let policy = request.applied_to(&current)?;
    node.query(&principal, async move |queries| {
        let (meter, mut losses, mut bytes) =
            (Meter::new(&catalog, queries).await?, Vec::new(), 0.0);
        let stored = policy.clone().with_audit_rule();
        for (tenant, signal) in iproduct!(meter.tenants(), Signal::ALL).collect_vec() {
            for class in stored.classes(&tenant, signal) {
                let max = stored.cutoff(meter.now.time, class.retention) - 1;
                let expired = TimeRange { min: 0, max };
                for lost in meter
                    .measure(&tenant, signal, expired, Predicate::from(&class.selector))
                    .await?
                {
                    bytes += lost.bytes;
                    losses.push(((tenant.to_string(), lost.service), lost.records));
                }
            }
        }
        let losses = losses.into_iter().into_grouping_map().sum();
        let records = losses.values().sum();
        let more_services = losses.len().saturating_sub(PREVIEWED_SERVICES_MAX);
        let most = losses
            .into_iter()
            .k_largest_by_key(PREVIEWED_SERVICES_MAX, |it| it.1);
        Ok(Json(Preview {
            records,
            bytes: bytes as u64,
            services: most
                .map(|((tenant, service), records)| Loss {
                    tenant,
                    service,
                    records,
                })
                .collect(),
            more_services,
            grace: humantime::format_duration(catalog.settings().grace).to_string(),
            removed_rules: (current.rules.iter().filter(|it| !policy.rules.contains(it)))
                .cloned()
                .map_into()
                .collect(),
            unreachable_rules: (policy.unreachable_rules().into_iter().cloned())
                .map_into()
                .collect(),
            replaces: current.clone().into(),
        }))
    })
    .await
}
