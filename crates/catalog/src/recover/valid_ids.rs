//! Which ids a recovery may keep. One whose rows it lacks would have a resent record acknowledged,
//! and not stored.
//!
//! An id does not say which file holds its rows. But a segment has only ids that its history had
//! stored by the version in its name, and a checkpoint or a commit's copy names the files that held
//! them then. So a segment counts if such a *witness* of its history is as late as it, and that
//! witness's files are kept. If some of a checkpoint's are lost, their times tell which ids to leave
//! out, unless a record of those times has an id that is the same at any time.
//! Every other segment is forgotten.

use stratum_model::{TimeRange, Version};

use super::surviving::SurvivingObjects;
use crate::{
    env::Bucket,
    leader::CommitCopy,
    provenance::{Epoch, Loss, ValidIds, has_revision},
    rebuild::Plan,
};

pub(super) async fn find_valid_ids(
    surviving: &SurvivingObjects,
    plan: &Plan<'_>,
    bucket: &dyn Bucket,
) -> ValidIds {
    let (checkpoint, inventory) = (surviving.checkpoint_of_files(), &surviving.inventory);
    let saved = checkpoint.map(|it| it.provenance().valid_ids(it.version));
    let mut valid_ids = saved.unwrap_or_default();
    let (noticed, lost) = (surviving.newest, lost_times(surviving, plan, bucket).await);
    (valid_ids.losses).extend(lost.map(|times| Loss { noticed, times }));

    let is_sure = plan.warnings.is_empty();
    let is_whole = |it: &&_| inventory.is_sound(it);
    let has_live_list = (inventory.last_live.as_ref())
        .is_some_and(|it| it.is_current && it.files.iter().all(|it| is_whole(&it)));
    let last = &surviving.last_commit;
    for (copy, files) in last.with_files() {
        let has_files =
            copy.names_all_files && files.is_some_and(|it| it.iter().all(|it| is_whole(&it)));
        if !(is_sure || has_files) || checkpoint.is_some_and(|it| it.version >= last.version) {
            continue;
        }
        let is_continued = checkpoint.is_some_and(|checkpoint| {
            let is_own = checkpoint
                .revision()
                .map(|it| has_revision(&copy.epochs, it));
            copy.checkpoint <= Some(checkpoint.version) && is_own != Some(Some(false))
        });
        let needs_no_checkpoint = copy.checkpoint.is_none() && (is_sure || !copy.is_of_recovery);
        if is_continued && (copy.is_of_recovery || !copy.epochs.is_empty()) {
            valid_ids.epochs.extend(&copy.epochs);
        } else if is_continued {
            let after = checkpoint.map_or(Version(0), |it| it.version);
            valid_ids.epochs.push(Epoch::untagged(after, last.version));
        } else if needs_no_checkpoint || has_live_list || plan.rows_found() == copy.rows {
            valid_ids.epochs.extend(named_epochs(copy, last.version));
            valid_ids.losses.extend(&copy.losses);
        }
    }
    let dropped_before = surviving.dropped_before();
    (valid_ids.losses).retain(|it| it.times.max >= dropped_before);
    // An epoch that went on is there twice.
    valid_ids
        .epochs
        .sort_by_key(|it| (it.first, it.id, std::cmp::Reverse(it.last)));
    valid_ids.epochs.dedup_by_key(|it| (it.first, it.id));
    valid_ids
}

/// Those that an id may have which stands for a lost row.
async fn lost_times(
    surviving: &SurvivingObjects,
    plan: &Plan<'_>,
    bucket: &dyn Bucket,
) -> Option<TimeRange> {
    let lost = plan.lost.iter().map(|it| it.times.hull());
    let lost = lost.reduce(TimeRange::hull)?;
    let may_be_any = surviving.ids_lost_before().is_some()
        || (surviving.saved_ids().iter()).any(|it| it.has_timeless_record(lost))
        || (surviving.segments)
            .has_timeless_record(bucket.id_segments(), lost)
            .await;
    Some(if may_be_any { TimeRange::ALL } else { lost })
}

/// A leader's copy names only those since its checkpoint. An earlier one may be of another copy of the store, or
/// from before a recovery that lacked rows. Format 3 names none, and had no way to tell.
fn named_epochs(copy: &CommitCopy, version: Version) -> impl Iterator<Item = Epoch> {
    let is_of_format_3 = copy.epochs.is_empty() && !copy.is_of_recovery;
    let all = is_of_format_3.then(|| Epoch::untagged(Version(0), version));
    all.into_iter().chain(copy.epochs.iter().copied())
}
