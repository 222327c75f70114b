//! Histories of real files. A set of uids stands for the node.

mod copies;
mod numbers;
mod peers;
mod rewrites;
mod sweep;

use std::{
    collections::HashMap,
    io::Write,
    thread,
    time::{Duration, SystemTime},
};

use opentelemetry_proto::tonic::{common::v1::any_value::Value, logs::v1::LogRecord};
use prost::Message;
use tempfile::TempDir;

use super::*;

struct Disk {
    root: TempDir,
    /// The lines by their uids.
    stored: HashMap<Vec<u8>, String>,
    /// How many ids of earlier loaders the node was asked to look up.
    former_ids: usize,
    /// Of how many files the user was told that they are stored as new ones.
    taken_for_new: usize,
    /// Otherwise each run is as in a new container.
    keeps_notes: bool,
    service: Option<String>,
}

/// So that what follows has a later time.
fn tick() {
    thread::sleep(Duration::from_millis(12));
}

fn text(lines: std::ops::Range<u64>, line: impl Fn(u64) -> String) -> String {
    lines.map(|it| line(it) + "\n").collect()
}

fn timed(n: u64) -> String {
    format!("2027-01-01 04:{:02}:{:02} event {n}", n / 60 % 60, n % 60)
}

fn untimed(n: u64) -> String {
    format!("event {n}")
}

fn new_note_of(file: Sighting) -> notes::Note {
    notes::Note {
        label: labels::Label {
            name: file.seed.clone(),
            mark: String::new(),
            lines: 0,
            former: None,
        },
        file,
        until: None,
        has_made_way: false,
        is_taken: false,
        is_new: true,
        is_dropped: false,
        day: 0,
    }
}

impl Disk {
    fn new() -> Self {
        Self {
            root: TempDir::new().unwrap(),
            stored: HashMap::new(),
            former_ids: 0,
            taken_for_new: 0,
            keeps_notes: true,
            service: None,
        }
    }

    fn path(&self, name: &str) -> PathBuf {
        let path = self.root.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        path
    }

    fn append(&self, name: &str, text: impl AsRef<[u8]>) {
        let file = fs::File::options()
            .create(true)
            .append(true)
            .open(self.path(name));
        file.unwrap().write_all(text.as_ref()).unwrap();
    }

    /// Without truncating it, so that no file system gives it other blocks but one that always does.
    fn write_over(&self, name: &str, text: &str) {
        self.append(name, "");
        let file = fs::File::options().write(true).open(self.path(name));
        file.unwrap().write_all(text.as_bytes()).unwrap();
    }

    fn set_written(&self, name: &str, written: SystemTime) {
        let file = fs::File::open(self.path(name)).unwrap();
        file.set_modified(written).unwrap();
    }

    fn rename(&self, old: &str, new: &str) {
        fs::rename(self.path(old), self.path(new)).unwrap();
    }

    /// It is packed if only the new name says so. A file that has that name is written into.
    fn copy(&self, old: &str, new: &str, keeps_time: bool) {
        let mut bytes = fs::read(self.path(old)).unwrap();
        if names::is_packed(new) && !names::is_packed(old) {
            bytes = zstd::bulk::compress(&bytes, 1).unwrap();
        }
        fs::write(self.path(new), bytes).unwrap();
        if keeps_time {
            let written = self.path(old).metadata().unwrap().modified().unwrap();
            fs::File::open(self.path(new))
                .unwrap()
                .set_modified(written)
                .unwrap();
        }
    }

    fn pack(&self, old: &str, new: &str, keeps_time: bool) {
        self.copy(old, new, keeps_time);
        fs::remove_file(self.path(old)).unwrap();
    }

    fn owner(&self) -> Owner {
        Owner {
            service: self.service.clone(),
            host: None,
            parsing: Default::default(),
        }
    }

    /// Returns how many lines are stored in all.
    fn load(&mut self, names: &[impl AsRef<str>]) -> usize {
        let paths = names.iter().map(|it| self.path(it.as_ref())).collect_vec();
        let owner = self.owner();
        if !self.keeps_notes {
            fs::remove_dir_all(self.path("state")).ok();
        }
        let paths = paths.iter().map(PathBuf::as_path).collect_vec();
        for file in identify(&paths, &owner, Some(self.path("state"))).unwrap() {
            let Some(mut file) = file.unwrap() else {
                continue;
            };
            self.taken_for_new += usize::from(matches!(file.doubt, Some(Doubt::TakenForNew(_))));
            for piece in file.source.pieces().unwrap().map(Result::unwrap) {
                let mut log = LogRecord::default();
                file.uids.next(&piece).attach(&mut log, &file.service);
                let line = String::from_utf8(piece).unwrap();
                let ids = log.attributes[1].value.clone().and_then(|it| it.value);
                if let Some(Value::ArrayValue(ids)) = ids {
                    self.former_ids += ids.values.len() - 1;
                }
                self.stored.insert(log.attributes[0].encode_to_vec(), line);
            }
        }
        self.stored.len()
    }
}

#[test]
fn uids_never_change() {
    let mut disk = Disk::new();
    disk.append("timed.log", text(0..2000, timed));
    disk.append("untimed.log", text(0..300, untimed));
    disk.load(&["timed.log", "untimed.log"]);
    let all = disk.stored.into_keys().sorted().concat();
    assert_eq!(&blake3::hash(&all).to_hex()[..16], "871e5b74fb49abbf");
}

#[test]
fn equal_text_that_could_recur_is_kept_for_each_file() {
    let idle = |n| format!("2027-01-01 04:00:{n:02} idle");
    for keeps_notes in [true, false] {
        let mut disk = Disk {
            keeps_notes,
            ..Disk::new()
        };
        for (count, n) in [(12, 1), (34, 2), (66, 3)] {
            let names = [format!("web-{n}/backup.log"), format!("worker.{n}.log")];
            disk.append(&names[0], text(0..2, timed));
            disk.append(&names[1], text(0..10 * n, idle));
            assert_eq!([disk.load(&names), disk.load(&names)], [count; 2]);
        }
    }
}

#[test]
fn workers_that_are_first_seen_side_by_side_are_no_copies() {
    let (mut disk, names) = (Disk::new(), ["worker.log", "worker.2.log", "worker.3.log"]);
    for lines in [5, 10] {
        for name in names {
            disk.append(name, text(lines - 5..lines, timed));
            tick();
        }
        let counts = names.map(|name| disk.load(&[name]));
        assert_eq!(counts[2], 3 * lines as usize);
    }
}

/// `scp -p` keeps only the seconds.
#[test]
fn equal_files_of_one_second_are_kept_though_each_is_deleted_once_it_is_loaded() {
    let mut disk = Disk::new();
    for (count, name) in [(1, "web-1/job.log"), (2, "web-2/job.log")] {
        disk.append(name, "failed\n");
        let written = std::time::UNIX_EPOCH + Duration::from_secs(1_700_000_000);
        fs::File::open(disk.path(name))
            .unwrap()
            .set_modified(written)
            .unwrap();
        assert_eq!(disk.load(&[name]), count);
        fs::remove_file(disk.path(name)).unwrap();
    }
}

#[test]
fn a_file_that_stays_behind_in_a_mirror_has_only_one_successor() {
    let mut disk = Disk::new();
    for (text, copy) in [("banner\n", "app.log.2"), ("banner\nup\n", "app.log.1")] {
        fs::write(disk.path("source"), text).unwrap();
        tick();
        if disk.stored.is_empty() {
            disk.copy("source", "app.log", true);
            disk.load(&["app.log"]);
        }
        disk.copy("source", copy, true);
    }
    assert_eq!(disk.load(&["app.log", "app.log.1", "app.log.2"]), 3);
}

#[test]
fn a_generation_is_not_taken_for_a_deleted_one_that_a_later_one_has_passed() {
    let mut disk = Disk::new();
    disk.append("job.log.1", "ok\n");
    disk.load(&["job.log.1"]);
    fs::remove_file(disk.path("job.log.1")).unwrap();
    let names = ["job.log.3.gz", "job.log.2.gz", "job.log.1"];
    for (name, text) in names.into_iter().zip(["failed\n", "ok\n", "ok\n"]) {
        tick();
        disk.append("source", text);
        disk.pack("source", name, true);
    }
    assert_eq!(disk.load(&names), 4);
}

#[test]
fn equal_long_text_is_kept_for_each_file_that_is_known_to_be_another() {
    let mut disk = Disk::new();
    let names = [
        "a/job.log.1",
        "a/job.log",
        "b/job.log",
        "c/job-20270101.log",
    ];
    for (count, name) in (1..).zip(names) {
        tick();
        disk.append(name, text(0..300, untimed));
        assert_eq!(disk.load(&[name]), 300 * count);
    }
    assert_eq!(disk.load(&names), 1200);
}

#[test]
fn distinctive_text_is_stored_once_under_any_name_of_its_program() {
    for (name, rotated, needs_notes) in [
        ("ceph-osd.0.log", "ceph-osd.0.log.1.gz", false),
        ("messages", "old/messages-202701.gz", false),
        ("app.log", "app.log-04012027.log.gz", false),
        ("consul.log", "consul-1799000000123456789.log", false),
        ("SystemOut.log", "SystemOut_27.01.04_10.00.00.log", true),
        ("app.log", "app-1.log.gz", true),
    ] {
        let mut disk = Disk {
            keeps_notes: needs_notes,
            ..Disk::new()
        };
        disk.append(name, text(0..100, timed));
        disk.load(&[name]);
        disk.append(name, text(100..110, timed));
        disk.pack(name, rotated, false);
        assert_eq!(disk.load(&[rotated]), 110, "{rotated}");
    }
}

#[test]
fn in_one_service_a_copy_may_have_any_name_but_that_of_another_worker() {
    let mut disk = Disk {
        service: Some("shop".into()),
        ..Disk::new()
    };
    for (count, name) in [
        (100, "worker-1.log"),
        (100, "tmp/incident.txt"),
        (200, "worker-2.log"),
    ] {
        disk.append(name, text(0..100, timed));
        assert_eq!(disk.load(&[name]), count, "{name}");
    }
}

#[test]
fn a_name_that_ends_in_a_number_may_get_a_counter_too() {
    for pattern in [
        "ceph-osd.0#.log",
        "app.1#",
        "10.0.0.1#.log",
        "app.8080.out#",
    ] {
        for line in [timed, untimed] {
            let (mut disk, name) = (Disk::new(), |counter| pattern.replace('#', counter));
            disk.append(&name(""), text(0..5, line));
            disk.load(&[name("")]);
            tick();
            disk.append(&name(""), text(5..100, line));
            for (old, new) in [(name(""), name(".1")), (name(".1"), name(".2") + ".gz")] {
                tick();
                disk.pack(&old, &new, true);
                disk.append(&old, &old);
                assert_eq!(disk.load(&[&new]), 100, "{new}");
            }
        }
    }
}

#[test]
fn a_renumbered_archive_is_the_same_file() {
    let (mut disk, name) = (Disk::new(), |n| format!("2027-01/app-01-04-2027-{n}.log"));
    (1..=2).for_each(|n| disk.append(&name(n), untimed(n) + "\n"));
    disk.load(&[name(1), name(2)]);
    disk.rename(&name(2), &name(1));
    assert_eq!(disk.load(&[name(1)]), 2);
}

#[test]
fn a_link_or_a_newer_copy_beside_a_file_doubles_nothing() {
    let (mut disk, names) = (Disk::new(), ["app.log", "app.log.2027-01-04"]);
    std::os::unix::fs::symlink(names[1], disk.path(names[0])).unwrap();
    for lines in [20, 40] {
        disk.append("source", text(lines - 20..lines, untimed));
        tick();
        disk.copy("source", "fetched", true);
        disk.rename("fetched", names[1]);
        assert_eq!(disk.load(&names), lines as usize);
    }
    disk.copy(names[1], "app.log.2027-01-04.bak", false);
    assert_eq!(
        [disk.load(&["app.log.2027-01-04.bak"]), disk.load(&names)],
        [40; 2]
    );
}

#[test]
fn the_user_is_told_if_a_backup_whose_original_has_another_name_by_now_is_stored_again() {
    let mut disk = Disk::new();
    disk.append("source", "ok\n");
    for name in ["job.log.2.gz", "job.log.1.gz.bak"] {
        tick();
        disk.copy("source", name, false);
        disk.load(&[name]);
    }
    assert_eq!((disk.stored.len(), disk.taken_for_new), (2, 1));
}

#[test]
fn a_copy_with_its_time_is_the_same_file() {
    let mut disk = Disk::new();
    disk.append("logs/job.log", "ok\n");
    tick();
    disk.copy("logs/job.log", "backup/job.log", true);
    assert_eq!(disk.load(&["logs/job.log", "backup/job.log"]), 1);
}

#[test]
fn a_file_may_grow_after_its_clock_was_set_back() {
    let mut disk = Disk::new();
    disk.append("job.log", "started\n");
    disk.load(&["job.log"]);
    disk.append("job.log", "done\n");
    let earlier = std::time::SystemTime::now() - Duration::from_secs(3600);
    let file = fs::File::open(disk.path("job.log")).unwrap();
    file.set_modified(earlier).unwrap();
    assert_eq!(disk.load(&["job.log"]), 2);
}

#[test]
fn no_number_of_files_that_begin_alike_is_too_many() {
    let (mut disk, names) = (
        Disk::new(),
        (0..1010).map(|n| format!("{n}/log")).collect_vec(),
    );
    for name in &names {
        disk.append(name, format!("banner\n{name}\n"));
    }
    for _ in 0..2 {
        let counts = names.chunks(202).map(|it| disk.load(it));
        assert_eq!(counts.max(), Some(2020));
    }
}

#[test]
fn without_notes_a_long_file_may_grow_and_be_copied() {
    let mut disk = Disk {
        keeps_notes: false,
        ..Disk::new()
    };
    for (old, new) in [(0, 256), (256, 2000)] {
        disk.append("job.log", text(old..new, untimed));
        assert_eq!(disk.load(&["job.log"]), new as usize);
    }
    disk.pack("job.log", "elsewhere/job.log.1.gz", false);
    assert_eq!(disk.load(&["elsewhere/job.log.1.gz"]), 2000);
}

#[test]
fn zeros_that_a_program_allocates_ahead_are_no_text() {
    let mut disk = Disk::new();
    for lines in [1, 2] {
        disk.write_over("app.log", &format!("{:\0<100}", text(0..lines, untimed)));
        assert_eq!(disk.load(&["app.log"]), lines as usize);
    }
}

/// A run sees the same of another machine's equal file, or of a job that has written its file anew.
#[test]
#[should_panic(expected = "each line is stored once")]
fn known_issue_without_notes_a_short_file_is_stored_again_as_it_grows() {
    let mut disk = Disk {
        keeps_notes: false,
        ..Disk::new()
    };
    for line in ["started\n", "done\n"] {
        disk.append("job.log", line);
        disk.load(&["job.log"]);
    }
    assert_eq!(disk.stored.len(), 2, "each line is stored once");
}

/// A run sees the same if the file was touched, or fetched again without its time.
#[test]
#[should_panic(expected = "both nights are stored")]
fn known_issue_a_long_file_that_is_overwritten_with_equal_text_is_taken_for_a_copy() {
    let mut disk = Disk::new();
    for _ in 0..2 {
        fs::write(disk.path("job.log"), text(0..256, untimed)).unwrap();
        disk.load(&["job.log"]);
    }
    assert_eq!(disk.stored.len(), 512, "both nights are stored");
}

/// As if its blocks were used again. A run sees the same after logrotate's `copy`, if the file has gone
/// on growing.
#[test]
#[should_panic(expected = "both generations are stored")]
fn known_issue_a_truncated_file_that_gets_its_long_text_again_and_more_seems_to_have_grown() {
    let mut disk = Disk::new();
    disk.append("job.log", text(0..256, untimed));
    disk.load(&["job.log"]);
    tick();
    disk.copy("job.log", "job.log.1", false);
    tick();
    disk.write_over("job.log", &text(0..257, untimed));
    let stored = disk.load(&["job.log", "job.log.1"]);
    assert_eq!(stored, 513, "both generations are stored");
}

/// A run sees the same if a second container loads the first one's file.
#[test]
#[should_panic(expected = "both files are stored")]
fn known_issue_without_notes_two_machines_equal_long_files_are_stored_once() {
    let mut disk = Disk {
        keeps_notes: false,
        ..Disk::new()
    };
    for name in ["web-1/job.log", "web-2/job.log"] {
        disk.append(name, text(0..256, untimed));
        disk.load(&[name]);
    }
    assert_eq!(disk.stored.len(), 512, "both files are stored");
}

/// A run sees the same if one machine's file is fetched twice without its time.
#[test]
#[should_panic(expected = "both files are stored")]
fn known_issue_equal_dated_files_that_are_fetched_to_one_path_are_stored_once() {
    let mut disk = Disk::new();
    for _ in 0..2 {
        fs::write(disk.path("job.log"), text(0..2, timed)).unwrap();
        disk.load(&["job.log"]);
    }
    assert_eq!(disk.stored.len(), 4, "both files are stored");
}

/// A run sees the same if the file was truncated too, and the job then wrote both lines.
#[test]
#[should_panic(expected = "each line is stored once")]
fn known_issue_a_file_without_times_that_is_rotated_by_copy_is_stored_again() {
    let mut disk = Disk::new();
    disk.append("job.log", "started\n");
    disk.load(&["job.log"]);
    disk.copy("job.log", "job.log.1", false);
    tick();
    disk.append("job.log", "done\n");
    assert_eq!(disk.load(&["job.log"]), 2, "each line is stored once");
}
