//! A compiled query, and the request for each question about the rows that match it.

use stratum_model::{Signal, TimeRange, TraceId};
use stratum_plan::{
    AttributeMap, Column, Fixed, Measure, Output, Pattern, Predicate, Scalar, ScanRequest, SortKey,
};

use crate::{
    compile,
    cursor::Order,
    field::{self, Field},
    mistake::Result,
    parser::parse,
    syntax::{Form, Query, Term},
    time::Steps,
};

#[derive(Clone, Debug)]
pub struct Search {
    signal: Signal,
    predicate: Predicate,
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

    /// It prints as SQL.
    pub fn predicate(&self) -> &Predicate {
        &self.predicate
    }

    /// If the query is nothing else.
    pub fn trace_id(&self) -> Option<TraceId> {
        self.trace_id
    }

    /// A request for `output` of the rows that match in these times.
    pub fn request(&self, times: TimeRange, output: Output) -> ScanRequest {
        ScanRequest::new(self.signal, times, self.predicate.clone(), output)
    }

    /// The search as a person would write it in SQL.
    pub fn plain_sql(&self, times: TimeRange) -> String {
        let matches = self.request(times, Output::Rows(Vec::new())).table_sql();
        format!("SELECT * FROM {matches} ORDER BY time DESC LIMIT 100")
    }

    /// The first rows in the one order that cursors rely on. `time` is the first column.
    pub fn page(&self, times: TimeRange, order: Order, limit: usize) -> ScanRequest {
        let columns = self.columns();
        let by_time = SortKey {
            column: 0,
            descending: order == Order::Newest,
        };
        let order = [by_time]
            .into_iter()
            .chain((1..columns.len()).map(SortKey::ascending));
        self.request(times, Output::Rows(columns))
            .ordered_by(order)
            .limited_to(limit)
    }

    /// The newest rows of a `share` of all. A hash picks that share, so that the same search gets
    /// the same sample.
    pub fn sample(&self, times: TimeRange, share: f64, limit: usize) -> ScanRequest {
        let mut request = self.request(times, Output::Rows(self.columns()));
        if share < 1.0 {
            let own = if self.signal == Signal::Logs {
                Fixed::Body
            } else {
                Fixed::SpanId
            };
            let by = [Fixed::Time, Fixed::Host, own].map(Scalar::from).into();
            let below = (share * f64::from(u32::MAX)) as u32;
            request.predicate =
                Predicate::all([request.predicate, Predicate::Sampled { by, below }]);
        }
        request
            .ordered_by([SortKey::descending(0)])
            .limited_to(limit)
    }

    /// A step's start, a level or status, and a count.
    pub fn histogram(&self, times: TimeRange, steps: Steps) -> ScanRequest {
        let step = Scalar::TimeBucket {
            width: steps.length,
            origin: 0,
        };
        let keys = vec![step, Fixed::severity(self.signal).into()];
        self.request(
            times,
            Output::Groups {
                keys,
                measures: vec![Measure::CountRows],
            },
        )
    }

    /// A value and its count, commonest first. `field` is a name as it is typed in a query.
    pub fn values(&self, times: TimeRange, field: &str, prefix: &str, limit: usize) -> ScanRequest {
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
            places => Scalar::Coalesce(places.to_vec()),
        };
        let starts_so = || Pattern::LikeInAnyCase(compile::like([prefix, ""]));
        let wanted = match value.clone() {
            value if prefix.is_empty() => Predicate::Exists(value),
            value if value.is(Fixed::Duration) => {
                Predicate::Matches(Scalar::Text(value.into()), starts_so())
            }
            value => Predicate::Matches(value, starts_so()),
        };
        let output = Output::Groups {
            keys: vec![value],
            measures: vec![Measure::CountRows],
        };
        ScanRequest::new(
            self.signal,
            times,
            Predicate::all([self.predicate.clone(), wanted]),
            output,
        )
        .ordered_by([SortKey::descending(1), SortKey::ascending(0)])
        .limited_to(limit)
    }

    /// Of a row that is shown: `time`, the main columns, and the two maps.
    fn columns(&self) -> Vec<Scalar> {
        let main = [&[Fixed::Time], field::columns(self.signal)]
            .concat()
            .into_iter()
            .map(Column::Fixed);
        let maps = [AttributeMap::Attributes, AttributeMap::Resource].map(Column::Whole);
        main.chain(maps).map(Scalar::Column).collect()
    }
}
