//! A few neighbouring row groups of one file, and the parts that have been built of them.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use bytes::Bytes;
use stratum_format::{Bloom, Column, Fixed, Footer, FormatError, GroupReader, Storage};
use stratum_model::{Extent, TimeRanges};
use stratum_summary::DurationBucket;

use crate::{Charge, Dictionaries, Field, Order, Usage, Words, sentences::Sentences};

/// So a row's number, and the number of a value or of NULL, fit 16 bits.
const ROWS_MAX: u32 = u16::MAX as u32;
/// What a part costs beside its rows.
const PART_OVERHEAD_BYTES: usize = 512;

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

/// It never changes. A clone shares its parts, and [`Self::with`] makes one that has more.
#[derive(Clone)]
pub struct Block {
    footer: Arc<Footer>,
    groups: Range<usize>,
    id_filters: Option<Arc<[Option<Bloom>]>>,
    order: Option<Arc<Order>>,
    fields: Vec<(Column, Arc<Field>)>,
    durations: Option<Arc<Durations>>,
    /// Holds `None` if the bodies were too long to index.
    words: Option<Option<Arc<Words>>>,
    charges: Vec<Arc<Charge>>,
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
    /// Those of a file, with no parts. They hold its footer, which counts towards `usage`.
    pub fn all_of(footer: &Arc<Footer>, usage: &Usage) -> Vec<Self> {
        let charge = Arc::new(usage.charge(PART_OVERHEAD_BYTES + footer.memory_bytes()));
        let (mut blocks, mut rows) = (Vec::<Self>::new(), 0);
        for (number, group) in footer.groups().iter().enumerate() {
            rows += group.rows;
            if let Some(last) = blocks.last_mut().filter(|_| rows <= ROWS_MAX) {
                last.groups.end += 1;
                continue;
            }
            rows = group.rows;
            blocks.push(Self {
                footer: footer.clone(),
                groups: number..number + 1,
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

    /// The numbers of its row groups.
    pub fn groups(&self) -> Range<usize> {
        self.groups.clone()
    }

    /// They hold the times of all its rows.
    pub fn times(&self) -> TimeRanges {
        let groups = self.footer.groups()[self.groups()].iter();
        TimeRanges::covering(groups.flat_map(|it| it.times.ranges()).copied())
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
        extents.sort_unstable();
        extents
    }

    /// The same block with one more part. `fetched` has its [`Self::extents`], verified.
    pub fn with(
        &self,
        part: &Part,
        fetched: &[(Extent, Bytes)],
        dictionaries: &Dictionaries,
    ) -> Result<Self, FormatError> {
        let read = |group| {
            let mut reader = GroupReader::new(self.footer.clone(), group);
            reader.supply(fetched.iter().cloned());
            reader.read(&self.source(part, group).expect("it is made of a column"))
        };
        let read_all = || (self.groups().map(read)).collect::<Result<Vec<ArrayRef>, _>>();
        let mut block = self.clone();
        let bytes = match part {
            Part::IdFilters => {
                let bytes_of = |group| {
                    let extent = self.footer.filter(group)?;
                    let found = fetched.iter().find(|it| it.0 == extent);
                    Some(&found.expect("it was fetched").1[..])
                };
                let filters = self.groups().map(bytes_of);
                block.id_filters = Some(filters.clone().map(|it| it.map(Bloom::decode)).collect());
                filters.flatten().map(<[u8]>::len).sum()
            }
            Part::Order => {
                let stored = read_all()?;
                let times = stored
                    .iter()
                    .map(AsArray::as_primitive::<TimestampNanosecondType>);
                let order = Order::new(times.flat_map(|it| it.values()).copied());
                block.order.insert(order.into()).memory_bytes()
            }
            Part::Field(column) => {
                let field = Arc::new(Field::new(column, &read_all()?, self.order(), dictionaries));
                block.fields.push((column.clone(), field.clone()));
                field.memory_bytes()
            }
            Part::Durations => {
                block.durations = Some(Durations::new(&read_all()?, self.order()).into());
                self.row_count() * (size_of::<i64>() + size_of::<DurationBucket>())
            }
            Part::Words => {
                let mut sentences = Sentences::default();
                for group in self.groups() {
                    sentences.append(&read(group)?, self.footer.has_templates(group));
                }
                let words = Words::new(sentences, self.order()).map(Arc::new);
                let words = block.words.insert(words).as_deref();
                words.map_or(0, Words::memory_bytes)
            }
        };
        let charge = dictionaries.usage.charge(PART_OVERHEAD_BYTES + bytes);
        block.charges.push(charge.into());
        Ok(block)
    }

    /// The column of a row group that a part is made of.
    fn source(&self, part: &Part, group: usize) -> Option<Column> {
        Some(Column::Fixed(match part {
            Part::IdFilters => return None,
            Part::Field(column) => return Some(column.clone()),
            Part::Order => Fixed::Time,
            Part::Durations => Fixed::Duration,
            Part::Words if self.footer.has_templates(group) => Fixed::Template,
            Part::Words => Fixed::Body,
        }))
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
