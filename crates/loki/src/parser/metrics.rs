//! Metric queries.

use stratum_logql::{
    Grouping, Result, Stage,
    re2::{self, Regex},
};

use stratum_model::Nanos;

use super::{Parser, logs::COMPARISONS, tokens::Kind};
use crate::query::{
    Aggregation, Binary, LabelReplace, Logs, Metric, Operator, Order, OverTime, Range, Side,
    Statistic, Summand,
};

/// A chain of operators is a tree as deep as it is long.
const OPERANDS_MAX: usize = 128;
/// Each takes a few scans, and all run at once.
const RANGES_MAX: usize = 32;

/// With how tightly each binds. Comparisons are 2.
const OPERATORS: [(&str, (Operator, u8)); 9] = [
    ("or", (Operator::Or, 0)),
    ("and", (Operator::And, 1)),
    ("unless", (Operator::Unless, 1)),
    ("+", (Operator::Add, 3)),
    ("-", (Operator::Subtract, 3)),
    ("*", (Operator::Multiply, 4)),
    ("/", (Operator::Divide, 4)),
    ("%", (Operator::Remainder, 4)),
    ("^", (Operator::Power, 5)),
];
/// The rank of a quantile follows. So may an `unwrap` that `rate` is to add up.
const OVER_TIME: [(&str, OverTime); 14] = [
    ("count_over_time", OverTime::Total(Summand::One, false)),
    ("rate", OverTime::Total(Summand::One, true)),
    ("bytes_over_time", OverTime::Total(Summand::Bytes, false)),
    ("bytes_rate", OverTime::Total(Summand::Bytes, true)),
    ("sum_over_time", OverTime::Total(Summand::Unwrapped, false)),
    ("absent_over_time", OverTime::Absent),
    ("avg_over_time", OverTime::Average),
    ("first_over_time", OverTime::First),
    ("last_over_time", OverTime::Last),
    ("quantile_over_time", OverTime::Quantile(0.0)),
    ("min_over_time", OverTime::Other(Statistic::Min)),
    ("max_over_time", OverTime::Other(Statistic::Max)),
    ("stddev_over_time", OverTime::Other(Statistic::Deviation)),
    ("stdvar_over_time", OverTime::Other(Statistic::Variance)),
];
/// The number of a limit follows.
const AGGREGATIONS: [(&str, Aggregation); 11] = [
    ("sum", Aggregation::Reduce(Statistic::Sum)),
    ("count", Aggregation::Reduce(Statistic::Count)),
    ("avg", Aggregation::Reduce(Statistic::Average)),
    ("min", Aggregation::Reduce(Statistic::Min)),
    ("max", Aggregation::Reduce(Statistic::Max)),
    ("stddev", Aggregation::Reduce(Statistic::Deviation)),
    ("stdvar", Aggregation::Reduce(Statistic::Variance)),
    ("topk", Aggregation::Limit(Order::Descending, 0)),
    ("bottomk", Aggregation::Limit(Order::Ascending, 0)),
    ("sort", Aggregation::Sort(Order::Ascending)),
    ("sort_desc", Aggregation::Sort(Order::Descending)),
];

impl Parser<'_> {
    /// Up to the first operator that binds less tightly than `binding_min`.
    pub(super) fn metric(&mut self, binding_min: u8) -> Result<Metric> {
        let mut left = self.operand()?;
        while let Some((operator, binding)) = self.operator(binding_min) {
            let matching = self.grouping("on", "ignoring")?;
            let sides = [("group_left", Side::Left), ("group_right", Side::Right)];
            let many = match matching.as_ref().and_then(|_| self.accept_any(&sides)) {
                Some(side) if self.is_at("(") => Some((side, self.names()?)),
                side => side.map(|it| (it, Vec::new())),
            };
            let right = self.metric(binding + u8::from(operator != Operator::Power))?;
            let has_scalar = left.is_scalar() || right.is_scalar();
            self.require(
                binding > 1 || !has_scalar,
                "`and`, `or` and `unless` need two vectors",
            )?;
            left = Metric::Binary(Box::new(Binary {
                operator,
                left,
                right,
                matching: matching.unwrap_or(Grouping::EVERY_LABEL),
                many,
            }));
        }
        Ok(left)
    }

    fn operator(&mut self, binding_min: u8) -> Option<(Operator, u8)> {
        let start = self.at;
        let operator = match self.accept_any(&COMPARISONS) {
            Some(comparison) => (Operator::Compare(comparison, self.accept("bool")), 2),
            None => self.accept_any(&OPERATORS)?,
        };
        if operator.1 < binding_min {
            self.at = start;
            return None;
        }
        Some(operator)
    }

    fn grouping(&mut self, by: &str, without: &str) -> Result<Option<Grouping>> {
        Ok(match self.accept_any(&[(by, true), (without, false)]) {
            Some(true) => Some(Grouping::By(self.names()?)),
            Some(false) => Some(Grouping::Without(self.names()?)),
            None => None,
        })
    }

    fn names(&mut self) -> Result<Vec<String>> {
        self.enclosed(|parser| match parser.is_at(")") {
            true => Ok(Vec::new()),
            false => parser.listed(Self::name),
        })
    }

    fn vector(&mut self) -> Result<Metric> {
        let metric = self.metric(0)?;
        self.require(!metric.is_scalar(), "expected a vector, not a number")?;
        Ok(metric)
    }

    fn operand(&mut self) -> Result<Metric> {
        self.operands += 1;
        self.require(
            self.operands <= OPERANDS_MAX,
            "the query has over 128 operands",
        )?;
        if self.is_at("(") {
            self.enclosed(|parser| parser.metric(0))
        } else if let Some(function) = self.accept_any(&OVER_TIME) {
            self.range(function).map(Metric::Range)
        } else if let Some(aggregation) = self.accept_any(&AGGREGATIONS) {
            self.aggregate(aggregation)
        } else if self.accept("vector") {
            self.enclosed(Self::number).map(Metric::Constant)
        } else if self.accept("label_replace") {
            self.enclosed(Self::label_replace)
        } else if self.peek().kind == Kind::Word {
            Err(self.unexpected("a function of LogQL"))
        } else {
            self.number().map(Metric::Scalar)
        }
    }

    fn aggregate(&mut self, mut aggregation: Aggregation) -> Result<Metric> {
        let before = self.grouping("by", "without")?;
        let inner = self.enclosed(|parser| {
            if let Aggregation::Limit(_, count) = &mut aggregation {
                let read = |text: &str| text.parse().ok().filter(|it| *it > 0);
                *count = parser.literal("a positive integer", read)?;
                parser.expect(",")?;
            }
            parser.vector()
        })?;
        let grouping = match before {
            None => self.grouping("by", "without")?,
            before => before,
        };
        let is_sort = matches!(aggregation, Aggregation::Sort(_));
        self.require(!is_sort || grouping.is_none(), "a sort has no grouping")?;
        let grouping = grouping.unwrap_or(Grouping::NO_LABEL);
        Ok(Metric::Aggregate(aggregation, grouping, inner.into()))
    }

    fn label_replace(&mut self) -> Result<Metric> {
        let inner = self.vector()?;
        let mut next = || self.expect(",").and_then(|()| self.string());
        let (name, replacement, source, regex) = (next()?, next()?, next()?, next()?);
        Ok(Metric::LabelReplace(Box::new(LabelReplace {
            inner,
            name,
            replacement,
            source,
            regex: Regex::for_groups(&re2::translate_anchored(&regex)?, self.regexes)?,
        })))
    }

    fn range(&mut self, mut function: OverTime) -> Result<Range> {
        self.ranges += 1;
        self.require(self.ranges <= RANGES_MAX, "the query has over 32 ranges")?;
        let (logs, width, offset) = self.enclosed(|parser| {
            if let OverTime::Quantile(rank) = &mut function {
                *rank = parser.number()?;
                parser.expect(",")?;
            }
            parser.windowed_logs()
        })?;
        let unwraps = (logs.stages.iter()).any(|it| matches!(it, Stage::Unwrap(..)));
        if unwraps && function == OverTime::Total(Summand::One, true) {
            function = OverTime::Total(Summand::Unwrapped, true);
        }
        let is_of_lines = matches!(function, OverTime::Total(Summand::One | Summand::Bytes, _));
        self.check(&logs, !is_of_lines)?;
        let has_values = unwraps || is_of_lines || function == OverTime::Absent;
        self.require(has_values, "this function needs `unwrap`")?;
        let grouping = self.grouping("by", "without")?;
        let may_group = !matches!(function, OverTime::Total(..) | OverTime::Absent);
        self.require(
            may_group || grouping.is_none(),
            "this function has no grouping: put it in a sum",
        )?;
        Ok(Range {
            function,
            logs,
            width,
            offset,
            grouping: grouping.unwrap_or(Grouping::EVERY_LABEL),
        })
    }

    /// With the width and the offset of their window.
    fn windowed_logs(&mut self) -> Result<(Logs, Nanos, Nanos)> {
        // Parentheses enclose either the logs or all of this.
        let mut depth = 0;
        let mut enclosed = self.tokens[self.at..].iter().take_while(|it| {
            depth += i32::from(it.source == "(") - i32::from(it.source == ")");
            depth > 0
        });
        if enclosed.any(|it| it.source == "[") {
            return self.enclosed(Self::windowed_logs);
        }
        let mut logs = self.logs()?;
        self.expect("[")?;
        let width = self.duration()?;
        self.require(width > 0, "a range must be positive")?;
        self.expect("]")?;
        let offset = self.accept("offset").then(|| self.duration()).transpose()?;
        self.add_stages(&mut logs)?;
        Ok((logs, width, offset.unwrap_or(0)))
    }
}
