//! Which leader wrote which versions.
//!
//! Two leaders can write at once only if the bucket ignores conditional PUTs. Their rows then
//! overwrite each other, and what is left may well add up. So each leader has one row that no other
//! writes, its *epoch*, and updates it with every version. In one history the epochs follow each
//! other. If two claim a version, or none does, the metadata DB is a mixture.

use std::sync::Arc;

use futures::TryStreamExt;
use stratum_model::Version;

use super::rows;
use crate::{
    env::{Batch, MetadataDb},
    error::{CatalogError, Result},
    provenance::{Baseline, Epoch, Provenance},
    state::Revision,
};

/// A deposed leader's write may be late by this many takeovers, and still be noticed. An
/// unlisted file of an older epoch is foreign.
const EPOCHS_MAX: usize = 1024;

/// The latest epochs, as one leader knows them.
#[derive(Clone)]
pub struct Epochs {
    /// Oldest first.
    earlier: Vec<Epoch>,
    pub baseline: Arc<Baseline>,
    pub own_id: u64,
    own_first: Version,
}

impl Epochs {
    /// Of a metadata DB whose head is at `version`.
    pub async fn read(metadata_db: &dyn MetadataDb, version: Version, own_id: u64) -> Result<Self> {
        let rows = metadata_db.scan(rows::epoch_key(Version(0), 0)).await?;
        let earlier = rows.and_then(async |row| rows::decode::<Epoch>(&row));
        let earlier: Vec<_> = earlier.try_collect().await?;
        let first = earlier.first().map_or(version, |it| it.first);
        let baseline =
            match first.0 >= Version::RECOVERY_GAP || earlier.iter().any(|it| it.is_skipped) {
                true => metadata_db.get(&rows::BASELINE_KEY).await?,
                false => None,
            };
        Ok(Self {
            earlier,
            baseline: Arc::new(rows::decode(&baseline.unwrap_or_default())?),
            own_id,
            own_first: Version(version.0.saturating_add(1)),
        })
    }

    pub fn check_one_history(&self) -> Result<()> {
        let nexts = self.earlier.iter().skip(1).map(|next| next.first);
        let mut pairs = self.earlier.iter().zip(nexts.chain([self.own_first]));
        match pairs.find(|(epoch, next)| epoch.last.0.saturating_add(1) != next.0) {
            Some((_, next)) => Err(two_histories(next)),
            None => Ok(()),
        }
    }

    /// Fails if `version` is known to be of another epoch than `id`.
    pub fn check_writer(&self, version: Version, id: u64) -> Result<()> {
        match self.writer(version) {
            Some(writer) if writer != id => Err(two_histories(version)),
            None if self.baseline.has_missed(Revision { version, epoch: id }) => {
                Err(CatalogError::Unusable(format!(
                    "catalog/ was recovered without version {version}, of which watermark/ now tells: \
                     objects of another copy of the store have been put here since. Nothing has been \
                     deleted. Stop every node, let any copy finish, and run `stratum recover`"
                )))
            }
            _ => Ok(()),
        }
    }

    /// The history up to `version`, which this leader has read or written.
    pub fn provenance(&self, version: Version) -> Provenance {
        let mut epochs = self.since(Version(0), version);
        epochs.drain(..epochs.len().saturating_sub(EPOCHS_MAX));
        let baseline = self.baseline.clone();
        Provenance { epochs, baseline }
    }

    /// Those that wrote any version from `first` to `last`.
    pub fn since(&self, first: Version, last: Version) -> Vec<Epoch> {
        let earlier = &self.earlier[self.earlier.partition_point(|it| it.last < first)..];
        let own = Some(self.own(last)).filter(|it| it.first <= last);
        earlier.iter().copied().chain(own).collect()
    }

    pub fn own(&self, last: Version) -> Epoch {
        Epoch {
            id: self.own_id,
            first: self.own_first,
            last,
            has_tags: true,
            ..Epoch::default()
        }
    }

    /// `None` if `version` is older than the epochs that are kept.
    pub fn writer(&self, version: Version) -> Option<u64> {
        let starts = self.earlier.iter().map(|epoch| (epoch.first, epoch.id));
        let mut starts = starts.chain([(self.own_first, self.own_id)]);
        Some(starts.rfind(|(first, _)| *first <= version)?.1)
    }

    /// What this leader must write with the last version of its `own` epoch.
    pub fn rows(&self, own: Epoch) -> Batch {
        let key = |epoch: &Epoch| rows::epoch_key(epoch.first, epoch.id);
        let oldest = self.earlier.iter().rev().skip(EPOCHS_MAX);
        let oldest = oldest.filter(|_| own.last == own.first);
        let deletions = oldest.map(|epoch| (key(epoch), None));
        deletions
            .chain([(key(&own), Some(rows::encode(&own)))])
            .collect()
    }
}

fn two_histories(version: Version) -> CatalogError {
    CatalogError::Unusable(format!(
        "catalog/ has two histories at version {version}: two leaders wrote at once while the \
         bucket ignored conditional PUTs, or part of it is of another copy. Nothing has been \
         deleted. Stop every node, and run `stratum recover`"
    ))
}
