//! Encodes the row groups of a flush side by side, since its acks wait for the last.
//!
//! The rows are first cut into row groups, which takes little time. Each thread then takes the largest that is
//! left, until none is. The file has the same bytes however many threads there are.

use std::{
    cmp::Reverse,
    sync::{
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
};

use super::{FileWriter, StoredSegment, list};
use crate::{
    FormatError,
    rows::{RowRef, Source},
};

/// Calls a function on this thread, and at once on any others that it can spare. It returns when all have.
pub type Threads<'a> = &'a dyn Fn(&(dyn Fn() + Sync));

/// A row group that has yet to be encoded.
struct Cut<'p> {
    number: usize,
    places: &'p [RowRef],
    segments: Vec<StoredSegment>,
    weight: usize,
}

impl FileWriter {
    /// Takes all the rows of a new file. Each of the `runs` ends a row group. The order of the `late` rows starts again.
    pub fn append_all<'p>(
        &mut self,
        sources: &[&Source],
        runs: impl IntoIterator<Item = &'p [RowRef]>,
        late: &'p [RowRef],
        threads: Threads,
    ) -> Result<(), FormatError> {
        let mut cuts = Vec::new();
        for run in runs {
            self.cut(sources, run, &mut cuts);
        }
        self.first_late_group = (!late.is_empty()).then_some(cuts.len());
        self.cut(sources, late, &mut cuts);
        cuts.sort_by_key(|it| Reverse(it.weight));

        let (schema, purpose, next) = (&self.schema, self.purpose, AtomicUsize::new(0));
        let encode = || {
            let (mut own, mut numbers) = (Self::new(schema.clone(), purpose), Vec::new());
            while let Some(cut) = cuts.get(next.fetch_add(1, Relaxed)) {
                (own.open_segments, own.open_weight) = (cut.segments.clone(), cut.weight);
                own.open_group.append(sources, cut.places);
                own.close_group()?;
                numbers.push(cut.number);
            }
            Ok::<_, FormatError>((own, numbers))
        };
        let (done, outcomes) = mpsc::channel();
        threads(&|| _ = done.send(encode()));

        let mut encoded = Vec::new();
        for outcome in outcomes.try_iter() {
            let (other, numbers) = outcome?;
            self.group_bytes = self.group_bytes.max(other.group_bytes);
            self.key_counts.add_all(&other.key_counts);
            for (keys, listed) in other.residual_keys.into_iter().zip(&mut self.residual_keys) {
                list(keys.into_iter(), listed);
            }
            let groups = other.groups.into_iter().zip(other.chunks).zip(other.blooms);
            encoded.extend(numbers.into_iter().zip(groups));
        }
        if encoded.len() != cuts.len() {
            return Err(FormatError::Encode("a thread was stopped".into()));
        }
        encoded.sort_by_key(|it| it.0);
        for (_, ((group, chunks), bloom)) in encoded {
            self.push_group(group, chunks, bloom);
        }
        Ok(())
    }

    fn cut<'p>(&mut self, sources: &[&Source], mut rest: &'p [RowRef], cuts: &mut Vec<Cut<'p>>) {
        while !rest.is_empty() {
            let places;
            (places, rest) = rest.split_at(self.admit(sources, rest));
            cuts.push(Cut {
                number: cuts.len(),
                places,
                segments: std::mem::take(&mut self.open_segments),
                weight: std::mem::take(&mut self.open_weight),
            });
        }
    }
}
