//! The data files that were on their way to a commit when the last leader stopped.

use std::collections::HashSet;

use futures::TryStreamExt;
use itertools::Itertools;
use stratum_model::{Kind, ObjectName};

use super::handle::Catalog;
use crate::{
    error::Result, leader::is_put_back, provenance::has_file, rebuild::Markers, state::Position,
};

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

    /// Those of the undecided `uploads` whose commits this catalog may lack. None unless it is seen to have been
    /// put back from a backup, and none that its ingester gave up.
    pub async fn possibly_committed(&self, uploads: &[ObjectName]) -> Result<Vec<ObjectName>> {
        let bucket = &*self.link.around.bucket;
        let copy = self.link.leader().and_then(|it| it.found_copy);
        for upload in uploads {
            if is_put_back(bucket, copy, upload).await? {
                let markers = Markers::list(bucket).await?;
                let wanted = uploads.iter().filter(|it| !markers.is_abandoned(it));
                return Ok(wanted.cloned().collect());
            }
        }
        Ok(Vec::new())
    }

    /// The flushed files that were committed since any upload that is undecided was named. They are all still in the bucket.
    pub fn recent_flushes(&self) -> Vec<ObjectName> {
        let Some(state) = self.link.around.replica.get() else {
            return Vec::new();
        };
        let recent = state.records_from(Position::after(state.head().timeline.commit_floor));
        let recent = recent
            .filter(|it| it.added > state.head().timeline.commit_floor)
            .map(|it| &it.entry);
        let flushes = recent.filter(|it| it.object.kind == Kind::Data && it.merges == 0);
        flushes.map(|it| it.object.clone()).unique().collect()
    }
}
