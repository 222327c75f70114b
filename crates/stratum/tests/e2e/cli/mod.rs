//! The command line, as a person and as a script would run it.

mod answers;
mod files;
mod follow;
mod reading;

use std::fs;
use std::io::Write;
use std::ops::Range;
use std::process::Stdio;

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::trace::v1::{Span, Status};
use serde_json::{Value, json};
use stratum_lab::cluster::Port;
use stratum_lab::s3::{Family, Faults};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use crate::access::KeyFile;
use crate::bed::{BINARY, Bed, eventually};
use crate::records::*;

/// A node, and a folder to run commands in.
struct Shell {
    bed: Bed,
    folder: TempDir,
}

#[derive(Debug)]
struct Finished {
    code: i32,
    out: String,
    err: String,
}

impl Shell {
    async fn new() -> Self {
        Self {
            bed: Bed::single().await,
            folder: TempDir::new().unwrap(),
        }
    }

    fn command(&self, program: &str, arguments: &[&str]) -> Command {
        let mut command = Command::new(stratum_lab::process::on_path(program));
        command
            .args(arguments)
            .current_dir(&self.folder)
            .stdin(Stdio::null())
            .kill_on_drop(true)
            .env_clear();
        command
            .env("PATH", std::env::var_os("PATH").unwrap())
            .env("HOME", self.folder.path())
            .env("TERM", "xterm");
        command.env("STRATUM_URL", self.bed.client(0).url());
        command
    }

    async fn run(&self, arguments: &[&str]) -> Finished {
        finish(self.command(BINARY, arguments)).await
    }

    /// What a command that succeeds writes to a pipe.
    async fn piped(&self, arguments: &[&str]) -> String {
        let outcome = self.run(arguments).await;
        assert_eq!(outcome.code, 0, "{arguments:?}: {outcome:?}");
        outcome.out
    }

    async fn on_terminal(&self, arguments: &[&str]) -> String {
        let spawn = ["-c", "import pty, sys; pty.spawn(sys.argv[1:])", BINARY];
        finish(self.command("python3", &[&spawn, arguments].concat()))
            .await
            .out
            .replace('\r', "")
    }

    fn append(&self, file: &str, text: impl AsRef<[u8]>) {
        let file = fs::File::options()
            .create(true)
            .append(true)
            .open(self.folder.path().join(file));
        file.unwrap().write_all(text.as_ref()).unwrap();
    }
}

async fn finish(mut command: Command) -> Finished {
    let output = command.output().await.unwrap();
    let [out, err] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    Finished {
        code: output.status.code().unwrap(),
        out,
        err,
    }
}

fn lines_of(numbers: Range<u64>) -> String {
    numbers.map(|number| format!("{number}\n")).collect()
}

fn gzipped(text: &str) -> Vec<u8> {
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    gzip.write_all(text.as_bytes()).unwrap();
    gzip.finish().unwrap()
}

fn last_words(lines: &str) -> String {
    lines
        .lines()
        .map(|line| format!("{}\n", line.rsplit(' ').next().unwrap()))
        .collect()
}

#[tokio::test]
async fn search_prints_plain_lines_in_a_pipe_and_colour_on_a_terminal() {
    let (shell, time) = (Shell::new().await, now() / SECOND * SECOND);
    let hostile = LogRecord {
        severity_text: "error".into(),
        ..log(time, "declined\n\x1b[2Jforged")
    };
    shell
        .bed
        .store(&logs_of(
            "pay",
            [hostile, log(time - DAY, "declined long ago")],
        ))
        .await;
    shell.bed.store(&numbered(time - HOUR / 2, 0..12_000)).await;

    let line = format!(
        "{:.23}Z ERROR pay declined\\n\\u{{1b}}[2Jforged\n",
        rfc3339(time)
    );
    assert_eq!(shell.piped(&["search", "declined"]).await, line);
    assert_eq!(shell.piped(&["search", "-service:service-0"]).await, line);
    assert_eq!(
        shell
            .piped(&["search", "declined", "--since", "2d"])
            .await
            .lines()
            .count(),
        2
    );
    assert_eq!(
        shell
            .piped(&["search", "declined", "--since", &rfc3339(time - DAY)[..10]])
            .await
            .lines()
            .count(),
        2
    );
    assert!(
        shell
            .piped(&["search", "--until", "23h30m"])
            .await
            .ends_with(" pay declined long ago\n")
    );
    let row: Value =
        serde_json::from_str(&shell.piped(&["search", "--json", "declined"]).await).unwrap();
    assert_eq!(
        (&row["time"], &row["body"]),
        (&json!(rfc3339(time)), &json!("declined\n\x1b[2Jforged"))
    );
    let sql = shell.piped(&["search", "level:error", "--show-sql"]).await;
    assert_eq!(shell.piped(&["sql", &sql]).await.lines().count(), 1);

    assert_eq!(
        last_words(&shell.piped(&["search", "service:service-0"]).await),
        lines_of(0..12_000)
    );
    assert_eq!(
        last_words(
            &shell
                .piped(&["search", "service:service-0", "-n", "7000"])
                .await
        ),
        lines_of(5000..12_000)
    );
    let cut_short = finish(shell.command(
        "bash",
        &["-o", "pipefail", "-c", "$0 search | head -1", BINARY],
    ))
    .await;
    assert_eq!(
        (
            cut_short.code,
            cut_short.out.lines().count(),
            &*cut_short.err
        ),
        (0, 1, "")
    );

    let shown = shell.on_terminal(&["search"]).await;
    assert!(
        shown.contains("\x1b[31m\x1b[1mERROR") && !shown.contains("\x1b[2J"),
        "{shown}"
    );
    assert!(
        shown.contains("The newest 100 lines") && shown.lines().count() == 102,
        "{shown}"
    );
    assert!(shown.contains("declined\n  │ "), "{shown}");
}

#[tokio::test]
async fn exit_codes_tell_failures_apart() {
    let (shell, closed) = (Shell::new().await, Port::reserve().unwrap());
    let check = async |arguments: &[&str], code, message: &str| {
        let outcome = shell.run(arguments).await;
        assert!(
            outcome.code == code && outcome.err.contains(message) && outcome.out.is_empty(),
            "{outcome:?}"
        );
    };
    check(&["search", "absent"], 1, "try --since").await;
    check(&["trace", "abc"], 1, "no span").await;
    check(
        &["search", "é level:eror x"],
        2,
        "\n    é level:eror x\n            ^^^^\n",
    )
    .await;
    check(&["search", "--folow"], 2, "no such flag").await;
    check(&["search", "--since", "soon"], 2, "15m").await;
    check(&["sql", "SELECT nothing FROM logs"], 2, "nothing").await;
    for command in ["status", "ingest", "search"] {
        check(
            &[command, "--url", &closed.address().to_string()],
            3,
            "--url",
        )
        .await;
    }
    check(&["ingest", "absent.log"], 5, "absent.log").await;
    shell.append(
        "old.log",
        "2001-01-01T00:00:00Z up\n".repeat(30_000) + "2101-01-01T00:00:00Z down\n",
    );
    let refusal = "30,001 lines refused: older than the retention, or over a day in the future. Old logs need a longer `stratum retention`, or a new store";
    check(&["ingest", "old.log"], 5, refusal).await;
    shell.append("app.log.xz", b"\xfd7zXZ\0\0\x04\n");
    check(&["ingest", "app.log.xz"], 5, "xzcat").await;
    assert_eq!(shell.bed.count("logs").await, 0);
}

#[tokio::test]
async fn a_key_is_taken_from_its_flag_or_the_environment() {
    let keys = KeyFile::new();
    let (writer, reader) = (keys.add("acme", "write"), keys.add("acme", "read"));
    let shell = Shell {
        bed: Bed::start([keys.node("all")]).await,
        folder: TempDir::new().unwrap(),
    };
    shell.append("app.log", "hello\n");
    for refused in [
        &["search"][..],
        &["trace", "1"],
        &["ingest", "app.log", "--key", &reader],
        &["retention", "7d", "--key", &reader],
    ] {
        assert_eq!(shell.run(refused).await.code, 4, "{refused:?}");
    }
    let nowhere = ["retention", "7d", "--url", "http://127.0.0.1:1"];
    assert_eq!(shell.run(&nowhere).await.code, 3);
    shell.piped(&["ingest", "app.log", "--key", &writer]).await;
    let mut search = shell.command(BINARY, &["search"]);
    search.env("STRATUM_KEY", reader);
    assert!(finish(search).await.out.ends_with(" app hello\n"));
}

#[tokio::test]
async fn sql_status_and_completion() {
    let shell = Shell::new().await;
    shell.bed.store(&numbered(now(), 0..1200)).await;
    let sql = "SELECT service, count(*) AS n, max(host) AS host, 9007199254740993 AS big FROM logs GROUP BY 1";
    assert_eq!(
        shell.piped(&["sql", sql]).await,
        "service-0\t1200\t\t9007199254740993\n"
    );
    let object = "{\"service\":\"service-0\",\"n\":1200,\"host\":null,\"big\":9007199254740993}\n";
    assert_eq!(shell.piped(&["sql", "--json", sql]).await, object);
    let table = shell.on_terminal(&["sql", sql]).await;
    assert!(
        table.contains("service-0  1200  \x1b[2mNULL") && table.contains("1 row in "),
        "{table}"
    );
    assert_eq!(
        finish(shell.command("bash", &["-c", "echo SELECT 7 | $0 sql", BINARY]))
            .await
            .out,
        "7\n"
    );

    let status = shell.piped(&["status"]).await;
    assert!(
        status.starts_with("1,200 records, ")
            && status.contains(&shell.bed.cluster.nodes[0].advertised())
    );
    assert!(
        shell.bed.cluster.nodes[0]
            .command("verify")
            .output()
            .unwrap()
            .status
            .success()
    );
    let status: Value = serde_json::from_str(&shell.piped(&["status", "--json"]).await).unwrap();
    assert_eq!(
        (&status["rows"], status["nodes"].as_array().unwrap().len()),
        (&json!(1200), 1),
        "a visitor is no node"
    );

    let complete = "source <($0 completion bash); COMP_WORDS=(stratum search --fo) COMP_CWORD=2
        _stratum stratum --fo search; echo $COMPREPLY";
    assert_eq!(
        finish(shell.command("bash", &["-c", complete, BINARY]))
            .await
            .out,
        "--follow\n"
    );
}

#[tokio::test]
async fn a_trace_is_drawn_by_its_id_alone() {
    let (shell, time, id) = (Shell::new().await, now() - 3 * DAY, trace_id(9));
    let status = Some(Status {
        code: 2,
        message: "declined".into(),
    });
    let child = Span {
        parent_span_id: 1u64.to_be_bytes().into(),
        status,
        ..span(9, 2, "charge", time + 1_000_000)
    };
    shell
        .bed
        .store(&spans_of("pay", [child, span(9, 1, "checkout", time)]))
        .await;
    shell
        .bed
        .store(&logs_of(
            "pay",
            [LogRecord {
                trace_id: 9u128.to_be_bytes().into(),
                ..log(time, "sorry")
            }],
        ))
        .await;

    let waterfall = shell.piped(&["trace", &id]).await;
    let [summary, root, child] = waterfall.lines().collect::<Vec<_>>()[..] else {
        panic!("{waterfall}")
    };
    assert!(
        summary.ends_with("2.0ms, 2 spans, 1 service, 1 error"),
        "{waterfall}"
    );
    assert!(
        root.starts_with("pay checkout ") && child.starts_with("  ✗ pay charge: declined "),
        "{waterfall}"
    );
    let with_logs = shell.piped(&["search", &id]).await;
    assert!(
        with_logs.starts_with(&waterfall) && with_logs.ends_with(" pay sorry\n"),
        "{with_logs}"
    );
    let otlp: Value = serde_json::from_str(&shell.piped(&["trace", "--json", &id]).await).unwrap();
    assert_eq!(
        otlp["resourceSpans"][0]["scopeSpans"][0]["spans"][0]["traceId"],
        id
    );
    let failed = shell
        .piped(&["search", "--spans", "--since", "7d", "status:error"])
        .await;
    assert!(
        failed.ends_with(&format!("Z ERROR pay charge 1.0ms trace_id={id}\n")),
        "{failed}"
    );
    let verbose = ["search", "-v", "--spans", "--since", "7d", "status:error"];
    let verbose = shell.piped(&verbose).await;
    assert!(verbose.contains(" status_message=declined"), "{verbose}");
}

#[tokio::test]
async fn follow_prints_each_line_once_across_a_crash_of_its_node() {
    let (mut shell, time) = (Shell::new().await, now());
    shell.bed.store(&numbered(time, 0..10)).await;
    let mut follower = shell
        .command(BINARY, &["search", "--follow"])
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut expect = async |numbers: Range<u64>| {
        for number in numbers {
            let line =
                tokio::time::timeout(std::time::Duration::from_secs(240), lines.next_line()).await;
            assert_eq!(
                last_words(&line.unwrap().unwrap().unwrap()),
                format!("{number}\n")
            );
        }
    };
    expect(0..10).await;
    shell.bed.store(&numbered(time - 2 * DAY, 10..3000)).await;
    expect(10..3000).await;
    shell.bed.cluster.nodes[0].start().unwrap();
    shell.bed.store(&numbered(time, 3000..3010)).await;
    expect(3000..3010).await;
}

#[tokio::test]
async fn ingest_finds_times_levels_and_fields() {
    let (shell, time) = (Shell::new().await, now() / SECOND * SECOND - HOUR);
    let stamp = rfc3339(time);
    shell.append(
        "shop.log",
        format!("{stamp} ERROR z\r\n\tat b\n\n{stamp} [warn] a"),
    );
    let object = json!({ "ts": time / SECOND + 1, "level": "info", "msg": "paid", "service": "pay", "http": { "status": 201 } });
    shell.append("events.json.gz", gzipped(&format!("{object}\n")));
    let outcome = shell
        .run(&["ingest", "shop.log", "events.json.gz", "--host", "web-1"])
        .await;
    assert_eq!(
        (outcome.code, &*outcome.err),
        (0, "4 lines stored, now or by an earlier run\n")
    );
    let columns = "time, service, level, body, attributes['http.status']";
    assert_eq!(
        shell
            .bed
            .rows(&format!(
                "SELECT {columns} FROM logs WHERE host = 'web-1' ORDER BY time"
            ))
            .await,
        json!([
            [stamp, "shop", "ERROR", format!("{stamp} ERROR z"), null],
            [rfc3339(time + 1), "shop", null, "\tat b", null],
            [
                rfc3339(time + 2),
                "shop",
                "WARN",
                format!("{stamp} [warn] a"),
                null
            ],
            [rfc3339(time + SECOND), "pay", "INFO", "paid", "201"],
        ])
    );
    shell.append("untimed.log", lines_of(0..120));
    shell.piped(&["ingest", "untimed.log"]).await;
    assert_eq!(
        last_words(&shell.piped(&["search", "service:untimed"]).await),
        lines_of(0..120)
    );
}

#[tokio::test]
async fn ingest_takes_no_date_from_a_message() {
    let shell = Shell::new().await;
    shell.append(
        "shop.log",
        "card expired on 2019-05-05 10:00:00\nasking for another\n",
    );
    shell.piped(&["ingest", "shop.log"]).await;
    assert_eq!(shell.bed.count("logs").await, 2);
}

#[tokio::test]
async fn what_comes_through_a_pipe_is_always_new() {
    let shell = Shell::new().await;
    shell.append("job.log", format!("{} backup failed\n", rfc3339(now())));
    let ways = [
        "echo backup failed | $0 ingest -",
        "$0 ingest < job.log",
        "$0 ingest <(cat job.log)",
    ];
    for (stored, way) in (1..).zip(ways.repeat(3)) {
        let outcome = finish(shell.command("bash", &["-c", way, BINARY])).await;
        assert_eq!((outcome.code, &*outcome.err), (0, "1 line stored\n"));
        assert_eq!(shell.bed.count("logs").await, stored, "{way}");
    }
}

#[tokio::test]
async fn a_pipe_is_stored_as_it_flows_and_once_across_a_crash_of_its_node() {
    let mut shell = Shell::new().await;
    let mut ingest = shell
        .command(BINARY, &["ingest"])
        .stdin(Stdio::piped())
        .spawn()
        .unwrap();
    let mut pipe = ingest.stdin.take().unwrap();
    pipe.write_all(lines_of(0..700).as_bytes()).await.unwrap();
    let count = async || shell.bed.count("logs").await;
    eventually("the first lines are stored", count, |&n| n == 700).await;
    pipe.write_all(lines_of(700..90_000).as_bytes())
        .await
        .unwrap();
    shell.bed.cluster.nodes[0].start().unwrap();
    drop(pipe);
    assert!(ingest.wait().await.unwrap().success());
    assert_eq!(shell.bed.rows(CENSUS).await, census_of(90_000));
}

#[tokio::test]
async fn ingest_stores_each_line_once_though_it_is_killed_and_its_file_grows() {
    let shell = Shell::new().await;
    let bucket = &shell.bed.bucket;
    // It dies with requests under way, which the node may yet store while the next run is at work.
    let slow_uploads = Faults {
        hangs: 1.0,
        hang_ms: 2_000,
        path_contains: "/data/".into(),
        ..Faults::default()
    };
    bucket.set_faults(&slow_uploads).await.unwrap();
    shell.append("app.log", lines_of(0..90_000));
    let mut first = shell
        .command(BINARY, &["ingest", "app.log"])
        .spawn()
        .unwrap();
    let held = async || {
        bucket
            .counters()
            .await
            .unwrap()
            .sum(|_, family| family == Family::Data)
            .faults
    };
    eventually("an upload is held", held, |&held| held > 0).await;
    first.kill().await.unwrap();
    bucket.set_faults(&Faults::default()).await.unwrap();

    for (grown, count) in [
        (90_000..90_500, 90_500),
        (0..0, 90_500),
        (90_500..90_501, 90_501),
        (90_501..130_000, 130_000),
    ] {
        shell.append("app.log", lines_of(grown));
        shell.piped(&["ingest", "app.log"]).await;
        assert_eq!(shell.bed.rows(CENSUS).await, census_of(count));
    }
    let text = lines_of(0..130_000);
    let in_zstd = zstd::bulk::compress(text.as_bytes(), 1).unwrap();
    for (old, new, bytes) in [
        ("app.log", "app.log.1.gz", gzipped(&text)),
        ("app.log.1.gz", "app.log.2.zst", in_zstd),
    ] {
        shell.append(new, bytes);
        shell.give_time_of(old, new);
        shell.remove(old);
        shell.piped(&["ingest", new]).await;
        assert_eq!(shell.bed.rows(CENSUS).await, census_of(130_000));
    }
}

#[tokio::test]
async fn ingest_keeps_equal_lines() {
    let shell = Shell::new().await;
    shell.append("echo.log", "same\n".repeat(45_000));
    for _ in 0..2 {
        shell.piped(&["ingest", "echo.log"]).await;
        assert_eq!(shell.bed.count("logs").await, 45_000);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_query_shows_how_far_it_has_got_on_a_terminal_alone() {
    let (bed, folder) = (crate::progress::bed().await, TempDir::new().unwrap());
    let (shell, mut batches) = (Shell { bed, folder }, 0);
    for arguments in [
        ["sql", "SELECT max(CAST(body AS INT)) FROM logs"],
        ["search", "/99$/"],
    ] {
        let attempt = async || {
            crate::progress::store_then_slow(&shell.bed, batches, 1500.0).await;
            batches += 1;
            (shell.on_terminal(&arguments).await, batches * 100 - 1)
        };
        let (shown, newest) = eventually("it shows", attempt, |it| it.0.contains("% so far")).await;
        let (_, exact) = shown.rsplit_once("% so far").unwrap();
        assert!(
            exact.contains("\x1b[2K") && exact.contains(&newest.to_string()),
            "{shown}"
        );
    }
    crate::progress::store_then_slow(&shell.bed, batches, 1500.0).await;
    let piped = shell.run(&["sql", "SELECT count(body) FROM logs"]).await;
    assert_eq!(
        (piped.out, &*piped.err),
        (format!("{}\n", (batches + 1) * 100), "")
    );
}
