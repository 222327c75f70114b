//! Where rows are, as counts tell it: in which services and periods, and how long they last at most.

use std::collections::BTreeMap;

use stratum_model::{Entry, ServiceRange, TimeRange};

/// A period that may have matching rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    /// `None` for any.
    pub service: Option<String>,
    pub times: TimeRange,
    /// Whether its rows are errors, which files keep apart. `None` for either.
    pub of_errors: Option<bool>,
    /// How many it was counted to have. 0 if summaries could not tell.
    pub rows: u64,
    /// None of them lasts longer. If it is the greatest, nothing is known.
    pub longest: i64,
}

impl Place {
    /// One that may have any rows.
    pub fn unknown(service: Option<String>, times: TimeRange) -> Self {
        Self {
            service,
            times,
            of_errors: None,
            rows: 0,
            longest: i64::MAX,
        }
    }

    /// Of its rows.
    pub fn bound(&self) -> Bound {
        let (times, longest) = (self.times, self.longest);
        Bound { times, longest }
    }
}

/// What is known of the wanted rows among some others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bound {
    /// Holds their times.
    pub times: TimeRange,
    /// None lasts longer.
    pub longest: i64,
}
stratum_wire::message!(Bound { 1 times, 2 longest });

impl Bound {
    /// Of rows that nothing is known of, but their times.
    pub fn of(times: TimeRange) -> Self {
        let longest = i64::MAX;
        Self { times, longest }
    }

    /// Of the rows of both.
    pub fn with(self, other: Self) -> Self {
        Self {
            times: self.times.hull(other.times),
            longest: self.longest.max(other.longest),
        }
    }
}

/// Outside these places, summarized files have no row that is wanted.
#[derive(Clone, Debug, Default)]
pub struct Located {
    anywhere: Bounds,
    by_service: BTreeMap<String, Bounds>,
    /// Those of all places together.
    all: Vec<Bound>,
}

/// For other rows and for errors. Each list is in order, and does not overlap itself.
type Bounds = [Vec<Bound>; 2];

/// The service, or none for any, and its two lists.
type Sent = (Option<String>, Vec<Bound>, Vec<Bound>);

struct SentLists {
    each: Vec<Sent>,
}
stratum_wire::message!(SentLists { 1 each });
stratum_wire::convert!(
    Located as SentLists,
    |all| {
        let own = all.by_service.iter().map(|it| (Some(it.0.clone()), it.1));
        let each = own.chain([(None, &all.anywhere)]);
        let each = each.map(|(name, [others, errors])| (name, others.clone(), errors.clone()));
        SentLists {
            each: each.collect(),
        }
    },
    |sent| Ok(Located::of_lists(sent.each))
);

impl<'a> FromIterator<&'a Place> for Located {
    fn from_iter<I: IntoIterator<Item = &'a Place>>(places: I) -> Self {
        let mut lists = BTreeMap::<Option<&str>, Bounds>::new();
        for place in places.into_iter().filter(|it| !it.times.is_empty()) {
            let both = lists.entry(place.service.as_deref()).or_default();
            for (list, of_errors) in both.iter_mut().zip([false, true]) {
                list.extend((place.of_errors != Some(!of_errors)).then_some(place.bound()));
            }
        }
        let each = lists.into_iter();
        Self::of_lists(each.map(|(name, [others, errors])| (name.map(Into::into), others, errors)))
    }
}

impl Located {
    fn of_lists(lists: impl IntoIterator<Item = Sent>) -> Self {
        let mut this = Self::default();
        for (service, others, errors) in lists {
            let both = [others, errors].map(envelope);
            this.all.extend(both.iter().flatten());
            match service {
                Some(name) => _ = this.by_service.insert(name, both),
                None => this.anywhere = both,
            }
        }
        this.all = envelope(this.all);
        this
    }

    /// All that it says of one data file.
    pub fn of_file(&self, file: &Entry) -> Self {
        let times = file.times.hull();
        let own = file.services.among(&self.by_service);
        let each = (own.map(|it| (Some(it.0), it.1))).chain([(None, &self.anywhere)]);
        let each =
            each.map(|(name, both)| (name, both.each_ref().map(|it| overlapping(it, times))));
        let each = each.filter(|(_, both)| both.iter().any(|it| !it.is_empty()));
        Self::of_lists(
            each.map(|(name, [others, errors])| (name.cloned(), others.into(), errors.into())),
        )
    }

    /// What it says of any of these services in these times, as one list. So a file's row groups need not each go
    /// through all its services.
    pub fn of_any(&self, services: &ServiceRange, times: TimeRange) -> Self {
        let own = services.among(&self.by_service).map(|it| it.1);
        let lists = own.chain([&self.anywhere]).flatten();
        let all = envelope(
            lists
                .flat_map(|it| overlapping(it, times))
                .copied()
                .collect(),
        );
        Self {
            anywhere: [all.clone(), all.clone()],
            by_service: BTreeMap::new(),
            all,
        }
    }

    /// Of a service's summarized rows in these times: its errors, or its others. `None` if none is wanted.
    pub fn bound(&self, service: &str, of_errors: bool, times: TimeRange) -> Option<Bound> {
        let lists = self
            .by_service
            .get(service)
            .into_iter()
            .chain([&self.anywhere]);
        let each = lists.filter_map(|it| bound_of(&it[usize::from(of_errors)], times));
        each.reduce(Bound::with)
    }

    /// The same for any service.
    pub fn bound_within(&self, times: TimeRange) -> Option<Bound> {
        bound_of(&self.all, times)
    }

    /// The same for the rows of another count's place.
    pub fn bound_of(&self, place: &Place) -> Option<Bound> {
        let Some(service) = &place.service else {
            return self.bound_within(place.times);
        };
        let both = [false, true]
            .into_iter()
            .filter(|&it| place.of_errors != Some(!it));
        (both.filter_map(|it| self.bound(service, it, place.times))).reduce(Bound::with)
    }

    /// The same for a data file's rows in these times.
    pub fn bound_in(&self, file: &Entry, times: TimeRange) -> Option<Bound> {
        self.bounds_in(file, times).reduce(Bound::with)
    }

    /// Whether any row of a data file may be wanted.
    pub fn may_be_in(&self, file: &Entry) -> bool {
        self.bounds_in(file, TimeRange::ALL).next().is_some()
    }

    fn bounds_in<'a>(&'a self, file: &'a Entry, times: TimeRange) -> impl Iterator<Item = Bound> {
        let ranges = (file.times.ranges().iter()).map(move |it| it.intersection(times));
        let ranges = ranges.filter(|it| !it.is_empty());
        let uncounted = ranges.clone().filter(|_| !file.summarized).map(Bound::of);
        let counted =
            ranges.filter(|it| file.summarized && !overlapping(&self.all, *it).is_empty());
        uncounted.chain(counted.flat_map(move |times| {
            let own = file.services.among(&self.by_service).map(|it| it.1);
            let lists = [&self.anywhere].into_iter().chain(own).flatten();
            lists.filter_map(move |it| bound_of(it, times))
        }))
    }

    /// The only services that may have a wanted row in these times, unless there are over `most`.
    pub fn services_within(&self, times: TimeRange, most: usize) -> Option<Vec<&str>> {
        let present = self.by_service.iter().filter(|it| has_any(it.1, times));
        let names = Vec::from_iter(present.map(|it| it.0.as_str()).take(most + 1));
        (names.len() <= most && !self.may_be_anywhere(times)).then_some(names)
    }

    /// Whether any service may have a wanted row in these times.
    pub fn may_be_anywhere(&self, times: TimeRange) -> bool {
        has_any(&self.anywhere, times)
    }
}

fn has_any(both: &Bounds, times: TimeRange) -> bool {
    both.iter().any(|it| !overlapping(it, times).is_empty())
}

fn overlapping(sorted: &[Bound], times: TimeRange) -> &[Bound] {
    let rest = &sorted[sorted.partition_point(|it| it.times.max < times.min)..];
    &rest[..rest.partition_point(|it| it.times.min <= times.max && !times.is_empty())]
}

fn bound_of(sorted: &[Bound], times: TimeRange) -> Option<Bound> {
    let (mut longest, all) = (i64::MIN, overlapping(sorted, times));
    let times = all
        .first()?
        .times
        .hull(all.last()?.times)
        .intersection(times);
    // Where durations were not counted, the first says all.
    all.iter().any(|it| {
        longest = longest.max(it.longest);
        longest == i64::MAX
    });
    Some(Bound { times, longest })
}

/// The same times, in order and without overlaps, each with the longest of all the bounds that have it.
fn envelope(mut bounds: Vec<Bound>) -> Vec<Bound> {
    bounds.sort_unstable_by_key(|it| std::cmp::Reverse(it.times.min));
    let (mut all, mut begun) = (Vec::<Bound>::new(), std::collections::BinaryHeap::new());
    // The first time that is not done with.
    let mut next = Some(i64::MIN);
    while let Some(min) = next {
        while let Some(it) = bounds.pop_if(|it| it.times.min <= min) {
            begun.push((it.longest, it.times.max));
        }
        while begun.peek().is_some_and(|it| it.1 < min) {
            begun.pop();
        }
        next = bounds.last().map(|it| it.times.min);
        let Some(&(longest, max)) = begun.peek() else {
            continue;
        };
        let max = next.map_or(max, |it| max.min(it - 1));
        match all.last_mut() {
            Some(last) if last.longest == longest && last.times.max == min - 1 => {
                last.times.max = max
            }
            _ => all.push(Bound {
                times: TimeRange { min, max },
                longest,
            }),
        }
        next = max.checked_add(1);
    }
    all
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn range() -> impl Strategy<Value = TimeRange> {
        let time = || prop_oneof![9 => 0..40i64, 1 => Just(i64::MIN), 1 => Just(i64::MAX)];
        (time(), time()).prop_map(|(one, other)| TimeRange::at(one).hull(TimeRange::at(other)))
    }

    fn place() -> impl Strategy<Value = Place> {
        let service = prop::option::weighted(0.8, "[ab]");
        (service, range(), any::<Option<bool>>(), 0..5i64).prop_map(
            |(service, times, of_errors, longest)| Place {
                of_errors,
                longest,
                ..Place::unknown(service, times)
            },
        )
    }

    proptest! {
        #[test]
        fn the_list_of_some_services_has_the_bounds_of_their_places(
            places in prop::collection::vec(place(), 0..12), of_file in range(), times in range(), last in "[ab]",
        ) {
            let times = times.intersection(of_file);
            let own = places.iter().filter(|it| it.service.as_ref().is_none_or(|it| *it <= last));
            let each = own.map(|it| Bound { times: it.times.intersection(times), longest: it.longest });
            let expected = each.filter(|it| !it.times.is_empty()).reduce(Bound::with);
            let merged = Located::from_iter(&places).of_any(&ServiceRange::new("a", &last), of_file);
            prop_assert_eq!(merged.bound_within(times), expected);
            prop_assert_eq!(merged.bound("a", true, times), expected);
        }

        #[test]
        fn a_bound_is_that_of_the_places_that_it_meets(
            places in prop::collection::vec(place(), 0..12), times in range(), of_errors: bool,
        ) {
            let own = places.iter().filter(|it| {
                it.service.as_deref() != Some("b") && it.of_errors != Some(!of_errors) && it.times.overlaps(times)
            });
            let each = own.map(|it| Bound { times: it.times.intersection(times), longest: it.longest });
            let located = Located::from_iter(&places);
            prop_assert_eq!(located.bound("a", of_errors, times), each.clone().reduce(Bound::with));
            let (sent,): (Located,) = stratum_wire::decode(&stratum_wire::encode(&(located,))).unwrap();
            prop_assert_eq!(sent.bound("a", of_errors, times), each.reduce(Bound::with));
        }
    }
}
