//! Finds the records that an upload shares with merged files.
//!
//! A recovery in doubt may keep an upload that was never committed, beside a merged file that has its
//! retry. That file has no ids. But those of records that name themselves follow from its rows, so they
//! can be compared even if the two tries were stamped or changed differently. Other records must be
//! equal, and have the same deliveries.
//!
//! A merged file that is older than the upload cannot have its retry: the leader knew that file's ids when
//! it was asked about the upload's. Its records of the same names had expired, or came under a key.

use std::sync::Arc;

use futures::TryStreamExt;
use stratum_model::Entry;

use super::data_files::{DataFiles, Equality};
use crate::{
    error::Result,
    rebuild::{Upload, ids_of, may_share_rows},
};

/// Of the uploads whose ids are in memory together, which then take up to 200 MB.
const BATCH_ROWS_MAX: u64 = 1 << 20;

/// For each row of each of the `uploads`, whether one of the `merged` files has its record.
/// Those must be sound, and be kept as they are. Adds to the [repeated `lines`](DataFiles::cut) of each upload.
pub(super) async fn retried_records(
    uploads: &[&Upload],
    lines: &mut [&mut Vec<bool>],
    merged: &[Arc<Entry>],
    files: &dyn DataFiles,
) -> Result<Vec<Vec<bool>>> {
    let none = |it: &&Upload| vec![false; it.entry.rows as usize];
    let (mut all, mut rest) = (Vec::new(), uploads);
    while let [first, others @ ..] = rest {
        let mut rows = first.entry.rows;
        let fitting = others.iter().take_while(|it| {
            rows += it.entry.rows;
            rows <= BATCH_ROWS_MAX
        });
        let batch;
        (batch, rest) = rest.split_at(1 + fitting.count());

        let ids: Vec<_> = ids_of(files, batch).try_collect().await?;
        let is_timeless = Vec::from_iter(ids.iter().map(|it| it.has_timeless_names()));
        let mut repeats = Vec::from_iter(batch.iter().map(none));
        let mut rivals = vec![Vec::new(); batch.len()];
        let lines = &mut lines[all.len()..];
        for file in merged {
            let may_share = |&at: &usize| {
                let upload = &batch[at].entry;
                let was_known =
                    ids[at].asked_after.is_some() && file.object.began < upload.object.began;
                (&upload.object.tenant, upload.signal) == (&file.object.tenant, file.signal)
                    && !was_known
                    && (is_timeless[at] || may_share_rows(upload, file))
            };
            let candidates = Vec::from_iter((0..batch.len()).filter(may_share));
            if candidates.is_empty() {
                continue;
            }
            for &at in candidates.iter().filter(|&&at| ids[at].has_deliveries) {
                rivals[at].push(file.clone());
            }
            for named in files.row_ids(file).await? {
                for &at in &candidates {
                    let found = ids[at].records_named_in(&named);
                    lines[at].resize(found.len(), false);
                    let found = lines[at].iter_mut().zip(found);
                    found.for_each(|(is_repeat, is_found)| *is_repeat |= is_found);
                }
            }
        }
        for (at, rivals) in rivals.iter_mut().enumerate() {
            let rows = ids[at].by_row(lines[at].iter().copied());
            if ids[at].by_record(&rows) == *lines[at] {
                lines[at].clear();
            }
            std::iter::zip(&mut repeats[at], rows).for_each(|(all, it)| *all = it);
            rivals.retain(|it| may_share_rows(it, &batch[at].entry));
            if !rivals.is_empty() && repeats[at].contains(&false) {
                let equal = files.repeats(&batch[at].entry, rivals, Equality::Record);
                let found = repeats[at]
                    .iter_mut()
                    .zip(ids[at].same_records(&equal.await?));
                found.for_each(|(is_repeat, is_found)| *is_repeat |= is_found);
            }
        }
        all.extend(repeats);
    }
    Ok(all)
}
