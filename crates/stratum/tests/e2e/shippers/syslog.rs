//! Syslog over TCP, from util-linux's `logger`.

use serde_json::json;
use stratum_lab::cluster::Port;
use stratum_lab::s3::{Faults, Outage};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::{command, spawn};
use crate::access::KeyFile;
use crate::bed::{Bed, eventually, node};
use crate::records::{HOUR, now, rfc3339};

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
