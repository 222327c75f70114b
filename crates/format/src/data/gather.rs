//! Collects one row group: copies rows from several tables, in a given order, into the columns of a file's layout.

use std::sync::Arc;

use arrow::{
    array::{ArrayBuilder, ArrayRef, FixedSizeBinaryBuilder, Int64Builder, MapBuilder, MapFieldNames, StringBuilder},
    datatypes::TimestampNanosecondType,
};

use super::layout::{KeyCounts, Layout, stored_type};
use crate::{
    Bag, Fixed, Storage,
    rows::{Place, Source, Table},
};

pub(super) fn count_keys(table: &Table, counts: &mut KeyCounts) {
    for bag in Bag::ALL {
        let pairs = table.bag(bag);
        let mut rows = vec![0; pairs.keys.len()];
        pairs.pairs.iter().for_each(|pair| rows[pair.key as usize] += 1);
        pairs.keys.iter().zip(rows).for_each(|(&key, rows)| counts.add(bag, table.str(key), rows));
    }
}

pub(super) struct GroupBuilder {
    pub rows: usize,
    /// Bytes of text, before compression.
    pub weight: usize,
    fixed: Vec<(Fixed, FixedBuilder)>,
    bags: [BagBuilder; 2],
}

enum FixedBuilder {
    Texts(StringBuilder),
    Integers(Int64Builder),
    Ids(FixedSizeBinaryBuilder, usize),
}

struct BagBuilder {
    /// Each is padded with NULLs only when it gets its next value, so a key that few rows have costs the others nothing.
    promoted: Vec<StringBuilder>,
    others: MapBuilder<StringBuilder, StringBuilder>,
}

pub(super) fn string_map_builder() -> MapBuilder<StringBuilder, StringBuilder> {
    let names = MapFieldNames { entry: "key_value".into(), key: "key".into(), value: "value".into() };
    MapBuilder::new(Some(names), StringBuilder::new(), StringBuilder::new())
}

impl GroupBuilder {
    pub fn new(layout: &Layout) -> Self {
        let builder = |column: Fixed| match column.storage() {
            Storage::Time | Storage::Integer => FixedBuilder::Integers(Int64Builder::new()),
            Storage::Label | Storage::Prose => FixedBuilder::Texts(StringBuilder::new()),
            Storage::Id(bytes) => FixedBuilder::Ids(FixedSizeBinaryBuilder::new(bytes as i32), bytes),
        };
        let bag_builder = |bag| BagBuilder {
            promoted: layout.promoted(bag).iter().map(|_| StringBuilder::with_capacity(0, 0)).collect(),
            others: string_map_builder(),
        };
        let fixed = layout.fixed().iter().map(|&column| (column, builder(column))).collect();
        Self { rows: 0, weight: 0, fixed, bags: Bag::ALL.map(bag_builder) }
    }

    pub fn last_service(&self) -> Option<&str> {
        let (_, FixedBuilder::Texts(services)) = self.fixed.iter().find(|(column, _)| *column == Fixed::Service)?
        else {
            return None;
        };
        let start = *services.offsets_slice().iter().nth_back(1)?;
        str::from_utf8(&services.values_slice()[start as usize..]).ok()
    }

    pub fn append(&mut self, sources: &[&Source], places: &[Place]) {
        let rows = || places.iter().map(|place| (sources[place.source as usize].table(), place.row as usize));
        for (column, builder) in &mut self.fixed {
            match builder {
                FixedBuilder::Texts(texts) => {
                    rows().for_each(|(table, row)| texts.append_option(table.text_at(*column, row)));
                }
                FixedBuilder::Integers(integers) => {
                    rows().for_each(|(table, row)| integers.append_option(table.integers(*column)[row]));
                }
                FixedBuilder::Ids(ids, bytes) => rows().for_each(|(table, row)| match table.ids(*column)[row] {
                    0 => ids.append_null(),
                    id => ids.append_value(&id.to_le_bytes()[..*bytes]).expect("the id has the column's width"),
                }),
            }
        }
        for (bag, builder) in Bag::ALL.into_iter().zip(&mut self.bags) {
            for (position, place) in places.iter().enumerate() {
                builder.append(bag, sources[place.source as usize], place.row as usize, self.rows + position);
            }
        }
        self.rows += places.len();
        self.weight += places.iter().map(|place| sources[place.source as usize].weight(place.row)).sum::<usize>();
    }

    /// One array for each field of the layout's schema.
    pub fn finish(self) -> Vec<ArrayRef> {
        let mut arrays: Vec<ArrayRef> = Vec::new();
        for (column, builder) in self.fixed {
            arrays.push(match builder {
                FixedBuilder::Texts(mut texts) => Arc::new(texts.finish()),
                FixedBuilder::Ids(mut ids, _) => Arc::new(ids.finish()),
                FixedBuilder::Integers(mut integers) if column.storage() == Storage::Time => {
                    let times = integers.finish().reinterpret_cast::<TimestampNanosecondType>();
                    Arc::new(times.with_data_type(stored_type(Storage::Time)))
                }
                FixedBuilder::Integers(mut integers) => Arc::new(integers.finish()),
            });
        }
        for mut bag in self.bags {
            for mut values in bag.promoted {
                values.append_nulls(self.rows - values.len());
                arrays.push(Arc::new(values.finish()));
            }
            arrays.push(Arc::new(bag.others.finish()));
        }
        arrays
    }
}

impl BagBuilder {
    fn append(&mut self, bag: Bag, source: &Source, row: usize, position: usize) {
        let (table, slots) = (source.table(), &source.slots[bag as usize]);
        let pairs = table.bag(bag);
        for pair in pairs.of_row(row) {
            match slots[pair.key as usize].map(|slot| &mut self.promoted[slot as usize]) {
                // Only a file that we did not write can give a row the same key twice.
                Some(values) if values.len() > position => {}
                Some(values) => {
                    if values.len() < position {
                        values.append_nulls(position - values.len());
                    }
                    values.append_value(table.str(pair.value));
                }
                None => {
                    self.others.keys().append_value(table.str(pairs.keys[pair.key as usize]));
                    self.others.values().append_value(table.str(pair.value));
                }
            }
        }
        self.others.append(true).expect("every key got a value");
    }
}
