//! Comparisons with a space before the operator, such as `code >= 500`.
//!
//! People type them so, and programs log them so. Each finds both the field and the text.

use std::ops::Range;

use super::{Parser, Scope, ends_word, foreign::refuse_list, starts_value};
use crate::{
    mistake::Result,
    quantity,
    syntax::{Comparison, Form, Query, Term},
    time::parse_date,
};

pub(super) const OPERATORS: [(&str, Comparison); 7] = [
    ("<=", Comparison::AtMost),
    (">=", Comparison::AtLeast),
    ("<", Comparison::Below),
    (">", Comparison::Above),
    ("==", Comparison::Is),
    ("=", Comparison::Is),
    ("!=", Comparison::Is),
];

impl Parser<'_> {
    /// What follows a name. If it is no operator and value, the caller must go back.
    pub(super) fn spaced_comparison(
        &mut self,
        name: &str,
        name_at: Range<usize>,
        scope: Scope,
    ) -> Result<Option<Query>> {
        self.skip_spaces();
        let Some((operator, comparison)) = OPERATORS.into_iter().find(|it| self.take(it.0)) else {
            return Ok(None);
        };
        if !self.sees_value(name, comparison) {
            return Ok(None);
        }
        let (is_negated, is_bracketed) = (operator == "!=", self.sees("("));
        let mut test = self.operand(Scope {
            field: Some(name),
            comparison,
            is_tentative: !is_negated && !self.is_after_stats,
            is_spaced: true,
            ..scope
        })?;
        if is_bracketed {
            refuse_list(name, !is_negated, &test)?;
        }
        // Whoever types `shard = 3` also means what `shard=3` finds.
        if let Query::Term(term) = &mut test
            && operator == "="
            && term.form != Form::Regex
            && !term.value.contains('*')
        {
            let value = String::from_iter(&self.text[term.at.clone()]);
            term.pasted = Some(format!("{name}={value}"));
        }
        let whole = name_at.start..self.at;
        let text = Term::text(String::from_iter(&self.text[whole.clone()]), whole);
        // Were rows without the field to match, as for `a!=b`, a pasted `a != b` would find all.
        if is_negated {
            let has_field = Query::Term(Term {
                field: Some(name.to_owned()),
                form: Form::Word,
                ..Term::text("*".to_owned(), name_at)
            });
            test = Query::All(vec![has_field, Query::Not(test.into())]);
        }
        // A group has no text.
        Ok(Some(match self.is_after_stats {
            true => test,
            false => Query::Any(vec![test, Query::Term(text)]),
        }))
    }

    /// Skips spaces. Neither `a => b` nor `from <bob@example.com>` is a comparison.
    fn sees_value(&mut self, name: &str, comparison: Comparison) -> bool {
        let is_apart = self.peek(0).is_some_and(char::is_whitespace);
        let Some(first) = self.skip_spaces() else {
            return false;
        };
        if comparison == Comparison::Is {
            let is_keyword = ["AND", "OR", "NOT"].iter().any(|it| self.sees_keyword(it));
            return (is_apart || starts_value(first))
                && first != ')'
                && !is_keyword
                && !self.sees_pipe();
        }
        let word = Parser { ..*self }.take_while(|it| !ends_word(it) && it != '|');
        quantity::number(&word).is_some()
            || quantity::duration(&word).is_some()
            || name.ends_with("time") && parse_date(&word).is_some()
            || name == "level" && starts_value(first)
    }
}
