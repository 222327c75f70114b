//! The syslog that a stopping node leaves behind, while no node leads.

use super::*;

/// A leader that masks, and an ingester that takes syslog on this `port` and has heard so.
async fn masking_nodes(port: &Port) -> Bed {
    let receiver = node("ingest").flag("syslog", port.address());
    let bed = Bed::start([node("all"), receiver]).await;
    let patterns = [r"\b\d{4}-\d\d-\d\d", r"vault\w+"];
    set(&bed, 1, json!({ "keys": ["holder"], "patterns": patterns })).await;
    bed
}

#[tokio::test]
async fn it_is_stored_as_it_would_have_been_at_once() {
    let port = Port::reserve().unwrap();
    let mut bed = masking_nodes(&port).await;
    let header = format!(
        "<14>1 {} till vault7 - - -",
        rfc3339(now() - 600_000_000_000)
    );
    let send = async || {
        let mut sender = TcpStream::connect(port.address()).await.unwrap();
        let messages = format!("{header} holder: |\n{header}     {WORD}\n");
        sender.write_all(messages.as_bytes()).await.unwrap();
    };
    send().await;
    eventually(
        "the first are stored",
        async || bed.count("logs").await,
        |it| *it == 2,
    )
    .await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    send().await;
    bed.cluster.nodes[1].terminate().await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    eventually(
        "the others are stored",
        async || bed.count("logs").await,
        |it| *it == 4,
    )
    .await;
    let sql = "SELECT count(*) FROM logs WHERE service LIKE 'masked-%' AND time < now() - interval '5 minutes' \
        GROUP BY service, host, level, body, attributes['stratum.masked']";
    assert_eq!(
        bed.rows(sql).await,
        json!([[2], [2]]),
        "{}",
        bed.rows("SELECT * FROM logs").await
    );
    assert_eq!(places_with_the_secret(&bed).await, BTreeSet::new());
}

#[tokio::test]
async fn a_node_takes_none_before_it_knows_the_masking() {
    let port = Port::reserve().unwrap();
    let mut bed = masking_nodes(&port).await;
    for node in bed.cluster.nodes.iter_mut().rev() {
        node.terminate().await.unwrap();
    }
    bed.cluster.nodes[1].start().unwrap();
    let status = async || {
        Some(
            bed.client(1)
                .get("/ready")
                .send()
                .await
                .ok()?
                .status()
                .as_u16(),
        )
    };
    eventually("it is up", status, Option::is_some).await;
    for _ in 0..20 {
        assert!(TcpStream::connect(port.address()).await.is_err());
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    bed.cluster.start_stopped().await.unwrap();
    eventually(
        "it is ready",
        async || {
            Some(
                bed.client(1)
                    .get("/ready")
                    .send()
                    .await
                    .ok()?
                    .status()
                    .as_u16(),
            )
        },
        |it| *it == Some(200),
    )
    .await;
    TcpStream::connect(port.address()).await.unwrap();
}
