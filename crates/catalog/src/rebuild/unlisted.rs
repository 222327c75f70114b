//! Files that a leader has found in the bucket and not in its catalog, when they could no longer be
//! committed. Most are uploads whose writer died, and whose rows another try has stored.
//!
//! Such a file waits out the grace, and so outlives that other try, which is merged and deleted. From
//! then on the data files alone cannot tell it from a live file whose rows equal older ones by right,
//! as those of equal requests with different keys do. So before it deletes anything, the collector
//! gives each a *marker*. That lies under `data/`, to share the fate of the file and not that of the
//! checkpoints.
//!
//! A rebuild does not drop a marked file, which may have the last copy of some rows. It *sets it
//! aside*: it plans without relying on it, and then keeps the rows of it that no other file has.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use stratum_model::{Entry, Kind, ObjectName};

use super::{Plan, Recovered, Survey, merges::CUT_ROWS_MAX};
use crate::{
    error::Result,
    world::{Bucket, Condition},
};

const FOLDER: &str = "data/unlisted";
/// For an operator. Only a marker's name is ever read.
const TEXT: &[u8] = b"The catalog does not list the data file of this name.\n";
const REQUESTS_AT_ONCE_MAX: usize = 16;

/// The data files that have a marker, whether or not they are still there.
#[derive(Default)]
pub struct Markers(HashSet<ObjectName>);

impl Markers {
    pub async fn list(bucket: &dyn Bucket) -> Result<Self> {
        let paths = bucket.list(FOLDER).await?;
        Ok(paths.iter().filter_map(|it| Self::file_of(it)).collect())
    }

    /// If `path` is that of a marker.
    pub fn file_of(path: &str) -> Option<ObjectName> {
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

    /// Writes those that are not `there`.
    pub async fn write(&self, bucket: &dyn Bucket, there: &Self) -> Result<()> {
        let write = |path: String| async move {
            let written = bucket.write(&path, Bytes::from_static(TEXT), Condition::Always);
            written.await.map(drop)
        };
        let writes = stream::iter(self.paths_without(there)).map(write);
        writes.buffered(REQUESTS_AT_ONCE_MAX).try_collect().await
    }

    /// Removes those that are not `wanted`.
    pub async fn remove(&self, bucket: &dyn Bucket, wanted: &Self) -> Result<()> {
        let remove = |path: String| async move { bucket.remove(&path).await };
        let removals = stream::iter(self.paths_without(wanted)).map(remove);
        removals.buffered(REQUESTS_AT_ONCE_MAX).try_collect().await
    }

    fn paths_without(&self, others: &Self) -> Vec<String> {
        let mut paths = Vec::from_iter(self.0.difference(&others.0).map(Self::path));
        paths.sort();
        paths
    }
}

impl FromIterator<ObjectName> for Markers {
    /// Of the data files among them.
    fn from_iter<T: IntoIterator<Item = ObjectName>>(objects: T) -> Self {
        let files = objects.into_iter().filter(|it| it.kind == Kind::Data);
        Self(files.collect())
    }
}

/// The marked files that a plan can do without.
pub(super) fn set_aside(survey: &Survey) -> HashSet<&ObjectName> {
    let (mut aside, mut needed) = (HashMap::new(), Vec::new());
    for upload in &survey.uploads {
        let (file, inputs) = (&upload.entry.object, &upload.lineage.inputs);
        // A recovery may have listed it since. And a damaged input has to give way to its merge.
        let is_spare = survey.markers.0.contains(file)
            && !survey.committed.contains(file)
            && survey.is_sound(file)
            && !inputs.iter().any(|it| survey.damaged.contains(it));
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
    survey: &Survey,
) {
    let overlaps = |file: &Entry, others: &mut dyn Iterator<Item = &Arc<Entry>>| {
        let may_share_rows = |other: &&Arc<Entry>| {
            file.rows <= CUT_ROWS_MAX
                && (&other.object.tenant, other.signal) == (&file.object.tenant, file.signal)
                && other.times.overlaps(file.times.hull())
                && file.times.overlaps(other.times.hull())
                && survey.is_sound(&other.object)
        };
        others.filter(may_share_rows).cloned().collect()
    };
    let outputs = survey.uploads.iter().filter(|it| !it.is_flushed());
    let outputs: HashSet<_> = outputs.map(|it| &it.entry.object).collect();
    let without_ids = plan.files.iter().filter(|it| it.is_doubtful);
    let without_ids = without_ids.filter(|it| outputs.contains(&it.entry.object));
    let without_ids = Vec::from_iter(without_ids.map(|it| it.entry.clone()));
    for file in &mut plan.files {
        if aside.contains(&file.entry.object) && !outputs.contains(&file.entry.object) {
            file.overlaps = overlaps(&file.entry, &mut without_ids.iter());
        }
    }
    for entry in merged {
        let overlaps = overlaps(entry, &mut plan.files.iter().map(|it| &it.entry));
        plan.files.push(Recovered {
            overlaps,
            ..Recovered::whole(entry, true)
        });
    }
}
