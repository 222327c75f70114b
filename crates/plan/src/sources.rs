//! The one place that decides where an answer comes from: rollups, summaries, timelines or rows.
//!
//! Rollups are the smallest, and answer if they can:
//!
//! 1. The measures must take weights, since a rollup's cell stands for many rows.
//! 2. Every scalar must be a column that rollups count by. The time buckets among them set the
//!    coarsest grain that will do.
//! 3. The range of times is tiled with whole periods, each as coarse as it can be.
//!
//! Otherwise summaries may, likewise ([`crate::summaries`]). They also take a chart of thousands of
//! services, since their periods are longer and they do not count by operation.
//!
//! Timelines take the summarized rows of the edges beside the tiles, or of a short range that has none.
//!
//! Invariant: each row is counted once. Each source answers for the rows that it has within its times,
//! and rows are read for all else: other edges, and the files that it does not have. [`assert_tiled`] holds
//! that for times, and [`crate::summaries::PeriodAccounts`] for the services within a tile.

use stratum_format::{Column, Counts, Fixed, Grain, Severities};
use stratum_model::{Entry, TimeRange};

use crate::{
    Measure, Output, Scalar, ScanRequest,
    summaries::{SummaryPlan, TimelinePlan},
};

/// This many cells are less to read than one more request.
const THIN_CELLS_MAX: f64 = 50_000.0;
/// A chart of more takes a twentieth of a second.
const CHART_CELLS_MAX: f64 = 300_000.0;
const CELLS_PER_MINUTE_CELL: f64 = 12.0;
/// Errors are seldom more than one cell in this many.
const CELLS_PER_ERROR: f64 = 20.0;

/// Where a request's answer comes from.
#[derive(Clone, Debug)]
pub struct Sources {
    /// `None` if rollups can answer no part of it.
    pub rollups: Option<RollupPlan>,
    /// `None` if rollups answer, or summaries cannot.
    pub summaries: Option<SummaryPlan>,
    /// One for each edge whose summarized rows they answer for.
    pub timelines: Vec<TimelinePlan>,
    /// The rows that must be read.
    pub rows: Share,
}

/// The periods to read from rollups.
#[derive(Clone, Debug)]
pub struct RollupPlan {
    /// The times that they answer for, in covered files.
    pub counted: TimeRange,
    /// The grain of the edges.
    pub finest: Grain,
    /// They make up `counted`. Edges that seem thin are left to the finest grain.
    pub tiles: Vec<(Grain, TimeRange)>,
    /// The same times by every grain, for when those edges turn out dense.
    pub dense_tiles: Vec<(Grain, TimeRange)>,
}

/// Which rows a scan is responsible for, when rollups or summaries answer for others.
#[derive(Clone, Copy, Debug)]
pub enum Share {
    All,
    /// All but the rows that it counts in these times.
    Besides(Counter, TimeRange),
    /// All but the covered rows in the first times, and the summarized rows in the second, which hold those.
    BesidesBoth(TimeRange, TimeRange),
    /// Exactly those that it counts, for when it cannot answer after all.
    Instead(Counter, TimeRange),
}

/// What has counted the rows of some files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counter {
    Rollups,
    Summaries,
}

impl Counter {
    /// Whether it has the rows of a data file.
    pub fn counts(self, file: &Entry) -> bool {
        match self {
            Self::Rollups => file.covered,
            Self::Summaries => file.summarized,
        }
    }
}

impl Sources {
    /// Only rows with one of `severities` pass the predicate. `cells_in` guesses how many cells, of
    /// all grains, the rollups have in a range, and `has_timelines` tells whether any are worth reading there.
    pub fn choose(
        request: &ScanRequest,
        severities: Severities,
        cells_in: impl Fn(TimeRange) -> f64,
        has_timelines: impl Fn(TimeRange) -> bool,
    ) -> Self {
        let rollups = RollupPlan::new(request, severities, &cells_in);
        let summaries = match rollups {
            None => SummaryPlan::new(request).or_else(|| SummaryPlan::of_instants(request)),
            Some(_) if charts_many_cells(request, cells_in) => SummaryPlan::new(request)
                .filter(|it| it.counted == request.times && it.fields.is_empty()),
            Some(_) => None,
        };
        let rollups = rollups.filter(|_| summaries.is_none());
        let rows = match (&rollups, &summaries) {
            (Some(plan), _) => Share::Besides(Counter::Rollups, plan.counted),
            (_, Some(plan)) => Share::Besides(Counter::Summaries, plan.counted),
            _ => Share::All,
        };
        let edges = request.times.without(rows.counted_of_summarized());
        let edges = edges
            .into_iter()
            .filter(|&it| TimelinePlan::may_take(it) && has_timelines(it));
        let timelines = Vec::from_iter(edges.filter_map(|it| TimelinePlan::new(request, it)));
        Self {
            rollups,
            summaries,
            rows: timelines
                .iter()
                .fold(rows, |rows, it| rows.besides_summarized(it.times)),
            timelines,
        }
    }
}

impl RollupPlan {
    fn new(
        request: &ScanRequest,
        severities: Severities,
        cells_in: impl Fn(TimeRange) -> f64,
    ) -> Option<Self> {
        let coarsest = coarsest_grain(request)?;
        let (finest, cells_max) = match severities.is_within(Severities::ERRORS) {
            true => (Grain::Exact, THIN_CELLS_MAX * CELLS_PER_ERROR),
            false => (Grain::Second, THIN_CELLS_MAX),
        };
        let tiles = coarsest.tile(finest, request.times, |times| cells_in(times) <= cells_max);
        let counted = tiles.iter().map(|tile| tile.1).reduce(TimeRange::hull)?;
        let dense_tiles = coarsest.tile(finest, request.times, |_| false);
        for tiles in [&tiles, &dense_tiles] {
            let edges = request.times.without(counted);
            assert_tiled(request.times, tiles.iter().map(|it| it.1).chain(edges));
        }
        Some(Self {
            counted,
            finest,
            tiles,
            dense_tiles,
        })
    }
}

impl Share {
    /// The times in which it leaves summarized rows to others.
    pub fn counted_of_summarized(self) -> TimeRange {
        match self {
            Self::All | Self::Instead(..) => TimeRange::EMPTY,
            Self::Besides(_, counted) | Self::BesidesBoth(_, counted) => counted,
        }
    }

    /// The same, but for the summarized rows of an `edge`, which must adjoin what it leaves already.
    #[must_use]
    pub fn besides_summarized(self, edge: TimeRange) -> Self {
        let counted = self.counted_of_summarized();
        let both = counted.hull(edge);
        assert_tiled(both, [counted, edge]);
        match self {
            Self::All | Self::Besides(Counter::Summaries, _) => {
                Self::Besides(Counter::Summaries, both)
            }
            Self::Besides(Counter::Rollups, rolled_up) | Self::BesidesBoth(rolled_up, _) => {
                Self::BesidesBoth(rolled_up, both)
            }
            Self::Instead(..) => unreachable!("it has no edges"),
        }
    }

    /// The parts of `times` that are wanted of a file. Either may be empty.
    pub fn windows(self, times: TimeRange, file: &Entry) -> [TimeRange; 2] {
        match self {
            Self::Besides(by, counted) if by.counts(file) => times.without(counted),
            Self::BesidesBoth(..) if file.covered => {
                self.windows_of_covered(times, file.summarized)
            }
            Self::All | Self::Besides(..) | Self::BesidesBoth(..) => [times, TimeRange::EMPTY],
            Self::Instead(by, counted) if by.counts(file) => {
                [times.intersection(counted), TimeRange::EMPTY]
            }
            Self::Instead(..) => [TimeRange::EMPTY; 2],
        }
    }

    /// The parts that may be wanted of any covered file that `is_summarized`, or of any that is not.
    pub fn windows_of_covered(self, times: TimeRange, is_summarized: bool) -> [TimeRange; 2] {
        match self {
            Self::BesidesBoth(_, counted) if is_summarized => times.without(counted),
            Self::Besides(Counter::Rollups, counted) | Self::BesidesBoth(counted, _) => {
                times.without(counted)
            }
            Self::Besides(Counter::Summaries, counted) if is_summarized => times.without(counted),
            Self::All | Self::Besides(Counter::Summaries, _) => [times, TimeRange::EMPTY],
            Self::Instead(_, counted) => [times.intersection(counted), TimeRange::EMPTY],
        }
    }
}

/// Panics unless each time of `whole` is in exactly one of the `parts`, and no other time is. A plan that fails
/// this would give a wrong count, which nothing later could notice.
#[track_caller]
pub fn assert_tiled(whole: TimeRange, parts: impl IntoIterator<Item = TimeRange>) {
    let mut parts = Vec::from_iter(parts.into_iter().filter(|it| !it.is_empty()));
    parts.sort_unstable();
    let touch = |pair: &[TimeRange]| pair[0].max.checked_add(1) == Some(pair[1].min);
    let has_ends = match parts.first().zip(parts.last()) {
        Some((first, last)) => (first.min, last.max) == (whole.min, whole.max),
        None => whole.is_empty(),
    };
    assert!(
        has_ends && parts.windows(2).all(touch),
        "{parts:?} do not make up {whole:?}"
    );
}

/// Whether it needs seconds or minutes throughout, and rollups have very many of those.
fn charts_many_cells(request: &ScanRequest, cells_in: impl Fn(TimeRange) -> f64) -> bool {
    match coarsest_grain(request) {
        Some(Grain::Second) => cells_in(request.times) > CHART_CELLS_MAX,
        Some(Grain::Minute) => cells_in(request.times) > CHART_CELLS_MAX * CELLS_PER_MINUTE_CELL,
        _ => false,
    }
}

/// The coarsest grain whose periods the request cannot see inside. `None` if it needs what rollups
/// lack.
fn coarsest_grain(request: &ScanRequest) -> Option<Grain> {
    let Output::Groups { measures, .. } = &request.output else {
        return None;
    };
    let grain_of = |leaf: &Scalar| match *leaf {
        Scalar::TimeBucket { width, origin } => Grain::ALL
            .into_iter()
            .rfind(|it| width % it.length() == 0 && origin % it.length() == 0),
        Scalar::Column(Column::Fixed(Fixed::Time)) => Some(Grain::Exact),
        Scalar::Column(Column::Fixed(column)) => {
            Counts::DIMENSIONS.contains(&column).then_some(Grain::Hour)
        }
        _ => None,
    };
    let leaves = request.output.scalars().flat_map(Scalar::leaves);
    let mut leaves = leaves.chain(request.predicate.leaves());
    let grain = leaves.try_fold(Grain::Hour, |grain, leaf| Some(grain.min(grain_of(leaf)?)));
    grain.filter(|_| measures.iter().all(Measure::takes_weights))
}

#[cfg(test)]
mod tests {
    use stratum_model::{DAY, HOUR, MINUTE, SECOND, Signal};

    use super::*;
    use crate::Predicate;

    #[test]
    fn a_gap_an_overlap_or_a_stray_time_fails_a_plan() {
        let holds = |parts: &'static [(i64, i64)]| {
            let parts = parts.iter().map(|&(min, max)| TimeRange { min, max });
            std::panic::catch_unwind(|| assert_tiled(TimeRange { min: 0, max: 9 }, parts)).is_ok()
        };
        assert!(holds(&[(5, 9), (7, 6), (0, 4)]));
        for parts in [
            &[][..],
            &[(0, 3), (5, 9)],
            &[(0, 5), (5, 9)],
            &[(0, 10)],
            &[(0, 9), (0, 9)],
        ] {
            assert!(!holds(parts), "{parts:?}");
        }
    }

    #[test]
    fn rollups_answer_only_what_they_count_by() {
        let check = |key: Scalar, measure, expected| {
            let output = Output::Groups {
                keys: vec![key],
                measures: vec![measure],
            };
            let request = ScanRequest::new(Signal::Logs, TimeRange::ALL, Predicate::TRUE, output);
            assert_eq!(coarsest_grain(&request), expected, "{request}");
        };
        let bucket = |width, origin| Scalar::TimeBucket { width, origin };
        check(Fixed::Service.into(), Measure::CountRows, Some(Grain::Hour));
        check(
            bucket(DAY, 0),
            Measure::Max(Fixed::Level.into()),
            Some(Grain::Hour),
        );
        check(
            bucket(HOUR, 30 * MINUTE),
            Measure::CountRows,
            Some(Grain::Minute),
        );
        check(
            bucket(90 * SECOND, 0),
            Measure::CountRows,
            Some(Grain::Second),
        );
        check(
            Fixed::Level.into(),
            Measure::Min(Fixed::Time.into()),
            Some(Grain::Exact),
        );
        check(Fixed::Host.into(), Measure::CountRows, None);
        check(
            Fixed::Level.into(),
            Measure::CountDistinct(Fixed::Service.into()),
            None,
        );
    }
}
