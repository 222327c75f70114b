//! From text to a statement, in bounded time and stack.

use std::{any::TypeId, cell::Cell};

use datafusion::{
    error::DataFusionError,
    sql::{
        parser::{DFParserBuilder, Statement},
        sqlparser::{
            ast::Expr,
            dialect::{Dialect, GenericDialect},
            keywords::Keyword,
            parser::{Parser, ParserError},
            tokenizer::{Token, TokenWithSpan, Tokenizer},
        },
    },
};
use itertools::Itertools;
use stratum_scan::{QueryError, Result};
use tokio::time::Instant;

use super::refusal::too_complex;

/// Room for 7,000 trace ids.
const SQL_BYTES_MAX: usize = 256 << 10;
/// The parser builds `1 + 1 + ...` in a loop, but the tree is dropped by recursion, a level for
/// each operator.
const WORDS_MAX: usize = 8192;
/// The parser's own limit on depth overlooks these.
const UNCOUNTED_NESTINGS_MAX: usize = 128;
/// A valid query starts an expression at each token once, or a few times if the parser has to
/// guess.
const ATTEMPTS_PER_TOKEN: usize = 16;
/// The parser moves to a new stack when it has 128 KiB left, but not on every path by which it
/// recurses: `INTERVAL INTERVAL ...` is one. So with less than this, it is on such a path.
const STACK_BYTES_MIN: usize = 64 << 10;

pub(super) fn parse(sql: &str, deadline: Instant) -> Result<Statement> {
    if sql.len() > SQL_BYTES_MAX {
        return Err(QueryError::Invalid(format!(
            "the SQL is longer than {SQL_BYTES_MAX} bytes"
        )));
    }
    let tokens = Tokenizer::new(&GenericDialect, sql).tokenize_with_location();
    let tokens = tokens.map_err(|error| DataFusionError::from(ParserError::from(error)))?;
    check_tokens(&tokens)?;
    let dialect = Impatient {
        attempts_left: Cell::new(1024 + tokens.len() * ATTEMPTS_PER_TOKEN),
        deadline,
    };
    let statements = DFParserBuilder::new(tokens)
        .with_dialect(&dialect)
        .build()?
        .parse_statements();
    // Having been stopped in one reading of the text, the parser may have settled for another.
    if dialect.attempts_left.get() == 0 {
        let is_late = Instant::now() >= deadline;
        return Err(if is_late {
            QueryError::Deadline
        } else {
            too_complex("it is malformed and deeply nested")
        });
    }
    statements?
        .into_iter()
        .exactly_one()
        .map_err(|_| QueryError::Invalid("send exactly one statement".to_owned()))
}

fn check_tokens(tokens: &[TokenWithSpan]) -> Result<()> {
    use Token::{
        Comma, LBracket, LParen, Lt, Number, RBracket, RParen, SingleQuotedString, Whitespace, Word,
    };
    let (mut words, mut nestings, mut parentheses) = (0, 0, 0_usize);
    let tokens = tokens
        .iter()
        .map(|token| &token.token)
        .filter(|token| !matches!(token, Whitespace(_)));
    for (token, next) in tokens.tuple_windows() {
        match token {
            LParen => parentheses += 1,
            RParen => parentheses = parentheses.saturating_sub(1),
            Comma | Number(..) | SingleQuotedString(_) => {}
            _ => words += 1,
        }
        nestings += usize::from(match (token, next) {
            (Word(word), Lt) => matches!(word.keyword, Keyword::ARRAY | Keyword::STRUCT),
            (Word(word), _) => word.keyword == Keyword::EXPLAIN,
            pair => pair == (&RBracket, &LBracket),
        });
        if words > WORDS_MAX {
            return Err(too_complex(format_args!(
                "it has over {WORDS_MAX} names and operators; lists can go in IN"
            )));
        }
        if nestings + parentheses > UNCOUNTED_NESTINGS_MAX {
            return Err(too_complex("it is nested too deeply"));
        }
    }
    Ok(())
}

/// DataFusion's dialect, but it gives up. The parser reads `CAST(` first as a cast and then as a
/// function, so an error inside forty of them is met 2⁴⁰ times.
#[derive(Debug)]
struct Impatient {
    attempts_left: Cell<usize>,
    deadline: Instant,
}

macro_rules! as_in_generic {
    ($($question:ident)*) => { $(fn $question(&self) -> bool { GenericDialect.$question() })* };
}

impl Dialect for Impatient {
    fn parse_prefix(&self, _: &mut Parser) -> Option<Result<Expr, ParserError>> {
        let has_stack = stacker::remaining_stack().is_none_or(|bytes| bytes > STACK_BYTES_MIN);
        let left = if has_stack && Instant::now() < self.deadline {
            self.attempts_left.get().saturating_sub(1)
        } else {
            0
        };
        self.attempts_left.set(left);
        (left == 0).then_some(Err(ParserError::RecursionLimitExceeded))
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
