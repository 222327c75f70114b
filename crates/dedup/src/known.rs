//! The answer to a question about ids.

use stratum_wire::message;

use crate::{IdHorizon, IdKind, Identity, Ids};

/// What the leader knows of the ids that an ingester is about to store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Known {
    /// Their rows are durable.
    pub stored: Ids,
    /// Another batch has asked for these lately, and will probably store them.
    pub held: Ids,
    /// Within this, an id may be missing from `stored` though its rows are durable.
    pub horizon: IdHorizon,
}
message!(Known { 1 stored, 2 held, 67 horizon });

impl Known {
    pub fn is_empty(&self) -> bool {
        self.stored.is_empty() && self.held.is_empty()
    }

    /// Whether the stored receipt of the request covers every row of this try.
    pub fn covers(&self, identity: &Identity) -> bool {
        let item = (identity.request).and_then(|id| self.stored[IdKind::Request].get(id));
        (item.and_then(|it| it.1)).is_some_and(|it| identity.rows.iter().all(|row| it.covers(row)))
    }

    /// Whether another batch holds any id of the request.
    pub fn is_held(&self, identity: &Identity) -> bool {
        identity
            .request
            .is_some_and(|id| self.held[IdKind::Request].contains(id))
            || identity
                .parts
                .iter()
                .any(|part| self.held[part.kind].contains(part.id))
    }
}
