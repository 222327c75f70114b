//! Habits from other search languages.
//!
//! Read as plain words and values, they would give an answer that looks right and is not:
//! `service!='cart'` would match every row, and `!timeout` the timeouts. Each is either understood
//! here, or refused with the way to write it.

use super::{Parser, Scope, ends_word, spaced::OPERATORS};
use crate::{
    mistake::{Mistake, Result},
    quantity,
    syntax::{Comparison, Form, Query, closing_quote},
};

impl Parser<'_> {
    /// Of a word that starts here and is in single or typographic quotes, with its spaces.
    pub(super) fn length_in_other_quotes(&self) -> Option<usize> {
        let closing = closing_quote(self.peek(0)?)?;
        let mut inside = self.text[self.at + 1..].iter();
        let length = inside.position(|&it| it == closing)? + 2;
        self.peek(length)
            .is_none_or(|next| next.is_whitespace() || ")|".contains(next))
            .then_some(length)
    }

    /// As in `code:(>=400 AND <500)`.
    pub(super) fn bound_in_brackets(&mut self, scope: Scope) -> Result<Option<Query>> {
        let mut rest = Parser { ..*self };
        let operator = OPERATORS.into_iter().find(|it| rest.take(it.0));
        let Some((_, comparison)) = operator.filter(|it| it.1 != Comparison::Is) else {
            return Ok(None);
        };
        rest.skip_spaces();
        let (start, word) = (rest.at, rest.take_while(|it| !ends_word(it)));
        if quantity::number(&word).is_none() && quantity::duration(&word).is_none() {
            return Ok(None);
        }
        self.at = start;
        let scope = Scope {
            comparison,
            ..scope
        };
        self.operand(scope).map(Some)
    }

    /// Lucene's `[500 TO 599]`, where the value of a field should be.
    pub(super) fn refuse_range(&self, name: &str) -> Result<()> {
        let mut rest = Parser { ..*self };
        let [low, keyword, high] = [(); 3].map(|()| {
            rest.skip_spaces();
            rest.take_while(|it| !ends_word(it))
        });
        let (Some(least), "TO", Some(most)) = (
            low.strip_prefix(['[', '{']),
            &*keyword,
            high.strip_suffix([']', '}']),
        ) else {
            return Ok(());
        };
        let above = if low.starts_with('[') { ">=" } else { ">" };
        let below = if high.ends_with(']') { "<=" } else { "<" };
        let bounds = [(above, least), (below, most)].into_iter();
        let bounds = bounds.filter(|it| it.1 != "*");
        let bounds = Vec::from_iter(bounds.map(|(is, bound)| format!("{name}{is}{bound}")));
        let instead = match bounds.is_empty() {
            true => format!("{name}:*"),
            false => bounds.join(" "),
        };
        Err(Mistake::new(
            self.at..rest.at,
            format!(
                "a range is written as comparisons: {instead}; to search for that text, put it in quotes"
            ),
        ))
    }
}

/// `!timeout` would find `timeout`, since the punctuation around a word is dropped.
pub(super) fn refuse_negation_by_mark(query: &Query) -> Result<()> {
    if let Query::Term(term) = query
        && term.field.is_none()
        && term.form == Form::Word
        && let Some(word) = term.value.strip_prefix('!')
        && word.starts_with(char::is_alphanumeric)
    {
        let message =
            format!("to negate, write -{word}; to search for that text, put it in quotes");
        return Err(Mistake::new(term.at.clone(), message));
    }
    Ok(())
}
