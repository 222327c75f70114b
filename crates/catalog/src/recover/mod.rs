//! Writes a new catalog in place of one that is lost, damaged or out of date. It reads nothing of
//! the old one.
//!
//! 1. Take the lead, as a node would, and hold it to the end. If the store is a backup, restore that.
//! 2. Work out the live files and the stored ids, from the newest checkpoint and the uploads since
//!    (`rebuild`). If that leaves a doubt, stop, unless told to go on (`decision`). Nothing has changed so far.
//! 3. Announce the new version in the lease. It is the bucket's time in microseconds, so that no other
//!    recovery, of any copy, has used it. From here on nodes refuse the old catalog as out of date. So a write
//!    that lands late meets only the catalog of a later recovery, whose version is higher.
//! 4. If a leader died between the copy of its last commit and a file that this holds, upload the file.
//!    Files that repeat some rows of another are written again without them, as are those with purged rows (`purges`).
//!    Then write a commit's copy.
//! 5. Gather the ids (`valid_ids`, `recovered_ids`), and save the outcome as a checkpoint. A second attempt starts
//!    from that. Mark the files that are left out, as a sweep would.
//! 6. Move the old catalog aside, and write the new one under a path of its own, its head last.
//!    Nodes refuse a catalog without a head too. It reads the lease between finding either and changing it.
//! 7. Give each segment of ids its second copy, if that is lost. A leader would, but may not last.
//!
//! So it can be killed at any step and run again. It deletes no data file: those that it leaves out
//! are unknown to the new catalog, and wait out the grace, or if they are foreign files the retention.

mod data_files;
mod decision;
mod keeping;
mod last_commit;
mod purges;
mod rebuilt;
mod recovered_ids;
mod report;
mod retried_records;
mod stored_before;
mod surviving;
#[cfg(test)]
mod tests;
mod valid_ids;

use std::{collections::HashSet, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::TryStreamExt;
use stratum_dedup::{Cutoff, Ids, Manifest, Pack};
use stratum_model::{Nanos, Version};
use stratum_store::Store;
use tokio::time::sleep;

use self::{
    data_files::ReadOnly,
    decision::decide,
    rebuilt::Rebuilt,
    recovered_ids::{RecoveredIds, Sources},
    surviving::SurvivingObjects,
};
pub use self::{
    data_files::{DataFiles, Equality, LostTry, Opened, Tombstones},
    report::{InDoubt, Progress, Recovery},
};
use crate::{
    backup::restore::{Restorer, restore},
    election,
    env::{Bucket, Permit},
    error::{CatalogError, Result},
    image::Image,
    leader::{CommitCopy, Context, CopyName, Leadership, UNKNOWN_PATH},
    provenance::Provenance,
    rebuild::{Checkpoint, Markers},
    state::{State, microseconds},
    superseded,
    system::{self, ClusterManifest},
};

/// How long it waits for the bucket's clock to pass the versions of an earlier recovery.
const CLOCK_WAIT_MAX: Duration = Duration::from_secs(3);
/// How far versions must be ahead of the time to skip by chance, and how far they then skip at most.
const SKIPS: Range<u64> = 60_000_000..1 << 40;
const MASKING_SECRET_LOST: &str = "more than its catalog is lost: cluster/charter.json is gone, or does not have \
    the secret of masking that the store last used. Without it, a tenant that has masked would have its retries stored \
    twice, and its purged records back. Nothing has been changed. Put that object back, from a backup or an \
    earlier version since masking began, and run this again. Otherwise run it with --keep-all";

/// Fails if a node leads the store.
pub async fn recover(
    store: Store,
    files: &dyn DataFiles,
    in_doubt: InDoubt,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Recovery> {
    recover_in(system::command_on(store), files, in_doubt, progress).await
}

pub(crate) async fn recover_in(
    mut context: Context,
    files: &dyn DataFiles,
    in_doubt: InDoubt,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Recovery> {
    let manifest = ClusterManifest::find(&*context.bucket).await?;
    let known_settings = manifest.as_ref().map(|it| it.settings);
    context.settings = known_settings.unwrap_or_default();
    if manifest.is_none() && context.bucket.objects().try_next().await?.is_none() {
        return Err(CatalogError::no_store());
    }
    let context = &context;
    let work = |leadership: Arc<Leadership>| async move {
        let bucket = &*context.bucket;
        restore(context, &leadership, Restorer::Recovery).await?;
        progress(Progress::Listing);
        let mut surviving = SurvivingObjects::find(bucket, leadership.version_min).await?;
        surviving.adopt_settings(known_settings)?;
        surviving.inventory.knows_all_acks = leadership.is_version_final
            && surviving
                .last_commit
                .is_sole_account_of(leadership.version_min)
            && in_doubt != InDoubt::KeepAll;
        let checksum = manifest.as_ref().map(ClusterManifest::masking_checksum);
        let has_lost_masking_secret = surviving.write_rules().lacks_its_secret(checksum);
        if has_lost_masking_secret && in_doubt != InDoubt::KeepAll {
            return Err(CatalogError::Unusable(MASKING_SECRET_LOST.into()));
        }
        let read_only = ReadOnly::of(files);
        surviving.open_files(read_only, in_doubt, progress).await?;
        let decision = decide(&surviving, read_only, in_doubt).await?;

        progress(Progress::Writing);
        let settings = surviving.settings().unwrap_or_default();
        let highest = (surviving.highest_number()).max(leadership.last_recovery().0);
        let (first, now) = first_version(bucket, highest).await?;
        let epoch = context.host.random();
        let version = set_apart(first, now, epoch);
        let level = surviving.level(manifest.as_ref().map(ClusterManifest::level));
        // It fails if the two copies are of different stores, so the old catalog must still work.
        let mut manifest = match manifest {
            Some(manifest) => manifest,
            None => ClusterManifest::replace_lost(bucket, settings, level).await?,
        };
        manifest.restore(bucket).await?;
        manifest.raise_format(bucket, level).await?;
        // Its times are in the lost catalog's uptime. To that one, its loss only prolongs some waits.
        superseded::destroy(bucket, UNKNOWN_PATH).await?;
        leadership.announce_recovery(version).await;

        for (file, content) in &surviving.only_logged {
            bucket.put(file, content.clone()).await?;
        }
        let mut rebuilt = Rebuilt::from(&surviving, context, files, level, decision).await?;
        rebuilt.recovery.has_new_settings = surviving.settings().is_none();
        rebuilt.recovery.has_lost_masking_secret = has_lost_masking_secret;
        rebuilt.recovery.version = version;
        let now = bucket.now().await?;
        let state = rebuilt.state(&surviving, context, settings, level, now);
        let mut copy = CommitCopy::of(state.head(), settings, now);
        copy.purges = state.unerased_purges();
        copy.purges.extend_from_slice(&rebuilt.recovery.lost_purges);
        copy.is_of_recovery = true;
        copy.has_doubts = !rebuilt.recovery.warnings.is_empty();
        copy.unreadable.clone_from(&rebuilt.recovery.unreadable);
        surviving.last_commit.hand_on(&mut copy);
        copy.epochs.clone_from(&rebuilt.valid_ids.epochs);
        copy.losses.clone_from(&rebuilt.valid_ids.losses);
        if surviving.is_checkpoint_overruled {
            // So a second attempt does not trust it either.
            copy.checkpoint = Some(surviving.newest);
        }
        CopyName::new(version, epoch).write(bucket, &copy).await?;

        let sources = Sources::of(&surviving, &rebuilt.valid_ids, &rebuilt.recovery, bucket).await;
        // In doubt, a flush loses its ids if it is not sound, or they also stand for other rows.
        rebuilt.recovery.has_forgotten_ids = sources.forgets_any || rebuilt.flushed.may_lack_rows;
        if let files @ 1.. = sources.to_hash.len() {
            progress(Progress::Hashing { files });
        }
        let dropped_before = surviving.dropped_before();
        let ids = RecoveredIds::new(
            context,
            (&sources.kept, settings.id_shards()),
            (surviving.newest, epoch),
            dropped_before,
        );
        let ids = ids.add_all(&sources, &rebuilt.flushed, files).await?;
        let (mut segments, ids) = ids.finish(version, context.host.random()).await?;
        // A file that is listed by its own account does not say how old its rows are.
        let before = state.head().timeline.id_cutoff().before;
        segments.note_expired(Cutoff { version, before });
        let before = before.min(surviving.short_lived_pairs_before());
        segments.note_expired_pairs(Cutoff { version, before });
        // Retries are acknowledged on the strength of these files from now on.
        let (markers, live) = (&surviving.inventory.markers, &rebuilt.recovery.live);
        markers.remove_of(bucket, live).await?;
        let baseline = Arc::new(rebuilt.baseline(&surviving, epoch, &sources.to_hash));
        let history = Provenance {
            epochs: Vec::new(),
            baseline,
        };
        Checkpoint::save(
            bucket,
            &state,
            (&segments, ids.clone()),
            settings,
            history.clone(),
        )
        .await?;
        let listed: HashSet<_> = live.iter().map(|it| &it.object).collect();
        let left_out = surviving
            .present
            .iter()
            .filter(|it| !listed.contains(it) && !rebuilt.recovery.unreadable.contains(it));
        let left_out: Markers = left_out.cloned().collect();
        left_out.write(bucket, markers, &state).await?;
        let mut recovery = rebuilt.recovery;
        let no_successor = NoSuccessor(&leadership);
        recovery.set_aside = bucket.replace_metadata_db(version, &no_successor).await?;
        let metadata_db = bucket.open_metadata_db(now, leadership.clone()).await?;
        // It has opened the newest generation. That is its own, unless there is a successor by now.
        no_successor.wait().await?;
        let image = image_of(&state, history, segments, ids);
        image.write(&*metadata_db).await?;
        metadata_db.close().await;
        // A recovery without checkpoints could not tell them from sound ones. A leader would sweep them.
        for segments in [&sources.forgotten, &sources.cut] {
            segments.delete(&*bucket.id_segments()).await.ok();
        }

        let announce = |segments| progress(Progress::CopyingIds { segments });
        let copied = (sources.kept).restore_copies(bucket.id_segments(), announce);
        recovery.copying_error = copied.await.err().map(|it| it.to_string());
        Ok(recovery)
    };
    election::exclusively(context, election::elector(context), work).await
}

/// Reads the lease each time. A machine that was frozen with its clocks still takes its lease for valid, and would
/// take the catalog that it finds on waking for the one to move aside, or for its own.
struct NoSuccessor<'a>(&'a Leadership);

#[async_trait]
impl Permit for NoSuccessor<'_> {
    async fn wait(&self) -> Result<()> {
        match self.0.has_no_successor().await {
            true => Ok(()),
            false => Err(CatalogError::unavailable("this command no longer leads")),
        }
    }
}

/// Returns it, and the bucket's time. No catalog has a million versions in a second, so none that was
/// recovered earlier has come this far, unless the clock has gone back since.
async fn first_version(bucket: &dyn Bucket, highest: u64) -> Result<(Version, Nanos)> {
    let least = highest.saturating_add(Version::RECOVERY_GAP);
    let mut now = bucket.now().await?;
    let behind = Duration::from_micros(least.saturating_sub(microseconds(now)));
    if !behind.is_zero() && behind <= CLOCK_WAIT_MAX {
        sleep(behind).await;
        now = bucket.now().await?;
    }
    Ok((Version(least.max(microseconds(now))), now))
}

/// A version that is ahead of the time follows from the backup alone, so each restore of that would get it.
fn set_apart(first: Version, now: Nanos, random: u64) -> Version {
    match first.0.saturating_sub(microseconds(now)) {
        ahead if ahead < SKIPS.start => first,
        ahead => Version(first.0.saturating_add(random % ahead.min(SKIPS.end))),
    }
}

/// The `ids` are in no segment.
fn image_of(state: &State, history: Provenance, segments: Manifest, ids: Vec<Ids>) -> Image {
    // As if the last versions of the gap had added them.
    let versions = (state.version().0 - ids.len() as u64..).map(Version);
    let packs = versions
        .zip(ids)
        .map(|(version, ids)| Pack { version, ids });
    Image {
        segments,
        packs: packs.collect(),
        ..Image::of(state, history)
    }
}
