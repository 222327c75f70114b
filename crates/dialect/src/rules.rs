//! The closed lists of the optimiser's rules, in the order in which they run.
//!
//! A rule of DataFusion's is listed only if a plan cannot run without it, or if a scan, a join, a spill or a
//! shuffle depends on it. One that DataFusion adds stays out until someone lists it. Those that find a column
//! again by its bare name, which a subquery may have given to another value, must never be listed.
//! Some of the listed ones are kept from the plans that they get wrong.

use std::sync::Arc;

use datafusion::{
    common::{
        NullEquality, Result,
        tree_node::{Transformed, TreeNode},
    },
    config::ConfigOptions,
    logical_expr::{
        BinaryExpr, Distinct, Expr, JoinType, LogicalPlan, LogicalPlanBuilder, WindowFrameBound,
        WindowFrameUnits, ident,
    },
    optimizer::{
        AnalyzerRule, ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule,
        analyzer::{
            resolve_grouping_function::ResolveGroupingFunction, type_coercion::TypeCoercion,
        },
    },
    physical_optimizer::{
        PhysicalOptimizerRule, combine_partial_final_agg::CombinePartialFinalAggregate,
        ensure_coop::EnsureCooperative, ensure_requirements::EnsureRequirements,
        join_selection::JoinSelection, output_requirements::OutputRequirements,
        sanity_checker::SanityCheckPlan,
    },
    physical_plan::{
        ExecutionPlan, ExecutionPlanProperties, Partitioning,
        limit::GlobalLimitExec,
        repartition::RepartitionExec,
        sorts::{sort::SortExec, sort_preserving_merge::SortPreservingMergeExec},
        windows::{BoundedWindowAggExec, WindowAggExec},
    },
};

use super::{
    correlation::columns_of,
    dependencies::ForgetDependencies,
    equivalences::{ForgetEquivalences, ForgetExec},
    frugal::{self, DistinctBySorting},
    map_keys::LookUpAtScans,
    nested_loops::{GuardNestedLoops, SplitFullJoins},
    ordered_input::SkipByNumber,
    samples,
    simplifier::{Simplifier, rewrite_keeping_names},
    typed::TypedCorrections,
};

type Step = Arc<dyn ExecutionPlan>;
type Rule = Arc<dyn OptimizerRule + Send + Sync>;

pub fn analyzer_rules() -> Vec<Arc<dyn AnalyzerRule + Send + Sync>> {
    vec![
        Arc::new(ResolveGroupingFunction::new()),
        Arc::new(TypeCoercion::new()),
        Arc::new(TypedCorrections),
    ]
}

pub fn optimizer_rules() -> Vec<Rule> {
    let all = Optimizer::new().rules;
    let stock = |name: &str| {
        let rule = all.iter().find(|it| it.name() == name);
        rule.expect("DataFusion has it").clone()
    };
    let restricted = |name, is_wrong_for| -> Rule {
        let rule = stock(name);
        Arc::new(Restricted { rule, is_wrong_for })
    };
    vec![
        restricted("optimize_unions", has_union_of_other_names),
        Arc::new(Simplifier),
        Arc::new(ForgetDependencies),
        stock("replace_distinct_aggregate"),
        // It would add `a = b` to the keys, and so let NULL equal NULL there too.
        restricted("extract_equijoin_predicate", is_join_of_nulls),
        // A key of `GROUP BY` cannot be planned twice.
        Arc::new(ForgetDependencies),
        stock("eliminate_duplicated_expr"),
        stock("eliminate_filter"),
        restricted("eliminate_cross_join", has_inner_join_of_nulls),
        stock("eliminate_limit"),
        // Without it, a filter on the padded side of a join would not reach that side's scan.
        stock("eliminate_outer_join"),
        stock("push_down_limit"),
        Arc::new(SkipByNumber),
        restricted("push_down_filter", filters_what_it_cannot_pass),
        stock(DISTINCT_BY_GROUPS),
        Arc::new(LookUpAtScans),
        Arc::new(ForgetDependencies),
        stock("optimize_projections"),
        Arc::new(DistinctBySorting),
        Arc::new(SplitFullJoins),
    ]
}

/// It lets a distinct count spill.
const DISTINCT_BY_GROUPS: &str = "single_distinct_aggregation_to_group_by";

/// For a valid plan that [`optimizer_rules`] have spoilt. It leaves out the one that makes up columns
/// whose names can clash or get lost.
pub fn cautious_rules() -> Vec<Rule> {
    let mut rules = optimizer_rules();
    rules.retain(|rule| rule.name() != DISTINCT_BY_GROUPS);
    rules.push(Arc::new(ProjectOrderKeys));
    rules
}

pub fn physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    vec![
        Arc::new(EachOperator::if_frugal("merge_join", frugal::merge_join)),
        Arc::new(EachOperator::always("limit_after_sort", limit_after_sort)),
        Arc::new(ForgetEquivalences),
        Arc::new(OutputRequirements::new_add_mode()),
        Arc::new(JoinSelection::new()),
        Arc::new(EnsureRequirements::new()),
        Arc::new(CombinePartialFinalAggregate::new()),
        Arc::new(OutputRequirements::new_remove_mode()),
        Arc::new(EnsureCooperative::new()),
        Arc::new(EachOperator::always("keep_order", keep_order)),
        Arc::new(GuardNestedLoops),
        Arc::new(EachOperator::always("whole_window", whole_window)),
        Arc::new(EachOperator::if_frugal("long_top", frugal::long_top)),
        Arc::new(SanityCheckPlan::new()),
    ]
}

/// The rule moves a projection of an inner union onto each of that one's sides, where it finds its columns
/// by their names and not by their places. Later rules do not find `b` where a side calls it `t.b`.
fn has_union_of_other_names(plan: &LogicalPlan) -> bool {
    fn below_distinct(plan: &LogicalPlan) -> &LogicalPlan {
        match plan {
            LogicalPlan::Distinct(Distinct::All(rows)) => rows,
            other => other,
        }
    }
    let names = |plan: &LogicalPlan| plan.schema().columns();
    let is_one = |side: &Arc<LogicalPlan>| {
        matches!(below_distinct(side), LogicalPlan::Projection(it)
            if matches!(&*it.input, LogicalPlan::Union(inner)
                if inner.inputs.iter().any(|side| names(side) != names(&it.input))))
    };
    matches!(below_distinct(plan), LogicalPlan::Union(outer) if outer.inputs.iter().any(is_one))
}

fn is_join_of_nulls(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull)
}

/// A grand total has its row even if the input has none. A random key would be drawn again.
fn filters_what_it_cannot_pass(plan: &LogicalPlan) -> bool {
    let LogicalPlan::Filter(filter) = plan else {
        return false;
    };
    match &*filter.input {
        LogicalPlan::Aggregate(it) => {
            matches!(it.group_expr[..], [] | [Expr::GroupingSet(_), ..])
                || it.group_expr.iter().any(Expr::is_volatile)
        }
        // Each use of a `WITH` query that is worked out once must ask for the same rows.
        LogicalPlan::Extension(_) => true,
        other => filters_what_it_cannot_pass(other),
    }
}

/// The rule reorders neighbouring inner joins, and lets NULL equal NULL in all of them or none.
fn has_inner_join_of_nulls(plan: &LogicalPlan) -> bool {
    let is_one = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::Join(join)
            if join.join_type == JoinType::Inner && join.null_equality == NullEquality::NullEqualsNull))
    };
    matches!(plan.exists(is_one), Ok(true))
}

/// DataFusion may not recognise an aggregate's computed `ORDER BY` in the sort that it puts below it.
/// It does recognise a column.
#[derive(Debug)]
struct ProjectOrderKeys;

impl OptimizerRule for ProjectOrderKeys {
    fn name(&self) -> &str {
        "project_order_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Aggregate(groups) = &plan else {
            return Ok(Transformed::no(plan));
        };
        // Equal keys get one name, or the orders of two aggregates would conflict.
        let mut keys: Vec<(Expr, String)> = Vec::new();
        let mut name_keys = |mut node: Expr| {
            if let Expr::AggregateFunction(call) = &mut node {
                let all = call.params.order_by.iter_mut().map(|it| &mut it.expr);
                for key in all.filter(|it| it.try_as_col().is_none()) {
                    let at = keys.iter().position(|it| it.0 == *key).unwrap_or_else(|| {
                        keys.push((key.clone(), config.alias_generator().next("__order")));
                        keys.len() - 1
                    });
                    // Some aggregates take their order from an argument that is the key.
                    for argument in call.params.args.iter_mut().take(1).filter(|it| *it == key) {
                        *argument = ident(&keys[at].1);
                    }
                    *key = ident(&keys[at].1);
                }
            }
            Ok(Transformed::yes(node))
        };
        let named =
            rewrite_keeping_names(plan.clone(), |it| Ok(it.transform_up(&mut name_keys)?.data))?;
        if keys.is_empty() {
            return Ok(Transformed::no(plan));
        }
        let keys = keys.into_iter().map(|(key, name)| key.alias(name));
        let columns = columns_of(&groups.input).into_iter().chain(keys);
        let rows = LogicalPlanBuilder::from(groups.input.clone())
            .project(columns)?
            .build()?;
        named
            .data
            .map_children(|_| Ok(Transformed::yes(rows.clone())))
    }
}

/// A sort that is found needless is removed, and its limit may go with it. So the limit gets an
/// operator of its own too.
fn limit_after_sort(step: &Step) -> Result<Option<Step>> {
    let rows = step.downcast_ref().and_then(SortExec::fetch);
    Ok(rows.map(|rows| Arc::new(GlobalLimitExec::new(step.clone(), 0, Some(rows))) as _))
}

/// To share out the work of a filter or a projection, DataFusion deals sorted batches out to several
/// partitions, and may then gather them in any order. So they stay in one.
fn keep_order(step: &Step) -> Result<Option<Step>> {
    fn is_sorted(step: &Step) -> bool {
        // The one above a window keeps the order, though it promises nothing.
        let keeps = step.maintains_input_order() == [true] || step.is::<ForgetExec>();
        step.is::<SortExec>()
            || step.is::<SortPreservingMergeExec>()
            || keeps && is_sorted(step.children()[0])
    }
    let dealer = step.downcast_ref::<RepartitionExec>();
    let dealer = dealer.filter(|it| matches!(it.partitioning(), Partitioning::RoundRobinBatch(_)));
    let input = dealer.map(|it| it.input().clone());
    Ok(input.filter(|it| it.output_partitioning().partition_count() == 1 && is_sorted(it)))
}

/// The frame of a row whose key is NULL has all such rows. If the frame ends before the current row,
/// the operator that streams does not wait for them. The one that reads all its input first does.
fn whole_window(step: &Step) -> Result<Option<Step>> {
    let Some(window) = step.downcast_ref::<BoundedWindowAggExec>() else {
        return Ok(None);
    };
    let (calls, input) = (window.window_expr(), window.input());
    let is_misread = calls.iter().any(|call| {
        let (frame, mut keys) = (call.get_window_frame(), call.order_by().iter());
        frame.units == WindowFrameUnits::Range
            && matches!(frame.end_bound, WindowFrameBound::Preceding(_))
            && keys.any(|key| !matches!(key.expr.nullable(&input.schema()), Ok(false)))
    });
    if !is_misread {
        return Ok(None);
    }
    let is_partitioned = !window.partition_keys().is_empty();
    let whole = WindowAggExec::try_new(calls.to_vec(), input.clone(), is_partitioned)?;
    Ok(Some(Arc::new(whole)))
}

/// Replaces each operator for which a function gives another.
#[derive(Debug)]
struct EachOperator {
    name: &'static str,
    replacement: fn(&Step) -> Result<Option<Step>>,
    only_if_frugal: bool,
}

impl EachOperator {
    fn always(name: &'static str, replacement: fn(&Step) -> Result<Option<Step>>) -> Self {
        Self {
            name,
            replacement,
            only_if_frugal: false,
        }
    }

    fn if_frugal(name: &'static str, replacement: fn(&Step) -> Result<Option<Step>>) -> Self {
        Self {
            only_if_frugal: true,
            ..Self::always(name, replacement)
        }
    }
}

impl PhysicalOptimizerRule for EachOperator {
    fn name(&self) -> &str {
        self.name
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Step, options: &ConfigOptions) -> Result<Step> {
        if self.only_if_frugal && !frugal::is_frugal(options) {
            return Ok(plan);
        }
        let replaced = plan.transform_up(|step| {
            Ok((self.replacement)(&step)?.map_or(Transformed::no(step), Transformed::yes))
        });
        Ok(replaced?.data)
    }
}

/// Pushing a filter down, DataFusion takes `a = 1 AND 1 = a` for a contradiction. It merges a filter
/// with those below it first.
fn with_constants_on_the_right(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(mut filter) = plan else {
        return Ok(plan);
    };
    let swapped = filter.predicate.transform_up(|node| match node {
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if let (Some(_), Expr::Column(_), Some(op)) =
                (left.as_literal(), &*right, op.swap()) =>
        {
            Ok(Transformed::yes(Expr::BinaryExpr(BinaryExpr::new(
                right, op, left,
            ))))
        }
        other => Ok(Transformed::no(other)),
    });
    filter.predicate = swapped?.data;
    if matches!(*filter.input, LogicalPlan::Filter(_)) {
        filter.input = with_constants_on_the_right(Arc::unwrap_or_clone(filter.input))?.into();
    }
    Ok(LogicalPlan::Filter(filter))
}

#[derive(Debug)]
struct Restricted {
    rule: Rule,
    is_wrong_for: fn(&LogicalPlan) -> bool,
}

impl OptimizerRule for Restricted {
    fn name(&self) -> &str {
        self.rule.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.rule.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if self.name() == "push_down_filter"
            && let Some(apart) = samples::set_apart(&plan)?
        {
            Ok(Transformed::yes(apart))
        } else if (self.is_wrong_for)(&plan) {
            Ok(Transformed::no(plan))
        } else {
            self.rule
                .rewrite(with_constants_on_the_right(plan)?, config)
        }
    }
}
