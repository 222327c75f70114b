//! A crash is an error of its own service at its own time, whatever happens to its file and its follower.

use std::{collections::VecDeque, time::Duration};

use chrono::Utc;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;

const CRASHES: &str = include_str!("../../../../../logparse/src/tests/crashes.txt");

fn crashes() -> Vec<&'static str> {
    let all = CRASHES.split("\n=== ").skip(1);
    Vec::from_iter(all.map(|it| it.split_once('\n').unwrap().1.trim_end()))
}

#[tokio::test]
async fn a_crash_does_not_wait_for_half_a_line_of_something_else() {
    let time = Utc::now().format("%FT%T%.3fZ");
    let lines = crashes()[0]
        .lines()
        .map(|it| format!("{time} stderr F {it}\n"));
    let text = String::from_iter(lines) + &format!("{time} stdout P Loading... \n");
    let mut rig = Rig::following(&text).await;
    // A stop ends every wait but that for a half line.
    rig.terminate().await;
    let crash = format!("{time} stderr F {}", crashes()[0]);
    assert_eq!(rig.shell.bodies("level = 'ERROR'").await, [crash]);
}

/// A log that a writer has begun. `writer` is twice its service's number, and one more for stderr.
struct Pending {
    writer: usize,
    lines: VecDeque<String>,
}

/// Two services write to both streams of one archive. It is cut at any byte and rotated between any lines, and its
/// follower is killed. The clock of the runtime jumps between the bursts, each of which has an hour to itself.
#[tokio::test]
async fn no_history_of_services_streams_pauses_cuts_rotations_and_kills_hides_a_crash() {
    let shell = Shell::new().await;
    let start = Utc::now() - chrono::TimeDelta::days(1);
    let history = async |seed: u64| {
        let (mut dice, file) = (SmallRng::seed_from_u64(seed), format!("h{seed}/all.log"));
        let (state, said) = (format!("h{seed}/state"), format!("h{seed}/said"));
        let follow = || shell.follow(&[&*file, "--state-dir", &state], &said);
        fs::write(shell.path(&file), "").unwrap();
        let (mut follower, mut rotations) = (follow(), 0);
        let service = |writer: usize| format!("h{seed}-{}", writer / 2);
        let (mut written, mut crashed) = (Vec::new(), Vec::new());
        for burst in 0..8 {
            let mut time = start + chrono::TimeDelta::hours(burst);
            let hour = time.format("%FT%T").to_string();
            let mut pending = Vec::from_iter((0..4).map(|writer| {
                let text = match dice.random_range(0..4) {
                    0 if writer % 2 == 1 => {
                        crashed.push((service(writer), time));
                        crashes()[dice.random_range(0..crashes().len())].to_owned()
                    }
                    0 | 1 => format!("WARNING slow at {hour}"),
                    _ => format!("INFO GET /error at {hour}"),
                };
                let lines = text.lines().map(str::to_owned).collect();
                Pending { writer, lines }
            }));
            while !pending.is_empty() {
                let at = dice.random_range(0..pending.len());
                let (writer, text) = (pending[at].writer, pending[at].lines.pop_front().unwrap());
                pending.retain(|it| !it.lines.is_empty());
                time += chrono::TimeDelta::microseconds(1237);
                let line = json!({
                    "log": format!("{text}\n"), "stream": (["stdout", "stderr"][writer % 2]),
                    "time": time.format("%FT%T%.6fZ").to_string(), "service": service(writer),
                });
                written.extend((!text.is_empty()).then(|| (service(writer), text)));
                let line = format!("{line}\n");
                let (first, rest) = line.split_at(dice.random_range(0..line.len()));
                shell.append(&file, first);
                match dice.random_range(0..12) {
                    0 => tokio::time::sleep(Duration::from_millis(300)).await,
                    1 => {
                        follower.kill().await.unwrap();
                        follower = follow();
                    }
                    _ => {}
                }
                shell.append(&file, rest);
                // Only what is rotated after a follower's first start is its own.
                if burst > 0 && dice.random_range(0..20) == 0 {
                    rotations += 1;
                    fs::rename(
                        shell.path(&file),
                        shell.path(&format!("{file}.{rotations}")),
                    )
                    .unwrap();
                }
            }
            if burst == 0 {
                let stored = async || {
                    shell
                        .bed
                        .count(&format!("logs WHERE service LIKE 'h{seed}-%'"))
                        .await
                };
                eventually("it follows", stored, |it| *it > 0).await;
            }
            tokio::time::sleep(Duration::from_millis(
                [0, 300, 1400][dice.random_range(0..3)],
            ))
            .await;
        }
        let stored = async || {
            let mut lines = Vec::new();
            for service in [service(0), service(2)] {
                let bodies = shell.bodies(&format!("service = '{service}'")).await;
                let texts = bodies
                    .iter()
                    .flat_map(|it| it.lines())
                    .filter(|it| !it.is_empty());
                lines.extend(texts.map(|it| (service.clone(), it.to_owned())));
            }
            lines.sort();
            lines
        };
        eventually("all are stored", &stored, |it| it.len() >= written.len()).await;
        terminate(follower).await;
        written.sort();
        assert_eq!(stored().await, written, "seed {seed}");
        for (service, time) in crashed {
            let time = time.format("%FT%T%.6fZ");
            let errors = format!(
                "logs WHERE service = '{service}' AND level IN ('ERROR', 'FATAL') \
                 AND time BETWEEN '{time}' AND timestamptz '{time}' + interval '1 second'"
            );
            assert!(shell.bed.count(&errors).await > 0, "seed {seed}: {errors}");
        }
    };
    futures::future::join_all((0..8).map(history)).await;
}

#[tokio::test]
async fn a_line_that_the_kubelet_rotates_within_is_one_log_and_is_stored_once() {
    let (log, time) = (
        "pods/shop_cart-0_0b-1c/app/0.log",
        Utc::now().format("%FT%T%.3fZ"),
    );
    let mut rig = Rig::of(&["pods/*/*/*.log"]).await;
    let [up, line] = ["up", "ERROR zurück order=17"].map(|it| format!("{time} stdout F {it}"));
    rig.append(log, &format!("{up}\n"));
    rig.start();
    rig.expect(&[&up]).await;
    rig.append(log, &format!("{time} stdout P ERROR zur\n"));
    rig.rename(log, &format!("{log}.20270101-040000"));
    rig.append(log, &format!("{time} stdout F ück order=17\n"));
    rig.expect(&[&up, &line]).await;
    let read = "logs WHERE level = 'ERROR' AND attributes['order'] = '17'";
    assert_eq!(rig.shell.bed.count(read).await, 1);
    rig.kill().await;
    rig.shell
        .load(&[log, &format!("{log}.20270101-040000")])
        .await;
    rig.start();
    rig.expect(&[&up, &line]).await;
}
