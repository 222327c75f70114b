//! The slow-query log.
//!
//! Operators read it, and every tenant's queries are in it. So it has a query's shape and cost, and
//! none of the values that were sought.

use std::{sync::Arc, time::Duration};

use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer, Whitespace};
use parking_lot::Mutex;
use stratum_model::Tenant;
use stratum_scan::{Execution, QueryError};
use stratum_sql::Grammar;
use stratum_store::WaitClock;
use tokio::time::Instant;

const TEXT_BYTES_MAX: usize = 2000;

/// Logs when it is dropped, because the slowest queries are those whose clients gave up.
pub(crate) struct Stopwatch<'a> {
    threshold: Duration,
    started: Instant,
    tenant: &'a Tenant,
    kind: &'static str,
    sql: Option<&'a str>,
    query: Mutex<Option<Arc<Execution>>>,
    /// Runs while the query waits only for its snapshot, or for that to be confirmed.
    pub snapshot: WaitClock,
    outcome: Option<Result<(), QueryError>>,
}

impl<'a> Stopwatch<'a> {
    pub fn start(
        threshold: Duration,
        tenant: &'a Tenant,
        kind: &'static str,
        sql: Option<&'a str>,
    ) -> Self {
        Self {
            threshold,
            started: Instant::now(),
            tenant,
            kind,
            sql,
            query: Mutex::default(),
            snapshot: WaitClock::default(),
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
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let elapsed = self.started.elapsed();
        if elapsed < self.threshold {
            return;
        }
        let outcome = match &self.outcome {
            Some(Ok(())) => "answered".to_owned(),
            // Their messages may quote a value.
            Some(Err(QueryError::Invalid(_))) => "invalid".to_owned(),
            Some(Err(QueryError::TooLarge(_))) => "too large".to_owned(),
            Some(Err(QueryError::Internal(_))) => "stopped by a bug".to_owned(),
            Some(Err(error)) => error.to_string(),
            None => "abandoned".to_owned(),
        };
        let query = self.query.get_mut().as_ref();
        let stats = query.map(|query| query.stats(elapsed));
        let stats = stats.as_ref();
        let millis = |of: fn(&Execution) -> Duration| query.map(|it| of(it).as_millis() as u64);
        tracing::warn!(
            tenant = %self.tenant,
            kind = self.kind,
            elapsed_ms = elapsed.as_millis() as u64,
            outcome = shortened(&outcome),
            files_read = stats.map(|stats| stats.files_read),
            bytes_read = stats.map(|stats| stats.bytes_read),
            requests = stats.map(|stats| stats.requests),
            snapshot_ms = self.snapshot.elapsed().as_millis() as u64,
            cpu_ms = millis(|query| query.account.used()),
            expected_cpu_ms = millis(|query| query.account.size()),
            cpu_queue_ms = millis(|query| query.account.queued()),
            network_queue_ms = millis(|query| query.reads.throttled().elapsed()),
            bucket_ms = millis(|query| query.reads.fetching().elapsed()),
            steps = query.map(|query| query.steps().to_string()),
            text = self.sql.map(|sql| without_literals(shortened(sql))),
            "slow query"
        );
    }
}

fn shortened(text: &str) -> &str {
    &text[..text.floor_char_boundary(TEXT_BYTES_MAX)]
}

/// Keeps bare words, operators and spaces, and has a `?` for each other token. It ends where the
/// text cannot be read, as in a string that is not closed.
fn without_literals(sql: &str) -> String {
    let mut tokens = Vec::new();
    (Tokenizer::new(&Grammar, sql).tokenize_with_location_into_buf(&mut tokens)).ok();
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
