//! Refuses the clauses that the parser accepts and DataFusion's planner would ignore or misread.
//!
//! Each struct of the syntax tree is taken apart without `..`. When a new version of the parser
//! adds a clause, this stops compiling until someone has found out what the planner does with it.

use std::ops::ControlFlow;

use datafusion::{
    common::{DataFusionError, Result},
    execution::SessionState,
    sql::sqlparser::ast::{
        DataType, DateTimeField, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr,
        FunctionArguments, GroupByExpr, NamedWindowExpr, Query, Select, SelectItem, Statement,
        TableFactor, Visitor, WindowType,
    },
};

use super::{
    joins::may_be_padded,
    syntax::{item_type, text_of},
    unsupported,
    walk::{visit_expressions, walk},
};

const LEAVE_OUT: &str = "leave it out";
const SAMPLE: &str = "use WHERE random() < 0.01";

pub fn check_clauses(statement: &Statement, state: &SessionState) -> Result<()> {
    super::table_arguments::check(statement)?;
    super::pattern_operands::check(statement)?;
    walk(statement, &mut Clauses(state))
        .break_value()
        .map_or_else(|| super::forms::check(statement), Err)
}

struct Clauses<'a>(&'a SessionState);

type Flow = ControlFlow<DataFusionError>;

fn refuse(is_present: bool, clause: &str, advice: &str) -> Flow {
    if is_present {
        Flow::Break(unsupported(clause, advice))
    } else {
        Flow::Continue(())
    }
}

fn refuse_extended_window(is_extended: bool) -> Flow {
    refuse(
        is_extended,
        "a window that extends another",
        "write it out in full",
    )
}

/// The planner takes `count(t.*)` for `count(*)`, and so counts rows in which `t` has no partner.
fn check_counted_rows(select: &Select) -> Flow {
    let is_of_table = |it: &FunctionArg| {
        matches!(it, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name))
            if name.0.last().and_then(|it| it.as_ident()).is_none_or(|it| may_be_padded(it, &select.from)))
    };
    visit_expressions(select, |expr| {
        refuse(
            matches!(expr, Expr::Function(Function { args: FunctionArguments::List(list), .. })
                    if list.args.iter().any(is_of_table)),
            "count(t.*) over an outer join, beside * or in parentheses,",
            "count a column of t that is never NULL, such as its key",
        )
    })
}

/// PostgreSQL cuts `INTERVAL '1.5' HOUR` down to an hour.
fn check_interval(expr: &Expr) -> Flow {
    use DateTimeField::{Day, Hour, Minute, Month, Year};
    let Expr::Interval(interval) = expr else {
        return Flow::Continue(());
    };
    let has_fraction = |text: &str| text.trim_end_matches(['0', '.', ' ']).contains('.');
    refuse(
        matches!(
            interval.leading_field,
            Some(Year | Month | Day | Hour | Minute)
        ) && text_of(&interval.value).is_some_and(has_fraction),
        "an interval with a fraction and its unit outside the quotes",
        "write INTERVAL '1.5 hours'",
    )
}

impl Visitor for Clauses<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &Query) -> Flow {
        let Query {
            with: _,
            body: _,
            order_by: _,
            limit_clause: _,
            fetch,
            pipe_operators: _,
            locks,
            for_clause,
            settings,
            format_clause,
        } = query;
        refuse(
            fetch.is_some(),
            "FETCH with TIES, with PERCENT or beside LIMIT",
            "use LIMIT, or filter on rank() or cume_dist() OVER (ORDER BY ...)",
        )?;
        refuse(!locks.is_empty(), "FOR UPDATE or FOR SHARE", LEAVE_OUT)?;
        refuse(for_clause.is_some(), "FOR XML, JSON or BROWSE", LEAVE_OUT)?;
        refuse(settings.is_some(), "SETTINGS", LEAVE_OUT)?;
        refuse(format_clause.is_some(), "FORMAT", LEAVE_OUT)
    }

    fn pre_visit_select(&mut self, select: &Select) -> Flow {
        let Select {
            // The planner obeys or refuses these.
            distinct: _,
            top: _,
            into: _,
            lateral_views: _,
            cluster_by: _,
            distribute_by: _,
            sort_by: _,
            selection: _,
            having: _,
            qualify: _,
            // These do not change the answer.
            select_token: _,
            optimizer_hints: _,
            select_modifiers: _,
            top_before_distinct: _,
            window_before_qualify: _,
            flavor: _,
            projection,
            from: _,
            exclude,
            prewhere,
            connect_by,
            group_by,
            named_window,
            value_table_mode,
        } = select;
        refuse(
            exclude.is_some(),
            "EXCLUDE after a list of columns",
            "use * EXCLUDE",
        )?;
        refuse(prewhere.is_some(), "PREWHERE", "use WHERE")?;
        refuse(!connect_by.is_empty(), "CONNECT BY", "use WITH RECURSIVE")?;
        refuse(value_table_mode.is_some(), "SELECT AS", LEAVE_OUT)?;
        let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = group_by;
        refuse(
            !modifiers.is_empty(),
            "a modifier after GROUP BY",
            "use GROUP BY ROLLUP (...)",
        )?;
        for item in projection {
            if let SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) = item
            {
                refuse(options.opt_ilike.is_some(), "* ILIKE", "name the columns")?;
            }
        }
        check_counted_rows(select)?;
        named_window.iter().try_for_each(|window| {
            refuse_extended_window(
                matches!(&window.1, NamedWindowExpr::WindowSpec(spec) if spec.window_name.is_some()),
            )
        })
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> Flow {
        let ordinality = |is_asked: &bool| refuse(*is_asked, "WITH ORDINALITY", "use row_number()");
        match table {
            TableFactor::Table {
                name: _,
                alias: _,
                args,
                with_hints,
                version,
                with_ordinality,
                partitions,
                json_path,
                sample,
                index_hints,
            } => {
                refuse(sample.is_some(), "TABLESAMPLE", SAMPLE)?;
                refuse(version.is_some(), "AS OF", "give the request a snapshot")?;
                refuse(
                    !partitions.is_empty(),
                    "PARTITION after a table",
                    "use WHERE",
                )?;
                refuse(json_path.is_some(), "a JSON path after a table", LEAVE_OUT)?;
                refuse(
                    !with_hints.is_empty() || !index_hints.is_empty(),
                    "a table hint",
                    LEAVE_OUT,
                )?;
                refuse(
                    args.as_ref().is_some_and(|args| args.settings.is_some()),
                    "SETTINGS",
                    LEAVE_OUT,
                )?;
                ordinality(with_ordinality)
            }
            TableFactor::Derived {
                lateral: _,
                subquery: _,
                alias: _,
                sample,
            } => refuse(sample.is_some(), "TABLESAMPLE", SAMPLE),
            TableFactor::Function {
                lateral: _,
                name: _,
                args: _,
                alias: _,
                with_ordinality,
            } => ordinality(with_ordinality),
            // The planner obeys or refuses these.
            _ => Flow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> Flow {
        // The planner takes its pattern for a regular expression, in which % and _ mean themselves.
        refuse(
            matches!(expr, Expr::SimilarTo { .. }),
            "SIMILAR TO",
            "use LIKE, or ~ with a regular expression",
        )?;
        check_interval(expr)?;
        check_list_of_char(expr)?;
        let Expr::Function(call) = expr else {
            return Flow::Continue(());
        };
        let Function {
            uses_odbc_syntax: _,
            name,
            parameters,
            args,
            filter,
            null_treatment,
            over,
            within_group,
        } = call;
        refuse(
            name.to_string().eq_ignore_ascii_case("percentile_disc"),
            "percentile_disc",
            "use percentile_cont, or take min(x) of the rows whose cume_dist() OVER (ORDER BY x) is at least the fraction, with NULLs left out",
        )?;
        check_stars(call)?;
        refuse(
            *parameters != FunctionArguments::None,
            "a second list of arguments",
            "pass them all in one",
        )?;
        refuse_extended_window(
            matches!(over, Some(WindowType::WindowSpec(spec)) if spec.window_name.is_some()),
        )?;
        let is_of_aggregate = filter.is_some()
            || null_treatment.is_some()
            || over.is_some()
            || !within_group.is_empty()
            || matches!(args, FunctionArguments::List(list) if list.duplicate_treatment.is_some() || !list.clauses.is_empty());
        let name = name.to_string().to_lowercase();
        refuse(
            is_of_aggregate && (name == "unnest" || self.0.scalar_functions().contains_key(&name)),
            "DISTINCT, ORDER BY, FILTER or OVER on a scalar function",
            "put it on the aggregate",
        )
    }
}

/// The planner takes a star for a constant, which is right only in a plain count.
fn check_stars(call: &Function) -> Flow {
    let FunctionArguments::List(list) = &call.args else {
        return Flow::Continue(());
    };
    let is_count = call.name.to_string().eq_ignore_ascii_case("count");
    let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
    let is_misread = list.args.iter().any(|argument| {
        let (FunctionArg::Unnamed(arg)
        | FunctionArg::Named { arg, .. }
        | FunctionArg::ExprNamed { arg, .. }) = argument;
        match arg {
            FunctionArgExpr::Expr(_) => false,
            FunctionArgExpr::Wildcard => !is_count || is_distinct || list.args.len() > 1,
            FunctionArgExpr::QualifiedWildcard(_) => !is_count || list.args.len() > 1,
            _ => true,
        }
    });
    refuse(
        is_misread,
        "a star as an argument, other than in count(*), count(t.*) and count(DISTINCT t.*),",
        "name the columns",
    )
}

fn check_list_of_char(expr: &Expr) -> Flow {
    let is_char = |it: &DataType| matches!(it, DataType::Char(_) | DataType::Character(_));
    refuse(
        matches!(expr, Expr::Cast { data_type: list @ DataType::Array(_), .. } if is_char(item_type(&mut list.clone()))),
        "a cast to a list of CHAR",
        "cast each item, or use TEXT[]",
    )
}
