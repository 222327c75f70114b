//! The mutes for which an answer may lack logs.

use schemars::JsonSchema;
use serde::Serialize;
use stratum_catalog::Mute;
use stratum_http::access::Services;
use stratum_model::{Level, Signal, TimeRange};
use stratum_plan::Predicate;
use stratum_search::{Search, format_time};

/// Logs of this service, at or below this level, were rejected in these times.
#[derive(Clone, Serialize, JsonSchema)]
pub struct Muted {
    service: String,
    level: Option<String>,
    from: String,
    until: String,
}

/// Those of the `mutes` whose logs the `search` could have found in these `times`, for someone who sees those `services`.
pub fn thinning(
    mutes: &[Mute],
    search: &Search,
    times: TimeRange,
    services: &Services,
) -> Vec<Muted> {
    let thins = |mute: &&Mute| {
        let mut levels = Level::ALL.iter().copied().map(Some).chain([None]);
        search.signal() == Signal::Logs
            && mute.times.overlaps(times)
            && services.contains(&mute.service)
            && levels
                .any(|it| mute.covers_level(it) && may_pass(search.predicate(), &mute.service, it))
    };
    let shown = |mute: &Mute| Muted {
        service: mute.service.clone(),
        level: mute.level.as_deref().map(str::to_lowercase),
        from: format_time(mute.times.min),
        until: format_time(mute.times.max + 1),
    };
    mutes.iter().filter(thins).map(shown).collect()
}

fn may_pass(test: &Predicate, service: &str, level: Option<Level>) -> bool {
    match test {
        Predicate::And(parts) => parts.iter().all(|it| may_pass(it, service, level)),
        _ => (test.as_selector()).is_none_or(|it| it.matches(service, level.map(Level::name))),
    }
}
