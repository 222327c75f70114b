//! The ids of a try that has *holes*: its refused records cannot be told from its rows by their times.
//!
//! A retention rule refuses by service and level, so it may refuse a record and accept an older one. And
//! a line is refused for the time that a parser finds in it, which may be another in the next try.
//!
//! 1. Such a try gives each row that has no name an id for its *place* in its block, or else in its
//!    request. Places count the refused records too, so they are the same in every try.
//! 2. Its receipts say that it had holes, and cover none of its rows.
//! 3. A try that meets such a receipt takes the ids of its places too, and asks again.
//!
//! Invariant: a receipt covers no record that every try has refused.

use stratum_model::{Signal, Tenant};

use super::{Identity, IdentityBuilder, PARTS_MAX, Part, Shape, TooManyIds, id, sent_time};
use crate::{
    Id, IdKind, Ids, Item, Receipt,
    digest::{Hasher, Tag},
};

impl IdentityBuilder {
    pub(super) fn has_holes(&self) -> bool {
        let Identity {
            rows,
            accepted,
            refused,
            ..
        } = &self.identity;
        self.refused_a_parsed_time
            || !refused.is_empty() && rows.iter().any(|row| !accepted.contains(&row.time))
    }
}

impl Identity {
    /// Takes the ids of its places, if `others` show that another try has had holes. Returns whether it
    /// has gained any, and so must be asked about again.
    pub fn heed_holes(&mut self, others: &Ids) -> Result<bool, TooManyIds> {
        let has_holes = |kind, id| {
            let receipt = others[kind].get(id).and_then(|it| it.1);
            receipt.is_some_and(|it| it.notes.has_holes)
        };
        let needs_places = !self.has_holes
            && (self
                .request
                .is_some_and(|id| has_holes(IdKind::Request, id))
                || (self.parts.iter()).any(|it| it.is_block() && has_holes(it.kind, it.id)));
        if needs_places {
            self.add_places()?;
        }
        Ok(needs_places)
    }

    pub fn has_holes(&self) -> bool {
        self.has_holes
    }

    /// The receipt of the whole request, as it is first stored.
    pub(crate) fn receipt(&self) -> Receipt {
        (Receipt::of(&self.rows).with_holes(self.has_holes))
            .stored_as(self.describe(None, |row| self.as_sent(row)))
    }

    /// The id of one of its parts, as it is first stored.
    pub(crate) fn item(&self, part: &Part) -> Item {
        let (id, receipt) = part.item(&self.rows);
        let complete = |it: Receipt| {
            it.with_holes(self.has_holes && part.is_block())
                .stored_as(self.describe(Some(part), |row| self.as_sent(row)))
        };
        (id, receipt.map(complete))
    }

    pub(super) fn add_places(&mut self) -> Result<(), TooManyIds> {
        if self.request.is_none() {
            return Ok(());
        }
        // What it hashes is keyed already.
        let mut hasher = Hasher::new(&Tenant::default(), Signal::Logs, None);
        let mut places = Vec::new();
        self.visit_places(|row, (within, place), group, is_certain| {
            let hash = hasher.combine(Tag::Place, [within.hash, place as u128]);
            let time = sent_time(&self.rows[row]);
            let kind = time.map_or(IdKind::Block, |_| IdKind::Record);
            places.push(Part {
                kind,
                id: id(kind, time, within.hash as u64, hash),
                shape: Shape::Place { is_certain },
                group,
                rows: row as u32..row as u32 + 1,
                is_short_lived: false,
            });
        });
        if self.parts.len() + places.len() > PARTS_MAX {
            return Err(TooManyIds);
        }
        self.parts.extend(places);
        self.has_holes = true;
        Ok(())
    }

    /// Visits each row that has no name, with its block or request and its place there, its group, and whether a
    /// match would be certain.
    pub(super) fn visit_places(&self, mut visit: impl FnMut(usize, (Id, usize), u32, bool)) {
        // Without it, no block has an id either.
        let Some(request) = self.request else { return };
        let mut needs_id = Vec::from_iter(self.rows.iter().map(|row| !row.names_itself));
        let mut add = |row: usize, place, group, is_certain| {
            if std::mem::take(&mut needs_id[row]) {
                visit(row, place, group, is_certain);
            }
        };
        let in_request = |row| row + self.refused.partition_point(|&it| it as usize <= row);
        // Backwards, so that a block which is known in any order counts its places as if it were sorted.
        for part in self.parts.iter().rev().filter(|it| it.is_block()) {
            let (rows, is_certain) = (part.range(), self.is_certain(&self.rows[part.range()]));
            for row in rows.clone() {
                let place = match part.shape {
                    Shape::Block { refused_before } => {
                        refused_before as usize + in_request(row) - in_request(rows.start)
                    }
                    _ => self.ranks[row] as usize,
                };
                add(row, (part.id, place), part.group, is_certain);
            }
        }
        let is_certain = self.is_certain(&self.rows);
        (0..self.rows.len()).for_each(|row| add(row, (request, in_request(row)), 0, is_certain));
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;
    use stratum_model::{Log, Origin, Rejection};

    use super::*;
    use crate::{FileIds, Selection};

    /// Four logs out of the order of their times, of which a rule refuses those that are not in the `mask`.
    fn attempt(way: &str, mask: usize) -> Identity {
        let key = way.contains("key").then_some(&b"key"[..]);
        let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, key);
        for (at, rank) in [2, 1, 3, 4].into_iter().enumerate() {
            let time = rank
                * if way.contains("coarse") {
                    1_000_000
                } else {
                    1003
                };
            let uid = ("log.record.uid".into(), ["a", "b", "c", "d"][at].into());
            let log = Log {
                time: if way.contains("parsed") { 0 } else { time },
                attributes: Vec::from_iter((way == "uids").then_some(uid)),
                ..Log::default()
            };
            let verdict = (mask >> at & 1 == 1).then_some(());
            builder.add_log(
                &Origin::default(),
                &log,
                time,
                verdict.ok_or(Rejection::TooOld),
            );
        }
        builder.finish().unwrap()
    }

    #[test]
    fn each_record_is_stored_by_the_first_try_that_accepts_it() {
        let ways = ["plain", "uids", "key", "key, coarse", "key, parsed"];
        for (way, first, second, is_recovered) in iproduct!(ways, 1..16, 1..16, [false, true]) {
            let (mut ids, mut stored) = (Ids::default(), 0);
            for mask in [first, second, 15] {
                let mut request = attempt(way, mask);
                request.heed_holes(&ids).unwrap();
                let selection = Selection::of(&[&request], &ids);
                let accepted = (0..4).filter(|at| mask >> at & 1 == 1);
                let new = Vec::from_iter(accepted.map(|at| stored >> at & 1 == 0));
                let kept = selection.kept_rows[0].clone();
                assert_eq!(
                    kept.unwrap_or(vec![true; new.len()]),
                    new,
                    "{way} {first:04b} {second:04b}"
                );
                stored |= mask;
                ids = ids.merged(&match is_recovered {
                    true => FileIds::of(&[&request], &selection, None).to_ids_beside(&ids),
                    false => Ids::clone(&selection.ids),
                });
            }
        }
    }
}
