//! `POST /api/v1/search` and the routes below it. Each compiles its query to `ScanRequest`s, and
//! asks those of one snapshot. Only this file knows HTTP: within the node, call [`run`].

mod context;
mod counts;
mod for_rules;
mod hints;
mod history;
mod patterns;
pub mod range;
mod relations;
mod rows;
mod run;
mod samples;
mod shown_rows;
mod steps;
mod suspects;
mod table;

use axum::extract::State;
use futures::future::BoxFuture;
use stratum_http::{
    access::{
        Principal,
        policy::{Kind, Policy},
    },
    body::read_json,
    failure::Failure,
};
use stratum_query_http::{
    DescribedRouter, QueryNode, progressive::QueryBody, reply_budget::JsonReply,
};

pub use self::context::on_own_thread;
use self::context::{Route, SearchReply};
pub use self::{
    for_rules::table_for_rules,
    run::{Request, run, run_with},
    table::TableRequest,
};

/// Adds them all.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let all = [
        add::<rows::PageRequest>,
        add::<rows::TailRequest>,
        add::<counts::HistogramRequest>,
        add::<counts::ValuesRequest>,
        add::<samples::FieldsRequest>,
        add::<samples::Baseline>,
        add::<table::TableRequest>,
        add::<patterns::PatternsRequest>,
        add::<suspects::SuspectsRequest>,
        add::<hints::HintsRequest>,
        add::<steps::StepsRequest>,
    ];
    all.into_iter().fold(router, |router, add| add(router))
}

fn add<T: Route>(router: DescribedRouter) -> DescribedRouter {
    let policy = Policy::json(Kind::Query(T::DELIVERY));
    router.route(http::Method::POST, T::PATH, policy, handle::<T>, |it| {
        let example = serde_json::from_str(T::EXAMPLE).expect("an example is JSON");
        it.summary(T::SUMMARY)
            .takes::<Request<T>>(example)
            .gives::<SearchReply<T::Reply>>();
    })
}

async fn handle<T: Route>(
    State(node): State<QueryNode>,
    principal: Principal,
    QueryBody { body, watch }: QueryBody,
) -> Result<JsonReply, Failure> {
    let mut request: Request<T> = read_json(body).await?;
    request.watch = watch;
    run(&node, &principal, request).await
}

/// The routes that a caller within the node can choose among.
pub enum View {
    Rows,
    Table,
    Patterns,
    Fields,
    Suspects,
}

/// As [`run`], given the request as its route takes it over HTTP.
pub async fn run_as(
    view: View,
    node: &QueryNode,
    principal: &Principal,
    request: serde_json::Value,
) -> Result<JsonReply, Failure> {
    fn start<'a, T: Route>(
        node: &'a QueryNode,
        principal: &'a Principal,
        request: serde_json::Value,
    ) -> BoxFuture<'a, Result<JsonReply, Failure>> {
        let request = serde_json::from_value(request).map_err(Failure::invalid);
        Box::pin(async { run::<T>(node, principal, request?).await })
    }
    let start = match view {
        View::Rows => start::<rows::PageRequest>,
        View::Table => start::<TableRequest>,
        View::Patterns => start::<patterns::PatternsRequest>,
        View::Fields => start::<samples::FieldsRequest>,
        View::Suspects => start::<suspects::SuspectsRequest>,
    };
    start(node, principal, request).await
}
