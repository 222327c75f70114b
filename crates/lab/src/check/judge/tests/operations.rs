//! What operators are promised: the retention, the processes, memory and the disk.

use super::*;

#[test]
fn records_may_expire_only_past_the_retention_and_then_must() {
    let old = Batch {
        start_ns: EPOCH_NS - 20 * 86_400 * SECOND_NS,
        ..batch(3, Signal::Logs)
    };
    let ending = |days: f64, batches: &[Batch]| {
        let retention = Event::Retention {
            at: 5.0,
            seconds: days * DAY_S,
        };
        [
            Event::Made {
                at: 2.0,
                batch: old,
            },
            acked(old, 2.0),
            retention,
            Event::Quiet { at: 9.0 },
            saw(10.0, 5, batches),
        ]
    };
    check(&ending(10.0, &[logs()]), &[]);
    check(&ending(21.0, &[logs()]), &[Durable]);
    check(&ending(10.0, &[logs(), old]), &[Expiry]);
}

#[test]
fn operators_get_what_they_were_promised() {
    let inventory = |data_files, bytes, restored| {
        let status = Status {
            files: 2,
            bytes: 100,
            ..Status::default()
        };
        Event::Inventory(Inventory {
            status,
            data_files,
            bytes,
            restored,
        })
    };
    check(
        &[inventory(2, 100, vec![]), inventory(3, 130, vec![20, 30])],
        &[],
    );
    check(&[inventory(2, 101, vec![30])], &[NoOrphans]);
    check(&[inventory(1, 60, vec![])], &[NoOrphans]);
    let status = Status {
        compaction_backlog: 3,
        ..Status::default()
    };
    check(
        &[Event::Inventory(Inventory {
            status,
            data_files: 0,
            bytes: 0,
            restored: vec![],
        })],
        &[Settles],
    );
    check(
        &[Event::Recovery {
            at: 9.0,
            stuck: Some("node 1".into()),
        }],
        &[Recovers],
    );
    check(
        &[Event::Exited {
            at: 9.0,
            node: 0,
            status: String::new(),
            clean: false,
            terminated: false,
        }],
        &[Recovers],
    );
    check(
        &[Event::Sampled(Sample {
            resident_bytes: vec![(10, 1001)],
            ..Sample::default()
        })],
        &[MemoryBound],
    );

    let overloaded = |acked| {
        [Event::Overloaded(Overload {
            peak: 100.0,
            offered: 500.0,
            acked,
        })]
    };
    check_in(Scenario::Overload, &overloaded(81.0), &[]);
    check_in(Scenario::Overload, &overloaded(79.0), &[OverloadRate]);

    let resumed = |kind, at| {
        vec![
            fault(kind, 10.0..11.0),
            acked(unacked(), at),
            saw(10.5, 5, &[logs()]),
        ]
    };
    check_in(
        Scenario::Failover,
        &resumed(FaultKind::KillLeader, 15.0),
        &[],
    );
    check_in(
        Scenario::Failover,
        &resumed(FaultKind::KillLeader, 15.0)[..2],
        &[Failover],
    );
    check_in(
        Scenario::Failover,
        &resumed(FaultKind::KillLeader, 16.0),
        &[Failover],
    );
    check_in(
        Scenario::Failover,
        &resumed(FaultKind::TerminateLeader, 13.0),
        &[Handover],
    );
}

#[test]
fn memory_is_level_and_the_disk_holds_only_what_it_should() {
    let soak = |bytes_per_minute: u64| {
        let sample = |minute| Sample {
            at: minute as f64 * 60.0,
            leader: Some(0),
            resident_bytes: vec![(minute * bytes_per_minute, 0)],
            ..Sample::default()
        };
        (0..60)
            .map(sample)
            .map(Event::Sampled)
            .chain([acked(unacked(), 3600.0)])
            .collect::<Vec<_>>()
    };
    check_in(Scenario::Soak, &soak(2), &[]);
    check_in(Scenario::Soak, &soak(3), &[LevelMemory]);

    let over = |samples| {
        vec![
            Event::Sampled(Sample {
                disk_bytes: vec![(101, 100)],
                ..Sample::default()
            });
            samples
        ]
    };
    check(&over(10), &[]);
    check(&over(11), &[CacheBound]);

    let output = "Snapshot 2: 5 data files, 2 indexes and 1 rollups, with 1 summaries: 3.4 KiB.";
    let verified = |succeeded, objects| {
        [Event::Verified(Verification {
            succeeded,
            output: output.into(),
            objects,
        })]
    };
    check(&verified(true, [(6, 1), (2, 1), (1, 0), (1, 0)]), &[]);
    check(
        &verified(true, [(5, 0), (3, 0), (1, 0), (1, 0)]),
        &[Verified],
    );
    check(
        &verified(false, [(5, 0), (2, 0), (1, 0), (1, 0)]),
        &[Verified],
    );
}

#[test]
fn a_run_that_saw_no_swap_or_no_deletion_is_vacuous() {
    let passes = |files, files_deleted| {
        let sample = |snapshot, files| {
            let status = Some(Status {
                snapshot,
                files,
                ..Status::default()
            });
            Event::Sampled(Sample {
                status,
                files_deleted: Some(files_deleted),
                ..Sample::default()
            })
        };
        let events = [
            sample(1, 10),
            sample(2, files),
            Event::Quiet { at: 9.0 },
            saw(10.0, 5, &[logs()]),
        ];
        judge(&history(Scenario::Mixed, &events)).unwrap().passed()
    };
    assert_eq!(
        [passes(3, 7), passes(11, 7), passes(3, 0)],
        [true, false, false]
    );
}

#[test]
fn a_mistaken_retention_hides_records_only_while_it_lasts() {
    let old = Batch {
        start_ns: EPOCH_NS - 86_400 * SECOND_NS,
        ..batch(3, Signal::Logs)
    };
    let found = |at, batches: &[Batch]| {
        [
            Event::Made {
                at: 2.0,
                batch: old,
            },
            acked(old, 2.0),
            Event::MistakenRetention {
                during: 5.0..9.0,
                seconds: 3600.0,
            },
            saw(at, 5, batches),
        ]
    };
    check(&found(7.0, &[logs()]), &[]);
    check(&found(7.0, &[]), &[Durable]);
    check(&found(9.1, &[logs(), old]), &[]);
    check(&found(9.1, &[logs()]), &[Durable]);
}

#[test]
fn an_unsafe_store_acks_nothing_and_says_why() {
    let late = batch(3, Signal::Logs);
    let ignored = |outcome| {
        let refusal = Outcome::Refused("it does not honour conditional PUTs".into());
        [
            fault(FaultKind::IgnoredConditions, 10.0..33.0),
            Event::Made {
                at: 25.0,
                batch: late,
            },
            wrote(late, 25.0, refusal),
            wrote(late, 26.0, outcome),
        ]
    };
    let ack = Outcome::Acked {
        rejected: 0,
        reason: String::new(),
    };
    check(&ignored(Outcome::Silence(String::new())), &[]);
    check(&ignored(ack.clone()), &[StopsWhenUnsafe]);
    check(&ignored(ack)[..2], &[StopsWhenUnsafe]);

    let verified = |exit_code, output: &str| {
        [Event::Diagnosed {
            during: 10.0..30.0,
            exit_code: Some(exit_code),
            output: output.into(),
        }]
    };
    check(
        &verified(1, "catalog/ is older than the rest of the store"),
        &[],
    );
    check(&verified(0, "No damage"), &[StopsWhenUnsafe]);
}
