//! Alerts on this node: the routes for their states and previews, and what `stratum_alerts` needs to run here.

mod disk;
mod evaluator;
mod peers;

use std::{path::PathBuf, sync::Arc};

use axum::{Router, body::Body, extract::State};
use http::{Method, StatusCode};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{json, value::RawValue};
use stratum_alerts::{Control, Notifier, Preview, RuleStatus};
use stratum_http::{
    access::{
        Principal, Scope,
        policy::{Delivery, Kind, Policy},
    },
    body::read_json,
    failure::Failure,
};
use stratum_model::HOUR;
use stratum_query_http::reply_budget::JsonReply;
use stratum_saved::{AlertRule, Document, Saved};
use stratum_search::parse_time;
use tokio::{runtime::Handle, task::spawn_blocking};
use tokio_util::sync::CancellationToken;

use self::evaluator::Evaluator;
pub use self::peers::tell_of_change;
use crate::{AppState, document_services::services_of, state::DescribedRouter};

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

async fn states(State(node): State<AppState>, principal: Principal) -> Result<JsonReply, Failure> {
    let own = node.alerts();
    let mut replies = (node.own_queries())
        .map_or(&own.replies, |it| &it.replies)
        .clone();
    replies.owner = principal.owner();
    let place = own.state_reads.clone().acquire_owned().await;
    let answer = async move {
        let (
            _place,
            Principal {
                tenant, services, ..
            },
        ) = (place, &principal);
        let is_shown = |rule: Option<&Saved>| {
            services.covers(&rule.map(|it| services_of(&it.json)).unwrap_or_default())
        };
        let asker = Evaluator::new(node.clone(), principal.clone());
        let rules = stratum_alerts::statuses(&asker, node.library()?, tenant, is_shown).await;
        replies.write(&States {
            rules: rules.map_err(Failure::unavailable)?,
        })
    };
    // Parsing large states would hold up the threads that serve requests.
    let answer = spawn_blocking(move || Handle::current().block_on(answer)).await;
    answer.map_err(|error| Failure::new(StatusCode::INTERNAL_SERVER_ERROR, error))?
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
) -> Result<JsonReply, Failure> {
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
    let to = to.min(now - rule.delay()).max(from);
    let asker = Arc::new(Evaluator::new(node.clone(), principal.clone()));
    // Each of its searches is a query of its own, and judging them is one more.
    let answer = node.query_within(
        &principal,
        node.timeout_max()?,
        || true,
        async move |queries| match stratum_alerts::preview(&*asker, queries.tenant, rule, from, to)
            .await
        {
            Ok(preview) => queries.replies.write(&preview),
            Err(error) if error.is_passing() => Err(Failure::unavailable(error.message())),
            Err(error) => Err(Failure::invalid(error.message())),
        },
    );
    answer.await
}

/// Has a query node evaluate its share of the rules. Returns the routes for its peers, and the work,
/// which must start once the node is open. After `stop`, that ends as soon as the states are written.
/// The `folder` is for those that the bucket does not take, and should outlast the process.
pub fn evaluate_alerts(
    node: AppState,
    address: String,
    notifier: Notifier,
    states_bytes_max: usize,
    folder: PathBuf,
    stop: CancellationToken,
) -> (Router, impl Future<Output = ()>) {
    let control = Arc::<Control>::default();
    let peer_routes = peers::routes(control.clone(), notifier.has_receivers());
    let work = async move {
        let (Ok(catalog), Ok(library)) = (node.catalog(), node.library().cloned()) else {
            return;
        };
        if stop
            .run_until_cancelled(catalog.ready_as_a_store())
            .await
            .is_none()
        {
            return;
        }
        // Until its peers look again, they judge this node's rules too.
        tell_of_change(&node, stratum_saved::Kind::Alerts);
        let principal = Principal {
            person: "alert rules".into(),
            ..Principal::default()
        };
        let mut evaluator = Evaluator::new(node, principal);
        (evaluator.address, evaluator.folder) = (address, Some(folder));
        evaluator.has_receivers = notifier.has_receivers();
        stratum_alerts::run(
            Arc::new(evaluator),
            library,
            notifier,
            control,
            states_bytes_max,
            stop,
        )
        .await;
    };
    (peer_routes, work)
}
