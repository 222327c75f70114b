//! Compiles stages, and passes an entry through them from left to right.

use std::collections::BTreeSet;

use itertools::Itertools;
use stratum_extract::RegexBudget;

use crate::{
    captures::Pattern,
    entry::{ERROR, ERROR_DETAILS, Entry, label_name},
    error::{Allowance, Check, Error, Result, unsupported},
    json, logfmt,
    re2::{self, Regex},
    syntax::{Assignment, Comparison, Filter, Item, Matcher, Stage, Unit},
    template::Template,
};

/// A [`Stage`] that is ready to run.
#[derive(Debug)]
pub(crate) enum Step {
    Line(Vec<TextTest>, bool),
    Filter(LabelTest),
    Json,
    JsonPaths(Vec<(String, Vec<json::Step<'static>>)>),
    Logfmt {
        listed: Vec<(String, String)>,
        is_strict: bool,
        keeps_empty: bool,
    },
    Pattern(Pattern),
    Regexp(Regex),
    LineFormat(Template),
    LabelFormat(Vec<(String, Source)>),
    /// The labels that are listed go, or else all others.
    Remove(Vec<(String, Option<LabelTest>)>, bool),
    Unwrap(String, Unit),
}

#[derive(Debug)]
pub(crate) enum Source {
    Label(String),
    Template(Template),
}

#[derive(Debug)]
pub(crate) enum TextTest {
    Equals(String),
    Contains(String),
    Matches(Regex),
}

#[derive(Debug)]
pub(crate) enum LabelTest {
    All(Vec<LabelTest>),
    Any(Vec<LabelTest>),
    /// With whether it is negated.
    Text(String, TextTest, bool),
    Amount(String, Comparison, f64, Unit),
}

/// Compiles the parts of one task, and notes what they read.
pub(crate) struct Compiler<'a> {
    pub regexes: &'a RegexBudget,
    pub names: BTreeSet<String>,
    pub reads_line: bool,
}

impl Compiler<'_> {
    pub fn matcher(&mut self, matcher: &Matcher) -> Result<LabelTest> {
        let test = match matcher.is_regex {
            true => self.regex(&re2::translate_anchored(&matcher.value)?)?,
            false => TextTest::Equals(matcher.value.clone()),
        };
        let name = self.read(&matcher.name);
        Ok(LabelTest::Text(name, test, matcher.is_negated))
    }

    pub fn stage(&mut self, stage: &Stage) -> Result<Step> {
        use Stage::{Json, Line, Logfmt, Regexp};
        self.reads_line |= matches!(
            stage,
            Line(_) | Json(_) | Logfmt { .. } | Stage::Pattern(_) | Regexp(_)
        );
        Ok(match stage {
            Line(filter) => {
                let tests = filter.alternatives.iter().map(|it| match filter.is_regex {
                    true => self.regex(&re2::translate(it)?),
                    false => Ok(TextTest::Contains(it.clone())),
                });
                Step::Line(tests.try_collect()?, filter.is_negated)
            }
            Stage::Filter(filter) => Step::Filter(self.filter(filter)?),
            Json(listed) if listed.is_empty() => Step::Json,
            Json(listed) => {
                let paths =
                    (listed.iter()).map(|it| json::path(&it.1).map(|path| (it.0.clone(), path)));
                Step::JsonPaths(paths.try_collect()?)
            }
            &Logfmt {
                ref listed,
                is_strict,
                keeps_empty,
            } => Step::Logfmt {
                listed: listed.clone(),
                is_strict,
                keeps_empty,
            },
            Stage::Pattern(source) => Step::Pattern(Pattern::new(source)?),
            Regexp(source) => {
                let regex = Regex::for_groups(&re2::translate(source)?, self.regexes)?;
                if regex.names().flatten().next().is_none() {
                    return Err(Error::invalid("`regexp` needs a named group"));
                }
                Step::Regexp(regex)
            }
            Stage::LineFormat(source) => Step::LineFormat(self.template(source)?),
            Stage::LabelFormat(assignments) => Step::LabelFormat(self.assignments(assignments)?),
            Stage::Drop(items) | Stage::Keep(items) => {
                let tests = items.iter().map(|item| match item {
                    Item::Name(name) => Ok((name.clone(), None)),
                    Item::Matching(it) => {
                        self.matcher(it).map(|test| (it.name.clone(), Some(test)))
                    }
                });
                Step::Remove(tests.try_collect()?, matches!(stage, Stage::Drop(_)))
            }
            Stage::Unwrap(name, unit) => Step::Unwrap(self.read(name), *unit),
        })
    }

    fn assignments(
        &mut self,
        assignments: &[(String, Assignment)],
    ) -> Result<Vec<(String, Source)>> {
        let (mut compiled, mut changed) = (Vec::new(), BTreeSet::new());
        for (name, assignment) in assignments {
            let source = match assignment {
                Assignment::Rename(old) => {
                    changed.insert(old);
                    Source::Label(self.read(old))
                }
                Assignment::Template(source) => {
                    let template = self.template(source)?;
                    if template.fields.iter().any(|it| changed.contains(it)) {
                        let form = "a template that reads a label which its own `label_format` has changed";
                        return Err(unsupported(form));
                    }
                    Source::Template(template)
                }
            };
            changed.insert(name);
            compiled.push((name.clone(), source));
        }
        Ok(compiled)
    }

    fn filter(&mut self, filter: &Filter) -> Result<LabelTest> {
        let mut each = |parts: &[Filter]| parts.iter().map(|it| self.filter(it)).try_collect();
        Ok(match filter {
            Filter::All(parts) => LabelTest::All(each(parts)?),
            Filter::Any(parts) => LabelTest::Any(each(parts)?),
            Filter::Text(matcher) => self.matcher(matcher)?,
            Filter::Amount(name, comparison, bound, unit) => {
                LabelTest::Amount(self.read(name), *comparison, *bound, *unit)
            }
        })
    }

    fn regex(&self, translated: &str) -> Result<TextTest> {
        Regex::for_matching(translated, self.regexes).map(TextTest::Matches)
    }

    fn template(&mut self, source: &str) -> Result<Template> {
        let template = Template::new(source, self.regexes)?;
        self.names.extend(template.fields.iter().cloned());
        self.reads_line |= template.reads_line;
        Ok(template)
    }

    fn read(&mut self, name: &str) -> String {
        self.names.insert(name.to_owned());
        name.to_owned()
    }
}

impl TextTest {
    fn holds(&self, text: &str, check: Check) -> Result<bool> {
        match self {
            Self::Equals(other) => Ok(text == other),
            Self::Contains(part) => Ok(text.contains(part)),
            Self::Matches(regex) => regex.is_match(text, check),
        }
    }
}

impl LabelTest {
    /// The parts of a junction are tried only as far as they must be, since a comparison may mark an error.
    pub fn holds(&self, entry: &mut Entry, check: Check) -> Result<bool> {
        match self {
            Self::All(parts) | Self::Any(parts) => {
                let deciding = matches!(self, Self::Any(_));
                for part in parts {
                    if part.holds(entry, check)? == deciding {
                        return Ok(deciding);
                    }
                }
                Ok(!deciding)
            }
            Self::Text(name, test, is_negated) => {
                Ok(test.holds(entry.get(name).unwrap_or_default(), check)? != *is_negated)
            }
            Self::Amount(name, comparison, bound, unit) => {
                Ok(match entry.get(name).map(|it| unit.read(it)) {
                    None => false,
                    Some(Some(amount)) => comparison.holds(amount, *bound),
                    Some(None) => {
                        if entry.get(ERROR).is_none() {
                            entry.fail("LabelFilterErr", unreadable(*unit));
                        }
                        true
                    }
                })
            }
        }
    }
}

fn unreadable(unit: Unit) -> &'static str {
    match unit {
        Unit::Number => "a label is not a number",
        Unit::Duration => "a label is not a duration",
        Unit::Bytes => "a label is not a size",
    }
}

/// The passage of one entry.
pub(crate) struct Run<'a> {
    /// Parsers may leave out the labels that are not among these.
    pub names: Option<&'a BTreeSet<String>>,
    pub allowance: Allowance,
    pub check: Check<'a>,
}

impl Run<'_> {
    pub fn passes(&mut self, step: &Step, entry: &mut Entry) -> Result<bool> {
        let check = self.check;
        match step {
            Step::Line(tests, is_negated) => {
                for test in tests {
                    if test.holds(&entry.line, check)? {
                        return Ok(!is_negated);
                    }
                }
                return Ok(*is_negated);
            }
            Step::Filter(test) => return test.holds(entry, check),
            Step::LineFormat(template) => {
                entry.line = template.render(entry, &mut self.allowance, check)?.into();
            }
            Step::LabelFormat(assignments) => {
                for (name, source) in assignments {
                    let value = match source {
                        Source::Label(old) => entry.labels.remove(&**old).map(|it| it.1.into()),
                        Source::Template(it) => {
                            Some(it.render(entry, &mut self.allowance, check)?)
                        }
                    };
                    if let Some(value) = value {
                        entry.put(name.clone(), value);
                    }
                }
            }
            Step::Remove(items, drops_listed) => {
                let mut listed = BTreeSet::new();
                for (name, test) in items {
                    if test
                        .as_ref()
                        .map_or(Ok(true), |it| it.holds(entry, check))?
                    {
                        listed.insert(name.as_str());
                    }
                }
                entry.labels.retain(|name, _| match drops_listed {
                    true => !listed.contains(&**name),
                    false => listed.contains(&**name) || [ERROR, ERROR_DETAILS].contains(&&**name),
                });
            }
            Step::Unwrap(name, unit) => match entry.get(name).filter(|it| !it.is_empty()) {
                None => return Ok(false),
                Some(text) => match unit.read(text) {
                    Some(amount) => entry.unwrapped = amount,
                    None => entry.fail("SampleExtractionErr", unreadable(*unit)),
                },
            },
            parser => {
                let line = std::mem::take(&mut entry.line);
                self.parse(parser, &line, entry)?;
                entry.line = line;
            }
        }
        Ok(true)
    }

    fn parse(&mut self, parser: &Step, line: &str, entry: &mut Entry) -> Result<()> {
        let names = self.names;
        let mut extract = |key: &str, value: &str| {
            let name = label_name(key);
            if name == ERROR || names.is_none_or(|it| it.contains(&*name)) {
                entry.extract(&name, value);
            }
        };
        let not_json =
            |entry: &mut Entry| entry.fail("JSONParserErr", "the line is not a JSON object");
        match parser {
            Step::Json => {
                if !json::for_each_field(line, &mut self.allowance, &mut extract)? {
                    not_json(entry);
                }
            }
            // Loki looks only at the first character, and takes what it finds before any break.
            Step::JsonPaths(_) if line.is_empty() => {}
            Step::JsonPaths(_) if !line.trim_ascii_start().starts_with(['{', '[', '"']) => {
                not_json(entry)
            }
            Step::JsonPaths(paths) => {
                let mut found = Vec::new();
                for (name, path) in paths {
                    (self.check)()?;
                    found.push((name.as_str(), json::at(line, path, &mut self.allowance)?));
                }
                entry.extract_listed(found);
            }
            Step::Logfmt {
                listed,
                is_strict,
                keeps_empty,
            } => {
                let mut is_broken = false;
                let pairs = logfmt::pairs(line).take_while(|pair| {
                    is_broken = *is_strict && pair.is_none();
                    !is_broken
                });
                let pairs = Vec::from_iter(pairs.flatten());
                if listed.is_empty() {
                    let kept = pairs.iter().filter(|it| *keeps_empty || !it.1.is_empty());
                    kept.for_each(|(key, value)| extract(key, value));
                }
                let mut found = Vec::new();
                for (name, key) in listed {
                    let value = pairs.iter().find(|it| it.0 == key).map(|it| &*it.1);
                    self.allowance.spend(value.map_or(0, str::len))?;
                    found.push((name.as_str(), value.map(str::to_owned)));
                }
                entry.extract_listed(found);
                if is_broken {
                    entry.fail("LogfmtParserErr", "the line has a malformed pair");
                }
            }
            Step::Pattern(pattern) => pattern.for_each_capture(line, extract),
            Step::Regexp(regex) => {
                let groups = regex.groups(line, 1, self.check)?.into_iter().flatten();
                for (name, place) in regex.names().zip(groups) {
                    let Some(name) = name else { continue };
                    let value = &line[place.unwrap_or(0..0)];
                    self.allowance.spend(value.len())?;
                    extract(name, value);
                }
            }
            _ => unreachable!("it is a parser"),
        }
        Ok(())
    }
}
