//! Looks at the batches going into operators that would repeat or keep them without asking for the
//! memory.
//!
//! A join, an `unnest` and `first_value` copy one value to thousands of rows. A window keeps rows
//! until their frames end. And rows that share one long text are small until a sort or a grouping
//! writes each of them out.

use std::{cmp::Reverse, fmt, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    datatypes::{DataType, FieldRef},
};
use datafusion::{
    common::{
        Result,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    execution::{SendableRecordBatchStream, TaskContext},
    physical_expr::{PhysicalExpr, scalar_subquery::ScalarSubqueryExpr, window::WindowExpr},
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties,
        joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec},
        scalar_subquery::ScalarSubqueryExec,
        stream::RecordBatchStreamAdapter,
        unnest::UnnestExec,
        windows::{BoundedWindowAggExec, WindowAggExec},
    },
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::{
    buffers::with_few_buffers,
    meter::Meter,
    sizes::{VIEW_BYTES, Views, is_fixed_width, row_sizes, runs, sizes},
};

/// DataFusion's, which bounds how often one row appears in one batch of a join.
const BATCH_ROWS: usize = 8192;
/// With its texts written out.
const BATCH_BYTES_MAX: usize = 32 << 20;

type Plan = Arc<dyn ExecutionPlan>;

pub(crate) fn tap_operators(plan: Plan, meter: &Arc<Meter>) -> Result<Plan> {
    let repeats_rows = plan.exists(|step| Ok(is_join(step) || step.is::<UnnestExec>()))?;
    let tapped = plan.transform_up(|step| {
        let step = if let Some(functions) = window_functions(&step) {
            tap_window(step, functions, meter)?
        } else if let Some(unnest) = step.downcast_ref::<UnnestExec>() {
            let lists = unnest
                .list_column_indices()
                .iter()
                .map(|list| list.index_in_input_schema)
                .collect();
            tap_unnest(step, lists, meter)?
        } else if is_join(&step) {
            tap_join(step, meter)?
        } else if step.is::<ScalarSubqueryExec>() {
            tap_subqueries(step, meter)?
        } else {
            step
        };
        let has_inputs = !step.children().is_empty();
        let nests = has_inputs
            && step
                .schema()
                .fields()
                .iter()
                .any(|field| nests_views(field.data_type()));
        let step = if nests {
            Tap::on(step, |batch| Ok(vec![tidied(&batch)?]))
        } else {
            step
        };
        Ok(Transformed::yes(if repeats_rows && has_inputs {
            Tap::on(step, |batch| Ok(in_pieces(batch)))
        } else {
            step
        }))
    });
    Ok(tapped?.data)
}

fn is_join(step: &Plan) -> bool {
    step.is::<HashJoinExec>()
        || step.is::<CrossJoinExec>()
        || step.is::<NestedLoopJoinExec>()
        || step.is::<SortMergeJoinExec>()
}

fn window_functions(step: &Plan) -> Option<Vec<Arc<dyn WindowExpr>>> {
    let bounded = step
        .downcast_ref::<BoundedWindowAggExec>()
        .map(BoundedWindowAggExec::window_expr);
    bounded
        .or_else(|| {
            step.downcast_ref::<WindowAggExec>()
                .map(WindowAggExec::window_expr)
        })
        .map(<[_]>::to_vec)
}

fn nests_views(data_type: &DataType) -> bool {
    let has_views = |field: &FieldRef| {
        matches!(field.data_type(), DataType::Utf8View | DataType::BinaryView)
            || nests_views(field.data_type())
    };
    match data_type {
        DataType::List(item) | DataType::LargeList(item) | DataType::Map(item, _) => {
            has_views(item)
        }
        DataType::Struct(fields) => fields.iter().any(has_views),
        _ => false,
    }
}

fn tidied(batch: &RecordBatch) -> Result<RecordBatch> {
    let tidy = |column: &ArrayRef| {
        if column.data_type().is_nested() {
            with_few_buffers(column)
        } else {
            Ok(column.clone())
        }
    };
    Ok(RecordBatch::try_new(
        batch.schema(),
        batch.columns().iter().map(tidy).collect::<Result<_>>()?,
    )?)
}

fn in_pieces(batch: RecordBatch) -> Vec<RecordBatch> {
    if batch
        .columns()
        .iter()
        .all(|column| is_fixed_width(column.data_type()))
    {
        return vec![batch];
    }
    let sizes = row_sizes(batch.columns(), batch.num_rows(), Views::WithText);
    runs(&sizes, BATCH_BYTES_MAX)
        .into_iter()
        .map(|(start, rows, _)| batch.slice(start, rows))
        .collect()
}

/// What has gone into one side of a join.
#[derive(Default)]
struct Side {
    /// At most a batch.
    rows: usize,
    /// The bytes of the widest, widest first.
    wide_rows: Vec<usize>,
}

impl Side {
    fn add(&mut self, batch: &RecordBatch, narrow_bytes: usize) {
        let known = self.wide_rows.len();
        let sizes = row_sizes(batch.columns(), batch.num_rows(), Views::Alone);
        self.wide_rows
            .extend(sizes.into_iter().filter(|&bytes| bytes > narrow_bytes));
        if self.wide_rows.len() > known {
            self.wide_rows.sort_by_key(|&bytes| Reverse(bytes));
            self.wide_rows.truncate(BATCH_ROWS);
        }
        self.rows = BATCH_ROWS.min(self.rows + batch.num_rows());
    }

    /// The most that its wide rows can take of one batch of the join, in which each can meet every
    /// row of `other`.
    fn bytes_with(&self, other: &Self) -> usize {
        let places = |at: usize| other.rows.min(BATCH_ROWS.saturating_sub(at * other.rows));
        self.wide_rows
            .iter()
            .enumerate()
            .map(|(at, bytes)| bytes * places(at))
            .sum()
    }
}

fn tap_join(join: Plan, meter: &Arc<Meter>) -> Result<Plan> {
    // A whole batch of such rows is too small to matter.
    let narrow_bytes = meter.bytes_max / 16 / BATCH_ROWS;
    let (sides, meter) = (Mutex::<[Side; 2]>::default(), meter.clone());
    tap_inputs(join, move |side, batch| {
        let mut sides = sides.lock();
        sides[side].add(batch, narrow_bytes);
        let [left, right] = &*sides;
        let fits = left.bytes_with(right) + right.bytes_with(left) <= meter.bytes_max;
        if fits {
            meter.check_deadline()
        } else {
            Err(meter.too_large("a join of such long values").into())
        }
    })
}

/// The value of each is kept until the query ends. They are the inputs after the first.
fn tap_subqueries(step: Plan, meter: &Arc<Meter>) -> Result<Plan> {
    // Of each, since one inside a recursive query gives its value again and again.
    let charges: Vec<_> = step
        .children()
        .iter()
        .map(|_| Mutex::new(meter.no_charge()))
        .collect();
    // DataFusion prints it, for the name of a function's argument, as often as it is used.
    let mut uses = 0;
    step.children()[0].apply(|below| {
        below.apply_expressions(&mut |expr| {
            expr.apply(|part| {
                uses += usize::from(part.is::<ScalarSubqueryExpr>());
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    let meter = meter.clone();
    tap_inputs(step, move |input, batch| {
        if input == 0 || batch.num_rows() != 1 {
            return Ok(());
        }
        let bytes = row_sizes(batch.columns(), 1, Views::WithText)[0];
        if bytes * uses > meter.bytes_max {
            return Err(meter.too_large("so many uses of a subquery").into());
        }
        charges[input].lock().resize(bytes, "a subquery")
    })
}

fn tap_unnest(unnest: Plan, lists: Vec<usize>, meter: &Arc<Meter>) -> Result<Plan> {
    let meter = meter.clone();
    tap_inputs(unnest, move |_, batch| {
        let others = batch
            .columns()
            .iter()
            .enumerate()
            .filter(|(at, _)| !lists.contains(at));
        let others: Vec<_> = others.map(|(_, column)| column.clone()).collect();
        let widths = row_sizes(&others, batch.num_rows(), Views::Alone);
        let mut bytes = 0;
        for list in lists.iter().map(|&at| batch.column(at)) {
            let lengths: Vec<usize> = match list.data_type() {
                DataType::List(item) if !item.data_type().is_nested() => {
                    list.as_list::<i32>().offsets().lengths().collect()
                }
                _ => sizes(list, Views::Alone)
                    .into_iter()
                    .map(|bytes| bytes / VIEW_BYTES)
                    .collect(),
            };
            bytes += lengths
                .iter()
                .zip(&widths)
                .map(|(length, width)| length * width)
                .sum::<usize>();
        }
        if bytes <= meter.bytes_max {
            meter.check_deadline()
        } else {
            Err(meter.too_large("unnest").into())
        }
    })
}

fn tap_window(
    window: Plan,
    functions: Vec<Arc<dyn WindowExpr>>,
    meter: &Arc<Meter>,
) -> Result<Plan> {
    // Each result is first a `ScalarValue`.
    let result_bytes = 16 * functions.len();
    let picks_a_row = |name: &str| {
        ["first_value(", "last_value(", "nth_value("]
            .iter()
            .any(|it| name.starts_with(it))
    };
    let picking: Vec<_> = functions
        .into_iter()
        .filter(|function| picks_a_row(function.name()))
        .collect();
    // The rows that went in and have not come out, and their bytes.
    let held = Arc::new(Mutex::new((0, 0, meter.no_charge())));
    let (entering, meter) = (held.clone(), meter.clone());
    let window = tap_inputs(window, move |_, batch| {
        for function in &picking {
            let widest = sizes(&function.evaluate_args(batch)?[0], Views::WithText)
                .into_iter()
                .max()
                .unwrap_or(0);
            if widest * batch.num_rows() > 4 * meter.bytes_max {
                return Err(meter.too_large("a window over such long values").into());
            }
        }
        let added: usize = row_sizes(batch.columns(), batch.num_rows(), Views::WithText)
            .iter()
            .sum();
        let (rows, bytes, charge) = &mut *entering.lock();
        (*rows, *bytes) = (
            *rows + batch.num_rows(),
            *bytes + added + result_bytes * batch.num_rows(),
        );
        charge.resize(*bytes, "a window")
    })?;
    Ok(Tap::on(window, move |batch| {
        let (rows, bytes, charge) = &mut *held.lock();
        let left = rows.saturating_sub(batch.num_rows());
        (*rows, *bytes) = (
            left,
            (*bytes as f64 * left as f64 / (*rows).max(1) as f64) as usize,
        );
        charge.resize(*bytes, "a window").map(|()| vec![batch])
    }))
}

/// `look` is told which input a batch is of.
fn tap_inputs(
    step: Plan,
    look: impl Fn(usize, &RecordBatch) -> Result<()> + Send + Sync + 'static,
) -> Result<Plan> {
    let (look, mut sides) = (Arc::new(look), 0..);
    let tapped = step.map_children(|input| {
        let (look, side) = (look.clone(), sides.next().unwrap_or(0));
        Ok(Transformed::yes(Tap::on(input, move |batch| {
            look(side, &batch).map(|()| vec![batch])
        })))
    });
    Ok(tapped?.data)
}

/// Passes on its input's rows, in their order.
struct Tap {
    input: Plan,
    pass: Arc<dyn Fn(RecordBatch) -> Result<Vec<RecordBatch>> + Send + Sync>,
}

impl Tap {
    fn on(
        input: Plan,
        pass: impl Fn(RecordBatch) -> Result<Vec<RecordBatch>> + Send + Sync + 'static,
    ) -> Plan {
        Arc::new(Self {
            input,
            pass: Arc::new(pass),
        })
    }
}

impl ExecutionPlan for Tap {
    fn name(&self) -> &str {
        "Tap"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self {
            input: children.remove(0),
            pass: self.pass.clone(),
        }))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let pass = self.pass.clone();
        let pieces = self
            .input
            .execute(partition, context)?
            .map(move |batch| pass(batch?));
        let in_turn = |pieces: Vec<RecordBatch>| {
            stream::iter(pieces)
                .enumerate()
                .then(async |(number, piece)| {
                    // The input yields once for many batches, and one batch may be thousands of
                    // pieces.
                    if number > 0 {
                        tokio::task::yield_now().await;
                    }
                    Ok(piece)
                })
        };
        let batches = pieces.map_ok(in_turn).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(
            self.schema(),
            batches,
        )))
    }
}

impl DisplayAs for Tap {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Tap")
    }
}

impl fmt::Debug for Tap {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("Tap").field(&self.input).finish()
    }
}
