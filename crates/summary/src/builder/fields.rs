//! Decides which of a service's fields are counted by their values, and which are hidden.
//!
//! A field is counted if it has few values, and is neither an id nor a measurement. Each counted
//! field is a term. Shapes have as many of them as fit together: fields that vary independently
//! multiply, so they are taken fewest values first, while their combinations stay few.

use std::collections::HashMap;

use ahash::RandomState;
use stratum_format::tokens::for_each_token;

use super::service::ServiceRows;
use crate::{Field, interner::Interner};

/// Of a row's own fields. A resource's may have more, for a service with thousands of hosts.
const VALUES_MAX: u32 = 1_200;
const STREAM_VALUES_MAX: u32 = 5_000;
/// A field of numbers or ids is counted only if it has so few, and they repeat.
const NUMBERS_MAX: u32 = 16;
/// But numbers under such a name are codes.
const CODE_NAMES: [&str; 8] = [
    "status",
    "code",
    "errno",
    "port",
    "version",
    "shard",
    "partition",
    "tenant",
];
/// A resource's field under such a name says where a service runs, and is counted whatever its values
/// look like. Other ids there, such as a task's, may change every few seconds.
const PLACE_NAMES: [&str; 10] = [
    "host",
    "node",
    "pod",
    "container",
    "instance",
    "process",
    "version",
    "image",
    "deployment",
    "replica",
];
/// A token of this length with a digit is taken for an id.
const ID_BYTES_MIN: usize = 6;

/// Shapes may have this many combinations of attributes, or one for every few rows.
const FREE_COMBINATIONS: usize = 1_024;
const ROWS_PER_COMBINATION: usize = 8;
/// Those that most rows have.
const FIELDS_IN_SHAPES_MAX: usize = 32;

/// Of memory, beside their texts.
const BYTES_PER_FIELD: usize = 512;
const BYTES_PER_VALUE: usize = 64;
/// A value is written with its field's name: here, as a term, in a draft, and in a label.
const COPIES: usize = 3;

/// One field of a row, with the number of its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Pair(u64);

impl Pair {
    const HIDDEN: u32 = u32::MAX;

    fn new(field: u32, value: u32) -> Self {
        Self(u64::from(field) << 32 | u64::from(value))
    }

    pub fn hidden(field: u32) -> Self {
        Self::new(field, Self::HIDDEN)
    }

    pub fn field(self) -> u32 {
        (self.0 >> 32) as u32
    }

    /// `None` if it is hidden.
    pub fn value(self) -> Option<u32> {
        Some(self.0 as u32).filter(|&value| value != Self::HIDDEN)
    }
}

/// The values that one field has had.
pub(super) struct FieldValues {
    pub field: Field,
    pub values: Interner<u8>,
    rows: u32,
    has_too_many: bool,
}

impl FieldValues {
    pub fn new(field: Field) -> Self {
        Self {
            field,
            values: Interner::default(),
            rows: 0,
            has_too_many: false,
        }
    }

    /// What a field takes before it has values, until its summary is written.
    pub fn bytes_of_name(field: &Field) -> usize {
        BYTES_PER_FIELD + 2 * field.name().len()
    }

    /// `number` is its own. Adds what a new value takes to `memory_bytes`.
    #[inline]
    pub fn add(&mut self, number: u32, value: &str, memory_bytes: &mut usize) -> Pair {
        self.rows += 1;
        if self.has_too_many || value.len() > Field::VALUE_BYTES_MAX {
            return Pair::hidden(number);
        }
        let (known, length) = (self.values.len(), value.len());
        let value = self.values.intern(value.as_bytes());
        if value == known {
            *memory_bytes += BYTES_PER_VALUE + COPIES * (self.field.name().len() + length);
        }
        self.has_too_many = value
            == if self.field.is_of_stream() {
                STREAM_VALUES_MAX
            } else {
                VALUES_MAX
            };
        Pair::new(number, value)
    }

    /// A quiet service has few values of anything, so their look counts as well as their number.
    fn is_counted(&self) -> bool {
        let name = String::from_utf8_lossy(self.field.name()).to_ascii_lowercase();
        // A resource is read once for all its rows.
        let repeat = self.field.is_of_stream() || self.values.len() <= self.rows.div_ceil(2);
        let are_few = self.values.len() <= NUMBERS_MAX && repeat;
        let are_numbers =
            || self.values.iter().all(is_number) && !CODE_NAMES.iter().any(|it| name.contains(it));
        let are_ids =
            || self.values.iter().filter(|it| has_id(it)).count() * 2 > self.values.len() as usize;
        !self.has_too_many
            && (self.field.is_of_stream() && PLACE_NAMES.iter().any(|it| name.contains(it))
                || self.field.is_column()
                || are_few
                || !are_numbers() && !are_ids())
    }
}

fn is_number(value: &[u8]) -> bool {
    value
        .iter()
        .all(|byte| matches!(byte, b'0'..=b'9' | b'.' | b'-' | b'e'))
}

fn has_id(value: &[u8]) -> bool {
    let mut has_id = false;
    for_each_token(
        value,
        |window| window.with_digit(),
        |token| has_id |= token.range.len() >= ID_BYTES_MIN,
    );
    has_id
}

/// Where a field's values are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kept {
    Nowhere,
    InTerms,
    InShapesToo,
}

/// By field.
pub(super) fn choose(service: &ServiceRows) -> Vec<Kept> {
    let first_guess = |it: &FieldValues| match (it.is_counted(), it.field.is_of_stream()) {
        (false, _) => Kept::Nowhere,
        (true, false) => Kept::InTerms,
        (true, true) => Kept::InShapesToo,
    };
    let mut kept: Vec<_> = service.fields.iter().map(first_guess).collect();
    let mut candidates: Vec<_> = (0..kept.len())
        .filter(|&it| kept[it] == Kept::InTerms)
        .collect();
    candidates.sort_by_key(|&it| std::cmp::Reverse(service.fields[it].rows));
    candidates.truncate(FIELDS_IN_SHAPES_MAX);
    candidates.sort_by_key(|&it| {
        (
            !service.fields[it].field.is_column(),
            service.fields[it].values.len(),
        )
    });

    let combinations_max = FREE_COMBINATIONS.max(service.rows.len() / ROWS_PER_COMBINATION);
    // For each set of attributes, the number of its combination of the fields taken so far.
    let mut combinations = vec![0; service.attributes.len() as usize];
    for field in candidates {
        let mut numbers = HashMap::with_hasher(RandomState::new());
        let refine = |(pairs, &combination): (&[Pair], &usize)| {
            let (pair, next) = (
                pairs.iter().copied().find(|it| it.field() == field as u32),
                numbers.len(),
            );
            *numbers.entry((combination, pair)).or_insert(next)
        };
        let refined = service
            .attributes
            .iter()
            .zip(&combinations)
            .map(refine)
            .collect();
        if numbers.len() <= combinations_max {
            (combinations, kept[field]) = (refined, Kept::InShapesToo);
        }
    }
    kept
}
