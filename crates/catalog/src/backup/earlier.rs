//! What earlier runs have left in a backup, and whether a store's image may replace that.
//!
//! A run deletes whatever its image does not list. That loses nothing only if the store has come *from* the
//! backup's snapshot, and has lost no rows on the way. Copies of a store share its id, and a restored one
//! soon has higher numbers than the original. So only the store's history (`provenance`) can tell.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use stratum_model::{Entry, Kind, ObjectName, SnapshotNumber, TimeRange, Version};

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
    /// The snapshot's data files, by their `unique`.
    files: HashMap<u64, Arc<Entry>>,
    pub side_objects: SideObjects,
}

impl Earlier {
    pub async fn read(target: &dyn Bucket, folder: &Folder) -> Result<Self> {
        let image = folder.sound_image(target).await?;
        let files = image.iter().flat_map(Image::entries);
        let files = files.filter(|it| it.object.kind == Kind::Data);
        let files = files.map(|it| (it.object.unique, it.clone())).collect();
        let side_objects = SideObjects::of(image.as_ref().map_or(&[], |it| &it.side_objects));
        Ok(Self {
            snapshot: folder.snapshot(),
            revision: image.as_ref().and_then(shared_revision),
            files,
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
        let snapshot = image.state().snapshot();
        for file in contents.files_outside(image) {
            if file.kind != Kind::Data || accounts(&file) || compared.contains(&file.unique) {
                continue;
            }
            let entry = self.files.get(&file.unique);
            if entry.is_none() && file.began >= since && !may_have_had(history, &file) {
                return old_copy(format!(
                    "--to holds {file}, which is not in the history of --store"
                ));
            }
            let times = entry.map_or(TimeRange::ALL, |it| it.times.hull());
            let is_lost = |lost: TimeRange| lost.min <= times.max && times.min <= lost.max;
            let may_be_lost = !has_file(&baseline.doubted_epochs, &file)
                || losses.iter().any(|it| is_lost(it.times));
            let by_rules = entry.and_then(|it| {
                Some(snapshot.floors_of_classes(&it.object.tenant, it.signal)?(
                    it.class,
                ))
            });
            let has_expired =
                times.max < image.head.timeline.dropped_before() || Some(times.max) < by_rules;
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stratum_model::{RetentionPolicy, RetentionRule, SECOND, Selector, Signal, Tenant};

    use super::*;
    use crate::{rebuild::tests::entry, state::Head};

    /// At second 1000, the store has dropped the debug logs from before second 900.
    #[test]
    fn a_file_that_a_rule_has_dropped_is_no_last_copy() {
        let policy = RetentionPolicy {
            default: Duration::from_secs(2000),
            rules: vec![RetentionRule {
                tenant: None,
                signal: None,
                query: "level:debug".into(),
                selector: Selector::Level("DEBUG".into()),
                retention: Duration::from_secs(100),
            }],
        };
        let mut classes = policy.classes(&Tenant::default(), Signal::Logs);
        classes.sort_by_key(|it| it.retention);
        let mut head = Head {
            version: Version(9),
            retention: policy.default,
            ..Head::default()
        };
        assert!(head.rules.change(policy, Version(2)));
        for uptime in [0, 10, 20].map(Duration::from_secs) {
            let (now, grace) = ((1000 * SECOND, uptime), Duration::from_secs(1));
            (head.rules).raise_floors(now, (grace, head.level), |it| Some(it.max + 1), |_, _| 0);
        }
        let mut recovered = Image {
            head: head.into(),
            ..Image::default()
        };
        Arc::make_mut(&mut recovered.history.baseline).version = Version(5);
        let cases = [
            (classes[0].id, 899, true),
            (classes[0].id, 900, false),
            (classes[1].id, 899, false),
            (None, 899, false),
        ];
        for (class, second, may_go) in cases {
            let file = Entry {
                class,
                times: TimeRange::at(second * SECOND).into(),
                ..Entry::clone(&entry("1:a"))
            };
            let contents = Contents {
                files: [(file.object.clone(), None)].into(),
                ids: Vec::new(),
            };
            let earlier = Earlier {
                files: [(file.object.unique, file.into())].into(),
                ..Earlier::default()
            };
            let verdict = earlier.check_is_superseded(&contents, &recovered);
            assert_eq!(
                verdict.is_ok(),
                may_go,
                "{class:?} at {second}: {verdict:?}"
            );
        }
    }
}
