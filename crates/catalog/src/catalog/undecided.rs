//! The data files that were on their way to a commit when the last leader stopped.

use std::collections::HashSet;

use futures::TryStreamExt;
use stratum_model::{Kind, ObjectName};

use super::handle::Catalog;
use crate::{error::Result, provenance::has_file, state::Position};

impl Catalog {
    /// Those that were named under an earlier leader of this history, that the catalog does not know, and
    /// that could still be committed, oldest first. None unless this node leads. It lists the bucket.
    pub async fn undecided_uploads(&self) -> Result<Vec<ObjectName>> {
        let around = &self.link.around;
        let (Some(leader), Some(state)) = (self.link.leader(), around.replica.get()) else {
            return Ok(Vec::new());
        };
        let floor = state.head().timeline.commit_floor;
        let mut epochs = leader.epochs.since(floor, state.version());
        epochs.retain(|it| it.has_tags && it.id != leader.epochs.own_id);
        if epochs.is_empty() {
            return Ok(Vec::new());
        }
        let recent = state.records_from(Position::after(floor));
        let known: HashSet<_> = recent.map(|it| &it.entry.object).collect();
        let (mut listing, mut uploads) = (around.bucket.objects(), Vec::new());
        while let Some(file) = listing.try_next().await? {
            let is_recent = file.kind == Kind::Data && file.began >= floor;
            if is_recent && has_file(&epochs, &file) && !known.contains(&file) {
                uploads.push(file);
            }
        }
        uploads.sort_by_key(|it| it.began);
        Ok(uploads)
    }
}
