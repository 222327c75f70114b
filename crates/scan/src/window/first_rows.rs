//! The newest or the slowest rows of all services, from stand-ins (`recent`).
//!
//! Merged files are cut by service, so hundreds of their row groups overlap any one instant. Flushed files
//! are cut by time. But the matches of a rare term lie one to a flushed file, and are read at less cost
//! once merged. So the newest are sought in up to three steps, each only if rows are still missing:
//!
//! 1. in the stand-ins for the last two seconds of the range;
//! 2. in those back to the start of a period that summaries count by, and of the rows that they lack;
//! 3. in the snapshot, by a scan of the earlier times.

use std::sync::Arc;

use futures::{StreamExt, stream};
use stratum_model::{Nanos, SECOND, TimeRange};
use stratum_plan::ScanRequest;
use stratum_summary::Resolution;
use tokio::task::JoinSet;

use super::recent::{Batches, StandIns};
use crate::{
    Result, Scan,
    top_k::{First, Top, TopK},
};

const FIRST_STEP: Nanos = 2 * SECOND;

/// What blocks have given for some times.
struct Step {
    searched: TimeRange,
    /// The `rows` are at least so many.
    found: usize,
    rows: Batches,
}

impl Scan {
    pub(super) fn find_with_stand_ins(&self, now: Nanos) -> Option<Batches> {
        let (top, times) = (self.top?, self.filter.window);
        if self.filter.services().is_some() || self.filter.is_for_index() {
            return None;
        }
        let last_seconds = TimeRange::since(times.max.min(now) - FIRST_STEP);
        let first = match top.first {
            First::Newest => self.if_recent(times.intersection(last_seconds), now),
            First::Slowest => self.if_recent(times, now).hull(self.unsummarized_end(now)),
            First::Oldest => self.if_recent(times, now),
        };
        (!first.is_empty()).then(|| self.later(self.clone().find_in_steps(top, first, now)))
    }

    async fn find_in_steps(self, top: Top, first: TimeRange, now: Nanos) -> Result<Batches> {
        let Some(Step {
            mut searched,
            found,
            rows,
        }) = self.within(first).step().await?
        else {
            return Ok(self.read_snapshot());
        };
        let (mut all_rows, mut missing) = (vec![rows], top.rows);
        if top.first == First::Newest {
            missing = missing.saturating_sub(found);
            let period = TimeRange::window(searched.min, Resolution::TenSeconds.length());
            let further = || searched.hull(period).hull(self.unsummarized_end(now));
            if missing > 0
                && searched == first
                && let Some(next) = self.before(searched, further(), missing)
                && let Some(step) = next.step().await?
            {
                searched = searched.hull(step.searched);
                missing = missing.saturating_sub(step.found);
                all_rows.push(step.rows);
            }
        }
        assert_eq!(
            searched.max, self.filter.window.max,
            "later times were left out"
        );
        let earlier = self.before(searched, TimeRange::ALL, missing);
        all_rows.extend(earlier.map(|it| it.read_snapshot()));
        Ok(stream::select_all(all_rows).boxed())
    }

    /// Searches its times, or the last of them. `None` if blocks are of no help.
    async fn step(mut self) -> Result<Option<Step>> {
        let (mut answer, mut of_last) = loop {
            // The last flushed files may still be on their way, and the next step need not wait for them.
            let (scan, mut flushed, mut of_last) =
                (self.clone(), self.flushed_files(), JoinSet::new());
            let last = flushed.split_off(flushed.len() - flushed.len() / 4);
            (self.query.account).spawn(&mut of_last, async move { scan.ask(last).await });
            match self.ask_stand_ins(flushed).await? {
                StandIns::Answered(answer) if answer.left.len() > answer.files => return Ok(None),
                StandIns::Answered(answer) => break (answer, of_last),
                StandIns::OnlyFor(times) if times.is_empty() => return Ok(None),
                StandIns::OnlyFor(times) => self = self.within(times),
            }
        };
        let (searched, found) = (self.filter.window, answer.found.len());
        let rows = self.clone().later(async move {
            answer.append(of_last.join_next().await.expect("it was spawned")??);
            self.count_as_listed(&answer);
            let top_k = Arc::new(TopK::new(self.top.expect("it is for the first rows")));
            self.offer_found_rows(answer.found, &top_k)?;
            Ok(self.read_files(answer.left, Some(top_k)))
        });
        Ok(Some(Step {
            searched,
            found,
            rows,
        }))
    }

    /// The scan for so many more `rows`, among those of `times` that are before the `searched` ones.
    fn before(&self, searched: TimeRange, times: TimeRange, rows: usize) -> Option<Self> {
        let scan = self.within(times.without(searched)[0]);
        let request = ScanRequest::clone(&scan.request).limited_to(rows);
        (rows > 0 && !request.times.is_empty()).then(|| Self {
            top: Top::of(&request),
            request: request.into(),
            ..scan
        })
    }
}
