//! No retry is acknowledged against rows that are gone or unread.

use std::cell::Cell;

use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::StdRng};
use stratum_model::{ObjectName, SECOND};
use tokio::time::sleep;

use super::*;

async fn data_files(store: &Store) -> Vec<ObjectName> {
    store.list(Kind::Data).map(Result::unwrap).collect().await
}

/// Keeps its length and its footer.
async fn damage(store: &Store, file: &ObjectName) {
    let length = store.head(file).await.unwrap().bytes;
    let mut bytes = store.get(file, length).await.unwrap().to_vec();
    bytes[4..64].fill(0xff);
    store.put(file, bytes.into()).await.unwrap();
}

fn origin_with(key: &'static str, value: &'static str) -> Origin<'static> {
    Origin {
        resource: vec![(key.into(), value.into())],
        ..Origin::default()
    }
}

/// 300 senders retry, with several times the memory for writes. Each read takes 1.5 s.
#[tokio::test(start_paused = true)]
async fn a_flood_of_retries_is_read_and_drains_while_new_writes_go_on() {
    let cluster = Cluster::new().await;
    let (ingester, store) = (cluster.ingester(Duration::ZERO), cluster.flusher().store);
    let letters = StdRng::seed_from_u64(1).sample_iter(Alphanumeric);
    let body = String::from_iter(letters.take(80_000).map(char::from));
    let send = async |it: Nanos| write(&ingester, &body, &[cluster.now - it * SECOND]).await;
    let (damaged, sound) = (1..11, 11..301);
    for number in damaged.clone() {
        send(number).await.unwrap();
    }
    for file in data_files(&store).await {
        damage(&store, &file).await;
    }
    for number in sound.clone() {
        send(number).await.unwrap();
    }

    let slow = Fault::DelayRead(Duration::from_millis(1500));
    cluster.bucket.fail_under(Some(("", slow)));
    let unanswered = Cell::new(damaged.clone().chain(sound.clone()).count());
    let insist = async |number: Nanos| {
        // As the Collector backs off.
        let (mut random, mut pause) = (StdRng::seed_from_u64(number as u64), 5.0f64);
        sleep(Duration::from_secs(10).mul_f64(random.random())).await;
        loop {
            match send(number).await {
                Err(error) if !error.to_string().contains("may be lost") => {}
                reply => {
                    unanswered.update(|it| it - 1);
                    return assert_eq!(reply.is_ok(), sound.contains(&number), "{number}");
                }
            }
            sleep(Duration::from_secs_f64(
                pause * random.random_range(0.5..1.5),
            ))
            .await;
            pause = (pause * 1.5).min(30.0);
        }
    };
    let new_writes = async {
        let (began, mut written) = (Instant::now(), 0);
        while unanswered.get() > 0 {
            let sent = Instant::now();
            send(-written).await.unwrap();
            assert!(sent.elapsed() < Duration::from_secs(1), "a write waited");
            assert!(began.elapsed() < Duration::from_mins(5), "it never drains");
            written += 1;
            sleep(Duration::from_millis(500)).await;
        }
        written as u64
    };
    let flood = join_all(damaged.chain(sound.clone()).map(insist));
    let (_, written) = tokio::join!(flood, new_writes);
    assert_eq!(cluster.stored().await.1, 300 + written);
}

/// Release 0.2 read 128 MB and then 16 MB a second, and beyond that only saw that the files were there.
#[tokio::test(start_paused = true)]
async fn the_last_retries_of_a_large_flood_are_read_as_the_first_are() {
    let cluster = Cluster::new().await;
    let (ingester, store) = (cluster.ingester(Duration::ZERO), cluster.flusher().store);
    let letters = StdRng::seed_from_u64(1).sample_iter(Alphanumeric);
    let body = String::from_iter(letters.take(800_000).map(char::from));
    let send = async |it: Nanos| write(&ingester, &body, &[cluster.now - it * SECOND]).await;
    let (damaged, sound) = (1..6, 6..306);
    for number in damaged.clone() {
        send(number).await.unwrap();
    }
    for file in data_files(&store).await {
        damage(&store, &file).await;
    }
    for number in sound.clone() {
        send(number).await.unwrap();
    }
    let began = Instant::now();
    for number in sound {
        assert_eq!(send(number).await.unwrap().known_rows(), 1);
    }
    // Each letter takes nearly six bits, so that was some 180 MB.
    assert!(began.elapsed() < Duration::from_secs(3), "it was no flood");
    for number in damaged {
        let refusal = send(number).await.unwrap_err().to_string();
        assert!(refusal.contains("may be lost"), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_that_has_another_service_is_checked_against_the_file_of_its_first_try() {
    for (signal, is_deleted) in itertools::iproduct!([Signal::Spans, Signal::Logs], [false, true]) {
        let cluster = Cluster::new().await;
        let (ingester, store) = (cluster.ingester(Duration::ZERO), cluster.flusher().store);
        let time = cluster.now;
        let send = async |deployment| {
            let origin = origin_with("k8s.deployment.name", deployment);
            let mut span = Span::new(TraceId([1; 16]), SpanId([1; 8]));
            span.start = time;
            let mut line = stratum_dedup::named_line("line 1".into(), time);
            let decode = move |intake: &mut Intake| match signal {
                Signal::Spans => intake.push_span(&origin, &span),
                Signal::Logs => intake.push_log(&origin, &mut line),
            };
            let envelope = Envelope {
                signal,
                ..envelope()
            };
            let memory = ingester.admit(&Tenant::default()).unwrap();
            ingester.write(memory, envelope, decode).await
        };
        send("cart").await.unwrap();
        assert_eq!(send("shop").await.unwrap().known_rows(), 1);
        let files = data_files(&store).await;
        match is_deleted {
            true => store.delete(&files).await.map(drop).unwrap(),
            false => damage(&store, &files[0]).await,
        }
        let refusal = send("shop").await.unwrap_err().to_string();
        assert!(refusal.contains(&files[0].to_string()), "{refusal}");
    }
}

/// Or a file that is loaded again would have all that the tenant stored in its days read.
#[tokio::test(start_paused = true)]
async fn a_line_that_is_found_under_its_own_service_needs_no_file_of_another() {
    let cluster = Cluster::new().await;
    let (ingester, store) = (cluster.ingester(Duration::ZERO), cluster.flusher().store);
    let time = cluster.now;
    write(&ingester, "other", &[time]).await.unwrap();
    store.delete(&data_files(&store).await).await.unwrap();
    for known_rows in [0, 1] {
        let mut line = stratum_dedup::named_line("line 1".into(), time);
        let origin = origin_with("service.name", "cart");
        let decode = move |intake: &mut Intake| intake.push_log(&origin, &mut line);
        let memory = ingester.admit(&Tenant::default()).unwrap();
        let ack = ingester.write(memory, envelope(), decode).await.unwrap();
        assert_eq!(ack.known_rows(), known_rows);
    }
}

#[tokio::test]
async fn a_slow_retry_keeps_no_write_out_by_the_acknowledged_rows_of_its_batch() {
    let cluster = Cluster::new().await;
    let config = Config {
        memory_bytes: 2 << 30,
        ..config(NEVER)
    };
    let store = Store::from_object_store(cluster.bucket.clone());
    let (tenant, old) = (Tenant::default(), [cluster.now]);
    write(&cluster.ingester(Duration::ZERO), "old", &old)
        .await
        .unwrap();
    (cluster.bucket).fail_under(Some(("", Fault::DelayRead(NEVER))));

    let ingester = Ingester::new(cluster.catalog.clone(), store, config);
    let many = Vec::from_iter((1..=210_000).map(|it| cluster.now - 2 * it));
    let members = [&old[..], &many].map(|times| {
        let body = if times.len() == 1 { "old" } else { "new" };
        let identity = IdentityBuilder::new(&tenant, Signal::Logs, None);
        let (clock, memory) = (cluster.catalog.clock(), ingester.admit(&tenant));
        let mut intake = Intake::new(Signal::Logs, clock.unwrap(), identity, memory.unwrap());
        (times.iter()).for_each(|&time| push(&mut intake, body, time).unwrap());
        Member::entered(intake.finish(&tenant, 0).unwrap())
    });
    let [(retry, _retry_reply), (new, reply)] = members;
    let flusher = &ingester.batcher.flusher;
    let is_open = async {
        reply.wait().await.unwrap();
        sleep(Duration::from_secs(4)).await;
        flusher.check_room(&tenant)
    };
    tokio::select! {
        room = is_open => assert_eq!(room, Ok(())),
        () = flusher.flush_in_flight(&tenant, vec![retry, new]) => panic!("the retry was answered"),
    }
}
