//! Whether the version in the lease, or in the lock, is *final*: no later one has been acknowledged.
//!
//! While a node leads, that version lags by up to a second. So it is final only from when a leader leaves
//! until the next takes over. A recovery then knows that it has not missed a commit.

use stratum_model::Version;

use crate::leader::Context;

/// What a node found as it took the lead.
#[derive(Clone, Copy, Default)]
pub struct LastWord {
    pub version: Version,
    pub is_final: bool,
}

impl LastWord {
    /// As that node leaves. One that got no further than its predecessor knows no more than that one said.
    pub fn is_final_after(self, context: &Context) -> bool {
        self.is_final || context.replica.version() > Some(self.version)
    }
}
