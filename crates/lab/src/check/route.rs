//! The other ways to put a question. Each must give the lines that the usual one does.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::batch::SECOND_NS;
use super::question::{Call, Question, Search, Tally};
use super::sql::{rfc3339, table};
use super::term::{Term, Test, field};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Route {
    #[default]
    Usual,
    /// For anything that is SQL. Its answers name no snapshot.
    Flight,
    /// For a trace, or a search that is not for errors only.
    JaegerV3,
    /// For a tally by level, over at least [`HISTOGRAM_S_MIN`]. The server chooses the bins.
    Histogram,
    /// For a tally by one label, without bins.
    Values,
    /// For a token of the last half hour, with the range counted from `now`, which a node's clock
    /// must not decide.
    SqlFromNow,
    SearchFromNow,
    /// The last line of a histogram that shows its progress.
    Progressive,
    /// A histogram whose window the server widens to round bounds.
    Rounded,
}

/// So that bins are whole seconds, as a tally's are.
pub const HISTOGRAM_S_MIN: i64 = 8;

impl Route {
    pub const OTHERS: [Self; 6] = [
        Self::Flight,
        Self::JaegerV3,
        Self::Histogram,
        Self::Values,
        Self::SqlFromNow,
        Self::SearchFromNow,
    ];

    /// Those that only the accidents scenario takes.
    pub const LATER: [Self; 2] = [Self::Progressive, Self::Rounded];

    pub fn call(self, question: &Question) -> Call {
        match (self, question, question.call()) {
            (Self::Usual, _, call) => call,
            (Self::Flight, _, Call::Sql(sql)) => Call::Flight(sql),
            (Self::JaegerV3, Question::Trace(trace), _) => {
                Call::Jaeger(format!("/api/v3/traces/{}", hex::encode(trace.id())))
            }
            (
                Self::JaegerV3,
                Question::Search(Search {
                    service,
                    errors_only: false,
                    window,
                    limit,
                }),
                _,
            ) => {
                let (min, max) = (rfc3339(window.start), rfc3339(window.end));
                Call::Jaeger(format!(
                    "/api/v3/traces?query.service_name={service}&query.start_time_min={min}\
                     &query.start_time_max={max}&query.num_traces={limit}"
                ))
            }
            (
                Self::Histogram | Self::Values | Self::Progressive | Self::Rounded,
                Question::Tally(tally),
                _,
            ) => self.count(tally),
            (Self::SqlFromNow, Question::Token { .. }, Call::Sql(sql)) => Call::Sql(
                sql + " AND time BETWEEN now() - INTERVAL '1 hour' AND now() + INTERVAL '1 hour'",
            ),
            (Self::SearchFromNow, Question::Token { batch, n }, _) => Call::Search(
                "/api/v1/search",
                json!({ "query": format!("pay{batch}x{n}"), "from": "now-1h", "to": "now" }),
            ),
            _ => unreachable!("{self:?} cannot ask {question:?}"),
        }
    }

    fn count(
        self,
        Tally {
            signal,
            window,
            by,
            only,
            terms,
            ..
        }: &Tally,
    ) -> Call {
        let only = only.clone().map(|(label, value)| Term {
            test: Test::Field(label, value),
            is_negated: false,
        });
        let query = only
            .iter()
            .chain(terms)
            .map(|term| term.search(*signal))
            .join(" ");
        let (from, to) = (rfc3339(window.start), rfc3339(window.end));
        let mut request =
            json!({ "query": query, "signal": table(*signal), "from": from, "to": to });
        if self == Self::Values {
            (request["field"], request["limit"]) = (field(by[0], *signal).into(), 1000.into());
            return Call::Search("/api/v1/search/values", request);
        }
        request["buckets"] = ((window.end - window.start) / SECOND_NS / 2).min(60).into();
        if self == Self::Rounded {
            request["round"] = true.into();
        }
        let call = if self == Self::Progressive {
            Call::Progressive
        } else {
            Call::Search
        };
        call("/api/v1/search/histogram", request)
    }
}
