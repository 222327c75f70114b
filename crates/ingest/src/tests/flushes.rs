//! When a batch is flushed, and what becomes of its requests if that is slow or fails.

use super::*;

#[tokio::test(start_paused = true)]
async fn an_outage_is_a_refusal_that_a_retry_cures() {
    let cluster = Cluster::new().await;
    let ingester = cluster.ingester(Duration::ZERO);
    cluster.bucket.inject([Fault::Error; 1000]);
    assert!(matches!(
        write(&ingester, "a", &[cluster.now]).await,
        Err(WriteError::Unavailable(_))
    ));
    assert_eq!(cluster.stored().await, (0, 0));
    cluster.bucket.inject([]);
    write_all(&ingester, &["a"], cluster.now).await;
    assert_eq!(cluster.stored().await, (1, 1));
}

/// It might repeat a request of last week, and a recovery could not tell that it was refused.
#[tokio::test(start_paused = true)]
async fn no_file_is_uploaded_until_the_leader_has_been_asked() {
    let cluster = Cluster::new().await;
    let (member, answer) = cluster.member_at(cluster.catalog.clock().unwrap(), &[cluster.now]);
    cluster.catalog.shutdown().await;
    cluster
        .flusher()
        .flush(&Tenant::default(), vec![member])
        .await;
    assert!(matches!(
        answer.wait().await,
        Err(WriteError::Unavailable(_))
    ));
    let store = Store::from_object_store(cluster.bucket.clone());
    assert_eq!(store.list(Kind::Data).count().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_took_too_long_to_be_committed_is_uploaded_again() {
    let brief = Duration::from_secs(1);
    let settings = Settings {
        snapshot_lifetime: brief,
        query_timeout_max: brief,
        stale_limit: brief,
        ..Settings::default()
    };
    let cluster = Cluster::with(settings).await;
    // The upload gets through after 16 seconds, and such a store allows 10.
    cluster.bucket.inject([
        Fault::Hang,
        Fault::Hang,
        Fault::Hang,
        Fault::Delay(Duration::from_secs(8)),
    ]);
    write_all(&cluster.ingester(Duration::ZERO), &["a"], cluster.now).await;
    assert_eq!(cluster.stored().await, (1, 1));
    assert_eq!(
        Store::from_object_store(cluster.bucket.clone())
            .list(Kind::Data)
            .count()
            .await,
        2
    );
}

#[tokio::test]
async fn a_large_batch_does_not_wait() {
    let cluster = Cluster::new().await;
    write(
        &cluster.ingester(NEVER),
        &"x".repeat(1000),
        &[cluster.now; 2000],
    )
    .await
    .unwrap();
    assert_eq!(cluster.stored().await, (1, 2000));
}

#[tokio::test(start_paused = true)]
async fn a_drain_flushes_in_one_file_even_what_clients_have_left() {
    let cluster = Cluster::new().await;
    let ingester = cluster.ingester(NEVER);
    let abandoned = tokio::time::timeout(
        Duration::from_secs(1),
        write_all(&ingester, &["a", "b"], cluster.now),
    )
    .await;
    assert!(abandoned.is_err());
    ingester.drain().await;
    assert_eq!(cluster.stored().await, (1, 2));
    assert!(matches!(
        write(&ingester, "c", &[cluster.now]).await,
        Err(WriteError::Unavailable(_))
    ));
}

#[tokio::test]
async fn a_backlog_of_files_is_a_refusal_that_a_retry_cures() {
    const FILES: u64 = 200_000;
    let cluster = Cluster::new().await;
    let ingester = cluster.ingester(Duration::ZERO);
    let admitted = ingester.admit(&Tenant::default()).unwrap();
    // So many names of one version, each with 40 random bits, would clash in one run of fifty.
    let first = cluster.catalog.new_object(&Tenant::default(), Kind::Data);
    let first = first.unwrap();
    let file = |number: u64| Entry {
        object: stratum_model::ObjectName {
            unique: first.unique ^ number << 32,
            ..first.clone()
        },
        signal: Signal::Logs,
        bytes: 100,
        rows: 1,
        times: TimeRange::at(cluster.now).into(),
        services: Default::default(),
        part: Part::WHOLE,
        merges: 0,
        covered: false,
        summarized: false,
        class: None,
        purge: None,
        rederiving: None,
        setback: None,
        group_bytes: 0,
        nested_keys: Default::default(),
        late: None,
        oldest_input: Default::default(),
        token_version: stratum_model::token::VERSION,
        key_layout: None,
        footer: Default::default(),
    };
    cluster
        .catalog
        .swap(Vec::new(), (0..FILES).map(file).collect())
        .await
        .unwrap();

    let refusal = Some(WriteError::Overloaded("compaction has fallen behind"));
    let time = cluster.now;
    let decode = move |intake: &mut Intake| push(intake, "", time);
    assert_eq!(
        ingester.write(admitted, envelope(), decode).await.err(),
        refusal,
        "at its commit"
    );
    assert_eq!(cluster.stored().await, (FILES, FILES));
    assert_eq!(
        ingester.admit(&Tenant::default()).err(),
        refusal,
        "before its body is read"
    );

    let snapshot = cluster.catalog.snapshot(None).await.unwrap();
    let two = snapshot
        .entries(&Tenant::default(), Signal::Logs, Kind::Data, TimeRange::ALL)
        .take(2)
        .collect();
    cluster.catalog.swap(two, Vec::new()).await.unwrap();
    assert_eq!(cluster.stored().await.1, FILES - 2);
    ingester
        .write(
            ingester.admit(&Tenant::default()).unwrap(),
            envelope(),
            decode,
        )
        .await
        .unwrap();
    assert_eq!(cluster.stored().await.1, FILES - 1);
}

/// Whether a file has its filters of ids, if it is flushed after a second in which memory was full.
async fn has_filters_after_refusals(busy_cores: usize) -> bool {
    let cluster = Cluster::new().await;
    let ingester = cluster.ingester(Duration::ZERO);
    let (gate, mut writes) = (Arc::new(Barrier::new(busy_cores + 1)), Vec::new());
    for _ in 0..busy_cores {
        let (ingester, gate, memory) = (
            ingester.clone(),
            gate.clone(),
            ingester.admit(&Tenant::default()).unwrap(),
        );
        let decode = move |_: &mut Intake| Ok(_ = gate.wait());
        writes.push(tokio::spawn(async move {
            ingester.write(memory, envelope(), decode).await
        }));
    }
    let mut hoard = ingester.admit(&Tenant::default()).unwrap();
    hoard.resize(13 << 20).await.unwrap();
    for _ in 0..100 {
        assert!(ingester.admit(&Tenant::default()).is_err());
        tokio::task::yield_now().await;
    }
    drop(hoard);
    gate.wait();
    join_all(writes).await;
    tokio::time::advance(pressure::PERIOD).await;
    write_all(&ingester, &["a"], cluster.now).await;

    let snapshot = cluster.catalog.snapshot(None).await.unwrap();
    let file = snapshot
        .entries(&Tenant::default(), Signal::Logs, Kind::Data, TimeRange::ALL)
        .next()
        .unwrap();
    let bytes = cluster
        .flusher()
        .store
        .get(&file.object, file.bytes)
        .await
        .unwrap();
    let Range { start, end } = file.footer.range();
    Footer::decode(&file, &bytes[start as usize..end as usize])
        .unwrap()
        .filters(KeyClass::Id)
}

#[tokio::test(start_paused = true)]
async fn only_refusals_for_want_of_processor_degrade_flushes() {
    assert!(has_filters_after_refusals(1).await);
    assert!(!has_filters_after_refusals(2).await);
}

#[tokio::test]
async fn a_request_that_breaks_the_encoder_fails_alone() {
    let cluster = Cluster::new().await;
    let (mut members, replies): (Vec<_>, Vec<_>) = (0..5).map(|_| cluster.member()).unzip();
    // A span among logs has no body to copy, and the encoder panics.
    let mut spans = RowsBuilder::new(Signal::Spans);
    spans.push_span(&Span {
        start: cluster.now,
        ..Span::new(TraceId([1; 16]), SpanId([1; 8]))
    });
    members[3].request.parts.push(spans.finish());

    cluster.flusher().flush(&Tenant::default(), members).await;
    let answers = join_all(replies.into_iter().map(PendingAnswer::wait)).await;
    assert!(
        matches!(
            answers[..],
            [Ok(_), Ok(_), Ok(_), Err(WriteError::Unavailable(_)), Ok(_)]
        ),
        "{answers:?}"
    );
    assert_eq!(cluster.stored().await, (3, 4));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_comes_as_its_batch_closes_is_stored_in_that_or_the_next() {
    // A batch that has both an arrival and a reason to close sees either first, by chance.
    const ROUNDS: u64 = 40;
    let cluster = Cluster::new().await;
    let batcher = Arc::new(Batcher {
        flusher: cluster.flusher(),
        budget: Budget::new(16 << 20, 0),
        linger: Linger::new(NEVER),
        bytes_max: usize::MAX,
        draining: Default::default(),
        tasks: Default::default(),
        open: Default::default(),
    });
    batcher.draining.cancel();
    for _ in 0..ROUNDS {
        // The first finds the last round's batch closed. The second joins one that is about to
        // close.
        let answers = [cluster.member(), cluster.member()].map(|(member, reply)| {
            batcher.add(Tenant::default(), member);
            reply.wait()
        });
        for answer in answers {
            answer.await.unwrap();
        }
    }
    assert_eq!(cluster.stored().await, (ROUNDS, 2 * ROUNDS));
}

#[tokio::test]
async fn a_resource_is_stored_once_for_all_its_scopes() {
    let cluster = Cluster::new().await;
    let ingester = cluster.ingester(Duration::ZERO);
    // Stored again for each scope, it would be five times the memory for writes.
    let decode = |intake: &mut Intake| {
        let mut origin = Origin::default();
        origin.resource.push((
            "notes".into(),
            stratum_model::Value::Text("x".repeat(80_000).into()),
        ));
        (0..1000).try_for_each(|scope: u32| {
            origin.scope_name = scope.to_string().into();
            intake.change_origin();
            intake.push_log(&origin, &mut Log::default())
        })
    };
    let memory = ingester.admit(&Tenant::default()).unwrap();
    ingester.write(memory, envelope(), decode).await.unwrap();
    assert_eq!(cluster.stored().await, (1, 1000));
}

#[tokio::test]
async fn decoding_that_would_never_end_is_stopped() {
    let cluster = Cluster::new().await;
    let ingester = cluster.ingester(Duration::ZERO);
    // No estimate knows of this work.
    let endless = |intake: &mut Intake| {
        intake.cpu_limit = crate::cpu_limit::CpuLimit::of(Duration::from_millis(50));
        loop {
            std::hint::black_box((0..100_000).map(std::hint::black_box).max());
            push(intake, "", 0)?;
        }
    };
    let memory = ingester.admit(&Tenant::default()).unwrap();
    let error = ingester
        .write(memory, envelope(), endless)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("to decode"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_flush_is_stuck_is_refused_within_twenty_seconds() {
    let cluster = Cluster::new().await;
    let (ingester, times) = (cluster.ingester(Duration::ZERO), [cluster.now]);
    // The write joins this copy of itself, which is never answered.
    let (stuck, _) = cluster.member_at(cluster.catalog.clock().unwrap(), &times);
    let _promise = ingester.copies.enter(&stuck.request);
    let answer = tokio::time::timeout(Duration::from_secs(20), write(&ingester, "a", &times)).await;
    assert!(
        matches!(answer, Ok(Err(WriteError::Unavailable(_)))),
        "{answer:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_fast_sdk_neither_waits_for_other_requests_nor_hurries_them() {
    let cluster = Cluster::new().await;
    let (ingester, clock) = (
        cluster.ingester(Duration::from_secs(60)),
        cluster.catalog.clock().unwrap(),
    );
    let (quiet, quiet_answer) = cluster.member_at(clock, &[cluster.now]);
    let (mut fast, fast_answer) =
        cluster.member_at(clock, &Vec::from_iter(cluster.now - 512..cluster.now));
    fast.request.urgency = crate::urgency::Urgency::Fastest;
    ingester.batcher.add(Tenant::default(), quiet);
    ingester.batcher.add(Tenant::default(), fast);
    fast_answer.wait().await.unwrap();
    assert_eq!(cluster.stored().await, (1, 512));
    quiet_answer.wait().await.unwrap();
    assert_eq!(cluster.stored().await, (2, 513));
}

#[tokio::test(start_paused = true)]
async fn only_a_large_flush_at_the_feature_level_stores_its_sentences() {
    use stratum_catalog::Level;
    for (level, logs, is_stored) in [
        (Level::NEWEST, 16_000, true),
        (Level::NEWEST, 15_999, false),
        (Level::OLDEST_WRITTEN, 16_000, false),
    ] {
        let config = stratum_catalog::Config {
            new_store_level: level,
            ..Default::default()
        };
        let (cluster, tenant) = (Cluster::on(Arc::default(), config).await, Tenant::default());
        let times = Vec::from_iter((0..logs).map(|it| cluster.now + it));
        let (member, answer) = cluster.member_at(cluster.catalog.clock().unwrap(), &times);
        cluster.flusher().flush(&tenant, vec![member]).await;
        answer.wait().await.unwrap();

        let snapshot = cluster.catalog.snapshot(None).await.unwrap();
        let file = (snapshot
            .uncovered(&tenant, Signal::Logs, TimeRange::ALL)
            .next())
        .unwrap();
        let store = Store::from_object_store(cluster.bucket.clone());
        let whole = store.get(&file.object, file.bytes).await.unwrap();
        let footer = stratum_format::verify_checksums(&file, &whole).unwrap();
        let sentences = footer.sentences(0..footer.late_groups().start);
        assert_eq!(sentences.is_some(), is_stored, "{level} {logs}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_busy_store_has_encoded_early_is_uploaded_only_if_it_is_all_new() {
    let (cluster, tenant) = (Cluster::new().await, Tenant::default());
    let (catalog, mut flusher) = (&cluster.catalog, cluster.flusher());
    flusher.encoding = CpuPool::new(4);
    let flush = async |requests: &[i64]| {
        let request = |&number: &i64| {
            let times = (0..20_000).map(|it| cluster.now - number * 100_000 + 2 * it);
            cluster.member_at(catalog.clock().unwrap(), &Vec::from_iter(times))
        };
        let (members, answers): (Vec<_>, Vec<_>) = requests.iter().map(request).unzip();
        flusher.flush(&tenant, members).await;
        for answer in answers {
            answer.wait().await.unwrap();
        }
        let uploads = flusher.store.list(Kind::Data).count().await as u64;
        let (files, rows) = cluster.stored().await;
        assert_eq!(uploads, files);
        (
            rows / 20_000,
            flusher
                .was_all_new
                .load(std::sync::atomic::Ordering::Relaxed),
        )
    };
    assert_eq!(flush(&[1]).await, (1, true));

    let snapshot = catalog.snapshot(None).await.unwrap();
    let file = snapshot
        .uncovered(&tenant, Signal::Logs, TimeRange::ALL)
        .next();
    let of_another_tenant = Entry {
        object: (catalog.new_object(&"busy".parse().unwrap(), Kind::Data)).unwrap(),
        rows: 1 << 30,
        ..Entry::clone(&file.unwrap())
    };
    catalog
        .commit(of_another_tenant, Arc::default())
        .await
        .unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(catalog.is_busy());

    assert_eq!(flush(&[2, 3]).await, (3, true));
    assert_eq!(flush(&[3, 4]).await, (4, false));
    assert_eq!(flush(&[5]).await, (5, true));
    assert_eq!(flush(&[1, 5]).await, (5, false));
}
