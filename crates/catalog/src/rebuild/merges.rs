//! Falls back on the outputs of merges whose inputs cannot all be read.
//!
//! Such an output may have the only copy of some rows, so it is always kept. It is kept *in place
//! of* the inputs that remain only if the merge is complete: its outputs in the bucket are sound,
//! and have as many rows as the inputs had. Otherwise both are kept, but for an input that is
//! damaged: it would only make queries fail. A merge that dropped expired rows looks incomplete too.
//! A damaged output does not count against its merge if a complete one has taken it in.
//!
//! Where both are kept, an input loses the rows that equal one in an output. That is exact: a row's
//! time, service and severity decide its output. So an output that has one of several equal rows has
//! them all, of every input. The same goes for the outputs of two tries of a merge.
//!
//! Both ways need each sound input to be in the plan once, whole, and for this merge alone. That is not
//! so if two merges share it, of which only one was committed, or if it came of a merge that is
//! incomplete. Such a merge is *tangled*, and is treated the other way round: its sound inputs stay as
//! they are, and its outputs lose their rows. That is exact for the same reason, and leaves just the rows
//! of the lost inputs.
//!
//! Two merges may also share a lost input. A merge is passed over if complete ones have each input that
//! it lacks. If one other merge took them all, it gives way to that one's outputs: where they have a row,
//! they have all such rows of those inputs. Otherwise the shared rows are kept twice, since they may be
//! equal rows of the other lost inputs.
//!
//! A lost input may have been merged from files that are sound, as when a copy's listing has missed it.
//! Its rows are then there already. The outputs name such `ancestors`, so that merge is tangled too, and
//! each output gives way to them, within the times of which it is known to have all their rows.
//!
//! Even so there is a doubt. The merge may never have been committed, and the files of the one that
//! was may have been merged again and deleted, which leaves only a marker to show that the two share
//! rows (`unlisted`).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use itertools::Itertools;
use stratum_model::{Entry, Kind, ObjectName};

use super::{
    FileInventory, Plan, Recovered, RecoveryWarning, Upload, ancestors::Kin, inventory::Standing,
    may_share_rows, unlisted,
};

/// All tries to merge one set of inputs.
struct Merge<'a> {
    /// Sorted.
    inputs: Vec<&'a ObjectName>,
    outputs: Vec<&'a Arc<Entry>>,
    /// Whether those have as many rows as the inputs had.
    adds_up: bool,
    /// Whether they are all sound, too.
    is_complete: bool,
    /// The sound outputs of the merges that took all its lost inputs, and to which it gives way.
    rivals: Vec<&'a Arc<Entry>>,
    /// For each output, the sound files that its lost inputs were made from.
    ancestors: Vec<(&'a ObjectName, Arc<Entry>)>,
    /// Whether its outputs give way to its sound inputs, and not those to them.
    is_tangled: bool,
}

impl<'a> Merge<'a> {
    fn sound_outputs(&self, inventory: &FileInventory) -> impl Iterator<Item = &'a Arc<Entry>> {
        let outputs = self.outputs.iter().copied();
        outputs.filter(|it| inventory.is_sound(&it.object))
    }
}

pub(super) fn replace_lost_inputs(plan: &mut Plan, standing: &Standing, inventory: &FileInventory) {
    let merged = inventory.uploads.iter().filter(|it| !it.is_flushed());
    let merged: Vec<_> = merged
        .filter(|it| standing.is_undecided(&it.entry.object))
        .collect();
    // The rows of an input that the checkpoint knows as replaced are in its live files. Those of
    // one that was merged since are in that merge's inputs, which were named before it.
    let is_needed = |it: &ObjectName| standing.live.contains(it) || standing.is_undecided(it);
    let is_unreadable = |input: &ObjectName| is_needed(input) && !inventory.is_sound(input);
    let mut redone = HashSet::new();
    let damaged = merged
        .iter()
        .filter(|it| !inventory.is_sound(&it.entry.object));
    for upload in damaged.sorted_by_key(|it| it.entry.object.began) {
        let mut inputs = upload.lineage.inputs.iter();
        if inputs.all(|it| !is_unreadable(it) || redone.contains(it)) {
            redone.insert(&upload.entry.object);
        }
    }
    let is_lost = |input: &ObjectName| is_unreadable(input) && !redone.contains(input);
    let warnings = plan.warnings.len();
    for upload in &merged {
        if let Some(input) = upload.lineage.inputs.iter().find(|it| is_lost(it)) {
            let (output, input) = (upload.entry.object.clone(), input.clone());
            plan.warnings
                .push(RecoveryWarning::InputLost { output, input });
        }
    }
    if plan.warnings.len() == warnings {
        return;
    }

    let aside = unlisted::set_aside(standing, inventory);
    let (mut spare, merged): (Vec<_>, Vec<_>) =
        (merged.iter().copied()).partition(|it| aside.contains(&it.entry.object));
    spare.retain(|it| it.lineage.inputs.iter().any(is_lost));

    let opened = inventory.uploads.iter().map(|it| &it.entry);
    let sound = opened.filter(|it| is_needed(&it.object) && inventory.is_sound(&it.object));
    let sound: HashMap<_, _> = sound.map(|it| (&it.object, it)).collect();
    let mut merges = needed(merges(&merged, inventory), is_lost);
    find_rivals(&mut merges, is_lost, inventory);
    let is_kept = |it: &ObjectName| is_needed(it) && inventory.is_sound(it) && !aside.contains(it);
    let kin = Kin::among(&plan.files, inventory, is_kept);
    for merge in &mut merges {
        for output in merge.sound_outputs(inventory).collect_vec() {
            let mut ancestors = kin.ancestors(output, is_lost);
            // A rival has their rows too, which must not count twice.
            let rivals = merge.rivals.iter().filter(|it| may_share_rows(it, output));
            let meet =
                |a: &Entry, b: &Entry| may_share_rows(a, b) && a.services.may_overlap(&b.services);
            ancestors.retain(|it| !rivals.clone().any(|rival| meet(rival, it)));
            let ancestors = ancestors.into_iter();
            (merge.ancestors).extend(ancestors.map(|it| (&output.object, it)));
        }
    }
    find_tangles(&mut merges, &merged, is_lost, |it| sound.contains_key(it));

    // Newest first. To replace an input that was itself merged, that merge must be done too.
    let (mut replaced, mut added) = (HashSet::new(), Vec::new());
    let mut overlaps = HashMap::<&ObjectName, Vec<&Arc<Entry>>>::new();
    // The files of which a later merge keeps every row. A damaged one is then as good as sound.
    let mut absorbed = HashSet::<&ObjectName>::new();
    for merge in merges.iter().rev() {
        let is_kept = |it: &ObjectName| inventory.is_sound(it) || absorbed.contains(it);
        let is_absorbing = merge.adds_up
            && !merge.is_tangled
            && merge.outputs.iter().all(|it| is_kept(&it.object));
        let is_complete = merge.is_complete || is_absorbing;
        let is_taken = |it: &ObjectName| replaced.contains(it) || overlaps.contains_key(it);
        let is_consumed = merge.outputs.iter().any(|it| is_taken(&it.object));
        if !(merge.inputs.iter().any(|it| is_lost(it)) || is_consumed && is_complete) {
            continue;
        }
        added.extend(merge.outputs.iter().map(|it| Recovered::whole(it, true)));
        let (staying, inputs): (Vec<&ObjectName>, Vec<_>) = (merge.inputs.iter().copied())
            .partition(|it| merge.is_tangled && sound.contains_key(it));
        let has_rows = |it: &ObjectName| inventory.is_sound(it) || replaced.contains(it);
        let has_rows = merge.outputs.iter().any(|it| has_rows(&it.object));
        // One that the checkpoint lists may yet be found elsewhere.
        let is_useless = |it| has_rows && !inventory.is_sound(it) && !standing.live.contains(it);
        let gone = inputs.iter().copied();
        replaced.extend(gone.filter(|it| is_complete || is_useless(it)));
        absorbed.extend(inputs.iter().filter(|_| is_absorbing));
        let stronger = staying.iter().map(|it| sound[it]);
        let stronger = stronger.chain(merge.rivals.iter().copied());
        for (output, other) in merge.outputs.iter().cartesian_product(stronger) {
            overlaps.entry(&output.object).or_default().push(other);
        }
        for (output, ancestor) in &merge.ancestors {
            overlaps.entry(output).or_default().push(ancestor);
        }
        if !is_complete {
            let sound = merge.sound_outputs(inventory).collect_vec();
            let outputs = sound.iter().enumerate().map(|(at, it)| (&it.object, at));
            let inputs = inputs.iter().map(|it| (*it, sound.len()));
            for (file, count) in inputs.chain(outputs).filter(|it| it.1 > 0) {
                // What recoveries have cut from one file may each have only some of its equal rows. Two
                // of those may have the same one, and must not cancel two.
                let is_cut = merge.inputs.len() == 1;
                let others = &sound[if is_cut { count - 1 } else { 0 }..count];
                overlaps.entry(file).or_default().extend(others);
            }
        }
    }
    plan.files.extend(added);
    let is_replaced = |it: &mut Recovered| replaced.contains(&it.entry.object);
    let removed: Vec<_> = plan.files.extract_if(.., is_replaced).collect();
    let mut changed = removed.into_iter().map(|it| it.entry).collect_vec();
    for file in plan.files.iter_mut().filter(|it| it.repeats.is_empty()) {
        let entry = &file.entry;
        if inventory.is_sound(&entry.object) {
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
    unlisted::compare(plan, &aside, &spare, inventory);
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

/// A merge gives way to those that rank before it, so no two give way to each other.
fn find_rivals(
    merges: &mut [Merge],
    is_lost: impl Fn(&ObjectName) -> bool,
    inventory: &FileInventory,
) {
    let lost_of = |it: &Merge| it.inputs.iter().filter(|it| is_lost(it)).count();
    let rank = |at: &usize| Reverse((lost_of(&merges[*at]), merges[*at].inputs.len()));
    let mut takers = HashMap::<&ObjectName, Vec<usize>>::new();
    for at in (0..merges.len()).sorted_by_cached_key(rank) {
        let mut lost = merges[at].inputs.clone();
        lost.retain(|it| is_lost(it));
        let others = lost.first().and_then(|it| takers.get(it));
        let others = others.into_iter().flatten().map(|it| &merges[*it]);
        let others = others.filter(|it| lost.iter().all(|file| it.inputs.contains(file)));
        merges[at].rivals = others.flat_map(|it| it.sound_outputs(inventory)).collect();
        // A file that a recovery has cut has one input, and may have only some of its equal rows.
        if merges[at].inputs.len() > 1 {
            (lost.into_iter()).for_each(|it| takers.entry(it).or_default().push(at));
        }
    }
}

/// `merged` has the outputs of the `merges`, and of those that were left out.
fn find_tangles(
    merges: &mut [Merge],
    merged: &[&Upload],
    is_lost: impl Fn(&ObjectName) -> bool,
    is_sound: impl Fn(&ObjectName) -> bool,
) {
    let consumed: HashSet<_> = merges.iter().flat_map(|it| it.inputs.clone()).collect();
    let may_be_done = merges.iter().filter(|merge| {
        merge.inputs.iter().any(|it| is_lost(it))
            || merge.outputs.iter().any(|it| consumed.contains(&it.object))
    });
    let takers = may_be_done.flat_map(|it| it.inputs.clone()).counts();
    // The files whose rows the plan may have in other files, or only in part.
    let mut scattered: HashSet<_> = merged.iter().map(|it| &it.entry.object).collect();
    for merge in merges {
        let is_shared = |it: &ObjectName| takers.get(it).is_some_and(|count| *count > 1);
        let mut inputs = merge.inputs.iter().filter(|it| is_sound(it));
        merge.is_tangled = !merge.rivals.is_empty()
            || !merge.ancestors.is_empty()
            || inputs.any(|it| is_shared(it) || scattered.contains(it));
        if merge.is_complete && !merge.is_tangled {
            for output in &merge.outputs {
                scattered.remove(&output.object);
            }
        }
    }
}

/// Each after those that made its inputs. One whose inputs are all among those of a complete one is
/// left out.
fn merges<'a>(merged: &[&'a Upload], inventory: &FileInventory) -> Vec<Merge<'a>> {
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
        let rank = |it: &ObjectName| (!inventory.is_sound(it), !consumed.contains(it), it.clone());
        outputs.sort_by_key(|it| rank(&it.object));
        let bytes = |it: &&Arc<Entry>| (it.footer, it.bytes, it.rows, it.times.hull());
        if !has_all(&outputs) {
            outputs = outputs.into_iter().unique_by(bytes).collect();
        }
        // Two tries that were each cut short could add up by chance, but would share some rows.
        let mut shapes = outputs
            .iter()
            .map(|it| (it.rows, it.times.hull(), it.services.bounds()));
        let mut pairs = outputs.iter().tuple_combinations();
        let adds_up = has_all(&outputs)
            && shapes.all_unique()
            && !pairs.any(|(this, other)| may_be_of_two_tries(this, other));
        Merge {
            adds_up,
            is_complete: adds_up && outputs.iter().all(|it| inventory.is_sound(&it.object)),
            inputs,
            outputs,
            rivals: Vec::new(),
            ancestors: Vec::new(),
            is_tangled: false,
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

/// And may share rows. Tries can divide those differently, as by their compactors' memory. The outputs of
/// one overlap too if they are of several retention classes, but are mostly named at one version.
fn may_be_of_two_tries(this: &Entry, other: &Entry) -> bool {
    let has_first_service = |a: &Entry, b: &Entry| a.services.may_contain(b.services.bounds()[0]);
    this.object.began != other.object.began
        && this.times.overlaps(other.times.hull())
        && other.times.overlaps(this.times.hull())
        && (has_first_service(this, other) || has_first_service(other, this))
}

/// The indexes, rollups and summaries count the rows of `removed`, which now come back in a file that
/// is not covered. So all of its tenant and signal are derived again.
pub(super) fn uncover(files: &mut Vec<Recovered>, removed: &Entry) {
    let is_alike =
        |it: &Entry| (&it.object.tenant, it.signal) == (&removed.object.tenant, removed.signal);
    files.retain(|it| it.entry.object.kind == Kind::Data || !is_alike(&it.entry));
    let covered = files.iter_mut().filter(|it| it.entry.covered);
    for file in covered.filter(|it| is_alike(&it.entry)) {
        file.entry = Arc::new(Entry {
            merges: 0,
            covered: false,
            summarized: false,
            class: None,
            rederiving: None,
            ..Entry::clone(&file.entry)
        });
    }
}
