//! `POST /api/v1/sql`.

mod cells;

use axum::extract::State;
use http::Method;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratum_http::{
    access::{
        Principal,
        policy::{Delivery, Kind, Policy},
    },
    body::read_json,
    failure::Failure,
    openapi::Operation,
};
use stratum_model::SnapshotNumber;
use stratum_query::{Answer, QueryOptions, ROLES_KEY, Stats, Table, Watch};
use stratum_query_http::{
    DescribedRouter, Muted, QueryNode,
    progressive::{QueryBody, start_again},
    reply_budget::JsonReply,
};
use tokio::time::Instant;

pub use self::cells::{Cell, Cells, Rows, Unit, type_name};

#[derive(Clone, Deserialize, JsonSchema)]
pub struct Request {
    /// One SELECT, in Apache DataFusion's dialect.
    sql: String,
    /// The default is 30 seconds. The store's --query-timeout-max caps it.
    timeout_ms: Option<u64>,
    /// Answer without the files that the bucket cannot deliver, and say so, rather than fail. A
    /// query that is only slow still fails at its deadline.
    allow_partial: Option<bool>,
    /// Reads the `snapshot` of an earlier answer again.
    #[schemars(with = "Option<u64>")]
    snapshot: Option<SnapshotNumber>,
}

#[derive(Serialize, JsonSchema)]
struct SqlReply<'t> {
    columns: Vec<&'t str>,
    /// Such as `text`, `integer`, `float` or `timestamp`.
    types: Vec<&'static str>,
    units: Vec<Option<Unit>>,
    /// Only of a statement that aggregates: `group`, `measure` or null for each column.
    #[serde(skip_serializing_if = "Option::is_none")]
    column_roles: Option<Vec<Option<&'t str>>>,
    #[schemars(with = "Vec<Vec<serde_json::Value>>")]
    rows: cells::Rows<'t>,
    /// The version of the store that was read.
    #[schemars(with = "u64")]
    snapshot: SnapshotNumber,
    /// Rows may be missing. Only with `allow_partial`, or before the last of an answer's lines.
    partial: bool,
    /// Only of an answer in lines: the share of the rows that has been searched. It is 1 in the last.
    #[serde(skip_serializing_if = "Option::is_none")]
    progress: Option<f64>,
    /// The node could not confirm that its snapshot is the newest.
    stale: bool,
    /// Only if a mute may have rejected logs that it would have read.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    muted: Vec<Muted>,
    stats: Costs,
}

#[derive(Serialize, JsonSchema)]
pub struct Costs {
    elapsed_ms: u64,
    files_total: u64,
    files_read: u64,
    bytes_total: u64,
    /// From the bucket. What the cache had is not counted.
    bytes_read: u64,
    /// To the bucket.
    requests: u64,
    /// Only in a partial answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    coverage: Option<Coverage>,
}

/// How far the query got, among the rows that no index could rule out and no rollup answer for.
#[derive(Serialize, JsonSchema)]
struct Coverage {
    rows_searched: u64,
    /// At most: a file that was never opened counts whole.
    rows_left: u64,
}

/// For writing out an answer that was ready just in time.
const DEADLINE_GRACE: std::time::Duration = std::time::Duration::from_millis(50);

/// Adds the one route.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let policy = Policy::json(Kind::Query(Delivery::Progressive));
    router.route(Method::POST, "/api/v1/sql", policy, run, about)
}

fn about(it: &mut Operation) {
    let example = json!({ "sql": "SELECT service, count(*) FROM logs WHERE has_token(body, 'timeout') GROUP BY 1" });
    it.summary("Runs SQL on the tables `logs` and `spans`")
        .takes::<Request>(example)
        .gives::<SqlReply>();
}

async fn run(
    State(node): State<QueryNode>,
    principal: Principal,
    QueryBody { body, watch }: QueryBody,
) -> Result<JsonReply, Failure> {
    answer(&node, &principal, read_json(body).await?, watch).await
}

impl Request {
    /// On the default terms.
    pub fn of(sql: String) -> Self {
        Self {
            sql,
            timeout_ms: None,
            allow_partial: None,
            snapshot: None,
        }
    }
}

/// As the route gives it. Dropping the future stops the statement.
pub async fn answer(
    node: &QueryNode,
    principal: &Principal,
    request: Request,
    watch: Option<Watch>,
) -> Result<JsonReply, Failure> {
    let timeout = node.timeout(request.timeout_ms)?;
    let (deadline, again) = (Instant::now() + timeout, start_again(watch.clone()));
    node.query_cut_off_after(
        principal,
        timeout + DEADLINE_GRACE,
        again,
        async move |queries| {
            let options = QueryOptions {
                timeout: deadline.saturating_duration_since(Instant::now()),
                allow_partial: request.allow_partial.unwrap_or(false),
                snapshot: request.snapshot,
                watch,
                ..QueryOptions::default()
            };
            let answer = queries
                .engine
                .sql_with(&queries.tenant, &request.sql, options)
                .await?;
            queries.replies.write(&reply(&answer, queries.muted()))
        },
    )
    .await
}

fn reply(answer: &Answer<Table>, muted: Vec<Muted>) -> SqlReply<'_> {
    let fields = answer.value.schema.fields();
    SqlReply {
        columns: fields.iter().map(|field| field.name().as_str()).collect(),
        types: fields
            .iter()
            .map(|field| cells::type_name(field.data_type()))
            .collect(),
        units: fields.iter().map(|it| Unit::of(it.data_type())).collect(),
        column_roles: answer
            .value
            .schema
            .metadata
            .get(ROLES_KEY)
            .map(|roles| Vec::from_iter(roles.split(',').map(|it| (!it.is_empty()).then_some(it)))),
        rows: cells::Rows(&answer.value.batches),
        snapshot: answer.snapshot,
        partial: answer.partial,
        progress: answer.progress,
        stale: answer.stale,
        muted,
        stats: Costs::from(&answer.stats),
    }
}

impl From<&Stats> for Costs {
    fn from(stats: &Stats) -> Self {
        let Stats {
            elapsed,
            files_total,
            files_read,
            bytes_total,
            bytes_read,
            requests,
            coverage,
        } = *stats;
        let coverage = coverage.map(|it| Coverage {
            rows_searched: it.rows_searched,
            rows_left: it.rows_left,
        });
        Self {
            elapsed_ms: elapsed.as_millis() as u64,
            files_total,
            files_read,
            bytes_total,
            bytes_read,
            requests,
            coverage,
        }
    }
}
