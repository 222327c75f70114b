//! Writes postings that are already in order as one index object.

use stratum_model::{Kind, Part, Signal, TimeRanges};

use super::{
    IndexServices, block,
    footer::Contents,
    layout::{self, EncodedBlock},
    posting::Posting,
};
use crate::{Bloom, EncodedFile, Key, KeyClass, encoded::Description, names::Names};

/// About 16 kB: read and searched in far less time than a request takes, and 2,500 of them make a
/// 40 kB footer.
const BLOCK_POSTINGS: usize = 4096;
/// A trace search reads several blocks in each of 700 indexes.
const SPAN_BLOCK_POSTINGS: usize = 2048;
/// A trace search looks up twenty traces in every object. Where a filter of about a megabyte can
/// answer for a whole object, it saves nearly all of those reads.
const FILTERED_TRACES_MAX: usize = 1_600_000;
/// A smaller part is asked for one trace at a time, so nobody would read its filter.
const FILTERED_PEERS_MAX: u64 = 16;

pub(super) struct IndexWriter {
    signal: Signal,
    pub part: Part,
    blocks: Vec<EncodedBlock>,
    postings: u64,
    pending: Vec<Posting>,
    /// `None` once it is known that there will be no filter.
    traces: Option<Vec<Key>>,
}

impl IndexWriter {
    pub fn new(signal: Signal, part: Part) -> Self {
        let (blocks, postings, pending) = Default::default();
        let traces = (signal == Signal::Spans && part.peers() <= FILTERED_PEERS_MAX).then(Vec::new);
        Self {
            signal,
            part,
            blocks,
            postings,
            pending,
            traces,
        }
    }

    /// Normalised postings, with all those of each key.
    pub fn append(&mut self, postings: &[Posting]) {
        let block_postings = match self.signal {
            Signal::Logs => BLOCK_POSTINGS,
            Signal::Spans => SPAN_BLOCK_POSTINGS,
        };
        for same in postings.chunk_by(|a, b| a.key == b.key) {
            self.pending.extend_from_slice(same);
            if self.pending.len() >= block_postings {
                self.close_block();
            }
            if let Some(traces) = self
                .traces
                .as_mut()
                .filter(|_| same[0].key.class() == KeyClass::Trace)
            {
                traces.push(same[0].key);
            }
        }
        self.traces
            .take_if(|traces| traces.len() > FILTERED_TRACES_MAX);
    }

    fn close_block(&mut self) {
        if let Some(first) = self.pending.first() {
            self.blocks.push(EncodedBlock {
                first_key: first.key,
                bytes: block::encode(&self.pending),
            });
            self.postings += self.pending.len() as u64;
            self.pending.clear();
        }
    }

    /// `None` if it has no postings.
    pub fn finish(mut self, services: &Names, times: &TimeRanges) -> Option<EncodedFile> {
        self.close_block();
        let description = Description {
            kind: Kind::Index,
            signal: self.signal,
            rows: Some(self.postings).filter(|&it| it > 0)?,
            times: times.clone(),
            part: self.part,
        };
        let contents = Contents {
            services: IndexServices(services.clone()),
            ..Contents::default()
        };
        let filter = self.traces.map(|it| Bloom::encode(it.into_iter()));
        Some(layout::write(self.blocks, filter, contents, description))
    }
}
