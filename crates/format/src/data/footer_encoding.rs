//! A row group's part of the footer, as it is stored.
//!
//! A file has thousands of segments and chunks. As a list for each field they compress better, and
//! decode several times faster, than as a message each.

use bytes::Bytes;
use stratum_model::{Extent, TimeRanges};
use stratum_wire::{Error, convert, message};

use super::{
    chunk_list::ChunkList,
    footer::{Group, StoredSegment},
};
use crate::Severities;

struct StoredGroup {
    rows: u32,
    times: TimeRanges,
    durations: Option<(i64, i64)>,
    filter: Option<Extent>,
    /// Each segment's service, less that of the segment before.
    service_steps: Vec<u32>,
    segment_rows: Vec<u32>,
    severities: Vec<Severities>,
    segment_times: Vec<u16>,
    /// This and the next four are lists of numbers too, which [`ChunkList`] decodes.
    leaves: Bytes,
    offsets: Bytes,
    lengths: Bytes,
    checksums: Bytes,
    have_dictionaries: Bytes,
    fingerprint: u64,
}
message!(StoredGroup {
    1 rows,
    2 times,
    3 durations,
    4 filter,
    5 service_steps,
    6 segment_rows,
    7 severities,
    8 segment_times,
    9 leaves,
    10 offsets,
    11 lengths,
    12 checksums,
    13 have_dictionaries,
    14 fingerprint,
});
convert!(Group as StoredGroup, StoredGroup::of, StoredGroup::restore);

impl StoredGroup {
    fn of(group: &Group) -> Self {
        let segments = || group.segments.iter();
        let [leaves, offsets, lengths, checksums, have_dictionaries] = group.chunks.store();
        Self {
            rows: group.rows,
            times: group.times.clone(),
            durations: group.durations.clone().map(|range| range.into_inner()),
            filter: group.filter,
            fingerprint: group.fingerprint,
            service_steps: steps(segments().map(|it| it.service)),
            segment_rows: steps(segments().map(|it| it.end)),
            severities: segments().map(|it| it.severities).collect(),
            segment_times: segments().map(|it| u16::from_le_bytes(it.times)).collect(),
            leaves,
            offsets,
            lengths,
            checksums,
            have_dictionaries,
        }
    }

    fn restore(self) -> Result<Group, Error> {
        let segments = self.service_steps.len();
        let of_segments = [
            self.segment_rows.len(),
            self.severities.len(),
            self.segment_times.len(),
        ];
        if of_segments != [segments; 3] {
            return Err(Error::Malformed("a row group's lists differ in length"));
        }
        let (mut service, mut end) = (0u32, 0u32);
        let segment = |at: usize| {
            service = service.saturating_add(self.service_steps[at]);
            end = end.saturating_add(self.segment_rows[at]);
            StoredSegment {
                service,
                end,
                severities: self.severities[at],
                times: self.segment_times[at].to_le_bytes(),
            }
        };
        Ok(Group {
            rows: self.rows,
            durations: self.durations.map(|(min, max)| min..=max),
            segments: (0..segments).map(segment).collect(),
            filter: self.filter,
            fingerprint: self.fingerprint,
            chunks: ChunkList::restore([
                self.leaves,
                self.offsets,
                self.lengths,
                self.checksums,
                self.have_dictionaries,
            ]),
            times: self.times,
        })
    }
}

fn steps(rising: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut before = 0;
    let step = |number| number - std::mem::replace(&mut before, number);
    rising.map(step).collect()
}
