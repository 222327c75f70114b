//! A compiled query, and the SQL for each question about the rows that match it.

use stratum_model::{Nanos, Signal, TimeRange, TraceId};

use crate::{
    compile,
    cursor::Order,
    field::{self, Field},
    literal,
    mistake::Result,
    parser::parse,
    syntax::{Form, Query, Term},
    time::{Steps, format_time},
};

#[derive(Clone, Debug)]
pub struct Search {
    signal: Signal,
    predicate: String,
    trace_id: Option<TraceId>,
}

impl Search {
    pub fn compile(signal: Signal, text: &str) -> Result<Self> {
        let query = parse(text)?;
        let trace_id = if let Query::Term(term) = &query {
            compile::bare_trace_id(term)
        } else {
            None
        };
        Ok(Self {
            signal,
            predicate: compile::predicate(signal, &query)?,
            trace_id,
        })
    }

    pub fn signal(&self) -> Signal {
        self.signal
    }

    pub fn predicate(&self) -> &str {
        &self.predicate
    }

    /// If the query is nothing else.
    pub fn trace_id(&self) -> Option<TraceId> {
        self.trace_id
    }

    /// The search as a person would write it in SQL.
    pub fn plain_sql(&self, times: TimeRange) -> String {
        format!(
            "SELECT * FROM {} ORDER BY time DESC LIMIT 100",
            self.matches(times)
        )
    }

    /// Rows in the one order that cursors rely on. `time` is the first column.
    pub fn page_sql(&self, times: TimeRange, order: Order, skip: u32, limit: usize) -> String {
        let (columns, matches) = (self.columns(), self.matches(times));
        let direction = if order == Order::Newest {
            "DESC"
        } else {
            "ASC"
        };
        format!(
            "SELECT time, {columns} FROM {matches} ORDER BY time {direction}, {columns} LIMIT {limit} OFFSET {skip}"
        )
    }

    /// The newest rows, without their times, of a `share` of all. A hash picks that share, so that
    /// the same search gets the same sample.
    pub fn sample_sql(&self, times: TimeRange, share: f64, limit: usize) -> String {
        let mut matches = self.matches(times);
        if share < 1.0 {
            let own = if self.signal == Signal::Logs {
                "body"
            } else {
                "span_id"
            };
            let threshold = (share * f64::from(u32::MAX)) as u32;
            matches +=
                &format!(" AND md5(concat(CAST(time AS BIGINT), host, {own})) < '{threshold:08x}'");
        }
        format!(
            "SELECT {} FROM {matches} ORDER BY time DESC LIMIT {limit}",
            self.columns()
        )
    }

    /// A step's start, a level or status, and a count.
    pub fn histogram_sql(&self, times: TimeRange, steps: Steps) -> String {
        let step = format!(
            "date_bin(INTERVAL '{} milliseconds', time)",
            steps.milliseconds()
        );
        let series = if self.signal == Signal::Logs {
            "level"
        } else {
            "status"
        };
        format!(
            "SELECT {step}, {series}, count(*) FROM {} GROUP BY 1, 2",
            self.matches(times)
        )
    }

    /// A value and its count, commonest first. `field` is a name as it is typed in a query.
    pub fn values_sql(&self, times: TimeRange, field: &str, prefix: &str, limit: usize) -> String {
        let name = match parse(field) {
            Ok(Query::Term(Term {
                field: None,
                form: Form::Quoted,
                value,
                ..
            })) => value,
            _ => field.to_owned(),
        };
        let value = match &Field::named(self.signal, &name).places()[..] {
            [only] => only.clone(),
            places => format!("coalesce({})", places.join(", ")),
        };
        let wanted = match prefix {
            "" => format!("{value} IS NOT NULL"),
            _ => format!(
                "CAST({value} AS VARCHAR) ILIKE {}",
                literal::pattern([prefix, ""])
            ),
        };
        let matches = self.matches(times);
        format!(
            "SELECT {value}, count(*) FROM {matches} AND {wanted} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit}"
        )
    }

    fn columns(&self) -> String {
        format!(
            "{}, attributes, resource",
            field::columns(self.signal).join(", ")
        )
    }

    /// A table and its `WHERE`.
    fn matches(&self, times: TimeRange) -> String {
        let from =
            (times.min > Nanos::MIN).then(|| format!("time >= '{}'", format_time(times.min)));
        let to = times
            .max
            .checked_add(1)
            .map(|end| format!("time < '{}'", format_time(end)));
        let mut conditions: Vec<_> = from.into_iter().chain(to).collect();
        if conditions.is_empty() || self.predicate != "true" {
            conditions.push(self.predicate.clone());
        }
        format!("{} WHERE {}", self.signal.name(), conditions.join(" AND "))
    }
}
