//! What a receipt says of the stored copies of records whose id does not tell when they expire.
//!
//! Retention goes by the time, the service and the level of a row. A retry may differ from the stored try in
//! each of those, so it cannot be judged by its own (`decide`).
//!
//! Invariant: only a try that stores a row describes it. One that leaves it out passes on what it was told.

use std::iter::repeat;

use bytes::Bytes;
use itertools::izip;
use stratum_model::{Level, Nanos, checksum};
use stratum_wire::{convert, message};

use crate::set::{steps, sums};

/// What rules go by. The default is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed)]
pub struct RowClass {
    /// A checksum of its name, or 0 if the id covers that.
    service: u32,
    /// 1 for none, and then as in [`Level::ALL`].
    level: u8,
}

impl RowClass {
    /// That of a row.
    pub fn of(service: &str, level: Option<&str>) -> Self {
        let place = Level::ALL.iter().position(|it| Some(it.name()) == level);
        Self {
            service: checksum(service.as_bytes()),
            level: place.map_or(1, |at| at as u8 + 2),
        }
    }

    pub(crate) fn without_service(self) -> Self {
        Self { service: 0, ..self }
    }

    pub(crate) fn is_known(self) -> bool {
        self.level != 0
    }

    /// Whether that is its service, as far as it says.
    pub fn is_of(self, service: &str) -> bool {
        self.service == 0 || self.service == checksum(service.as_bytes())
    }

    /// By its name.
    pub fn level(self) -> Option<&'static str> {
        Some(
            Level::ALL
                .get(usize::from(self.level).checked_sub(2)?)?
                .name(),
        )
    }
}

/// The default says nothing, as in the receipts of release 0.2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed)]
pub struct StoredAs {
    /// Under the id of one record, the time of its row. Under a shared id, the logs that were stamped on arrival are
    /// stored no earlier than if the first had this stamp.
    pub(crate) time: Nanos,
    /// Only under the id of one record.
    pub(crate) class: RowClass,
}

impl StoredAs {
    /// In a row's `_name`. The last two are zero, so that it is a multiple of three.
    pub(crate) const BYTES: usize = 15;

    pub(crate) fn to_bytes(self) -> [u8; Self::BYTES] {
        let bits = u128::from(self.class.level) << 96
            | u128::from(self.class.service) << 64
            | u128::from(self.time as u64);
        *bits.to_le_bytes().first_chunk().expect("it is longer")
    }

    pub(crate) fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let bits = bytes
            .iter()
            .rfold(0, |bits, &it| bits << 8 | u128::from(it));
        let (service, level) = ((bits >> 64) as u32, (bits >> 96) as u8);
        Self {
            time: bits as Nanos,
            class: RowClass { service, level },
        }
    }
}

convert!(
    StoredAs as (i64, u32, u32),
    |it| (it.time, it.class.service, it.class.level.into()),
    |(time, service, level)| Ok(StoredAs {
        time,
        class: RowClass {
            service,
            level: level as u8
        }
    })
);

impl StoredAs {
    pub(crate) fn at(time: Nanos) -> Self {
        let class = RowClass::default();
        Self { time, class }
    }

    pub(crate) fn is_known(self) -> bool {
        self.time != 0
    }

    /// For two tries that did not know of each other, of which a recovery keeps either.
    pub(crate) fn or_else(self, other: Self) -> Self {
        if !(self.is_known() && other.is_known()) {
            return Self::default();
        }
        let later = self.max(other);
        match self.class == other.class {
            true => later,
            false => Self::at(later.time),
        }
    }
}

/// A list of them as it is stored. It is empty if none is known.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct StoredAsColumns {
    /// 0 for one that is unknown, and has no other column. Otherwise one more than its level.
    levels: Bytes,
    /// From a time that the reader has, and that is mostly the same.
    time_offsets: Vec<i64>,
    service_steps: Vec<i64>,
}
message!(StoredAsColumns { 1 levels, 2 time_offsets, 3 service_steps });

impl StoredAsColumns {
    /// Each comes with the time from which its own is counted.
    pub fn of(items: impl Iterator<Item = (StoredAs, Nanos)> + Clone) -> Option<Self> {
        let known = items.clone().filter(|it| it.0.is_known());
        let level = |it: StoredAs| u8::from(it.is_known()) * it.class.level.saturating_add(1);
        known.clone().next().map(|_| Self {
            levels: items.map(|it| level(it.0)).collect(),
            time_offsets: (known.clone().map(|(it, from)| it.time.wrapping_sub(from))).collect(),
            service_steps: steps(known.map(|it| it.0.class.service.into())),
        })
    }

    /// One for each of those `times`.
    pub fn iter(&self, times: impl Iterator<Item = Nanos>) -> impl Iterator<Item = StoredAs> {
        let mut known = izip!(&self.time_offsets, sums(&self.service_steps));
        izip!(self.levels.iter().chain(repeat(&0)), times).map(move |(level, from)| {
            let item = level.checked_sub(1).and_then(|level| {
                let (offset, service) = known.next()?;
                let service = service as u32;
                Some(StoredAs {
                    time: from.wrapping_add(*offset),
                    class: RowClass { service, level },
                })
            });
            item.unwrap_or_default()
        })
    }
}
