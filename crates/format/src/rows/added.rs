//! Gives rows that are built already a further attribute, as if a parser had added it.

use std::sync::Arc;

use stratum_model::{Delivery, Value};

use super::{
    Pair, Rows, Values,
    as_sent::{ADDED, SEPARATOR},
};
use crate::{AttributeMap, Fixed};

impl Rows {
    /// Sets the attribute `key` of some rows to a text. One that a row has already must be a text.
    #[must_use]
    pub fn with_attribute(
        self,
        key: &str,
        texts: impl IntoIterator<Item = (usize, String)>,
    ) -> Self {
        const MAP: usize = AttributeMap::Attributes as usize;
        let mut table = Arc::unwrap_or_clone(self.0);
        for (row, text) in texts {
            let keys = &table.attribute_maps[MAP].keys;
            let (count, number) = (keys.len(), keys.iter().position(|it| table.str(*it) == key));
            let mut pairs = table.attribute_maps[MAP].of_row(row).to_vec();
            let own = Pair {
                key: number.unwrap_or(count) as u32,
                value: table.store(&text),
            };
            if number.is_none() {
                let cell = table.store(key);
                table.attribute_maps[MAP].keys.push(cell);
            }
            if let Some(pair) = pairs.iter_mut().find(|it| it.key == own.key) {
                *pair = own;
            } else {
                let name = |it: &Pair| table.str(table.attribute_maps[MAP].keys[it.key as usize]);
                let place = pairs.iter().filter(|it| name(it) < key).count();
                pairs.insert(place, own);
                let types = with_added_text(table.str(table.cell(Fixed::Types, row)), place);
                let cell = table.store(&types);
                if let Values::Texts(cells) = &mut table.fixed[Fixed::Types as usize] {
                    cells[row] = cell;
                }
            }
            let map = &mut table.attribute_maps[MAP];
            let start = map.pairs.len() as u32;
            map.pairs.extend(pairs);
            map.rows[row] = start..map.pairs.len() as u32;
        }
        table.into()
    }
}

/// The `types` of a row that has gained a text, after so many of its attributes.
fn with_added_text(types: &str, attributes: usize) -> String {
    let (own, delivery) = types.split_at(types.find(Delivery::SEPARATOR).unwrap_or(types.len()));
    let mut parts = Vec::from_iter(own.split(SEPARATOR).map(str::to_owned));
    parts.resize(parts.len().max(4), String::new());
    if parts[1].is_empty() {
        parts[1] = parts[0].clone();
    }
    let mut depth = 0;
    let ends = parts[0].bytes().zip(1..).filter(|(letter, _)| {
        depth += i32::from(b"[{".contains(letter)) - i32::from(b"]}".contains(letter));
        depth == 0
    });
    let at = ends.take(attributes).last().map_or(0, |it| it.1);
    let mut letter = String::new();
    Value::from("").write_signature(&mut letter);
    parts[0].insert_str(at, &letter);
    parts[1].insert(at, ADDED.into());
    parts.join(&SEPARATOR.to_string()) + delivery
}

#[cfg(test)]
mod tests {
    use stratum_model::{Log, Origin, Signal};

    use super::*;
    use crate::{Additions, RowsBuilder, Tombstone};

    #[test]
    fn the_row_is_the_one_that_a_parser_would_have_made() {
        let list = Value::Array(vec![
            Value::Int(1),
            Value::Map(vec![("a".into(), "b".into())]),
        ]);
        let log = Log {
            body: "up".into(),
            attributes: vec![("a".into(), list), ("z".into(), Value::Bool(true))],
            ..Log::default()
        };
        let rows = |added: &[&'static str]| {
            let additions = Additions {
                attributes: added.iter().map(|&it| (it.into(), "x".into())).collect(),
                ..Additions::default()
            };
            let mut builder = RowsBuilder::new(Signal::Logs);
            builder.set_origin(&Origin::default());
            builder.push_parsed_log(&log, &additions, false);
            builder.finish()
        };
        let shown = |rows: &Rows| {
            let row = rows.row(0);
            let pairs = row.attributes(AttributeMap::Attributes);
            let pairs =
                Vec::from_iter(pairs.map(|it| (row.key(AttributeMap::Attributes, it.0), it.1)));
            format!(
                "{pairs:?} {:?} {}",
                row.text(Fixed::Types),
                Tombstone::content_of(row)
            )
        };
        for (before, after) in [
            (&[][..], &["m"][..]),
            (&["b"], &["b", "m"]),
            (&["m"], &["m"]),
        ] {
            let changed = rows(before).with_attribute("m", [(0, "x".to_owned())]);
            assert_eq!(shown(&changed), shown(&rows(after)));
        }
    }
}
