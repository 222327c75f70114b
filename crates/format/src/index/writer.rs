//! Writes postings that are already in order as one index object.

use stratum_model::{Kind, Part, Signal, TimeRanges};

use super::{block, footer::Contents, posting::Posting};
use crate::{
    Bloom, EncodedFile, Key, KeyClass,
    encoded::{Blocks, Description},
    names::Names,
};

/// About 16 kB: read and searched in far less time than a request takes, and 2,500 of them make a
/// 40 kB footer.
const BLOCK_POSTINGS: usize = 4096;
/// A trace search looks up twenty traces in every object. Where a filter of about a megabyte can
/// answer for a whole object, it saves nearly all of those reads.
const FILTERED_TRACES_MAX: usize = 1_600_000;
/// A smaller part is asked for one trace at a time, so nobody would read its filter.
const FILTERED_PEERS_MAX: u64 = 16;

pub(super) struct IndexWriter {
    signal: Signal,
    pub part: Part,
    blocks: Blocks,
    contents: Contents,
    postings: u64,
    pending: Vec<Posting>,
    /// `None` once it is known that there will be no filter.
    traces: Option<Vec<Key>>,
}

impl IndexWriter {
    pub fn new(signal: Signal, part: Part) -> Self {
        let (blocks, contents, postings, pending) = Default::default();
        let traces = (signal == Signal::Spans && part.peers() <= FILTERED_PEERS_MAX).then(Vec::new);
        Self {
            signal,
            part,
            blocks,
            contents,
            postings,
            pending,
            traces,
        }
    }

    /// Normalised postings, with all those of each key.
    pub fn append(&mut self, postings: &[Posting]) {
        for same in postings.chunk_by(|a, b| a.key == b.key) {
            self.pending.extend_from_slice(same);
            if self.pending.len() >= BLOCK_POSTINGS {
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
            self.contents
                .blocks
                .push((first.key.0, self.blocks.push(&block::encode(&self.pending))));
            self.postings += self.pending.len() as u64;
            self.pending.clear();
        }
    }

    /// `None` if it has no postings.
    pub fn finish(mut self, services: &Names, times: &TimeRanges) -> Option<EncodedFile> {
        self.close_block();
        self.contents.trace_filter = self
            .traces
            .map(|traces| self.blocks.push(&Bloom::encode(traces.into_iter())));
        self.contents.services = services.clone();
        let Self {
            signal,
            part,
            postings: rows,
            ..
        } = self;
        let description = Description {
            kind: Kind::Index,
            signal,
            rows,
            times: times.clone(),
            part,
        };
        (rows > 0).then(|| self.blocks.finish(&self.contents, description))
    }
}
