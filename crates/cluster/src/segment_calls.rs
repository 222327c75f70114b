//! Has a large segment of a summary added up at its home.
//!
//! So a busy service's day is read on every node's cores, and whichever nodes are asked the same thing, it
//! is fetched and worked out once. Whatever goes wrong, the asking node reads the segment itself.

use std::sync::Arc;

use stratum_scan::{Scan, SegmentSums, SegmentTask};

use crate::{HERE, QueryPeers, wire::Task};

/// For a home that answers probes. One that is lost is given up much sooner.
const TIMEOUTS_WAITED: u32 = 4;

impl QueryPeers {
    /// `None` if this node is the home, or the home does not answer.
    pub(crate) async fn sum_segments(
        &self,
        scan: &Scan,
        segments: Arc<SegmentTask>,
    ) -> Option<SegmentSums> {
        let (homes, query) = (self.homes(), &scan.query);
        let home = Some(homes.first(segments.key())).filter(|&it| it != HERE)?;
        let peer = Some(homes.address(home)).filter(|it| !self.is_resting(it))?;
        let task = Task {
            segments: Some(segments),
            ..Task::empty(query, scan.request.encode().into())
        };
        let patience = self.timeout.saturating_mul(TIMEOUTS_WAITED);
        self.ask(peer, &task, scan, patience).await.ok()?.sums
    }
}
