//! Habits from other search languages.
//!
//! Read as plain words and values, they would give an answer that looks right and is not:
//! `service!='cart'` would match every row, and `!timeout` the timeouts. Each is either understood
//! here, or refused with the way to write it.

use std::ops::Range;

use super::{Parser, Scope, ends_word, spaced::OPERATORS};
use crate::{
    field::is_column,
    mistake::{Mistake, Result},
    quantity,
    syntax::{Comparison, Form, LIST_SEPARATORS, Query, Term, closing_quote},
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

    /// A wildcard with a space in it, as a shell would have it: `"GET /health"*`.
    pub(super) fn quoted_beside_stars(&mut self) -> Option<String> {
        let mut rest = Parser { ..*self };
        let before = rest.take_while(|it| it == '*');
        let text = rest.sees("\"").then(|| rest.quoted().ok())??;
        let after = rest.take_while(|it| it == '*');
        let ends = |next: char| next.is_whitespace() || next == ')' || rest.sees_pipe();
        let is_one = before.len() + after.len() > 0 && rest.peek(0).is_none_or(ends);
        is_one.then(|| {
            self.at = rest.at;
            before + &text + &after
        })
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

    /// As in `service:"web","pay"` and `service:["web"]`. `first` has just been read.
    pub(super) fn refuse_quoted_list(&self, name: &str, first: &Term) -> Result<()> {
        let mut rest = Parser { ..*self };
        let goes_on = match first.form {
            Form::Quoted => rest.take(",") || rest.take(";") || rest.take("|"),
            Form::Word => first.value == "[" && name != "body",
            Form::Regex => false,
        };
        // After a bar, a word is the name of a step.
        let may_be_word = first.form == Form::Quoted && !self.sees("|");
        let is_item = if may_be_word && rest.peek(0).is_some_and(char::is_alphanumeric) {
            !rest.take_while(|it| !ends_word(it)).contains([':', '='])
        } else {
            rest.skip_spaces() == Some('"') && rest.quoted().is_ok() && !rest.sees(":")
        };
        match goes_on && is_item {
            true => Err(needs_or(name, first.at.start..rest.at)),
            false => Ok(()),
        }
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

/// SQL's `(web, pay)` and a small `or`, in the brackets of the field `name`. Values side by side must
/// all hold, and a field has only one, so `-service:(web, pay)` would exclude nothing.
///
/// After the `=` of a name that is no column's, a list is a log's text, as in `error=(12, 'refused')`.
pub(super) fn refuse_list(name: &str, is_assigned: bool, values: &Query) -> Result<()> {
    let is_or = |it: &&Term| it.form == Form::Word && it.value.eq_ignore_ascii_case("or");
    let terms = values.terms();
    let is_text = is_assigned && !is_column(name) && !terms.iter().any(is_or);
    // A body is searched for words, and may have many.
    if name == "body" || name == "*" || is_text {
        return Ok(());
    }
    let is_list = match values {
        Query::Term(only) => only.form == Form::Word && only.value.contains(LIST_SEPARATORS),
        // As in `(web, OR pay)`.
        _ => {
            has_values_side_by_side(values)
                || terms.iter().any(|it| {
                    it.form == Form::Word && it.value.trim_matches(LIST_SEPARATORS) != it.value
                })
        }
    };
    match (terms.first(), terms.last()) {
        (Some(first), Some(last)) if is_list => Err(needs_or(name, first.at.start..last.at.end)),
        _ => Ok(()),
    }
}

fn needs_or(name: &str, at: Range<usize>) -> Mistake {
    let message = format!(
        "for any of several values write {name}:(a OR b), with OR in capitals, and for a list that has both, {name}:a {name}:b; put a value with spaces or commas in quotes"
    );
    Mistake::new(at, message)
}

/// Patterns, bounds and negations may all hold of one value, as in `(web* *prod -web-1)`.
fn has_values_side_by_side(query: &Query) -> bool {
    let is_whole_value = |part: &Query| {
        matches!(part, Query::Term(term) if term.comparison == Comparison::Is && match term.form {
            Form::Word => !term.value.contains('*') || term.value.ends_with(','),
            form => form == Form::Quoted,
        })
    };
    match query {
        Query::All(parts) => {
            let wanted = parts.iter().filter(|it| !matches!(it, Query::Not(_)));
            wanted.count() > 1 && parts.iter().any(is_whole_value)
                || parts.iter().any(has_values_side_by_side)
        }
        Query::Any(parts) => parts.iter().any(has_values_side_by_side),
        Query::Not(part) => has_values_side_by_side(part),
        Query::Term(_) | Query::Related(..) => false,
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
