//! `/api/v1/purges`: removes for good the records that a search finds. See docs/retention.md.

use std::time::Duration;

use axum::{
    Json,
    body::Body,
    extract::{Path, State},
};
use futures::future::join_all;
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
use stratum_model::{HOUR, Nanos, Signal, SnapshotNumber, Tenant, TimeRange};
use stratum_plan::{Output, Predicate, ScanRequest};
use stratum_query::{Matches, QueryError, QueryOptions};
use stratum_query_api::search::range::{Now, read_range};
use stratum_saved::Library;
use stratum_search::{
    Search, format_time, parse_time,
    purge_answers::{Begun, List, Progress, Purge, Sampled, Sweep, Unstated},
};
use tokio::time::Instant;

use crate::{AppState, state::DescribedRouter};

/// No index narrows the count of `rows_elsewhere`, and a dry run must not fail for it.
const ELSEWHERE_TIMEOUT: Duration = Duration::from_secs(20);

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
        .route(
            Method::POST,
            "/api/v1/purges/sweep",
            Policy::json(Control(&[Scope::Purge])),
            sweep,
            |it| {
                it.summary("Sweeps documents and alerts as a purge does, and touches no record")
                    .takes::<SweepRequest>(json!({ "query": "*:4111111111111111" }))
                    .gives::<Sweep>();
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
    /// Also finds the terms without a field within any text of a record: in a longer word, a status message, an
    /// event, a link or an attribute's name.
    #[serde(default)]
    anywhere: bool,
    /// Takes a regular expression that says as little as `/^\d+$/`.
    #[serde(default)]
    allow_vague: bool,
}

/// These fields of the purge.
#[derive(Clone, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct SweepRequest {
    query: String,
    signal: Option<String>,
    #[serde(default)]
    anywhere: bool,
    #[serde(default)]
    allow_vague: bool,
}

impl Request {
    fn signal(&self) -> Result<Signal, Failure> {
        let signal = self.signal.as_deref();
        signal.map_or(Ok(Signal::Logs), super::retention::signal_named)
    }

    fn search(&self, signal: Signal) -> Result<Search, Failure> {
        let search = Search::for_removal(signal, &self.query, self.allow_vague)?;
        Ok(search
            .anywhere()
            .filter(|_| self.anywhere)
            .unwrap_or(search))
    }

    /// Of spans, if it gives no `signal` and has a meaning for those.
    fn unstated_spans(&self) -> Option<Search> {
        self.search(Signal::Spans)
            .ok()
            .filter(|_| self.signal.is_none())
    }

    /// Its own `times`, with all earlier ones if it gives no `from`.
    fn meant_times(&self, times: TimeRange) -> TimeRange {
        let min = self.from.as_ref().map_or(0, |_| times.min);
        TimeRange { min, ..times }
    }

    /// For each field that it leaves out, the records that the default spares. `times` are its own.
    fn spared(&self, search: &Search, times: TimeRange) -> Vec<(Unstated, ScanRequest)> {
        let (meant, max) = (self.meant_times(times), times.min - 1);
        let older = (meant.min < times.min).then(|| rows_of(search, TimeRange { max, ..meant }));
        let spans = self.unstated_spans().map(|it| rows_of(&it, meant));
        let older = older.map(|it| (Unstated::From, it)).into_iter();
        older
            .chain(spans.map(|it| (Unstated::Signal, it)))
            .collect()
    }

    /// The records that only `anywhere` would take.
    fn elsewhere(&self, search: &Search, times: TimeRange) -> Vec<ScanRequest> {
        let searches = [search.clone()].into_iter().chain(self.unstated_spans());
        let only_widened = |search: Search| {
            let unmatched = Predicate::NotTrue(search.predicate().clone().into());
            let mut rows = rows_of(&search.anywhere()?, self.meant_times(times));
            rows.predicate = Predicate::all([rows.predicate, unmatched]);
            Some(rows)
        };
        searches
            .filter(|_| !self.anywhere)
            .filter_map(only_widened)
            .collect()
    }

    /// The one service to which it is limited, found as that of an alert rule is.
    fn service(&self, signal: Signal) -> Option<String> {
        let count = Search::compile(signal, &format!("{} | stats count()", self.query)).ok()?;
        let (of_service, own) = (
            count.of_service()?,
            Search::compile(signal, &self.query).ok()?,
        );
        (count.predicate() == own.predicate()).then_some(of_service.service)
    }

    /// Sweeps the alerts, and completes the sweep `of_documents`.
    async fn sweep_alerts(
        &self,
        of_documents: Sweep,
        (library, tenant): (&Library, &Tenant),
        may_read: bool,
        now: Nanos,
    ) -> Result<Sweep, Failure> {
        let search = self.search(self.signal()?)?;
        let service = self.service(search.signal());
        let of_alerts = stratum_alerts::sweep(
            library,
            tenant,
            &search,
            service.as_deref(),
            now,
            self.dry_run,
        );
        let mut sweep = of_alerts.await.map_err(Failure::unavailable)?;
        sweep.add(of_documents);
        sweep.regex_not_applied = search.has_a_regex_value();
        if !may_read {
            sweep.forget_names();
        }
        Ok(sweep)
    }

    fn times(&self, search: &Search, now: Now) -> Result<TimeRange, Failure> {
        let end = self.to.as_ref().and_then(|to| parse_time(to, now.time));
        let from = search
            .trace_id()
            .map_or(end.unwrap_or(now.time) - HOUR, |_| 0);
        read_range(&self.from, &self.to, TimeRange::since(from.max(0)), now)
    }
}

fn rows_of(search: &Search, times: TimeRange) -> ScanRequest {
    search.request(times, Output::Rows(Vec::new()))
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
    if !request.dry_run {
        node.catalog()?.check_is_no_backup().await?;
    }
    let timeout = node.timeout(request.timeout_ms.or(Some(u64::MAX)))?;
    let library = node.library()?.clone();
    let may_read = principal.may(Scope::Read);
    let deadline = Instant::now() + timeout;
    let work = async move |queries: stratum_query_http::Queries| {
        let (engine, tenant) = (&queries.engine, &queries.tenant);
        let search = request.search(request.signal()?)?;
        let now = Now::of(engine, tenant).await?;
        let times = request.times(&search, now)?;
        let scan = rows_of(&search, times);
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
        // First, since a purge that resumes after a crash no longer knows what it sought.
        let of_documents = library.sweep(tenant, &search, request.dry_run).await?;
        let sweep = request.sweep_alerts(of_documents, (&library, tenant), may_read, now.time);
        let sweep = sweep.await;
        if request.dry_run {
            let count = async |scan| {
                let timeout = ELSEWHERE_TIMEOUT.min((deadline - Instant::now()) / 2);
                let options = QueryOptions {
                    timeout,
                    ..options(snapshot)
                };
                let found = engine.find_to_purge(tenant, scan, options, None).await;
                found.ok().map(|it| it.value.rows)
            };
            let counts = request.elsewhere(&search, times).into_iter().map(count);
            begun.rows_elsewhere = join_all(counts).await.into_iter().sum();
        } else {
            begun.purge = Purge::from(&engine.begin_purge(tenant, matches).await?);
            tracing::warn!(%tenant, id = begun.purge.id, rows = begun.purge.rows, "began a purge");
        }
        begun.sweep = sweep?;
        Ok(Json(begun))
    };
    node.query_within(&principal, timeout, || false, work).await
}

async fn sweep(
    State(node): State<AppState>,
    principal: Principal,
    uri: Uri,
    body: Body,
) -> Result<Json<Sweep>, Failure> {
    refuse_parameters(&uri)?;
    let asked: SweepRequest = read_json(body).await?;
    let request = Request {
        query: asked.query,
        signal: asked.signal,
        anywhere: asked.anywhere,
        allow_vague: asked.allow_vague,
        from: None,
        to: None,
        dry_run: false,
        snapshot: None,
        timeout_ms: None,
    };
    node.check_ready()?;
    node.catalog()?.check_is_no_backup().await?;
    let (library, may_read) = (node.library()?.clone(), principal.may(Scope::Read));
    let timeout = node.timeout(Some(u64::MAX))?;
    let work = async move |queries: stratum_query_http::Queries| {
        let (tenant, search) = (&queries.tenant, request.search(request.signal()?)?);
        let now = Now::of(&queries.engine, tenant).await?;
        let of_documents = library.sweep(tenant, &search, false).await?;
        let sweep = request.sweep_alerts(of_documents, (&library, tenant), may_read, now.time);
        Ok(Json(sweep.await?))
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
        rows_elsewhere: None,
        sweep: Sweep::default(),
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
