//! What the catalog knows of a purge: how far it has come, and which counts it has made wrong.

use std::sync::Arc;

use stratum_wire::{message, oneof};

use crate::{MINUTE, Nanos, TimeRange, TimeRanges, Version};

/// An entry's part in a purge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PurgeMark {
    /// Of the purge's tombstones, with the time at which it was asked for.
    State(PurgeState, Nanos),
    /// Of a derived object that still has purged rows, all of which lie in this region. It is being
    /// replaced, and until then queries read the region's rows in its stead.
    Stale(Region),
}
oneof!(PurgeMark { 1 State(state, asked_at), 2 Stale(region) });

/// The steps of a purge, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PurgeState {
    /// Live data files may have its rows.
    Running,
    /// None has, but live derived objects may.
    Removed,
    /// No object that has them is listed by this version, or by any later one.
    Unlisted(Version),
    /// Those objects have been deleted, and the caches emptied.
    Erased(Version),
}
oneof!(PurgeState { 1 Running, 2 Removed, 3 Unlisted(version), 4 Erased(version) });

impl PurgeState {
    /// Every object that has the rows was named before this version.
    pub fn unlisted_at(self) -> Option<Version> {
        match self {
            Self::Running | Self::Removed => None,
            Self::Unlisted(version) | Self::Erased(version) => Some(version),
        }
    }
}

/// A few services and whole minutes, which hold some rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Region {
    pub times: TimeRanges,
    /// In order. Empty if they are too many to name.
    services: Vec<Arc<str>>,
}
message!(Region { 1 times, 2 services });

impl Region {
    /// Each of a day's derived objects may have a region in its entry.
    const SERVICES_MAX: usize = 32;

    /// That of some rows, given each one's service and time.
    pub fn of<'a>(rows: impl IntoIterator<Item = (&'a str, Nanos)>) -> Self {
        Self::covering((rows.into_iter()).map(|(service, time)| (service, TimeRange::at(time))))
    }

    /// The same, of runs of rows.
    pub fn covering<'a>(runs: impl IntoIterator<Item = (&'a str, TimeRange)>) -> Self {
        let minutes = |it: TimeRange| {
            TimeRange::window(it.min, MINUTE).hull(TimeRange::window(it.max, MINUTE))
        };
        let mut runs = Vec::from_iter(runs.into_iter().map(|it| (it.0, minutes(it.1))));
        runs.dedup();
        let services = runs.iter().map(|it| it.0.into()).collect();
        Self::new(runs.iter().map(|it| it.1), services)
    }

    /// Every row of these `times`.
    pub fn of_all_services(times: impl Iterator<Item = TimeRange>) -> Self {
        Self::new(times, Vec::new())
    }

    fn new(times: impl Iterator<Item = TimeRange>, mut services: Vec<Arc<str>>) -> Self {
        services.sort_unstable();
        services.dedup();
        if services.len() > Self::SERVICES_MAX {
            services = Vec::new();
        }
        let times = TimeRanges::covering(times);
        Self { times, services }
    }

    /// `None` stands for all.
    pub fn services(&self) -> Option<&[Arc<str>]> {
        (!self.services.is_empty() || self.times.ranges().is_empty()).then_some(&self.services)
    }

    /// One that holds both.
    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        let times = [self.times.ranges(), other.times.ranges()].concat();
        let services = self.services().zip(other.services());
        let services = services.map(|(own, others)| [own, others].concat());
        Self::new(times.into_iter(), services.unwrap_or_default())
    }
}
