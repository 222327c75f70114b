//! When each snapshot was the newest.
//!
//! A rounded answer may read a snapshot up to a minute old, and that alone would let it miss a
//! minute of records unnoticed. But it names its snapshot. So the benchmark keeps asking which is
//! the newest, and holds each answer to the records that were stored when its own was.

use std::ops::Range;
use std::time::{Duration, Instant};

use serde_json::json;
use tokio_util::sync::CancellationToken;

use crate::client::Fleet;

const INTERVAL: Duration = Duration::from_millis(200);

/// Each snapshot that a query read, and when that query was under way. In order of both.
#[derive(Default)]
pub struct Snapshots(Vec<(u64, Range<Instant>)>);

impl Snapshots {
    /// Looks once more after `stop`.
    pub async fn watch(fleet: Fleet, stop: CancellationToken) -> Self {
        let of_nothing = json!({ "from": "2001-01-01T00:00:00Z", "to": "2001-01-01T00:00:01Z" });
        let mut seen = Vec::new();
        loop {
            let (is_last, asked) = (stop.is_cancelled(), Instant::now());
            let answer = fleet
                .pick()
                .search("/api/v1/search", &of_nothing)
                .await
                .ok();
            let snapshot = answer
                .filter(|it| it["stale"] == false)
                .and_then(|it| it["snapshot"].as_u64());
            seen.extend(snapshot.map(|snapshot| (snapshot, asked..Instant::now())));
            if is_last {
                return Self(seen);
            }
            tokio::time::sleep(INTERVAL).await;
        }
    }

    /// All that was acked before this time is in `snapshot`.
    pub fn holds_all_before(&self, snapshot: u64) -> Option<Instant> {
        Some(
            self.0[..self.0.partition_point(|(seen, _)| *seen <= snapshot)]
                .last()?
                .1
                .start,
        )
    }

    /// Nothing that was sent after this time is in `snapshot`.
    pub fn holds_nothing_after(&self, snapshot: u64) -> Option<Instant> {
        Some(
            self.0
                .get(self.0.partition_point(|(seen, _)| *seen < snapshot))?
                .1
                .end,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_lies_between_its_neighbours() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let seen = Snapshots(vec![
            (5, at(0)..at(1)),
            (7, at(2)..at(3)),
            (7, at(4)..at(5)),
            (9, at(6)..at(7)),
        ]);
        for (snapshot, all_before, nothing_after) in [
            (4, None, Some(1)),
            (6, Some(0), Some(3)),
            (7, Some(4), Some(3)),
            (10, Some(6), None),
        ] {
            assert_eq!(seen.holds_all_before(snapshot), all_before.map(at));
            assert_eq!(seen.holds_nothing_after(snapshot), nothing_after.map(at));
        }
    }
}
