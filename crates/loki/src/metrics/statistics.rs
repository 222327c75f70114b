//! Statistics of numbers, each of which comes with how often it occurs.

use itertools::Itertools;

use crate::query::Statistic;

impl Statistic {
    /// Of at least one number. A variance is that of the population.
    pub fn of(self, numbers: impl Iterator<Item = (f64, i64)> + Clone) -> f64 {
        let count = || numbers.clone().map(|it| it.1).sum::<i64>() as f64;
        let sum = || numbers.clone().map(|it| it.0 * it.1 as f64).sum::<f64>();
        let variance = || {
            let mean = sum() / count();
            let squares = numbers
                .clone()
                .map(|it| (it.0 - mean).powi(2) * it.1 as f64);
            squares.sum::<f64>() / count()
        };
        match self {
            Self::Sum => sum(),
            Self::Count => count(),
            Self::Average => sum() / count(),
            // These pass over a NaN.
            Self::Min => numbers.map(|it| it.0).fold(f64::NAN, f64::min),
            Self::Max => numbers.map(|it| it.0).fold(f64::NAN, f64::max),
            Self::Deviation => variance().sqrt(),
            Self::Variance => variance(),
        }
    }
}

/// Between the two numbers that are nearest to the `rank`, from 0 to 1.
pub fn quantile(rank: f64, numbers: impl Iterator<Item = (f64, i64)>) -> f64 {
    if !(0.0..=1.0).contains(&rank) {
        return f64::INFINITY.copysign(rank);
    }
    let sorted = numbers.sorted_by(|a, b| a.0.total_cmp(&b.0)).collect_vec();
    let place = rank * (sorted.iter().map(|it| it.1).sum::<i64>() - 1) as f64;
    let at = |place: f64| {
        let mut left = place as i64;
        let found = sorted.iter().find(|it| {
            left -= it.1;
            left < 0
        });
        found.expect("the place is before the last").0
    };
    at(place.floor()) * (1.0 - place.fract()) + at(place.ceil()) * place.fract()
}
