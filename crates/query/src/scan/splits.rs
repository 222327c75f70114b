//! A morsel as it travels: what the asking node sends of it, and what a peer makes of that.

use std::{hash::Hash, sync::Arc};

use arrow::array::RecordBatch;
use futures::future::try_join_all;
use stratum_model::TimeRange;
use tokio::sync::mpsc;

use super::{
    Morsel, Output, Scan,
    morsel::{MORSEL_GROUPS_MAX, extents},
    pruner::Candidate,
    top_k::TopK,
};
use crate::{
    error::{QueryError, Result},
    fan_out::{Done, GroupRows, REPLY_BYTES_MAX, Split, Yield},
};

impl Morsel {
    /// The same for any query's morsel of these row groups.
    pub(super) fn block(&self) -> impl Hash + use<> {
        (
            self.candidates[0].file.object.unique,
            self.candidates[0].group / MORSEL_GROUPS_MAX,
        )
    }

    /// Stands for its work: the bytes that it is sure to fetch, and one more for each row, since
    /// some pack to nothing.
    pub(super) fn weight(&self) -> usize {
        let to_filter = self
            .candidates
            .iter()
            .flat_map(|candidate| extents(&self.scan, candidate, &[]));
        let bytes = if self.filters_first {
            to_filter.map(|extent| extent.length as usize).sum()
        } else {
            self.bytes
        };
        bytes + self.row_count() as usize
    }

    pub(super) fn to_split(&self) -> Split {
        let can_lead = self
            .top_k
            .as_ref()
            .map_or(TimeRange::ALL, |top_k| top_k.window());
        // Every field is named, so that a new one cannot be left behind.
        let Self {
            scan: _,
            top_k: _,
            candidates,
            filters_first,
            bytes,
        } = self;
        let rows = |Candidate {
                        file: _,
                        footer: _,
                        group,
                        rows,
                        times,
                        windows,
                        has_other_severities,
                    }: &_| GroupRows {
            group: *group,
            rows: rows.clone(),
            times: *times,
            windows: windows
                .iter()
                .map(|window| window.intersection(can_lead))
                .collect(),
            has_other_severities: *has_other_severities,
        };
        let file = candidates[0].file.clone();
        Split {
            file,
            groups: candidates.iter().map(rows).collect(),
            filters_first: *filters_first,
            bytes: *bytes,
        }
    }
}

impl Scan {
    /// Reads these splits, and nothing else. `TooLarge` if they yield more than a reply may hold.
    pub async fn read_splits<O: Output<Item = RecordBatch>>(
        &self,
        output: &O,
        splits: Vec<Split>,
    ) -> Result<Done> {
        let top_k = self.top.and_then(TopK::new).map(Arc::new);
        let memory = self.query.reserve("yield");
        let read = async |split| {
            let morsel = self.morsel_of(split, top_k.clone()).await?;
            morsel.announce(output);
            let (sender, mut receiver) = mpsc::channel(1);
            let collect = async {
                let mut batches = Vec::new();
                while let Some(batch) = receiver.recv().await {
                    memory.try_grow(RecordBatch::get_array_memory_size(&batch))?;
                    if memory.size() > REPLY_BYTES_MAX {
                        return Err(QueryError::TooLarge("the task yields too much".to_owned()));
                    }
                    batches.push(batch);
                }
                Yield::of(&batches)
            };
            Ok::<_, QueryError>(
                tokio::try_join!(
                    async move { output.deliver(morsel, &sender).await },
                    collect
                )?
                .1,
            )
        };
        Ok(Done {
            yields: try_join_all(splits.into_iter().map(read)).await?,
            top_k: top_k.map(|top_k| top_k.times()).unwrap_or_default(),
            files_read: self.query.files_read(),
            steps: self.steps.counts(),
        })
    }

    async fn morsel_of(&self, split: Split, top_k: Option<Arc<TopK>>) -> Result<Morsel> {
        let Split {
            file,
            groups,
            filters_first,
            bytes,
        } = split;
        if file.object.tenant != self.query.tenant {
            return Err(QueryError::Internal(format!(
                "{} is another tenant's",
                file.object
            )));
        }
        let footer = self
            .query
            .resources
            .footers
            .data(&file, &self.query.reads)
            .await?;
        let candidate = |GroupRows {
                             group,
                             rows,
                             times,
                             windows,
                             has_other_severities,
                         }| {
            let (file, footer) = (file.clone(), footer.clone());
            Candidate {
                file,
                footer,
                group,
                rows,
                times,
                windows,
                has_other_severities,
            }
        };
        Ok(Morsel {
            scan: self.clone(),
            top_k,
            candidates: groups.into_iter().map(candidate).collect(),
            filters_first,
            bytes,
        })
    }
}
