//! Which columns of an answer are what it has grouped by, and which it has measured.
//!
//! The values cannot tell: in `count(*), severity_number` both are numbers, and either may be unique.
//! A chart needs to know, so the answer's schema carries the roles.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use itertools::Itertools;

/// In a schema's metadata: `group`, `measure` or nothing for each column, with commas between.
/// A statement without aggregates has no such key.
pub const ROLES_KEY: &str = "stratum.roles";

/// What is worked out from several columns has the last of their roles, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Role {
    Group,
    Neither,
    Measure,
}

/// One for each column of `plan`.
pub(crate) fn roles(plan: &LogicalPlan) -> Vec<Role> {
    let inputs = plan.inputs();
    let derived = |own: &[Role], expr: &Expr| {
        let columns = expr.column_refs().into_iter();
        let places = columns.filter_map(|it| inputs[0].schema().maybe_index_of_column(it));
        places.map(|at| own[at]).max().unwrap_or(Role::Neither)
    };
    let width = plan.schema().fields().len();
    let found = match plan {
        LogicalPlan::Aggregate(it) => {
            let mut found = vec![Role::Group; width - it.aggr_expr.len()];
            found.resize(width, Role::Measure);
            found
        }
        LogicalPlan::Projection(it) => {
            let own = roles(&it.input);
            it.expr.iter().map(|it| derived(&own, it)).collect()
        }
        LogicalPlan::Window(it) => {
            let own = roles(&it.input);
            let added = it.window_expr.iter().map(|it| derived(&own, it));
            // Its value differs within the groups that it is partitioned by.
            let added = added.map(|it| it.max(Role::Neither)).collect_vec();
            [own, added].concat()
        }
        LogicalPlan::Union(_) => {
            let of_inputs = inputs.iter().map(|it| roles(it)).collect_vec();
            let of_column = |at: usize| of_inputs.iter().filter_map(move |it| it.get(at)).max();
            (0..width).filter_map(of_column).copied().collect()
        }
        LogicalPlan::Join(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Distinct(Distinct::All(_))
        | LogicalPlan::Extension(_) => inputs.iter().flat_map(|it| roles(it)).collect(),
        _ => Vec::new(),
    };
    match found.len() == width {
        true => found,
        false => vec![Role::Neither; width],
    }
}

pub(crate) fn with_roles(schema: SchemaRef, roles: &[Role]) -> SchemaRef {
    if roles.iter().all(|it| *it == Role::Neither) {
        return schema;
    }
    let mut names = roles.iter().map(|it| match it {
        Role::Group => "group",
        Role::Neither => "",
        Role::Measure => "measure",
    });
    let mut schema = Arc::unwrap_or_clone(schema);
    schema.metadata.insert(ROLES_KEY.into(), names.join(","));
    schema.into()
}
