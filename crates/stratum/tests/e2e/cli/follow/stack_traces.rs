//! A line and its stack trace are one log. However a file's growth divides that, each line is stored once.

use std::time::Duration;

use rand::{
    Rng, SeedableRng,
    distr::{Alphanumeric, SampleString},
    rngs::SmallRng,
};
use tokio::{
    io::{AsyncReadExt, copy},
    net::{TcpListener, TcpStream},
};

use super::*;

/// Logs of four, one, four and one lines, in turn. No two lines are equal.
fn logs(count: usize) -> Vec<String> {
    let log = |(n, line): (usize, String)| match n % 4 {
        0 => format!("{line}\njava.io.IOException: {n}\n\tat a{n}\n\tat b{n}"),
        2 => format!(
            "Traceback (most recent call last):\n  File \"{n}.py\", line 1\n    f({n})\nKeyError: {n}"
        ),
        _ => line,
    };
    dated(count as i64)
        .into_iter()
        .enumerate()
        .map(log)
        .collect()
}

fn sorted_lines(logs: &[String]) -> Vec<String> {
    let mut lines = Vec::from_iter(logs.iter().flat_map(|it| it.lines()).map(str::to_owned));
    lines.sort();
    lines
}

#[tokio::test]
async fn a_file_a_pipe_and_a_follower_store_the_same_logs_however_requests_are_cut() {
    let (mut rig, mut logs) = (Rig::of(&["followed.log"]).await, logs(8));
    // Beyond one request, with a stack trace at every place where that could end.
    logs.extend((0..9000).map(|it| format!("{it} failed\n\tat {}()", "x".repeat(500))));
    let text = text_of(&logs);
    rig.append("followed.log", &text);
    rig.append("loaded.log", text.trim_end());
    rig.start();
    rig.shell.load(&["loaded.log"]).await;
    let pipe = r#"cat loaded.log | "$0" ingest --service piped"#;
    assert_eq!(
        finish(rig.shell.command("sh", &["-c", pipe, BINARY]))
            .await
            .code,
        0
    );
    let count = async || rig.shell.bed.count("logs").await;
    eventually("all are stored", count, |it| *it >= 3 * logs.len() as u64).await;
    logs.sort();
    for service in ["followed", "loaded", "piped"] {
        assert!(
            rig.shell.bodies(&format!("service = '{service}'")).await == logs,
            "{service}"
        );
    }
}

#[tokio::test]
async fn a_stack_trace_that_a_buffer_has_cut_waits_for_its_rest() {
    let mut rig = Rig::following("up\nfailed\n\tat a()\n\tat").await;
    let _writer = fs::File::options()
        .append(true)
        .open(rig.shell.path("app.log"));
    rig.shell.load(&["app.log"]).await;
    rig.terminate().await;
    rig.start();
    rig.expect(&["up"]).await;
    rig.append("app.log", " b()\n");
    rig.expect(&["up", "failed\n\tat a()\n\tat b()"]).await;
}

/// The file grows by any number of lines. Between those steps it is loaded, or else followed and killed.
#[tokio::test]
async fn no_history_of_growth_loads_and_kills_loses_or_doubles_a_line() {
    let (shell, logs) = (Shell::new().await, logs(24));
    let history = async |seed: u64| {
        let (name, mut dice) = (format!("h{seed}"), SmallRng::seed_from_u64(seed));
        let (file, said) = (format!("{name}/app.log"), format!("{name}/said"));
        let flags = [&*file, "--service", &name];
        let text = text_of(&logs);
        let mut lines = text.split_inclusive('\n').peekable();
        let mut follower: Option<Child> = None;
        shell.path(&file);
        while lines.peek().is_some() {
            shell.append(
                &file,
                String::from_iter(lines.by_ref().take(dice.random_range(1..6))),
            );
            match (dice.random_range(0..4), &mut follower) {
                (0, Some(_)) => follower.take().unwrap().kill().await.unwrap(),
                (0 | 1, None) => drop(shell.load(&flags).await),
                (2, None) => follower = Some(shell.follow(&flags, &said)),
                _ => {}
            }
            let pause = [0, 250, 500, 1400][dice.random_range(0..4)];
            tokio::time::sleep(Duration::from_millis(pause)).await;
        }
        if let Some(mut follower) = follower {
            follower.kill().await.unwrap();
        }
        shell.load(&flags).await;
        let stored = shell.bodies(&format!("service = '{name}'")).await;
        assert_eq!(sorted_lines(&stored), sorted_lines(&logs), "seed {seed}");
    };
    futures::future::join_all((0..12).map(history)).await;
}

/// The address of a link to the node on which each connection stalls after 8 KiB.
async fn link_for_small_requests(shell: &Shell) -> String {
    let node = shell.bed.client(0).url().replace("http://", "");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&node).await.unwrap();
            tokio::spawn(async move {
                let ((from_near, mut to_near), (mut from_far, mut to_far)) =
                    (near.split(), far.split());
                let mut from_near = from_near.take(8 << 10);
                tokio::join!(
                    copy(&mut from_near, &mut to_far),
                    copy(&mut from_far, &mut to_near)
                )
            });
        }
    });
    address
}

/// Each file's start is in a request that never arrives, and the rest of its last stack trace in one that would.
#[tokio::test]
async fn a_run_that_is_killed_and_loses_its_state_loses_no_start_of_a_stack_trace() {
    let (shell, mut dice) = (Shell::new().await, SmallRng::seed_from_u64(0));
    let url = link_for_small_requests(&shell).await;
    let pause = || tokio::time::sleep(Duration::from_secs(4));
    let (now, noise) = (
        chrono::Utc::now(),
        Alphanumeric.sample_string(&mut dice, 1 << 16),
    );
    // Its fractions make the text unique, so that its lines keep their uids without the state.
    let text = |logs: i64| {
        let time =
            |it: i64| (now - chrono::TimeDelta::microseconds(1237 * it)).format("%FT%T%.6fZ");
        let before = (1..logs)
            .rev()
            .map(|it| format!("{} INFO {it}\n", time(it)));
        String::from_iter(before) + &format!("{} ERROR {noise}\n\tat a()\n", time(0))
    };
    // The second fills a request.
    let files = [("followed.log", text(20)), ("loaded.log", text(20_000))];
    files
        .iter()
        .for_each(|(file, text)| shell.append(file, text));
    let load = || {
        shell
            .command(BINARY, &["ingest", "loaded.log", "--url", &url])
            .spawn()
            .unwrap()
    };

    let (mut follower, mut loader) = (
        shell.follow(&["followed.log", "--url", &url], "said"),
        load(),
    );
    pause().await;
    loader.kill().await.unwrap();
    files
        .iter()
        .for_each(|(file, _)| shell.append(file, "\tat b()\n"));
    loader = load();
    pause().await;
    follower.kill().await.unwrap();
    loader.kill().await.unwrap();

    fs::remove_dir_all(shell.path(".local")).unwrap();
    shell.load(&["followed.log", "loaded.log"]).await;
    let sql =
        "SELECT service, count(*) FROM logs WHERE body LIKE '%at a()%at b()' GROUP BY 1 ORDER BY 1";
    assert_eq!(
        shell.bed.rows(sql).await,
        json!([["followed", 1], ["loaded", 1]])
    );
}

#[tokio::test]
async fn the_rest_of_a_stack_trace_follows_once_its_start_is_answered() {
    let mut rig = Rig::following("up\n").await;
    rig.shell.bed.cluster.nodes[0].pause();
    for line in ["failed\n", "\tat a()\n", "\tat b()\n"] {
        rig.append("app.log", line);
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    rig.shell.bed.cluster.nodes[0].resume();
    let stored = async || sorted_lines(&rig.shell.bodies("service = 'app'").await);
    eventually("all are stored", stored, |it| {
        *it == ["\tat a()", "\tat b()", "failed", "up"]
    })
    .await;
    rig.terminate().await;
}

#[tokio::test]
#[should_panic(expected = "a line is stored twice")]
async fn known_issue_without_the_state_the_start_of_a_divided_stack_trace_is_stored_again() {
    let shell = Shell::new().await;
    let start = format!("{} ERROR failed", chrono::Utc::now().format("%FT%T%.6fZ"));
    shell.append("app.log", format!("{start}\n"));
    shell.load(&["app.log"]).await;
    fs::remove_dir_all(shell.path(".local")).unwrap();
    shell.append("app.log", "\tat a()\n");
    shell.load(&["app.log"]).await;
    let mut lines = sorted_lines(&shell.bodies("true").await);
    let stored = lines.len();
    lines.dedup();
    assert_eq!(lines, ["\tat a()", &start]);
    assert_eq!(stored, 2, "a line is stored twice");
}

/// The second follower counts the trace's length from where it begins to read, and so divides it elsewhere.
#[tokio::test]
#[should_panic(expected = "a line is stored twice")]
async fn known_issue_a_restart_within_a_stack_trace_of_over_256_kib_stores_lines_again() {
    let frames = Vec::from_iter((0..6000).map(|it| format!("\tat {it}{}()", "x".repeat(400))));
    let mut rig = Rig::of(&["app.log"]).await;
    for (part, all) in frames.chunks(3000).zip([3000, 6000]) {
        rig.append("app.log", &text_of(part));
        rig.start();
        let stored = async || sorted_lines(&rig.shell.bodies("true").await).len();
        eventually("all are stored", stored, |it| *it >= all).await;
        rig.terminate().await;
    }
    rig.shell.load(&["app.log"]).await;
    let mut lines = sorted_lines(&rig.shell.bodies("true").await);
    let stored = lines.len();
    lines.dedup();
    assert!(lines == sorted_lines(&frames));
    assert_eq!(stored, frames.len(), "a line is stored twice");
}

/// A release that made a log of each line left no boundaries in the state, and may have stopped at any line.
#[tokio::test]
async fn what_was_sent_a_line_at_a_time_stays_so_and_what_follows_is_joined() {
    for is_followed in [false, true] {
        let mut rig = Rig::of(&["app.log"]).await;
        for line in ["failed\n", "\tat a()\n"] {
            rig.append("app.log", line);
            rig.shell.load(&["app.log"]).await;
        }
        if is_followed {
            rig.start();
            rig.settle().await;
            rig.terminate().await;
        }
        let script = r#"sed -i 's/"boundaries"/"unknown"/' .local/state/stratum/files/*/journal"#;
        assert_eq!(
            finish(rig.shell.command("sh", &["-c", script])).await.code,
            0
        );
        rig.append("app.log", "\tat b()\n\tat c()\n");
        rig.shell.load(&["app.log"]).await;
        rig.append("app.log", "again\n\tat d()\n");
        rig.start();
        let rest = match is_followed {
            true => &["\tat b()", "\tat c()"][..],
            false => &["\tat b()\n\tat c()"],
        };
        rig.expect(&[&["failed", "\tat a()", "again\n\tat d()"], rest].concat())
            .await;
    }
}

/// Such a file is looked into at every poll, since a write through memory changes neither its time nor its length.
#[tokio::test]
async fn the_last_line_of_a_file_that_is_allocated_ahead_waits_no_longer_than_another() {
    let mut rig = Rig::following(&format!("1\n2\n{}", "\0".repeat(8192))).await;
    rig.expect(&["1", "2"]).await;
}
