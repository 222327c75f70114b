//! One node as a client sees it. Calls are made once, and replies are put in the history's terms.

use std::error::Error;
use std::time::Duration;

use chrono::DateTime;
use opentelemetry_proto::tonic::collector::logs::v1::logs_service_client::LogsServiceClient;
use opentelemetry_proto::tonic::collector::trace::v1::trace_service_client::TraceServiceClient;
use prost::Message;
use reqwest::header::ACCEPT;
use serde_json::{Value, json};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status};

use super::{flight, lines};
use crate::check::caller::Caller;
use crate::check::history::{Answer, Outcome, Reply, Transport};
use crate::check::question::Call;
use crate::client::{Client, Export, Failure, Query, Signal};

/// What OpenTelemetry's SDKs allow an export.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond a query's own deadline, for the error that says so to arrive.
const REPLY_GRACE: Duration = Duration::from_secs(3);

pub struct Target {
    pub client: Client,
    grpc: Option<Channel>,
    query_timeout: Duration,
}

/// One reply of the search API.
pub struct Page {
    pub answer: Answer,
    pub next: Value,
    /// A tail has more pages of this snapshot. After the last it is judged, even if it is still behind.
    pub is_unfinished: bool,
}

impl Target {
    pub fn new(
        http_url: &str,
        grpc_url: Option<String>,
        query_timeout: Duration,
    ) -> anyhow::Result<Self> {
        let grpc = grpc_url.map(Endpoint::from_shared).transpose()?;
        let grpc = grpc.map(|endpoint| endpoint.connect_timeout(WRITE_TIMEOUT).connect_lazy());
        let client =
            Client::new(http_url).with_timeout(WRITE_TIMEOUT.max(query_timeout + REPLY_GRACE));
        Ok(Self {
            client,
            grpc,
            query_timeout,
        })
    }

    /// The same node, over the same connections.
    pub fn as_caller(&self, caller: Caller) -> Self {
        let client = caller
            .key()
            .into_iter()
            .fold(self.client.clone().without_key(), Client::with_key);
        Self {
            client,
            grpc: self.grpc.clone(),
            ..*self
        }
    }

    pub async fn write(
        &self,
        export: Export,
        transport: Transport,
        timeout: Option<Duration>,
    ) -> Outcome {
        let write = async {
            match (transport, &self.grpc) {
                (Transport::Grpc, Some(channel)) => {
                    write_grpc(channel.clone(), self.client.key(), &export).await
                }
                (Transport::HttpGzip, _) => self.write_http(&export.gzip()).await,
                _ => self.write_http(&export).await,
            }
        };
        let outcome = tokio::time::timeout(timeout.unwrap_or(WRITE_TIMEOUT), write).await;
        outcome.unwrap_or_else(|_| Outcome::Silence("the client hung up".into()))
    }

    async fn write_http(&self, export: &Export) -> Outcome {
        match self.client.send(export).await {
            Ok(ack) => Outcome::Acked {
                rejected: ack.rejected,
                reason: ack.reason,
            },
            Err(Failure::NoAnswer(why)) => Outcome::Silence(why),
            Err(Failure::Refused {
                status: 503,
                retry_after: Some(_),
                message,
                ..
            }) => Outcome::Refused(message),
            Err(failure) => Outcome::Dropped(format!("{failure:?}")),
        }
    }

    pub async fn ask(&self, call: Call, snapshot: Option<u64>, allow_partial: bool) -> Reply {
        let ask = async {
            match call {
                Call::Sql(sql) => {
                    let timeout_ms = Some(self.query_timeout.as_millis() as u64);
                    self.ask_sql(&Query {
                        sql,
                        timeout_ms,
                        allow_partial,
                        snapshot,
                    })
                    .await
                }
                Call::Flight(sql) => match &self.grpc {
                    Some(channel) => {
                        flight::ask(channel.clone(), self.client.key().map(Into::into), sql).await
                    }
                    None => Err(Failure::NoAnswer(
                        "the node's gRPC address was not given".into(),
                    )),
                },
                Call::Jaeger(path) => self.ask_jaeger(&path).await,
                Call::Search(route, request) => Ok(self.ask_search(route, request).await?.answer),
                Call::Progressive(route, request) => self.ask_in_lines(route, request).await,
            }
        };
        self.in_time(ask)
            .await
            .map_or_else(|failure| failure, Reply::Answer)
    }

    /// The status and the body, whatever they are, if any came.
    pub async fn knock(&self, call: &Call) -> Option<(u16, Value)> {
        let request = match call {
            Call::Sql(sql) | Call::Flight(sql) => {
                self.client.post("/api/v1/sql").json(&json!({ "sql": sql }))
            }
            Call::Jaeger(path) => self.client.get(path),
            Call::Search(route, request) | Call::Progressive(route, request) => {
                self.client.post(route).json(request)
            }
        };
        let response = request.send().await.ok()?;
        Some((
            response.status().as_u16(),
            response.json().await.unwrap_or_default(),
        ))
    }

    pub async fn page(&self, route: &str, request: Value) -> Result<Page, Reply> {
        self.in_time(self.ask_search(route, request)).await
    }

    async fn in_time<T>(&self, ask: impl Future<Output = Result<T, Failure>>) -> Result<T, Reply> {
        Err(
            match tokio::time::timeout(self.query_timeout + REPLY_GRACE, ask).await {
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(Failure::Refused {
                    status,
                    message,
                    retryable,
                    ..
                })) => Reply::Failure {
                    status,
                    error: message,
                    retryable,
                },
                Ok(Err(Failure::Malformed(error))) => Reply::Failure {
                    status: 200,
                    error,
                    retryable: None,
                },
                Ok(Err(Failure::NoAnswer(why))) => Reply::Silence(why),
                Err(_) => Reply::Silence("the client hung up".into()),
            },
        )
    }

    async fn ask_search(&self, route: &str, mut request: Value) -> Result<Page, Failure> {
        request["timeout_ms"] = (self.query_timeout.as_millis() as u64).into();
        let body = self.client.search(route, &request).await?;
        let time = |bound: &str| {
            DateTime::parse_from_rfc3339(body[bound].as_str()?)
                .ok()?
                .timestamp_nanos_opt()
        };
        let window = time("from")
            .zip(time("to"))
            .map(|(from, to)| from..to)
            .filter(|_| request["round"] == true);
        let answer = Answer {
            window,
            ..search_answer(&body)
        };
        Ok(Page {
            answer,
            next: body["next"].clone(),
            is_unfinished: body["behind"] == true
                && body["next"].as_str().is_some_and(|it| it.contains('.')),
        })
    }

    /// The last line is the answer. One that does not say that it is the last means a broken stream.
    /// Those before it must say that they are partial, and count no more than it does.
    async fn ask_in_lines(&self, route: &str, mut request: Value) -> Result<Answer, Failure> {
        request["timeout_ms"] = (self.query_timeout.as_millis() as u64).into();
        let request = self
            .client
            .post(route)
            .header(ACCEPT, "application/x-ndjson")
            .json(&request);
        let response = request.send().await?;
        let status = response.status().as_u16();
        let text = response.text().await?;
        let last: Value = serde_json::from_str(text.lines().last().unwrap_or_default())
            .map_err(|error| Failure::Malformed(error.to_string()))?;
        if let Some(error) = last["error"].as_str() {
            return Err(Failure::Refused {
                status: last["status"]
                    .as_u64()
                    .map_or(status, |status| status as u16),
                message: error.into(),
                retry_after: None,
                retryable: last["retryable"].as_bool(),
            });
        }
        if last["progress"].as_f64() != Some(1.0) {
            return Err(Failure::NoAnswer("the stream ended early".into()));
        }
        for line in text.lines().rev().skip(1) {
            let so_far: Value = serde_json::from_str(line).unwrap_or_default();
            let is_short_of_last = so_far["partial"] == true
                && so_far["progress"].as_f64().is_some_and(|share| share < 1.0)
                && so_far["total"].as_u64() <= last["total"].as_u64();
            if !is_short_of_last {
                let total = &last["total"];
                return Err(Failure::Malformed(format!(
                    "before a total of {total} came the line {line:.300}"
                )));
            }
        }
        Ok(search_answer(&last))
    }

    async fn ask_sql(&self, query: &Query) -> Result<Answer, Failure> {
        let answer = self.client.query(query).await?;
        let (snapshot, lines) = (
            Some(answer.snapshot),
            answer.rows.iter().map(lines::line).collect(),
        );
        Ok(Answer {
            snapshot,
            stale: answer.stale,
            partial: answer.partial,
            lines,
            ..Answer::default()
        })
    }

    /// Not through the client's own call, because a 404 is an answer too, and its snapshot matters.
    /// So is the 503 with which a stale snapshot lacks the trace: it is judged as any stale answer is.
    async fn ask_jaeger(&self, path: &str) -> Result<Answer, Failure> {
        let response = self.client.get(path).send().await?;
        let header = |name| {
            response
                .headers()
                .get(name)
                .and_then(|value| value.to_str().ok())
        };
        let snapshot = header("Stratum-Snapshot").and_then(|number| number.parse().ok());
        let stale = header("Stratum-Stale") == Some("true");
        let status = response.status().as_u16();
        let body = response.bytes().await?;
        let body: Value =
            serde_json::from_slice(&body).map_err(|error| Failure::Malformed(error.to_string()))?;
        jaeger_answer(status, snapshot, stale, &body)
    }
}

/// Only a fresh node may say that there is no such trace. A stale one asks the caller to try again, and that is
/// judged as an empty answer of its snapshot.
fn jaeger_answer(
    status: u16,
    snapshot: Option<u64>,
    is_marked_stale: bool,
    body: &Value,
) -> Result<Answer, Failure> {
    let stale = is_marked_stale || body["stale"] == true;
    match (status, stale, body["retryable"].as_bool()) {
        (200, ..) | (404, false, _) | (503, true, Some(true)) => Ok(Answer {
            snapshot,
            stale,
            lines: lines::of_jaeger(body),
            ..Answer::default()
        }),
        (.., retryable) => Err(Failure::Refused {
            status,
            message: body["error"].to_string(),
            retry_after: None,
            retryable,
        }),
    }
}

fn search_answer(body: &Value) -> Answer {
    Answer {
        snapshot: body["snapshot"].as_u64(),
        stale: body["stale"] == true,
        partial: body["partial"] == true,
        lines: lines::of_search(body),
        step_ms: body["step_ms"].as_i64(),
        window: None,
    }
}

async fn write_grpc(channel: Channel, key: Option<&str>, export: &Export) -> Outcome {
    let rejection = match export.signal {
        Signal::Logs => (LogsServiceClient::new(channel)
            .export(grpc_request(key, export))
            .await)
            .map(|reply| {
                reply
                    .into_inner()
                    .partial_success
                    .map(|p| (p.rejected_log_records, p.error_message))
            }),
        Signal::Traces => (TraceServiceClient::new(channel)
            .export(grpc_request(key, export))
            .await)
            .map(|reply| {
                reply
                    .into_inner()
                    .partial_success
                    .map(|p| (p.rejected_spans, p.error_message))
            }),
    };
    match rejection.map(Option::unwrap_or_default) {
        Ok((rejected, reason)) => Outcome::Acked {
            rejected: rejected as u64,
            reason,
        },
        // Only a status that this side made up, for a broken connection, has a cause.
        Err(status) if status.source().is_some() => Outcome::Silence(status.message().into()),
        Err(status) if is_retryable(&status) => Outcome::Refused(status.message().into()),
        Err(status) => Outcome::Dropped(format!("{status:?}")),
    }
}

fn is_retryable(status: &Status) -> bool {
    status.code() == Code::Unavailable
        && String::from_utf8_lossy(status.details()).contains("google.rpc.RetryInfo")
}

fn grpc_request<T: Message + Default>(key: Option<&str>, export: &Export) -> Request<T> {
    let mut request =
        Request::new(T::decode(export.body.clone()).expect("only protobuf goes over gRPC"));
    let authorization = key.map(|key| format!("Bearer {key}"));
    for (name, value) in [
        ("authorization", &authorization),
        ("idempotency-key", &export.idempotency_key),
    ] {
        if let Some(value) = value {
            request
                .metadata_mut()
                .insert(name, value.parse().expect("keys are ASCII"));
        }
    }
    request
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_trace_is_a_fresh_404_or_a_stale_503_that_may_be_retried() {
        let is_an_answer = |status, stale, retryable| {
            jaeger_answer(status, Some(7), stale, &json!({ "retryable": retryable })).is_ok()
        };
        assert!(is_an_answer(404, false, false));
        assert!(is_an_answer(503, true, true));
        assert!(!is_an_answer(404, true, false));
        assert!(!is_an_answer(503, true, false));
        assert!(!is_an_answer(503, false, true));
    }
}
