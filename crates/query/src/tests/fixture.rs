//! An engine over a store in memory, and the plain engine that it must agree with.

use std::{sync::Arc, time::Duration};

use arrow::{
    array::*,
    compute::cast,
    datatypes::DataType,
    util::display::{ArrayFormatter, FormatOptions},
};
use datafusion::{
    datasource::MemTable,
    logical_expr::ScalarUDF,
    prelude::{SessionConfig, SessionContext},
};
use rand::{SeedableRng, rngs::SmallRng};
use stratum_catalog::{Catalog, CommitOutcome, SwapOutcome};
use stratum_format::{
    AttributeMap, Column, EncodedFile, FlushOptions, MergeOptions, RowsBuilder, encode_flush,
    encode_flush_with, merge_files, merge_indexes, merge_rollups,
};
use stratum_model::*;
use stratum_sql::HasToken;
use stratum_store::{CacheConfig, Store};
use stratum_summary::{Summarizer, merge_summaries, timeline::merge_timelines};

use super::records::{Record, nest, record};
use crate::{Answer, Config, Engine, QueryError, SqlRequest, Table};

pub struct Fixture {
    pub engine: Engine,
    pub catalog: Catalog,
    pub store: Store,
    pub random: SmallRng,
    /// The start of yesterday.
    pub start: Nanos,
    pub records: Vec<Record>,
    /// How the next files are flushed.
    pub is_degraded: bool,
    /// Whether about half of their rows are late.
    pub has_late_rows: bool,
    /// Whether flushed logs have their sentences.
    pub has_sentences: bool,
    /// Whether their random records have lists, maps and events.
    pub nests: bool,
    /// Whether the next entries say nothing of their lists and maps, as those of older releases.
    pub forgets_nested_keys: bool,
    /// Whether merges summarize their rows even if no input is summarized.
    pub summarizes: bool,
    /// Whether the next summaries come with timelines.
    pub writes_timelines: bool,
    /// Whether the next summaries say nothing of the longest spans, as those of release 0.3.
    pub forgets_longest: bool,
    /// The rate that the next summaries are made for, which decides what gaps they have.
    pub rows_per_second: Option<f64>,
}

/// Worker processes that are this test program, running only [`sql_worker`].
pub fn workers() -> stratum_worker::Config {
    let arguments = [
        "--ignored",
        "--nocapture",
        "--exact",
        "tests::fixture::sql_worker",
    ]
    .map(Into::into);
    stratum_worker::Config {
        command: [std::env::current_exe().unwrap().into()]
            .into_iter()
            .chain(arguments)
            .collect(),
        // The other tests share this process, so its size means nothing.
        memory_bytes: usize::MAX,
        workers_bytes_max: 300 << 20,
        shuffle_above_rows: u64::MAX,
        always_spills: false,
    }
}

#[test]
#[ignore = "it is the main function of the other tests' workers"]
fn sql_worker() {
    stratum_worker::serve().unwrap();
}

pub fn config() -> Config {
    // So that taking tasks back can hide no other failure, nor a busy machine bring it about.
    let (spill_dir, peer_timeout) = (std::env::temp_dir(), Duration::MAX);
    Config {
        memory: crate::Budgets::of(4 << 30),
        governor: stratum_memory::Governor::unlimited(),
        cores: 4,
        large_queries: None,
        large_query_cpu: Duration::from_secs(1),
        scan_allowance: Duration::from_secs(1),
        cache_bytes: 64 << 20,
        // Tests ask again to see what a merge or a fault has done to a scan.
        standing_bytes: 0,
        window_bytes: 0,
        window_above_rows: 0,
        kept_footer_bytes: 0,
        spill_dir,
        fan_out_above_bytes: 16 << 20,
        peer_timeout,
        slow_query: Duration::MAX,
        workers: None,
    }
}

impl Fixture {
    pub async fn new(seed: u64) -> Self {
        let store = Store::in_memory();
        let catalog = Catalog::for_tests(store.clone()).await;
        Self {
            engine: Engine::new(catalog.clone(), store.clone(), config()),
            start: TimeRange::window(catalog.clock().unwrap().now, DAY).min - DAY,
            random: SmallRng::seed_from_u64(seed),
            records: Vec::new(),
            is_degraded: false,
            has_late_rows: false,
            has_sentences: false,
            nests: false,
            forgets_nested_keys: false,
            summarizes: false,
            writes_timelines: false,
            forgets_longest: false,
            rows_per_second: None,
            catalog,
            store,
        }
    }

    /// The engine keeps the bytes that it reads, too.
    pub async fn with_cache(self) -> Self {
        let cache = CacheConfig {
            dir: std::env::temp_dir(),
            bytes: 64 << 20,
            memory_bytes_max: 64 << 20,
        };
        let store = self.store.clone().with_cache(cache).await.unwrap();
        Self {
            engine: Engine::new(self.catalog.clone(), store, config()),
            ..self
        }
    }

    /// Commits one file of random records from the given minutes after `start`.
    pub async fn flush(
        &mut self,
        signal: Signal,
        rows: usize,
        minutes: std::ops::Range<i64>,
        ids: u64,
    ) -> Entry {
        let times = TimeRange {
            min: self.start + minutes.start * MINUTE,
            max: self.start + minutes.end * MINUTE - 1,
        };
        let mut records =
            Vec::from_iter((0..rows).map(|_| record(&mut self.random, signal, times, ids)));
        if self.nests {
            (records.iter_mut()).for_each(|it| nest(&mut self.random, it, ids));
        }
        self.commit(signal, records).await
    }

    pub async fn commit(&mut self, signal: Signal, records: Vec<Record>) -> Entry {
        let mut builder = RowsBuilder::new(signal);
        for record in &records {
            let (Record::Log(origin, _) | Record::Span(origin, _)) = record;
            builder.set_origin(origin);
            match record {
                Record::Log(_, log) => builder.push_log(log),
                Record::Span(_, span) => builder.push_span(span),
            }
        }
        let began = records.first().filter(|_| self.has_late_rows);
        let began = began.map(|record| match record {
            Record::Log(_, log) => log.time,
            Record::Span(_, span) => span.start,
        });
        self.records.extend(records);
        let (rows, lineage) = ([builder.finish()], Default::default());
        let file = match self.has_sentences && signal == Signal::Logs {
            true => encode_flush_with(
                &rows,
                &lineage,
                FlushOptions {
                    has_sentences: true,
                    began,
                    ..Default::default()
                },
            ),
            false => encode_flush(&rows, &lineage, self.is_degraded, began),
        };
        let file = file.unwrap();
        let object = self.catalog.new_object(&Tenant::default(), Kind::Data);
        let entry = self.entry(&file, object.unwrap());
        self.store.put(&entry.object, file.bytes).await.unwrap();
        let outcome = self
            .catalog
            .commit(entry.clone(), Default::default())
            .await
            .unwrap();
        assert!(matches!(outcome, CommitOutcome::Committed(_)));
        entry
    }

    fn entry(&self, file: &EncodedFile, object: ObjectName) -> Entry {
        let mut entry = file.entry(object);
        if self.forgets_nested_keys {
            entry.nested_keys = NestedKeys::default();
        }
        entry
    }

    /// Merges files as a compactor would, covering them if they are not, and returns what replaces
    /// them.
    pub async fn merge(&self, inputs: Vec<Arc<Entry>>, cut: bool) -> Vec<Arc<Entry>> {
        let mut whole = Vec::new();
        for input in &inputs {
            whole.push((
                input.clone(),
                self.store.get(&input.object, input.bytes).await.unwrap(),
            ));
        }
        let summarizes = self.summarizes || inputs.iter().any(|input| input.summarized);
        let window_of = &|time| TimeRange::window(time, if cut { HOUR } else { DAY });
        let options = || MergeOptions {
            window_of,
            ..MergeOptions::BY_DAY
        };
        let outputs = match inputs[0].object.kind {
            Kind::Data => merge_files(&whole, &options()),
            Kind::Index => merge_indexes(&whole, cut),
            Kind::Rollup => merge_rollups(&whole, cut),
            Kind::Summary => merge_summaries(&whole, cut),
            Kind::Timeline => merge_timelines(&whole),
            Kind::Tombstones => unreachable!("they are never merged"),
        };
        let mut outputs = outputs.unwrap();
        if summarizes && inputs[0].object.kind == Kind::Data {
            let mut summarizer = Summarizer::new(inputs[0].signal, 0)
                .writing_timeline(self.writes_timelines)
                .keeping_longest(!self.forgets_longest);
            for (entry, bytes) in whole.iter().filter(|(entry, _)| !entry.summarized) {
                summarizer.add_file(entry, bytes).unwrap();
            }
            // At one of the rates that keep different resolutions.
            let rate = [1e6, 1e6, 1e3, 20.0][inputs.len() % 4];
            outputs.extend(summarizer.finish(self.rows_per_second.unwrap_or(rate)));
        }
        let mut entries = Vec::new();
        for output in outputs {
            let object = self
                .catalog
                .new_object(&Tenant::default(), output.kind)
                .unwrap();
            self.store.put(&object, output.bytes.clone()).await.unwrap();
            entries.push(Entry {
                merges: 1,
                covered: output.kind == Kind::Data,
                summarized: output.kind == Kind::Data && summarizes,
                ..self.entry(&output, object)
            });
        }
        assert_eq!(
            self.catalog.swap(inputs, entries.clone()).await.unwrap(),
            SwapOutcome::Swapped
        );
        entries.into_iter().map(Arc::new).collect()
    }

    pub async fn entries(&self, signal: Signal, kind: Kind) -> Vec<Arc<Entry>> {
        let snapshot = self.catalog.snapshot(None).await.unwrap();
        let mut entries: Vec<_> = snapshot
            .entries(&Tenant::default(), signal, kind, TimeRange::ALL)
            .collect();
        // Names are random, and tests replay from their seeds.
        entries.sort_by_key(|entry| (entry.times.hull(), entry.part, entry.rows));
        entries
    }

    pub fn request(sql: &str) -> SqlRequest {
        SqlRequest {
            sql: sql.to_owned(),
            timeout: Duration::from_secs(300),
            allow_partial: false,
            snapshot: None,
        }
    }

    pub async fn sql(&self, sql: &str) -> Result<Answer<Table>, QueryError> {
        self.engine
            .sql(&Tenant::default(), Self::request(sql))
            .await
    }

    pub async fn lines(&self, sql: &str) -> Vec<String> {
        lines(
            &self
                .sql(sql)
                .await
                .unwrap_or_else(|error| panic!("{sql}: {error}"))
                .value
                .batches,
        )
    }

    /// An SQL literal for a time after `start`.
    pub fn time(&self, offset: Nanos) -> String {
        format!(
            "'{:?}'",
            chrono::DateTime::from_timestamp_nanos(self.start + offset)
        )
    }

    /// Shares none of the engine's code but the functions that DataFusion lacks.
    pub fn plain(&self) -> SessionContext {
        let config = SessionConfig::new()
            .with_target_partitions(1)
            .set_str("datafusion.execution.time_zone", "UTC");
        let context = SessionContext::new_with_config(config);
        context.register_udf(ScalarUDF::from(HasToken::default()));
        stratum_sql::extraction_functions().for_each(|it| context.register_udf(it));
        context.register_udaf(stratum_scan::percentile_function().as_ref().clone());
        let (mut logs, mut spans) = (Vec::new(), Vec::new());
        for record in &self.records {
            match record {
                Record::Log(origin, log) => logs.push((origin, log)),
                Record::Span(origin, span) => spans.push((origin, span)),
            }
        }
        let mut log_columns = common(
            logs.iter()
                .map(|(origin, log)| (*origin, log.time, &log.attributes))
                .collect(),
        );
        log_columns.extend([
            (
                "level",
                texts(&logs, |(_, log)| {
                    Level::of(log.severity_number, "").map(Level::name)
                }),
            ),
            (
                "body",
                texts(&logs, |(_, log)| {
                    (log.body != Value::Empty).then(|| log.body.to_text())
                }),
            ),
            ("trace_id", texts(&logs, |(_, log)| log.trace_id)),
            ("span_id", texts(&logs, |(_, log)| log.span_id)),
        ]);
        let mut span_columns = common(
            spans
                .iter()
                .map(|(origin, span)| (*origin, span.start, &span.attributes))
                .collect(),
        );
        span_columns.extend([
            ("name", texts(&spans, |(_, span)| Some(span.name.clone()))),
            ("events", texts(&spans, |(_, span)| events(&span.events))),
            ("kind", texts(&spans, |(_, span)| Some(span.kind.name()))),
            (
                "status",
                texts(&spans, |(_, span)| Some(span.status.name())),
            ),
            (
                "duration_ns",
                Arc::new(Int64Array::from_iter((spans.iter()).map(|(_, span)| {
                    stratum_model::Span::known_duration(span.duration_ns)
                }))),
            ),
            ("trace_id", texts(&spans, |(_, span)| Some(span.trace_id))),
            ("span_id", texts(&spans, |(_, span)| Some(span.span_id))),
        ]);
        for (name, columns) in [("logs", log_columns), ("spans", span_columns)] {
            let batch = RecordBatch::try_from_iter(columns).unwrap();
            let table = MemTable::try_new(batch.schema(), vec![vec![batch]]).unwrap();
            context.register_table(name, Arc::new(table)).unwrap();
        }
        context
    }
}

fn common(
    rows: Vec<(&Origin<'static>, Nanos, &Attributes<'static>)>,
) -> Vec<(&'static str, ArrayRef)> {
    let of_resource = |key| {
        texts(&rows, |(origin, ..)| {
            attribute(&origin.resource, key).map(Value::to_text)
        })
    };
    let times = TimestampNanosecondArray::from_iter_values(rows.iter().map(|row| row.1));
    vec![
        ("time", Arc::new(times.with_timezone("UTC"))),
        ("service", of_resource("service.name")),
        ("host", of_resource("host.name")),
        ("resource", map(rows.iter().map(|row| &row.0.resource))),
        ("attributes", map(rows.iter().map(|row| row.2))),
    ]
}

fn events(events: &[Event]) -> Option<String> {
    let event = |it: &Event| {
        let attributes = Value::Map(it.attributes.clone()).to_text();
        format!(r#"{{"name":"{}","attributes":{attributes}}}"#, it.name)
    };
    (!events.is_empty())
        .then(|| format!("[{}]", Vec::from_iter(events.iter().map(event)).join(",")))
}

fn texts<R, T: ToString>(rows: &[R], text: impl Fn(&R) -> Option<T>) -> ArrayRef {
    let texts: StringArray = rows
        .iter()
        .map(|row| text(row).map(|text| text.to_string()))
        .collect();
    cast(&texts, &DataType::Utf8View).unwrap()
}

fn map<'a>(attribute_maps: impl Iterator<Item = &'a Attributes<'static>>) -> ArrayRef {
    let mut map = MapBuilder::new(None, StringBuilder::new(), StringBuilder::new());
    for attribute_map in attribute_maps {
        let mut pairs: Vec<_> = attribute_map
            .iter()
            .map(|(key, value)| (key, value.to_text()))
            .collect();
        pairs.sort();
        for (key, value) in pairs {
            map.keys().append_value(key);
            map.values().append_value(value);
        }
        map.append(true).unwrap();
    }
    let in_sql = Column::Whole(AttributeMap::Attributes);
    cast(
        &map.finish(),
        stratum_plan::table::field(&in_sql).data_type(),
    )
    .unwrap()
}

/// Each row as text, in the order of the answer.
pub fn lines(batches: &[RecordBatch]) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let mut lines = Vec::new();
    for batch in batches {
        let columns: Vec<_> = batch
            .columns()
            .iter()
            .map(|column| ArrayFormatter::try_new(column, &options).unwrap())
            .collect();
        let line = |row| {
            columns
                .iter()
                .map(|column| column.value(row).to_string())
                .collect::<Vec<_>>()
                .join(" | ")
        };
        lines.extend((0..batch.num_rows()).map(line));
    }
    lines
}
