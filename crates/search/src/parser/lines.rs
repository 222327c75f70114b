//! Lines that are pasted without quotes.
//!
//! Read as a query, a line may not match itself: `pam_unix(sudo:session)` and `{"user":"bob"}` name
//! fields, and `exit code -1` negates. So a run of terms that looks pasted also finds the rows that have
//! all of it as text. That can only add rows which hold the very words that were typed. It does cost
//! the counts from summaries, so a search that has no mark of a log's line is left as it is.
//!
//! The text keeps the punctuation at its ends. Or else `-INFO started` would find `INFO started`.
//!
//! Terms such as `service:cart` at either end of the run are not part of the line.

use std::ops::Range;

use super::{Parser, Scope, is_plain_name};
use crate::{
    field::is_column,
    mistake::Result,
    syntax::{Form, Query, Term},
};

/// More words than people type.
const PROSE_WORDS_MIN: usize = 4;
/// As in the frame of a stack, `Cart.java:42`.
#[rustfmt::skip]
const SOURCE_EXTENSIONS: &[&str] = &[
    "c", "cc", "cpp", "cs", "erl", "ex", "go", "h", "java", "js", "kt", "php", "py", "rb", "rs",
    "scala", "swift", "ts",
];
/// Keys of logfmt that are seldom typed with an `=`.
const LOGGED_KEYS: [&str; 7] = [
    "msg", "message", "time", "ts", "caller", "trace_id", "span_id",
];

/// One of the terms that must all hold, and where it is.
pub(super) struct Part {
    query: Query,
    at: Range<usize>,
}

impl Parser<'_> {
    pub(super) fn part(&mut self, scope: Scope) -> Result<Part> {
        self.skip_spaces();
        let start = self.at;
        let query = self.unary(scope)?;
        Ok(Part {
            query,
            at: start..self.at,
        })
    }

    /// What follows a `-` or a `NOT`. It is read as it would be alone, so that the two are opposites.
    pub(super) fn negated(&mut self, scope: Scope) -> Result<Query> {
        let part = self.part(scope)?;
        let query = self.with_pasted_line(vec![part], scope).remove(0);
        Ok(Query::Not(query.into()))
    }

    /// The parts' queries, with those of a pasted line as one.
    pub(super) fn with_pasted_line(&self, parts: Vec<Part>, scope: Scope) -> Vec<Query> {
        let line = (self.pasted_line(&parts))
            .filter(|_| scope.field.is_none() && !self.is_after_stats)
            .map(|it| (parts[it.start].at.start..parts[it.end - 1].at.end, it));
        let mut queries = Vec::from_iter(parts.into_iter().map(|it| it.query));
        if let Some((at, line)) = line {
            let as_query = Query::All(queries.drain(line.clone()).collect());
            let typed = String::from_iter(&self.text[at.clone()]);
            let as_text = Term {
                pasted: Some(typed.clone()),
                ..Term::text(typed, at)
            };
            queries.insert(line.start, Query::Any(vec![as_query, Query::Term(as_text)]));
        }
        queries
    }

    /// Which of the parts are a line that might not match itself.
    fn pasted_line(&self, parts: &[Part]) -> Option<Range<usize>> {
        let touch = |pair: &[Part]| pair[0].at.end == pair[1].at.start;
        let is_marked = |&at: &usize| {
            let near = &parts[at.saturating_sub(1)..parts.len().min(at + 2)];
            near.windows(2).any(touch) || self.has_mark(&parts[at])
        };
        let may_be_text = |at: &usize| is_marked(at) || self.is_word_or_pair(&parts[*at].query);
        let mut candidates = (0..parts.len()).filter(may_be_text);
        let first = candidates.next()?;
        let line = first..candidates.next_back().unwrap_or(first) + 1;

        let queries = || parts[line.clone()].iter().map(|it| &it.query);
        let words = queries().filter(|it| is_free(it)).count();
        let looks_pasted = line.clone().any(|at| is_marked(&at))
            || words >= PROSE_WORDS_MIN
            || words > 0 && queries().any(negates_a_code);
        (looks_pasted && words < line.len()).then_some(line)
    }

    /// Negated or not.
    fn is_word_or_pair(&self, query: &Query) -> bool {
        match query {
            Query::Not(part) => is_free(part),
            Query::Term(term) => term.field.is_none() || self.separator(term) == Some('='),
            _ => false,
        }
    }

    fn separator(&self, term: &Term) -> Option<char> {
        Some(self.text[term.name_at.as_ref()?.end])
    }

    /// Whether it has something that logs have, and typed searches seldom do.
    fn has_mark(&self, part: &Part) -> bool {
        let typed = String::from_iter(&self.text[part.at.clone()]);
        let Query::Term(term) = &part.query else {
            return false;
        };
        let word = if term.form == Form::Word {
            &*term.value
        } else {
            ""
        };
        let ends_clause = word.ends_with([',', ';', ':']);
        let Some(name) = &term.field else {
            return ends_clause || word.contains(['[', ']', '{', '}']) || has_clock(word);
        };
        let extension = name.rsplit_once('.').map(|it| it.1);
        match self.separator(term) {
            // As in `{"user":"bob"}`.
            _ if typed.starts_with('"') => is_plain_name(name),
            Some('=') => ends_clause || LOGGED_KEYS.contains(&name.as_str()),
            Some(':') if ends_clause => true,
            // Quotes ask for only the field. And a column's filter must go on ruling out files.
            Some(':') if word.is_empty() || word == "*" || is_column(name) => false,
            // As in `SHA256:Kl8k`, `ERROR:root:failed` and `C:\Users`.
            Some(':') => {
                !name.contains(char::is_lowercase)
                    || word.contains(':') && !word.contains("://")
                    || word.starts_with('\\')
                    || extension.is_some_and(|it| SOURCE_EXTENSIONS.contains(&it))
            }
            // As in `tty=(none)`, whose name is not the term's own.
            None => typed.contains("=("),
            Some(_) => false,
        }
    }
}

fn is_free(query: &Query) -> bool {
    matches!(query, Query::Term(term) if term.field.is_none())
}

/// As in `exit code -1` and `404 NOT FOUND`.
fn negates_a_code(query: &Query) -> bool {
    let is_code = |word: &str| {
        word.starts_with(|it: char| it.is_ascii_digit())
            || word.chars().all(|it| it.is_ascii_uppercase())
    };
    matches!(query, Query::Not(part) if matches!(&**part, Query::Term(term)
        if term.field.is_none() && term.form == Form::Word && is_code(&term.value)))
}

fn has_clock(word: &str) -> bool {
    let is_one = |it: &[u8]| matches!(it, [b':', b'0'..=b'5', b'0'..=b'9', b':']);
    word.as_bytes().windows(4).any(is_one)
}
