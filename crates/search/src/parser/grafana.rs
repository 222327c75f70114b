//! LogQL and TraceQL, which are refused with the search to write instead.
//!
//! Most of their queries are also valid searches, for the wrong rows: `{ status = error }` would look for
//! braces. A log's line may have the same shape, and is then still found as a [`crate::WholeLine`].

use std::sync::LazyLock;

use regex::Regex;

use super::Parser;
use crate::mistake::{Mistake, Result};

const LOGQL: &str = r#"this is LogQL, which is not supported: for {service="cart", env!="dev", pod=~"web.*"} write service:cart -env:dev pod:web*, for |= "timeout" write *timeout*, for |~ "a.b" write /a.b/, for | json write | parse json, and for sum by (host) (count_over_time(…)) write | stats count() by host. To search for that text, put it in quotes"#;
const TRACEQL: &str = r#"this is TraceQL, which is not supported: search spans, and leave out the braces. For { resource.service.name = "cart" && span.http.status_code >= 500 || status = error } write service:cart http.status_code>=500 OR status:error, and for { a } >> { b } write under:(a) b. To search for that text, put it in quotes"#;

/// A label or an attribute, which may be a dashboard's variable.
const NAME: &str = r"(\$\{[\w:]+\}|[\w$.][\w$.:/-]*)";
const STRING: &str = r#"("([^"\\]|\\.)*"|`[^`]*`|'[^']*'|“[^”]*”)"#;

fn at_start(forms: &[&str]) -> Regex {
    let forms = forms.join("|").replace("NAME", NAME);
    Regex::new(&format!("(?s)^({})", forms.replace("STRING", STRING))).expect("it is valid")
}

/// The start of a stream selector or of a range function, a line filter, or a matcher that has lost its braces.
static LOGQL_TERM: LazyLock<Regex> = LazyLock::new(|| {
    at_start(&[
        r"\{\s*(NAME\s*(!?=\s*STRING\s*[,}$]|[=!]~)|\$(\w+|\{[\w:]+\})\s*[,}])",
        r"(\w+_over_time|(bytes_)?rate)\s*\(\s*\{",
        r"(\|[=~>]|!~)\s*STRING",
        r"NAME\s*[=!]~\s*STRING",
    ])
});

/// A spanset. Its values need no quotes, so a comma is all that tells `{a=1, b=2}`, which programs log, from one.
static SPANSET: LazyLock<Regex> = LazyLock::new(|| {
    at_start(&[
        r"\{\s*(true\s*)?\}\s*($|[|&>~<!)])",
        r"\{[\s(!]*(\.|(span|resource|event|link|trace|parent|instrumentation)[.:])[\w\x22]",
        r"\{[\s(!]*NAME\s*(==?|!=|[=!]~|[<>]=?)\s*(STRING|[^\s,{}]+)\s*(\}|\)|&&|\|\|)",
    ])
});

impl Parser<'_> {
    /// At the start of a term.
    pub(super) fn refuse_logql_and_traceql(&self) -> Result<()> {
        let (before, rest) = self.text.split_at(self.at);
        let rest = String::from_iter(rest);
        // Within a line, `{id=5}` is the line's.
        let is_first = before.iter().all(|it| it.is_whitespace() || *it == '(');
        let spanset = SPANSET.find(&rest).filter(|_| is_first);
        // A label has no dot, and a selector no space before its operator.
        let is_traceql = spanset.is_some_and(|it| {
            let name = it.as_str().trim_start_matches(['{', ' ']).split('=').next();
            name.is_some_and(|it| it.contains(['.', ':', ' ']))
        });
        let (found, message) = match (LOGQL_TERM.find(&rest), spanset) {
            (Some(found), _) if !is_traceql => (found, LOGQL),
            (_, Some(found)) => (found, TRACEQL),
            _ => return Ok(()),
        };
        let end = self.at + found.as_str().chars().count();
        Err(Mistake::new(self.at..end, message))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;
    use stratum_model::Signal;

    use crate::Search;

    fn language_of(query: &str) -> Option<&'static str> {
        let message = Search::compile(Signal::Spans, query).err()?.message;
        let is_named = |it: &&str| message.starts_with(&format!("this is {it}"));
        ["LogQL", "TraceQL"].into_iter().find(is_named)
    }

    #[test]
    fn each_language_is_told_by_its_marks() {
        for query in [
            r#"{app="cart"}"#,
            r#"{app=~"a|b", env!="dev"} |= "x" | json | stats count()"#,
            "{ app = `cart` }",
            r#"100 * (sum by (pod) (rate({$label="${value}"}[5m])))"#,
            r#"{app="cart" $more}"#,
            "{${selector}} | logfmt",
            "sum(count_over_time({app=$app}[1m]))",
            r#"service:cart |= "timeout""#,
            r#"!~ "health""#,
            r#"level=~"error|warn""#,
        ] {
            assert!(language_of(query).is_some(), "{query}");
        }
        assert_eq!(language_of(r#"{app="cart"}"#), Some("LogQL"));
        for query in [
            "{}",
            "{ } | count() > 2",
            "{status=error}",
            r#"{ name = "GET /" && kind = server }"#,
            r#"{resource.service.name="cart"} >> {}"#,
            r#"({ (span."a b" + 1 > 2) })"#,
            "{ .retries }",
        ] {
            assert_eq!(language_of(query), Some("TraceQL"), "{query}");
        }
        for query in [
            r#"{"app":"cart"}"#,
            "{name=bob, age=3}",
            "params {id=5}",
            "{ id: 5 }",
            r#"requests_total{code="200"}"#,
            r#""{app=\"cart\"}" /\{a="b"\}/"#,
        ] {
            assert_eq!(language_of(query), None, "{query}");
        }
    }

    /// Each entry of `logql/*.json` is a list that ends in a query, or in a rule with an `expr`.
    #[test]
    fn no_query_of_public_dashboards_is_taken_for_a_search() {
        let Some(data) = std::env::var_os("STRATUM_TEST_DATA") else {
            return eprintln!("SKIPPED: STRATUM_TEST_DATA is not set");
        };
        for file in ["queries", "rules", "traceql"] {
            let path = std::path::Path::new(&data).join(format!("logql/{file}.json"));
            let entries: Vec<Vec<Value>> =
                serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
            for last in entries.iter().filter_map(|it| it.last()) {
                let query = last.as_str().or(last["expr"].as_str()).unwrap();
                assert!(language_of(query).is_some(), "{query}");
            }
        }
    }
}
