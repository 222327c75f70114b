//! The steps that may follow a filter.
//!
//! ```text
//! step    = "parse" ("json" | "logfmt" | "quoted" "as" names | /regex/)
//!         | "where" filter
//!         | "stats" measure ("," measure)* ("by" call ("," call)*)?
//!         | "sort" "-"? name ("," "-"? name)*
//!         | "limit" number
//!         | "fields" names
//! call    = name ("(" name? ")")? ("as" name)?
//! ```

use super::{Parser, Scope};
use crate::{
    mistake::{Mistake, Result},
    quantity,
    syntax::{Call, Name, Step, StepKind},
};

const KEYWORDS: [&str; 6] = ["parse", "where", "stats", "sort", "limit", "fields"];
/// Of the steps of a query, and of the items of one step.
const ITEMS_MAX: usize = 32;

/// In bytes, where each `|` is that a step's name follows.
pub(crate) fn step_starts(text: &str) -> impl Iterator<Item = usize> {
    let starts_step = |at: &usize| {
        let word = text[at + 1..].split_whitespace().next();
        word.is_some_and(|it| KEYWORDS.contains(&it))
    };
    text.match_indices('|').map(|it| it.0).filter(starts_step)
}

impl Parser<'_> {
    /// A `|` within a word is part of it, as in a pasted `a|b`, unless a step's name follows.
    pub(super) fn sees_pipe(&self) -> bool {
        if !self.sees("|") {
            return false;
        }
        let spaces = self.text[self.at + 1..]
            .iter()
            .take_while(|it| it.is_whitespace())
            .count();
        let rest = Parser {
            at: self.at + 1 + spaces,
            ..*self
        };
        let stands_alone = (self.at == 0 || self.text[self.at - 1].is_whitespace())
            && (spaces > 0 || rest.peek(0).is_none());
        stands_alone || KEYWORDS.iter().any(|keyword| rest.sees_keyword(keyword))
    }

    /// To the end of the text.
    pub(super) fn steps(&mut self) -> Result<Vec<Step>> {
        let mut steps = Vec::new();
        while let Some(next) = self.skip_spaces() {
            if next == ')' {
                return Err(self.stray_bracket());
            } else if !self.take("|") {
                return Err(self.expected("a comma, or a | and the next step"));
            } else if steps.len() == ITEMS_MAX {
                return Err(self.expected(&format!("the end: a query may have {ITEMS_MAX} steps")));
            }
            steps.push(self.step()?);
        }
        Ok(steps)
    }

    fn step(&mut self) -> Result<Step> {
        self.skip_spaces();
        let start = self.at;
        let keyword = self.take_while(char::is_alphabetic);
        let at = start..self.at;
        self.skip_spaces();
        let kind = match keyword.as_str() {
            "parse" => self.parse_step()?,
            "where" => StepKind::Where(self.any(Scope::OUTERMOST)?),
            "stats" => {
                let measures = self.list(Self::measurement)?;
                self.is_after_stats = true;
                let groups = if self.take_word("by") {
                    self.list(Self::call)?
                } else {
                    Vec::new()
                };
                StepKind::Stats { measures, groups }
            }
            "sort" => StepKind::Sort(self.list(|parser| {
                let is_negated = parser.take("-");
                let name = parser.column_name()?;
                let is_descending = !parser.take_word("asc") && parser.take_word("desc");
                Ok((name, is_negated || is_descending))
            })?),
            "limit" => match self.take_while(|it| it.is_ascii_digit()).parse() {
                Ok(limit @ 1..) => StepKind::Limit(limit),
                _ => return Err(self.expected("a number of rows, such as 10")),
            },
            "fields" => StepKind::Fields(self.list(Self::column_name)?),
            _ => {
                let steps = KEYWORDS.join(", ");
                let message =
                    format!("after a | comes one of {steps}; to search for a |, put it in quotes");
                return Err(Mistake::new(at, message));
            }
        };
        Ok(Step {
            kind,
            at,
            end: self.at,
        })
    }

    fn parse_step(&mut self) -> Result<StepKind> {
        let start = self.at;
        if self.take_word("json") {
            Ok(StepKind::ParseJson)
        } else if self.take_word("logfmt") {
            Ok(StepKind::ParseLogfmt)
        } else if let Some(text) = self.between_slashes() {
            Ok(StepKind::ParseRegex(Name {
                text: self.checked_regex(start, text)?,
                at: start..self.at,
            }))
        } else if self.sees("\"") {
            let pattern = Name {
                text: self.quoted()?,
                at: start..self.at,
            };
            if !self.take_word("as") {
                return Err(self.expected("`as`, and a name for each *"));
            }
            Ok(StepKind::ParsePattern(pattern, self.list(Self::name)?))
        } else {
            Err(self.expected("json, logfmt, a \"pattern with *\" or a /regular expression/"))
        }
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = Vec::new();
        loop {
            self.skip_spaces();
            items.push(item(self)?);
            if self.skip_spaces() != Some(',') {
                return Ok(items);
            } else if items.len() == ITEMS_MAX {
                return Err(self.expected(&format!("the end: a list may have {ITEMS_MAX} items")));
            }
            self.at += 1;
        }
    }

    fn call(&mut self) -> Result<Call> {
        let call = self.call_without_alias()?;
        let alias = self.alias()?;
        Ok(Call { alias, ..call })
    }

    pub(super) fn alias(&mut self) -> Result<Option<Name>> {
        self.take_word("as").then(|| self.name()).transpose()
    }

    pub(super) fn call_without_alias(&mut self) -> Result<Call> {
        let (name, mut argument) = (self.name()?, None);
        let has_brackets = self.take("(");
        if has_brackets {
            if self.skip_spaces() != Some(')') && !self.take("*") {
                argument = Some(self.name()?);
            }
            self.skip_spaces();
            if !self.take(")") {
                return Err(self.expected("a closing bracket"));
            }
        }
        Ok(Call {
            name,
            has_brackets,
            argument,
            alias: None,
        })
    }

    /// A field's name, or a measure as it was written, such as `p99(duration)`.
    fn column_name(&mut self) -> Result<Name> {
        let Name { text, at } = self.name()?;
        Ok(Name {
            text: text + &self.take_argument(),
            at: at.start..self.at,
        })
    }

    /// The brackets after a measure's name, if there are any and a measure may stand here.
    pub(super) fn take_argument(&mut self) -> String {
        let length = self.text[self.at..].iter().position(|&it| it == ')');
        let length = length
            .filter(|_| self.is_after_stats && self.sees("("))
            .map_or(0, |it| it + 1);
        self.at += length;
        String::from_iter(&self.text[self.at - length..self.at])
    }

    fn name(&mut self) -> Result<Name> {
        self.skip_spaces();
        let start = self.at;
        let text = match self.sees("\"") {
            true => self.quoted()?,
            false => self.take_while(|it| !it.is_whitespace() && !"()\",|".contains(it)),
        };
        if self.at == start {
            return Err(self.expected("a name"));
        } else if self.text[start] != '"'
            && is_expression(&text, &String::from_iter(&self.text[..start]))
        {
            let message = "a step takes a field's name, not a condition or a sum: filter first, count with count_if(…), or use SQL. If this is a name, put it in quotes";
            return Err(Mistake::new(start..self.at, message));
        }
        Ok(Name {
            text,
            at: start..self.at,
        })
    }

    fn take_word(&mut self, word: &str) -> bool {
        self.skip_spaces();
        let is_whole = self
            .peek(word.len())
            .is_none_or(|next| !super::continues_name(next));
        is_whole && (self.take(word) || self.take(&word.to_ascii_uppercase()))
    }

    pub(super) fn expected(&self, what: &str) -> Mistake {
        let length = self.text[self.at..]
            .iter()
            .take_while(|it| !it.is_whitespace())
            .count();
        Mistake::new(self.at..self.at + length, format!("expected {what}"))
    }
}

/// Taken for a name that no row has, `level:error` would be counted as 0, and `bytes/1024` summed
/// as NULL. Keys do have colons and slashes, as in `aws:region` and `k8s.io/name`. So a colon is
/// refused only in the measures with which other languages count the rows that meet a condition.
fn is_expression(name: &str, before: &str) -> bool {
    let before = before.replace(char::is_whitespace, "").to_ascii_lowercase();
    let may_count = ["count(", "sum(", "avg("]
        .iter()
        .any(|it| before.ends_with(it));
    let divisor = name.rsplit_once('/').map(|it| it.1);
    name.contains(['<', '>', '=', '*', '+'])
        || may_count && name.contains(':')
        || before.ends_with('(') && divisor.and_then(quantity::number).is_some()
}
