//! From text to a plan that only reads, and that means what the text says.

use std::sync::Arc;

use datafusion::{
    execution::{SessionState, SessionStateBuilder, context::SQLOptions},
    logical_expr::LogicalPlan,
    sql::{
        parser::{DFParserBuilder, Statement},
        sqlparser::ast,
    },
};
use itertools::Itertools;
use stratum_dialect::{self as dialect, Guess};
use stratum_scan::{QueryError, Result};

/// Room for 25,000 trace ids.
const SQL_BYTES_MAX: usize = 1 << 20;

const OUTPUTS_ALIKE: &str = "Projections require unique expression names";
const NAMES_ALIKE: &[&str] = &[
    OUTPUTS_ALIKE,
    "Windows require unique",
    "a name for two expressions",
];

type Remedy = fn(&mut ast::Statement);

/// Ways to restate a valid statement that the planner fails on, each with the errors that call for it.
const REMEDIES: [(&[&str], Remedy); 5] = [
    (
        &["Unary operator '-' only supports"],
        dialect::mark_negations,
    ),
    (
        &[OUTPUTS_ALIKE, "and unqualified field name"],
        dialect::name_by_text,
    ),
    (NAMES_ALIKE, dialect::name_parentheses),
    (NAMES_ALIKE, dialect::name_constant_casts),
    (&["No field named"], dialect::select_sort_keys),
];

/// `state` must have been given [`crate::with_dialect`].
pub async fn plan(state: &SessionState, sql: &str) -> Result<LogicalPlan> {
    if sql.len() > SQL_BYTES_MAX {
        return Err(QueryError::Invalid(format!(
            "the SQL is longer than {SQL_BYTES_MAX} bytes"
        )));
    }
    let mut statement = parsed(sql)?;
    dialect::check_clauses(query_of(&mut statement)?, state)?;
    dialect::check_sorted_subqueries(query_of(&mut statement)?)?;
    let mut planned = as_planned(state, statement, Guess::Never).await;
    let mut remedies = Vec::new();
    for (symptoms, remedy) in REMEDIES {
        let has_one = |error: &QueryError| symptoms.iter().any(|it| error.to_string().contains(it));
        if planned.as_ref().is_err_and(has_one) {
            remedies.push(remedy);
            let mut statement = parsed(sql)?;
            let query = query_of(&mut statement)?;
            remedies.iter().for_each(|remedy| remedy(query));
            planned = as_planned(state, statement, Guess::Never).await.or(planned);
        }
    }
    let plan = match planned {
        Ok((plan, _)) => plan,
        // PostgreSQL would refuse it too, but DataFusion may know what is meant: an output inside an
        // expression of `ORDER BY`, or a column that `GROUP BY` determines and does not name.
        Err(error) => {
            let relations = dialect::Relations {
                keeps_true_dependencies: true,
            };
            let lenient = SessionStateBuilder::from(state.clone())
                .with_relation_planners(vec![Arc::new(relations)])
                .build();
            guessed(&lenient, sql).await.map_err(|_| error)?
        }
    };
    let read_only = SQLOptions::new()
        .with_allow_ddl(false)
        .with_allow_dml(false)
        .with_allow_statements(false);
    read_only.verify_plan(&plan).map_err(|_| not_a_read())?;
    Ok(dialect::correct(plan)?)
}

/// A query sorts by outputs in place of inputs only if the statement cannot be planned otherwise.
async fn guessed(state: &SessionState, sql: &str) -> Result<LogicalPlan> {
    if let Ok((plan, _)) = as_planned(state, parsed(sql)?, Guess::IfNoInput).await {
        return Ok(plan);
    }
    let mut queries = u16::MAX;
    let (mut plan, in_doubt) = as_planned(state, parsed(sql)?, Guess::AlsoIn(queries)).await?;
    for at in 0..in_doubt.min(u16::BITS) {
        let fewer = queries & !(1 << at);
        if let Ok((stricter, _)) = as_planned(state, parsed(sql)?, Guess::AlsoIn(fewer)).await {
            (plan, queries) = (stricter, fewer);
        }
    }
    Ok(plan)
}

fn parsed(sql: &str) -> Result<Statement> {
    let statements = DFParserBuilder::new(dialect::Grammar.tokens(sql)?)
        .with_dialect(&dialect::Grammar)
        .build()?
        .parse_statements()?;
    let statement = statements.into_iter().exactly_one();
    let mut statement =
        statement.map_err(|_| QueryError::Invalid("send exactly one statement".to_owned()))?;
    dialect::spell_alike(query_of(&mut statement)?);
    dialect::spell_out_joins(query_of(&mut statement)?);
    dialect::select_all_from(query_of(&mut statement)?);
    dialect::fetch_as_limit(query_of(&mut statement)?);
    dialect::flatten_group_keys(query_of(&mut statement)?);
    dialect::name_function_tables(query_of(&mut statement)?, sql);
    Ok(statement)
}

/// Also returns how many queries [`Guess::AlsoIn`] could change.
async fn as_planned(
    state: &SessionState,
    mut statement: Statement,
    guess: Guess,
) -> Result<(LogicalPlan, u32)> {
    let tables = dialect::Tables::of(&statement, state).await?;
    let query = query_of(&mut statement)?;
    dialect::tell_twins_apart(query);
    let in_doubt = dialect::resolve_names(query, &tables, guess)?;
    dialect::restate(query);
    let plan = state.statement_to_plan(statement).await?;
    plan.apply_with_subqueries(dialect::check_keys_past_unnest)?;
    Ok((plan, in_doubt))
}

fn query_of(statement: &mut Statement) -> Result<&mut ast::Statement> {
    match statement {
        Statement::Explain(explain) => query_of(&mut explain.statement),
        Statement::Statement(query) => Ok(query),
        _ => Err(not_a_read()),
    }
}

fn not_a_read() -> QueryError {
    QueryError::Invalid("SQL can only read: use SELECT".to_owned())
}
