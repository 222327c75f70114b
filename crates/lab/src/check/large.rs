//! Joins and distinct counts over all the records in a window, which the servers shuffle.

use serde::{Deserialize, Serialize};

use super::batch::{Batch, LOOSE, Signal, TRACE_RECORDS, Window};
use super::sql::during;

/// Each gives a line for each batch, of a count and a checksum.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Large {
    pub kind: LargeKind,
    pub window: Window,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LargeKind {
    /// Each span with its parent, for which the first of its trace in its batch stands.
    Parents,
    /// The distinct traces of the logs.
    Distinct,
}

impl Large {
    pub fn signal(&self) -> Signal {
        match self.kind {
            LargeKind::Parents => Signal::Spans,
            LargeKind::Distinct => Signal::Logs,
        }
    }

    pub fn sql(&self) -> String {
        let (window, mark) = (
            during(&self.window),
            "TRY_CAST(attributes['mark'] AS BIGINT)",
        );
        match self.kind {
            LargeKind::Parents => format!(
                "WITH s AS (SELECT trace_id, attributes['req'] AS req, TRY_CAST(attributes['n'] AS BIGINT) AS n, \
                 {mark} AS mark FROM spans WHERE {window}) \
                 SELECT c.req, count(*), sum(c.mark + 2 * p.mark) FROM s c JOIN s p \
                 ON c.trace_id = p.trace_id AND c.req = p.req AND c.n - c.n % {TRACE_RECORDS} = p.n GROUP BY 1"
            ),
            LargeKind::Distinct => format!(
                "SELECT attributes['req'], count(DISTINCT trace_id), sum({mark}) FROM logs \
                 WHERE service <> '{LOOSE}' AND {window} GROUP BY 1"
            ),
        }
    }

    pub fn line(&self, batch: &Batch) -> Option<String> {
        let (records, mut count, mut marks) = (batch.within(&self.window), 0, 0);
        for n in records.clone() {
            let parent = n - n % TRACE_RECORDS;
            match self.kind {
                LargeKind::Parents if parent < records.start => {}
                LargeKind::Parents => {
                    count += 1;
                    marks += batch.mark(n) + 2 * batch.mark(parent);
                }
                LargeKind::Distinct => {
                    count += u32::from(n == parent.max(records.start));
                    marks += batch.mark(n);
                }
            }
        }
        (count > 0).then(|| format!("{}|{count}|{marks}", batch.id))
    }
}
