//! Plans one table of a statement on its own, to learn the names and types of its columns.

use std::{collections::HashMap, ops::ControlFlow, sync::Arc};

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::{
    catalog::{TableFunctionArgs, cte_worktable::CteWorkTable},
    common::{DFSchema, ResolvedTableReference, Result, TableReference, plan_datafusion_err},
    config::ConfigOptions,
    datasource::provider_as_source,
    execution::SessionState,
    logical_expr::{
        AggregateUDF, Expr, HigherOrderUDF, LogicalPlan, ScalarUDF, TableSource, WindowUDF,
        planner::{ContextProvider, ExprPlanner, RelationPlanner},
        simplify::SimplifyContext,
    },
    optimizer::{
        AnalyzerRule, analyzer::type_coercion::TypeCoercion, simplify_expressions::ExprSimplifier,
    },
    sql::{
        parser,
        planner::{PlannerContext, SqlToRel},
        sqlparser::{
            ast::{
                self, Cte, Ident, ObjectName, Query, Select, SetExpr, Statement, TableAlias,
                TableFactor, VisitorMut, With, helpers::attached_token::AttachedToken,
            },
            dialect::GenericDialect,
            parser::Parser,
        },
    },
};
use itertools::Itertools;

use super::{Resolver, scope::Scope};
use crate::{restate, walk::walk_mut};

impl Resolver<'_> {
    /// The names in `table` must have been resolved. A union has its true types only if `is_typed`.
    pub(super) fn columns_of(&self, table: &TableFactor, is_typed: bool) -> Result<Scope> {
        let plan = self.plan(query_of(all_of(table.clone())))?;
        let mut scope = Scope::of_table(plan.schema());
        if is_typed && let Ok(typed) = TypeCoercion::new().analyze(plan, self.tables.options()) {
            for (input, field) in scope.inputs.iter_mut().zip(typed.schema().fields()) {
                input.data_type = field.data_type().clone();
            }
        }
        Ok(scope)
    }

    pub(super) fn plan_with_query(
        &self,
        alias: &TableAlias,
        query: Query,
        recursive: bool,
    ) -> Result<LogicalPlan> {
        let mut table = parser("t").parse_table_factor().expect("it is valid");
        if let TableFactor::Table { name, .. } = &mut table {
            *name = ObjectName::from(vec![alias.name.clone()]);
        }
        let cte = Cte {
            alias: alias.clone(),
            query: query.into(),
            from: None,
            materialized: None,
            closing_paren_token: AttachedToken::empty(),
        };
        let mut reader = query_of(all_of(table));
        reader.with = Some(With {
            with_token: AttachedToken::empty(),
            recursive,
            cte_tables: vec![cte],
        });
        self.plan(reader)
    }

    pub(super) fn plan(&self, query: Query) -> Result<LogicalPlan> {
        let mut context = PlannerContext::new();
        for (name, plan) in &self.with_queries {
            context.insert_cte(name, plan.clone());
        }
        for scope in &self.scopes {
            let schema = DFSchema::new_with_metadata(scope.fields.clone(), HashMap::new())?;
            context.append_outer_query_schema(schema.into());
        }
        let mut statement = Statement::Query(query.into());
        let _ = walk_mut(&mut statement, &mut DropFilters);
        restate(&mut statement);
        SqlToRel::new(self.tables).sql_statement_to_plan_with_context(statement, &mut context)
    }
}

/// They make no difference to the columns, and a long one is slow to plan.
struct DropFilters;

impl VisitorMut for DropFilters {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        select.selection = None;
        ControlFlow::Continue(())
    }
}

fn parser(text: &str) -> Parser<'static> {
    let parser = Parser::new(&GenericDialect).try_with_sql(text);
    parser.expect("it is valid")
}

/// `SELECT * FROM table`
pub(super) fn all_of(table: TableFactor) -> SetExpr {
    let mut select = (parser("SELECT * FROM t").parse_select()).expect("it is valid");
    select.from[0].relation = table;
    SetExpr::Select(select.into())
}

/// `(query) AS q`
pub(super) fn subquery(query: Query) -> TableFactor {
    TableFactor::Derived {
        lateral: false,
        subquery: query.into(),
        alias: Some(alias("q")),
        sample: None,
    }
}

pub(super) fn alias(name: &str) -> TableAlias {
    TableAlias {
        explicit: true,
        name: Ident::new(name),
        columns: Vec::new(),
        at: None,
    }
}

/// `SELECT * EXCEPT (columns) FROM table`
pub(super) fn all_but(columns: &[Ident], table: TableFactor) -> SetExpr {
    let text = format!("SELECT * EXCEPT ({}) FROM t", columns.iter().format(", "));
    let mut select = parser(&text).parse_select().expect("it is valid");
    select.from[0].relation = table;
    SetExpr::Select(select.into())
}

pub(super) fn query_of(body: SetExpr) -> Query {
    Query {
        with: None,
        body: body.into(),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    }
}

/// The tables that a statement names, and the session's functions. DataFusion keeps its own such
/// provider private.
pub struct Tables<'a> {
    state: &'a SessionState,
    sources: HashMap<ResolvedTableReference, Arc<dyn TableSource>>,
}

impl<'a> Tables<'a> {
    pub async fn of(statement: &parser::Statement, state: &'a SessionState) -> Result<Self> {
        let sources = HashMap::new();
        let mut tables = Self { state, sources };
        for name in state.resolve_table_references(statement)? {
            if let Ok(schema) = state.schema_for_ref(name.clone())
                && let Some(table) = schema.table(name.table()).await?
            {
                let name = tables.in_full(name);
                tables.sources.insert(name, provider_as_source(table));
            }
        }
        Ok(tables)
    }

    /// Whether it is a call of an aggregate that has no window.
    pub(super) fn is_aggregate(&self, expr: &ast::Expr) -> bool {
        let known = self.state.aggregate_functions();
        matches!(expr, ast::Expr::Function(call)
            if call.over.is_none() && known.contains_key(&call.name.to_string().to_lowercase()))
    }

    fn in_full(&self, name: TableReference) -> ResolvedTableReference {
        let catalog = &self.options().catalog;
        name.resolve(&catalog.default_catalog, &catalog.default_schema)
    }
}

impl ContextProvider for Tables<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        let name = self.in_full(name);
        let source = self.sources.get(&name).cloned();
        source.ok_or_else(|| plan_datafusion_err!("table '{name}' not found"))
    }

    fn get_table_function_source(
        &self,
        name: &str,
        arguments: Vec<Expr>,
    ) -> Result<Arc<dyn TableSource>> {
        let function = (self.state.table_functions().get(name))
            .ok_or_else(|| plan_datafusion_err!("table function '{name}' not found"))?;
        let context = SimplifyContext::builder()
            .with_config_options(self.state.config_options().clone())
            .with_query_execution_start_time(
                self.state.execution_props().query_execution_start_time,
            );
        let simplifier = ExprSimplifier::new(context.build());
        let folded = |it| simplifier.simplify(simplifier.coerce(it, &DFSchema::empty())?);
        let arguments: Vec<_> = arguments.into_iter().map(folded).collect::<Result<_>>()?;
        let call = TableFunctionArgs::new(&arguments, self.state);
        (function.create_table_provider_with_args(call)).map(provider_as_source)
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> Result<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(
            name, schema,
        ))))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        self.state.expr_planners()
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        self.state.relation_planners()
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        self.state.scalar_functions().get(name).cloned()
    }

    fn get_higher_order_meta(&self, name: &str) -> Option<Arc<HigherOrderUDF>> {
        self.state.higher_order_functions().get(name).cloned()
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        self.state.aggregate_functions().get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.state.window_functions().get(name).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        self.state.config_options()
    }

    fn udf_names(&self) -> Vec<String> {
        self.state.scalar_functions().keys().cloned().collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        self.state
            .higher_order_functions()
            .keys()
            .cloned()
            .collect()
    }

    fn udaf_names(&self) -> Vec<String> {
        self.state.aggregate_functions().keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        self.state.window_functions().keys().cloned().collect()
    }
}
