//! The measures of a `stats` step, and arithmetic between them.
//!
//! ```text
//! measure = sum ("as" name)?
//! sum     = product (("+" | "-") product)*
//! product = factor (("*" | "/") factor)*
//! factor  = number | "(" sum ")" | "count_if" "(" filter ")" | name ("(" name? ")")?
//! ```

use super::{DEPTH_MAX, Parser, Scope};
use crate::{
    mistake::Result,
    quantity,
    syntax::{Expression, Measurement},
};

/// Those that bind loosest first.
const OPERATORS: [[char; 2]; 2] = [['+', '-'], ['*', '/']];

impl Parser<'_> {
    pub(super) fn measurement(&mut self) -> Result<Measurement> {
        let start = self.at;
        let expression = self.arithmetic(&OPERATORS, 0)?;
        let typed = String::from_iter(&self.text[start..self.at]);
        let name = match (self.alias()?, &expression) {
            (Some(alias), _) => alias.text,
            (None, Expression::Measure(call)) => call.column_name(),
            (None, _) => typed.trim().to_owned(),
        };
        Ok(Measurement { expression, name })
    }

    fn arithmetic(&mut self, operators: &[[char; 2]], depth: usize) -> Result<Expression> {
        let Some((own, tighter)) = operators.split_first() else {
            return self.factor(depth);
        };
        let mut left = self.arithmetic(tighter, depth)?;
        while let Some(operator) = self.skip_spaces().filter(|it| own.contains(it)) {
            self.count_term(self.at)?;
            self.at += 1;
            let right = self.arithmetic(tighter, depth)?;
            left = Expression::Arithmetic(left.into(), operator, right.into());
        }
        Ok(left)
    }

    fn factor(&mut self, depth: usize) -> Result<Expression> {
        let next = self.skip_spaces();
        let mut rest = Parser { ..*self };
        if next.is_some_and(|it| it.is_ascii_digit()) {
            let number = quantity::number(&rest.take_while(|it| it.is_alphanumeric() || it == '.'));
            let number = number.ok_or_else(|| self.expected("a number, such as 100 or 1e6"))?;
            self.at = rest.at;
            Ok(Expression::Number(number))
        } else if depth < DEPTH_MAX && self.take("(") {
            let sum = self.arithmetic(&OPERATORS, depth + 1)?;
            let is_closed = self.take(")");
            (is_closed.then_some(sum)).ok_or_else(|| self.expected("a closing bracket"))
        } else if rest.take("count_if") && rest.sees("(") {
            // Nobody pastes a line here.
            rest.may_be_pasted = false;
            let (start, filter) = (rest.at, rest.operand(Scope::OUTERMOST)?);
            (self.at, self.terms) = (rest.at, rest.terms);
            Ok(Expression::CountIf(filter, start..self.at))
        } else {
            self.call_without_alias().map(Expression::Measure)
        }
    }
}
