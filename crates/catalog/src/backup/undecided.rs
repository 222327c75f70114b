//! The commits that a store's next leader would make before any other.
//!
//! A crash leaves them unacknowledged. But a restore of all except `data/` leaves the same objects, and
//! then they were acknowledged. So a backup of a store that nobody leads makes them itself, in a version
//! of its own: it applies the last commit's copy (`leader::commit_copy`), and adopts the uploads whose
//! retries would be recognised (`Catalog::undecided_uploads`). It also adopts those that a new leader
//! has not come to yet.

use std::sync::Arc;

use stratum_dedup::{IdIndex, NextPack, Pack};
use stratum_model::{ObjectName, Version};

use super::report::FileCopier;
use crate::{
    env::Bucket,
    error::{CatalogError, Result},
    image::{Image, ids_in},
    leader::{CopyName, Inspection, Transaction, rows, undecided_uploads},
    protocol::{Change, Operation, OperationId, Outcome},
    provenance::{self, Epoch},
    state::State,
};

pub struct Undecided {
    /// From the copy of a version that the metadata DB lacks, with its changes of settings.
    commits: Vec<Arc<Operation>>,
    uploads: Vec<ObjectName>,
}

impl Undecided {
    pub async fn find(bucket: &dyn Bucket, found: &Inspection) -> Result<Self> {
        let last = found.state.version();
        let mut copies = CopyName::list_from(bucket, last).await?;
        copies.retain(|it| it.version.0 == last.0 + 1);
        let mut commits = Vec::new();
        for mut operation in CopyName::latest_operations(bucket, copies).await? {
            match &mut Arc::make_mut(&mut operation).change {
                Change::Commit {
                    entry, ids, grants, ..
                } => match entry {
                    Some(file) if !bucket.has(&file.object).await? => continue,
                    Some(file) if ids.is_empty() && !grants.is_empty() => {
                        *ids = Arc::new(ids_in(file, bucket).await?)
                    }
                    _ => {}
                },
                Change::SetRetention(_)
                | Change::SetRetentionPolicy(_)
                | Change::ReplaceRetentionPolicy { .. }
                | Change::WriteRules(..) => {}
                // Without these it is as a backup from a moment earlier, which an operator has to expect.
                _ => continue,
            }
            commits.push(operation);
        }
        let uploads = uploads_of(bucket, found, &found.history.epochs, &commits).await?;
        Ok(Self { commits, uploads })
    }

    /// Of a store that has a leader: what that one is yet to adopt, if the store has only just been started.
    pub async fn since_start(bucket: &dyn Bucket, found: &Inspection) -> Result<Self> {
        let started = found.state.head().numbering.last_skip();
        let epochs = Vec::from_iter(provenance::before(&found.history.epochs, started));
        Ok(Self {
            commits: Vec::new(),
            uploads: uploads_of(bucket, found, &epochs, &[]).await?,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.commits.is_empty() && self.uploads.is_empty()
    }

    /// The `image` of this `state`, with one more version if there is anything to commit. `epoch` is random.
    pub async fn commit(
        self,
        (image, state): (Image, State),
        (bucket, files): (&dyn Bucket, &dyn FileCopier),
        epoch: u64,
    ) -> Result<Image> {
        let head = image.head.clone();
        let (version, index) = (Version(head.version.0 + 1), index_of(&image, bucket));
        let mut transaction = Transaction::begin(state, head.uptime, epoch);
        let mut pack = NextPack::default();
        let mut apply = |operation: &Operation| {
            let outcome = transaction.decide(operation, false);
            if let (Outcome::Applied(_), Change::Commit { ids, .. }) = (outcome, &operation.change)
            {
                pack.add(ids);
                let ids = (**ids).clone();
                index.add(Pack { version, ids });
            }
        };
        self.commits.iter().for_each(|it| apply(it));
        for file in &self.uploads {
            let Some((entry, ids)) = files.adoptable(file).await? else {
                continue;
            };
            let stored = index.find(&ids, head.timeline.dropped_before()).await;
            let stored = stored.map_err(CatalogError::unavailable)?;
            if stored.is_empty() {
                let commit = Change::commit(Some(entry), Arc::new(ids));
                apply(&Operation::new(OperationId::of(file), commit));
                continue;
            }
            // One that repeats the image was never committed. Of two that repeat each other, either may have been.
            let earlier = index_of(&image, bucket);
            let earlier = earlier.find(&stored, head.timeline.dropped_before()).await;
            if earlier.map_err(CatalogError::unavailable)?.is_empty() && stored.len() < ids.len() {
                return Err(CatalogError::Unusable(format!(
                    "its last leader left {file}, which has some of the records of another upload. \
                     The last finished backup is as it was. Start a node on the store, or run \
                     `stratum recover`, and then back it up"
                )));
            }
        }
        let Some((state, _)) = transaction.finish() else {
            return Ok(image);
        };
        let (mut history, mut packs) = (image.history, image.packs);
        history.epochs.push(Epoch {
            id: epoch,
            has_tags: true,
            ..Epoch::untagged(version, version)
        });
        packs.extend(index.prepare(version, pack).pack);
        Ok(Image {
            segments: image.segments,
            packs,
            is_ahead: true,
            ..Image::of(&state, history)
        })
    }
}

/// The undecided uploads of these `epochs`, but for those of the `commits`.
async fn uploads_of(
    bucket: &dyn Bucket,
    found: &Inspection,
    epochs: &[Epoch],
    commits: &[Arc<Operation>],
) -> Result<Vec<ObjectName>> {
    let (state, mut uploads) = (&found.state, Vec::new());
    for file in undecided_uploads(bucket, state, epochs, state.version()).await? {
        let id = OperationId::of(&file);
        let outcome = found.metadata_db.get(&rows::outcome_key(id)).await?;
        if outcome.is_none() && commits.iter().all(|it| it.id != id) {
            uploads.push(file);
        }
    }
    Ok(uploads)
}

fn index_of(image: &Image, bucket: &dyn Bucket) -> IdIndex {
    let index = IdIndex::new(bucket.id_segments(), 0);
    index.restore(image.segments.clone());
    image.packs.iter().for_each(|it| index.add(it.clone()));
    index
}
