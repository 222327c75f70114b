//! Leaving some rows out, or parts of them, as when they turn out to be stored already.

use std::sync::Arc;

use super::{Cell, Pairs, Rows, Table, Values};
use crate::Fixed;

impl Rows {
    /// The rows for which `kept` is true. It has one value for each row.
    pub fn select(&self, kept: &[bool]) -> Self {
        assert_eq!(kept.len(), self.len(), "every row is either kept or not");
        let table = self.table();
        let column = |values: &Values| match values {
            Values::Texts(cells) => Values::Texts(select(cells, kept)),
            Values::Integers(integers) => Values::Integers(select(integers, kept)),
            Values::Ids(ids) => Values::Ids(select(ids, kept)),
        };
        let map = |map: &Pairs| Pairs {
            keys: map.keys.clone(),
            rows: select(&map.rows, kept),
            pairs: map.pairs.clone(),
        };
        Self::from(Table {
            signal: table.signal,
            text: table.text.clone(),
            fixed: table.fixed.iter().map(column).collect(),
            attribute_maps: table.attribute_maps.each_ref().map(map),
        })
    }

    /// Replaces some values, each given by its row and its column, which must hold text. It copies rows that are shared.
    #[must_use]
    pub fn with_texts(self, texts: impl IntoIterator<Item = (usize, Fixed, String)>) -> Self {
        let mut table = Arc::unwrap_or_clone(self.0);
        for (row, column, text) in texts {
            let cell = table.store(&text);
            let Values::Texts(cells) = &mut table.fixed[column as usize] else {
                unreachable!("{column:?} holds no text")
            };
            cells.resize(cells.len().max(row + 1), Cell::NULL);
            cells[row] = cell;
        }
        table.text.shrink_to_fit();
        table.into()
    }
}

fn select<T: Clone>(values: &[T], kept: &[bool]) -> Vec<T> {
    values
        .iter()
        .zip(kept)
        .filter(|(_, is_kept)| **is_kept)
        .map(|(value, _)| value.clone())
        .collect()
}
