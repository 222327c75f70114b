//! Checks which traces a search chose. That each is whole is checked as for a look-up.

use ahash::HashMap;

use super::check::{Check, Filtered, require, without_repeats};
use super::witness::{Presence, Witness};
use crate::bench::answer::Trace;
use crate::bench::question::{Condition, Filter, Symptom, Window};
use crate::kestrel::{Detail, Service};

pub fn of(
    service: Service,
    window: &Window,
    symptom: Symptom,
    limit: usize,
    traces: &[Trace],
) -> Result<Filtered, String> {
    require(traces.len() <= limit, || {
        format!("{} traces, over the limit", traces.len())
    })?;
    let matched = without_repeats(traces.iter().map(|trace| (trace.id, false)))?;
    let last_starts = traces
        .iter()
        .filter_map(|trace| trace.spans.iter().map(|span| span.time + 999).max());
    let cutoff = if traces.len() == limit {
        last_starts.min().unwrap_or(0)
    } else {
        0
    };
    // Jaeger's range may include its last microsecond.
    let filter = Filter::spans(
        Some(window.start..window.end + 1_000),
        [Condition::Service(service)],
    );
    Ok((
        filter,
        Box::new(Search {
            symptom,
            end: window.end,
            cutoff,
            matched,
            missing: None,
        }),
    ))
}

struct Search {
    symptom: Symptom,
    end: i64,
    /// "Newest" could go by any span of a trace. One that began after this is newer, by all of
    /// them, than one returned.
    cutoff: i64,
    /// For each trace returned, whether a span of it has been seen to match.
    matched: HashMap<u128, bool>,
    missing: Option<u128>,
}

impl Check for Search {
    fn see(&mut self, witness: &Witness) {
        let Detail::Span {
            duration_ns,
            failed,
            ..
        } = witness.record.detail
        else {
            return;
        };
        let shows_symptom = match self.symptom {
            Symptom::Error => failed,
            Symptom::SlowerThan { millis } => duration_ns >= millis * 1_000_000,
        };
        if !shows_symptom {
            return;
        }
        let id = witness.record.context.trace_id();
        if let Some(matched) = self.matched.get_mut(&id) {
            *matched = true;
        } else if witness.presence() == Presence::Certain
            && witness.record.time < self.end
            && witness.trace().all(|span| span.record.time > self.cutoff)
        {
            self.missing = Some(id);
        }
    }

    fn verdict(&self) -> Result<(), String> {
        if let Some(id) = self.missing {
            return Err(format!("trace {id:032x} is missing"));
        }
        self.matched.iter().try_for_each(|(id, matched)| {
            require(*matched, || format!("trace {id:032x} does not match"))
        })
    }
}
