//! The data files that were on their way to a commit when an earlier leader stopped.

use stratum_model::{ObjectName, Version};

use super::handle::Catalog;
use crate::{error::Result, leader::undecided_uploads};

impl Catalog {
    /// Those that were `named_by` that version under an earlier leader of this history, that the catalog does
    /// not know, and that could still be committed, oldest first. `None` if there may be some, but this
    /// node does not lead yet. Otherwise it lists the bucket.
    ///
    /// Mostly their ingester died. But after a restore that spared `data/`, they may have been acknowledged.
    pub async fn undecided_uploads(&self, named_by: Version) -> Result<Option<Vec<ObjectName>>> {
        let context = &self.link.context;
        let Some(state) = context.replica.get().filter(|_| context.config.may_lead) else {
            return Ok((!context.config.may_lead).then(Vec::new));
        };
        let floor = state.head().timeline.commit_floor;
        let Some(leader) = self.link.leader() else {
            return Ok((floor > named_by).then(Vec::new));
        };
        let mut epochs = leader.epochs.since(floor, state.version());
        epochs.retain(|it| it.id != leader.epochs.own_id);
        let uploads = undecided_uploads(&*context.bucket, &state, &epochs, named_by);
        uploads.await.map(Some)
    }
}
