//! Counts the rows that lack a value which summaries hide, as all rows less those that have it.
//!
//! `-pod:cart-7f9c6d` passes nearly every row, so its scan would open every file of each service whose pods
//! are hidden. But segments can count those services without that test, and the index leads to the pod's rows:
//!
//! ```text
//! count(rest AND a IS NOT TRUE AND b IS NOT TRUE) = count(rest) − count(rest AND (a OR b))
//! ```
//!
//! Invariant: both counts are of the same services and periods, in the summarized files of one snapshot, and
//! both are whole. Otherwise nothing is subtracted, and those rows are scanned.

use std::sync::Arc;

use arrow::{
    array::{AsArray, Int64Array, RecordBatch},
    compute::{filter_record_batch, kernels::cmp::gt, kernels::numeric::neg, min},
    datatypes::Int64Type,
};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::{Either, Itertools};
use stratum_format::{AttributeMap, Column, Fixed, KeyClass};
use stratum_plan::{
    Condition, Fact, Measure, Predicate, ScanRequest,
    summaries::{Pending, SummaryPlan, Tile},
};

use super::{Results, SummaryScan};
use crate::{QueryError, Result, Scan, finish, reducer::Batcher};

/// The two sides of a request's subtraction.
pub(super) struct Negations {
    /// Counts what passes its other tests.
    totals: Arc<SummaryScan>,
    /// Passes those of them that a negation rules out.
    excluded: Predicate,
}

/// Whether only rows with a certain id, host or value of a resource pass, to which the index leads.
fn is_indexed(predicate: &Predicate) -> bool {
    let condition = Condition::of(predicate);
    let may_have = |fact: &Fact| match fact {
        Fact::Key(key) => !matches!(key.class(), KeyClass::Trace | KeyClass::Id),
        Fact::NotNull(
            Column::Fixed(Fixed::Host) | Column::Attribute(AttributeMap::Resource, _),
        ) => false,
        _ => true,
    };
    !condition.may_hold(&may_have)
}

impl Negations {
    /// `None` unless it negates such a test, and only counts rows.
    fn of(scan: &Scan) -> Option<Self> {
        let (request, measures) = (&*scan.request, scan.request.output.parts().1);
        let conjuncts = request.predicate.conjuncts().iter().cloned();
        let (negated, rest): (Vec<_>, Vec<_>) = conjuncts.partition_map(|it| match it {
            Predicate::NotTrue(test) if is_indexed(&test) => Either::Left(Predicate::clone(&test)),
            other => Either::Right(other),
        });
        if negated.is_empty() || measures != [Measure::CountRows] || request.joined_to.is_some() {
            return None;
        }
        let request = ScanRequest {
            predicate: Predicate::all(rest),
            ..request.clone()
        };
        let excluded = Predicate::all([request.predicate.clone(), Predicate::any(negated)]);
        let plan = SummaryPlan::new(&request)?;
        let scan = Scan::new(scan.query.clone(), request, scan.counters.clone()).ok()?;
        let Batcher::Groups(aggregation) = &*scan.batcher else {
            return None;
        };
        let totals = SummaryScan::new(&scan, aggregation, plan).ok()?.into();
        Some(Self { totals, excluded })
    }
}

impl SummaryScan {
    /// Answers what it can of the rows that summaries have left, and returns the others.
    pub(super) async fn subtract_negated(
        &self,
        tile: Tile,
        missing: Pending,
        results: &Results,
    ) -> Result<Pending> {
        let hidden = missing.without(&Pending::everywhere(missing.everywhere));
        let negations = || self.negations.get_or_init(|| Negations::of(&self.scan));
        let Some(Negations { totals, excluded }) = (!hidden.is_empty())
            .then(negations)
            .and_then(Option::as_ref)
        else {
            return Ok(missing);
        };
        let asks_index = |scan: Scan| !scan.filter.keys_to_look_up().is_empty();
        if !self
            .scan_of(tile, &hidden, excluded)?
            .is_some_and(asks_index)
        {
            return Ok(missing);
        }
        let step = match totals.ask_shapes(tile, &hidden).await {
            Ok(step) => step,
            Err(QueryError::TooLarge(_) | QueryError::NoRoomToSpill) => return Ok(missing),
            Err(error) => return error.excuse_damage().map(|()| missing),
        };
        let counted = hidden.without(&step.open.all());
        let Some(scan) = self.scan_of(tile, &counted, excluded)? else {
            return Ok(missing);
        };
        let Some(differences) = less_rows_of(&scan, step.states).await? else {
            return Ok(missing);
        };
        let periods = counted.by_service.values().map(|it| it.count());
        (scan.counters.summary_periods_subtracted).add(periods.sum());
        for states in differences.into_iter().filter(|it| it.num_rows() > 0) {
            // The receiver is dropped only with this task.
            let _ = results.send(states).await;
        }
        Ok(missing.without(&counted))
    }
}

/// The groups that have rows left once those of the `scan` are taken from `totals`. `None` if the answer has
/// become partial, since the scan may then have missed some.
async fn less_rows_of(scan: &Scan, totals: RecordBatch) -> Result<Option<Vec<RecordBatch>>> {
    let (schema, last) = (totals.schema(), totals.num_columns() - 1);
    let negated = scan.read_share(scan.share).map(move |states| {
        let (schema, mut columns, _) = states?.into_parts();
        columns[last] = neg(&columns[last])?;
        Ok(RecordBatch::try_new(schema, columns)?)
    });
    let all_groups = ScanRequest {
        order: Vec::new(),
        limit: None,
        ..ScanRequest::clone(&scan.request)
    };
    let both = stream::iter([Ok(totals)]).chain(negated).boxed();
    let sums: Vec<_> = finish(&scan.query, &all_groups, both)?
        .stream
        .try_collect()
        .await?;
    let with_rows = |sums: RecordBatch| {
        let counts = sums.column(last).as_primitive::<Int64Type>();
        if min(counts).is_some_and(|least| least < 0) {
            let message = "data files have rows that their summary does not count";
            return Err(QueryError::Internal(message.to_owned()));
        }
        let kept = filter_record_batch(&sums, &gt(counts, &Int64Array::new_scalar(0))?)?;
        Ok(RecordBatch::try_new(schema.clone(), kept.into_parts().1)?)
    };
    let differences = (!scan.query.is_partial()).then(|| sums.into_iter().map(with_rows).collect());
    differences.transpose()
}
