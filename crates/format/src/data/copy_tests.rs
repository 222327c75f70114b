//! Merges that copy row groups, against the rows that were sent.

use std::{ops::Range, sync::Arc};

use arrow::array::RecordBatch;
use parquet::{
    arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder},
    file::metadata::PageIndexPolicy,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_model::*;

use super::tests::*;
use crate::{encoded::verified, *};

/// What a first merge makes of spans in `times`, a few of them late. Services `b` and `d` are busy.
fn run(seed: u64, times: Range<Nanos>, key: &str) -> (Vec<StoredSpan>, Stored) {
    let (random, mut rows) = (
        &mut SmallRng::seed_from_u64(seed),
        RowsBuilder::new(Signal::Spans),
    );
    let span = |number: u64| {
        let (origin, mut span) = random_span(random, seed << 32 | number);
        let service = match random.random_range(0..100) {
            0..3 => ["a", "c", "e"][number as usize % 3],
            other => ["b", "d"][other % 2],
        };
        let resource = vec![("service.name".into(), service.into())];
        let origin = Arc::new(Origin {
            resource,
            ..Origin::clone(&origin)
        });
        let is_late = random.random_ratio(1, 500);
        span.start = random.random_range(if is_late { 0..times.end } else { times.clone() });
        span.attributes[1] = (key.to_owned().into(), Value::Int(1));
        rows.set_origin(&origin);
        rows.push_span(&span);
        (origin, span)
    };
    let sent = (0..45_000).map(span).collect();
    (
        sent,
        merged(&[stored(&encode_file(&[rows.finish()]).unwrap())], 0),
    )
}

fn merged(inputs: &[Stored], keep_since: Nanos) -> Stored {
    let (entry, bytes) =
        data_of(merge_files(inputs, &hourly(keep_since, u64::MAX)).unwrap()).remove(0);
    let covered = Entry {
        covered: true,
        ..Entry::clone(&entry)
    };
    (covered.into(), bytes)
}

fn footer((entry, bytes): &Stored) -> Footer {
    Footer::decode(
        entry,
        &verified(&entry.object, bytes, entry.footer).unwrap(),
    )
    .unwrap()
}

/// The percentage of the output's rows whose row groups have the very bytes of an input's.
fn copied(inputs: &[Stored], output: &Stored) -> u64 {
    let groups = |file| {
        let footer = footer(file);
        let ids = |group| footer.extents(group, [&Column::Fixed(Fixed::SpanId)])[0].checksum;
        Vec::from_iter(
            footer
                .groups()
                .iter()
                .enumerate()
                .map(|(at, it)| (ids(at), it.rows)),
        )
    };
    let before = Vec::from_iter(inputs.iter().flat_map(groups));
    let same = groups(output).into_iter().filter(|it| before.contains(it));
    100 * same.map(|it| u64::from(it.1)).sum::<u64>() / output.0.rows
}

/// Parquet's own reader finds every page, and the bounds of the times are right.
fn check_stock(file: &Stored) {
    let options = ArrowReaderOptions::new().with_page_index_policy(PageIndexPolicy::Required);
    let reader =
        ParquetRecordBatchReaderBuilder::try_new_with_options(file.1.clone(), options).unwrap();
    for (theirs, ours) in reader
        .metadata()
        .row_groups()
        .iter()
        .zip(footer(file).groups())
    {
        let least = theirs
            .column(0)
            .statistics()
            .unwrap()
            .min_bytes_opt()
            .unwrap();
        assert_eq!(least, (ours.times.hull().min / 1000).to_le_bytes());
    }
    let batches = reader.build().unwrap().map(Result::unwrap);
    let rows: usize = batches.map(|batch| RecordBatch::num_rows(&batch)).sum();
    assert_eq!(rows as u64, file.0.rows);
}

#[test]
fn full_row_groups_are_copied_where_they_stay_nearly_in_order() {
    let minute = |number| number * MINUTE..(number + 1) * MINUTE;
    let check = |runs: &[(Nanos, &str)], keep_since, expected: Range<u64>| {
        let run = |(seed, &(number, key)): (u64, &(Nanos, &str))| run(seed, minute(number), key);
        let (sent, inputs): (Vec<_>, Vec<_>) = (0..).zip(runs).map(run).unzip();
        let kept = Vec::from_iter(
            sent.concat()
                .into_iter()
                .filter(|it| it.1.start >= keep_since),
        );
        let output = merged(&inputs, keep_since);
        let share = copied(&inputs, &output);
        assert!(expected.contains(&share), "{runs:?}: {share}%");
        assert_same(read_spans(&output), kept.clone());
        check_stock(&output);

        // Its groups overlap now, and its copies can be copied again.
        let inputs = [output];
        assert!(copied(&inputs, &merged(&inputs, 0)) >= share);
        let uncovered = Entry {
            covered: false,
            ..Entry::clone(&inputs[0].0)
        };
        assert_same(
            read_spans(&merged(&[(uncovered.into(), inputs[0].1.clone())], 0)),
            kept,
        );
    };
    check(&[(1, "k"), (2, "k"), (3, "k")], 0, 70..97);
    check(&[(1, "k"); 4], 0, 20..51);
    check(&[(1, "k"), (2, "other")], 0, 70..97);
    check(&[(1, "k"), (2, "k")], 2 * MINUTE, 50..70);
}

#[test]
fn a_flipped_byte_is_never_copied() {
    let (sent, (entry, bytes)) = run(1, MINUTE..2 * MINUTE, "k");
    let sound = merged(&[(entry.clone(), bytes.clone())], 0);
    // Ours come first, and then Parquet's page indexes and footer.
    let (random, theirs) = (
        &mut SmallRng::seed_from_u64(1),
        entry.footer.range().end as usize,
    );
    for round in 0..60 {
        let mut damaged = bytes.to_vec();
        let from = if round % 4 == 0 { 0 } else { theirs };
        damaged[random.random_range(from..bytes.len())] ^= 1 << random.random_range(0..8);
        if let Ok(outputs) = merge_files(&[(entry.clone(), damaged.into())], &hourly(0, u64::MAX)) {
            let output = data_of(outputs).remove(0);
            if output.1 != sound.1 {
                assert_same(read_spans(&output), sent.clone());
                check_stock(&output);
            }
        }
    }
}
