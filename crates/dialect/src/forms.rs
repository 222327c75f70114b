//! The closed list of syntax and of the names of types.
//!
//! A *form* is a variant of one of the enums of the parser's tree, such as `Expr::Between` or `DataType::Real`.
//! `forms.txt` lists each that we take, with a statement that has it, which a test compares with a reference.
//! Any other that the parser has, or gets in a later version, is refused. `clauses` sees to the tree's structs.

use std::{
    collections::HashSet,
    fmt::{self, Debug, Display, Write},
    ops::ControlFlow,
    sync::LazyLock,
};

use datafusion::{
    common::{DataFusionError, Result},
    sql::sqlparser::ast::{
        AccessExpr, ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, Expr,
        FunctionArg, FunctionArguments, Join, PipeOperator, Query, Select, SetExpr, Statement,
        TableAlias, TableFactor, TableWithJoins, Visitor,
    },
};

use super::{unsupported, walk::walk};

static LISTED: LazyLock<HashSet<&str>> =
    LazyLock::new(|| lines().flat_map(|(forms, _)| forms.split(' ')).collect());

/// The forms of each line, and its statement.
fn lines() -> impl Iterator<Item = (&'static str, &'static str)> {
    let lines = include_str!("forms.txt").lines();
    lines.filter_map(|it| it.split_once(" : ").filter(|_| !it.starts_with('#')))
}

pub(super) fn check(statement: &Statement) -> Result<()> {
    let check = |form: &str, text: &dyn Display| match LISTED.contains(form) {
        true => Flow::Continue(()),
        false => Flow::Break(unsupported(
            format_args!("{:.60} ({form})", text.to_string().trim()),
            "see docs/sql.md for the syntax and the types that SQL has",
        )),
    };
    let refusal = walk(statement, &mut Forms(check)).break_value();
    refusal.map_or(Ok(()), Err)
}

type Flow = ControlFlow<DataFusionError>;

/// Tells a function each form that it meets, and the text that has it.
struct Forms<F>(F);

/// Takes the first word of what is written to it, and then fails, so that no subtree is written.
struct FirstWord(String);

impl Write for FirstWord {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let end = text.find(|it: char| !it.is_alphanumeric());
        self.0 += &text[..end.unwrap_or(text.len())];
        end.map_or(Ok(()), |_| Err(fmt::Error))
    }
}

impl<F: FnMut(&str, &dyn Display) -> Flow> Forms<F> {
    fn form<T: Debug + Display>(&mut self, node: &T) -> Flow {
        self.form_in(node, node)
    }

    fn form_in<T: Debug>(&mut self, node: &T, text: &dyn Display) -> Flow {
        let of_enum = std::any::type_name::<T>().rsplit("::").next();
        let mut name = FirstWord(format!("{}::", of_enum.unwrap_or_default()));
        let _ = write!(name, "{node:?}");
        self.0(&name.0, text)
    }

    fn data_type(&mut self, data_type: &DataType) -> Flow {
        use ArrayElemTypeDef::{AngleBracket, SquareBracket};
        use DataType::*;
        self.form(data_type)?;
        match data_type {
            Array(AngleBracket(item) | SquareBracket(item, _)) => self.data_type(item),
            Struct(fields, _) => (fields.iter()).try_for_each(|it| self.data_type(&it.field_type)),
            // The planner would ignore or misread these.
            String(Some(_))
            | Float(ExactNumberInfo::PrecisionAndScale(..))
            | Numeric(ExactNumberInfo::PrecisionAndScale(_, ..0))
            | Decimal(ExactNumberInfo::PrecisionAndScale(_, ..0)) => {
                self.0("such a size", data_type)
            }
            Char(length)
            | Character(length)
            | Varchar(length)
            | CharVarying(length)
            | CharacterVarying(length)
                if let Some(CharacterLength::IntegerLength {
                    unit: Some(unit), ..
                }) = length =>
            {
                self.form_in(unit, data_type)
            }
            _ => Flow::Continue(()),
        }
    }

    fn body(&mut self, body: &SetExpr) -> Flow {
        self.form(body)?;
        if let SetExpr::SetOperation {
            left,
            op,
            set_quantifier,
            right,
        } = body
        {
            self.form(op)?;
            self.form(set_quantifier)?;
            self.body(left)?;
            self.body(right)?;
        }
        Flow::Continue(())
    }

    fn joins(&mut self, tables: &TableWithJoins) -> Flow {
        tables.joins.iter().try_for_each(|it| self.join(it))
    }

    fn join(&mut self, join: &Join) -> Flow {
        self.form_in(&join.join_operator, join)
    }

    /// The planner would ignore a column's type.
    fn alias(&mut self, alias: Option<&TableAlias>) -> Flow {
        let columns = alias.iter().flat_map(|it| &it.columns);
        let mut typed = columns.filter(|it| it.data_type.is_some());
        typed.try_for_each(|it| self.0("a type in an alias", it))
    }

    /// The planner would ignore the further parts of its name, and those of its arguments.
    fn table_function(&mut self, name: &dyn Display, arguments: &[FunctionArg]) -> Flow {
        self.0(&format!("{name}()"), name)?;
        let mut named = arguments
            .iter()
            .filter(|it| !matches!(it, FunctionArg::Unnamed(_)));
        named.try_for_each(|it| self.0("a named argument in FROM", it))
    }
}

impl<F: FnMut(&str, &dyn Display) -> Flow> Visitor for Forms<F> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &Query) -> Flow {
        self.body(&query.body)?;
        for cte in query.with.iter().flat_map(|it| &it.cte_tables) {
            self.alias(Some(&cte.alias))?;
        }
        if let Some(order) = &query.order_by {
            self.form_in(&order.kind, order)?;
        }
        query.limit_clause.iter().try_for_each(|it| self.form(it))?;
        query.pipe_operators.iter().try_for_each(|pipe| {
            self.form(pipe)?;
            match pipe {
                PipeOperator::Join(join) => self.join(join),
                _ => Flow::Continue(()),
            }
        })
    }

    fn pre_visit_select(&mut self, select: &Select) -> Flow {
        self.form_in(&select.flavor, select)?;
        self.form(&select.group_by)?;
        select.distinct.iter().try_for_each(|it| self.form(it))?;
        select.projection.iter().try_for_each(|it| self.form(it))?;
        select.from.iter().try_for_each(|it| self.joins(it))
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> Flow {
        self.form(table)?;
        let alias = match table {
            TableFactor::Table {
                name, args, alias, ..
            } => {
                args.iter()
                    .try_for_each(|it| self.table_function(name, &it.args))?;
                alias
            }
            TableFactor::Function {
                name, args, alias, ..
            } => {
                self.table_function(name, args)?;
                alias
            }
            TableFactor::NestedJoin {
                table_with_joins,
                alias,
            } => {
                self.joins(table_with_joins)?;
                alias
            }
            TableFactor::Derived { alias, .. } | TableFactor::UNNEST { alias, .. } => alias,
            _ => &None,
        };
        self.alias(alias.as_ref())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> Flow {
        self.form(expr)?;
        match expr {
            Expr::Value(literal) => self.form(&literal.value),
            Expr::UnaryOp { op, .. } => self.form(op),
            Expr::BinaryOp { op, .. }
            | Expr::AnyOp { compare_op: op, .. }
            | Expr::AllOp { compare_op: op, .. } => self.form(op),
            Expr::Cast {
                kind, data_type, ..
            } => {
                self.form_in(kind, expr)?;
                self.data_type(data_type)
            }
            Expr::TypedString(typed) => {
                self.form(&typed.value.value)?;
                self.data_type(&typed.data_type)
            }
            Expr::Trim {
                trim_where: Some(side),
                ..
            } => self.form(side),
            Expr::CompoundFieldAccess { access_chain, .. } => {
                access_chain.iter().try_for_each(|access| match access {
                    AccessExpr::Subscript(subscript) => self.form(subscript),
                    AccessExpr::Dot(_) => self.form(access),
                })
            }
            Expr::Function(call) => {
                self.form_in(&call.args, call)?;
                let FunctionArguments::List(list) = &call.args else {
                    return Flow::Continue(());
                };
                list.args.iter().try_for_each(|it| self.form(it))?;
                list.clauses.iter().try_for_each(|it| self.form(it))
            }
            _ => Flow::Continue(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use datafusion::sql::sqlparser::parser::Parser;

    use super::*;
    use crate::Grammar;

    #[test]
    fn each_form_is_in_the_statement_that_stands_for_it() {
        for (forms, example) in lines() {
            let sql = example.split(" => ").next().unwrap();
            let statements = Parser::parse_sql(&Grammar, sql).expect(sql);
            let mut met = HashSet::new();
            let _ = walk(
                &statements,
                &mut Forms(|form: &str, _: &dyn Display| {
                    met.insert(form.to_owned());
                    Flow::Continue(())
                }),
            );
            for form in forms.split(' ') {
                assert!(met.contains(form), "{form} is not among {met:?}");
            }
        }
    }
}
