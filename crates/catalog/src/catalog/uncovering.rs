//! Has a day's derived objects rebuilt, by dropping them and marking its files as not covered.

use std::sync::Arc;

use stratum_model::{DAY, Entry, Kind, TimeRange};

use crate::{Catalog, Result, SwapOutcome};

/// Each fails only if a merge of the same day finishes at that moment.
const ATTEMPTS_MAX: usize = 10;

impl Catalog {
    /// Does nothing unless `damaged`, a derived object, is live.
    ///
    /// Merged indexes no longer say which files they came from, so the smallest thing that can be
    /// rebuilt is all that covers one day of one signal. Queries scan that day until the compactors
    /// have covered it again.
    pub async fn uncover(&self, damaged: &Entry) -> Result<()> {
        let day = TimeRange::window(damaged.times.hull().min, DAY);
        for _ in 0..ATTEMPTS_MAX {
            let snapshot = self.snapshot(None).await?;
            let of_day = |kind| snapshot.entries(&damaged.object.tenant, damaged.signal, kind, day);
            if !of_day(damaged.object.kind).any(|entry| *entry == *damaged) {
                break;
            }
            let covered: Vec<Arc<Entry>> = of_day(Kind::Data).filter(|file| file.covered).collect();
            let uncovered = covered
                .iter()
                .map(|file| Entry {
                    covered: false,
                    summarized: false,
                    ..Entry::clone(file)
                })
                .collect();
            let all = covered
                .into_iter()
                .chain(of_day(Kind::Index))
                .chain(of_day(Kind::Rollup))
                .chain(of_day(Kind::Summary))
                .collect();
            if self.swap(all, uncovered).await? == SwapOutcome::Swapped {
                tracing::warn!(object = %damaged.object, "it is missing or damaged, so its day will be indexed again");
                metrics::counter!("stratum_catalog_days_uncovered_total").increment(1);
                break;
            }
        }
        Ok(())
    }
}
