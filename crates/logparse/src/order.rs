//! Keeps the order of lines that have one time, by storing them a nanosecond apart.

use std::mem;

use ahash::HashMap;
use itertools::Itertools;
use stratum_model::Nanos;

/// A time that returns after twice as many others counts from its start again. That is 18 hours of
/// whole seconds, or a minute of a busy file's milliseconds.
const TIMES_MAX: usize = 1 << 16;
/// Likewise for a time to the nanosecond, as a container's runtime states. Only its neighbours share it.
/// No share of [`SHARED_TIMES_MAX`] is smaller.
const EXACT_TIMES_MAX: usize = 1 << 10;
/// For all the files of a follower together, for which that is about 18 MB. Four files have all of [`TIMES_MAX`].
const SHARED_TIMES_MAX: usize = 1 << 18;

pub struct Order {
    /// How many lines have had each time. When the first is full it becomes the second.
    lines: [HashMap<Nanos, Nanos>; 2],
    lines_of_exact_times: [HashMap<Nanos, Nanos>; 2],
    times_max: usize,
}

impl Default for Order {
    fn default() -> Self {
        Self {
            lines: Default::default(),
            lines_of_exact_times: Default::default(),
            times_max: TIMES_MAX,
        }
    }
}

impl Order {
    /// Forgets the earliest times that exceed its share.
    pub fn share_among(&mut self, sources: usize) {
        self.times_max = (SHARED_TIMES_MAX / sources.max(1)).clamp(EXACT_TIMES_MAX, TIMES_MAX);
        // With slack, since the number of a follower's files changes all the time.
        for table in self
            .lines
            .iter_mut()
            .filter(|it| it.len() > 2 * self.times_max)
        {
            *table = table.drain().k_largest(self.times_max).collect();
        }
    }

    pub fn next(&mut self, time: Nanos) -> Nanos {
        let ([recent, older], times_max) = match time % 1000 {
            0 => (&mut self.lines, self.times_max),
            _ => (&mut self.lines_of_exact_times, EXACT_TIMES_MAX),
        };
        if recent.len() >= times_max {
            *older = mem::take(recent);
        }
        let lines = (recent.entry(time)).or_insert_with(|| older.get(&time).copied().unwrap_or(0));
        time.saturating_add(mem::replace(lines, *lines + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_times_to_the_nanosecond_are_remembered() {
        let mut order = Order::default();
        for time in (0..70_000).map(|it| it * 1_000_003) {
            assert_eq!([order.next(time), order.next(time)], [time, time + 1]);
        }
        let tables = order.lines.iter().chain(&order.lines_of_exact_times);
        assert!(tables.map(HashMap::capacity).sum::<usize>() < 5000);
    }

    #[test]
    fn each_of_hundreds_of_busy_files_keeps_its_latest_times_in_kilobytes() {
        let mut order = Order::default();
        for (files, times) in [
            (1, 0..70_000),
            (300, 70_000..70_001),
            (300, 70_001..140_000),
        ] {
            order.share_among(files);
            for time in times.map(|it| it * 1_000_000) {
                assert_eq!(order.next(time), time);
                assert!(time == 0 || order.next(time - 1_000_000) == time - 1_000_000 + 1);
            }
            let times: usize = order.lines.iter().map(HashMap::capacity).sum();
            assert!(files == 1 || times * size_of::<[Nanos; 2]>() < 100 << 10);
        }
    }

    #[test]
    fn each_file_orders_only_its_own_lines() {
        let file = |mut order: Order| [order.next(1000), order.next(1000)];
        let times = [file(Order::default()), file(Order::default())].concat();
        assert_eq!(times, [1000, 1001, 1000, 1001]);
    }
}
