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

use super::{Columns, Morsel, Output, Scan, TraceBloom};
use crate::error::Result;

/// In a set that is just growing.
const MEMORY_PER_TRACE: usize = 64;

impl Scan {
    /// A scan that may leave out the rows whose traces `other` does not find.
    pub fn runtime_filtered_by(self, other: Scan) -> Self {
        Self {
            runtime_filter: Some(Arc::new(other)),
            ..self
        }
    }

    /// Runs the runtime filter, if there is one, and filters by what it finds.
    pub(super) async fn runtime_filtered(mut self) -> Result<Self> {
        let Some(runtime_filter) = self.runtime_filter.take() else {
            return Ok(self);
        };
        let mut traces = HashSet::with_hasher(ahash::RandomState::new());
        let memory = self.query.reserve("runtime_filter");
        let mut found = runtime_filter.run(Arc::new(TraceIds));
        while let Some(ids) = found.try_next().await? {
            traces.extend(ids);
            if traces.len() > TraceBloom::COUNT_MAX
                || memory.try_resize(traces.len() * MEMORY_PER_TRACE).is_err()
            {
                return Ok(self);
            }
        }
        self.steps.traces_from_join.add(traces.len());
        let rough = Arc::new(TraceBloom::of(traces.iter().copied()));
        let filter = self
            .filter
            .looking_up(traces.into_iter().map(Key::of_trace));
        Ok(Self {
            filter: Arc::new(filter.among(rough)),
            ..self
        })
    }

    /// As `runtime_filtered`, by the traces that the asking node found.
    pub fn among(self, traces: Arc<TraceBloom>) -> Self {
        Self {
            filter: Arc::new(self.filter.as_ref().clone().among(traces)),
            ..self
        }
    }
}

struct TraceIds;

impl Output for TraceIds {
    type Item = Vec<TraceId>;

    fn columns(&self) -> &[Column] {
        &[Column::Fixed(Fixed::TraceId)]
    }

    async fn deliver(&self, morsel: Morsel, results: &mpsc::Sender<Self::Item>) -> Result<()> {
        morsel
            .send_each(self.columns(), results, |rows| {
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
