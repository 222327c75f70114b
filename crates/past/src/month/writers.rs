//! All that is asked of the server's writers: from OTLP to data files and derived objects, and
//! merges of those.
//!
//! It must make whatever a compactor would have: a kind of object that is missing here is missing from
//! the whole month.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use itertools::Itertools;
use rayon::prelude::*;
use stratum_format::{
    EncodedFile, MergeOptions, Rows, RowsBuilder, encode_file, merge_files, merge_indexes,
    merge_rollups,
};
use stratum_inputs::otlp::protobuf::{Decoded, decode as decode_otlp};
use stratum_lab::kestrel::{self, Profile, Stream};
use stratum_model::{
    DAY, Entry, HOUR, Kind, Nanos, ObjectName, Signal, Tenant, TimeRange, Version,
};
use stratum_summary::{Summarizer, merge_summaries, timeline::merge_timelines};

use super::{END, objects::FILE_BYTES};

/// Today included, as the merge policy has it.
const DAYS_OF_TIMELINES: Nanos = 8;
/// About what one ingester flushes at once.
const SLICES_IN_FLUSH: usize = 8;
/// Of the services, by traffic. A minute of the company's logs fills half a data file in each.
const SETTLED_RANGES: f64 = 32.0;

const BY_HOUR: MergeOptions = MergeOptions {
    window_of: &|time| TimeRange::window(time, HOUR),
    ..MergeOptions::BY_DAY
};

/// A whole object, under a name that means nothing.
pub type Object = (Arc<Entry>, Bytes);

/// For each signal, the stream's data files, cut by the hour, with their indexes and rollups.
pub fn merged(stream: &Stream) -> Result<Vec<Vec<Object>>> {
    first_merge(stream, &BY_HOUR)
}

fn first_merge(stream: &Stream, options: &MergeOptions) -> Result<Vec<Vec<Object>>> {
    let mut flushed = Vec::new();
    for slices in &(0..stream.slices()).chunks(SLICES_IN_FLUSH) {
        let requests = slices.flat_map(|slice| kestrel::batches(&stream.slice(slice)));
        let batches: Vec<Rows> = requests.map(|it| decode(&it)).try_collect()?;
        for rows in batches.into_iter().into_group_map_by(Rows::signal).values() {
            flushed.push(named(encode_file(rows)?));
        }
    }
    let by_signal = flushed.into_iter().into_group_map_by(|it| it.0.signal);
    let merge = |files: Vec<Object>| {
        let outputs = merge_files(&files, options)?;
        Ok(outputs.into_iter().map(named).collect())
    };
    by_signal.into_values().map(merge).collect()
}

/// The same and their summaries, as in a store that takes `records_per_second`.
pub fn summarized(stream: &Stream, records_per_second: f64) -> Result<Vec<Object>> {
    let mut all = Vec::new();
    for objects in merged(stream)? {
        let (data, derived): (Vec<_>, Vec<_>) = objects.into_iter().partition(is_data);
        let share = rows(&data) as f64 / stream.records as f64;
        all.extend(summarize(&data, records_per_second * share)?);
        all.extend(data.into_iter().chain(derived));
    }
    Ok(all)
}

/// As [`summarized`], for streams that follow each other. Each data file has a range of services for
/// the whole time, as in a finished hour. So a quiet service's row group spans all of that time.
pub fn settled(streams: &[Stream], records_per_second: f64) -> Result<Vec<Object>> {
    let ranges = service_ranges(streams[0].profile);
    let range_of = |service: &str| ranges.partition_point(|first| *first <= service);
    let by_range = |stream| {
        let range_of = &|_, service: &str| range_of(service);
        first_merge(
            stream,
            &MergeOptions {
                range_of,
                ..BY_HOUR
            },
        )
    };
    let objects: Vec<_> = streams.par_iter().map(by_range).collect::<Result<_>>()?;
    let objects = objects.into_iter().flatten().flatten();
    let (data, mut all): (Vec<_>, Vec<_>) = objects.partition(is_data);
    let records = rows(&data) as f64;
    for files in data
        .into_iter()
        .into_group_map_by(|it| it.0.signal)
        .into_values()
    {
        let rate = records_per_second * rows(&files) as f64 / records;
        let covered = files.into_iter().map(|(mut entry, bytes)| {
            Arc::make_mut(&mut entry).covered = true;
            (entry, bytes)
        });
        let settle = |(_, inputs): (usize, Vec<Object>)| {
            let files = merge_files(&inputs, &BY_HOUR)?;
            let files = files.into_iter().map(named).collect_vec();
            Ok([summarize(&files, rate)?, files].concat())
        };
        let inputs = covered.into_group_map_by(|it| range_of(it.0.services.bounds()[0]));
        let outputs: Vec<_> = inputs.into_par_iter().map(settle).collect::<Result<_>>()?;
        let (timelines, others): (Vec<_>, Vec<_>) =
            outputs.into_iter().flatten().partition(is_timeline);
        all.extend(others.into_iter().chain(copied_together(timelines)?));
    }
    Ok(all)
}

/// Timelines of one signal and minute, in objects as large as the merge policy makes them.
fn copied_together(timelines: Vec<Object>) -> Result<Vec<Object>> {
    let mut bytes = 0;
    let batches = timelines.into_iter().into_group_map_by(|it| {
        bytes += it.0.bytes;
        bytes / FILE_BYTES
    });
    let copies = batches.into_values().map(|it| merge(&it, false));
    copies.flatten_ok().collect()
}

/// The first name of each.
fn service_ranges(profile: Profile) -> Vec<&'static str> {
    let services = profile.services().sorted_by_key(|it| it.name());
    let mut traffic = 0.0;
    let numbered = services.map(|service| {
        traffic += service.traffic_share();
        ((traffic * SETTLED_RANGES) as usize, service.name())
    });
    numbered.unique_by(|it| it.0).map(|it| it.1).collect()
}

/// The files are of one signal, which arrives at this rate.
fn summarize(files: &[Object], rows_per_second: f64) -> Result<Vec<Object>> {
    let age = END / DAY - files[0].0.times.hull().min / DAY;
    let mut summarizer =
        Summarizer::new(files[0].0.signal, Nanos::MIN).writing_timeline(age < DAYS_OF_TIMELINES);
    for (entry, bytes) in files {
        summarizer.add_file(entry, bytes)?;
    }
    let summaries = summarizer.finish(rows_per_second);
    Ok(summaries.into_iter().map(named).collect())
}

pub fn is_data((entry, _): &Object) -> bool {
    entry.object.kind == Kind::Data
}

pub fn is_timeline((entry, _): &Object) -> bool {
    entry.object.kind == Kind::Timeline
}

/// The inputs are derived objects of one kind, signal and day.
pub fn merge(inputs: &[Object], should_cut: bool) -> Result<Vec<Object>> {
    let outputs = match inputs[0].0.object.kind {
        Kind::Index => merge_indexes(inputs, should_cut),
        Kind::Rollup => merge_rollups(inputs, should_cut),
        Kind::Summary => merge_summaries(inputs, should_cut),
        Kind::Timeline => merge_timelines(inputs),
        Kind::Data | Kind::Tombstones => unreachable!("only derived objects are merged again"),
    };
    Ok(outputs?.into_iter().map(named).collect())
}

/// Rows, postings or cells.
pub fn rows(objects: &[Object]) -> u64 {
    objects.iter().map(|(entry, _)| entry.rows).sum()
}

fn decode(request: &kestrel::Batch) -> Result<Rows> {
    let signal = match request.signal {
        kestrel::Signal::Logs => Signal::Logs,
        kestrel::Signal::Spans => Signal::Spans,
    };
    let (mut rows, mut is_new_origin) = (RowsBuilder::new(signal), true);
    decode_otlp(signal, &request.protobuf, |decoded| {
        if let Decoded::Log(origin, ..) | Decoded::Span(origin, ..) = decoded
            && std::mem::take(&mut is_new_origin)
        {
            rows.set_origin(origin);
        }
        match decoded {
            Decoded::NewOrigin => is_new_origin = true,
            Decoded::Log(_, log) => rows.push_log(log),
            Decoded::Span(_, span) => rows.push_span(span),
            _ => {}
        }
        Ok(())
    })?;
    Ok(rows.finish())
}

fn named(file: EncodedFile) -> Object {
    let name = ObjectName {
        tenant: Tenant::default(),
        kind: file.kind,
        began: Version(0),
        unique: 0,
    };
    (file.entry(name).into(), file.bytes)
}
