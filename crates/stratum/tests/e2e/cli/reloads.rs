//! What earlier loaders stored is not stored again, however its lines are read now.

use std::fs;

use chrono::DateTime;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::json;

use super::Shell;
use crate::records::{attributes, log, logs_of};

/// The lines of `app.log` after its opening. Each has the time that commit c796b1d gave it, on
/// 1 January 2025, and the one that 646a48f did.
const LINES: [(&str, [&str; 2]); 4] = [
    ("2025-01-01 04:00:00+02 down", ["02:00:00", "04:00:00"]),
    ("  at main", ["02:00:00.000000001", "04:00:00.000000001"]),
    (
        r#"{"time":"2025-01-01 09:00:00 PM","service":"pay","msg":"paid"}"#,
        ["21:00:00", "09:00:00"],
    ),
    (
        r#"{"time":"2025-01-01 10:00:00 PM","msg":"own","log.record.uid":"7"}"#,
        ["22:00:00", "10:00:00"],
    ),
];
/// The ends of the uids that c796b1d gave to the lines of `app.log.1`, and then of `app.log`.
const UIDS: &str = "3af76ea61f40573a cdbf782254aedf1d ed67b27949b7b384 669a1bf600bc1557 \
    1e42da96eeca1817 626e07e7d5d1f218 24c75096f23ea7f9 b496a9bab769fe9a 9a51d1bf9f152421 \
    fa18cb05b1171522 86c1b0b005ed159a a18b89e78fdc9718 245a35a6b0163ba0 bb7a2c1757b2062d";
const STORED: u64 = 15;
const OPENING: u64 = 9;
const LOAD: [&str; 3] = ["app.log", "--state-dir", "state"];

/// With `app.log.1` and `app.log`, stored as c796b1d did, or with the times of 646a48f.
async fn loaded(is_misread: bool) -> Shell {
    let shell = Shell::with_long_retention().await;
    let nanos = |time: &str| {
        let time = DateTime::parse_from_rfc3339(&format!("2025-01-01T{time}Z"));
        time.unwrap().timestamp_nanos_opt().unwrap() as u64
    };
    let mut lines = Vec::from(["banner", "stopped", "banner"].map(|it| (it.to_owned(), 0)));
    let times = (1..=8).map(|tenths| format!("00:00:00.{tenths}"));
    lines.extend(times.map(|it| (format!("2025-01-01T{it}Z up"), nanos(&it))));
    lines.extend(LINES.map(|(line, times)| (line.into(), nanos(times[usize::from(is_misread)]))));
    for (day, name, lines) in [(1, "app.log.1", &lines[..2]), (2, "app.log", &lines[2..])] {
        shell.write_on(
            day,
            name,
            String::from_iter(lines.iter().map(|it| it.0.clone() + "\n")),
        );
    }
    let uids = UIDS.split(' ').map(|it| format!("4ad9b406-{it}"));
    for ((line, time), uid) in lines.iter().zip(uids.chain(["7".into()])) {
        let fields: serde_json::Value = serde_json::from_str(line).unwrap_or_default();
        let record = LogRecord {
            attributes: attributes(&[("log.record.uid", &uid)]),
            ..log(*time, fields["msg"].as_str().unwrap_or(line))
        };
        let service = fields["service"].as_str().unwrap_or("app");
        shell.bed.store(&logs_of(service, [record])).await;
    }
    shell
}

/// As c796b1d left them, but for the fields that are no longer read.
fn write_notes(shell: &Shell, misread_until: Option<u64>) {
    let folder = shell.folder.path().canonicalize().unwrap();
    let seen = |name, written: u64| json!([{"folder": folder, "name": name, "written": written}]);
    let hashes: [u32; 13] = [
        3273465155, 4116754769, 1428560793, 539884700, 3854312270, 288726990, 3263339466,
        2739821822, 1980268463, 4092314433, 1592840713, 3133698842, 3272991226,
    ];
    let notes = json!([
        {
            "hashes": hashes, "lines": 13, "bytes": 383, "digest": "2df057438e238a2bbd238cffa0953d34",
            "marks": [{"lines": {"start": 0, "end": 1}, "mark": "1700086400000000000"}],
            "sightings": seen("app.log", 1700172800000000000), "misread_until": misread_until
        },
        {
            "hashes": [hashes[0], 174920778], "lines": 2, "bytes": 15,
            "digest": "8c1c799509579822f62f40c310957987",
            "sightings": seen("app.log.1", 1700086400000000000)
        }
    ]);
    let folder = folder.join("state/openings/61a71ad07374fa3278dfaa46b57aa571");
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join("67"), notes.to_string()).unwrap();
}

#[tokio::test]
async fn with_their_notes_no_line_of_loaded_files_is_stored_again() {
    let shell = loaded(false).await;
    write_notes(&shell, None);
    shell.append("app.log", "stopped\n");
    for (old, new) in [("app.log.1", "app.log.2"), ("app.log", "app.log.1")] {
        fs::rename(shell.folder.path().join(old), shell.folder.path().join(new)).unwrap();
    }
    shell.append("app.log", "banner\n");
    for _ in 0..2 {
        let all = [&LOAD[..], &["app.log.1", "app.log.2"]].concat();
        assert_eq!(shell.load(&all).await, STORED + 2);
    }
}

#[tokio::test]
async fn without_their_notes_only_the_opening_is_stored_again() {
    assert_eq!(loaded(false).await.load(&LOAD).await, STORED + OPENING);
}

/// It takes no query, so a key that may only write does as well.
#[tokio::test]
async fn lines_that_646a48f_misread_are_not_stored_again() {
    let shell = loaded(true).await;
    write_notes(&shell, Some(1_735_776_000_000_000_000));
    shell.append("app.log", "2025-01-01 08:00:00+02 up\n");
    for _ in 0..2 {
        assert_eq!(shell.load(&LOAD).await, STORED + 1);
    }
    let hours = "SELECT CAST(extract(hour FROM time) AS INT) FROM logs \
        WHERE time BETWEEN '2025-01-01T01:00:00Z' AND '2025-01-02T00:00:00Z' ORDER BY time";
    assert_eq!(
        shell.bed.rows(hours).await,
        json!([[4], [4], [6], [9], [10]])
    );
}

#[tokio::test]
async fn misread_lines_are_not_stored_again_without_the_notes() {
    let shell = loaded(true).await;
    shell.load(&LOAD).await;
    let later_lines = "logs WHERE body IN ('2025-01-01 04:00:00+02 down', '  at main', 'paid')";
    assert_eq!(shell.bed.count(later_lines).await, 3);
}

/// The store is the same if the program logged that at 10 AM, and numbers its logs anew at each start.
#[tokio::test]
#[should_panic(expected = "the line is stored once")]
async fn known_issue_a_misread_line_with_its_own_uid_is_stored_again_without_the_notes() {
    let shell = loaded(true).await;
    shell.load(&LOAD).await;
    let count = shell.bed.count("logs WHERE body = 'own'").await;
    assert_eq!(count, 1, "the line is stored once");
}

/// Another `--zone` stands for a mended parser.
#[tokio::test]
async fn a_line_is_not_stored_again_when_it_is_read_otherwise() {
    let shell = Shell::with_long_retention().await;
    let own = r#"{"time":"2025-01-01 09:00:00","log.record.uid":7}"#;
    let blank = r#"{"log.record.uid":""}"#;
    shell.append(
        "app.log",
        format!("2025-01-01 04:00:00 up\n  at main\n{own}\n{blank}\n"),
    );
    for zone in ["+00:00", "+02:00"] {
        assert_eq!(shell.load(&["app.log", "--zone", zone]).await, 4);
    }
    let keys = "SELECT DISTINCT unnest(map_keys(attributes)) FROM logs";
    assert_eq!(shell.bed.rows(keys).await, json!([["log.record.uid"]]));
}
