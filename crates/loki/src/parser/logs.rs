//! Stream selectors and pipelines.

use itertools::Itertools;
use stratum_logql::{
    Assignment, Comparison, ERROR, ERROR_DETAILS, Filter, Item, LineFilter, Matcher, Program,
    Result, Stage, Unit, Wanted, unsupported, values,
};

use super::{DEPTH_MAX, Parser, dots, tokens::Kind};
use crate::{predicates::accepts, query::Logs};

/// With whether each takes a regular expression, and whether it is negated.
const MATCHERS: [(&str, (bool, bool)); 4] = [
    ("=", (false, false)),
    ("!=", (false, true)),
    ("=~", (true, false)),
    ("!~", (true, true)),
];
const LINE_FILTERS: [(&str, (bool, bool)); 4] = [
    ("|=", (false, false)),
    ("!=", (false, true)),
    ("|~", (true, false)),
    ("!~", (true, true)),
];
pub const COMPARISONS: [(&str, Comparison); 6] = [
    ("==", Comparison::Equal),
    ("!=", Comparison::NotEqual),
    ("<", Comparison::Below),
    ("<=", Comparison::AtMost),
    (">", Comparison::Above),
    (">=", Comparison::AtLeast),
];
const CONVERSIONS: [(&str, Unit); 3] = [
    ("duration", Unit::Duration),
    ("duration_seconds", Unit::Duration),
    ("bytes", Unit::Bytes),
];
/// The letters that the unit of a size may have in a query.
const SIZE_LETTERS: &str = "BikKMGTP";

impl Parser<'_> {
    pub(super) fn logs(&mut self) -> Result<Logs> {
        let mut logs = match self.is_at("(") {
            true => self.enclosed(Self::logs)?,
            false => self.selector()?,
        };
        self.add_stages(&mut logs)?;
        Ok(logs)
    }

    /// Compiles them, for the mistakes within their strings.
    pub(super) fn check(&self, logs: &Logs, may_unwrap: bool) -> Result<()> {
        if let Some(at) = (logs.stages.iter()).position(|it| matches!(it, Stage::Unwrap(..))) {
            self.require(may_unwrap, "`unwrap` does not go with this query")?;
            let are_filters =
                (logs.stages[at + 1..].iter()).all(|it| matches!(it, Stage::Filter(_)));
            self.require(are_filters, "only label filters can follow `unwrap`")?;
        }
        Program::new(&logs.task(Wanted::Nothing), self.regexes).map(drop)
    }

    fn selector(&mut self) -> Result<Logs> {
        self.expect("{")?;
        let selector = self.listed(|it| it.matcher().map(dots::with_any_dot))?;
        self.expect("}")?;
        let accepts_empty = selector.iter().map(|it| accepts(it, "", self.regexes));
        self.require(
            accepts_empty.collect::<Result<Vec<_>>>()?.contains(&false) || self.may_select_all,
            r#"a selector needs a matcher that an empty value does not pass, such as app=~".+""#,
        )?;
        Ok(Logs {
            selector,
            ..Logs::default()
        })
    }

    fn matcher(&mut self) -> Result<Matcher> {
        let name = self.name()?;
        let kind = self.accept_any(&MATCHERS);
        let (is_regex, is_negated) =
            kind.ok_or_else(|| self.unexpected("`=`, `!=`, `=~` or `!~`"))?;
        let value = self.string()?;
        if name == ERROR_DETAILS && !value.is_empty() {
            return Err(unsupported("a test of the wording of `__error_details__`"));
        }
        Ok(Matcher {
            name,
            value,
            is_regex,
            is_negated,
        })
    }

    pub(super) fn add_stages(&mut self, logs: &mut Logs) -> Result<()> {
        loop {
            logs.stages.push(if self.accept("|") {
                self.stage()?
            } else if let Some((is_regex, is_negated)) = self.accept_any(&LINE_FILTERS) {
                let mut alternatives = vec![self.string()?];
                while self.accept("or") {
                    alternatives.push(self.string()?);
                }
                Stage::Line(LineFilter {
                    alternatives,
                    is_regex,
                    is_negated,
                })
            } else if self.is_at("|>") || self.is_at("!>") {
                return Err(unsupported(format!(
                    "the line filter `{}`",
                    self.peek().source
                )));
            } else {
                return Ok(());
            });
        }
    }

    fn stage(&mut self) -> Result<Stage> {
        Ok(if self.is_at("unpack") || self.is_at("decolorize") {
            return Err(self.unexpected("a stage"));
        } else if self.accept("json") {
            Stage::Json(self.listed_fields()?)
        } else if self.accept("logfmt") {
            let flags = [("--strict", true), ("--keep-empty", false)];
            let flags = Vec::from_iter(std::iter::from_fn(|| self.accept_any(&flags)));
            Stage::Logfmt {
                listed: self.listed_fields()?,
                is_strict: flags.contains(&true),
                keeps_empty: flags.contains(&false),
            }
        } else if self.accept("pattern") {
            Stage::Pattern(self.string()?)
        } else if self.accept("regexp") {
            Stage::Regexp(self.string()?)
        } else if self.accept("line_format") {
            Stage::LineFormat(self.string()?)
        } else if self.accept("label_format") {
            let assignments = self.listed(Self::assignment)?;
            let names = assignments.iter().map(|it| &*it.0);
            let are_valid = names.chain([ERROR]).all_unique();
            self.require(
                are_valid,
                "`label_format` cannot set a label twice, or `__error__`",
            )?;
            Stage::LabelFormat(assignments)
        } else if self.accept("drop") {
            Stage::Drop(self.listed(Self::item)?)
        } else if self.accept("keep") {
            Stage::Keep(self.listed(Self::item)?)
        } else if self.accept("unwrap") {
            if self.ahead(1).source != "(" {
                return Ok(Stage::Unwrap(self.name()?, Unit::Number));
            }
            let unit = self.accept_any(&CONVERSIONS);
            let unit = unit.ok_or_else(|| self.unexpected("`duration` or `bytes`"))?;
            Stage::Unwrap(self.enclosed(Self::name)?, unit)
        } else {
            let filter = self.filter()?;
            self.require(
                depth_of(&filter) <= 2 * (DEPTH_MAX + 1),
                "a filter's commas and parentheses nest over 20 deep",
            )?;
            Stage::Filter(filter)
        })
    }

    fn listed_fields(&mut self) -> Result<Vec<(String, String)>> {
        if self.peek().kind != Kind::Word {
            return Ok(Vec::new());
        }
        self.listed(|parser| {
            let name = parser.name()?;
            match parser.accept("=") {
                true => Ok((name, parser.string()?)),
                false => Ok((name.clone(), name)),
            }
        })
    }

    fn assignment(&mut self) -> Result<(String, Assignment)> {
        let name = self.name()?;
        self.expect("=")?;
        match self.is_at_string() {
            true => Ok((name, Assignment::Template(self.string()?))),
            false => Ok((name, Assignment::Rename(self.name()?))),
        }
    }

    fn item(&mut self) -> Result<Item> {
        match MATCHERS.iter().any(|it| it.0 == self.ahead(1).source) {
            true => self.matcher().map(dots::with_any_dot).map(Item::Matching),
            false => self.name().map(Item::Name),
        }
    }

    /// `and` binds more tightly than `or`. A comma or a space is an `and` too, but of the one test before it and all
    /// that follows it. So `a or b, c or d` is `a or (b and (c or d))`.
    fn filter(&mut self) -> Result<Filter> {
        let mut lists = vec![self.alternatives()?];
        while self.accept(",") || self.is_at("(") || self.peek().kind == Kind::Word {
            lists.push(self.alternatives()?);
        }
        let filter = lists.into_iter().rev().fold(None, |following, mut list| {
            let last = list.last_mut().expect("it has an alternative");
            match following {
                Some(Filter::All(parts)) => last.extend(parts),
                other => last.extend(other),
            }
            let list = list.into_iter().map(|it| joined(it, Filter::All));
            Some(joined(list.collect(), Filter::Any))
        });
        Ok(filter.expect("there is a list"))
    }

    /// Those that `or` parts, each with the tests that `and` parts.
    fn alternatives(&mut self) -> Result<Vec<Vec<Filter>>> {
        let (mut all, mut tests) = (Vec::new(), Vec::new());
        loop {
            tests.push(self.label_test()?);
            if !self.accept("and") {
                all.push(std::mem::take(&mut tests));
                if !self.accept("or") {
                    return Ok(all);
                }
            }
        }
    }

    fn label_test(&mut self) -> Result<Filter> {
        if self.is_at("(") {
            return self.enclosed(Self::filter);
        }
        if matches!(self.ahead(2).kind, Kind::String(_)) {
            return self.matcher().map(dots::of_label_filter).map(Filter::Text);
        }
        let name = self.name()?;
        let is_error = [ERROR, ERROR_DETAILS].contains(&&*name);
        self.require(!is_error, "an error can only be compared with a string")?;
        let comparison = (self.accept_any(&COMPARISONS))
            .or_else(|| self.accept("=").then_some(Comparison::Equal))
            .ok_or_else(|| self.unexpected("a comparison"))?;
        let (bound, unit) = self.literal("a string, a number, a duration or a size", bound)?;
        Ok(Filter::Amount(name, comparison, bound, unit))
    }
}

fn joined(parts: Vec<Filter>, join: fn(Vec<Filter>) -> Filter) -> Filter {
    <[_; 1]>::try_from(parts).map_or_else(join, |[only]| only)
}

fn depth_of(filter: &Filter) -> usize {
    match filter {
        Filter::All(parts) | Filter::Any(parts) => {
            1 + parts.iter().map(depth_of).max().unwrap_or(0)
        }
        Filter::Text(_) | Filter::Amount(..) => 0,
    }
}

/// Its form says how the label is to be read.
fn bound(literal: &str) -> Option<(f64, Unit)> {
    let unit = literal.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
    let size =
        || values::size(literal).filter(|_| unit.chars().all(|it| SIZE_LETTERS.contains(it)));
    (values::number(literal).map(|it| (it, Unit::Number)))
        .or_else(|| values::duration(literal, true).map(|it| (values::seconds(it), Unit::Duration)))
        .or_else(|| size().map(|it| (it, Unit::Bytes)))
}
