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

/// Lines whose fractions of a second make a text unique, so that it is known in any folder and without the state.
fn unique_start() -> Vec<String> {
    let start = chrono::Utc::now() - chrono::TimeDelta::hours(4);
    let time = |it: i64| (start + chrono::TimeDelta::microseconds(1237 * it)).format("%FT%T%.6fZ");
    Vec::from_iter((0..20).map(|it| format!("{} INFO start {it}", time(it))))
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

/// The same with two runs at once, each with a state that it may lose, and with copies that end at any line.
#[tokio::test]
async fn no_history_of_lost_states_copies_and_runs_side_by_side_loses_or_doubles_a_line() {
    let (shell, start, logs) = (Shell::new().await, unique_start(), logs(12));
    let history = async |seed: u64| {
        let (name, mut dice) = (format!("h{seed}"), SmallRng::seed_from_u64(seed));
        let (file, said) = (format!("{name}/app.log"), format!("{name}/said"));
        let mut states = [0, 1].map(|it| format!("{name}/state-{it}"));
        let flags = |file: &str, state: &str| {
            [file, "--service", &name, "--state-dir", state].map(str::to_owned)
        };
        let load = async |flags: [String; 5]| shell.load(&flags.each_ref().map(|it| &**it)).await;
        let lines = Vec::from_iter(logs.iter().flat_map(|it| it.lines()).map(str::to_owned));
        let text_up_to = |end: usize| text_of(&[&start, &lines[..end]].concat());
        let (mut followers, mut written): ([Option<Child>; 2], _) = ([None, None], 0);
        fs::write(shell.path(&file), text_up_to(0)).unwrap();
        while written < lines.len() {
            let end = lines.len().min(written + dice.random_range(1..4));
            shell.append(&file, text_of(&lines[written..end]));
            written = end;
            let run = dice.random_range(0..2);
            match (dice.random_range(0..5), &mut followers[run]) {
                (0 | 1, it @ Some(_)) => it.take().unwrap().kill().await.unwrap(),
                (0, it) => *it = Some(shell.follow(&flags(&file, &states[run]), &said)),
                (1, _) => {
                    states[run] = format!("{name}/state-{run}-{written}");
                    load(flags(&file, &states[run])).await;
                }
                (2, _) => {
                    let [first, second] = states.each_ref().map(|it| load(flags(&file, it)));
                    tokio::join!(first, second);
                }
                (3, _) => {
                    // It may be ahead of the file, as an original is of its mirror.
                    let copy = format!("{name}/copy-{written}/app.log");
                    let end = dice.random_range(0..=lines.len().min(written + 3));
                    fs::write(shell.path(&copy), text_up_to(end)).unwrap();
                    load(flags(&copy, &format!("{name}/state-of-copy-{written}"))).await;
                }
                _ => {}
            }
            let pause = [0, 250, 1400][dice.random_range(0..3)];
            tokio::time::sleep(Duration::from_millis(pause)).await;
        }
        for mut follower in followers.into_iter().flatten() {
            follower.kill().await.unwrap();
        }
        load(flags(&file, &states[0])).await;
        let stored = shell.bodies(&format!("service = '{name}'")).await;
        let expected = sorted_lines(&[&start[..], &logs].concat());
        assert_eq!(sorted_lines(&stored), expected, "seed {seed}");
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
    for (service, (_, text)) in ["followed", "loaded"].into_iter().zip(files) {
        let stored = shell.bodies(&format!("service = '{service}'")).await;
        assert!(
            sorted_lines(&stored) == sorted_lines(&[text + "\tat b()"]),
            "{service}"
        );
    }
}

#[tokio::test]
async fn a_stack_trace_that_is_written_slowly_during_an_outage_is_stored_once() {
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
async fn without_the_state_only_the_rest_of_a_stack_trace_is_stored() {
    let shell = Shell::new().await;
    let first = format!("{} ERROR failed", chrono::Utc::now().format("%FT%T%.6fZ"));
    shell.append("app.log", text_of(&unique_start()) + &first + "\n");
    shell.load(&["app.log"]).await;
    fs::remove_dir_all(shell.path(".local")).unwrap();
    shell.append("app.log", "\tat a()\n\n\tat b()\n");
    shell.load(&["app.log"]).await;
    let sql = "SELECT body, level FROM logs WHERE body NOT LIKE '%INFO start%' ORDER BY time";
    assert_eq!(
        shell.bed.rows(sql).await,
        json!([[first, "ERROR"], ["\tat a()\n\n\tat b()", "ERROR"]])
    );
}

/// The second follower counts the trace's length from where it begins to read, and so divides it elsewhere.
#[tokio::test]
async fn a_restart_within_a_stack_trace_of_over_256_kib_stores_each_line_once() {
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

/// Such a file is looked into at every poll, since a write through memory changes neither its time nor its length.
#[tokio::test]
async fn the_last_line_of_a_file_that_is_allocated_ahead_waits_no_longer_than_another() {
    let mut rig = Rig::following(&format!("1\n2\n{}", "\0".repeat(8192))).await;
    rig.expect(&["1", "2"]).await;
}
