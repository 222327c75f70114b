//! Formats whose fields have fixed places: web servers' access logs, syslog, and PostgreSQL's CSV.
//!
//! A line is of a format only if it follows that grammar from its first byte. Its fields get the names that
//! OpenTelemetry has for them.

use std::sync::LazyLock;

use regex::Regex;
use stratum_model::Level;

use crate::level;

/// The Common Log Format, perhaps after a virtual host, and with a referrer and a user agent.
static ACCESS: LazyLock<Regex> = LazyLock::new(|| {
    let host = r"(?:[0-9._-]*[A-Za-z_][0-9A-Za-z._-]* |\S+:\d+ )??";
    // The first of a list from `X-Forwarded-For`.
    let client = r"([^\s,]+)(?:, ?[^\s,]+)*";
    // A client that times out has sent no request, and a scanner may send anything.
    let request = r#""(?:([A-Z]+) ([^ ?"]+)(?:\?([^ "]*))?(?: [^ "]+)?|(?:[^"\\]|\\.)*)""#;
    let quoted = r#""((?:[^"\\]|\\.)*)""#;
    let pattern = format!(
        r"^{host}{client} \S+ (\S+) \[\d\d/[^\]]+\] {request} (\d{{3}}) (\d+|-)(?: {quoted} {quoted})?"
    );
    Regex::new(&pattern).expect("the pattern is valid")
});
const ACCESS_KEYS: [&str; 9] = [
    "client.address",
    "user.name",
    "http.request.method",
    "url.path",
    "url.query",
    "http.response.status_code",
    "http.response.body.size",
    "http.request.header.referer",
    "user_agent.original",
];

/// RFC 5424's header, and RFC 3164's. Only a priority or syslog's own form of time tells that from a sentence.
static SYSLOG: LazyLock<[Regex; 2]> = LazyLock::new(|| {
    let time = r"[A-Z][a-z]{2} [ \d]\d \d\d:\d\d:\d\d";
    [
        r"^<\d{1,3}>1 \S+ (\S+) (\S+) (\S+) ".to_owned(),
        format!(
            r"^(?:(?:<\d{{1,3}}>)?{time}|<\d{{1,3}}>\S+) ([\w.:-]+) ([\w./-]+)(?:\[(\d+)\])?: "
        ),
    ]
    .map(|it| Regex::new(&it).expect("the pattern is valid"))
});
const SYSLOG_KEYS: [&str; 3] = ["syslog.hostname", "syslog.appname", "syslog.procid"];

/// The twelfth column, between a transaction's id and an SQLSTATE.
static POSTGRES_CSV: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"^[^,]+,(?:(?:"(?:[^"]|"")*"|[^,"]*),){9}\d+,([A-Z0-9]+),[0-9A-Z]{5},"#;
    Regex::new(pattern).expect("the pattern is valid")
});

/// A dash stands for a field that is empty.
pub fn fields(line: &str) -> impl Iterator<Item = (&'static str, &str)> {
    let access = || line.contains("] \"").then(|| ACCESS.captures(line))?;
    let may_be_syslog = line.starts_with(|it: char| it == '<' || it.is_ascii_uppercase());
    let syslog = || {
        SYSLOG
            .iter()
            .filter(|_| may_be_syslog)
            .find_map(|it| it.captures(line))
    };
    let found =
        (access().map(|it| (&ACCESS_KEYS[..], it))).or_else(|| Some((&SYSLOG_KEYS[..], syslog()?)));
    let fields = found.into_iter().flat_map(|(keys, groups)| {
        let numbered = keys.iter().zip(1..);
        numbered.filter_map(move |(key, number)| Some((*key, groups.get(number)?.as_str())))
    });
    fields.filter(|it| !["", "-"].contains(&it.1))
}

/// Of a line whose time is followed by a comma.
pub fn level_of_postgres_csv(line: &str) -> Option<Level> {
    match POSTGRES_CSV.captures(line)?.get(1)?.as_str() {
        "LOG" => Some(Level::Info),
        word => level::of_word(word),
    }
}
