//! The data files that were on their way to a commit when an earlier leader stopped.

use std::collections::HashSet;

use futures::TryStreamExt;
use stratum_model::{Kind, ObjectName, Version};

use super::handle::Catalog;
use crate::{error::Result, provenance::has_file, state::Position};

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
        epochs.retain(|it| it.has_tags && it.id != leader.epochs.own_id);
        if epochs.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let recent = state.records_from(Position::after(floor));
        let known: HashSet<_> = recent.map(|it| &it.entry.object).collect();
        let (mut listing, mut uploads) = (context.bucket.objects(), Vec::new());
        while let Some(file) = listing.try_next().await? {
            let is_recent = file.kind == Kind::Data && (floor..=named_by).contains(&file.began);
            if is_recent && has_file(&epochs, &file) && !known.contains(&file) {
                uploads.push(file);
            }
        }
        uploads.sort_by_key(|it| it.began);
        Ok(Some(uploads))
    }
}
