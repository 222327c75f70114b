//! A run as it travels: what the asking node sends of it, and what a peer makes of that.

use std::{hash::Hash, sync::Arc};

use arrow::array::RecordBatch;
use futures::future::try_join_all;
use stratum_model::TimeRange;
use tokio::sync::mpsc;

use super::{
    Output, Run, Scan,
    run::{RUN_GROUPS_MAX, extents},
    survey::Candidate,
    top::Leaders,
};
use crate::{
    error::{QueryError, Result},
    fan_out::{Done, GroupRows, Piece, REPLY_BYTES_MAX, Yield},
};

impl Run {
    /// The same for any query's run of these row groups.
    pub(super) fn block(&self) -> impl Hash + use<> {
        (self.candidates[0].file.object.unique, self.candidates[0].group / RUN_GROUPS_MAX)
    }

    /// Stands for its work: the bytes that it is sure to fetch, and one more for each row, since some pack to nothing.
    pub(super) fn weight(&self) -> usize {
        let to_filter = self.candidates.iter().flat_map(|candidate| extents(&self.scan, candidate, &[]));
        let bytes = if self.filters_first { to_filter.map(|extent| extent.length as usize).sum() } else { self.bytes };
        bytes + self.row_count() as usize
    }

    pub(super) fn to_piece(&self) -> Piece {
        let can_lead = self.leaders.as_ref().map_or(TimeRange::ALL, |leaders| leaders.window());
        // Every field is named, so that a new one cannot be left behind.
        let Self { scan: _, leaders: _, candidates, filters_first, bytes } = self;
        let rows =
            |Candidate { file: _, directory: _, group, rows, times, windows, has_other_outcomes }: &_| GroupRows {
                group: *group,
                rows: rows.clone(),
                times: *times,
                windows: windows.iter().map(|window| window.intersection(can_lead)).collect(),
                has_other_outcomes: *has_other_outcomes,
            };
        let file = candidates[0].file.clone();
        Piece { file, groups: candidates.iter().map(rows).collect(), filters_first: *filters_first, bytes: *bytes }
    }
}

impl Scan {
    /// Reads these pieces, and nothing else. `TooLarge` if they yield more than a reply may hold.
    pub async fn read_pieces<O: Output<Item = RecordBatch>>(&self, output: &O, pieces: Vec<Piece>) -> Result<Done> {
        let leaders = self.top.and_then(Leaders::new).map(Arc::new);
        let memory = self.query.reserve("yield");
        let read = async |piece| {
            let run = self.run_of(piece, leaders.clone()).await?;
            run.announce(output);
            let (sender, mut receiver) = mpsc::channel(1);
            let collect = async {
                let mut batches = Vec::new();
                while let Some(batch) = receiver.recv().await {
                    memory.try_grow(RecordBatch::get_array_memory_size(&batch))?;
                    if memory.size() > REPLY_BYTES_MAX {
                        return Err(QueryError::TooLarge("the parcel yields too much".to_owned()));
                    }
                    batches.push(batch);
                }
                Yield::of(&batches)
            };
            Ok::<_, QueryError>(tokio::try_join!(async move { output.deliver(run, &sender).await }, collect)?.1)
        };
        Ok(Done {
            yields: try_join_all(pieces.into_iter().map(read)).await?,
            leaders: leaders.map(|leaders| leaders.times()).unwrap_or_default(),
            files_read: self.query.files_read(),
            steps: self.steps.counts(),
        })
    }

    async fn run_of(&self, piece: Piece, leaders: Option<Arc<Leaders>>) -> Result<Run> {
        let Piece { file, groups, filters_first, bytes } = piece;
        if file.object.tenant != self.query.tenant {
            return Err(QueryError::Internal(format!("{} is another tenant's", file.object)));
        }
        let directory = self.query.resources.directories.data(&file, &self.query.reads).await?;
        let candidate = |GroupRows { group, rows, times, windows, has_other_outcomes }| {
            let (file, directory) = (file.clone(), directory.clone());
            Candidate { file, directory, group, rows, times, windows, has_other_outcomes }
        };
        Ok(Run {
            scan: self.clone(),
            leaders,
            candidates: groups.into_iter().map(candidate).collect(),
            filters_first,
            bytes,
        })
    }
}
