//! What one segment gives a query: its rows by class, and an example of each class.

use std::sync::Arc;

use stratum_model::Digest;
use stratum_summary::{Arena, DurationBucket, FieldValue, Label, Series};

use super::{
    classes::{BucketClass, Stream},
    patterns::Content,
};
use crate::{
    AggregateCache, Result, Threshold,
    aggregate::{
        Cached,
        histogram::{Rounded, write_state},
    },
};

/// More take nearly as long to add as to work out.
const CACHED_ROWS_MAX: Threshold = Threshold::new(32_768);

#[derive(Default)]
pub(super) struct Sums {
    pub streams: Vec<Stream>,
    /// What is known of a log's body.
    pub bodies: Vec<Content>,
    pub attributes: Vec<Label>,
    pub rows: Vec<Sum>,
    /// For each of those, if the query has percentiles: its durations, as their state.
    pub durations: Arena<u8>,
}

/// How many rows have one combination of classes.
pub(super) struct Sum {
    pub stream: u32,
    pub body: u32,
    pub attributes: u32,
    pub ticks: u32,
    /// The first that only a percentile could tell from theirs.
    pub bucket: DurationBucket,
    pub rows: i64,
}

stratum_wire::message!(Sums { 1 streams, 2 bodies, 3 attributes, 4 rows, 5 durations });
stratum_wire::message!(Sum { 1 stream, 2 body, 3 attributes, 4 ticks, 5 bucket, 6 rows });

impl Sums {
    /// With `buckets`, the contents are classes of durations, and else of bodies.
    pub fn push(&mut self, series: &Series, buckets: Option<&[BucketClass]>, by_duration: bool) {
        let sum = |body, bucket, rows| Sum {
            stream: series.stream,
            attributes: series.attributes,
            ticks: series.tick,
            body,
            bucket,
            rows,
        };
        let Some(buckets) = buckets else {
            let of_body = |(body, rows)| sum(body, DurationBucket::default(), rows);
            return self.rows.extend(series.contents().map(of_body));
        };
        let counts = series.contents().map(|it| (buckets[it.0 as usize], it.1));
        let mut counts = counts.peekable();
        while let Some(&(BucketClass { alike, .. }, _)) = counts.peek() {
            let mut rows = 0;
            let own = std::iter::from_fn(|| counts.next_if(|it| it.0.alike == alike));
            let own = own.inspect(|it| rows += it.1);
            let own = own.map(|(bucket, rows)| (Rounded::Bucket(bucket.own), rows as u64));
            match by_duration {
                true => _ = self.durations.push_with(|state| write_state(own, state)),
                false => own.for_each(drop),
            }
            self.rows.push(sum(0, alike, rows));
        }
    }

    pub fn remember(self: Arc<Self>, cache: &AggregateCache, key: Digest) -> Result<Arc<Self>> {
        match self.rows.len() <= CACHED_ROWS_MAX.get() {
            true => cache.insert(key, self),
            false => Ok(self),
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.rows.shrink_to_fit();
        self.durations.shrink_to_fit();
    }
}

impl Cached for Arc<Sums> {
    fn memory_bytes(&self) -> usize {
        let of_value = |value: &FieldValue| match value {
            FieldValue::Text(text) => 48 + text.len(),
            _ => size_of::<FieldValue>(),
        };
        let values = (self.streams.iter().flat_map(|it| &it.1))
            .chain(self.attributes.iter().flat_map(|it| &it.values))
            .chain(self.bodies.iter().flat_map(|it| &it.pattern));
        let examples = self.streams.len() + self.attributes.len() + self.bodies.len();
        values.map(of_value).sum::<usize>()
            + examples * 128
            + size_of_val(&self.rows[..])
            + self.durations.memory_bytes()
    }
}
