//! The pages are our own work, so Parquet's stock reader checks them, and all that Parquet's footer
//! says of them.

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::{Int64Type, TimestampNanosecondType},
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

fn log_at(batch: &RecordBatch, row: usize) -> Log<'static> {
    let column = |name| {
        batch
            .column_by_name(name)
            .filter(|values| values.is_valid(row))
    };
    let time =
        |name| column(name).map(|times| times.as_primitive::<TimestampNanosecondType>().value(row));
    let text = |name| column(name).map(|texts| texts.as_string::<i32>().value(row));
    let others = batch["other_attributes"].as_map().value(row);
    let [keys, values] = [0, 1].map(|leaf| others.column(leaf).as_string::<i32>().iter().flatten());
    let pairs = text("attributes.label")
        .map(|label| ("label", label))
        .into_iter()
        .chain(keys.zip(values));
    Log {
        time: time("time").unwrap(),
        observed_time: time("observed_time"),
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
    assert_eq!(
        bounds(0),
        [sent[0].time.to_le_bytes(), sent[4999].time.to_le_bytes()]
    );
    assert_eq!(bounds(1), [UNKNOWN_SERVICE.as_bytes(); 2]);

    let ColumnIndexMetaData::INT64(pages) = &file.metadata().column_index().unwrap()[0][0] else {
        panic!("no index")
    };
    assert_eq!(pages.min_values(), [sent[0].time, sent[4096].time]);
    assert_eq!(pages.max_values(), [sent[4095].time, sent[4999].time]);

    let traces = file
        .get_row_group_column_bloom_filter(0, 5)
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
