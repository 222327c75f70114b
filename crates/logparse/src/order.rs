//! Keeps the order of lines that have one time, by storing them a nanosecond apart.

use std::mem;

use ahash::HashMap;
use stratum_model::Nanos;

/// A time that returns after twice as many others counts from its start again. That is 18 hours of
/// whole seconds, or a minute of a busy file's milliseconds.
const TIMES_MAX: usize = 1 << 16;
/// Likewise for a time to the nanosecond, as a container's runtime states. Only its neighbours share it,
/// and a follower has an [`Order`] for each of hundreds of such files.
const EXACT_TIMES_MAX: usize = 1 << 10;

#[derive(Default)]
pub struct Order {
    /// How many lines have had each time. When the first is full it becomes the second.
    lines: [HashMap<Nanos, Nanos>; 2],
    lines_of_exact_times: [HashMap<Nanos, Nanos>; 2],
}

impl Order {
    pub fn next(&mut self, time: Nanos) -> Nanos {
        let ([recent, older], times_max) = match time % 1000 {
            0 => (&mut self.lines, TIMES_MAX),
            _ => (&mut self.lines_of_exact_times, EXACT_TIMES_MAX),
        };
        if recent.len() >= times_max {
            mem::swap(recent, older);
            recent.clear();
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
    #[should_panic(expected = "it takes over a megabyte")]
    fn known_issue_a_busy_files_milliseconds_take_megabytes() {
        let mut order = Order::default();
        for time in (0..70_000).map(|it| it * 1_000_000) {
            order.next(time);
        }
        let times: usize = order.lines.iter().map(HashMap::capacity).sum();
        assert!(
            times * size_of::<[Nanos; 2]>() < 1 << 20,
            "it takes over a megabyte"
        );
    }

    /// Each file has its own.
    #[test]
    #[should_panic(expected = "the files interleave")]
    fn known_issue_lines_of_one_time_in_two_generations_interleave() {
        let file = |mut order: Order| [order.next(1000), order.next(1000)];
        let times = [file(Order::default()), file(Order::default())].concat();
        assert!(times.is_sorted(), "the files interleave");
    }
}
