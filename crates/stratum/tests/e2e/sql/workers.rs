//! SQL runs in worker processes, and what happens to those costs no other query.

use std::{
    cell::Cell,
    fs,
    pin::pin,
    time::{Duration, Instant},
};

use futures::{StreamExt, future::select_all, stream};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::json;
use stratum_lab::{client::Query, cluster::Node};

use crate::access::KeyFile;
use crate::bed::{Bed, TIMEOUT, eventually, metric, status_of};
use crate::records::{CENSUS, census_of, now, numbered};

const ENDLESS: &str = "SELECT levenshtein(repeat('a', 5000000), repeat('b', 5000000))";

fn workers(bed: &Bed) -> Vec<Pid> {
    workers_of(&bed.cluster.nodes[0])
}

/// Its children.
pub fn workers_of(node: &Node) -> Vec<Pid> {
    children_of(Pid::from_raw(node.pid().unwrap() as i32))
}

fn children_of(node: Pid) -> Vec<Pid> {
    let node = node.to_string();
    let child = |entry: fs::DirEntry| {
        let stat = fs::read_to_string(entry.path().join("stat")).ok()?;
        let (own, rest) = stat.split_once(" (")?;
        let parent = rest.rsplit_once(") ")?.1.split(' ').nth(1)?;
        (parent == node).then(|| Pid::from_raw(own.parse().unwrap()))
    };
    fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .filter_map(child)
        .collect()
}

fn is_running(worker: &Pid) -> bool {
    fs::read_to_string(format!("/proc/{worker}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

/// Whether SIGKILL has been sent to it. It ends only once it gets a core, which a busy machine is slow to give it.
fn is_being_killed(worker: &Pid) -> bool {
    let pending = || {
        let status = fs::read_to_string(format!("/proc/{worker}/status")).ok()?;
        let mask = status.lines().find_map(|it| it.strip_prefix("ShdPnd:"))?;
        u64::from_str_radix(mask.trim(), 16).ok()
    };
    pending().is_some_and(|mask| mask & (1 << (Signal::SIGKILL as u64 - 1)) != 0)
}

/// Whether it has used a second of the processor, which only a dedicated worker is allowed at once.
fn is_busy(worker: &Pid) -> bool {
    const TICKS_PER_SECOND: u64 = 100;
    let ticks = || {
        let stat = fs::read_to_string(format!("/proc/{worker}/stat")).ok()?;
        stat.rsplit_once(") ")?.1.split(' ').nth(11)?.parse().ok()
    };
    is_running(worker) && ticks() >= Some(TICKS_PER_SECOND)
}

/// Blocks until a worker of `node` is busy, and returns within milliseconds of that.
pub fn next_busy_worker_of(node: Pid) -> Pid {
    let (started, mut workers) = (Instant::now(), Vec::new());
    loop {
        // Listing every process takes long on a busy machine.
        if !workers.iter().any(is_running) {
            workers = children_of(node);
        }
        if let Some(worker) = workers.iter().find(|it| is_busy(it)) {
            return *worker;
        }
        assert!(started.elapsed() < TIMEOUT, "no worker became busy");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Waits for a busy worker, other than `former`.
async fn busy_worker(bed: &Bed, former: Option<Pid>) -> Pid {
    let find = async || {
        workers(bed)
            .into_iter()
            .find(|it| Some(*it) != former && is_busy(it))
    };
    eventually("a worker is busy", find, Option::is_some)
        .await
        .unwrap()
}

#[tokio::test]
async fn a_worker_has_no_credentials_and_ends_at_the_deadline_or_with_its_node() {
    let mut bed = Bed::single().await;
    bed.rows("SELECT 1").await;
    let environment = fs::read_to_string(format!("/proc/{}/environ", workers(&bed)[0])).unwrap();
    assert!(
        environment
            .split_terminator('\0')
            .all(|it| it.starts_with("MIMALLOC_")),
        "{environment}"
    );

    let endless = Query {
        timeout_ms: Some(1000),
        ..Query::new(ENDLESS)
    };
    assert_eq!(status_of(bed.client(0).query(&endless).await), 504);
    eventually(
        "its workers are gone",
        async || workers(&bed),
        Vec::is_empty,
    )
    .await;

    let endless = Query {
        timeout_ms: Some(300_000),
        ..endless
    };
    let client = bed.client(0).clone();
    // It outlives the node, which would kill the worker if its client left.
    let mut asking = pin!(client.query(&endless));
    let restart = async {
        let first = busy_worker(&bed, None).await;
        kill(first, Signal::SIGKILL).unwrap();
        busy_worker(&bed, Some(first)).await;
    };
    tokio::select! {
        outcome = &mut asking => panic!("it ended with {}", status_of(outcome)),
        () = restart => {}
    }
    bed.rows("SELECT 1").await;
    let orphans = workers(&bed);
    assert!(orphans.iter().any(is_busy), "{orphans:?}");
    bed.cluster.nodes[0].kill();
    eventually(
        "they end",
        async || orphans.iter().any(is_running),
        |any| !any,
    )
    .await;
}

#[tokio::test]
async fn a_statement_whose_worker_is_paused_starts_again() {
    let bed = Bed::single().await;
    let endless = Query {
        timeout_ms: Some(300_000),
        ..Query::new(ENDLESS)
    };
    let restart = async {
        let first = busy_worker(&bed, None).await;
        kill(first, Signal::SIGSTOP).unwrap();
        busy_worker(&bed, Some(first)).await;
        assert!(is_being_killed(&first) || !is_running(&first));
    };
    tokio::select! {
        outcome = bed.client(0).query(&endless) => panic!("it ended with {}", status_of(outcome)),
        () = restart => {}
    }
}

#[tokio::test]
async fn an_answer_is_whole_or_an_error_while_workers_are_killed_and_paused() {
    const ROWS: u64 = 300_000;
    let bed = Bed::single().await;
    for start in (0..ROWS).step_by(50_000) {
        bed.store(&numbered(now(), start..start + 50_000)).await;
    }
    // The first is for a shared worker, and the others for a dedicated one.
    let cases = [
        ("SELECT count(*) FROM logs", json!([[ROWS]])),
        (CENSUS, census_of(ROWS)),
        (
            "SELECT count(*) FROM logs a JOIN logs b ON a.body = b.body",
            json!([[ROWS]]),
        ),
    ];
    let answers = &Cell::new(0);
    let ask = |at: usize| {
        let ((sql, expected), client) = (&cases[at % cases.len()], bed.client(0));
        async move {
            match client
                .query(&Query {
                    timeout_ms: Some(5000),
                    ..Query::new(*sql)
                })
                .await
            {
                Ok(answer) => {
                    assert_eq!(json!(answer.rows), *expected, "{sql}");
                    answers.set(answers.get() + 1);
                }
                Err(failure) => assert!(
                    matches!(failure.status(), Some(429 | 504)),
                    "{sql}: {failure}"
                ),
            }
        }
    };
    let harm = async {
        for turn in 0_usize.. {
            tokio::time::sleep(Duration::from_millis(20 + turn as u64 % 7 * 30)).await;
            if let all @ [_, ..] = &workers(&bed)[..] {
                let _ = kill(
                    all[turn % all.len()],
                    if turn % 8 == 7 {
                        Signal::SIGSTOP
                    } else {
                        Signal::SIGKILL
                    },
                );
            }
        }
    };
    // A worker counts as lost only if a statement was waiting for its report.
    let lost = async || metric(&bed, r#"stratum_sql_workers_lost_total{cause="killed"}"#).await;
    let is_proven = &async || answers.get() > 0 && lost().await > 0;
    // Whether a signal meets a busy worker is chance, so the load goes on until one has.
    let load = stream::iter(0..450)
        .take_while(|&at| async move { at < 45 || !is_proven().await })
        .for_each_concurrent(6, ask);
    tokio::select! {
        () = load => {}
        () = harm => {}
    }
    assert!(answers.get() > 0, "nothing was answered meanwhile");
    assert!(lost().await > 0, "no statement lost its worker");
    for (sql, expected) in cases {
        assert_eq!(bed.rows(sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn endless_sql_keeps_out_no_other_tenant_or_person_and_no_search() {
    let keys = KeyFile::new();
    let [greedy, modest] = ["greedy", "modest"].map(|tenant| keys.add(tenant, "read"));
    let bed = Bed::start([keys.node("all").flag("memory", "1GiB")]).await;
    let [greedy, modest] = [greedy, modest].map(|key| bed.client(0).clone().with_key(&key));
    let endless = Query {
        timeout_ms: Some(300_000),
        ..Query::new(ENDLESS)
    };
    let others = async {
        eventually(
            "they run",
            async || workers(&bed).len(),
            |count| *count >= 5,
        )
        .await;
        modest.sql("SELECT count(*) FROM logs").await.unwrap();
        // It is too much for a shared worker.
        let large = json!({ "sql": "SELECT count(DISTINCT v) FROM range(5000000) g(v)", "timeout_ms": 300_000 });
        let colleague = greedy
            .post("/api/v1/sql")
            .header("x-grafana-user", "colleague");
        assert_eq!(colleague.json(&large).send().await.unwrap().status(), 200);
        greedy.search("/api/v1/search", &json!({})).await.unwrap();
    };
    tokio::select! {
        _ = select_all((0..100).map(|_| Box::pin(greedy.query(&endless)))) => panic!("one ended"),
        () = others => {}
    }
}
