//! The follower or its node is away.

use chrono::Utc;

use super::*;

#[tokio::test]
async fn what_was_rotated_while_it_was_down_is_read_though_no_pattern_matches_it() {
    let mut rig = Rig::of(&["app.log"]).await;
    rig.shell
        .write_on(1, "app.log.9", "from before its first start\n");
    rig.append("app.log", "1\n");
    rig.start();
    rig.expect(&["1"]).await;
    rig.kill().await;
    for (line, name) in (2..).zip(["app.log.1", "app.log-20270104", "app.log.2027-01-05_13"]) {
        rig.append("app.log", &format!("{line}\n"));
        rig.rename("app.log", name);
    }
    rig.pack("app.log-20270104", "app.log-20270104.gz");
    rig.append("app.log", "5\n");
    rig.start();
    rig.expect(&["1", "2", "3", "4", "5"]).await;
}

#[tokio::test]
async fn a_restart_sends_only_what_is_new_to_the_same_store_and_all_to_another() {
    let mut rig = Rig::following("1\n2\n").await;
    rig.terminate().await;
    rig.append("app.log", "3\n");
    rig.start();
    rig.expect(&["1", "2", "3"]).await;
    rig.terminate().await;
    // With two markers.
    assert!(rig.said().ends_with("\n3 lines stored\n"), "{}", rig.said());

    let other = Shell::new().await;
    let _follower = rig
        .shell
        .follow(&["app.log", "--url", other.bed.client(0).url()], "said");
    let stored = async || other.bodies("true").await;
    eventually("it has all", stored, |it| *it == ["1", "2", "3"]).await;
}

#[tokio::test]
async fn a_file_that_was_away_is_not_stored_again() {
    let mut rig = Rig::following("1\n").await;
    rig.rename("app.log", "away/it");
    rig.settle().await;
    rig.kill().await;
    rig.start();
    rig.settle().await;
    rig.rename("away/it", "app.log");
    rig.append("app.log", "2\n");
    rig.expect(&["1", "2"]).await;
}

#[tokio::test]
async fn a_restart_splits_neither_a_cut_line_nor_a_stack_trace() {
    let time = Utc::now().format("%FT%T%.3fZ").to_string();
    for is_killed in [true, false] {
        let mut rig = Rig::of(&["*.log"]).await;
        rig.append(
            "cri.log",
            &format!("{time} stdout P be\n{time} stderr F other\n"),
        );
        rig.append("java.log", &format!("{time} ERROR failed\n\tat a\n"));
        rig.start();
        rig.settle().await;
        match is_killed {
            true => rig.kill().await,
            false => rig.terminate().await,
        }
        rig.append("cri.log", &format!("{time} stdout F gun\n"));
        rig.append("java.log", "\tat b\n");
        rig.start();
        let stored = async || rig.shell.bed.count("logs WHERE service <> 'marker'").await;
        eventually("all are stored", stored, |it| *it >= 5).await;
        rig.settle().await;
        let sql = format!(
            "SELECT right(body, 5) FROM logs WHERE service <> 'marker' \
             AND date_trunc('millisecond', time) = '{time}' ORDER BY service, time, 1"
        );
        let rows = json!([["other"], ["begun"], ["ailed"], ["\tat a"], ["\tat b"]]);
        assert_eq!(rig.shell.bed.rows(&sql).await, rows);
        assert_eq!(
            rig.shell.bed.count("logs WHERE service <> 'marker'").await,
            5
        );
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn files_that_come_and_go_while_the_node_is_down_are_stored() {
    let mut rig = Rig::of(&["app.log*"]).await;
    rig.shell.bed.cluster.nodes[0].kill();
    rig.start();
    rig.wait_until_said("Trying again").await;
    for line in ["1\n", "2\n", "1\n"] {
        rig.append("app.log", line);
        eventually("it is open", async || rig.holds("app.log"), |it| *it).await;
        rig.shell.remove("app.log");
    }
    rig.shell.bed.cluster.nodes[0].start().unwrap();
    rig.shell.bed.cluster.nodes[0].wait_ready().await.unwrap();
    rig.expect(&["1", "1", "2"]).await;
}

#[tokio::test]
async fn a_file_that_went_before_its_lines_were_acknowledged_is_named_at_the_next_start() {
    let mut rig = Rig::following("1\n").await;
    rig.shell.bed.cluster.nodes[0].kill();
    rig.append("app.log", "2\n3\n");
    rig.wait_until_said("Trying again").await;
    rig.terminate().await;
    assert!(rig.said().contains("the rest is left for the next start"));
    rig.shell.remove("app.log");
    rig.start();
    rig.wait_until_said("app.log has gone or was emptied, and at least")
        .await;
}

/// The file never has a line feed, is many times as long as a line may be, and always ends within a log.
#[tokio::test]
async fn lines_that_end_in_returns_and_objects_of_an_array_are_stored_once_as_they_come() {
    for (start, separator) in [("", "\r"), ("[", ",")] {
        let bodies = Vec::from_iter((0..900).map(|it| format!("{it} {}", "x".repeat(1000))));
        let mut rig = Rig::following(&format!(r#"{start}{{"msg":"#)).await;
        // A load leaves the unfinished log only if it can see a writer.
        let _writer = fs::File::options()
            .append(true)
            .open(rig.shell.path("app.log"));
        let mut written = 0;
        for count in [2, 400, 401, 900] {
            let logs = bodies[written..count].iter();
            let text = logs.map(|it| format!(r#""{it}"}}{separator}{{"msg":"#));
            rig.append("app.log", &String::from_iter(text));
            written = count;
            if rig.follower.is_none() {
                rig.shell.load(&["app.log"]).await;
                assert_eq!(rig.shell.bodies("service = 'app'").await.len(), count);
                rig.start();
            }
            rig.expect(&bodies[..count]).await;
            if count == 400 {
                rig.kill().await;
            }
        }
    }
}

#[tokio::test]
async fn thousands_of_lines_of_one_time_keep_their_order_through_a_restart() {
    let time = Utc::now().format("%FT%TZ");
    let lines = Vec::from_iter((0..21_000).map(|it| format!("{time} INFO {it}")));
    let mut rig = Rig::following(&(lines[..20_000].join("\n") + "\n")).await;
    rig.expect(&lines[..20_000]).await;
    rig.terminate().await;
    rig.append("app.log", &(lines[20_000..].join("\n") + "\n"));
    rig.start();
    rig.expect(&lines).await;
    let sql = "SELECT body FROM logs WHERE service = 'app' ORDER BY time";
    assert!(rig.shell.bed.rows(sql).await == json!(Vec::from_iter(lines.chunks(1))));
}

#[tokio::test]
async fn what_was_rotated_is_read_after_a_restart_with_another_key_or_another_pattern() {
    for change in ["--key=new", "other.log"] {
        let mut rig = Rig::of(&["app.log"]).await;
        rig.append("app.log", "1\n");
        rig.start();
        rig.expect(&["1"]).await;
        rig.terminate().await;
        for (line, name) in [("2\n", "app.log.2"), ("3\n", "app.log.1")] {
            rig.append("app.log", line);
            rig.rename("app.log", name);
        }
        rig.append("app.log", "4\n");
        rig.patterns.push(change.into());
        rig.start();
        rig.expect(&["1", "2", "3", "4"]).await;
    }
}

#[tokio::test]
async fn what_was_rotated_is_read_though_its_log_is_absent() {
    let mut rig = Rig::of(&["*.log", "named"]).await;
    rig.link("far/target", "link.log");
    rig.start();
    rig.settle().await;
    rig.terminate().await;
    let names = ["job.log.1", "named-20270104", "far/target.1"];
    for name in names.iter().chain(&["job.txt.1", "far/other.1"]) {
        rig.append(name, &format!("{name}\n"));
    }
    rig.start();
    rig.expect(&names).await;
}

#[tokio::test]
async fn new_lines_do_not_borrow_an_expired_time() {
    for is_restarted in [true, false] {
        let mut rig = Rig::following("2020-01-01T04:00:00Z INFO listening\n").await;
        if is_restarted {
            rig.terminate().await;
        }
        rig.append("app.log", "panic: nil\n\tmain.go:41\n");
        if is_restarted {
            rig.start();
        }
        rig.expect(&["panic: nil\n\tmain.go:41"]).await;
    }
}

#[tokio::test]
async fn a_file_that_is_deleted_in_an_outage_outlives_the_follower() {
    for is_killed in [true, false] {
        let mut rig = Rig::following("1\n").await;
        rig.shell.bed.cluster.nodes[0].kill();
        rig.append("app.log", "2\nonly here\n");
        rig.shell.remove("app.log");
        if is_killed {
            let arguments = ["-rq", "--exclude=*.part", "only here", ".local/state"];
            let search = async || finish(rig.shell.command("grep", &arguments)).await.code;
            eventually("it is copied", search, |it| *it == 0).await;
            rig.kill().await;
        } else {
            rig.terminate().await;
        }
        rig.shell.bed.cluster.nodes[0].start().unwrap();
        rig.shell.bed.cluster.nodes[0].wait_ready().await.unwrap();
        rig.start();
        rig.expect(&["1", "2", "only here"]).await;
        assert!(!rig.said().contains("has gone"), "{}", rig.said());
    }
}

#[tokio::test]
async fn a_file_that_was_moved_out_of_the_patterns_while_it_was_down_is_read_to_its_end() {
    let mut rig = Rig::of(&["app.log", "job.log"]).await;
    let moves = [("app.log", "app.1.log"), ("job.log", "old/job.log.1")];
    moves.iter().for_each(|it| rig.append(it.0, "1\n"));
    rig.start();
    rig.expect(&["1", "1"]).await;
    rig.terminate().await;
    for (log, rotated) in moves {
        rig.append(log, "2\n");
        rig.rename(log, rotated);
    }
    for neighbour in ["app.2.log", "app-2.log", "job.2.log", "old/job.log.2"] {
        rig.append(neighbour, "another program's\n");
    }
    rig.start();
    rig.expect(&["1", "1", "2", "2"]).await;
    assert_eq!(rig.logs_that_need_a_pattern(), ["app.log", "job.log"]);
}

#[tokio::test]
async fn a_log_that_was_always_empty_is_found_or_named_too() {
    let logs = ["moved.log", "packed.log", "usual.log", "idle.log"];
    let mut rig = Rig::of(&logs).await;
    logs.iter().for_each(|it| rig.append(it, ""));
    rig.start();
    rig.settle().await;
    rig.kill().await;
    logs[..3]
        .iter()
        .for_each(|it| rig.append(it, &format!("{it}\n")));
    rig.rename("moved.log", "moved.1.log");
    rig.pack("packed.log", "packed-0104.log.gz");
    rig.pack("usual.log", "usual.log.1.gz");
    logs.iter().for_each(|it| rig.append(it, ""));
    rig.append("idle.1.log", "another program's\n");
    for _ in 0..2 {
        rig.start();
        rig.expect(&["moved.log", "usual.log"]).await;
        rig.terminate().await;
    }
    let mut named = rig.logs_that_need_a_pattern();
    named.dedup();
    assert_eq!(named, ["moved.log", "packed.log"]);
}

#[tokio::test]
async fn generations_outside_the_patterns_are_asked_for_and_read_once_they_have_one() {
    for [pattern, followed, later] in [
        ["app.*.log", "app.2.log", "app.1.log"],
        ["old/*", "old/app.log.2", "old/app.log.1"],
        ["app-*.gz", "app-0104.log.gz", "app-0105.log.gz"],
    ] {
        let (mut rig, lines) = (Rig::of(&["app.log"]).await, dated(6));
        rig.append("app.log", &text_of(&lines[..3]));
        rig.start();
        rig.expect(&lines[..3]).await;
        rig.terminate().await;
        for (line, rotated) in [(3, followed), (4, later)] {
            rig.append("app.log", &text_of(&lines[line..=line]));
            match rotated.ends_with(".gz") {
                true => rig.pack("app.log", rotated),
                false => rig.rename("app.log", rotated),
            }
        }
        rig.append("app.log", &text_of(&lines[5..]));
        rig.start();
        let mut named = [&lines[..4], &lines[5..]].concat();
        if followed.ends_with(".gz") {
            named.remove(3);
        }
        rig.expect(&named).await;
        rig.terminate().await;
        assert_eq!(rig.logs_that_need_a_pattern(), ["app.log"]);
        rig.patterns.push(pattern.into());
        rig.start();
        rig.expect(&lines).await;
    }
}

#[tokio::test]
async fn a_file_that_was_found_outside_the_patterns_is_found_again_while_it_has_unsent_lines() {
    let mut rig = Rig::of(&["app.log"]).await;
    rig.append("app.log", "1\n");
    rig.start();
    rig.expect(&["1"]).await;
    rig.terminate().await;
    rig.shell.bed.cluster.nodes[0].kill();
    rig.append("app.log", "2\n");
    rig.rename("app.log", "app.1.log");
    rig.start();
    rig.wait_until_said("Trying again").await;
    rig.terminate().await;
    rig.shell.bed.cluster.nodes[0].start().unwrap();
    rig.shell.bed.cluster.nodes[0].wait_ready().await.unwrap();
    rig.start();
    rig.expect(&["1", "2"]).await;
}

#[tokio::test]
async fn a_follower_with_the_same_pattern_in_another_folder_takes_over_no_file() {
    let mut rig = Rig::following("1\n").await;
    rig.shell.bed.cluster.nodes[0].kill();
    rig.append("app.log", "2\n");
    rig.wait_until_said("Trying again").await;
    rig.terminate().await;

    let other = Shell::new().await;
    other.append("app.log", "its own\n");
    let mut command = other.command(BINARY, &["ingest", "--follow"]);
    command.env("HOME", rig.shell.folder.path());
    let follower = command.args(&rig.patterns).spawn().unwrap();
    let stored = async || other.bodies("true").await;
    eventually("it has begun", stored, |it| !it.is_empty()).await;
    terminate(follower).await;
    assert_eq!(stored().await, ["its own"]);
}

#[tokio::test]
async fn a_relative_pattern_in_another_working_folder_finishes_moved_and_deleted_files() {
    let mut rig = Rig::of(&["log/app.log", "log/j*.log"]).await;
    rig.append("log/app.log", "1\n");
    rig.append("log/job.log", "3\n");
    rig.start();
    rig.expect(&["1", "3"]).await;
    rig.delete_in_an_outage("log/job.log", "4\n").await;
    rig.append("log/app.log", "2\n");
    rig.rename("log/app.log", "log/app.1.log");
    for (shared, link) in [("log", "next/log"), ("marker", "next/marker")] {
        std::os::unix::fs::symlink(rig.shell.path(shared), rig.shell.path(link)).unwrap();
    }
    let mut command = rig.shell.command(BINARY, &["ingest", "--follow"]);
    command.current_dir(rig.shell.path("next"));
    rig.follower = Some(command.args(&rig.patterns).spawn().unwrap());
    rig.settle().await;
    rig.terminate().await;
    let stored = rig.shell.bodies("service <> 'marker'").await;
    assert_eq!(stored, ["1", "2", "3", "4"]);
}

#[tokio::test]
async fn a_copy_that_other_patterns_have_kept_is_named_with_the_command_that_sends_it() {
    let mut rig = Rig::following("1\n").await;
    rig.delete_in_an_outage("app.log", "2\n").await;
    rig.patterns[0] = "job.log".into();
    rig.start();
    rig.expect(&["1"]).await;
    rig.terminate().await;
    let said = rig.said();
    let (_, patterns) = said.split_once("stratum ingest --follow ").unwrap();
    let script = format!(
        r#"exec "$0" ingest --follow {}"#,
        patterns.lines().next().unwrap()
    );
    let follower = rig.shell.command("sh", &["-c", &script, BINARY]).spawn();
    rig.follower = Some(follower.unwrap());
    rig.expect(&["1", "2"]).await;
}

impl Rig {
    /// The follower is stopped, and has the only copy of the `last` lines.
    async fn delete_in_an_outage(&mut self, file: &str, last: &str) {
        self.shell.bed.cluster.nodes[0].kill();
        self.append(file, last);
        self.shell.remove(file);
        self.terminate().await;
        self.shell.bed.cluster.nodes[0].start().unwrap();
        self.shell.bed.cluster.nodes[0].wait_ready().await.unwrap();
    }
}

/// A state's folder outlives releases, and an earlier one did not note whose patterns a file was followed by.
#[tokio::test]
async fn a_moved_file_is_finished_though_the_state_does_not_say_who_followed_it() {
    let mut rig = Rig::of(&["app.log"]).await;
    rig.append("app.log", "1\n");
    rig.start();
    rig.expect(&["1"]).await;
    rig.terminate().await;
    let script = r#"sed -i 's/"followed_by"/"unknown"/' .local/state/stratum/files/*/journal"#;
    assert_eq!(
        finish(rig.shell.command("sh", &["-c", script])).await.code,
        0
    );
    rig.append("app.log", "2\n");
    rig.rename("app.log", "app.1.log");
    rig.start();
    rig.expect(&["1", "2"]).await;
}

#[tokio::test]
async fn a_file_that_is_renumbered_and_packed_outside_the_patterns_is_read_once_it_has_one() {
    let (mut rig, lines) = (Rig::of(&["app.log"]).await, dated(4));
    rig.append("app.log", &text_of(&lines[..3]));
    rig.start();
    rig.expect(&lines[..3]).await;
    rig.terminate().await;
    rig.shell.bed.cluster.nodes[0].kill();
    rig.append("app.log", &text_of(&lines[3..]));
    rig.rename("app.log", "app.1.log");
    rig.start();
    rig.wait_until_said("Trying again").await;
    rig.terminate().await;
    assert_eq!(rig.logs_that_need_a_pattern(), ["app.log"]);
    let script = "mv app.1.log app.2.log && gzip app.2.log";
    assert_eq!(
        finish(rig.shell.command("sh", &["-c", script])).await.code,
        0
    );
    rig.patterns.push("app.*.log*".into());
    rig.shell.bed.cluster.nodes[0].start().unwrap();
    rig.shell.bed.cluster.nodes[0].wait_ready().await.unwrap();
    rig.start();
    rig.expect(&lines).await;
}

/// Gives the stored lines, after `app.log` has got a second one and another name while the follower was down.
#[cfg(target_os = "linux")]
async fn moved_without_births(lines: &[String]) -> Vec<String> {
    let mut rig = Rig::of(&["app.log"]).await;
    // Rust's library then falls back on `stat`.
    let source = "#include <errno.h>\nint statx() { errno = ENOSYS; return -1; }";
    rig.write("births.c", source);
    let flags = ["-shared", "-fPIC", "-o", "births.so", "births.c"];
    assert_eq!(finish(rig.shell.command("cc", &flags)).await.code, 0);
    for (text, name) in [(&lines[..2], "app.log"), (&lines[2..], "app.1.log")] {
        rig.append("app.log", &text_of(text));
        rig.rename("app.log", name);
        let mut command = (rig.shell).command(BINARY, &["ingest", "--follow", "app.log", "marker"]);
        command.env("LD_PRELOAD", rig.shell.path("births.so"));
        rig.follower = Some(command.spawn().unwrap());
        rig.settle().await;
        rig.terminate().await;
    }
    rig.shell.bodies("service <> 'marker'").await
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_file_that_was_moved_out_of_the_patterns_is_found_without_birth_times() {
    let lines = dated(3);
    assert_eq!(moved_without_births(&lines).await, lines);
    let mut stored = moved_without_births(&["1", "2", "3"].map(String::from)).await;
    stored.dedup();
    assert_eq!(stored, ["1", "2", "3"]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn without_birth_times_a_file_without_times_that_grew_and_moved_counts_as_new() {
    let stored = moved_without_births(&["1", "2", "3"].map(String::from)).await;
    assert_eq!(stored, ["1", "1", "2", "2", "3"]);
}

#[tokio::test]
async fn a_log_whose_last_file_is_not_found_is_named_and_other_names_are_left_alone() {
    let mut rig = Rig::of(&["app.log", "pods/*/0.log"]).await;
    rig.append("app.log", "1\n");
    rig.append("pods/cart/0.log", "4\n");
    rig.start();
    rig.expect(&["1", "4"]).await;
    rig.terminate().await;
    for line in ["2\n", "3\n"] {
        rig.rename("app.log", "app.1.log");
        rig.append("app.log", line);
    }
    fs::remove_dir_all(rig.shell.path("pods/cart")).unwrap();
    rig.start();
    rig.expect(&["1", "3", "4"]).await;
    assert_eq!(rig.logs_that_need_a_pattern(), ["app.log"]);
}

#[tokio::test]
async fn a_kill_just_after_a_logs_first_times_and_a_copytruncate_double_nothing() {
    let lines = dated(502);
    let mut rig = Rig::following(&text_of(&lines[..1])).await;
    rig.append("app.log", &text_of(&lines[1..501]));
    let stored = async || rig.shell.bed.count("logs WHERE service = 'app'").await;
    eventually("they are stored", stored, |it| *it >= 500).await;
    rig.kill().await;
    rig.write("app.log.1", text_of(&lines[..501]));
    rig.write("app.log", text_of(&lines[501..]));
    rig.start();
    rig.expect(&lines).await;
}

#[tokio::test]
async fn half_a_line_of_a_deleted_file_outlasts_a_kill_though_the_node_was_up() {
    let part = format!("{} stdout P Loading", Utc::now().format("%FT%T%.3fZ"));
    for half in [format!("{part}\n"), "Loading".into()] {
        let mut rig = Rig::following(&format!("up\n{half}")).await;
        rig.expect(&["up"]).await;
        rig.shell.remove("app.log");
        rig.settle().await;
        rig.kill().await;
        rig.start();
        rig.expect(&["up", half.trim_end()]).await;
    }
}
