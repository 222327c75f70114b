//! What summaries have said of where a scan's first rows are, and what more they could say.
//!
//! Footers cannot say where a rare word is, or a slow span of one host, without every file being opened. The lists
//! of the predicate's terms can (`lists`). For one term that is exact, and nearly always all that is asked.
//! If the places that lead still have many row groups, they are counted again:
//!
//! | the places | of one term | of any other predicate |
//! |---|---|---|
//! | were not counted, or only for each term apart | more of its lists | their segments (`segments`) |
//! | are long periods | its lists for those hours, more finely | their segments, by ten seconds |
//!
//! Invariant: each unread summarized row that passes, and could reach the bar, is in a place.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use futures::future::try_join_all;
use itertools::Itertools;
use stratum_model::{DAY, HOUR, MINUTE, Nanos, SECOND, TimeRange};
use stratum_plan::summaries::{Covers, Located, Place};
use stratum_summary::{DurationBucket, Resolution};

use super::{
    COUNTED_GROUPS_MIN,
    lists::{Budget, Counted, Lists, Slice},
    segments::Question,
    spread::Spread,
};
use crate::{
    Result, Scan, Threshold,
    top_k::{First, Top},
};

/// A range is cut into slices that grow with their distance. Each has at least this length, and ends with such a period.
const SLICES: [(Nanos, Nanos); 5] = [
    (20 * SECOND, MINUTE),
    (5 * MINUTE, 5 * MINUTE),
    (HOUR, HOUR),
    (DAY, HOUR),
    (7 * DAY, HOUR),
];
/// See [`Budget`]. They are for a slice, for a first count, and for a later one.
const SLICE_BLOCKS: Threshold = Threshold::new(12);
const FIRST_BLOCKS: Threshold = Threshold::new(48);
const LATER_BLOCKS: Threshold = Threshold::new(256);
/// Spread over the nodes, fewer row groups are read in the time of a round or two.
const RECOUNTED_GROUPS_MIN: Threshold = Threshold::new(512);
/// Ten seconds need a segment's base, which has nearly a cell for each row. More are first counted by the hour.
const FINELY_COUNTED_GROUPS_MAX: Threshold = Threshold::new(4096);
/// Each costs a few requests.
const FINELY_COUNTED_HOURS_MAX: Threshold = Threshold::new(48);
/// One service's hour costs at least as much as filtering this many row groups.
const GROUPS_PER_SEGMENT: Threshold = Threshold::new(3);
/// With more, naming them would save no reads.
const NAMED_SERVICES_MAX: Threshold = Threshold::new(128);

/// What more summaries could say of a place.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Uncounted,
    Coarse,
    Final,
}

#[derive(Clone)]
pub(super) struct Locator {
    scan: Scan,
    top: Top,
    covers: Arc<Covers>,
    /// Whether lists say all that segments could.
    pub has_exact_lists: bool,
    places: Vec<(Place, Stage)>,
}

/// A further count.
pub(super) struct Recount {
    /// It is not worth its rounds for fewer row groups.
    pub groups_min: usize,
    /// That of the places which it replaces.
    stage: Stage,
    slices: Vec<Slice>,
    /// For segments.
    resolution: Resolution,
}

impl Locator {
    /// The unread summarized rows are in `times`.
    pub fn new(scan: Scan, top: Top, times: TimeRange) -> Self {
        let covers = Arc::new(Covers::of(&scan.request.predicate, scan.request.signal));
        let all = (!times.is_empty()).then(|| Resolution::TenSeconds.periods_around(times));
        Self {
            has_exact_lists: covers.is_exact,
            places: Vec::from_iter(all.map(|it| (Place::unknown(None, it), Stage::Uncounted))),
            scan,
            top,
            covers,
        }
    }

    /// Whether lists tell the matching rows of a service from its others.
    pub fn is_selective(&self) -> bool {
        self.covers.are_selective()
    }

    /// The lists of each cover, for [`Self::take_first`].
    pub fn fetch(&self) -> impl Future<Output = Result<Vec<Lists>>> + use<> {
        let all = self.places.iter().map(|(place, _)| Slice {
            times: place.times,
            services: self.scan.filter.services(),
        });
        let slices = all.flat_map(|it| self.nearest_first(it)).collect_vec();
        let budget = self.budget(FIRST_BLOCKS.get().div_ceil(self.covers.each.len()));
        let fetch =
            |it: &Vec<_>| Lists::fetch(self.scan.clone(), it.clone(), slices.clone(), budget);
        try_join_all(self.covers.each.iter().map(fetch).collect_vec())
    }

    /// Keeps the places of the rarest cover, as far as the others have them too.
    pub async fn take_first(&mut self, lists: Vec<Lists>) -> Result<()> {
        let each = lists
            .into_iter()
            .map(|it| it.places(self.top, &self.covers, false));
        let mut each = try_join_all(each.collect_vec()).await?;
        each.sort_by_key(|it| Reverse((!it.uncounted.is_empty(), it.rows)));
        let rarest = each.pop().expect("there is a cover");
        self.has_exact_lists &= !rarest.lacks_durations;
        self.places = self.staged(rarest, Stage::Coarse);
        for other in each {
            let all = [&other.periods, &other.doubts, &other.uncounted];
            let located = all.into_iter().flatten().collect();
            self.places.retain_mut(|(place, _)| narrow(place, &located));
        }
        Ok(())
    }

    /// All its places, and those among them whose counts do not say how many of the first rows they have.
    pub fn located(&self) -> (Located, Located) {
        let is_guessed = |place: &&Place| match self.top.first {
            First::Slowest => place.rows == 0 || is_long(place),
            _ => place.rows == 0 || self.covers.least_duration.is_some(),
        };
        let places = self.places.iter().map(|it| &it.0);
        (
            places.clone().collect(),
            places.filter(is_guessed).collect(),
        )
    }

    /// The score that so many counted `rows` reach, of those that do not beat `promise`. The least, if there are fewer.
    pub fn horizon(&self, promise: i64, rows: usize) -> i64 {
        let (top, rows) = (self.top, rows as f64);
        let unread = top.up_to(promise).intersection(self.scan.filter.bounds());
        let (mut expected, mut sure) = (Vec::new(), Vec::new());
        for (place, _) in &self.places {
            let mut spread = Spread::new(top, place.times, unread, place.rows);
            if top.first == First::Slowest {
                let least = least_duration(place);
                spread = Spread::at(least, if least <= promise { spread.rows } else { 0.0 });
            }
            if spread.rows > 0.0 {
                expected.push(spread);
                sure.extend(
                    (unread.covers(place.times)).then_some(Spread::at(spread.worst, spread.rows)),
                );
            }
        }
        // Within a period, rows may come in bursts.
        let expected = Spread::horizon(&expected, 1.5 * rows + top.rows as f64 / 8.0 + 2.0);
        expected.max(Spread::horizon(&sure, rows + (rows / 16.0).floor()))
    }

    /// How many places were counted to have a row that reaches the `floor`, and does not beat `promise`.
    pub fn counted_places(&self, floor: i64, promise: i64) -> usize {
        let (top, bounds) = (self.top, self.scan.filter.bounds());
        let times = (top.window(floor).intersection(top.up_to(promise))).intersection(bounds);
        let is_between = |place: &Place| match top.first {
            First::Slowest => place.longest >= floor && least_duration(place) <= promise,
            _ => true,
        };
        let places = self.places.iter().map(|it| &it.0);
        (places.filter(|it| it.rows > 0 && times.covers(it.times) && is_between(it))).count()
    }

    /// How much of what is guessed a further count should cover, if so much seems to be `needed`.
    pub fn worth_counting(&self, needed: f64) -> f64 {
        match self.top.first {
            First::Slowest if self.has_exact_lists => f64::INFINITY,
            _ => 2.0 * needed,
        }
    }

    /// For the places in `times` that `reach` a score, in which so many row `groups` are unread. `None` unless
    /// that is likely to be sooner done than reading those.
    pub fn plan(&self, reach: i64, times: TimeRange, groups: usize) -> Option<Recount> {
        let (top, filter) = (self.top, &self.scan.filter);
        let near = times.intersection(top.window(reach));
        let leading = |stage| {
            let own = self
                .places
                .iter()
                .filter(move |it| it.1 == stage)
                .map(|it| &it.0);
            own.filter(move |it| it.times.overlaps(near) && top.promise_within(it.bound()) >= reach)
        };
        let slice = |places: &[&Place], times| {
            let names: Option<BTreeSet<_>> = places.iter().map(|it| it.service.as_ref()).collect();
            let names = names.filter(|it| it.len() <= NAMED_SERVICES_MAX.get());
            let services = names.map(|it| it.into_iter().cloned().collect());
            let hull = (places.iter()).fold(TimeRange::EMPTY, |all, it| all.hull(it.times));
            Slice {
                times: Resolution::TenSeconds.periods_around(hull.intersection(times)),
                services: services.or_else(|| filter.services()),
            }
        };
        let (uncounted, coarse) = (
            leading(Stage::Uncounted).collect_vec(),
            leading(Stage::Coarse).collect_vec(),
        );
        let mut recount = match (uncounted.is_empty(), self.has_exact_lists) {
            (false, true) => Recount {
                groups_min: COUNTED_GROUPS_MIN.get(),
                stage: Stage::Uncounted,
                slices: self.nearest_first(slice(&uncounted, times)),
                resolution: Resolution::TenSeconds,
            },
            (false, false) => {
                let slice = slice(&uncounted, near);
                // A store that takes few rows has no short periods.
                let is_fine = groups <= FINELY_COUNTED_GROUPS_MAX.get()
                    && length(slice.times) / HOUR <= FINELY_COUNTED_HOURS_MAX.get() as Nanos
                    && (length(slice.times) <= HOUR || uncounted.iter().any(|it| !is_long(it)));
                Recount {
                    groups_min: RECOUNTED_GROUPS_MIN.get(),
                    stage: Stage::Uncounted,
                    slices: vec![slice],
                    resolution: if is_fine {
                        Resolution::TenSeconds
                    } else {
                        Resolution::Hour
                    },
                }
            }
            _ if coarse.is_empty() => return None,
            _ => {
                let hours = (coarse.iter().copied())
                    .into_group_map_by(|it| TimeRange::window(it.times.min, HOUR));
                let promise = |it: &&Place| top.promise_within(it.bound());
                let hours = hours
                    .into_iter()
                    .sorted_by_cached_key(|it| Reverse((it.1.iter().map(promise).max(), it.0)));
                let hours = hours.take(FINELY_COUNTED_HOURS_MAX.get());
                Recount {
                    // Each place has a row group that must be read anyway.
                    groups_min: RECOUNTED_GROUPS_MIN.get() + 2 * coarse.len(),
                    stage: Stage::Coarse,
                    slices: hours.map(|(hour, places)| slice(&places, hour)).collect(),
                    resolution: Resolution::TenSeconds,
                }
            }
        };
        if !self.has_exact_lists && groups >= recount.groups_min {
            let places = if uncounted.is_empty() {
                coarse
            } else {
                uncounted
            };
            let services = places.iter().map(|it| &it.service).unique().count();
            for slice in &recount.slices {
                let question = Question::new(&self.scan, top, slice, recount.resolution, 0);
                let plan = question.filter(|_| self.scan.trusts_counts)?.plan;
                let services = match &slice.services {
                    Some(names) => names.len(),
                    // One segment has those of all services.
                    None if plan.reads_only_durations() => 1,
                    None => services.max(NAMED_SERVICES_MAX.get()),
                };
                let hours = (length(slice.times) / HOUR) as usize + 1;
                recount.groups_min += GROUPS_PER_SEGMENT.get() * services * hours;
            }
        }
        (groups >= recount.groups_min).then_some(recount)
    }

    /// Itself, with what a further count says. No row below the `bar` is wanted.
    pub async fn recount(mut self, recount: Recount, bar: i64) -> Result<Self> {
        let Recount {
            stage,
            slices,
            resolution,
            ..
        } = recount;
        let is_finer = stage == Stage::Coarse;
        let of_long = if is_finer {
            Stage::Final
        } else {
            Stage::Coarse
        };
        let (mut counted, mut doubts) = (Vec::new(), Vec::new());
        if self.has_exact_lists {
            let (terms, blocks) = (self.covers.each[0].clone(), LATER_BLOCKS.get());
            let budget = match is_finer {
                true => Budget {
                    of_each: blocks / slices.len(),
                    in_all: usize::MAX,
                },
                false => self.budget(blocks),
            };
            let lists = Lists::fetch(self.scan.clone(), terms, slices.clone(), budget).await?;
            let mut all = lists.places(self.top, &self.covers, is_finer).await?;
            self.has_exact_lists &= !all.lacks_durations;
            doubts.append(&mut all.doubts);
            counted = self.staged(all, of_long);
        } else {
            let ask = async |slice: &Slice| match Question::new(
                &self.scan, self.top, slice, resolution, bar,
            ) {
                Some(question) => question.ask(&self.scan).await,
                None => Ok(Counted {
                    doubts: slice.unknown(),
                    ..Counted::default()
                }),
            };
            for mut all in try_join_all(slices.iter().map(ask).collect_vec()).await? {
                doubts.append(&mut all.doubts);
                counted.extend(all.periods.into_iter().map(|it| with_stage(it, of_long)));
            }
        }

        // Where the new count cannot tell, the old places stay.
        let (unsettled, mut is_anywhere) = (Located::from_iter(&doubts), false);
        for Slice { times, services } in &slices {
            let is_counted = |(place, _): &mut (Place, Stage)| {
                place.times.overlaps(*times)
                    && match (&place.service, services) {
                        (Some(name), Some(names)) => names.binary_search(name).is_ok(),
                        _ => *services == self.scan.filter.services(),
                    }
            };
            for (place, stage) in self.places.extract_if(.., is_counted).collect_vec() {
                let part = |times| Place {
                    times,
                    ..place.clone()
                };
                let sides = place
                    .times
                    .without(*times)
                    .into_iter()
                    .filter(|it| !it.is_empty());
                self.places.extend(sides.map(|it| (part(it), stage)));
                let mut within = part(place.times.intersection(*times));
                is_anywhere |= within.service.is_none();
                if within.service.is_some() && narrow(&mut within, &unsettled) {
                    counted.push((within, Stage::Final));
                }
            }
        }
        self.places.append(&mut counted);
        if is_anywhere {
            (self.places).extend(doubts.into_iter().map(|it| (it, Stage::Final)));
        }
        Ok(self)
    }

    /// The places of lists, whose long periods are to have this stage.
    fn staged(&self, counted: Counted, of_long: Stage) -> Vec<(Place, Stage)> {
        let Counted {
            periods,
            doubts,
            uncounted,
            ..
        } = counted;
        if !self.has_exact_lists {
            let all = [periods, doubts, uncounted].into_iter().flatten();
            let rows = |it: &Place| it.rows * u64::from(self.covers.is_exact);
            return all
                .map(|it| {
                    (
                        Place {
                            rows: rows(&it),
                            ..it
                        },
                        Stage::Uncounted,
                    )
                })
                .collect();
        }
        // The slowest would be those that it has again.
        let of_rest = match self.top.first {
            First::Slowest => Stage::Final,
            _ => Stage::Uncounted,
        };
        (periods.into_iter().map(|it| with_stage(it, of_long)))
            .chain(doubts.into_iter().map(|it| (it, Stage::Final)))
            .chain(uncounted.into_iter().map(|it| (it, of_rest)))
            .collect()
    }

    fn budget(&self, in_all: usize) -> Budget {
        let of_each = match self.top.first {
            First::Slowest => in_all,
            _ => SLICE_BLOCKS.get(),
        };
        Budget { of_each, in_all }
    }

    /// The same times, cut by [`SLICES`]. The slowest may be at any.
    fn nearest_first(&self, all: Slice) -> Vec<Slice> {
        let (top, mut left, mut each) = (self.top, all.times, Vec::new());
        for (length, period) in SLICES {
            if top.first != First::Slowest && !left.is_empty() {
                let end =
                    TimeRange::window(top.score(top.promise(left).saturating_sub(length)), period);
                let near = top.window(top.promise(end)).hull(end);
                each.push(left.intersection(near));
                left = left.without(near)[usize::from(top.first == First::Oldest)];
            }
        }
        let each = each.into_iter().chain([left]).filter(|it| !it.is_empty());
        each.map(|times| Slice {
            times,
            ..all.clone()
        })
        .collect()
    }
}

/// To what `located` has of it. False if that is nothing.
fn narrow(place: &mut Place, located: &Located) -> bool {
    let Some(bound) = located.bound_of(place) else {
        return false;
    };
    (place.times, place.longest) = (bound.times, bound.longest.min(place.longest));
    true
}

fn with_stage(period: Place, of_long: Stage) -> (Place, Stage) {
    let stage = if is_long(&period) {
        of_long
    } else {
        Stage::Final
    };
    (period, stage)
}

/// That of its longest span.
fn least_duration(place: &Place) -> i64 {
    *DurationBucket::of(place.longest).durations().start()
}

fn length(times: TimeRange) -> Nanos {
    times.max.saturating_sub(times.min)
}

fn is_long(place: &Place) -> bool {
    length(place.times) >= Resolution::TenSeconds.length()
}
