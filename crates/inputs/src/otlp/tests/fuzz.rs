//! Damaged and swollen requests. Whatever is accepted must also survive being stored, merged and
//! read back.

use std::{io::Read, sync::Arc};

use bytes::Bytes;
use opentelemetry_proto::tonic::{logs::v1::LogsData, trace::v1::TracesData};
use prost::Message;
use stratum_format::{
    Footer, GroupReader, MergeOptions, Rows, RowsBuilder, encode_file, merge_files,
};
use stratum_fuzz::{IndexedRandom, Rng, SmallRng, edge, mutate};
use stratum_ingest::WriteError;
use stratum_model::{DAY, Extent, HOUR, Kind, ObjectName, Signal, Tenant, TimeRange, Version};

use super::{random, wrap};
use crate::{
    compression::Compression,
    otlp::{
        json,
        protobuf::{self, Decoded},
    },
    wire::{Field, Fields},
};

/// A record of 1 MiB can be half a million empty links, and a bomb unpacks to 64 MiB.
const BYTES_MAX: usize = 256 << 20;
/// Stands in for the ingester's budget.
const ROW_BYTES_MAX: usize = 8 << 20;

/// Changes one message, however deep, and mends the lengths around it.
fn damage(message: &[u8], random: &mut SmallRng) -> Vec<u8> {
    let (mut fields, mut inner) = (Fields(message), Vec::new());
    loop {
        let start = message.len() - fields.0.len();
        match fields.read() {
            Ok(Some((number, Field::Bytes(bytes)))) => {
                inner.push((start..message.len() - fields.0.len(), number, bytes))
            }
            Ok(Some(_)) => {}
            _ => break,
        }
    }
    let mut damaged = message.to_vec();
    match inner.choose(random).cloned() {
        Some((place, number, bytes)) if random.random_ratio(9, 10) => {
            let copies = |bytes: usize, random: &mut SmallRng| {
                let bits = if random.random_ratio(1, 200) { 21 } else { 12 };
                (1 << random.random_range(0..bits)) / bytes.max(1)
            };
            let field = match random.random_range(0..24) {
                0 => message[place.clone()].repeat(copies(place.len(), random)),
                1 => wrap(b"", &[number]).repeat(copies(2, random)),
                // As a value: arrays within arrays.
                2 => wrap(
                    bytes,
                    &[&[1, 5].repeat(random.random_range(0..120))[..], &[number]].concat(),
                ),
                _ => wrap(&damage(bytes, random), &[number]),
            };
            damaged.splice(place, field);
        }
        _ => mutate(&mut damaged, random),
    }
    damaged
}

fn any_request(random: &mut SmallRng) -> (Signal, Vec<u8>) {
    let signal = *Signal::ALL.choose(random).unwrap();
    (signal, random::request(signal, random.random()))
}

fn is_stored(signal: Signal, request: &[u8], random: &mut SmallRng) -> bool {
    let mut builder = RowsBuilder::new(signal);
    let decoded = protobuf::decode(signal, request, |decoded| {
        // The ingester would refuse most of these times.
        match decoded {
            Decoded::Log(origin, log) => {
                log.time = log.time.rem_euclid(2 * DAY);
                builder.set_origin(origin);
                builder.push_log(log);
            }
            Decoded::Span(origin, span) => {
                builder.set_origin(origin);
                builder.push_span(&stratum_model::Span {
                    start: span.start.rem_euclid(2 * DAY),
                    ..span.clone()
                });
            }
            Decoded::NewOrigin | Decoded::EndOfBlock | Decoded::Rejected(_) => {}
        }
        if builder.memory_bytes() < ROW_BYTES_MAX {
            Ok(())
        } else {
            Err(WriteError::TooLarge(String::new()))
        }
    });
    // It takes a hundred times as long as decoding.
    if decoded.is_ok() && !builder.is_empty() && random.random_ratio(1, 8) {
        store_and_read(builder.finish());
    }
    decoded.is_ok()
}

fn store_and_read(rows: Rows) {
    let name = ObjectName {
        tenant: Tenant::default(),
        kind: Kind::Data,
        began: Version(1),
        unique: 1,
    };
    let (sent, flushed) = (rows.len(), encode_file(&[rows]).unwrap());
    let options = MergeOptions {
        keep_since: 0,
        window_of: &|time| TimeRange::window(time, HOUR),
        file_bytes_max: 1 << 20,
        ..MergeOptions::BY_DAY
    };
    let merged = merge_files(
        &[(Arc::new(flushed.entry(name.clone())), flushed.bytes)],
        &options,
    )
    .unwrap();
    let mut found = 0;
    for file in merged.iter().filter(|file| file.kind == Kind::Data) {
        let entry = file.entry(name.clone());
        let fetch = |extent: Extent| {
            file.bytes
                .slice(extent.range().start as usize..extent.range().end as usize)
        };
        let footer = Arc::new(Footer::decode(&entry, &fetch(entry.footer)).unwrap());
        for group in 0..footer.groups().len() {
            let (mut reader, columns) = (
                GroupReader::new(footer.clone(), group),
                Footer::all_columns(entry.signal),
            );
            reader.supply(
                reader
                    .missing(&columns)
                    .into_iter()
                    .map(|extent| (extent, fetch(extent))),
            );
            columns
                .iter()
                .for_each(|column| drop(reader.read(column).unwrap()));
            if entry.signal == Signal::Spans {
                serde_json::to_writer(
                    std::io::sink(),
                    &stratum_jaeger::otlp_json::traces_data(&reader.spans().unwrap()),
                )
                .unwrap();
            }
            found += reader.rows();
        }
    }
    assert_eq!(found, sent);
}

#[test]
fn fuzz_protobuf() {
    stratum_fuzz::run(3000, BYTES_MAX, |random| {
        let (signal, mut request) = any_request(random);
        for _ in 0..random.random_range(1..4) {
            request = damage(&request, random);
        }
        is_stored(signal, &request, random)
    });
}

#[test]
fn fuzz_json() {
    let values = [
        "null",
        "[]",
        "{}",
        "-0",
        "1e999",
        "1e19",
        "\"-1\"",
        "\"NaN\"",
        "\"\\ud800\"",
        "\"\"",
        "true",
        "0.5",
    ];
    let openings = [
        "[",
        "{\"a\":",
        "{\"arrayValue\":{\"values\":[",
        "{\"kvlistValue\":{\"values\":[{\"value\":",
        "9",
    ];
    stratum_fuzz::run(3000, BYTES_MAX, |random| {
        let (signal, request) = any_request(random);
        let mut text = match signal {
            Signal::Logs => serde_json::to_vec(&LogsData::decode(&*request).unwrap()).unwrap(),
            Signal::Spans => serde_json::to_vec(&TracesData::decode(&*request).unwrap()).unwrap(),
        };
        let after = |wanted: u8| {
            (1..text.len())
                .filter(|&at| text[at - 1] == wanted)
                .collect::<Vec<_>>()
        };
        let (value, item) = (
            *after(b':').choose(random).unwrap(),
            *after(b'[').choose(random).unwrap(),
        );
        let end = value
            + text[value..]
                .iter()
                .take_while(|byte| !b",}".contains(byte))
                .count();
        let many = 1
            << if random.random_ratio(1, 200) {
                19
            } else {
                random.random_range(0..8)
            };
        match random.random_range(0..5) {
            0 => drop(text.splice(value..end, values.choose(random).unwrap().bytes())),
            1 => drop(text.splice(value..end, edge(random).to_string().bytes())),
            2 => drop(text.splice(
                value..value,
                openings.choose(random).unwrap().repeat(many).bytes(),
            )),
            3 => drop(
                text.splice(
                    item..item,
                    format!("{},", values.choose(random).unwrap())
                        .repeat(many)
                        .bytes(),
                ),
            ),
            _ => mutate(&mut text, random),
        }
        json::to_protobuf(signal, &text).is_ok_and(|(request, _)| {
            assert!(
                request.len() <= json::protobuf_bytes_max(text.len()),
                "it outgrew what was charged"
            );
            is_stored(signal, &request, random)
        })
    });
}

#[test]
fn fuzz_compression() {
    let compress = |compression, bytes: &[u8]| match compression {
        Compression::Zstd => zstd::encode_all(bytes, 1).unwrap(),
        _ => {
            let mut packed = Vec::new();
            flate2::read::GzEncoder::new(bytes, flate2::Compression::fast())
                .read_to_end(&mut packed)
                .unwrap();
            packed
        }
    };
    let bombs = [Compression::Gzip, Compression::Zstd]
        .map(|kind| (kind, compress(kind, &vec![0; 8 << 20]).repeat(100)));
    stratum_fuzz::run(2000, BYTES_MAX, |random| {
        let ((compression, bomb), (signal, request)) =
            (bombs.choose(random).unwrap(), any_request(random));
        let mut body = if random.random_ratio(1, 200) {
            bomb.clone()
        } else {
            compress(*compression, &request)
        };
        mutate(&mut body, random);
        let mut charged = 0;
        let unpacked = compression.undo(Bytes::from(body), |bytes| {
            charged = bytes;
            Ok(())
        });
        unpacked.is_ok_and(|request| {
            assert!(request.len() <= charged, "it outgrew what was charged");
            is_stored(signal, &request, random)
        })
    });
}
