//! Makes fewer timelines of many.
//!
//! Most are only copied, section by section, which costs next to nothing. But late rows leave a sparse
//! timeline every few seconds, each of which spans an hour, and a query would read hundreds. Those are
//! decoded, and their rows are written anew, cut by time.

use std::{collections::HashMap, sync::Arc};

use ahash::RandomState;
use bytes::Bytes;
use stratum_format::{
    EncodedFile, FormatError,
    derived::{self, Damage},
};
use stratum_model::{Entry, MINUTE, Nanos, Signal, TimeRange};

use super::{
    CONTENTS, DIMENSIONS, MICROSECOND, Row, Section, SectionDraft, TimelineFooter,
    draft::EncodedSection, pages::UNKNOWN_CODE, postings::read_block, write,
};
use crate::Interner;

/// The most rows that a sparse timeline has.
pub const SPARSE_ROWS_MAX: u64 = 500_000;
/// The live rows of one job span less.
const SPARSE_SPAN_MIN: Nanos = 2 * MINUTE;

/// Whether a timeline has few rows of a long time.
pub fn is_sparse(timeline: &Entry) -> bool {
    let TimeRange { min, max } = timeline.times.hull();
    timeline.rows <= SPARSE_ROWS_MAX && max.saturating_sub(min) >= SPARSE_SPAN_MIN
}

/// The `inputs` are whole timelines of one signal and day. If all are sparse, the outputs follow each other in
/// time, and are no more than they. Otherwise there is one.
pub fn merge_timelines(inputs: &[(Arc<Entry>, Bytes)]) -> Result<Vec<EncodedFile>, FormatError> {
    let signal = inputs[0].0.signal;
    if !inputs.iter().all(|it| is_sparse(&it.0)) {
        let each = inputs.iter().map(|it| EncodedSection::all_of(&it.0, &it.1));
        let sections = each.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
        return Ok(Vec::from_iter(write(signal, sections.collect())));
    }
    let (mut all, mut day) = (Decoded::default(), 0);
    for (entry, whole) in inputs {
        let footer = TimelineFooter::of_whole(entry, whole)?;
        day = footer.day;
        (footer.sections.iter()).try_for_each(|it| all.add((entry, whole), day, it))?;
    }
    let mut rows = std::mem::take(&mut all.rows);
    rows.sort_unstable_by_key(|it| it.1.time);
    let count = rows.len().div_ceil(SPARSE_ROWS_MAX as usize).max(1);
    let each = rows.len().div_ceil(count).max(1);
    let sections = (rows.chunks_mut(each)).filter_map(|it| all.section(signal, day, it));
    Ok(sections.filter_map(|it| write(signal, vec![it])).collect())
}

/// The rows of some sections, with one set of numbers.
#[derive(Default)]
struct Decoded {
    services: Interner<u8>,
    keys: Interner<u8>,
    /// Each is the numbers of its keys, in their order.
    codes: Interner<u32>,
    /// With their services.
    rows: Vec<(u32, Row)>,
}

impl Decoded {
    fn add(
        &mut self,
        object: (&Entry, &Bytes),
        day: Nanos,
        section: &Section,
    ) -> Result<(), FormatError> {
        let mut numbers = [const { Vec::new() }; DIMENSIONS];
        for (dimension, numbers) in numbers.iter_mut().enumerate() {
            let postings = std::cell::RefCell::new(Vec::new());
            read_codes(object, section, dimension, |key| {
                let (key, mut postings) = (self.keys.intern(key), postings.borrow_mut());
                move |code, position| postings.push((code, position, key))
            })?;
            let (mut postings, mut keys) = (postings.into_inner(), Vec::new());
            postings.sort_unstable();
            *numbers = vec![self.codes.intern(&[]); section.code_count(dimension)];
            for own in postings.chunk_by(|a, b| a.0 == b.0) {
                keys.clear();
                keys.extend(own.iter().map(|it| it.2));
                numbers[own[0].0 as usize] = self.codes.intern(&keys);
            }
        }
        let services = Vec::from_iter(section.services.iter().map(|it| self.services.intern(it)));
        let has_buckets = object.0.signal == Signal::Spans;
        section.pages.iter().try_for_each(|page| {
            page.read(object, section, |row| {
                let code = |at: usize| match has_buckets && at == CONTENTS {
                    true => row.codes[at],
                    false => numbers[at][row.codes[at] as usize],
                };
                let own = Row {
                    time: day.saturating_add(row.micros as Nanos * MICROSECOND),
                    severity: row.label as u8,
                    codes: std::array::from_fn(code),
                };
                self.rows.push((services[row.label as usize >> 8], own));
            })
        })
    }

    fn section(
        &self,
        signal: Signal,
        day: Nanos,
        rows: &mut [(u32, Row)],
    ) -> Option<EncodedSection> {
        let mut draft = SectionDraft::new(signal, day);
        rows.sort_by_key(|it| it.0);
        for of_service in rows.chunk_by(|a, b| a.0 == b.0) {
            let mut own = Vec::from_iter(of_service.iter().map(|it| it.1));
            // By dimension and the service's own number: the code.
            let mut codes = [const { Vec::new() }; DIMENSIONS];
            for at in (0..DIMENSIONS).filter(|&it| signal == Signal::Logs || it != CONTENTS) {
                let mut numbers = HashMap::with_hasher(RandomState::new());
                for code in own.iter_mut().map(|it| &mut it.codes[at]) {
                    *code = *numbers.entry(*code).or_insert_with(|| {
                        codes[at].push(*code);
                        codes[at].len() as u32 - 1
                    });
                }
            }
            let name = self.services.get(of_service[0].0);
            draft.add(name, own, |at, code, mut poster| {
                let keys = self.codes.get(codes[at][code as usize]);
                keys.iter().for_each(|&it| poster.post(self.keys.get(it)));
            });
        }
        draft.finish()
    }
}

/// Goes through the postings of one dimension of a section of a `whole` timeline. For each key, `visit` gives
/// what is to take its codes and their positions.
pub(super) fn read_codes<F: FnMut(u32, u32)>(
    (entry, whole): (&Entry, &Bytes),
    section: &Section,
    dimension: usize,
    mut visit: impl FnMut(&[u8]) -> F,
) -> Result<(), FormatError> {
    let code_count = section.code_count(dimension);
    section.postings[dimension]
        .0
        .iter()
        .try_for_each(|&extent| {
            let block = derived::verified(&entry.object, whole, extent)?;
            let outcome = read_block(
                &block,
                true,
                |_| true,
                |posted| {
                    let (mut take, mut positions) = (visit(posted.key), posted.positions());
                    posted.codes().try_for_each(|code| {
                        Damage::check((code as usize) < code_count, UNKNOWN_CODE)?;
                        take(code, positions.next().unwrap_or(0));
                        Ok(())
                    })
                },
            );
            outcome.map_err(|it| it.of(&entry.object))
        })
}
