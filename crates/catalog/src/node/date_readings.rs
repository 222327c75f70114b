//! What a node knows of its readings of the bucket's date. `dates` makes them.

use stratum_model::Nanos;

use super::contact::Heard;
use crate::watched::Watched;

#[derive(Default)]
pub struct Dates {
    /// How many looks have been asked for, and how many of those have had a date from the bucket.
    pub(super) wanted: Watched<u64>,
    pub(super) served: Watched<u64>,
    /// Whether the last look that ended had none.
    pub(super) is_silent: Watched<bool>,
    /// The term of a leader, and how far this node's server is ahead of the one that it reaches.
    pub(super) lead: Watched<(u64, Nanos)>,
}

impl Dates {
    /// Ends once the bucket has answered a request that left after this call, which may be never.
    pub(super) async fn look(&self) {
        let turn = self.wanted.update(|wanted| {
            *wanted += 1;
            *wanted
        });
        self.served.wait_until(|served| *served >= turn).await;
    }

    /// The date of a heartbeat, as this node's server would have given it.
    pub(super) fn by_own_server(&self, heard: &Heard) -> Nanos {
        let (term, lead) = self.lead.read(|it| *it);
        let lead = if term == heard.heartbeat.term {
            lead
        } else {
            0
        };
        heard.heartbeat.date.saturating_add(lead)
    }
}
