//! Flight's calls, as Flight SQL uses them.
//!
//! A ticket is a command, so `GetFlightInfo` and `DoGet` read the same messages. The
//! library's `FlightSqlService` would split that into two methods for each kind of command.

use arrow::{array::RecordBatch, datatypes::SchemaRef, ipc::writer::IpcWriteOptions};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaAsIpc, SchemaResult, Ticket,
    encode::FlightDataEncoderBuilder,
    flight_service_server::FlightService,
    sql::{
        ActionCreatePreparedStatementRequest, ActionCreatePreparedStatementResult, Any, Command,
        CommandPreparedStatementQuery, ProstMessageExt,
    },
};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use prost::Message;
use stratum_http::{access::Principal, audit::Asked};
use stratum_model::Nanos;
use stratum_query_http::QueryNode;
use tokio::time::Instant;
use tonic::{Request, Response, Status, Streaming};

use super::{handle::Handle, metadata, statement, unsent::Unsent};

type FlightResult<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

pub struct Session {
    pub node: QueryNode,
    pub principal: Principal,
    pub asked: Asked,
    pub unsent: Unsent,
}

enum Wanted {
    Rows(Handle),
    Metadata(RecordBatch),
}

impl Wanted {
    fn decode(bytes: &[u8], now: Nanos) -> Result<Self, Status> {
        match Command::try_from(Any::decode(bytes).map_err(invalid)?).map_err(invalid)? {
            Command::CommandStatementQuery(command) => Ok(Self::Rows(Handle::new(command.query))),
            Command::CommandPreparedStatementQuery(command) => {
                let text = str::from_utf8(&command.prepared_statement_handle).map_err(invalid)?;
                Ok(Self::Rows(Handle::decode(text, now)))
            }
            other => {
                let unknown = unsupported(other.type_url());
                Ok(Self::Metadata(metadata::answer(other).ok_or(unknown)??))
            }
        }
    }
}

impl Session {
    /// A node that does not know the time cannot run a statement either, and says why when it tries.
    fn now(&self) -> Nanos {
        let clock = self.node.catalog().ok().and_then(|it| it.clock().ok());
        clock.map_or(0, |clock| clock.now)
    }

    /// With the handle for the next call, if it is that of a statement.
    async fn schema(&self, command: &[u8]) -> Result<(SchemaRef, Option<String>), Status> {
        match Wanted::decode(command, self.now())? {
            Wanted::Rows(handle) => {
                let (schema, handle) = self.describe(handle).await?;
                Ok((schema, Some(handle)))
            }
            Wanted::Metadata(batch) => Ok((batch.schema(), None)),
        }
    }

    async fn describe(&self, mut handle: Handle) -> Result<(SchemaRef, String), Status> {
        let began = Instant::now();
        self.asked.0.get_or_init(|| handle.sql.clone());
        let schema = statement::describe(&self.node, &self.principal, &handle).await?;
        handle.spent += began.elapsed();
        Ok((schema, handle.encode(self.now())))
    }

    async fn prepare(&self, body: &[u8]) -> Result<arrow_flight::Result, Status> {
        let request = Any::decode(body)
            .map_err(invalid)?
            .unpack()
            .map_err(invalid)?;
        let ActionCreatePreparedStatementRequest { query, .. } =
            request.ok_or_else(|| invalid("it has no SQL"))?;
        let (schema, handle) = self.describe(Handle::new(query)).await?;
        let prepared = ActionCreatePreparedStatementResult {
            dataset_schema: encode(&schema)?.schema,
            prepared_statement_handle: handle.into(),
            ..Default::default()
        };
        Ok(arrow_flight::Result::new(prepared.as_any().encode_to_vec()))
    }
}

#[tonic::async_trait]
impl FlightService for Session {
    type HandshakeStream = Replies<HandshakeResponse>;
    type ListFlightsStream = Replies<FlightInfo>;
    type DoGetStream = Replies<FlightData>;
    type DoPutStream = Replies<PutResult>;
    type DoExchangeStream = Replies<FlightData>;
    type DoActionStream = Replies<arrow_flight::Result>;
    type ListActionsStream = Replies<ActionType>;

    async fn get_flight_info(
        &self,
        request: Request<FlightDescriptor>,
    ) -> FlightResult<FlightInfo> {
        let descriptor = request.into_inner();
        let (schema, handle) = self.schema(&descriptor.cmd).await?;
        let ticket = handle.map_or(descriptor.cmd.clone(), |it| command(it.into()));
        let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(ticket));
        let info = FlightInfo::new()
            .try_with_schema(&schema)
            .map_err(invalid)?;
        Ok(info
            .with_endpoint(endpoint)
            .with_descriptor(descriptor)
            .into())
    }

    async fn get_schema(&self, request: Request<FlightDescriptor>) -> FlightResult<SchemaResult> {
        let (schema, _) = self.schema(&request.get_ref().cmd).await?;
        Ok(encode(&schema)?.into())
    }

    async fn do_get(&self, request: Request<Ticket>) -> FlightResult<Self::DoGetStream> {
        Ok(Response::new(
            match Wanted::decode(&request.get_ref().ticket, self.now())? {
                Wanted::Rows(handle) => {
                    self.asked.0.get_or_init(|| handle.sql.clone());
                    statement::run(
                        self.node.clone(),
                        self.principal.clone(),
                        handle,
                        self.unsent.clone(),
                    )
                    .err_into()
                    .boxed()
                }
                Wanted::Metadata(batch) => FlightDataEncoderBuilder::new()
                    .build(stream::iter([Ok(batch)]))
                    .err_into()
                    .boxed(),
            },
        ))
    }

    async fn do_action(&self, request: Request<Action>) -> FlightResult<Self::DoActionStream> {
        let Action { r#type, body } = request.into_inner();
        let result = match r#type.as_str() {
            "CreatePreparedStatement" => Some(self.prepare(&body).await?),
            "ClosePreparedStatement" => None,
            other => return Err(unsupported(other)),
        };
        Ok(stream::iter(result.map(Ok)).boxed().into())
    }

    async fn handshake(
        &self,
        _: Request<Streaming<HandshakeRequest>>,
    ) -> FlightResult<Self::HandshakeStream> {
        Err(unsupported(
            "logging in: send `authorization: Bearer KEY` with each call",
        ))
    }

    async fn do_put(&self, _: Request<Streaming<FlightData>>) -> FlightResult<Self::DoPutStream> {
        Err(unsupported("writes or bound parameters"))
    }

    async fn do_exchange(
        &self,
        _: Request<Streaming<FlightData>>,
    ) -> FlightResult<Self::DoExchangeStream> {
        Err(unsupported("DoExchange"))
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> FlightResult<PollInfo> {
        Err(unsupported("PollFlightInfo"))
    }

    async fn list_flights(&self, _: Request<Criteria>) -> FlightResult<Self::ListFlightsStream> {
        Err(unsupported("ListFlights"))
    }

    async fn list_actions(&self, _: Request<Empty>) -> FlightResult<Self::ListActionsStream> {
        Err(unsupported("ListActions"))
    }
}

fn command(prepared_statement_handle: Bytes) -> Bytes {
    let command = CommandPreparedStatementQuery {
        prepared_statement_handle,
    };
    command.as_any().encode_to_vec().into()
}

fn encode(schema: &SchemaRef) -> Result<SchemaResult, Status> {
    SchemaAsIpc::new(schema, &IpcWriteOptions::default())
        .try_into()
        .map_err(invalid)
}

fn invalid(error: impl ToString) -> Status {
    Status::invalid_argument(error.to_string())
}

fn unsupported(what: &str) -> Status {
    Status::unimplemented(format!("Stratum's Flight SQL does not support {what}"))
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, time::Duration};

    use stratum_api::testing::node_that_queries_on;
    use stratum_catalog::{Catalog, Config, Settings};
    use stratum_store::Store;
    use tokio::{runtime, time};

    use super::*;

    /// The clock moves on by `delay` once the call has begun.
    async fn held_up<T>(delay: Duration, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        if let std::task::Poll::Ready(done) = futures::poll!(&mut call) {
            return done;
        }
        time::pause();
        time::advance(delay).await;
        time::resume();
        call.await
    }

    /// Makes the calls that the ADBC driver does.
    async fn execute(session: &Session, delay: Duration) -> Result<(), Status> {
        let request = ActionCreatePreparedStatementRequest {
            query: "SELECT 1;".to_owned(),
            transaction_id: None,
        };
        let reply = held_up(delay, session.prepare(&request.as_any().encode_to_vec())).await?;
        let prepared: Option<ActionCreatePreparedStatementResult> =
            Any::decode(reply.body).unwrap().unpack().unwrap();
        let descriptor =
            FlightDescriptor::new_cmd(command(prepared.unwrap().prepared_statement_handle));
        let info = held_up(delay, session.get_flight_info(Request::new(descriptor))).await?;
        let ticket = info.into_inner().endpoint.remove(0).ticket.unwrap();
        let rows = session.do_get(Request::new(ticket)).await?.into_inner();
        held_up(delay, rows.try_collect::<Vec<_>>()).await.map(drop)
    }

    #[tokio::test]
    async fn the_calls_for_one_statement_share_its_deadline() {
        let (store, limit) = (Store::in_memory(), Duration::from_secs(20));
        let config = Config {
            new_store: Settings {
                query_timeout_max: limit,
                ..Settings::default()
            },
            ..Config::default()
        };
        let catalog = Catalog::start(store.clone(), config, Default::default()).await;
        let catalog = catalog.unwrap();
        catalog.ready().await;
        let session = Session {
            unsent: Unsent::default(),
            node: QueryNode::clone(&node_that_queries_on(
                runtime::Handle::current(),
                catalog,
                store,
            )),
            principal: Principal::default(),
            asked: Asked::default(),
        };
        let late = execute(&session, limit * 2 / 5).await;
        assert_eq!(late.unwrap_err().code(), tonic::Code::DeadlineExceeded);
        execute(&session, Duration::ZERO).await.unwrap();
    }
}
