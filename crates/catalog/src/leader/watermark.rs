//! The high-water mark: an empty object outside `catalog/` and `cluster/`, whose name says that a
//! leader has acknowledged a version.
//!
//! The metadata DB cannot vouch for itself. It may be replaced with an older copy, lease and all, or
//! overwritten by a second leader. So after it has applied an operation, a leader creates
//! `watermark/<version>-<epoch>` and removes its previous one. A mark that is not in the metadata DB's
//! history stops every later leader, and is never removed.
//!
//! No ack waits for it, since `commit_copy` covers the time until it is written. After a quiet spell
//! that is at once; otherwise when operations pause, every few seconds while they do not, and when
//! the term ends.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_model::Version;
use stratum_store::StoreFolder;
use tokio::time::{sleep, timeout};

use super::{commit_copy::CopyName, context::Context, epochs::Epochs};
use crate::{
    env::{Bucket, within},
    error::Result,
    superseded,
    watched::Watched,
};

const FOLDER: &str = StoreFolder::Watermark.name();
/// Under steady load, when the names of data files are witnesses too. It costs $2.60 a month.
const PERIOD: Duration = Duration::from_secs(5);
const QUIET: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    pub version: Version,
    pub epoch: u64,
}

impl Mark {
    /// Lowest first.
    pub async fn list(bucket: &dyn Bucket) -> Result<Vec<Self>> {
        let paths = bucket.list(FOLDER).await?;
        Ok(paths.iter().filter_map(|path| Self::parse(path)).collect())
    }

    pub fn parse(path: &str) -> Option<Self> {
        let (version, epoch) = path.rsplit_once('/')?.1.split_once('-')?;
        let mark = Self {
            version: Version(version.parse().ok()?),
            epoch: u64::from_str_radix(epoch, 16).ok()?,
        };
        (mark.path() == path).then_some(mark)
    }

    pub fn path(self) -> String {
        format!("{FOLDER}/{:020}-{:016x}", self.version.0, self.epoch)
    }
}

/// One leader's marks.
pub struct Watermark {
    context: Context,
    pub epochs: Epochs,
    acknowledged: Watched<Option<Version>>,
    written: Mutex<Option<Mark>>,
}

impl Watermark {
    pub fn new(context: Context, epochs: Epochs) -> Self {
        Self {
            context,
            epochs,
            acknowledged: Watched::default(),
            written: Mutex::default(),
        }
    }

    /// `version` must be durable.
    pub fn raise(&self, version: Version) {
        self.acknowledged.update(|it| *it = Some(version));
    }

    pub async fn keep_writing(&self) {
        let mut due = self.context.host.now();
        loop {
            let mut seen = self.written.lock().map(|mark| mark.version);
            let newer_than = |seen| self.acknowledged.wait(move |it| it.filter(|_| *it > seen));
            seen = Some(newer_than(seen).await);
            while self.context.host.now() < due
                && let Ok(newer) = timeout(QUIET, newer_than(seen)).await
            {
                seen = Some(newer);
            }
            due = self.context.host.now() + PERIOD;
            if let Err(error) = self.write().await {
                tracing::debug!(%error, "could not write the high-water mark");
                sleep(QUIET).await;
            }
        }
    }

    fn unwritten(&self) -> Option<Mark> {
        let epoch = self.epochs.own_id;
        let mark = self
            .acknowledged
            .read(|it| it.map(|version| Mark { version, epoch }));
        mark.filter(|_| mark != *self.written.lock())
    }

    /// When the term ends. That needs no lease, since what a mark says stays true. But if this leader
    /// has slept through a recovery, the new catalog would take its mark for that of another copy.
    pub async fn write_last(&self) -> Result<()> {
        let Some(Mark { version, .. }) = self.unwritten() else {
            return Ok(());
        };
        let far = Version(version.0.saturating_add(Version::RECOVERY_GAP / 2));
        let later = CopyName::list_from(&*self.context.bucket, far);
        match within(QUIET, "looking for a recovery", later).await {
            Ok(later) if !later.is_empty() => Ok(()),
            _ => self.write().await,
        }
    }

    async fn write(&self) -> Result<()> {
        let (bucket, Some(mark)) = (&self.context.bucket, self.unwritten()) else {
            return Ok(());
        };
        within(REQUEST_TIMEOUT, "writing the high-water mark", async {
            bucket.write(&mark.path(), Bytes::new()).await?;
            let previous = self.written.lock().replace(mark);
            match previous {
                Some(previous) => bucket.remove(&previous.path()).await,
                None => Ok(()),
            }
        })
        .await
    }

    /// Removes the marks that are not the highest, if all are of this leader's history. An error
    /// that is not retryable means that another has led since this one began.
    pub async fn check_and_tidy(&self) -> Result<()> {
        let marks = Mark::list(&*self.context.bucket).await?;
        for mark in &marks {
            self.epochs.check_writer(mark.version, mark.epoch)?;
        }
        let remove = |mark: Mark| async move { self.context.bucket.remove(&mark.path()).await };
        superseded::remove(&marks[..marks.len().saturating_sub(1)], remove).await;
        Ok(())
    }
}
