//! Sets of services and times, outside which no row can match.

use std::collections::BTreeMap;

use stratum_model::TimeRange;

#[derive(Clone, Debug)]
pub enum Postings {
    Anywhere,
    /// Each service's ranges are in order, and do not overlap.
    Only(BTreeMap<String, Vec<TimeRange>>),
}

impl Postings {
    pub fn of(postings: impl IntoIterator<Item = (String, TimeRange)>) -> Self {
        let mut services: BTreeMap<String, Vec<TimeRange>> = BTreeMap::new();
        postings
            .into_iter()
            .for_each(|(service, times)| services.entry(service).or_default().push(times));
        services.values_mut().for_each(join_overlaps);
        Self::Only(services)
    }

    pub fn union(all: impl IntoIterator<Item = Self>) -> Self {
        let mut postings = Vec::new();
        for some in all {
            let Self::Only(services) = some else {
                return Self::Anywhere;
            };
            for (service, ranges) in services {
                postings.extend(ranges.into_iter().map(|times| (service.clone(), times)));
            }
        }
        Self::of(postings)
    }

    pub fn intersection(self, other: Self) -> Self {
        match (self, other) {
            (Self::Anywhere, postings) | (postings, Self::Anywhere) => postings,
            (Self::Only(mut ours), Self::Only(theirs)) => {
                ours.retain(|service, ranges| {
                    *ranges = common(ranges, theirs.get(service).map_or(&[], Vec::as_slice));
                    !ranges.is_empty()
                });
                Self::Only(ours)
            }
        }
    }
}

/// Sorts the ranges, drops the empty ones, and joins those that overlap or touch.
pub fn join_overlaps(ranges: &mut Vec<TimeRange>) {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable();
    ranges.dedup_by(|next, last| {
        let touches = next.min <= last.max.saturating_add(1);
        if touches {
            *last = last.hull(*next);
        }
        touches
    });
}

/// `sorted` is in order and without overlaps. It may hold thousands, for an id that recurs.
pub fn overlaps(sorted: &[TimeRange], times: TimeRange) -> bool {
    sorted
        .get(sorted.partition_point(|range| range.max < times.min))
        .is_some_and(|range| range.overlaps(times))
}

/// The times that are in both. `sorted` is in order and without overlaps.
pub fn common(ranges: &[TimeRange], sorted: &[TimeRange]) -> Vec<TimeRange> {
    let within = |&range: &TimeRange| {
        let from = &sorted[sorted.partition_point(|other| other.max < range.min)..];
        from.iter()
            .map(move |other| other.intersection(range))
            .take_while(|both| !both.is_empty())
    };
    ranges.iter().flat_map(within).collect()
}
