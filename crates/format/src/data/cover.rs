//! Indexes and rollups of rows: those that a first merge writes, or those of files that stay as they
//! are.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use stratum_model::{DAY, Derivatives, Entry, Nanos, Part, Signal, TimeRanges};

use super::whole_file::WholeFile;
use crate::{
    EncodedFile, FormatError,
    index::IndexBuilder,
    rollup::Tally,
    rows::{RowRef, Source, sorted},
};

/// The index and the rollup of all the rows of covered files, as far as those are `wanted`.
pub fn index_and_roll_up(
    inputs: &[(Arc<Entry>, Bytes)],
    wanted: Derivatives,
) -> Result<Vec<EncodedFile>, FormatError> {
    let Some((first, _)) = inputs.first() else {
        return Ok(Vec::new());
    };
    let mut cover = Cover {
        wanted,
        days: BTreeMap::new(),
    };
    for (entry, bytes) in inputs {
        let file = WholeFile::open(entry, bytes)?;
        for group in 0..file.footer.groups().len() {
            let source = Source::new(file.whole_rows(group)?, |_, _| None);
            let table = source.table();
            cover.add(&[&source], &sorted(&[(table, 0..table.len())]));
        }
    }
    let times = inputs.iter().map(|(entry, _)| &entry.times);
    Ok(cover.finish(first.signal, times))
}

pub(super) struct Cover {
    wanted: Derivatives,
    /// By UTC day.
    days: BTreeMap<Nanos, (IndexBuilder, Tally)>,
}

impl Cover {
    /// For rows that are in no index or rollup yet.
    pub fn whole() -> Self {
        let wanted = Derivatives {
            index: Some(Part::WHOLE),
            rollup: true,
            summary: false,
        };
        Self {
            wanted,
            days: BTreeMap::new(),
        }
    }

    /// The places are of one day, and in the order of a file.
    pub fn add(&mut self, sources: &[&Source], mut places: &[RowRef]) {
        let (index, tally) = self.days.entry(places[0].time.div_euclid(DAY)).or_default();
        let row_of = |place: &RowRef| (sources[place.source as usize], place.row as usize);
        let service_of = |place: &RowRef| {
            sources[place.source as usize]
                .table()
                .service_at(place.row as usize)
        };
        while let Some(service) = places.first().map(service_of) {
            let (rows, rest) =
                places.split_at(places.partition_point(|place| service_of(place) == service));
            if self.wanted.index.is_some() {
                index.add(service, rows.iter().map(row_of));
            }
            if self.wanted.rollup {
                tally.add(service, rows.iter().map(row_of));
            }
            places = rest;
        }
    }

    /// `times` are those of the files that hold the rows.
    pub fn finish<'a>(
        self,
        signal: Signal,
        times: impl Iterator<Item = &'a TimeRanges> + Clone,
    ) -> Vec<EncodedFile> {
        let mut derived = Vec::new();
        for (day, (index, tally)) in self.days {
            let ranges = times.clone().flat_map(TimeRanges::ranges).copied();
            let times =
                TimeRanges::covering(ranges.filter(|range| range.min.div_euclid(DAY) == day));
            if let Some(part) = self.wanted.index {
                derived.extend(index.finish(signal, &times, part));
            }
            if self.wanted.rollup {
                derived.push(tally.finish(signal, &times));
            }
        }
        derived
    }
}
