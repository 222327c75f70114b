//! `stratum backup`: the copy is one snapshot, which is served as it is, whatever happened meanwhile.

use std::{
    cell::{Cell, RefCell},
    path::Path,
    process::Stdio,
    time::Duration,
};

use object_store::ObjectStoreExt;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::json;
use stratum_lab::{
    client::{Export, Fleet},
    cluster::{Cluster, NodeSpec, Store},
    s3::{self, Faults, Outage},
};
use tokio::process::Command;

use super::{
    Objects, copy_of, data_files, lose_all, put_all,
    salvage::{census, holding, recover, run, without},
    stop, store_batch, until_logged,
};
use crate::access::KeyFile;
use crate::bed::{BINARY, Bed, eventually, forgetful_node, node};
use crate::operation::starting::check_refusal;
use crate::records::{CENSUS, HOUR, attributes, census_of, log, logs_of, now, numbered};
use crate::removal::{SECRETS, call, leaky, purge_the_secret, until_purge_is};

const UNMERGING: &str = "ingest,query,catalog";
const WRITERS: usize = 3;
const BATCH_LOGS: u64 = 10;

/// `stratum backup` from the store of the `source`, where any `s3://` is in the bucket of `bed`.
fn backup_command(source: &Cluster, to: &str, bed: &Bed) -> Command {
    let mut command = Command::from(source.nodes[0].command("backup"));
    command.envs(s3::client_env(&bed.endpoint()));
    command.args(["--to", to]).kill_on_drop(true);
    command
}

async fn try_to_back_up(source: &Cluster, to: &str, bed: &Bed) -> (i32, String) {
    let output = backup_command(source, to, bed).output().await.unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat());
    (output.status.code().unwrap(), said.unwrap())
}

async fn back_up(source: &Cluster, to: &str, bed: &Bed) -> String {
    let (code, said) = try_to_back_up(source, to, bed).await;
    assert_eq!(code, 0, "{said}");
    said
}

fn url_of(bed: &Bed) -> String {
    Store::s3(bed.endpoint()).url
}

async fn folder_cluster(folder: &Path, roles: &str, nodes: usize) -> Cluster {
    let nodes = (0..nodes).map(|_| forgetful_node(roles));
    let cluster = Cluster::start(BINARY, Store::folder(folder), nodes).await;
    cluster.unwrap()
}

/// Each writer sends its batches one after another, so a snapshot has a prefix of each's.
#[derive(Default)]
struct Load {
    sent: RefCell<Vec<Export>>,
    acknowledged: [Cell<u64>; WRITERS],
    is_over: Cell<bool>,
}

impl Load {
    /// The first writer's logs state no time, so only their stored ids tell a retry.
    async fn write(&self, writer: usize, fleet: &Fleet) {
        let acknowledged = &self.acknowledged[writer];
        while !self.is_over.get() {
            let numbers = acknowledged.get()..acknowledged.get() + BATCH_LOGS;
            let record = |number: u64| LogRecord {
                attributes: attributes(&[("log.record.uid", &format!("{writer}-{number}"))]),
                ..log(if writer == 0 { 0 } else { now() }, &number.to_string())
            };
            let export = logs_of(&writer.to_string(), numbers.clone().map(record));
            self.sent.borrow_mut().push(export.clone());
            fleet.send(&export).await.unwrap();
            acknowledged.set(numbers.end);
        }
    }

    fn counts(&self) -> [u64; WRITERS] {
        self.acknowledged.each_ref().map(Cell::get)
    }

    async fn until_more_is_stored(&self) {
        let before = self.counts();
        let has_grown =
            |now: &[u64; WRITERS]| now.iter().zip(before).all(|(now, it)| *now > it + 50);
        eventually("more is stored", async || self.counts(), has_grown).await;
    }
}

/// How many logs of each writer it has, which must be that writer's first batches, once each.
async fn prefixes(cluster: &Cluster) -> [u64; WRITERS] {
    let mut counts = [0; WRITERS];
    for (writer, count) in counts.iter_mut().enumerate() {
        let sql = format!("{CENSUS} WHERE service = '{writer}'");
        let rows = json!(cluster.fleet("query").sql(&sql).await.unwrap().rows);
        *count = rows[0][0].as_u64().unwrap();
        assert_eq!((&rows, *count % BATCH_LOGS), (&census_of(*count), 0));
    }
    counts
}

/// It has what the `report` of a backup says, and all that was `promised`. Sent again, nothing is doubled.
async fn check_is_snapshot(cluster: &Cluster, report: &str, promised: [u64; WRITERS], load: &Load) {
    let found = prefixes(cluster).await;
    let records = format!(": {} records", found.iter().sum::<u64>());
    assert!(report.contains(&records), "{found:?} {report}");
    assert!(found.iter().zip(promised).all(|(found, it)| *found >= it));
    let (sent, fleet) = (load.sent.borrow().clone(), cluster.fleet("ingest"));
    for exports in sent.chunks(64) {
        let sends = exports
            .iter()
            .map(|it| fleet.retry(|client| client.send(it)));
        futures::future::try_join_all(sends).await.unwrap();
    }
    assert_eq!(prefixes(cluster).await, load.counts());
}

/// Starts a backup that cannot finish, and kills it once it has copied a data file.
async fn kill_a_backup(source: &Cluster, target: &Bed) {
    let unfinishable = Faults {
        errors: 1.0,
        path_contains: ".snapshot".into(),
        ..Faults::default()
    };
    target.bucket.set_faults(&unfinishable).await.unwrap();
    let before = data_files(target).await;
    let mut command = backup_command(source, &url_of(target), target);
    let mut backup = command.stderr(Stdio::null()).spawn().unwrap();
    let has_more = |files: &Vec<_>| files.iter().any(|it| !before.contains(it));
    eventually("it copies", async || data_files(target).await, has_more).await;
    backup.kill().await.unwrap();
    target.bucket.set_faults(&Faults::default()).await.unwrap();
}

#[tokio::test]
async fn a_backup_under_load_and_faults_is_one_snapshot_and_knows_its_retries() {
    let dir = tempfile::tempdir().unwrap();
    let mut source = folder_cluster(&dir.path().join("store"), "all", 2).await;
    let mut target = Bed::stopped([forgetful_node("all"), forgetful_node("all")]);
    let (load, fleet, to) = (Load::default(), source.fleet("ingest"), url_of(&target));
    let story = async {
        load.until_more_is_stored().await;
        kill_a_backup(&source, &target).await;
        // Until the store has merged and deleted files that an earlier run copied, and archived ids.
        let (promised, report) = loop {
            let leader = eventually(
                "a node leads",
                async || source.leader().await,
                Option::is_some,
            );
            let leader = leader.await.unwrap();
            let promised = load.counts();
            let mut command = backup_command(&source, &to, &target);
            let restart = async {
                source.nodes[leader].kill();
                source.start_stopped().await.unwrap();
            };
            let (output, ()) = tokio::join!(command.output(), restart);
            let output = output.unwrap();
            assert!(output.status.success(), "{output:?}");
            let report = String::from_utf8(output.stdout).unwrap();
            let has_ids = !copy_of(&target, "ids/").await.is_empty();
            if has_ids && !report.contains("deleted 0 files") {
                break (promised, report);
            }
            // A leader first collects some seconds into its term.
            let checkpoints = async || std::fs::read_dir(dir.path().join("store/ids")).is_ok();
            eventually("ids are archived", checkpoints, |it| *it).await;
            load.until_more_is_stored().await;
        };
        load.until_more_is_stored().await;
        kill_a_backup(&source, &target).await;
        load.is_over.set(true);
        (promised, report)
    };
    let writers = futures::future::join_all((0..WRITERS).map(|it| load.write(it, &fleet)));
    let ((promised, report), _) = tokio::join!(story, writers);
    drop(source);

    let back = dir.path().join("back");
    let again = back_up(&target.cluster, back.to_str().unwrap(), &target).await;
    let snapshot = report.split(':').next().unwrap();
    assert!(again.contains(snapshot), "{report} {again}");
    target.cluster.start_stopped().await.unwrap();
    let back = folder_cluster(&back, "all", 1).await;
    tokio::join!(
        check_is_snapshot(&target.cluster, &report, promised, &load),
        check_is_snapshot(&back, &report, promised, &load)
    );
}

/// A running store of two batches, and the URL and the objects of its backup.
async fn store_and_backup() -> (Bed, &'static str, Objects) {
    let (bed, to) = (
        Bed::start([node(UNMERGING)]).await,
        "s3://stratum/store/copy",
    );
    store_batch(&bed, 0).await;
    store_batch(&bed, 1).await;
    let said = back_up(&bed.cluster, to, &bed).await;
    assert!(
        said.contains("20 records") && said.contains("Copied 2 objects"),
        "{said}"
    );
    let backup = backup_in(&bed).await;
    (bed, to, backup)
}

async fn backup_in(bed: &Bed) -> Objects {
    let objects = copy_of(bed, "copy/").await.into_iter();
    (objects.map(|(path, bytes)| (path["copy/".len()..].to_owned(), bytes))).collect()
}

fn first_file(objects: &Objects) -> String {
    let mut paths = objects.keys();
    paths.find(|it| it.starts_with("data/")).unwrap().clone()
}

#[tokio::test]
async fn a_second_run_copies_only_what_is_new_and_every_command_understands_the_backup() {
    let (bed, to, _) = store_and_backup().await;
    store_batch(&bed, 2).await;
    let said = back_up(&bed.cluster, to, &bed).await;
    assert!(
        said.contains("30 records") && said.contains("Copied 1 objects"),
        "{said}"
    );

    let copy = holding(&backup_in(&bed).await).await;
    let (code, said) = run(&copy, "verify", &[]).await;
    assert!(code == 0 && said.contains("3 data files"), "{said}");
    let (code, said) = run(&copy, "retention", &["99d"]).await;
    assert!(code != 0 && said.contains("it is a backup"), "{said}");
    assert!(!recover(&copy).await.contains("forgotten"));
    assert_eq!(census(copy).await, census_of(30));
}

#[tokio::test]
async fn a_target_that_is_not_this_stores_backup_is_left_alone() {
    let (bed, _, backup) = store_and_backup().await;
    let dir = tempfile::tempdir().unwrap();
    let check = async |source: &Cluster, target: &Bed, words: &str| {
        let contents = async || without(&copy_of(target, "").await, &["cluster/lease", "probe/"]);
        let before = contents().await;
        let (code, said) = try_to_back_up(source, &url_of(target), target).await;
        assert!(code == 1 && said.contains(words), "{said}");
        assert!(before == contents().await);
    };
    let other = folder_cluster(&dir.path().join("other"), UNMERGING, 1).await;
    check(
        &other,
        &holding(&backup).await,
        "the backup of another store",
    )
    .await;

    let path = dir.path().join("old");
    back_up(&bed.cluster, path.to_str().unwrap(), &bed).await;
    let mut old = Cluster::new(BINARY, Store::folder(path)).unwrap();
    old.add(node(UNMERGING)).unwrap();
    let mut served = holding(&backup).await;
    served.cluster.start_stopped().await.unwrap();
    stop(&mut served).await;
    check(&old, &served, "a backup on which a node has run").await;
    lose_all(&served, "catalog/").await;
    check(&old, &served, "a backup on which a node has run").await;

    store_batch(&bed, 2).await;
    back_up(&bed.cluster, "s3://stratum/store/copy", &bed).await;
    check(
        &old,
        &holding(&backup_in(&bed).await).await,
        "it may be an old copy",
    )
    .await;
    let (code, said) = try_to_back_up(&bed.cluster, &url_of(&bed), &bed).await;
    assert!(code == 1 && said.contains("--to holds a store"), "{said}");
}

#[tokio::test]
async fn a_file_that_the_store_has_damaged_fails_the_run_and_spares_the_last_backup() {
    let (bed, to, backup) = store_and_backup().await;
    store_batch(&bed, 2).await;
    let mut files = copy_of(&bed, "data/").await;
    files.retain(|path, _| !backup.contains_key(path));
    files.values_mut().for_each(|bytes| bytes[10] ^= 1);
    put_all(&bed, &files).await;
    let (code, said) = try_to_back_up(&bed.cluster, to, &bed).await;
    assert!(code == 1 && said.contains(&first_file(&files)), "{said}");
    assert_eq!(
        census(holding(&backup_in(&bed).await).await).await,
        census_of(20)
    );
}

#[tokio::test]
async fn a_backup_that_is_not_whole_is_refused_until_it_is_salvaged() {
    let (_, _, backup) = store_and_backup().await;
    let check = async |lost: &str, words: &str, records| {
        let mut objects = backup.clone();
        objects.retain(|path, _| !path.ends_with(lost));
        let mut bed = holding(&objects).await;
        check_refusal(&mut bed, &[words]).await;
        let (code, said) = run(&bed, "recover", &["--keep-all"]).await;
        assert_eq!(code, 3, "{said}");
        bed.cluster.start_stopped().await.unwrap();
        assert_eq!(bed.count("logs").await, records);
    };
    let file = first_file(&backup);
    tokio::join!(
        check(".snapshot", "has not been finished", 20),
        check(&file, &file, 10)
    );
}

/// As by somebody who wants a lost file back. It must not pass for a backup with files to spare.
#[tokio::test]
async fn a_backup_that_is_copied_over_a_newer_store_deletes_nothing() {
    let (mut bed, _, backup) = store_and_backup().await;
    store_batch(&bed, 2).await;
    store_batch(&bed, 3).await;
    stop(&mut bed).await;
    let store = without(&copy_of(&bed, "").await, &["copy/"]);
    let check = async |lost: &[&str], flags: &[&str]| {
        let mut bed = holding(&without(&store, lost)).await;
        put_all(&bed, &without(&backup, &["cluster/lease"])).await;
        check_refusal(&mut bed, &["no catalog"]).await;
        run(&bed, "recover", flags).await;
        assert_eq!(census(bed).await, census_of(40));
    };
    tokio::join!(
        check(&["catalog/"], &[]),
        check(&["catalog/", "commits/", "watermark/"], &["--keep-all"])
    );
}

/// A log without an identity leaves a copy of its commit with the data. One with a key leaves only its upload.
#[tokio::test]
async fn a_backup_has_the_last_commit_of_a_store_whose_catalog_was_put_back() {
    let check = async |key: Option<&str>| {
        let mut bed = Bed::start([node(UNMERGING)]).await;
        store_batch(&bed, 0).await;
        let mut objects = without(&copy_of(&bed, "").await, &["data/"]);
        let mut last = logs_of("last", vec![log(0, "no time")]);
        if let Some(key) = key {
            last = last.with_key(key);
        }
        bed.store(&last).await;
        objects.extend(copy_of(&bed, "data").await);
        stop(&mut bed).await;

        let restored = holding(&objects).await;
        let said = back_up(&restored.cluster, "s3://stratum/store/copy", &restored).await;
        assert!(said.contains("11 records"), "{said}");
        let mut copy = holding(&backup_in(&restored).await).await;
        copy.cluster.start_stopped().await.unwrap();
        if key.is_some() {
            copy.store(&last).await;
        }
        assert_eq!(copy.count("logs").await, 11);
    };
    tokio::join!(check(None), check(Some("key")));
}

#[tokio::test]
async fn a_target_in_the_store_or_with_other_files_is_refused() {
    let (bed, dir) = (holding(&Objects::new()).await, tempfile::tempdir().unwrap());
    let source = folder_cluster(&dir.path().join("store"), UNMERGING, 1).await;
    std::os::unix::fs::symlink("store", dir.path().join("link")).unwrap();
    for folder in ["a/backup", "b/catalog", "c/data"].map(|it| dir.path().join(it)) {
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join("dump.sql"), "select 1").unwrap();
    }
    for (to, words) in [
        ("a", "holds other files"),
        ("b", "holds other files"),
        ("c", "holds other files"),
        ("store/copy", "inside the store"),
        ("link/data/copy", "inside the store"),
        ("", "holds other files"),
    ] {
        let to = dir.path().join(to);
        let (code, said) = try_to_back_up(&source, to.to_str().unwrap(), &bed).await;
        assert!(code == 1 && said.contains(words), "{said}");
        assert!(!to.join("cluster").exists());
    }
}

fn no_data_files() -> Faults {
    Faults {
        outage: Some(Outage::Quota),
        path_contains: ".parquet".into(),
        ..Faults::default()
    }
}

/// A store whose node has been killed, and all that it was sent.
async fn with_a_file_only_in_the_catalog() -> (Bed, Vec<Export>) {
    let mut bed = Bed::start([forgetful_node(UNMERGING)]).await;
    let mut sent = Vec::new();
    // A file goes into its commit only just after a prompt upload, which a busy machine may prevent.
    loop {
        let first = 512 * sent.len() as u64;
        sent.extend([first, first + 512].map(|it| numbered(now(), it..it + 512)));
        bed.store(&sent[sent.len() - 2]).await;
        bed.bucket.set_faults(&no_data_files()).await.unwrap();
        bed.client(0).send(&sent[sent.len() - 1]).await.unwrap_err();
        bed.cluster.nodes[0].kill();
        bed.bucket.set_faults(&Faults::default()).await.unwrap();
        let (code, said) = run(&bed, "verify", &[]).await;
        assert_eq!(code, 0, "{said}");
        if said.contains("only in catalog/") {
            return (bed, sent);
        }
        bed.cluster.nodes[0].start().unwrap();
        bed.cluster.nodes[0].wait_ready().await.unwrap();
        bed.store(&sent[sent.len() - 1]).await;
    }
}

#[tokio::test]
async fn a_file_that_only_the_last_commit_holds_is_verified_and_backed_up() {
    let (bed, sent) = with_a_file_only_in_the_catalog().await;
    let dir = tempfile::tempdir().unwrap();
    back_up(&bed.cluster, dir.path().to_str().unwrap(), &bed).await;
    let restored = folder_cluster(dir.path(), UNMERGING, 1).await;
    let fleet = restored.fleet("ingest");
    for export in sent.iter().rev() {
        let rows = json!(fleet.sql(CENSUS).await.unwrap().rows);
        assert_eq!(rows, census_of(512 * sent.len() as u64));
        fleet.send(export).await.unwrap();
    }
}

#[tokio::test]
async fn a_copy_carries_through_a_purge_that_had_begun_and_takes_no_retry_of_its_records() {
    let mut bed = Bed::start([UNMERGING, "compact"].map(forgetful_node)).await;
    bed.cluster.nodes[1].terminate().await.unwrap();
    let export = leaky("pay", now() - crate::records::HOUR, 100);
    bed.store(&export).await;
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [while_running, once_removed] = folders.each_ref().map(|it| Store::folder(it.path()).url);
    back_up(&bed.cluster, &once_removed, &bed).await;
    let purge = purge_the_secret(&bed).await;
    back_up(&bed.cluster, &while_running, &bed).await;
    bed.cluster.start_stopped().await.unwrap();
    until_purge_is(&bed, &purge, "removed").await;
    back_up(&bed.cluster, &once_removed, &bed).await;

    for folder in &folders {
        bed.cluster.kill_all();
        bed.cluster = folder_cluster(folder.path(), "all", 1).await;
        until_purge_is(&bed, &purge, "removed").await;
        bed.store(&export).await;
        let counts = bed.rows("SELECT count(*), count(attributes['card']) FROM logs");
        assert_eq!(counts.await, json!([[90, 0]]));
    }
}

#[tokio::test]
async fn a_lost_document_stays_in_the_backup_and_a_damaged_one_is_named_and_mended() {
    const PATH: &str = "saved/searches/default/0a/0000000002.json";
    let (bed, to, _) = store_and_backup().await;
    let document = br#"{"name":"errors","document":{"query":"level:error"}}"#.to_vec();
    bed.put(PATH, document.clone()).await;
    back_up(&bed.cluster, to, &bed).await;
    lose_all(&bed, "saved/").await;
    for length in [9, 0] {
        bed.put(&format!("copy/{PATH}"), document[..length].to_vec())
            .await;
        let (code, said) = run(&holding(&backup_in(&bed).await).await, "verify", &[]).await;
        assert!(code == 1 && said.contains(PATH), "{said}");
        let said = back_up(&bed.cluster, to, &bed).await;
        assert!(said.contains(PATH), "{said}");
        assert_eq!(backup_in(&bed).await[PATH], document);
    }
}

#[tokio::test]
async fn a_damaged_copy_of_the_manifest_is_named_and_mended() {
    let (bed, to, backup) = store_and_backup().await;
    let (path, manifest) = (backup.iter().find(|it| it.0.starts_with("catalog/store/"))).unwrap();
    bed.put(&format!("copy/{path}"), manifest[..40].to_vec())
        .await;
    let damaged = holding(&backup_in(&bed).await).await;
    back_up(&bed.cluster, to, &bed).await;
    assert_eq!(backup_in(&bed).await[path], *manifest);
    let (code, said) = run(&damaged, "verify", &[]).await;
    assert!(code == 1 && said.contains(path), "{said}");
}

#[tokio::test]
async fn lost_tombstones_fail_the_run() {
    let bed = Bed::start([node(UNMERGING)]).await;
    bed.store(&leaky("pay", now(), 100)).await;
    purge_the_secret(&bed).await;
    lose_all(&bed, "tombstones/").await;
    let (code, said) = try_to_back_up(&bed.cluster, "s3://stratum/store/copy", &bed).await;
    assert!(code == 1 && said.contains("tombstones/"), "{said}");
}

#[tokio::test]
async fn verify_names_a_backups_damaged_ids_and_every_object_is_in_a_known_folder() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let batch = Cell::new(0);
    let archived = async || {
        store_batch(&bed, batch.replace(batch.get() + 1)).await;
        copy_of(&bed, "checkpoints/").await.len()
    };
    eventually("ids are archived", archived, |it| *it > 0).await;
    for path in copy_of(&bed, "").await.keys() {
        assert!(
            stratum_store::StoreFolder::of_path(path).is_some(),
            "{path}"
        );
    }
    back_up(&bed.cluster, "s3://stratum/store/copy", &bed).await;
    let mut backup = backup_in(&bed).await;
    let path = backup
        .keys()
        .find(|it| it.starts_with("id-copies/"))
        .unwrap()
        .clone();
    backup.get_mut(&path).unwrap()[3] ^= 1;
    let (code, said) = run(&holding(&backup).await, "verify", &[]).await;
    assert!(code == 1 && said.contains(&path), "{said}");
}

#[tokio::test]
async fn queries_stay_fresh_if_the_leader_dies_while_only_data_files_are_refused() {
    let (mut bed, _) = with_a_file_only_in_the_catalog().await;
    bed.bucket.set_faults(&no_data_files()).await.unwrap();
    bed.cluster.nodes[0].start().unwrap();
    let is_stale = async || (bed.client(0).sql(CENSUS).await).map(|it| it.stale);
    eventually("it answers afresh", is_stale, |it| *it == Ok(false))
        .await
        .unwrap();
}

#[tokio::test]
async fn a_query_node_answers_from_a_backup_which_stays_one_until_it_is_restored() {
    let (bed, dir) = (
        Bed::start([node(UNMERGING)]).await,
        tempfile::tempdir().unwrap(),
    );
    let in_bucket = Store {
        url: "s3://stratum/copy".into(),
        ..Store::s3(bed.endpoint())
    };
    for (batch, place) in [(0, in_bucket), (2, Store::folder(dir.path()))] {
        store_batch(&bed, batch).await;
        back_up(&bed.cluster, &place.url, &bed).await;
        let look = Cluster::start(BINARY, place.clone(), [node("query")]).await;
        let mut look = look.unwrap();
        let fleet = look.fleet("query");
        let census = async || json!(fleet.sql(CENSUS).await.unwrap().rows);
        assert_eq!(census().await, census_of(10 * batch + 10));
        let save = look.nodes[0].client().put("/api/v1/saved/searches/errors");
        let saved = save.json(&json!({"query": "error"})).send().await.unwrap();
        assert!(saved.text().await.unwrap().contains("this is a backup"));

        store_batch(&bed, batch + 1).await;
        back_up(&bed.cluster, &place.url, &bed).await;
        let count = 10 * batch + 20;
        assert_eq!(census().await, census_of(count));

        look.add(node("ingest,catalog")).unwrap();
        look.start_stopped().await.unwrap();
        let more = numbered(now(), count..count + 10);
        look.fleet("ingest").send(&more).await.unwrap();
        assert_eq!(census().await, census_of(count + 10));
    }
}

#[tokio::test]
async fn a_node_that_looks_into_a_backup_stores_nothing_there() {
    let bed = Bed::start([node(UNMERGING)]).await;
    bed.store(&leaky("pay", now(), 100)).await;
    for query in [SECRETS[0], "mended"] {
        let save = bed.client(0).put("/api/v1/saved/searches/leak");
        assert_eq!(call(save.json(&json!({ "query": query }))).await.0, 200);
    }
    back_up(&bed.cluster, COPY, &bed).await;
    let mut before = without(&backup_in(&bed).await, &["probe/"]);
    let keys = KeyFile::new();
    let key = keys.add("default", "read,write,purge,admin");
    let look = look_into_copy(&bed, keys.node("query,ingest")).await;
    let client = look.nodes[0].client().clone().with_key(key);
    let mut purge = json!({ "query": SECRETS[0], "dry_run": true });
    let found = call(client.post("/api/v1/purges").json(&purge)).await;
    assert_eq!(found.1["rows"], 10);
    purge["dry_run"] = false.into();
    let reply = client.post("/api/v1/purges").json(&purge).send().await;
    let reply = reply.unwrap();
    let (status, answer) = (reply.status(), reply.text().await.unwrap());
    assert!(client.send(&leaky("shop", now(), 10)).await.is_err());

    // Each running node keeps its key there.
    let mut after = without(&backup_in(&bed).await, &["probe/"]);
    before.retain(|path, bytes| after.remove(path).as_ref() != Some(bytes));
    let changed = Vec::from_iter(before.keys().chain(after.keys()));
    assert!(changed.is_empty(), "{changed:?}");
    assert!(
        status == 503 && answer.contains("this is a backup"),
        "{answer}"
    );
}

const COPY: &str = "s3://stratum/store/copy";

async fn look_into_copy(bed: &Bed, node: NodeSpec) -> Cluster {
    let place = Store {
        url: COPY.into(),
        ..Store::s3(bed.endpoint())
    };
    Cluster::start(BINARY, place, [node]).await.unwrap()
}

#[tokio::test]
async fn a_query_node_starts_on_a_backup_that_takes_no_writes() {
    let bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    back_up(&bed.cluster, COPY, &bed).await;
    let read_only = Faults {
        outage: Some(Outage::Quota),
        path_contains: "store/copy/".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&read_only).await.unwrap();
    let look = look_into_copy(&bed, node("query")).await;
    let census = look.fleet("query").sql(CENSUS).await.unwrap();
    assert_eq!(json!(census.rows), census_of(10));
}

#[tokio::test]
async fn a_query_that_a_run_overtakes_may_be_retried_and_reports_no_loss() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    bed.store(&numbered(now() - 3 * HOUR, 0..10)).await;
    back_up(&bed.cluster, COPY, &bed).await;
    let (flushed, _) = copy_of(&bed, "data/").await.pop_first().unwrap();
    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let status = async || call(bed.client(0).get("/api/v1/status")).await.1;
    eventually("it is merged", status, |it| it["compaction_backlog"] == 0).await;

    // Reads of that file are held, and no others.
    let slow = Faults {
        hangs: 1.0,
        hang_ms: 3_600_000,
        path_contains: format!("copy/{flushed}"),
        ..Faults::default()
    };
    bed.bucket.set_faults(&slow).await.unwrap();
    let look = look_into_copy(&bed, node("query")).await;
    let client = look.nodes[0].client();
    let overtake = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        look.nodes[0].pause();
        bed.bucket.set_faults(&Faults::default()).await.unwrap();
        back_up(&bed.cluster, COPY, &bed).await;
        look.nodes[0].resume();
    };
    if let (Err(failure), ()) = tokio::join!(client.sql(CENSUS), overtake) {
        assert!(!failure.to_string().contains("is missing"), "{failure}");
    }
    let census = look.fleet("query").sql(CENSUS).await.unwrap();
    assert_eq!(json!(census.rows), census_of(10));
    let metrics = client.metrics().await.unwrap();
    let losses =
        (metrics.lines()).find_map(|it| it.strip_prefix("stratum_store_lost_reads_total "));
    assert_eq!(losses.unwrap_or("0"), "0");
}

#[tokio::test]
async fn a_backup_whose_restore_was_cut_short_can_be_verified_and_copied() {
    let (_, _, backup) = store_and_backup().await;
    let mut bed = holding(&backup).await;
    let no_checkpoints = Faults {
        path_contains: "checkpoints/".into(),
        ..no_data_files()
    };
    bed.bucket.set_faults(&no_checkpoints).await.unwrap();
    bed.cluster.nodes[0].start().unwrap();
    until_logged(&bed, "cannot go on leading").await;
    bed.cluster.kill_all();
    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    let (code, said) = run(&bed, "verify", &[]).await;
    assert!(code == 0 && said.contains("2 data files"), "{said}");
    back_up(&bed.cluster, "s3://stratum/store/copy", &bed).await;
    assert_eq!(
        census(holding(&backup_in(&bed).await).await).await,
        census_of(20)
    );
}

/// As a node does in its first second, this leader writes versions and has not adopted the upload.
#[tokio::test]
async fn a_backup_has_the_last_request_that_a_new_leader_is_yet_to_adopt() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    let mut objects = without(&copy_of(&bed, "").await, &["data/"]);
    bed.store(&logs_of("last", vec![log(0, "no time")]).with_key("key"))
        .await;
    objects.extend(copy_of(&bed, "data").await);
    stop(&mut bed).await;
    let dir = tempfile::tempdir().unwrap();
    let store = stratum_store::Store::open(dir.path().to_str().unwrap()).unwrap();
    for (path, bytes) in objects {
        store.raw().put(&path.into(), bytes.into()).await.unwrap();
    }

    let leader = stratum_catalog::Catalog::for_tests(store).await;
    let write_versions = async {
        for days in 30.. {
            leader
                .set_retention(Duration::from_hours(24 * days))
                .await
                .unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let mut source = Cluster::new(BINARY, Store::folder(dir.path())).unwrap();
    source.add(node(UNMERGING)).unwrap();
    tokio::select! {
        said = back_up(&source, "s3://stratum/copy", &bed) => assert!(said.contains("11 records"), "{said}"),
        () = write_versions => unreachable!(),
    }
}

#[tokio::test]
#[should_panic(expected = "a backup on which a node has run")]
async fn known_issue_a_look_into_a_backup_ends_it() {
    let (bed, dir) = (
        Bed::start([forgetful_node(UNMERGING)]).await,
        tempfile::tempdir().unwrap(),
    );
    let to = dir.path().to_str().unwrap();
    store_batch(&bed, 0).await;
    back_up(&bed.cluster, to, &bed).await;
    drop(folder_cluster(dir.path(), UNMERGING, 1).await);
    back_up(&bed.cluster, to, &bed).await;
}
