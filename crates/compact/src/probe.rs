//! Indexes and rollups at Kestrel's density. Run the tests one at a time, `sample` first, with PROBE set to a folder.

use std::{
    collections::{BTreeMap, HashMap},
    env, fs,
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use itertools::Itertools;
use object_store::ObjectStoreExt;
use opentelemetry_proto::tonic::{
    collector::{logs::v1::ExportLogsServiceRequest, trace::v1::ExportTraceServiceRequest},
    common::v1::{AnyValue, KeyValue, any_value},
};
use prost::Message;
use rayon::prelude::*;
use stratum_format::{probe::*, *};
use stratum_lab::kestrel::{self, Stream};
use stratum_model::*;

use crate::policy::{self, Job, Limits, Observer, should_cut};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Stored = (Arc<Entry>, Bytes);

const START: Nanos = 20_000 * DAY + 12 * HOUR;
const SAMPLE_SECONDS: i64 = 12;

fn cpu_seconds() -> f64 {
    fs::read_to_string("/proc/thread-self/schedstat").unwrap().split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}

fn stored(file: &EncodedFile) -> Stored {
    let object = ObjectName { tenant: Tenant::default(), kind: file.kind, began: Version(0), unique: rand::random() };
    (Arc::new(Entry { merges: 1, ..file.entry(object) }), file.bytes.clone())
}

fn save(name: &str, objects: &[Stored]) {
    fs::write(format!("{}/{name}", env::var("PROBE").unwrap()), postcard::to_stdvec(objects).unwrap()).unwrap();
}

fn load(name: &str) -> Vec<Stored> {
    postcard::from_bytes(&fs::read(format!("{}/{name}", env::var("PROBE").unwrap())).unwrap()).unwrap()
}

fn value(value: &Option<AnyValue>) -> Value<'_> {
    match value.as_ref().and_then(|it| it.value.as_ref()) {
        Some(any_value::Value::StringValue(text)) => text.as_str().into(),
        Some(any_value::Value::IntValue(number)) => Value::Int(*number),
        Some(any_value::Value::BoolValue(flag)) => Value::Bool(*flag),
        Some(any_value::Value::DoubleValue(number)) => Value::Double(*number),
        _ => Value::Empty,
    }
}

fn attributes(pairs: &[KeyValue]) -> Attributes<'_> {
    pairs.iter().map(|pair| (pair.key.as_str().into(), value(&pair.value))).collect()
}

/// Spans' events and parents are left out: neither is indexed or counted.
fn flushed(stream: &Stream, slice: u64) -> [Stored; 2] {
    let [mut logs, mut spans] = Signal::ALL.map(RowsBuilder::new);
    for batch in kestrel::batches(&stream.slice(slice)) {
        if batch.signal == kestrel::Signal::Logs {
            for pod in &ExportLogsServiceRequest::decode(&*batch.protobuf).unwrap().resource_logs {
                let resource = attributes(&pod.resource.as_ref().unwrap().attributes);
                logs.set_origin(&Origin { resource, ..Default::default() });
                for log in &pod.scope_logs[0].log_records {
                    logs.push_log(&Log {
                        time: log.time_unix_nano as Nanos,
                        severity_number: log.severity_number,
                        severity_text: log.severity_text.as_str().into(),
                        body: value(&log.body),
                        attributes: attributes(&log.attributes),
                        trace_id: TraceId::from_bytes(&log.trace_id),
                        span_id: SpanId::from_bytes(&log.span_id),
                        ..Default::default()
                    });
                }
            }
        } else {
            for pod in &ExportTraceServiceRequest::decode(&*batch.protobuf).unwrap().resource_spans {
                let resource = attributes(&pod.resource.as_ref().unwrap().attributes);
                spans.set_origin(&Origin { resource, ..Default::default() });
                for span in &pod.scope_spans[0].spans {
                    spans.push_span(&Span {
                        start: span.start_time_unix_nano as Nanos,
                        duration_ns: (span.end_time_unix_nano - span.start_time_unix_nano) as i64,
                        name: span.name.as_str().into(),
                        kind: SpanKind::from_number(span.kind),
                        status: SpanStatus::from_number(span.status.as_ref().map_or(0, |status| status.code)),
                        attributes: attributes(&span.attributes),
                        ..Span::new(
                            TraceId::from_bytes(&span.trace_id).unwrap(),
                            SpanId::from_bytes(&span.span_id).unwrap(),
                        )
                    });
                }
            }
        }
    }
    [logs, spans].map(|rows| stored(&encode_file(&[rows.finish()]).unwrap()))
}

fn total(objects: &[Stored]) -> (f64, f64) {
    objects.iter().fold((0.0, 0.0), |(rows, bytes), (entry, _)| (rows + entry.rows as f64, bytes + entry.bytes as f64))
}

/// Real first merges of the lab's traffic, at the full rate and in an incident.
#[test]
fn sample() {
    let stream = Stream::live(1, 1_900_000, START);
    let slices = 1_900_000 * SAMPLE_SECONDS as u64 / stream.slice_records();
    let files: Vec<_> = (0..slices).into_par_iter().map(|slice| flushed(&stream, slice)).collect();
    for (signal, first_merges) in [(Signal::Logs, 12), (Signal::Spans, 6)] {
        let files = files.iter().map(|both| both[signal as usize].clone()).collect_vec();
        let options = || MergeOptions {
            keep_since: 0,
            window_of: &|time| TimeRange::window(time, DAY),
            file_bytes_max: u64::MAX,
        };
        let batches = files.par_chunks(files.len().div_ceil(first_merges));
        let outputs: Vec<_> = batches.flat_map_iter(|batch| merge_files(batch, &options()).unwrap()).collect();
        let records = total(&files).0;
        println!("{signal:?}: {records} records, {:.0} MB flushed", total(&files).1 / 1e6);
        for kind in Kind::ALL {
            let objects = outputs.iter().filter(|output| output.kind == kind).map(stored).collect_vec();
            let (rows, bytes) = total(&objects);
            println!("  {kind:?}: {:.3} rows and {:.2} bytes a record", rows / records, bytes / records);
            if kind != Kind::Data {
                save(&format!("{signal:?}-{kind:?}"), &objects);
            }
        }
        let (inputs, began) = (load(&format!("{signal:?}-Index")), cpu_seconds());
        let merged = [stored(&merge_indexes(&inputs, false).unwrap()[0])];
        let ((rows, bytes), nanos) = (total(&merged), (cpu_seconds() - began) * 1e9 / total(&inputs).0);
        println!(
            "  merged: {:.3} postings and {:.2} bytes a record, {nanos:.0} ns a posting",
            rows / records,
            bytes / records
        );
        let sample = Sample::of(&merged[0]);
        for class in [KeyClass::Trace, KeyClass::Id, KeyClass::Trait] {
            println!("  {class:?}: postings and keys {:?}", sample.count(class));
        }
        save(&format!("{signal:?}-merged"), &merged);
    }
}

/// The real policy and the real mergers, on a clock of their own.
#[derive(Default)]
struct Shelf {
    now: Nanos,
    objects: HashMap<u64, (Nanos, Stored)>,
    rows_read: u64,
    bytes_written: u64,
    merges: u64,
    cpu_seconds: f64,
    largest: (u64, f64),
}

impl Observer for Shelf {
    fn is_taken(&self, _: &Entry) -> bool {
        false
    }
    fn age(&mut self, file: &Entry) -> Nanos {
        self.now - self.objects[&file.object.unique].0
    }
}

impl Shelf {
    fn add(&mut self, file: &EncodedFile) {
        let stored = stored(file);
        self.objects.insert(stored.0.object.unique, (self.now, stored));
    }

    fn all(&self) -> Vec<Stored> {
        self.objects.values().map(|it| it.1.clone()).collect()
    }

    fn jobs(&mut self, limits: Limits) -> Vec<Job> {
        let mut entries = self.all().into_iter().map(|it| it.0).collect_vec();
        entries.push(Arc::new(policy::made_up_file(0, 0)));
        self.objects.insert(0, (self.now, (entries[entries.len() - 1].clone(), Bytes::new())));
        let jobs = policy::plan(&entries, self.now, limits, self);
        self.objects.remove(&0);
        jobs
    }

    fn merge_at(&mut self, now: Nanos) {
        self.now = now;
        let limits = Limits::within(8 << 30);
        for job in self.jobs(limits) {
            let inputs =
                job.inputs.iter().map(|input| self.objects.remove(&input.object.unique).unwrap().1).collect_vec();
            let merge = if inputs[0].0.object.kind == Kind::Index { merge_indexes } else { merge_rollups };
            let began = cpu_seconds();
            let outputs = merge(&inputs, should_cut(&job, limits)).unwrap();
            self.cpu_seconds += cpu_seconds() - began;
            self.largest = if job.rows() > self.largest.0 { (job.rows(), cpu_seconds() - began) } else { self.largest };
            (self.rows_read, self.merges) = (self.rows_read + job.rows(), self.merges + 1);
            self.bytes_written += outputs.iter().map(|output| output.bytes.len() as u64).sum::<u64>();
            outputs.iter().for_each(|output| self.add(output));
        }
    }

    fn report(&self) {
        let Self { rows_read, bytes_written, merges, cpu_seconds, largest, .. } = self;
        let nanos = cpu_seconds * 1e9 / *rows_read as f64;
        println!(
            "{merges} merges read {rows_read} rows and wrote {bytes_written} bytes in {cpu_seconds:.1} s: {nanos:.0} ns a row; largest {largest:?}"
        );
        for (part, objects) in
            self.all().into_iter().into_group_map_by(|it| it.0.part).into_iter().sorted_by_key(|it| it.0)
        {
            let directories: u32 = objects.iter().map(|it| it.0.directory.length).sum();
            println!(
                "  {part:?}: {} objects, rows and bytes {:?}, directories {directories}",
                objects.len(),
                total(&objects)
            );
        }
    }
}

/// One 4,096th of a day's index, from pieces as the parts above it would hand them down.
#[test]
fn a_day_of_one_slice() {
    for signal in Signal::ALL {
        let merged = load(&format!("{signal:?}-merged"));
        let (mut sample, part) = (Sample::of(&merged[0]), Part::WHOLE.divide(4096).next().unwrap());
        let rows = merged[0].0.rows * 86_400 / SAMPLE_SECONDS as u64 / 4096;
        let (pieces, day) = (rows as i64 / 1_700_000, TimeRange::window(START, DAY));
        let mut shelf = Shelf::default();
        for piece in 0..pieces {
            let times =
                TimeRange { min: day.min + DAY / pieces * piece, max: day.min + DAY / pieces * (piece + 1) - 1 };
            shelf.now = times.max;
            shelf.add(&sample.fold(rows / pieces as u64, part, times));
            [0, 20, 40].into_iter().for_each(|seconds| shelf.merge_at(times.max + seconds * SECOND));
        }
        (1..5).for_each(|minutes| shelf.merge_at(day.max + minutes * MINUTE));
        shelf.report();
        for (entry, bytes) in shelf.all() {
            let slice = |extent: Extent| &bytes[extent.range().start as usize..extent.range().end as usize];
            let began = Instant::now();
            let index = IndexDirectory::decode(&entry, slice(entry.directory)).unwrap();
            let (opened, began) = (began.elapsed(), Instant::now());
            (0..100)
                .for_each(|block| drop(index.find(block, slice(index.extent(block)), &[Key::of_resource_value("x")])));
            println!(
                "  {} postings, directory {} bytes, {} in memory, opened in {opened:?}; block {} bytes, searched in {:?}; filter {:?}",
                entry.rows,
                entry.directory.length,
                index.memory_bytes(),
                index.extent(7).length,
                began.elapsed() / 100,
                index.trace_filter()
            );
        }
    }
    println!(
        "{}",
        fs::read_to_string("/proc/self/status").unwrap().lines().find(|it| it.starts_with("VmHWM")).unwrap()
    );
}

/// How many rows a look-up of one user has to read, by what a day's index keeps of the user's lines.
#[test]
fn a_user() {
    let stream = Stream::live(1, 1_900_000, START);
    let (mut lines, mut named, mut by_service) = (0.0, Vec::new(), BTreeMap::<u32, f64>::new());
    for record in
        (0..30).flat_map(|slice| stream.slice(slice).records).filter(|it| it.signal() == kestrel::Signal::Logs)
    {
        lines += 1.0;
        *by_service.entry(record.pod.service.0.into()).or_default() += 1.0;
        named.extend(record.body().contains("usr_").then_some(u32::from(record.pod.service.0)));
    }
    let mean = named.len() as f64 / lines * 1.5e6 * 86_400.0 / 20e6;
    println!("the mean user is in {mean:.0} bodies a day");
    for count in [100, 300, 1_000, 3_000, 10_000] {
        let sighting = |_| (named[rand::random_range(0..named.len())], rand::random_range(0..86_400));
        let postings = joined(&(0..count).map(sighting).collect_vec());
        let rows = |&(service, first, last): &(u32, u32, u32)| {
            by_service[&service] / lines * 1.5e6 * f64::from(last - first + 1)
        };
        let rows: f64 = postings.iter().map(rows).sum();
        println!(
            "{count} lines a day: {} postings; {:.1}M rows for 100 lines",
            postings.len(),
            rows / count as f64 / 1e4
        );
    }
}

/// Feeds a shelf the sample's first merges, over and over, in `times`.
fn replay(shelf: &mut Shelf, samples: &[RollupSample], times: TimeRange) {
    let step = SAMPLE_SECONDS * SECOND / samples.len() as i64;
    for (number, now) in (times.min..times.max).step_by(step as usize).enumerate() {
        let shift = times.min - START + (number / samples.len()) as i64 * SAMPLE_SECONDS * SECOND;
        shelf.now = now;
        for day in [now - HOUR, now].map(|time| TimeRange::window(time, DAY)).into_iter().dedup() {
            samples[number % samples.len()].shifted(&[shift], day, &[Part::WHOLE]).iter().for_each(|it| shelf.add(it));
        }
        shelf.merge_at(now);
    }
}

#[test]
fn rollups_of_spans() {
    let samples = load("Spans-Rollup").iter().map(RollupSample::of).collect_vec();
    let mut shelf = Shelf::default();
    replay(&mut shelf, &samples, TimeRange { min: START, max: START + 20 * MINUTE });
    shelf.report();
}

/// 24 hours to 12:40. Seconds and exact times are made only near the ends, since no others are read.
#[test]
fn rollups_of_logs() {
    let samples = load("Logs-Rollup").iter().map(RollupSample::of).collect_vec();
    let (start, end) = (START + 25 * MINUTE, START + DAY + 40 * MINUTE);
    let shelves: Vec<_> = [(start, start + 78 * MINUTE), (end - 42 * MINUTE, end)]
        .into_par_iter()
        .map(|(min, max)| {
            let mut shelf = Shelf::default();
            let middle = (start + 78 * MINUTE..end - 42 * MINUTE).step_by(2 * MINUTE as usize);
            for now in middle.filter(|_| max == end) {
                let (shifts, parts) = ([now - START, now - START + MINUTE], [Grain::Minute.part(), Grain::Hour.part()]);
                shelf.now = now;
                let files = samples[0].shifted(&shifts, TimeRange::window(now, DAY), &parts);
                files.iter().for_each(|file| shelf.add(file));
                shelf.merge_at(now + MINUTE);
            }
            replay(&mut shelf, &samples, TimeRange { min, max });
            shelf
        })
        .collect();
    shelves.iter().for_each(Shelf::report);
    save("day-of-rollups", &shelves.iter().flat_map(Shelf::all).collect_vec());
}

async fn connect() -> (stratum_store::Store, stratum_catalog::Catalog) {
    let store = stratum_store::Store::open(&env::var("STORE").unwrap()).unwrap();
    let config = stratum_catalog::Config { may_lead: false, holds_files: false, ..Default::default() };
    let catalog = stratum_catalog::Catalog::start(store.clone(), config, Default::default()).await.unwrap();
    catalog.ready().await;
    (store, catalog)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upload_rollups() {
    let (store, catalog) = connect().await;
    for (entry, bytes) in load("day-of-rollups") {
        let object = catalog.new_object(&Tenant::default(), Kind::Rollup).unwrap();
        store.put(&object, bytes).await.unwrap();
        catalog.swap(Vec::new(), vec![Entry { object, ..(*entry).clone() }]).await.unwrap();
    }
}

/// Fourteen days of every part. SHAPE has, for past days and today, and for each signal, objects as PARTS:MILLIONS.
/// One object of each size is real, and the stand-in serves its bytes for all its like.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upload_indexes() {
    let (store, catalog) = connect().await;
    let (now, mut template) = (catalog.clock().unwrap().now, 0u64);
    let shapes = env::var("SHAPE").unwrap();
    for (shape, (days, signal)) in shapes.split(';').zip([1..15, 0..1].into_iter().cartesian_product(Signal::ALL)) {
        let mut sample = Sample::of(&load(&format!("{signal:?}-merged"))[0]);
        for (parts, millions) in shape.split_whitespace().map(|it| it.split_once(':').unwrap()) {
            let parts = Part::WHOLE.divide(parts.parse().unwrap()).collect_vec();
            let file =
                sample.fold((millions.parse::<f64>().unwrap() * 1e6) as u64, parts[0], TimeRange::window(now, DAY));
            template += 1;
            store.raw().put(&format!("template/{template:02x}").into(), file.bytes.clone().into()).await.unwrap();
            for day in days.clone() {
                let times = TimeRange::window(now - day * DAY, DAY).intersection(TimeRange::until(now));
                let entry = |&part| {
                    let object = catalog.new_object(&Tenant::default(), Kind::Index).unwrap();
                    let object = ObjectName { unique: 0xfeed << 48 | template << 40 | object.unique >> 24, ..object };
                    Entry { part, times: times.into(), merges: 9, ..file.entry(object) }
                };
                catalog.swap(Vec::new(), parts.iter().map(entry).collect()).await.unwrap();
            }
        }
    }
}
