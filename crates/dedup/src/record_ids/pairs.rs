//! The ids within a block: of records that name themselves, of pairs of neighbours, and of the
//! pairs of which one try may reject one record and the next accept both.

use ahash::{AHashMap, AHashSet};
use stratum_model::MINUTE;

use super::{
    Block, Identity, IdentityBuilder, Neighbour, PARTS_MAX, Part, Record, Shape, Side, TooManyIds,
    id,
};
use crate::{Id, IdKind, digest::Tag, evidence::Row};

/// Neighbours that are no further apart get no halves, which spares nearly all logs two more ids. If
/// only one of them is refused, the other is within this time of being refused too.
const NEAR: u64 = MINUTE as u64;

/// The kind and the id of one record or of two, whose `hash` is that of all of them.
fn id_of(records: &[Record], rows: &[Row], hash: u128) -> (IdKind, Id) {
    let times = std::iter::zip(records, rows).filter(|(record, _)| record.has_time);
    let kind = match records.iter().all(|record| record.has_time) {
        true => IdKind::Record,
        false => IdKind::Block,
    };
    let newest = times.map(|(_, row)| row.time).max();
    (kind, id(kind, newest, records[0].neighbourhood, hash))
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
    /// For a `block` with pairs, before its rows are added: the halves of its logs' pairs, and their pairs with rejected
    /// neighbours. One that is too large for these gets none.
    pub(super) fn one_sided_pairs(&mut self, block: &Block) -> Vec<Part> {
        let (Block { rows, records, .. }, identity) = (block, &mut self.identity);
        let (mut parts, mut seen) = (Vec::new(), AHashSet::new());
        let mut next_row = identity.rows.len() as u32;
        for last in 1..records.len() {
            let (pair, of_pair) = (&records[last - 1..=last], &rows[last - 1..=last]);
            let first_row = next_row;
            next_row += u32::from(pair[0].is_accepted);
            let is_far = of_pair[0].time.abs_diff(of_pair[1].time) > NEAR
                && pair.iter().all(|it| it.has_time);
            for (own, side, row) in [(0, Side::After, first_row), (1, Side::Before, next_row)] {
                let (other, log) = (pair[1 - own], of_pair[own]);
                if !pair[own].is_accepted
                    || log.names_itself
                    || log.is_stamped
                    || other.is_accepted && !is_far
                {
                    continue;
                }
                let mut add = |(kind, id), shape| {
                    let (rows, is_short_lived) = (row..row + 1, false);
                    parts.extend(seen.insert(id).then_some(Part {
                        kind,
                        id,
                        shape,
                        rows,
                        is_short_lived,
                    }));
                };
                if is_far {
                    let hash = (self.hasher)
                        .combine(Tag::HalfPair, [pair[0].hash, pair[1].hash, own as u128]);
                    add(
                        (IdKind::Record, Id::new(IdKind::Record, log.time, hash)),
                        Shape::Half(side),
                    );
                }
                if !other.is_accepted {
                    let hash = self.hasher.combine(Tag::Pair, [pair[0].hash, pair[1].hash]);
                    // A node that does not count rows would take the rejected log for stored.
                    let is_written = identity.has_links && !is_far;
                    add(
                        id_of(pair, of_pair, hash),
                        Shape::RejectedPair { side, is_written },
                    );
                    let (hash, record) = (other.hash as u64, of_pair[1 - own]);
                    (identity.rejected_neighbours).push((
                        row,
                        side,
                        Neighbour {
                            hash,
                            record,
                            row: None,
                        },
                    ));
                }
            }
        }
        let has_room = identity.parts.len() + parts.len() + 2 * records.len() <= PARTS_MAX;
        if has_room { parts } else { Vec::new() }
    }

    /// Gives ids to those records of a `block` that name themselves, and to the other pairs.
    pub(super) fn add_records(&mut self, block: &Block, first_row: u32) -> Result<(), TooManyIds> {
        let (records, has_pairs) = (&block.records, !self.identity.requires_certainty);
        let (has_key, has_links) = (self.identity.has_idempotency_key, self.identity.has_links);
        let Identity {
            rows,
            parts,
            record_hashes,
            refused,
            ..
        } = &mut self.identity;
        let rows = &rows[first_row as usize..];
        if (has_pairs || has_key) && !rows.iter().all(|it| it.names_itself) {
            record_hashes.resize(first_row as usize, 0);
            record_hashes.extend(records.iter().map(|it| it.hash as u64));
        }
        let mut copies = later_copies(records, rows);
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
                let (kind, id) = id_of(records, rows, hash);
                let are_linked = || {
                    has_links
                        && !rows.iter().any(|it| it.names_itself)
                        && refused.binary_search(&(start + 1)).is_err()
                };
                parts.push(Part {
                    kind,
                    id,
                    shape,
                    rows: start..first_row + last as u32 + 1,
                    is_short_lived: block.states_service
                        && rows.iter().all(|it| it.is_findable)
                        && (shape == Shape::Named || are_linked()),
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
