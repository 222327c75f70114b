//! Where rows are, as counts tell it: in which services and periods.

use std::collections::BTreeMap;

use stratum_model::{Entry, TimeRange};

use crate::postings::{join_overlaps, overlaps};

/// A period that may have matching rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    /// `None` for any.
    pub service: Option<String>,
    pub times: TimeRange,
    /// Whether its rows are errors, which files keep apart. `None` for either.
    pub of_errors: Option<bool>,
    /// How many it surely has. 0 if summaries could not tell.
    pub rows: u64,
}

/// Outside these places, summarized files have no row that is wanted.
#[derive(Debug, Default)]
pub struct Located {
    errors: Times,
    others: Times,
    /// The times of all places, in order and apart.
    times: Vec<TimeRange>,
}

#[derive(Debug, Default)]
struct Times {
    /// Each list is in order, and does not overlap itself.
    anywhere: Vec<TimeRange>,
    by_service: BTreeMap<String, Vec<TimeRange>>,
}

/// If the places surely have `rows` rows, drops those that cannot have one of the newest so many,
/// or of the oldest, and returns true.
pub fn keep_first(places: &mut Vec<Place>, rows: usize, newest: bool) -> bool {
    // By the last time that each could have.
    places.sort_unstable_by_key(|place| {
        if newest {
            !place.times.min
        } else {
            place.times.max
        }
    });
    let mut sure = 0;
    let is_enough = |place: &&Place| {
        sure += place.rows;
        sure >= rows as u64
    };
    let Some(last) = places.iter().find(is_enough).map(|place| place.times) else {
        return false;
    };
    let within = if newest {
        TimeRange::since(last.min)
    } else {
        TimeRange::until(last.max)
    };
    places.retain(|place| place.times.overlaps(within));
    true
}

impl FromIterator<Place> for Located {
    fn from_iter<I: IntoIterator<Item = Place>>(places: I) -> Self {
        let mut all = Self::default();
        for place in places {
            all.times.push(place.times);
            for (times, of_errors) in [(&mut all.errors, true), (&mut all.others, false)] {
                match &place.service {
                    _ if place.of_errors == Some(!of_errors) => {}
                    None => times.anywhere.push(place.times),
                    Some(name) => times
                        .by_service
                        .entry(name.clone())
                        .or_default()
                        .push(place.times),
                }
            }
        }
        for times in [&mut all.errors, &mut all.others] {
            let lists = times.by_service.values_mut().chain([&mut times.anywhere]);
            lists.for_each(join_overlaps);
        }
        join_overlaps(&mut all.times);
        all
    }
}

impl Located {
    /// Whether a service's summarized rows in these times may be wanted: its errors, or its others.
    pub fn may_have(&self, service: &str, of_errors: bool, times: TimeRange) -> bool {
        let wanted = if of_errors {
            &self.errors
        } else {
            &self.others
        };
        let of_service = wanted.by_service.get(service);
        overlaps(&wanted.anywhere, times) || of_service.is_some_and(|its| overlaps(its, times))
    }

    /// Whether any summarized row in these times may be.
    pub fn may_be_within(&self, times: TimeRange) -> bool {
        overlaps(&self.times, times)
    }

    /// Whether any row of a data file may be.
    pub fn may_be_in(&self, file: &Entry) -> bool {
        let meets = |ranges: &[TimeRange]| {
            let mut of_file = file.times.ranges().iter();
            of_file.any(|&times| overlaps(ranges, times))
        };
        let has_any = |wanted: &Times| {
            let mut services = file.services.among(&wanted.by_service);
            meets(&wanted.anywhere) || services.any(|(_, its)| meets(its))
        };
        !file.summarized || meets(&self.times) && (has_any(&self.errors) || has_any(&self.others))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_every_place_that_could_beat_the_last_sure_row() {
        let check = |rows, newest, expected: Option<&[i64]>| {
            let place = |(min, max, rows)| Place {
                service: None,
                times: TimeRange { min, max },
                of_errors: None,
                rows,
            };
            let mut places = [
                (0, 9, 5),
                (10, 19, 0),
                (20, 29, 2),
                (25, 26, 1),
                (30, 39, 0),
            ]
            .map(place)
            .to_vec();
            let is_cut = keep_first(&mut places, rows, newest);
            let mut starts: Vec<_> = places.iter().map(|place| place.times.min).collect();
            starts.sort_unstable();
            assert_eq!(is_cut.then_some(&starts[..]), expected);
        };
        check(1, true, Some(&[20, 25, 30]));
        check(4, true, Some(&[0, 10, 20, 25, 30]));
        check(5, false, Some(&[0]));
        check(6, false, Some(&[0, 10, 20, 25]));
        check(9, true, None);
    }
}
