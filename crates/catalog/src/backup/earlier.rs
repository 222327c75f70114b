//! What earlier runs have left in a backup, and whether a store's image may replace that.
//!
//! A run deletes whatever its image does not list. That loses nothing only if the store has come *from* the
//! backup's snapshot, and has lost no rows on the way. Copies of a store share its id, and a restored one
//! soon has higher numbers than the original. So only the store's history (`provenance`) can tell.

use std::collections::{HashMap, HashSet};

use stratum_model::{Kind, ObjectName, SnapshotNumber, TimeRange, Version};

use super::{contents::Contents, folder::Folder, side_objects::SideObjects};
use crate::{
    env::Bucket,
    error::{CatalogError, Result},
    image::Image,
    provenance::{Provenance, has_file},
    state::Revision,
};

#[derive(Default)]
pub struct Earlier {
    snapshot: Option<SnapshotNumber>,
    /// The last that the snapshot shares with its store. `None` if there is none, or it is damaged.
    revision: Option<Revision>,
    /// Those of the snapshot's data files, by their `unique`.
    times: HashMap<u64, TimeRange>,
    pub side_objects: SideObjects,
}

impl Earlier {
    pub async fn read(target: &dyn Bucket, folder: &Folder) -> Result<Self> {
        let image = folder.sound_image(target).await?;
        let files = image.iter().flat_map(Image::entries);
        let files = files.filter(|it| it.object.kind == Kind::Data);
        let times = files
            .map(|it| (it.object.unique, it.times.hull()))
            .collect();
        let side_objects = SideObjects::of(image.as_ref().map_or(&[], |it| &it.side_objects));
        Ok(Self {
            snapshot: folder.snapshot(),
            revision: image.as_ref().and_then(shared_revision),
            times,
            side_objects: side_objects.read(target, &SideObjects::default()).await?,
        })
    }

    /// Fails if the backup, which has these `contents`, may have something that the store of the `image` lacks.
    pub fn check_is_superseded(&self, contents: &Contents, image: &Image) -> Result<()> {
        let (number, history) = (image.head.number(), &image.history);
        let old_copy = |sign: String| {
            Err(CatalogError::Unusable(format!(
                "{sign}, so it may be an old copy. Nothing has been changed: back it up to an empty \
                 folder or prefix"
            )))
        };
        if let Some(held) = self.snapshot {
            if held > number {
                return old_copy(format!(
                    "--to holds snapshot {held}, and --store ends at {number}"
                ));
            }
            if self.revision.is_some_and(|it| !history.includes(it)) {
                return old_copy(format!(
                    "--to holds snapshot {held}, which is not in the history of --store"
                ));
            }
        }
        let (accounts, baseline) = (history.accounts(), &history.baseline);
        let compared: HashSet<_> = baseline.compared.iter().collect();
        let since = self.revision.map_or(Version(0), |it| it.version);
        let losses = Vec::from_iter(baseline.ids.losses.iter().filter(|it| it.noticed >= since));
        for file in contents.files_outside(image) {
            if file.kind != Kind::Data || accounts(&file) || compared.contains(&file.unique) {
                continue;
            }
            let times = self.times.get(&file.unique);
            if times.is_none() && file.began >= since && !may_have_had(history, &file) {
                return old_copy(format!(
                    "--to holds {file}, which is not in the history of --store"
                ));
            }
            let times = times.unwrap_or(&TimeRange::ALL);
            let is_lost = |lost: TimeRange| lost.min <= times.max && times.min <= lost.max;
            let may_be_lost = !has_file(&baseline.doubted_epochs, &file)
                || losses.iter().any(|it| is_lost(it.times));
            let has_expired = times.max < image.head.timeline.dropped_before();
            if baseline.version > since
                && file.began < baseline.version
                && may_be_lost
                && !has_expired
            {
                return Err(CatalogError::Unusable(format!(
                    "--store has been recovered without some records, and {file} in --to may have the \
                     last copy of them. Nothing has been changed. Copy the files under data/ from the \
                     backup into the store and run `stratum recover --keep-all`, or back up to an empty \
                     folder or prefix"
                )));
            }
        }
        Ok(())
    }
}

fn shared_revision(image: &Image) -> Option<Revision> {
    let version = Version(image.head.version.0 - u64::from(image.is_ahead));
    let Provenance { epochs, baseline } = &image.history;
    // The version of a recovery has no leader's epoch.
    let mut epochs = epochs.iter().chain(baseline.ids.epochs.last());
    let epoch = epochs
        .find(|it| (it.first..=it.last).contains(&version))?
        .id;
    Some(Revision { version, epoch })
}

/// Of a `file` for which the `history` does not account: whether its epoch is in doubt, or too old to be remembered.
fn may_have_had(Provenance { epochs, baseline }: &Provenance, file: &ObjectName) -> bool {
    let remembered = epochs.first().map_or(Version(0), |it| it.first);
    has_file(&baseline.doubted_epochs, file) || (baseline.version..remembered).contains(&file.began)
}
