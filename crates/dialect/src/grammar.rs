//! DataFusion's grammar, with PostgreSQL's operators and their precedence.
//!
//! `^` is a power, `||` binds less tightly than `+`, and `IS DISTINCT FROM` ends before an `AND`.
//! Only the arrows of JSON differ: they bind tighter than any operator except `::`.

use std::any::TypeId;

use datafusion::sql::sqlparser::{
    ast::{BinaryOperator, Expr, UnaryOperator},
    dialect::{Dialect, GenericDialect, PostgreSqlDialect, Precedence},
    keywords::Keyword,
    parser::{Parser, ParserError},
    tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace},
};

use super::unsupported;

#[derive(Debug)]
pub struct Grammar;

impl Grammar {
    /// In `ROLLUP ((a + 1) * 2)`, the parser would take `(a + 1)` for a list of keys. So a key that starts
    /// with a parenthesis, and goes on after it or is a subquery, is put in one more.
    pub fn tokens(&self, sql: &str) -> datafusion::common::Result<Vec<TokenWithSpan>> {
        #[derive(Clone, Copy, PartialEq)]
        enum Within {
            /// The parentheses of `ROLLUP`, `CUBE` or `GROUPING SETS`.
            Keys,
            /// Those that a key starts with, which open at this position.
            Start(usize),
            /// Those that we have added.
            Added,
            Other,
        }
        let (mut all, mut open, mut closed) = (Vec::<TokenWithSpan>::new(), Vec::new(), None);
        // Where the last token that is not a space lies.
        let mut last = None;
        let tokens = Tokenizer::new(self, sql).tokenize_with_location();
        for next in with_plain_texts(tokens.map_err(ParserError::from)?)? {
            if matches!(next.token, Token::Whitespace(_)) {
                all.push(next);
                continue;
            }
            let ends_key = matches!(next.token, Token::Comma | Token::RParen);
            if let Some(Within::Start(at)) = closed.take()
                && (!ends_key || starts_a_query(&all[at + 1..]))
            {
                all.insert(at, TokenWithSpan::wrap(Token::LParen));
                open.push(Within::Added);
                last = None;
            }
            if ends_key && open.pop_if(|it| *it == Within::Added).is_some() {
                all.push(TokenWithSpan::wrap(Token::RParen));
            }
            match (&next.token, last.map(|at: usize| &all[at].token)) {
                (Token::LParen, Some(Token::Word(word)))
                    if matches!(
                        word.keyword,
                        Keyword::ROLLUP | Keyword::CUBE | Keyword::SETS
                    ) =>
                {
                    open.push(Within::Keys);
                }
                (Token::LParen, Some(Token::LParen | Token::Comma))
                    if open.last() == Some(&Within::Keys) =>
                {
                    open.push(Within::Start(all.len()));
                }
                (Token::LParen | Token::LBracket | Token::LBrace, _) => open.push(Within::Other),
                (Token::RParen | Token::RBracket | Token::RBrace, _) => closed = open.pop(),
                _ => {}
            }
            last = Some(all.len());
            all.push(next);
        }
        Ok(all)
    }
}

/// Each way to quote a text becomes the plain one. A text that goes on in the next line is joined, since the
/// parser would take its second part for an alias. A number in hex becomes one in digits.
fn with_plain_texts(tokens: Vec<TokenWithSpan>) -> datafusion::common::Result<Vec<TokenWithSpan>> {
    let mut all = Vec::<TokenWithSpan>::new();
    // Where the last token that is not a space lies, and whether a line has ended since.
    let (mut last, mut is_on_next_line) = (0, false);
    for mut next in tokens {
        next.token = match next.token {
            // In PostgreSQL a return ends it. Here it would swallow the lines that follow.
            Token::Whitespace(Whitespace::SingleLineComment { comment, .. })
                if comment.trim_end().contains('\r') =>
            {
                return Err(unsupported(
                    "a -- comment that ends in a carriage return alone",
                    "end its line with a line feed",
                ));
            }
            Token::EscapedStringLiteral(text) => Token::SingleQuotedString(text),
            Token::DollarQuotedString(text) => Token::SingleQuotedString(text.value),
            // The tokenizer reads `0x10` as it does `X'10'`, which is one character longer.
            Token::HexStringLiteral(digits)
                if next.span.end.column == next.span.start.column + digits.len() as u64 + 2 =>
            {
                let number = u64::from_str_radix(&digits.replace('_', ""), 16);
                let number = number.map_err(|_| {
                    unsupported(format_args!("0x{digits:.40}"), "write bytes as X'…'")
                })?;
                Token::Number(number.to_string(), false)
            }
            other => other,
        };
        match (all.get_mut(last).map(|it| &mut it.token), &next.token) {
            (_, Token::Whitespace(space)) => {
                is_on_next_line |= matches!(
                    space,
                    Whitespace::Newline | Whitespace::SingleLineComment { .. }
                );
            }
            (Some(Token::SingleQuotedString(start)), Token::SingleQuotedString(rest)) => {
                if !std::mem::take(&mut is_on_next_line) {
                    return Err(unsupported(
                        "a text right after another",
                        "put || or a comma between them",
                    ));
                }
                *start += rest;
                continue;
            }
            _ => (last, is_on_next_line) = (all.len(), false),
        }
        all.push(next);
    }
    Ok(all)
}

/// `ISNULL` or `NOTNULL`, as the test that it stands for.
fn null_test(token: &Token) -> Option<fn(Box<Expr>) -> Expr> {
    match token {
        Token::Word(word) if word.quote_style.is_none() => match &*word.value.to_lowercase() {
            "isnull" => Some(Expr::IsNull),
            "notnull" => Some(Expr::IsNotNull),
            _ => None,
        },
        _ => None,
    }
}

/// `IN ((SELECT ...), y)`, whose first item the parser would take for the whole list.
fn list_after_subquery(parser: &mut Parser, left: &Expr) -> Result<Expr, ParserError> {
    let negated = parser.parse_keyword(Keyword::NOT);
    parser.expect_keyword_is(Keyword::IN)?;
    parser.expect_token(&Token::LParen)?;
    parser.expect_token(&Token::LParen)?;
    let first = Expr::Subquery(parser.parse_query()?);
    parser.expect_token(&Token::RParen)?;
    parser.expect_token(&Token::Comma)?;
    let list = [
        vec![first],
        parser.parse_comma_separated(Parser::parse_expr)?,
    ]
    .concat();
    parser.expect_token(&Token::RParen)?;
    let expr = left.clone().into();
    Ok(Expr::InList {
        expr,
        list,
        negated,
    })
}

/// Whether that comes next. It looks at tokens alone, since to try and go back would be exponential.
fn has_list_after_subquery(parser: &Parser) -> bool {
    let is = |token: &Token, wanted: &[Keyword]| matches!(token, Token::Word(it) if wanted.contains(&it.keyword));
    let tokens = (parser.index()..).map(|at| &parser.token_at(at).token);
    let mut tokens = tokens
        .filter(|it| !matches!(it, Token::Whitespace(_)))
        .peekable();
    tokens.next_if(|it| is(it, &[Keyword::NOT]));
    let starts = tokens.next().is_some_and(|it| is(it, &[Keyword::IN]))
        && tokens.by_ref().take(2).all(|it| *it == Token::LParen)
        && tokens
            .next()
            .is_some_and(|it| is(it, &[Keyword::SELECT, Keyword::WITH]));
    let mut depth = usize::from(starts);
    while depth > 0 {
        match tokens.next() {
            Some(Token::LParen) => depth += 1,
            Some(Token::RParen) => depth -= 1,
            Some(Token::EOF) | None => return false,
            _ => {}
        }
    }
    starts && tokens.next() == Some(&Token::Comma)
}

fn starts_a_query(tokens: &[TokenWithSpan]) -> bool {
    let mut tokens = tokens.iter().map(|it| &it.token);
    matches!(tokens.find(|it| !matches!(it, Token::Whitespace(_))),
        Some(Token::Word(word)) if matches!(word.keyword, Keyword::SELECT | Keyword::WITH))
}

macro_rules! as_in_generic {
    ($($question:ident)*) => { $(fn $question(&self) -> bool { GenericDialect.$question() })* };
}

impl Dialect for Grammar {
    fn prec_value(&self, precedence: Precedence) -> u8 {
        PostgreSqlDialect {}.prec_value(precedence)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        match parser.peek_token_ref().token {
            Token::Arrow | Token::LongArrow => {
                Some(Ok(self.prec_value(Precedence::DoubleColon) - 1))
            }
            Token::StringConcat | Token::ShiftLeft | Token::ShiftRight => {
                Some(Ok(self.prec_value(Precedence::PgOther)))
            }
            ref other => null_test(other).map(|_| Ok(self.prec_value(Precedence::Is))),
        }
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        let op = match parser.peek_token_ref().token {
            Token::Minus => UnaryOperator::Minus,
            Token::Plus => UnaryOperator::Plus,
            _ => return None,
        };
        parser.advance_token();
        let operand = parser.parse_subexpr(self.prec_value(Precedence::Caret));
        Some(operand.map(Box::new).map(|expr| Expr::UnaryOp { op, expr }))
    }

    fn parse_infix(
        &self,
        parser: &mut Parser,
        left: &Expr,
        precedence: u8,
    ) -> Option<Result<Expr, ParserError>> {
        use Keyword::{DISTINCT, FROM, IS, NOT};
        if let Some(test) = null_test(&parser.peek_token_ref().token) {
            parser.advance_token();
            return Some(Ok(test(left.clone().into())));
        }
        if has_list_after_subquery(parser) {
            return Some(list_after_subquery(parser, left));
        }
        let join: fn(Box<Expr>, Box<Expr>) -> Expr = if parser.consume_token(&Token::Caret) {
            |left, right| Expr::BinaryOp {
                left,
                op: BinaryOperator::PGExp,
                right,
            }
        } else if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
            Expr::IsDistinctFrom
        } else if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) {
            Expr::IsNotDistinctFrom
        } else {
            return None;
        };
        let right = parser.parse_subexpr(precedence);
        Some(right.map(|right| join(left.clone().into(), right.into())))
    }

    fn supports_numeric_literal_underscores(&self) -> bool {
        true
    }

    fn dialect(&self) -> TypeId {
        GenericDialect.dialect()
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        GenericDialect.is_delimited_identifier_start(character)
    }

    /// Or the `#3` of `5 #3` would be an alias.
    fn is_identifier_start(&self, character: char) -> bool {
        character != '#' && GenericDialect.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        GenericDialect.is_identifier_part(character)
    }

    // All that `GenericDialect` overrides, but that it runs a comment which starts with `/*!`.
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
        supports_struct_literal supports_empty_projections supports_nested_comments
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_comment_never_swallows_the_line_after_a_return() {
        let tokens = |end| Grammar.tokens(&format!("SELECT 1 -- one{end}WHERE false"));
        assert!(
            tokens("\r")
                .unwrap_err()
                .to_string()
                .contains("carriage return")
        );
        assert!(tokens("\r\n").is_ok());
    }
}
