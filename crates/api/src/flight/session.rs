//! Flight's calls, as Flight SQL uses them.
//!
//! A command serves as its own ticket, so `GetFlightInfo` and `DoGet` read the same message. The
//! library's `FlightSqlService` would split that into two methods for each kind of command.

use arrow::{array::RecordBatch, datatypes::SchemaRef, ipc::writer::IpcWriteOptions};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaAsIpc, SchemaResult, Ticket,
    encode::FlightDataEncoderBuilder,
    flight_service_server::FlightService,
    sql::{
        ActionCreatePreparedStatementRequest, ActionCreatePreparedStatementResult, Any, Command,
        ProstMessageExt,
    },
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use prost::Message;
use stratum_model::Tenant;
use tonic::{Request, Response, Status, Streaming};

use super::{metadata, statement};
use crate::Node;

type FlightResult<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

pub struct Session {
    pub node: Node,
    pub tenant: Tenant,
}

enum Wanted {
    Rows { sql: String },
    Metadata(RecordBatch),
}

impl Wanted {
    fn decode(bytes: &[u8]) -> Result<Self, Status> {
        match Command::try_from(Any::decode(bytes).map_err(invalid)?).map_err(invalid)? {
            Command::CommandStatementQuery(command) => Ok(Self::Rows { sql: command.query }),
            Command::CommandPreparedStatementQuery(command) => Ok(Self::Rows {
                sql: String::from_utf8(command.prepared_statement_handle.into())
                    .map_err(invalid)?,
            }),
            other => {
                let unknown = unsupported(other.type_url());
                Ok(Self::Metadata(metadata::answer(other).ok_or(unknown)??))
            }
        }
    }
}

impl Session {
    async fn schema(&self, wanted: Wanted) -> Result<SchemaRef, Status> {
        match wanted {
            Wanted::Rows { sql } => {
                Ok(statement::describe(&self.node, self.tenant.clone(), sql).await?)
            }
            Wanted::Metadata(batch) => Ok(batch.schema()),
        }
    }

    async fn encoded_schema(&self, wanted: Wanted) -> Result<SchemaResult, Status> {
        let schema = self.schema(wanted).await?;
        SchemaAsIpc::new(&schema, &IpcWriteOptions::default())
            .try_into()
            .map_err(invalid)
    }

    async fn prepare(&self, body: &[u8]) -> Result<arrow_flight::Result, Status> {
        let request = Any::decode(body)
            .map_err(invalid)?
            .unpack()
            .map_err(invalid)?;
        let ActionCreatePreparedStatementRequest { query, .. } =
            request.ok_or_else(|| invalid("it has no SQL"))?;
        let prepared = ActionCreatePreparedStatementResult {
            dataset_schema: self
                .encoded_schema(Wanted::Rows { sql: query.clone() })
                .await?
                .schema,
            prepared_statement_handle: query.into(),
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
        let schema = self.schema(Wanted::decode(&descriptor.cmd)?).await?;
        let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(descriptor.cmd.clone()));
        let info = FlightInfo::new()
            .try_with_schema(&schema)
            .map_err(invalid)?;
        Ok(info
            .with_endpoint(endpoint)
            .with_descriptor(descriptor)
            .into())
    }

    async fn get_schema(&self, request: Request<FlightDescriptor>) -> FlightResult<SchemaResult> {
        Ok(self
            .encoded_schema(Wanted::decode(&request.get_ref().cmd)?)
            .await?
            .into())
    }

    async fn do_get(&self, request: Request<Ticket>) -> FlightResult<Self::DoGetStream> {
        Ok(Response::new(
            match Wanted::decode(&request.get_ref().ticket)? {
                Wanted::Rows { sql } => statement::run(self.node.clone(), self.tenant.clone(), sql)
                    .err_into()
                    .boxed(),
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

fn invalid(error: impl ToString) -> Status {
    Status::invalid_argument(error.to_string())
}

fn unsupported(what: &str) -> Status {
    Status::unimplemented(format!("Stratum's Flight SQL does not support {what}"))
}
