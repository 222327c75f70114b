//! All that is asked of the server's writers: from OTLP to data files and derived objects, and
//! merges of those.
//!
//! It must make whatever a compactor would have: a kind of object that is missing here is missing from
//! the whole month.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use itertools::Itertools;
use stratum_format::{
    EncodedFile, MergeOptions, Rows, RowsBuilder, encode_file, merge_files, merge_indexes,
    merge_rollups,
};
use stratum_inputs::otlp::protobuf::{Decoded, decode as decode_otlp};
use stratum_lab::kestrel::{self, Stream};
use stratum_model::{Entry, HOUR, Kind, Nanos, ObjectName, Signal, Tenant, TimeRange, Version};
use stratum_summary::{Summarizer, merge_summaries};

/// About what one ingester flushes at once.
const SLICES_IN_FLUSH: usize = 8;

/// A whole object, under a name that means nothing.
pub type Object = (Arc<Entry>, Bytes);

/// For each signal, the stream's data files, cut by the hour, with their indexes and rollups.
pub fn merged(stream: &Stream) -> Result<Vec<Vec<Object>>> {
    let mut flushed = Vec::new();
    for slices in &(0..stream.slices()).chunks(SLICES_IN_FLUSH) {
        let requests = slices.flat_map(|slice| kestrel::batches(&stream.slice(slice)));
        let batches: Vec<Rows> = requests.map(|it| decode(&it)).try_collect()?;
        for rows in batches.into_iter().into_group_map_by(Rows::signal).values() {
            flushed.push(named(encode_file(rows)?));
        }
    }
    let options = MergeOptions {
        window_of: &|time| TimeRange::window(time, HOUR),
        ..MergeOptions::BY_DAY
    };
    let by_signal = flushed.into_iter().into_group_map_by(|it| it.0.signal);
    let merge = |files: Vec<Object>| {
        let outputs = merge_files(&files, &options)?;
        Ok(outputs.into_iter().map(named).collect())
    };
    by_signal.into_values().map(merge).collect()
}

/// The same and their summaries, as in a store that takes `records_per_second`.
pub fn summarized(stream: &Stream, records_per_second: f64) -> Result<Vec<Object>> {
    let mut all = Vec::new();
    for objects in merged(stream)? {
        let (mut summarizer, mut rows) = (Summarizer::new(objects[0].0.signal, Nanos::MIN), 0);
        for (entry, bytes) in objects.iter().filter(|it| it.0.object.kind == Kind::Data) {
            summarizer.add_file(entry, bytes)?;
            rows += entry.rows;
        }
        let share = rows as f64 / stream.records as f64;
        let summaries = summarizer.finish(records_per_second * share);
        all.extend(objects.into_iter().chain(summaries.into_iter().map(named)));
    }
    Ok(all)
}

/// The inputs are derived objects of one kind, signal and day.
pub fn merge(inputs: &[Object], should_cut: bool) -> Result<Vec<Object>> {
    let outputs = match inputs[0].0.object.kind {
        Kind::Index => merge_indexes(inputs, should_cut),
        Kind::Rollup => merge_rollups(inputs, should_cut),
        Kind::Summary => merge_summaries(inputs, should_cut),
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
