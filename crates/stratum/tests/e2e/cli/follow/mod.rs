//! `stratum ingest --follow`, while its files are written in pieces, rotated and moved, and while it
//! and its node are killed. Unless a test says otherwise the lines state no time, so that only what the
//! follower sees can tell one file from another.

mod crashes;
mod evidence;
mod origins;
mod refusals;
mod restarts;
mod rotation;
mod stack_traces;
mod sweep;

use std::fs;
use std::path::PathBuf;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;
use tokio::process::Child;

use super::{Shell, finish, gzipped, lines_of};
use crate::bed::{BINARY, eventually};

/// A node, and a follower of some patterns and of the file `marker`.
struct Rig {
    shell: Shell,
    patterns: Vec<String>,
    follower: Option<Child>,
    markers: u32,
}

impl Shell {
    fn path(&self, file: &str) -> PathBuf {
        let path = self.folder.path().join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        path
    }

    /// What it says is appended to the file `said`.
    fn follow(&self, arguments: &[impl AsRef<str>], said: &str) -> Child {
        let mut command = self.command(BINARY, &["ingest", "--follow"]);
        let said = fs::File::options()
            .create(true)
            .append(true)
            .open(self.path(said));
        command.args(arguments.iter().map(AsRef::as_ref));
        command.stderr(said.unwrap()).spawn().unwrap()
    }

    async fn bodies(&self, condition: &str) -> Vec<String> {
        let sql = format!("SELECT body FROM logs WHERE {condition} ORDER BY 1");
        let rows: Vec<[String; 1]> = serde_json::from_value(self.bed.rows(&sql).await).unwrap();
        rows.concat()
    }
}

/// Lines of the last hours in whole seconds: text that is timed, and not unique.
fn dated(count: i64) -> Vec<String> {
    let start = chrono::Utc::now() - chrono::TimeDelta::hours(3);
    let time = |n| (start + chrono::TimeDelta::seconds(n)).format("%FT%TZ");
    Vec::from_iter((0..count).map(|n| format!("{} INFO event {n}", time(n))))
}

fn text_of(lines: &[String]) -> String {
    lines.join("\n") + "\n"
}

/// The name of the log in each such warning that a follower has `said`, sorted.
fn logs_that_need_a_pattern(said: &str) -> Vec<String> {
    let warnings = said.lines().filter(|it| it.contains("Add a pattern"));
    let paths = warnings.filter_map(|it| it.split(": ").next()?.rsplit('/').next());
    let mut names = Vec::from_iter(paths.map(str::to_owned));
    names.sort();
    names
}

/// Asks it to stop, which it does once what it has found is stored.
async fn terminate(mut follower: Child) {
    kill(
        Pid::from_raw(follower.id().unwrap() as i32),
        Signal::SIGTERM,
    )
    .unwrap();
    assert!(follower.wait().await.unwrap().success());
}

impl Rig {
    /// The follower is not started yet.
    async fn of(patterns: &[&str]) -> Self {
        Self {
            shell: Shell::new().await,
            patterns: patterns
                .iter()
                .chain(&["marker"])
                .map(|it| it.to_string())
                .collect(),
            follower: None,
            markers: 0,
        }
    }

    /// It has stored `app.log` with this text.
    async fn following(text: &str) -> Self {
        let mut rig = Self::of(&["app.log*"]).await;
        rig.append("app.log", text);
        rig.start();
        rig.settle().await;
        rig
    }

    fn start(&mut self) {
        self.follower = Some(self.shell.follow(&self.patterns, "said"));
    }

    async fn kill(&mut self) {
        self.follower.take().unwrap().kill().await.unwrap();
    }

    async fn terminate(&mut self) {
        terminate(self.follower.take().unwrap()).await;
    }

    /// Waits until a poll that began after this call has ended, and all that it read is stored.
    async fn settle(&mut self) {
        for _ in 0..2 {
            self.markers += 1;
            self.append("marker", &format!("marker {}\n", self.markers));
            let stored = async || self.shell.bed.count("logs WHERE service = 'marker'").await;
            eventually("the marker is stored", stored, |it| {
                *it == self.markers as u64
            })
            .await;
        }
    }

    /// Waits until they are the stored lines, and sees that they stay so.
    async fn expect(&mut self, lines: &[impl AsRef<str>]) {
        let mut lines = Vec::from_iter(lines.iter().map(AsRef::as_ref));
        lines.sort_unstable();
        let stored = async || self.shell.bodies("service <> 'marker'").await;
        eventually("all are stored", stored, |it| it.len() >= lines.len()).await;
        self.settle().await;
        let stored = self.shell.bodies("service <> 'marker'").await;
        assert_eq!(stored, lines, "{}", self.said());
    }

    fn said(&self) -> String {
        fs::read_to_string(self.shell.path("said")).unwrap()
    }

    fn logs_that_need_a_pattern(&self) -> Vec<String> {
        logs_that_need_a_pattern(&self.said())
    }

    async fn wait_until_said(&self, words: &str) {
        eventually("it says so", async || self.said(), |it| it.contains(words)).await;
    }

    /// Whether the follower has that file open.
    fn holds(&self, file: &str) -> bool {
        let descriptors = format!("/proc/{}/fd", self.follower.as_ref().unwrap().id().unwrap());
        let path = self.shell.path(file).canonicalize().ok();
        let mut links = fs::read_dir(descriptors).unwrap().flatten();
        links.any(|it| {
            fs::read_link(it.path())
                .ok()
                .is_some_and(|it| Some(it) == path)
        })
    }

    fn append(&self, file: &str, text: &str) {
        self.shell.path(file);
        self.shell.append(file, text);
    }

    fn write(&self, file: &str, text: impl AsRef<[u8]>) {
        fs::write(self.shell.path(file), text).unwrap();
    }

    fn rename(&self, from: &str, to: &str) {
        fs::rename(self.shell.path(from), self.shell.path(to)).unwrap();
    }

    fn link(&self, target: &str, link: &str) {
        std::os::unix::fs::symlink(self.shell.path(target), self.shell.path(link)).unwrap();
    }

    /// As a program's own code does: without the file's time.
    fn pack(&self, from: &str, to: &str) {
        self.write(
            to,
            gzipped(&fs::read_to_string(self.shell.path(from)).unwrap()),
        );
        self.shell.remove(from);
    }
}

#[tokio::test]
async fn old_lines_new_lines_and_new_files_are_stored_with_their_origins() {
    let mut rig = Rig::of(&["logs/**/*.log", "--host", "web-1"]).await;
    rig.append("logs/shop.log", "1\n");
    rig.append("logs/notes.txt", "not a log\n");
    rig.start();
    rig.expect(&["1"]).await;
    rig.append("logs/shop.log", "2\n");
    rig.append("logs/deep/er/bank.log", "3\n");
    rig.expect(&["1", "2", "3"]).await;
    let sql = "SELECT DISTINCT service, host, attributes['log.file.name'] FROM logs \
               WHERE service <> 'marker' ORDER BY 1";
    let origins = json!([["bank", "web-1", "bank.log"], ["shop", "web-1", "shop.log"]]);
    assert_eq!(rig.shell.bed.rows(sql).await, origins);
}

#[tokio::test]
async fn a_line_that_is_written_in_two_pieces_is_one_log() {
    let mut rig = Rig::following("order 12").await;
    rig.expect(&[""; 0]).await;
    rig.append("app.log", "34 paid\n");
    rig.expect(&["order 1234 paid"]).await;
}

#[tokio::test]
async fn the_last_line_of_an_old_file_needs_no_line_break() {
    let mut rig = Rig::of(&["app.log"]).await;
    rig.shell.write_on(1, "app.log", "1\n2");
    rig.start();
    rig.expect(&["1", "2"]).await;
    rig.append("app.log", "\n3\n");
    rig.expect(&["1", "2", "3"]).await;
}

#[tokio::test]
async fn a_load_and_a_follower_store_each_line_once_between_them() {
    let mut rig = Rig::of(&["app.log*"]).await;
    rig.append("app.log", "1\n");
    rig.shell.load(&["app.log"]).await;
    rig.append("app.log", "2\n");
    rig.start();
    rig.expect(&["1", "2"]).await;
    rig.append("app.log", "3\n");
    rig.shell.load(&["app.log"]).await;
    rig.expect(&["1", "2", "3"]).await;
}

#[tokio::test]
async fn a_backlog_of_many_requests_and_hundreds_of_files_with_one_banner_are_stored_once() {
    let mut rig = Rig::of(&["*.log"]).await;
    rig.append("large.log", &lines_of(0..200_000));
    let banner = "=".repeat(17_000);
    (0..300).for_each(|it| rig.append(&format!("job-{it}.log"), &format!("{banner}\nok\n")));
    rig.start();
    let stored = async || rig.shell.bed.count("logs").await;
    eventually("all are stored", stored, |it| *it >= 200_600).await;
    rig.settle().await;
    assert_eq!(
        rig.shell.bed.count("logs WHERE service <> 'marker'").await,
        200_600
    );
}

#[tokio::test]
async fn files_beyond_the_limit_of_open_ones_are_told_and_stop_no_other() {
    let mut rig = Rig::of(&[]).await;
    (0..150).for_each(|it| rig.append(&format!("{it}.log"), &format!("{it}\n")));
    let script = r#"ulimit -n 128; exec "$0" ingest --follow '*.log' 2>said"#;
    let follower = rig.shell.command("sh", &["-c", script, BINARY]).spawn();
    rig.follower = Some(follower.unwrap());
    let stored = async || rig.shell.bed.count("logs").await;
    eventually("those within it are stored", stored, |it| *it == 64).await;
    assert_eq!(rig.said().matches("Raise the limit").count(), 150 - 64);
}

#[tokio::test]
async fn a_file_that_is_no_text_is_told_once_and_stops_no_other() {
    let mut rig = Rig::following("1\n").await;
    rig.write("app.log.1.xz", b"\xfd7zXZ\0\0\x04\xe6\xd6");
    rig.wait_until_said("xzcat").await;
    rig.append("app.log", "2\n");
    rig.expect(&["1", "2"]).await;
    assert_eq!(rig.said().matches("xzcat").count(), 1);
}

#[tokio::test]
async fn what_cannot_be_followed_is_refused() {
    let shell = Shell::new().await;
    shell.append("app.log", "1\n");
    for (arguments, code, words) in [
        (&[][..], 2, "needs patterns"),
        (&["."], 2, "is a folder"),
        (&["[a"], 2, "invalid range"),
        (&["{a,b}.log"], 2, "several patterns"),
        (&["app.log", "--state-dir", "app.log"], 5, "--state-dir"),
    ] {
        let run = shell
            .run(&[&["ingest", "--follow"], arguments].concat())
            .await;
        assert!(run.code == code && run.err.contains(words), "{run:?}");
    }
}

#[tokio::test]
async fn the_follower_masks_nothing() {
    let mut rig = Rig::following("paid by 4111111111111111\n").await;
    rig.expect(&["paid by 4111111111111111"]).await;
}

#[tokio::test]
async fn a_line_from_a_clock_that_is_days_ahead_is_stored_once_with_its_stated_time() {
    let ahead = (chrono::Utc::now() + chrono::TimeDelta::days(3)).format("%FT%T");
    let line = format!("{ahead}Z INFO up");
    let mut rig = Rig::following(&format!("{line}\n")).await;
    rig.terminate().await;
    // Another key has no position, so all is sent again.
    rig.patterns.push("--key=new".into());
    rig.start();
    rig.expect(&[line]).await;
    let sql = "SELECT attributes['stratum.stated_time'] FROM logs WHERE service = 'app' AND time <= now()";
    let stated = json!([[format!("{ahead}.000000000Z")]]);
    assert_eq!(rig.shell.bed.rows(sql).await, stated);
}
