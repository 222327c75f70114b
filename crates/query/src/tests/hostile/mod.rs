//! SQL that once crashed a node, exhausted its memory or held a thread for ever, and plain SQL that
//! the cures must leave alone.
//!
//! Each attack names the one way in which it must end, and `check` holds it to the rest: little
//! memory in the node, bounded memory in its workers, and no work left over afterwards.

mod check;
mod deadlines;
mod honest;
mod memory;
mod patterns;
mod planning;
mod target;
mod workers;

pub use self::target::{BYTES_MAX, Target, with_heading};

/// `template` put in place of its own `@`, `depth` times over.
pub fn nest(template: &str, depth: usize, core: &str) -> String {
    (0..depth).fold(core.to_owned(), |inner, _| template.replace('@', &inner))
}

/// A chain of `WITH` tables, each made of the one before, which is `@`.
pub fn tower(first: &str, step: &str, height: usize, last: &str) -> String {
    let on = |template: &str, floor: usize| template.replace('@', &format!("t{floor}"));
    let steps: String = (0..height)
        .map(|floor| format!(", t{} AS ({})", floor + 1, on(step, floor)))
        .collect();
    format!("WITH t0 AS ({first}){steps} {}", on(last, height))
}

fn list(count: usize, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect::<Vec<_>>().join(", ")
}

const ROWS: &str = "generate_series(1, 8192) g(v)";
const LONG: &str = "(SELECT max(repeat('x', 500000 + v)) s FROM generate_series(1, 1) g(v))";
