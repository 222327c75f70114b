//! The promise that a request is stored. These constructors are the only ones.

use stratum_catalog::CommitOutcome;

use crate::{Rejections, intake::Request};

/// Every record of the request is durable, but for those that [`Ack::rejections`] counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    rejections: Rejections,
}

impl Ack {
    /// `outcome` is that of committing a file that holds `request`.
    pub(crate) fn after(outcome: &CommitOutcome, request: &Request) -> Option<Self> {
        let durable = match outcome {
            CommitOutcome::Committed(_) => true,
            CommitOutcome::AlreadyStored(ids) => request.id.is_some_and(|id| ids.contains(&id)),
            CommitOutcome::BelowFloor | CommitOutcome::Backlogged => false,
        };
        durable.then_some(Self { rejections: request.rejections })
    }

    pub(crate) fn for_nothing_to_store(request: &Request) -> Option<Self> {
        request.parts.is_empty().then_some(Self { rejections: request.rejections })
    }

    pub fn rejections(&self) -> Rejections {
        self.rejections
    }
}
