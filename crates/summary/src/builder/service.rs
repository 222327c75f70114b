//! One service's rows of one day, each reduced to a few numbers.

use std::collections::HashMap;

use ahash::RandomState;
use stratum_format::{AttributeMap, Column, Fixed, Row};
use stratum_model::{Nanos, SECOND, Signal};

use super::fields::{FieldValues, Pair};
use crate::{
    DurationBucket, Field, Resolution, Roundness,
    interner::{Arena, Interner},
    read::NO_BODY,
    shapes::{NO_BODY_TEMPLATE, TEMPLATE},
    text::{Hidden, Masker, ShortToken},
};

const TICKS_PER_DAY: usize = 8_640;
/// A summarizer grows by about so much between two chances to end its summary.
pub(super) const STEP_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct ServiceRows {
    pub rows: Vec<RowCode>,
    /// Those of the rows, if they are to be in a timeline.
    pub times: Vec<Nanos>,
    pub fields: Vec<FieldValues>,
    field_numbers: HashMap<Field, u32, RandomState>,
    /// What the names and values of `fields` will take.
    field_bytes: usize,
    /// The distinct sets of the rows' own fields, and of their resources'.
    pub attributes: Interner<Pair>,
    pub streams: Interner<Pair>,
    /// As segments have them.
    pub templates: Interner<u8>,
    /// This and the next are by template.
    pub stamps: Arena<u32>,
    pub hidden: Vec<Hidden>,
    /// By short token, tick and severity, in one number: how many rows have it, and the last.
    short_tokens: HashMap<u64, (u32, usize), RandomState>,
    /// What rows have been moved to the starts of, if anything.
    coarsened_to: Option<Resolution>,
    /// A bit for each tick that has a row.
    ticks: Vec<u64>,
    /// How many rows each second has.
    seconds: HashMap<Nanos, u32, RandomState>,
}

#[derive(Clone, Copy)]
pub(super) struct RowCode {
    pub template: u32,
    pub attributes: u32,
    pub stream: u32,
    pub bucket: DurationBucket,
    /// Its ten seconds of the day.
    pub tick: u16,
    /// With `NO_BODY`, if it is a log without one.
    pub severity: u8,
    pub roundness: Roundness,
}

#[derive(Default)]
pub(super) struct Scratch {
    masker: Masker,
    tail: Vec<u8>,
    pairs: Vec<Pair>,
    /// By the identity of a resource, for one call of `add`.
    streams: HashMap<u128, u32, RandomState>,
}

/// The number of each field that one batch of rows has, by the batch's own number for its key.
type FieldNumbers = Vec<Option<Option<u32>>>;

impl ServiceRows {
    /// The rows are of one batch. Leaves the rest of them once it has grown by [`STEP_BYTES`].
    pub fn add<'a>(
        &mut self,
        signal: Signal,
        rows: impl Iterator<Item = Row<'a>>,
        keeps_times: bool,
        scratch: &mut Scratch,
    ) {
        let own_columns = if signal == Signal::Spans {
            &Field::SPAN_COLUMNS[..]
        } else {
            &[]
        };
        let mut column = |&it: &Fixed| {
            (
                it,
                self.number(Field::of(&Column::Fixed(it)).expect("it is counted")),
            )
        };
        let (host, own_columns) = (
            [column(&Fixed::Host)],
            Vec::from_iter(own_columns.iter().map(column)),
        );
        let (mut own_keys, mut resource_keys, mut seconds) = (Vec::new(), Vec::new(), Vec::new());
        scratch.streams.clear();
        self.ticks.resize(TICKS_PER_DAY.div_ceil(64), 0);
        let bytes_max = self.memory_bytes() + STEP_BYTES;
        for row in rows {
            let stream = *scratch
                .streams
                .entry(row.resource_identity())
                .or_insert_with(|| {
                    let (map, pairs) = (AttributeMap::Resource, &mut scratch.pairs);
                    self.read_pairs(row, map, &host, &mut resource_keys, pairs);
                    self.streams.intern(pairs)
                });
            self.read_pairs(
                row,
                AttributeMap::Attributes,
                &own_columns,
                &mut own_keys,
                &mut scratch.pairs,
            );
            let mut code = RowCode {
                template: 0,
                attributes: self.attributes.intern(&scratch.pairs),
                stream,
                bucket: DurationBucket::default(),
                tick: Resolution::TenSeconds.period_of(row.time()),
                severity: row.severity().number(),
                roundness: Roundness::of(row.time()),
            };
            match signal {
                Signal::Logs => self.read_body(row.text(Fixed::Body), &mut code, scratch),
                Signal::Spans => {
                    code.bucket = DurationBucket::of(row.integer(Fixed::Duration).unwrap_or(0))
                }
            }
            self.ticks[usize::from(code.tick / 64)] |= 1 << (code.tick % 64);
            match seconds.last_mut() {
                Some((second, rows)) if *second == row.time() / SECOND => *rows += 1,
                _ => seconds.push((row.time() / SECOND, 1)),
            }
            self.rows.push(code);
            self.times.extend(keeps_times.then(|| row.time()));
            stratum_memory::job::checkpoint();
            if self.memory_bytes() >= bytes_max {
                break;
            }
        }
        for (second, rows) in seconds {
            *self.seconds.entry(second).or_default() += rows;
        }
    }

    fn read_pairs(
        &mut self,
        row: Row,
        map: AttributeMap,
        columns: &[(Fixed, u32)],
        numbers: &mut FieldNumbers,
        pairs: &mut Vec<Pair>,
    ) {
        pairs.clear();
        for &(column, field) in columns {
            let pair = |value: &str| match column {
                Fixed::Events => Pair::hidden(field),
                _ => self.pair(field, value),
            };
            pairs.extend(row.text(column).map(pair));
        }
        for (key, value) in row.attributes(map) {
            numbers.resize(numbers.len().max(key + 1), None);
            let number =
                || Field::attribute(map, row.key(map, key)).map(|field| self.number(field));
            if let Some(field) = *numbers[key].get_or_insert_with(number) {
                pairs.push(self.pair(field, value));
            }
        }
        pairs.sort_unstable();
    }

    #[inline]
    fn pair(&mut self, field: u32, value: &str) -> Pair {
        self.fields[field as usize].add(field, value, &mut self.field_bytes)
    }

    fn number(&mut self, field: Field) -> u32 {
        *self.field_numbers.entry(field).or_insert_with_key(|field| {
            stratum_memory::job::checkpoint();
            self.field_bytes += FieldValues::bytes_of_name(field);
            self.fields.push(FieldValues::new(field.clone()));
            self.fields.len() as u32 - 1
        })
    }

    fn read_body(&mut self, body: Option<&str>, code: &mut RowCode, scratch: &mut Scratch) {
        let Scratch { masker, tail, .. } = scratch;
        tail.clear();
        match body {
            Some(_) => tail.push(TEMPLATE),
            None => {
                tail.extend(NO_BODY_TEMPLATE);
                code.severity |= NO_BODY;
            }
        }
        masker.mask(body.unwrap_or_default().as_bytes(), tail);
        code.template = self.templates.intern(tail);
        if code.template == self.stamps.len() {
            self.stamps.push(&masker.stamps);
            self.hidden.push(masker.hidden);
        }
        self.hidden[code.template as usize].0 |= masker.hidden.0;
        let stamps = self.stamps.get_mut(code.template).iter_mut();
        stamps
            .zip(&masker.stamps)
            .for_each(|(all, more)| *all |= more);

        let (row, place) = (
            self.rows.len(),
            u64::from(code.tick) << 8 | u64::from(code.severity),
        );
        for token in &masker.short_tokens {
            let key = u64::from(token.0) << 32 | place;
            let (rows, last) = self.short_tokens.entry(key).or_insert((0, usize::MAX));
            *rows += u32::from(std::mem::replace(last, row) != row);
        }
    }

    /// Each with a severity, a tick, and how many such rows have it. Those may come several times.
    pub fn short_tokens(&self) -> impl Iterator<Item = (ShortToken, u8, u16, i32)> {
        let ticks = self.coarsened_to.map_or(1, Resolution::ticks);
        self.short_tokens.iter().map(move |(&key, &(rows, _))| {
            let (token, tick) = (ShortToken((key >> 32) as u32), (key >> 8) as u16);
            (token, key as u8, tick - tick % ticks, rows as i32)
        })
    }

    /// With what its segments and terms will take. Measured, that is 3 kB, 85 bytes a row and 2.4
    /// for each byte of its templates. That is of ordinary rows, whose fields are few and repeat.
    pub fn memory_bytes(&self) -> usize {
        const BYTES_PER_SERVICE: usize = 3 << 10;
        const BYTES_PER_ROW: usize = 88;
        const BYTES_PER_PAIR: usize = 24;
        const BYTES_PER_TEMPLATE_BYTE: usize = 3;
        let pairs = self.attributes.items().len() + self.streams.items().len();
        BYTES_PER_SERVICE
            + (self.rows.len() * BYTES_PER_ROW).max(pairs * BYTES_PER_PAIR)
            + self.templates.items().len() * BYTES_PER_TEMPLATE_BYTE
            + self.field_bytes
            + size_of_val(&self.times[..])
    }

    /// Each second that has rows, and how many.
    pub fn seconds(&self) -> impl Iterator<Item = (Nanos, u32)> {
        self.seconds.iter().map(|(&second, &rows)| (second, rows))
    }

    /// Those that have rows, in order.
    pub fn periods(&self, resolution: Resolution) -> impl Iterator<Item = u16> {
        let words = (0u16..).zip(&self.ticks).filter(|(_, bits)| **bits != 0);
        let ticks = words.flat_map(|(word, bits)| {
            (0..64)
                .filter(move |bit| bits >> bit & 1 == 1)
                .map(move |bit| word * 64 + bit)
        });
        let mut last = None;
        ticks
            .map(move |tick| tick / resolution.ticks())
            .filter(move |&period| last.replace(period) != Some(period))
    }

    /// Moves each row to the start of its period, so that fewer cells are made and then added up.
    pub fn coarsen(&mut self, resolution: Resolution) {
        self.coarsened_to = Some(resolution);
        if resolution != Resolution::TenSeconds {
            self.rows
                .iter_mut()
                .for_each(|row| row.tick -= row.tick % resolution.ticks());
        }
    }
}
