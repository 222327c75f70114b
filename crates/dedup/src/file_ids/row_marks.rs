//! What a flushed file's own ids say of each of its rows, for a recovery or an adoption.

use stratum_model::Delivery;

use super::{FileIds, RequestIds};
use crate::{
    IdKind, Ids, Part, Shape,
    evidence::{has_certain_times, may_match_by_chance},
};

impl FileIds {
    /// For each of the file's rows, whether it lies under no id at all.
    pub fn rows_without_ids(&self) -> impl Iterator<Item = bool> {
        self.by_row(self.records_in(|_, _| true))
            .into_iter()
            .map(|has_id| !has_id)
    }

    /// For each of the file's rows, whether it is under one of the `stored` ids: its own, or that of a
    /// request or a block whose receipt takes in all that this try had of it.
    pub fn rows_under(&self, stored: &Ids) -> Vec<bool> {
        let mut all = Vec::new();
        for request in &self.requests {
            let mut rows = vec![false; request.rows as usize];
            for part in request.strong_ids().filter(|it| it.shape != Shape::Pair) {
                let Some((_, receipt)) = stored[part.kind].get(part.id) else {
                    continue;
                };
                let own = request.receipt_of(part);
                if receipt
                    .zip(own)
                    .is_none_or(|(stored, own)| stored.takes_in(&own))
                {
                    rows[part.range()].fill(true);
                }
            }
            let rows = rows.into_iter().enumerate();
            all.extend(rows.filter(|it| request.is_kept(it.0)).map(|it| it.1));
        }
        self.by_row(all)
    }

    /// For each of the file's rows, whether it is a record that is stored elsewhere, given which of them
    /// are `equal` to such a row, with their deliveries. In a block, that takes all its logs or a certain piece.
    pub fn same_records(&self, equal: &[bool]) -> Vec<bool> {
        let equal = self.by_record(if self.has_deliveries { equal } else { &[] });
        let (mut all, mut equal) = (Vec::new(), equal.iter());
        for request in &self.requests {
            let is_equal = |row| request.is_kept(row) && equal.next() == Some(&true);
            let mut rows = Vec::from_iter((0..request.rows as usize).map(is_equal));
            let (details, parts) = (&request.details.0, request.ids.0.iter());
            let is_block = |it: &&Part| matches!(it.shape, Shape::Block { .. });
            for block in parts.filter(is_block).filter(|it| it.kind == IdKind::Block) {
                let unnamed = block.range().filter(|&at| !details[at].names_itself);
                let places = Vec::from_iter(unnamed.clone().filter(|&at| rows[at]));
                let evidence = Vec::from_iter(places.iter().map(|&at| details[at]));
                let pieces = places.chunk_by(|a, b| a + 1 == *b).count();
                let is_piece = has_certain_times(&evidence)
                    && !may_match_by_chance(pieces, !request.twins.is_empty());
                if places.len() < unnamed.count() && !is_piece {
                    places.into_iter().for_each(|at| rows[at] = false);
                }
            }
            let rows = rows.into_iter().enumerate();
            all.extend(rows.filter(|it| request.is_kept(it.0)).map(|it| it.1));
        }
        self.by_row(all)
    }

    /// For each of the file's [records](Self::by_row), whether it names itself by one of the `named` ids, at whatever time.
    pub fn records_named_in(&self, named: &Ids) -> Vec<bool> {
        self.records_in(|_, part| part.shape == Shape::Named && named[part.kind].contains(part.id))
    }

    /// Those of the rows that came under a key, in a block without an identity.
    pub fn deliveries_of_keyed_requests(&self) -> Vec<Delivery> {
        let parts = self
            .requests
            .iter()
            .filter(|it| it.has_key)
            .flat_map(|it| &it.ids.0);
        let requests = parts.filter(|it| it.kind == IdKind::Request);
        requests
            .map(|it| Delivery::Request(it.id.hash as u32))
            .collect()
    }

    /// Whether any record that names itself could be stored under another time.
    pub fn has_timeless_names(&self) -> bool {
        let mut parts = self.requests.iter().flat_map(RequestIds::strong_ids);
        parts.any(|it| it.shape == Shape::Named && it.id.is_timeless())
    }

    /// Whether a commit of it can neither double a row, however that is sent again, nor vouch for one
    /// that it lacks: it has all rows of its requests, and each has a key, or an id of its own or of its block.
    pub fn stands_alone(&self) -> bool {
        let is_known = |request: &RequestIds, it: &Part| {
            (request.has_key || it.kind != IdKind::Request) && it.shape != Shape::Pair
        };
        !self.requests.is_empty()
            && self.revised.is_empty()
            && self.requests.iter().all(|it| it.kept.is_empty())
            && !self.records_in(is_known).contains(&false)
    }

    fn records_in(&self, counts: impl Fn(&RequestIds, &Part) -> bool) -> Vec<bool> {
        let mut all = Vec::new();
        for request in &self.requests {
            let mut rows = vec![false; request.rows as usize];
            for part in request.strong_ids().filter(|it| counts(request, it)) {
                rows[part.range()].fill(true);
            }
            let rows = rows.into_iter().enumerate();
            all.extend(rows.filter(|it| request.is_kept(it.0)).map(|it| it.1));
        }
        all
    }
}
