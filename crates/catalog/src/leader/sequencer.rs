//! The only writer of the metadata DB. Whatever arrives during one write goes into the next, as one
//! version.
//!
//! Invariant: a version is durable, in the metadata DB and in its copy and with all its files, before it
//! is published, and published before any of its outcomes is told.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{try_join, try_join5},
};
use stratum_model::Version;
use tokio::{sync::mpsc, time::timeout};

use super::{
    carried_files::{CarriedFiles, LoggedFiles},
    clocks::Clocks,
    collector::Garbage,
    commit_copies::CommitCopies,
    commit_delay::{CommitDelay, hedged_files},
    context::Context,
    ids::StoredIds,
    intake::Prepared,
    leadership::Leadership,
    rows,
    transaction::{Tick, Transaction},
    watermark::Watermark,
};
use crate::{
    env::{MetadataDb, transfer_time, within},
    error::Result,
    protocol::Outcome,
    settings::Settings,
    state::{Head, Replica, Skip, State},
};

pub(super) const GROUP_OPERATIONS_MAX: usize = 1024;
/// The metadata DB retries for a long time. Past this, another node may have better luck.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Sequencer {
    pub state: State,
    pub metadata_db: Arc<dyn MetadataDb>,
    pub ids: Arc<StoredIds>,
    pub replica: Arc<Replica>,
    pub clocks: Arc<Clocks>,
    pub leadership: Arc<Leadership>,
    pub garbage: Arc<Garbage>,
    pub watermark: Arc<Watermark>,
    pub copies: Arc<CommitCopies>,
    pub carried_files: Arc<CarriedFiles>,
    /// Whether the last version did.
    pub has_logged_files: bool,
    pub settings: Settings,
    pub masking_checksum: Option<u64>,
    pub has_more_to_expire: bool,
    /// Whether the next step must write a version, though nothing has changed.
    pub must_write: bool,
    /// For the next version that is written.
    pub skip: Option<Skip>,
}

impl Sequencer {
    /// Ends with the first write that fails, for nobody knows what the metadata DB holds then.
    pub async fn run(
        mut self,
        context: &Context,
        mut queue: mpsc::Receiver<Prepared>,
    ) -> Result<()> {
        let mut delay = CommitDelay::default();
        // It gives no tickets until it has (`naming`).
        self.must_write = self.state.head().epoch != self.watermark.epochs.own_id;
        loop {
            let mut group = Vec::new();
            let operations = queue.recv_many(&mut group, GROUP_OPERATIONS_MAX);
            tokio::select! {
                biased;
                _ = timeout(self.idle_time(), operations) => {}
                () = self.ids.needs_step() => {}
            }
            delay.fill(context, &mut group, &mut queue).await;
            let (began, senders) = (context.host.now(), hedged_files(&group));
            let _hedge =
                (delay.should_hedge(&group, began)).then(|| context.bucket.hedge_commits());
            self.step(group).await?;
            delay.note_write(senders, began, context.host.now());
        }
    }

    fn idle_time(&self) -> Duration {
        let head = self.state.head();
        let period = head.tick_period(&self.settings);
        let next_tick = head.timeline.last_tick().unwrap_or_default() + period;
        let idle = if self.has_more_to_expire || self.must_write {
            Duration::ZERO
        } else {
            next_tick.saturating_sub(self.clocks.uptime())
        };
        idle + Duration::from_millis(1)
    }

    pub async fn step(&mut self, group: Vec<Prepared>) -> Result<()> {
        // A node that was paused on its way to leading may have opened the metadata DB after its
        // successor did. Fencing does not stop that node's writes; this does.
        self.leadership.until_valid().await?;
        let epoch = self.watermark.epochs.own_id;
        let mut transaction = Transaction::begin(self.state.clone(), self.clocks.uptime(), epoch);
        if let Some(skip) = self.skip {
            transaction.skip_numbers(skip);
        }
        let mut ids = self.ids.begin(Version(self.state.version().0 + 1));
        let (mut outcomes, mut applied) = (Vec::new(), Vec::new());
        for it in &group {
            if !it.is_applied_again() && ids.is_outdated(&it.operation) {
                outcomes.push(None);
                continue;
            }
            let outcome = transaction.decide(&it.operation, it.has_stored_id);
            if matches!(outcome, Outcome::Applied(_)) {
                applied.push(it.operation.clone());
            }
            ids.add(&it.operation, &outcome);
            outcomes.push(Some(outcome));
        }
        transaction.include(ids.seal());
        if self.state.head().epoch != epoch {
            transaction.migrate();
        }
        if let Some(checksum) = self.masking_checksum {
            transaction.note_secret(checksum);
        }

        let tick = Tick {
            bucket_time: self.clocks.time_for_expiry(),
            wall_clock: self.clocks.wall_clock(),
            observation: self.clocks.observation(),
            collected: self.garbage.collected(),
            erased: self.garbage.erasure.erased(),
            census: &self.garbage.census,
            is_forced: std::mem::take(&mut self.must_write),
        };
        let stamped_until = tick.observation.stamped_until;
        transaction.tick_if_due(tick, &self.settings);
        self.has_more_to_expire = transaction.expire(self.has_more_to_expire);

        let refused = std::mem::take(&mut transaction.refused);
        if let Some((state, mut batch)) = transaction.finish() {
            let own = self.watermark.epochs.own(state.version());
            batch.extend(self.watermark.epochs.rows(own));
            let logged = LoggedFiles::of(&applied);
            let had_logged_files =
                std::mem::replace(&mut self.has_logged_files, !logged.is_empty());
            if had_logged_files || self.has_logged_files {
                batch.insert(rows::LOGGED_FILES_KEY, self.carried_files.row_of(&logged));
            }
            // The copy is about as large.
            let bytes: usize = batch.values().flatten().map(|row| row.len()).sum();
            let limit = WRITE_TIMEOUT + transfer_time(2 * bytes);
            let name = self.copies.name_for(state.head(), &applied);
            let copy = self.copies.write(name, &state, applied);
            let copy = try_join(copy, self.carried_files.upload_logged(&logged));
            // A recovery does not fence the old metadata DB, and a frozen machine trusts its old lease.
            let lease = self.leadership.until_seen_afresh().map(Ok);
            let last = self.copies.check_last_is_there(self.state.head());
            let place = async {
                match group.is_empty() {
                    true => Ok(()),
                    false => self.copies.check_bucket_is_no_copy().await,
                }
            };
            let write = try_join5(self.metadata_db.write(batch), copy, lease, last, place);
            within(limit, "writing the catalog", write).await?;
            log_settings(self.state.head(), state.head(), self.settings.grace);
            // If the bucket ignores conditions, a deposed leader's write is not fenced.
            self.leadership.until_valid().await?;
            self.garbage.add_refused(refused);
            self.copies.supersede_with(name);
            if state.head().clock.stamped_until != stamped_until {
                self.clocks
                    .note_stamps_until(state.head().clock.stamped_until);
            }
            (self.state, self.skip) = (state, None);
            if !group.is_empty() {
                self.watermark.raise(self.state.version());
            }
            metrics::counter!("stratum_catalog_writes_total").increment(1);
            metrics::counter!("stratum_catalog_operations_total").increment(group.len() as u64);
            metrics::gauge!("stratum_catalog_uncompacted_files")
                .set(self.state.file_index().uncompacted as f64);
        }
        self.replica.advance(self.state.clone());
        // After the state, since whoever hears that an id is stored acknowledges its rows.
        let horizon = self.ids.publish(ids, self.state.head());
        self.metadata_db.forget(horizon);
        for (prepared, outcome) in group.into_iter().zip(outcomes) {
            prepared.outcome.send(outcome).ok();
        }
        Ok(())
    }
}

fn log_settings(before: &Head, after: &Head, grace: Duration) {
    if before.retention != after.retention {
        let [from, to, grace] =
            [before.retention, after.retention, grace].map(humantime::format_duration);
        tracing::warn!(%from, %to, %grace, "changed the retention");
    }
    if after.rules.since() == after.version {
        let policy = after.rules.policy(after.retention);
        tracing::warn!(?policy, "changed the retention rules");
    }
    if before.level != after.level {
        tracing::warn!(from = %before.level, to = %after.level, "raised the feature level");
    }
}
