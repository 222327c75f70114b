//! Measures a plan as the optimiser may leave it: with each column replaced by its definition, each
//! filter copied into every branch of a union, and `BETWEEN` and the like spelled out. Thirty small
//! steps can each double that.

use datafusion::{
    common::{
        self,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    config::ConfigOptions,
    logical_expr::{Distinct, Expr, LogicalPlan, Subquery, expr::InSubquery},
    optimizer::AnalyzerRule,
};
use stratum_scan::Result;

use super::refusal::too_complex;

/// In nodes of an expression.
const WEIGHT_MAX: u64 = 250_000;
/// So much of a literal takes the memory of one node.
pub(super) const BYTES_PER_NODE: usize = 128;

pub(super) fn check(plan: &LogicalPlan) -> Result<()> {
    Ok(Scales {
        total: 0,
        any_column: Weight::ONE,
    }
    .plan(plan)
    .map(drop)?)
}

/// Weighs the plan again, once the casts that SQL leaves unsaid have been put in.
#[derive(Debug)]
pub(super) struct AfterCoercion;

impl AnalyzerRule for AfterCoercion {
    fn name(&self) -> &str {
        "weigh"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> common::Result<LogicalPlan> {
        check(&plan)?;
        Ok(plan)
    }
}

#[derive(Clone, Copy)]
struct Weight {
    nodes: u64,
    case: Case,
    /// Outside any call of a function.
    has_cast: bool,
}

/// Where an expression has a `CASE`, or a function that becomes one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Case {
    Nowhere,
    AtTop,
    Hidden,
}

impl Weight {
    /// Of a stored column.
    const ONE: Self = Self {
        nodes: 1,
        case: Case::Nowhere,
        has_cast: false,
    };

    fn or(self, other: Self) -> Self {
        Self {
            nodes: self.nodes.max(other.nodes),
            case: self.case.max(other.case),
            has_cast: self.has_cast || other.has_cast,
        }
    }
}

struct Scales {
    total: u64,
    /// Stands in for a column that cannot be traced, such as one of an outer query.
    any_column: Weight,
}

struct Weighed {
    columns: Vec<Weight>,
    /// How many copies of a filter above would be pushed down.
    branches: u64,
}

impl Scales {
    fn plan(&mut self, plan: &LogicalPlan) -> common::Result<Weighed> {
        let inputs = plan
            .inputs()
            .into_iter()
            .map(|input| Ok((input, self.plan(input)?)));
        let inputs = inputs.collect::<common::Result<Vec<_>>>()?;
        let branches = inputs.iter().map(|(_, input)| input.branches);
        let branches = if matches!(plan, LogicalPlan::Union(_)) {
            branches.sum()
        } else {
            branches.max().unwrap_or(1)
        };

        let mut own = Vec::new();
        plan.apply_expressions(|expr| {
            let unnamed = if let Expr::Alias(alias) = expr {
                &alias.expr
            } else {
                expr
            };
            own.push(self.expr(unnamed, &inputs)?);
            Ok(TreeNodeRecursion::Continue)
        })?;
        let width = plan.schema().fields().len();
        let copies = if matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Join(_)) {
            branches
        } else {
            1
        };
        self.total += nodes(&own) * copies + width as u64;
        within_limit(self.total)?;

        let passed_on = || {
            inputs
                .iter()
                .flat_map(|(_, input)| input.columns.iter().copied())
        };
        let mut columns: Vec<Weight> = match plan {
            LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => own.clone(),
            LogicalPlan::Window(_) => passed_on().chain(own.clone()).collect(),
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => (0..width)
                .map(|at| {
                    inputs
                        .iter()
                        .filter_map(|(_, input)| input.columns.get(at).copied())
                        .fold(Weight::ONE, Weight::or)
                })
                .collect(),
            LogicalPlan::Distinct(Distinct::On(_)) => Vec::new(),
            _ => passed_on().collect(),
        };
        if columns.len() != width {
            let own = own
                .into_iter()
                .filter(|_| !matches!(plan, LogicalPlan::TableScan(_)));
            columns = vec![passed_on().chain(own).fold(Weight::ONE, Weight::or); width];
        }
        self.any_column = columns.iter().copied().fold(self.any_column, Weight::or);
        Ok(Weighed { columns, branches })
    }

    /// DataFusion checks it twice, and so one inside it four times.
    fn subquery(&mut self, query: &Subquery) -> common::Result<Weighed> {
        let before = self.total;
        let weighed = self.plan(&query.subquery)?;
        self.total = within_limit(2 * self.total - before)?;
        Ok(weighed)
    }

    fn expr(&mut self, expr: &Expr, inputs: &[(&LogicalPlan, Weighed)]) -> common::Result<Weight> {
        let mut operands = Vec::new();
        expr.apply_children(|operand| {
            operands.push(self.expr(operand, inputs)?);
            Ok(TreeNodeRecursion::Continue)
        })?;
        let (first, all) = (
            operands.first().map_or(0, |first| first.nodes),
            nodes(&operands),
        );
        let own = match expr {
            Expr::Column(column) => {
                let find = |(plan, weighed): &(&LogicalPlan, Weighed)| {
                    plan.schema()
                        .maybe_index_of_column(column)
                        .map(|at| weighed.columns[at])
                };
                return Ok(inputs.iter().find_map(find).unwrap_or(Weight::ONE));
            }
            Expr::OuterReferenceColumn(..) => return Ok(self.any_column),
            Expr::Literal(value, _) => 1 + (value.size() / BYTES_PER_NODE) as u64,
            // Inside an expression, its type is worked out twice.
            Expr::Alias(_) => 2 * all,
            Expr::Between(_) => 3 + all + first,
            // One that gives a truth becomes `AND` and `OR`, which repeat its conditions.
            Expr::Case(case) if case.expr.is_none() => {
                1 + all
                    + 2 * operands
                        .chunks_exact(2)
                        .map(|when_then| when_then[0].nodes)
                        .sum::<u64>()
            }
            // Short lists become comparisons.
            Expr::InList(list) if list.list.len() <= 3 => all + first * list.list.len() as u64,
            Expr::ScalarFunction(_) if becomes_a_case(expr) => {
                1 + 2 * all - operands.last().map_or(0, |last| last.nodes)
            }
            // Comparing with the start of a period becomes comparing with both its ends.
            Expr::ScalarFunction(call) if matches!(call.name(), "floor" | "date_part") => {
                1 + 2 * all
            }
            Expr::ScalarSubquery(query)
            | Expr::InSubquery(InSubquery {
                subquery: query, ..
            }) => all + nodes(&self.subquery(query)?.columns),
            Expr::Exists(exists) => self.subquery(&exists.subquery)?.branches,
            Expr::SetComparison(set) => {
                let before = self.total;
                self.subquery(&set.subquery)?;
                // It becomes two `EXISTS`.
                2 * all + self.total - before
            }
            _ => 1 + all,
        };
        let weight = with_retyping(expr, own, &operands);
        within_limit(weight.nodes).map(|_| weight)
    }
}

/// DataFusion keeps no expression's type. It works out that of a `CASE` or a cast by going through
/// its parts more than once, which multiplies if they hold another.
fn with_retyping(expr: &Expr, nodes: u64, operands: &[Weight]) -> Weight {
    let inside = operands.iter().copied().fold(Weight::ONE, Weight::or);
    let is_cast = matches!(expr, Expr::Cast(_) | Expr::TryCast(_));
    let has_cast = is_cast
        || inside.has_cast && (becomes_a_case(expr) || !matches!(expr, Expr::ScalarFunction(_)));
    if !becomes_a_case(expr) {
        let case = if inside.case == Case::Nowhere {
            Case::Nowhere
        } else {
            Case::Hidden
        };
        return Weight {
            nodes: nodes * if is_cast && inside.has_cast { 2 } else { 1 },
            case,
            has_cast,
        };
    }
    let is_tested = |at: usize| match expr {
        Expr::Case(case) if case.expr.is_some() => {
            at == 0 || at % 2 == 1 && at < 2 * case.when_then_expr.len()
        }
        Expr::Case(case) => at.is_multiple_of(2) && at < 2 * case.when_then_expr.len(),
        _ => at + 1 < operands.len(),
    };
    let tests_a_case = operands
        .iter()
        .enumerate()
        .any(|(at, operand)| operand.case == Case::AtTop && is_tested(at));
    Weight {
        nodes: nodes
            * if tests_a_case || inside.case == Case::Hidden {
                3
            } else {
                1
            },
        case: Case::AtTop,
        has_cast,
    }
}

fn becomes_a_case(expr: &Expr) -> bool {
    match expr {
        Expr::ScalarFunction(call) => matches!(call.name(), "coalesce" | "nvl" | "nvl2"),
        other => matches!(other, Expr::Case(_)),
    }
}

fn nodes(weights: &[Weight]) -> u64 {
    weights.iter().map(|weight| weight.nodes).sum()
}

fn within_limit(weight: u64) -> common::Result<u64> {
    let why = "it is too large once each column's definition is written out where it is used";
    if weight <= WEIGHT_MAX {
        Ok(weight)
    } else {
        Err(too_complex(why).into())
    }
}
