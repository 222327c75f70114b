//! Runs the scans that turn each `in_trace:` and `under:` of a search into a list of ids.
//!
//! 1. Find the traces that have a matching span, starting from the rarer side. The first try reads
//!    the matching spans, and gives up at [`FEW_ROWS`]. The second reads the rows that the rest of
//!    the search matches, gives up likewise, and looks for matching spans in their traces alone.
//! 2. For `under:`, read the shapes of those traces, and walk down from the matching spans.
//! 3. If both sides are large, do that for one piece of the range after another. A piece ends where
//!    the rest of the search has matched as many rows as a list may have. The pieces' partial results
//!    add up to the answer, so it is progressive, and a page of rows stops at the first few.
//!
//! Invariant: spans are looked for in the [`reach`] of the range that was asked, whichever page or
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
use stratum_model::{MINUTE, Nanos, Signal, TimeRange};
use stratum_plan::{Fixed, Measure, Output, Predicate, Scalar, ScanRequest, SortKey};
use stratum_query::{QueryError, Scanner};
use stratum_search::{Link, Relation, RelationKind, Search, in_traces, under};

/// How far outside the searched range the other spans of a row's trace are looked for.
const REACH: Nanos = 15 * MINUTE;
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

/// The times of the spans that the relations of a search of `asked` look at.
pub fn reach(asked: TimeRange) -> TimeRange {
    TimeRange {
        min: asked.min.saturating_sub(REACH),
        max: asked.max.saturating_add(REACH),
    }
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
            let answer = match self.traces_with(scans, &relation.filter, budget).await? {
                Some(traces)
                    if relation.kind == RelationKind::Under && traces != Predicate::FALSE =>
                {
                    self.below(scans, relation, traces).await?
                }
                traces => traces,
            };
            match answer {
                Some(answer) => self.search.resolve(answer),
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    fn spans(&self, predicate: Predicate, output: Output) -> ScanRequest {
        ScanRequest::new(Signal::Spans, self.reach, predicate, output)
    }

    /// It may leave out the traces in which the search can match nothing.
    async fn traces_with(
        &mut self,
        scans: &mut impl Scans,
        filter: &Predicate,
        Budget {
            mut rows,
            keeps_newest,
        }: Budget,
    ) -> Result<Option<Predicate>> {
        let among = loop {
            let matching = self.spans(filter.clone(), Output::Rows(vec![Fixed::TraceId.into()]));
            let spans = scans.scan(matching.limited_to(rows + 1)).await?;
            if spans.num_rows() <= rows {
                return Ok(Some(traces_of(&spans)));
            }
            let others = self.first_rows(keeps_newest != Some(false));
            let others = scans.scan(others.limited_to(rows + 1)).await?;
            let times = others.column(1).as_primitive::<TimestampNanosecondType>();
            let Some(&beyond) = times.values().get(rows) else {
                break traces_of(&others);
            };
            let Some(keeps_newest) = keeps_newest else {
                return Ok(None);
            };
            // Other rows of that very time may have been left out.
            let kept = self.times.without(TimeRange::at(beyond))[usize::from(keeps_newest)];
            if !kept.is_empty() {
                self.times = kept;
                break traces_of(&others);
            } else if rows >= IDS_MAX {
                return Err(too_many());
            }
            rows = IDS_MAX;
        };
        let output = Output::Groups {
            keys: vec![Fixed::TraceId.into()],
            measures: vec![Measure::CountRows],
        };
        let request = self.spans(Predicate::all([filter.clone(), among]), output);
        Ok(Some(traces_of(&scans.scan(request).await?)))
    }

    /// The trace and the time of each row that the search may match, by time.
    fn first_rows(&self, descending: bool) -> ScanRequest {
        let columns = Output::Rows(vec![Fixed::TraceId.into(), Fixed::Time.into()]);
        let mut rows = self.search.request(self.times, columns);
        rows.predicate = Predicate::all([rows.predicate, Predicate::Exists(Fixed::TraceId.into())]);
        rows.ordered_by([SortKey {
            column: 1,
            descending,
        }])
    }

    async fn below(
        &self,
        scans: &mut impl Scans,
        relation: Relation,
        traces: Predicate,
    ) -> Result<Option<Predicate>> {
        let ids = [Fixed::TraceId, Fixed::SpanId, Fixed::ParentSpanId].map(Scalar::from);
        let columns = ids
            .into_iter()
            .chain([Scalar::Test(relation.filter.into())]);
        let request = self.spans(traces, Output::Rows(columns.collect()));
        let spans = scans.scan(request.limited_to(SPANS_MAX + 1)).await?;
        if spans.num_rows() > SPANS_MAX {
            return Ok(None);
        }
        let [traces, ids, parents] = [0, 1, 2].map(|column| spans.column(column).as_string_view());
        let link = |(row, matches): (usize, Option<bool>)| Link {
            trace_id: traces.value(row),
            span_id: ids.value(row),
            parent_span_id: parents.is_valid(row).then(|| parents.value(row)),
            matches: matches == Some(true),
        };
        let matches = spans.column(3).as_boolean();
        let links: Vec<_> = matches.iter().enumerate().map(link).collect();
        Ok(under(&links, relation.tests == Signal::Logs, IDS_MAX))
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
