//! The data files that were on their way to a commit when a leader stopped.

use std::collections::HashSet;

use futures::TryStreamExt;
use stratum_model::{Kind, ObjectName, Version};

use crate::{
    env::Bucket,
    error::Result,
    provenance::{Epoch, has_file},
    state::{Position, State},
};

/// Those that were `named_by` that version under one of the `epochs`, that the `state` does not know, and that
/// could still be committed, oldest first.
pub async fn undecided_uploads(
    bucket: &dyn Bucket,
    state: &State,
    epochs: &[Epoch],
    named_by: Version,
) -> Result<Vec<ObjectName>> {
    let floor = state.head().timeline.commit_floor;
    let epochs = epochs.iter().filter(|it| it.has_tags && it.last >= floor);
    let epochs = Vec::from_iter(epochs.copied());
    if epochs.is_empty() {
        return Ok(Vec::new());
    }
    let recent = state.records_from(Position::after(floor));
    let known: HashSet<_> = recent.map(|it| &it.entry.object).collect();
    let (mut listing, mut uploads) = (bucket.objects(), Vec::new());
    while let Some(file) = listing.try_next().await? {
        let is_recent = file.kind == Kind::Data && (floor..=named_by).contains(&file.began);
        if is_recent && has_file(&epochs, &file) && !known.contains(&file) {
            uploads.push(file);
        }
    }
    uploads.sort_by_key(|it| it.began);
    Ok(uploads)
}
