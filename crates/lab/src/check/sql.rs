//! How SQL spells a signal, a label, a window and a time.

use chrono::{DateTime, SecondsFormat};

use super::batch::{Label, Signal, Window};

pub fn table(signal: Signal) -> &'static str {
    match signal {
        Signal::Logs => "logs",
        Signal::Spans => "spans",
    }
}

pub fn column(label: Label, signal: Signal) -> &'static str {
    match (label, signal) {
        (Label::Service, _) => "service",
        (Label::Host, _) => "host",
        (Label::Level, Signal::Logs) => "level",
        (Label::Level, Signal::Spans) => "status",
        (Label::Route, _) => "attributes['route']",
    }
}

pub fn during(window: &Window) -> String {
    format!(
        "time >= '{}' AND time < '{}'",
        rfc3339(window.start),
        rfc3339(window.end)
    )
}

pub fn rfc3339(time_ns: i64) -> String {
    DateTime::from_timestamp_nanos(time_ns).to_rfc3339_opts(SecondsFormat::Nanos, true)
}
