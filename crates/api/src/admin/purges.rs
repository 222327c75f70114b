//! `/api/v1/purges`: removes for good the records that a search finds. See docs/retention.md.

use axum::{
    Json,
    body::Body,
    extract::{Path, State},
};
use http::{Method, StatusCode, Uri};
use itertools::Itertools;
use schemars::JsonSchema;
use serde::Deserialize;
use serde_json::json;
use stratum_http::{
    access::{
        Principal, Scope,
        policy::{Kind::Control, Policy},
    },
    body::{read_json, refuse_parameters},
    failure::Failure,
};
use stratum_model::{HOUR, Nanos, Signal, SnapshotNumber, TimeRange};
use stratum_plan::{Output, ScanRequest};
use stratum_query::{Matches, QueryError, QueryOptions};
use stratum_query_api::search::range::{Now, read_range};
use stratum_search::{
    Search, format_time, parse_time,
    purge_answers::{Begun, List, Progress, Purge, Sampled, Unstated},
};

use crate::{AppState, state::DescribedRouter};

pub fn routes(router: DescribedRouter) -> DescribedRouter {
    const ALL: &str = "/api/v1/purges";
    let look = Policy::json(Control(&[Scope::Purge, Scope::Admin]));
    router
        .route(
            Method::POST,
            ALL,
            Policy::json(Control(&[Scope::Purge])),
            begin,
            |it| {
                let example =
                    json!({ "query": "*:4111111111111111", "from": "now-30d", "dry_run": true });
                it.summary("Removes for good the records that a search finds")
                    .takes::<Request>(example)
                    .gives::<Begun>();
            },
        )
        .route(Method::GET, ALL, look, list, |it| {
            it.summary("The tenant's purges, newest first")
                .gives::<List>();
        })
        .route(Method::GET, "/api/v1/purges/{id}", look, get, |it| {
            it.summary("How far a purge has come")
                .in_path("id", "5f3a9c0e12b47d68", "As its first answer gave it.")
                .gives::<Purge>();
        })
}

#[derive(Clone, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Request {
    /// In the search language. It is not stored or logged.
    query: String,
    /// `logs` or `spans`. Without it logs are purged, but only if no span matches.
    signal: Option<String>,
    /// As in a search. Without it the last hour is purged, but only if no older record matches.
    from: Option<String>,
    /// Not included. The default is no end.
    to: Option<String>,
    /// Only tells what would be removed.
    #[serde(default)]
    dry_run: bool,
    /// That of a dry run, so that only what it found is removed. The default is the newest.
    #[schemars(with = "Option<u64>")]
    snapshot: Option<SnapshotNumber>,
    /// For the search. The default is the longest that the store allows.
    timeout_ms: Option<u64>,
}

impl Request {
    fn search(&self) -> Result<Search, Failure> {
        let signal = self.signal.as_deref();
        let signal = signal.map_or(Ok(Signal::Logs), super::retention::signal_named)?;
        Ok(Search::for_removal(signal, &self.query)?)
    }

    /// The one service to which it is limited, found as that of an alert rule is.
    fn service(&self, search: &Search) -> Option<String> {
        let count =
            Search::compile(search.signal(), &format!("{} | stats count()", self.query)).ok()?;
        let of_service = count.of_service()?;
        (count.predicate() == search.predicate()).then_some(of_service.service)
    }

    /// For each field that it leaves out, the records that the default spares. `times` are its own.
    fn spared(&self, search: &Search, times: TimeRange) -> Vec<(Unstated, ScanRequest)> {
        let rows = |search: &Search, times| search.request(times, Output::Rows(Vec::new()));
        let (mut spared, mut meant) = (Vec::new(), times);
        if self.from.is_none() && times.min > 0 {
            spared.push((
                Unstated::From,
                rows(
                    search,
                    TimeRange {
                        min: 0,
                        max: times.min - 1,
                    },
                ),
            ));
            meant.min = 0;
        }
        if self.signal.is_none()
            && let Ok(spans) = Search::for_removal(Signal::Spans, &self.query)
        {
            spared.push((Unstated::Signal, rows(&spans, meant)));
        }
        spared
    }

    fn times(&self, search: &Search, now: Now) -> Result<TimeRange, Failure> {
        let end = self.to.as_ref().and_then(|to| parse_time(to, now.time));
        let from = search
            .trace_id()
            .map_or(end.unwrap_or(now.time) - HOUR, |_| 0);
        read_range(&self.from, &self.to, TimeRange::since(from.max(0)), now)
    }
}

async fn begin(
    State(node): State<AppState>,
    principal: Principal,
    uri: Uri,
    body: Body,
) -> Result<Json<Begun>, Failure> {
    refuse_parameters(&uri)?;
    let request: Request = read_json(body).await?;
    node.check_ready()?;
    node.catalog()?.check_removals_are_allowed()?;
    if !request.dry_run {
        node.catalog()?.check_is_no_backup().await?;
    }
    let timeout = node.timeout(request.timeout_ms.or(Some(u64::MAX)))?;
    let library = node.library()?.clone();
    let may_read = principal.may(Scope::Read);
    let work = async move |queries: stratum_query_http::Queries| {
        let (engine, tenant, search) = (&queries.engine, &queries.tenant, request.search()?);
        let now = Now::of(engine, tenant).await?;
        let times = request.times(&search, now)?;
        let scan = search.request(times, Output::Rows(Vec::new()));
        let add = (!request.dry_run).then_some(stratum_ingest::add_tombstones as _);
        let options = |snapshot| QueryOptions {
            timeout,
            snapshot,
            ..Default::default()
        };
        let found = engine
            .find_to_purge(tenant, scan, options(request.snapshot), add)
            .await?;
        let (matches, snapshot) = (found.value, Some(found.snapshot));
        let mut begun = Begun {
            snapshot,
            ..dry_run(&matches, times, now.time)
        };
        for (field, spared) in request.spared(&search, times) {
            let has_any = engine.has_any_to_purge(tenant, spared, options(snapshot));
            if has_any.await?.value {
                begun.must_state.push(field);
            }
        }
        if !request.dry_run && !begun.must_state.is_empty() {
            let reasons = begun.must_state.iter().map(|field| match field {
        Unstated::From => "older records match too: give `from`, which is 1970-01-01T00:00:00Z for all time",
        Unstated::Signal => "spans match too: give `signal`, and purge \"logs\" and \"spans\" in turn",
    });
            return Err(Failure::invalid(format!(
                "nothing was purged, since {}",
                reasons.format("; and ")
            )));
        }
        begun.sample.retain(|_| request.dry_run && may_read);
        if !request.dry_run {
            // First, since a purge that resumes after a crash no longer knows what it sought.
            library.erase(tenant, &search).await?;
            let service = request.service(&search);
            let erased =
                stratum_alerts::erase(&library, tenant, &search, service.as_deref(), now.time)
                    .await;
            begun.purge = Purge::from(&engine.begin_purge(tenant, matches).await?);
            tracing::warn!(%tenant, id = begun.purge.id, rows = begun.purge.rows, "began a purge");
            erased.map_err(Failure::unavailable)?;
        }
        Ok(Json(begun))
    };
    node.query_within(&principal, timeout, || false, work).await
}

fn dry_run(matches: &Matches, times: TimeRange, now: Nanos) -> Begun {
    let sample = matches.sample.iter().map(|it| Sampled {
        time: format_time(it.time),
        service: it.service.clone(),
        text: it.text.clone(),
    });
    Begun {
        purge: Purge {
            id: None,
            rows: matches.rows,
            state: Progress::DryRun,
            requested_at: format_time(now),
        },
        from: format_time(times.min),
        to: times.max.checked_add(1).map(format_time),
        files: matches.files,
        bytes: matches.bytes,
        sample: sample.collect(),
        rows_max: matches.rows_max,
        snapshot: None,
        must_state: Vec::new(),
    }
}

async fn list(State(node): State<AppState>, principal: Principal) -> Result<Json<List>, Failure> {
    let catalog = node.catalog()?.clone();
    node.query(&principal, async move |queries| {
        let snapshot = catalog.fresh_snapshot().await.map_err(QueryError::from)?;
        let all = snapshot
            .purges(&queries.tenant)
            .sorted_by_key(|it| &it.object);
        Ok(Json(List {
            purges: all.rev().map(|it| Purge::from(&**it)).collect(),
        }))
    })
    .await
}

async fn get(
    node: State<AppState>,
    principal: Principal,
    Path(id): Path<String>,
) -> Result<Json<Purge>, Failure> {
    if u64::from_str_radix(&id, 16).is_err() {
        return Err(Failure::invalid("a purge's id is 16 hex digits"));
    }
    let mut all = list(node, principal).await?.0.purges.into_iter();
    let found = all.find(|it| it.id.as_ref() == Some(&id));
    found
        .map(Json)
        .ok_or_else(|| Failure::new(StatusCode::NOT_FOUND, "this tenant has no such purge"))
}
