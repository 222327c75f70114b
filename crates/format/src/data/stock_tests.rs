//! The pages are our own work, so Parquet's stock reader checks them, and all that Parquet's footer
//! says of them.

use arrow::{
    array::{Array, AsArray, RecordBatch, StructArray},
    datatypes::{Int64Type, TimestampMicrosecondType},
};
use bytes::Bytes;
use parquet::{
    arrow::arrow_reader::{
        ArrowReaderOptions, ParquetRecordBatchReaderBuilder, RowSelection, RowSelector,
    },
    file::{metadata::PageIndexPolicy, page_index::column_index::ColumnIndexMetaData},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_model::*;

use super::{schema::Schema, variant};
use crate::*;

/// In order of time. The steps between times are of every width, and the labels come in runs of
/// every length.
fn logs(seed: u64, rows: usize) -> Vec<Log<'static>> {
    let mut random = SmallRng::seed_from_u64(seed);
    let (mut label, mut width) = (0, 0);
    let log = |row: usize| {
        if random.random_ratio(1, 1 << (row / 700 % 8)) {
            label = random.random_range(0..1 << (seed % 11));
        }
        width = if row.is_multiple_of(300) {
            random.random_range(0..64)
        } else {
            width
        };
        let mut attributes = Attributes::new();
        if label % 3 > 0 {
            attributes.push(("label".into(), Value::Int(label)));
        }
        // Too rare for columns, and with so many values that their codes take over 16 bits.
        for pair in 0..if row % 100 < 2 { 0 } else { seed % 9 } {
            let value = if row < 100 { 0 } else { row as u64 * 8 + pair };
            attributes.push((
                format!("rare-{}-{pair}", row / 100).into(),
                Value::Int(value as i64),
            ));
        }
        Log {
            time: 1 + row as i64 * 1000,
            observed_time: random
                .random_ratio(9, 10)
                .then(|| random.random::<i64>() >> width),
            flags: label as u32,
            trace_id: random.random::<bool>().then(|| TraceId(random.random())),
            body: if row.is_multiple_of(7) {
                Value::Empty
            } else {
                Value::Text("x".repeat(row % 5).into())
            },
            attributes,
            ..Log::default()
        }
    };
    (0..rows).map(log).collect()
}

fn open(logs: &[Log]) -> ParquetRecordBatchReaderBuilder<Bytes> {
    let mut builder = RowsBuilder::new(Signal::Logs);
    logs.iter().for_each(|log| builder.push_log(log));
    let options = ArrowReaderOptions::new().with_page_index_policy(PageIndexPolicy::Required);
    ParquetRecordBatchReaderBuilder::try_new_with_options(
        encode_file(&[builder.finish()]).unwrap().bytes,
        options,
    )
    .unwrap()
}

/// Puts a shredded Variant together. That its bytes are the standard's, DuckDB checks.
fn pairs_at(variant: &StructArray, row: usize) -> Vec<(&str, &str)> {
    let bytes = |name: &str| variant[name].as_binary::<i32>().value(row);
    let mut pairs = Vec::new();
    if let Some(shredded) = variant
        .column_by_name("typed_value")
        .map(AsArray::as_struct)
    {
        for (key, column) in shredded.column_names().into_iter().zip(shredded.columns()) {
            let texts = column.as_struct()["typed_value"].as_string::<i32>();
            pairs.extend(texts.is_valid(row).then(|| (key, texts.value(row))));
        }
    }
    if variant["value"].is_valid(row) {
        let keys = variant::read_metadata(bytes("metadata")).unwrap();
        let residual = variant::Object::read(bytes("value")).unwrap();
        let pair = |(field, key): (_, usize)| (keys[key], residual.text(field).unwrap());
        pairs.extend(residual.keys().enumerate().map(pair));
    }
    pairs
}

fn log_at(batch: &RecordBatch, row: usize) -> Log<'static> {
    let column = |name| {
        batch
            .column_by_name(name)
            .filter(|values| values.is_valid(row))
    };
    let time = |name, nanos| {
        let micros = column(name)?
            .as_primitive::<TimestampMicrosecondType>()
            .value(row);
        let nanos = column(nanos)?.as_primitive::<Int64Type>().value(row);
        Some((i128::from(micros) * 1000 + i128::from(nanos)) as i64)
    };
    let text = |name| column(name).map(|texts| texts.as_string::<i32>().value(row));
    let pairs = pairs_at(batch["attributes"].as_struct(), row).into_iter();
    Log {
        time: time("time", "time_nanos").unwrap(),
        observed_time: time("observed_time", "observed_time_nanos"),
        flags: column("flags").map_or(0, |flags| {
            flags.as_primitive::<Int64Type>().value(row) as u32
        }),
        trace_id: column("trace_id")
            .and_then(|ids| TraceId::from_bytes(ids.as_fixed_size_binary().value(row))),
        body: text("body").map_or(Value::Empty, |body| Value::Text(body.to_owned().into())),
        attributes: pairs
            .map(|(key, value)| (key.to_owned().into(), Value::Int(value.parse().unwrap())))
            .collect(),
        ..Log::default()
    }
}

#[test]
fn a_stock_reader_sees_every_value_even_when_it_skips_pages() {
    for (seed, rows) in (0..).zip([1, 2, 7, 8, 65, 257, 4096, 4097, 20_000, 9000, 9000, 9000]) {
        let sent = logs(seed, rows);
        for skipped in [0, rows * 2 / 3] {
            let selection = RowSelection::from(vec![
                RowSelector::skip(skipped),
                RowSelector::select(rows - skipped),
            ]);
            let batches = open(&sent)
                .with_row_selection(selection)
                .build()
                .unwrap()
                .map(Result::unwrap);
            let found: Vec<_> = batches
                .flat_map(|batch| (0..batch.num_rows()).map(move |row| log_at(&batch, row)))
                .collect();
            assert_eq!(found.len(), rows - skipped);
            found
                .iter()
                .zip(&sent[skipped..])
                .for_each(|(found, sent)| assert_eq!(found, sent));
        }
    }
}

#[test]
fn the_footer_bounds_times_and_services_and_filters_traces() {
    let sent = logs(1, 5000);
    let file = open(&sent);
    let micros = |row: usize| sent[row].time / 1000;
    let bounds = |leaf| {
        let statistics = file
            .metadata()
            .row_group(0)
            .column(leaf)
            .statistics()
            .unwrap();
        [
            statistics.min_bytes_opt().unwrap(),
            statistics.max_bytes_opt().unwrap(),
        ]
    };
    assert_eq!(bounds(0), [0, 4999].map(|row| micros(row).to_le_bytes()));
    assert_eq!(bounds(2), [UNKNOWN_SERVICE.as_bytes(); 2]);

    let ColumnIndexMetaData::INT64(pages) = &file.metadata().column_index().unwrap()[0][0] else {
        panic!("no index")
    };
    assert_eq!(pages.min_values(), [0, 4096].map(micros));
    assert_eq!(pages.max_values(), [4095, 4999].map(micros));

    let traces = file
        .get_row_group_column_bloom_filter(0, 6)
        .unwrap()
        .unwrap();
    assert!(
        sent.iter()
            .flat_map(|log| log.trace_id)
            .all(|id| traces.check(&id.0[..]))
    );
    assert!(
        (0..1000u128)
            .filter(|absent| traces.check(&absent.to_le_bytes()[..]))
            .count()
            < 100
    );
}

/// Iceberg's readers find columns by these, in files of every release.
#[test]
fn field_ids_never_change() {
    let ids = |signal| {
        let schema = Schema::new(signal, Fixed::of(signal), &Default::default()).unwrap();
        let fields = schema.parquet.root_schema().get_fields().iter();
        let named = fields.map(|field| format!("{}={}", field.name(), field.get_basic_info().id()));
        named.collect::<Vec<_>>().join(" ")
    };
    assert_eq!(
        ids(Signal::Logs),
        "time=1 time_nanos=101 service=2 host=3 level=4 body=5 trace_id=10 span_id=11 \
         observed_time=15 observed_time_nanos=115 severity_number=16 severity_text=17 \
         event_name=18 flags=21 dropped_attributes=22 scope_name=25 scope_version=26 _types=27 \
         _origin=28 _template=29 _arrival=30 _place=31 _link=32 _name=33 \
         resource=201 attributes=202"
    );
    assert_eq!(
        ids(Signal::Spans),
        "time=1 time_nanos=101 service=2 host=3 name=6 kind=7 duration_ns=8 status=9 trace_id=10 \
         span_id=11 parent_span_id=12 events=13 links=14 status_message=19 trace_state=20 \
         flags=21 dropped_attributes=22 dropped_events=23 dropped_links=24 scope_name=25 \
         scope_version=26 _types=27 _origin=28 resource=201 attributes=202"
    );
}
