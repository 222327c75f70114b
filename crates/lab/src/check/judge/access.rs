//! What callers got who should have got nothing.

use serde_json::Value;

use super::evidence::faults_at;
use super::facts::Facts;
use super::findings::Findings;
use crate::check::caller::Caller;
use crate::check::history::Knock;
use crate::check::promise::Promise;

/// Where any route's answer tells of data. In SQL's `rows`, a count of 0 tells of none.
const CONTENTS: [&str; 11] = [
    "/rows",
    "/data",
    "/result",
    "/fields",
    "/values",
    "/total",
    "/files",
    "/bytes",
    "/all_tenants",
    "/stats/files_total",
    "/stats/bytes_total",
];

pub fn check(facts: &Facts, knock: &Knock, findings: &mut Findings) {
    // A node that is starting, stopping or full may say so first.
    let is_refused_with = |status| knock.status == status || matches!(knock.status, 429 | 503);
    let (promise, kept) = match knock.caller {
        Caller::Nobody | Caller::Forger => (Promise::KeysHold, is_refused_with(401)),
        Caller::Reader | Caller::Writer => (Promise::KeysHold, is_refused_with(403)),
        Caller::Owner => (Promise::Rejections, is_refused_with(400)),
        Caller::Neighbour
        | Caller::Newcomer
        | Caller::Watcher
        | Caller::Shipper
        | Caller::Teammate
        | Caller::Remover => {
            let is_empty = CONTENTS
                .iter()
                .filter_map(|place| knock.body.pointer(place))
                .all(is_nothing);
            (
                Promise::Isolated,
                is_empty && (is_refused_with(200) || matches!(knock.status, 404 | 504)),
            )
        }
    };
    findings.expect(promise, kept, || {
        format!(
            "{:.900}{}",
            format!("{knock:?}"),
            faults_at(facts, knock.at)
        )
    });
}

fn is_nothing(value: &Value) -> bool {
    value.is_null()
        || *value == 0
        || value
            .as_array()
            .is_some_and(|items| items.iter().all(is_nothing))
}
