//! Both ends of the control API. Its calls meet no faults and are not counted. Paths are
//! `bucket/key`.
//!
//! | under `/_lab/` | |
//! |---|---|
//! | `GET`, `PUT conditions` | [`Conditions`] as JSON |
//! | `PUT faults` | the [`Faults`] alone, such as `{"outage": "refuse"}`; `{}` ends them all |
//! | `PUT clock` | seconds by which `Last-Modified` is ahead from now on, such as `-3600` |
//! | `GET counters` | requests and bytes by operation and family |
//! | `GET cpu` | the CPU seconds that the process has used |
//! | `GET objects?path=PREFIX` | paths and sizes |
//! | `GET`, `DELETE object?path=PATH` | read or lose an object |
//! | `POST flip?path=PATH&start=A&end=B` | invert those bytes and keep the ETag; doing it again repairs them |

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::ensure;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::conditions::{Conditions, Faults};
use super::counters::Counters;
use super::gate::Gate;
use super::objects::{Description, Entry, Objects};
use super::request::{Family, locate};
use crate::process::Usage;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectInfo {
    /// `bucket/key`.
    pub path: String,
    pub size: u64,
    pub family: Family,
}

#[derive(Deserialize)]
struct Target {
    #[serde(default)]
    path: String,
}

#[derive(Deserialize)]
struct Flip {
    path: String,
    start: usize,
    end: usize,
}

pub(super) fn routes(gate: Arc<Gate>, objects: Arc<Objects>) -> Router {
    let of_gate = Router::new()
        .route("/_lab/conditions", get(conditions).put(set_conditions))
        .route("/_lab/faults", put(set_faults))
        .route("/_lab/counters", get(counters))
        .route("/_lab/cpu", get(cpu_seconds));
    let of_objects = Router::new()
        .route("/_lab/objects", get(list))
        .route("/_lab/object", get(read).delete(lose))
        .route("/_lab/flip", post(flip))
        .route("/_lab/clock", put(shift_clock));
    of_gate
        .with_state(gate)
        .merge(of_objects.with_state(objects))
}

async fn conditions(gate: State<Arc<Gate>>) -> Json<Conditions> {
    Json(gate.conditions.borrow().clone())
}

async fn set_conditions(gate: State<Arc<Gate>>, Json(conditions): Json<Conditions>) {
    gate.conditions.send_replace(conditions);
}

async fn set_faults(gate: State<Arc<Gate>>, Json(faults): Json<Faults>) {
    gate.conditions
        .send_modify(|conditions| conditions.faults = faults);
}

async fn shift_clock(objects: State<Arc<Objects>>, Json(seconds): Json<i32>) {
    objects
        .clock_shift_seconds
        .store(seconds.into(), Ordering::Relaxed);
}

async fn counters(gate: State<Arc<Gate>>) -> Json<Counters> {
    Json(gate.counters.lock().clone())
}

async fn cpu_seconds() -> Json<f64> {
    Json(
        Usage::of(std::process::id())
            .unwrap_or_default()
            .cpu_seconds,
    )
}

async fn list(objects: State<Arc<Objects>>, prefix: Query<Target>) -> Json<Vec<ObjectInfo>> {
    let describe = |entry| {
        let Entry::Object(object) = entry else {
            return None;
        };
        let Description { path, size, .. } = &object.description;
        Some(ObjectInfo {
            path: path.clone(),
            size: *size,
            family: locate(path).0,
        })
    };
    Json(
        objects
            .list(&prefix.path, None, "", usize::MAX)
            .into_iter()
            .filter_map(describe)
            .collect(),
    )
}

fn read_whole(objects: &Objects, path: &str) -> Result<(Description, Vec<u8>), StatusCode> {
    let object = objects.get(path).ok_or(StatusCode::NOT_FOUND)?;
    let chunks = object
        .read(0..object.description.size)
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok((object.description.clone(), chunks.concat()))
}

async fn read(objects: State<Arc<Objects>>, target: Query<Target>) -> Result<Vec<u8>, StatusCode> {
    Ok(read_whole(&objects, &target.path)?.1)
}

async fn lose(objects: State<Arc<Objects>>, target: Query<Target>) -> StatusCode {
    if objects.delete(&target.path) {
        StatusCode::OK
    } else {
        StatusCode::NOT_FOUND
    }
}

async fn flip(objects: State<Arc<Objects>>, flip: Query<Flip>) -> Result<(), StatusCode> {
    let (description, mut bytes) = read_whole(&objects, &flip.path)?;
    bytes
        .get_mut(flip.start..flip.end)
        .ok_or(StatusCode::RANGE_NOT_SATISFIABLE)?
        .iter_mut()
        .for_each(|byte| *byte = !*byte);
    let etag = description.etag.clone();
    // Must not bring back an object that was deleted or replaced meanwhile.
    let unchanged = |now: Option<&Description>| {
        now.filter(|now| now.etag == etag)
            .map(drop)
            .ok_or(StatusCode::NOT_FOUND)
    };
    objects
        .put(description, vec![bytes.into()], unchanged)
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?
}

/// Controls a stand-in, in this process or another.
#[derive(Clone)]
pub struct Control {
    http: reqwest::Client,
    base: String,
}

impl Control {
    pub fn new(endpoint: &str) -> Self {
        let http = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .build();
        Self {
            http: http.expect("these settings are valid"),
            base: format!("{}/_lab", endpoint.trim_end_matches('/')),
        }
    }

    pub async fn conditions(&self) -> anyhow::Result<Conditions> {
        Ok(send(self.http.get(self.url("conditions")))
            .await?
            .json()
            .await?)
    }

    pub async fn set_conditions(&self, conditions: &Conditions) -> anyhow::Result<()> {
        send(self.http.put(self.url("conditions")).json(conditions))
            .await
            .map(drop)
    }

    /// Replaces all faults, the everyday ones of [`Conditions::cloud`] too.
    pub async fn set_faults(&self, faults: &Faults) -> anyhow::Result<()> {
        send(self.http.put(self.url("faults")).json(faults))
            .await
            .map(drop)
    }

    /// Dates the objects that are written from now on so far ahead of the true time.
    pub async fn shift_clock(&self, seconds: i32) -> anyhow::Result<()> {
        send(self.http.put(self.url("clock")).json(&seconds))
            .await
            .map(drop)
    }

    pub async fn counters(&self) -> anyhow::Result<Counters> {
        Ok(send(self.http.get(self.url("counters")))
            .await?
            .json()
            .await?)
    }

    pub async fn cpu_seconds(&self) -> anyhow::Result<f64> {
        Ok(send(self.http.get(self.url("cpu"))).await?.json().await?)
    }

    /// Every object whose path starts with `prefix`, in order.
    pub async fn objects(&self, prefix: &str) -> anyhow::Result<Vec<ObjectInfo>> {
        Ok(send(
            self.http
                .get(self.url("objects"))
                .query(&[("path", prefix)]),
        )
        .await?
        .json()
        .await?)
    }

    pub async fn read(&self, path: &str) -> anyhow::Result<Bytes> {
        Ok(
            send(self.http.get(self.url("object")).query(&[("path", path)]))
                .await?
                .bytes()
                .await?,
        )
    }

    pub async fn lose(&self, path: &str) -> anyhow::Result<()> {
        send(
            self.http
                .delete(self.url("object"))
                .query(&[("path", path)]),
        )
        .await
        .map(drop)
    }

    /// Inverts `bytes` of an object, unnoticed by its ETag. Doing it again repairs them.
    pub async fn flip(&self, path: &str, bytes: Range<u64>) -> anyhow::Result<()> {
        send(
            self.http
                .post(self.url("flip"))
                .query(&[("path", path)])
                .query(&bytes),
        )
        .await
        .map(drop)
    }

    fn url(&self, call: &str) -> String {
        format!("{}/{call}", self.base)
    }
}

async fn send(request: reqwest::RequestBuilder) -> anyhow::Result<reqwest::Response> {
    let response = request.send().await?;
    ensure!(
        response.status().is_success(),
        "{} answered {}",
        response.url(),
        response.status()
    );
    Ok(response)
}
