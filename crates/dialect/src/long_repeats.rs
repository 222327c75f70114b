//! Lets a regular expression repeat a Unicode class, as `[\w.+-]{1,64}@[\w.-]{1,255}` does.
//!
//! As written, it would compile to more than the library allows. So its classes are cut down to an [`Alphabet`], and
//! each text is respelled in that. Characters keep their places, so matches do too.

use std::sync::Arc;

use arrow::{
    array::{AsArray, StringViewArray},
    datatypes::DataType,
};
use datafusion::{
    common::{
        DFSchema, Result, exec_datafusion_err,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{Expr, ExprSchemable, LogicalPlan, cast, lit},
};
use stratum_kernels::Alphabet;

use super::{
    function::Function,
    regexes::{Operands, literal},
    times::converted,
    typed,
};

/// For a plan whose scans have taken what they can. They shrink their own patterns, and must get them as written.
pub fn shrink_patterns(plan: LogicalPlan) -> Result<LogicalPlan> {
    let shrunken = plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Extension(_) | LogicalPlan::TableScan(_) => Ok(Transformed::no(node)),
        _ => typed::expressions(node, &[shrink]),
    });
    Ok(shrunken?.data)
}

/// Likewise for an expression that is evaluated on the rows of a scan, and so is no longer in the plan.
pub fn shrink_patterns_in(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(expr.transform_up(|it| shrink(it, schema))?.data)
}

fn shrink(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if let Some(it) = Operands::of(&mut expr)
        && let Some((pattern, flags)) = literal(it.pattern).zip(it.flags)
        && let modes = String::from_iter(flags.chars().map(|it| format!("(?{it})")))
        && let whole = modes.clone() + pattern
        && let Some((_, shrunken)) = Alphabet::shrink_text(&whole)
    {
        let respelled = RESPELL.call([it.text.clone(), lit(whole)]);
        *it.text = cast(respelled, it.text.get_type(schema)?);
        *it.pattern = cast(lit(&shrunken[modes.len()..]), it.pattern.get_type(schema)?);
        return Ok(Transformed::yes(expr));
    }
    Ok(Transformed::no(expr))
}

/// A text in the alphabet of a constant pattern.
pub(super) const RESPELL: Function = Function {
    name: "regexp_respell",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        let texts = converted(&arguments[0], &DataType::Utf8View)?;
        let Some(pattern) = arguments[1].as_string::<i32>().iter().flatten().next() else {
            return Ok(texts);
        };
        let (alphabet, _) = Alphabet::shrink_text(pattern)
            .ok_or_else(|| exec_datafusion_err!("the pattern has no alphabet"))?;
        let texts = texts.as_string_view().iter();
        let respelled = texts.map(|text| text.map(|it| alphabet.spell(it)));
        Ok(Arc::new(StringViewArray::from_iter(respelled)))
    },
};
