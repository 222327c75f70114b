//! Matchers and line filters as predicates of stored columns, which indexes and summaries can judge.
//!
//! Invariant: each passes the rows that `stratum_logql::stored` and the stage would. That holds for a label if the
//! key that gives it, in each row, is among its usual spellings.

use stratum_logql::{
    LineFilter, Matcher, Result,
    re2::{self, Regex},
    stored::{self, DETECTED_LEVEL, PUSHED_HOST, PUSHED_KEYS, PUSHED_LINE, SERVICE_NAME},
};
use stratum_model::Level;
use stratum_plan::{
    AttributeMap, Comparison, Fixed, Pattern, Predicate, RegexBudget, Scalar, like,
};

/// A longer list of values is left to its regular expression.
const LISTED_VALUES_MAX: usize = 200;

/// A column that may have a label's value.
pub struct Source {
    value: Scalar,
    /// The rows in which it counts.
    guard: Predicate,
    /// An empty value of a stream is no label.
    is_of_stream: bool,
}

impl Source {
    /// In the order in which they win.
    pub fn of_stream(name: &str) -> Vec<Self> {
        let source = |value: Scalar| Self {
            guard: match value.is(Fixed::Host) {
                true => was_sent(PUSHED_HOST),
                false => Predicate::TRUE,
            },
            value,
            is_of_stream: true,
        };
        match name {
            SERVICE_NAME => vec![source(Fixed::Service.into())],
            DETECTED_LEVEL => vec![source(Fixed::Level.into())],
            _ => (stored::spellings(name).iter())
                .map(|key| source(Scalar::attribute(AttributeMap::Resource, key)))
                .collect(),
        }
    }

    /// Those that follow the stream's, for a name that has one spelling.
    pub fn of_metadata(name: &str) -> Vec<Self> {
        let source = |value, guard| Self {
            value,
            guard,
            is_of_stream: false,
        };
        let columns = stored::METADATA_COLUMNS
            .into_iter()
            .filter(|it| it.name() == name);
        let columns = columns.map(|it| source(it.into(), is_null(attribute(PUSHED_KEYS))));
        let own = source(attribute(name), was_sent(&stored::listed_key(name)));
        [own].into_iter().chain(columns).collect()
    }

    /// The rows that have the label here.
    pub fn has_label(&self) -> Predicate {
        let value = self.value.clone();
        let is_there = match self.is_of_stream {
            true => Predicate::Compare(value, Comparison::NotEqual, "".into()),
            false => Predicate::Exists(value),
        };
        Predicate::all([self.guard.clone(), is_there])
    }
}

pub fn attribute(key: &str) -> Scalar {
    Scalar::attribute(AttributeMap::Attributes, key)
}

pub fn is_null(value: Scalar) -> Predicate {
    not_true(Predicate::Exists(value))
}

pub fn not_true(predicate: Predicate) -> Predicate {
    Predicate::NotTrue(predicate.into())
}

fn was_sent(listed_key: &str) -> Predicate {
    let is_listed = Pattern::Regex(format!("(?:^|,){}(?:,|$)", re2::escape(listed_key)));
    let keys = attribute(PUSHED_KEYS);
    Predicate::any([is_null(keys.clone()), Predicate::Matches(keys, is_listed)])
}

/// Whether a label with this value passes.
pub fn accepts(matcher: &Matcher, value: &str, regexes: &RegexBudget) -> Result<bool> {
    let matches = match matcher.is_regex {
        true => Regex::for_matching(&re2::translate_anchored(&matcher.value)?, regexes)?
            .is_match(value, &|| Ok(()))?,
        false => matcher.value == value,
    };
    Ok(matches != matcher.is_negated)
}

/// The rows that have the label in none of these.
pub fn lacks(sources: &[Source]) -> Predicate {
    Predicate::all(sources.iter().map(|it| not_true(it.has_label())))
}

/// The rows that pass, if the label is the first of these that a row has.
pub fn of_matcher(
    matcher: &Matcher,
    sources: &[Source],
    regexes: &RegexBudget,
) -> Result<Predicate> {
    if matcher.name == DETECTED_LEVEL {
        return of_level(matcher, regexes);
    }
    // The test is turned so that it fails an empty value, and so a missing one.
    let accepts_missing = accepts(matcher, "", regexes)?;
    let listed = match matcher.is_regex {
        true => re2::listed_texts(&matcher.value).filter(|it| it.len() <= LISTED_VALUES_MAX),
        false => Some(vec![matcher.value.clone()]),
    };
    let regex = || re2::translate_anchored(&matcher.value).map(Pattern::Regex);
    let mut choices = Vec::new();
    for (number, Source { value, guard, .. }) in sources.iter().enumerate() {
        let mut test = match &listed {
            Some(texts) => Predicate::any(
                texts
                    .iter()
                    .map(|it| Predicate::equals(value.clone(), &**it)),
            ),
            None => Predicate::Matches(value.clone(), regex()?),
        };
        if matcher.is_negated != accepts_missing {
            test = Predicate::Not(test.into());
        }
        choices.push(Predicate::all([
            test,
            guard.clone(),
            lacks(&sources[..number]),
        ]));
    }
    let passes = Predicate::any(choices);
    Ok(if accepts_missing {
        not_true(passes)
    } else {
        passes
    })
}

fn of_level(matcher: &Matcher, regexes: &RegexBudget) -> Result<Predicate> {
    let mut choices = Vec::new();
    for level in Level::ALL {
        if accepts(matcher, &level.name().to_lowercase(), regexes)? {
            choices.push(Predicate::equals(Fixed::Level, level.name()));
        }
    }
    if accepts(matcher, stored::UNKNOWN_LEVEL, regexes)? {
        choices.push(is_null(Fixed::Level.into()));
    }
    Ok(Predicate::any(choices))
}

/// For a line as it is stored.
pub fn of_line_filter(filter: &LineFilter, regexes: &RegexBudget) -> Result<Predicate> {
    if filter.alternatives.iter().any(String::is_empty) {
        return Ok(if filter.is_negated {
            Predicate::FALSE
        } else {
            Predicate::TRUE
        });
    }
    let (mut patterns, mut accepts_empty) = (Vec::new(), false);
    for text in &filter.alternatives {
        patterns.push(if filter.is_regex {
            let regex = re2::translate(text)?;
            accepts_empty |= Regex::for_matching(&regex, regexes)?.is_match("", &|| Ok(()))?;
            Pattern::Regex(regex)
        } else {
            Pattern::Like(like(["", text, ""]))
        });
    }
    let is_in = |text: Scalar| {
        Predicate::any(
            patterns
                .iter()
                .map(|it| Predicate::Matches(text.clone(), it.clone())),
        )
    };
    let has_no_body = accepts_empty.then(|| is_null(Fixed::Body.into()));
    let in_body = Predicate::any([is_in(Fixed::Body.into())].into_iter().chain(has_no_body));
    let found = Predicate::any([
        is_in(attribute(PUSHED_LINE)),
        Predicate::all([is_null(attribute(PUSHED_LINE)), in_body]),
    ]);
    Ok(if filter.is_negated {
        not_true(found)
    } else {
        found
    })
}

/// The columns that tell which of these has the label, and its value.
pub fn columns_of(sources: &[Source]) -> impl Iterator<Item = Scalar> {
    let of_one = |it: &Source| {
        [&it.value]
            .into_iter()
            .chain(it.guard.leaves())
            .cloned()
            .collect::<Vec<_>>()
    };
    sources.iter().flat_map(of_one)
}
