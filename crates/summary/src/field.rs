//! The fields that summaries count by, and how one is written with its value.

use std::fmt::Write;

use stratum_format::{AttributeMap, Column, Fixed, HOST_KEY};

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
    /// Any attribute whose name has a certain prefix.
    Family,
    /// All of a resource. It is never written: [`Pair::tells_of`] gathers it.
    WholeResource,
}

/// What a summary knows of one field of some rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum FieldValue {
    /// They do not have it.
    Null,
    /// They have it, with values that were not kept.
    Hidden,
    /// They may have it.
    Unknown,
    /// They all have this.
    Text(String),
}

stratum_wire::oneof!(FieldValue { 1 Null, 2 Hidden, 3 Unknown, 4 Text(text) });

impl FieldValue {
    /// The keys and values of a [`Field::whole_resource`]. There are none unless it is known.
    pub fn pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        let mut rest = if let Self::Text(all) = self { all } else { "" };
        let mut next = move || {
            let (length, after) = rest.split_once(' ')?;
            let text;
            (text, rest) = after.split_at_checked(length.parse().ok()?)?;
            Some(text)
        };
        std::iter::from_fn(move || next().zip(next()))
    }
}

impl Field {
    /// Beside the attributes. Of `events`, only whether a span has any is kept.
    pub(crate) const SPAN_COLUMNS: [Fixed; 3] = [Fixed::Name, Fixed::Kind, Fixed::Events];
    /// Summaries know nothing of a key that is longer.
    pub const NAME_BYTES_MAX: usize = u8::MAX as usize;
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

    /// Every key and value of a resource, but for keys of over [`Self::NAME_BYTES_MAX`]. It is hidden if
    /// any value is. [`FieldValue::pairs`] reads it.
    pub fn whole_resource() -> Self {
        Self::new(Source::WholeResource, "").expect("the name is short")
    }

    pub(crate) fn of_time() -> Self {
        Self::new(Source::Column, Fixed::Time.name()).expect("the name is short")
    }

    pub(crate) fn attribute(map: AttributeMap, name: &str) -> Option<Self> {
        match map {
            AttributeMap::Attributes => Self::new(Source::Attributes, name),
            AttributeMap::Resource => Self::new(Source::Resource, name),
        }
    }

    fn new(source: Source, name: &str) -> Option<Self> {
        (name.len() <= Self::NAME_BYTES_MAX).then(|| Self {
            name: name.as_bytes().into(),
            source,
        })
    }

    /// Whether it is part of a row's stream, and not of its attributes.
    pub fn is_of_stream(&self) -> bool {
        matches!(
            self.source,
            Source::Resource | Source::Host | Source::WholeResource
        )
    }

    /// Its value in a label, which has these pairs that [tell of](Pair::tells_of) it.
    pub(crate) fn value_in<'a>(&self, pairs: impl Iterator<Item = Pair<'a>>) -> FieldValue {
        if self.source != Source::WholeResource {
            return (pairs.min_by_key(Pair::is_family)).map_or(FieldValue::Null, |it| it.value());
        }
        let mut all = String::new();
        for Pair {
            name,
            value,
            source,
        } in pairs
        {
            let name = if source == Source::Host as u8 {
                HOST_KEY.as_bytes()
            } else {
                name
            };
            let Some(value) = value else {
                return FieldValue::Hidden;
            };
            for text in [name, value].map(String::from_utf8_lossy) {
                write!(all, "{} {text}", text.len()).expect("a string takes anything");
            }
        }
        FieldValue::Text(all)
    }

    pub(crate) fn is_column(&self) -> bool {
        self.source == Source::Column
    }

    pub(crate) fn name(&self) -> &[u8] {
        &self.name
    }

    /// How many of these bytes [`Self::write`] wrote.
    pub(crate) fn written_length(bytes: &[u8]) -> Option<usize> {
        let name = 1 + usize::from(*bytes.first()?);
        let value = Some(*bytes.get(name)?).filter(|&length| length != HIDDEN);
        Some(name + 1 + usize::from(value.unwrap_or(0)) + 1)
    }

    /// Appends the field and a value, or `None` for a hidden one: as a label's pair, or a term's name.
    ///
    /// The source comes last, so that a search of both maps for one value finds them side by side.
    pub(crate) fn write(&self, value: Option<&[u8]>, out: &mut Vec<u8>) {
        out.push(self.name.len() as u8);
        out.extend(&self.name);
        out.push(value.map_or(HIDDEN, |value| value.len() as u8));
        out.extend(value.unwrap_or_default());
        out.push(self.source as u8);
    }
}

/// What [`Field::write`] wrote.
#[derive(Clone, Copy)]
pub(crate) struct Pair<'a> {
    pub name: &'a [u8],
    /// `None` if it is hidden.
    pub value: Option<&'a [u8]>,
    source: u8,
}

impl<'a> Pair<'a> {
    /// `None` if it makes no sense.
    pub fn read(text: &'a [u8]) -> Option<Self> {
        let (&length, rest) = text.split_first()?;
        let (name, rest) = rest.split_at_checked(length.into())?;
        let [length, value @ .., source] = rest else {
            return None;
        };
        Some(Self {
            name,
            value: (*length != HIDDEN).then_some(value),
            source: *source,
        })
    }

    /// Stands for any attributes of a family.
    pub fn of_family(family: &[u8]) -> Vec<u8> {
        let (name, mut text) = (family.into(), Vec::new());
        Field {
            name,
            source: Source::Family,
        }
        .write(None, &mut text);
        text
    }

    /// In a segment of all services. Its field has no name, and its value may be of any length.
    pub fn of_service(name: &str) -> Vec<u8> {
        [&[0, 0], name.as_bytes(), &[Source::Column as u8]].concat()
    }

    pub fn is_family(&self) -> bool {
        self.source == Source::Family as u8
    }

    /// An attribute's name up to its last dot, or failing that up to its first digit.
    pub fn family(&self) -> Option<&'a [u8]> {
        match self.source == Source::Attributes as u8 {
            true => family_of(self.name),
            false => self.is_family().then_some(self.name),
        }
    }

    /// Whether rows that have it are other than NULL in a field, or may be.
    pub fn tells_of(&self, field: &Field) -> bool {
        match self.is_family() {
            true => field.source == Source::Attributes && family_of(&field.name) == Some(self.name),
            false if field.source == Source::WholeResource => {
                [Source::Resource as u8, Source::Host as u8].contains(&self.source)
            }
            false => self.source == field.source as u8 && *self.name == *field.name,
        }
    }

    /// In a field that it tells of.
    pub fn value(&self) -> FieldValue {
        match self.value {
            _ if self.is_family() => FieldValue::Unknown,
            None => FieldValue::Hidden,
            Some(text) => FieldValue::Text(String::from_utf8_lossy(text).into_owned()),
        }
    }
}

fn family_of(name: &[u8]) -> Option<&[u8]> {
    let dot = name.iter().rposition(|&byte| byte == b'.');
    Some(&name[..dot.or_else(|| name.iter().position(u8::is_ascii_digit))?])
}
