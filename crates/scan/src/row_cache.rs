//! The rows that a search for the first few has decoded, for the next such search.
//!
//! A page of 300 rows lies in dozens of row groups, and each costs a page of every wide column. A panel
//! wants nearly the same rows at each refresh, and for each of its viewers.
//!
//! Invariant: a key names an immutable file, exactly the selected rows, and what is made of them.

use arrow::array::RecordBatch;
use stratum_model::Digest;

use crate::{AggregateCache, Result, Scan, Selected, pruner::Candidate};

pub(crate) struct RowCache<'a> {
    scan: &'a Scan,
    cache: &'a AggregateCache,
    request: Digest,
}

impl<'a> RowCache<'a> {
    /// `None` if the scan's rows may be any number, or the node has no cache.
    pub fn of(scan: &'a Scan) -> Option<Self> {
        let cache = (scan.top).and(scan.query.resources.aggregate_cache.as_ref())?;
        Some(Self {
            scan,
            cache,
            request: Digest::of(scan.request.timeless().encode()),
        })
    }

    /// What `project` makes of the selected `rows` of a candidate.
    pub fn get_or_project(
        &self,
        candidate: &Candidate,
        rows: &mut Selected,
        project: impl FnOnce(&mut Selected) -> Result<RecordBatch>,
    ) -> Result<RecordBatch> {
        let (object, ranges) = (&candidate.file.object, rows.reader().ranges());
        let key = Digest::of(("rows", self.request, object, candidate.group, ranges));
        match self.cache.get(key) {
            Some(batch) => {
                self.scan.counters.row_groups_decoded_before.add(1);
                Ok(batch)
            }
            None => self.cache.insert(key, project(rows)?),
        }
    }
}
