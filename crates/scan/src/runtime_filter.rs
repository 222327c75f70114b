//! A join on `trace_id`: the traces of its small side, as a filter on its large side.
//!
//! The join still tests every row, so this only saves work, and can be given up at any point. A few
//! traces are found through the index; many are at least tested as bytes, on every node, before
//! anything else of a row is decoded.

use std::{collections::HashSet, sync::Arc};

use arrow::array::AsArray;
use futures::TryStreamExt;
use stratum_format::{Column, Fixed, Key};
use stratum_model::TraceId;
use tokio::sync::mpsc;

use crate::error::Result;
use crate::{Columns, Morsel, Reducer, Scan, TraceBloom, pruner::Candidate};

/// In a set that is just growing.
const MEMORY_PER_TRACE: usize = 64;

impl Scan {
    /// Runs the other side of the join, if there is one, and filters by what it finds.
    pub(crate) async fn runtime_filtered(self) -> Result<Self> {
        let Some(other) = self.request.joined_to.as_deref().cloned() else {
            return Ok(self);
        };
        let other = Scan::new(self.query.clone(), other, Arc::default())?;
        let mut traces = HashSet::with_hasher(ahash::RandomState::new());
        let memory = self.query.reserve("runtime_filter");
        let mut found = other.run(Arc::new(TraceIds));
        while let Some(ids) = found.try_next().await? {
            traces.extend(ids);
            if traces.len() > TraceBloom::COUNT_MAX
                || memory.try_resize(traces.len() * MEMORY_PER_TRACE).is_err()
            {
                return Ok(self);
            }
        }
        self.counters.traces_from_join.add(traces.len());
        let bloom = Arc::new(TraceBloom::of(traces.iter().copied()));
        let filter = self
            .filter
            .looking_up(traces.into_iter().map(Key::of_trace));
        Ok(Self {
            filter: Arc::new(filter.among(bloom)),
            ..self
        })
    }

    /// The traces that the other side of its join has, once a running scan has found them.
    pub fn traces_from_join(&self) -> Option<&Arc<TraceBloom>> {
        self.filter.trace_bloom.as_ref()
    }

    /// For a peer: filters by the traces that the asking node found.
    pub fn among(self, traces: Arc<TraceBloom>) -> Self {
        Self {
            filter: Arc::new(self.filter.as_ref().clone().among(traces)),
            ..self
        }
    }
}

struct TraceIds;

impl Reducer for TraceIds {
    type Item = Vec<TraceId>;

    fn columns(&self, _: &Candidate) -> &[Column] {
        &[Column::Fixed(Fixed::TraceId)]
    }

    async fn deliver(&self, morsel: &Morsel, results: &mpsc::Sender<Self::Item>) -> Result<()> {
        morsel
            .send_each(&[Column::Fixed(Fixed::TraceId)], results, |_, rows| {
                let ids = rows.column(&Column::Fixed(Fixed::TraceId))?;
                Ok(ids
                    .as_fixed_size_binary()
                    .iter()
                    .flatten()
                    .filter_map(TraceId::from_bytes)
                    .collect())
            })
            .await
    }
}
