//! Makes a list again when both its copies are lost. It held nothing that cannot be read from the
//! footers of the segments beneath it.
//!
//! Those segments are among the objects that nothing else lists, and the list's entry tells their
//! kind, and the ranges of their ids and names. A few others may fit that too, such as the inputs of
//! a merge that could not be deleted. To take them does no harm, since every segment tells the truth
//! (`rebuild`). No sweep deletes any of them meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream};

use super::{
    IdIndex, SegmentName,
    listing::slice_after,
    lists::locate,
    objects::{Result, within},
    rebuild::{SEGMENTS_AT_ONCE_MAX, copies_by_name, describe},
    segment::Segment,
    troubles::MERGE_TIMEOUT,
};

/// For one object's footer, from either copy.
const FOOTER_TIMEOUT: Duration = Duration::from_secs(5);

/// The search for the segments of a lost list.
pub(super) struct Relisting {
    pub list: Segment,
    pub found: BTreeMap<SegmentName, Segment>,
    /// The last name that it has looked at.
    after: Option<SegmentName>,
}

impl Relisting {
    pub fn of(list: Segment) -> Self {
        Self {
            list,
            found: BTreeMap::new(),
            after: None,
        }
    }

    /// Looks through one more slice of the listing. Returns whether that was the last. A segment
    /// that gives only errors is waited for as long as a merge would, since one that is left out is
    /// then swept away. Other lists are not waited for.
    pub async fn advance(&mut self, index: &IdIndex) -> Result<bool> {
        let (reader, troubles) = (&index.reader, &index.reader.troubles);
        let (slices, end) = slice_after(index, self.after).await?;
        let mut objects = copies_by_name(reader.stores(), slices);
        objects.retain(|&name, _| {
            (self.list.may_list(name) && !self.found.contains_key(&name))
                && !troubles.has_failed_for(name, MERGE_TIMEOUT)
        });
        let names = BTreeSet::from_iter(objects.keys().copied());
        for listed in locate(reader, &index.manifest(), names).await?.found {
            objects.remove(&listed.name);
        }
        let reads = Vec::from_iter(objects.iter().map(|(&name, copies)| {
            async move {
                let described = within(FOOTER_TIMEOUT, describe(name, copies)).await;
                match &described {
                    Ok(_) => troubles.remove(name),
                    Err(_) if name.is_for_list() => return Ok(None),
                    Err(error) => {
                        let bucket_answers =
                            !error.is_unanswered() && reader.does_bucket_answer().await;
                        troubles.note_failure(name, 0, bucket_answers, error);
                        troubles.note_no_list(name);
                    }
                }
                described
            }
            .boxed()
        }));
        let mut reads = stream::iter(reads).buffered(SEGMENTS_AT_ONCE_MAX);
        let mut outcome = Ok(());
        while let Some(described) = reads.next().await {
            match described {
                Ok(Some(it)) if self.list.encloses(&it) && it.list.is_none() && !it.is_legacy() => {
                    self.found.insert(it.name, it);
                }
                Ok(_) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome?;
        self.after = end;
        Ok(end.is_none())
    }
}
