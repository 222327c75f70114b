//! Asks the store which lines an older build has loaded with a wrong time.
//!
//! 646a48f and older ignored `PM` and most zones, and a log's time is part of its identity. So a line
//! that the store has under the old reading is sent with that time again, and the server knows it.
//! That loses no line, since its uid is a hash of the file up to it. One with a uid of its own is
//! not asked about.
//!
//! Only a line whose two readings differ is asked about, and only if it is older than this build's
//! first load. A key that may not read leaves just the notes (`Calendar::misread_until`).

use std::{
    collections::{BTreeSet, HashSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use chrono::{DateTime, SecondsFormat, Utc};
use itertools::Itertools;
use opentelemetry_proto::tonic::{common::v1::any_value::Value, logs::v1::LogRecord};
use serde::Deserialize;
use serde_json::json;
use stratum_model::{DAY, Nanos};
use tokio::runtime::Handle;

use super::uid;
use crate::{
    client::{Client, RETRY_PAUSE, TIMEOUT_DEFAULT},
    failure::{Failure, Result},
};

/// Longer than a change of leader takes.
const PATIENCE: Duration = Duration::from_secs(20);
/// Only these words tell the 503 of a node that answers no queries from one that will pass.
const NO_QUERIES: &str = "does not have the query role";

#[derive(Clone)]
pub struct Misreadings {
    client: Client,
    runtime: Handle,
    /// No older build can have stored a later time.
    until: Nanos,
    /// For all the files of a run.
    has_given_up: Arc<AtomicBool>,
}

/// A log that an older build would have given another time.
pub struct Misread<'a> {
    pub service: &'a str,
    pub log: &'a mut LogRecord,
    pub old_time: Nanos,
}

#[derive(Deserialize)]
struct Answer {
    /// A uid and a time.
    rows: Vec<(Option<String>, String)>,
}

impl Misreadings {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            runtime: Handle::current(),
            until: Nanos::MAX,
            has_given_up: Arc::default(),
        }
    }

    /// For a file whose name this build first loaded at this time, or loads only now.
    pub fn before(&self, first_load: Option<Nanos>) -> Self {
        Self {
            // A node accepts times that are somewhat ahead of its clock.
            until: first_load.map_or(Nanos::MAX, |it| it.saturating_add(DAY)),
            ..self.clone()
        }
    }

    /// Gives the old time to each log that is stored with it. It blocks.
    pub fn restore(&self, mut logs: Vec<Misread>) {
        logs.retain(|it| it.old_time <= self.until);
        if logs.is_empty() || self.has_given_up.load(Relaxed) {
            return;
        }
        let rows = match self.runtime.block_on(self.ask(query_for(&logs))) {
            Ok(answer) => answer.rows,
            Err(failure) => return self.give_up(&failure),
        };
        let stored = rows.into_iter().filter_map(|(uid, time)| {
            let time: DateTime<Utc> = time.parse().ok()?;
            Some((uid?, time.timestamp_nanos_opt()?))
        });
        let stored: HashSet<_> = stored.collect();
        for Misread { log, old_time, .. } in logs {
            if stored.contains(&(uid_of(log), old_time)) {
                log.time_unix_nano = old_time as u64;
            }
        }
    }

    async fn ask(&self, sql: String) -> Result<Answer> {
        let (request, started) = (json!({ "sql": sql }), Instant::now());
        loop {
            let answer = self.client.post("/api/v1/sql", &request, TIMEOUT_DEFAULT);
            match answer.await {
                Err(Failure::Unavailable(why))
                    if started.elapsed() < PATIENCE && !why.contains(NO_QUERIES) =>
                {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                outcome => return outcome,
            }
        }
    }

    fn give_up(&self, failure: &Failure) {
        self.has_given_up.store(true, Relaxed);
        // Most keys of loaders may only write.
        if !matches!(failure, Failure::Denied(_)) {
            eprintln!(
                "Cannot ask whether an older build loaded these lines and ignored their zones or \
                 PM: {failure}. If one did, they are now stored again. Give the --url of a node \
                 that answers queries"
            );
        }
    }
}

/// Of the stored logs among which these would be.
fn query_for(logs: &[Misread]) -> String {
    let list = |texts: BTreeSet<String>| {
        let mut quoted = texts
            .iter()
            .map(|it| format!("'{}'", it.replace('\'', "''")));
        quoted.join(", ")
    };
    let times = || logs.iter().map(|it| it.old_time);
    let [first, last] = [times().min(), times().max()].map(|it| {
        DateTime::from_timestamp_nanos(it.unwrap_or(0)).to_rfc3339_opts(SecondsFormat::Nanos, true)
    });
    let services = list(logs.iter().map(|it| it.service.to_owned()).collect());
    let uid = format!("attributes['{}']", uid::KEY);
    let length = uid::PREFIX_LENGTH;
    let prefix = |it: &Misread| uid_of(it.log).chars().take(length).collect();
    let prefixes = list(logs.iter().map(prefix).collect());
    format!(
        "SELECT {uid}, time FROM logs WHERE time >= '{first}' AND time <= '{last}' \
         AND service IN ({services}) AND left({uid}, {length}) IN ({prefixes})"
    )
}

fn uid_of(log: &LogRecord) -> String {
    let uid = log.attributes.iter().find(|it| it.key == uid::KEY);
    match uid.and_then(|it| it.value.as_ref()?.value.as_ref()) {
        Some(Value::StringValue(text)) => text.clone(),
        _ => String::new(),
    }
}
