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

use futures::{StreamExt, future::try_join, stream};
use stratum_model::{Nanos, SECOND, TimeRange};
use stratum_plan::ScanRequest;
use stratum_summary::Resolution;
use tokio::task::JoinSet;

use super::recent::Batches;
use crate::{
    Result, Scan,
    top_k::{First, Top, TopK},
};

const FIRST_STEP: Nanos = 2 * SECOND;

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

    async fn find_in_steps(self, top: Top, mut searched: TimeRange, now: Nanos) -> Result<Batches> {
        let Some((found, rows)) = self.within(searched).step().await? else {
            return Ok(self.read_snapshot());
        };
        let (mut all_rows, mut missing) = (vec![rows], top.rows);
        if top.first == First::Newest {
            missing = missing.saturating_sub(found);
            let period = TimeRange::window(searched.min, Resolution::TenSeconds.length());
            let further = || searched.hull(period).hull(self.unsummarized_end(now));
            if missing > 0
                && let Some(next) = self.before(searched, further(), missing)
            {
                searched = searched.hull(next.filter.window);
                let Some((found, rows)) = next.step().await? else {
                    return Ok(self.read_snapshot());
                };
                missing = missing.saturating_sub(found);
                all_rows.push(rows);
            }
        }
        let earlier = self.before(searched, TimeRange::ALL, missing);
        all_rows.extend(earlier.map(|it| it.read_snapshot()));
        Ok(stream::select_all(all_rows).boxed())
    }

    /// Searches all its times. Returns its partial results, and a number of rows that they have at least.
    /// `None` if blocks are of no help.
    async fn step(self) -> Result<Option<(usize, Batches)>> {
        // The last flushed files may still be on their way, and the next step need not wait for them.
        let (scan, mut flushed, mut of_last) = (self.clone(), self.flushed_files(), JoinSet::new());
        let asked = flushed.len() - flushed.len() / 4;
        let last = flushed.split_off(asked);
        (self.query.account).spawn(&mut of_last, async move { scan.ask(last).await });

        let (mut answer, replaced) = try_join(self.ask(flushed), self.ask_stand_ins()).await?;
        let Some(replaced) = replaced.filter(|_| answer.left.len() <= asked / 2) else {
            return Ok(None);
        };
        answer.append(replaced);
        let found = answer.found.len();
        let rows = self.clone().later(async move {
            answer.append(of_last.join_next().await.expect("it was spawned")??);
            self.count_as_listed(&answer);
            let top_k = Arc::new(TopK::new(self.top.expect("it is for the first rows")));
            self.offer_found_rows(answer.found, &top_k)?;
            Ok(self.read_files(answer.left, Some(top_k)))
        });
        Ok(Some((found, rows)))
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
