//! Works out a metric query from the samples of its ranges, for all its instants at once.

mod binary;
mod statistics;
mod windows;

use std::collections::BTreeMap;

use itertools::Itertools;
use stratum_logql::{Error, Grouping, Labels, Result};
use stratum_plan::RegexBudget;

pub use self::windows::detail_of;
use crate::{
    query::{Aggregation, Instants, LabelReplace, Metric, Order, Range},
    reading::checkpoint,
    samples::{Counted, Windows},
};

const LABEL_BYTES_MAX: usize = 16 << 20;

/// The number of an instant, and a value.
pub type Point = (usize, f64);
/// Each has points, in order of time.
pub type Vector = Vec<(Labels, Vec<Point>)>;

pub enum Value {
    Scalar(f64),
    Vector(Vector),
}

pub struct Evaluator<'a> {
    pub instants: Instants,
    /// One for each of the query's [ranges](Metric::ranges).
    pub counted: std::vec::IntoIter<Counted>,
    pub regexes: &'a RegexBudget,
}

pub fn windows_of(range: &Range, instants: Instants) -> Windows {
    Windows {
        ends: instants.earlier_by(range.offset),
        width: range.width,
    }
}

impl Evaluator<'_> {
    pub fn value(&mut self, metric: &Metric) -> Result<Value> {
        Ok(Value::Vector(match metric {
            Metric::Scalar(value) => return Ok(Value::Scalar(*value)),
            Metric::Constant(value) => self.constant(*value),
            Metric::Range(range) => {
                let series = self
                    .counted
                    .next()
                    .expect("each range was counted")
                    .series()?;
                windows::slide(
                    range,
                    windows_of(range, self.instants),
                    series,
                    self.regexes,
                )?
            }
            Metric::Aggregate(aggregation, grouping, inner) => {
                aggregate(*aggregation, grouping, self.vector(inner)?)?
            }
            Metric::Binary(it) => {
                return binary::apply(it, self.value(&it.left)?, self.value(&it.right)?);
            }
            Metric::LabelReplace(it) => replace_label(it, self.vector(&it.inner)?)?,
        }))
    }

    /// A number is one series without labels.
    pub fn vector(&mut self, metric: &Metric) -> Result<Vector> {
        Ok(match self.value(metric)? {
            Value::Scalar(value) => self.constant(value),
            Value::Vector(vector) => vector,
        })
    }

    fn constant(&self, value: f64) -> Vector {
        vec![(
            Labels::new(),
            (0..self.instants.count).map(|it| (it, value)).collect(),
        )]
    }
}

fn kept(labels: &Labels, grouping: &Grouping) -> Labels {
    let kept = labels.iter().filter(|it| grouping.keeps(it.0));
    kept.map(|(name, value)| (name.clone(), value.clone()))
        .collect()
}

/// Joins the series that have the same labels, each in the place of its first. `None` if two of them have a point at
/// one instant.
fn joined(parts: impl IntoIterator<Item = (Labels, Vec<Point>)>) -> Option<Vector> {
    let mut all = BTreeMap::<_, (usize, Vec<_>)>::new();
    let parts = parts.into_iter().filter(|it| !it.1.is_empty());
    for (place, (labels, points)) in parts.enumerate() {
        let (_, known) = all.entry(labels).or_insert((place, Vec::new()));
        known.extend(points);
    }
    let in_order = all.into_iter().sorted_by_key(|it| it.1.0);
    let series = in_order.map(|(labels, (_, mut points))| {
        points.sort_by_key(|it| it.0);
        (points.is_sorted_by(|a, b| a.0 < b.0)).then_some((labels, points))
    });
    series.collect()
}

fn aggregate(aggregation: Aggregation, grouping: &Grouping, mut vector: Vector) -> Result<Vector> {
    if let Aggregation::Sort(order) = aggregation {
        vector.sort_by(|a, b| compare(order, a.1[0].1, b.1[0].1));
        return Ok(vector);
    }
    // For each group, its points with the numbers of their series.
    let mut groups = BTreeMap::<_, Vec<(Point, usize)>>::new();
    for (number, (labels, points)) in vector.iter_mut().enumerate() {
        checkpoint()?;
        let points = std::mem::take(points).into_iter().map(|it| (it, number));
        groups
            .entry(kept(labels, grouping))
            .or_default()
            .extend(points);
    }
    let mut reduced = Vector::new();
    for (labels, mut points) in groups {
        checkpoint()?;
        points.sort_by_key(|it| it.0.0);
        let instants = points.chunk_by_mut(|a, b| a.0.0 == b.0.0);
        match aggregation {
            Aggregation::Reduce(statistic) => {
                let reduce = |points: &mut [(Point, usize)]| {
                    (
                        points[0].0.0,
                        statistic.of(points.iter().map(|it| (it.0.1, 1))),
                    )
                };
                reduced.push((labels, instants.map(reduce).collect_vec()));
            }
            Aggregation::Limit(order, count) => instants.for_each(|points| {
                points.sort_by(|a, b| compare(order, a.0.1, b.0.1));
                (points.iter().take(count))
                    .for_each(|(point, number)| vector[*number].1.push(*point));
            }),
            Aggregation::Sort(_) => unreachable!("it has returned"),
        }
    }
    let Aggregation::Limit(order, _) = aggregation else {
        return Ok(reduced);
    };
    vector.retain(|it| !it.1.is_empty());
    vector.sort_by(|a, b| compare(order, a.1[0].1, b.1[0].1));
    Ok(vector)
}

/// NaN comes last either way.
fn compare(order: Order, left: f64, right: f64) -> std::cmp::Ordering {
    (left.is_nan().cmp(&right.is_nan())).then(match order {
        Order::Ascending => left.total_cmp(&right),
        Order::Descending => right.total_cmp(&left),
    })
}

fn replace_label(replace: &LabelReplace, mut vector: Vector) -> Result<Vector> {
    for (labels, _) in &mut vector {
        let source = labels.get(&replace.source).cloned().unwrap_or_default();
        for groups in replace.regex.groups(&source, 1, &checkpoint)? {
            let mut value = String::new();
            if source.len() * replace.replacement.matches('$').count() > LABEL_BYTES_MAX {
                return Err(Error::invalid(
                    "`label_replace` could make a label of over 16 MiB",
                ));
            }
            (replace.regex).expand(&replace.replacement, &source, &groups, &mut value);
            match value.is_empty() {
                true => labels.remove(&replace.name),
                false => labels.insert(replace.name.clone(), value),
            };
        }
    }
    joined(vector).ok_or_else(|| Error::invalid("`label_replace` gives two series the same labels"))
}
