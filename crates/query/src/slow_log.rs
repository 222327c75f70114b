//! The slow-query log.
//!
//! Operators read it, and every tenant's queries are in it. So it has a query's shape and cost, and
//! none of the values that were sought.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer, Whitespace};
use parking_lot::Mutex;
use stratum_model::Tenant;
use stratum_scan::{Class, Execution, QueryError};
use stratum_sql::Grammar;
use stratum_store::Waits;
use tokio::time::Instant;

const TEXT_BYTES_MAX: usize = 2000;

/// Takes the number of its request, and how long that has lasted.
type Line = Box<dyn FnOnce(u64, Duration) + Send>;

/// The lines of one request's queries. The last is written when this is dropped, so that it can tell how
/// long the whole request took, with the writing of its reply.
pub(crate) struct RequestLog {
    number: u64,
    began: Instant,
    last: Mutex<Option<Line>>,
}

impl RequestLog {
    pub fn begin() -> Arc<Self> {
        static REQUESTS: AtomicU64 = AtomicU64::new(0);
        Arc::new(Self {
            number: REQUESTS.fetch_add(1, Relaxed),
            began: Instant::now(),
            last: Mutex::default(),
        })
    }

    fn replace_last(&self, line: Option<Line>) {
        let earlier = std::mem::replace(&mut *self.last.lock(), line);
        if let Some(write) = earlier {
            write(self.number, self.began.elapsed());
        }
    }
}

impl Drop for RequestLog {
    fn drop(&mut self) {
        self.replace_last(None);
    }
}

/// Logs when it is dropped, because the slowest queries are those whose clients gave up.
pub(crate) struct Stopwatch<'a> {
    request: Arc<RequestLog>,
    threshold: Duration,
    started: Instant,
    tenant: &'a Tenant,
    kind: &'static str,
    class: Class,
    sql: Option<&'a str>,
    query: Mutex<Option<Arc<Execution>>>,
    pub waits: Arc<Waits>,
    outcome: Option<Result<(), QueryError>>,
}

impl<'a> Stopwatch<'a> {
    pub fn start(
        request: Arc<RequestLog>,
        threshold: Duration,
        tenant: &'a Tenant,
        (kind, class): (&'static str, Class),
        sql: Option<&'a str>,
    ) -> Self {
        Self {
            request,
            threshold,
            started: Instant::now(),
            tenant,
            kind,
            class,
            sql,
            query: Mutex::default(),
            waits: Arc::default(),
            outcome: None,
        }
    }

    /// From now on it can tell what the query has cost, however that ends.
    pub fn watch(&self, query: &Arc<Execution>) {
        *self.query.lock() = Some(query.clone());
    }

    pub fn stop(mut self, outcome: Result<(), &QueryError>) {
        self.outcome = Some(outcome.map_err(Clone::clone));
    }

    fn outcome(&self) -> String {
        match &self.outcome {
            Some(Ok(())) => "answered".to_owned(),
            Some(Err(error)) => without_values(error),
            None => "abandoned".to_owned(),
        }
    }

    fn line(&self, elapsed: Duration) -> Line {
        let millis = |time: Duration| time.as_millis() as u64;
        let (tenant, kind, outcome) = (self.tenant.clone(), self.kind, self.outcome());
        let text = self.sql.map(without_literals);
        let (spent, query) = (self.waits.take(), self.query.lock().take());
        let query = query.as_ref();
        let stats = query.map(|it| it.stats(elapsed)).unwrap_or_default();
        let on_peers = query.map(|it| it.on_peers.lock().clone());
        let on_peers = on_peers.filter(|it| !it.cpu.is_zero());
        let is_background = self.class == Class::Background;
        let is_large = query.is_some_and(|it| it.account.is_large());
        let steps = query.map(|it| it.steps().to_string());
        Box::new(move |request, request_time| {
            tracing::warn!(
                %tenant,
                kind,
                elapsed_ms = millis(elapsed),
                outcome = shortened(&outcome),
                request,
                request_ms = millis(request_time),
                files_read = stats.files_read,
                bytes_read = stats.bytes_read,
                requests = stats.requests,
                rounds = spent.rounds,
                cpu_ms = millis(spent.cpu),
                peers_cpu_ms = on_peers.as_ref().map(|it| millis(it.cpu)),
                large = is_large.then_some(true),
                background = is_background.then_some(true),
                longest_poll_ms = millis(spent.longest_poll),
                waits = spent.to_string(),
                waits_on_peers = on_peers.as_ref().map(|it| it.to_string()),
                steps,
                text,
                "slow query"
            );
        })
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let elapsed = self.started.elapsed();
        if elapsed >= self.threshold {
            self.request.replace_last(Some(self.line(elapsed)));
        }
    }
}

fn shortened(text: &str) -> &str {
    &text[..text.floor_char_boundary(TEXT_BYTES_MAX)]
}

/// The messages of some errors may quote a value.
pub(crate) fn without_values(error: &QueryError) -> String {
    match error {
        QueryError::Invalid(_) => "invalid".to_owned(),
        QueryError::TooLarge(_) => "too large".to_owned(),
        QueryError::Internal(_) => "stopped by a bug".to_owned(),
        error => error.to_string(),
    }
}

/// Keeps bare words, operators and spaces, and has a `?` for each other token. It ends where the
/// text cannot be read, as in a string that is not closed.
pub(crate) fn without_literals(sql: &str) -> String {
    let mut tokens = Vec::new();
    (Tokenizer::new(&Grammar, shortened(sql)).tokenize_with_location_into_buf(&mut tokens)).ok();
    let is_operator = |letter: char| letter.is_ascii_punctuation() && !"'\"`$".contains(letter);
    let masked = tokens.into_iter().map(|it| {
        let text = it.token.to_string();
        let is_kept = match it.token {
            Token::Word(word) => word.quote_style.is_none(),
            Token::Whitespace(space) => matches!(
                space,
                Whitespace::Space | Whitespace::Newline | Whitespace::Tab
            ),
            _ => text.chars().all(is_operator),
        };
        if is_kept { text } else { "?".to_owned() }
    });
    masked.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_literal_or_comment_is_logged() {
        for (sql, logged) in [
            (
                "SELECT max(body) FROM logs WHERE a >= 4111 OR b = 'it''s'",
                "SELECT max(body) FROM logs WHERE a >= ? OR b = ?",
            ),
            (
                r#"f(E'a\'b', $$c$$, $d$e$d$, X'ff', "g", '***', 1.5e3)"#,
                "f(?, ?, ?, ?, ?, ?, ?)",
            ),
            ("a /* it's /* b */ c */ d -- e", "a ? d ?"),
            ("a = 4111_1111 /*! card */", "a = ? ?"),
            ("body LIKE '%4111 cut", "body LIKE "),
        ] {
            assert_eq!(without_literals(sql), logged);
        }
    }
}
