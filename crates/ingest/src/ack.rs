//! The promise that a request is stored. These constructors are the only ones.

use stratum_catalog::CommitOutcome;
use stratum_model::Rejections;

use crate::intake::Request;

/// Every record of the request is durable, but for those that [`Ack::rejections`] counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    rejections: Rejections,
}

impl Ack {
    /// `outcome` is that of committing a file that holds `request`.
    pub(crate) fn after(outcome: &CommitOutcome, request: &Request) -> Option<Self> {
        let rejections = match outcome {
            CommitOutcome::Committed(_) => request.rejections,
            CommitOutcome::AlreadyStored(stored) => {
                stored
                    .iter()
                    .find(|it| Some(it.id) == request.id)?
                    .rejections
            }
            CommitOutcome::BelowFloor | CommitOutcome::Backlogged => return None,
        };
        Some(Self { rejections })
    }

    pub(crate) fn for_nothing_to_store(request: &Request) -> Option<Self> {
        request.parts.is_empty().then_some(Self {
            rejections: request.rejections,
        })
    }

    pub fn rejections(&self) -> Rejections {
        self.rejections
    }
}
