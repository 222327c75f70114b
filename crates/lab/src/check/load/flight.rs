//! A query over Arrow Flight SQL, with its rows as lines and its failures as HTTP would give them.

use std::error::Error;
use std::net::SocketAddr;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use arrow::error::ArrowError;
use arrow_flight::error::FlightError;
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::sql::client::FlightSqlServiceClient;
use futures::TryStreamExt;
use itertools::Itertools;
use tonic::Code;
use tonic::transport::Channel;

use crate::check::history::Answer;
use crate::check::sql::rfc3339;
use crate::client::Failure;

pub async fn ask(channel: Channel, key: Option<String>, sql: String) -> Result<Answer, Failure> {
    let mut client = FlightSqlServiceClient::new_from_inner(FlightServiceClient::new(channel));
    key.into_iter().for_each(|key| client.set_token(key));
    Ok(Answer {
        lines: read(client, sql).await.map_err(failure)?,
        ..Answer::default()
    })
}

/// For a node without keys.
pub async fn ask_over_flight(grpc: SocketAddr, sql: &str) -> anyhow::Result<Vec<String>> {
    let channel = Channel::from_shared(format!("http://{grpc}"))?.connect_lazy();
    Ok(ask(channel, None, sql.into()).await?.lines)
}

async fn read(
    mut client: FlightSqlServiceClient<Channel>,
    sql: String,
) -> Result<Vec<String>, FlightError> {
    let mut lines = Vec::new();
    for ticket in client
        .execute(sql, None)
        .await?
        .endpoint
        .into_iter()
        .filter_map(|endpoint| endpoint.ticket)
    {
        let mut stream = client.do_get(ticket).await?;
        while let Some(batch) = stream.try_next().await? {
            let columns: Vec<_> = batch.columns().iter().map(texts).try_collect()?;
            lines.extend(
                (0..batch.num_rows())
                    .map(|row| columns.iter().map(|column| &column[row]).join("|")),
            );
        }
    }
    Ok(lines)
}

fn texts(column: &ArrayRef) -> Result<Vec<String>, ArrowError> {
    let or_null = |text: Option<String>| text.unwrap_or_else(|| "null".into());
    if let DataType::Timestamp(..) = column.data_type() {
        let times = cast(column, &DataType::Int64)?;
        return Ok(times
            .as_primitive::<Int64Type>()
            .iter()
            .map(|time| or_null(time.map(rfc3339)))
            .collect());
    }
    Ok(cast(column, &DataType::Utf8)?
        .as_string::<i32>()
        .iter()
        .map(|text| or_null(text.map(Into::into)))
        .collect())
}

fn failure(error: FlightError) -> Failure {
    let FlightError::Tonic(status) = error else {
        return Failure::Malformed(error.to_string());
    };
    let (number, retryable) = match status.code() {
        // Only a status that this side made up, for a broken connection, has a cause.
        _ if status.source().is_some() => return Failure::NoAnswer(status.message().into()),
        Code::ResourceExhausted => (429, true),
        Code::Unavailable => (503, true),
        Code::DataLoss => (503, false),
        Code::DeadlineExceeded => (504, true),
        _ => (500, false),
    };
    let message = format!("{:?}: {}", status.code(), status.message());
    Failure::Refused {
        status: number,
        message,
        retry_after: None,
        retryable: Some(retryable),
    }
}
