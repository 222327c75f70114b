//! The columns that a name can mean in one query.

use std::ops::ControlFlow;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::{
    common::{Column, DFSchema, DataFusionError, Result, SchemaError, TableReference},
    sql::{
        planner::IdentNormalizer,
        sqlparser::ast::{
            DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments,
            Ident,
        },
    },
};
use itertools::Itertools;

use crate::{
    integer_types::is_numeric_column,
    syntax::{self, call, within_parentheses},
    unsupported,
    walk::visit_expressions_mut,
};

/// What a bare name can mean.
#[derive(Clone)]
pub(super) struct Input {
    pub name: String,
    /// Its value is the first of these that is not NULL. Only a key of `USING` has several.
    pub sources: Vec<Column>,
    pub data_type: DataType,
    /// Whether it is a `BIGINT` here and a `NUMERIC` in PostgreSQL, as a sum is.
    pub is_numeric: bool,
    pub is_key: bool,
}

impl Input {
    pub fn of(table: Option<&TableReference>, field: &FieldRef) -> Self {
        Self {
            name: field.name().clone(),
            sources: vec![Column::from((table, field))],
            data_type: field.data_type().clone(),
            is_numeric: is_numeric_column(field),
            is_key: false,
        }
    }

    pub fn value(&self) -> Expr {
        match &self.sources[..] {
            [only] => reference(only),
            all => call("coalesce", all.iter().map(reference)),
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Scope {
    /// In the order of `*`. The columns that a key has merged are not among them.
    pub inputs: Vec<Input>,
    /// The columns of each table, as the planner sees them.
    pub fields: Vec<(Option<TableReference>, FieldRef)>,
    /// Outputs that come before the inputs, for names that are not in a subquery.
    pub windows: Vec<(String, Expr)>,
    /// So do these, in a statement that PostgreSQL would refuse, but not within an aggregate or one of `groups`.
    pub guesses: Vec<(String, Expr)>,
    /// The keys of `GROUP BY`, and of `DISTINCT`.
    pub groups: Vec<Expr>,
    /// Whether it holds the tables before a `LATERAL`.
    pub is_lateral: bool,
    is_unknown: bool,
}

impl Scope {
    /// Of the outputs of a set operation or a pipe. Names that reach it are left to the planner.
    pub fn unknown() -> Self {
        Self {
            is_unknown: true,
            ..Self::default()
        }
    }

    pub fn of_table(schema: &DFSchema) -> Self {
        let fields = (schema.iter()).map(|(table, field)| (table.cloned(), field.clone()));
        Self {
            inputs: schema
                .iter()
                .map(|(table, field)| Input::of(table, field))
                .collect(),
            fields: fields.collect(),
            ..Self::default()
        }
    }

    pub fn and(mut self, other: Self) -> Self {
        self.inputs.extend(other.inputs);
        self.fields.extend(other.fields);
        self
    }

    pub fn has(&self, name: &str) -> bool {
        self.inputs.iter().any(|it| it.name == name)
    }

    pub fn groups_by(&self, expr: &Expr) -> bool {
        // Those are resolved, so their keys of `USING` are spelled out.
        let mut expr = expr.clone();
        let _ = visit_expressions_mut(&mut expr, |part| {
            if let Expr::Identifier(name) = part
                && let Ok(Some(input)) = self.find(&normalized(name))
                && input.is_key
            {
                *part = input.value();
            }
            ControlFlow::<()>::Continue(())
        });
        let column = self.column(&expr);
        self.groups.iter().any(|key| {
            *within_parentheses(key) == expr || column.is_some() && self.column(key) == column
        })
    }

    /// `count(DISTINCT t.*)` counts the distinct rows of `t`, and the planner takes any star for a constant.
    pub fn spell_out_row(&self, call: &mut Function) -> Result<()> {
        if let FunctionArguments::List(list) = &mut call.args
            && list.duplicate_treatment == Some(DuplicateTreatment::Distinct)
            && let [FunctionArg::Unnamed(argument)] = &mut list.args[..]
            && let FunctionArgExpr::QualifiedWildcard(name) = argument
        {
            let table = name.0.last().and_then(|it| it.as_ident()).map(normalized);
            let own = (self.fields.iter())
                .filter(|it| it.0.as_ref().map(|it| it.table()) == table.as_deref());
            let columns =
                own.map(|(table, field)| reference(&Column::from((table.as_ref(), field))));
            let columns = Vec::from_iter(columns);
            if columns.is_empty() {
                let construct = format_args!("DISTINCT {name}.*, of no table of its own query,");
                return Err(unsupported(construct, "name the columns"));
            }
            *argument = FunctionArgExpr::Expr(syntax::call("struct", columns));
        }
        Ok(())
    }

    pub fn shares_a_table(&self, other: &Self) -> bool {
        let mut tables = self.fields.iter().filter_map(|it| it.0.as_ref()).dedup();
        tables.any(|table| other.fields.iter().any(|it| it.0.as_ref() == Some(table)))
    }

    /// It is an error if there are two.
    pub fn find(&self, name: &str) -> Result<Option<&Input>> {
        let all = self.inputs.iter().filter(|it| it.name == name);
        all.at_most_one().map_err(|_| ambiguous(name))
    }

    /// The column of one of its tables that `expr` is, if it is no more than that.
    pub fn column(&self, expr: &Expr) -> Option<Column> {
        let (name, table) = match within_parentheses(expr) {
            Expr::Identifier(name) => (name, None),
            Expr::CompoundIdentifier(parts) => (parts.last()?, parts.iter().nth_back(1)),
            _ => return None,
        };
        let (name, table) = (normalized(name), table.map(normalized));
        let (table, field) = self.fields.iter().find(|(owner, field)| {
            *field.name() == name
                && (table.is_none() || owner.as_ref().map(|it| it.table()) == table.as_deref())
        })?;
        Some(Column::from((table.as_ref(), field)))
    }
}

/// What to write for a bare name, unless the planner is sure to find what it means. Nothing is guessed
/// if it `suits_an_input`, and just one has that name.
pub(super) fn spell_out(
    scopes: &[Scope],
    name: &Ident,
    suits_an_input: bool,
) -> Result<Option<Expr>> {
    let name = normalized(name);
    if let Some(scope) = scopes.last() {
        let is_input = suits_an_input && matches!(scope.find(&name), Ok(Some(_)));
        let guesses = scope.guesses.iter().filter(|_| !is_input);
        if let Some((_, output)) = scope.windows.iter().chain(guesses).find(|it| it.0 == name) {
            return Ok(Some(output.clone()));
        }
    }
    let known = scopes.iter().enumerate().rev();
    for (at, scope) in known.take_while(|it| !it.1.is_unknown) {
        if let Some(input) = scope.find(&name)? {
            // The planner may find a column before a `LATERAL` twice, or in the outer query too. But it
            // takes `t.k` for a field if a nearer column is called `t`.
            let is_shadowed =
                |table: &TableReference| scopes[at + 1..].iter().any(|it| it.has(table.table()));
            let is_unsafe = scope.is_lateral
                && (scopes[..at].iter().any(|it| it.has(&name))
                    || !input.sources[0].relation.as_ref().is_some_and(is_shadowed));
            return Ok((input.is_key || is_unsafe).then(|| input.value()));
        }
    }
    Ok(None)
}

pub(super) fn ambiguous(name: &str) -> DataFusionError {
    let field = Column::new_unqualified(name).into();
    DataFusionError::SchemaError(
        SchemaError::AmbiguousReference { field }.into(),
        None.into(),
    )
}

pub(super) fn reference(column: &Column) -> Expr {
    let Some(table) = &column.relation else {
        return Expr::Identifier(ident(&column.name));
    };
    let parts = table.to_vec().into_iter().chain([column.name.clone()]);
    Expr::CompoundIdentifier(parts.map(|it| ident(&it)).collect())
}

/// It is quoted only if it must be, so that it equals the same name as it is usually written.
pub(super) fn ident(name: &str) -> Ident {
    match name
        .bytes()
        .all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'))
    {
        true => Ident::new(name),
        false => Ident::with_quote('"', name),
    }
}

pub(super) fn normalized(name: &Ident) -> String {
    IdentNormalizer::new(true).normalize(name.clone())
}
