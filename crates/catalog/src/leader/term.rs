//! A leader's life: it opens the metadata DB, recovers, and then writes, collects and keeps time until
//! its leadership ends.
//!
//! A metadata DB that has failed must be opened again, which takes a write. So while the bucket refuses
//! those, as at its quota, the leader stays on and only reads. It has every version that was
//! acknowledged, and its lease shows that nobody has added one.

use std::{sync::Arc, time::Duration};

use futures::future::{try_join, try_join3};
use stratum_model::{Nanos, SECOND, Version};
use tokio::time::{sleep, timeout};

use super::{
    carried_files::{CarriedFiles, LoggedFiles},
    census,
    clocks::{Clocks, Reading},
    collector::{Collector, Garbage},
    commit_copies::CommitCopies,
    context::Context,
    ids::StoredIds,
    intake::{Intake, Prepared},
    leadership::Leadership,
    load::{Known, check_not_lost, load},
    room::until_writable,
    sequencer::Sequencer,
    service::Leader,
    watermark::Watermark,
};
use crate::{
    env::{OPEN_TIMEOUT, within},
    error::{CatalogError, Result},
    state::{DISAGREEMENT_MIN, Level, Skip},
    system::ClusterManifest,
};

/// Enough to read ten million entries from scratch.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_mins(3);

/// Leads until the leadership ends or the metadata DB fails, which ends it. Calls `announce` once it can
/// answer. `was_following` tells whether a leader confirmed this node's replica a moment ago. It fails
/// only if it cannot open the metadata DB. A later error is left with the leadership.
pub async fn lead(
    context: Context,
    leadership: Arc<Leadership>,
    was_following: bool,
    announce: impl FnOnce(Arc<Leader>),
) -> Result<()> {
    let _end_on_exit = leadership.ended.clone().drop_guard();
    let ids = Arc::new(StoredIds::new(&context));
    let (ended, to_warm) = (leadership.ended.clone(), context.clone());
    context.host.spawn(Box::pin(async move {
        let warm = to_warm.registrars.warm(&to_warm);
        ended.run_until_cancelled(warm).await.unwrap_or_default()
    }));
    let state = context.replica.get();
    let version_min = leadership.version_min.max(leadership.last_recovery());
    let is_cold = state.is_none();
    let known = Known {
        state,
        is_recent: was_following,
        version_min,
    };
    let prepare = within(OPEN_TIMEOUT, "opening the catalog", async {
        if is_cold {
            check_not_lost(&*context.bucket, version_min).await?;
        }
        let (reading, ()) = try_join(
            Reading::take_first(&context),
            context.bucket.check_is_no_copy(),
        )
        .await?;
        // The format covers all that is in the store, so it rises first.
        if context.config.new_store_level < Level::OLDEST_WRITTEN {
            ClusterManifest::raise_format_in(&*context.bucket, Level::OLDEST_WRITTEN).await?;
        }
        leadership.until_metadata_db_may_open().await;
        Ok(reading)
    });
    let open = async {
        let reading = prepare.await?;
        let metadata_db = context
            .bucket
            .open_metadata_db(reading.time, leadership.clone());
        Ok((metadata_db.await?, reading))
    };
    let Some((metadata_db, reading)) = leadership
        .ended
        .run_until_cancelled(open)
        .await
        .transpose()?
    else {
        return Ok(());
    };

    let mut last_watermark = None;
    let serve = async {
        let recovery = load(&context, &*metadata_db, known, reading.time);
        let recovery = try_join3(
            recovery,
            ids.recover(&*metadata_db),
            LoggedFiles::read(&*metadata_db),
        );
        let ((state, epochs, copies, checkpoint), (), logged) =
            within(RECOVERY_TIMEOUT, "reading the catalog", recovery).await?;
        let copies = CommitCopies::new(
            context.clone(),
            epochs.clone(),
            reading.time,
            &copies,
            checkpoint.map(|it| it.version),
        );
        let copies = Arc::new(copies);
        let again = copies.to_apply_again(state.version());
        let again = within(OPEN_TIMEOUT, "reading the last commit", again).await?;
        leadership.until_valid().await?;
        let only_copied = LoggedFiles::of(&again);
        let redo = try_join(
            logged.redo(&*context.bucket),
            only_copied.redo(&*context.bucket),
        );
        within(OPEN_TIMEOUT, "uploading the last commit's files", redo).await?;
        let carried_files = Arc::new(CarriedFiles::new(context.clone(), leadership.clone()));
        let watermark = Arc::new(Watermark::new(context.clone(), epochs));
        last_watermark = Some(watermark.clone());

        let garbage = Arc::new(Garbage::default());
        garbage
            .erasure
            .carried_files
            .get_or_init(|| carried_files.clone());
        garbage.want_checkpoint(checkpoint.is_some_and(|it| it.lacks_a_copy));
        let clocks = Arc::new(Clocks::new(
            context.host.clone(),
            leadership.clone(),
            state.head(),
            reading,
            was_following,
        ));
        let is_copied = copies.end_at(state.head());
        let is_recovered = state.head().epoch == 0;
        let owes_a_copy = !is_recovered && copies.take_over(&state);
        let is_older = state.head().level < Level::OLDEST_WRITTEN;
        let may_be_restored = (is_cold || !was_following) && state.version() > Version(0);
        let (wall_clock, epoch) = (context.host.wall_clock(), watermark.epochs.own_id);
        let mut sequencer = Sequencer {
            skip: may_be_restored.then(|| Skip::new(clocks.bucket_now(), wall_clock, epoch)),
            state,
            metadata_db: metadata_db.clone(),
            ids: ids.clone(),
            replica: context.replica.clone(),
            clocks: clocks.clone(),
            leadership: leadership.clone(),
            garbage: garbage.clone(),
            watermark: watermark.clone(),
            copies: copies.clone(),
            carried_files: carried_files.clone(),
            has_logged_files: !logged.is_empty(),
            settings: context.settings,
            masking_checksum: context.config.masking_checksum,
            has_more_to_expire: false,
            // So that every file from now on is newer than a copy made while no node ran.
            must_write: is_cold || !is_copied || is_recovered || owes_a_copy || is_older,
        };
        // Publishes the state.
        let again = again.into_iter().map(Prepared::again);
        sequencer.step(again.collect()).await?;

        let (intake, queue) = Intake::new(
            metadata_db.clone(),
            ids.clone(),
            garbage.clone(),
            carried_files.clone(),
        );
        let leader = Arc::new(Leader::new(
            context.clone(),
            leadership.clone(),
            clocks.clone(),
            ids.clone(),
            watermark.epochs.clone(),
            garbage.clone(),
            intake,
        ));
        announce(leader.clone());
        let leading = leadership.clone();
        let chores = do_chores(
            context.clone(),
            leader,
            ids,
            clocks,
            garbage,
            watermark,
            copies,
        );
        context.host.spawn(Box::pin(async move {
            // The chores delete, which is safe only while no recovery can have made garbage live.
            let chores = leading.while_valid(chores);
            if leading
                .metadata_db_failed
                .run_until_cancelled(chores)
                .await
                .is_some()
            {
                leading.ended.cancel();
            }
        }));
        let stopped = leadership
            .metadata_db_failed
            .run_until_cancelled(sequencer.run(&context, queue));
        let result = stopped.await.unwrap_or(Ok(()));
        leadership.metadata_db_failed.cancel();
        until_writable(&context, &leadership).await;
        carried_files.until_logged_are_uploaded().await;
        leadership.until_lease_could_be_taken().await;
        result
    };
    let result = leadership
        .ended
        .run_until_cancelled(serve)
        .await
        .unwrap_or(Ok(()));
    leadership.end_with(match result {
        // What a successor has written since makes this node's metadata DB look old.
        Err(error) if !error.is_retryable() && !leadership.has_no_successor().await => {
            Err(CatalogError::unavailable(error))
        }
        result => result,
    });
    let mark = async {
        if let Some(watermark) = last_watermark {
            watermark.write_last().await.ok();
        }
    };
    futures::join!(metadata_db.close(), mark);
    Ok(())
}

/// Reads the bucket's clock. After a jump it does so more often, to notice soon if that is undone.
async fn keep_time(context: &Context, clocks: &Clocks) {
    let (period, mut pause) = (context.settings.reading_period(), Duration::MAX);
    let mut last_lead: Nanos = 0;
    while let Some(own) = context
        .replica
        .get()
        .map(|it| it.head().clock.time(clocks.uptime()))
    {
        let lead = clocks.bucket_now().saturating_sub(own);
        metrics::gauge!("stratum_catalog_bucket_clock_lead_seconds").set((lead / SECOND) as f64);
        if lead.saturating_sub(last_lead).saturating_abs() > DISAGREEMENT_MIN {
            (last_lead, pause) = (lead, Duration::from_secs(1));
            if lead.saturating_abs() > DISAGREEMENT_MIN {
                tracing::warn!(
                    seconds_ahead = lead / SECOND,
                    "the bucket's clock disagrees with the cluster's: it is wrong, or no node has \
                     led for that long. Records expire by the earlier of the two until the new \
                     time has held for --grace"
                );
            } else {
                tracing::info!("the bucket's clock and the cluster's agree again");
            }
        }
        timeout(pause.min(period), clocks.outdated.notified())
            .await
            .ok();
        pause = pause.saturating_add(pause / 4);
        let began = context.host.now();
        match Reading::take(context).await {
            Ok(reading) => clocks.adjust(reading),
            Err(error) => tracing::warn!(%error, "could not read the bucket's clock"),
        }
        clocks.note_attempt(began);
        if !clocks.is_current() {
            pause = Duration::from_millis(500);
        }
    }
}

/// Returns if another leader has written beside this one. The next to open the metadata DB judges that.
async fn collect(
    context: &Context,
    mut collector: Collector,
    watermark: &Watermark,
    copies: &CommitCopies,
) {
    // The first sweep comes soon, or leaders that each last less than a period would never collect.
    sleep(context.settings.sweep_period() / 8).await;
    while let Some(state) = context.replica.get() {
        let swept = match watermark.check_and_tidy().await {
            Ok(()) => collector.sweep(state, &watermark.epochs, copies).await,
            Err(error) if error.is_retryable() => Err(error),
            Err(_) => return tracing::warn!("another node has led since this one began to"),
        };
        if let Err(error) = swept.and(copies.sweep().await) {
            tracing::warn!(%error, "could not delete unused objects; the next sweep will try");
        }
        sleep(context.settings.sweep_period()).await;
    }
}

/// Returns only if the term must end.
async fn do_chores(
    context: Context,
    leader: Arc<Leader>,
    ids: Arc<StoredIds>,
    clocks: Arc<Clocks>,
    garbage: Arc<Garbage>,
    watermark: Arc<Watermark>,
    copies: Arc<CommitCopies>,
) {
    let collector = Collector::new(
        context.clone(),
        leader.leadership.clone(),
        clocks.clone(),
        garbage.clone(),
        ids,
    );
    tokio::select! {
        biased;
        () = leader.keep_placing() => {}
        () = keep_time(&context, &clocks) => {}
        () = watermark.keep_writing() => {}
        () = copies.keep_tidying() => {}
        () = collect(&context, collector, &watermark, &copies) => {}
        () = census::keep_taking(&context, &garbage.census) => {}
    }
}
