//! From a [`Query`] to a [`Predicate`], in the plain forms that scans can prune by.

mod bounds;
mod fields;
mod ids;
mod lists;
mod notation;
mod sql_words;
mod text;

use std::{ops::Range, sync::Arc};

use stratum_model::Signal;
use stratum_plan::{CompiledRegex, EVERY_KEY, Predicate, RegexBudget, RegexError, RegexUse};

pub use self::lists::PossibleList;
pub(crate) use self::{
    bounds::{of_field as within_bounds, split_range},
    fields::of_field,
    ids::{ids_within, needs_a_trace, sure_trace},
    lists::{as_wildcard, items_of},
};
use crate::{
    field::Names,
    mistake::{Mistake, Result},
    purged_values::{ANYWHERE, HAS, in_any_text, with_secret},
    relation::Relation,
    syntax::{Form, Query, Term},
};

/// Compiles the filters of one query, and keeps count of its relations.
pub(crate) struct Compiler<'a> {
    /// Those that are left, of the answers to the first relations. An inner one comes first.
    answers: std::slice::Iter<'a, Predicate>,
    /// The first relation that had no answer.
    pub unresolved: Option<Relation>,
    /// Whether a row can pass because a relation does not hold.
    pub negates_a_relation: bool,
    pub possible_lists: Vec<PossibleList>,
    /// A program wrote the filter, so a star in quotes is surely a value's own.
    pub trusts_quotes: bool,
    is_negated: bool,
    /// Whether this is within the filter of a relation.
    is_nested: bool,
    /// Within a `count_if`.
    is_counted: bool,
}

impl<'a> Compiler<'a> {
    pub fn new(answers: &'a [Predicate]) -> Self {
        Self {
            answers: answers.iter(),
            unresolved: None,
            negates_a_relation: false,
            possible_lists: Vec::new(),
            trusts_quotes: false,
            is_negated: false,
            is_nested: false,
            is_counted: false,
        }
    }

    /// The filter of a `count_if`. A count of 0 gets no hints, so its lists are judged as negated ones are.
    pub fn condition(&mut self, names: &Names, query: &Query) -> Result<Predicate> {
        self.possible_lists.extend(sql_words::doubts(names, query)?);
        self.is_counted = true;
        let condition = self.filter(names, query);
        self.is_counted = false;
        condition
    }

    /// While a relation has no answer, this passes every row that might match, and others.
    pub fn filter(&mut self, names: &Names, query: &Query) -> Result<Predicate> {
        let earlier_lists = self.possible_lists.len();
        let mut each = |parts: &[Query]| {
            parts
                .iter()
                .map(|it| self.filter(names, it))
                .collect::<Result<Vec<_>>>()
        };
        Ok(match query {
            Query::All(parts) if let Some((range, others)) = bounds::range_among(names, parts) => {
                let others = others.into_iter().map(|it| self.filter(names, it));
                Predicate::all([vec![range], others.collect::<Result<_>>()?].concat())
            }
            Query::All(parts) => Predicate::all(each(parts)?),
            Query::Any(parts) => {
                let readings = each(parts)?;
                // In a line that some row has, `-p:80-90` is text.
                if let ([_, Query::Term(line)], false) = (&parts[..], self.is_negated)
                    && line.field.is_none()
                    && line.pasted.is_some()
                {
                    for list in &mut self.possible_lists[earlier_lists..] {
                        list.as_value =
                            Predicate::any([list.as_value.clone(), readings[1].clone()]);
                    }
                }
                Predicate::any(readings)
            }
            Query::Not(part) => {
                self.is_negated ^= true;
                let part = self.filter(names, part)?;
                self.is_negated ^= true;
                // Not `NOT`, which would also drop the rows that lack the field.
                Predicate::NotTrue(part.into())
            }
            Query::Term(term) => {
                let test = |term: &Term| match term.field.as_deref() {
                    Some(EVERY_KEY) => text::in_any_value(names.signal, term),
                    Some(ANYWHERE) => Ok(in_any_text(names.signal, term)),
                    Some(HAS) => with_secret(names.signal, term),
                    Some(name) => fields::field_or_text(names, name, term),
                    None => Ok(text::free_text(names.signal, term)),
                };
                if self.is_negated || self.is_counted {
                    lists::refuse_bad_subnet(term)?;
                    let list = PossibleList::of(names.signal, term, test);
                    let is_doubted = term.form != Form::Quoted || !self.trusts_quotes;
                    self.possible_lists.extend(list.filter(|_| is_doubted));
                }
                test(term)?
            }
            &Query::Related(kind, ref spans) => {
                self.negates_a_relation |= self.is_negated;
                let is_nested = std::mem::replace(&mut self.is_nested, true);
                let filter = self.filter(&Names::new(Signal::Spans), spans)?;
                self.is_nested = is_nested;
                self.answers.next().cloned().unwrap_or_else(|| {
                    self.unresolved.get_or_insert(Relation {
                        kind,
                        filter,
                        tests: names.signal,
                        is_nested,
                    });
                    if self.is_negated {
                        Predicate::FALSE
                    } else {
                        Predicate::TRUE
                    }
                })
            }
        })
    }
}

/// `at` is where it was typed.
pub(crate) fn compile_regex(
    text: &str,
    at: Range<usize>,
    budget: &RegexBudget,
) -> Result<Arc<CompiledRegex>> {
    let explain = |error| match error {
        RegexError::Invalid(reason) => format!("this is not a regular expression: {reason}"),
        RegexError::OverBudget => error.to_string(),
    };
    let compiled = budget.compile(text, RegexUse::MatchTyped);
    compiled.map_err(|error| Mistake::new(at, explain(error)))
}
