//! What Jaeger says of a span that does not fit into its trace, in Jaeger's words. Like Jaeger by
//! default, we point out skewed clocks and do not correct them. And what we say of a trace that may lack spans.

use std::fmt::Write;

use stratum_model::{Span, SpanId};
use stratum_query::Trace;

/// Jaeger's UI and Grafana show only the warnings of spans, so these go on the first span too.
pub fn of_trace(trace: &Trace, is_stale: bool) -> Vec<String> {
    let stale = "the newest spans may be missing: the node could not confirm that its snapshot is the newest";
    let (shown, all) = (trace.spans.len(), trace.spans.len() + trace.spans_left_out);
    let shortened = (shown < all).then(|| {
        format!(
            "this search shows only the first {shown} of {all} spans: ask for the trace by its id"
        )
    });
    Vec::from_iter(
        is_stale
            .then(|| stale.to_owned())
            .into_iter()
            .chain(shortened),
    )
}

pub enum Kin<'t> {
    Root,
    Child {
        parent: &'t Span<'t>,
    },
    Orphan {
        parent: SpanId,
    },
    /// An earlier span has the same id.
    Namesake,
}

pub fn warning(span: &Span, kin: Kin) -> Option<String> {
    const SKIPPED: &str = "skipping clock skew adjustment";
    match kin {
        Kin::Root => None,
        Kin::Namesake => Some(format!("duplicate span IDs; {SKIPPED}")),
        Kin::Orphan { parent } => Some(format!("invalid parent span IDs={parent}; {SKIPPED}")),
        Kin::Child { parent } => {
            let delta = Some(skew(span, parent))
                .filter(|delta| *delta != 0)
                .map(go_duration)?;
            Some(format!(
                "clock skew adjustment disabled; not applying calculated delta of {delta}"
            ))
        }
    }
}

/// How far `child` would have to move, in nanoseconds: to the middle of its parent if it fits
/// there, else so that it starts no sooner.
fn skew(child: &Span, parent: &Span) -> i128 {
    let offset = i128::from(child.start) - i128::from(parent.start);
    let length = |it: &Span| i128::from(Span::known_duration(it.duration_ns).unwrap_or(0));
    match length(parent) - length(child) {
        ..0 => (-offset).max(0),
        slack if (0..=slack).contains(&offset) => 0,
        slack => slack / 2 - offset,
    }
}

/// Such as `-1.5ms` or `1h0m3.25s`.
fn go_duration(signed: i128) -> String {
    const MINUTE: u128 = 60_000_000_000;
    let (nanos, mut text) = (
        signed.unsigned_abs(),
        String::from(if signed < 0 { "-" } else { "" }),
    );
    for (unit, count) in [('h', nanos / MINUTE / 60), ('m', nanos / MINUTE % 60)] {
        if count > 0 || nanos >= 60 * MINUTE {
            write!(text, "{count}{unit}").expect("writing to memory");
        }
    }
    let (unit, size) = match nanos {
        ..1000 => ("ns", 1.0),
        1000..1_000_000 => ("µs", 1e3),
        1_000_000..1_000_000_000 => ("ms", 1e6),
        _ => ("s", 1e9),
    };
    format!("{text}{}{unit}", (nanos % MINUTE) as f64 / size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_are_written_as_in_go() {
        let check = |nanos, text| assert_eq!(go_duration(nanos), text);
        check(999, "999ns");
        check(-1500, "-1.5µs");
        check(9_181_656, "9.181656ms");
        check(60_000_000_001, "1m0.000000001s");
        check(3_603_250_000_000, "1h0m3.25s");
    }
}
