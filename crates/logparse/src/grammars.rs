//! Formats whose fields have fixed places: web servers' access logs, syslog, and PostgreSQL's CSV.
//!
//! A line is of a format only if it follows that grammar from its first byte. Its fields get the names that
//! OpenTelemetry has for them.

use std::sync::LazyLock;

use regex::Regex;
use stratum_model::Level;

use crate::{level, syslog};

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

/// The twelfth column, between a transaction's id and an SQLSTATE.
static POSTGRES_CSV: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"^[^,]+,(?:(?:"(?:[^"]|"")*"|[^,"]*),){9}\d+,([A-Z0-9]+),[0-9A-Z]{5},"#;
    Regex::new(pattern).expect("the pattern is valid")
});

/// A dash stands for a field that is empty.
pub fn fields(line: &str) -> impl Iterator<Item = (&'static str, &str)> {
    let access = line
        .contains("] \"")
        .then(|| ACCESS.captures(line))
        .flatten();
    let header = access.is_none().then(|| syslog::Header::of(line)).flatten();
    let fields = access.into_iter().flat_map(|groups| {
        let numbered = ACCESS_KEYS.iter().zip(1..);
        numbered.filter_map(move |(key, number)| Some((*key, groups.get(number)?.as_str())))
    });
    let fields = fields.chain(header.into_iter().flat_map(syslog::Header::fields));
    fields.filter(|it| !["", "-"].contains(&it.1))
}

/// Of a line whose time is followed by a comma.
pub fn level_of_postgres_csv(line: &str) -> Option<Level> {
    match POSTGRES_CSV.captures(line)?.get(1)?.as_str() {
        "LOG" => Some(Level::Info),
        word => level::of_word(word),
    }
}
