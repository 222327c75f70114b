//! Finds, for one measure, which times to compare with which.
//!
//! People select "the last hour", of which an incident fills five minutes. Tested as a whole, the
//! hour dilutes it twelvefold. So each measure is first tested in its own worst *stretch*, against all
//! other times (a scan statistic). Each has its own, since one range may hold several incidents. Some
//! stretch is always the worst, so it is held to a higher threshold, and must outlast any pause.
//!
//! Those other times may have *bouts* of the same trouble. A few that stand out are other incidents,
//! and are left out of the baseline. Many are a habit, such as a job that runs every five minutes, and
//! then one more of them is no incident. So are two or three that keep a schedule with it.

use itertools::Itertools;
use stratum_model::{MINUTE, Nanos, SECOND, TimeRange};

use crate::series::{Moments, Period, Point, SWINGS_MIN};

/// Of the affected traces, less the first and the last tenth. A garbage collector pauses for less.
const DURATION_MIN: Nanos = 20 * SECOND;
/// The levels that a stretch is sought above, as shares of the way from the mean to the highest value.
const LEVELS: [f64; 4] = [0.5, 0.2, 0.05, 0.01];
/// Fewer affected traces do not show that the trouble lasted from the first to the last.
const HITS_MIN: usize = 5;
/// More are a habit.
pub(crate) const BOUTS_MAX: usize = 3;
/// Of the baseline. Bouts that fill more of it are a habit too.
const BOUTS_SHARE_MAX: f64 = 0.25;
/// The runs of a job begin within this share of its period of their due times.
const SCHEDULE_SLACK: f64 = 0.02;
/// The longest of them takes at most so many times as long as the shortest.
const RUN_LENGTHS_RATIO_MAX: f64 = 1.5;

/// Whether a selection is likely to hold more than the incident. A shorter one may be just that.
pub fn is_long(selection: TimeRange) -> bool {
    selection.max.saturating_sub(selection.min) > 5 * MINUTE
}

/// A likelihood ratio for the first side being above the second.
pub(crate) type Evidence = fn(Moments, Moments) -> f64;

/// Which points are compared. By default, the whole selection with the whole baseline.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sides {
    /// The part of the selection that stands for it. The rest joins the baseline.
    pub stretch: Option<TimeRange>,
    /// Left out of the baseline.
    bouts: Vec<TimeRange>,
}

/// Points in a row, and by how much their values exceed some level in sum.
#[derive(Clone, Copy)]
struct Run {
    times: TimeRange,
    excess: f64,
}

impl Sides {
    /// With the stretch that `evidence` weighs most, if that is clearly more than the whole selection,
    /// and is no habit. Points are in order of time.
    pub fn of_worst_stretch(points: &[Point], evidence: Evidence) -> Option<Self> {
        let selected = || points.iter().filter(|it| it.is_selected());
        let mean = points.iter().map(|it| it.value).sum::<f64>() / points.len() as f64;
        let highest = selected().map(|it| it.value).fold(mean, f64::max);
        let levels = LEVELS.iter().map(|it| mean + it * (highest - mean));
        let highest_runs = levels.filter_map(|it| Some(runs_above(selected(), it).next()?.times));
        let weighed = highest_runs.dedup().map(|times| {
            let sides = Self {
                stretch: Some(times),
                bouts: Vec::new(),
            };
            (sides.weigh(points, evidence), sides)
        });
        let (weight, sides) = weighed.max_by(|a, b| a.0.total_cmp(&b.0))?;
        let is_better = weight > Self::default().weigh(points, evidence) + SWINGS_MIN;
        is_better.then(|| sides.without_bouts(points))?
    }

    /// With the whole selection, if the baseline has bouts to leave out.
    pub fn without_other_incidents(points: &[Point], evidence: Evidence) -> Option<Self> {
        let has_risen = Self::default().weigh(points, evidence) > SWINGS_MIN;
        let sides = has_risen.then(|| Self::default().without_bouts(points))??;
        (!sides.bouts.is_empty()).then_some(sides)
    }

    pub fn with_whole_baseline(self) -> Self {
        let bouts = Vec::new();
        Self { bouts, ..self }
    }

    pub fn selects(&self, point: &Point) -> bool {
        point.is_selected() && self.stretch.is_none_or(|it| it.contains(point.time))
    }

    pub fn is_usual(&self, point: &Point) -> bool {
        !self.selects(point) && !self.bouts.iter().any(|it| it.contains(point.time))
    }

    /// The points of both sides, with the periods that they then fall in.
    pub fn points(&self, all: &[Point]) -> Vec<Point> {
        if self.stretch.is_none() && self.bouts.is_empty() {
            return all.to_vec();
        }
        let kept = || {
            all.iter()
                .filter(|it| self.selects(it) || self.is_usual(it))
        };
        let selected = kept().filter(|it| self.selects(it)).count();
        let (mut ranks, counts) = ([0, 0], [kept().count() - selected, selected]);
        let placed = kept().map(|point| {
            let side = usize::from(self.selects(point));
            let period = match self.stretch {
                Some(_) => Period::of(side == 1, ranks[side], counts[side]),
                None => point.period,
            };
            ranks[side] += 1;
            Point { period, ..*point }
        });
        placed.collect()
    }

    /// Whether the other times have what these sides select, often or on a schedule.
    pub fn is_habit(&self, points: &[Point]) -> bool {
        let sides = self.clone().with_whole_baseline();
        sides.without_bouts(points).is_none()
    }

    fn weigh(&self, points: &[Point], evidence: Evidence) -> f64 {
        let [now, usual] = Moments::split(points, |it| self.selects(it));
        evidence(now, usual)
    }

    /// `None` if the trouble is a habit. A bout is a run that is nearer to its level than to the usual.
    fn without_bouts(self, points: &[Point]) -> Option<Self> {
        let [now, usual] = Moments::split(points, |it| self.selects(it));
        let level = now.mean.midpoint(usual.mean);
        let own = now.count * (now.mean - level);
        let runs = runs_above(points.iter().filter(|it| !self.selects(it)), level);
        let runs = runs.take(BOUTS_MAX + 1).collect_vec();
        let background = runs.get(BOUTS_MAX).map_or(0.0, |it| it.excess);
        let stands_out = |it: &&Run| it.excess > (2.0 * background).max(own / 4.0);
        let bouts = runs.iter().filter(stands_out).map(|it| it.times).collect();
        let sides = Self { bouts, ..self };
        let selected = runs_above(points.iter().filter(|it| sides.selects(it)), level);
        if keeps_a_schedule(
            selected
                .take(1)
                .map(|it| it.times)
                .chain(sides.bouts.clone()),
        ) {
            return None;
        }
        let left = points.iter().filter(|it| sides.is_usual(it)).count() as f64;
        (background < own / 2.0 && left >= (1.0 - BOUTS_SHARE_MAX) * usual.count).then_some(sides)
    }
}

/// Whether three or more bouts are alike in length, and evenly spaced. Any two are so spaced.
fn keeps_a_schedule(bouts: impl Iterator<Item = TimeRange>) -> bool {
    let bouts = bouts.sorted_by_key(|it| it.min).collect_vec();
    let ratio_of = |lengths: Vec<Nanos>| {
        let (least, most) = lengths.into_iter().minmax().into_option()?;
        Some(most as f64 / least as f64)
    };
    let periods = bouts.windows(2).map(|it| it[1].min - it[0].min);
    let lengths = bouts.iter().map(|it| it.max - it.min);
    bouts.len() >= 3
        && ratio_of(periods.collect()) <= Some(1.0 + 2.0 * SCHEDULE_SLACK)
        && ratio_of(lengths.collect()) <= Some(RUN_LENGTHS_RATIO_MAX)
}

/// The runs whose values exceed `level` in sum, the highest first (Kadane's algorithm).
fn runs_above<'p>(
    points: impl Iterator<Item = &'p Point>,
    level: f64,
) -> impl Iterator<Item = Run> {
    let (mut runs, mut excess) = (Vec::<Run>::new(), 0.0);
    for point in points {
        if excess == 0.0 && point.value > level {
            let times = TimeRange::at(point.time);
            runs.push(Run { times, excess });
        }
        excess = (excess + point.value - level).max(0.0);
        if let Some(run) = runs.last_mut().filter(|it| excess > it.excess) {
            (run.excess, run.times.max) = (excess, point.time);
        }
    }
    (runs.into_iter()).sorted_by(|a, b| b.excess.total_cmp(&a.excess))
}

/// When the selection's hits began and ended, but for a tenth at each end that may be chance.
pub(crate) fn times_of_hits(points: &[Point]) -> TimeRange {
    let hits = points.iter().filter(|it| it.is_selected() && it.is_hit());
    let times = hits.map(|it| it.time).collect_vec();
    let middle = &times[times.len() / 10..times.len() - times.len() / 10];
    let each = middle.iter().map(|&it| TimeRange::at(it));
    each.reduce(TimeRange::hull).unwrap_or(TimeRange::EMPTY)
}

pub(crate) fn outlasts_a_pause(points: &[Point]) -> bool {
    let times = times_of_hits(points);
    let hits = points.iter().filter(|it| it.is_selected() && it.is_hit());
    hits.count() >= HITS_MIN && times.max - times.min >= DURATION_MIN
}
