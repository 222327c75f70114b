//! What blocks can do for a request, and which of their parts that takes.

use stratum_format::{Column, Fixed};
use stratum_model::Entry;
use stratum_plan::{Output, Predicate, Scalar};
use stratum_window::Part;

use super::{scope::is_small, selector::phrase_of};
use crate::Scan;

/// For more, a home's answer would be long, and reading the rows would be most of the cost anyway.
const FIRST_ROWS_MAX: usize = 20_000;
/// Each is built for every new file from then on, so one request must not ask for any number.
const PARTS_MAX: usize = 24;

/// The asking node and the homes each work it out from the request.
pub(super) struct WindowPlan {
    pub job: Job,
    /// In the order in which they can be built.
    pub parts: Vec<Part>,
    /// Whether it seeks a value that looks like an id, as a pod's name does.
    is_for_index: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Job {
    Aggregate,
    /// Find the first rows, which are then read from their files.
    Find,
    /// Only rule out the flushed files that do not have the request's ids.
    Prune,
}

impl WindowPlan {
    /// `None` if blocks are of no use.
    pub fn of(scan: &Scan) -> Option<Self> {
        let prune = || Self {
            job: Job::Prune,
            parts: vec![Part::IdFilters],
            is_for_index: true,
        };
        Self::answering(scan).or_else(|| scan.filter.seeks_ids().then(prune))
    }

    fn answering(scan: &Scan) -> Option<Self> {
        let mut parts = vec![Part::Order];
        let job = match &scan.request.output {
            Output::Rows(_) => {
                let top = scan.top.filter(|top| top.rows <= FIRST_ROWS_MAX)?;
                parts.push(Part::of(&Column::Fixed(top.column()))?);
                Job::Find
            }
            groups => {
                add_columns(groups.scalars().flat_map(Scalar::columns), &mut parts)?;
                Job::Aggregate
            }
        };
        add_tested(&scan.request.predicate, &mut parts)?;
        parts.sort();
        parts.dedup();
        (parts.len() <= PARTS_MAX).then_some(Self {
            job,
            parts,
            is_for_index: scan.filter.is_for_index(),
        })
    }

    /// Whether its blocks would help. The index knows the ids of a covered file, and a field of
    /// ids would take much memory.
    pub fn suits(&self, file: &Entry) -> bool {
        match self.job {
            Job::Prune => !file.covered,
            _ => !self.is_for_index || !file.covered || is_small(file),
        }
    }
}

/// `None` if no parts can decide the predicate.
fn add_tested(predicate: &Predicate, parts: &mut Vec<Part>) -> Option<()> {
    match predicate {
        Predicate::And(all) | Predicate::Or(all) => {
            all.iter().try_for_each(|it| add_tested(it, parts))
        }
        Predicate::Not(negated) | Predicate::NotTrue(negated) => add_tested(negated, parts),
        Predicate::Matches(text, _) if text.is(Fixed::Body) => {
            phrase_of(predicate).map(|_| parts.push(Part::Words))
        }
        _ => add_columns(predicate.columns(), parts),
    }
}

fn add_columns(mut columns: impl Iterator<Item = Column>, parts: &mut Vec<Part>) -> Option<()> {
    columns.try_for_each(|column| Part::of(&column).map(|part| parts.push(part)))
}
