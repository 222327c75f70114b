//! The operators between two numbers or vectors.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use itertools::Itertools;
use stratum_logql::{Error, Labels, Result};

use super::{Point, Value, Vector, joined, kept};
use crate::{
    query::{Binary, Operator, Side},
    reading::checkpoint,
};

pub fn apply(binary: &Binary, left: Value, right: Value) -> Result<Value> {
    let operator = binary.operator;
    Ok(Value::Vector(match (left, right) {
        (Value::Scalar(left), Value::Scalar(right)) => {
            return Ok(Value::Scalar(
                combine(operator, left, right, 1.0).unwrap_or(0.0),
            ));
        }
        (Value::Vector(left), Value::Scalar(right)) => {
            map(left, |it| combine(operator, it, right, it))
        }
        (Value::Scalar(left), Value::Vector(right)) => {
            map(right, |it| combine(operator, left, it, it))
        }
        (Value::Vector(left), Value::Vector(right)) => match operator {
            Operator::And => with_partner(binary, left, &right, true),
            Operator::Unless => with_partner(binary, left, &right, false),
            Operator::Or => {
                let added = with_partner(binary, right, &left, false);
                joined(left.into_iter().chain(added)).expect("equal labels are partners")
            }
            _ => pair(binary, left, right)?,
        },
    }))
}

/// The labels by which a series finds its partners. An empty one is as good as none.
fn key_of(labels: &Labels, binary: &Binary) -> Labels {
    let mut key = kept(labels, &binary.matching);
    key.retain(|_, value| !value.is_empty());
    key
}

/// A comparison without `bool` gives `kept` or nothing.
fn combine(operator: Operator, left: f64, right: f64, kept: f64) -> Option<f64> {
    Some(match operator {
        Operator::Compare(comparison, true) => comparison.holds(left, right).into(),
        Operator::Compare(comparison, false) => {
            return comparison.holds(left, right).then_some(kept);
        }
        Operator::Add => left + right,
        Operator::Subtract => left - right,
        Operator::Multiply => left * right,
        // Unlike Prometheus, Loki gives no infinity.
        Operator::Divide if right == 0.0 => f64::NAN,
        Operator::Divide => left / right,
        Operator::Remainder => left % right,
        Operator::Power => left.powf(right),
        Operator::Or | Operator::And | Operator::Unless => unreachable!("those take only vectors"),
    })
}

fn map(mut vector: Vector, change: impl Fn(f64) -> Option<f64>) -> Vector {
    vector.retain_mut(|(_, points)| {
        points.retain_mut(|point| change(point.1).map(|it| point.1 = it).is_some());
        !points.is_empty()
    });
    vector
}

/// The points for which the `others` have one that matches, or else those for which they have none.
fn with_partner(binary: &Binary, mut vector: Vector, others: &Vector, has_partner: bool) -> Vector {
    let mut instants = BTreeMap::<_, BTreeSet<_>>::new();
    for (labels, points) in others {
        stratum_memory::checkpoint();
        let known = instants.entry(key_of(labels, binary)).or_default();
        known.extend(points.iter().map(|it| it.0));
    }
    vector.retain_mut(|(labels, points)| {
        let known = instants.get(&key_of(labels, binary));
        points.retain(|point| known.is_some_and(|it| it.contains(&point.0)) == has_partner);
        !points.is_empty()
    });
    vector
}

fn pair(binary: &Binary, left: Vector, right: Vector) -> Result<Vector> {
    let is_swapped = matches!(binary.many, Some((Side::Right, _)));
    let (many, one) = if is_swapped {
        (right, left)
    } else {
        (left, right)
    };
    // For each key and instant, the number of its series and the value.
    let mut partners = BTreeMap::<Labels, BTreeMap<usize, (usize, f64)>>::new();
    for (number, (labels, points)) in one.iter().enumerate() {
        checkpoint()?;
        let known = partners.entry(key_of(labels, binary)).or_default();
        if points
            .iter()
            .any(|it| known.insert(it.0, (number, it.1)).is_some())
        {
            return Err(Error::invalid(
                "found duplicate series on the side of an operator that must have one for each match",
            ));
        }
    }
    let (mut parts, mut taken) = (Vec::new(), BTreeMap::<Labels, HashSet<usize>>::new());
    for (labels, points) in many {
        checkpoint()?;
        let key = key_of(&labels, binary);
        let Some(known) = partners.get(&key) else {
            continue;
        };
        let paired = points
            .into_iter()
            .filter_map(|point| Some((point, *known.get(&point.0)?)));
        for (partner, paired) in &paired.chunk_by(|it| it.1.0) {
            let result = match &binary.many {
                Some((_, names)) => with_labels_of(&labels, names, &one[partner].0),
                None => key.clone(),
            };
            let (instants, mut points) = (
                taken.entry(result.clone()).or_default(),
                Vec::<Point>::new(),
            );
            for ((instant, own), (_, other)) in paired {
                if !instants.insert(instant) {
                    return Err(Error::invalid(
                        "multiple matches for labels: many-to-one matching needs group_left or group_right, and must give distinct series",
                    ));
                }
                let (left, right) = if is_swapped {
                    (other, own)
                } else {
                    (own, other)
                };
                points.extend(combine(binary.operator, left, right, left).map(|it| (instant, it)));
            }
            parts.push((result, points));
        }
    }
    Ok(joined(parts).expect("each instant was taken once"))
}

fn with_labels_of(labels: &Labels, names: &[String], partner: &Labels) -> Labels {
    let own = labels.iter().filter(|it| !names.contains(it.0));
    let taken = partner.iter().filter(|it| names.contains(it.0));
    own.chain(taken)
        .filter(|it| !it.1.is_empty())
        .map(|(name, value)| (name.clone(), value.clone()))
        .collect()
}
