//! Reads columns, or whole records, from the fetched chunks of one row group.

use std::{collections::HashMap, ops::Range, sync::Arc};

use ahash::RandomState;
use arrow::{
    array::{
        Array, ArrayRef, AsArray, BooleanArray, DictionaryArray, MapBuilder, MapFieldNames,
        StringArray, StringBuilder, TimestampNanosecondArray, new_null_array,
    },
    buffer::BooleanBuffer,
    compute::take,
    datatypes::{ArrowPrimitiveType, DataType, Int32Type, Int64Type, TimestampNanosecondType},
};
use bytes::Bytes;
use parquet::arrow::arrow_reader::{RowSelection, RowSelector};
use stratum_model::{Extent, Signal, Span, StoredSpan};

use super::{
    chunk::{Content, Decoder, plain_bytes},
    chunk_list::Chunk,
    few_texts::FewTexts,
    footer::{Footer, Group},
    layout::{Layout, Leaf},
    times,
    variant_reader::KeyLists,
};
use crate::{
    AttributeMap, Column, Fixed, FormatError, Rows, Storage,
    column::HOST_KEY,
    error::Damage,
    rows::{Cell, Pair, Pairs, Table, Values, id_to_number},
};

/// Up to one row in this many are copied out of their pages. More are left to point into them.
const FEW_ROWS_DIVISOR: usize = 4;
/// Up to one row in this many are picked out of their codes. More are sooner decoded in bulk.
const VERY_FEW_ROWS_DIVISOR: usize = 16;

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

    /// What the supplied chunks take once they are decompressed, which this does not do.
    pub fn plain_bytes(&self) -> Result<usize, FormatError> {
        let rows = self.group().rows as usize;
        let each = self.fetched.iter().map(|it| plain_bytes(&it.1, rows));
        each.sum::<Result<_, _>>()
            .map_err(|damage| damage.of(self.footer.object()))
    }

    /// The number of rows that reads return.
    pub fn rows(&self) -> usize {
        self.selection
            .as_ref()
            .map_or(self.group().rows as usize, RowSelection::row_count)
    }

    /// The numbers of the rows that reads return, in order. No two ranges touch.
    pub fn ranges(&self) -> Vec<Range<u32>> {
        let Some(selection) = &self.selection else {
            return std::iter::once(0..self.group().rows).collect();
        };
        let (mut ranges, mut end) = (Vec::<Range<u32>>::new(), 0);
        for selector in selection.iter().filter(|it| it.row_count > 0) {
            let start = end;
            end += selector.row_count as u32;
            match ranges.last_mut() {
                _ if selector.skip => {}
                Some(last) if last.end == start => last.end = end,
                _ => ranges.push(start..end),
            }
        }
        ranges
    }

    /// For each row, whether any value in one of its maps passes. It needs what [`Column::Whole`] does,
    /// but tests a value that repeats only once, and puts no row together.
    pub fn any_value(
        &self,
        map: AttributeMap,
        test: &mut dyn FnMut(&str) -> bool,
    ) -> Result<BooleanBuffer, FormatError> {
        let mut passes = vec![false; self.rows()];
        let mut test_all = || {
            if self.has_residuals(map) {
                let (metadata, residuals) = (self.metadata(map)?, self.residuals(map)?);
                passes = KeyLists::new(&metadata)?.any_value(&residuals, test)?;
            }
            let shredded = self.layout().map(map).shredded.iter();
            for chunk in shredded.filter_map(|(_, leaf)| self.group().chunk(Some(*leaf))) {
                mark_passing(
                    &self.decode(chunk, Content::Shredded, true)?,
                    test,
                    &mut passes,
                );
            }
            if map == AttributeMap::Resource {
                mark_passing(&self.fixed(Fixed::Host)?, test, &mut passes);
            }
            Ok(())
        };
        test_all().map_err(|damage: Damage| damage.of(self.footer.object()))?;
        Ok(passes.into())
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
    /// a map. The duration of a span without an end is NULL.
    pub fn read(&self, column: &Column) -> Result<ArrayRef, FormatError> {
        let array = match column {
            Column::Fixed(Fixed::Duration) => self.fixed(Fixed::Duration).map(known_durations),
            Column::Fixed(fixed) => self.fixed(*fixed),
            Column::Attribute(map, key) => match self.layout().shredded(*map, key) {
                Some(leaf) => self.leaf(Some(leaf), Content::Shredded, true),
                None => self.unshredded(*map, key),
            },
            Column::Whole(attribute_map) => self.whole(*attribute_map),
        };
        array.map_err(|damage| damage.of(self.footer.object()))
    }

    /// The whole resources, with one map for all the rows of a stream.
    pub fn resources(&self) -> Result<DictionaryArray<Int32Type>, FormatError> {
        (self.coded_resources()).map_err(|damage| damage.of(self.footer.object()))
    }

    /// Needs [`Footer::all_columns`].
    pub fn spans(&self) -> Result<Vec<StoredSpan>, FormatError> {
        let spans = self.read_rows(Fixed::of(Signal::Spans))?.table().spans();
        spans.ok_or_else(|| Damage::new("a span's columns disagree").of(self.footer.object()))
    }

    pub(crate) fn read_rows(&self, columns: &[Fixed]) -> Result<Rows, FormatError> {
        let table = self.table(columns, &AttributeMap::ALL);
        table
            .map(Rows::from)
            .map_err(|damage| damage.of(self.footer.object()))
    }

    fn layout(&self) -> &Layout {
        &self.footer.layout
    }

    fn fixed(&self, column: Fixed) -> Result<ArrayRef, Damage> {
        match column {
            Fixed::Service => Ok(self.services()),
            _ if column.storage() == Storage::Time => {
                Ok(Arc::new(self.times(column)?.with_timezone("UTC")))
            }
            _ => self.leaf(
                self.layout().fixed(column),
                Content::Column(column.storage()),
                column.is_nullable(),
            ),
        }
    }

    fn times(&self, column: Fixed) -> Result<TimestampNanosecondArray, Damage> {
        let leaves = [self.layout().fixed(column), self.layout().nanos(column)];
        let [micros, nanos] = leaves.map(|leaf| self.group().chunk(leaf));
        if let Some(micros) = micros.filter(|_| !column.is_nullable()) {
            let (micros, nanos) = (self.supplied(micros), nanos.map(|it| self.supplied(it)));
            let rows = self.group().rows as usize;
            return Ok(times::decode(micros, nanos, rows, self.selection.as_ref())?.into());
        }
        let micros = self.leaf(
            leaves[0],
            Content::Column(Storage::Time),
            column.is_nullable(),
        )?;
        let nanos = self.leaf(leaves[1], Content::Column(Storage::Time), true)?;
        let [micros, nanos] = [&micros, &nanos].map(|it| it.as_primitive::<Int64Type>());
        let both = micros.values().iter().zip(nanos.values());
        let times = both.map(|(micros, nanos)| micros.wrapping_mul(1000).wrapping_add(*nanos));
        Ok(TimestampNanosecondArray::new(
            times.collect(),
            micros.nulls().cloned(),
        ))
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

    fn leaf(
        &self,
        leaf: Option<Leaf>,
        content: Content,
        is_nullable: bool,
    ) -> Result<ArrayRef, Damage> {
        match self.group().chunk(leaf) {
            Some(chunk) => self.decode(chunk, content, is_nullable),
            None if is_nullable => Ok(self.nulls(content)),
            None => Err(Damage::new("a required column is missing")),
        }
    }

    fn nulls(&self, content: Content) -> ArrayRef {
        new_null_array(&Decoder::of(content, true, true).output, self.rows())
    }

    fn decode(
        &self,
        chunk: Chunk,
        content: Content,
        is_nullable: bool,
    ) -> Result<ArrayRef, Damage> {
        let decoder = Decoder::of(content, is_nullable, chunk.has_dictionary);
        let rows = self.group().rows as usize;
        let read = match (&decoder.output, chunk.has_dictionary) {
            (DataType::Utf8View, false) if self.rows() * FEW_ROWS_DIVISOR <= rows => {
                FewTexts::plain
            }
            (DataType::Dictionary(..), true) if self.has_very_few_rows() => FewTexts::coded,
            _ => return decoder.decode(self.supplied(chunk), rows, self.selection.as_ref()),
        };
        read(&FewTexts {
            decoder,
            chunk: self.supplied(chunk),
            rows,
            level_max: u8::from(is_nullable) + u8::from(content == Content::Shredded),
            wanted: &self.ranges(),
        })
    }

    fn has_very_few_rows(&self) -> bool {
        self.rows() * VERY_FEW_ROWS_DIVISOR <= self.group().rows as usize
    }

    fn supplied(&self, chunk: Chunk) -> &Bytes {
        self.bytes(chunk.extent)
            .expect("the caller supplied what it reads")
    }

    /// May have only one row if the row group has only one list of keys, as most have.
    fn metadata(&self, map: AttributeMap) -> Result<ArrayRef, Damage> {
        let leaf = self.layout().map(map).metadata;
        if let Some(chunk) = self
            .group()
            .chunk(leaf)
            .filter(|chunk| chunk.has_dictionary && !self.has_very_few_rows())
        {
            let (rows, first) = (
                self.group().rows as usize,
                vec![RowSelector::select(1)].into(),
            );
            let first = Decoder::of(Content::Bytes, false, true).decode(
                self.supplied(chunk),
                rows,
                Some(&first),
            )?;
            if first.as_any_dictionary().values().len() == 1 {
                return Ok(first);
            }
        }
        self.leaf(leaf, Content::Bytes, false)
    }

    fn residuals(&self, map: AttributeMap) -> Result<ArrayRef, Damage> {
        let leaves = self.layout().map(map);
        self.leaf(leaves.residual, Content::Bytes, !leaves.shredded.is_empty())
    }

    fn has_residuals(&self, map: AttributeMap) -> bool {
        self.group()
            .chunk(self.layout().map(map).residual)
            .is_some()
    }

    fn unshredded(&self, map: AttributeMap, key: &str) -> Result<ArrayRef, Damage> {
        if self.has_residuals(map) && self.footer.residuals_may_have(map, key) {
            let metadata = self.metadata(map)?;
            let lists = KeyLists::new(&metadata)?;
            let numbers = lists.numbers_of(key);
            if numbers.iter().any(Option::is_some) {
                return lists.values_of(&numbers, &self.residuals(map)?);
            }
        }
        Ok(self.nulls(Content::Shredded))
    }

    fn whole(&self, attribute_map: AttributeMap) -> Result<ArrayRef, Damage> {
        if attribute_map == AttributeMap::Resource {
            let coded = self.coded_resources()?;
            return Ok(take(coded.values(), coded.keys(), None)?);
        }
        maps(
            &self.table(&[], &[attribute_map])?,
            attribute_map,
            0..self.rows(),
        )
    }

    fn coded_resources(&self) -> Result<DictionaryArray<Int32Type>, Damage> {
        let table = self.table(&[Fixed::Host], &[AttributeMap::Resource])?;
        let (mut codes, mut examples) = (HashMap::with_hasher(RandomState::new()), Vec::new());
        let code = |row| {
            *codes
                .entry(table.resource_identity(row))
                .or_insert_with(|| {
                    examples.push(row);
                    examples.len() as i32 - 1
                })
        };
        let codes = (0..self.rows()).map(code).collect();
        let maps = maps(&table, AttributeMap::Resource, examples)?;
        Ok(DictionaryArray::new(codes, maps))
    }

    fn table(&self, columns: &[Fixed], attribute_maps: &[AttributeMap]) -> Result<Table, Damage> {
        let mut table = Table::new(self.footer.signal());
        let has_values = |column: Fixed| self.group().chunk(self.layout().fixed(column)).is_some();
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

    fn pairs(&self, map: AttributeMap, table: &mut Table) -> Result<Pairs, Damage> {
        let mut others = if self.has_residuals(map) {
            // A table has the host as a column.
            let left_out = (map == AttributeMap::Resource).then_some(HOST_KEY);
            KeyLists::new(&self.metadata(map)?)?.pairs(&self.residuals(map)?, left_out, table)?
        } else {
            Pairs {
                rows: vec![0..0; self.rows()],
                ..Pairs::default()
            }
        };
        let (first_key, mut columns) = (others.keys.len() as u32, Vec::new());
        for (key, leaf) in &self.layout().map(map).shredded {
            if let Some(chunk) = self.group().chunk(Some(*leaf)) {
                others.keys.push(table.store(key));
                columns.push(self.decode(chunk, Content::Shredded, true)?);
            }
        }
        if columns.is_empty() {
            return Ok(others);
        }

        // Each row's pairs are counted and then put in place, so a key that few rows have costs the
        // others nothing.
        let counts = others.rows.iter().map(|pairs| pairs.len() as u32);
        let mut offsets: Vec<_> = std::iter::once(0).chain(counts).collect();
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
        for (key, values) in (first_key..).zip(&columns) {
            store_each(table, values, |row, value| put(row, Pair { key, value }));
        }
        for row in 0..self.rows() {
            others.of_row(row).iter().for_each(|&pair| put(row, pair));
        }
        Ok(Pairs {
            keys: others.keys,
            rows: offsets
                .windows(2)
                .map(|bounds| bounds[0]..bounds[1])
                .collect(),
            pairs,
        })
    }
}

fn maps(
    table: &Table,
    map: AttributeMap,
    rows: impl IntoIterator<Item = usize>,
) -> Result<ArrayRef, Damage> {
    let names = MapFieldNames {
        entry: "key_value".into(),
        key: "key".into(),
        value: "value".into(),
    };
    let mut maps = MapBuilder::new(Some(names), StringBuilder::new(), StringBuilder::new());
    for row in rows {
        for (key, value) in table.sorted_pairs(map, row) {
            maps.keys().append_value(key);
            maps.values().append_value(value);
        }
        maps.append(true)?;
    }
    Ok(Arc::new(maps.finish()))
}

#[inline(always)]
fn for_each_valid(array: &ArrayRef, visit: impl FnMut(usize)) {
    match array.nulls() {
        Some(nulls) => nulls.valid_indices().for_each(visit),
        None => (0..array.len()).for_each(visit),
    }
}

fn known_durations(stored: ArrayRef) -> ArrayRef {
    let durations = stored.as_primitive::<Int64Type>();
    let least = durations
        .values()
        .iter()
        .fold(0, |least, &it| it.min(least));
    match Span::known_duration(least) {
        Some(_) => stored,
        None => Arc::new(durations.unary_opt::<_, Int64Type>(Span::known_duration)),
    }
}

fn mark_passing(texts: &ArrayRef, test: &mut dyn FnMut(&str) -> bool, passes: &mut [bool]) {
    let Some(coded) = texts.as_dictionary_opt::<Int32Type>() else {
        let plain = texts.as_string_view();
        return for_each_valid(texts, |row| passes[row] |= test(plain.value(row)));
    };
    let (codes, values) = (coded.keys().values(), coded.values().as_string::<i32>());
    let mut known = vec![None; values.len()];
    for_each_valid(texts, |row| {
        let code = codes[row] as usize;
        passes[row] |= *known[code].get_or_insert_with(|| test(values.value(code)));
    });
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
