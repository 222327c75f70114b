//! Objects damaged behind their checksums: each change is compressed and sealed again, as a bug in
//! a writer would. Reading and merging them may fail or give nonsense, but may not panic or take
//! much memory.

use std::sync::{Arc, LazyLock};

use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use stratum_fuzz::{IndexedRandom, Rng, SmallRng, mutate};
use stratum_model::*;

use super::tests::{Stored, hourly, random_file, stored};
use crate::{encoded::verified, *};

/// The objects are under 100 KB. A damaged length may ask for as much as a sound object could need.
const BYTES_MAX: usize = 256 << 20;
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

/// Flushed files of both signals, and all that merging them makes.
static SAMPLES: LazyLock<Vec<Stored>> = LazyLock::new(|| {
    let (spans, of_spans) = random_file(1, 400);
    let mut logs = RowsBuilder::new(Signal::Logs);
    for (origin, span) in &spans {
        let (time, attributes, trace_id) =
            (span.start, span.attributes.clone(), Some(span.trace_id));
        let body = Value::Text(format!("request {} failed", span.span_id).into());
        logs.set_origin(origin);
        logs.push_log(&Log {
            time,
            attributes,
            trace_id,
            body,
            severity_number: (time % 24) as i32,
            ..Log::default()
        });
    }
    let flushed = [
        of_spans,
        random_file(2, 20).1,
        stored(&encode_file(&[logs.finish()]).unwrap()),
    ];
    let merge =
        |file: &Stored| merge_files(std::slice::from_ref(file), &hourly(0, u64::MAX)).unwrap();
    flushed
        .iter()
        .flat_map(merge)
        .map(|file| stored(&file))
        .chain(flushed.clone())
        .collect()
});

fn varint(number: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    super::encoding::varint(number as u64, &mut bytes);
    bytes
}

/// Replaces the last `old` in `bytes`, if there is one.
fn replace_last(bytes: &mut Vec<u8>, old: &[u8], new: &[u8]) {
    if let Some(at) = bytes.windows(old.len()).rposition(|window| window == old) {
        bytes.splice(at..at + old.len(), new.iter().copied());
    }
}

/// Changes the bytes themselves, or those inside one of their zstd frames.
fn damage(bytes: &[u8], random: &mut SmallRng) -> Vec<u8> {
    let starts: Vec<_> = (0..bytes.len())
        .filter(|&at| bytes[at..].starts_with(&ZSTD_MAGIC))
        .collect();
    let frame = starts
        .choose(random)
        .filter(|_| random.random_ratio(3, 4))
        .and_then(|&start| {
            let length = zstd::zstd_safe::find_frame_compressed_size(&bytes[start..]).ok()?;
            Some((
                start,
                length,
                zstd::decode_all(&bytes[start..start + length]).ok()?,
            ))
        });
    let Some((start, length, mut plain)) = frame else {
        let mut damaged = bytes.to_vec();
        mutate(&mut damaged, random);
        return damaged;
    };
    let plain_length = plain.len();
    mutate(&mut plain, random);
    let (mut before, frame) = (
        bytes[..start].to_vec(),
        zstd::bulk::compress(&plain, 1).unwrap(),
    );
    if before.ends_with(&varint(length)) {
        replace_last(&mut before, &varint(length), &varint(frame.len()));
    } else {
        // A page's header has both its lengths, as signed numbers.
        let lengths =
            |plain: usize, packed: usize| [varint(2 * plain), varint(2 * packed)].join(&0x15);
        replace_last(
            &mut before,
            &lengths(plain_length, length),
            &lengths(plain.len(), frame.len()),
        );
    }
    [&before, &frame, &bytes[start + length..]].concat()
}

fn blocks((entry, bytes): &Stored) -> Vec<Extent> {
    let footer = verified(&entry.object, bytes, entry.footer).unwrap();
    match entry.object.kind {
        Kind::Data => {
            let footer = Footer::decode(entry, &footer).unwrap();
            [
                footer.extents(0, &Footer::all_columns(entry.signal)),
                Vec::from_iter(footer.filter(0)),
            ]
            .concat()
        }
        Kind::Index => {
            let footer = IndexFooter::decode(entry, &footer).unwrap();
            footer
                .all_extents()
                .take(1)
                .chain(footer.trace_filter())
                .collect()
        }
        Kind::Summary | Kind::Timeline | Kind::Tombstones => {
            unreachable!("its own crate fuzzes it")
        }
        Kind::Rollup => RollupFooter::decode(entry, &footer)
            .unwrap()
            .blocks()
            .iter()
            .map(|block| block.extent)
            .collect(),
    }
}

fn with_extent_replaced(entry: &Entry, footer: &[u8], old: Extent, new: Extent) -> Vec<u8> {
    let replace = |extent: &mut Extent| *extent = if *extent == old { new } else { *extent };
    match entry.object.kind {
        Kind::Data => {
            let mut contents: super::footer::Contents = sealed::open(entry, footer).unwrap();
            let group = &mut contents.groups[0];
            let mut chunks = Vec::from_iter(group.chunks.all().unwrap());
            let extents = chunks.iter_mut().map(|chunk| &mut chunk.extent);
            extents.chain(&mut group.filter).for_each(replace);
            group.chunks = super::chunk_list::ChunkList::of(&chunks);
            sealed::seal(Kind::Data, &contents)
        }
        Kind::Index => {
            type Contents = (Bytes, Vec<(u64, Extent)>, Option<Extent>);
            let mut contents: Contents = sealed::open(entry, footer).unwrap();
            let blocks = contents.1.iter_mut().map(|block| &mut block.1);
            blocks.chain(&mut contents.2).for_each(replace);
            sealed::seal(Kind::Index, &contents)
        }
        Kind::Rollup => {
            let mut contents: (Vec<RollupBlock>,) = sealed::open(entry, footer).unwrap();
            contents
                .0
                .iter_mut()
                .for_each(|block| replace(&mut block.extent));
            sealed::seal(Kind::Rollup, &contents)
        }
        Kind::Summary | Kind::Timeline | Kind::Tombstones => {
            unreachable!("its own crate fuzzes it")
        }
    }
}

/// The changed part goes at the end of the object, followed by a new footer.
fn damaged(sample: &Stored, random: &mut SmallRng) -> Stored {
    let (mut entry, mut bytes) = (Entry::clone(&sample.0), sample.1.to_vec());
    let part = |extent| verified(&sample.0.object, &sample.1, extent).unwrap();
    let mut append = |part: &[u8]| {
        bytes.extend(part);
        Extent::of((bytes.len() - part.len()) as u64, part)
    };
    let sealed = part(entry.footer);
    let footer = match random.random_range(0..10) {
        0 => {
            let mut described = stratum_wire::encode(&entry);
            mutate(&mut described, random);
            return (
                stratum_wire::decode(&described).map_or(sample.0.clone(), Arc::new),
                sample.1.clone(),
            );
        }
        1..4 => damage(&sealed, random),
        _ => {
            let old = *blocks(sample).choose(random).unwrap();
            let new = append(&damage(&part(old), random));
            with_extent_replaced(&entry, &sealed, old, new)
        }
    };
    entry.footer = append(&footer);
    entry.bytes = bytes.len() as u64;
    (Arc::new(entry), bytes.into())
}

type Fetch<'a> = &'a dyn Fn(Extent) -> Result<Bytes, FormatError>;

fn read_data(entry: &Entry, fetch: Fetch, random: &mut SmallRng) -> Result<(), FormatError> {
    let footer = Arc::new(Footer::decode(entry, &fetch(entry.footer)?)?);
    let any = crate::Severities(u16::MAX);
    let segments: Vec<_> = footer
        .segments(any)
        .chain(footer.segments_of("service-3", any))
        .collect();
    let Some((group, segment)) = segments.choose(random) else {
        return Ok(());
    };
    if let Some(filter) = footer.filter(*group) {
        Bloom::decode(&fetch(filter)?).may_contain(Key::of_resource_value("7"));
    }
    let mut reader = match random.random() {
        true => GroupReader::of_rows(footer.clone(), *group, std::slice::from_ref(&segment.rows)),
        false => GroupReader::new(footer.clone(), *group),
    };
    let mut columns = Footer::all_columns(entry.signal);
    columns
        .extend(["common", "rare-7"].map(|key| Column::attribute(AttributeMap::Attributes, key)));
    for extent in reader.missing(&columns) {
        reader.supply([(extent, fetch(extent)?)]);
    }
    if let Some(&share) = [0.5, 0.02].get(random.random_range(0..3)) {
        reader.keep(
            &(0..reader.rows())
                .map(|row| row == 0 || random.random_bool(share))
                .collect::<BooleanBuffer>(),
        );
    }
    for column in &columns {
        // Arrow's kernels do not check their indexes.
        reader
            .read(column)?
            .to_data()
            .validate_full()
            .expect("an array is sound");
    }
    if entry.signal == Signal::Spans {
        reader.spans().map(drop)
    } else {
        Ok(())
    }
}

fn read_index(entry: &Entry, fetch: Fetch, random: &mut SmallRng) -> Result<(), FormatError> {
    let footer = IndexFooter::decode(entry, &fetch(entry.footer)?)?;
    let key = Key::of_resource_value(&random.random_range(0..50).to_string());
    let Some(block) = footer.block_of(key) else {
        return Ok(());
    };
    footer
        .services()
        .find(entry, block, &fetch(block.extent)?, &[key])
        .map(drop)
}

fn read_rollup(entry: &Entry, fetch: Fetch, _: &mut SmallRng) -> Result<(), FormatError> {
    let footer = RollupFooter::decode(entry, &fetch(entry.footer)?)?;
    for block in footer.blocks() {
        let counts = footer.counts(block, &fetch(block.extent)?, &[TimeRange::ALL], |_| true)?;
        assert!(
            Counts::DIMENSIONS
                .iter()
                .all(|&column| counts.column(column).len() == counts.len())
        );
    }
    Ok(())
}

fn fuzz(
    kind: Kind,
    cases: u64,
    read: fn(&Entry, Fetch, &mut SmallRng) -> Result<(), FormatError>,
    merge: fn(&[Stored], bool) -> Result<Vec<EncodedFile>, FormatError>,
) {
    let samples: Vec<_> = SAMPLES
        .iter()
        .filter(|(entry, _)| entry.object.kind == kind)
        .collect();
    stratum_fuzz::run(cases, BYTES_MAX, |random| {
        let sound = *samples.choose(random).unwrap();
        let (entry, bytes) = damaged(sound, random);
        let is_read = read(
            &entry,
            &|extent| verified(&entry.object, &bytes, extent),
            random,
        )
        .is_ok();
        let merged = merge(&[(entry, bytes), sound.clone()], random.random());
        assert!(
            !matches!(merged, Err(FormatError::Encode(_))),
            "damage is taken for a bug: {:?}",
            merged.err()
        );
        is_read
    });
}

#[test]
fn fuzz_data_files() {
    fuzz(Kind::Data, 1000, read_data, |inputs, _| {
        sample_times(inputs, 10)?;
        merge_files(inputs, &hourly(Nanos::MIN, u64::MAX))
    });
}

#[test]
fn fuzz_indexes() {
    fuzz(Kind::Index, 2000, read_index, merge_indexes);
}

#[test]
fn fuzz_rollups() {
    fuzz(Kind::Rollup, 2000, read_rollup, merge_rollups);
}
