//! Fields, and the labels that list their values.
//!
//! A *label* is the part of a count's identity that many keys share, and is stored once in a block.
//! A shape has two: its severity with its attributes, and its stream. Each lists its fields in
//! order, as a name, a source and a value. A field that is not listed is NULL.

use stratum_format::{AttributeMap, Column, Fixed};

/// In place of a value's length: the rows have the field, with values that were not kept.
pub(crate) const HIDDEN: u8 = u8::MAX;

/// A column whose values summaries can count by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Field {
    name: Box<[u8]>,
    source: Source,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Source {
    Attributes,
    Resource,
    Column,
    Host,
}

/// What a summary knows of one field of some rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum FieldValue {
    /// They do not have it.
    Null,
    /// They have it, with values that were not kept.
    Hidden,
    /// They all have this.
    Text(String),
}

impl Field {
    /// Beside the attributes. Of `events`, only whether a span has any is kept.
    pub(crate) const SPAN_COLUMNS: [Fixed; 3] = [Fixed::Name, Fixed::Kind, Fixed::Events];
    pub(crate) const VALUE_BYTES_MAX: usize = HIDDEN as usize - 1;

    /// `None` if summaries know nothing of the column.
    pub fn of(column: &Column) -> Option<Self> {
        match column {
            Column::Attribute(map, name) => Self::attribute(*map, name),
            Column::Fixed(Fixed::Host) => Self::new(Source::Host, "host"),
            Column::Fixed(it) if Self::SPAN_COLUMNS.contains(it) => {
                Self::new(Source::Column, it.name())
            }
            _ => None,
        }
    }

    pub(crate) fn attribute(map: AttributeMap, name: &str) -> Option<Self> {
        match map {
            AttributeMap::Attributes => Self::new(Source::Attributes, name),
            AttributeMap::Resource => Self::new(Source::Resource, name),
        }
    }

    fn new(source: Source, name: &str) -> Option<Self> {
        (name.len() <= u8::MAX.into()).then(|| Self {
            name: name.as_bytes().into(),
            source,
        })
    }

    /// Whether it is part of a row's stream, and not of its attributes.
    pub fn is_of_stream(&self) -> bool {
        matches!(self.source, Source::Resource | Source::Host)
    }

    pub(crate) fn is_column(&self) -> bool {
        self.source == Source::Column
    }

    pub(crate) fn name(&self) -> &[u8] {
        &self.name
    }

    /// Appends the field and a value, or `None` for a hidden one: to a label, or as a term's name.
    ///
    /// The source comes last, so that a search of both maps for one value finds them side by side.
    pub(crate) fn write(&self, value: Option<&[u8]>, out: &mut Vec<u8>) {
        out.push(self.name.len() as u8);
        out.extend(&self.name);
        out.push(value.map_or(HIDDEN, |value| value.len() as u8));
        out.extend(value.unwrap_or_default());
        out.push(self.source as u8);
    }

    /// Its value in a label's fields. `None` if they make no sense.
    pub(crate) fn find(&self, mut fields: &[u8]) -> Option<FieldValue> {
        while let Some((&length, rest)) = fields.split_first() {
            let (name, rest) = rest.split_at_checked(length.into())?;
            let (value, rest) = match rest.split_first()? {
                (&HIDDEN, rest) => (None, rest),
                (&length, rest) => {
                    let (text, rest) = rest.split_at_checked(length.into())?;
                    (Some(text), rest)
                }
            };
            let (&source, rest) = rest.split_first()?;
            if source == self.source as u8 && *name == *self.name {
                let text = |text| FieldValue::Text(String::from_utf8_lossy(text).into_owned());
                return Some(value.map_or(FieldValue::Hidden, text));
            }
            fields = rest;
        }
        Some(FieldValue::Null)
    }
}
