//! Gives an upload's requests back, so that they can be decided as if they arrived now.

use stratum_model::{Delivery, Nanos};

use super::{FileIds, RequestIds};
use crate::{Id, IdKind, Identity, Part, Shape, evidence::Row};

/// What a file's row says of its record.
#[derive(Clone, Copy)]
pub struct UploadedRow<'a> {
    pub time: Nanos,
    pub service: &'a str,
    pub level: Option<&'a str>,
    pub delivery: Option<Delivery>,
}

/// As in [`RequestIds::ties`].
pub(super) fn tie_of(part: &Part) -> Option<(u32, Id, u32)> {
    let Shape::Tie {
        has_identity,
        is_certain,
        copies,
    } = part.shape
    else {
        return None;
    };
    Some((
        part.rows.start,
        part.id,
        4 * copies + 2 * u32::from(has_identity) + u32::from(is_certain),
    ))
}

impl FileIds {
    /// The requests of a file that [stands alone](Self::stands_alone), and has these `rows`, one for
    /// [each record](Self::by_record). They lack the halves of their pairs and their rejected neighbours.
    pub fn identities(&self, mut rows: &[UploadedRow]) -> Vec<Identity> {
        let of_request = |request: &RequestIds| {
            let rows = rows
                .split_off(..request.rows as usize)
                .expect("its ids fit the file");
            request.identity(rows)
        };
        self.requests.iter().map(of_request).collect()
    }
}

impl RequestIds {
    fn identity(&self, uploaded: &[UploadedRow]) -> Identity {
        let mut identity = Identity::default();
        identity.rows = match self.details.0.is_empty() {
            true => uploaded
                .iter()
                .map(|it| self.row_without_details(it.time))
                .collect(),
            false => self.details.0.clone(),
        };
        identity.joins.clone_from(&self.joins);
        for at in self.joins.iter().map(|it| it.row as usize) {
            identity.rows[at].time = uploaded[at].time;
        }
        for part in &self.ids.0 {
            let shape = match part.shape {
                _ if part.kind == IdKind::Request => {
                    identity.request = Some(part.id);
                    continue;
                }
                Shape::Pair if part.rows.len() != 2 => continue,
                _ if part.rows.is_empty() => continue,
                Shape::Named if self.details.0.is_empty() && !self.receipt.notes.has_holes => {
                    let row = &mut identity.rows[part.range().start];
                    (row.names_itself, row.is_findable) = (true, true);
                    Shape::Named
                }
                Shape::Named if !identity.rows[part.range().start].names_itself => {
                    Shape::Place { is_certain: true }
                }
                shape => shape,
            };
            identity.parts.push(Part {
                shape,
                ..part.clone()
            });
        }
        identity
            .parts
            .extend(self.ties.iter().map(|&(row, id, flags)| Part {
                kind: IdKind::Block,
                id,
                shape: Shape::Tie {
                    has_identity: flags & 2 != 0,
                    is_certain: flags & 1 != 0,
                    copies: flags / 4,
                },
                rows: row..row + 1,
                is_short_lived: false,
            }));
        let ends = identity
            .blocks()
            .flat_map(|it| [it.rows.start, it.rows.end]);
        let ends = std::collections::BTreeSet::from_iter(ends.chain([self.rows]));
        identity.block_ends = ends.into_iter().filter(|it| *it > 0).collect();
        // The file does not keep its records' hashes. These tell as well which of them are equal.
        let base = identity.request.map_or(0, |it| it.hash as u64);
        let hash = |row: u32| base.wrapping_add(row.into()) | 1 << 63;
        identity.record_hashes = (0..self.rows).map(hash).collect();
        for &(first, row) in &self.twins {
            identity.record_hashes[row as usize] = hash(first);
        }
        identity.key_hash = uploaded.iter().find_map(|it| match it.delivery {
            Some(Delivery::Key(hash)) => Some(hash),
            _ => None,
        });
        (identity.has_idempotency_key, identity.has_holes) =
            (self.has_key, self.receipt.notes.has_holes);
        (identity.refused, identity.ranks) = (self.refused.clone(), self.ranks.clone());
        (identity.twins, identity.scattered_pairs) =
            (self.twins.clone(), self.scattered_pairs.clone());
        identity.note_rows(uploaded.iter().map(|it| (it.service, it.level)));
        identity
    }

    fn row_without_details(&self, time: Nanos) -> Row {
        let is_stamped = self.stamp(0).is_some();
        Row {
            time,
            clock: if is_stamped { 0 } else { time },
            is_stamped,
            ..Row::default()
        }
    }
}
