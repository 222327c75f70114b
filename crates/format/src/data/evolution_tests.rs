//! Objects of a release before this one and of one after it, which differ by a column or a field.

use std::sync::Arc;

use bytes::Bytes;
use stratum_model::*;

use super::{flush, footer::Contents, tests::*, writer::Purpose};
use crate::{encoded::verified, names::Names, *};

/// The same object, with its footer's version and message changed.
fn with_footer((entry, bytes): &Stored, change: impl Fn(&mut u8, &mut Vec<u8>)) -> Stored {
    let footer = verified(&entry.object, bytes, entry.footer).unwrap();
    let (mut version, mut message) = (footer[0], zstd::decode_all(&footer[1..]).unwrap());
    change(&mut version, &mut message);
    let footer = [vec![version], compression::compress(&message)].concat();
    let entry = Entry {
        footer: Extent::of(entry.bytes, &footer),
        bytes: entry.bytes + footer.len() as u64,
        ..Entry::clone(entry)
    };
    (Arc::new(entry), [bytes, &footer[..]].concat().into())
}

fn merged(file: &Stored) -> Result<Vec<EncodedFile>, FormatError> {
    let inputs = std::slice::from_ref(file);
    match file.0.object.kind {
        Kind::Data => merge_files(inputs, &hourly(0, u64::MAX)),
        Kind::Index => merge_indexes(inputs, false),
        Kind::Rollup => merge_rollups(inputs, false),
        Kind::Summary | Kind::Timeline | Kind::Tombstones => unreachable!("its own crate tests it"),
    }
}

fn one_of_each_kind() -> Vec<Stored> {
    merged(&random_file(1, 500).1)
        .unwrap()
        .iter()
        .map(stored)
        .collect()
}

fn without_scope_names(spans: Vec<StoredSpan>) -> Vec<StoredSpan> {
    let without = |origin: &Origin<'static>| Origin {
        scope_name: "".into(),
        ..origin.clone()
    };
    spans
        .into_iter()
        .map(|(origin, span)| (without(&origin).into(), span))
        .collect()
}

#[test]
fn a_column_that_an_older_file_lacks_is_null() {
    let (sent, batches) = random_batches(1, 500);
    let mut columns = Fixed::of(Signal::Spans).to_vec();
    columns.retain(|&column| column != Fixed::ScopeName);
    let older = stored(
        &flush::encode(
            &batches,
            &columns,
            &Lineage::default(),
            Purpose::Flush,
            Default::default(),
        )
        .unwrap(),
    );
    let sent = without_scope_names(sent);
    assert_same(read_spans(&older), sent.clone());

    let (sent_later, current) = random_file(2, 500);
    let both = data_of(merge_files(&[older, current], &hourly(0, u64::MAX)).unwrap());
    assert_same(
        both.iter().flat_map(read_spans).collect(),
        [sent, sent_later].concat(),
    );
}

#[test]
fn a_column_that_a_newer_file_adds_is_passed_over_but_never_merged_away() {
    let with_unknown = |file: &Stored, known: &str| {
        with_footer(file, |_, message| {
            let (mut contents, mut columns) = (
                sealed::decode::<Contents>(message).unwrap(),
                Names::default(),
            );
            for path in contents.columns.iter() {
                columns.push(if path == known { "novelty" } else { path });
            }
            contents.columns = columns;
            *message = stratum_wire::encode(&contents);
        })
    };
    let (sent, file) = random_file(1, 500);
    let newer = with_unknown(&file, "scope_name");
    assert_same(read_spans(&newer), without_scope_names(sent));
    let error = merged(&newer).unwrap_err().to_string();
    assert!(
        error.contains("column \"novelty\"") && error.contains("upgrade Stratum"),
        "{error}"
    );
    assert!(
        merged(&with_unknown(&file, "trace_state")).is_ok(),
        "it has no values to lose"
    );
}

#[test]
fn a_field_that_a_newer_footer_adds_is_passed_over() {
    let bytes_of = |file: &Stored| merged(file).unwrap().into_iter().map(|output| output.bytes);
    for file in one_of_each_kind() {
        let newer = with_footer(&file, |_, message| {
            stratum_wire::Field::put_field(&Bytes::from("novelty"), 99, message);
        });
        assert!(bytes_of(&newer).eq(bytes_of(&file)));
    }
}

#[test]
fn a_field_that_an_older_footer_lacks_costs_only_reads() {
    let (sent, file) = random_file(1, 500);
    let older = with_footer(&file, |_, message| {
        let mut contents: Contents = sealed::decode(message).unwrap();
        // What is all zeros is not written.
        contents.resource_keys = sealed::decode(&[]).unwrap();
        contents.attribute_keys = sealed::decode(&[]).unwrap();
        *message = stratum_wire::encode(&contents);
    });
    let service = Column::attribute(AttributeMap::Resource, "service.name");
    each_group(&older, |reader| {
        assert_eq!(reader.read(&service).unwrap().null_count(), 0)
    });
    let outputs = data_of(merged(&older).unwrap());
    assert_same(outputs.iter().flat_map(read_spans).collect(), sent);
}

#[test]
fn an_object_of_another_version_is_never_called_damaged() {
    for file in one_of_each_kind() {
        for (step, cure) in [(1, "upgrade Stratum"), (-1, "the build that wrote it")] {
            let other = with_footer(&file, |version, _| {
                *version = version.wrapping_add_signed(step)
            });
            let footer = verified(&other.0.object, &other.1, other.0.footer).unwrap();
            let opened = match other.0.object.kind {
                Kind::Data => Footer::decode(&other.0, &footer).map(drop),
                Kind::Index => IndexFooter::decode(&other.0, &footer).map(drop),
                _ => RollupFooter::decode(&other.0, &footer).map(drop),
            };
            for error in [opened.unwrap_err(), merged(&other).unwrap_err()] {
                assert!(!matches!(error, FormatError::Damaged { .. }));
                assert!(error.to_string().contains(cure), "{error}");
            }
        }
    }
}
