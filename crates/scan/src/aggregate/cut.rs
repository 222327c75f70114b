//! Morsels that a bound of time cuts through. No other query has their states, since bounds move.
//!
//! But which of their rows match does not depend on the bound, and searching bodies is most of the work. So the
//! whole ten seconds around the bound are searched, and the matching rows are cached. Whoever asks the same
//! with a bound nearby, as the other viewers of a dashboard do, reads only those rows' times and keys.

use std::{ops::Range, sync::Arc};

use arrow::array::RecordBatch;
use stratum_format::{Column, Fixed};
use stratum_model::{Digest, TimeRange};
use stratum_summary::Resolution;

use super::{Aggregation, Cached};
use crate::{Morsel, Result, Selected, pruner::Candidate};

/// For each candidate that has any, its place and its matching rows.
type Matches = Arc<Vec<(usize, Vec<Range<u32>>)>>;

impl Cached for Matches {
    fn memory_bytes(&self) -> usize {
        self.iter().map(|it| 32 + it.1.capacity() * 8).sum()
    }
}

/// The times of a candidate that are searched.
fn searched_times(candidate: &Candidate) -> TimeRange {
    let (wanted, length) = (candidate.wanted_times(), Resolution::TenSeconds.length());
    let periods = TimeRange::window(wanted.min, length).hull(TimeRange::window(wanted.max, length));
    periods.intersection(candidate.times)
}

impl Aggregation {
    /// Where a morsel's matches are cached, if it is one of those.
    pub(super) fn key_of_matches(&self, morsel: &Morsel) -> Option<Digest> {
        let (scan, candidates) = (&morsel.scan, || morsel.candidates.iter());
        let is_worth_it = candidates().all(|it| it.is_cut() && it.file.summarized)
            && scan.query.resources.aggregate_cache.is_some()
            && scan.filter.reads(&Column::Fixed(Fixed::Body))
            && scan.request.joined_to.is_none()
            && self.reads_only_labels();
        is_worth_it.then(|| {
            let rows =
                candidates().map(|it| (&it.file.object, it.group, &it.rows, searched_times(it)));
            Digest::of(("matches", self.fingerprint, Vec::from_iter(rows)))
        })
    }

    /// Its states are then small, and its columns cheap to read again.
    fn reads_only_labels(&self) -> bool {
        let labels = [Fixed::Time, Fixed::Service, Fixed::Level].map(Column::Fixed);
        self.input.columns.iter().all(|it| labels.contains(it))
            && self.times_like(0) != TimeRange::at(0)
    }

    pub(super) async fn aggregate_cut(&self, morsel: &Morsel, key: Digest) -> Result<RecordBatch> {
        let mut states = None;
        let search = async {
            let widen = |it: &Candidate| Candidate {
                windows: vec![searched_times(it)],
                ..it.clone()
            };
            let wide = morsel.with(morsel.candidates.iter().map(widen).collect());
            let mut matches = Vec::new();
            let narrow = |place: usize, rows: &mut Selected| {
                matches.push((place, rows.reader().ranges()));
                let Candidate { times, windows, .. } = &morsel.candidates[place];
                rows.keep_within(*times, windows)
            };
            states = Some(self.read_all(&wide, narrow).await?);
            Ok(Matches::new(matches))
        };
        let (matches, _) = morsel.scan.cached(key, search).await?;
        if let Some(states) = states {
            return Ok(states);
        }
        (morsel.scan.counters.row_groups_from_cache).add(morsel.group_count());
        let matching = |(place, rows): &(usize, Vec<_>)| Candidate {
            rows: rows.clone(),
            has_other_severities: false,
            ..morsel.candidates[*place].clone()
        };
        let mut known = morsel.with(matches.iter().map(matching).collect());
        known.scan.filter = known.scan.filter.untested().into();
        self.read_all(&known, |_, _| Ok(())).await
    }

    async fn read_all(
        &self,
        morsel: &Morsel,
        narrow: impl FnMut(usize, &mut Selected) -> Result<()>,
    ) -> Result<RecordBatch> {
        // With times, since `narrow` may cut what the morsel takes whole.
        let columns = [&self.input.columns[..], &[Column::Fixed(Fixed::Time)]].concat();
        let output = |_: &_| &columns[..];
        let mut reading = morsel.read(&output);
        (self.aggregate(morsel, reading.next().await?, reading, narrow)).await
    }
}
