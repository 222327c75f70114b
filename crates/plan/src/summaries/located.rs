//! Where rows are, as counts tell it: in which services and periods, and how long they last at most.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, OnceLock},
};

use stratum_model::{Entry, ServiceRange, TimeRange};

/// A file may have thousands of services, so the lists of so many neighbours are also kept merged.
const SERVICES_PER_RUN: usize = 32;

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
    /// In order of their names.
    by_service: Vec<(String, Bounds)>,
    /// Only the node that plans a scan needs these.
    merged: OnceLock<Merged>,
}

#[derive(Clone, Debug)]
struct Merged {
    /// One list for each [`SERVICES_PER_RUN`].
    runs: Vec<Vec<Bound>>,
    /// Those of all places together.
    all: Vec<Bound>,
}

/// All that a [`Located`] says of one data file. The lists are shared, and cut to the file only when they are sent.
#[derive(Clone, Debug)]
pub struct LocatedInFile {
    all: Arc<Located>,
    services: ServiceRange,
    times: TimeRange,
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
    LocatedInFile as SentLists,
    |file| {
        let own = file.all.by_service[file.all.among(&file.services)].iter();
        let own = own.filter(|it| has_any(&it.1, file.times));
        let each = (own.map(|it| (Some(it.0.clone()), &it.1))).chain([(None, &file.all.anywhere)]);
        let cut = |list: &[Bound]| overlapping(list, file.times).to_vec();
        let each = each.map(|(name, [others, errors])| (name, cut(others), cut(errors)));
        SentLists {
            each: each.collect(),
        }
    },
    |sent| {
        let all = Located::of_lists(sent.each);
        let last = all.by_service.last().map_or("", |it| &it.0);
        Ok(LocatedInFile {
            services: ServiceRange::new("", last),
            times: TimeRange::ALL,
            all: all.into(),
        })
    }
);

impl LocatedInFile {
    /// As [`Located::bound`], for rows of this file.
    pub fn bound(&self, service: &str, of_errors: bool, times: TimeRange) -> Option<Bound> {
        self.all.bound(service, of_errors, times)
    }
}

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
            match service {
                Some(name) => this.by_service.push((name, both)),
                None => this.anywhere = both,
            }
        }
        this.by_service.sort_by(|a, b| a.0.cmp(&b.0));
        this
    }

    fn merged(&self) -> &Merged {
        self.merged.get_or_init(|| {
            let runs = self.by_service.chunks(SERVICES_PER_RUN);
            let runs = runs.map(|run| run.iter().flat_map(|it| &it.1).flatten().copied());
            let runs = Vec::from_iter(runs.map(|it| envelope(it.collect())));
            let all = runs.iter().chain(&self.anywhere).flatten();
            let all = envelope(all.copied().collect());
            Merged { runs, all }
        })
    }

    /// Where these are in `by_service`.
    fn among(&self, services: &ServiceRange) -> Range<usize> {
        let [first, _] = services.bounds();
        let start = self.by_service.partition_point(|it| *it.0 < *first);
        start..start + self.by_service[start..].partition_point(|it| services.may_reach(&it.0))
    }

    /// Few lists that together have the places of these services.
    fn lists_of(&self, services: &ServiceRange) -> impl Iterator<Item = &Vec<Bound>> {
        let Range { start, end } = self.among(services);
        let runs_start = start.next_multiple_of(SERVICES_PER_RUN).min(end);
        let runs_end = (end - end % SERVICES_PER_RUN).max(runs_start);
        let runs = runs_start / SERVICES_PER_RUN..runs_end / SERVICES_PER_RUN;
        let others = [start..runs_start, runs_end..end].map(|it| &self.by_service[it]);
        let others = others.into_iter().flatten().flat_map(|it| &it.1);
        (self.anywhere.iter().chain(&self.merged().runs[runs])).chain(others)
    }

    /// All that it says of one data file.
    pub fn of_file(self: &Arc<Self>, file: &Entry) -> LocatedInFile {
        LocatedInFile {
            all: self.clone(),
            services: file.services.clone(),
            times: file.times.hull(),
        }
    }

    /// What it says of any of these services in these times, as one list. So a file's row groups need not each go
    /// through all its services.
    pub fn of_any(&self, services: &ServiceRange, times: TimeRange) -> Self {
        let own = (self.lists_of(services)).flat_map(|it| overlapping(it, times));
        let all = envelope(own.copied().collect());
        Self {
            anywhere: [all.clone(), all.clone()],
            by_service: Vec::new(),
            merged: OnceLock::from(Merged {
                runs: Vec::new(),
                all,
            }),
        }
    }

    /// Of a service's summarized rows in these times: its errors, or its others. `None` if none is wanted.
    pub fn bound(&self, service: &str, of_errors: bool, times: TimeRange) -> Option<Bound> {
        let own = self.by_service.binary_search_by(|it| (*it.0).cmp(service));
        let lists = (own.into_iter().map(|at| &self.by_service[at].1)).chain([&self.anywhere]);
        let each = lists.filter_map(|it| bound_of(&it[usize::from(of_errors)], times));
        each.reduce(Bound::with)
    }

    /// The same for any service.
    pub fn bound_within(&self, times: TimeRange) -> Option<Bound> {
        bound_of(&self.merged().all, times)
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
        let all = &self.merged().all;
        let counted = ranges.filter(|it| file.summarized && !overlapping(all, *it).is_empty());
        uncounted.chain(counted.flat_map(move |times| {
            (self.lists_of(&file.services)).filter_map(move |it| bound_of(it, times))
        }))
    }

    /// The only services that may have a wanted row in these times, unless there are over `most`.
    pub fn services_within(&self, times: TimeRange, most: usize) -> Option<Vec<&str>> {
        let present = self.by_service.iter().filter(|it| has_any(&it.1, times));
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
    if bounds.is_sorted_by(|a, b| a.times.max.saturating_add(1) < b.times.min) {
        return bounds;
    }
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

    fn sent(file: LocatedInFile) -> LocatedInFile {
        let (sent,) = stratum_wire::decode(&stratum_wire::encode(&(file,))).unwrap();
        sent
    }

    /// Of some hundred services, so that there are several runs. Some names are longer than an entry keeps.
    fn name() -> impl Strategy<Value = String> {
        prop_oneof![9 => "[a-p]{2}", 1 => "[cm]x{47}[a-c]"]
    }

    fn many_places() -> impl Strategy<Value = Vec<Place>> {
        let place = (place(), name(), 0..2000i64, 0..9i64, 0..1000i64);
        let place = place.prop_map(|(place, name, min, length, longest)| Place {
            service: place.service.map(|_| name),
            times: TimeRange::at(min).hull(TimeRange::at(min + length)),
            longest,
            ..place
        });
        prop::collection::vec(place, 0..300)
    }

    proptest! {
        #[test]
        fn a_file_of_many_services_has_the_bounds_of_their_places_here_and_on_a_peer(
            places in many_places(), one in name(), other in name(), min in 0..2000i64, length in 0..500i64,
        ) {
            let services = ServiceRange::new((&one).min(&other), (&one).max(&other));
            let times = TimeRange { min, max: min + length };
            let is_own = |it: &&Place| it.service.as_ref().is_none_or(|it| services.may_contain(it));
            let own = Vec::from_iter(places.iter().filter(is_own).filter(|it| it.times.overlaps(times)));
            let cut = |it: &&Place| Bound { times: it.times.intersection(times), longest: it.longest };
            let all = Arc::new(Located::from_iter(&places));
            let found = all.lists_of(&services).filter_map(|it| bound_of(it, times));
            prop_assert_eq!(found.reduce(Bound::with), own.iter().map(cut).reduce(Bound::with));

            let here = LocatedInFile { all, services: services.clone(), times };
            let copies = [sent(sent(here.clone())), here];
            for name in own.iter().filter_map(|it| it.service.as_ref()).chain([&one]) {
                let of_name = own.iter().filter(|it| it.service.as_ref().is_none_or(|it| it == name));
                let expected = of_name.filter(|it| it.of_errors != Some(true)).map(cut).reduce(Bound::with);
                prop_assert_eq!(copies.each_ref().map(|it| it.bound(name, false, times)), [expected; 2]);
            }
        }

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
            let file = LocatedInFile { all: located.into(), services: ServiceRange::new("a", "a"), times };
            prop_assert_eq!(sent(file).bound("a", of_errors, times), each.reduce(Bound::with));
        }
    }
}
