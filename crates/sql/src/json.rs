//! Functions and operators on JSON text, from `datafusion-functions-json`.
//!
//! `body -> 'user'` is that member as JSON text, and `body ->> 'user'` is its value as plain text. An
//! integer picks from an array. Both are NULL if there is no such member, or the text is not JSON.

use std::{any::TypeId, sync::Arc};

use datafusion::{
    common::{DFSchema, Result},
    execution::FunctionRegistry,
    logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr},
    sql::sqlparser::{
        ast::BinaryOperator,
        dialect::{Dialect, GenericDialect, Precedence},
        parser::{Parser, ParserError},
        tokenizer::Token,
    },
};
use datafusion_functions_json::udfs;

/// The library's `json_get`, and its own `->`, are left out: they return a union, which neither JSON nor most
/// Flight SQL clients can carry.
pub(super) fn register(registry: &mut dyn FunctionRegistry) -> Result<()> {
    for function in [
        udfs::json_as_text_udf(),
        udfs::json_contains_udf(),
        udfs::json_get_bool_udf(),
        udfs::json_get_float_udf(),
        udfs::json_get_int_udf(),
        udfs::json_get_json_udf(),
        udfs::json_get_str_udf(),
        udfs::json_length_udf(),
        udfs::json_object_keys_udf(),
    ] {
        registry.register_udf(function)?;
    }
    registry.register_expr_planner(Arc::new(Arrows))
}

#[derive(Debug)]
struct Arrows;

impl ExprPlanner for Arrows {
    fn plan_binary_op(
        &self,
        expr: RawBinaryExpr,
        _: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let function = match expr.op {
            BinaryOperator::Arrow => udfs::json_get_json_udf(),
            BinaryOperator::LongArrow => udfs::json_as_text_udf(),
            _ => return Ok(PlannerResult::Original(expr)),
        };
        Ok(PlannerResult::Planned(
            function.call(vec![expr.left, expr.right]),
        ))
    }
}

/// DataFusion's dialect, but arrows bind tighter than any operator except `::`. Otherwise
/// `body ->> 'a' = 'b'` would be read as `body ->> ('a' = 'b')`.
#[derive(Debug)]
pub(super) struct TightArrows;

macro_rules! as_in_generic {
    ($($question:ident)*) => { $(fn $question(&self) -> bool { GenericDialect.$question() })* };
}

impl Dialect for TightArrows {
    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        let is_arrow = matches!(
            parser.peek_token_ref().token,
            Token::Arrow | Token::LongArrow
        );
        is_arrow.then(|| Ok(self.prec_value(Precedence::DoubleColon) - 1))
    }

    fn dialect(&self) -> TypeId {
        GenericDialect.dialect()
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        GenericDialect.is_delimited_identifier_start(character)
    }

    fn is_identifier_start(&self, character: char) -> bool {
        GenericDialect.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        GenericDialect.is_identifier_part(character)
    }

    // All that `GenericDialect` overrides.
    as_in_generic! {
        supports_unicode_string_literal supports_partition_by_after_order_by supports_array_join_syntax
        supports_group_by_expr supports_group_by_with_modifier supports_left_associative_joins_without_parens
        supports_connect_by supports_match_recognize supports_pipe_operator supports_start_transaction_modifier
        supports_window_function_null_treatment_arg supports_dictionary_syntax
        supports_window_clause_named_window_reference supports_parenthesized_set_variables
        supports_select_wildcard_except support_map_literal_syntax allow_extract_custom allow_extract_single_quotes
        supports_extract_comma_syntax supports_create_view_comment_syntax supports_parens_around_table_factor
        supports_values_as_table_factor supports_create_index_with_clause supports_explain_with_utility_options
        supports_limit_comma supports_update_order_by supports_from_first_select supports_projection_trailing_commas
        supports_asc_desc_in_column_definition supports_try_convert supports_bitwise_shift_operators
        supports_comment_on supports_load_extension supports_named_fn_args_with_assignment_operator
        supports_struct_literal supports_empty_projections supports_nested_comments supports_multiline_comment_hints
        supports_user_host_grantee supports_string_escape_constant supports_array_typedef_with_brackets
        supports_match_against supports_set_names supports_comma_separated_set_assignments
        supports_filter_during_aggregation supports_select_wildcard_exclude supports_data_type_signed_suffix
        supports_interval_options supports_quote_delimited_string supports_select_wildcard_replace
        supports_select_wildcard_ilike supports_select_wildcard_rename supports_optimize_table supports_install
        supports_detach supports_prewhere supports_with_fill supports_limit_by supports_interpolate supports_settings
        supports_select_format supports_comment_optimizer_hint supports_constraint_keyword_without_name
        supports_key_column_option supports_comma_separated_trim supports_cte_without_as
        supports_select_item_multi_column_alias supports_xml_expressions
    }
}
