use std::{collections::BTreeSet, sync::Arc};

use arrow::{
    array::{Array, AsArray},
    buffer::BooleanBuffer,
    compute::cast,
    datatypes::{DataType, Field, TimestampNanosecondType},
};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_model::*;

use crate::*;

pub(super) type Stored = (Arc<Entry>, Bytes);

fn text(text: String) -> Value<'static> {
    Value::Text(text.into())
}

pub(super) fn random_span(random: &mut SmallRng, number: u64) -> StoredSpan {
    let mut resource = vec![(
        "service.name".into(),
        text(format!("service-{}", random.random_range(0..9))),
    )];
    if random.random_bool(0.9) {
        resource.insert(
            0,
            ("host.name".into(), Value::Int(random.random_range(0..50))),
        );
    }
    let mut origin = Origin {
        resource,
        scope_name: "scope".into(),
        ..Origin::default()
    };
    let mut span = Span::new(TraceId(random.random()), SpanId((number + 1).to_be_bytes()));
    span.start = random.random_range(0..3 * HOUR);
    span.duration_ns = random.random();
    span.attributes = vec![
        (
            "common".into(),
            if number.is_multiple_of(2) {
                Value::Int(7)
            } else {
                "7".into()
            },
        ),
        (
            format!("rare-{}", random.random_range(0..5000)).into(),
            Value::Double(random.random()),
        ),
        ("unique".into(), text(format!("id-{number}"))),
    ];
    if random.random_bool(0.01) {
        let nested = vec![(
            "list".into(),
            Value::Array(vec![Value::Bytes(vec![1, 2].into()), Value::Empty]),
        )];
        let entity = EntityRef {
            kind: "pod".into(),
            id_keys: vec!["a".into()],
            ..EntityRef::default()
        };
        origin = Origin {
            scope_attributes: nested.clone(),
            entity_refs: vec![entity],
            ..origin
        };
        span.events = vec![Event {
            time: 5,
            name: "boom".into(),
            attributes: nested,
            dropped_attributes: 1,
        }];
        span.links = vec![Link {
            trace_id: vec![0; 16].into(),
            flags: 3,
            ..Link::default()
        }];
        (span.status, span.status_message, span.dropped_links) =
            (SpanStatus::Error, "declined".into(), 2);
    }
    (Arc::new(origin), span)
}

pub(super) fn random_file(seed: u64, rows: u64) -> (Vec<StoredSpan>, Stored) {
    let (sent, batches) = random_batches(seed, rows);
    (sent, stored(&encode_file(&batches).unwrap()))
}

pub(super) fn random_batches(seed: u64, rows: u64) -> (Vec<StoredSpan>, Vec<Rows>) {
    let mut random = SmallRng::seed_from_u64(seed);
    let sent: Vec<_> = (0..rows)
        .map(|row| random_span(&mut random, seed << 32 | row))
        .collect();
    let batch = |spans: &[StoredSpan]| {
        let mut builder = RowsBuilder::new(Signal::Spans);
        for (origin, span) in spans {
            builder.set_origin(origin);
            builder.push_span(span);
        }
        builder.finish()
    };
    let batches = sent.chunks(700).map(batch).collect();
    (sent, batches)
}

pub(super) fn stored(file: &EncodedFile) -> Stored {
    let object = ObjectName {
        tenant: Tenant::default(),
        kind: file.kind,
        began: Version(1),
        unique: 1,
    };
    (Arc::new(file.entry(object)), file.bytes.clone())
}

pub(super) fn data_of(outputs: Vec<EncodedFile>) -> Vec<Stored> {
    outputs
        .iter()
        .filter(|output| output.kind == Kind::Data)
        .map(stored)
        .collect()
}

pub(super) fn each_group((entry, bytes): &Stored, mut visit: impl FnMut(GroupReader)) {
    let slice =
        |extent: Extent| bytes.slice(extent.range().start as usize..extent.range().end as usize);
    let footer = Arc::new(Footer::decode(entry, &slice(entry.footer)).unwrap());
    for group in 0..footer.groups().len() {
        let extents = footer.extents(group, &Footer::all_columns(entry.signal));
        let fetched: Vec<_> = extents
            .into_iter()
            .map(|extent| (extent, slice(extent)))
            .collect();
        assert!(fetched.iter().all(|(extent, bytes)| extent.matches(bytes)));
        let mut reader = GroupReader::new(footer.clone(), group);
        reader.supply(fetched);
        visit(reader);
    }
}

pub(super) fn read_spans(file: &Stored) -> Vec<StoredSpan> {
    let mut spans = Vec::new();
    let place = |(origin, span): &StoredSpan| {
        let service = attribute(&origin.resource, "service.name")
            .unwrap()
            .to_text();
        (service, span.status == SpanStatus::Error, span.start)
    };
    each_group(file, |reader| {
        let own = reader.spans().unwrap();
        let sent = reader.whole_rows(Signal::Spans).unwrap().send();
        // As text, since NaN equals nothing.
        let received = crate::Rows::spans_sent(&sent).unwrap();
        assert_eq!(format!("{received:?}"), format!("{own:?}"));
        assert!(own.is_sorted_by_key(place));
        spans.extend(own);
    });
    assert!(spans.is_sorted_by_key(|span| place(span).0));
    assert!(
        spans
            .iter()
            .all(|(_, span)| file.0.times.overlaps(TimeRange::at(span.start)))
    );
    spans
}

pub(super) fn assert_same(mut found: Vec<StoredSpan>, mut expected: Vec<StoredSpan>) {
    found.sort_by_key(|(_, span)| span.span_id);
    expected.sort_by_key(|(_, span)| span.span_id);
    assert_eq!(found.len(), expected.len());
    found
        .iter()
        .zip(&expected)
        .for_each(|(found, expected)| assert_eq!(found, expected));
}

pub(super) fn hourly(keep_since: Nanos, file_bytes_max: u64) -> MergeOptions<'static> {
    MergeOptions {
        keep_since,
        window_of: &|time| TimeRange::window(time, HOUR),
        file_bytes_max,
        ..MergeOptions::BY_DAY
    }
}

#[test]
fn spans_come_back_as_they_were_sent() {
    for rows in [1, 300, 40_000] {
        let (sent, file) = random_file(rows, rows);
        assert_same(read_spans(&file), sent);
    }
}

#[test]
fn a_merge_leaves_no_trace_of_a_degraded_flush() {
    let (sent, batches) = random_batches(4, 20_000);
    let [usual, degraded] = [false, true].map(|is_degraded| {
        stored(&encode_flush(&batches, &Lineage::default(), is_degraded, None).unwrap())
    });
    assert_ne!(usual.1, degraded.1);
    assert_same(read_spans(&degraded), sent);
    let merged = |file| {
        merge_files(&[file], &hourly(0, u64::MAX))
            .unwrap()
            .into_iter()
            .map(|output| output.bytes)
    };
    assert!(merged(usual).eq(merged(degraded)));
}

#[test]
fn a_flush_has_the_same_bytes_on_any_number_of_threads() {
    let (sent, batches) = random_batches(6, 40_000);
    let flush = |count: usize, began| {
        let threads = |work: &(dyn Fn() + Sync)| {
            std::thread::scope(|scope| (0..count).for_each(|_| drop(scope.spawn(work))))
        };
        let options = FlushOptions {
            began,
            threads: &threads,
            ..FlushOptions::default()
        };
        encode_flush_with(&batches, &Lineage::default(), options)
    };
    for began in [None, Some(HOUR)] {
        let [one, four] = [1, 4].map(|count| stored(&flush(count, began).unwrap()));
        assert!(one.1 == four.1);
        assert!(verify_checksums(&four.0, &four.1).unwrap().groups().len() > 4);
    }
    assert_same(read_spans(&stored(&flush(4, None).unwrap())), sent);
    assert!(flush(0, None).is_err(), "a file lacks row groups");
}

#[test]
fn late_rows_lie_apart_beside_the_footer_and_a_merge_leaves_no_trace_of_that() {
    let (sent, batches) = random_batches(5, 30_000);
    let flush = |began| stored(&encode_flush(&batches, &Lineage::default(), false, began).unwrap());
    let (together, apart) = (flush(None), flush(Some(HOUR + 3 * SECOND)));
    let again = stored(&without_repeats(&apart.0, &apart.1, &[], &Default::default()).unwrap());
    for (entry, bytes) in [&apart, &again] {
        let (late, footer) = (
            entry.late.clone().unwrap(),
            verify_checksums(entry, bytes).unwrap(),
        );
        assert_eq!(
            late.rows,
            sent.iter().filter(|it| it.1.start < HOUR).count() as u64
        );
        assert!(late.others.min >= HOUR);
        assert_eq!(late.extent.range().end, entry.footer.offset);
        assert_eq!(describe(&entry.object, bytes).unwrap().entry, **entry);

        let all = Severities::of(Signal::Spans);
        let rows = |(group, segment): (usize, Segment)| (group, segment.rows);
        for service in (0..9).map(|it| format!("service-{it}")) {
            let own = footer.segments(all).filter(|it| it.1.service == service);
            assert!(
                footer
                    .segments_of(&service, all)
                    .map(rows)
                    .eq(own.map(rows))
            );
        }
    }
    let merged = |file| data_of(merge_files(&[file], &hourly(0, u64::MAX)).unwrap());
    assert_eq!(merged(together), merged(apart));
}

#[test]
fn a_merge_keeps_every_unexpired_row_once_in_its_window() {
    let (sent, inputs): (Vec<_>, Vec<_>) = [1, 90, 20_000, 60_000]
        .map(|rows| random_file(rows, rows))
        .into_iter()
        .unzip();
    let outputs = data_of(merge_files(&inputs, &hourly(MINUTE, 600_000)).unwrap());
    assert!(
        (6..=9).contains(&outputs.len()),
        "three windows, each cut by size: {}",
        outputs.len()
    );
    for (entry, _) in &outputs {
        assert!(TimeRange::window(entry.times.hull().min, HOUR).covers(entry.times.hull()));
    }
    let kept = sent
        .into_iter()
        .flatten()
        .filter(|(_, span)| span.start >= MINUTE);
    assert_same(
        outputs.iter().flat_map(read_spans).collect(),
        kept.collect(),
    );
}

fn string_map_type() -> DataType {
    let [key, value] = [("key", false), ("value", true)]
        .map(|(name, is_nullable)| Field::new(name, DataType::Utf8, is_nullable));
    let map = Field::new_map("", "key_value", key, value, false, false);
    map.data_type().clone()
}

#[test]
fn an_attribute_reads_alike_from_its_column_and_from_the_residual() {
    for rows in [100, 20_000] {
        each_group(&random_file(3, rows).1, |mut reader| {
            reader.keep(
                &(0..reader.rows())
                    .map(|row| row % 3 != 1)
                    .collect::<BooleanBuffer>(),
            );
            reader.keep(
                &(0..reader.rows())
                    .map(|row| row % 1000 < 30)
                    .collect::<BooleanBuffer>(),
            );
            let spans = reader.spans().unwrap();
            for key in ["common", "unique", "absent", &spans[0].1.attributes[1].0] {
                let values = reader
                    .read(&Column::attribute(AttributeMap::Attributes, key))
                    .unwrap();
                let values = cast(&values, &DataType::Utf8).unwrap();
                let found: Vec<_> = values
                    .as_string::<i32>()
                    .iter()
                    .map(|text| text.map(str::to_owned))
                    .collect();
                let expected = spans
                    .iter()
                    .map(|(_, span)| attribute(&span.attributes, key).map(Value::to_text));
                assert_eq!(found, expected.collect::<Vec<_>>());
            }
            let whole = reader.read(&Column::Whole(AttributeMap::Resource)).unwrap();
            assert_eq!(whole.data_type(), &string_map_type());
            assert_eq!(
                whole.as_map().keys().len(),
                spans
                    .iter()
                    .map(|(origin, _)| origin.resource.len())
                    .sum::<usize>()
            );
        });
    }
}

#[test]
fn a_few_rows_read_as_they_do_among_all() {
    for step in [17, 100, 5000] {
        each_group(&random_file(4, 20_000).1, |mut reader| {
            let all = reader.spans().unwrap();
            let is_kept = |row: usize| (all.len() - 1 - row).is_multiple_of(step);
            reader.keep(&BooleanBuffer::collect_bool(all.len(), is_kept));
            let kept = (0..all.len()).filter(|&row| is_kept(row));
            assert_same(
                reader.spans().unwrap(),
                kept.map(|row| all[row].clone()).collect(),
            );
        });
    }
}

/// Spans of 50 pods. Their resources have `extra` too, if it gives a value for the row.
fn spans_of_pods(rows: u64, extra: impl Fn(u64) -> (String, String)) -> (Vec<StoredSpan>, Stored) {
    let (mut builder, mut sent) = (RowsBuilder::new(Signal::Spans), Vec::new());
    for row in 0..rows {
        let (pod, (key, value)) = (row * 7919 % 1009 % 50, extra(row));
        let resource = vec![
            (key.into(), text(value)),
            ("host.name".into(), text(format!("host-{pod}"))),
            ("pod".into(), text(format!("pod-{pod}"))),
            ("region".into(), text(format!("region-{}", pod % 3))),
            ("service.name".into(), "shop".into()),
        ];
        let origin = Origin {
            resource,
            ..Origin::default()
        };
        let span = Span {
            start: row as i64,
            ..Span::new(TraceId([1; 16]), SpanId((row + 1).to_be_bytes()))
        };
        builder.set_origin(&origin);
        builder.push_span(&span);
        sent.push((Arc::new(origin), span));
    }
    (sent, stored(&encode_file(&[builder.finish()]).unwrap()))
}

#[test]
fn a_resource_is_one_code_but_for_keys_that_differ_from_row_to_row() {
    let check = |extra: &dyn Fn(u64) -> (String, String), shredded: &[&str]| {
        let (sent, mut file) = spans_of_pods(5000, extra);
        for _ in 0..3 {
            assert_same(read_spans(&file), sent.clone());
            each_group(&file, |reader| {
                for key in ["pod", "region", "absent", &extra(4000).0] {
                    let values = reader.read(&Column::attribute(AttributeMap::Resource, key));
                    let values = cast(&values.unwrap(), &DataType::Utf8).unwrap();
                    let found = values
                        .as_string::<i32>()
                        .iter()
                        .map(|it| it.map(str::to_owned));
                    let of_row =
                        |(it, _): &StoredSpan| attribute(&it.resource, key).map(Value::to_text);
                    assert!(found.eq(sent.iter().map(of_row)), "{key}");
                }
            });
            file = data_of(merge_files(&[file], &hourly(0, u64::MAX)).unwrap()).remove(0);
        }
        let footer = Footer::decode(&file.0, slice(&file.1, file.0.footer)).unwrap();
        let keys = &footer.layout.map(AttributeMap::Resource).shredded;
        assert!(
            keys.iter()
                .map(|(key, _)| &**key)
                .eq(shredded.iter().copied())
        );
        let extents = |key| footer.extents(0, [&Column::attribute(AttributeMap::Resource, key)]);
        assert_eq!(extents("pod"), extents("region"));
        (
            extents("pod").iter().map(|it| it.length).sum::<u32>(),
            extents("absent").len(),
        )
    };
    let (bytes, reads_of_absent) = check(&|_| ("build".into(), "x".repeat(100)), &[]);
    assert!(bytes < 5000 && reads_of_absent == 0, "{bytes}");
    let (bytes, _) = check(&|row| ("call".into(), format!("id-{row}")), &["call"]);
    assert!(bytes < 5000, "{bytes}");
    // So many keys that rows begin new lists of them, in which the same numbers mean other keys.
    check(
        &|row| (format!("a-key-for-few-rows-{}", row / 4), "same".into()),
        &[],
    );
}

#[test]
fn a_narrow_column_of_one_service_lies_in_one_piece() {
    let mut builder = RowsBuilder::new(Signal::Logs);
    for (service, groups) in [("a", 1), ("b", 1), ("c", 6)] {
        let resource = vec![("service.name".into(), service.into())];
        builder.set_origin(&Origin {
            resource,
            ..Origin::default()
        });
        for row in 0..groups * Group::ROWS_MAX as i64 {
            let (body, attributes) = (
                text(row.to_string()),
                vec![("code".into(), Value::Int(row % 7))],
            );
            builder.push_log(&Log {
                time: row,
                body,
                attributes,
                ..Log::default()
            });
        }
    }
    let (entry, bytes) = stored(&encode_file(&[builder.finish()]).unwrap());
    let footer = Footer::decode(&entry, slice(&bytes, entry.footer)).unwrap();
    let pieces = |column: Column| {
        let extents: Vec<_> = (0..8)
            .flat_map(|group| footer.extents(group, [&column]))
            .collect();
        let pieces = extents.chunk_by(|a, b| a.range().end == b.offset);
        pieces.map(<[_]>::len).collect::<Vec<_>>()
    };
    assert_eq!(
        pieces(Column::attribute(AttributeMap::Attributes, "code")),
        [1, 1, 2, 4]
    );
    assert_eq!(pieces(Column::Fixed(Fixed::Body)), [1; 8]);
}

#[test]
fn every_nanosecond_is_kept() {
    let times = [Nanos::MIN, -1001, -1000, -1, 0, 999, 1000, Nanos::MAX];
    for times in [&times[..], &[1000, 2000]] {
        let mut builder = RowsBuilder::new(Signal::Logs);
        for &time in times {
            let observed_time = (time != 1000).then_some(time);
            builder.push_log(&Log {
                time,
                observed_time,
                ..Log::default()
            });
        }
        each_group(
            &stored(&encode_file(&[builder.finish()]).unwrap()),
            |reader| {
                for (column, null) in [(Fixed::Time, None), (Fixed::ObservedTime, Some(1000))] {
                    let found = reader.read(&Column::Fixed(column)).unwrap();
                    let found = found.as_primitive::<TimestampNanosecondType>().iter();
                    assert!(
                        found.eq(times
                            .iter()
                            .map(|&it| Some(it).filter(|&it| Some(it) != null)))
                    );
                }
            },
        );
    }
}

#[test]
fn a_file_describes_itself_without_the_catalog() {
    let (sent, batches) = random_batches(6, 3000);
    let lineage = Lineage {
        replaces: vec![random_file(1, 1).1.0.object.clone()],
        ids: "ids".into(),
        ..Lineage::default()
    };
    let flushed = stored(&encode_flush(&batches, &lineage, false, None).unwrap());
    let described = describe(&flushed.0.object, &flushed.1).unwrap();
    assert_eq!(
        (&described.entry, described.lineage),
        (&*flushed.0, lineage)
    );
    let by_position = described
        .positions
        .iter()
        .map(|&position| &sent[position as usize]);
    assert!(by_position.eq(&read_spans(&flushed)));

    let merged =
        data_of(merge_files(std::slice::from_ref(&flushed), &hourly(0, u64::MAX)).unwrap());
    for (entry, bytes) in &merged {
        let described = describe(&entry.object, bytes).unwrap();
        assert_eq!(described.entry, **entry);
        assert_eq!(
            described.lineage.inputs,
            std::slice::from_ref(&flushed.0.object)
        );
    }
}

#[test]
fn an_input_less_the_rows_of_one_output_is_what_the_other_outputs_have_of_it() {
    let (mut sent, batches) = random_batches(7, 3000);
    let with_ids = Lineage {
        ids: "ids".into(),
        ..Lineage::default()
    };
    for lineage in [with_ids, Lineage::default()] {
        let input = stored(&encode_flush(&batches, &lineage, false, None).unwrap());
        let inputs = [input.clone(), random_file(8, 5000).1];
        let outputs = data_of(merge_files(&inputs, &hourly(0, u64::MAX)).unwrap());
        let (entry, bytes) = &outputs[1];
        let mut rows = EqualRows::of(&input.0, &input.1).unwrap();
        rows.find_in(entry, bytes).unwrap();
        let (repeats, mut in_shares) = (rows.repeats(), vec![0; 3000]);
        for share in 0..3 {
            let mut rows =
                EqualRows::of_share(&input.0, &input.1, crate::Likeness::Record, share, 3).unwrap();
            rows.find_in(entry, bytes).unwrap();
            let found = rows.repeats();
            assert!(found.contains(&true) && found != repeats);
            std::iter::zip(&mut in_shares, found).for_each(|(all, it)| *all += u8::from(it));
        }
        assert!(repeats.iter().map(|it| u8::from(*it)).eq(in_shares));
        let rest = without_repeats(&input.0, &input.1, &repeats, &Default::default()).unwrap();
        let window = TimeRange::window(entry.times.hull().min, HOUR);
        sent.retain(|(_, span)| !window.covers(TimeRange::at(span.start)));
        assert!(sent.len() < 2900);
        assert_same(read_spans(&stored(&rest)), sent.clone());
    }
}

#[test]
fn a_stock_reader_sees_every_row() {
    let (_, (_, bytes)) = random_file(4, 20_000);
    let batches = ParquetRecordBatchReaderBuilder::try_new(bytes)
        .unwrap()
        .build()
        .unwrap();
    assert_eq!(
        batches
            .map(|batch| batch.unwrap().num_rows())
            .sum::<usize>(),
        20_000
    );
}

#[test]
fn a_flipped_byte_fails_a_merge_or_changes_nothing() {
    let (sent, (entry, bytes)) = random_file(5, 300);
    let mut failures = 0;
    for position in (0..bytes.len()).step_by(97) {
        let mut damaged = bytes.to_vec();
        damaged[position] ^= 0x10;
        match merge_files(&[(entry.clone(), damaged.into())], &hourly(0, u64::MAX)) {
            Ok(files) => assert_same(
                data_of(files).iter().flat_map(read_spans).collect(),
                sent.clone(),
            ),
            Err(FormatError::Damaged { .. }) => failures += 1,
            Err(other) => panic!("{other}"),
        }
    }
    assert!(failures > 100);
}

/// What covers three files, merged: whole, and cut into parts.
fn merged_cover(kind: Kind) -> (Vec<StoredSpan>, [Vec<Stored>; 2]) {
    let (sent, files): (Vec<_>, Vec<_>) = [3, 9000, 30_000]
        .map(|rows| random_file(rows, rows))
        .into_iter()
        .unzip();
    let outputs = files
        .into_iter()
        .flat_map(|file| merge_files(&[file], &hourly(0, u64::MAX)).unwrap());
    let inputs: Vec<_> = outputs
        .filter(|output| output.kind == kind)
        .map(|output| stored(&output))
        .collect();
    let merge = if kind == Kind::Index {
        merge_indexes
    } else {
        merge_rollups
    };
    (
        sent.concat(),
        [false, true].map(|cut| merge(&inputs, cut).unwrap().iter().map(stored).collect()),
    )
}

fn slice(bytes: &Bytes, extent: Extent) -> &[u8] {
    &bytes[extent.range().start as usize..extent.range().end as usize]
}

#[test]
fn a_merged_index_places_every_trace_to_the_second() {
    let (sent, merged) = merged_cover(Kind::Index);
    assert_eq!(merged.each_ref().map(Vec::len), [1, 16]);
    for parts in merged {
        for (origin, span) in sent.iter().step_by(53) {
            let key = Key::of_trace(span.trace_id);
            let (entry, bytes) = parts
                .iter()
                .find(|(entry, _)| entry.part.contains(key.position()))
                .unwrap();
            let index = IndexFooter::decode(entry, slice(bytes, entry.footer)).unwrap();
            assert!(Bloom::decode(slice(bytes, index.trace_filter().unwrap())).may_contain(key));
            let block = index.block_of(key).unwrap();
            let service = attribute(&origin.resource, "service.name")
                .unwrap()
                .to_text();
            let expected = IndexHit {
                key,
                service,
                times: TimeRange::window(span.start, SECOND),
            };
            assert_eq!(
                index
                    .services()
                    .find(entry, block, slice(bytes, block.extent), &[key])
                    .unwrap(),
                [expected]
            );
        }
    }
}

#[test]
fn a_merged_rollup_counts_every_row_once_at_each_grain() {
    let (sent, merged) = merged_cover(Kind::Rollup);
    assert_eq!(merged.each_ref().map(Vec::len), [1, 4]);
    let errors = sent
        .iter()
        .filter(|(_, span)| span.status == SpanStatus::Error)
        .count();
    for parts in merged {
        let mut totals = [0; 4];
        for (entry, bytes) in &parts {
            let rollup = RollupFooter::decode(entry, slice(bytes, entry.footer)).unwrap();
            for block in rollup.blocks() {
                let counts = rollup
                    .counts(block, slice(bytes, block.extent), &[TimeRange::ALL], |_| {
                        true
                    })
                    .unwrap();
                totals[block.grain as usize] += counts.weights().sum::<i64>() as usize;
            }
        }
        assert_eq!(totals, [errors, sent.len(), sent.len(), sent.len()]);
    }
}

#[test]
fn a_row_and_its_delivery_are_alike_in_their_request_and_after_a_merge() {
    let (spans, batches) = random_batches(7, 3000);
    let kinds = [Delivery::Key(1), Delivery::Request(2), Delivery::Block(3)];
    let mut deliveries = (0..).map(|at: usize| kinds.get(at / 7 % 4).copied());
    let delivered = batches
        .iter()
        .map(|it| it.clone().delivered(&mut deliveries));
    let delivered = Vec::from_iter(delivered);
    let flushed = stored(&encode_file(&delivered).unwrap());
    let merged = data_of(merge_files(&[flushed], &MergeOptions::BY_DAY).unwrap());
    assert_same(read_spans(&merged[0]), spans);

    let cases = [(Likeness::Content, 3000), (Likeness::Record, 749)];
    for (likeness, as_if_undelivered) in cases {
        let write = |row: Row| {
            let mut bytes = Vec::new();
            row.write(likeness, &mut bytes);
            bytes
        };
        let all = |rows: &[Rows]| BTreeSet::from_iter(rows.iter().flat_map(Rows::iter).map(write));
        let mut read = BTreeSet::new();
        visit_rows(&merged[0].0, &merged[0].1, |row| {
            _ = read.insert(write(row))
        })
        .unwrap();
        assert!(read == all(&delivered));
        assert_eq!(read.intersection(&all(&batches)).count(), as_if_undelivered);
    }
}
