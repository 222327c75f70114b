//! Syslog over TCP, from util-linux's `logger`.

use serde_json::json;
use stratum_lab::cluster::{Port, Store};
use stratum_lab::s3::{Faults, Outage};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::{command, spawn};
use crate::access::KeyFile;
use crate::bed::{Bed, eventually, forgetful_node, node};
use crate::records::{HOUR, now, rfc3339};
use crate::removal::{SECRETS, purge_the_secret, until_purge_is};

async fn log(port: &Port, options: &[&str], text: &str) {
    let mut logger = command(stratum_lab::process::on_path("logger"));
    logger.args(["--tcp", "--server", "127.0.0.1", "--tag", "shop", "--port"]);
    let mut logger = spawn(logger.arg(port.address().port().to_string()).args(options));
    let mut input = logger.stdin.take().unwrap();
    input.write_all(text.as_bytes()).await.unwrap();
    drop(input);
    assert!(logger.wait().await.unwrap().success());
}

#[tokio::test]
async fn each_dialect_is_read_and_goes_to_the_tenant_of_the_nodes_key() {
    let (keys, port) = (KeyFile::new(), Port::reserve().unwrap());
    let key = keys.add("acme", "read,write");
    let spec = keys.node("all").flag("syslog", port.address());
    let bed = Bed::start([spec.flag("syslog-key", &key)]).await;
    for (options, text) in [
        (&["--rfc3164", "-p", "user.err"][..], "no bank shard=1\n"),
        (&["--rfc5424=notq", "-p", "user.warning"], "slow shard=2\n"),
        (&["--octet-count", "-p", "user.info"], "paid shard=3\n"),
    ] {
        log(&port, options, text).await;
    }
    let mut wrong_clock = TcpStream::connect(port.address()).await.unwrap();
    let message = b"<15>1 2001-01-01T00:00:00Z web-1 shop - - - late shard=4\n";
    wrong_clock.write_all(message).await.unwrap();
    let sql = format!(
        "SELECT service, level, attributes['shard'] FROM logs WHERE host <> '' AND time > '{}' ORDER BY 3",
        rfc3339(now() - HOUR)
    );
    let reader = bed.client(0).clone().with_key(&key);
    let rows = async || reader.sql(&sql).await.unwrap().rows;
    assert_eq!(
        json!(eventually("all are stored", rows, |it| it.len() == 4).await),
        json!([
            ["shop", "ERROR", "1"],
            ["shop", "WARN", "2"],
            ["shop", "INFO", "3"],
            ["shop", "DEBUG", "4"]
        ])
    );
}

#[tokio::test]
async fn equal_messages_are_each_stored_once_through_an_outage_and_a_stop() {
    let port = Port::reserve().unwrap();
    let mut bed = Bed::start([node("all").flag("syslog", port.address())]).await;
    let beats = "beat\n".repeat(200);
    bed.bucket
        .set_faults(&Faults {
            outage: Some(Outage::Refuse),
            ..Faults::default()
        })
        .await
        .unwrap();
    log(&port, &["--rfc3164"], &beats).await;
    let probe = async || {
        bed.client(0)
            .send(&crate::records::numbered(now(), 0..1))
            .await
            .is_err()
    };
    eventually("writes fail", probe, |it| *it).await;
    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    let stored = async || bed.count("logs WHERE service = 'shop'").await;
    eventually("they are stored", stored, |it| *it >= 200).await;

    let mut open = TcpStream::connect(port.address()).await.unwrap();
    let line = "<14>1 - web-1 shop - - - beat";
    open.write_all(format!("{line}\n{line}").as_bytes())
        .await
        .unwrap();
    eventually("the whole one is stored", stored, |it| *it > 200).await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.count("logs WHERE service = 'shop'").await, 202);
}

async fn send(port: &Port, text: &str) -> std::io::Result<()> {
    let mut connection = TcpStream::connect(port.address()).await?;
    connection.write_all(text.as_bytes()).await
}

#[tokio::test]
async fn a_program_that_the_key_may_not_write_holds_up_no_other() {
    let (keys, port) = (KeyFile::new(), Port::reserve().unwrap());
    let limited = keys.add_with("acme", "write", &["--services", "shop"]);
    let reader = keys.add("acme", "read");
    let spec = keys.node("all").flag("syslog", port.address());
    let bed = Bed::start([spec.flag("syslog-key", &limited)]).await;
    let lines = ["shop", "cron", "shop"].map(|it| format!("<14>1 - web-1 {it} - - - up\n"));
    send(&port, &lines.concat()).await.unwrap();
    let reader = bed.client(0).clone().with_key(&reader);
    let rows = async || reader.sql("SELECT service FROM logs").await.unwrap().rows;
    let rows = eventually("both are stored", rows, |it| it.len() >= 2).await;
    assert_eq!(json!(rows), json!([["shop"], ["shop"]]));
    let says_so = async || {
        bed.log(0)
            .contains("1 of a service that the key may not write")
    };
    eventually("the node reports the other", says_so, |it| *it).await;
}

#[tokio::test]
async fn a_time_that_a_retention_rule_would_refuse_gives_way_to_that_of_arrival() {
    let port = Port::reserve().unwrap();
    let bed = Bed::start([node("all").flag("syslog", port.address())]).await;
    let rules = [("service:audit", "400d"), ("level:debug", "3d")]
        .map(|(query, retention)| json!({ "query": query, "retention": retention }));
    let change = bed.client(0).put("/api/v1/retention");
    let change = change.json(&json!({ "retention": "30d", "rules": rules }));
    assert_eq!(change.send().await.unwrap().status(), 200);
    let lines = [(11, 60, "audit"), (11, 60, "links"), (15, 5, "ports")].map(
        |(priority, days, program)| {
            let time = rfc3339(now() - days * 24 * HOUR);
            format!("<{priority}>1 {time} switch-1 {program} - - - down\n")
        },
    );
    send(&port, &(lines.concat() + "<14>end\n")).await.unwrap();
    let ends = async || bed.count("logs WHERE service = 'syslog'").await;
    eventually("the last is stored", ends, |it| *it > 0).await;
    let sql = "SELECT service, time > now() - INTERVAL '1 hour', attributes['stratum.stated_time'] IS NULL \
        FROM logs ORDER BY 1";
    assert_eq!(
        bed.rows(sql).await,
        json!([
            ["audit", false, true],
            ["links", true, false],
            ["ports", true, false],
            ["syslog", true, true]
        ])
    );
}

/// It would have nowhere to put what it had read, if it were stopped.
#[tokio::test]
async fn a_node_that_has_not_joined_its_cluster_takes_no_syslog() {
    let port = Port::reserve().unwrap();
    let mut bed = Bed::start([node("all").flag("syslog", port.address())]).await;
    bed.cluster.kill_all();
    let outage = Faults {
        outage: Some(Outage::Refuse),
        ..Faults::default()
    };
    bed.bucket.set_faults(&outage).await.unwrap();
    bed.cluster.nodes[0].start().unwrap();
    let answers = async || bed.client(0).get("/ready").send().await.is_ok();
    eventually("it answers over HTTP", answers, |it| *it).await;
    assert!(send(&port, "<14>up\n").await.is_err());
}

#[tokio::test]
async fn syslog_that_a_node_has_read_outlasts_its_stop_without_a_leader() {
    let (keys, port) = (KeyFile::new(), Port::reserve().unwrap());
    let limited = keys.add_with("acme", "write", &["--services", "shop"]);
    let (other, reader) = (keys.add("other", "write"), keys.add("acme", "read"));
    let leaders_port = Port::reserve().unwrap();
    let with_syslog = |role, port: &Port, key: &str| {
        keys.node(role)
            .flag("syslog", port.address())
            .flag("syslog-key", key)
    };
    let mut bed = Bed::start([
        with_syslog("all", &leaders_port, &other),
        with_syslog("ingest", &port, &limited),
    ])
    .await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    // Several writes, of which all but the first wait in the kernel.
    let padding = "x".repeat(100_000);
    let lines = ["cron", "shop", "shop", "shop", "shop", "shop"]
        .map(|it| format!("<14>1 - web-1 {it} - - - {padding}\n"));
    send(&port, &lines.concat()).await.unwrap();
    bed.cluster.nodes[1].terminate().await.unwrap();
    // A node with another tenant's key stores them.
    bed.cluster.nodes[0].start().unwrap();
    let reader = bed.client(0).clone().with_key(&reader);
    let rows = async || {
        reader
            .sql("SELECT service FROM logs")
            .await
            .map(|it| it.rows)
            .unwrap_or_default()
    };
    let rows = eventually("they are stored", rows, |it| it.len() >= 5).await;
    assert_eq!(json!(rows), json!(vec![["shop"]; 5]));
}

#[tokio::test]
async fn syslog_that_a_revoked_key_held_up_is_stored_under_its_tenants_next_key() {
    let keys = KeyFile::new();
    let (next, other) = (keys.add("acme", "read,write"), keys.add("other", "write"));
    let without_the_old = std::fs::read(keys.path()).unwrap();
    let old = keys.add("acme", "write");
    let ports = [(); 3].map(|()| Port::reserve().unwrap());
    let with_syslog = |role, at: usize, key: &str| {
        (keys.node(role).flag("syslog", ports[at].address())).flag("syslog-key", key)
    };
    let mut bed = Bed::start([
        with_syslog("all", 0, &other),
        with_syslog("ingest", 1, &old),
        with_syslog("ingest", 2, &next),
    ])
    .await;
    bed.cluster.nodes[2].terminate().await.unwrap();
    let reader = bed.client(0).clone().with_key(&next);
    let stored = async || {
        reader
            .sql("SELECT body FROM logs")
            .await
            .map_or(0, |it| it.rows.len())
    };
    send(&ports[1], "<14>before\n").await.unwrap();
    eventually("the key is good", stored, |it| *it == 1).await;

    let draft = keys.path().with_extension("new");
    std::fs::write(&draft, without_the_old).unwrap();
    std::fs::rename(draft, keys.path()).unwrap();
    let revoked = bed.client(1).clone().with_key(&old);
    let status = async || revoked.post("/api/v1/lines").send().await.unwrap().status();
    eventually("it is revoked", status, |it| *it == 401).await;
    send(&ports[1], "<14>after\n").await.unwrap();
    bed.cluster.nodes[1].terminate().await.unwrap();
    assert_eq!(stored().await, 1);

    bed.cluster.nodes[2].start().unwrap();
    eventually("it is stored", stored, |it| *it == 2).await;
}

/// How many are stored of five messages, which a node reads in several writes before it stops in an outage.
async fn stored_after_a_stop_without_the_bucket(outage: Outage, keeps_its_disk: bool) -> u64 {
    let port = Port::reserve().unwrap();
    let mut bed = Bed::start([node("all").flag("syslog", port.address())]).await;
    let outage = Faults {
        outage: Some(outage),
        ..Faults::default()
    };
    bed.bucket.set_faults(&outage).await.unwrap();
    let message = format!("<14>1 - web-1 shop - - - {}\n", "x".repeat(100_000));
    send(&port, &message.repeat(5)).await.unwrap();
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    if !keeps_its_disk {
        std::fs::remove_dir_all(bed.cluster.nodes[0].cache_dir()).unwrap();
    }
    bed.cluster.start_stopped().await.unwrap();
    let stored = async || bed.count("logs WHERE service = 'shop'").await;
    if keeps_its_disk {
        eventually("they are stored", stored, |it| *it >= 5).await;
    }
    send(&port, "<14>end\n").await.unwrap();
    let ends = async || bed.count("logs WHERE body = '<14>end'").await;
    eventually("a later one is stored", ends, |it| *it > 0).await;
    stored().await
}

#[tokio::test]
async fn syslog_that_a_node_has_read_outlasts_its_stop_while_the_bucket_is_away() {
    for outage in [Outage::Refuse, Outage::Silence] {
        let stored = stored_after_a_stop_without_the_bucket(outage, true).await;
        assert_eq!(stored, 5);
    }
}

#[tokio::test]
async fn a_node_that_stops_without_the_bucket_and_loses_its_disk_loses_syslog() {
    let stored = stored_after_a_stop_without_the_bucket(Outage::Refuse, false).await;
    assert_eq!(stored, 0);
}

#[tokio::test]
async fn syslog_on_a_stopped_nodes_disk_needs_a_purge_after_its_start() {
    let port = Port::reserve().unwrap();
    let mut bed = Bed::start([forgetful_node("all").flag("syslog", port.address())]).await;
    let outage = Faults {
        outage: Some(Outage::Refuse),
        ..Faults::default()
    };
    bed.bucket.set_faults(&outage).await.unwrap();
    let (time, secret) = (rfc3339(now() - HOUR), SECRETS[0]);
    send(&port, &format!("<14>1 {time} web-1 shop - - - {secret}\n"))
        .await
        .unwrap();
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.bucket.set_faults(&Faults::default()).await.unwrap();

    // With another disk, it stands for the rest of the cluster.
    let disk = bed.cluster.nodes[0].cache_dir().to_owned();
    std::fs::rename(&disk, disk.with_extension("away")).unwrap();
    std::fs::create_dir(&disk).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    until_purge_is(&bed, &purge_the_secret(&bed).await, "erased").await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    std::fs::remove_dir_all(&disk).unwrap();
    std::fs::rename(disk.with_extension("away"), &disk).unwrap();
    bed.cluster.start_stopped().await.unwrap();

    let is_spool = |it: &std::fs::DirEntry| {
        it.file_name()
            .to_string_lossy()
            .starts_with("stratum-syslog-")
    };
    let spool = disk
        .read_dir()
        .unwrap()
        .flatten()
        .find(is_spool)
        .unwrap()
        .path();
    let waiting = async || spool.read_dir().unwrap().count();
    eventually("it has left the disk", waiting, |it| *it == 0).await;
    let folder = format!("{}cluster/syslog/", Store::S3_PREFIX);
    let waiting = async || bed.bucket.objects(&folder).await.unwrap().len();
    eventually("it has left the bucket", waiting, |it| *it == 0).await;
    let stored = bed.count("logs WHERE service = 'shop'").await;
    assert_eq!(stored, 1);
    until_purge_is(&bed, &purge_the_secret(&bed).await, "removed").await;
    assert_eq!(bed.count("logs WHERE service = 'shop'").await, 0);
}

#[tokio::test]
async fn a_node_takes_no_syslog_until_its_key_has_been_good() {
    let (keys, port) = (KeyFile::new(), Port::reserve().unwrap());
    let reader = keys.add("acme", "read,metrics");
    let without_it = std::fs::read(keys.path()).unwrap();
    let key = keys.add("acme", "write");
    let draft = keys.path().with_extension("new");
    std::fs::copy(keys.path(), &draft).unwrap();
    std::fs::write(keys.path(), without_it).unwrap();
    let spec = keys.node("all").flag("syslog", port.address());
    let mut bed = Bed::start([spec.flag("syslog-key", &key)]).await;
    assert!(send(&port, "<14>up\n").await.is_err());
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    assert!(bed.log(0).contains("until --syslog-key is good"));
    let refusals = r#"stratum_request_seconds_count{route="syslog",status="503"}"#;
    let metrics = bed.client(0).clone().with_key(&reader).metrics().await;
    assert!(metrics.unwrap().contains(refusals), "no alert would fire");

    std::fs::rename(draft, keys.path()).unwrap();
    let sent = async || send(&port, "<14>up\n").await.is_ok();
    eventually("the port opens", sent, |it| *it).await;
    let reader = bed.client(0).clone().with_key(&reader);
    let rows = async || reader.sql("SELECT body FROM logs").await.unwrap().rows;
    let rows = eventually("it is stored", rows, |it| !it.is_empty()).await;
    assert_eq!(json!(rows), json!([["<14>up"]]));
}

#[tokio::test]
async fn a_node_whose_key_is_bad_stores_what_was_left_under_a_good_one() {
    let (keys, port) = (KeyFile::new(), Port::reserve().unwrap());
    let reader = keys.add("acme", "read");
    let without_it = std::fs::read(keys.path()).unwrap();
    let key = keys.add("acme", "write");
    let spec = keys.node("all").flag("syslog", port.address());
    let mut bed = Bed::start([spec.flag("syslog-key", &key)]).await;
    let outage = Faults {
        outage: Some(Outage::Refuse),
        ..Faults::default()
    };
    bed.bucket.set_faults(&outage).await.unwrap();
    let sent = async || send(&port, "<14>up\n").await.is_ok();
    eventually("the port opens", sent, |it| *it).await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.bucket.set_faults(&Faults::default()).await.unwrap();

    std::fs::write(keys.path(), without_it).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let reader = bed.client(0).clone().with_key(&reader);
    let rows = async || reader.sql("SELECT body FROM logs").await.unwrap().rows;
    let rows = eventually("it is stored", rows, |it| !it.is_empty()).await;
    assert_eq!(json!(rows), json!([["<14>up"]]));
}
