//! Measures a plan as the optimiser may leave it: with each column replaced by its definition, each filter copied into
//! every branch of a union, and `BETWEEN` and the like spelled out. Thirty small steps can each double that.

use datafusion::{
    common::{
        self,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Distinct, Expr, LogicalPlan, expr::InSubquery},
};

use super::too_complex;
use crate::error::Result;

/// In nodes of an expression.
const WEIGHT_MAX: u64 = 250_000;
/// So much of a literal takes the memory of one node.
const BYTES_PER_NODE: usize = 128;

pub(super) fn check(plan: &LogicalPlan) -> Result<()> {
    Ok(Scales::default().plan(plan).map(drop)?)
}

#[derive(Default)]
struct Scales {
    total: u64,
    /// Stands in for a column that cannot be traced, such as one of an outer query.
    heaviest_column: u64,
}

struct Weighed {
    columns: Vec<u64>,
    /// How many copies of a filter above would be pushed down.
    branches: u64,
}

impl Scales {
    fn plan(&mut self, plan: &LogicalPlan) -> common::Result<Weighed> {
        let inputs = plan.inputs().into_iter().map(|input| Ok((input, self.plan(input)?)));
        let inputs = inputs.collect::<common::Result<Vec<_>>>()?;
        let branches = inputs.iter().map(|(_, input)| input.branches);
        let branches = if matches!(plan, LogicalPlan::Union(_)) { branches.sum() } else { branches.max().unwrap_or(1) };

        let mut own = Vec::new();
        plan.apply_expressions(|expr| {
            own.push(self.expr(expr, &inputs)?);
            Ok(TreeNodeRecursion::Continue)
        })?;
        let width = plan.schema().fields().len();
        let copies = if matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Join(_)) { branches } else { 1 };
        self.total += own.iter().sum::<u64>() * copies + width as u64;
        within_limit(self.total)?;

        let passed_on = || inputs.iter().flat_map(|(_, input)| input.columns.iter().copied());
        let mut columns: Vec<u64> = match plan {
            LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => own.clone(),
            LogicalPlan::Window(_) => passed_on().chain(own.clone()).collect(),
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => (0..width)
                .map(|at| inputs.iter().filter_map(|(_, input)| input.columns.get(at).copied()).max().unwrap_or(1))
                .collect(),
            LogicalPlan::Distinct(Distinct::On(_)) => Vec::new(),
            _ => passed_on().collect(),
        };
        if columns.len() != width {
            let own = own.into_iter().filter(|_| !matches!(plan, LogicalPlan::TableScan(_)));
            columns = vec![passed_on().chain(own).max().unwrap_or(1); width];
        }
        self.heaviest_column = columns.iter().copied().fold(self.heaviest_column, u64::max);
        Ok(Weighed { columns, branches })
    }

    fn expr(&mut self, expr: &Expr, inputs: &[(&LogicalPlan, Weighed)]) -> common::Result<u64> {
        let mut operands = Vec::new();
        expr.apply_children(|operand| {
            operands.push(self.expr(operand, inputs)?);
            Ok(TreeNodeRecursion::Continue)
        })?;
        let (first, all) = (operands.first().copied().unwrap_or(0), operands.iter().sum::<u64>());
        within_limit(match expr {
            Expr::Column(column) => {
                let find = |(plan, weighed): &(&LogicalPlan, Weighed)| {
                    plan.schema().maybe_index_of_column(column).map(|at| weighed.columns[at])
                };
                inputs.iter().find_map(find).unwrap_or(1)
            }
            Expr::OuterReferenceColumn(..) => self.heaviest_column.max(1),
            Expr::Literal(value, _) => 1 + (value.size() / BYTES_PER_NODE) as u64,
            Expr::Alias(_) => all,
            Expr::Between(_) => 3 + all + first,
            // Short lists become comparisons.
            Expr::InList(list) if list.list.len() <= 3 => all + first * list.list.len() as u64,
            Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nvl" | "nvl2") => {
                1 + 2 * all - operands.last().unwrap_or(&0)
            }
            // Comparing with the start of a period becomes comparing with both its ends.
            Expr::ScalarFunction(call) if matches!(call.name(), "floor" | "date_part") => 1 + 2 * all,
            Expr::ScalarSubquery(query) | Expr::InSubquery(InSubquery { subquery: query, .. }) => {
                all + self.plan(&query.subquery)?.columns.iter().sum::<u64>()
            }
            Expr::Exists(exists) => self.plan(&exists.subquery.subquery)?.branches,
            Expr::SetComparison(set) => {
                let before = self.total;
                self.plan(&set.subquery.subquery)?;
                // It becomes two `EXISTS`.
                2 * all + self.total - before
            }
            _ => 1 + all,
        })
    }
}

fn within_limit(weight: u64) -> common::Result<u64> {
    let why = "it is too large once each column's definition is written out where it is used";
    if weight <= WEIGHT_MAX { Ok(weight) } else { Err(too_complex(why).into()) }
}
