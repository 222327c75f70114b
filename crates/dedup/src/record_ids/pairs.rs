//! The ids within a block: of records that name themselves, of pairs of neighbours, and of the halves
//! of pairs.

use ahash::AHashMap;
use stratum_model::MINUTE;

use super::{Block, Identity, IdentityBuilder, PARTS_MAX, Part, Record, Shape, TooManyIds, id};
use crate::{
    Id, IdKind,
    digest::{Hasher, Tag},
    evidence::Row,
};

/// Neighbours that are no further apart get no halves, which spares nearly all logs two more ids. If
/// only one of them is refused, the other is within this time of being refused too.
const NEAR: u64 = MINUTE as u64;

/// For each accepted log of `block` with a neighbour that is far from it in time: its place among
/// the accepted records, and the id of its half of that pair. No verdict changes that id.
pub(super) fn halves(hasher: &mut Hasher, block: &Block, has_identity: bool) -> Vec<(usize, Id)> {
    let (Block { rows, records, .. }, mut halves) = (block, Vec::new());
    let mut accepted_before = 0;
    for last in (1..records.len()).take_while(|_| has_identity) {
        let pair = [last - 1, last];
        let places =
            [0, records[last - 1].is_accepted.into()].map(|it: usize| accepted_before + it);
        accepted_before = places[1];
        if rows[last].time.abs_diff(rows[last - 1].time) <= NEAR
            || pair.iter().any(|&at| !records[at].has_time)
        {
            continue;
        }
        for (side, at) in pair.into_iter().enumerate() {
            if records[at].is_accepted && !rows[at].names_itself {
                let words = [records[last - 1].hash, records[last].hash, side as u128];
                let hash = hasher.combine(Tag::HalfPair, words);
                halves.push((places[side], Id::new(IdKind::Record, rows[at].time, hash)));
            }
        }
    }
    halves
}

/// For each log without a uid that equals an earlier one of `records`: the place of the first such
/// log, and its own. In the order of the latter.
fn later_copies(records: &[Record], rows: &[Row]) -> Vec<(u32, u32)> {
    // Equal logs have equal times, so there are none among times that rise.
    if rows.is_sorted_by(|a, b| a.clock < b.clock) {
        return Vec::new();
    }
    let mut first_places = AHashMap::new();
    let logs = (0..).zip(records).zip(rows).filter(|it| !it.1.names_itself);
    let with_first = logs.map(|((at, record), _)| {
        let hash = { record.hash }.to_le_bytes();
        (*first_places.entry(hash).or_insert(at), at)
    });
    with_first.filter(|(first, at)| first != at).collect()
}

impl IdentityBuilder {
    /// Gives ids to those records of a `block` that name themselves, and to the other pairs.
    pub(super) fn add_records(
        &mut self,
        block: &Block,
        mut halves: Vec<(usize, Id)>,
        first_row: u32,
        group: u32,
    ) -> Result<(), TooManyIds> {
        let (records, has_pairs) = (&block.records, !self.identity.requires_certainty);
        let has_key = self.identity.has_idempotency_key;
        let Identity {
            rows,
            parts,
            record_hashes,
            ..
        } = &mut self.identity;
        let rows = &rows[first_row as usize..];
        if (has_pairs || has_key) && !rows.iter().all(|it| it.names_itself) {
            record_hashes.resize(first_row as usize, 0);
            record_hashes.extend(records.iter().map(|it| it.hash as u64));
        }
        let mut copies = later_copies(records, rows);
        // A half has no number of its occurrence, so it stands only for the first copy of its line.
        halves.retain(|(at, _)| copies.binary_search_by_key(at, |it| it.1 as usize).is_err());
        let mut halves = halves.into_iter().peekable();
        let has_room_for_halves = parts.len() + 3 * records.len() <= PARTS_MAX;
        let mut occurrences = AHashMap::with_capacity(records.len().min(PARTS_MAX));
        let mut repeats = Vec::new();
        for last in 0..records.len() {
            let pair = last.checked_sub(1).map(|first| (Shape::Pair, first));
            let pair =
                pair.filter(|&(_, first)| !(rows[first].names_itself && rows[last].names_itself));
            let pair = pair.filter(|_| has_pairs);
            let named = rows[last].names_itself.then_some((Shape::Named, last));
            for (shape, first) in pair.into_iter().chain(named) {
                let (records, rows) = (&records[first..=last], &rows[first..=last]);
                let hash = match records {
                    [record] => record.hash,
                    _ => (self.hasher).combine(Tag::Pair, records.iter().map(|it| it.hash)),
                };
                let start = first_row + first as u32;
                let entry = occurrences.entry(hash.to_le_bytes());
                let (before, earliest) = entry.or_insert((0u32, start));
                if *before > 0 {
                    repeats.extend((shape == Shape::Pair).then_some((*earliest, start)));
                }
                if let Some(keyed) = self.keyed.as_mut().filter(|_| shape == Shape::Named) {
                    keyed.add_name(hash, parts.len());
                }
                let hash = self.hasher.occurrence(hash, before);
                let times = std::iter::zip(records, rows).filter(|(record, _)| record.has_time);
                let newest = times.map(|(_, row)| row.time).max();
                let kind = if records.iter().all(|record| record.has_time) {
                    IdKind::Record
                } else {
                    IdKind::Block
                };
                parts.push(Part {
                    kind,
                    id: id(kind, newest, records[0].neighbourhood, hash),
                    shape,
                    group,
                    rows: start..first_row + last as u32 + 1,
                    is_short_lived: shape == Shape::Named
                        && rows[0].is_findable
                        && block.states_service,
                });
            }
            while let Some((_, id)) = halves.next_if(|it| it.0 == last && has_room_for_halves) {
                let row = first_row + last as u32;
                parts.push(Part {
                    kind: IdKind::Record,
                    id,
                    shape: Shape::Pair,
                    group,
                    rows: row..row + 1,
                    is_short_lived: false,
                });
            }
            if parts.len() > PARTS_MAX {
                return Err(TooManyIds);
            }
        }
        self.note_scattered_pairs(repeats);
        copies.sort_unstable();
        for of_line in copies.chunk_by(|a, b| a.0 == b.0) {
            let first = of_line[0].0;
            let places = std::iter::once(first).chain(of_line.iter().map(|it| it.1));
            (self.identity.twins).extend(places.map(|at| (first_row + first, first_row + at)));
        }
        Ok(())
    }

    /// `repeats` has the first rows of a pair's earliest occurrence and of a later one, for each of those.
    fn note_scattered_pairs(&mut self, mut repeats: Vec<(u32, u32)>) {
        repeats.sort_unstable();
        for of_pair in repeats.chunk_by(|a, b| a.0 == b.0) {
            let (earliest, last) = of_pair[of_pair.len() - 1];
            if (last - earliest) as usize > of_pair.len() {
                let starts = std::iter::once(earliest).chain(of_pair.iter().map(|it| it.1));
                let scattered = starts.map(|start| (start, last));
                self.identity.scattered_pairs.extend(scattered);
            }
        }
    }
}
