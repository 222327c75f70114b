//! Joins of all the logs in a window with all its spans, which have thousands of traces on either
//! side.

use serde::{Deserialize, Serialize};

use super::batch::{Batch, LOOSE, Label, Signal, Window};
use super::sql::{column, during};

/// For each batch of logs: the joined rows, and the sum of the marks of their logs and spans.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WideJoin {
    pub kind: JoinKind,
    pub window: Window,
    /// Narrows one table, so that either may be the smaller side.
    pub only: (Signal, Label, String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Semi,
    Anti,
}

impl WideJoin {
    pub fn sql(&self) -> String {
        let [logs, spans] = [Signal::Logs, Signal::Spans].map(|signal| {
            let (narrowed, label, value) = &self.only;
            let only = (*narrowed == signal)
                .then(|| format!(" AND {} = '{value}'", column(*label, signal)));
            during(&self.window) + &only.unwrap_or_default()
        });
        let joined = |word| {
            (
                " + coalesce(s.mark, 0)",
                format!("{word} JOIN s ON l.trace_id = s.trace_id"),
            )
        };
        let (span_mark, rest) = match self.kind {
            JoinKind::Inner => joined("INNER"),
            JoinKind::Left => joined("LEFT"),
            JoinKind::Semi => ("", "WHERE trace_id IN (SELECT trace_id FROM s)".into()),
            JoinKind::Anti => (
                "",
                "WHERE NOT EXISTS (SELECT 1 FROM s WHERE s.trace_id = l.trace_id)".into(),
            ),
        };
        format!(
            "WITH l AS (SELECT trace_id, attributes['req'] AS req, TRY_CAST(attributes['mark'] AS BIGINT) AS mark \
             FROM logs WHERE service <> '{LOOSE}' AND {logs}), \
             s AS (SELECT trace_id, duration_ns / 1000 - 1 AS mark FROM spans WHERE {spans}) \
             SELECT req, count(*), sum(l.mark{span_mark}) FROM l {rest} GROUP BY 1"
        )
    }

    /// The line of a batch of `logs`, in a snapshot that holds just these `spans` of their traces.
    pub fn line(&self, logs: &Batch, spans: &[&Batch]) -> Option<String> {
        let (mut rows, mut marks) = (0, 0);
        for n in logs.within(&self.window).filter(|n| self.admits(logs, *n)) {
            let partners = spans.iter().flat_map(|spans| {
                spans
                    .part_of(logs.trace(n))
                    .filter(|n| self.admits(spans, *n))
                    .map(|n| spans.mark(n))
            });
            let (count, sum) = partners.fold((0, 0), |(count, sum), mark| (count + 1, sum + mark));
            let (count, sum) = match self.kind {
                JoinKind::Inner => (count, sum),
                JoinKind::Left => (count.max(1), sum),
                JoinKind::Semi => (count.min(1), 0),
                JoinKind::Anti => (1 - count.min(1), 0),
            };
            rows += count;
            marks += count * logs.mark(n) + sum;
        }
        (rows > 0).then(|| format!("{}|{rows}|{marks}", logs.id))
    }

    fn admits(&self, batch: &Batch, n: u32) -> bool {
        let (signal, label, value) = &self.only;
        self.window.contains(&batch.time_ns(n))
            && (*signal != batch.signal || batch.label(*label, n) == value)
    }
}
