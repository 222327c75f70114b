//! Falls back on the outputs of merges whose inputs cannot all be read.
//!
//! Such an output may have the only copy of some rows, so it is always kept. It is kept *in place
//! of* the inputs that remain only if the merge is complete: its outputs in the bucket are sound,
//! and have as many rows as the inputs had. Otherwise both are kept, but for an input that is
//! damaged: it would only make queries fail. A merge that dropped expired rows looks incomplete too.
//!
//! Where both are kept, an input loses the rows that equal one in an output. That is exact: a row's
//! time, service and severity decide its output. So an output that has one of several equal rows has
//! them all, of every input. The same goes for the outputs of two tries of a merge.
//!
//! Two merges may share an input, since only one of them was committed. If that input is sound, its rows
//! are taken out of the outputs of the second, which is exact for the same reason. If it is lost, a merge
//! is passed over if complete ones have each input that it lacks. Otherwise nothing tells the shared rows
//! from equal rows of the other inputs, and both are kept.
//!
//! Even so there is a doubt. The merge may never have been committed, and the files of the one that
//! was may have been merged again and deleted, which leaves only a marker to show that the two share
//! rows (`unlisted`).

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use itertools::Itertools;
use stratum_model::{Entry, Kind, ObjectName};

use super::{Doubt, Plan, Recovered, Survey, Upload, survey::Standing, unlisted};

/// All tries to merge one set of inputs.
struct Merge<'a> {
    /// Sorted.
    inputs: Vec<&'a ObjectName>,
    outputs: Vec<&'a Arc<Entry>>,
    is_complete: bool,
}

pub(super) fn replace_lost_inputs(plan: &mut Plan, standing: &Standing, survey: &Survey) {
    let merged = survey.uploads.iter().filter(|it| !it.is_flushed());
    let merged: Vec<_> = merged
        .filter(|it| standing.is_undecided(&it.entry.object))
        .collect();
    // The rows of an input that the checkpoint knows as replaced are in its live files. Those of
    // one that was merged since are in that merge's inputs, which were named before it.
    let is_unreadable = |input: &ObjectName| {
        let is_needed = standing.live.contains(input) || standing.is_undecided(input);
        is_needed && !survey.is_sound(input)
    };
    let mut redone = HashSet::new();
    let damaged = merged
        .iter()
        .filter(|it| !survey.is_sound(&it.entry.object));
    for upload in damaged.sorted_by_key(|it| it.entry.object.began) {
        let mut inputs = upload.lineage.inputs.iter();
        if inputs.all(|it| !is_unreadable(it) || redone.contains(it)) {
            redone.insert(&upload.entry.object);
        }
    }
    let is_lost = |input: &ObjectName| is_unreadable(input) && !redone.contains(input);
    let doubts = plan.doubts.len();
    for upload in &merged {
        if let Some(input) = upload.lineage.inputs.iter().find(|it| is_lost(it)) {
            let (output, input) = (upload.entry.object.clone(), input.clone());
            plan.doubts.push(Doubt::InputLost { output, input });
        }
    }
    if plan.doubts.len() == doubts {
        return;
    }

    let aside = unlisted::set_aside(standing, survey);
    let (mut spare, merged): (Vec<_>, Vec<_>) =
        (merged.iter().copied()).partition(|it| aside.contains(&it.entry.object));
    spare.retain(|it| it.lineage.inputs.iter().any(is_lost));

    // Newest first. To replace an input that was itself merged, that merge must be done too.
    let (mut replaced, mut added) = (HashSet::new(), Vec::new());
    let mut overlaps = HashMap::<&ObjectName, Vec<&Arc<Entry>>>::new();
    let opened = survey
        .uploads
        .iter()
        .map(|it| (&it.entry.object, &it.entry));
    let sound: HashMap<_, _> = opened.filter(|it| survey.is_sound(it.0)).collect();
    for merge in needed(merges(&merged, survey), is_lost).iter().rev() {
        let is_taken = |it: &ObjectName| replaced.contains(it) || overlaps.contains_key(it);
        let is_consumed = merge.outputs.iter().any(|it| is_taken(&it.object));
        // An output that is merged again will not be cut.
        let is_shared = |it: &ObjectName| !is_consumed && is_taken(it) && sound.contains_key(it);
        let (shared, inputs): (Vec<&ObjectName>, Vec<_>) =
            merge.inputs.iter().copied().partition(|it| is_shared(it));
        if merge.inputs.iter().any(|it| is_lost(it)) || is_consumed && merge.is_complete {
            added.extend(merge.outputs.iter().map(|it| Recovered::whole(it, true)));
            let has_rows = |it: &ObjectName| survey.is_sound(it) || replaced.contains(it);
            let has_rows = merge.outputs.iter().any(|it| has_rows(&it.object));
            // One that the checkpoint lists may yet be found elsewhere.
            let is_useless = |it| has_rows && !survey.is_sound(it) && !standing.live.contains(it);
            let gone = inputs.iter().copied();
            replaced.extend(gone.filter(|it| merge.is_complete || is_useless(it)));
            for (output, input) in merge.outputs.iter().cartesian_product(shared) {
                (overlaps.entry(&output.object).or_default()).push(sound[input]);
            }
            if !merge.is_complete {
                let mut sound = merge.outputs.clone();
                sound.retain(|it| survey.is_sound(&it.object));
                let outputs = sound.iter().enumerate().map(|(at, it)| (&it.object, at));
                let inputs = inputs.iter().map(|it| (*it, sound.len()));
                for (file, count) in inputs.chain(outputs).filter(|it| it.1 > 0) {
                    overlaps.entry(file).or_default().extend(&sound[..count]);
                }
            }
        }
    }
    plan.files.extend(added);
    let is_replaced = |it: &mut Recovered| replaced.contains(&it.entry.object);
    let removed: Vec<_> = plan.files.extract_if(.., is_replaced).collect();
    let mut changed = removed.into_iter().map(|it| it.entry).collect_vec();
    for file in plan.files.iter_mut().filter(|it| it.repeats.is_empty()) {
        let entry = &file.entry;
        if survey.is_sound(&entry.object) {
            let others = overlaps.remove(&entry.object).into_iter().flatten();
            let meets =
                |it: &&Arc<Entry>| !it.times.hull().intersection(entry.times.hull()).is_empty();
            file.overlaps = others.filter(meets).cloned().collect();
            changed.extend((!file.overlaps.is_empty()).then(|| entry.clone()));
        }
    }
    for entry in changed.iter().filter(|it| it.covered) {
        uncover(&mut plan.files, entry);
    }
    let spare = spare.iter().map(|it| &it.entry).collect_vec();
    unlisted::compare(plan, &aside, &spare, survey);
}

/// Leaves out each merge whose lost inputs are all inputs of complete ones that stay. Its other inputs
/// stand in for the rest of it.
fn needed<'a>(merges: Vec<Merge<'a>>, is_lost: impl Fn(&ObjectName) -> bool) -> Vec<Merge<'a>> {
    let consumed: HashSet<_> = merges.iter().flat_map(|it| it.inputs.clone()).collect();
    let complete = merges.iter().filter(|it| it.is_complete);
    let mut holders = complete.flat_map(|it| it.inputs.clone()).counts();
    let mut spare = HashSet::new();
    // The incomplete ones first, while all the others are still there.
    for (at, merge) in merges
        .iter()
        .enumerate()
        .sorted_by_key(|it| it.1.is_complete)
    {
        let own = usize::from(merge.is_complete);
        let lost = merge.inputs.iter().filter(|it| is_lost(it)).collect_vec();
        if !lost.is_empty()
            && lost
                .iter()
                .all(|it| holders.get(*it).is_some_and(|count| *count > own))
            && !merge.outputs.iter().any(|it| consumed.contains(&it.object))
        {
            for input in lost {
                holders.entry(input).and_modify(|count| *count -= own);
            }
            spare.insert(at);
        }
    }
    let merges = merges.into_iter().enumerate();
    merges
        .filter(|it| !spare.contains(&it.0))
        .map(|it| it.1)
        .collect()
}

/// Each after those that made its inputs. One whose inputs are all among those of a complete one is
/// left out.
fn merges<'a>(merged: &[&'a Upload], survey: &Survey) -> Vec<Merge<'a>> {
    let consumed: HashSet<_> = merged.iter().flat_map(|it| &it.lineage.inputs).collect();
    let mut by_inputs = BTreeMap::<Vec<_>, Vec<&Upload>>::new();
    for upload in merged {
        let inputs = upload.lineage.inputs.iter().sorted().collect();
        by_inputs.entry(inputs).or_default().push(upload);
    }
    let merge = |(inputs, uploads): (_, Vec<&'a Upload>)| {
        let input_rows = uploads[0].lineage.input_rows;
        let has_all =
            |outputs: &[&Arc<Entry>]| outputs.iter().map(|it| it.rows).sum::<u64>() == input_rows;
        let mut outputs = uploads.iter().map(|it| &it.entry).collect_vec();
        // A job that is done again writes the same bytes, which the footer's checksum stands for.
        let rank = |it: &ObjectName| (!survey.is_sound(it), !consumed.contains(it), it.clone());
        outputs.sort_by_key(|it| rank(&it.object));
        let bytes = |it: &&Arc<Entry>| (it.footer, it.bytes, it.rows, it.times.hull());
        if !has_all(&outputs) {
            outputs = outputs.into_iter().unique_by(bytes).collect();
        }
        // Two tries that were each cut short could add up by chance, but would share an output.
        let mut shapes = outputs
            .iter()
            .map(|it| (it.rows, it.times.hull(), it.services.bounds()));
        Merge {
            is_complete: has_all(&outputs)
                && shapes.all_unique()
                && outputs.iter().all(|it| survey.is_sound(&it.object)),
            inputs,
            outputs,
        }
    };
    let merges = by_inputs.into_iter().map(merge).collect_vec();

    let mut complete = HashMap::<_, Vec<_>>::new();
    for merge in merges.iter().filter(|it| it.is_complete) {
        for input in &merge.inputs {
            complete.entry(*input).or_default().push(&merge.inputs);
        }
    }
    let is_within_another = |merge: &Merge| {
        let mut others = complete.get(merge.inputs[0]).into_iter().flatten();
        others.any(|other| {
            other.len() > merge.inputs.len()
                && (merge.inputs.iter()).all(|it| other.binary_search(it).is_ok())
        })
    };
    let is_spare = merges.iter().map(is_within_another).collect_vec();
    let merges = merges.into_iter().zip(is_spare).filter(|it| !it.1);
    // A file is named after its inputs were.
    let newest_input = |it: &Merge| it.inputs.iter().map(|input| input.began).max();
    merges.map(|it| it.0).sorted_by_key(newest_input).collect()
}

/// The indexes, rollups and summaries count the rows of `removed`, which now come back in a file that
/// is not covered. So all of its tenant and signal are derived again.
fn uncover(files: &mut Vec<Recovered>, removed: &Entry) {
    let is_alike =
        |it: &Entry| (&it.object.tenant, it.signal) == (&removed.object.tenant, removed.signal);
    files.retain(|it| it.entry.object.kind == Kind::Data || !is_alike(&it.entry));
    let covered = files.iter_mut().filter(|it| it.entry.covered);
    for file in covered.filter(|it| is_alike(&it.entry)) {
        file.entry = Arc::new(Entry {
            merges: 0,
            covered: false,
            summarized: false,
            retention_days: None,
            rederiving: None,
            ..Entry::clone(&file.entry)
        });
    }
}
