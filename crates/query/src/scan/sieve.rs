//! A join on `trace_id`: the traces of its small side, as a filter on its large side.
//!
//! The join still tests every row, so this only saves work, and can be given up at any point. A few traces are found
//! through the index; many are at least compared as bytes, before anything else of a row is decoded.

use std::sync::Arc;

use arrow::array::AsArray;
use futures::TryStreamExt;
use stratum_format::{Column, Fixed};
use stratum_model::TraceId;
use tokio::sync::mpsc;

use super::{Columns, Output, Run, Scan, filter::Traces};
use crate::error::Result;

/// 16 MB of ids.
const TRACES_MAX: usize = 500_000;

impl Scan {
    /// A scan that may leave out the rows whose traces `other` does not find.
    pub fn sieved_by(self, other: Scan) -> Self {
        Self { sieve: Some(Arc::new(other)), ..self }
    }

    /// Runs the sieve, if there is one, and filters by what it finds.
    pub(super) async fn sieved(mut self) -> Result<Self> {
        let Some(sieve) = self.sieve.take() else { return Ok(self) };
        let mut traces = Traces::default();
        let mut found = sieve.run(Arc::new(TraceIds));
        while let Some(ids) = found.try_next().await? {
            traces.extend(ids);
            if traces.len() > TRACES_MAX {
                return Ok(self);
            }
        }
        self.steps.traces_from_join.add(traces.len());
        // A peer would not know the traces, so what is left stays on this node.
        Ok(Self { filter: Arc::new(self.filter.of_traces(traces)), name: None, ..self })
    }
}

struct TraceIds;

impl Output for TraceIds {
    type Item = Vec<TraceId>;

    fn columns(&self) -> &[Column] {
        &[Column::Fixed(Fixed::TraceId)]
    }

    async fn deliver(&self, run: Run, results: &mpsc::Sender<Self::Item>) -> Result<()> {
        run.send_each(self.columns(), results, |rows| {
            let ids = rows.column(&Column::Fixed(Fixed::TraceId))?;
            Ok(ids.as_fixed_size_binary().iter().flatten().filter_map(TraceId::from_bytes).collect())
        })
        .await
    }
}
