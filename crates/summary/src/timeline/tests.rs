use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_format::{AttributeMap, EncodedFile, derived::Damage};
use stratum_model::{DAY, Entry, Extent, HOUR, Kind, ObjectName, Signal, Version};

use super::*;
use crate::{Field, FieldValue, Phrase};

type Stored = (Arc<Entry>, Bytes);
/// By service, severity, whether they have the phrase, and route.
type Counts = BTreeMap<(String, u8, bool, Option<String>), u64>;

const TEMPLATES: [&str; 4] = ["timed out", "it timed \x04 out", "out, timed out", ""];
const ROUTES: [Option<&str>; 3] = [None, Some("/pay"), Some("/")];

fn stored(file: EncodedFile) -> Stored {
    let name = ObjectName {
        tenant: Default::default(),
        kind: Kind::Timeline,
        began: Version(0),
        unique: 0,
    };
    (file.entry(name).into(), file.bytes)
}

fn route() -> Field {
    Field::attribute(AttributeMap::Attributes, "route").unwrap()
}

/// A timeline of so many rows in the first hour of a day. Adds those from the `start` on to `counts`.
fn late_rows(seed: u64, rows: usize, start: Nanos, counts: &mut Counts) -> Stored {
    let (random, mut draft) = (
        &mut SmallRng::seed_from_u64(seed),
        SectionDraft::new(Signal::Logs, DAY),
    );
    // Each timeline has other numbers for the same services and templates.
    let services = ["auth", "cart", "ledger"]
        .into_iter()
        .cycle()
        .skip(seed as usize);
    for service in services.take(2) {
        let template = |code: u32| (code as usize + seed as usize) % TEMPLATES.len();
        let rows = Vec::from_iter((0..rows / 2).map(|_| Row {
            time: DAY + random.random_range(0..HOUR),
            severity: *[5, 7].choose(random).unwrap(),
            codes: [random.random_range(0..4), random.random_range(0..3), 0],
        }));
        for row in rows.iter().filter(|it| it.time >= DAY + start) {
            let has_phrase = TEMPLATES[template(row.codes[0])].ends_with("timed out");
            let route = ROUTES[row.codes[1] as usize].map(str::to_owned);
            *counts
                .entry((service.into(), row.severity, has_phrase, route))
                .or_default() += 1;
        }
        draft.add(
            service.as_bytes(),
            rows,
            |dimension, code, mut poster| match (dimension, ROUTES.get(code as usize)) {
                (CONTENTS, _) => {
                    for_each_word(TEMPLATES[template(code)].as_bytes(), |it| poster.post(it))
                }
                (ATTRIBUTES, Some(Some(value))) => {
                    let mut key = Vec::new();
                    route().write(Some(value.as_bytes()), &mut key);
                    poster.post(&key);
                }
                _ => {}
            },
        );
    }
    stored(write(Signal::Logs, Vec::from_iter(draft.finish())).unwrap())
}

/// Of the rows from the `start` on. `read` gives the bytes of an extent of an object.
fn count(
    timelines: &[Stored],
    start: Nanos,
    mut read: impl FnMut(&Bytes, Extent) -> Bytes,
) -> Result<Counts, Damage> {
    let question = Question::new(
        &[Phrase::new("timed out").unwrap()],
        vec![(route(), None)],
        false,
    );
    let (cuts, mut counts) = ([start, DAY].map(|it| it / MICROSECOND), Counts::new());
    for (entry, whole) in timelines {
        for section in &TimelineFooter::of_whole(entry, whole).unwrap().sections {
            let blocks = Vec::from_iter(
                question
                    .extents(section)
                    .into_iter()
                    .map(|it| read(whole, it)),
            );
            let classes = question.classify(section, &blocks)?.unwrap();
            let mut counter = PageCounter::new(section, &classes).unwrap();
            for page in section.pages() {
                let columns = Vec::from_iter(
                    page.extents(question.reads(), true)
                        .map(|it| read(whole, it)),
                );
                for (cell, rows) in counter.count(page, &columns, Some(&cuts))? {
                    let route = match classes.values(false, cell.classes[ATTRIBUTES]).remove(0) {
                        FieldValue::Text(text) => Some(text),
                        _ => None,
                    };
                    let (service, severity) = (section.service(cell.service()), cell.severity().0);
                    let has_phrase = classes.has_phrase(cell.classes[CONTENTS], 0);
                    let key = (service.to_owned(), severity.number(), has_phrase, route);
                    *counts.entry(key).or_default() += u64::from(rows);
                }
            }
        }
    }
    Ok(counts)
}

fn intact(whole: &Bytes, extent: Extent) -> Bytes {
    whole.slice(extent.range().start as usize..extent.range().end as usize)
}

#[test]
fn sparse_timelines_are_cut_by_time_and_others_copied_and_both_count_as_before() {
    let (start, mut expected) = (HOUR / 3 + 7 * MICROSECOND, Counts::new());
    let rows = SPARSE_ROWS_MAX as usize / 2;
    let inputs = Vec::from_iter((0..3).map(|seed| late_rows(seed, rows, start, &mut expected)));
    let merged = |inputs: &[Stored]| {
        Vec::from_iter(merge_timelines(inputs).unwrap().into_iter().map(stored))
    };

    let cut = merged(&inputs);
    assert!(
        matches!(&cut[..], [a, b] if a.0.times.hull().max < b.0.times.hull().min + MICROSECOND)
    );
    let dense = late_rows(3, 2 * rows + 2, start, &mut expected);
    let copied = merged(&[&cut[..], &[dense]].concat());
    assert_eq!(copied.len(), 1);
    TimelineFooter::check(&copied[0].0, &copied[0].1).unwrap();
    assert_eq!(count(&copied, start, intact).unwrap(), expected);
}

#[test]
fn no_merge_passes_on_a_damaged_block() {
    for rows in [100, SPARSE_ROWS_MAX as usize + 2] {
        let (entry, whole) = late_rows(0, rows, 0, &mut Counts::new());
        let mut damaged = whole.to_vec();
        damaged[10] ^= 1;
        assert!(merge_timelines(&[(entry, damaged.into())]).is_err());
    }
}

#[test]
fn a_block_that_makes_no_sense_is_damage_and_no_panic() {
    let timeline = [late_rows(0, 60, 0, &mut Counts::new())];
    stratum_fuzz::run(2000, 2 << 30, |random| {
        let read = |whole: &Bytes, extent| {
            let mut bytes = intact(whole, extent).to_vec();
            if random.random_bool(0.2) {
                stratum_fuzz::mutate(&mut bytes, random);
            }
            bytes.into()
        };
        count(&timeline, HOUR / 2, read).is_ok()
    });
}
