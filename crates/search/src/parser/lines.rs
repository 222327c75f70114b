//! Lines that are pasted without quotes.
//!
//! Read as a query, a line may not match itself: `pam_unix(sudo:session)` and `{"user":"bob"}` name
//! fields, and `exit code -1` negates. So a run of terms that looks pasted also finds the rows that have
//! all of it as text. That can only add rows which hold the very words that were typed. It does cost
//! the counts from summaries, so a search that has no mark of a log's line is left as it is.
//!
//! The text keeps the punctuation at its ends. Or else `-INFO started` would find `INFO started`.
//!
//! A term such as `level:error` at either end of the run may be a filter or a part of the line, so
//! the text is looked for without those, with those that name no column, and with all. `service:cart`
//! is always a filter: rows are stored by service, and the other reading would have every service scanned.

use std::ops::Range;

use super::{
    Parser, Scope, ends_word, foreign::refuse_negation_by_mark, is_plain_name, starts_name,
};
use crate::{
    field::is_column,
    mistake::Result,
    syntax::{Comparison, Form, Query, Term},
};

/// More words, or pairs such as `a=1`, than people type.
pub(crate) const PROSE_WORDS_MIN: usize = 4;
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
    /// It negates a word that reads as several terms.
    is_joined: bool,
}

impl Parser<'_> {
    pub(super) fn part(&mut self, scope: Scope) -> Result<Part> {
        self.skip_spaces();
        let start = self.at;
        let query = self.unary(scope)?;
        Ok(Part {
            query,
            at: start..self.at,
            is_joined: self.joined_end == Some(self.at),
        })
    }

    /// What follows a `-` or a `NOT`. It is read as it would be alone, so that the two are opposites.
    /// That is the whole of a word such as `add(Cart.java:42)`, or of `{"user": "bob"}`.
    pub(super) fn negated(&mut self, scope: Scope) -> Result<Query> {
        self.skip_spaces();
        if let Some(call) = self.empty_call(scope)? {
            return Ok(Query::Not(call.into()));
        }
        let object_end = self.at + self.object_length().unwrap_or(0);
        let mut parts = vec![self.part(scope)?];
        let may_go_on = self.text[parts[0].at.start] != '('
            && matches!(&parts[0].query, Query::Term(term) if match &term.field {
                Some(name) => scope.field.is_none() && !is_column(name),
                None => term.form == Form::Word,
            });
        while may_go_on && self.word_goes_on(object_end) {
            parts.push(self.part(scope)?);
            self.joined_end = Some(self.at);
        }
        Ok(Query::Not(self.all_of(parts, scope)?.into()))
    }

    /// A word such as `heartbeat()`, as the text that it is searched for alone.
    fn empty_call(&mut self, scope: Scope) -> Result<Option<Query>> {
        let (start, mut rest) = (self.at, Parser { ..*self });
        let name = rest.take_while(|it| !ends_word(it) && !"=<>*|".contains(it));
        let is_call = name.starts_with(starts_name)
            && !name.replace("::", "").contains(':')
            && rest.take("()")
            && rest
                .peek(0)
                .is_none_or(|it| it.is_whitespace() || it == ')');
        if !is_call || scope.field.is_some() || self.is_after_stats {
            return Ok(None);
        }
        self.at = rest.at;
        self.count_term(start)?;
        Ok(Some(self.as_text(start..self.at)))
    }

    fn as_text(&self, at: Range<usize>) -> Query {
        let typed = String::from_iter(&self.text[at.clone()]);
        Query::Term(Term {
            pasted: Some(typed.clone()),
            ..Term::text(typed, at)
        })
    }

    /// Of what is in the braces or square brackets that open here, with those.
    fn object_length(&self) -> Option<usize> {
        self.peek(0).filter(|it| ['{', '['].contains(it))?;
        let (mut rest, mut depth) = (Parser { ..*self }, 0);
        loop {
            match rest.peek(0)? {
                '"' => {
                    rest.quoted().ok()?;
                    continue;
                }
                '{' | '[' => depth += 1,
                '}' | ']' => depth -= 1,
                _ => {}
            }
            rest.at += 1;
            if depth == 0 {
                return Some(rest.at - self.at);
            }
        }
    }

    /// Whether another term touches the last, or starts before `object_end`.
    fn word_goes_on(&self, object_end: usize) -> bool {
        let mut rest = Parser { ..*self };
        rest.skip_spaces().is_some_and(|next| next != ')')
            && (rest.at == self.at || rest.at < object_end)
            && !rest.sees_keyword("OR")
            && !rest.sees_keyword("AND")
            && !rest.sees_pipe()
    }

    /// All the parts must hold, unless those of a pasted line are there as text.
    pub(super) fn all_of(&self, mut parts: Vec<Part>, scope: Scope) -> Result<Query> {
        let may_be_line = self.may_be_pasted && scope.field.is_none() && !self.is_after_stats;
        if let Some(mut line) = self.pasted_line(&parts).filter(|_| may_be_line) {
            // Words find themselves, but within quotes `\"` has lost its backslash.
            let is_as_typed = |it: &Part| {
                is_free(&it.query)
                    && !self.text[it.at.clone()]
                        .windows(2)
                        .any(|it| matches!(it, ['\\', '"' | '\\']))
            };
            if !parts[line.clone()].iter().all(is_as_typed) {
                self.or_as_text(&mut parts, line.clone());
                line.end = line.start + 1;
            }
            for with_columns in [false, true] {
                let may_be_end = |it: &&Part| self.may_end_a_line(&it.query, with_columns);
                let before = parts[..line.start].iter().rev().take_while(may_be_end);
                let after = parts[line.end..].iter().take_while(may_be_end);
                let with_ends = line.start - before.count()..line.end + after.count();
                if with_ends != line {
                    line = with_ends.start..with_ends.start + 1;
                    self.or_as_text(&mut parts, with_ends);
                }
            }
        } else if scope.depth == 0 {
            let mut unbracketed = parts.iter().filter(|it| self.text[it.at.start] != '(');
            unbracketed.try_for_each(|it| refuse_negation_by_mark(&it.query))?;
        }
        Ok(match parts.len() {
            1 => parts.remove(0).query,
            _ => Query::All(parts.into_iter().map(|it| it.query).collect()),
        })
    }

    /// Makes one part of these, which also finds them as text.
    fn or_as_text(&self, parts: &mut Vec<Part>, line: Range<usize>) {
        let at = parts[line.start].at.start..parts[line.end - 1].at.end;
        let as_query = Query::All(parts.drain(line.clone()).map(|it| it.query).collect());
        let part = Part {
            query: Query::Any(vec![as_query, self.as_text(at.clone())]),
            at,
            is_joined: false,
        };
        parts.insert(line.start, part);
    }

    /// As `retries:3`, `(in:0 out:1)` and `-Dmode=fast` do. Quotes and wildcards ask for only the field.
    fn may_end_a_line(&self, query: &Query, with_columns: bool) -> bool {
        let is_pair = |term: &Term, separators: &str, with_columns: bool| {
            let may_be_key = |name: &str| {
                !["*", "service"].contains(&name) && (with_columns || !is_column(name))
            };
            self.separator(term)
                .is_some_and(|it| separators.contains(it))
                && term.field.as_deref().is_some_and(may_be_key)
                && term.comparison == Comparison::Is
                && term.form == Form::Word
                && !term.value.contains('*')
        };
        match query {
            Query::All(parts) => parts.iter().all(|it| self.may_end_a_line(it, with_columns)),
            Query::Term(term) => is_pair(term, ":", with_columns),
            Query::Not(part) => match &**part {
                Query::Term(term) => is_pair(term, ":=", false),
                // As in `-XX:+PrintGC`, which has a mark, and so a reading as text.
                Query::Any(readings) => matches!(&readings[..], [_, Query::Term(text)]
                    if text.field.is_none() && text.pasted.is_some()),
                _ => false,
            },
            _ => false,
        }
    }

    /// Which of the parts look like a pasted line.
    fn pasted_line(&self, parts: &[Part]) -> Option<Range<usize>> {
        let touch =
            |pair: &[Part]| matches!(self.text[pair[0].at.end..pair[1].at.start], [] | ['\t']);
        let is_marked = |&at: &usize| {
            let near = &parts[at.saturating_sub(1)..parts.len().min(at + 2)];
            near.windows(2).any(touch) || parts[at].is_joined || self.has_mark(&parts[at])
        };
        let may_be_text = |at: &usize| is_marked(at) || self.is_word_or_pair(&parts[*at].query);
        let mut candidates = (0..parts.len()).filter(may_be_text);
        let first = candidates.next()?;
        let line = first..candidates.next_back().unwrap_or(first) + 1;

        let queries = || parts[line.clone()].iter().map(|it| &it.query);
        let words = queries().filter(|it| matches!(it, Query::Term(_)) && self.is_word_or_pair(it));
        let looks_pasted = line.clone().any(|at| is_marked(&at))
            || words.count() >= PROSE_WORDS_MIN
            || queries().any(is_free) && queries().any(negates_a_code);
        looks_pasted.then_some(line)
    }

    /// Negated or not.
    fn is_word_or_pair(&self, query: &Query) -> bool {
        match query {
            Query::Not(part) => is_free(part),
            // In a line, `*:8080` is a word.
            Query::Term(term) => {
                term.field.as_deref().is_none_or(|it| it == "*")
                    || self.separator(term) == Some('=')
            }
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
            // As in `error=(12, 'refused')`.
            return matches!(part.query, Query::All(_))
                && typed.contains("=(")
                && typed.contains(", ");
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
            // As in `{host:a, service:b}`.
            Some(':') if word.ends_with(['}', ']']) && !word.contains(['{', '[']) => true,
            // Quotes ask for only the field. And a column's filter must go on ruling out files.
            Some(':') if word.is_empty() || word == "*" || name == "*" || is_column(name) => false,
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

/// As in `exit code -1`, `404 NOT FOUND` and `IS NOT NULL;`.
fn negates_a_code(query: &Query) -> bool {
    let is_code = |word: &str| {
        word.starts_with(|it: char| it.is_ascii_digit())
            || (word.trim_end_matches([',', ';']).chars()).all(|it| it.is_ascii_uppercase())
    };
    matches!(query, Query::Not(part) if matches!(&**part, Query::Term(term)
        if term.field.is_none() && term.form == Form::Word && is_code(&term.value)))
}

pub(crate) fn has_clock(word: &str) -> bool {
    let is_one = |it: &[u8]| matches!(it, [b':', b'0'..=b'5', b'0'..=b'9', b':']);
    word.as_bytes().windows(4).any(is_one)
}
