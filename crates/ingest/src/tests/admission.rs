//! Who is refused in an overload, and what the status says of them.

use stratum_catalog::{CompactorLoad, Trouble};
use stratum_model::Value;

use super::*;
use crate::IsQuiet;

/// One log of this `service`, in a request of so many `bytes`.
async fn write_as(
    ingester: &Ingester,
    service: &'static str,
    time: Nanos,
    bytes: usize,
) -> Result<Ack, WriteError> {
    write_over(&IsQuiet::default(), ingester, service, time, bytes).await
}

async fn write_over(
    connection: &IsQuiet,
    ingester: &Ingester,
    service: &'static str,
    time: Nanos,
    bytes: usize,
) -> Result<Ack, WriteError> {
    let decode = move |intake: &mut Intake| {
        let origin = Origin {
            resource: vec![("service.name".into(), Value::Text(service.into()))],
            ..Origin::default()
        };
        intake.hold_buffers(bytes)?;
        intake.push_log(
            &origin,
            &mut Log {
                time,
                ..Log::default()
            },
        )
    };
    let memory = ingester.admit_body(&Tenant::default(), usize::MAX, connection.clone())?;
    ingester.write(memory, envelope(), decode).await
}

#[tokio::test(start_paused = true)]
async fn a_compactors_debt_refuses_heavy_senders_and_the_status_names_them() {
    let cluster = Cluster::new().await;
    let (ingester, catalog) = (cluster.ingester(Duration::ZERO), &cluster.catalog);
    let after_heartbeats = || tokio::time::sleep(Duration::from_secs(2));
    catalog.report_compactor_load(Some(CompactorLoad {
        waiting_rows: 60_000_000,
        live_rows: 60_000_000,
        rows_per_second: 1_000_000,
        is_busy: true,
        ..CompactorLoad::default()
    }));
    after_heartbeats().await;
    let refusal = write_as(&ingester, "burst", cluster.now, 2 << 20).await;
    assert!(matches!(refusal, Err(WriteError::Overloaded(_))));
    write_as(&ingester, "quiet", cluster.now, 1_000)
        .await
        .unwrap();
    write_as(&ingester, "timeless", 0, 1_000).await.unwrap();
    after_heartbeats().await;
    let named = catalog.status().await.services;
    assert_eq!(
        Vec::from_iter(named.iter().map(|it| (it.trouble, &*it.service))),
        [
            (Trouble::Refused, "burst"),
            (Trouble::NoIdentity, "timeless")
        ]
    );

    catalog.report_compactor_load(None);
    after_heartbeats().await;
    write_as(&ingester, "burst", cluster.now, 2 << 20)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_is_refused_unread_keeps_out_no_connection_of_a_quiet_service() {
    let cluster = Cluster::new().await;
    let (ingester, [quiet, burst]) = (cluster.ingester(Duration::ZERO), Default::default());
    let write = async |connection: &IsQuiet, service, bytes| {
        let reply = write_over(connection, &ingester, service, cluster.now, bytes).await;
        reply.map(drop).map_err(|error| error.to_string())
    };
    let flood = async || {
        let is_read = |reply: Result<(), String>| reply.unwrap_err().contains("its share");
        while is_read(write(&burst, "burst", 2 << 20).await) {}
    };
    write(&quiet, "quiet", 100 << 10).await.unwrap();
    cluster.catalog.report_compactor_load(Some(CompactorLoad {
        waiting_rows: 60_000_000,
        live_rows: 60_000_000,
        rows_per_second: 1_000_000,
        is_busy: true,
        ..CompactorLoad::default()
    }));
    tokio::time::sleep(Duration::from_secs(2)).await;
    for _ in 0..3 {
        flood().await;
        write(&quiet, "quiet", 100 << 10).await.unwrap();
    }
    // A gateway's connection that turns to the flood is read just once more.
    flood().await;
    let (first, second) = (
        write(&quiet, "burst", 2 << 20).await,
        write(&quiet, "burst", 2 << 20).await,
    );
    assert!(first.unwrap_err().contains("its share") && !second.unwrap_err().contains("its share"));
}

#[tokio::test(start_paused = true)]
async fn a_small_request_is_let_in_while_its_tenants_large_ones_fill_the_memory() {
    let (cluster, tenant) = (Cluster::new().await, Tenant::default());
    let ingester = cluster.ingester(Duration::ZERO);
    let mut hoard = ingester.admit(&tenant).unwrap();
    hoard.resize(15 << 20).await.unwrap();
    assert!(
        ingester
            .admit_body(&tenant, SMALL_BODY_BYTES_MAX + 1, IsQuiet::default())
            .is_err()
    );
    // A gRPC request does not say its length.
    let mut memory = ingester.admit_body(&tenant, 0, IsQuiet::default()).unwrap();
    assert_eq!(memory.note_body_length(SMALL_BODY_BYTES_MAX), Ok(()));
    let refusal = memory.note_body_length(SMALL_BODY_BYTES_MAX + 1);
    assert!(matches!(refusal, Err(WriteError::Overloaded(_))));
}

#[tokio::test]
async fn a_small_request_passes_large_ones_that_wait_for_the_encoder() {
    let (cluster, tenant) = (Cluster::new().await, Tenant::default());
    let ingester = cluster.ingester(Duration::from_millis(100));
    let write = async |body_bytes, logs: Nanos| {
        let mut memory = ingester.admit(&tenant).unwrap();
        memory.note_body_length(body_bytes).unwrap();
        let mut times = (0..logs).map({
            let first = cluster.now - body_bytes as Nanos * 2;
            move |it| first - 2 * it
        });
        let decode = move |intake: &mut Intake| times.try_for_each(|time| push(intake, "a", time));
        ingester.write(memory, envelope(), decode).await.unwrap()
    };
    let (encoding, cores) = (&ingester.batcher.flusher.encoding, config(NEVER).cores);
    let (releases, waits): (Vec<_>, Vec<_>) =
        (0..cores).map(|_| std::sync::mpsc::channel::<()>()).unzip();
    let hold_up = join_all(
        waits
            .into_iter()
            .map(|it| encoding.run(&tenant, move || it.recv())),
    );
    let quiet = async {
        while !ingester.batcher.flusher.in_flight.has_long_flushes(&tenant) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        write(1000, 20).await;
        assert_eq!(cluster.stored().await, (1, 20));
        drop(releases);
    };
    tokio::join!(biased; hold_up, write(1 << 20, 5000), quiet);
    assert_eq!(cluster.stored().await, (2, 5020));
}
