//! Whether a recovery goes on. This has no means to write, so a refusal has changed nothing.

use std::collections::BTreeSet;

use itertools::Itertools;
use stratum_model::{Kind, ObjectName};

use super::{data_files::ReadOnly, report::InDoubt, surviving::SurvivingObjects};
use crate::{
    error::{CatalogError, Result},
    rebuild::{Plan, RecoveryWarning, rebuild},
};

const REASONS_SHOWN_MAX: usize = 20;

/// To go on, and with what.
pub(super) struct Decision<'a> {
    pub plan: Plan<'a>,
    /// As in [`Recovery`](super::Recovery).
    pub lost_purges: Vec<ObjectName>,
}

/// Fails if there is a doubt, unless it is to keep all.
pub(super) async fn decide<'a>(
    surviving: &'a SurvivingObjects,
    files: ReadOnly<'_>,
    in_doubt: InDoubt,
) -> Result<Decision<'a>> {
    let (checkpoint, inventory) = (surviving.checkpoint_of_files(), &surviving.inventory);
    let mut plan = rebuild(
        checkpoint,
        inventory,
        files.lineages(),
        surviving.dropped_before(),
    )
    .await?;
    if !surviving.last_commit.is_current {
        plan.warnings.push(RecoveryWarning::CommitsLost);
    } else if plan.warnings.is_empty() {
        plan.warnings = (surviving.last_commit).losses(checkpoint, inventory, plan.rows_found());
    }
    let foreign = surviving.foreign.present.iter().sorted();
    plan.warnings
        .extend(foreign.cloned().map(RecoveryWarning::Foreign));
    let misplaced = surviving
        .misplaced
        .iter()
        .map(|it| it.0.entry.object.clone());
    (plan.warnings).extend(misplaced.sorted().map(RecoveryWarning::Misplaced));

    let lost_purges = lost_purges(surviving, files).await?;
    let of_purges = (lost_purges.iter())
        .map(|it| format!("{it} is gone or damaged, so purged records could come back"));
    let reasons = Vec::from_iter(of_purges.chain(plan.warnings.iter().map(ToString::to_string)));
    if in_doubt != InDoubt::KeepAll && !reasons.is_empty() {
        return Err(refusal(reasons));
    }
    Ok(Decision { plan, lost_purges })
}

/// The last commit names each purge until it is erased. That takes deletions, and so a checkpoint that lists it.
async fn lost_purges(surviving: &SurvivingObjects, files: ReadOnly<'_>) -> Result<Vec<ObjectName>> {
    let (last_commit, dropped_before) = (&surviving.last_commit, surviving.dropped_before());
    let mut lost = BTreeSet::new();
    for entry in surviving
        .checkpoint_of_files()
        .map_or(&[][..], |it| &it.live)
    {
        if entry.object.kind == Kind::Tombstones && entry.times.hull().max >= dropped_before {
            lost.insert(&entry.object);
        }
    }
    if last_commit.is_current {
        lost.extend(last_commit.copies.iter().flat_map(|it| &it.purges));
    }
    for object in &surviving.tombstones {
        match files.are_sound(object).await? {
            true => lost.remove(object),
            false => lost.insert(object),
        };
    }
    Ok(lost.into_iter().cloned().collect())
}

fn refusal(mut reasons: Vec<String>) -> CatalogError {
    if let more @ 1.. = reasons.len().saturating_sub(REASONS_SHOWN_MAX) {
        reasons.truncate(REASONS_SHOWN_MAX);
        reasons.push(format!("and {more} more"));
    }
    CatalogError::Unusable(format!(
        "more than its catalog is lost, so a recovery could lack records or hold some twice:\n  {}\n\
         Nothing has been changed. If the bucket keeps versions, or there is a backup, put back \
         those files and the newest objects of checkpoints/ and commits/, and run this again. \
         Otherwise run it with --keep-all, which keeps every record that any sound file holds, even if twice",
        reasons.join("\n  ")
    ))
}
