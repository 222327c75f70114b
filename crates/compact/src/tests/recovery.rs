//! What `stratum recover --keep-all` relies on when it cuts one data file against another.

use std::collections::HashMap;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_format::{EncodedFile, EqualRows, Fixed, Rows, visit_file, without_repeats};
use stratum_memory::job::Pool;
use stratum_model::{SECOND, Value, Version};

use super::*;
use crate::merge::merge;

type Stored = (Arc<Entry>, Bytes);

fn stored(file: &EncodedFile, covered: bool) -> Stored {
    let object = ObjectName {
        tenant: Tenant::default(),
        kind: Kind::Data,
        began: Version(0),
        unique: 0,
    };
    let entry = Entry {
        covered,
        ..file.entry(object)
    };
    check_object(&entry, &file.bytes).unwrap();
    (entry.into(), file.bytes.clone())
}

fn flush(lines: impl Iterator<Item = (u32, Log<'static>)>) -> Stored {
    let mut builder = RowsBuilder::new(Signal::Logs);
    for (service, log) in lines {
        let name = Value::Text(format!("service-{service}").into());
        builder.set_origin(&Origin {
            resource: vec![("service.name".into(), name)],
            ..Origin::default()
        });
        builder.push_log(&log);
    }
    stored(&encode_file(&[builder.finish()]).unwrap(), false)
}

/// Few lines, each many times. Most are of three services and one minute, and the rest of 40 days.
fn flush_of_equal_lines(random: &mut SmallRng) -> Stored {
    flush((0..6000).map(|_| {
        let is_stray = random.random_bool(0.05);
        let (services, days) = if is_stray { (12, 40) } else { (3, 1) };
        let day = 100 - random.random_range(0..days);
        let log = Log {
            time: day * DAY + random.random_range(0..60) * SECOND,
            severity_number: if random.random_bool(0.2) { 17 } else { 9 },
            body: Value::Text("equal".into()),
            ..Log::default()
        };
        (random.random_range(0..services), log)
    }))
}

/// How often the file has each line.
fn lines((entry, bytes): &Stored) -> HashMap<String, usize> {
    let mut counts = HashMap::new();
    let count = |rows: &Rows| {
        for row in rows.iter() {
            let (service, level) = (row.text(Fixed::Service), row.text(Fixed::Level));
            let line = format!("{:?}", (row.integer(Fixed::Time), service, level));
            *counts.entry(line).or_default() += 1;
        }
    };
    visit_file(entry, bytes, Fixed::of(Signal::Logs), |_| true, count).unwrap();
    counts
}

/// Returns the outputs that are covered. Each input is then cut against one output after another, and
/// must keep exactly the lines that this lacks.
fn merged(
    step: Step,
    inputs: &[Stored],
    keep_since: Nanos,
    rules: &[stratum_model::Class],
) -> Vec<Stored> {
    let mut job = Job::new(step, &Vec::from_iter(inputs.iter().map(|it| &it.0)));
    job.range_bytes_max = job.bytes() / 3;
    let mut limits = Limits::within(16 << 20);
    limits.file_bytes = job.bytes() * 4;
    let outputs = merge(&job, inputs, keep_since, rules, limits, 16 << 10).unwrap();
    let outputs = outputs.iter().filter(|it| it.file.kind == Kind::Data);
    let mut outputs = Vec::from_iter(outputs.map(|it| stored(&it.file, it.covered)));
    assert!(outputs.len() > 1);
    let mut seen = BTreeSet::new();
    for line in outputs.iter().flat_map(|it| lines(it).into_keys()) {
        assert!(seen.insert(line.clone()), "two outputs have {line}");
    }

    let input = inputs.iter().max_by_key(|it| it.0.rows).unwrap();
    for output in &outputs {
        let (mut expected, elsewhere) = (lines(input), lines(output));
        expected.retain(|line, _| !elsewhere.contains_key(line));
        let mut rows = EqualRows::of(&input.0, &input.1).unwrap();
        rows.find_in(&output.0, &output.1).unwrap();
        let repeats = rows.repeats();
        let cut = || without_repeats(&input.0, &input.1, &repeats, &Default::default()).unwrap();
        let rest = (repeats.contains(&false)).then(|| lines(&stored(&cut(), false)));
        assert_eq!(rest.unwrap_or_default(), expected);
    }
    outputs.retain(|it| it.0.covered);
    outputs
}

/// The merges cut by day, service and class, hold days back, drop expired rows and copy row groups.
#[test]
fn no_merge_parts_equal_rows() {
    let classes =
        super::rule_for_errors(Some("service-1"), 3).classes(&Default::default(), Signal::Logs);
    for seed in 0..4 {
        let (random, mut files) = (&mut SmallRng::seed_from_u64(seed), Vec::new());
        for rules in [&[][..], &classes, &[]] {
            let flushed = [(); 3].map(|()| flush_of_equal_lines(random));
            files.extend(merged(Step::First, &flushed, 70 * DAY, rules));
        }
        files = merged(Step::Grow, &files, 0, &[]);
        merged(Step::Settle, &files, 100 * DAY + 10 * SECOND, &[]);
    }
}

#[test]
fn a_file_is_cut_in_far_less_memory_than_its_rows_take() {
    let line = |row: Nanos| Log {
        time: DAY + row,
        body: Value::Text(format!("{row}{}", "!".repeat(100_000)).into()),
        ..Log::default()
    };
    let (entry, bytes) = flush((0..3000).map(|row| (0, line(row))));
    let repeats = Vec::from_iter((0..3000).map(|row| row % 10 == 0));
    let cut = || without_repeats(&entry, &bytes, &repeats, &Default::default()).unwrap();
    let file = Pool::new(150 << 20).open(0).run(cut).unwrap();
    assert_eq!(stored(&file, false).0.rows, 2700);
}

/// A recovery knows a merged file only from its bytes, which do not say how many merges lie behind it.
#[test]
fn a_merged_file_that_was_recovered_hands_on_its_ancestors() {
    let options = stratum_format::MergeOptions::BY_DAY;
    let merge = |input| {
        let outputs = stratum_format::merge_files(&[input], &options).unwrap();
        let data = outputs.iter().find(|it| it.kind == Kind::Data);
        stored(data.unwrap(), false)
    };
    let log = Log {
        time: DAY,
        ..Log::default()
    };
    let (entry, bytes) = merge(merge(flush([(0, log)].into_iter())));
    let described = stratum_format::describe(&entry.object, &bytes).unwrap();
    assert_eq!(described.lineage.ancestors.len(), 1);
}
