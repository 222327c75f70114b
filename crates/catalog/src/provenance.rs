//! Which objects belong to a catalog's own history.
//!
//! A bucket can hold objects of other histories: a copy that went on by itself and was synced back,
//! or a lost file that was put back after a recovery. Their versions prove nothing, since every
//! history counts through the same numbers. So the name of a data file or a segment of ids also has a
//! *tag*: 24 bits of the random id of the [`Epoch`] that wrote its version.
//!
//! A data file that the catalog does not list is *accounted for* only if its tag is of this history,
//! or the recovery that began this catalog has seen it. It was then replaced or never committed. Any
//! other is a *foreign file*, and may hold the last copy of its records.

use std::{collections::HashSet, sync::Arc};

use stratum_dedup::SegmentName;
use stratum_model::{ObjectName, TimeRange, Version};
use stratum_wire::message;

use crate::state::Revision;

const TAG_MASK: u64 = (1 << 24) - 1;
/// The lowest bits of a file's `unique` spread it over prefixes.
const FILE_TAG_SHIFT: u32 = 8;
/// The lower bits of a segment's are a counter.
const SEGMENT_TAG_SHIFT: u32 = 40;

/// The versions that one leader wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Epoch {
    /// Drawn at random.
    pub id: u64,
    pub first: Version,
    pub last: Version,
    /// Format 3 had no tags, so any name with one of its versions counts as its own.
    pub has_tags: bool,
    /// Nodes of format 3 followed it, and may have named files without a tag before this version.
    pub untagged_before: Version,
    /// No leader wrote it: a restore has skipped these versions, and left a [`Baseline`].
    pub is_skipped: bool,
}
message!(Epoch { 1 id, 2 first, 3 last, 4 has_tags, 5 untagged_before, 6 is_skipped });

impl Epoch {
    pub fn untagged(first: Version, last: Version) -> Self {
        Self {
            first,
            last,
            ..Self::default()
        }
    }
}

/// The `unique` part of a file's name, whose version is of this `epoch`. It has the lowest 40 bits of `own`.
pub fn file_unique(epoch: u64, own: u64) -> u64 {
    let above_tag = own >> FILE_TAG_SHIFT << TAG_MASK.count_ones();
    (above_tag | epoch & TAG_MASK) << FILE_TAG_SHIFT | (own % (1 << FILE_TAG_SHIFT))
}

/// Where the counter in the names of an `epoch`'s segments begins.
pub fn first_segment_unique(epoch: u64, random: u64) -> u64 {
    (epoch & TAG_MASK) << SEGMENT_TAG_SHIFT | random >> (u64::BITS - SEGMENT_TAG_SHIFT + 1)
}

/// Whether `version` is of the epoch that has this `tag`. `None` if it is of none of the `epochs`.
fn is_of(epochs: &[Epoch], version: Version, tag: u64) -> Option<bool> {
    let writers = epochs
        .iter()
        .filter(|it| (it.first..=it.last).contains(&version));
    writers
        .map(|it| !it.has_tags || (it.id ^ tag) & TAG_MASK == 0)
        .max()
}

/// Whether a `revision` is in the history of the `epochs`, if they reach it.
pub fn has_revision(epochs: &[Epoch], revision: Revision) -> Option<bool> {
    is_of(epochs, revision.version, revision.epoch)
}

/// A name may hold the version before its epoch's first: a leader writes segments from then on, and a
/// node without a leader goes by the version before one that is in doubt.
fn has_name(epochs: &[Epoch], began: Version, tag: u64) -> bool {
    let is_next = |it: &Epoch| it.has_tags && it.first.0 == began.0.saturating_add(1);
    is_of(epochs, began, tag) == Some(true)
        || (epochs.iter()).any(|it| is_next(it) && (it.id ^ tag) & TAG_MASK == 0)
}

pub fn has_file(epochs: &[Epoch], file: &ObjectName) -> bool {
    // Until its first write, a leader tells of the last version of the one before.
    let needs_no_tag = |it: &Epoch| {
        (it.first.0.saturating_sub(1)..=it.last.0).contains(&file.began.0)
            && file.began < it.untagged_before
    };
    has_name(epochs, file.began, file.unique >> FILE_TAG_SHIFT) || epochs.iter().any(needs_no_tag)
}

pub fn has_segment(epochs: &[Epoch], name: SegmentName) -> bool {
    has_name(epochs, name.began, name.unique >> SEGMENT_TAG_SHIFT)
}

pub fn is_segment_of(epoch: u64, name: SegmentName) -> bool {
    epoch & TAG_MASK == name.unique >> SEGMENT_TAG_SHIFT
}

/// The parts of the `epochs` that lie before `end`.
pub fn before(epochs: &[Epoch], end: Version) -> impl Iterator<Item = Epoch> {
    let begun = epochs.iter().filter(move |it| it.first < end);
    begun.map(move |it| Epoch {
        last: it.last.min(Version(end.0 - 1)),
        ..*it
    })
}

/// Rows that a recovery lacked. No id from before it counts, if it may stand for one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    /// The last version before that recovery.
    pub noticed: Version,
    pub times: TimeRange,
}
message!(Loss { 1 noticed, 2 times });

/// The segments of ids whose rows a store is known to have.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ValidIds {
    /// Those that wrote them.
    pub epochs: Vec<Epoch>,
    pub losses: Vec<Loss>,
}
message!(ValidIds { 1 epochs, 2 losses });

/// The data files that unfinished runs had copied into the backup from which a store was restored. They are
/// foreign files, with later records of the original. But they cast no doubt on what this store has acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leftovers {
    /// Those that the restore found, by their `unique`, in order.
    pub files: Vec<u64>,
    /// The versions that it skipped, for those that land later.
    pub skipped: Vec<Epoch>,
}
message!(Leftovers { 1 files, 2 skipped });

impl Leftovers {
    /// Whether a foreign `file` is one.
    pub fn has(&self, file: &ObjectName) -> bool {
        self.were_found_with(file) || has_file(&self.skipped, file)
    }

    fn were_found_with(&self, file: &ObjectName) -> bool {
        self.files.binary_search(&file.unique).is_ok()
    }
}

/// What the recovery or the restore that began a catalog had seen. It is empty if none did, or one of format 3.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Baseline {
    pub version: Version,
    /// The marks and the copies of commits that were in the bucket.
    pub seen: Vec<Revision>,
    /// Every file of these is accounted for.
    pub file_epochs: Vec<Epoch>,
    /// The other files that it listed, or left out on proof, by their `unique`.
    pub files: Vec<u64>,
    /// The foreign files that it left out for equal rows, which are no proof. They are not deleted.
    pub compared: Vec<u64>,
    pub ids: ValidIds,
    /// Those that would be among `file_epochs`, but for a recovery that may have lacked records. Their
    /// files are foreign files. But outside the times of a [`Loss`] they were replaced, or never committed.
    pub doubted_epochs: Vec<Epoch>,
    /// Of the files whose ids it or an earlier one may have forgotten.
    pub times_of_lost_ids: Option<TimeRange>,
    pub leftovers: Leftovers,
}
message!(Baseline { 1 version, 2 seen, 3 file_epochs, 4 files, 5 compared, 6 ids, 8 doubted_epochs, 9 times_of_lost_ids, 10 leftovers });

impl Baseline {
    /// Whether a `revision` from before the recovery is of a history that it knew nothing of, or that
    /// has gone on since.
    pub fn has_missed(&self, revision: Revision) -> bool {
        let covers = |it: &Revision| it.epoch == revision.epoch && it.version >= revision.version;
        let mut tagged = self.ids.epochs.clone();
        tagged.retain(|it| it.has_tags);
        revision.version < self.version
            && !self.seen.iter().any(covers)
            && has_revision(&tagged, revision) != Some(true)
    }
}

/// A catalog's history up to one version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Provenance {
    /// The latest, oldest first.
    pub epochs: Vec<Epoch>,
    pub baseline: Arc<Baseline>,
}
message!(Provenance { 1 epochs, 2 baseline });

impl Provenance {
    /// Tells whether an unlisted data file is accounted for.
    pub fn accounts(&self) -> impl Fn(&ObjectName) -> bool + Send + Sync {
        let files: HashSet<_> = self.baseline.files.iter().collect();
        move |file| {
            let is_own = files.contains(&file.unique)
                || has_file(&self.epochs, file)
                || has_file(&self.baseline.file_epochs, file);
            is_own && !self.baseline.leftovers.were_found_with(file)
        }
    }

    /// Whether a `revision` is known to be of this history.
    pub fn includes(&self, revision: Revision) -> bool {
        let baseline = &*self.baseline;
        has_revision(&self.epochs, revision).unwrap_or_else(|| {
            let earlier = [
                &baseline.ids.epochs,
                &baseline.file_epochs,
                &baseline.doubted_epochs,
            ];
            (earlier.iter()).any(|it| has_revision(it, revision) == Some(true))
                || revision.version < baseline.version && !baseline.has_missed(revision)
        })
    }

    /// Whether a `revision` that is no later than this one is known to be of another history.
    pub fn excludes(&self, revision: Revision) -> bool {
        match has_revision(&self.epochs, revision) {
            Some(is_own) => !is_own,
            None => self.baseline.has_missed(revision),
        }
    }

    /// If all rows of this version are there, up to `version`.
    pub fn valid_ids(&self, version: Version) -> ValidIds {
        let mut valid_ids = self.baseline.ids.clone();
        // The oldest epochs are not kept, and nor was any baseline in format 3.
        let known = self.epochs.first().map_or(version.0 + 1, |it| it.first.0);
        if known > self.baseline.version.0 + 1 {
            let forgotten = Epoch::untagged(self.baseline.version, Version(known - 1));
            valid_ids.epochs.push(forgotten);
        }
        valid_ids.epochs.extend(&self.epochs);
        valid_ids
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::{Kind, Tenant};

    use super::*;

    #[test]
    fn a_file_is_accounted_for_only_by_the_epoch_that_wrote_its_version() {
        let epoch = |id, first, last| Epoch {
            id,
            has_tags: id > 0,
            ..Epoch::untagged(Version(first), Version(last))
        };
        let file = |began, epoch| ObjectName {
            tenant: Tenant::default(),
            kind: Kind::Data,
            began: Version(began),
            unique: file_unique(epoch, u64::MAX),
        };
        let baseline = Arc::new(Baseline {
            files: vec![file(3, 9).unique],
            ..Baseline::default()
        });
        let mut epochs = vec![epoch(0, 11, 20), epoch(1, 21, 30), epoch(2, 31, 40)];
        epochs[1].untagged_before = Version(25);
        let provenance = Provenance { epochs, baseline };
        let accounts = provenance.accounts();
        for (began, epoch) in [(3, 9), (15, 7), (24, 7), (30, 1), (31, 2)] {
            assert!(accounts(&file(began, epoch)));
        }
        // From before the recovery, of a copy that went on under epoch 1, and of another store.
        for (began, epoch) in [(3, 8), (31, 1), (25, 7), (41, 2)] {
            assert!(!accounts(&file(began, epoch)));
        }
        let mut epochs = provenance.epochs.clone();
        epochs[2].untagged_before = Version(35);
        assert!(has_file(&epochs, &file(30, 7)) && !has_file(&epochs, &file(29, 7)));
    }
}
