//! Where one text has two readings, and what stands around it must tell which was meant.

use super::{Parser, Scope, continues_name, ends_word, starts_name};
use crate::{
    mistake::{Mistake, Result},
    quantity,
    syntax::{Comparison, Query},
};

impl Parser<'_> {
    /// In a field's brackets, `-1` is a number if it is a whole alternative, as in `code:(-1 OR -2)`.
    /// Beside other terms it negates, as in `code:(5* -503)`, since no field has two values.
    pub(super) fn negative_number(&mut self, scope: Scope) -> Result<Option<Query>> {
        let (Some(field), Some('-')) = (scope.field, self.skip_spaces()) else {
            return Ok(None);
        };
        let mut rest = Parser { ..*self };
        let word = rest.take_while(|it| !ends_word(it));
        let is_last = rest.skip_spaces() == Some(')');
        let is_number = quantity::number(&word).is_some() || quantity::duration(&word).is_some();
        if !is_number || !is_last && !rest.sees_keyword("OR") {
            return Ok(None);
        }
        let before = self.text[..self.at].iter().rfind(|it| !it.is_whitespace());
        if is_last && before == Some(&'(') && scope.comparison == Comparison::Is {
            let (at, digits) = (self.at..self.at + word.chars().count(), &word[1..]);
            let message = format!(
                "write {field}:{word} for that number, or -{field}:{digits} for all but {digits}"
            );
            return Err(Mistake::new(at, message));
        }
        let number = self.operand(scope)?;
        self.skip_spaces();
        Ok(Some(number))
    }

    /// A regular expression, unless its slashes are those of two terms, as in
    /// `route:/login OR route:/`.
    pub(super) fn regex_term(&mut self, scope: Scope) -> Result<Option<String>> {
        let start = self.at;
        let Some(pattern) = self.between_slashes() else {
            return Ok(None);
        };
        let is_assigned = self.text[..start].last() == Some(&'=');
        match is_two_terms(&pattern, scope.field, is_assigned) {
            Some(false) => self.checked_regex(start, pattern).map(Some),
            Some(true) => {
                self.at = start;
                Ok(None)
            }
            None => Err(Mistake::new(
                start..self.at,
                r"this may be several terms, or one regular expression: put the first path in quotes, or write \s for a space",
            )),
        }
    }
}

/// Of the text between two slashes, the first of which starts a value of `field`. `None` if it could
/// well be either.
fn is_two_terms(between: &str, field: Option<&str>, is_assigned: bool) -> Option<bool> {
    let is_plain = |text: &str| !text.contains(['\\', '^', '$', '[', '(', '|', '+']);
    let words = Vec::from_iter(between.split(char::is_whitespace));
    let [first, middle @ .., last] = &words[..] else {
        return Some(false);
    };
    if !is_plain(first) {
        return Some(false);
    }
    let term = last.trim_start_matches(['-', '(']);
    let (name, rest) = term.split_at(term.find(|it| !continues_name(it)).unwrap_or(term.len()));
    let has_field =
        name.starts_with(starts_name) && (rest.starts_with([':', '=']) || rest.starts_with("!="));
    let field = field.filter(|&it| it != "body");
    let has_operator = middle.iter().any(|it| ["OR", "AND"].contains(it));
    let is_negated = last.starts_with('-') || middle.last() == Some(&"NOT");
    let has_step = middle.contains(&"where") && between.contains('|');
    if has_operator && (has_field || term.is_empty() || field.is_some())
        || has_field && (is_negated || has_step)
    {
        return Some(true);
    }
    match field.filter(|_| has_field) {
        Some(own) if is_assigned || own == name || name.contains(['.', '_']) => Some(true),
        // As in `message:/failed with code=5/`.
        Some(_) if rest.starts_with('=') && rest != "=" => Some(false),
        Some(_) if is_plain(between) => None,
        _ => Some(false),
    }
}
