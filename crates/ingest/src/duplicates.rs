//! Counts the records that are left out as retries.

use stratum_dedup::Identity;

/// Those of one request.
#[derive(Clone, Copy, Default)]
pub(crate) struct Duplicates {
    rows: u32,
    /// The only ones that could have been new records.
    by_times: u32,
}

impl Duplicates {
    pub fn all_of(request: &Identity) -> Self {
        Self {
            rows: request.row_count() as u32,
            by_times: request.rows_matched_by_times(&[]),
        }
    }

    /// `kept` is as in [`Selection::kept_rows`](stratum_dedup::Selection::kept_rows).
    pub fn of(request: &Identity, kept: Option<&[bool]>) -> Self {
        kept.map_or_else(Self::default, |kept| Self {
            rows: kept.iter().filter(|is_kept| !**is_kept).count() as u32,
            by_times: request.rows_matched_by_times(kept),
        })
    }

    pub fn count(self) {
        metrics::counter!("stratum_ingest_duplicate_records_total").increment(self.rows.into());
        metrics::counter!("stratum_ingest_duplicates_by_time_total")
            .increment(self.by_times.into());
    }
}
