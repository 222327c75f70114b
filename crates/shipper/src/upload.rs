//! Sends requests to a node, and counts what it answers.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use itertools::Itertools;
use opentelemetry_proto::tonic::collector::logs::v1::{
    ExportLogsServiceRequest, ExportLogsServiceResponse,
};
use prost::Message;
use stratum_cli::{
    client::{Client, RETRY_PAUSE},
    failure::{Failure, Result},
    output::{counted, inert},
};
use tokio::time::Instant;

/// Each waits up to a flush interval for its ack.
pub const REQUESTS_IN_FLIGHT_MAX: usize = 8;
/// A load ends once nothing has been stored for so long: several times what a change of leader takes.
const TIMEOUT: Duration = Duration::from_secs(120);
/// Raising the retention of this store may not help: it reaches back only as far as the store has
/// not yet dropped rows for good.
const OLD_LINES_ADVICE: &str = ". Old logs need a longer `stratum retention`, or a new store: stratum serve --store ./archive --retention 10y";

#[derive(Clone)]
pub struct Export {
    compressed: Bytes,
    /// `None` for a file. Under different keys, lines with one uid would all be kept.
    idempotency_key: Option<String>,
    records: u64,
}

#[derive(Default)]
pub struct Totals {
    pub stored: u64,
    refused: u64,
    reasons: BTreeSet<String>,
}

impl Export {
    pub fn new(request: &[u8], records: u64, is_pipe: bool) -> Self {
        Self {
            compressed: compress(request),
            idempotency_key: is_pipe.then(|| format!("{:032x}", rand::random::<u128>())),
            records,
        }
    }

    pub fn request(&self) -> ExportLogsServiceRequest {
        let bytes = zstd::decode_all(&self.compressed[..]).expect("it was compressed here");
        Message::decode(&bytes[..]).expect("it was encoded here")
    }

    /// If none of its lines can be stored.
    pub fn refused(&self, reason: String) -> Totals {
        Totals {
            stored: 0,
            refused: self.records,
            reasons: [reason].into(),
        }
    }

    /// One attempt.
    pub async fn send(&self, client: &Client) -> Result<Totals> {
        let key = self.idempotency_key.as_deref();
        let reply = client.export_logs(self.compressed.clone(), key).await?;
        let reply = ExportLogsServiceResponse::decode(reply)
            .map_err(|_| Failure::Other("the answer is not OTLP".into()))?;
        let partial = reply.partial_success.unwrap_or_default();
        let refused = partial.rejected_log_records as u64;
        Ok(Totals {
            stored: self.records.saturating_sub(refused),
            refused,
            reasons: reasons_in(&partial.error_message),
        })
    }
}

pub fn compress(request: &[u8]) -> Bytes {
    zstd::bulk::compress(request, 1)
        .expect("there is room for the output")
        .into()
}

/// When any request was last stored. Under a tenant's limit they compete, and one may wait for long.
#[derive(Clone)]
pub struct Retries(Arc<Mutex<Instant>>);

impl Retries {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    /// Tries until `attempt` has a lasting outcome, or nothing has been stored for [`TIMEOUT`].
    pub async fn retry<T, F>(&self, mut attempt: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let started = Instant::now();
        let last_stored = || self.0.lock().expect("no holder panics");
        loop {
            match attempt().await {
                Err(Failure::Unavailable(_)) if started.max(*last_stored()).elapsed() < TIMEOUT => {
                }
                outcome => return outcome.inspect(|_| *last_stored() = Instant::now()),
            }
            tokio::time::sleep(RETRY_PAUSE).await
        }
    }
}

/// Without their counts, which are of one request only.
fn reasons_in(message: &str) -> BTreeSet<String> {
    let counted_reasons = inert(message);
    let counted_reasons = counted_reasons
        .split_once(": ")
        .into_iter()
        .flat_map(|(_, list)| list.split(", "));
    counted_reasons
        .filter_map(|counted| Some(counted.split_once(' ')?.1.to_owned()))
        .collect()
}

impl Totals {
    pub fn add(&mut self, other: Self) {
        self.stored += other.stored;
        self.refused += other.refused;
        self.reasons.extend(other.reasons);
    }

    pub fn refusal(&self) -> Option<String> {
        let reasons = self.reasons.iter().join(", or ");
        let advice = if reasons.contains("retention") {
            OLD_LINES_ADVICE
        } else {
            ""
        };
        let refused = counted(self.refused, "line");
        (self.refused > 0).then(|| format!("{refused} refused: {reasons}{advice}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_for_as_long_as_others_are_being_stored() {
        let (retries, started) = (Retries::new(), Instant::now());
        let starved = retries.retry(async || Err::<(), _>(Failure::Unavailable("in debt".into())));
        let others = async {
            for _ in 0..4 {
                tokio::time::sleep(TIMEOUT / 2).await;
                retries.retry(async || Ok(())).await.unwrap();
            }
        };
        let starved = async { starved.await.map_err(|_| started.elapsed()) };
        assert_eq!(tokio::join!(starved, others).0, Err(3 * TIMEOUT));
    }
}
