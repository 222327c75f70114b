//! Arrow Flight SQL, for notebooks and BI tools, and for answers too large for JSON.
//!
//! Nothing is kept between calls: a ticket or a prepared statement's handle is the SQL itself, with the
//! time that it has used. So each call may go to another node, and each is checked against its own caller.

pub mod handle;
mod metadata;
mod portable;
mod session;
pub mod statement;
pub mod unsent;

use arrow_flight::flight_service_server::FlightServiceServer;
use axum::{
    extract::{Request, State},
    response::{IntoResponse, Response},
};
use stratum_http::{
    access::{
        Principal,
        policy::{Delivery, Kind, Policy},
    },
    audit::Asked,
    body, grpc,
};
use stratum_query_http::{DescribedRouter, QueryNode};
use tower::ServiceExt;

use self::{session::Session, unsent::Unsent};

/// Twice the longest SQL.
const REQUEST_BYTES_MAX: usize = 512 << 10;

/// Adds all of Flight's calls.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let policy = Policy::new(Kind::Query(Delivery::Whole), |failure, _| {
        grpc::refuse(failure)
    });
    router.grpc(
        "/arrow.flight.protocol.FlightService/{method}",
        policy,
        call,
    )
}

async fn call(State(node): State<QueryNode>, principal: Principal, request: Request) -> Response {
    let asked: Asked = request.extensions().get().cloned().unwrap_or_default();
    let unsent = Unsent::default();
    let service = FlightServiceServer::new(Session {
        node,
        principal,
        asked: asked.clone(),
        unsent: unsent.clone(),
    })
    .max_decoding_message_size(REQUEST_BYTES_MAX);
    let request = request.map(body::with_deadline);
    let response = service.oneshot(request).await.into_response();
    // Other calls ask for no rows.
    asked.0.get_or_init(String::new);
    response.map(|body| unsent.attach_to(body))
}
