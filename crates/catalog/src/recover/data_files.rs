//! What a recovery asks of data files.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use stratum_dedup::Ids;
use stratum_model::{Delivery, Entry, ObjectName, Version};

use crate::{
    error::Result,
    protocol::Rewrite,
    rebuild::{Lineages, Upload},
};

/// What a recovery needs done to data files, of whose insides the catalog knows nothing.
#[async_trait]
pub trait DataFiles: Lineages {
    /// Reads all of the file. If it is not in the bucket yet, `logged` is its content.
    async fn open(&self, file: &ObjectName, logged: Option<&Bytes>) -> Result<Opened>;
    /// For each row of `file`, whether an equal row of the `others` is left to cancel it.
    async fn repeats(&self, file: &Entry, others: &[Arc<Entry>], by: Equality)
    -> Result<Vec<bool>>;
    /// The ids that follow from its rows. See [`stratum_dedup::StoredRowIds`].
    async fn row_ids(&self, file: &Entry) -> Result<Vec<Ids>>;
    /// Uploads as `output` the rows of `input` that are not `repeats`. Its lineage must be that of
    /// a merge. Rows of several lines lose the `repeated_lines`, which are empty or have a value for each record.
    async fn cut(
        &self,
        input: &Arc<Entry>,
        repeats: &[bool],
        repeated_lines: &[bool],
        output: ObjectName,
    ) -> Result<Entry>;

    /// Reads the tombstones of a purge. `None` if they are damaged.
    async fn tombstones(&self, object: &ObjectName) -> Result<Option<Box<dyn Tombstones>>>;
}

/// All that a recovery may ask of [`DataFiles`] while it may still refuse. None of it writes.
#[derive(Clone, Copy)]
pub(super) struct ReadOnly<'a>(&'a dyn DataFiles);

impl<'a> ReadOnly<'a> {
    pub fn of(files: &'a dyn DataFiles) -> Self {
        Self(files)
    }

    pub fn lineages(self) -> &'a dyn Lineages {
        self.0
    }

    pub async fn open(self, file: &ObjectName, logged: Option<&Bytes>) -> Result<Opened> {
        self.0.open(file, logged).await
    }

    /// Those of the sound `files` of which a purge has left nothing.
    pub async fn taken_whole(
        self,
        tombstones: &ObjectName,
        files: Vec<&Arc<Entry>>,
    ) -> Result<Vec<ObjectName>> {
        let mut taken = Vec::new();
        if !files.is_empty()
            && let Some(purge) = self.0.tombstones(tombstones).await?
        {
            for file in files {
                if file.object.began < purge.as_of()
                    && file.signal == purge.entry().signal
                    && purge.takes_whole(file).await?
                {
                    taken.push(file.object.clone());
                }
            }
        }
        Ok(taken)
    }

    pub async fn are_sound(self, tombstones: &ObjectName) -> Result<bool> {
        Ok(self.0.tombstones(tombstones).await?.is_some())
    }
}

/// Those of one purge.
#[async_trait]
pub trait Tombstones: Send + Sync {
    /// As the purge began.
    fn entry(&self) -> &Entry;

    /// All its rows had been committed by this version.
    fn as_of(&self) -> Version;

    /// The encoded [`Ids`] of those of its rows that a retry cannot find by their times.
    async fn ids(&self) -> Result<Vec<Bytes>>;

    /// Whether it has found every row of this sound `file`.
    async fn takes_whole(&self, file: &Arc<Entry>) -> Result<bool>;

    /// Uploads as `output` what the purge leaves of `input`. `None` if that has none of its rows.
    async fn apply(
        &self,
        input: &Arc<Entry>,
        lost_try: Option<&LostTry>,
        output: ObjectName,
    ) -> Result<Option<Rewrite>>;
}

/// An upload that may never have been committed. It may be another try of purged records, with other deliveries.
#[derive(Clone, Debug)]
pub struct LostTry {
    pub(super) keyed_requests: Vec<Delivery>,
}

impl LostTry {
    /// Whether a row with this `delivery` goes if it only says the same as a purged one. A key tells records apart.
    pub fn is_known_by_content(&self, delivery: Option<Delivery>) -> bool {
        !delivery
            .is_some_and(|it| matches!(it, Delivery::Key(_)) || self.keyed_requests.contains(&it))
    }
}

/// When two rows are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Equality {
    /// They say the same. That is for a file which is known to hold no record of its own.
    Content,
    /// They also have the same [`Delivery`], or none.
    Record,
    /// The same, or they name themselves alike and have the same time, whatever else differs.
    Name,
    /// Only the latter. That is for a merged file.
    OnlyName,
}

/// What reading a data file showed.
pub struct Opened {
    /// `None` if its footer or its lineage is damaged.
    pub upload: Option<Upload>,
    /// Whether any part of it fails its checksum.
    pub is_damaged: bool,
}
