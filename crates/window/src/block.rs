//! A few neighbouring row groups of one file, and the parts that have been built of them.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use bytes::Bytes;
use stratum_format::{
    Bloom, Column, Fixed, Footer, FormatError, GroupReader, Severities, Storage,
    sentences::{SentenceCutter, Sentences},
};
use stratum_model::{Extent, TimeRanges};
use stratum_summary::DurationBucket;

use crate::{Charge, Dictionaries, Field, Order, Selection, Usage, Words, field::number_texts};

const ROWS_MAX: u32 = Sentences::ROWS_MAX as u32;
/// What a part costs beside its rows.
const PART_OVERHEAD_BYTES: usize = 512;
/// What building a part holds for a moment, beside the texts of its rows.
const WORKING_BYTES_PER_ROW: usize = 48;
/// A text is decoded, numbered, and put into a dictionary or postings, whose buffers grow by doubling.
const WORKING_COPIES: usize = 5;

/// Something that a block can hold.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    /// The row groups' bloom filters of traces and ids.
    IdFilters,
    /// See [`Order`]. The parts below cannot be built without it.
    Order,
    /// See [`Field`].
    Field(Column),
    /// See [`Durations`].
    Durations,
    /// See [`Words`].
    Words,
}

/// The durations of spans.
pub struct Durations {
    /// In nanoseconds.
    pub exact: Int64Array,
    /// `None` if some are NULL, negative, or too long for a float to hold exactly.
    pub buckets: Option<Vec<DurationBucket>>,
}

/// A clone shares its parts, which never change.
#[derive(Clone)]
pub struct Block {
    footer: Arc<Footer>,
    groups: Range<usize>,
    times: TimeRanges,
    id_filters: Option<Arc<[Option<Bloom>]>>,
    order: Option<Arc<Order>>,
    fields: Vec<(Column, Arc<Field>)>,
    durations: Option<Arc<Durations>>,
    /// It holds `None` if the bodies were too long to index.
    words: Option<Option<Arc<Words>>>,
    /// The first is for the footer, and is shared with the file's other blocks.
    charges: Vec<Arc<Charge>>,
}

/// Builds one part of a block, a row group at a time, so that other work can go between.
pub struct PartBuilder<'a> {
    block: &'a Block,
    part: &'a Part,
    fetched: &'a [(Extent, Bytes)],
    /// Those that are left.
    groups: Range<usize>,
    /// What has been read: for words the latter.
    columns: Vec<ArrayRef>,
    sentences: Option<(SentenceCutter, Vec<u16>)>,
}

/// What a [`PartBuilder`] has made, for [`Block::add`].
pub struct BuiltPart(Built, Charge);

enum Built {
    IdFilters(Arc<[Option<Bloom>]>),
    Order(Order),
    Field(Column, Field),
    Durations(Durations),
    Words(Option<Arc<Words>>),
}

impl Part {
    /// The one that has each row's value of a column. `None` for bodies, ids and whole maps.
    pub fn of(column: &Column) -> Option<Self> {
        match column {
            Column::Fixed(Fixed::Time) => Some(Self::Order),
            Column::Fixed(Fixed::Duration) => Some(Self::Durations),
            Column::Fixed(fixed) if fixed.storage() != Storage::Label || fixed.is_internal() => {
                None
            }
            Column::Fixed(_) | Column::Attribute(..) => Some(Self::Field(column.clone())),
            Column::Whole(_) => None,
        }
    }
}

impl Block {
    /// Those of a file, with no parts. Late rows have their own. They hold its footer, which counts
    /// towards `usage`.
    pub fn all_of(footer: &Arc<Footer>, usage: &Usage) -> Vec<Self> {
        let charge = Arc::new(usage.charge(PART_OVERHEAD_BYTES + footer.memory_bytes()));
        let (mut blocks, mut rows) = (Vec::<Self>::new(), 0);
        for (number, group) in footer.groups().iter().enumerate() {
            rows += group.rows;
            let fits = rows <= ROWS_MAX && number != footer.late_groups().start;
            if let Some(last) = blocks.last_mut().filter(|_| fits) {
                last.groups.end += 1;
                let ranges = last.times.ranges().iter().chain(group.times.ranges());
                last.times = TimeRanges::covering(ranges.copied());
                continue;
            }
            rows = group.rows;
            blocks.push(Self {
                footer: footer.clone(),
                groups: number..number + 1,
                times: group.times.clone(),
                id_filters: None,
                order: None,
                fields: Vec::new(),
                durations: None,
                words: None,
                charges: vec![charge.clone()],
            });
        }
        blocks
    }

    /// Takes a part that was built of this block, or of a clone.
    pub fn add(&mut self, BuiltPart(part, charge): BuiltPart) {
        match part {
            Built::IdFilters(filters) => self.id_filters = Some(filters),
            Built::Order(order) => self.order = Some(order.into()),
            Built::Field(column, field) => self.fields.push((column, field.into())),
            Built::Durations(durations) => self.durations = Some(durations.into()),
            Built::Words(words) => self.words = Some(words),
        }
        self.charges.push(charge.into());
    }

    /// The numbers of its row groups.
    pub fn groups(&self) -> Range<usize> {
        self.groups.clone()
    }

    /// They hold the times of all its rows.
    pub fn times(&self) -> &TimeRanges {
        &self.times
    }

    /// Of the memory that its parts take, without their dictionaries.
    pub fn memory_bytes(&self) -> usize {
        self.charges[1..].iter().map(|it| it.bytes()).sum()
    }

    /// How many rows it has.
    pub fn row_count(&self) -> usize {
        let groups = self.footer.groups()[self.groups()].iter();
        groups.map(|group| group.rows as usize).sum()
    }

    /// The row group that has a row, and its number there.
    pub fn place_in_file(&self, row: usize) -> (usize, u32) {
        let (mut group, mut row) = (self.groups.start, self.order().stored_row(row));
        while let Some(later) = row.checked_sub(self.footer.groups()[group].rows) {
            (group, row) = (group + 1, later);
        }
        (group, row)
    }

    /// Some of `rows`, which include all those that have one of `services` and one of `severities`.
    pub fn rows_of(
        &self,
        services: &[String],
        severities: Severities,
        rows: Range<usize>,
    ) -> Selection {
        let segments = (services.iter()).flat_map(|it| self.footer.segments_of(it, severities));
        let own = segments.filter(|(group, _)| self.groups.contains(group));
        let lists = own.map(|(group, segment)| {
            let earlier = self.footer.groups()[self.groups.start..group].iter();
            let first: u32 = earlier.map(|it| it.rows).sum();
            let [start, end] =
                [segment.rows.start, segment.rows.end].map(|it| (first + it) as usize);
            self.order().rows_stored_at(start..end)
        });
        Selection::of_lists(lists, rows)
    }

    /// Whether the part has been built. Asking for one that has not is a bug.
    pub fn has(&self, part: &Part) -> bool {
        match part {
            Part::IdFilters => self.id_filters.is_some(),
            Part::Order => self.order.is_some(),
            Part::Field(column) => self.fields.iter().any(|it| it.0 == *column),
            Part::Durations => self.durations.is_some(),
            Part::Words => self.words.is_some(),
        }
    }

    /// By row group. `None` for one that has no ids.
    pub fn id_filters(&self) -> &[Option<Bloom>] {
        self.id_filters.as_ref().expect("it was built")
    }

    /// [`Part::Order`].
    pub fn order(&self) -> &Order {
        self.order.as_ref().expect("it was built")
    }

    /// [`Part::Field`].
    pub fn field(&self, column: &Column) -> &Field {
        let found = self.fields.iter().find(|it| it.0 == *column);
        &found.expect("it was built").1
    }

    /// [`Part::Durations`].
    pub fn durations(&self) -> &Durations {
        self.durations.as_ref().expect("it was built")
    }

    /// [`Part::Words`]. `None` if the bodies were too long to index.
    pub fn words(&self) -> Option<&Words> {
        self.words.as_ref().expect("it was built").as_deref()
    }

    /// What must be fetched to build `parts`, in the order of the file.
    pub fn extents(&self, parts: &[Part]) -> Vec<Extent> {
        let mut extents = Vec::new();
        for group in self.groups() {
            let columns = Vec::from_iter(parts.iter().filter_map(|it| self.source(it, group)));
            extents.extend(self.footer.extents(group, &columns));
            if parts.contains(&Part::IdFilters) {
                extents.extend(self.footer.filter(group));
            }
        }
        extents.extend(parts.iter().find_map(|it| self.stored_sentences(it)));
        extents.sort_unstable();
        extents
    }

    /// If the part is made of those, and of no column.
    fn stored_sentences(&self, part: &Part) -> Option<Extent> {
        (*part == Part::Words).then(|| self.footer.sentences(self.groups()))?
    }

    /// The column of a row group that a part is made of.
    fn source(&self, part: &Part, group: usize) -> Option<Column> {
        Some(Column::Fixed(match part {
            Part::IdFilters => return None,
            _ if self.stored_sentences(part).is_some() => return None,
            Part::Field(column) => return Some(column.clone()),
            Part::Order => Fixed::Time,
            Part::Durations => Fixed::Duration,
            Part::Words if self.footer.has_templates(group) => Fixed::Template,
            Part::Words => Fixed::Body,
        }))
    }
}

impl<'a> PartBuilder<'a> {
    /// `fetched` has the part's [`Block::extents`], verified.
    pub fn new(block: &'a Block, part: &'a Part, fetched: &'a [(Extent, Bytes)]) -> Self {
        Self {
            block,
            part,
            fetched,
            groups: block.groups(),
            columns: Vec::new(),
            sentences: None,
        }
    }

    /// The most that it holds until its next step has ended, or the part is finished after that step.
    pub fn working_bytes(&self) -> Result<usize, FormatError> {
        let next = match self.stored_sentences() {
            Some(stored) => Sentences::plain_bytes(self.block.footer.object(), stored)?,
            None => (self.next()).map_or(Ok(0), |(reader, _)| reader.plain_bytes())?,
        };
        let columns = self.columns.iter().map(|it| it.get_buffer_memory_size());
        let held =
            columns.sum::<usize>() + self.sentences.as_ref().map_or(0, |it| it.0.memory_bytes());
        Ok(self.block.row_count() * WORKING_BYTES_PER_ROW + WORKING_COPIES * (held + next))
    }

    fn stored_sentences(&self) -> Option<&'a Bytes> {
        Some(self.bytes(self.block.stored_sentences(self.part)?))
    }

    /// A reader of the next row group, and the column to read.
    fn next(&self) -> Option<(GroupReader, Column)> {
        let group = self.groups.clone().next()?;
        let column = self.block.source(self.part, group)?;
        let mut reader = GroupReader::new(self.block.footer.clone(), group);
        let extents = reader.missing([&column]).into_iter();
        reader.supply(extents.map(|extent| (extent, self.bytes(extent).clone())));
        Some((reader, column))
    }

    /// Takes in the next row group. False if none is left.
    pub fn step(&mut self) -> Result<bool, FormatError> {
        let Some((reader, column)) = self.next() else {
            return Ok(false);
        };
        self.groups.start += 1;
        let stored = reader.read(&column)?;
        match self.part {
            Part::Words => {
                let new = || (SentenceCutter::new(self.block.row_count()), Vec::new());
                let (cutter, of_rows) = self.sentences.get_or_insert_with(new);
                let are_templates = column == Column::Fixed(Fixed::Template);
                number_texts(&stored, of_rows, |it| cutter.number(it, are_templates));
            }
            _ => self.columns.push(stored),
        }
        Ok(true)
    }

    /// After the last step.
    pub fn finish(mut self, dictionaries: &Dictionaries) -> Result<BuiltPart, FormatError> {
        let block = self.block;
        let (bytes, built) = match self.part {
            Part::IdFilters => {
                let filters = block
                    .groups()
                    .map(|it| Some(self.bytes(block.footer.filter(it)?)));
                let decoded = filters.clone().map(|it| Some(Bloom::decode(it?))).collect();
                (
                    filters.flatten().map(Bytes::len).sum(),
                    Built::IdFilters(decoded),
                )
            }
            Part::Order => {
                let times = self
                    .columns
                    .iter()
                    .map(AsArray::as_primitive::<TimestampNanosecondType>);
                let order = Order::new(times.flat_map(|it| it.values()).copied());
                (order.memory_bytes(), Built::Order(order))
            }
            Part::Field(column) => {
                let field = Field::new(column, &self.columns, block.order(), dictionaries);
                (field.memory_bytes(), Built::Field(column.clone(), field))
            }
            Part::Durations => (
                block.row_count() * (size_of::<i64>() + size_of::<DurationBucket>()),
                Built::Durations(Durations::new(&self.columns, block.order())),
            ),
            Part::Words => {
                let (object, rows) = (block.footer.object(), block.row_count());
                let sentences = match self.stored_sentences() {
                    Some(stored) => Some(Sentences::decode(object, stored, rows)?),
                    None => (self.sentences.take()).and_then(|(it, of_rows)| it.finish(of_rows)),
                };
                let words = sentences.and_then(|it| Words::new(it, block.order()));
                (
                    words.as_ref().map_or(0, Words::memory_bytes),
                    Built::Words(words.map(Arc::new)),
                )
            }
        };
        Ok(BuiltPart(
            built,
            dictionaries.usage.charge(PART_OVERHEAD_BYTES + bytes),
        ))
    }

    fn bytes(&self, extent: Extent) -> &'a Bytes {
        let found = self.fetched.binary_search_by_key(&extent, |it| it.0);
        &self.fetched[found.expect("it was fetched")].1
    }
}

impl Durations {
    fn new(stored: &[ArrayRef], order: &Order) -> Self {
        let stored = stored.iter().flat_map(AsArray::as_primitive::<Int64Type>);
        let exact = Int64Array::from(order.sorted(&Vec::from_iter(stored)));
        let are_ordinary = exact.null_count() == 0
            && (exact.values().iter()).all(|it| (0..1 << f64::MANTISSA_DIGITS).contains(it));
        let buckets = exact.values().iter().copied().map(DurationBucket::of);
        Self {
            buckets: are_ordinary.then(|| buckets.collect()),
            exact,
        }
    }
}
