//! Tiny flushed files, read dozens to a task, a turn and a partial aggregate, any of which costs more than one's rows.
//!
//! They never go to a peer: this node has their bytes already, from when it opened them.

use std::sync::Arc;

use futures::future::try_join_all;
use stratum_model::Entry;
use tokio::sync::mpsc;

use super::{
    Output, Run,
    survey::{Candidate, Survey},
};
use crate::{directories::is_tiny, error::Result};

/// Fewer tiny files are read like any others.
const FILES_MIN: usize = 32;
/// A sheaf ends at one file in this many, chosen by its name. So each query makes much the same sheaves, whatever its
/// first and last file, and finds their aggregates remembered.
const FILES_MEAN: u64 = 64;
const FILES_MAX: usize = 128;

pub(super) struct Sheaf(Vec<Arc<Entry>>);

impl Sheaf {
    /// Takes the tiny ones out of `files`, which are in the order of their commits.
    pub fn gather(files: &mut Vec<Arc<Entry>>) -> Vec<Self> {
        if files.iter().filter(|file| is_tiny(file)).nth(FILES_MIN - 1).is_none() {
            return Vec::new();
        }
        let mut sheaves: Vec<Self> = Vec::new();
        for file in files.extract_if(.., |file| is_tiny(file)) {
            match sheaves.last_mut() {
                Some(Self(open)) if open.len() < FILES_MAX && file.object.unique % FILES_MEAN != 0 => open.push(file),
                _ => sheaves.push(Self(vec![file])),
            }
        }
        sheaves
    }

    /// The most that it fetches.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|file| file.bytes as usize).sum()
    }

    pub async fn deliver<O: Output>(self, survey: &Survey, output: &O, results: &mpsc::Sender<O::Item>) -> Result<()> {
        let scan = &survey.scan;
        let opened = try_join_all(self.0.iter().map(|file| survey.readable_candidates(file))).await?;
        // A partial answer goes without a run that fails, and must not lose a whole sheaf to one file.
        let runs: Vec<Vec<_>> = if scan.query.partial_at.is_some() {
            opened
        } else {
            <[_; 2]>::from(opened.into_iter().flatten().partition::<Vec<_>, _>(Candidate::is_cut)).into()
        };
        let deliver = |candidates| {
            let run = Run { scan: scan.clone(), leaders: None, candidates, filters_first: false, bytes: self.bytes() };
            run.announce(output);
            run.deliver(output, results)
        };
        try_join_all(runs.into_iter().filter(|run| !run.is_empty()).map(deliver)).await.map(drop)
    }
}
