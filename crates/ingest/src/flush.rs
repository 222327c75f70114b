//! Stores one batch: encode, upload, commit, answer.
//!
//! A commit that names a stored request is refused whole. Those requests are acknowledged and the
//! file is built again from the rest, so every such round leaves fewer, and a storm of retries
//! delays the others without starving them.

use std::time::Duration;

use stratum_catalog::{Catalog, CommitOutcome};
use stratum_format::{EncodedFile, encode_degraded_file, encode_file};
use stratum_model::{Kind, Receipt, Tenant};
use stratum_store::Store;
use tokio::time::Instant;

use crate::{
    Ack, WriteError, copies::Promise, cpu_pool::CpuPool, intake::Request, pressure::Pressure,
};

/// No round begins later than this: by then clients have given up, and will send their requests
/// again.
const TIMEOUT: Duration = Duration::from_secs(30);
const BACKLOGGED: WriteError = WriteError::Overloaded("compaction has fallen behind");

/// A request in a batch.
pub(crate) struct Member {
    pub request: Request,
    pub promise: Promise,
}

pub(crate) struct Flusher {
    pub catalog: Catalog,
    pub store: Store,
    pub encoding: CpuPool,
    pub pressure: Pressure,
}

impl Flusher {
    /// Why a request that came now would only be refused later, if it would.
    pub fn check_room(&self) -> Result<(), WriteError> {
        if self.catalog.is_backlogged() {
            Err(BACKLOGGED)
        } else if self.encoding.is_behind() {
            Err(WriteError::Overloaded("files are waiting to be encoded"))
        } else {
            Ok(())
        }
    }

    /// Answers every member.
    pub async fn flush(&self, tenant: &Tenant, batch: Vec<Member>) {
        let started = Instant::now();
        let mut groups = vec![batch];
        while let Some(mut members) = groups.pop() {
            if started.elapsed() > TIMEOUT {
                refuse(members, WriteError::unavailable("the commit took too long"));
                continue;
            }
            let outcome = match self.encode(&members).await {
                Ok(file) => self.commit(tenant, file, &members).await,
                // Should one request break the encoder, halving finds it and spares the others.
                Err(_) if members.len() > 1 => {
                    groups.extend([members.split_off(members.len() / 2), members]);
                    continue;
                }
                Err(error) => Err(error),
            };
            match outcome {
                Ok(CommitOutcome::Backlogged) => refuse(members, BACKLOGGED),
                Ok(outcome) => groups
                    .extend(Some(acknowledge(members, &outcome)).filter(|rest| !rest.is_empty())),
                Err(error) => refuse(members, error),
            }
        }
        metrics::histogram!("stratum_ingest_flush_seconds").record(started.elapsed());
    }

    async fn encode(&self, members: &[Member]) -> Result<EncodedFile, WriteError> {
        let rows: Vec<_> = members
            .iter()
            .flat_map(|member| member.request.parts.iter().cloned())
            .collect();
        let is_degraded = self.pressure.calls_for_degraded_flush(Instant::now());
        metrics::counter!("stratum_ingest_degraded_files_total").increment(is_degraded.into());
        let encode = if is_degraded {
            encode_degraded_file
        } else {
            encode_file
        };
        self.encoding
            .run(move || encode(&rows))
            .await?
            .map_err(WriteError::unavailable)
    }

    async fn commit(
        &self,
        tenant: &Tenant,
        file: EncodedFile,
        members: &[Member],
    ) -> Result<CommitOutcome, WriteError> {
        let object = self
            .catalog
            .new_object(tenant, Kind::Data)
            .map_err(WriteError::unavailable)?;
        let entry = file.entry(object);
        self.store
            .put(&entry.object, file.bytes)
            .await
            .map_err(WriteError::unavailable)?;
        let (signal, rows, bytes) = (entry.signal.name(), entry.rows, entry.bytes);
        let receipts = members.iter().filter_map(Member::receipt).collect();
        let outcome = self
            .catalog
            .commit(entry, receipts)
            .await
            .map_err(WriteError::unavailable)?;
        if let CommitOutcome::Committed(_) = outcome {
            metrics::counter!("stratum_ingest_records_total", "signal" => signal).increment(rows);
            metrics::counter!("stratum_ingest_file_bytes_total", "signal" => signal)
                .increment(bytes);
            metrics::counter!("stratum_ingest_files_total", "signal" => signal).increment(1);
        } else {
            metrics::counter!("stratum_ingest_discarded_files_total").increment(1);
        }
        Ok(outcome)
    }
}

/// Returns the members that `outcome` leaves unstored.
fn acknowledge(members: Vec<Member>, outcome: &CommitOutcome) -> Vec<Member> {
    let mut rest = Vec::new();
    for member in members {
        match Ack::after(outcome, &member.request) {
            Some(ack) => member.answer(Ok(ack)),
            None => rest.push(member),
        }
    }
    rest
}

fn refuse(members: Vec<Member>, error: WriteError) {
    tracing::warn!(requests = members.len(), %error, "a flush failed");
    members
        .into_iter()
        .for_each(|member| member.answer(Err(error.clone())));
}

impl Member {
    fn receipt(&self) -> Option<Receipt> {
        Some(Receipt {
            id: self.request.id?,
            rejections: self.request.rejections,
        })
    }

    fn answer(self, answer: Result<Ack, WriteError>) {
        // The client's next request may need this one's memory.
        drop(self.request);
        self.promise.answer(answer);
    }
}
