//! Step 4 of a rebuild: which flushed files to keep, and which of their rows.
//!
//! The leader has checked the ids of every file that it committed, so two files that are known to
//! have been committed share no row. Only the others are *in question*: mostly the few that were
//! under way when the nodes died. Each is compared with the files that rank before it.
//!
//! A legacy file has other ids than a newer one. Newer files keep some of those too, so it ranks after
//! them, but its repeats may still go unnoticed. However, no leader that makes copies of commits has
//! ever added a legacy file, so any such copy tells for good whether it was committed. The same goes for a file that was
//! named before its tenant's masking last changed, and which may hold what is now to be masked.
//!
//! The ids of all these files would not fit in memory. So those in question are taken a batch at a
//! time, and the ids of the others are read again and matched against the batch (a block nested loop
//! join).

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
};

use futures::{StreamExt, TryStreamExt, stream};
use stratum_dedup::{FileIds, HeldRows, LatestStamps};
use stratum_model::{Nanos, ObjectName, Version};

use super::{
    FileInventory, Lineages, Plan, Recovered, RecoveryWarning, Upload, inventory::Standing,
    unlisted,
};
use crate::error::Result;

/// Of a batch, whose ids then take up to 200 MB. Tests must meet several batches too.
const BATCH_ROWS_MAX: u64 = if cfg!(test) { 50 } else { 1 << 20 };
const READS_AT_ONCE_MAX: usize = 16;

/// The files whose ids count as stored.
#[derive(Default)]
pub struct Flushed<'a> {
    pub committed: Vec<&'a Upload>,
    pub in_question: Vec<&'a Upload>,
    /// Those in question that give way to equal rows, which may be other records. So a request of
    /// theirs counts as stored only if all its rows are kept. Each has its final `repeats`, or `None`
    /// if no row of it is kept.
    pub set_aside: HashMap<ObjectName, Option<Vec<bool>>>,
    /// Those in question that have repeats, as in [`Recovered::repeats`].
    pub repeats: HashMap<ObjectName, Vec<bool>>,
    /// The sound ones in question of which a row of several lines has some repeats, with a value for each record.
    pub repeated_lines: HashMap<ObjectName, Vec<bool>>,
    /// Whether a file's id counts only if that file has all its rows.
    pub may_lack_rows: bool,
}

impl Flushed<'_> {
    /// For a plan with doubts.
    pub fn keep_only_proven(&mut self, inventory: &FileInventory) {
        self.committed
            .retain(|it| inventory.is_sound(&it.entry.object));
        self.in_question
            .retain(|it| inventory.is_sound(&it.entry.object));
        self.may_lack_rows = true;
    }
}

/// The ids of each of the `files`, in order.
pub fn ids_of<'a>(
    lineages: &'a dyn Lineages,
    files: &'a [&'a Upload],
) -> stream::BoxStream<'a, Result<FileIds>> {
    let read = move |at: usize| async move {
        let entry = &files[at].entry;
        super::inventory::decode_ids(entry, &lineages.ids(files[at]).await?)
    };
    let reads = stream::iter(0..files.len()).map(read);
    reads.buffered(READS_AT_ONCE_MAX).boxed()
}

pub(super) async fn add<'a>(
    plan: &mut Plan<'a>,
    standing: &Standing<'_>,
    inventory: &'a FileInventory,
    lineages: &dyn Lineages,
    dropped_before: Nanos,
) -> Result<()> {
    let (in_question, peers) = sort(plan, standing, inventory);
    let (floor, files) = (standing.floor, (&in_question[..], &peers[..]));
    compare(plan, files, floor, inventory, lineages, dropped_before).await
}

/// Keeps each of the `files` in turn, less the rows that the plan has by then. `floor` is the
/// checkpoint's. Among those that are `peers`, the try of a log that was stamped last keeps it.
pub(super) async fn compare<'a>(
    plan: &mut Plan<'a>,
    (files, peers): (&[&'a Upload], &[&'a Upload]),
    floor: Option<Version>,
    inventory: &FileInventory,
    lineages: &dyn Lineages,
    dropped_before: Nanos,
) -> Result<()> {
    let peer_names: HashSet<_> = peers.iter().map(|it| &it.entry.object).collect();
    let merged: HashSet<_> = (inventory.uploads.iter())
        .flat_map(|it| &it.lineage.inputs)
        .collect();
    let (mut rest, mut latest, none) = (files, LatestStamps::default(), LatestStamps::default());
    while let [first, others @ ..] = rest {
        let mut rows = first.entry.rows;
        let fitting = others.iter().take_while(|it| {
            rows += it.entry.rows;
            rows <= BATCH_ROWS_MAX
        });
        let batch;
        (batch, rest) = rest.split_at(1 + fitting.count());

        let own: Vec<_> = ids_of(lineages, batch).try_collect().await?;
        let mut held = HeldRows::of_ids_in(&own, dropped_before);
        let tenants: HashSet<_> = batch.iter().map(|it| &it.entry.object.tenant).collect();
        let mut rivals = plan.ranked.clone();
        rivals.retain(|it| tenants.contains(&it.entry.object.tenant));
        let mut stamps = LatestStamps::of_rows_in(&own);
        if !stamps.is_empty() {
            let mut peers = ids_of(lineages, peers);
            while let Some(ids) = peers.try_next().await? {
                stamps.add(&ids);
            }
        }
        latest.take_over(stamps);
        // A row of an earlier batch that gave way to one of these must not cancel it in turn.
        let mut hold = |upload: &Upload, ids: &FileIds| {
            let is_peer = peer_names.contains(&upload.entry.object);
            held.add_yielding(ids, if is_peer { &latest } else { &none })
        };
        let (mut uploads, mut rivals) = (rivals.iter(), ids_of(lineages, &rivals));
        while let Some((ids, upload)) = rivals.try_next().await?.zip(uploads.next()) {
            hold(upload, &ids);
        }
        for (upload, ids) in batch.iter().zip(&own) {
            let may_repeat_old = floor.is_some_and(|it| ids.asked_after < Some(it));
            let is_doubtful = may_repeat_old && !ids.is_empty();
            let (file, records) = (&upload.entry.object, hold(upload, ids));
            let mut repeats = ids.by_row(records.iter().copied());
            if inventory.is_sound(file) && ids.by_record(&repeats) != records {
                plan.flushed.repeated_lines.insert(file.clone(), records);
            }
            // Only the commit of its file acknowledges a request without an id.
            let is_given_up = inventory.markers.abandoned.contains(file)
                || inventory.knows_all_acks && peer_names.contains(file);
            if is_given_up && inventory.is_sound(file) {
                for (is_repeat, has_no_id) in repeats.iter_mut().zip(ids.rows_without_ids()) {
                    plan.refused += u64::from(has_no_id);
                    *is_repeat |= has_no_id;
                }
            }
            let is_unknown = |(has_no_id, is_repeat): (bool, &bool)| has_no_id && !is_repeat;
            if !merged.contains(file) && ids.rows_without_ids().zip(&repeats).any(is_unknown) {
                plan.unconfirmed.push(file.clone());
            }
            keep(plan, inventory, upload, repeats, is_doubtful);
        }
        plan.ranked.extend(batch);
    }
    Ok(())
}

/// Keeps the files that are known to have been committed. Returns those in question, in the order
/// of their rank, and those of them that are sound and that nothing speaks for or against.
fn sort<'a>(
    plan: &mut Plan<'a>,
    standing: &Standing,
    inventory: &'a FileInventory,
) -> (Vec<&'a Upload>, Vec<&'a Upload>) {
    let inputs = inventory.uploads.iter().map(|it| &it.lineage.inputs);
    let merged: HashSet<_> = inputs.clone().flatten().collect();
    // Only what was committed is ever merged. But a file that a recovery has cut looks like a merge
    // of one input.
    let mut committed: HashSet<_> = inputs.filter(|it| it.len() > 1).flatten().collect();
    committed.extend(&inventory.committed);
    // No sound file gives way to one whose rows can be read nowhere.
    let is_readable = |file: &ObjectName| inventory.is_sound(file) || merged.contains(file);
    let readable = inventory.uploads.iter();
    let readable = readable.filter(|it| is_readable(&it.entry.object));
    let refused: HashSet<_> = readable.flat_map(|it| &it.lineage.replaces).collect();

    let is_upgraded = !inventory.uploads.iter().all(Upload::is_legacy);

    let mut in_question = Vec::new();
    for upload in inventory.uploads.iter().filter(|it| it.is_flushed()) {
        let file = &upload.entry.object;
        if standing.recent.contains(file) {
            plan.ranked.extend(is_readable(file).then_some(upload));
        } else if !standing.is_undecided(file) {
            continue;
        } else if committed.contains(file) && is_readable(file) {
            plan.files.push(Recovered::whole(&upload.entry, false));
            plan.ranked.push(upload);
        } else if refused.contains(file) {
            continue;
        } else if inventory.knows_all_commits && !committed.contains(file) && !is_readable(file) {
            // It was never committed, and would only make queries fail.
            plan.warnings.push(RecoveryWarning::Damaged(file.clone()));
            continue;
        } else if (upload.is_legacy()
            || file.began < inventory.write_rules.of(&file.tenant).masking_since)
            && !merged.contains(file)
            && inventory.knows_all_commits
        {
            plan.uncommitted.push(upload);
            continue;
        } else {
            let is_unmatched = upload.is_legacy() && !merged.contains(file) && is_upgraded;
            plan.warnings
                .extend(is_unmatched.then(|| RecoveryWarning::Legacy(file.clone())));
            in_question.push(upload);
            continue;
        }
        plan.flushed.committed.push(upload);
    }
    plan.flushed.in_question.clone_from(&in_question);

    // One in question may be a second try of a file that the checkpoint knows, and cannot be compared
    // with one that is gone.
    let tenants = in_question.iter().map(|it| &it.entry.object);
    let tenants = tenants.filter(|it| !merged.contains(it));
    let tenants: HashSet<_> = tenants.map(|it| &it.tenant).collect();
    let described: HashSet<_> = inventory
        .uploads
        .iter()
        .map(|it| &it.entry.object)
        .collect();
    let gone = standing.recent.iter().filter(|it| !described.contains(*it));
    let gone = gone.filter(|it| tenants.contains(&it.tenant) && !standing.live.contains(*it));
    plan.warnings
        .extend(gone.map(|it| RecoveryWarning::Incomparable((*it).clone())));

    // The first to have a row keeps it. The newest come first, so that few need be cut for a later stamp.
    let aside = unlisted::set_aside(standing, inventory);
    in_question.sort_by_key(|it| {
        let (file, newest_row) = (&it.entry.object, it.entry.times.hull().max);
        let age = Reverse((newest_row, file.began, file.unique));
        (
            !is_readable(file),
            aside.contains(file),
            it.is_legacy(),
            !merged.contains(file),
            age,
        )
    });
    let mut peers = in_question.clone();
    peers.retain(|it| {
        let file = &it.entry.object;
        inventory.is_sound(file)
            && !aside.contains(file)
            && !it.is_legacy()
            && !merged.contains(file)
    });
    (in_question, peers)
}

fn keep(
    plan: &mut Plan,
    inventory: &FileInventory,
    Upload { entry, .. }: &Upload,
    mut repeats: Vec<bool>,
    is_doubtful: bool,
) {
    if !repeats.is_empty() && !repeats.contains(&false) {
        plan.repeats += entry.rows;
        plan.flushed.repeats.insert(entry.object.clone(), repeats);
        return;
    }
    if !repeats.contains(&true) || !inventory.is_sound(&entry.object) {
        repeats = Vec::new();
    } else {
        (plan.flushed.repeats).insert(entry.object.clone(), repeats.clone());
    }
    plan.repeats += repeats.iter().filter(|it| **it).count() as u64;
    plan.warnings
        .extend(is_doubtful.then(|| RecoveryWarning::Unasked(entry.object.clone())));
    plan.files.push(Recovered {
        repeats,
        ..Recovered::whole(entry, is_doubtful)
    });
}
