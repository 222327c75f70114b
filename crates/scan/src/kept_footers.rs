//! The footers of a home's newest data files, as they are stored, so that opening one takes no round trip.
//!
//! They are chosen by age and fetched ahead, since any one is seldom asked for twice: a cache that filled on
//! demand would be cold for most pages of rows. journal/homes.md has the numbers.

use std::sync::Arc;

use ahash::AHashMap;
use bytes::Bytes;
use parking_lot::RwLock;
use stratum_model::{Entry, Nanos, ObjectName, Signal};

/// What a place in the map costs.
const OVERHEAD_BYTES: usize = 128;
/// Where a day does not fit, spans' footers are kept so many times longer than logs'. A search for traces opens
/// files twice, for its page and for its spans, and the slowest spans of a day are in hundreds of files.
const SPANS_KEPT_LONGER: Nanos = 4;

/// It holds no more than its budget.
pub struct KeptFooters {
    bytes_max: usize,
    state: RwLock<State>,
}

#[derive(Default)]
struct State {
    /// `None` for those that have room, and are still to be fetched.
    footers: AHashMap<ObjectName, Option<Bytes>>,
    /// Of all that have room.
    bytes: usize,
}

impl KeptFooters {
    pub(crate) fn new(bytes_max: usize) -> Self {
        let state = RwLock::default();
        Self { bytes_max, state }
    }

    /// Whether it has a budget.
    pub fn is_on(&self) -> bool {
        self.bytes_max > 0
    }

    /// Gives room to the newest of these files, and drops all others. An eighth is left for those that are
    /// [added](Self::add) until the next plan. Returns those that it lacks, the newest first.
    pub fn plan(&self, mut files: Vec<Arc<Entry>>, now: Nanos) -> Vec<Arc<Entry>> {
        files.sort_by_cached_key(|file| {
            let age = now.saturating_sub(file.times.hull().max);
            match file.signal {
                Signal::Logs => age,
                Signal::Spans => age / SPANS_KEPT_LONGER,
            }
        });
        let (mut planned, mut lacking) = (State::default(), Vec::new());
        let mut state = self.state.write();
        for file in files {
            if planned.bytes + charge(&file) > self.bytes_max / 8 * 7 {
                break;
            }
            let held = state.footers.remove(&file.object).flatten();
            lacking.extend(held.is_none().then(|| file.clone()));
            planned.bytes += charge(&file);
            planned.footers.insert(file.object.clone(), held);
        }
        *state = planned;
        lacking
    }

    /// Gives room to a new file. False if there is none, or if it had some already.
    pub fn add(&self, file: &Entry) -> bool {
        let mut state = self.state.write();
        let bytes = state.bytes + charge(file);
        let is_added = bytes <= self.bytes_max && !state.footers.contains_key(&file.object);
        if is_added {
            state.bytes = bytes;
            state.footers.insert(file.object.clone(), None);
        }
        is_added
    }

    /// Takes a verified `footer`, if its file still has room.
    pub fn fill(&self, file: &Entry, footer: Bytes) {
        if let Some(place) = self.state.write().footers.get_mut(&file.object) {
            *place = Some(footer);
        }
    }

    pub(crate) fn get(&self, file: &Entry) -> Option<Bytes> {
        self.state.read().footers.get(&file.object)?.clone()
    }

    pub(crate) fn empty(&self) {
        *self.state.write() = State::default();
    }

    /// Of the footers that have been fetched.
    pub fn bytes(&self) -> usize {
        let state = self.state.read();
        state.footers.values().flatten().map(Bytes::len).sum()
    }
}

fn charge(file: &Entry) -> usize {
    OVERHEAD_BYTES + file.footer.length as usize
}

#[cfg(test)]
mod tests {
    use stratum_format::{RowsBuilder, encode_file};
    use stratum_model::{Kind, Log, TimeRange, TimeRanges, Version};

    use super::*;

    #[test]
    fn the_newest_that_fit_are_kept_and_nothing_else() {
        let mut rows = RowsBuilder::new(Signal::Logs);
        rows.push_log(&Log::default());
        let encoded = encode_file(&[rows.finish()]).unwrap();
        let files = Vec::from_iter((0..12).map(|unique| {
            let object = ObjectName {
                tenant: Default::default(),
                kind: Kind::Data,
                began: Version(0),
                unique,
            };
            Arc::new(Entry {
                times: TimeRanges::covering([TimeRange::at(unique as i64)]),
                ..encoded.entry(object)
            })
        }));
        let kept = KeptFooters::new(8 * charge(&files[0]));
        let plan = |files: &[_]| {
            let lacking = kept.plan(files.to_vec(), 12).into_iter();
            Vec::from_iter(lacking.map(|it| it.object.unique))
        };
        let fill_all = || {
            files.iter().for_each(|it| kept.fill(it, Bytes::new()));
            Vec::from_iter((0..12).filter(|&it| kept.get(&files[it]).is_some()))
        };
        assert_eq!(plan(&files[..9]), [8, 7, 6, 5, 4, 3, 2]);
        assert_eq!(
            [8, 9, 10].map(|it| kept.add(&files[it])),
            [false, true, false]
        );
        assert_eq!(fill_all(), [2, 3, 4, 5, 6, 7, 8, 9]);
        assert_eq!(plan(&files[8..]), [11, 10]);
        assert_eq!(fill_all(), [8, 9, 10, 11]);
        kept.empty();
        assert!(fill_all().is_empty());

        let mut with_spans = files.clone();
        Arc::make_mut(&mut with_spans[0]).signal = Signal::Spans;
        assert_eq!(plan(&with_spans), [11, 10, 0, 9, 8, 7, 6]);
    }
}
