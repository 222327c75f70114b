//! The tests of whether one measure has changed.
//!
//! A textbook test assumes that traces are independent, and real ones are not: a pause of the
//! garbage collector or a burst of one kind of request hits all the traces of its moment. With
//! thousands of measures, such a test finds something in most quiet windows. So a change must pass
//! four gates:
//!
//! 1. **Size.** It is a factor of e or more, in time or in odds.
//! 2. **Chance.** It is significant after a Bonferroni correction for the number of measures.
//! 3. **The baseline's own swings.** The baseline is cut into periods. A measure that varies
//!    between them more than chance explains is held to that larger variance (quasi-likelihood).
//!    Overwhelming evidence is let through: trouble that keeps coming back is still trouble.
//! 4. **Duration.** It shows in more than one period of the selection.

use itertools::Itertools;
use stratum_model::Nanos;

/// Of the logarithm of a time, or of odds.
const RISE_MIN: f64 = 1.0;
/// The chance that any one of all the measures passes the second gate by luck.
const FALSE_ALARMS: f64 = 0.001;
/// Three standard errors, squared.
pub(crate) const SWINGS_MIN: f64 = 9.0;
/// Times the threshold.
const OVERWHELMING: f64 = 3.0;
const BASELINE_PERIODS: usize = 12;
const SELECTION_PERIODS: usize = 8;
/// On each side, for a mean to be compared.
pub(crate) const TRACES_MIN: usize = 3;
/// Times that hardly vary would make any rise certain.
const VARIANCE_MIN: f64 = 0.01;

/// A part of the selection or of the baseline. Each part of one has as many traces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Period {
    Selection(usize),
    Baseline(usize),
}

impl Period {
    /// For the trace that is `rank`th in time of the `count` on its side.
    pub fn of(is_selected: bool, rank: usize, count: usize) -> Self {
        match is_selected {
            true => Self::Selection(rank * SELECTION_PERIODS / count),
            false => Self::Baseline(rank * BASELINE_PERIODS / count),
        }
    }
}

/// One measure of one trace.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Point {
    pub trace: usize,
    /// When the trace began.
    pub time: Nanos,
    /// The span that shows it best.
    pub span: usize,
    pub period: Period,
    /// A time's logarithm, or else 1 for yes and 0 for no.
    pub value: f64,
}

impl Point {
    pub fn is_selected(&self) -> bool {
        matches!(self.period, Period::Selection(_))
    }

    pub fn is_hit(&self) -> bool {
        self.value > 0.0
    }
}

/// The count, mean and sum of squared deviations of some values.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Moments {
    pub count: f64,
    pub mean: f64,
    squares: f64,
}

impl Moments {
    /// Of the points for which `is_first` holds, and of the others.
    pub fn split<'p>(
        points: impl IntoIterator<Item = &'p Point>,
        is_first: impl Fn(&Point) -> bool,
    ) -> [Self; 2] {
        let mut sides = [Self::default(); 2];
        points
            .into_iter()
            .for_each(|it| sides[usize::from(!is_first(it))].add(it.value));
        sides
    }

    /// Of `hits` ones, and zeros for the rest.
    pub fn of_share(hits: usize, count: usize) -> Self {
        let (count, mean) = (count as f64, hits as f64 / count.max(1) as f64);
        Self {
            count,
            mean,
            squares: count * mean * (1.0 - mean),
        }
    }

    fn add(&mut self, value: f64) {
        let gap = value - self.mean;
        self.count += 1.0;
        self.mean += gap / self.count;
        self.squares += gap * (value - self.mean);
    }

    /// The likelihood ratio for this mean being above the other. Unlike t² it allows for a small sample.
    pub fn rise_over(self, other: Self) -> f64 {
        if self.count.min(other.count) < TRACES_MIN as f64 || self.mean <= other.mean {
            return 0.0;
        }
        let freedom = self.count + other.count - 2.0;
        freedom * (self.t_squared(other, 0.0) / freedom).ln_1p()
    }

    /// Of the difference between the means, with the pooled variance or `variance_min`.
    fn t_squared(self, other: Self, variance_min: f64) -> f64 {
        let pooled = (self.squares + other.squares) / (self.count + other.count - 2.0);
        let variance = pooled.max(VARIANCE_MIN).max(variance_min);
        (self.mean - other.mean).powi(2) / (variance * (1.0 / self.count + 1.0 / other.count))
    }

    /// The G statistic for this share being above the other, and 0 unless it is well above.
    pub fn excess_over(self, other: Self) -> f64 {
        let log_odds =
            |it: Self| ((it.mean * it.count + 0.5) / ((1.0 - it.mean) * it.count + 0.5)).ln();
        if self.mean <= other.mean
            || other.count == 0.0
            || log_odds(self) - log_odds(other) < RISE_MIN
        {
            return 0.0;
        }
        let pooled =
            (self.mean * self.count + other.mean * other.count) / (self.count + other.count);
        let term = |seen: f64, expected: f64| {
            if seen > 1e-12 {
                seen * (seen / expected).ln()
            } else {
                0.0
            }
        };
        let side =
            |it: Self| it.count * (term(it.mean, pooled) + term(1.0 - it.mean, 1.0 - pooled));
        2.0 * (side(self) + side(other))
    }
}

/// What a χ² statistic with one degree of freedom must exceed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Threshold(pub f64);

impl Threshold {
    /// For so many tests in all. It is the normal tail's quantile, to within a few percent.
    pub fn for_tests(count: usize) -> Self {
        Self(2.0 * (count.max(1) as f64 / FALSE_ALARMS).ln() - 4.0)
    }

    /// For the worst stretch among so many points, which is the best of about as many tests.
    pub fn for_choices(self, points: usize) -> Self {
        Self(self.0 + 2.0 * (points.max(1) as f64).ln())
    }

    /// If the share of hits has risen: how strong the evidence is, on a scale like a time's rise.
    pub fn share_rose(self, points: &[Point]) -> Option<f64> {
        let [now, usual] = Moments::split(points, Point::is_selected);
        let excess = now.excess_over(usual);
        (excess > self.0
            && (excess > SWINGS_MIN * overdispersion(points) || excess > OVERWHELMING * self.0)
            && lasts(points))
        .then(|| (excess / self.0).ln_1p())
    }

    /// If sizes have risen, in all traces or in some: by how much their mean did, and the same
    /// points with a hit for each slow one.
    pub fn size_rose(self, points: &[Point]) -> Option<(f64, Vec<Point>)> {
        let [now, usual] = Moments::split(points, Point::is_selected);
        let rise = now.mean - usual.mean;
        if now.count.min(usual.count) < TRACES_MIN as f64 || rise <= 0.0 {
            return None;
        }
        let above = |margin: f64| {
            let value = |it: &Point| f64::from(it.value > usual.mean + margin);
            points
                .iter()
                .map(|it| Point {
                    value: value(it),
                    ..*it
                })
                .collect_vec()
        };
        let ratio = now.rise_over(usual);
        let is_beyond_swings = now.t_squared(usual, variance_between_periods(points)) > self.0;
        let is_all_slow = rise > RISE_MIN
            && ratio > self.0
            && (is_beyond_swings || ratio > OVERWHELMING * self.0);
        let slow = match is_all_slow {
            true => above(RISE_MIN),
            false => above(RISE_MIN.max(2.0 * (usual.squares / (usual.count - 1.0)).sqrt())),
        };
        // One sick host among ten hardly moves the mean, but it fills the tail.
        let is_tail_slow = || {
            let [now, usual] = Moments::split(&slow, Point::is_selected);
            now.excess_over(usual) > self.0 * overdispersion(&slow)
        };
        ((is_all_slow || is_tail_slow()) && lasts(&slow)).then_some((rise, slow))
    }
}

fn lasts(points: &[Point]) -> bool {
    !points
        .iter()
        .filter(|it| it.is_selected() && it.is_hit())
        .map(|it| it.period)
        .all_equal()
}

/// How many times more the baseline's share varies between its periods than chance explains.
fn overdispersion(points: &[Point]) -> f64 {
    let [_, usual] = Moments::split(points, Point::is_selected);
    // A share of 0 or 1 gives NaN, which `max` ignores.
    (variance_between_periods(points) / (usual.mean * (1.0 - usual.mean))).max(1.0)
}

/// The variance that single points would need to make the baseline's periods differ as they do.
fn variance_between_periods(points: &[Point]) -> f64 {
    let (mut all, mut periods) = (Moments::default(), [Moments::default(); BASELINE_PERIODS]);
    for point in points {
        if let Period::Baseline(period) = point.period {
            all.add(point.value);
            periods[period].add(point.value);
        }
    }
    let squares: f64 = periods
        .iter()
        .map(|it| it.count * (it.mean - all.mean).powi(2))
        .sum();
    squares / (periods.iter().filter(|it| it.count > 0.0).count().max(2) - 1) as f64
}
