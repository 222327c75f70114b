//! Makes one row of the lines of a log, once it is decided which of them are new.
//!
//! The row is that of the first new line, with the bodies and the ids of the others added, and their reasons for masking.

use std::{collections::HashMap, ops::BitOr};

use bytes::Bytes;
use stratum_dedup::{FileIds, Join, PartlyStoredLog};
use stratum_format::{AttributeMap, Fixed, Row, Rows};
use stratum_mask::{Kinds, MARK_KEY};
use stratum_model::Entry;

const MISFIT: &str = "its ids do not fit its rows";

/// What is `kept` of one request's rows, which run on through its `parts`, with its `logs` joined as in
/// [`Identity::joined_logs`](stratum_dedup::Identity::joined_logs). None of the parts is left empty.
pub(crate) fn keep(
    parts: Vec<Rows>,
    kept: Option<Vec<bool>>,
    logs: &[(u32, Vec<Join>)],
) -> Vec<Rows> {
    if kept.is_none() && logs.is_empty() {
        return parts;
    }
    let mut kept = kept.unwrap_or_else(|| vec![true; parts.iter().map(Rows::len).sum()]);
    let lines = parts.iter().flat_map(Rows::iter);
    let lines = Vec::from_iter(lines.take_while(|_| !logs.is_empty()));
    let (mut texts, mut marks) = (HashMap::new(), HashMap::new());
    for (first, further) in logs {
        let line = |row: u32| lines[row as usize];
        let body = further
            .iter()
            .map(|it| (it.line_feeds, body_of(line(it.row))));
        let rows = [*first].into_iter().chain(further.iter().map(|it| it.row));
        let name = rows.filter_map(|it| line(it).record_name()).collect();
        let body = join(body_of(line(*first)), body);
        let columns = [(Fixed::Body, body), (Fixed::RecordName, name)];
        texts.insert(*first as usize, columns);
        let of_further = further
            .iter()
            .filter_map(|it| masked_kinds(line(it.row)))
            .reduce(BitOr::bitor);
        let kinds = of_further.map(|it| it | masked_kinds(line(*first)).unwrap_or_default());
        marks.extend(kinds.map(|it| (*first as usize, it.names())));
        further.iter().for_each(|it| kept[it.row as usize] = false);
    }
    let mut end = 0;
    let select = |part: &Rows| {
        let rows = end..end + part.len();
        end = rows.end;
        let texts = (rows.clone().filter(|&it| kept[it]).enumerate())
            .filter_map(|(at, row)| Some(texts.remove(&row)?.map(|it| (at, it.0, it.1))));
        let marks = (rows.clone().filter(|&it| kept[it]).enumerate())
            .filter_map(|(at, row)| Some((at, marks.remove(&row)?)));
        let kept = &kept[rows];
        (kept.contains(&true)).then(|| {
            part.select(kept)
                .with_texts(texts.flatten())
                .with_attribute(MARK_KEY, marks)
        })
    };
    parts.iter().filter_map(select).collect()
}

/// The `parts` of one request, where each of its partly stored `logs` has only its other lines. One in which masking has
/// changed the line feeds stays whole, since it is better to store a line twice than never.
pub(crate) fn without_stored_lines(parts: Vec<Rows>, logs: &[PartlyStoredLog]) -> Vec<Rows> {
    if logs.is_empty() {
        return parts;
    }
    let mut end = 0;
    let cut = |part: Rows| {
        let rows = end..end + part.len();
        end = rows.end;
        let own = logs.iter().filter(|it| rows.contains(&(it.row as usize)));
        let bodies = Vec::from_iter(own.filter_map(|log| {
            let at = log.row as usize - rows.start;
            let lines = Vec::from_iter(
                body_of(part.row(at))
                    .split('\n')
                    .filter(|it| !it.is_empty()),
            );
            let new = std::iter::zip(&lines, &log.is_stored)
                .filter(|it| !it.1)
                .map(|it| it.0);
            (lines.len() == log.is_stored.len())
                .then(|| (at, Fixed::Body, itertools::join(new, "\n")))
        }));
        part.with_texts(bodies)
    };
    parts.into_iter().map(cut).collect()
}

/// For a flushed file of which some records are `repeats`: what is left of the body of each row that has both such lines
/// and others, by the place at which it was given to the file.
///
/// # Errors
///
/// If the file is damaged.
pub fn rest_of_bodies(
    entry: &Entry,
    whole: &Bytes,
    repeats: &[bool],
) -> Result<HashMap<usize, String>, Box<dyn std::error::Error + Send + Sync>> {
    let mut bodies = HashMap::new();
    if !repeats.contains(&true) {
        return Ok(bodies);
    }
    let lineage = stratum_format::describe(&entry.object, whole)?.lineage;
    let ids: FileIds = stratum_wire::decode(&lineage.ids)?;
    let records = Vec::from_iter(ids.joins_of_records().zip(repeats.iter().copied()));
    let logs = Vec::from_iter(records.chunk_by(|_, next| next.0.is_some()));
    let (parts, places) = stratum_format::given_rows(entry, whole)?;
    for (row, place) in parts.iter().flat_map(Rows::iter).zip(places) {
        let lines = logs.get(place).ok_or(MISFIT)?;
        if lines.iter().any(|it| it.1 != lines[0].1) {
            bodies.insert(place, rest_of_body(body_of(row), lines).ok_or(MISFIT)?);
        }
    }
    Ok(bodies)
}

/// Each of the body's `lines` says whether it is a repeat. `None` if they are not those of this body.
fn rest_of_body(mut body: &str, lines: &[(Option<Join>, bool)]) -> Option<String> {
    let mut kept = Vec::new();
    for &(line, is_repeat) in lines.iter().rev() {
        let (line_feeds, bytes) =
            line.map_or((0, body.len()), |it| (it.line_feeds, it.bytes as usize));
        let (before, text) = body.split_at_checked(body.len().checked_sub(bytes)?)?;
        body = before.get(..before.len().checked_sub(line_feeds as usize)?)?;
        kept.extend((!is_repeat).then_some((line_feeds, text)));
    }
    Some(join(kept.pop()?.1, kept.into_iter().rev()))
}

/// `None` unless something of the `row` was masked.
fn masked_kinds(row: Row<'_>) -> Option<Kinds> {
    row.seal()?;
    let mut attributes = row.attributes(AttributeMap::Attributes);
    let mark = attributes.find(|it| row.key(AttributeMap::Attributes, it.0) == MARK_KEY)?;
    Some(Kinds::named(mark.1))
}

fn body_of(row: Row<'_>) -> &str {
    row.text(Fixed::Body).unwrap_or_default()
}

fn join<'a>(first: &str, further: impl Iterator<Item = (u32, &'a str)>) -> String {
    let mut body = first.to_owned();
    for (line_feeds, text) in further {
        body.extend(std::iter::repeat_n('\n', line_feeds as usize));
        body.push_str(text);
    }
    body
}
