//! Once a purge is erased, no byte of the bucket, of a node's files or of its log has the secret.

use std::collections::BTreeSet;

use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;
use stratum_lab::{
    cluster::{Port, Store},
    s3::Family,
};

use tokio::{io::AsyncWriteExt, net::TcpStream};

use super::{SECRETS, leaky, purge_the_secret, until_purge_is};
use crate::bed::{Bed, eventually, forgetful_node, metric};
use crate::records::{DAY, log, logs_of, now};

/// Their bodies are several times the memory of a small node's cache.
const NOISY_LOGS: u64 = 800;

/// As they are, or in any zstd frame among them, at any depth.
fn has_the_secret(bytes: &[u8]) -> bool {
    (0..bytes.len()).any(|at| match &bytes[at..] {
        rest @ [0x28, 0xb5, 0x2f, 0xfd, ..] => {
            let frame =
                zstd::zstd_safe::find_frame_compressed_size(rest).map(|length| &rest[..length]);
            frame
                .ok()
                .and_then(|it| zstd::decode_all(it).ok())
                .is_some_and(|it| has_the_secret(&it))
        }
        rest => SECRETS.iter().any(|it| rest.starts_with(it.as_bytes())),
    })
}

/// The bucket's folders in which an object has it. `disk` stands for a file that a node has open, as its
/// log and its caches are. Those have no name.
pub async fn places_with_the_secret(bed: &Bed) -> BTreeSet<String> {
    let mut places = BTreeSet::new();
    for object in bed.bucket.objects(Store::S3_PREFIX).await.unwrap() {
        if bed
            .bucket
            .read(&object.path)
            .await
            .is_ok_and(|it| has_the_secret(&it))
        {
            places.extend(
                object.path[Store::S3_PREFIX.len()..]
                    .split('/')
                    .next()
                    .map(str::to_owned),
            );
        }
    }
    for node in &bed.cluster.nodes {
        let open = std::fs::read_dir(format!("/proc/{}/fd", node.pid().unwrap())).unwrap();
        let is_own = |it: &std::path::PathBuf| {
            it.is_file()
                && it
                    .read_link()
                    .is_ok_and(|it| !it.starts_with("/proc") && !it.starts_with("/sys"))
        };
        let mut files = open.flatten().map(|it| it.path()).filter(is_own);
        if files.any(|path| std::fs::read(path).is_ok_and(|it| has_the_secret(&it))) {
            places.insert("disk".to_owned());
        }
    }
    places
}

#[tokio::test]
async fn nothing_is_left_of_an_erased_secret() {
    let node = |roles| {
        forgetful_node(roles)
            .env("STRATUM_GRACE", "24h")
            .env("STRATUM_CACHE_SIZE", "700MiB")
            .flag("slow-query", "0s")
    };
    // It reads everything itself, and its cache soon overflows to the disk.
    let small = node("query")
        .env("STRATUM_MEMORY", "256MiB")
        .flag("fan-out-above", "1TiB");
    let bed = Bed::start([node("query,ingest"), node("query,compact,catalog"), small]).await;
    let old = now() / DAY * DAY - 2 * DAY + now() % 1_000_000;
    for (part, service) in (0..).zip(["pay", "shop", "pay"]) {
        bed.store(&leaky(service, old + part * 1_000_000, 40_000))
            .await;
    }
    // An SDK's full batches travel inside their commits.
    let mut batches = 0;
    let send_batch = async || {
        batches += 1;
        bed.store(&leaky("sdk", now(), 512)).await;
        metric(&bed, "stratum_catalog_logged_files_total").await
    };
    eventually("a file is logged", send_batch, |it| *it > 0).await;
    let read_bodies = async |services| {
        let sql = format!("SELECT max(length(body)) FROM logs WHERE service IN ({services})");
        bed.client(2).sql(&sql).await.unwrap()
    };
    read_bodies("'pay', 'shop'").await;
    let noise = || log(now(), &Alphanumeric.sample_string(&mut rand::rng(), 50_000));
    for _ in 0..NOISY_LOGS / 50 {
        bed.store(&logs_of("noise", (0..50).map(|_| noise()))).await;
        read_bodies("'noise'").await;
    }
    let expected = ["data", "disk", "summary"].map(str::to_owned).into();
    eventually(
        "it has spread",
        async || places_with_the_secret(&bed).await,
        |it| it.is_superset(&expected),
    )
    .await;
    // An upload whose ingester died would wait out the grace.
    let flushed = bed.objects(&[Family::Data]).await.remove(0).path;
    // The last eight digits tell its history and its folder.
    let (start, end) = flushed.split_at(flushed.len() - "012345678.parquet".len());
    let orphan = format!("{start}{}{}", u8::from(end.starts_with('0')), &end[1..]);
    bed.put(&orphan[Store::S3_PREFIX.len()..], SECRETS[0].into())
        .await;

    let purge = purge_the_secret(&bed).await;
    assert_eq!(purge["rows"], 12_000 + 51 * batches);
    until_purge_is(&bed, &purge, "erased").await;
    assert_eq!(places_with_the_secret(&bed).await, BTreeSet::new());
    let counts =
        "SELECT count(*), count(body), count(*) FILTER (WHERE body = 'charged nobody') FROM logs";
    let kept = 108_000 + 461 * batches + NOISY_LOGS;
    assert_eq!(
        bed.rows(counts).await,
        json!([[kept, kept, 12_000 + 51 * batches]])
    );
    assert_eq!(bed.count("logs").await, kept);
}

#[tokio::test]
async fn a_purge_is_not_erased_while_a_file_of_another_history_is_kept() {
    let bed = Bed::start([forgetful_node("all")]).await;
    bed.store(&leaky("pay", now(), 100)).await;
    let foreign = "data/00/default/1-0123456789abcd00.parquet";
    bed.put(foreign, SECRETS[0].into()).await;
    let purge = purge_the_secret(&bed).await;
    eventually(
        "it says why",
        async || bed.log(0).contains("a purge cannot be erased"),
        |it| *it,
    )
    .await;
    bed.store(&logs_of("pay", [log(now(), "later")])).await;
    assert_eq!(
        super::call(bed.client(0).get("/api/v1/purges")).await.1["purges"][0]["state"],
        "removed"
    );
    bed.bucket
        .lose(&format!("{}{foreign}", Store::S3_PREFIX))
        .await
        .unwrap();
    until_purge_is(&bed, &purge, "erased").await;
}

#[tokio::test]
async fn a_purge_is_not_erased_while_syslog_that_a_node_left_has_the_secret() {
    let port = Port::reserve().unwrap();
    let receiver = forgetful_node("ingest").flag("syslog", port.address());
    let mut bed = Bed::start([forgetful_node("all"), receiver]).await;
    bed.store(&leaky("pay", now(), 100)).await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    let mut sender = TcpStream::connect(port.address()).await.unwrap();
    sender.write_all(b"<14>left\n").await.unwrap();
    drop(sender);
    bed.cluster.nodes[1].terminate().await.unwrap();
    // No node can store this one.
    let unreadable = "cluster/syslog/unreadable";
    bed.put(unreadable, SECRETS[0].into()).await;
    // This one waits for a key of another tenant, and holds nothing up.
    let author = br#"["other",null]"#;
    let waiting = [&[0x0a, author.len() as u8][..], author, &[0x18, 1]].concat();
    bed.put("cluster/syslog/another-tenants", waiting).await;
    bed.cluster.nodes[0].start().unwrap();

    let purge = purge_the_secret(&bed).await;
    let is_told = async || {
        (bed.log(0).lines())
            .any(|it| it.contains("a purge cannot be erased") && it.contains(unreadable))
    };
    eventually("it says why", is_told, |it| *it).await;
    assert_eq!(
        super::call(bed.client(0).get("/api/v1/purges")).await.1["purges"][0]["state"],
        "removed"
    );
    let path = format!("{}{unreadable}", Store::S3_PREFIX);
    bed.bucket.lose(&path).await.unwrap();
    until_purge_is(&bed, &purge, "erased").await;
    // A node that takes no syslog has stored the other.
    assert_eq!(bed.count("logs WHERE body = '<14>left'").await, 1);
}

#[tokio::test]
async fn an_ingester_with_no_other_role_stores_the_syslog_that_holds_a_purge_up() {
    let port = Port::reserve().unwrap();
    let receiver = forgetful_node("ingest").flag("syslog", port.address());
    let leader = forgetful_node("catalog,query,compact");
    let mut bed = Bed::start([leader, receiver, forgetful_node("ingest")]).await;
    bed.store(&leaky("pay", now(), 100)).await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    let mut sender = TcpStream::connect(port.address()).await.unwrap();
    sender.write_all(b"<14>left\n").await.unwrap();
    drop(sender);
    bed.cluster.nodes[1].terminate().await.unwrap();
    bed.cluster.nodes[0].start().unwrap();

    let purge = purge_the_secret(&bed).await;
    until_purge_is(&bed, &purge, "erased").await;
    assert_eq!(bed.count("logs WHERE body = '<14>left'").await, 1);
}

/// A PUT that timed out may still arrive, after its retry's copy has been superseded and deleted.
#[tokio::test]
async fn a_commits_copy_that_arrives_late_holds_up_no_erasure() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let read_a_copy = async || {
        let folder = format!("{}commits/", Store::S3_PREFIX);
        let path = bed.bucket.objects(&folder).await.ok()?.pop()?.path;
        Some((bed.bucket.read(&path).await.ok()?, path))
    };
    let copy = eventually("a commit is copied", read_a_copy, Option::is_some).await;
    let (bytes, path) = copy.unwrap();
    let is_there = async || bed.bucket.read(&path).await.is_ok();
    eventually("it is superseded", is_there, |it| !it).await;
    bed.put(&path[Store::S3_PREFIX.len()..], bytes.to_vec())
        .await;

    bed.store(&leaky("pay", now(), 100)).await;
    let purge = purge_the_secret(&bed).await;
    until_purge_is(&bed, &purge, "erased").await;
    assert!(!is_there().await);
}
