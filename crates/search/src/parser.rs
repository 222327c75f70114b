//! From text to a [`Query`], by recursive descent.
//!
//! ```text
//! query = any? ("|" step)*
//! any   = all ("OR" all)*
//! all   = unary ("AND"? unary)*
//! unary = ("-" | "NOT") unary | (name operator)? ("(" any ")" | value)
//! name  = word | "quoted" | "*"
//! value = word | "*"? "quoted" "*"? | /regex/
//! ```
//!
//! People paste from their logs, so what looks like a URL, a path or `std::io` is a word.

mod ambiguous;
mod foreign;
mod grafana;
mod lines;
mod measures;
mod spaced;
mod steps;

use stratum_plan::RegexBudget;

pub(crate) use self::{
    lines::{PROSE_WORDS_MIN, has_clock},
    steps::step_starts,
};
use crate::{
    compile::compile_regex,
    field::is_column,
    mistake::{Mistake, Result},
    relation::RelationKind,
    syntax::{Comparison, Form, Query, Statement, Term},
};

/// With the next two, this keeps the SQL within what the engine will plan, and the stack shallow.
const CHARACTERS_MAX: usize = 8192;
const TERMS_MAX: usize = 200;
const DEPTH_MAX: usize = 24;

pub(crate) fn parse(text: &str) -> Result<Statement> {
    read(text, true, &mut 0, &RegexBudget::default())
}

/// As [`parse`], of texts that a program wrote, and that are therefore no pasted lines. Together they
/// may have the terms and regular expressions of one query.
pub(crate) fn parse_filters(texts: &[String]) -> Result<Vec<Statement>> {
    let (mut terms, regexes) = (0, RegexBudget::default());
    let each = |text: &String| read(text, false, &mut terms, &regexes);
    texts.iter().map(each).collect()
}

fn read(
    text: &str,
    may_be_pasted: bool,
    terms: &mut usize,
    regexes: &RegexBudget,
) -> Result<Statement> {
    let text: Vec<char> = text.chars().collect();
    if text.len() > CHARACTERS_MAX {
        return Err(Mistake::new(
            CHARACTERS_MAX..text.len(),
            format!("a query may have {CHARACTERS_MAX} characters"),
        ));
    }
    let mut parser = Parser {
        text: &text,
        at: 0,
        terms: *terms,
        regexes,
        is_after_stats: false,
        may_be_pasted,
        joined_end: None,
    };
    let filter = match parser.skip_spaces().is_none() || parser.sees_pipe() {
        true => Query::All(Vec::new()),
        false => parser.any(Scope::OUTERMOST)?,
    };
    let (filter_end, steps) = (parser.at, parser.steps()?);
    *terms = parser.terms;
    Ok(Statement {
        filter,
        filter_end,
        steps,
    })
}

/// Whether `name` can stand before a colon without quotes.
pub(crate) fn is_plain_name(name: &str) -> bool {
    name.starts_with(starts_name) && name.chars().all(continues_name)
}

fn starts_name(character: char) -> bool {
    character.is_alphabetic() || "_@".contains(character)
}

fn continues_name(character: char) -> bool {
    character.is_alphanumeric() || "_@.-/".contains(character)
}

/// Three digits are likelier to be a status, unless they are HTTPS's.
fn is_port(text: &str) -> bool {
    text.parse::<u16>()
        .is_ok_and(|port| port >= 1000 || [22, 25, 53, 80, 443].contains(&port))
}

/// Whether what starts so, right after an operator, is surely no more of that operator.
fn starts_value(character: char) -> bool {
    character.is_alphanumeric() || character == '"'
}

fn ends_word(character: char) -> bool {
    character.is_whitespace() || "()\"".contains(character)
}

/// What the values within `field:(...)` inherit.
#[derive(Clone, Copy)]
struct Scope<'a> {
    field: Option<&'a str>,
    comparison: Comparison,
    is_tentative: bool,
    is_spaced: bool,
    depth: usize,
}

impl Scope<'_> {
    const OUTERMOST: Self = Self {
        field: None,
        comparison: Comparison::Is,
        is_tentative: false,
        is_spaced: false,
        depth: 0,
    };
}

struct Parser<'a> {
    text: &'a [char],
    at: usize,
    terms: usize,
    regexes: &'a RegexBudget,
    /// A name may then be a measure's, with brackets.
    is_after_stats: bool,
    may_be_pasted: bool,
    /// Where the last negation ended that took several terms as one word.
    joined_end: Option<usize>,
}

impl Parser<'_> {
    fn any(&mut self, scope: Scope) -> Result<Query> {
        let mut parts = vec![self.all(scope)?];
        while self.take_keyword("OR") {
            parts.push(self.all(scope)?);
        }
        Ok(if parts.len() == 1 {
            parts.remove(0)
        } else {
            Query::Any(parts)
        })
    }

    fn all(&mut self, scope: Scope) -> Result<Query> {
        if let Some(number) = self.negative_number(scope)? {
            return Ok(number);
        }
        let mut parts = vec![self.part(scope)?];
        while self.skip_spaces().is_some_and(|next| next != ')')
            && !self.sees_keyword("OR")
            && !self.sees_pipe()
        {
            self.take_keyword("AND");
            parts.push(self.part(scope)?);
        }
        self.all_of(parts, scope)
    }

    fn unary(&mut self, scope: Scope) -> Result<Query> {
        let next = self.skip_spaces();
        let start = self.at;
        if let Some(keyword) = ["OR", "AND"]
            .into_iter()
            .find(|keyword| self.sees_keyword(keyword))
        {
            let message = format!(
                "{keyword} needs something on each side; to search for the word, put it in quotes"
            );
            return Err(Mistake::new(start..start + keyword.len(), message));
        }
        match next.filter(|_| !self.sees_pipe()) {
            Some(')') if scope.depth == 0 => return Err(self.stray_bracket()),
            Some(')') | None => {
                return Err(Mistake::new(
                    start..start,
                    "something to search for is missing here",
                ));
            }
            Some(_) if scope.depth > DEPTH_MAX => {
                return Err(Mistake::new(
                    start..start + 1,
                    format!("a query may nest {DEPTH_MAX} deep"),
                ));
            }
            Some(_) => self.refuse_logql_and_traceql()?,
        }
        let negates = |next: char| !next.is_whitespace() && !"-)>".contains(next);
        if self.peek(1).is_some_and(negates) && self.take("-") || self.take_keyword("NOT") {
            return self.negated(Scope {
                depth: scope.depth + 1,
                ..scope
            });
        }
        if scope.field.is_none() {
            if let Some(condition) = self.condition(scope)? {
                return Ok(condition);
            }
            self.at = start;
        } else if let Some(bound) = self.bound_in_brackets(scope)? {
            return Ok(bound);
        }
        self.operand(scope)
    }

    /// A name, an operator and a value. If that is not what comes next, the caller must go back.
    fn condition(&mut self, scope: Scope) -> Result<Option<Query>> {
        let start = self.at;
        let name = match self.peek(0) {
            Some('"') => self.quoted()?,
            Some(first) if starts_name(first) => {
                self.take_while(continues_name) + &self.take_argument()
            }
            Some('*') if self.sees("*:") => self.take_while(|it| it == '*'),
            _ => return Ok(None),
        };
        let name_at = start..self.at;
        if self.peek(0).is_some_and(char::is_whitespace) {
            return self.spaced_comparison(&name, name_at, scope);
        }
        // A third colon is a field's, as in `address:::1`.
        if self.sees("://") || self.sees("::") && !self.sees(":::") {
            return Ok(None);
        }
        let (has_colon, is_negated) = (self.take(":"), self.take("!="));
        let comparisons = [
            Comparison::AtMost,
            Comparison::AtLeast,
            Comparison::Below,
            Comparison::Above,
            Comparison::Is,
        ];
        let comparison = comparisons
            .into_iter()
            .find(|comparison| self.take(comparison.symbol()));
        if !has_colon && !is_negated && comparison.is_none() {
            return Ok(None);
        }
        // As in `code==500`.
        if self.text[name_at.end..self.at] == ['='] && self.peek(1).is_some_and(starts_value) {
            self.take("=");
        }
        if self
            .peek(0)
            .is_none_or(|next| next.is_whitespace() || next == ')')
        {
            // As in a pasted `ERROR: connection refused`. After a column's name it is a slip.
            // At the filter's end it is one too, whether or not spaces or steps follow.
            let mut rest = Parser { ..*self };
            let goes_on = rest.skip_spaces().is_some() && !rest.sees_pipe();
            if !is_column(&name) && has_colon && comparison.is_none() && goes_on {
                return Ok(None);
            }
            let typed = String::from_iter(&self.text[start..self.at]);
            let message = format!(
                "{typed} needs a value right after it; to search for that text, put it in quotes"
            );
            return Err(Mistake::new(start..self.at, message));
        }
        let relation = match name.as_str() {
            "in_trace" => Some(RelationKind::InTrace),
            "under" => Some(RelationKind::Under),
            _ => None,
        };
        if let Some(relation) =
            relation.filter(|_| has_colon && !is_negated && comparison.is_none())
        {
            if !self.sees("(") {
                let message = format!(
                    "{name}: takes a filter of spans in brackets, as in {name}:(service:cart)"
                );
                return Err(Mistake::new(start..self.at, message));
            }
            return Ok(Some(Query::Related(relation, self.operand(scope)?.into())));
        }
        let is_assignment = !has_colon && !is_negated && comparison == Some(Comparison::Is);
        let is_plain_colon = has_colon && !is_negated && comparison.is_none();
        if is_plain_colon {
            self.refuse_range(&String::from_iter(&self.text[name_at.clone()]))?;
        }
        let is_bracketed = self.sees("(");
        let comparison = comparison.unwrap_or(Comparison::Is);
        let mut query = self.operand(Scope {
            field: Some(&name),
            comparison,
            ..scope
        })?;
        if is_bracketed {
            foreign::refuse_list(&name, is_assignment, &query)?;
        } else if let Query::Term(term) = &mut query {
            if !is_assignment && self.text[start] != '"' {
                self.refuse_quoted_list(&name, term)?;
            }
            let is_address = is_plain_colon
                && !name.contains('_')
                && is_port(&term.value)
                && term.form == Form::Word;
            let is_text =
                self.text[start] != '"' && term.form != Form::Regex && !term.value.contains('*');
            term.pasted = (is_text && (is_assignment || is_address))
                .then(|| String::from_iter(&self.text[start..self.at]));
            term.name_at = Some(name_at);
        }
        Ok(Some(if is_negated {
            Query::Not(query.into())
        } else {
            query
        }))
    }

    fn operand(&mut self, scope: Scope) -> Result<Query> {
        let start = self.at;
        if self.take("(") {
            let query = self.any(Scope {
                depth: scope.depth + 1,
                ..scope
            })?;
            let unclosed = || Mistake::new(start..start + 1, "this bracket is never closed");
            return self.take(")").then_some(query).ok_or_else(unclosed);
        }
        let (form, value) = if let Some(wildcard) = self.quoted_beside_stars() {
            (Form::Word, wildcard)
        } else if self.sees("\"") {
            (Form::Quoted, self.quoted()?)
        } else if let Some(pattern) = self.regex_term(scope)? {
            (Form::Regex, pattern)
        } else {
            self.at += self.length_in_other_quotes().unwrap_or(0);
            while self.peek(0).is_some_and(|next| !ends_word(next)) && !self.sees_pipe() {
                self.at += 1;
            }
            (Form::Word, String::from_iter(&self.text[start..self.at]))
        };
        self.count_term(start)?;
        let field = scope.field.map(str::to_owned);
        Ok(Query::Term(Term {
            field,
            comparison: scope.comparison,
            form,
            value,
            at: start..self.at,
            name_at: None,
            pasted: None,
            is_tentative: scope.is_tentative,
            is_spaced: scope.is_spaced,
        }))
    }

    fn count_term(&mut self, start: usize) -> Result<()> {
        self.terms += 1;
        if self.terms > TERMS_MAX {
            return Err(Mistake::new(
                start..self.at,
                format!("a query may have {TERMS_MAX} terms; SQL takes more"),
            ));
        }
        Ok(())
    }

    /// A backslash escapes only a quote or a backslash, so `"C:\temp"` means what it seems to.
    fn quoted(&mut self) -> Result<String> {
        let (start, mut value) = (self.at, String::new());
        self.at += 1;
        while !self.take("\"") {
            self.at += usize::from(self.sees("\\\"") || self.sees("\\\\"));
            value.push(
                self.peek(0)
                    .ok_or_else(|| Mistake::new(start..self.at, "this quote is never closed"))?,
            );
            self.at += 1;
        }
        Ok(value)
    }

    /// Every regular expression of a search comes through here, and so is valid and within budget.
    fn checked_regex(&self, start: usize, pattern: String) -> Result<String> {
        compile_regex(&pattern, start..self.at, self.regexes)?;
        Ok(pattern)
    }

    /// Only if the second slash ends the term: `/api/users` is a word.
    fn between_slashes(&mut self) -> Option<String> {
        self.peek(0).filter(|&first| first == '/')?;
        let mut length = 1;
        while self.peek(length)? != '/' {
            length += if self.peek(length) == Some('\\') {
                2
            } else {
                1
            };
        }
        if length == 1
            || self
                .peek(length + 1)
                .is_some_and(|next| !next.is_whitespace() && !")|".contains(next))
        {
            return None;
        }
        let pattern = String::from_iter(&self.text[self.at + 1..self.at + length]);
        self.at += length + 1;
        Some(pattern)
    }

    fn stray_bracket(&self) -> Mistake {
        Mistake::new(self.at..self.at + 1, "this bracket was never opened")
    }

    fn peek(&self, ahead: usize) -> Option<char> {
        self.text.get(self.at + ahead).copied()
    }

    /// Returns what follows them.
    fn skip_spaces(&mut self) -> Option<char> {
        self.take_while(char::is_whitespace);
        self.peek(0)
    }

    fn sees(&self, ascii: &str) -> bool {
        ascii
            .char_indices()
            .all(|(ahead, expected)| self.peek(ahead) == Some(expected))
    }

    fn sees_keyword(&self, keyword: &str) -> bool {
        self.sees(keyword) && self.peek(keyword.len()).is_none_or(ends_word)
    }

    fn take(&mut self, ascii: &str) -> bool {
        let is_there = self.sees(ascii);
        self.at += if is_there { ascii.len() } else { 0 };
        is_there
    }

    fn take_keyword(&mut self, keyword: &str) -> bool {
        self.sees_keyword(keyword) && self.take(keyword)
    }

    fn take_while(&mut self, belongs: impl Fn(char) -> bool) -> String {
        let start = self.at;
        self.at += self.text[start..]
            .iter()
            .take_while(|&&next| belongs(next))
            .count();
        String::from_iter(&self.text[start..self.at])
    }
}
