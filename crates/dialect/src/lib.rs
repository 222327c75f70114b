//! Makes SQL mean what the standard says, where DataFusion alone would answer wrongly.
//!
//! A query is either answered rightly or refused by the name of the construct. Each module deals
//! with one class of mistake:
//!
//! | module | DataFusion alone | here |
//! |---|---|---|
//! | `forms` | parses the syntax of many dialects | what is not listed is refused |
//! | `clauses` | ignores some clauses | they are refused |
//! | `subqueries` | forgets that `IN` can be NULL, and moves conditions past any operator | we turn subqueries into joins ourselves (`correlation`, `domain`) |
//! | `names` | keeps both columns of a key of `USING`, and takes an output for the input of its name | we resolve such names ourselves |
//! | `joins` | takes `count(t.*)` for `count(*)` | it counts a column |
//! | `keys` | compares intervals and floats by their bits | by their values |
//! | `set_operations` | plans `EXCEPT ALL` and `INTERSECT ALL` without counting copies, and with the left's types | copies are numbered, and the left is cast |
//! | `simplifier` | applies identities of two-valued logic | it cannot see the operands |
//! | `overflow` | lets integers wrap around | they are checked |
//! | `table_arguments` | folds them as it plans | what could overflow is refused |
//! | `series` | takes no quoted bounds, and goes by the type of the first | PostgreSQL's types |
//! | `distinct_on` | filters before it picks | it becomes a window |
//! | `distinct_values` | ignores `DISTINCT` in some aggregates | they are given only the first copy of each value |
//! | `grouping_sets` | loses a key of `ROLLUP` or `CUBE` whose name changes as its types are coerced | each keeps its name |
//! | `guards` | works out a cast for the rows that `FILTER` or `CASE` keeps from it | it does not |
//! | `equivalences` | leaves out sorts of columns that were constant before an outer join | it is made to forget them |
//! | `times` | has Arrow's intervals, zones and formats | PostgreSQL's |
//! | `casts` | has Arrow's casts | PostgreSQL's |
//! | `planned_types` | takes a `CASE` to have the type of its first result, until types are coerced, and gives an average few places | both get their final types as they are planned |
//! | `like_patterns` | has only the backslash for `ESCAPE`, and finds no `i` in `İ` | the operands are rewritten |
//! | `padding` | takes `CHAR(n)` for any text | it is carried without trailing spaces, and padded where they show |
//! | `signatures`, `cast_list` | has functions and casts that no test has compared with a reference | those that are not listed are refused |
//! | `type_errors` | calls an operand of the wrong type an internal error | it says what to cast |
//! | `lists` | wraps a text in a list, and gives items Arrow's casts | `{a,b}` is read and written, and items get ours |
//! | `dimensions` | nests lists, where PostgreSQL has arrays of several dimensions | they go by their innermost items, or are refused |
//! | `adapted`, `unions` | has no type for `coalesce(time, '2026-08-01')`, and makes a date a time without a zone | PostgreSQL's types |
//! | `map_keys` | drops a projection as it moves `attributes['k']` past it | we move the look-up ourselves |
//! | `parentheses` | takes `(a + 1) * 2` for `a + 1 * 2`, which it calls alike | their names show the parentheses |
//! | `outputs` | refuses two outputs that it would call alike | they are called after their text |
//! | `cast_names` | takes a cast for its operand, since they have one name | the name shows the cast |
//! | `dependencies` | believes a key unique after its rows were repeated | it is made to forget that |
//! | `nested_loops` | miscounts when a join without an equality spills | it spills only where that is right |
//! | `grammar` | reads `^` as XOR, and binds some operators too tightly | PostgreSQL's operators |
//! | `pattern_operands` | reads `x ~ a \|\| b` otherwise than PostgreSQL | it is refused where that has an answer |
//! | `numbers` | has inexact literals, cuts quotients off, and divides a sum as an integer | they are exact, and rounded; `integer_types` tells which sums are decimals |
//! | `decimals` | makes a decimal of 15 places of a float beside a decimal | the decimal becomes the nearest float |
//! | `literals` | makes floats of long literals | they keep their digits |
//! | `widths` | shifts a small literal, or shows it in hex, as a `BIGINT` | as the type that it has in PostgreSQL |
//! | `powers` | works out a power of a decimal in floats | it is the nearest float, or refused |
//! | `floats` | lets a float's last bit show in `round`, `trunc`, `log` and `to_timestamp` | they go by its digits |
//! | `calls`, `regexes`, `aggregates`, `percentiles`, `statistics` | has functions of PostgreSQL's names with other results | they are corrected or replaced |
//! | `array_agg` | measures all that it holds after each batch | it keeps a total |
//! | `rows` | lets NULL equal NULL in `(a, b) = (c, d)` | they are compared field by field |
//! | `ordered_input` | drops a subquery's `ORDER BY` | its keys are carried to wherever it can matter |
//! | `samples` | moves `random() < 0.1` below groups and windows, and a cast of a join's key to its other side | they stay |
//! | `with_queries` | works out a `WITH` query anew for each use | one that may vary is recorded |
//! | `recursion` | cuts each round's values down to the first's types, and misses a recursion in a subquery | they are refused |
//! | `frugal` | has faults in merge joins, and cannot spill some sorts and counts | they are planned otherwise |
//! | `rules` | has rules that go by names, or move filters where they mean something else | only listed rules run |
//!
//! They act at five stages: on the syntax tree (`names`, `syntax`), while the statement is planned
//! (`operators`, `relations`), on the first plan ([`correct`]), once its types are coerced (`typed`),
//! and in the optimiser (`rules`).
//!
//! This crate is slow to compile, so it depends on nothing of ours but `stratum-kernels`.
//!
//! In `crates/stratum/tests/e2e/python`, `differential.py` checks the result against DuckDB, and
//! `postgres.py` against PostgreSQL.

mod adapted;
mod aggregates;
mod array_agg;
mod calls;
mod cast_list;
mod cast_names;
mod casts;
mod clauses;
mod correlation;
mod decimals;
mod dependencies;
mod dimensions;
mod distinct_on;
mod distinct_values;
mod domain;
mod equivalences;
mod floats;
mod forms;
mod frugal;
mod function;
mod grammar;
mod grouping_sets;
mod guards;
mod integer_types;
mod joins;
mod json;
mod keys;
mod like_patterns;
mod lists;
mod literals;
mod long_repeats;
mod map_keys;
mod names;
mod nested;
mod nested_loops;
mod numbers;
mod opaque;
mod operators;
mod ordered_input;
mod outputs;
mod overflow;
mod padding;
mod parentheses;
mod pattern_operands;
mod percentiles;
mod planned_types;
mod powers;
mod recursion;
mod regexes;
mod relations;
mod replay;
mod rows;
mod rules;
mod samples;
mod series;
mod set_operations;
mod signatures;
mod simplifier;
mod spellings;
mod statistics;
mod subqueries;
mod syntax;
mod table_arguments;
mod times;
mod type_errors;
mod typed;
mod unions;
mod walk;
mod widths;
mod with_queries;

use std::fmt::Display;

use datafusion::{
    common::{DataFusionError, Result, alias::AliasGenerator, tree_node::TreeNodeRecursion},
    logical_expr::{Expr, LogicalPlan, ScalarUDF},
};
use stratum_kernels::InvalidQuery;

pub use self::{
    clauses::check_clauses,
    equivalences::ForgetExec,
    function::Function,
    grammar::Grammar,
    joins::spell_out_joins,
    json::register_json,
    keys::FLOAT_KEY,
    like_patterns::UNDOTTED,
    long_repeats::{shrink_patterns, shrink_patterns_in},
    names::{Guess, Tables, resolve_names, select_sort_keys},
    operators::Operators,
    ordered_input::check_keys_past_unnest,
    outputs::{name_by_text, name_function_tables},
    parentheses::{
        check_sorted_subqueries, name_constant_casts, name_parentheses, tell_twins_apart,
    },
    percentiles::ExactPercentile,
    planned_types::mark_negations,
    relations::Relations,
    replay::{Replay, ReplayExec},
    rules::{analyzer_rules, cautious_rules, optimizer_rules, physical_rules},
    spellings::{fetch_as_limit, flatten_group_keys, select_all_from, spell_alike},
    statistics::statistics,
    syntax::restate,
    times::fields::ROUND_TIME,
    type_errors::reword_type_error,
    with_queries::PlanOnce,
};

/// The tables whose rows are stored. Their columns have the widths that their types say.
pub const STORED_TABLES: [&str; 2] = ["logs", "spans"];

/// Corrects a plan as it comes from the SQL planner, before its types are coerced.
pub fn correct(plan: LogicalPlan) -> Result<LogicalPlan> {
    recursion::check(&plan)?;
    plan.apply_with_subqueries(dimensions::check_unnest)?;
    let plan = padding::correct(names::reveal(plan)?)?;
    let plan = plan.transform_down_with_subqueries(widths::correct)?.data;
    let plan = plan.transform_up_with_subqueries(|node| {
        subqueries::supply_sort_keys(node)?.transform_data(typed::as_written)
    })?;
    let names = &AliasGenerator::new();
    let plan = with_queries::share(plan.data, names)?;
    let plan = plan.transform_up_with_subqueries(|node| {
        distinct_on::by_row_number(node, names)?
            .transform_data(|node| ordered_input::inherit(node, names))?
            .transform_data(|node| set_operations::correct(node, names))
    })?;
    let plan = (plan.data).transform_down_with_subqueries(subqueries::filter_before_lateral)?;
    // Upwards, so that a subquery has none of its own left when it is reached.
    let plan = plan
        .data
        .transform_up_with_subqueries(|node| subqueries::into_joins(node, names))?;
    let plan =
        (plan.data).transform_up_with_subqueries(|node| ordered_input::sort_below(node, names))?;
    Ok(ordered_input::sort_at_top(plan.data, names)?
        .data
        .transform_up_with_subqueries(|node| {
            subqueries::make_nullable(node, names)?
                .transform_data(grouping_sets::name_keys)?
                .transform_data(casts::round_float_columns)?
                .transform_data(typed::before_coercion)?
                .transform_data(|node| distinct_values::correct(node, names))?
                .transform_data(keys::distinct_rounds)
        })?
        .data)
}

/// For a plan that has failed: refuses it by name if it still refers to an outer query.
pub fn check_decorrelated(plan: &LogicalPlan) -> Result<()> {
    let check = |node: &LogicalPlan| match node.contains_outer_reference() {
        true => Err(unsupported(
            "this reference to an outer query",
            correlation::USE_A_JOIN,
        )),
        false => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// Those that the corrections leave in a plan.
pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    use self::{opaque::Opaque, overflow::Checked};
    let checked = [Checked::Add, Checked::Subtract, Checked::Multiply].map(ScalarUDF::from);
    let opaque = [Opaque::Nullable, Opaque::Repeated].map(ScalarUDF::from);
    let kernels = [
        calls::FIRST_VALID,
        json::MEMBER,
        calls::IS_AMONG,
        calls::REMOVE_ALL,
        casts::BYTES_TO_TEXT,
        casts::FLOAT_TO_DIGITS,
        casts::TEXT_TO_BYTES,
        casts::FLOAT_TO_TEXT,
        casts::NUMBER_TO_TIME,
        casts::ROUND_TO_EVEN,
        casts::UNORDERED,
        casts::WITHOUT_EXPONENT,
        decimals::NEAREST_FLOAT,
        dimensions::AS_ARRAY,
        dimensions::INNERMOST,
        domain::FLOAT_FROM_BYTES,
        domain::FLOAT_TO_BYTES,
        floats::FROM_SECONDS,
        floats::LOGARITHM,
        floats::ROUND,
        floats::TRUNCATE,
        floats::WITH_PLACES,
        keys::FLOAT_KEY,
        keys::NESTED_KEY,
        like_patterns::UNDOTTED,
        lists::EMPTY_NULLS,
        lists::ITEMS_TO_TEXT,
        lists::LIST_TO_TEXT,
        lists::POSITIONS,
        lists::TO_LIST,
        long_repeats::RESPELL,
        padding::IF_FULL,
        padding::IF_TRIMMED,
        padding::IF_UNLIKE,
        padding::PADDED,
        powers::DECIMAL_POWER,
        powers::WHOLE_POWER,
        regexes::MATCH,
        regexes::REPLACE,
        rows::ALL_FIELDS,
        subqueries::ONLY_ROW,
        times::arithmetic::DIVIDE,
        times::arithmetic::MULTIPLY,
        times::arithmetic::TIME_PLUS,
        times::intervals::FROM_SORTABLE,
        times::intervals::IF_UNAMBIGUOUS,
        times::intervals::LENGTH,
        times::intervals::SORTABLE,
        times::text::CLOCK_TEXT,
        times::text::DAY_TEXT,
        times::text::TIME_TEXT,
        times::text::TO_INTERVAL,
        times::text::TO_TEXT,
        widths::OWN_BITS,
        widths::SHIFT_LEFT,
        widths::SHIFT_RIGHT,
    ];
    let all = checked.into_iter().chain(opaque);
    all.chain(kernels.map(ScalarUDF::from))
}

/// Those that a statement can name. Some take the place of DataFusion's.
pub fn named_functions() -> impl Iterator<Item = ScalarUDF> {
    [
        cast_names::NamedCast.into(),
        frugal::NeedsFrugalPlan.into(),
        like_patterns::WITH_BACKSLASHES.into(),
        padding::AS_CHAR.into(),
        padding::CUT_ITEMS.into(),
        times::fields::DatePart.into(),
        times::fields::MakeTime.into(),
        times::fields::ROUND_TIME.into(),
        times::intervals::JUSTIFY_HOURS.into(),
        times::templates::ToChar.into(),
        times::zones::TIMEZONE.into(),
    ]
    .into_iter()
    .chain(adapted::functions())
}

/// The text of a literal.
pub fn text_of(literal: &Expr) -> Option<&str> {
    literal.as_literal()?.try_as_str()?
}

/// Refuses a construct by its name.
pub fn unsupported(construct: impl Display, advice: &str) -> DataFusionError {
    invalid(format!("{construct} is not supported: {advice}"))
}

fn invalid(message: impl Into<String>) -> DataFusionError {
    DataFusionError::External(Box::new(InvalidQuery(message.into())))
}
