//! Which leader wrote which versions.
//!
//! Two leaders can write at once only if the bucket ignores conditional PUTs. Their rows then
//! overwrite each other, and what is left may well add up. So each leader has one row that no other
//! writes, its *epoch*, and updates it with every version. In one history the epochs follow each
//! other. If two claim a version, or none does, the ledger is a mixture.

use futures::TryStreamExt;
use stratum_model::Version;
use stratum_wire::message;

use super::rows;
use crate::{
    error::{CatalogError, Result},
    world::{Batch, Ledger},
};

/// A deposed leader's write may be late by this many takeovers, and still be noticed.
const EPOCHS_MAX: usize = 64;

#[derive(Clone, Copy, Debug)]
struct Epoch {
    /// Drawn at random.
    id: u64,
    first: Version,
    last: Version,
}
message!(Epoch { 1 id, 2 first, 3 last });

/// The latest epochs, as one leader knows them.
#[derive(Clone)]
pub struct Epochs {
    /// Oldest first.
    earlier: Vec<Epoch>,
    pub own_id: u64,
    own_first: Version,
}

impl Epochs {
    /// Of a ledger whose head is at `version`.
    pub async fn read(ledger: &dyn Ledger, version: Version, own_id: u64) -> Result<Self> {
        let rows = ledger.scan(rows::epoch_key(Version(0), 0)).await?;
        let earlier = rows.and_then(async |row| rows::decode::<Epoch>(&row));
        Ok(Self {
            earlier: earlier.try_collect().await?,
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
            _ => Ok(()),
        }
    }

    /// `None` if `version` is older than the epochs that are kept.
    pub fn writer(&self, version: Version) -> Option<u64> {
        let starts = self.earlier.iter().map(|epoch| (epoch.first, epoch.id));
        let mut starts = starts.chain([(self.own_first, self.own_id)]);
        Some(starts.rfind(|(first, _)| *first <= version)?.1)
    }

    /// What this leader must write with `version`.
    pub fn rows(&self, version: Version) -> Batch {
        let own = Epoch {
            id: self.own_id,
            first: self.own_first,
            last: version,
        };
        let key = |epoch: &Epoch| rows::epoch_key(epoch.first, epoch.id);
        let oldest = self.earlier.iter().rev().skip(EPOCHS_MAX);
        let oldest = oldest.filter(|_| version == own.first);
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
