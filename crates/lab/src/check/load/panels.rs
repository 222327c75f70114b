//! The shippers' readers: crowds that refresh one panel at once, and the audit of a restored backup.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, bail};
use chrono::DateTime;
use futures::future::join_all;
use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use super::{Load, sleep};
use crate::check::batch::{ALL_TIME, SECOND_NS};
use crate::check::history::{Moment, Outcome};
use crate::check::shipment::{
    Bounds, Census, FILTERS, Group, Origin, Panel, Shipping, Showing, View,
};
use crate::check::sql::rfc3339;
use crate::client::{Client, Failure, Query};

const CENSUS: &str = "SELECT host, count(*) FROM logs GROUP BY 1 \
    UNION ALL SELECT host, count(*) FROM spans GROUP BY 1";
/// So many panels are refreshed in turn, and one is replaced every few seconds.
const OPEN_PANELS: u64 = 8;
const REPLACED_EVERY_S: u64 = 4;

impl Panel {
    fn draw(seed: u64, now_ns: i64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let view = View::ALL[seed as usize % View::ALL.len()];
        let seconds = *[60, 60, 300, 3600].choose(rng).expect("not empty");
        Self {
            filter: rng.random_range(0..FILTERS.len()),
            of_spans: matches!(view, View::DurationByService | View::Slowest)
                || rng.random_ratio(1, 5),
            view,
            bounds: match rng.random() {
                true => Bounds::LastSeconds(seconds),
                false => Bounds::Between(now_ns - seconds * SECOND_NS..now_ns),
            },
            round: rng.random(),
            is_limited: false,
        }
    }

    fn request(&self) -> (String, Value) {
        let (route, steps) = match self.view {
            View::CountByService => ("/table", "| stats count() by service"),
            View::CountByShard => ("/table", "| stats count() by shard"),
            View::ErrorsByService => ("/table", "| stats count_if(level:error) by service"),
            View::DurationByService => ("/table", "| stats sum(duration) by service"),
            View::ValuesOfService => ("/values", ""),
            View::Histogram => ("/histogram", ""),
            View::Newest => ("", ""),
            View::Slowest => ("", "| sort -duration"),
        };
        let mut request = json!({
            "query": format!("{} {steps}", FILTERS[self.filter].0),
            "signal": if self.of_spans { "spans" } else { "logs" },
            "round": self.round,
        });
        match &self.bounds {
            Bounds::LastSeconds(seconds) => request["from"] = format!("now-{seconds}s").into(),
            Bounds::Between(window) => {
                request["from"] = rfc3339(window.start).into();
                request["to"] = rfc3339(window.end).into();
            }
        }
        match self.view {
            View::ValuesOfService => request["field"] = "service".into(),
            View::Newest | View::Slowest => request["limit"] = View::ROWS_MAX.into(),
            _ => {}
        }
        (format!("/api/v1/search{route}"), request)
    }

    /// What cannot be read becomes a line that the judge will not expect.
    fn read(self, answer: &Value) -> Showing {
        let time = |it: &Value| {
            DateTime::parse_from_rfc3339(it.as_str()?)
                .ok()?
                .timestamp_nanos_opt()
        };
        let text = |it: &Value| it.as_str().map_or_else(|| it.to_string(), str::to_owned);
        let number = |it: &Value| it.as_f64().map_or(u64::MAX, |it| it as u64);
        let row = |rank: Option<i64>, it: &Value| {
            let columns = [
                "host",
                "service",
                if self.of_spans { "name" } else { "body" },
            ];
            (
                Group::Row(
                    rank.unwrap_or_default(),
                    columns.map(|name| text(&it[name])),
                ),
                1,
            )
        };
        let line = |it: &Value| match self.view {
            View::ValuesOfService => (Group::Named(text(&it["value"])), number(&it["count"])),
            View::Histogram => {
                let counts = it["counts"].as_object().into_iter().flatten();
                let start = time(&it["time"]).unwrap_or_default();
                (
                    Group::Bar(start),
                    counts.map(|(_, count)| number(count)).sum(),
                )
            }
            View::Newest => row(time(&it["time"]), it),
            View::Slowest => row(it["duration_ns"].as_i64(), it),
            _ => (Group::Named(text(&it[0])), number(&it[1])),
        };
        let lists = ["rows", "values", "buckets"].map(|name| answer[name].as_array());
        Showing {
            window: time(&answer["from"]).unwrap_or(ALL_TIME.start)
                ..time(&answer["to"]).unwrap_or(ALL_TIME.end),
            lines: lists.into_iter().flatten().flatten().map(line).collect(),
            panel: self,
        }
    }
}

async fn take_census(client: &Client, snapshot: Option<u64>) -> Result<Census, Failure> {
    let answer = client
        .query(&Query {
            snapshot,
            ..Query::new(CENSUS)
        })
        .await?;
    let counts = answer.rows.iter().map(|row| {
        (
            row[0].as_str().unwrap_or_default().to_owned(),
            row[1].as_u64().unwrap_or(u64::MAX),
        )
    });
    Ok(counts.collect())
}

impl Load {
    /// Several people ask within moments, so that some come while another's search runs. A census of
    /// each snapshot then settles which of the shipments that were under way it holds.
    pub(super) async fn refresh_panel(self: Arc<Self>, mut rng: SmallRng) {
        let second = self.recorder.now() as u64;
        let number = second / REPLACED_EVERY_S + second % OPEN_PANELS;
        let panel = Panel::draw(self.settings.seed << 20 | number, self.recorder.now_ns());
        let crowd = (0..rng.random_range(1..8)).map(|_| {
            let panel = Panel {
                is_limited: rng.random_ratio(1, 3),
                ..panel.clone()
            };
            self.show(panel, self.any_node(&mut rng), rng.random_range(0.0..0.3))
        });
        let origins = join_all(crowd.collect_vec()).await.into_iter().flatten();
        for origin in origins.unique_by(|it| it.snapshot).collect_vec() {
            let node = self.any_node(&mut rng);
            if let Ok(census) = take_census(&self.shipper(node, false), Some(origin.snapshot)).await
            {
                self.note_shipping(Shipping::Counted(Origin { node, ..origin }, census));
            }
        }
    }

    async fn show(&self, panel: Panel, node: usize, delay_s: f64) -> Option<Origin> {
        sleep(delay_s).await;
        let ((route, request), start) = (panel.request(), self.recorder.now());
        let answer = self
            .shipper(node, panel.is_limited)
            .search(&route, &request)
            .await
            .ok()?;
        let origin = Origin {
            node,
            during: start..self.recorder.now(),
            snapshot: answer["snapshot"].as_u64()?,
            stale: answer["stale"] == true,
        };
        self.note_shipping(Shipping::Shown(origin.clone(), panel.read(&answer)));
        Some(origin)
    }

    /// Counts what a node on a backup holds, sends it the shipments from around that time, and counts again.
    pub async fn audit_restored(
        &self,
        client: &Client,
        backup: Range<Moment>,
    ) -> anyhow::Result<()> {
        let (rng, mut resent) = (&mut SmallRng::seed_from_u64(self.settings.seed), Vec::new());
        for shipments in [Vec::new(), self.last_shipments(100)] {
            for shipment in shipments.iter().filter(|it| !it.is_forbidden) {
                match shipment.send(client, rng).await {
                    Outcome::Acked { .. } => resent.push(shipment.id),
                    Outcome::Dropped(reply) => bail!("{shipment:?} got {reply}"),
                    // It may be stored or not, so another census would prove little.
                    Outcome::Refused(_) | Outcome::Silence(_) => return Ok(()),
                }
            }
            let census = take_census(client, None).await.context("counting")?;
            let (backup, resent) = (backup.clone(), resent.clone());
            self.note_shipping(Shipping::Restored {
                backup,
                resent,
                census,
            });
        }
        Ok(())
    }
}
