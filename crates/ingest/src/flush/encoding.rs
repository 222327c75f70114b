//! Makes the file of a batch, within a limit of memory. In a busy store, idle threads help with a large one.

use std::time::UNIX_EPOCH;

use stratum_catalog::Level;
use stratum_dedup::{FileIds, Selection};
use stratum_format::{EncodedFile, FlushOptions, Rows, encode_flush_with};
use stratum_memory::job::Pool;
use stratum_model::{Lineage, Nanos, ObjectName, Threshold};
use stratum_telemetry::span;
use tokio::time::Instant;
use tracing::Instrument;

use super::{Flusher, Member, identities};
use crate::{
    WriteError,
    batch::Lane,
    cpu_pool::Helpers,
    joined_lines::{keep, without_stored_lines},
    tombstones::with_carried_ties,
};

/// They take some milliseconds to encode.
const EXPRESS_RECORDS_MAX: usize = 2048;
/// What encoding may take: this for each thread's open row group, and the next for the file and its copy.
const ENCODER_BYTES: u64 = 96 << 20;
const ENCODER_BYTES_PER_ROW_BYTE: u64 = 3;
/// A flush of so many logs stores their sentences. Fewer come from a store whose query nodes have time to cut them.
const CUT_LOGS_MIN: Threshold = Threshold::new(16_000);
/// A row group seldom has fewer.
const ROWS_PER_HELPER: Threshold = Threshold::new(4096);
/// A fifth of the work cannot be shared, so more would gain little.
const HELPERS_MAX: usize = 3;

pub(super) struct Encoded {
    /// `None` if no row is kept.
    pub file: Option<EncodedFile>,
    /// See [`FileIds::stands_alone`].
    pub stands_alone: bool,
}

impl Flusher {
    /// The file is to be uploaded as `object`, and `replaces` those that were refused.
    pub(super) async fn encode(
        &self,
        object: &ObjectName,
        members: &[Member],
        selection: &Selection,
        replaces: Vec<ObjectName>,
    ) -> Result<Encoded, WriteError> {
        let mut ids = FileIds::of(&identities(members), selection, Some(object.began));
        ids.uploaded_as = Some(object.unique);
        let stands_alone = ids.stands_alone();
        let carries_ties = self.catalog.level() >= Level::CARRIED_TIES;
        let requests: Vec<_> = members
            .iter()
            .zip(selection.kept_rows.clone())
            .enumerate()
            .map(|(number, (Member { request, .. }, kept))| {
                let cut = selection
                    .partly_stored
                    .iter()
                    .filter(|it| it.request == number);
                let logs = Vec::from_iter(request.identity.joined_logs(kept.as_deref()));
                let ties = kept
                    .as_ref()
                    .filter(|_| carries_ties)
                    .map(|it| request.identity.carried_ties(it, &selection.ids));
                (
                    request.parts.clone(),
                    kept,
                    logs,
                    Vec::from_iter(cut.cloned()),
                    ties.unwrap_or_default(),
                )
            })
            .collect();
        let is_degraded = self.pressure.calls_for_degraded_flush(Instant::now());
        metrics::counter!("stratum_ingest_degraded_files_total").increment(is_degraded.into());
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as Nanos;
        let (may_cut, is_busy) = (
            self.catalog.level() >= Level::SENTENCES,
            self.catalog.is_busy(),
        );
        let parts = members.iter().flat_map(|it| &it.request.parts);
        let is_express = parts.map(Rows::len).sum::<usize>() <= EXPRESS_RECORDS_MAX
            && (members.iter()).all(|it| self.lane_of(&object.tenant, it) != Lane::Usual);
        let pool = match is_express {
            true => &self.express_encoding,
            false => &self.encoding,
        };
        let helpers = pool.helpers();
        let job = move || {
            let rows: Vec<_> = requests
                .into_iter()
                .flat_map(|(parts, kept, logs, cut, ties)| {
                    keep(
                        without_stored_lines(with_carried_ties(parts, ties), &cut),
                        kept,
                        &logs,
                    )
                })
                .collect();
            let lineage = Lineage {
                replaces,
                ids: stratum_wire::encode(&ids).into(),
                ..Lineage::default()
            };
            let count: usize = rows.iter().map(Rows::len).sum();
            let options = FlushOptions {
                is_degraded,
                has_sentences: may_cut && count >= CUT_LOGS_MIN.get(),
                began: Some(now),
                ..FlushOptions::default()
            };
            let helpers_max = match is_busy {
                true => HELPERS_MAX.min(count / ROWS_PER_HELPER.get()),
                false => 0,
            };
            (!rows.is_empty())
                .then(|| encode_metered(&rows, &lineage, options, (&helpers, helpers_max)))
                .transpose()
        };
        let file = pool
            .run(&object.tenant, job)
            .instrument(span!("encode"))
            .await??;
        Ok(Encoded { file, stands_alone })
    }
}

/// A file is mostly far smaller than its rows. But every row group holds the resources of its rows
/// again, so a few large ones whose rows take turns would make a file of gigabytes.
fn encode_metered(
    rows: &[Rows],
    lineage: &Lineage,
    options: FlushOptions,
    (helpers, helpers_max): (&Helpers, usize),
) -> Result<EncodedFile, WriteError> {
    let row_bytes = rows.iter().map(Rows::memory_bytes).sum::<usize>() + lineage.ids.len();
    let group_bytes = ENCODER_BYTES * (1 + helpers_max as u64);
    let account = Pool::new(group_bytes + ENCODER_BYTES_PER_ROW_BYTE * row_bytes as u64).open(0);
    // A helper that is stopped stops the whole account.
    let threads =
        |work: &(dyn Fn() + Sync)| helpers.join(work, helpers_max, || _ = account.run(work));
    let options = FlushOptions {
        threads: &threads,
        ..options
    };
    let encoded = account.run(|| encode_flush_with(rows, lineage, options));
    let too_large = |exceeded| {
        WriteError::TooLarge(format!(
            "with its resources and attribute keys repeated in each row group, {exceeded}"
        ))
    };
    encoded.map_err(too_large)?.map_err(WriteError::unavailable)
}
