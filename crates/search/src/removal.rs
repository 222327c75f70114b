//! Reads what people type in order to remove records: the search of a purge or a retention rule, and a
//! retention. A slip there cannot be undone, so whatever may not mean what it seems to is refused.

use std::time::Duration;

use stratum_model::Signal;
use stratum_plan::{EVERY_KEY, Predicate};

use crate::{
    Search,
    mistake::{Mistake, Result},
    syntax::{Form, Query, Statement, Step, StepKind, Term},
    vagueness::is_vague,
};

const EMPTY: &str = "this is empty or matches any text, or nearly, as an unset variable would leave it. To \
    remove every record write service:*, for any value of a field FIELD:*, and for an empty one FIELD:/^$/";
const DAY: Duration = Duration::from_hours(24);

impl Search {
    /// A search whose [predicate](Self::predicate) alone tells which rows it finds: terms, `parse` and `where`.
    pub fn for_removal(signal: Signal, text: &str) -> Result<Self> {
        let search = Self::compile(signal, text)?;
        let statement = &search.statement;
        let mut filters = Vec::new();
        for step in &statement.steps {
            match &step.kind {
                StepKind::Where(filter) => filters.push(filter),
                StepKind::ParseJson
                | StepKind::ParseLogfmt
                | StepKind::ParsePattern(..)
                | StepKind::ParseRegex(_) => {}
                _ => {
                    let message =
                        "a search that removes records takes no step but `parse` and `where`";
                    return Err(Mistake::new(step.at.clone(), message));
                }
            }
        }
        if filters.is_empty() || !text.trim_start_matches([' ', '*']).starts_with('|') {
            filters.push(&statement.filter);
        }
        let checked = filters.into_iter().try_for_each(check);
        checked.map_err(|message| Mistake::new(0..text.chars().count(), message))?;
        match search.possible_lists()[0].first() {
            Some(list) => Err(list.mistake.clone()),
            None => Ok(search),
        }
    }

    /// The parts of a search for removal, any of which may be what it is after. Some have no values, as `password:*`.
    pub fn sought(&self) -> Vec<Sought> {
        let Statement { filter, steps, .. } = &self.statement;
        let of_part = |part: &Query, steps: &[Step], at: Option<&Step>| {
            let mut statement = Statement {
                filter: part.clone(),
                steps: steps.to_vec(),
                ..self.statement.clone()
            };
            (statement.steps).retain(|it| !matches!(it.kind, StepKind::Where(_)));
            if let Some(step) = at {
                let filter = std::mem::replace(&mut statement.filter, Query::All(Vec::new()));
                (statement.steps).push(Step {
                    kind: StepKind::Where(filter),
                    ..step.clone()
                });
            }
            let search = Self::of(self.signal(), self.text(), statement);
            search.map_or(Predicate::TRUE, |it| it.predicate().clone())
        };
        let later = steps
            .iter()
            .enumerate()
            .filter_map(|(at, step)| match &step.kind {
                StepKind::Where(filter) => Some((filter, &steps[..at], Some(step))),
                _ => None,
            });
        let (mut parts, mut other_values) = (Vec::new(), Vec::new());
        for (filter, before, step) in later.chain([(filter, &[][..], None)]) {
            let typed = filter.typed_parts();
            let typed_values = Vec::from_iter(typed.iter().flat_map(|it| values_of(it)));
            other_values.extend(
                values_of(filter)
                    .into_iter()
                    .filter(|it| !typed_values.contains(it)),
            );
            let typed = typed.into_iter().map(|it| (values_of(it), it));
            parts.extend(typed.map(|(values, it)| (values, of_part(it, before, step))));
        }
        let all = Predicate::all(parts.iter().map(|it| it.1.clone()));
        let is_alone = parts.len() == 1;
        let sought = parts.into_iter().map(|(values, own)| Sought {
            values,
            spared: (!is_alone)
                .then(|| Predicate::all([own, Predicate::NotTrue(all.clone().into())])),
        });
        let line = (!other_values.is_empty()).then_some(Sought {
            values: other_values,
            spared: None,
        });
        sought.chain(line).collect()
    }
}

/// A part of a search that all its records match.
pub struct Sought {
    pub values: Vec<String>,
    /// The records that match it, and that the other such parts keep from removal. `None` if it stands alone.
    pub spared: Option<Predicate>,
}

/// Services, levels and what is ruled out are none.
fn values_of(query: &Query) -> Vec<String> {
    match query {
        Query::All(parts) | Query::Any(parts) => parts.iter().flat_map(values_of).collect(),
        Query::Term(term) if !matches!(term.field.as_deref(), Some("service" | "level")) => {
            let value = term.value.trim_matches('*');
            Vec::from_iter((!value.is_empty()).then(|| value.to_owned()))
        }
        Query::Term(_) | Query::Not(_) | Query::Related(..) => Vec::new(),
    }
}

fn check(query: &Query) -> std::result::Result<(), &'static str> {
    match query {
        Query::All(parts) | Query::Any(parts) if parts.is_empty() => Err(EMPTY),
        Query::All(parts) | Query::Any(parts) => parts.iter().try_for_each(check),
        Query::Not(part) => check(part),
        Query::Term(term)
            if says_nothing(term) || term.unquoted().is_some_and(|it| says_nothing(&it)) =>
        {
            Err(EMPTY)
        }
        Query::Term(_) => Ok(()),
        Query::Related(..) => Err("a search that removes records takes no in_trace: or under:"),
    }
}

fn says_nothing(term: &Term) -> bool {
    let is_in_every_log =
        (term.field.as_deref()).is_none_or(|it| [EVERY_KEY, "body"].contains(&it));
    match term.form {
        // One star asks whether the field is there.
        Form::Word if term.value == "*" => is_in_every_log,
        // An empty regex is read as a word, which every URL has.
        Form::Word if term.value == "//" || term.value.ends_with("://") => true,
        Form::Word => term.value.trim().chars().all(|it| it == '*'),
        Form::Quoted => term.value.trim().is_empty(),
        Form::Regex => is_vague(&term.value),
    }
}

/// Whether it has an `m` with no hours or seconds beside it. Months that are read as minutes would expire
/// nearly every record.
pub fn is_ambiguous_retention(text: &str) -> bool {
    let has_unit = |unit| {
        text.split(|it: char| !it.is_alphabetic())
            .any(|it| it == unit)
    };
    has_unit("m") && !has_unit("h") && !has_unit("s")
}

/// Such as `30d`, `90min` or `6months`.
pub fn parse_retention(text: &str) -> std::result::Result<Duration, String> {
    match humantime::parse_duration(text).map_err(|it| it.to_string())? {
        Duration::ZERO => Err("a retention of zero would keep nothing".into()),
        _ if is_ambiguous_retention(text) => {
            Err("`m` could be minutes or months: write `min` or `months`".into())
        }
        retention => Ok(retention),
    }
}

/// As [`parse_retention`] takes it. Months and years are used only if it is whole ones.
pub fn format_retention(retention: Duration) -> String {
    let usual = humantime::format_duration(retention).to_string();
    if usual
        .split(' ')
        .all(|it| it.contains("year") || it.contains("month"))
    {
        return usual;
    }
    let days = retention.as_secs() / DAY.as_secs();
    let rest = retention - Duration::from_secs(days * DAY.as_secs());
    let mut text = humantime::format_duration(rest).to_string();
    if is_ambiguous_retention(&text) {
        text = text.replacen('m', "min", 1);
    }
    let unit = if days == 1 { "day" } else { "days" };
    match (days, rest) {
        (0, _) => text,
        (_, Duration::ZERO) => format!("{days}{unit}"),
        _ => format!("{days}{unit} {text}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_terms_that_say_something_may_remove_records() {
        let is_taken = |text: &&str| Search::for_removal(Signal::Logs, text).is_ok();
        let refused = [
            "",
            " ",
            "\"\"",
            "''",
            "*",
            "()",
            "*:\"\"",
            "*:*",
            "body:*",
            "user.id:",
            "user.id:\"\"",
            "service:a \"\"",
            "a OR \" \"",
            "/a|/",
            "body:/.*/",
            "/.{2,}/",
            r"user.id:/^\d*$/",
            "| fields body",
            "| parse json",
            "a | where \"\"",
            "a | limit 1",
            "a | sort time",
            "a | stats count()",
            "-in_trace:(status:error)",
            "a | where under:(service:b)",
            "-service:web-?",
        ];
        assert_eq!(
            Vec::from_iter(refused.into_iter().filter(is_taken)),
            [""; 0]
        );
        let taken = [
            "service:*",
            "*:4111",
            "card:*",
            "user.id:/^$/",
            "a -b",
            "service:a\nuser.id:1\n",
            "| parse json | where card:4111",
        ];
        assert_eq!(Vec::from_iter(taken.into_iter().filter(is_taken)), taken);
    }

    #[test]
    fn a_search_for_a_variable_is_refused_just_if_that_is_unset() {
        let values = r#"$V "$V" *$V* /$V/ /\b$V\b/ /\b(x|$V)\b/ /^$V/ /$V$/ /^.*$V.*$/ /$V.+/ /(?i)$V\w*/ /$V.{2,}/ /^$V\d*$/ /^$V\d+$/ /$V=$V/ /$V\s\w+/"#;
        for (field, value) in
            itertools::iproduct!(["", "body:", "*:", "user.id:"], values.split(' '))
        {
            let [set, unset] = ["4111", ""].map(|it| format!("{field}{}", value.replace("$V", it)));
            assert!(Search::for_removal(Signal::Logs, &set).is_ok(), "{set}");
            assert!(
                Search::for_removal(Signal::Logs, &unset).is_err(),
                "{unset}"
            );
        }
    }

    #[test]
    fn a_lone_m_is_refused_and_never_written() {
        for text in ["1m", "6 m", "1y6m", "1y 6m 3d", "0s"] {
            assert!(parse_retention(text).is_err(), "{text}");
        }
        for text in [
            "1min",
            "1h 30m",
            "90days",
            "7years",
            "6months",
            "1day 6min",
            "2min 5ms",
            "5ms",
        ] {
            assert_eq!(format_retention(parse_retention(text).unwrap()), text);
        }
    }
}
