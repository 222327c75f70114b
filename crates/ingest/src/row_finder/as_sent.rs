//! Compares the logs that a parser has made with stored rows and tombstones, whichever release has read those.
//!
//! | a tombstone at the service and time of a line | stops |
//! |---|---|
//! | has a mark of what was sent | those very lines, however they are joined and parsed now |
//! | has none, and equals a row of the request | that row (`stratum_dedup::EqualRows`) |
//! | has none, and equals no row | every log there if that time [`is_precise`], and the lines that may have continued it |
//!
//! The last is a doubt that nothing can resolve, since a tombstone has no text. It arises only in a store that was once
//! below feature level 4, and the sender is told of each log. At a coarser time the log is stored.

use std::collections::{BTreeSet, HashMap, HashSet};

use itertools::Itertools;
use stratum_dedup::{
    Fingerprint, FirstLine, RecordName, SentLines, SentMark, SentMarks, Sought, StoredRowIds,
};
use stratum_format::{AttributeMap, Fixed, Row};
use stratum_model::Nanos;

use super::wanted::Key;

/// A tombstone, as a search holds it.
#[derive(Clone, Copy)]
pub(super) struct Purged {
    pub key: Key,
    pub fingerprint: Fingerprint,
    pub content: u64,
    pub mark: Option<SentMark>,
}

/// Whether a `time` is finer than a millisecond. Different logs often share a coarser one.
pub(super) fn is_precise(time: Nanos) -> bool {
    time % 1_000_000 != 0
}

/// What a stored `row` shows of the lines that were sent for it, if a parser may have made it. A row that gives its ids
/// back is never taken by its body, since those tell it from other logs.
pub(super) fn first_line(row: Row<'_>) -> Option<FirstLine<'_>> {
    let name = row.record_name().unwrap_or_default();
    let mark = SentMarks::of(RecordName(name).sent_hashes()).of_all();
    let body = || {
        let may_be_parsed = row.seal().is_none() && row.integer(Fixed::ObservedTime).is_none();
        // Under a key, the ids do not follow from the uid.
        let is_named = !name.is_empty() || shows_uid(row) && row.delivery().is_none();
        (may_be_parsed && !is_named).then(|| row.text(Fixed::Body))?
    };
    mark.map(FirstLine::Marked)
        .or_else(|| body().map(FirstLine::OfBody))
}

/// Whether a `row` has a uid, as the fingerprint in its tombstone would say in any release.
pub(crate) fn shows_uid(row: Row) -> bool {
    let mut attributes = row.attributes(AttributeMap::Attributes);
    attributes.any(|(key, value)| {
        row.key(AttributeMap::Attributes, key) == StoredRowIds::UID_KEY && !value.is_empty()
    })
}

/// One line of a sought row, under one service and time at which it may have been stored.
pub(super) struct Place {
    pub line: usize,
    pub key: Key,
    pub time: Nanos,
    pub shows_uid: bool,
}

/// The rows that the `tombstones` stop, of a request with these lines. `sought` has its rows that lie at any of them.
pub(super) fn purged_rows(
    sent: &SentLines,
    places: impl Iterator<Item = Place>,
    sought: &[Sought],
    tombstones: &[Purged],
) -> Vec<u32> {
    if sent.lines.is_empty() || tombstones.is_empty() {
        return Vec::new();
    }
    let marks =
        HashSet::<_>::from_iter(tombstones.iter().filter_map(|it| Some((it.key, it.mark?))));
    let mut lengths = HashMap::<_, BTreeSet<_>>::new();
    for (key, mark) in &marks {
        lengths
            .entry((*key, mark.first))
            .or_default()
            .insert(mark.lines);
    }
    let forms =
        [0, 1].map(|form| SentMarks::of((0..sent.lines.len()).map(|it| sent.hashes(it)[form])));
    let in_doubt = match sent.may_meet_unhashed_rows {
        true => unexplained(sought, tombstones),
        false => HashSet::new(),
    };
    // For each line, how many from it on are stopped. One that is in doubt takes along those that may continue it.
    let mut stopped = vec![(0, false); sent.lines.len()];
    for Place {
        line,
        key,
        time,
        shows_uid,
    } in places
    {
        for (form, hash) in std::iter::zip(&forms, sent.hashes(line)) {
            let lengths = lengths.get(&(key, hash)).into_iter().flatten();
            let runs = lengths.filter_map(|&lines| form.of_run(line, lines));
            let longest = runs.rev().find(|it| marks.contains(&(key, *it)));
            stopped[line].0 = stopped[line].0.max(longest.map_or(0, |it| it.lines));
        }
        stopped[line].1 |= is_precise(time) && in_doubt.contains(&(key, shows_uid));
    }
    let (mut left, mut is_in_doubt) = (0u32, false);
    let lines = std::iter::zip(&sent.lines, stopped).filter(|(line, own)| {
        left = left.saturating_sub(1).max(own.0);
        is_in_doubt = own.1 || is_in_doubt && line.may_continue;
        line.is_accepted && (left > 0 || is_in_doubt)
    });
    lines.map(|it| it.0.row).dedup().collect()
}

/// Where the `tombstones` lie that have no mark and equal no `sought` row, each with whether its row showed a uid.
fn unexplained(sought: &[Sought], tombstones: &[Purged]) -> HashSet<(Key, bool)> {
    let own = || sought.iter().flat_map(Sought::as_purged);
    let hashes = HashSet::<_>::from_iter(own().flat_map(|it| it.0));
    let contents = HashSet::<_>::from_iter(own().filter_map(|it| it.1));
    let is_explained = |it: &Purged| {
        it.mark.is_some()
            || hashes.contains(&it.fingerprint.hash())
            || contents.contains(&it.content)
    };
    let others = tombstones.iter().filter(|it| !is_explained(it));
    others
        .map(|it| (it.key, it.fingerprint.is_name()))
        .collect()
}
