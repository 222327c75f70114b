//! Leaving some rows out, as when they turn out to be stored already.

use super::{Pairs, Rows, Table, Values};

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
}

fn select<T: Clone>(values: &[T], kept: &[bool]) -> Vec<T> {
    values
        .iter()
        .zip(kept)
        .filter(|(_, is_kept)| **is_kept)
        .map(|(value, _)| value.clone())
        .collect()
}
