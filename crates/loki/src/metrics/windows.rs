//! The functions of a range: one value for each series and each window that has any of its logs.

use std::collections::BTreeMap;

use itertools::Itertools;
use stratum_logql::{ERROR, Error, Filter, Labels, Result, Stage, Wanted, values::seconds};
use stratum_plan::RegexBudget;

use super::{Point, Vector, statistics::quantile};
use crate::{
    predicates::accepts,
    query::{OverTime, Range, Summand},
    reading::checkpoint,
    samples::{Detail, Sample, Windows},
};

/// They take 80 MB.
const POINTS_MAX: usize = 5_000_000;
const ERRORS: [&str; 4] = [
    "JSONParserErr",
    "LogfmtParserErr",
    "LabelFilterErr",
    "SampleExtractionErr",
];

/// What it must know of the logs.
pub fn detail_of(function: OverTime) -> Detail {
    match function {
        OverTime::Total(Summand::One, _) | OverTime::Absent => Detail::None,
        OverTime::Total(Summand::Bytes, _) => Detail::Sum(Wanted::Bytes),
        OverTime::Total(Summand::Unwrapped, _) | OverTime::Average => {
            Detail::Sum(Wanted::Unwrapped)
        }
        OverTime::Quantile(_) | OverTime::Other(_) => Detail::Values,
        OverTime::First | OverTime::Last => Detail::ValuesAndTimes,
    }
}

pub fn slide(
    range: &Range,
    windows: Windows,
    series: BTreeMap<Labels, Vec<Sample>>,
    regexes: &RegexBudget,
) -> Result<Vector> {
    let mut asks_for_errors = false;
    for stage in &range.logs.stages {
        if let Stage::Filter(filter) = stage {
            asks_for_errors |= passes_errors(filter, regexes)?;
        }
    }
    let (mut vector, mut count) = (Vector::new(), 0);
    for (labels, samples) in series {
        let points = points_of(range, windows, &samples)?;
        if points.is_empty() {
            continue;
        }
        if let Some(error) = labels.get(ERROR).filter(|_| !asks_for_errors) {
            return Err(Error::Invalid(format!(
                r#"pipeline error: '{error}'. Add | __error__="" after the stage that fails, to leave such lines out"#
            )));
        }
        count += points.len();
        if count > POINTS_MAX {
            let message =
                "a range has over 5,000,000 points: keep fewer labels, or take a longer step";
            return Err(Error::invalid(message));
        }
        vector.push((labels, points));
    }
    Ok(match range.function {
        OverTime::Absent => absent(range, windows, &vector),
        _ => vector,
    })
}

fn passes_errors(filter: &Filter, regexes: &RegexBudget) -> Result<bool> {
    let verdicts: Vec<_> = match filter {
        Filter::All(parts) | Filter::Any(parts) => parts
            .iter()
            .map(|it| passes_errors(it, regexes))
            .try_collect()?,
        Filter::Text(matcher) if matcher.name == ERROR => ERRORS
            .iter()
            .map(|it| accepts(matcher, it, regexes))
            .try_collect()?,
        _ => Vec::new(),
    };
    Ok(verdicts.contains(&true))
}

fn points_of(
    range: &Range,
    Windows { ends, width }: Windows,
    mut samples: &[Sample],
) -> Result<Vec<Point>> {
    let (mut points, mut number) = (Vec::new(), 0);
    while let Some(oldest) = samples.first() {
        checkpoint()?;
        number = number.max(ends.first_from(oldest.time));
        if number >= ends.count {
            break;
        }
        let end = ends.at(number);
        samples = &samples[samples.partition_point(|it| it.time <= end - width)..];
        let within = &samples[..samples.partition_point(|it| it.time <= end)];
        if !within.is_empty() {
            points.push((number, value_of(range, within)));
        }
        number += 1;
    }
    Ok(points)
}

fn value_of(range: &Range, samples: &[Sample]) -> f64 {
    let count = || samples.iter().map(|it| it.count).sum::<i64>() as f64;
    let sum = || samples.iter().map(|it| it.value).sum::<f64>();
    let values = samples.iter().map(|it| (it.value, it.count));
    match range.function {
        OverTime::Total(summand, is_rate) => {
            let total = if summand == Summand::One {
                count()
            } else {
                sum()
            };
            total / if is_rate { seconds(range.width) } else { 1.0 }
        }
        OverTime::Absent => count(),
        OverTime::Average => sum() / count(),
        OverTime::First => samples[0].value,
        OverTime::Last => samples[samples.len() - 1].value,
        OverTime::Quantile(rank) => quantile(rank, values),
        OverTime::Other(statistic) => statistic.of(values),
    }
}

/// It has the labels that the selector fixes.
fn absent(range: &Range, windows: Windows, present: &Vector) -> Vector {
    let mut is_absent = vec![true; windows.ends.count];
    (present.iter().flat_map(|it| &it.1)).for_each(|it| is_absent[it.0] = false);
    let points = Vec::from_iter(is_absent.iter().positions(|it| *it).map(|it| (it, 1.0)));
    let selector = &range.logs.selector;
    let fixed = selector.iter().filter(|it| {
        let is_alone = selector
            .iter()
            .filter(|other| other.name == it.name)
            .count()
            == 1;
        is_alone && !it.is_regex && !it.is_negated
    });
    let labels = fixed
        .map(|it| (it.name.clone(), it.value.clone()))
        .collect();
    Vec::from_iter((!points.is_empty()).then_some((labels, points)))
}
