//! Runs the `.slt` files of this folder, each on a new store, in [sqllogictest]'s format.
//!
//! A statement of `STORE logs` or `STORE spans` is followed by a line of JSON for each record, with
//! the fields of [`Record`]. Each cell of an answer is written as JSON. A file's queries are put
//! twice: to the data files as they were flushed, and again once those are merged and indexed.
//!
//! [sqllogictest]: https://docs.rs/sqllogictest

use std::{collections::BTreeMap, path::Path};

use opentelemetry_proto::tonic::{logs::v1::LogRecord, trace::v1::Span};
use serde::Deserialize;
use sqllogictest::{AsyncDB, DBOutput, DefaultColumnType, Runner};
use stratum_lab::{client::Failure, s3::Family};

use crate::bed::{Bed, eventually, node};
use crate::records::{self, HOUR, log, logs_of, now, span, spans_of};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Record {
    /// In nanoseconds after the start of the last whole hour.
    time: u64,
    /// The same for all of a statement's records.
    service: String,
    trace: Option<u128>,
    attributes: BTreeMap<String, String>,
    body: String,
    severity_number: i32,
    severity_text: String,
    name: String,
}

struct Store<'a> {
    bed: &'a Bed,
    hour: u64,
    has_records: bool,
}

impl Store<'_> {
    async fn store(&self, table: &str, lines: &str) {
        let records: Vec<Record> = lines
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect();
        let attributes = |record: &Record| {
            records::attributes(&Vec::from_iter(
                record
                    .attributes
                    .iter()
                    .map(|(key, value)| (&**key, &**value)),
            ))
        };
        let as_log = |record: &Record| LogRecord {
            trace_id: record
                .trace
                .map_or(Vec::new(), |trace| trace.to_be_bytes().into()),
            attributes: attributes(record),
            severity_number: record.severity_number,
            severity_text: record.severity_text.clone(),
            ..log(self.hour + record.time, &record.body)
        };
        let as_span = |(record, id): (&Record, u64)| Span {
            attributes: attributes(record),
            ..span(
                record.trace.unwrap(),
                id,
                &record.name,
                self.hour + record.time,
            )
        };
        let export = match table {
            "logs" => logs_of(&records[0].service, records.iter().map(as_log)),
            _ => spans_of(&records[0].service, records.iter().zip(1..).map(as_span)),
        };
        self.bed.store(&export).await;
    }
}

#[async_trait::async_trait]
impl AsyncDB for Store<'_> {
    type Error = Failure;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Failure> {
        if let Some((table, lines)) = sql
            .strip_prefix("STORE ")
            .and_then(|rest| rest.split_once('\n'))
        {
            if !self.has_records {
                self.store(table, lines).await;
            }
            return Ok(DBOutput::StatementComplete(0));
        }
        let sql = sql.replace("$HOUR", &records::rfc3339(self.hour));
        let answer = self.bed.cluster.fleet("query").sql(&sql).await?;
        assert!(!answer.partial, "{sql}");
        let cells = |row: &serde_json::Value| {
            row.as_array()
                .unwrap()
                .iter()
                .map(ToString::to_string)
                .collect()
        };
        let rows = serde_json::Value::from(answer.rows);
        Ok(DBOutput::Rows {
            types: vec![DefaultColumnType::Any; answer.columns.len()],
            rows: rows.as_array().unwrap().iter().map(cells).collect(),
        })
    }

    async fn shutdown(&mut self) {}
}

async fn run(name: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/e2e/sql/{name}.slt"));
    let mut bed = Bed::stopped([node("ingest,query,catalog"), node("compact")]);
    let hour = now() / HOUR * HOUR - HOUR;
    for (at, has_records) in [(0, false), (1, true)] {
        bed.cluster.nodes[at].start().unwrap();
        if has_records {
            let is_indexed = async || {
                let status = bed.client(0).status().await;
                status.is_ok_and(|it| it.compaction_backlog == 0)
                    && !bed.objects(&[Family::Index]).await.is_empty()
            };
            eventually("the files are indexed", is_indexed, |done| *done).await;
        }
        let bed = &bed;
        let mut runner = Runner::new(|| async move {
            Ok(Store {
                bed,
                hour,
                has_records,
            })
        });
        if let Err(error) = runner.run_file_async(&path).await {
            panic!("merged: {has_records}\n{}", error.display(false));
        }
    }
}

macro_rules! scripts {
    ($($name:ident),*) => {$(
        #[tokio::test]
        async fn $name() {
            run(stringify!($name)).await;
        }
    )*};
}

scripts!(
    aggregate_orders,
    attributes,
    calls_made_alike,
    case_types,
    clauses,
    correlated,
    decimal_powers,
    digits,
    everyday_forms,
    except_of_dates,
    expressions,
    floats_beside_decimals,
    functions,
    grammar,
    guarded_subquery,
    guessed_sort_key,
    ids,
    joins,
    json,
    keys,
    levels,
    lists,
    lists_of_lists,
    map_keys,
    nested_unions,
    null_lists,
    nulls,
    numbers_as_times,
    optimizer,
    orders,
    outer_items,
    overflow,
    padding,
    parentheses,
    quoted_values,
    quotients,
    recursion_from_except,
    refusals,
    regrouping,
    rollup_keys,
    rollup_parentheses,
    rounded_decimals,
    rows,
    samples,
    set_types,
    sort_names,
    sorted_aggregate,
    statistics,
    subqueries,
    time_types,
    time_without_colons,
    times,
    tokens,
    unlisted,
    unnest_over_join,
    widths
);

#[tokio::test]
async fn a_draw_within_two_correlated_subqueries_is_refused() {
    run("nested_draws").await;
}

#[tokio::test]
#[should_panic(expected = "Divide by zero")]
async fn known_issue_a_test_with_a_subquery_guards_nothing_within_a_correlated_one() {
    run("nested_guards").await;
}

#[tokio::test]
async fn a_short_char_that_is_mixed_with_other_texts_is_refused() {
    run("mixed_padding").await;
}

#[tokio::test]
async fn ilike_finds_an_i_in_a_dotted_capital() {
    run("dotted_i").await;
}

#[tokio::test]
async fn every_function_takes_a_pattern_with_long_repeats() {
    run("long_repeats").await;
}

#[tokio::test]
async fn a_bad_regular_expression_is_named_wherever_it_stands() {
    run("bad_regexes").await;
}
