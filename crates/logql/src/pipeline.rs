//! Compiles stages, and passes an entry through them from left to right.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Bound, ControlFlow},
};

use itertools::Itertools;
use stratum_extract::RegexBudget;

use crate::{
    captures::Pattern,
    entry::{Category, ERROR, ERROR_DETAILS, Entry, label_name},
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
        /// The labels to extract, by the name that their key makes.
        listed: BTreeMap<String, Vec<String>>,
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
    /// Those of them that Loki would tell its parsers to look for.
    pub required: BTreeSet<String>,
    pub reads_line: bool,
}

impl Compiler<'_> {
    pub fn matcher(&mut self, matcher: &Matcher) -> Result<LabelTest> {
        let test = match matcher.is_regex {
            true => self.regex(&re2::translate_anchored(&matcher.value)?)?,
            false => TextTest::Equals(matcher.value.clone()),
        };
        self.names.insert(matcher.name.clone());
        Ok(LabelTest::Text(
            matcher.name.clone(),
            test,
            matcher.is_negated,
        ))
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
                listed: (listed.iter())
                    .map(|(name, key)| (label_name(key).into_owned(), name.clone()))
                    .into_group_map()
                    .into_iter()
                    .collect(),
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
            Filter::Text(matcher) => {
                if !matcher.is_idle() {
                    self.read(&matcher.name);
                }
                self.matcher(matcher)?
            }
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
        template.fields.iter().for_each(|it| _ = self.read(it));
        self.reads_line |= template.reads_line;
        Ok(template)
    }

    fn read(&mut self, name: &str) -> String {
        self.names.insert(name.to_owned());
        self.required.insert(name.to_owned());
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
    /// A comparison may mark an error, so it matters that Loki tries every part of an `and`, but not of an `or`.
    pub fn holds(&self, entry: &mut Entry, check: Check) -> Result<bool> {
        match self {
            Self::All(parts) => {
                (parts.iter()).try_fold(true, |all, part| Ok(part.holds(entry, check)? && all))
            }
            Self::Any(parts) => {
                (parts.iter()).try_fold(false, |any, part| Ok(any || part.holds(entry, check)?))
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
    /// Parsers stop once stages have set all of these.
    pub required: Option<&'a BTreeSet<String>>,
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
                entry.labels.retain(|name, (category, _)| {
                    if !drops_listed && *category == Category::Derived {
                        // If it stays, the query has named it.
                        *category = Category::Metadata;
                    }
                    match drops_listed {
                        true => !listed.contains(&**name),
                        false => {
                            listed.contains(&**name) || [ERROR, ERROR_DETAILS].contains(&&**name)
                        }
                    }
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
        let mut sink = Sink {
            entry,
            names: self.names,
            required: self.required,
        };
        if sink.is_full() {
            return Ok(());
        }
        let not_json =
            |entry: &mut Entry| entry.fail("JSONParserErr", "the line is not a JSON object");
        match parser {
            Step::Json => {
                if json::read_fields(line, &mut self.allowance, &mut sink)?.is_err() {
                    not_json(entry);
                }
            }
            // Loki looks only at the first character, and takes what it finds before any break.
            Step::JsonPaths(_) if line.is_empty() => {}
            Step::JsonPaths(_) if !line.starts_with(['{', '[', '"']) => not_json(entry),
            Step::JsonPaths(paths) => {
                for (name, path) in paths {
                    (self.check)()?;
                    match json::at(line, path) {
                        Some(Ok(value)) => {
                            self.allowance.spend(value.len())?;
                            entry.extract_listed(name, &value);
                        }
                        Some(Err(json::Malformed)) => not_json(entry),
                        None => {}
                    }
                }
                paths.iter().for_each(|it| entry.fill_listed(&it.0));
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
                for (key, value) in pairs.flatten() {
                    if listed.is_empty() && (*keeps_empty || !value.is_empty()) {
                        sink.extract(key, &value);
                    }
                    for name in listed.get(&*label_name(key)).into_iter().flatten() {
                        self.allowance.spend(name.len() + value.len())?;
                        sink.entry.extract_listed(name, &value);
                    }
                    if sink.is_full() {
                        break;
                    }
                }
                listed
                    .values()
                    .flatten()
                    .for_each(|it| entry.fill_listed(it));
                if is_broken {
                    entry.fail("LogfmtParserErr", "the line has a malformed pair");
                }
            }
            Step::Pattern(pattern) => {
                pattern.for_each_capture(line, |name, value| sink.extract(name, value))
            }
            Step::Regexp(regex) => {
                let groups = regex.groups(line, 1, self.check)?.into_iter().flatten();
                for (name, place) in regex.names().zip(groups) {
                    let Some(name) = name else { continue };
                    let value = &line[place.unwrap_or(0..0)];
                    self.allowance.spend(value.len())?;
                    sink.extract(name, value);
                }
            }
            _ => unreachable!("it is a parser"),
        }
        Ok(())
    }
}

/// Takes what a parser finds. The names are those of [`Run`].
struct Sink<'a, 'e> {
    entry: &'a mut Entry<'e>,
    names: Option<&'a BTreeSet<String>>,
    required: Option<&'a BTreeSet<String>>,
}

impl Sink<'_, '_> {
    fn extract(&mut self, key: &str, value: &str) {
        let name = label_name(key);
        if name == ERROR || self.names.is_none_or(|it| it.contains(&*name)) {
            self.entry.extract(&name, value);
        }
    }

    fn is_full(&self) -> bool {
        self.required.is_some_and(|it| self.entry.has_written(it))
    }
}

impl json::Fields for Sink<'_, '_> {
    fn enters(&self, name: &str) -> bool {
        self.required.is_none_or(|required| {
            let mut later = required.range::<str, _>((Bound::Included(name), Bound::Unbounded));
            later.next().is_some_and(|it| it.starts_with(name))
        })
    }

    fn take(&mut self, name: &str, value: &str) -> ControlFlow<()> {
        self.extract(name, value);
        match self.is_full() {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }
}
