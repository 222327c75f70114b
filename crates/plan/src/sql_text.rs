//! A request and its parts as SQL, for people to read and to run. Nothing plans this text again.
//!
//! Invariant: it gives the request's own answer. Tested by `requests_answer_as_their_sql_does`.
//! Text gets into it only through [`Quoted`], so none can leave its literal.

use std::fmt::{Display, Formatter, Result};

use chrono::{DateTime, SecondsFormat};
use itertools::Itertools;
use stratum_format::Column;
use stratum_kernels::has_wildcard;
use stratum_model::Nanos;

use crate::{
    Extraction, Literal, Measure, Members, Output, Pattern, Predicate, Scalar, ScanRequest,
    table::SCOPE_ATTRIBUTES,
};

/// A text as a literal. A backslash means nothing in this dialect's literals.
struct Quoted<'a>(&'a str);

impl Display for Quoted<'_> {
    fn fmt(&self, out: &mut Formatter) -> Result {
        write!(out, "'{}'", self.0.replace('\'', "''"))
    }
}

/// In SQL a `.` matches a line break unless the expression says otherwise. In a request it does not.
fn regex(text: &str) -> String {
    let text = match text.strip_prefix("(?s)") {
        Some(across_lines) => across_lines.to_owned(),
        None if has_wildcard(text) => format!("(?-s){text}"),
        None => text.to_owned(),
    };
    Quoted(&text).to_string()
}

fn time(time: Nanos) -> String {
    let time = DateTime::from_timestamp_nanos(time);
    format!("'{}'", time.to_rfc3339_opts(SecondsFormat::Nanos, true))
}

impl Display for Literal {
    fn fmt(&self, out: &mut Formatter) -> Result {
        match self {
            Self::Text(text) => Quoted(text).fmt(out),
            Self::Integer(number) => write!(out, "{number}"),
            Self::Float(number) if number.is_finite() => write!(out, "{number:?}"),
            Self::Float(number) => write!(out, "CAST('{number}' AS DOUBLE)"),
        }
    }
}

impl Display for Scalar {
    fn fmt(&self, out: &mut Formatter) -> Result {
        match self {
            Self::Column(Column::Fixed(column)) => out.write_str(column.name()),
            Self::Column(Column::Attribute(map, key)) => {
                write!(out, "{}[{}]", map.name(), Quoted(key))
            }
            Self::Column(Column::Whole(map)) => out.write_str(map.name()),
            Self::Coalesce(choices) => write!(out, "coalesce({})", choices.iter().format(", ")),
            Self::Integer(of) => write!(out, "TRY_CAST({of} AS BIGINT)"),
            Self::Float(of) => write!(out, "TRY_CAST({of} AS DOUBLE)"),
            Self::Number(of) if of.data_type().is_integer() => Self::Float(of.clone()).fmt(out),
            Self::Number(of) => write!(out, "as_number({of})"),
            Self::Union(texts) => write!(out, "union({})", texts.iter().format(", ")),
            Self::Text(of) if of.data_type().is_temporal() => {
                write!(out, "to_char({of}, '{}')", Self::TIME_FORMAT)
            }
            Self::Text(of) => write!(out, "CAST({of} AS VARCHAR)"),
            Self::Lower(of) => write!(out, "lower({of})"),
            Self::TimeBucket { width, origin } => {
                let origin = if *origin == 0 {
                    String::new()
                } else {
                    format!(", {}", time(*origin))
                };
                write!(
                    out,
                    "date_bin(INTERVAL '{width} nanoseconds', time{origin})"
                )
            }
            Self::RoundedDown(of) => {
                let edges = Self::round_durations().rev();
                let cases = edges.map(|edge| format!("WHEN {of} >= {edge} THEN {edge}"));
                write!(out, "CASE {} END", cases.format(" "))
            }
            Self::Test(predicate) => write!(out, "({predicate})"),
            Self::Extract(of, extraction @ Extraction::Regex(text)) => {
                write!(out, "{}({of}, {})[1]", extraction.name(), regex(text))
            }
            Self::Extract(..) if *self == Self::scope_attributes() => {
                out.write_str(SCOPE_ATTRIBUTES)
            }
            Self::Extract(of, Extraction::Lot) => write!(out, "left(md5({of}), 4)"),
            Self::Extract(of, extraction) => {
                let arguments = extraction
                    .arguments()
                    .into_iter()
                    .map(|it| format!(", {}", Quoted(it)))
                    .join("");
                write!(out, "{}({of}{arguments})", extraction.name())
            }
            Self::Member(members) => write!(out, "member_text({members})"),
            Self::Stages(task, columns) => {
                let columns = columns.iter().format(", ");
                write!(out, "logql({}, {columns})", Quoted(task))
            }
            Self::Concat(first, second) => write!(out, "({first} || {second})"),
        }
    }
}

/// As a function's first two arguments.
impl Display for Members {
    fn fmt(&self, out: &mut Formatter) -> Result {
        write!(out, "{}, {}", self.within(), Quoted(self.path()))
    }
}

/// Safe to join to others with `AND`.
impl Display for Predicate {
    fn fmt(&self, out: &mut Formatter) -> Result {
        match self {
            Self::And(parts) if parts.is_empty() => out.write_str("true"),
            Self::Or(parts) if parts.is_empty() => out.write_str("false"),
            Self::And(parts) => write!(out, "{}", parts.iter().format(" AND ")),
            Self::Or(parts) => write!(out, "({})", parts.iter().format(" OR ")),
            Self::Not(part) => write!(out, "NOT ({part})"),
            Self::NotTrue(part) => write!(out, "({part}) IS NOT TRUE"),
            Self::Exists(value) => write!(out, "{value} IS NOT NULL"),
            Self::Compare(value, comparison, Literal::Integer(bound))
                if value.data_type().is_temporal() =>
            {
                write!(out, "{value} {} {}", comparison.symbol(), time(*bound))
            }
            Self::Compare(value, comparison, literal) => {
                write!(out, "{value} {} {literal}", comparison.symbol())
            }
            Self::In(value, literals) if value.data_type().is_temporal() => {
                let times = literals.iter().map(|it| match it {
                    Literal::Integer(nanos) => time(*nanos),
                    other => other.to_string(),
                });
                write!(out, "{value} IN ({})", times.format(", "))
            }
            Self::In(value, literals) => {
                write!(out, "{value} IN ({})", literals.iter().format(", "))
            }
            Self::Matches(value, pattern) => match pattern {
                Pattern::Tokens(text) => write!(out, "has_token({value}, {})", Quoted(text)),
                Pattern::Like(text) => write!(out, "{value} LIKE {}", Quoted(text)),
                Pattern::LikeInAnyCase(text) => write!(out, "{value} ILIKE {}", Quoted(text)),
                Pattern::Regex(text) => write!(out, "regexp_like({value}, {})", regex(text)),
                Pattern::Subnet(text) => write!(out, "in_subnet({value}, {})", Quoted(text)),
            },
            Self::HasMember(members, test) => match test.arguments() {
                None => write!(out, "has_member({members})"),
                Some((operator, operand)) => {
                    write!(
                        out,
                        "has_member({members}, '{operator}', {})",
                        Quoted(&operand)
                    )
                }
            },
            Self::Sampled { by, below } => {
                let part = |value: &Scalar| match value.data_type().is_temporal() {
                    true => format!("CAST({value} AS BIGINT)"),
                    false => value.to_string(),
                };
                write!(
                    out,
                    "md5(concat({})) < '{below:08x}'",
                    by.iter().map(part).format(", ")
                )
            }
        }
    }
}

impl Display for Measure {
    fn fmt(&self, out: &mut Formatter) -> Result {
        match self {
            Self::CountRows => out.write_str("count(*)"),
            Self::Count(of) => write!(out, "count({of})"),
            Self::CountDistinct(of) => write!(out, "count(DISTINCT {of})"),
            Self::Sum(of) => write!(out, "sum({of})"),
            Self::Min(of) => write!(out, "min({of})"),
            Self::Max(of) => write!(out, "max({of})"),
            Self::Average(of) => write!(out, "avg({of})"),
            Self::Percentile(of, rank) => write!(out, "approx_percentile_cont({of}, {rank:?})"),
        }
    }
}

impl ScanRequest {
    /// Its table and its `WHERE`, as SQL.
    pub fn table_sql(&self) -> String {
        let times = self.times;
        let from = (times.min > Nanos::MIN).then(|| format!("time >= {}", time(times.min)));
        let to = times
            .max
            .checked_add(1)
            .map(|end| format!("time < {}", time(end)));
        let mut conditions: Vec<_> = from.into_iter().chain(to).collect();
        if conditions.is_empty() || self.predicate != Predicate::TRUE {
            conditions.push(self.predicate.to_string());
        }
        format!("{} WHERE {}", self.signal.name(), conditions.join(" AND "))
    }
}

impl Display for ScanRequest {
    fn fmt(&self, out: &mut Formatter) -> Result {
        let (scalars, measures) = self.output.parts();
        let columns = scalars.iter().map(Scalar::to_string);
        let columns = columns
            .chain(measures.iter().map(Measure::to_string))
            .join(", ");
        let columns = if columns.is_empty() { "NULL" } else { &columns };
        write!(out, "SELECT {columns} FROM {}", self.table_sql())?;
        if matches!(self.output, Output::Groups { .. }) && !scalars.is_empty() {
            write!(out, " GROUP BY {}", (1..=scalars.len()).format(", "))?;
        }
        for (place, key) in self.order.iter().enumerate() {
            let before = if place == 0 { " ORDER BY" } else { "," };
            let order = match (key.descending, key.null_is_least) {
                (false, false) => "",
                (false, true) => " NULLS FIRST",
                (true, false) => " DESC",
                (true, true) => " DESC NULLS LAST",
            };
            write!(out, "{before} {}{order}", key.column + 1)?;
        }
        self.limit
            .map_or(Ok(()), |limit| write!(out, " LIMIT {limit}"))
    }
}
