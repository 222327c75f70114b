//! Whether timelines can answer a request for groups in some times, and what to ask of them.
//!
//! They know of a row what its shape says, and its microsecond. But of a template they know only the
//! tokens that are never masked, so they take no pattern, no regex and no number.

use stratum_model::{MINUTE, Nanos, TimeRange};
use stratum_summary::{
    Field, Phrase,
    timeline::{MICROSECOND, Question},
};

use super::{Leaf, LeafKind, SummaryPlan};
use crate::{Comparison, Literal, Predicate, Scalar, ScanRequest};

/// Their cost goes by the row, and they show nothing until all is counted.
const LENGTH_MAX: Nanos = 2 * MINUTE;
/// Each may hold a count for every service and severity.
const BUCKETS_MAX: usize = 512;

/// How timelines answer for the summarized rows of some times.
#[derive(Clone, Debug)]
pub struct TimelinePlan {
    pub times: TimeRange,
    /// The request's tests and output. Its own times mean nothing here.
    pub shapes: SummaryPlan,
    pub question: Question,
    /// Rising whole microseconds, the first and last of which hold the `times`. The request cannot tell apart the
    /// times between two, unless a bound of it lies within that very microsecond.
    pub cuts: Vec<Nanos>,
}

impl TimelinePlan {
    pub(crate) fn may_take(times: TimeRange) -> bool {
        !times.is_empty() && times.max.saturating_sub(times.min) < LENGTH_MAX
    }

    pub(crate) fn new(request: &ScanRequest, times: TimeRange) -> Option<Self> {
        let shapes = SummaryPlan::of_shapes(request)?;
        if !shapes.regexes.is_empty()
            || shapes.reads_patterns()
            || shapes.fields.contains(&Field::whole_resource())
            || shapes.phrases.iter().any(Phrase::may_be_masked)
        {
            return None;
        }
        let fields = shapes.fields.iter().enumerate();
        let fields = fields.map(|(number, it)| (it.clone(), shapes.values_sought(number)));
        let mut question =
            Question::new(&shapes.phrases, fields.collect(), shapes.reads_durations());
        question.wants_only_sought = !shapes.passes_without_terms();
        Some(Self {
            times,
            question,
            cuts: cuts(request, times)?,
            shapes,
        })
    }

    /// The times between a cut and the next.
    pub fn part(&self, number: usize) -> TimeRange {
        TimeRange {
            min: self.cuts[number],
            max: self.cuts[number + 1] - 1,
        }
    }
}

/// `None` if the request has too many buckets there, or some that begin within a microsecond.
fn cuts(request: &ScanRequest, times: TimeRange) -> Option<Vec<Nanos>> {
    let mut cuts = Vec::new();
    for bound in [times.min, times.max.checked_add(1)?] {
        let floor = bound.checked_sub(bound.rem_euclid(MICROSECOND))?;
        cuts.push(floor);
        if floor < bound {
            cuts.push(floor.checked_add(MICROSECOND)?);
        }
    }
    for leaf in request.output.scalars().flat_map(Scalar::leaves) {
        if let Scalar::TimeBucket { width, origin } = *leaf {
            if width % MICROSECOND != 0 || origin % MICROSECOND != 0 {
                return None;
            }
            let first =
                (times.min).checked_sub(times.min.checked_sub(origin)?.rem_euclid(width))?;
            let starts = std::iter::successors(Some(first), |it| it.checked_add(width)).skip(1);
            cuts.extend(starts.take_while(|&it| it <= times.max).take(BUCKETS_MAX));
        }
    }
    if cuts.len() >= BUCKETS_MAX {
        return None;
    }
    cuts.sort_unstable();
    cuts.dedup();
    Some(cuts)
}

impl SummaryPlan {
    /// The only values of a field that the request tells from the others. `None` if it may need any.
    fn values_sought(&self, field: usize) -> Option<Vec<String>> {
        let reads_it =
            |it: &&Leaf| matches!(&it.kind, LeafKind::Fields(all) if all.contains(&field));
        let mut sought = Vec::new();
        for leaf in self.leaves.iter().filter(reads_it) {
            match &leaf.predicate {
                Predicate::Compare(Scalar::Column(_), Comparison::Equal, Literal::Text(value)) => {
                    sought.push(value.to_string())
                }
                _ if leaf.ignores_values() => {}
                _ => return None,
            }
        }
        (!self.output_fields.contains(&field)).then_some(sought)
    }
}
