//! The index and the rollup of exactly the rows that a merge writes.

use std::collections::BTreeMap;

use stratum_model::{DAY, Nanos, Signal, TimeRanges};

use crate::{
    EncodedFile,
    index::IndexBuilder,
    rollup::Tally,
    rows::{RowRef, Source},
};

/// By UTC day.
#[derive(Default)]
pub(super) struct Cover(BTreeMap<Nanos, (IndexBuilder, Tally)>);

impl Cover {
    /// The places are of one day, and in the order of a file.
    pub fn add(&mut self, sources: &[&Source], mut places: &[RowRef]) {
        let (index, tally) = self.0.entry(places[0].time.div_euclid(DAY)).or_default();
        let row_of = |place: &RowRef| (sources[place.source as usize], place.row as usize);
        let service_of = |place: &RowRef| {
            sources[place.source as usize]
                .table()
                .service_at(place.row as usize)
        };
        while let Some(service) = places.first().map(service_of) {
            let (rows, rest) =
                places.split_at(places.partition_point(|place| service_of(place) == service));
            index.add(service, rows.iter().map(row_of));
            tally.add(service, rows.iter().map(row_of));
            places = rest;
        }
    }

    /// `files` are those that the rows went into.
    pub fn finish(self, signal: Signal, files: &[EncodedFile]) -> Vec<EncodedFile> {
        let mut derived = Vec::new();
        for (day, (index, tally)) in self.0 {
            let ranges = files.iter().flat_map(|file| file.times.ranges()).copied();
            let times =
                TimeRanges::covering(ranges.filter(|range| range.min.div_euclid(DAY) == day));
            derived.extend(index.finish(signal, &times));
            derived.push(tally.finish(signal, &times));
        }
        derived
    }
}
