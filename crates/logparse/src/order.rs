//! Keeps the order of lines that have one time, by storing them a nanosecond apart.

use std::mem;

use ahash::HashMap;
use stratum_model::Nanos;

/// A time that returns after twice as many others counts from its start again. That is 18 hours of
/// whole seconds, or a minute of a busy file's milliseconds.
const TIMES_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Order {
    /// How many lines have had each time. When the first is full it becomes the second.
    lines: [HashMap<Nanos, Nanos>; 2],
}

impl Order {
    pub fn next(&mut self, time: Nanos) -> Nanos {
        let [recent, older] = &mut self.lines;
        if recent.len() >= TIMES_MAX {
            mem::swap(recent, older);
            recent.clear();
        }
        let lines = (recent.entry(time)).or_insert_with(|| older.get(&time).copied().unwrap_or(0));
        time.saturating_add(mem::replace(lines, *lines + 1))
    }
}
