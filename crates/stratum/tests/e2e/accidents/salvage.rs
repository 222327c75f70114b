//! `stratum recover` where more than the catalog is lost, old or damaged. It exits with 0 only if the
//! store then has every acknowledged record once.

use std::ops::RangeInclusive;

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::{Value, json};
use stratum_lab::{
    client::Export,
    cluster::{Cluster, Store},
    s3::Faults,
};
use stratum_model::{ObjectName, Version};

use super::{
    Objects, copy_of, data_files, lose_all, node_with_grace, put_all, stop, store_batch,
    until_logged,
};
use crate::bed::{BINARY, Bed, eventually, node};
use crate::operation::samples::{exports_of, store_of_e3ae1b8};
use crate::operation::starting::check_refusal;
use crate::records::{
    CENSUS, DAY, SECOND, attributes, census_of, log, logs_of, now, numbered, span, spans_of,
};

mod commits;
mod control;
mod files;
mod ids;
mod uploads;
mod writers;

const UNMERGING: &str = "ingest,query,catalog";
const LIVE_LIST: &str = "unlisted/live";
const COMMITS_LOST: &str = "commits/ is gone, damaged or old";

/// The exit code of a command, and what it said.
pub(super) async fn run(bed: &Bed, command: &str, args: &[&str]) -> (i32, String) {
    let mut command = tokio::process::Command::from(bed.cluster.nodes[0].command(command));
    let output = command.args(args).output().await.unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat());
    (output.status.code().unwrap(), said.unwrap())
}

pub async fn recover(bed: &Bed) -> String {
    let (code, said) = run(bed, "recover", &[]).await;
    assert_eq!(code, 0, "{said}");
    said
}

/// It refuses with these `words`, and changes nothing but the lease. Then it is told to go on.
pub(super) async fn recover_in_doubt(bed: &Bed, words: &str) -> String {
    let store = async || without(&copy_of(bed, "").await, &["cluster/lease", "probe/"]);
    let before = store().await;
    let (code, said) = run(bed, "recover", &[]).await;
    assert!(code == 1 && said.contains(words), "{code} {said}");
    assert!(said.contains("--keep-all") && before == store().await);
    let (code, said) = run(bed, "recover", &["--keep-all"]).await;
    assert!(code == 3 && said.contains(words), "{code} {said}");
    said
}

pub(super) fn without(objects: &Objects, prefixes: &[&str]) -> Objects {
    let mut objects = objects.clone();
    objects.retain(|path, _| !prefixes.iter().any(|it| path.starts_with(it)));
    objects
}

/// The name of a data file that began at the same version.
pub(super) fn renamed(path: &str) -> String {
    let (start, unique) = path.rsplit_once('-').unwrap();
    format!("{start}-00000000{}", &unique[8..])
}

/// Another store, with no node running.
pub(super) async fn holding(objects: &Objects) -> Bed {
    let bed = Bed::stopped([node(UNMERGING)]);
    put_all(&bed, &without(objects, &["cluster/lease"])).await;
    bed
}

pub(super) async fn census(mut bed: Bed) -> Value {
    bed.cluster.start_stopped().await.unwrap();
    bed.rows(CENSUS).await
}
