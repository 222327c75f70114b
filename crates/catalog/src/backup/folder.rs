//! `backup/`, which makes a place a backup and says what it holds.
//!
//! | | |
//! |---|---|
//! | `<version>.begun` | Empty. It is written before any object of that version is copied |
//! | `<number>.snapshot` | The catalog's [`Image`], written once all that it lists has been copied. The highest counts |

use futures::try_join;
use stratum_model::{SnapshotNumber, Version};
use stratum_store::StoreFolder;

use crate::{
    checksummed,
    env::Bucket,
    error::{CatalogError, Result},
    image::Image,
    leader::{CopyName, Mark},
    rebuild::Checkpoint,
};

pub const FOLDER: &str = StoreFolder::Backup.name();

/// An object in that folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Begun(Version),
    Snapshot(SnapshotNumber),
}

impl Name {
    pub fn path(self) -> String {
        match self {
            Self::Begun(Version(version)) => format!("{FOLDER}/{version:020}.begun"),
            Self::Snapshot(SnapshotNumber(number)) => format!("{FOLDER}/{number:020}.snapshot"),
        }
    }

    pub fn parse(path: &str) -> Option<Self> {
        let number = path.split(['/', '.']).nth(1)?.parse().ok()?;
        let names = [
            Self::Begun(Version(number)),
            Self::Snapshot(SnapshotNumber(number)),
        ];
        names.into_iter().find(|it| it.path() == path)
    }
}

/// What a listing of the folder showed.
pub struct Folder {
    /// In order.
    pub names: Vec<Name>,
}

impl Folder {
    pub async fn list(bucket: &dyn Bucket) -> Result<Self> {
        let paths = bucket.list(FOLDER).await?;
        let mut names = Vec::from_iter(paths.iter().filter_map(|it| Name::parse(it)));
        names.sort();
        Ok(Self { names })
    }

    /// `None` unless the place is a backup, finished or not, and no node has written to it. The folder
    /// alone does not show that, since a backup may have been copied over a store.
    pub async fn of_backup(bucket: &dyn Bucket) -> Result<Option<Self>> {
        let folder = Self::list(bucket).await?;
        if folder.names.is_empty() {
            return Ok(None);
        }
        let (marks, copies, checkpoint) = try_join!(
            Mark::list(bucket),
            CopyName::list(bucket),
            Checkpoint::newest(bucket)
        )?;
        // A restore that was cut short leaves these at the version of a marker.
        let mut versions =
            (copies.iter().map(|it| it.version)).chain(checkpoint.map(|it| it.version));
        let is_untouched =
            marks.is_empty() && versions.all(|it| folder.names.contains(&Name::Begun(it)));
        // A marker may land after the restore.
        let is_restored =
            is_untouched && folder.snapshot().is_none() && bucket.has_metadata_db().await?;
        Ok((is_untouched && !is_restored).then_some(folder))
    }

    pub fn snapshot(&self) -> Option<SnapshotNumber> {
        match self.names.last()? {
            Name::Snapshot(number) => Some(*number),
            Name::Begun(_) => None,
        }
    }

    /// No run has copied an object whose name has a later version, or ever will.
    pub fn last_begun(&self) -> Option<Version> {
        self.names.iter().rev().find_map(|it| match it {
            Name::Begun(version) => Some(*version),
            Name::Snapshot(_) => None,
        })
    }

    /// `None` if no run has finished, or the snapshot is damaged.
    pub async fn sound_image(&self, bucket: &dyn Bucket) -> Result<Option<Image>> {
        match self.snapshot() {
            Some(number) => checksummed::read(bucket, &Name::Snapshot(number).path()).await,
            None => Ok(None),
        }
    }

    pub async fn read_image(&self, bucket: &dyn Bucket) -> Result<Image> {
        let Some(number) = self.snapshot() else {
            return Err(CatalogError::Unusable(
                "it is a backup that has not been finished: run `stratum backup` again".into(),
            ));
        };
        let path = Name::Snapshot(number).path();
        self.sound_image(bucket).await?.ok_or_else(|| {
            CatalogError::Unusable(format!(
                "{path} is damaged: run `stratum backup` again. If the original is lost, delete \
                 that object, and run `stratum recover --keep-all`"
            ))
        })
    }
}

pub async fn write_begun(bucket: &dyn Bucket, image: &Image) -> Result<Name> {
    write(bucket, Name::Begun(image.head.version), Default::default()).await
}

pub async fn write_snapshot(bucket: &dyn Bucket, image: &Image) -> Result<Name> {
    let bytes = checksummed::seal(stratum_wire::encode(image));
    write(bucket, Name::Snapshot(image.head.number()), bytes).await
}

async fn write(bucket: &dyn Bucket, name: Name, bytes: bytes::Bytes) -> Result<Name> {
    let written = bucket.write(&name.path(), bytes).await;
    written.map(|_| name)
}
