//! Reads the rows of a SQL answer, which every driver asks for in the same columns.

use anyhow::{Context, Result};
use chrono::DateTime;
use itertools::Itertools;
use serde_json::Value;

use super::answer::{Answer, Label, Row};
use super::group::Group;
use super::question::{QUANTILES, Question};
use crate::kestrel::Signal;

pub fn read(question: &Question, rows: &[Vec<Value>]) -> Result<Answer> {
    read_rows(question, rows).with_context(|| format!("odd rows, like {:?}", rows.first()))
}

fn read_rows(question: &Question, rows: &[Vec<Value>]) -> Option<Answer> {
    let rows = rows.iter();
    Some(match question {
        Question::Totals { by, .. } => {
            Answer::Totals(rows.map(|row| read_total(row, by)).collect::<Option<_>>()?)
        }
        Question::Join { .. } => Answer::Totals(
            rows.map(|row| read_total(row, &[Group::Service]))
                .collect::<Option<_>>()?,
        ),
        Question::Latency { by, .. } => Answer::Latency(
            rows.map(|row| read_latency(row, *by))
                .collect::<Option<_>>()?,
        ),
        Question::Slowest { .. } => {
            Answer::Slowest(rows.map(|row| read_span(row)).collect::<Option<_>>()?)
        }
        Question::Lines { filter, .. } if filter.signal == Signal::Spans => Answer::Lines(
            rows.map(|row| Some(read_span(row)?.1))
                .collect::<Option<_>>()?,
        ),
        _ => Answer::Lines(rows.map(|row| read_line(row)).collect::<Option<_>>()?),
    })
}

fn read_total(row: &[Value], by: &[Group]) -> Option<(Label, u64)> {
    let names = by
        .iter()
        .zip(row)
        .map(|(group, cell)| read_name(*group, cell));
    Some((Label::new(&names.collect_vec()), row.last()?.as_u64()?))
}

fn read_name(group: Group, cell: &Value) -> Option<String> {
    match group {
        Group::Time { .. } => read_time(cell).map(|time| time.to_string()),
        _ => cell.as_str().map(str::to_owned),
    }
}

fn read_span(row: &[Value]) -> Option<(i64, Row)> {
    let [time, duration_ns, fields @ ..] = row else {
        return None;
    };
    let fields = fields
        .iter()
        .map(|cell| cell.as_str().unwrap_or(""))
        .next_array()?;
    Some((
        duration_ns.as_i64()?,
        Row::span_of_columns(read_time(time)?, duration_ns.as_i64()?, fields)?,
    ))
}

fn read_latency(row: &[Value], by: Group) -> Option<(Label, [f64; QUANTILES.len()])> {
    let (name, quantiles) = row.split_first()?;
    Some((
        Label::new(&[read_name(by, name)]),
        quantiles.iter().filter_map(Value::as_f64).collect_array()?,
    ))
}

fn read_line(row: &[Value]) -> Option<Row> {
    let (time, fields) = row.split_first()?;
    Some(Row::line(
        read_time(time)?,
        fields
            .iter()
            .map(|cell| cell.as_str().unwrap_or(""))
            .collect_array()?,
    ))
}

fn read_time(cell: &Value) -> Option<i64> {
    parse_time(cell.as_str()?)
}

pub fn parse_time(text: &str) -> Option<i64> {
    DateTime::parse_from_rfc3339(text)
        .ok()?
        .timestamp_nanos_opt()
}
