//! The promise that a request is stored. These constructors are the only ones.

use stratum_catalog::Committed;
use stratum_dedup::Known;
use stratum_model::Rejections;

use crate::intake::Request;

/// Every record of the request is durable, but for those that [`Ack::rejections`] counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    rejections: Rejections,
}

impl Ack {
    /// The commit was of the batch that `request` is in.
    pub(crate) fn after(_: Committed, request: &Request) -> Self {
        Self {
            rejections: request.identity.receipt.rejections,
        }
    }

    /// If the leader has said that an earlier attempt is durable.
    pub(crate) fn for_retry(known: &Known, request: &Request) -> Option<Self> {
        known.receipt(&request.identity).map(|receipt| Self {
            rejections: receipt.rejections,
        })
    }

    pub(crate) fn for_nothing_to_store(request: &Request) -> Option<Self> {
        request.parts.is_empty().then_some(Self {
            rejections: request.identity.receipt.rejections,
        })
    }

    pub fn rejections(&self) -> Rejections {
        self.rejections
    }
}
