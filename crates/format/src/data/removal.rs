//! Writes a data file again without some of its rows, for a purge or a retention rule.
//!
//! 1. The footer says which row groups may have such rows. Those are decoded, to count them.
//! 2. The file is merged by itself, leaving them out. Its other full row groups are copied unread.
//!
//! Invariant: no text is left that only the removed rows had. Dictionaries and filters are a row
//! group's own. But the names of attributes are the whole file's, and a copied group inherits them.
//! So if one of those may have lost its last row, nothing is copied.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use stratum_model::{Entry, Region, TimeRange};

use super::{MergeOptions, Segment, merge_files, whole_file::WholeFile};
use crate::{AttributeMap, EncodedFile, FormatError, Row, Severities};

/// Says which rows are to go.
pub trait Removal {
    /// False only if it [removes](Self::removes) none of the segment's rows.
    fn may_touch(&self, segment: &Segment) -> bool;

    fn removes(&self, row: Row) -> bool;
}

/// What is left of a file.
pub struct Remainder {
    /// `None` if no row is.
    pub file: Option<EncodedFile>,
    pub removed_rows: u64,
    pub removed: Region,
}

/// What a merge is to leave out.
pub struct LeftOut<'a> {
    pub(super) removal: &'a dyn Removal,
    pub(super) rows: u64,
    /// The times of the row groups that have those. `None` if no group may be copied.
    groups: Option<Vec<TimeRange>>,
}

impl LeftOut<'_> {
    pub(super) fn spares(&self, group: TimeRange) -> bool {
        self.groups.as_ref().is_some_and(|it| !it.contains(&group))
    }
}

/// `None` if the file has no such row. `group_bytes_max` is as in [`MergeOptions`].
pub fn without_rows(
    entry: &Arc<Entry>,
    whole: &Bytes,
    removal: &dyn Removal,
    group_bytes_max: usize,
) -> Result<Option<Remainder>, FormatError> {
    let (left_out, removed) = find(entry, whole, removal)?;
    if left_out.rows == 0 {
        return Ok(None);
    }
    let mut options = MergeOptions {
        group_bytes_max,
        left_out: Some(&left_out),
        ..MergeOptions::BY_DAY
    };
    if !entry.covered {
        options.window_of = &|_| MergeOptions::LEFT_UNCOVERED;
    }
    let mut files = merge_files(&[(entry.clone(), whole.clone())], &options)?;
    let kept_rows = files.last().map_or(0, |it| it.rows);
    if files.len() > 1 || kept_rows + left_out.rows != entry.rows {
        let (rows, removed) = (entry.rows, left_out.rows);
        let message = format!("{rows} rows less {removed} left {kept_rows}");
        return Err(FormatError::Encode(message));
    }
    Ok(Some(Remainder {
        file: files.pop(),
        removed_rows: left_out.rows,
        removed,
    }))
}

fn find<'a>(
    entry: &Entry,
    whole: &Bytes,
    removal: &'a dyn Removal,
) -> Result<(LeftOut<'a>, Region), FormatError> {
    let file = WholeFile::open(entry, whole)?;
    let segments = file.footer.segments(Severities::of(entry.signal));
    let touched = segments.filter(|it| removal.may_touch(&it.1));
    let (mut rows, mut groups, mut region) = (0, Vec::new(), Region::default());
    let (mut kept_keys, mut removed_keys) = Default::default();
    for group in BTreeSet::from_iter(touched.map(|it| it.0)) {
        let all = file.whole_rows(group)?;
        let verdicts = Vec::from_iter(all.iter().map(|row| removal.removes(row)));
        if !verdicts.contains(&true) {
            continue;
        }
        let removed = || all.iter().zip(&verdicts).filter(|it| *it.1).map(|it| it.0);
        rows += removed().count() as u64;
        groups.push(file.footer.groups()[group].times.hull());
        region = region.union(&Region::of(removed().map(|it| (it.service(), it.time()))));
        add_keys(&mut kept_keys, &all, |row| !verdicts[row]);
        add_keys(&mut removed_keys, &all, |row| verdicts[row]);
    }
    let loses_no_key = std::iter::zip(&removed_keys, &kept_keys).all(|it| it.0.is_subset(it.1));
    let groups = loses_no_key.then_some(groups);
    Ok((
        LeftOut {
            removal,
            rows,
            groups,
        },
        region,
    ))
}

/// The keys that the rows of `files` have, but for those that are `left_out`. `None` if no key is lost.
pub(super) fn keys_kept(
    files: &[WholeFile],
    left_out: &LeftOut,
) -> Result<Option<Keys>, FormatError> {
    if left_out.groups.is_some() {
        return Ok(None);
    }
    let mut keys = Keys::default();
    for file in files {
        for group in 0..file.footer.groups().len() {
            let rows = file.whole_rows(group)?;
            let is_kept = Vec::from_iter(rows.iter().map(|it| !left_out.removal.removes(it)));
            add_keys(&mut keys, &rows, |row| is_kept[row]);
        }
    }
    Ok(Some(keys))
}

/// By attribute map.
pub(super) type Keys = [BTreeSet<String>; 2];

fn add_keys(keys: &mut Keys, rows: &crate::Rows, is_wanted: impl Fn(usize) -> bool) {
    for map in AttributeMap::ALL {
        let pairs = rows.table().attribute_map(map);
        let mut is_seen = vec![false; pairs.keys.len()];
        for row in (0..rows.len()).filter(|&row| is_wanted(row)) {
            (pairs.of_row(row).iter()).for_each(|it| is_seen[it.key as usize] = true);
        }
        let seen = pairs.keys.iter().zip(is_seen).filter(|it| it.1);
        keys[map as usize].extend(seen.map(|it| rows.table().str(*it.0).to_owned()));
    }
}
