//! Runs the scans that turn each `in_trace:` and `under:` of a search into a list of ids.
//!
//! 1. Find the traces that have a matching span, starting from the rarer side. The first try reads
//!    the matching spans, and gives up at [`FEW_ROWS`]. The second reads the rows that the rest of
//!    the search matches, gives up likewise, and looks for matching spans in their traces alone.
//! 2. For `under:`, read the shapes of those traces, and walk down from the matching spans. If the first
//!    try finds too many below them, the second is made as well.
//! 3. If both sides are large, do that for one piece of the range after another. A piece ends where
//!    the rest of the search has matched as many rows as a list may have. The pieces' partial results
//!    add up to the answer, so it is progressive, and a page of rows stops at the first few.
//!
//! Invariant: spans are looked for in the [`stratum_search::reach`] of the range that was asked, whichever page or
//! piece a row is in. So how the work is divided does not change which rows match.

use std::sync::Arc;

use arrow::{
    array::{Array, AsArray, RecordBatch},
    compute::concat_batches,
    datatypes::TimestampNanosecondType,
};
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use stratum_model::{Signal, SpanKind, TimeRange};
use stratum_plan::{Fixed, Measure, Output, Predicate, Scalar, ScanRequest, SortKey};
use stratum_query::{QueryError, Scanner};
use stratum_search::{Link, Relation, RelationKind, Search, Under, in_traces};

const FEW_ROWS: usize = 20_000;
/// Of traces, and for `under:` of spans. Each is sent to every node that takes part in the search.
const IDS_MAX: usize = 250_000;
/// Of the traces whose shapes are read.
const SPANS_MAX: usize = 2_000_000;
/// By which one piece has more rows than the last, or fewer after one that was too large.
const GROWTH: usize = 4;

type Result<T> = std::result::Result<T, QueryError>;

/// Makes a request of a search, whose relations it may be given resolved for only some times.
pub trait RequestOf: Fn(&Search) -> ScanRequest + Send + Sync + 'static {}

impl<T: Fn(&Search) -> ScanRequest + Send + Sync + 'static> RequestOf for T {}

/// Whatever can give a request's whole answer.
pub trait Scans: Send {
    fn scan(&mut self, request: ScanRequest) -> impl Future<Output = Result<RecordBatch>> + Send;
}

impl Scans for Scanner {
    async fn scan(&mut self, request: ScanRequest) -> Result<RecordBatch> {
        let table = self.answer(request).await?;
        Ok(concat_batches(&table.schema, &table.batches)?)
    }
}

/// A search, and the times for whose rows its resolved relations are exact.
#[derive(Clone)]
pub struct Piece {
    pub search: Search,
    pub times: TimeRange,
    /// Where the spans are looked for.
    pub reach: TimeRange,
}

/// How large a list of ids may be, and what to do about a larger one.
#[derive(Clone, Copy)]
struct Budget {
    rows: usize,
    /// Whether the piece is then cut down to its newest rows or to its oldest. `None` to give up.
    keeps_newest: Option<bool>,
}

/// A request for each piece of `whole`, in the order in which its rows are wanted.
pub fn requests(
    scanner: Scanner,
    whole: Piece,
    is_newest_first: bool,
    request_of: Arc<dyn RequestOf>,
) -> BoxStream<'static, Result<ScanRequest>> {
    let next = move |(mut scanner, mut rest, mut rows): (Scanner, Piece, usize)| {
        let request_of = request_of.clone();
        async move {
            if rest.times.is_empty() {
                return Ok(None);
            }
            let (keeps_newest, mut growth) = (Some(is_newest_first), GROWTH);
            let piece = loop {
                let mut piece = rest.clone();
                if piece
                    .resolve_within(&mut scanner, Budget { rows, keeps_newest })
                    .await?
                {
                    break piece;
                }
                (rows, growth) = (rows / GROWTH, 1);
                if rows == 0 {
                    return Err(too_many());
                }
            };
            let [before, after] = rest.times.without(piece.times);
            rest.times = if is_newest_first { before } else { after };
            let request = ScanRequest {
                times: piece.times,
                ..request_of(&piece.search)
            };
            Ok(Some((request, (scanner, rest, IDS_MAX.min(rows * growth)))))
        }
    };
    stream::try_unfold((scanner, whole, FEW_ROWS), next).boxed()
}

impl Piece {
    /// Resolves its relations, up to the first that has no rare side.
    pub async fn resolve(&mut self, scans: &mut impl Scans) -> Result<()> {
        let budget = Budget {
            rows: FEW_ROWS,
            keeps_newest: None,
        };
        self.resolve_within(scans, budget).await.map(drop)
    }

    /// Whether all could be resolved.
    async fn resolve_within(&mut self, scans: &mut impl Scans, budget: Budget) -> Result<bool> {
        while let Some(relation) = self.search.unresolved().cloned() {
            match self.answer(scans, &relation, budget).await? {
                Some(answer) => self.search.resolve(answer),
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    fn spans(&self, predicate: Predicate, output: Output) -> ScanRequest {
        ScanRequest::new(Signal::Spans, self.reach, predicate, output)
    }

    /// Passes the rows of which the relation holds. It may leave out those that the search cannot match.
    async fn answer(
        &mut self,
        scans: &mut impl Scans,
        relation: &Relation,
        budget: Budget,
    ) -> Result<Option<Predicate>> {
        let matching = self.spans(
            relation.filter.clone(),
            Output::Rows(vec![Fixed::TraceId.into()]),
        );
        let spans = scans.scan(matching.limited_to(budget.rows + 1)).await?;
        // Few spans may still have too many below them.
        if spans.num_rows() <= budget.rows
            && let Some(answer) = self
                .within(scans, relation, traces_of(&spans), None)
                .await?
        {
            return Ok(Some(answer));
        }
        let Some(rows) = self.own_rows(scans, budget).await? else {
            return Ok(None);
        };
        let output = Output::Groups {
            keys: vec![Fixed::TraceId.into()],
            measures: vec![Measure::CountRows],
        };
        let among = Predicate::all([relation.filter.clone(), traces_of(&rows)]);
        let traces = traces_of(&scans.scan(self.spans(among, output)).await?);
        self.within(scans, relation, traces, Some(&rows)).await
    }

    /// All of [`Self::first_rows`], once the piece is cut down to as many as the budget allows.
    async fn own_rows(
        &mut self,
        scans: &mut impl Scans,
        Budget {
            mut rows,
            keeps_newest,
        }: Budget,
    ) -> Result<Option<RecordBatch>> {
        loop {
            let others = self.first_rows(keeps_newest != Some(false));
            let others = scans.scan(others.limited_to(rows + 1)).await?;
            let times = others.column(1).as_primitive::<TimestampNanosecondType>();
            let Some(&beyond) = times.values().get(rows) else {
                return Ok(Some(others));
            };
            let Some(keeps_newest) = keeps_newest else {
                return Ok(None);
            };
            // Other rows of that very time may have been left out.
            let kept = self.times.without(TimeRange::at(beyond))[usize::from(keeps_newest)];
            if !kept.is_empty() {
                self.times = kept;
                return Ok(Some(others));
            } else if rows >= IDS_MAX {
                return Err(too_many());
            }
            rows = IDS_MAX;
        }
    }

    /// The trace, the time and the span of each row that the search may match, by time.
    fn first_rows(&self, descending: bool) -> ScanRequest {
        let columns = Output::Rows(
            [Fixed::TraceId, Fixed::Time, Fixed::SpanId]
                .map(Scalar::from)
                .into(),
        );
        let mut rows = self.search.request(self.times, columns);
        rows.predicate = Predicate::all([rows.predicate, Predicate::Exists(Fixed::TraceId.into())]);
        rows.ordered_by([SortKey::new(1, descending)])
    }

    /// The answer, given the `traces` that have a matching span. If it has too many spans, only those of the
    /// search's `own_rows` are kept, if those are what it tests. `None` if it is too large all the same.
    async fn within(
        &self,
        scans: &mut impl Scans,
        relation: &Relation,
        traces: Predicate,
        own_rows: Option<&RecordBatch>,
    ) -> Result<Option<Predicate>> {
        use Fixed::{Kind, ParentSpanId, Service, SpanId, TraceId};
        if relation.kind == RelationKind::InTrace || traces == Predicate::FALSE {
            return Ok(Some(traces));
        }
        let columns = [TraceId, SpanId, ParentSpanId, Kind, Service].map(Scalar::from);
        let columns = columns
            .into_iter()
            .chain([Scalar::Test(relation.filter.clone().into())]);
        let request = self.spans(traces, Output::Rows(columns.collect()));
        let spans = scans.scan(request.limited_to(SPANS_MAX + 1)).await?;
        if spans.num_rows() > SPANS_MAX {
            return Ok(None);
        }
        let [traces, ids, parents, kinds, services] =
            std::array::from_fn(|column| spans.column(column).as_string_view());
        let link = |(row, matches): (usize, Option<bool>)| Link {
            trace_id: traces.value(row),
            span_id: ids.value(row),
            parent_span_id: parents.is_valid(row).then(|| parents.value(row)),
            kind: SpanKind::from_name(kinds.value(row)).unwrap_or_default(),
            service: services.value(row),
            matches: matches == Some(true),
        };
        let matches = spans.column(5).as_boolean();
        let links: Vec<_> = matches.iter().enumerate().map(link).collect();
        let mut under = Under::new(&links, relation.tests);
        if under.spans.len() > IDS_MAX {
            let Some(rows) = own_rows.filter(|_| !relation.is_nested) else {
                return Ok(None);
            };
            let [traces, ids] = [0, 2].map(|column| rows.column(column).as_string_view());
            let own = traces.iter().zip(ids).filter_map(|it| it.0.zip(it.1));
            under.spans = own.filter(|it| under.spans.contains(it)).collect();
        }
        Ok(Some(under.predicate()))
    }
}

fn traces_of(table: &RecordBatch) -> Predicate {
    in_traces(table.column(0).as_string_view().iter().flatten())
}

fn too_many() -> QueryError {
    QueryError::TooLarge(format!(
        "an `in_trace:` or `under:` concerns over {IDS_MAX} traces or spans at one moment: narrow its filter, or the rest of the search"
    ))
}
