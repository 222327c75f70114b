//! Goes through the rows of a merge's inputs in the order of a file.
//!
//! Each row group is a sorted run, and the footers tell where it starts. It is decoded only when the
//! merge gets there, so about one group of each input is in memory at a time. A group that is
//! [copied](super::copy) is passed on at that point instead, out of order with the rows around it.

use stratum_model::TimeRange;

use super::{
    copy::{self, CopiedGroup},
    schema::Schema,
    whole_file::WholeFile,
};
use crate::{
    FormatError, Severities,
    names::first_where,
    rows::{RowRef, SortKey, Source, sorted},
};

/// What comes next.
pub(super) enum Next<'a> {
    Rows(&'a [&'a Source], Vec<RowRef>),
    Group(CopiedGroup<'a>),
}

/// A row group that the merge has not reached.
struct Waiting<'a> {
    /// None of its rows sorts before this.
    start: SortKey<'a>,
    file: &'a WholeFile<'a>,
    group: usize,
    is_copied: bool,
}

/// The next unmerged row of a decoded row group.
struct Cursor {
    source: Source,
    row: usize,
}

/// `may_copy` says whether a group with these times would go into one output whole.
pub(super) fn for_each(
    files: &[WholeFile],
    output: &Schema,
    may_copy: impl Fn(TimeRange) -> bool,
    mut visit: impl FnMut(Next) -> Result<(), FormatError>,
) -> Result<(), FormatError> {
    let mut cursors = Vec::new();
    for waiting in plan(files, output, may_copy) {
        // Whatever is still unread sorts after this group's start. Rows are taken only as far as
        // that finishes some group, so that they come in long runs.
        while let Some(last) =
            first_to_end(&cursors).filter(|&it| cursors[it].last() < waiting.start)
        {
            take_until(&mut cursors, |all, key| key > all[last].last(), &mut visit)?;
        }
        let Waiting { file, group, .. } = waiting;
        if let Some(copied) = waiting
            .is_copied
            .then(|| file.copy(group, output))
            .flatten()
        {
            let service = waiting.start.service;
            take_until(&mut cursors, |_, key| key.service >= service, &mut visit)?;
            visit(Next::Group(copied))?;
        } else {
            let source = Source::new(file.whole_rows(group)?, |map, key| {
                output.layout.slot(map, key)
            });
            cursors.push(Cursor { source, row: 0 });
        }
    }
    while let Some(last) = first_to_end(&cursors) {
        take_until(&mut cursors, |all, key| key > all[last].last(), &mut visit)?;
    }
    Ok(())
}

/// Every row group, in the order of their starts.
fn plan<'a>(
    files: &'a [WholeFile],
    output: &Schema,
    may_copy: impl Fn(TimeRange) -> bool,
) -> Vec<Waiting<'a>> {
    let mut all = Vec::new();
    for file in files {
        for (number, group) in file.footer.groups().iter().enumerate() {
            let first = file.footer.first_segment(number);
            all.push(Waiting {
                start: SortKey {
                    service: first.service,
                    is_error: first.severities.meets(Severities::ERRORS),
                    time: first.times.min,
                },
                file,
                group: number,
                is_copied: group.fingerprint != 0
                    && file.footer.has_current_tokens()
                    && group.segments.len() == 1
                    && may_copy(group.times.hull())
                    && copy::fits(&file.footer, number, output),
            });
        }
    }
    all.sort_by_key(|waiting| waiting.start);
    let kind = |it: &Waiting<'a>| (it.start.service, it.start.is_error);
    for alike in all.chunk_by_mut(|a, b| kind(a) == kind(b)) {
        let candidates = Vec::from_iter(alike.iter_mut().filter(|it| it.is_copied));
        let times = candidates
            .iter()
            .map(|it| it.file.footer.groups()[it.group].times.hull());
        let chosen = copy::choose(&Vec::from_iter(times));
        for (candidate, is_chosen) in candidates.into_iter().zip(chosen) {
            candidate.is_copied = is_chosen;
        }
    }
    all
}

fn first_to_end(cursors: &[Cursor]) -> Option<usize> {
    (0..cursors.len()).min_by_key(|&cursor| cursors[cursor].last())
}

/// Visits the rows before the first that `is_beyond`, and drops the cursors that have no more.
fn take_until(
    cursors: &mut Vec<Cursor>,
    is_beyond: impl Fn(&[Cursor], SortKey) -> bool,
    visit: &mut impl FnMut(Next) -> Result<(), FormatError>,
) -> Result<(), FormatError> {
    let tables = cursors
        .iter()
        .map(|cursor| (cursor.source.table(), cursor.row));
    let ready = Vec::from_iter(tables.map(|(table, first)| {
        let is_beyond = |row| is_beyond(cursors, SortKey::of(table, row));
        // The last row is asked first, so that even a damaged group, which is out of order, ends.
        match is_beyond(table.len() - 1) {
            true => (table, first..first_where(first..table.len() - 1, is_beyond)),
            false => (table, first..table.len()),
        }
    }));
    let ends = Vec::from_iter(ready.iter().map(|(_, rows)| rows.end));
    let sources = Vec::from_iter(cursors.iter().map(|cursor| &cursor.source));
    visit(Next::Rows(&sources, sorted(&ready)))?;
    for (cursor, end) in cursors.iter_mut().zip(ends) {
        cursor.row = end;
    }
    cursors.retain(|cursor| cursor.row < cursor.source.table().len());
    Ok(())
}

impl Cursor {
    fn last(&self) -> SortKey<'_> {
        SortKey::of(self.source.table(), self.source.table().len() - 1)
    }
}
