//! Tells when a purge is *erased*: when nothing that had its rows is left in the bucket or in a cache.
//!
//! All such objects were named before the version at which the purge became
//! [unlisted](PurgeState::Unlisted). Once the commit floor has passed that:
//!
//! 1. The collector deletes those that were replaced, as it always does. Unknown objects of the tenant
//!    that are as old may have the rows too, so they get no grace.
//! 2. A small file may also lie in its commit. So the keys of the metadata DB's logged files are deleted,
//!    and older copies of commits must be gone, as must the [`Leftovers`]. A copy that the bucket refuses
//!    to delete counts only if a file in it may have the rows. Syslog that a stopping node left in the bucket may be a
//!    copy of them too, so the ingesters must have taken all of the tenant's. A backup's snapshot that its restore has
//!    left goes too, since it has the documents and alerts of its time.
//! 3. No query can read them any more, so each node empties its caches and says so in its heartbeats.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use stratum_model::{Entry, Kind, Nanos, ObjectName, PurgeState, Tenant, Version};

use super::{
    carried_files::CarriedFiles, commit_copies::UndeletedCopies, commit_copy::CopyName,
    context::Context, leadership::Leadership, left_syslog,
};
use crate::{
    backup::folder::{Folder, Name},
    error::Result,
    rebuild::may_share_rows,
    state::State,
    superseded,
};

/// What this leader has learnt. The next one learns it again.
#[derive(Default)]
pub struct Erasure {
    pub carried_files: OnceLock<Arc<CarriedFiles>>,
    /// The purges of which the bucket has nothing, each with the version at which it was unlisted.
    swept: Mutex<Vec<(ObjectName, Version)>>,
    /// The least that any live node reports.
    caches_erased_through: Mutex<Version>,
}

impl Erasure {
    pub fn note_caches(&self, erased_through: Version) {
        *self.caches_erased_through.lock() = erased_through;
    }

    /// After a sweep that has deleted all that was `due`. Returns whether old copies of commits hold a purge up.
    pub async fn finish_sweep(
        &self,
        context: &Context,
        leadership: &Leadership,
        due: Due,
        leftovers: &Leftovers,
        undeleted: &UndeletedCopies,
    ) -> Result<bool> {
        let Some(carried_files) = self.carried_files.get().filter(|_| !due.waiting.is_empty())
        else {
            return Ok(false);
        };
        context
            .bucket
            .remove_unfinished(context.settings.commit_window())
            .await?;
        carried_files.delete_keys().await.inspect_err(|error| {
            tracing::warn!(%error, "a purge cannot be erased until the keys of logged files are deleted: see docs/retention.md");
        })?;
        for name in Folder::list(&*context.bucket).await?.names {
            if let Name::Snapshot(_) = name {
                let path = name.path();
                leadership.until_seen_afresh().await;
                superseded::destroy(&*context.bucket, &path).await.inspect_err(|error| {
                    tracing::warn!(%error, path, "a purge cannot be erased until the snapshot of the restored backup is deleted: see docs/retention.md");
                })?;
            }
        }
        let copies = CopyName::list(&*context.bucket).await?;
        let syslog = left_syslog::list(&*context.bucket).await?;
        let is_swept = |(entry, unlisted): &(Arc<Entry>, Version)| {
            let purge = &entry.object;
            let mut older = copies.iter().filter(|it| it.version < *unlisted);
            let held = older.clone().find(|it| match undeleted.get(it) {
                Some(Some(files)) => files
                    .iter()
                    .any(|it| it.object.tenant == purge.tenant && due.may_match(it)),
                damaged => damaged.is_some(),
            });
            let kept = leftovers.files.iter().find(|it| it.0 == purge.tenant);
            let kept = kept.map(|it| it.1.clone()).or(held.map(|it| it.path()));
            let left = syslog
                .iter()
                .find(|it| it.1.as_ref().is_none_or(|it| *it == purge.tenant));
            let kept = kept.or(left.map(|it| it.0.clone()));
            if let Some(path) = &kept {
                tracing::warn!(%purge, path, "a purge cannot be erased while this file is unaccounted for: see docs/retention.md");
            }
            kept.is_none() && older.all(|it| undeleted.contains_key(it))
        };
        let last = due.through();
        let swept = due.waiting.iter().filter(|it| is_swept(it));
        *self.swept.lock() = swept.map(|it| (it.0.object.clone(), it.1)).collect();
        Ok((copies.iter()).any(|it| it.version < last && !undeleted.contains_key(it)))
    }

    pub fn erased(&self) -> BTreeSet<ObjectName> {
        let (swept, through) = (self.swept.lock(), *self.caches_erased_through.lock());
        let erased = swept.iter().filter(|it| it.1 <= through);
        erased.map(|it| it.0.clone()).collect()
    }
}

/// The purges that the commit floor has passed.
pub struct Due {
    /// For each tenant, the last version at which one was unlisted. Erased ones count too, since a
    /// writer that was paused may upload its file at any time.
    unlisted: BTreeMap<Tenant, Version>,
    /// Those that have yet to be erased.
    waiting: Vec<(Arc<Entry>, Version)>,
    /// The same, whether or not they are due. Each has the time before which its search may have missed expired rows.
    unerased: Vec<(Arc<Entry>, Nanos)>,
}

impl Due {
    pub fn of(state: &State) -> Self {
        let (mut unlisted, mut waiting) = (BTreeMap::new(), Vec::new());
        let (snapshot, mut unerased) = (state.snapshot(), Vec::new());
        for purge in snapshot.all_purges() {
            if !matches!(purge.purge_state(), Some(PurgeState::Erased(_))) {
                let by_rules = snapshot.dropped_by_rules(&purge.object.tenant, purge.signal);
                let floors = by_rules.iter().map(|it| it.before);
                unerased.push((
                    purge.clone(),
                    floors.fold(state.head().timeline.dropped_before(), Ord::max),
                ));
            }
            let at = purge.purge_state().and_then(PurgeState::unlisted_at);
            let Some(at) = at.filter(|it| *it <= state.head().timeline.commit_floor) else {
                continue;
            };
            let last = unlisted.entry(purge.object.tenant.clone()).or_insert(at);
            *last = at.max(*last);
            if purge.purge_state() == Some(PurgeState::Unlisted(at)) {
                waiting.push((purge.clone(), at));
            }
        }
        Self {
            unlisted,
            waiting,
            unerased,
        }
    }

    /// The last version at which any was unlisted.
    pub fn through(&self) -> Version {
        self.unlisted.values().copied().max().unwrap_or_default()
    }

    /// Whether an object that the catalog has given up may have rows that match the search of any unerased purge.
    /// A purge's tombstones tell only of the rows that were there to be found: not of those that had expired, or that
    /// an earlier purge had taken.
    pub fn may_match(&self, object: &Entry) -> bool {
        self.unerased.iter().any(|(purge, searched_from)| {
            (&purge.object.tenant, purge.signal) == (&object.object.tenant, object.signal)
                && (object.times.hull().min < *searched_from || may_have_rows_of(purge, object))
        })
    }

    /// Whether an object that no entry lists may have purged rows.
    pub fn may_be_in(&self, object: &ObjectName) -> bool {
        object.kind != Kind::Tombstones && self.unlisted.get(&object.tenant) > Some(&object.began)
    }
}

pub fn may_have_rows_of(purge: &Entry, object: &Entry) -> bool {
    may_share_rows(purge, object) && purge.times.overlaps(object.times.hull())
}

/// What a sweep has left that may have purged rows.
#[derive(Default)]
pub struct Leftovers {
    /// The paths of files that may have the last copy of other records, or for whose loss such are kept.
    pub files: Vec<(Tenant, String)>,
}
