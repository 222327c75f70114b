//! Which try of a log without a time was stamped last.
//!
//! A recovery that cannot tell which try was acknowledged must keep that one, or the log could expire
//! early. Ranking whole files will not do: each of two may have the later try of some request.

use std::collections::HashMap;

use stratum_model::Nanos;

use super::{FileIds, RequestIds, places::Twins};
use crate::{Id, IdKind, Shape};

/// A row's place under an id.
type Place = (IdKind, Id, usize);

/// For each stamped row of some files, the latest stamp with which any file that was added holds it.
#[derive(Default)]
pub struct LatestStamps(HashMap<Place, Nanos>);

impl LatestStamps {
    /// It follows only the rows of `files`, so others take no memory when they are added.
    pub fn of_rows_in<'a>(files: impl IntoIterator<Item = &'a FileIds>) -> Self {
        let requests = files.into_iter().flat_map(|file| &file.requests);
        let rows = requests.flat_map(stamped_rows);
        Self(rows.map(|(_, place, _)| (place, Nanos::MIN)).collect())
    }

    /// Also follows the rows of a further `batch`. A row that has given way
    /// must go on doing so, or the rows that equal it could give way to each other in a circle.
    pub fn take_over(&mut self, batch: Self) {
        self.0.extend(batch.0);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The file's rows must be kept, unless another file has them.
    pub fn add(&mut self, file: &FileIds) {
        for (_, place, stamp) in file.requests.iter().flat_map(stamped_rows) {
            (self.0.entry(place)).and_modify(|latest| *latest = stamp.max(*latest));
        }
    }

    pub(super) fn outdated_rows(&self, request: &RequestIds) -> Vec<bool> {
        let mut outdated = vec![false; request.rows as usize];
        if !self.is_empty() {
            for (row, place, stamp) in stamped_rows(request) {
                outdated[row] |= self.0.get(&place).is_some_and(|latest| *latest > stamp);
            }
        }
        outdated
    }
}

/// Those that the file has, once for each id that proves a repeat by itself.
fn stamped_rows(request: &RequestIds) -> Vec<(usize, Place, Nanos)> {
    let (mut rows, mut twins) = (Vec::new(), Twins::default());
    for part in request.strong_ids().filter(|it| it.shape != Shape::Pair) {
        for (row, place) in request.places(part, &mut twins) {
            let stamp = request.stamp(row).filter(|_| request.is_kept(row));
            rows.extend(stamp.map(|stamp| (row, (part.kind, part.id, place), stamp)));
        }
    }
    rows
}
