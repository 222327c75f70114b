//! Counts in memory: made from rows or from other rollups, and written as rollup objects.

use std::{collections::BTreeMap, sync::Arc};

use ahash::AHashMap;
use bytes::Bytes;
use stratum_model::{
    Entry, Kind, Nanos, Part, ServiceRange, Signal, SpanKind, TimeRange, TimeRanges,
};

use super::{
    Grain, RollupBlock, RollupFooter,
    block::{self, Cell, Series},
};
use crate::{
    EncodedFile, Fixed, FormatError, Severity,
    encoded::{Blocks, Description, verified},
    names::{Names, Numbering},
    rows::Source,
};

/// Cells are cut by time into segments, and each segment by service into blocks. So one moment of
/// every service is one segment, and one service over a long time is one block of each.
const SEGMENT_CELLS: usize = 65_536;
const BLOCK_CELLS: usize = 2_048;
/// A block also ends with the span name that passes this. Its names are decoded all at once.
const BLOCK_NAME_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Tally {
    names: Numbering,
    series: Vec<Series>,
    numbers: AHashMap<Series, u32>,
    /// For each series, the position of its latest cell among the seconds.
    latest: Vec<usize>,
    /// By grain, and by whether they are of errors. The same series and time may be there many
    /// times.
    cells: BTreeMap<(Grain, bool), Vec<Cell>>,
    seconds: Vec<Cell>,
}

impl Tally {
    /// It is quickest if the rows of a series come in order of time.
    pub fn add<'a>(&mut self, service: &str, rows: impl Iterator<Item = (&'a Source, usize)>) {
        let (service, nameless) = (self.names.number(service), self.names.number(""));
        let mut last: Option<(Series, u32)> = None;
        for (source, row) in rows {
            let table = source.table();
            let text = |column| table.text_at(column, row).unwrap_or_default();
            let (name, kind) = match table.signal {
                Signal::Logs => (nameless, 0),
                Signal::Spans => {
                    let kind = SpanKind::from_name(text(Fixed::Kind)).unwrap_or_default();
                    (self.names.number(text(Fixed::Name)), kind as u8)
                }
            };
            let series = Series {
                service,
                name,
                kind,
                severity: table.severity_at(row),
            };
            let number = last
                .filter(|last| last.0 == series)
                .map_or_else(|| self.number(series), |last| last.1);
            last = Some((series, number));
            self.count(number, series.severity, table.time_at(row));
        }
    }

    fn count(&mut self, series: u32, severity: Severity, time: Nanos) {
        stratum_memory::job::checkpoint();
        if severity.is_error() {
            self.cells
                .entry((Grain::Exact, true))
                .or_default()
                .push(Cell {
                    series,
                    time,
                    count: 1,
                });
        }
        let second = start_of(Grain::Second, time);
        match self.seconds.get_mut(self.latest[series as usize]) {
            Some(cell) if cell.time == second => cell.count += 1,
            _ => {
                self.latest[series as usize] = self.seconds.len();
                self.seconds.push(Cell {
                    series,
                    time: second,
                    count: 1,
                });
            }
        }
    }

    fn number(&mut self, series: Series) -> u32 {
        *self.numbers.entry(series).or_insert_with(|| {
            self.series.push(series);
            self.latest.push(usize::MAX);
            self.series.len() as u32 - 1
        })
    }

    /// `times` are those of the rows that were added.
    pub fn finish(mut self, signal: Signal, times: &TimeRanges) -> EncodedFile {
        let mut cells = std::mem::take(&mut self.seconds);
        for grain in [Grain::Second, Grain::Minute, Grain::Hour] {
            cells
                .iter_mut()
                .for_each(|cell| cell.time = start_of(grain, cell.time));
            add_up(&mut cells);
            stratum_memory::job::checkpoint_before(size_of_val(&cells[..]));
            let (errors, others) = cells
                .iter()
                .partition(|cell| self.series[cell.series as usize].severity.is_error());
            self.cells
                .extend([((grain, true), errors), ((grain, false), others)]);
        }
        self.sort_series();
        self.write(signal, times, Part::WHOLE)
            .expect("a tally has rows")
    }

    /// Renumbers the series in order of their names, which is the order of blocks.
    fn sort_series(&mut self) {
        let names = &self.names.names;
        let mut order: Vec<_> = self.series.iter().copied().zip(0..).collect();
        order.sort_unstable_by_key(|&(series, _)| {
            (names.get(series.service), names.get(series.name), series)
        });
        let mut renumbered = vec![0; order.len()];
        order
            .iter()
            .zip(0..)
            .for_each(|(&(_, old), new): (&(_, usize), _)| renumbered[old] = new);
        self.series = order.into_iter().map(|(series, _)| series).collect();
        self.cells
            .values_mut()
            .flatten()
            .for_each(|cell| cell.series = renumbered[cell.series as usize]);
    }

    /// The grains in `part`, if they have any cells.
    fn write(&mut self, signal: Signal, times: &TimeRanges, part: Part) -> Option<EncodedFile> {
        let (mut blocks, mut footer, mut rows) = (Blocks::default(), Vec::new(), 0);
        // Errors together, since a count of errors reads a little of each grain.
        let mut sections: Vec<_> = self
            .cells
            .iter_mut()
            .filter(|((grain, _), _)| part.contains(*grain as u32))
            .collect();
        sections.sort_by_key(|((_, is_of_errors), _)| *is_of_errors);
        for (&(grain, is_of_errors), cells) in sections {
            cells.sort_by_key(|cell| cell.time);
            let mut rest = &cells[..];
            while let Some(last) = rest.get(SEGMENT_CELLS).or(rest.last()) {
                let mut segment = rest
                    .split_off(..rest.partition_point(|cell| cell.time <= last.time))?
                    .to_vec();
                add_up(&mut segment);
                rows += segment.len() as u64;
                for cells in blocks_of(&segment, &self.series, &self.names.names) {
                    let times = cells.iter().fold(TimeRange::EMPTY, |times, cell| {
                        times.hull(TimeRange::at(cell.time))
                    });
                    let service = |cell: &Cell| {
                        self.names
                            .names
                            .get(self.series[cell.series as usize].service)
                    };
                    let services =
                        ServiceRange::new(service(&cells[0]), service(&cells[cells.len() - 1]));
                    let extent = blocks.push(&block::encode(
                        cells,
                        &self.series,
                        &self.names.names,
                        grain,
                        times.min,
                    ));
                    footer.push(RollupBlock {
                        grain,
                        is_of_errors,
                        times,
                        services,
                        extent,
                    });
                }
            }
        }
        let description = Description {
            kind: Kind::Rollup,
            signal,
            rows,
            times: times.clone(),
            part,
        };
        (rows > 0).then(|| blocks.finish(&(footer,), description))
    }
}

/// `cells` are in order of series.
fn blocks_of<'a>(
    mut cells: &'a [Cell],
    series: &[Series],
    names: &Names,
) -> impl Iterator<Item = &'a [Cell]> {
    std::iter::from_fn(move || {
        let (mut bytes, mut last) = (0, None);
        let fitting = cells.iter().take(BLOCK_CELLS).take_while(|cell| {
            let has_room = bytes < BLOCK_NAME_BYTES;
            if last.replace(cell.series) != Some(cell.series) {
                bytes += names.get(series[cell.series as usize].name).len();
            }
            has_room
        });
        let count = fitting.count();
        cells.split_off(..count).filter(|block| !block.is_empty())
    })
}

fn start_of(grain: Grain, time: Nanos) -> Nanos {
    TimeRange::window(time, grain.length()).min
}

/// Leaves one cell for each series and time, in that order.
fn add_up(cells: &mut Vec<Cell>) {
    cells.sort_unstable_by_key(|cell| {
        u128::from(cell.series) << 64 | u128::from(cell.time as u64 ^ 1 << 63)
    });
    cells.dedup_by(|next, last| {
        let is_same = (next.series, next.time) == (last.series, last.time);
        last.count = last
            .count
            .wrapping_add(if is_same { next.count } else { 0 });
        is_same
    });
}

/// The inputs are of one signal, day and part. If `cut`, each grain goes into an object of its own.
pub fn merge_rollups(
    inputs: &[(Arc<Entry>, Bytes)],
    cut: bool,
) -> Result<Vec<EncodedFile>, FormatError> {
    let Some((first, _)) = inputs.first() else {
        return Ok(Vec::new());
    };
    let mut tally = Tally::default();
    for (entry, bytes) in inputs {
        let footer = RollupFooter::decode(entry, &verified(&entry.object, bytes, entry.footer)?)?;
        for block in footer.blocks() {
            let counts = footer.counts(
                block,
                &verified(&entry.object, bytes, block.extent)?,
                &[block.times],
                |_| true,
            )?;
            let mut renumber = |series: &Series| {
                let service = tally.names.number(counts.services.get(series.service));
                let name = tally.names.number(counts.names.get(series.name));
                tally.number(Series {
                    service,
                    name,
                    ..*series
                })
            };
            let numbers: Vec<_> = counts.series.iter().map(&mut renumber).collect();
            let cells = counts.cells.iter().map(|cell| Cell {
                series: numbers[cell.series as usize],
                ..*cell
            });
            tally
                .cells
                .entry((block.grain, block.is_of_errors))
                .or_default()
                .extend(cells);
        }
    }
    tally.sort_series();
    let times = TimeRanges::covering(
        inputs
            .iter()
            .flat_map(|(entry, _)| entry.times.ranges())
            .copied(),
    );
    let parts = if cut {
        Grain::ALL.map(Grain::part).to_vec()
    } else {
        vec![first.part]
    };
    Ok(parts
        .into_iter()
        .filter_map(|part| tally.write(first.signal, &times, part))
        .collect())
}
