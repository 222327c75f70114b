//! Parses LogQL by recursive descent.
//!
//! Invariant: what it accepts can be compiled. So whether a form is refused does not depend on the data.

mod dots;
mod logs;
mod metrics;
mod tokens;

use stratum_logql::{Error, Result, unsupported, values};
use stratum_model::{DAY, Nanos};
use stratum_plan::RegexBudget;

use self::tokens::{Kind, Token};
use crate::query::{Logs, Query};

/// Of parentheses and functions. A request must also stay within the depth that a peer decodes.
const DEPTH_MAX: usize = 20;
/// Of a range, an offset or a step, so that no sum of them and a time overflows.
pub const DURATION_MAX: Nanos = 50 * 365 * DAY;
/// The words of LogQL that are refused.
const LEFT_OUT: [&str; 7] = [
    "ip",
    "unpack",
    "decolorize",
    "rate_counter",
    "approx_topk",
    "approx_count_distinct",
    "variants",
];

pub fn parse(text: &str, regexes: &RegexBudget) -> Result<Query> {
    Parser::new(text, regexes)?.query()
}

/// For a route that takes no stages. Only that of `series` `may_select_all` streams.
pub fn parse_selector(text: &str, may_select_all: bool, regexes: &RegexBudget) -> Result<Logs> {
    let mut parser = Parser {
        may_select_all,
        ..Parser::new(text, regexes)?
    };
    match parser.query()? {
        Query::Logs(logs) if logs.stages.is_empty() => Ok(logs),
        _ => Err(unsupported("more than a stream selector, on this route,")),
    }
}

struct Parser<'a> {
    text: &'a str,
    tokens: Vec<Token<'a>>,
    at: usize,
    depth: usize,
    /// This and the next count those that have been read.
    operands: usize,
    ranges: usize,
    may_select_all: bool,
    regexes: &'a RegexBudget,
}

impl<'a> Parser<'a> {
    fn new(text: &'a str, regexes: &'a RegexBudget) -> Result<Self> {
        Ok(Self {
            text,
            tokens: tokens::tokens(text)?,
            at: 0,
            depth: 0,
            operands: 0,
            ranges: 0,
            may_select_all: false,
            regexes,
        })
    }

    fn query(&mut self) -> Result<Query> {
        let first = self.tokens.iter().find(|it| it.source != "(");
        let query = if first.is_some_and(|it| it.source == "{") {
            let logs = self.logs()?;
            self.check(&logs, false)?;
            Query::Logs(logs)
        } else {
            let mut metric = self.metric(0)?;
            metric.narrow_ranges(&[], self.regexes)?;
            Query::Metric(metric)
        };
        match self.peek().kind {
            Kind::End => Ok(query),
            _ => Err(self.unexpected("the end")),
        }
    }

    fn peek(&self) -> &Token<'a> {
        self.ahead(0)
    }

    fn ahead(&self, count: usize) -> &Token<'a> {
        &self.tokens[(self.at + count).min(self.tokens.len() - 1)]
    }

    fn is_at(&self, source: &str) -> bool {
        self.peek().source.eq_ignore_ascii_case(source)
    }

    fn accept(&mut self, source: &str) -> bool {
        let is_next = self.is_at(source);
        self.at += usize::from(is_next);
        is_next
    }

    /// What the next token stands for, if it is among these.
    fn accept_any<T: Copy>(&mut self, meanings: &[(&str, T)]) -> Option<T> {
        Some(meanings.iter().find(|it| self.accept(it.0))?.1)
    }

    fn expect(&mut self, source: &str) -> Result<()> {
        match self.accept(source) {
            true => Ok(()),
            false => Err(self.unexpected(&format!("`{source}`"))),
        }
    }

    fn mistake(&self, message: &str) -> Error {
        tokens::mistake(self.text, self.peek().start, message)
    }

    fn require(&self, holds: bool, message: &str) -> Result<()> {
        holds.then_some(()).ok_or_else(|| self.mistake(message))
    }

    fn unexpected(&self, expected: &str) -> Error {
        match self.peek().source {
            "" => self.mistake(&format!("expected {expected}, but the query ends")),
            word if LEFT_OUT.contains(&word) => unsupported(format!("`{word}`")),
            other => self.mistake(&format!("expected {expected}, not `{other:.60}`")),
        }
    }

    /// What `inner` reads between parentheses.
    fn enclosed<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.require(self.depth < DEPTH_MAX, "parentheses nest over 20 deep")?;
        self.expect("(")?;
        self.depth += 1;
        let value = inner(self)?;
        self.depth -= 1;
        self.expect(")").map(|()| value)
    }

    /// One or more, with commas between them.
    fn listed<T>(&mut self, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.accept(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn name(&mut self) -> Result<String> {
        if self.peek().kind != Kind::Word {
            return Err(self.unexpected("a label's name"));
        }
        self.at += 1;
        Ok(self.tokens[self.at - 1].source.to_owned())
    }

    fn is_at_string(&self) -> bool {
        matches!(self.peek().kind, Kind::String(_))
    }

    fn string(&mut self) -> Result<String> {
        let Kind::String(string) = self.peek().kind.clone() else {
            return Err(self.unexpected("a string"));
        };
        self.at += 1;
        Ok(string)
    }

    /// What `read` makes of the next number, with its sign and its unit.
    fn literal<T>(&mut self, expected: &str, read: impl Fn(&str) -> Option<T>) -> Result<T> {
        let sign = self
            .accept_any(&[("-", "-"), ("+", "")])
            .unwrap_or_default();
        let token = Some(self.peek()).filter(|it| it.kind == Kind::Number);
        let value = token.and_then(|it| read(&[sign, it.source].concat()));
        let value = value.ok_or_else(|| self.unexpected(expected))?;
        self.at += 1;
        Ok(value)
    }

    fn number(&mut self) -> Result<f64> {
        self.literal("a number", values::number)
    }

    fn duration(&mut self) -> Result<Nanos> {
        self.literal("a duration of at most 50 years", |text| {
            values::duration(text, true).filter(|it| (-DURATION_MAX..=DURATION_MAX).contains(it))
        })
    }
}
