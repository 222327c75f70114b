//! The columns `_link` and `_name`, through everything that writes a row again.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use stratum_model::*;

use super::tests::*;
use crate::*;

type Columns = BTreeMap<Nanos, (Option<u64>, Option<String>)>;

/// Each log's time is its number. The links include 0 and those with the highest bit set.
fn columns(numbers: Range<Nanos>) -> Columns {
    let of = |number: Nanos| {
        let link = (number % 3 != 1).then(|| (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let name = (number % 5 == 2).then(|| format!("name-{number}"));
        (number, (link, name))
    };
    numbers.map(of).collect()
}

fn plain_logs(numbers: Range<Nanos>) -> Rows {
    let mut rows = RowsBuilder::new(Signal::Logs);
    for time in numbers {
        rows.push_log(&Log {
            time,
            body: "paid".into(),
            ..Log::default()
        });
    }
    rows.finish()
}

fn logs(numbers: Range<Nanos>) -> Rows {
    let columns = columns(numbers.clone());
    plain_logs(numbers)
        .with_links(columns.values().map(|it| it.0))
        .with_names(columns.values().map(|it| it.1.as_ref()))
}

fn file(rows: Rows) -> Stored {
    stored(&encode_file(&[rows]).unwrap())
}

fn read((entry, bytes): &Stored) -> Columns {
    let mut all = Columns::new();
    let add = |row: Row| {
        let name = row.record_name().map(str::to_owned);
        all.insert(row.time(), (row.link(), name));
    };
    visit_rows(entry, bytes, add).unwrap();
    all
}

fn merged(inputs: &[Stored]) -> Stored {
    let (entry, bytes) = data_of(merge_files(inputs, &MergeOptions::BY_DAY).unwrap()).remove(0);
    let entry = Entry {
        covered: true,
        ..Entry::clone(&entry)
    };
    (Arc::new(entry), bytes)
}

#[test]
fn merges_keep_them_beside_files_that_have_none() {
    // The second merge copies full row groups, and the first decodes them.
    let busy = merged(&[file(logs(0..70_000))]);
    let older = merged(&[file(plain_logs(70_000..70_100))]);
    let mut expected = columns(0..70_000);
    expected.extend((70_000..70_100).map(|it| (it, (None, None))));
    assert!(read(&merged(&[busy, older])) == expected);
}

#[test]
fn the_rows_that_a_purge_or_a_recovery_leaves_keep_theirs() {
    struct Odd;
    impl Removal for Odd {
        fn may_touch(&self, _: &Segment) -> bool {
            true
        }
        fn removes(&self, row: Row) -> bool {
            row.time() % 2 == 1
        }
    }
    let (entry, bytes) = file(logs(0..100));
    let mut expected = columns(0..100);
    expected.retain(|time, _| time % 2 == 0);

    let purged = without_rows(&entry, &bytes, &Odd, usize::MAX).unwrap();
    assert_eq!(read(&stored(&purged.unwrap().file.unwrap())), expected);
    let repeats = Vec::from_iter((0..100).map(|it| it % 2 == 1));
    let cut = without_repeats(&entry, &bytes, &repeats, &Default::default()).unwrap();
    assert_eq!(read(&stored(&cut)), expected);
}

/// Tombstones of earlier releases hold hashes of these bytes.
#[test]
fn they_never_tell_two_rows_apart() {
    let bytes = |rows: Rows| {
        let mut bytes = Vec::new();
        rows.iter()
            .for_each(|row| row.write(Likeness::Record, &mut bytes));
        bytes
    };
    assert_eq!(bytes(logs(0..10)), bytes(plain_logs(0..10)));
}
