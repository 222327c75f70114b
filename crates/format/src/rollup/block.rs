//! A few thousand counts of one grain, series by series.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, DictionaryArray, Int32Array, StringArray, TimestampNanosecondArray},
    datatypes::Int32Type,
};
use stratum_model::{Nanos, SpanKind, TimeRange};
use stratum_wire::message;

use super::Grain;
use crate::{
    Fixed, Severity,
    error::Damage,
    names::Names,
    sealed::{self, Packed},
};

/// What rows are counted by. Names are numbers in some [`Names`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Series {
    pub service: u32,
    /// Empty and zero for logs.
    pub name: u32,
    pub kind: u8,
    pub severity: Severity,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Cell {
    pub series: u32,
    /// The start of its period.
    pub time: Nanos,
    pub count: u64,
}

struct Block {
    /// A sealed [`Heads`].
    heads: bytes::Bytes,
    /// For each cell: periods since the one before in its series, or since the block's start.
    steps: Packed,
    counts: Packed,
}
message!(Block { 1 heads, 2 steps, 3 counts });

/// One of each for every series.
#[derive(Default)]
struct Heads {
    services: Names,
    names: Names,
    /// Whether the series' service is the next of `services`. A number would compress worse.
    is_next_service: Vec<bool>,
    is_next_name: Vec<bool>,
    kinds: Vec<u8>,
    severities: Vec<Severity>,
    cells: Vec<u32>,
}
message!(Heads {
    1 services,
    2 names,
    3 is_next_service,
    4 is_next_name,
    5 kinds,
    6 severities,
    7 cells,
});

/// `cells` are in order of series, then time.
pub(super) fn encode(
    cells: &[Cell],
    series: &[Series],
    names: &Names,
    grain: Grain,
    start: Nanos,
) -> Vec<u8> {
    let mut heads = Heads::default();
    let mut steps = Vec::with_capacity(cells.len());
    for of_series in cells.chunk_by(|a, b| a.series == b.series) {
        let series = series[of_series[0].series as usize];
        let (services, span_names) = (heads.services.len(), heads.names.len());
        heads
            .is_next_service
            .push(heads.services.push(names.get(series.service)) as usize == services);
        heads
            .is_next_name
            .push(heads.names.push(names.get(series.name)) as usize == span_names);
        heads.kinds.push(series.kind);
        heads.severities.push(series.severity);
        heads.cells.push(of_series.len() as u32);
        let mut before = start;
        steps.extend(of_series.iter().map(|cell| {
            ((cell.time - std::mem::replace(&mut before, cell.time)) / grain.length()) as u64
        }));
    }
    let block = Block {
        heads: sealed::compress(&heads).into(),
        steps: Packed::new(steps.into_iter()),
        counts: Packed::new(cells.iter().map(|cell| cell.count)),
    };
    stratum_wire::encode(&block)
}

/// The cells of one block.
pub struct Counts {
    pub(super) services: Names,
    pub(super) names: Names,
    pub(super) series: Vec<Series>,
    pub(super) cells: Vec<Cell>,
}

impl Counts {
    /// The columns that rollups have, besides the time.
    pub const DIMENSIONS: [Fixed; 5] = [
        Fixed::Service,
        Fixed::Level,
        Fixed::Name,
        Fixed::Kind,
        Fixed::Status,
    ];

    /// Keeps the cells whose periods start in `times`, of the services that `is_wanted`.
    pub(super) fn decode(
        bytes: &[u8],
        grain: Grain,
        start: Nanos,
        times: &[TimeRange],
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<Self, Damage> {
        let block: Block = sealed::decode(bytes)?;
        let heads: Heads = sealed::decompress(&block.heads, 0)?;
        let (steps, counts) = (block.steps.unpack()?, block.counts.unpack()?);
        let total: u64 = heads.cells.iter().map(|&cells| u64::from(cells)).sum();
        let lengths = [
            heads.is_next_service.len(),
            heads.is_next_name.len(),
            heads.kinds.len(),
            heads.severities.len(),
        ];
        let is_sound =
            lengths == [heads.cells.len(); 4] && [steps.len(), counts.len()] == [total as usize; 2];
        Damage::check(is_sound, "a rollup block's fields differ in length")?;

        let mut series = Vec::with_capacity(heads.cells.len());
        let mut cells = Vec::with_capacity(counts.len());
        let (mut service, mut name, mut end) = (u32::MAX, u32::MAX, 0);
        for (position, &length) in heads.cells.iter().enumerate() {
            service = service.wrapping_add(heads.is_next_service[position].into());
            name = name.wrapping_add(heads.is_next_name[position].into());
            let is_named =
                (service as usize) < heads.services.len() && (name as usize) < heads.names.len();
            Damage::check(is_named, "a rollup's series has no name")?;
            let range = end..end + length as usize;
            end = range.end;
            if !is_wanted(heads.services.get(service)) {
                continue;
            }
            let (mut time, before) = (start, cells.len());
            for (&step, &count) in steps[range.clone()].iter().zip(&counts[range]) {
                time = time.wrapping_add((step as Nanos).wrapping_mul(grain.length()));
                if times.iter().any(|range| range.contains(time)) {
                    cells.push(Cell {
                        series: series.len() as u32,
                        time,
                        count,
                    });
                }
            }
            if cells.len() > before {
                series.push(Series {
                    service,
                    name,
                    kind: heads.kinds[position],
                    severity: heads.severities[position],
                });
            }
        }
        Ok(Self {
            services: heads.services,
            names: heads.names,
            series,
            cells,
        })
    }

    pub fn len(&self) -> usize {
        self.cells.len()
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    /// How many rows each cell stands for.
    pub fn weights(&self) -> impl Iterator<Item = i64> {
        self.cells.iter().map(|cell| cell.count as i64)
    }

    /// `Time` or one of [`Self::DIMENSIONS`], in the form in which a data file gives it.
    pub fn column(&self, column: Fixed) -> ArrayRef {
        if column == Fixed::Time {
            let times =
                TimestampNanosecondArray::from_iter_values(self.cells.iter().map(|cell| cell.time));
            return Arc::new(times.with_timezone("UTC"));
        }
        // NULL must be in the keys: Arrow's cast to views takes a NULL among the values for empty
        // text.
        let (values, key): (StringArray, fn(&Series) -> Option<u32>) = match column {
            Fixed::Service => (
                StringArray::from_iter_values(self.services.iter()),
                |series| Some(series.service),
            ),
            Fixed::Name => (StringArray::from_iter_values(self.names.iter()), |series| {
                Some(series.name)
            }),
            Fixed::Kind => (
                StringArray::from_iter_values(SpanKind::ALL.iter().map(|it| it.name())),
                |series| Some(SpanKind::from_number(series.kind.into()) as u32),
            ),
            _ => (StringArray::from(Severity::NAMES.to_vec()), |series| {
                (series.severity.name()).map(|_| series.severity.number().into())
            }),
        };
        let key = |cell: &Cell| key(&self.series[cell.series as usize]).map(|it| it as i32);
        let keys: Int32Array = self.cells.iter().map(key).collect();
        Arc::new(DictionaryArray::<Int32Type>::new(keys, Arc::new(values)))
    }

    /// Keeps the cells whose verdicts are true.
    pub fn retain(&mut self, mut verdicts: impl Iterator<Item = bool>) {
        self.cells.retain(|_| verdicts.next() == Some(true));
    }
}
