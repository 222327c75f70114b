//! A histogram's time buckets, as a dictionary in place of the rows' times.
//!
//! Rows are in order of time, so a row group has few buckets, and a dense one mostly one. Its rows
//! can then be counted by their codes, and with one bucket its times need not even be fetched.

use std::{collections::HashMap, sync::Arc};

use arrow::array::{ArrayRef, DictionaryArray, Int32Array, TimestampNanosecondArray};
use itertools::Itertools;
use stratum_format::Fixed;
use stratum_model::{Nanos, TimeRange};
use stratum_plan::{Output, Scalar};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Buckets {
    width: Nanos,
    origin: Nanos,
}

impl Buckets {
    /// `None` unless the output reads times, and only as buckets of one kind.
    pub fn of(output: &Output) -> Option<Self> {
        let leaves = output.scalars().flat_map(Scalar::leaves);
        let mut uses = leaves.filter_map(|leaf| match *leaf {
            Scalar::TimeBucket { width, origin } => Some(Some(Self { width, origin })),
            _ => leaf.is(Fixed::Time).then_some(None),
        });
        uses.all_equal_value().ok()?
    }

    /// The start of the bucket that holds a time.
    pub fn start(width: Nanos, origin: Nanos, time: Nanos) -> Nanos {
        time.wrapping_sub(time.wrapping_sub(origin).rem_euclid(width))
    }

    /// The bucket that holds a time.
    pub fn around(self, time: Nanos) -> TimeRange {
        let min = Self::start(self.width, self.origin, time);
        let max = min.saturating_add(self.width - 1);
        TimeRange { min, max }
    }

    /// Whether all these times are in one bucket.
    pub fn holds(self, times: TimeRange) -> bool {
        let [first, last] =
            [times.min, times.max].map(|it| Self::start(self.width, self.origin, it));
        first == last
    }

    /// For each time, one that is in the same bucket.
    pub fn coded(self, times: &[Nanos]) -> ArrayRef {
        let (mut examples, mut known) = (Vec::new(), HashMap::new());
        let (mut current, mut code) = (TimeRange::EMPTY, 0);
        let codes = Int32Array::from_iter_values(times.iter().map(|&time| {
            if !current.contains(time) {
                current = self.around(time);
                code = *known.entry(current.min).or_insert_with(|| {
                    examples.push(time);
                    examples.len() as i32 - 1
                });
            }
            code
        }));
        dictionary(codes, examples)
    }

    /// The same for so many rows whose bucket holds `time`.
    pub fn constant(time: Nanos, rows: usize) -> ArrayRef {
        dictionary(Int32Array::from_value(0, rows), vec![time])
    }
}

fn dictionary(codes: Int32Array, times: Vec<Nanos>) -> ArrayRef {
    let times = TimestampNanosecondArray::from(times).with_timezone("UTC");
    Arc::new(DictionaryArray::new(codes, Arc::new(times)))
}
