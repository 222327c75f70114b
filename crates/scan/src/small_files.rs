//! Tiny flushed files, read dozens to a morsel, a CPU permit and a partial aggregate, any of which
//! costs more than one's rows.
//!
//! They never go to a peer: this node has their bytes already, from when it opened them.

use std::sync::Arc;

use futures::future::try_join_all;
use stratum_model::Entry;
use tokio::sync::mpsc;

use crate::{
    Morsel, Reducer, Step, Threshold,
    pruner::{Candidate, Pruner},
};
use crate::{error::Result, footer_cache::is_tiny};

/// Fewer tiny files are read like any others.
const FILES_MIN: Threshold = Threshold::new(32);
/// A file batch ends at one file in this many, chosen by its name. So each query makes much the
/// same file batches, whatever its first and last file, and finds their aggregates cached.
const FILES_MEAN: u64 = 64;
const FILES_MAX: Threshold = Threshold::new(128);

pub(crate) struct FileBatch(Vec<Arc<Entry>>);

impl FileBatch {
    /// Takes the tiny ones out of `files`, which are in the order of their commits.
    pub fn gather(files: &mut Vec<Arc<Entry>>) -> Vec<Self> {
        if files
            .iter()
            .filter(|file| is_tiny(file))
            .nth(FILES_MIN.get() - 1)
            .is_none()
        {
            return Vec::new();
        }
        let mut file_batches: Vec<Self> = Vec::new();
        for file in files.extract_if(.., |file| is_tiny(file)) {
            match file_batches.last_mut() {
                Some(Self(open))
                    if open.len() < FILES_MAX.get() && file.object.unique % FILES_MEAN != 0 =>
                {
                    open.push(file)
                }
                _ => file_batches.push(Self(vec![file])),
            }
        }
        file_batches
    }

    /// The most that it fetches.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|file| file.bytes as usize).sum()
    }

    pub async fn deliver<O: Reducer>(
        self,
        pruner: &Pruner,
        output: &O,
        results: &mpsc::Sender<O::Item>,
    ) -> Result<()> {
        let scan = &pruner.scan;
        let opened = try_join_all(
            self.0
                .iter()
                .map(|file| pruner.placement.open_here(pruner.list(file.clone(), true))),
        )
        .await?;
        // A partial answer goes without a morsel that fails, and must not lose a whole file batch
        // to one file.
        let morsels: Vec<Vec<_>> = if scan.query.partial_at.is_some() {
            opened
        } else {
            <[_; 2]>::from(
                opened
                    .into_iter()
                    .flatten()
                    .partition::<Vec<_>, _>(Candidate::is_cut),
            )
            .into()
        };
        let deliver = |candidates| {
            let mut morsel = Morsel::new(scan, None, candidates, Step::Whole, self.bytes());
            morsel.announce(output);
            morsel.deliver(output, results)
        };
        try_join_all(
            morsels
                .into_iter()
                .filter(|morsel| !morsel.is_empty())
                .map(deliver),
        )
        .await
        .map(drop)
    }
}
