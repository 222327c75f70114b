//! The rows that a search is for, and their services and times.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use stratum_catalog::RowRange;
use stratum_dedup::{Fingerprint, Fingerprinter, Gap, Id, Known, StoredRowIds, Suspect};
use stratum_format::{Footer, Restored, Row, Rows, Severities, TombstoneBlock, TombstoneFooter};
use stratum_model::{
    Delivery, Entry, Expiry, Log, Nanos, Signal, Tenant, TimeRange, TimeRanges, UNKNOWN_SERVICE,
    Value, Version, attribute, checksum,
};

use crate::{intake::Request, times::Times};

/// For one request, which takes some seconds. Logs beyond that are stored, since no later try would get further.
const HASHES_MAX: usize = 1 << 22;

/// A hash of a service and a time. A late row has the key of some row in a full row group by chance
/// once in 260,000 times, which costs a read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Key(u32);

impl Key {
    /// Gives the keys of a service's times.
    pub fn of(service: &str) -> impl Fn(Nanos) -> Self + use<> {
        let service = checksum(service.as_bytes());
        // The upper bits of the product, since coarse times all end alike.
        move |time| Self(service ^ ((time as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32)
    }
}

/// `None` if the row's columns contradict each other.
pub(crate) fn fingerprint(fingerprinter: &mut Fingerprinter, row: Row) -> Option<Fingerprint> {
    fingerprint_with(fingerprinter, row, row.time(), row.delivery())
}

fn fingerprint_with(
    fingerprinter: &mut Fingerprinter,
    row: Row,
    time: Nanos,
    delivery: Option<Delivery>,
) -> Option<Fingerprint> {
    Some(match row.restore()? {
        (origin, Restored::Log(log)) => {
            (fingerprinter.log(&origin, &Log { time, ..log }, delivery))
                .with_time_observed(row.is_time_observed())
        }
        (origin, Restored::Span(span)) => fingerprinter.span(&origin, &span, delivery),
    })
}

/// An id that a purge may keep for the stored copy of a row.
pub(super) struct Name {
    pub row: u32,
    pub id: Id,
    /// That of the copy, if other records may have this id too.
    pub time: Option<Nanos>,
}

impl Name {
    /// Those of the `suspects` of a request, which are in order.
    pub fn all(tenant: &Tenant, request: &Request, suspects: &[Suspect]) -> Vec<Self> {
        let own = request.identity.timeless_names();
        let own = own.filter(|own| suspects.binary_search_by_key(&own.0, |it| it.row).is_ok());
        let own = BTreeSet::from_iter(own);
        let rows = BTreeSet::from_iter(own.iter().map(|it| it.0));
        let late = LateRows::at_times(request, suspects);
        // A line's name is not stored if it has a uid of its program's.
        let by_uid = late.iter().filter(|it| rows.contains(&it.0));
        let by_uid = by_uid.filter_map(|(number, row)| match row.restore()? {
            (_, Restored::Log(log)) => Some(Self {
                row: number,
                id: StoredRowIds::id_by_uid(tenant, &log)?,
                time: Some(late.time(number, row)),
            }),
            (_, Restored::Span(_)) => None,
        });
        let time = None;
        let own = own.iter().map(|&(row, id)| Self { row, id, time });
        own.chain(by_uid).collect()
    }
}

/// The rows of one request that must be sought.
pub(super) struct LateRows {
    parts: Vec<Rows>,
    /// In order.
    numbers: Vec<u32>,
    /// The services that a node has named, since their resources did not in text. Each has the names that they had.
    inferred: BTreeMap<String, BTreeSet<String>>,
    /// With which they are compared, if not with their own.
    delivery: Option<Option<Delivery>>,
    /// By number, the times at which they are sought, if not at their own.
    times: BTreeMap<u32, Nanos>,
}

impl LateRows {
    pub fn of(request: &Request, known: &Known) -> Self {
        Self {
            times: (request.identity.times_under_former_ids(&known.stored)).collect(),
            ..Self::new(request.parts.clone(), request.identity.rows_to_find(known))
        }
    }

    pub fn that_may_be_purged(request: &Request, known: &Known) -> Self {
        let identity = &request.identity;
        Self {
            delivery: Some(identity.delivery_of_purged_logs()),
            ..Self::new(
                request.parts.clone(),
                identity.logs_that_may_be_purged(known),
            )
        }
    }

    /// Each at the time of its stored copy.
    pub fn at_times(request: &Request, suspects: &[Suspect]) -> Self {
        Self {
            times: suspects.iter().map(|it| (it.row, it.time)).collect(),
            ..Self::new(
                request.parts.clone(),
                suspects.iter().map(|it| it.row).collect(),
            )
        }
    }

    pub fn without_delivery(self) -> Self {
        Self {
            delivery: Some(None),
            ..self
        }
    }

    fn time(&self, number: u32, row: Row) -> Nanos {
        self.times.get(&number).copied().unwrap_or(row.time())
    }

    fn new(parts: Vec<Rows>, numbers: Vec<u32>) -> Self {
        let late = Self {
            parts,
            numbers,
            inferred: BTreeMap::new(),
            delivery: None,
            times: BTreeMap::new(),
        };
        let former_service = |row: Row| {
            let (origin, _) = row.restore()?;
            match attribute(&origin.resource, "service.name") {
                None | Some(Value::Empty) => Some(UNKNOWN_SERVICE.to_owned()),
                Some(name @ Value::Bytes(_)) => Some(name.to_text()),
                Some(_) => None,
            }
        };
        let rows = late
            .iter()
            .map(|it| it.1)
            .filter(|it| it.service() != UNKNOWN_SERVICE);
        let firsts = rows.dedup_by(|a, b| {
            (a.service(), a.resource_identity()) == (b.service(), b.resource_identity())
        });
        let mut inferred = BTreeMap::<_, BTreeSet<_>>::new();
        for row in firsts {
            if let Some(former) = former_service(row).filter(|it| it != row.service()) {
                (inferred.entry(row.service().to_owned()).or_default()).insert(former);
            }
        }
        Self { inferred, ..late }
    }

    /// Under which a `row` may be stored. Formats 3 and 4 have no inferred services.
    fn services<'a>(&'a self, row: Row<'a>) -> impl Iterator<Item = &'a str> {
        let former = self.inferred.get(row.service()).into_iter().flatten();
        std::iter::once(row.service()).chain(former.map(String::as_str))
    }

    /// Up to `count` of them, after the `first`.
    pub fn slice(&self, first: usize, count: usize) -> Self {
        Self {
            parts: self.parts.clone(),
            inferred: self.inferred.clone(),
            delivery: self.delivery,
            times: self.times.clone(),
            numbers: self
                .numbers
                .iter()
                .skip(first)
                .take(count)
                .copied()
                .collect(),
        }
    }

    /// Whether a stored equal of any of them may lie under these `expiries`, at whatever level.
    pub fn may_be_under(&self, expiries: &[Expiry]) -> bool {
        !expiries.is_empty()
            && self.iter().any(|(number, row)| {
                let time = self.time(number, row);
                (self.services(row))
                    .any(|service| expiries.iter().any(|it| it.covers_a_level(service, time)))
            })
    }

    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// Of those that have one of the sorted `keys`.
    pub fn fingerprints(
        &self,
        tenant: &Tenant,
        signal: Signal,
        keys: &[Key],
    ) -> Vec<(u32, Fingerprint)> {
        let mut fingerprinter = Fingerprinter::new(tenant, signal);
        let rows = self.iter().filter(|&(number, row)| {
            (self.services(row)).any(|it| {
                keys.binary_search(&Key::of(it)(self.time(number, row)))
                    .is_ok()
            })
        });
        let rows = rows.map(|(number, row)| {
            let delivery = self.delivery.unwrap_or(row.delivery());
            let own = fingerprint_with(&mut fingerprinter, row, self.time(number, row), delivery)?;
            // Another try's time may be observed or stamped, and `EqualRows::count` matches this with both.
            match self.times.contains_key(&number) {
                true => Some((number, own.with_time_observed(true))),
                false => Some((number, own)),
            }
        });
        rows.flatten().collect()
    }

    /// The logs that equal one of the `tombstones`, if they had its time for theirs.
    pub fn among_nearby(
        &self,
        tenant: &Tenant,
        mut tombstones: Vec<(Nanos, Fingerprint)>,
    ) -> Vec<u32> {
        tombstones.sort_unstable_by_key(|it| it.0);
        let (mut fingerprinter, mut hashes) =
            (Fingerprinter::new(tenant, Signal::Logs), 0..HASHES_MAX);
        let purged = self.iter().filter(|&(number, row)| {
            let Some((origin, Restored::Log(mut log))) = row.restore() else {
                return false;
            };
            let own = self.time(number, row);
            let first = tombstones.partition_point(|it| it.0 < own - Suspect::STAMPS_MAX);
            let near =
                (tombstones[first..].iter()).take_while(|it| it.0 <= own + Suspect::STAMPS_MAX);
            near.zip(&mut hashes).any(|(&(time, tombstone), _)| {
                log.time = time;
                let own = fingerprinter.log(&origin, &log, row.delivery());
                own.to_bytes() == tombstone.to_bytes()
            })
        });
        purged.map(|it| it.0).collect()
    }

    fn iter(&self) -> impl Iterator<Item = (u32, Row<'_>)> {
        let mut numbers = self.numbers.iter().peekable();
        let end = self.numbers.last().map_or(0, |last| last + 1);
        let rows = (0..end).zip(self.parts.iter().flat_map(Rows::iter));
        rows.filter(move |(number, _)| numbers.next_if_eq(&number).is_some())
    }
}

/// Services, and times of each.
pub(super) struct Wanted(BTreeMap<String, Times>);

impl Wanted {
    /// Where the late rows would be, if they were stored.
    pub fn of_rows(requests: &[LateRows]) -> Self {
        Self::of(requests.iter().flat_map(|request| {
            (request.iter()).flat_map(|(number, row)| {
                let time = request.time(number, row);
                request
                    .services(row)
                    .map(move |it| (it, TimeRange::at(time)))
            })
        }))
    }

    /// Of the `gaps` of each request.
    pub fn of_gaps(
        requests: &[LateRows],
        gaps: impl Iterator<Item = impl Iterator<Item = Gap>>,
    ) -> Self {
        Self::of(std::iter::zip(requests, gaps).flat_map(|(request, gaps)| {
            let mut gaps = gaps.peekable();
            request
                .iter()
                .filter_map(move |(number, row)| {
                    let times = gaps.next_if(|it| it.row == number)?.times;
                    Some(request.services(row).map(move |it| (it, times)))
                })
                .flatten()
        }))
    }

    fn of<'a>(times: impl Iterator<Item = (&'a str, TimeRange)>) -> Self {
        let mut by_service = BTreeMap::<_, Vec<_>>::new();
        for (service, run) in &times.chunk_by(|it| it.0) {
            (by_service.entry(service).or_default()).extend(run.map(|it| it.1));
        }
        let sorted = |(service, times): (&str, _)| (service.to_owned(), Times::of(times));
        Self(by_service.into_iter().map(sorted).collect())
    }

    pub fn row_range(&self, tenant: &Tenant, signal: Signal, stored_by: Version) -> RowRange {
        RowRange {
            tenant: tenant.clone(),
            signal,
            times: TimeRanges::covering(self.0.values().flat_map(Times::iter)),
            services: self.0.keys().cloned().collect(),
            stored_by: Some(stored_by),
        }
    }

    pub fn may_be_in(&self, file: &Entry) -> bool {
        (file.services.among(&self.0)).any(|(_, times)| times.meet(&file.times))
    }

    /// As [`Self::keys_by_group`], of the blocks of a purge's tombstones.
    pub fn keys_by_block(&self, footer: &TombstoneFooter) -> Vec<(usize, Vec<Key>)> {
        let of_block = |(number, block): (usize, &TombstoneBlock)| {
            let times = self
                .0
                .get(&*block.service)
                .filter(|it| it.meet(&block.times))?;
            let times = times
                .overlapping(block.times.hull())
                .iter()
                .map(|it| it.min);
            Some((number, times.map(Key::of(&block.service)).collect()))
        };
        footer
            .blocks
            .iter()
            .enumerate()
            .filter_map(of_block)
            .collect()
    }

    /// The row groups of a `file` that overlap any of the times, each with the keys at which those begin.
    pub fn keys_by_group(&self, file: &Entry, footer: &Footer) -> BTreeMap<usize, Vec<Key>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (service, times) in file.services.among(&self.0) {
            for (group, segment) in footer.segments_of(service, Severities(u16::MAX)) {
                if let times @ [_, ..] = times.overlapping(segment.times) {
                    let keys = times.iter().map(|it| it.min).map(Key::of(service));
                    groups.entry(group).or_default().extend(keys);
                }
            }
        }
        groups
    }
}

#[cfg(test)]
mod tests {
    use stratum_format::RowsBuilder;
    use stratum_model::{Log, Origin};

    use super::*;

    #[test]
    fn a_row_whose_service_was_inferred_is_also_sought_without_one() {
        for (key, expected) in [
            ("service.name", &["shop"][..]),
            ("k8s.deployment.name", &["shop", UNKNOWN_SERVICE]),
        ] {
            let mut rows = RowsBuilder::new(Signal::Logs);
            rows.set_origin(&Origin {
                resource: vec![(key.into(), "shop".into())],
                ..Origin::default()
            });
            rows.push_log(&Log {
                time: 7,
                ..Log::default()
            });
            let late = LateRows::new(vec![rows.finish()], vec![0]);
            let former = late.fingerprints(
                &Tenant::default(),
                Signal::Logs,
                &[Key::of(UNKNOWN_SERVICE)(7)],
            );
            assert_eq!(former.len(), expected.len() - 1);
            assert_eq!(
                Vec::from_iter(Wanted::of_rows(&[late]).0.into_keys()),
                expected
            );
        }
    }

    #[test]
    fn a_row_whose_service_came_as_bytes_is_also_sought_under_their_base64() {
        let mut rows = RowsBuilder::new(Signal::Logs);
        rows.set_origin(&Origin {
            resource: vec![("service.name".into(), Value::Bytes(b"shop"[..].into()))],
            ..Origin::default()
        });
        rows.push_log(&Log::default());
        let late = LateRows::new(vec![rows.finish()], vec![0]);
        let services = Vec::from_iter(Wanted::of_rows(&[late]).0.into_keys());
        assert_eq!(services, ["c2hvcA==", "shop"]);
    }
}
