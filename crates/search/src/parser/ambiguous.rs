//! Where one text has two readings, and what stands around it must tell which was meant.

use std::sync::LazyLock;

use regex::Regex;
use regex_syntax::ast;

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
        let before = self.text[..start].last().copied();
        let are_two_terms = match self.ends_in_quoted_term(start) {
            _ if leaves_its_filter(&pattern, scope) => Some(true),
            true => is_path(pattern.split(char::is_whitespace).next()).then_some(true),
            false => is_two_terms(&pattern, scope.field, before),
        };
        match are_two_terms {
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

    /// Whether the slash that was just taken is within a quoted text that is a term or a value of its
    /// own, if what began with the slash at `start` is read as words.
    fn ends_in_quoted_term(&self, start: usize) -> bool {
        let mut words = Parser { at: start, ..*self };
        words.take_while(|it| !ends_word(it));
        if words.sees("\"") {
            return false;
        }
        loop {
            words.take_while(|it| it != '"');
            let opening = words.at;
            if opening >= self.at || words.quoted().is_err() {
                return false;
            }
            if words.at > self.at {
                let before = self.text[opening - 1];
                let ends_term = |next: char| next.is_whitespace() || ")|:=".contains(next);
                return (before.is_whitespace() || "(-:=".contains(before))
                    && words.peek(0).is_none_or(ends_term);
            }
        }
    }
}

/// Whether the text between two slashes runs out of the filter that the first is in: into the measures
/// of a `stats`, or past the bracket that closes the filter. The second slash may then divide.
fn leaves_its_filter(between: &str, scope: Scope) -> bool {
    static MEASURES: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?s)(^|[^\\])\|\s*stats[\s(].*(\w\(|\bcount\s)").expect("it is valid")
    });
    let mut depths = between.chars().scan(0, |depth, it| {
        *depth += i32::from(it == '(') - i32::from(it == ')');
        Some(*depth)
    });
    let mut words = between.split(|it: char| it.is_whitespace() || it == ')');
    MEASURES.is_match(between)
        || scope.depth > 0
            && is_path(words.next())
            && depths.any(|it| it < 0)
            && ast::parse::Parser::new().parse(between).is_err()
}

/// Of what follows a value's first slash: whether nothing in it is special to a regular expression,
/// but for dots and a path's wildcards.
fn is_path(word: Option<&str>) -> bool {
    word.is_some_and(|it| !it.contains(['\\', '^', '$', '[', '(', '|', '+']) && !it.contains(".*"))
}

/// Of the text between two slashes, the first of which starts a value of `field` and follows the
/// character `before`. `None` if it could well be either.
///
/// As terms, it would have to end in a path, such as `route:/` or `dir:tmp/`. What ends in `id=5` or
/// `id=\d+` is a regular expression, whatever else it has.
fn is_two_terms(between: &str, field: Option<&str>, before: Option<char>) -> Option<bool> {
    let words = Vec::from_iter(between.split(char::is_whitespace));
    let [first, middle @ .., last] = &words[..] else {
        return Some(false);
    };
    let term = last.trim_start_matches('(');
    let term = term.strip_prefix('-').unwrap_or(term);
    let term = term.trim_start_matches('(');
    let (name, separator, value) = split_field(term).unwrap_or(("", "", term));
    let is_folder = value.starts_with(char::is_alphabetic) && value.chars().all(continues_name);
    if first.contains(['\\', '^', '$', '[', '(', '|', '+']) || !value.is_empty() && !is_folder {
        return Some(false);
    }

    let is_operator = |word: &str| ["OR", "AND", "NOT"].contains(&word);
    let has_operator = middle.iter().any(|it| ["OR", "AND"].contains(it));
    let is_negated = last.starts_with('-') || middle.last() == Some(&"NOT");
    let has_step = middle.contains(&"where") && between.contains('|');
    let is_joined = has_operator || is_negated;
    let is_in_brackets = field.is_some() && !matches!(before, Some(':' | '='));
    if field == Some(name) && is_joined || has_operator && is_in_brackets {
        return Some(true);
    }

    let is_bare = |word: &str| {
        let word = word.trim_start_matches(['-', '(']);
        !is_operator(word) && !word.contains('"') && split_field(word).is_none()
    };
    let is_regex = |word: &&str| is_bare(word) && (word.contains(".*") || word.contains('\\'));
    let is_prose = (words[..words.len() - 1].windows(2))
        .any(|pair| !is_operator(pair[0]) && is_bare(pair[1]) && !has_step);
    if is_regex(first) || middle.iter().any(is_regex) || is_prose && is_folder {
        return Some(false);
    }
    if name.is_empty() {
        let follows_operator = middle.last().is_some_and(|it| is_operator(it));
        return Some(value.is_empty() && has_operator && follows_operator);
    }
    // As in `message:/failed state=open/`.
    let is_assigned = before == Some('=');
    if is_folder && separator == "=" && !is_assigned {
        return Some(false);
    }
    let is_of_field = field.is_some_and(|it| !holds_prose(it));
    let is_plainly_field = match separator {
        "=" => is_assigned && field != Some(name),
        _ => name.contains('.'),
    };
    match (is_joined || has_step, is_of_field) {
        (true, _) => (!is_prose).then_some(true),
        (false, true) => (is_plainly_field && !is_prose && !is_folder).then_some(true),
        (false, false) => Some(false),
    }
}

/// Whether the field's name says that its values are sentences, and so seldom paths.
fn holds_prose(field: &str) -> bool {
    let last = field.rsplit(['.', '_']).next().unwrap_or(field);
    ["body", "message", "msg", "error", "err", "reason"].contains(&last)
}

/// The name, the comparison and the value of a word such as `host:web-1`.
fn split_field(word: &str) -> Option<(&str, &str, &str)> {
    let (name, rest) = word.split_at(word.find(|it| !continues_name(it))?);
    let separators = ["!=", ":", "=", "<", ">"];
    let separator = separators.into_iter().find(|it| rest.starts_with(it))?;
    name.starts_with(starts_name)
        .then(|| (name, separator, &rest[separator.len()..]))
}
