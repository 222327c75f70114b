//! Reads what people type in order to remove records: the search of a purge or a retention rule, and a
//! retention. A slip there cannot be undone, so whatever may not mean what it seems to is refused.

use std::time::Duration;

use stratum_model::Signal;
use stratum_plan::EVERY_KEY;

use crate::{
    Search,
    mistake::{Mistake, Result},
    syntax::{Form, Query, StepKind, Term},
    vagueness::is_vague,
};

const EMPTY: &str = "this is empty or matches any text, or nearly, as an unset variable would leave it. To \
    remove every record write service:*, for any value of a field FIELD:*, and for an empty one FIELD:/^$/";
const VAGUE: &str = "this regular expression matches any text, or nearly, as an unset variable would leave it. If \
    a purge is meant so, give `allow_vague`, or --allow-vague to the command";
const DAY: Duration = Duration::from_hours(24);

impl Search {
    /// A search whose [predicate](Self::predicate) alone tells which rows it finds: terms, `parse` and `where`.
    ///
    /// With `allow_vague`, a regular expression may say as little as `/^\d+$/` does. Nothing else tells that shape
    /// from `/^$ID\d+$/` with its variable unset.
    pub fn for_removal(signal: Signal, text: &str, allow_vague: bool) -> Result<Self> {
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
        let checked = filters
            .into_iter()
            .try_for_each(|it| check(it, allow_vague));
        checked.map_err(|message| Mistake::new(0..text.chars().count(), message))?;
        match search.possible_lists()[0].first() {
            Some(list) => Err(list.mistake.clone()),
            None => Ok(search),
        }
    }
}

fn check(query: &Query, allow_vague: bool) -> std::result::Result<(), &'static str> {
    match query {
        Query::All(parts) | Query::Any(parts) if parts.is_empty() => Err(EMPTY),
        Query::All(parts) | Query::Any(parts) => {
            parts.iter().try_for_each(|it| check(it, allow_vague))
        }
        Query::Not(part) => check(part, allow_vague),
        Query::Term(term)
            if says_nothing(term) || term.unquoted().is_some_and(|it| says_nothing(&it)) =>
        {
            Err(EMPTY)
        }
        Query::Term(term) if term.form == Form::Regex && !allow_vague && is_vague(&term.value) => {
            Err(VAGUE)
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
        Form::Regex => term.value.is_empty(),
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
        let is_taken = |text: &&str| Search::for_removal(Signal::Logs, text, false).is_ok();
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
            r"user.id:/^\S+$/",
            r"*:/^\d+$/",
            "message:/^.* .*$/",
            "message:/^.*e/",
            r"message:/\d.*$/",
            "pattern:/^.*e/",
            r"url.path:/^\//",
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
            assert!(
                Search::for_removal(Signal::Logs, &set, false).is_ok(),
                "{set}"
            );
            assert!(
                Search::for_removal(Signal::Logs, &unset, false).is_err(),
                "{unset}"
            );
        }
    }

    #[test]
    fn a_vague_shape_is_taken_on_request_and_an_empty_term_never() {
        let read = |text, allow_vague| Search::for_removal(Signal::Logs, text, allow_vague);
        let shape = r"user.id:/^\d+$/ status:/^5/";
        assert!(read(shape, true).is_ok());
        assert!(
            read(shape, false)
                .unwrap_err()
                .message
                .contains("allow_vague")
        );
        for text in ["", "user.id:\"\"", "user.id://", "*:*"] {
            assert!(read(text, true).is_err(), "{text}");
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
