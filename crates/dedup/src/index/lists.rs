//! Keeps the manifest short, however many segments there are.
//!
//! A month at 1.9M records a second is five million segments. So each level above 0 is a
//! copy-on-write B-tree, whose top is in the manifest and whose other nodes are *lists*: objects
//! with the entries of about a hundred neighbouring segments, or of other lists.
//!
//! - When a level has too many entries of one height in the manifest, the longest run of them is
//!   *folded* into a list, which takes their place.
//! - To change what lies beneath a list, it is *opened*: its entries take its place, and it is
//!   deleted. A list that overlaps nothing in the next level moves there as it is.
//!
//! So the manifest grows with the logarithm of the ids, and so does what a change reads and writes.
//! A list of which both copies are lost is made again from its segments (`relisting`).

use std::collections::{BTreeMap, BTreeSet, HashSet};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_model::Version;

use super::{
    Manifest, Now, SegmentName,
    manifest::{Merge, hull, overlapped_by},
    objects::Result,
    reader::{Reader, lost},
    segment::{Segment, SegmentWriter},
};
use crate::Cutoff;

const LISTS_AT_ONCE_MAX: usize = 32;
/// In one change, which then deletes about a thousand segments. When the retention is shortened,
/// millions expire at once.
const EXPIRING_LISTS_MAX: usize = 8;

type Test<'a> = &'a (dyn Fn(&Segment) -> bool + Sync);

/// The next manifest, as it is being made.
pub(super) struct Edit {
    pub manifest: Manifest,
    /// The objects that are beneath it no longer.
    pub removed: HashSet<SegmentName>,
    pub has_changed: bool,
}

impl Edit {
    pub fn of(manifest: &Manifest) -> Self {
        Self {
            manifest: manifest.clone(),
            removed: HashSet::new(),
            has_changed: false,
        }
    }

    /// An entry that is both `removed` and `added` has moved.
    pub fn replace(&mut self, mut removed: HashSet<SegmentName>, added: Vec<Segment>) {
        self.has_changed |= !removed.is_empty() || !added.is_empty();
        let names = added.iter().map(|it| it.name).collect_vec();
        self.manifest.replace(&removed, added);
        removed.retain(|name| !names.contains(name));
        self.removed.extend(removed);
    }

    /// `segments` hold the ids of the versions up to `through` that were in no segment yet. Those that
    /// are meant for a lane get one that is free in this manifest, or else go to level 0.
    pub fn add_flushed(&mut self, segments: Vec<Segment>, through: Version) {
        for mut segment in segments {
            if segment.level > 0 {
                let lane = self.manifest.free_lane(segment.tree(), &segment.range());
                segment.level = lane.unwrap_or(0);
            }
            self.manifest.segments.push(segment);
        }
        (self.manifest.archived_through, self.has_changed) = (through, true);
    }

    /// Removes the expired segments that the manifest lists itself.
    pub fn expire(&mut self, now: Now) {
        let expired = self.manifest.expired(now);
        let short_lived = (self.manifest.segments.iter()).filter(|it| it.generation.is_some());
        let cutoffs = short_lived.filter(|it| expired.contains(&it.name));
        let cutoff = cutoffs.map(Segment::cutoff).reduce(Cutoff::join);
        self.manifest.note_expired(cutoff.unwrap_or_default());
        self.replace(expired, Vec::new());
    }

    /// Removes some of the expired segments that lie beneath lists.
    pub async fn expire_in_lists(&mut self, reader: &Reader, now: Now) -> Result<()> {
        let has_expired = |it: &&Segment| {
            it.list.is_some_and(|list| {
                list.first_to_expire < now.dropped_before || it.has_outlived(now.cutoff())
            })
        };
        for _ in 0..EXPIRING_LISTS_MAX {
            let lists = self.manifest.segments.iter().filter(has_expired);
            let Some(lowest) = lists.min_by_key(|it| it.height()).cloned() else {
                break;
            };
            self.open(reader, lowest).await?;
            self.expire(now);
        }
        Ok(())
    }

    /// Turns the manifest's choice of a merge into one of segments alone, or into a move. It opens
    /// the lists above its inputs and in its way.
    pub async fn prepare(&mut self, reader: &Reader, choice: Merge) -> Result<Merge> {
        if choice.into == 0 {
            return Ok(choice);
        }
        let merge = refine(reader, &self.manifest, choice).await?;
        let (tree, range) = (merge.newer[0].tree(), hull(&merge.newer));
        let is_in_the_way = |it: &&Segment| {
            (it.list.is_some() && it.tree() == tree && it.name != merge.newer[0].name)
                && (merge.into - 1..=merge.into).contains(&it.level)
                && range.as_ref().is_some_and(|range| it.overlaps(range))
        };
        while let Some(list) = self.manifest.segments.iter().find(is_in_the_way).cloned() {
            self.open(reader, list).await?;
        }
        Ok(merge)
    }

    /// Puts the segments that were `found` in the place of a lost `list`, if that is still listed. Those
    /// that overlap others go to level 0.
    pub async fn relist(
        &mut self,
        reader: &Reader,
        list: Segment,
        mut found: Vec<Segment>,
    ) -> Result<()> {
        let mut passed_over = HashSet::new();
        let level = loop {
            let mut entries = self.manifest.segments.iter();
            if let Some(at_top) = entries.clone().find(|it| it.name == list.name) {
                break at_top.level;
            }
            let may_be_above = |it: &&Segment| {
                (it.height() > list.height() && it.encloses(&list) && it.may_list(list.name))
                    && !passed_over.contains(&it.name)
            };
            let Some(above) = entries.find(may_be_above).cloned() else {
                return Ok(());
            };
            match reader.list(&above, &|| true).await? {
                Some(_) => self.open(reader, above).await?,
                None => _ = passed_over.insert(above.name),
            }
        };
        (self.manifest).note_found(&list, found.iter().map(|it| it.ids).sum());
        found.sort_by_key(|it| it.last);
        let mut end = None;
        for segment in &mut found {
            if end < Some(segment.first) {
                (segment.level, end) = (level, Some(segment.last));
            }
        }
        tracing::warn!(object = %list.name, segments = found.len(), "a list of stored ids was lost in both copies, and has been made again from its segments");
        self.replace(HashSet::from([list.name]), found);
        Ok(())
    }

    async fn open(&mut self, reader: &Reader, list: Segment) -> Result<()> {
        let entries = entries_of(reader, &list).await?;
        self.replace(HashSet::from([list.name]), entries);
        Ok(())
    }

    /// Writes lists until no level has more than `entries_max` entries of any height.
    pub async fn fold(
        &mut self,
        reader: &Reader,
        entries_max: usize,
        new_name: &mut (dyn FnMut() -> SegmentName + Send),
    ) -> Result<()> {
        while let Some(run) = run_to_fold(&self.manifest, entries_max) {
            let count = (run.len() / entries_max).max(1);
            let upload = |entries: &[Segment]| {
                let (name, entries) = (new_name().for_list(), entries.to_vec());
                async move { reader.upload(SegmentWriter::list(name, entries)).await }.boxed()
            };
            let uploads = run
                .chunks(run.len().div_ceil(count))
                .map(upload)
                .collect_vec();
            let lists = stream::iter(uploads).buffered(LISTS_AT_ONCE_MAX);
            let lists = lists.try_collect().await?;
            self.manifest
                .replace(&run.iter().map(|it| it.name).collect(), lists);
            self.has_changed = true;
        }
        Ok(())
    }
}

/// Of the lowest height of which some level has too many entries, the run that has most. It takes
/// in the lower entries that lie among them.
pub(super) fn run_to_fold(manifest: &Manifest, entries_max: usize) -> Option<Vec<Segment>> {
    let mut counts = BTreeMap::<_, usize>::new();
    let entries = manifest.segments.iter();
    for it in entries.filter(|it| it.level > 0 && !it.is_legacy()) {
        *counts
            .entry((it.height(), it.tree(), it.level))
            .or_default() += 1;
    }
    let ((height, tree, level), _) = counts.into_iter().find(|it| it.1 > entries_max)?;
    let level = manifest.level(tree, level);
    let count = |run: &&[Segment]| run.iter().filter(|it| it.height() == height).count();
    let runs = level.split(|it| it.height() > height);
    runs.max_by_key(count).map(<[_]>::to_vec)
}

/// Goes down both levels together, and at each height chooses again what rewrites least. What a
/// tall list overlaps says little of what any one segment beneath it does.
async fn refine(reader: &Reader, manifest: &Manifest, mut merge: Merge) -> Result<Merge> {
    let (tree, into) = (merge.newer[0].tree(), merge.into);
    let mut older = manifest.level(tree, into);
    let mut choices = match into {
        1 => merge.newer.clone(),
        _ => manifest.level(tree, into - 1),
    };
    while !merge.older.is_empty() {
        let height = choices.iter().map(Segment::height).max().unwrap_or(0);
        loop {
            older = overlapped_by(&choices, &older).to_vec();
            if older.iter().all(|it| it.height() <= height) {
                break;
            }
            older = open_above(reader, older, height).await?;
        }
        merge = match into {
            1 => Merge::of(&choices, &older, into),
            _ => Merge::cheapest(&choices, &older, into).expect("there is a choice"),
        };
        if merge.inputs().all(|it| it.list.is_none()) {
            break;
        }
        choices = open_above(reader, merge.newer.clone(), 0).await?;
    }
    Ok(merge)
}

/// `entries`, with what each of those above `height` lists in its place.
async fn open_above(reader: &Reader, entries: Vec<Segment>, height: u8) -> Result<Vec<Segment>> {
    let open = |entry: Segment| {
        let entries = async move {
            if entry.height() > height {
                entries_of(reader, &entry).await
            } else {
                Ok(vec![entry])
            }
        };
        entries.boxed()
    };
    let opened = entries.into_iter().map(open).collect_vec();
    let opened = stream::iter(opened).buffered(LISTS_AT_ONCE_MAX);
    opened.try_concat().await
}

async fn entries_of(reader: &Reader, list: &Segment) -> Result<Vec<Segment>> {
    let footer = reader.list(list, &|| true).await?;
    let mut entries = footer.ok_or_else(|| lost(list.name))?.entries.clone();
    entries.iter_mut().for_each(|it| it.level = list.level);
    Ok(entries)
}

/// The outcome of a walk down the lists.
#[derive(Default)]
pub(super) struct Walk {
    pub found: Vec<Segment>,
    /// A list on the way that is lost, and so may have more.
    pub lost: Option<SegmentName>,
}

/// The entries of those of `names` that are beneath `manifest`.
pub(super) async fn locate(
    reader: &Reader,
    manifest: &Manifest,
    mut names: BTreeSet<SegmentName>,
) -> Result<Walk> {
    let at_top = manifest.segments.iter().filter(|it| names.remove(&it.name));
    let at_top = at_top.cloned().collect_vec();
    let may_list_one = |it: &Segment| {
        let began = it.list.map(|list| list.began.0).unwrap_or_default();
        let next = names.range(SegmentName { began, unique: 0 }..).next();
        next.is_some_and(|name| it.may_list(*name))
    };
    let is_wanted = |it: &Segment| names.contains(&it.name) || may_list_one(it);
    let mut walk = walk(reader, manifest, &is_wanted).await?;
    walk.found.retain(|it| names.contains(&it.name));
    walk.found.extend(at_top);
    Ok(walk)
}

/// The entries that are wanted, of the manifest and of the lists among those.
pub(super) async fn walk(
    reader: &Reader,
    manifest: &Manifest,
    is_wanted: Test<'_>,
) -> Result<Walk> {
    let wanted =
        |entries: &[Segment]| Vec::from_iter(entries.iter().filter(|it| is_wanted(it)).cloned());
    let read = |list: Segment| {
        let entries = async move {
            let footer = reader.list(&list, &|| true).await?;
            Ok((list.name, footer.map(|it| wanted(&it.entries))))
        };
        entries.boxed()
    };
    let (mut walk, mut tier) = (Walk::default(), wanted(&manifest.segments));
    while !tier.is_empty() {
        let lists = tier.iter().filter(|it| it.list.is_some());
        let reads = lists.cloned().map(read).collect_vec();
        walk.found.append(&mut tier);
        let mut reads = stream::iter(reads).buffered(LISTS_AT_ONCE_MAX);
        while let Some((name, entries)) = reads.try_next().await? {
            match entries {
                Some(entries) => tier.extend(entries),
                None => walk.lost = Some(name),
            }
        }
    }
    Ok(walk)
}
