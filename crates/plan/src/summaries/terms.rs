//! How many rows pass, from how many have each term.
//!
//! Of one service, severity and period, it is known how many rows have each term, but not which have
//! two. That is enough if at most one term that matters is in some of the rows and not in others:
//! the rows with it all pass or all fail, and so do the rest.

use stratum_summary::{TermCell, Truth};

use super::{LeafKind, SummaryPlan};

/// Which of some rows have a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Presence {
    InNone,
    InAll,
    InSome,
    Unknown,
}

/// Which of them pass.
#[derive(Clone, Copy, Debug)]
enum Passing {
    None,
    All,
    With(usize),
    Without(usize),
    Unknown,
}

impl SummaryPlan {
    /// For each period of one label, how many rows pass. `None` where its shapes must tell, or must
    /// say what else the output reads of them.
    ///
    /// `of_label` has the truth of each leaf that the label settles.
    pub fn passing_rows<'a>(
        &'a self,
        of_label: impl Fn(usize) -> Truth + 'a,
        has_body: bool,
        periods: impl Iterator<Item = &'a [TermCell]> + 'a,
    ) -> impl Iterator<Item = Option<i64>> + 'a {
        // Most periods are like the one before, or like one before that.
        let (mut known, mut presences) = (Vec::<(Vec<Presence>, Passing)>::new(), Vec::new());
        periods.map(move |cells| {
            let total = cells.last().filter(|_| self.has_totals).map(|it| it.rows);
            if cells.iter().all(|cell| *cell == TermCell::default()) {
                return Some(0);
            }
            presences.clear();
            presences.extend(cells.iter().map(|cell| match cell.rows {
                _ if cell.is_unsure => Presence::Unknown,
                0 => Presence::InNone,
                rows if Some(rows) == total => Presence::InAll,
                _ => Presence::InSome,
            }));
            let passing = known
                .iter()
                .find(|it| it.0 == presences)
                .map(|it| it.1)
                .unwrap_or_else(|| {
                    known.push((
                        presences.clone(),
                        self.passing(&of_label, has_body, &presences),
                    ));
                    known[known.len() - 1].1
                });
            let rows = match passing {
                Passing::None => 0,
                Passing::All => total?,
                Passing::With(term) => cells[term].rows,
                Passing::Without(term) => total?.wrapping_sub(cells[term].rows),
                Passing::Unknown => return None,
            };
            (rows == 0 || self.outputs_only_labels()).then_some(rows)
        })
    }

    /// Whether a row could pass that has none of the terms. If so, all rows must be counted.
    pub(super) fn passes_without_terms(&self) -> bool {
        let truth = |has_body| self.truth(&|_| Truth::ANY, has_body, &|_| Presence::InNone);
        truth(true).may_pass() || truth(false).may_pass()
    }

    fn passing(
        &self,
        of_label: &impl Fn(usize) -> Truth,
        has_body: bool,
        presences: &[Presence],
    ) -> Passing {
        let truth = self.truth(of_label, has_body, &|term| presences[term]);
        if truth.is_decided() {
            return if truth.may_pass() {
                Passing::All
            } else {
                Passing::None
            };
        }
        let split_by = |split: usize| {
            let supposing = |presence| {
                self.truth(of_label, has_body, &|term| {
                    if term == split {
                        presence
                    } else {
                        presences[term]
                    }
                })
            };
            match [Presence::InAll, Presence::InNone].map(supposing) {
                [Truth::TRUE, Truth::TRUE] => Some(Passing::All),
                [Truth::TRUE, without] if !without.may_pass() => Some(Passing::With(split)),
                [with, Truth::TRUE] if !with.may_pass() => Some(Passing::Without(split)),
                [with, without] => {
                    (!with.may_pass() && !without.may_pass()).then_some(Passing::None)
                }
            }
        };
        let mut mixed = (0..presences.len()).filter(|&term| presences[term] == Presence::InSome);
        mixed.find_map(split_by).unwrap_or(Passing::Unknown)
    }

    fn truth(
        &self,
        of_label: &impl Fn(usize) -> Truth,
        has_body: bool,
        presence: &impl Fn(usize) -> Presence,
    ) -> Truth {
        self.test.truth(&|number| {
            let leaf = &self.leaves[number];
            // A row without the term may have another value in the field, or none.
            let without = match leaf.kind {
                _ if leaf.is_of_label() => return of_label(number),
                LeafKind::Phrase(_) if !has_body => return Truth::NULL,
                LeafKind::Phrase(_) => Truth::FALSE,
                _ => Truth::FALSE | Truth::NULL,
            };
            match leaf.term.map(presence) {
                Some(Presence::InNone) => without,
                Some(Presence::InAll) => Truth::TRUE,
                Some(Presence::InSome | Presence::Unknown) => Truth::TRUE | without,
                None => Truth::ANY,
            }
        })
    }
}
