//! When two rows are alike, whichever files or requests they are from.
//!
//! A row's [`Delivery`] follows its signatures in the column `_types`, where a reader that knows nothing
//! of it passes over it, and a merge carries it along.

use std::sync::Arc;

use ahash::AHashMap;
use stratum_model::Delivery;

use super::{Cell, Row, Rows, Table, Values};
use crate::{AttributeMap, Fixed, Storage};

/// Which deliveries tell two rows apart that are equal in every column that came from their senders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Likeness {
    /// None.
    Content,
    /// All.
    Record,
    /// All. But of a span, or a log with this uid attribute, that came without a key, only the name and the time count.
    Name(&'static str),
}

impl Rows {
    /// Gives each row the next of the `deliveries`. It must have none yet.
    #[must_use]
    pub fn delivered(self, deliveries: &mut impl Iterator<Item = Option<Delivery>>) -> Self {
        let mut table = Arc::unwrap_or_clone(self.0);
        // Apart, so that the table's text grows only once.
        let (mut text, mut cells, mut last) = (String::new(), AHashMap::new(), None);
        for (row, delivery) in (0..table.len()).zip(deliveries) {
            let Some(delivery) = delivery else { continue };
            if last.replace(delivery) != Some(delivery) {
                cells = AHashMap::new();
            }
            let signatures = table.cell(Fixed::Types, row);
            let cell = *cells.entry(signatures).or_insert_with(|| {
                let start = text.len();
                text.push_str(table.str(signatures));
                delivery.write(&mut text);
                Cell {
                    start: (table.text.len() + start) as u32,
                    length: (text.len() - start) as u32,
                }
            });
            if let Values::Texts(types) = &mut table.fixed[Fixed::Types as usize] {
                types[row] = cell;
            }
        }
        table.text.reserve_exact(text.len());
        table.store(&text);
        table.into()
    }
}

impl Row<'_> {
    pub fn delivery(self) -> Option<Delivery> {
        Delivery::parse(self.table.types(self.number).1)
    }

    /// Only rows that are alike give the same bytes.
    pub fn write(self, likeness: Likeness, bytes: &mut Vec<u8>) {
        self.table.write_row(self.number, likeness, bytes);
    }
}

impl Table {
    pub(super) fn came_under_a_key(&self, row: usize) -> bool {
        self.types(row).1.starts_with(Delivery::KEY_LETTER)
    }

    /// The signatures, and the delivery from its letter on.
    pub(super) fn types(&self, row: usize) -> (&str, &str) {
        let types = self.text_at(Fixed::Types, row).unwrap_or_default();
        types.split_once(Delivery::SEPARATOR).unwrap_or((types, ""))
    }

    fn write_row(&self, row: usize, likeness: Likeness, bytes: &mut Vec<u8>) {
        fn write(value: Option<impl AsRef<[u8]>>, bytes: &mut Vec<u8>) {
            let value = value.as_ref().map(AsRef::as_ref);
            bytes.extend(value.map_or(u32::MAX, |it| it.len() as u32).to_le_bytes());
            bytes.extend(value.unwrap_or_default());
        }
        let (signatures, delivery) = self.types(row);
        let counts = likeness != Likeness::Content;
        if let Some(seal) = self.row(row).seal() {
            let is_name = matches!(likeness, Likeness::Name(key) if self.name(row, key).is_some());
            // No text is that long, so no other row begins so.
            bytes.extend((u32::MAX - 1).to_le_bytes());
            bytes.extend(seal.record.to_le_bytes());
            bytes.extend(if is_name { 0 } else { seal.content }.to_le_bytes());
            return write(Some(if counts && !is_name { delivery } else { "" }), bytes);
        }
        if let Some(sent) = self.as_sent(row) {
            return sent.table().write_row(0, likeness, bytes);
        }
        if let Likeness::Name(uid_key) = likeness
            && let Some(name) = self.name(row, uid_key)
        {
            write(None::<&str>, bytes);
            return write(Some(name), bytes);
        }
        write(Some(signatures), bytes);
        write(Some(if counts { delivery } else { "" }), bytes);
        let columns = Fixed::of(self.signal).iter().copied();
        for column in columns.filter(|&it| !it.is_internal() || it == Fixed::Origin) {
            match column.storage() {
                Storage::Time | Storage::Integer => {
                    write(self.integer(column, row).map(i64::to_le_bytes), bytes)
                }
                Storage::Label | Storage::Prose => write(self.text_at(column, row), bytes),
                Storage::Id(_) => bytes.extend(self.id(column, row).to_le_bytes()),
            }
        }
        for map in AttributeMap::ALL.map(|it| self.attribute_map(it)) {
            let pairs = map.of_row(row).iter();
            let pairs = pairs.map(|it| (self.str(map.keys[it.key as usize]), self.get(it.value)));
            let mut pairs: Vec<_> = pairs.collect();
            pairs.sort_unstable();
            bytes.extend((pairs.len() as u32).to_le_bytes());
            for (key, value) in pairs {
                write(Some(key), bytes);
                write(value, bytes);
            }
        }
    }
}
