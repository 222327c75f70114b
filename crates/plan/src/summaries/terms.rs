//! How many rows pass, from how many have each term.
//!
//! Of one service, severity and period, it is known how many rows have each term, but not which have
//! two. That is enough if at most one term that matters is in some of the rows and not in others:
//! the rows with it all pass or all fail, and so do the rest.
//!
//! What holds of all a label's rows holds in each period. So a label is first judged as a whole, which
//! settles any search for one term, and only otherwise period by period.

use std::collections::BTreeMap;

use stratum_summary::{TermRows, Truth};

use super::{LeafKind, Periods, SummaryPlan};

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

/// Judges one label after another, and remembers its verdicts, since most labels are alike.
pub struct TermJudge<'a> {
    plan: &'a SummaryPlan,
    /// By leaf and label. It is empty for a leaf that labels do not settle.
    truths: &'a [Vec<Truth>],
    presences: Vec<Presence>,
    /// All that a verdict depends on: the label's truths, whether it has a body, and the presences.
    case: Vec<u8>,
    verdicts: BTreeMap<Vec<u8>, Passing>,
}

impl Presence {
    #[inline]
    fn of(term: TermRows, totals: Option<&[i64]>) -> Self {
        let are_zero = |counts: &[i64]| counts.iter().all(|&it| it == 0);
        match totals {
            _ if !are_zero(term.unsure) => Self::Unknown,
            _ if are_zero(term.sure) => Self::InNone,
            Some(totals) if term.sure.iter().eq(totals) => Self::InAll,
            _ => Self::InSome,
        }
    }
}

impl<'a> TermJudge<'a> {
    /// `truths` has, for each leaf that a label settles, its truth for each label.
    pub fn new(plan: &'a SummaryPlan, truths: &'a [Vec<Truth>]) -> Self {
        Self {
            plan,
            truths,
            presences: Vec::new(),
            case: Vec::new(),
            verdicts: BTreeMap::new(),
        }
    }

    /// Sets `rows` to how many of a label's rows pass in each period. Returns the periods in which its
    /// shapes must tell instead, or must say what else the output reads of them.
    pub fn count(
        &mut self,
        label: usize,
        has_body: bool,
        terms: &[TermRows],
        rows: &mut [i64],
    ) -> Periods {
        let mut undecided = Periods::default();
        if self.count_alike(label, has_body, terms, rows).is_none() {
            let mut in_period = terms.to_vec();
            for (at, count) in rows.chunks_mut(1).enumerate() {
                for (one, all) in in_period.iter_mut().zip(terms) {
                    one.sure = all.sure.get(at..=at).unwrap_or_default();
                    one.unsure = all.unsure.get(at..=at).unwrap_or_default();
                }
                if self
                    .count_alike(label, has_body, &in_period, count)
                    .is_none()
                {
                    undecided.insert(at);
                }
            }
        }
        if !self.plan.outputs_only_labels() || self.plan.only_rules_out() {
            let passing = rows.iter().enumerate().filter(|it| *it.1 != 0);
            passing.for_each(|(period, _)| undecided.insert(period));
        }
        undecided
    }

    /// `None` unless one verdict holds for all these periods.
    fn count_alike(
        &mut self,
        label: usize,
        has_body: bool,
        terms: &[TermRows],
        rows: &mut [i64],
    ) -> Option<()> {
        rows.fill(0);
        let totals = (terms.last().map(|it| it.sure)).filter(|_| self.plan.has_totals);
        self.presences.clear();
        (self.presences).extend(terms.iter().map(|&it| Presence::of(it, totals)));
        if self.presences.iter().all(|&it| it == Presence::InNone) {
            return Some(());
        }
        let (added, subtracted) = match self.verdict(label, has_body) {
            Passing::None => return Some(()),
            Passing::All => (totals?, &[][..]),
            Passing::With(term) => (terms[term].sure, &[][..]),
            Passing::Without(term) => (totals?, terms[term].sure),
            Passing::Unknown => return None,
        };
        rows[..added.len()].copy_from_slice(added);
        (rows.iter_mut().zip(subtracted)).for_each(|(sum, &less)| *sum = sum.wrapping_sub(less));
        Some(())
    }

    fn verdict(&mut self, label: usize, has_body: bool) -> Passing {
        let truths = self.truths.iter().filter_map(|it| it.get(label));
        self.case.clear();
        self.case.extend(truths.map(|it| it.to_byte()));
        self.case.push(has_body.into());
        self.case.extend(self.presences.iter().map(|&it| it as u8));
        self.verdicts.get(&self.case).copied().unwrap_or_else(|| {
            let of_label = |leaf: usize| self.truths[leaf][label];
            let verdict = self.plan.passing(&of_label, has_body, &self.presences);
            self.verdicts.insert(self.case.clone(), verdict);
            verdict
        })
    }
}

impl SummaryPlan {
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
