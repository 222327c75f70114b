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

mod uploads;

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

#[tokio::test]
async fn the_last_retention_and_the_settings_come_back_and_a_guess_hides_nothing() {
    let spec = node_with_grace(UNMERGING, "77h").flag("retention", "7d");
    let mut bed = Bed::start([spec]).await;
    let set = async |bed: &Bed, retention| {
        let (code, said) = run(bed, "retention", &[retention]).await;
        assert_eq!(code, 0, "{said}");
    };
    stop(&mut bed).await;
    let older = copy_of(&bed, "commits/").await;
    bed.cluster.start_stopped().await.unwrap();
    set(&bed, "90d").await;
    for (number, days) in [(0, 10), (1, 80)] {
        let old = log(now() - days * DAY, &number.to_string());
        bed.store(&logs_of("shop", [old])).await;
    }
    set(&bed, "20d").await;
    bed.cluster.nodes[0].kill();
    let store = without(&copy_of(&bed, "").await, &["catalog/", "cluster/"]);

    let known = async {
        let mut bed = holding(&store).await;
        let said = recover(&bed).await;
        assert!(said.contains("The retention is 20days."), "{said}");
        let manifest = &copy_of(&bed, "cluster/charter.json").await["cluster/charter.json"];
        let manifest: Value = serde_json::from_slice(manifest).unwrap();
        assert_eq!(manifest["settings"]["grace"]["secs"], 77 * 3600);

        // The version that it prints hides what has expired, as any other does.
        let snapshot = said.split([' ', ':']).nth(1).unwrap();
        bed.cluster.start_stopped().await.unwrap();
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let request = json!({ "sql": CENSUS, "snapshot": snapshot.parse::<u64>().unwrap() });
        let url = format!("{}/api/v1/sql", bed.client(0).url());
        let answer = client.build().unwrap().post(url).json(&request).send();
        let answer: Value = answer.await.unwrap().json().await.unwrap();
        assert_eq!(answer["rows"], census_of(1), "{answer}");
    };
    let unknown = async |commits: Objects| {
        let mut store = without(&store, &["commits/"]);
        store.extend(commits);
        let bed = holding(&store).await;
        let said = recover_in_doubt(&bed, COMMITS_LOST).await;
        assert!(said.contains("10years, which hides nothing"), "{said}");
        assert_eq!(census(bed).await, census_of(2));
    };
    tokio::join!(known, unknown(Objects::new()), unknown(older));
}

#[tokio::test]
async fn a_merged_file_is_kept_if_one_of_its_inputs_is_lost_or_damaged() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    let unmerged = without(&copy_of(&bed, "").await, &["catalog/"]);
    let input = copy_of(&bed, "data/").await.pop_first().unwrap().0;
    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let files = async || data_files(&bed).await.len();
    eventually("they are merged", files, |it| *it > 2).await;
    stop(&mut bed).await;
    let merged = without(&copy_of(&bed, "").await, &["catalog/"]);

    let harmed = async |harm: fn(&mut Vec<u8>)| {
        let mut store = merged.clone();
        harm(store.get_mut(&input).unwrap());
        store.retain(|path, bytes| *path != input || !bytes.is_empty());
        let bed = holding(&store).await;
        recover_in_doubt(&bed, &input).await;
        let saved = copy_of(&bed, "damaged/").await.into_values();
        assert!(saved.eq(store.get(&input).cloned()));
        assert_eq!(census(bed).await, census_of(20));
    };
    let only_copy = async {
        let bed = holding(&without(&unmerged, &[&input])).await;
        recover_in_doubt(&bed, "had 20 records, and its files have only 10").await;
    };
    // An upload that was never committed makes up the number.
    let masked = async {
        let mut store = without(&unmerged, &[&input]);
        store.insert(renamed(&input), unmerged[&input].clone());
        recover_in_doubt(&holding(&store).await, &input).await;
    };
    tokio::join!(
        masked,
        harmed(Vec::clear),
        harmed(|bytes| bytes.fill(7)),
        // Its footer and its lineage stay sound.
        harmed(|bytes| bytes[10] ^= 1),
        only_copy
    );
}

#[tokio::test]
async fn another_sound_file_under_a_listed_name_counts_as_damage() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    let without_checkpoint = copy_of(&bed, "").await;
    recover(&bed).await;
    let mut files = Vec::from_iter(copy_of(&bed, "data/").await);
    // A file that is too short is found out by the listing.
    files.sort_by_key(|(_, bytes)| bytes.len());
    let [(name, _), (_, other)] = files.try_into().unwrap();
    for mut store in [without_checkpoint, copy_of(&bed, "").await] {
        store.insert(name.clone(), other.clone());
        let mut bed = holding(&store).await;
        recover_in_doubt(&bed, &name).await;
        assert_eq!(copy_of(&bed, "data/").await[&name], other);
        bed.cluster.start_stopped().await.unwrap();
        assert_eq!(bed.rows("SELECT count(*) FROM logs").await, json!([[10]]));
    }
}

#[tokio::test]
async fn a_sound_copy_is_kept_in_the_place_of_a_damaged_file_that_no_checkpoint_listed() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    let (name, sound) = copy_of(&bed, "data/").await.pop_first().unwrap();
    let cut = sound[..100].to_vec();
    put_all(&bed, &Objects::from([(name.clone(), cut)])).await;
    recover_in_doubt(&bed, &name).await;
    put_all(&bed, &Objects::from([(name, sound)])).await;
    let (code, said) = run(&bed, "recover", &["--keep-all"]).await;
    assert_eq!(code, 3, "{said}");
    assert_eq!(census(bed).await, census_of(20));
}

#[tokio::test]
async fn a_file_that_lies_under_anothers_name_is_kept() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    // Longer, so that the listing finds the other file too short for its name.
    bed.store(&numbered(now(), 10..100)).await;
    stop(&mut bed).await;
    let without_checkpoint = copy_of(&bed, "").await;
    recover(&bed).await;
    let mut files = Vec::from_iter(copy_of(&bed, "data/").await);
    files.sort_by_key(|(_, bytes)| bytes.len());
    let [(short_name, short), (long_name, long)] = files.try_into().unwrap();
    let check = async |store: &Objects, is_swapped: bool| {
        let mut store = without(store, &[&short_name]);
        store.insert(long_name.clone(), short.clone());
        store.extend(is_swapped.then(|| (short_name.clone(), long.clone())));
        let mut bed = holding(&store).await;
        recover_in_doubt(&bed, &long_name).await;
        let expected = census_of(if is_swapped { 100 } else { 10 });
        for _ in 0..2 {
            bed.cluster.start_stopped().await.unwrap();
            assert_eq!(bed.rows(CENSUS).await, expected, "{is_swapped}");
            stop(&mut bed).await;
            run(&bed, "recover", &["--keep-all"]).await;
        }
    };
    let stores = [without_checkpoint, copy_of(&bed, "").await];
    let cases = stores
        .iter()
        .flat_map(|it| [check(it, true), check(it, false)]);
    futures::future::join_all(cases).await;
}

#[tokio::test]
async fn a_merge_that_was_never_committed_is_not_kept_without_a_word() {
    let mut bed = Bed::start([node_with_grace("all", "1h")]).await;
    let foreign = [
        "checkpoints/00000000000000000001.checkpoint.keep",
        "checkpoints/0/model.pt",
        "checkpoints/1.checkpoint",
        "watermark/1-a",
        "commits/1-a",
    ];
    let foreign = Objects::from(foreign.map(|path| (path.to_owned(), vec![1])));
    put_all(&bed, &foreign).await;
    store_batch(&bed, 0).await;
    let flushed = data_files(&bed).await.remove(0);
    let files = async || data_files(&bed).await;
    eventually("it is deleted", files, |it| !it.contains(&flushed)).await;
    stop(&mut bed).await;
    let mut store = without(&copy_of(&bed, "").await, &["catalog/"]);
    assert!(foreign.keys().all(|path| store.contains_key(path)));
    // What a compactor leaves that dies after its upload.
    let (path, bytes) = copy_of(&bed, "data/").await.pop_first().unwrap();
    store.insert(renamed(&path), bytes);

    let with_one_copy = async |store: Objects| {
        let bed = holding(&store).await;
        recover(&bed).await;
        assert_eq!(census(bed).await, census_of(10));
    };
    let with_none = async {
        let bed = holding(&without(&store, &["checkpoints/", "spare/"])).await;
        recover_in_doubt(&bed, "is in no checkpoint").await;
        assert_eq!(census(bed).await, census_of(10));
    };
    let mut damaged = store.clone();
    let spares = damaged.iter_mut().filter(|it| it.0.starts_with("spare/"));
    spares.for_each(|(_, bytes)| bytes.fill(7));
    tokio::join!(
        with_one_copy(without(&store, &["checkpoints/"])),
        with_one_copy(damaged),
        with_none
    );
}

/// A store that was recovered just after the file of `export` was merged, and that file's path. The
/// merge's other input was lost, so the new catalog lists its output and not that file, whose ids are
/// in no segment yet.
async fn recovered_after_a_merge(export: &Export) -> (Bed, String) {
    let mut bed = Bed::start([node_with_grace(UNMERGING, "2s")]).await;
    bed.store(export).await;
    let flushed = copy_of(&bed, "data/").await.pop_first().unwrap().0;
    store_batch(&bed, 10).await;
    let other = without(&copy_of(&bed, "data/").await, &[&flushed]);
    let other = other.into_keys().next().unwrap();
    bed.cluster.add(node_with_grace("compact", "2s")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let progress = async || {
        let backlog = bed.client(0).status().await.unwrap().compaction_backlog;
        (copy_of(&bed, "index/").await.len(), backlog)
    };
    eventually("it is merged", progress, |it| it.0 > 0 && it.1 == 0).await;
    stop(&mut bed).await;
    let bed = holding(&without(&copy_of(&bed, "").await, &["catalog/", &other])).await;
    run(&bed, "recover", &["--keep-all"]).await;
    (bed, flushed)
}

async fn census_after_a_retry(mut bed: Bed, export: &Export) -> Value {
    bed.cluster.start_stopped().await.unwrap();
    bed.store(export).await;
    bed.rows(CENSUS).await
}

#[tokio::test]
async fn ids_are_archived_before_a_file_that_a_recovery_left_out_is_deleted() {
    let export = numbered(now(), 0..100);
    let (mut bed, flushed) = recovered_after_a_merge(&export).await;
    bed.cluster.start_stopped().await.unwrap();
    let is_there = async || copy_of(&bed, "data/").await.contains_key(&flushed);
    eventually("it is deleted", is_there, |it| !it).await;
    stop(&mut bed).await;

    let lost = ["catalog/", "checkpoints/", "spare/"];
    let bed = holding(&without(&copy_of(&bed, "").await, &lost)).await;
    run(&bed, "recover", &["--keep-all"]).await;
    assert_eq!(census_after_a_retry(bed, &export).await, census_of(110));
}

/// Builds up to 62a37f9 deleted files whose ids they had saved nowhere else.
#[tokio::test]
async fn ids_that_only_a_checkpoint_has_come_back() {
    let export = numbered(now(), 0..100);
    let (bed, flushed) = recovered_after_a_merge(&export).await;
    let lost = ["catalog/", &flushed];
    let bed = holding(&without(&copy_of(&bed, "").await, &lost)).await;
    run(&bed, "recover", &["--keep-all"]).await;
    assert_eq!(census_after_a_retry(bed, &export).await, census_of(110));
}

#[tokio::test]
async fn writes_of_the_old_log_that_land_after_a_recovery_are_never_read() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    for round in 0..2 {
        store_batch(&bed, 2 * round).await;
        store_batch(&bed, 2 * round + 1).await;
        stop(&mut bed).await;
        let mut late = copy_of(&bed, "catalog/").await;
        late.retain(|path, _| path.contains("/wal/"));
        recover(&bed).await;
        put_all(&bed, &late).await;
        bed.cluster.start_stopped().await.unwrap();
    }
    store_batch(&bed, 4).await;
    stop(&mut bed).await;
    assert_eq!(census(bed).await, census_of(50));
}

/// The ingester was overlooked. It is paused between an upload and its commit, and the recovery keeps
/// that file. Its records have no identity.
#[tokio::test]
async fn an_ingester_that_outlives_a_recovery_does_not_store_its_batch_again() {
    tokio::join!(outlive_a_recovery(true), outlive_a_recovery(false));
}

/// The recovery keeps the ingester's upload if it `keeps_all`. Otherwise it knows that nobody was answered.
async fn outlive_a_recovery(keeps_all: bool) {
    let mut bed = Bed::start([node("query,catalog"), node("ingest")]).await;
    let slow_uploads = Faults {
        hangs: 1.0,
        hang_ms: 2000,
        path_contains: "/data/".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&slow_uploads).await.unwrap();
    let coarse = now() / SECOND * SECOND;
    let export = logs_of("shop", ["0", "1"].map(|body| log(coarse, body)));
    let client = bed.client(1).clone();
    let reply = tokio::spawn(async move { client.send(&export).await });
    let files = async || data_files(&bed).await;
    eventually("it is uploaded", files, |it| !it.is_empty()).await;
    bed.cluster.nodes[1].pause();
    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    bed.cluster.nodes[0].terminate().await.unwrap();
    let (flags, kept) = if keeps_all {
        (&["--keep-all"][..], 2)
    } else {
        (&[][..], 0)
    };
    let (code, said) = run(&bed, "recover", flags).await;
    assert_eq!(code, if keeps_all { 3 } else { 0 }, "{said}");
    bed.cluster.nodes[0].start().unwrap();
    assert_eq!(bed.rows(CENSUS).await, census_of(kept));
    bed.cluster.nodes[1].resume();
    let stored = reply.await.unwrap().map_or(kept, |_| 2);
    assert_eq!(bed.rows(CENSUS).await, census_of(stored));
}

/// Its client hangs up during the upload, and sends it again. Its logs state no time.
#[tokio::test]
async fn a_request_without_an_identity_that_was_uploaded_and_given_up_is_kept_once() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    let slow_uploads = Faults {
        hangs: 1.0,
        hang_ms: 3000,
        path_contains: "/data/".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&slow_uploads).await.unwrap();
    let export = logs_of("shop", ["0", "1"].map(|body| log(0, body)));
    let (client, first) = (bed.client(0).clone(), export.clone());
    let reply = tokio::spawn(async move { client.send(&first).await });
    let files = async || data_files(&bed).await;
    eventually("it is uploaded", files, |it| !it.is_empty()).await;
    reply.abort();
    stop(&mut bed).await;
    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&export).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(2));
    stop(&mut bed).await;
    lose_all(&bed, "catalog/").await;
    recover(&bed).await;
    assert_eq!(census(bed).await, census_of(2));
}

/// The first recovery finds no manifest, and draws a new identity.
#[tokio::test]
async fn a_catalog_from_before_the_identity_was_lost_is_refused_with_its_cure() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let store = copy_of(&bed, "").await;
    let backup = copy_of(&bed, "catalog/").await;
    let check = async |is_replaced| {
        let mut bed = holding(&without(&store, &["catalog/", "cluster/"])).await;
        recover(&bed).await;
        if is_replaced {
            lose_all(&bed, "catalog/").await;
        }
        put_all(&bed, &backup).await;
        let cure = "move catalog/ away, and run `stratum recover`";
        check_refusal(&mut bed, &[cure]).await;
        let (code, said) = run(&bed, "recover", &[]).await;
        assert!(code == 1 && said.contains(cure), "{code} {said}");
        lose_all(&bed, "catalog/").await;
        recover(&bed).await;
        assert_eq!(census(bed).await, census_of(10));
    };
    tokio::join!(check(true), check(false));
}

#[tokio::test]
async fn stray_objects_in_a_bucket_stop_neither_a_start_nor_a_recovery() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let strays = "catalog/ catalog/store/ catalog/store/.DS_Store catalog/wal/ catalog/manifest/ \
        catalog/manifest/.DS_Store catalog/wal/notes.txt catalog/compactions/notes.txt \
        data/00//notes.txt data//notes.txt index//notes.txt ids/a%0Db checkpoints//a commits/";
    for stray in strays.split(' ') {
        bed.put(stray, Vec::new()).await;
    }
    bed.cluster.start_stopped().await.unwrap();
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    recover(&bed).await;
    assert_eq!(census(bed).await, census_of(20));
}

#[tokio::test]
async fn in_a_folder_strays_are_left_alone_and_half_written_files_are_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let strays = [
        "data/00/Icon\r",
        "data/Icon\r",
        "catalog/store/.DS_Store",
        "data/model.pt#1",
    ];
    let halves = [
        "data/3c/default/1-0000000000000abc.parquet#1",
        "checkpoints/00000000000000000001.checkpoint#2",
    ];
    for path in strays.iter().chain(&halves).map(|it| dir.path().join(it)) {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, "").unwrap();
    }
    let nodes = [node_with_grace(UNMERGING, "1s")];
    let cluster = Cluster::start(BINARY, Store::folder(dir.path()), nodes).await;
    let _cluster = cluster.unwrap();
    let count = |paths: &[&str]| {
        paths
            .iter()
            .filter(|it| dir.path().join(it).exists())
            .count()
    };
    eventually("they are deleted", async || count(&halves), |it| *it == 0).await;
    assert_eq!(count(&strays), strays.len());
}

#[tokio::test]
async fn a_damaged_object_of_the_catalog_is_named_with_its_cure() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    for folder in ["catalog/compacted/", "catalog/compactions/"] {
        let is_empty = async || copy_of(&bed, folder).await.is_empty();
        eventually("the catalog writes there", is_empty, |it| !it).await;
    }
    stop(&mut bed).await;
    let store = copy_of(&bed, "").await;
    let with_damage = async |folder: &str, harm: fn(&mut Vec<u8>)| {
        let mut store = store.clone();
        let objects = store.iter_mut().filter(|it| it.0.starts_with(folder));
        objects.for_each(|(_, bytes)| harm(bytes));
        holding(&store).await
    };
    let words = "an object under catalog/ is damaged or missing";
    let is_refused = async |folder, harm| {
        let mut bed = with_damage(folder, harm).await;
        check_refusal(&mut bed, &[words, "stratum recover"]).await;
        recover(&bed).await;
        assert_eq!(census(bed).await, census_of(10));
    };
    let is_served_meanwhile = async |harm| {
        let mut bed = with_damage("catalog/compactions/", harm).await;
        bed.cluster.nodes[0].start().unwrap();
        until_logged(&bed, words).await;
    };
    tokio::join!(
        is_refused("catalog/compacted/", |bytes| bytes.fill(7)),
        is_refused("catalog/manifest/", |bytes| bytes.fill(7)),
        is_refused("catalog/manifest/", |bytes| bytes.truncate(40)),
        is_refused("catalog/manifest/", Vec::clear),
        is_served_meanwhile(|bytes| bytes.fill(7)),
        is_served_meanwhile(Vec::clear)
    );
}

#[tokio::test]
async fn a_reordered_retry_is_known_by_the_ids_that_a_recovery_rebuilds() {
    let start = now();
    let shuffled = |step: u64| {
        let numbers = (0..40).map(|it| it * step % 40);
        logs_of(
            "shop",
            numbers.map(|it| log(start + it * 10_007, &it.to_string())),
        )
    };
    let mut bed = Bed::start([node(UNMERGING)]).await;
    bed.store(&shuffled(7)).await;
    stop(&mut bed).await;
    let store = copy_of(&bed, "").await;

    let mut bed = holding(&without(&store, &["catalog/", "ids/", "id-copies/"])).await;
    recover(&bed).await;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&shuffled(11)).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(40));
}

#[tokio::test]
async fn a_manifest_that_is_damaged_or_foreign_stops_a_recovery_before_it_changes_anything() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let store = copy_of(&bed, "").await;
    let charter = "cluster/charter.json";
    let copy = copy_of(&bed, "catalog/store/").await.pop_first().unwrap().0;

    let refused = async |store: &Objects, words: &str| {
        let bed = holding(store).await;
        let (code, said) = run(&bed, "recover", &[]).await;
        assert!(code == 1 && said.contains(words), "{code} {said}");
        let lasting = |it: &Objects| without(it, &["cluster/lease", "probe/"]);
        assert!(lasting(&copy_of(&bed, "").await) == lasting(store));
    };
    let damaged = async |path: &str, mut store: Objects| {
        store.get_mut(path).unwrap().truncate(40);
        refused(&store, &format!("{path} is damaged")).await;
        refused(&store, "delete it").await;
        let bed = holding(&without(&store, &[path])).await;
        recover(&bed).await;
        assert_eq!(census(bed).await, census_of(10));
    };
    let mut foreign = without(&store, &[&copy]);
    let path = "catalog/store/0123456789abcdef.json";
    foreign.insert(path.into(), store[&copy].clone());
    tokio::join!(
        damaged(charter, store.clone()),
        damaged(&copy, without(&store, &[charter])),
        refused(&foreign, "two stores")
    );
}

#[tokio::test]
async fn commands_on_a_stopped_folder_log_no_errors() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(BINARY, Store::folder(dir.path()), [node(UNMERGING)]).await;
    let mut cluster = cluster.unwrap();
    cluster.nodes[0].terminate().await.unwrap();
    for command in ["verify", "verify", "recover", "verify"] {
        let mut command = tokio::process::Command::from(cluster.nodes[0].command(command));
        let output = command.output().await.unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && !said.contains("ERROR"), "{said}");
    }
}

/// Only `commits/` names a flushed file that is in no checkpoint or merge yet.
#[tokio::test]
async fn a_flush_that_is_lost_with_the_copies_of_commits_is_not_passed_over() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    let store = without(&copy_of(&bed, "").await, &["catalog/", "commits/"]);
    let flushed = copy_of(&bed, "data/").await.into_keys().next().unwrap();
    let check = async |lost: &[&str], records| {
        let bed = holding(&without(&store, lost)).await;
        recover_in_doubt(&bed, COMMITS_LOST).await;
        let (code, said) = run(&bed, "recover", &[]).await;
        assert!(
            code != 0,
            "a recovery that lacks acknowledged records exits with 0: {said}"
        );
        assert_eq!(census(bed).await[0][0], records);
    };
    let (one, all) = ([&flushed[..]], ["data/"]);
    tokio::join!(check(&one, 10), check(&all, 0));
}

/// All but the data files is put back from a backup that lacks the commit of `last`. Its file gets the name that
/// it would have had if the node had not been stopped for the backup.
async fn started_without_the_commit_of(last: &Export) -> Bed {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let mut store = copy_of(&bed, "").await;
    let first = copy_of(&bed, "data/").await.pop_first().unwrap().0;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(last).await;
    let mut newer = without(&copy_of(&bed, "data/").await, &[&first]);
    store.insert(renamed(&first), newer.pop_first().unwrap().1);
    let mut bed = holding(&store).await;
    bed.cluster.start_stopped().await.unwrap();
    bed
}

#[tokio::test]
async fn a_lost_commit_of_records_with_an_identity_is_made_again() {
    let last = numbered(now(), 10..20);
    let bed = started_without_the_commit_of(&last).await;
    let census = async || bed.rows(CENSUS).await;
    eventually("it is adopted", census, |it| *it == census_of(20)).await;
    bed.store(&last).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
}

#[tokio::test]
async fn so_is_one_of_a_request_with_a_key() {
    let last = logs_of("shop", [LogRecord::default()]).with_key("first");
    let bed = started_without_the_commit_of(&last).await;
    eventually(
        "it is adopted",
        async || bed.count("logs").await,
        |it| *it == 11,
    )
    .await;
    bed.store(&last).await;
    assert_eq!(bed.count("logs").await, 11);
}

/// With `data/commits/` rolled back too, its file looks like that of an ingester that died.
#[tokio::test]
#[should_panic(expected = "an acknowledged log is left out")]
async fn known_issue_a_restore_that_spares_only_data_files_loses_a_log_with_neither() {
    let bed = started_without_the_commit_of(&logs_of("shop", [LogRecord::default()])).await;
    let adopted = eventually(
        "it is adopted",
        async || bed.count("logs").await,
        |it| *it == 11,
    );
    let adopted = tokio::time::timeout(std::time::Duration::from_secs(10), adopted);
    adopted.await.expect("an acknowledged log is left out");
}

/// No leader adopts its file, so the copy of its commit must show that the catalog is old.
#[tokio::test]
async fn a_lost_commit_of_a_log_with_neither_is_found_out_and_recovered() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let mut store = copy_of(&bed, "").await;
    let first = copy_of(&bed, "data/").await.pop_first().unwrap().0;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&logs_of("shop", [LogRecord::default()])).await;
    let copies = copy_of(&bed, "data/commits/").await;
    let mut newer = without(&copy_of(&bed, "data/").await, &[&first]);
    store.insert(renamed(&first), newer.pop_first().unwrap().1);
    store.extend(copies);
    let mut bed = holding(&store).await;
    check_refusal(&mut bed, &["catalog/ is older", "data/commits/"]).await;
    run(&bed, "recover", &["--keep-all"]).await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.count("logs").await, 11);
}

/// Two logs without an identity, whose first try has left the same file under another name.
async fn with_a_killed_ingesters_upload() -> Bed {
    let bed = Bed::start([node(UNMERGING)]).await;
    bed.store(&logs_of("shop", ["0", "1"].map(|body| log(0, body))))
        .await;
    let (retry, bytes) = copy_of(&bed, "data/").await.pop_first().unwrap();
    let mut first = stratum_model::ObjectName::parse(&retry).unwrap();
    first.unique ^= 1 << 60;
    bed.put(&first.to_string(), bytes).await;
    bed
}

#[tokio::test]
#[should_panic(expected = "the upload is kept beside its retry")]
async fn known_issue_a_recovery_doubles_a_killed_ingesters_upload_if_the_leader_crashed_too() {
    let mut bed = with_a_killed_ingesters_upload().await;
    bed.cluster.kill_all();
    lose_all(&bed, "catalog/").await;
    run(&bed, "recover", &[]).await;
    assert_eq!(
        census(bed).await,
        census_of(2),
        "the upload is kept beside its retry"
    );
}

/// After a clean stop the leader's word shows that it was never committed. After a crash the exit code warns.
#[tokio::test]
async fn the_upload_of_an_ingester_that_was_killed_is_not_doubled_in_silence() {
    let check = async |is_clean| {
        let mut bed = with_a_killed_ingesters_upload().await;
        if is_clean {
            stop(&mut bed).await;
        }
        bed.cluster.kill_all();
        let lease = &copy_of(&bed, "cluster/").await["cluster/lease.json"];
        let has_left = String::from_utf8_lossy(lease).contains(r#""address":null"#);
        lose_all(&bed, "catalog/").await;
        let (code, said) = run(&bed, "recover", &[]).await;
        assert_eq!(code, if has_left { 0 } else { 3 }, "{said}");
        if has_left {
            assert_eq!(census(bed).await, census_of(2));
        }
    };
    tokio::join!(check(true), check(false));
}
