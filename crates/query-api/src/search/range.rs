//! The times that a search asks for.

use stratum_http::failure::Failure;
use stratum_model::{Nanos, TimeRange};
use stratum_search::{format_time, parse_time};

/// The present, as one search sees it.
#[derive(Clone, Copy)]
pub struct Now {
    /// What a time such as `now-15m` is reckoned from.
    pub time: Nanos,
    /// Where a range that ends now ends. It is later only while clocks disagree.
    pub end: Nanos,
}

impl Now {
    /// For a request that has no previews.
    pub async fn of(
        engine: &stratum_query::Engine,
        tenant: &stratum_model::Tenant,
    ) -> Result<Self, Failure> {
        let time = engine
            .now()
            .await?
            .timestamp_nanos_opt()
            .unwrap_or_default();
        Ok(Self {
            time,
            end: engine.end_of_present(tenant, time).await?,
        })
    }
}

/// `to` is not included. What is not given is as in `default`.
pub fn read_range(
    from: &Option<String>,
    to: &Option<String>,
    default: TimeRange,
    now: Now,
) -> Result<TimeRange, Failure> {
    let read = |text: &String| {
        let advice = "write one such as 2027-01-01T04:00:00Z, now or now-15m";
        parse_time(text, now.time)
            .ok_or_else(|| Failure::invalid(format!("{text:?} is not a time: {advice}")))
    };
    let (from, to) = (
        from.as_ref().map(read).transpose()?,
        match to.as_deref() {
            Some("now") => Some(now.end),
            _ => to.as_ref().map(read).transpose()?,
        },
    );
    let times = TimeRange {
        min: from.unwrap_or(default.min),
        max: to.map_or(default.max, |to| to - 1),
    };
    if times.is_empty() {
        return Err(Failure::invalid(format!(
            "the range ends before its start, {}",
            format_time(times.min)
        )));
    }
    Ok(times)
}

pub fn ending_now_unless_told(times: TimeRange, now: Now) -> TimeRange {
    let max = if times.max == Nanos::MAX {
        now.end.max(times.min)
    } else {
        times.max
    };
    TimeRange { max, ..times }
}
