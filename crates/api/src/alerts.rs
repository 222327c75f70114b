//! Alerts on this node: the routes for their states and previews, and what `stratum_alerts` needs to run here.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use axum::{Json, Router, body::Body, extract::State, routing::post};
use futures::future::join_all;
use http::{Method, StatusCode};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{json, value::RawValue};
use stratum_alerts::{Node, Notifier, Preview, Question, RuleStatus, SearchError, Table};
use stratum_catalog::Now;
use stratum_model::{HOUR, Nanos};
use stratum_saved::{AlertRule, Document, Saved};
use stratum_search::{format_time, parse_time};
use tokio::sync::Notify;

use crate::{
    AppState,
    access::{
        Principal, Scope,
        policy::{Delivery, Kind, Policy},
    },
    body::read_json,
    failure::Failure,
    openapi::DescribedRouter,
    saved::services_of,
    search::{self, TableRequest},
};

/// A query node answers whether it has receivers.
const EVALUATOR_PATH: &str = "/peer/alerts/v1/evaluator";
const CHANGED_PATH: &str = "/peer/alerts/v1/changed";
const PEER_TIMEOUT: Duration = Duration::from_secs(3);

/// Adds them all.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let (look, ask) = (
        Policy::json(Kind::Control(&[Scope::Read])),
        Policy::json(Kind::Query(Delivery::Whole)),
    );
    router
        .route(Method::GET, "/api/v1/alerts", look, states, |it| {
            it.summary("Each alert rule's state and history")
                .gives::<States>();
        })
        .route(Method::POST, "/api/v1/alerts/preview", ask, preview, |it| {
            let rule: serde_json::Value =
                serde_json::from_str(AlertRule::EXAMPLE).expect("an example is JSON");
            it.summary("When a rule would have fired")
                .takes::<PreviewRequest>(json!({ "rule": rule, "from": "now-5m" }))
                .gives::<Preview>();
        })
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "RuleStates")]
struct States {
    rules: Vec<RuleStatus>,
}

async fn states(
    State(node): State<AppState>,
    Principal {
        tenant, services, ..
    }: Principal,
) -> Result<Json<States>, Failure> {
    let is_shown = |rule: &Saved| services.covers(&services_of(&rule.json));
    let rules = stratum_alerts::statuses(node.library()?, &tenant, is_shown).await;
    Ok(Json(States {
        rules: rules.map_err(Failure::unavailable)?,
    }))
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct PreviewRequest {
    #[schemars(with = "AlertRule")]
    rule: Box<RawValue>,
    /// The default is `now-1h`.
    from: Option<String>,
    /// The default is `now`.
    to: Option<String>,
}

async fn preview(
    State(node): State<AppState>,
    principal: Principal,
    body: Body,
) -> Result<Json<Preview>, Failure> {
    let request: PreviewRequest = read_json(body).await?;
    let rule = AlertRule::parse(request.rule.get())?;
    let now = node.catalog()?.current_clock().await?.now;
    let time =
        |text: Option<String>, default| text.map_or(Some(default), |it| parse_time(&it, now));
    let range = time(request.from, now - HOUR).zip(time(request.to, now));
    let (from, to) = range
        .filter(|(from, to)| (0..*to.min(&now)).contains(from))
        .ok_or_else(|| {
            Failure::invalid(
                "`from` must be before `to` and now. Each is RFC 3339, or such as now-15m",
            )
        })?;
    let evaluator = Evaluator {
        node,
        principal: principal.clone(),
        address: String::new(),
        has_receivers: false,
    };
    let to = to.min(now - rule.delay()).max(from);
    let preview = stratum_alerts::preview(&evaluator, principal.tenant, rule, from, to).await;
    preview.map(Json).map_err(|error| match error.is_passing {
        true => Failure::unavailable(error.message),
        false => Failure::invalid(error.message),
    })
}

/// Has a query node evaluate its share of the rules. Returns the routes for its peers, and the work,
/// which must start once the node is open.
pub fn evaluate_alerts(
    node: AppState,
    address: String,
    notifier: Notifier,
    states_bytes_max: usize,
) -> (Router, impl Future<Output = ()>) {
    let (has_receivers, changed) = (notifier.has_receivers(), Arc::new(Notify::new()));
    let to_wake = changed.clone();
    let peer_routes = Router::new()
        .route(EVALUATOR_PATH, post(async move || Json(has_receivers)))
        .route(CHANGED_PATH, post(async move || to_wake.notify_one()));
    let work = async move {
        let (Ok(catalog), Ok(library)) = (node.catalog(), node.library().cloned()) else {
            return;
        };
        catalog.ready().await;
        let evaluator = Evaluator {
            node,
            principal: Principal {
                person: "alert rules".into(),
                ..Principal::default()
            },
            address,
            has_receivers,
        };
        stratum_alerts::run(
            Arc::new(evaluator),
            library,
            notifier,
            changed,
            states_bytes_max,
        )
        .await;
    };
    (peer_routes, work)
}

/// Spares a changed rule the wait for the query nodes' next look at the bucket.
pub fn tell_of_change(node: &AppState, kind: stratum_saved::Kind) {
    if kind == stratum_saved::Kind::Alerts {
        let node = node.clone();
        tokio::spawn(async move { call_query_nodes(&node, CHANGED_PATH).await });
    }
}

/// The replies of those that answer, with their addresses.
async fn call_query_nodes(node: &AppState, path: &str) -> Vec<(String, bytes::Bytes)> {
    let Ok(catalog) = node.catalog() else {
        return Vec::new();
    };
    let members = catalog.nodes().await.unwrap_or_default().into_iter();
    let members =
        members.filter(|it| !it.is_unhealthy && it.roles.iter().any(|role| role == "query"));
    let replies = members.map(async |member| {
        let reply = catalog
            .peers()
            .post(&member.address, path)
            .timeout(PEER_TIMEOUT)
            .send()
            .await
            .ok()?;
        Some((
            member.address,
            reply.error_for_status().ok()?.bytes().await.ok()?,
        ))
    });
    join_all(replies).await.into_iter().flatten().collect()
}

struct Evaluator {
    node: AppState,
    /// For whom it searches, in the tenant of each question.
    principal: Principal,
    address: String,
    has_receivers: bool,
}

impl Evaluator {
    /// As in a query. By the bucket's clock alone, one that is ahead would have windows judged before
    /// their records came.
    fn present(&self) -> Option<Now> {
        let catalog = self.node.catalog().ok()?;
        Some(catalog.now_by(catalog.clock().ok()?))
    }
}

#[async_trait]
impl Node for Evaluator {
    fn now(&self) -> Option<Nanos> {
        Some(self.present()?.time)
    }

    fn address(&self) -> &str {
        &self.address
    }

    /// Only those that can notify, if any can.
    async fn evaluators(&self) -> Vec<String> {
        let replies = call_query_nodes(&self.node, EVALUATOR_PATH)
            .await
            .into_iter();
        let mut all = Vec::from_iter(replies.map(|(address, reply)| (address, reply == "true")));
        all.push((self.address.clone(), self.has_receivers));
        let any_notifies = all.iter().any(|it| it.1);
        all.into_iter()
            .filter(|it| it.1 == any_notifies)
            .map(|it| it.0)
            .collect()
    }

    async fn search(&self, question: Question) -> Result<Table, SearchError> {
        if self.present().is_some_and(|now| !now.is_known) {
            return Err(SearchError {
                message: "the clocks of the bucket and the nodes disagree".into(),
                is_passing: true,
            });
        }
        let Question {
            tenant,
            signal,
            query,
            filters,
            services,
            limit,
            minds_silence,
            from,
            to,
        } = question;
        let request = json!({ "query": query, "filters": filters, "signal": signal.name(), "from": format_time(from), "to": format_time(to) });
        let mut request: search::Request<TableRequest> =
            serde_json::from_value(request).expect("these are a search's fields");
        request.services = services;
        let principal = Principal {
            tenant,
            // A preview sees no more than whoever asks for it.
            services: Some(limit.into())
                .filter(|it| self.principal.services.covers(it))
                .unwrap_or_else(|| self.principal.services.clone()),
            ..self.principal.clone()
        };
        let answer = move |_, context| search::table_for_rules(context, minds_silence);
        let table = search::run_with(&self.node, &principal, request, answer).await;
        table.map_err(|failure| SearchError {
            is_passing: failure.retryable && failure.status != StatusCode::GATEWAY_TIMEOUT,
            message: failure.message,
        })
    }
}
