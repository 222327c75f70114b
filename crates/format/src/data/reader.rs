//! Reads columns, or whole records, from the fetched chunks of one row group.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{
        Array, ArrayRef, AsArray, BooleanArray, DictionaryArray, MapArray, MapBuilder,
        MapFieldNames, StringArray, StringBuilder, StringViewArray, new_null_array,
    },
    buffer::BooleanBuffer,
    datatypes::{ArrowPrimitiveType, DataType, Int32Type, Int64Type, TimestampNanosecondType},
};
use bytes::Bytes;
use parquet::arrow::arrow_reader::{RowSelection, RowSelector};
use stratum_model::{Extent, StoredSpan};

use super::{
    chunk::Decoder,
    footer::{Chunk, Footer, Group},
    layout::Layout,
};
use crate::{
    AttributeMap, Column, Fixed, FormatError, Rows, Storage,
    error::Damage,
    rows::{Cell, Pair, Pairs, Table, Values, id_to_number},
};

pub struct GroupReader {
    footer: Arc<Footer>,
    group: usize,
    /// In the order of the file.
    fetched: Vec<(Extent, Bytes)>,
    /// `None` for all rows.
    selection: Option<RowSelection>,
}

impl GroupReader {
    pub fn new(footer: Arc<Footer>, group: usize) -> Self {
        Self {
            footer,
            group,
            fetched: Vec::new(),
            selection: None,
        }
    }

    /// A reader of only these rows, which are in order and not none.
    pub fn of_rows(footer: Arc<Footer>, group: usize, rows: &[Range<u32>]) -> Self {
        let all = footer.groups()[group].rows as usize;
        let ranges = rows
            .iter()
            .map(|rows| rows.start as usize..rows.end as usize);
        let selection = Some(RowSelection::from_consecutive_ranges(ranges, all))
            .filter(|rows| rows.row_count() < all);
        Self {
            selection,
            ..Self::new(footer, group)
        }
    }

    pub fn group(&self) -> &Group {
        &self.footer.groups()[self.group]
    }

    /// What is still to be supplied before `columns` can be read.
    pub fn missing<'a>(&self, columns: impl IntoIterator<Item = &'a Column>) -> Vec<Extent> {
        let mut extents = self.footer.extents(self.group, columns);
        extents.retain(|&extent| self.bytes(extent).is_none());
        extents
    }

    /// The bytes must have been verified against their extents.
    pub fn supply(&mut self, fetched: impl IntoIterator<Item = (Extent, Bytes)>) {
        self.fetched.extend(fetched);
        self.fetched.sort_by_key(|(extent, _)| *extent);
    }

    fn bytes(&self, extent: Extent) -> Option<&Bytes> {
        let position = self
            .fetched
            .binary_search_by_key(&extent, |(extent, _)| *extent)
            .ok()?;
        Some(&self.fetched[position].1)
    }

    /// The number of rows that reads return.
    pub fn rows(&self) -> usize {
        self.selection
            .as_ref()
            .map_or(self.group().rows as usize, RowSelection::row_count)
    }

    /// Narrows later reads to those of the current rows that are set in `keep`. At least one must
    /// be.
    pub fn keep(&mut self, keep: &BooleanBuffer) {
        let keep = RowSelection::from_filters(&[BooleanArray::new(keep.clone(), None)]);
        self.selection = Some(match &self.selection {
            Some(selection) => selection.and_then(&keep),
            None => keep,
        });
    }

    /// Text comes as a dictionary array or a view array, ids as bytes, and a whole attribute map as
    /// a map.
    pub fn read(&self, column: &Column) -> Result<ArrayRef, FormatError> {
        let array = match column {
            Column::Fixed(fixed) => self.fixed(*fixed),
            Column::Attribute(attribute_map, key) => {
                match self.layout().slot(*attribute_map, key) {
                    Some(slot) => self.promoted(*attribute_map, slot),
                    None => self.unpromoted(*attribute_map, key),
                }
            }
            Column::Whole(attribute_map) => self.whole(*attribute_map),
        };
        array.map_err(|damage| damage.of(self.footer.object()))
    }

    /// Needs [`Footer::all_columns`].
    pub fn spans(&self) -> Result<Vec<StoredSpan>, FormatError> {
        let spans = self.read_rows()?.table().spans();
        spans.ok_or_else(|| Damage::new("a span's columns disagree").of(self.footer.object()))
    }

    pub(crate) fn read_rows(&self) -> Result<Rows, FormatError> {
        let table = self.table(self.layout().fixed(), &AttributeMap::ALL);
        table
            .map(Rows::from)
            .map_err(|damage| damage.of(self.footer.object()))
    }

    fn layout(&self) -> &Layout {
        &self.footer.contents.layout
    }

    fn fixed(&self, column: Fixed) -> Result<ArrayRef, Damage> {
        if column == Fixed::Service {
            return Ok(self.services());
        }
        self.leaf(
            self.layout().fixed_leaf(column),
            column.storage(),
            column.is_nullable(),
        )
    }

    /// From the footer, with only the selected rows' services in the dictionary.
    fn services(&self) -> ArrayRef {
        let (mut names, mut keys) = (Vec::new(), Vec::with_capacity(self.rows()));
        let mut segments = self.group().segments.iter().peekable();
        let everything = [RowSelector::select(self.group().rows as usize)];
        let selectors: Vec<_> = self
            .selection
            .as_ref()
            .map_or(everything.to_vec(), |rows| rows.iter().copied().collect());
        let mut row = 0;
        for selector in selectors {
            let end = row + selector.row_count as u32;
            while !selector.skip && row < end {
                while segments.next_if(|segment| segment.end <= row).is_some() {}
                let segment = segments
                    .peek()
                    .expect("the segments were checked to reach the last row");
                if names.last() != Some(&segment.service) {
                    names.push(segment.service);
                }
                let count = segment.end.min(end) - row;
                keys.extend(std::iter::repeat_n(names.len() as i32 - 1, count as usize));
                row += count;
            }
            row = end;
        }
        let names = StringArray::from_iter_values(
            names
                .into_iter()
                .map(|name| self.footer.contents.services.get(name)),
        );
        Arc::new(DictionaryArray::<Int32Type>::new(
            keys.into(),
            Arc::new(names),
        ))
    }

    fn promoted(&self, attribute_map: AttributeMap, slot: usize) -> Result<ArrayRef, Damage> {
        self.leaf(
            self.layout().attribute_map_leaves(attribute_map).start + slot,
            Storage::Label,
            true,
        )
    }

    fn leaf(&self, leaf: usize, storage: Storage, nullable: bool) -> Result<ArrayRef, Damage> {
        match self.group().chunks[leaf] {
            Some(chunk) => self.decode(
                Decoder::for_column(storage, nullable, chunk.has_dictionary),
                &[chunk],
            ),
            None if nullable => Ok(new_null_array(
                &Decoder::for_column(storage, true, true).output,
                self.rows(),
            )),
            None => Err(Damage::new("a required column is missing")),
        }
    }

    /// The keys that have no column, unless no row has any.
    fn others(&self, attribute_map: AttributeMap) -> Result<Option<MapArray>, Damage> {
        let [Some(keys), Some(values)] =
            self.group().chunks[self.layout().map_leaves(attribute_map)]
        else {
            return Ok(None);
        };
        Ok(Some(
            self.decode(Decoder::for_map(), &[keys, values])?
                .as_map()
                .clone(),
        ))
    }

    fn decode(&self, decoder: &Decoder, chunks: &[Chunk]) -> Result<ArrayRef, Damage> {
        let bytes = |chunk: &Chunk| {
            self.bytes(chunk.extent)
                .expect("the caller supplied what it reads")
                .clone()
        };
        let chunks: Vec<_> = chunks.iter().map(bytes).collect();
        decoder.decode(&chunks, self.group().rows as usize, self.selection.as_ref())
    }

    fn unpromoted(&self, attribute_map: AttributeMap, key: &str) -> Result<ArrayRef, Damage> {
        let absent = || Ok(new_null_array(&DataType::Utf8View, self.rows()));
        let Some(map) = self.others(attribute_map)? else {
            return absent();
        };
        let keys = map.keys().as_dictionary::<Int32Type>();
        let is_wanted: Vec<bool> = keys
            .values()
            .as_string::<i32>()
            .iter()
            .map(|other| other == Some(key))
            .collect();
        if !is_wanted.contains(&true) {
            return absent();
        }
        let values = map.values().as_string::<i32>();
        let value_of = |bounds: &[i32]| {
            let mut pairs = bounds[0] as usize..bounds[1] as usize;
            pairs
                .find(|&pair| is_wanted[keys.keys().value(pair) as usize])
                .map(|pair| values.value(pair))
        };
        Ok(Arc::new(
            map.value_offsets()
                .windows(2)
                .map(value_of)
                .collect::<StringViewArray>(),
        ))
    }

    fn whole(&self, attribute_map: AttributeMap) -> Result<ArrayRef, Damage> {
        let table = self.table(
            if attribute_map == AttributeMap::Resource {
                &[Fixed::Host]
            } else {
                &[]
            },
            &[attribute_map],
        )?;
        let names = MapFieldNames {
            entry: "key_value".into(),
            key: "key".into(),
            value: "value".into(),
        };
        let mut map = MapBuilder::new(Some(names), StringBuilder::new(), StringBuilder::new());
        for row in 0..self.rows() {
            for (key, value) in table.sorted_pairs(attribute_map, row) {
                map.keys().append_value(key);
                map.values().append_value(value);
            }
            map.append(true)?;
        }
        Ok(Arc::new(map.finish()))
    }

    fn table(&self, columns: &[Fixed], attribute_maps: &[AttributeMap]) -> Result<Table, Damage> {
        let mut table = Table::new(self.footer.signal());
        let has_values =
            |column: Fixed| self.group().chunks[self.layout().fixed_leaf(column)].is_some();
        for &column in columns
            .iter()
            .filter(|&&column| has_values(column) || !column.is_nullable())
        {
            let array = self.fixed(column)?;
            table.fixed[column as usize] = match column.storage() {
                Storage::Time => Values::Integers(integers::<TimestampNanosecondType>(&array)),
                Storage::Integer => Values::Integers(integers::<Int64Type>(&array)),
                Storage::Label | Storage::Prose => Values::Texts(store_texts(&mut table, &array)),
                Storage::Id(8) => Values::Ids(ids::<8>(&array)),
                Storage::Id(_) => Values::Ids(ids::<16>(&array)),
            };
        }
        for &attribute_map in attribute_maps {
            table.attribute_maps[attribute_map as usize] = self.pairs(attribute_map, &mut table)?;
        }
        Ok(table)
    }

    fn pairs(&self, attribute_map: AttributeMap, table: &mut Table) -> Result<Pairs, Damage> {
        let mut keys = Vec::new();
        let mut columns = Vec::new();
        for (slot, key) in self.layout().promoted(attribute_map).iter().enumerate() {
            if self.group().chunks[self.layout().attribute_map_leaves(attribute_map).start + slot]
                .is_some()
            {
                keys.push(table.store(key));
                columns.push(self.promoted(attribute_map, slot)?);
            }
        }
        let others = self.others(attribute_map)?.map(|map| {
            let other_keys = map.keys().as_dictionary::<Int32Type>();
            let first = keys.len() as u32;
            keys.extend(store_all(table, other_keys.values().as_string()));
            let pair = |(&key, value): (&i32, Cell)| Pair {
                key: first + key as u32,
                value,
            };
            let values = store_all(table, map.values().as_string());
            (
                map.offsets().clone(),
                other_keys
                    .keys()
                    .values()
                    .iter()
                    .zip(values)
                    .map(pair)
                    .collect::<Vec<_>>(),
            )
        });

        // Each row's pairs are counted and then put in place, so a key that few rows have costs the
        // others nothing.
        let mut offsets = vec![0; self.rows() + 1];
        if let Some((bounds, _)) = &others {
            offsets[1..]
                .iter_mut()
                .zip(bounds.lengths())
                .for_each(|(count, others)| *count = others as u32);
        }
        columns
            .iter()
            .for_each(|values| for_each_valid(values, |row| offsets[row + 1] += 1));
        (1..offsets.len()).for_each(|row| offsets[row] += offsets[row - 1]);

        let mut pairs = vec![
            Pair {
                key: 0,
                value: Cell::NULL
            };
            offsets[self.rows()] as usize
        ];
        let mut next = offsets.clone();
        let mut put = |row: usize, pair| {
            pairs[next[row] as usize] = pair;
            next[row] += 1;
        };
        for (key, values) in (0..).zip(&columns) {
            store_each(table, values, |row, value| put(row, Pair { key, value }));
        }
        if let Some((bounds, others)) = &others {
            for (row, bounds) in bounds.windows(2).enumerate() {
                others[bounds[0] as usize..bounds[1] as usize]
                    .iter()
                    .for_each(|&pair| put(row, pair));
            }
        }
        Ok(Pairs {
            keys,
            rows: offsets
                .windows(2)
                .map(|bounds| bounds[0]..bounds[1])
                .collect(),
            pairs,
        })
    }
}

#[inline(always)]
fn for_each_valid(array: &ArrayRef, visit: impl FnMut(usize)) {
    match array.nulls() {
        Some(nulls) => nulls.valid_indices().for_each(visit),
        None => (0..array.len()).for_each(visit),
    }
}

fn integers<T: ArrowPrimitiveType<Native = i64>>(array: &ArrayRef) -> Vec<Option<i64>> {
    let (stored, mut integers) = (array.as_primitive::<T>().values(), vec![None; array.len()]);
    for_each_valid(array, |row| integers[row] = Some(stored[row]));
    integers
}

fn ids<const WIDTH: usize>(array: &ArrayRef) -> Vec<u128> {
    let (stored, mut ids) = (
        array
            .as_fixed_size_binary()
            .value_data()
            .as_chunks::<WIDTH>()
            .0,
        vec![0; array.len()],
    );
    for_each_valid(array, |row| ids[row] = id_to_number(&stored[row]));
    ids
}

fn store_texts(table: &mut Table, array: &ArrayRef) -> Vec<Cell> {
    let mut cells = vec![Cell::NULL; array.len()];
    store_each(table, array, |row, cell| cells[row] = cell);
    cells
}

/// Visits the rows that are not NULL. Those with the same value of a dictionary mostly get the same
/// cell.
fn store_each(table: &mut Table, array: &ArrayRef, mut visit: impl FnMut(usize, Cell)) {
    let Some(dictionary) = array.as_dictionary_opt::<Int32Type>() else {
        let texts = array.as_string_view();
        table
            .text
            .reserve(texts.lengths().map(|length| length as usize).sum());
        return for_each_valid(array, |row| visit(row, table.store(texts.value(row))));
    };
    let (codes, values) = (
        dictionary.keys().values(),
        dictionary.values().as_string::<i32>(),
    );
    if array.len() < values.len() {
        return for_each_valid(array, |row| {
            visit(row, table.store(values.value(codes[row] as usize)))
        });
    }
    let cells = store_all(table, values);
    for_each_valid(array, |row| visit(row, cells[codes[row] as usize]));
}

fn store_all(table: &mut Table, texts: &StringArray) -> Vec<Cell> {
    texts
        .iter()
        .map(|text| table.store(text.unwrap_or_default()))
        .collect()
}
