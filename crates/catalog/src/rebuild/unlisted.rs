//! Files that a leader has found in the bucket and not in its catalog, when they could no longer be
//! committed. Most are uploads whose writer died, and whose rows another try has stored.
//!
//! Such a file waits out the grace, and so outlives that other try, which is merged and deleted. From
//! then on the data files alone cannot tell it from a live file whose rows equal older ones by right,
//! as those of equal requests with different keys do. So before it deletes anything, the collector
//! gives each a *marker*, in a folder apart from the checkpoints. So does a recovery, for the files that
//! it leaves out.
//!
//! A rebuild does not drop a marked file, which may have the last copy of some rows. It *sets it
//! aside*: it plans without relying on it, and then keeps the rows of it that no other file has.
//!
//! An equal row shows that only while no live file is lost, or it may be another record. So a
//! [`LiveList`] lies beside the markers, and no file is set aside unless all that it names is sound.
//! `commits/` names the newer files. Without those names, only a record that was stored before the list
//! was written is known to be in a sound file: any of a merge, and those of a flush whose ids had been
//! archived by then.
//!
//! An ingester writes a marker of another kind, for a file that it has *abandoned*: it has refused
//! each of the file's requests that has no id. Nobody else can acknowledge such a request, so a rebuild
//! may leave their rows out, whatever became of the file and whatever else is lost.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_model::{Entry, Kind, ObjectName, Version};
use stratum_store::StoreFolder;

use super::{FileInventory, LIVE_PATH, LiveList, Plan, Recovered, inventory::Standing};
use crate::{env::Bucket, error::Result, state::State, superseded};

const FOLDER: &str = StoreFolder::Unlisted.name();
const ABANDONED_SUFFIX: &str = ".abandoned";
/// For an operator. Only a marker's name is ever read.
const TEXT: &[u8] = b"The catalog does not list the data file of this name.\n";
const ABANDONED_TEXT: &[u8] = b"The ingester of the data file of this name gave it up.\n";
const REQUESTS_AT_ONCE_MAX: usize = 16;

/// The data files that have a marker, whether or not they are still there.
#[derive(Default)]
pub struct Markers {
    files: HashSet<ObjectName>,
    pub(super) abandoned: HashSet<ObjectName>,
    /// Whether a listing showed [`LIVE_PATH`].
    has_live_list: bool,
}

impl Markers {
    pub async fn list(bucket: &dyn Bucket) -> Result<Self> {
        let paths = bucket.list(FOLDER).await?;
        let abandoned = |path: &String| Self::file_of(path.strip_suffix(ABANDONED_SUFFIX)?);
        Ok(Self {
            abandoned: paths.iter().filter_map(abandoned).collect(),
            has_live_list: paths.iter().any(|it| it == LIVE_PATH),
            ..paths.iter().filter_map(|it| Self::file_of(it)).collect()
        })
    }

    pub fn has(&self, file: &ObjectName) -> bool {
        self.files.contains(file)
    }

    pub fn is_marker(path: &str) -> bool {
        Self::file_of(path.strip_suffix(ABANDONED_SUFFIX).unwrap_or(path)).is_some()
    }

    fn file_of(path: &str) -> Option<ObjectName> {
        let (folder, extension) = (Kind::Data.folder(), Kind::Data.extension());
        let name = path.strip_prefix(FOLDER)?;
        ObjectName::parse(&format!("{folder}{name}.{extension}"))
    }

    /// Without the extension, which readers of Parquet look for.
    fn path(file: &ObjectName) -> String {
        let (folder, extension) = (Kind::Data.folder(), Kind::Data.extension());
        let path = file.to_string();
        let name = &path[folder.len()..path.len() - extension.len() - 1];
        format!("{FOLDER}{name}")
    }

    pub fn abandoned_path(file: &ObjectName) -> String {
        Self::path(file) + ABANDONED_SUFFIX
    }

    pub async fn write_abandoned(bucket: &dyn Bucket, file: &ObjectName) -> Result<()> {
        let (path, text) = (
            Self::abandoned_path(file),
            Bytes::from_static(ABANDONED_TEXT),
        );
        bucket.write(&path, text).await
    }

    /// Removes the ingesters' markers of the files that are below the commit `floor`, and are not
    /// `unlisted`: they were committed after all, or are gone.
    pub async fn remove_abandoned(
        &self,
        bucket: &dyn Bucket,
        unlisted: &Self,
        floor: Version,
    ) -> Result<()> {
        let files = self.abandoned.difference(&unlisted.files);
        let files = files.filter(|it| it.began < floor);
        remove_all(bucket, files.map(Self::abandoned_path).sorted().collect()).await
    }

    /// Writes those that are not `there`, after the live files of the `state` that lacks them.
    pub async fn write(&self, bucket: &dyn Bucket, there: &Self, state: &State) -> Result<()> {
        if !self.files.is_empty() {
            LiveList::write(bucket, state).await?;
        }
        let write =
            |path: String| async move { bucket.write(&path, Bytes::from_static(TEXT)).await };
        let writes = stream::iter(self.paths_without(there)).map(write);
        writes.buffered(REQUESTS_AT_ONCE_MAX).try_collect().await
    }

    /// Removes those that are not `wanted`.
    pub async fn remove(&self, bucket: &dyn Bucket, wanted: &Self) -> Result<()> {
        if self.has_live_list && wanted.files.is_empty() {
            bucket.remove(LIVE_PATH).await?;
        }
        remove_all(bucket, self.paths_without(wanted)).await
    }

    /// Removes those of these files, which a catalog is about to list, and the names of the live files
    /// of the one before it.
    pub async fn remove_of(&self, bucket: &dyn Bucket, listed: &[Arc<Entry>]) -> Result<()> {
        if self.has_live_list {
            superseded::destroy(bucket, LIVE_PATH).await?;
        }
        let listed = listed.iter().map(|it| &it.object);
        for file in listed.filter(|it| self.files.contains(it)).sorted() {
            // Any later list of the live files has this one, so its marker does not count.
            if let Err(error) = bucket.remove(&Self::path(file)).await {
                tracing::warn!(%error, %file, "could not delete the marker of a file that is listed again");
            }
        }
        Ok(())
    }

    fn paths_without(&self, others: &Self) -> Vec<String> {
        let mut paths = Vec::from_iter(self.files.difference(&others.files).map(Self::path));
        paths.sort();
        paths
    }
}

async fn remove_all(bucket: &dyn Bucket, paths: Vec<String>) -> Result<()> {
    let remove = |path: String| async move { bucket.remove(&path).await };
    let removals = stream::iter(paths).map(remove);
    removals.buffered(REQUESTS_AT_ONCE_MAX).try_collect().await
}

impl FromIterator<ObjectName> for Markers {
    /// Of the data files among them.
    fn from_iter<T: IntoIterator<Item = ObjectName>>(objects: T) -> Self {
        let files = objects.into_iter().filter(|it| it.kind == Kind::Data);
        Self {
            files: files.collect(),
            ..Self::default()
        }
    }
}

/// Takes out of an `inventory` the marked files that live ones were merged from, if every live file is sound.
/// A plan would otherwise keep them in place of those, beside later merges that have their other rows.
pub fn drop_replaced_inputs(inventory: &mut FileInventory) {
    let is_whole =
        |it: &&LiveList| it.is_current && it.files.iter().all(|it| inventory.is_sound(it));
    let Some(live) = inventory.last_live.as_ref().filter(is_whole) else {
        return;
    };
    let uploads = inventory.uploads.iter();
    let inputs: HashMap<_, _> = uploads
        .map(|it| (&it.entry.object, &it.lineage.inputs))
        .collect();
    let (mut committed, mut replaced) = (Vec::from_iter(&live.files), HashSet::new());
    while let Some(file) = committed.pop() {
        for input in inputs.get(file).copied().into_iter().flatten() {
            let is_marked = inventory.markers.files.contains(input) && !live.files.contains(input);
            if is_marked && replaced.insert(input.clone()) {
                committed.push(input);
            }
        }
    }
    (inventory.uploads).retain(|it| !replaced.contains(&it.entry.object));
    inventory.present.retain(|it| !replaced.contains(it));
}

/// The marked files that a plan can do without.
pub(super) fn set_aside<'a>(
    standing: &Standing,
    inventory: &'a FileInventory,
) -> HashSet<&'a ObjectName> {
    let is_sound = |list: &&LiveList| list.files.iter().all(|it| inventory.is_sound(it));
    let Some(live) = inventory.last_live.as_ref().filter(is_sound) else {
        return HashSet::new();
    };
    let (mut aside, mut needed) = (HashMap::new(), Vec::new());
    for upload in &inventory.uploads {
        let (file, inputs) = (&upload.entry.object, &upload.lineage.inputs);
        // A recovery may have listed it since. And a damaged input has to give way to its merge.
        let is_spare = inventory.markers.files.contains(file)
            && (live.is_current || Some(file.began) <= live.version)
            && !live.files.contains(file)
            && !standing.live.contains(file)
            && inventory.is_sound(file)
            && !inputs.iter().any(|it| inventory.damaged.contains(it));
        match is_spare {
            true => drop(aside.insert(file, inputs)),
            false => needed.extend(inputs),
        }
    }
    // An input stands in for its merge.
    while let Some(input) = needed.pop() {
        needed.extend(aside.remove(input).into_iter().flatten());
    }
    aside.into_keys().collect()
}

/// Has the files that were set `aside` give way to the others. The flushed ones are in the plan, and
/// have been compared with all that have ids. The `merged` ones lack an input, and are added.
///
/// A file gives way only to those that are settled before it, so no two give way to each other.
pub(super) fn compare(
    plan: &mut Plan,
    aside: &HashSet<&ObjectName>,
    merged: &[&Arc<Entry>],
    inventory: &FileInventory,
) {
    let overlaps = |file: &Entry, others: &mut dyn Iterator<Item = &Arc<Entry>>| {
        let may_share_rows = |other: &&Arc<Entry>| {
            (&other.object.tenant, other.signal) == (&file.object.tenant, file.signal)
                && other.times.overlaps(file.times.hull())
                && file.times.overlaps(other.times.hull())
                && inventory.is_sound(&other.object)
        };
        others.filter(may_share_rows).cloned().collect()
    };
    let outputs = inventory.uploads.iter().filter(|it| !it.is_flushed());
    let outputs: HashSet<_> = outputs.map(|it| &it.entry.object).collect();
    let without_ids = plan.files.iter().filter(|it| it.is_doubtful);
    let without_ids = without_ids.filter(|it| outputs.contains(&it.entry.object));
    let without_ids = Vec::from_iter(without_ids.map(|it| it.entry.clone()));
    for file in &mut plan.files {
        if aside.contains(&file.entry.object) && !outputs.contains(&file.entry.object) {
            file.overlaps = overlaps(&file.entry, &mut without_ids.iter());
        }
    }
    let flushed = inventory.uploads.iter().filter(|it| it.is_flushed());
    let flushed: HashSet<_> = flushed.map(|it| &it.entry.object).collect();
    let yielding = aside.intersection(&flushed).map(|it| ((*it).clone(), None));
    plan.flushed.set_aside = yielding.collect();
    for entry in merged {
        // A merge is named after its inputs were, so the rows of a later flush are other records.
        let is_later = |it: &ObjectName| flushed.contains(it) && it.began > entry.object.began;
        let others = plan.files.iter().map(|it| &it.entry);
        let overlaps = overlaps(entry, &mut others.filter(|it| !is_later(&it.object)));
        plan.files.push(Recovered {
            overlaps,
            ..Recovered::whole(entry, true)
        });
    }
}

#[cfg(test)]
mod tests {
    use stratum_store::Store;

    use super::*;
    use crate::{rebuild::tests::entry, system::StoreBucket};

    /// The other output of its merge was merged again, and is gone.
    #[test]
    fn a_marked_input_does_not_stand_in_for_a_live_file() {
        let upload = |file, inputs: &[&str]| crate::Upload {
            entry: entry(file),
            lineage: stratum_model::Lineage::of_merge(
                &inputs.iter().map(|it| entry(it)).collect_vec(),
            ),
        };
        let name = |file| entry(file).object.clone();
        let mut inventory = FileInventory {
            present: ["1:ab", "2:a", "4:bc"].map(name).into(),
            uploads: vec![
                upload("1:ab", &[]),
                upload("2:a", &["1:ab"]),
                upload("4:bc", &["2:b", "3:c"]),
            ],
            markers: Markers::from_iter([name("1:ab")]),
            last_live: Some(LiveList {
                files: ["2:a", "4:bc"].map(name).into(),
                is_current: true,
                version: None,
            }),
            ..FileInventory::default()
        };
        drop_replaced_inputs(&mut inventory);
        let kept = crate::rebuild::tests::plan_of(None, &inventory).files;
        assert_eq!(kept.iter().map(|it| it.entry.rows).sum::<u64>(), 3);
    }

    #[tokio::test]
    async fn an_ingesters_marker_goes_once_its_file_is_committed_or_gone() {
        let bucket = StoreBucket::new(Store::in_memory());
        let files = ["1:a", "1:b", "2:c"].map(|it| entry(it).object.clone());
        for file in &files {
            Markers::write_abandoned(&bucket, file).await.unwrap();
        }
        let [_, unlisted, undecided] = files;
        let there = Markers::list(&bucket).await.unwrap();
        assert!(there.files.is_empty(), "it is taken for a leader's");
        let wanted = Markers::from_iter([unlisted.clone()]);
        let removal = there.remove_abandoned(&bucket, &wanted, Version(2));
        removal.await.unwrap();
        let left = Markers::list(&bucket).await.unwrap().abandoned;
        assert_eq!(left, [unlisted, undecided].into());
    }
}
