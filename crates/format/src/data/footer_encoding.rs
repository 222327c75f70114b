//! A row group's part of the footer, as it is stored.
//!
//! A file has thousands of segments and chunks. As a list for each field they compress better, and
//! decode several times faster, than as a message each.

use bytes::Bytes;
use stratum_model::{Extent, TimeRanges};
use stratum_wire::{Error, Value, convert, message};

use super::{
    chunk_list::{ChunkList, take},
    footer::{Group, StoredSegment},
};
use crate::Severities;

struct StoredGroup {
    rows: u32,
    times: TimeRanges,
    durations: Option<(i64, i64)>,
    filter: Option<Extent>,
    /// Each segment's service, less that of the segment before. Like all the `Bytes` below, it is a packed
    /// list of varints, which is read where it lies.
    service_steps: Bytes,
    segment_rows: Bytes,
    severities: Bytes,
    segment_times: Bytes,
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
        let [leaves, offsets, lengths, checksums, have_dictionaries] = group.chunks.stored.clone();
        Self {
            rows: group.rows,
            times: group.times.clone(),
            durations: group.durations.clone().map(|range| range.into_inner()),
            filter: group.filter,
            fingerprint: group.fingerprint,
            service_steps: steps(segments().map(|it| it.service)),
            segment_rows: steps(segments().map(|it| it.end)),
            severities: pack(segments().map(|it| it.severities)),
            segment_times: pack(segments().map(|it| u16::from_le_bytes(it.times))),
            leaves,
            offsets,
            lengths,
            checksums,
            have_dictionaries,
        }
    }

    fn restore(self) -> Result<Group, Error> {
        Ok(Group {
            segments: (self.segments())
                .ok_or(Error::Malformed("a row group's segments are malformed"))?,
            rows: self.rows,
            durations: self.durations.map(|(min, max)| min..=max),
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

    fn segments(&self) -> Option<Vec<StoredSegment>> {
        let mut lists = [
            &self.service_steps,
            &self.segment_rows,
            &self.severities,
            &self.segment_times,
        ]
        .map(|it| &it[..]);
        let count = lists[0].iter().filter(|&&byte| byte < 128).count();
        let (mut segments, mut service, mut end) = (Vec::with_capacity(count), 0u32, 0u32);
        while lists.iter().any(|it| !it.is_empty()) {
            let [steps, rows, severities, times] = &mut lists;
            service = service.saturating_add(take(steps)?.try_into().ok()?);
            end = end.saturating_add(take(rows)?.try_into().ok()?);
            segments.push(StoredSegment {
                service,
                end,
                severities: Severities(take(severities)?.try_into().ok()?),
                times: u16::try_from(take(times)?).ok()?.to_le_bytes(),
            });
        }
        Some(segments)
    }
}

fn steps(rising: impl Iterator<Item = u32>) -> Bytes {
    let mut before = 0;
    let step = |number| number - std::mem::replace(&mut before, number);
    pack(rising.map(step))
}

fn pack(numbers: impl Iterator<Item = impl Value>) -> Bytes {
    let mut packed = Vec::new();
    numbers.for_each(|it| it.put(&mut packed));
    packed.into()
}
