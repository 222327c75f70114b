//! Folds the filters and projections that stand over a table into one step, in terms of the table's
//! own columns.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::{
    catalog::{Session, TableProvider},
    common::{
        Column, DFSchema, Result, internal_err,
        tree_node::{Transformed, TreeNode},
    },
    datasource::source_as_provider,
    logical_expr::{
        Aggregate, Expr, LogicalPlan, TableProviderFilterPushDown, TableType,
        expr::AggregateFunction, utils::split_conjunction_owned,
    },
    physical_plan::ExecutionPlan,
};
use stratum_model::Signal;
use stratum_plan::{Fixed, table};

use crate::pushdown;

/// Folding repeats an expression for each use of it, which nested subqueries could make
/// exponential.
const NODES_MAX: usize = 20_000;

/// Stands for `logs` or `spans` until the plan is optimised.
#[derive(Debug)]
pub(super) struct SignalTable {
    signal: Signal,
    schema: SchemaRef,
}

impl SignalTable {
    pub fn new(signal: Signal) -> Self {
        Self {
            signal,
            schema: Arc::new(table::schema(signal)),
        }
    }
}

#[async_trait]
impl TableProvider for SignalTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        use TableProviderFilterPushDown::{Exact, Unsupported};
        Ok(filters
            .iter()
            .map(|filter| {
                if depends_on_row_alone(filter) {
                    Exact
                } else {
                    Unsupported
                }
            })
            .collect())
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("a scan of {} was not lowered", self.signal.name())
    }
}

#[derive(Clone, Debug)]
pub(super) struct Pipeline {
    pub signal: Signal,
    /// All must hold.
    pub filters: Vec<Expr>,
    /// One for each field of the plan that this replaces.
    pub outputs: Vec<Expr>,
}

/// The keys of a `GROUP BY`, and its calls.
pub(super) type Aggregation = (Vec<Expr>, Vec<AggregateFunction>);

impl Pipeline {
    /// `None` unless all of `plan` can be done row by row within a scan.
    pub fn of(plan: &LogicalPlan) -> Option<Self> {
        match plan {
            LogicalPlan::TableScan(scan) => {
                let signal = source_as_provider(&scan.source)
                    .ok()?
                    .downcast_ref::<SignalTable>()?
                    .signal;
                let column = |name: &str| Expr::Column(Column::new_unqualified(name));
                let unqualified =
                    |filter| substitute(filter, |qualified| Some(column(&qualified.name)));
                let filters: Option<Vec<_>> = scan.filters.iter().map(unqualified).collect();
                let outputs = scan
                    .projected_schema
                    .fields()
                    .iter()
                    .map(|field| column(field.name()))
                    .collect();
                Some(Self {
                    signal,
                    filters: filters?
                        .into_iter()
                        .flat_map(split_conjunction_owned)
                        .collect(),
                    outputs,
                })
            }
            LogicalPlan::SubqueryAlias(alias) => Self::of(&alias.input),
            LogicalPlan::Filter(filter) => {
                let mut input = Self::of(&filter.input)?;
                let predicate = input.inline(&filter.predicate, filter.input.schema())?;
                input.filters.extend(split_conjunction_owned(predicate));
                Some(input)
            }
            LogicalPlan::Projection(projection) => {
                let input = Self::of(&projection.input)?;
                let outputs = projection
                    .expr
                    .iter()
                    .map(|expr| input.inline(expr, projection.input.schema()));
                Some(Self {
                    outputs: outputs.collect::<Option<_>>()?,
                    ..input
                })
            }
            _ => None,
        }
    }

    /// An aggregation of this pipeline's outputs, restated over the table. `None` if it depends on
    /// more than each row.
    pub fn inline_aggregate(&self, aggregate: &Aggregate) -> Option<Aggregation> {
        let inline = |expr: &Expr| self.inline(expr, aggregate.input.schema());
        let call = |expr: &Expr| {
            let Expr::AggregateFunction(mut call) = expr.clone().unalias_nested().data else {
                return None;
            };
            let params = &mut call.params;
            for expr in params.args.iter_mut().chain(params.filter.as_deref_mut()) {
                *expr = inline(expr)?;
            }
            // DataFusion would want the rows sorted.
            params.order_by.is_empty().then_some(call)
        };
        let keys: Option<_> = aggregate.group_expr.iter().map(inline).collect();
        keys.zip(aggregate.aggr_expr.iter().map(call).collect())
    }

    /// Whether an expression over this pipeline's outputs is this stored column, and nothing more.
    pub fn is(&self, column: Fixed, expr: &Expr, schema: &DFSchema) -> bool {
        let scalar = self
            .inline(expr, schema)
            .and_then(|expr| pushdown::scalar(self.signal, &expr));
        scalar.is_some_and(|scalar| scalar.is(column))
    }

    /// Restates an expression over this pipeline's outputs, which `schema` names, as one over the
    /// table.
    pub fn inline(&self, expr: &Expr, schema: &DFSchema) -> Option<Expr> {
        let mut budget = NODES_MAX;
        let definition = |column: &Column| {
            let output = &self.outputs[schema.maybe_index_of_column(column)?];
            budget = budget.checked_sub(node_count(output))?;
            Some(output.clone())
        };
        depends_on_row_alone(expr).then(|| substitute(expr, definition))?
    }
}

/// Drops aliases too, which only name things.
fn substitute(expr: &Expr, mut definition: impl FnMut(&Column) -> Option<Expr>) -> Option<Expr> {
    let replaced = expr.clone().transform_up(|node| match node {
        Expr::Alias(alias) => Ok(Transformed::yes(*alias.expr)),
        Expr::Column(column) => match definition(&column) {
            Some(expr) => Ok(Transformed::yes(expr)),
            None => internal_err!("{column} is not defined"),
        },
        other => Ok(Transformed::no(other)),
    });
    replaced.ok().map(|transformed| transformed.data)
}

fn node_count(expr: &Expr) -> usize {
    let mut count = 0;
    let _ = expr.exists(|_| {
        count += 1;
        Ok(false)
    });
    count
}

/// Lists what is known to be safe, so that what DataFusion adds later stays in DataFusion's hands.
fn depends_on_row_alone(expr: &Expr) -> bool {
    use Expr::*;
    let is_foreign = |node: &Expr| {
        Ok(match node {
            ScalarFunction(_) => node.is_volatile_node(),
            Alias(_) | Column(_) | Literal(..) | BinaryExpr(_) | Like(_) | SimilarTo(_)
            | Not(_) | IsNotNull(_) | IsNull(_) | IsTrue(_) | IsFalse(_) | IsUnknown(_)
            | IsNotTrue(_) | IsNotFalse(_) | IsNotUnknown(_) | Negative(_) | Between(_)
            | Case(_) | Cast(_) | TryCast(_) | InList(_) => false,
            _ => true,
        })
    };
    matches!(expr.exists(is_foreign), Ok(false))
}
