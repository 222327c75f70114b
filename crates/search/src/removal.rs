//! Reads what people type in order to remove records: the search of a purge or a retention rule, and a
//! retention. A slip there cannot be undone, so whatever may not mean what it seems to is refused.

use std::{net::Ipv4Addr, time::Duration};

use stratum_model::Signal;
use stratum_plan::{EVERY_KEY, looks_like_id};

use crate::{
    Search,
    mistake::{Mistake, Result},
    syntax::{Form, Query, Statement, StepKind, Term},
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

    /// The values of a search for removal that a text, which `quotes` some words, gives away.
    ///
    /// Nothing tells the secret in `user:alice env:prod` from the term that only narrows it. So a text must quote
    /// every term, unless it quotes an id or an email address, which is enough alone.
    pub fn secrets_in(&self, quotes: impl Fn(&str) -> bool) -> Vec<String> {
        let Statement { filter, steps, .. } = &self.statement;
        let later = steps.iter().filter_map(|step| match &step.kind {
            StepKind::Where(filter) => Some(filter),
            _ => None,
        });
        let whole = Query::All([filter].into_iter().chain(later).cloned().collect());
        let words = quoted(&whole, &quotes).unwrap_or_default();
        let is_secret = |it: &&str| words.contains(it) || is_id(it) && quotes(it);
        let secrets = values_of(&whole).into_iter().filter(is_secret);
        secrets.map(Into::into).collect()
    }
}

/// Whether a value tells of someone, and is not the name of a host or an environment, such as `web-101` or `10.0.0.5`.
fn is_id(value: &str) -> bool {
    /// As a card, an account or a telephone has them, however they are grouped.
    const DIGITS_MIN: usize = 9;
    if let Ok(address) = value.parse::<Ipv4Addr>() {
        return !address.is_private() && !address.is_loopback();
    }
    let digits = value.bytes().filter(u8::is_ascii_digit).count();
    let is_number = digits >= DIGITS_MIN && !value.contains(char::is_lowercase);
    let is_numbered_word = |part: &str| {
        let number = part.trim_start_matches(char::is_alphabetic);
        number.len() <= 4 && number.bytes().all(|it| it.is_ascii_digit())
    };
    let is_name = digits > 0 && value.split(['-', '.']).all(is_numbered_word);
    is_number || looks_like_id(value) && !is_name || value.trim_matches('@').contains('@')
}

/// The words by which a text has all of the `query`, if it does.
fn quoted<'a>(query: &'a Query, quotes: &dyn Fn(&str) -> bool) -> Option<Vec<&'a str>> {
    match query {
        Query::All(parts) => {
            let parts: Option<Vec<_>> = parts.iter().map(|it| quoted(it, quotes)).collect();
            Some(parts?.concat())
        }
        Query::Any(parts) => {
            let parts = Vec::from_iter(parts.iter().filter_map(|it| quoted(it, quotes)));
            (!parts.is_empty()).then(|| parts.concat())
        }
        Query::Not(part) | Query::Related(_, part) => quoted(part, quotes),
        Query::Term(term) => {
            let word = value_of(term).or(term.field.as_deref());
            word.filter(|it| quotes(it)).map(|it| vec![it])
        }
    }
}

/// Services, levels and what is ruled out are none.
fn values_of(query: &Query) -> Vec<&str> {
    match query {
        Query::All(parts) | Query::Any(parts) => parts.iter().flat_map(values_of).collect(),
        Query::Term(term) if !matches!(term.field.as_deref(), Some("service" | "level")) => {
            Vec::from_iter(value_of(term))
        }
        Query::Term(_) | Query::Not(_) | Query::Related(..) => Vec::new(),
    }
}

/// `password:*` has none.
fn value_of(term: &Term) -> Option<&str> {
    Some(term.value.trim_matches('*')).filter(|it| !it.is_empty())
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
            assert!(Search::for_removal(Signal::Logs, &set).is_ok(), "{set}");
            assert!(
                Search::for_removal(Signal::Logs, &unset).is_err(),
                "{unset}"
            );
        }
    }

    #[test]
    fn a_text_gives_a_search_away_by_every_term_or_by_an_id() {
        let check = |query, giving: &[&str], others: &[&str]| {
            let search = Search::for_removal(Signal::Logs, query).unwrap();
            for text in giving.iter().chain(others) {
                let secrets = search.secrets_in(|word| text.split(' ').any(|it| it == word));
                assert_eq!(
                    !secrets.is_empty(),
                    giving.contains(text),
                    "{query}: {text}"
                );
            }
        };
        check("user:alice", &["alice"], &["user"]);
        check("user:(alice OR bob)", &["alice", "bob"], &["carol"]);
        check("user:alice env:prod", &["prod alice"], &["prod", "alice"]);
        check("service:web env:prod", &["web prod"], &["web", "prod"]);
        check("password:* env:prod", &["password prod"], &["prod"]);
        check("prod -bob", &["prod bob"], &["prod", "bob"]);
        check("service:web level:error", &[], &["web error"]);
        check("password:*", &[], &["password"]);
        check("| parse json | where user:(a OR b)", &["a", "b"], &["c"]);
        check("prod | where user:(a OR b)", &["prod a"], &["prod", "a b"]);
        let ids = ["4111111111111111", "cus_123", "ann@example.com"];
        let query = "env:prod *:4111111111111111 id:cus_123 mail:ann@example.com";
        check(query, &ids, &["prod"]);
        check(
            "host:db-prod-3 region:us-east-1 status:500",
            &[],
            &["db-prod-3", "us-east-1", "500"],
        );
        check("prod -cus_123", &[], &["cus_123"]);
    }

    fn is_enough_alone(value: &str) -> bool {
        let search = Search::for_removal(Signal::Logs, &format!("alice key:{value:?}")).unwrap();
        search.secrets_in(|it| it == value) == [value]
    }

    #[test]
    fn a_number_is_an_id_however_it_is_grouped() {
        for value in [
            "4111 1111 1111 1111",
            "4111-1111-1111-1111",
            "078-05-1120",
            "+1 415 555 0132",
            "DE89 3704 0044 0532 0130 00",
        ] {
            assert!(is_enough_alone(value), "{value}");
        }
    }

    #[test]
    fn the_name_of_a_host_is_no_id() {
        let names = "web-101 WEB-0001 production2 10.0.0.5 192.168.100.101 ip-10-100-101-23.ec2.internal 2026-01-10";
        for name in names.split(' ') {
            assert!(!is_enough_alone(name), "{name}");
        }
        let ids = "cus_123 ORD-12345 203.0.113.7 123e4567-e89b-12d3-a456-426614174000 AKIAIOSFODNN7EXAMPLE";
        for id in ids.split(' ') {
            assert!(is_enough_alone(id), "{id}");
        }
    }

    #[test]
    #[should_panic(expected = "it is erased")]
    fn known_issue_the_name_of_a_pod_passes_for_an_id() {
        assert!(!is_enough_alone("web-7d9f8c6b5-x2x4z"), "it is erased");
    }

    #[test]
    #[should_panic(expected = "it is refused")]
    fn known_issue_the_shape_of_a_fields_value_passes_for_vague() {
        let search = Search::for_removal(Signal::Logs, r"user.id:/^\d+$/ status:/^5/");
        assert!(search.is_ok(), "it is refused");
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
