//! Nodes that were killed in a write, or that outlive a recovery.

use super::*;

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

/// An ingester died before it committed one reading of a file. The next reading ended the stack trace at another line.
#[tokio::test]
async fn a_recovery_keeps_each_line_of_two_readings_of_a_stack_trace_once() {
    let lines = |numbers: std::ops::Range<usize>| {
        let line = |number| {
            let mut mark = vec![json!({ "stringValue": format!("name {number}") })];
            mark.extend((number > numbers.start).then(|| json!({ "stringValue": "\n" })));
            let mark =
                json!({ "key": "stratum.line", "value": { "arrayValue": { "values": mark } } });
            json!({ "body": { "stringValue": format!("line-{number}") }, "attributes": [mark] })
        };
        let logs = Vec::from_iter(numbers.clone().map(line));
        json!({ "resourceLogs": [{ "scopeLogs": [{ "logRecords": logs }] }] })
    };
    let check = async |dead, stored| {
        let mut bed = Bed::start([node(UNMERGING)]).await;
        let send = async |bed: &Bed, numbers| {
            let url = format!("{}/v1/lines", bed.client(0).url());
            let reply = reqwest::Client::new()
                .post(url)
                .json(&lines(numbers))
                .send();
            reply.await.unwrap().error_for_status().unwrap();
        };
        let other = Bed::start([node(UNMERGING)]).await;
        send(&other, dead).await;
        send(&bed, stored).await;
        let (name, _) = copy_of(&bed, "data/").await.pop_first().unwrap();
        let mut name = stratum_model::ObjectName::parse(&name).unwrap();
        name.unique ^= 1 << 60;
        let (_, upload) = copy_of(&other, "data/").await.pop_first().unwrap();
        bed.put(&name.to_string(), upload).await;
        bed.cluster.kill_all();
        lose_all(&bed, "catalog/").await;
        let (_, said) = run(&bed, "recover", &[]).await;
        bed.cluster.start_stopped().await.unwrap();
        for _ in 0..2 {
            let bodies: Vec<[String; 1]> =
                serde_json::from_value(bed.rows("SELECT body FROM logs").await).unwrap();
            let mut found = Vec::from_iter(bodies.iter().flat_map(|it| it[0].lines()));
            found.sort_unstable();
            assert_eq!(found, ["line-0", "line-1", "line-2", "line-3"], "{said}");
            send(&bed, 0..4).await;
        }
    };
    tokio::join!(check(0..4, 0..2), check(0..2, 0..4), check(0..3, 2..4));
}

/// Nothing shows that it was not acknowledged.
#[tokio::test]
async fn a_recovery_keeps_and_names_a_killed_ingesters_upload_if_the_leader_crashed_too() {
    let mut bed = with_a_killed_ingesters_upload().await;
    bed.cluster.kill_all();
    lose_all(&bed, "catalog/").await;
    let (code, said) = run(&bed, "recover", &[]).await;
    assert!(code == 3 && said.contains("nothing shows that"), "{said}");
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.count("logs").await, 4);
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
