//! Makes a data file from the rows of requests.
//!
//! Some rows are minutes old when they arrive. Among the others they would be in every row group, and
//! each query about the last hour would read all of every flushed file. So they get row groups of their
//! own, at the end ([`stratum_model::LateRows`]). journal/late-rows.md has the numbers.

use stratum_model::{Lineage, Nanos, SECOND, Signal};

use super::{
    key_counts::KeyCounts,
    lineage,
    schema::Schema,
    writer::{FileWriter, Purpose, Threads},
};
use crate::{
    EncodedFile, Fixed, FormatError, Rows,
    rows::{RowRef, Source, arrival_keys, sorted},
    sentences::Sentences,
};

/// An older row is late. Exporters batch for less.
const LATE_AFTER: Nanos = 8 * SECOND;
/// The same, where that no more than doubles the late rows. The sooner, the later a query can end and need
/// no others.
const PERHAPS_LATE_AFTER: Nanos = 3 * SECOND;
/// Fewer other rows are read with the late ones at less cost than that of another row group.
const TIMELY_ROWS_MIN: usize = 1024;

/// How a flush is encoded.
#[derive(Clone, Copy)]
pub struct FlushOptions<'a> {
    /// It then does less work, and leaves out the bloom filters. The file's first merge makes up for that.
    pub is_degraded: bool,
    /// Whether logs get the [`Sentences`] of their bodies, unless it is degraded. Another thread cuts those meanwhile.
    pub has_sentences: bool,
    /// With this, logs of equal times keep their order, and late rows lie apart.
    pub began: Option<Nanos>,
    pub threads: Threads<'a>,
}

impl Default for FlushOptions<'_> {
    fn default() -> Self {
        Self {
            is_degraded: false,
            has_sentences: false,
            began: None,
            threads: &|work| work(),
        }
    }
}

/// One sorted file of all of `batches`, which must be of one signal and hold at least one row.
pub fn encode_flush_with(
    batches: &[Rows],
    lineage: &Lineage,
    options: FlushOptions,
) -> Result<EncodedFile, FormatError> {
    let signal = batches[0].signal();
    let purpose = if options.is_degraded {
        Purpose::DegradedFlush
    } else if options.has_sentences && signal == Signal::Logs {
        Purpose::FlushWithSentences
    } else {
        Purpose::Flush
    };
    encode(batches, Fixed::of(signal), lineage, purpose, options)
}

/// The same on one thread, and without sentences.
pub fn encode_flush(
    batches: &[Rows],
    lineage: &Lineage,
    is_degraded: bool,
    began: Option<Nanos>,
) -> Result<EncodedFile, FormatError> {
    let options = FlushOptions {
        is_degraded,
        began,
        ..FlushOptions::default()
    };
    encode_flush_with(batches, lineage, options)
}

/// The same for rows that came in no request.
pub fn encode_file(batches: &[Rows]) -> Result<EncodedFile, FormatError> {
    encode_flush(batches, &Lineage::default(), false, None)
}

pub(super) fn encode(
    batches: &[Rows],
    columns: &[Fixed],
    lineage: &Lineage,
    purpose: Purpose,
    FlushOptions { began, threads, .. }: FlushOptions,
) -> Result<EncodedFile, FormatError> {
    let mut counts = KeyCounts::default();
    for rows in batches {
        counts.add_attributes_of(rows.table());
        counts.add_nested_of(rows.table());
    }
    let schema = Schema::new(batches[0].signal(), columns, &counts)?;
    let mut sources: Vec<_> = batches
        .iter()
        .map(|rows| {
            Source::new(rows.clone(), |attribute_map, key| {
                schema.layout.slot(attribute_map, key)
            })
        })
        .collect();
    let mut places = sorted(
        &batches
            .iter()
            .map(|rows| (rows.table(), 0..rows.len()))
            .collect::<Vec<_>>(),
    );
    if let (Some(began), Signal::Logs) = (began, batches[0].signal()) {
        for (source, keys) in sources.iter_mut().zip(arrival_keys(began, batches)) {
            source.arrival_keys = keys;
        }
    }
    let sources: Vec<_> = sources.iter().collect();

    let mut writer = FileWriter::new(schema, purpose);
    let mut late = began.map_or_else(Vec::new, |began| take_late(&mut places, began));
    if let Purpose::FlushWithSentences = purpose {
        let runs = || places.chunks(Sentences::ROWS_MAX);
        let body = |it: &RowRef| {
            (batches[it.source as usize].table()).text_at(Fixed::Body, it.row as usize)
        };
        let cut = || {
            runs()
                .map_while(|it| Sentences::encode(it.iter().map(body)))
                .collect()
        };
        writer.sentences = std::thread::scope(|scope| {
            let cutting = std::thread::Builder::new()
                .name("sentences".into())
                .spawn_scoped(scope, cut);
            writer.append_all(&sources, runs(), &late, threads)?;
            // Without them the file is as good, and its home cuts them.
            Ok::<_, FormatError>(
                cutting
                    .ok()
                    .and_then(|it| it.join().ok())
                    .unwrap_or_default(),
            )
        })?;
    } else {
        writer.append_all(&sources, [&places[..]], &late, threads)?;
    }
    places.append(&mut late);
    let mut firsts = vec![0];
    for (batch, rows) in batches.iter().enumerate() {
        firsts.push(firsts[batch] + rows.len() as u32);
    }
    // They serve only to find the rows of an id.
    let of_ids = places.iter().filter(|_| !lineage.ids.is_empty());
    let positions = of_ids.map(|place| firsts[place.source as usize] + place.row);
    writer.finish(&lineage::seal(lineage, places.len() as u64, positions)?)
}

/// None if it is not worth setting them apart.
fn take_late(places: &mut Vec<RowRef>, began: Nanos) -> Vec<RowRef> {
    let is_older = |place: &RowRef, age| place.time < began.saturating_sub(age);
    let count = |age| places.iter().filter(|it| is_older(it, age)).count();
    let (age, late) = match [PERHAPS_LATE_AFTER, LATE_AFTER].map(count) {
        [more, fewer] if more <= 2 * fewer => (PERHAPS_LATE_AFTER, more),
        [_, fewer] => (LATE_AFTER, fewer),
    };
    match places.len() - late >= TIMELY_ROWS_MIN {
        true => places.extract_if(.., |it| is_older(it, age)).collect(),
        false => Vec::new(),
    }
}
