//! Histories of real files. A set of uids stands for the node.

mod histories;
mod sweep;
mod upgrade;

use std::{
    collections::HashMap,
    fs,
    io::Write,
    os::unix::fs::MetadataExt,
    thread,
    time::{Duration, SystemTime},
};

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use prost::Message;
use tempfile::TempDir;

use super::*;

const THREADS: usize = 12;

fn is_packed(name: &str) -> bool {
    name.ends_with(".gz")
}

struct Disk {
    root: TempDir,
    /// The lines by their uids.
    stored: HashMap<Vec<u8>, String>,
    /// Of how many files the user was told that they are stored as new ones.
    taken_for_new: usize,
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

fn unique(n: u64) -> String {
    format!("2027-01-01 04:00:00.{:06} event {n}", n + 1)
}

/// `fault` says what is wrong with a case, if anything is. Cases mostly wait for the clock.
fn assert_all<T: Sync>(cases: &[T], fault: impl Fn(&T) -> Option<String> + Sync) {
    let faults = thread::scope(|scope| {
        let faults_from = |first| cases.iter().skip(first).step_by(THREADS).filter_map(&fault);
        let threads = (0..THREADS)
            .map(faults_from)
            .map(|it| scope.spawn(|| it.collect_vec()));
        let threads = threads.collect_vec().into_iter();
        threads.flat_map(|it| it.join().unwrap()).collect_vec()
    });
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

impl Disk {
    fn new() -> Self {
        Self {
            root: TempDir::new().unwrap(),
            stored: HashMap::new(),
            taken_for_new: 0,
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
        if is_packed(new) && !is_packed(old) {
            bytes = zstd::bulk::compress(&bytes, 1).unwrap();
        }
        fs::write(self.path(new), bytes).unwrap();
        if keeps_time {
            self.set_written(new, self.written(old));
        }
    }

    fn pack(&self, old: &str, new: &str, keeps_time: bool) {
        self.copy(old, new, keeps_time);
        fs::remove_file(self.path(old)).unwrap();
    }

    fn replace_with_copy(&self, old: &str, new: &str) {
        let fetched = if is_packed(old) {
            "fetched.gz"
        } else {
            "fetched"
        };
        self.copy(old, fetched, true);
        self.rename(fetched, new);
    }

    fn written(&self, name: &str) -> SystemTime {
        self.path(name).metadata().unwrap().modified().unwrap()
    }

    fn digest_of_uids(&self) -> String {
        let all = self.stored.keys().sorted().cloned().concat();
        blake3::hash(&all).to_hex()[..16].into()
    }

    fn owner(&self) -> Owner {
        Owner {
            service: None,
            host: None,
        }
    }

    fn identify(&self, names: &[impl AsRef<str>], settling: Duration) -> Vec<Verdict> {
        let mut state = LoadState::new(&self.path("state"), &self.owner());
        let mut transaction = state.begin().unwrap();
        let paths = names.iter().map(|it| self.path(it.as_ref()));
        let files = paths.map(|it| (Source::open(&it).unwrap(), it));
        let files = files.unique_by(|it| it.0.metadata.ino()).collect();
        let context = Context {
            settling,
            ..Context::default()
        };
        let verdicts = identify(&mut transaction, files, &context);
        transaction.commit(false).unwrap();
        verdicts.into_iter().map(Result::unwrap).collect()
    }

    /// Returns how many lines are stored in all.
    fn load(&mut self, names: &[impl AsRef<str>]) -> usize {
        for verdict in self.identify(names, Duration::ZERO) {
            let Verdict::Identified(file) = verdict else {
                continue;
            };
            self.taken_for_new += usize::from(file.repeated_lines.is_some());
            let mut uids = Uids::new(&file.known.label, &self.owner());
            for piece in file.source.pieces().unwrap().map(Result::unwrap) {
                let mut log = LogRecord::default();
                uids.next(&piece).attach(&mut log, None, None);
                let line = String::from_utf8(piece).unwrap();
                self.stored.insert(log.attributes[0].encode_to_vec(), line);
            }
        }
        self.stored.len()
    }
}

#[test]
fn the_uids_of_unique_text_never_change() {
    let mut disk = Disk::new();
    disk.append("app.log", text(0..3, untimed) + &text(0..2000, unique));
    disk.load(&["app.log"]);
    assert_eq!(disk.digest_of_uids(), "3b0fc9b285969c7a");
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
fn a_copy_that_rotation_is_making_is_not_judged_until_its_original_has_left() {
    let mut disk = Disk::new();
    disk.append("app.log", text(0..20, timed));
    disk.load(&["app.log"]);
    disk.copy("app.log", "app.log.1", false);
    let settling = Duration::from_secs(3600);
    let is_settled = || {
        !matches!(
            disk.identify(&["app.log.1"], settling)[0],
            Verdict::Unsettled
        )
    };
    assert!(!is_settled());
    fs::write(disk.path("app.log"), "").unwrap();
    assert!(is_settled());
    assert_eq!(disk.load(&["app.log.1"]), 20);
}

#[test]
fn half_a_line_at_the_end_of_the_journal_forgets_nothing() {
    let mut disk = Disk::new();
    for lines in 1..=3 {
        disk.append("app.log", "up\n");
        assert_eq!(disk.load(&["app.log"]), lines);
        let folder = uid::hash_of(["", ""]).to_hex();
        disk.append(
            &format!("state/files/{}/journal", &folder[..32]),
            r#"{"id":1,"la"#,
        );
    }
}

#[test]
fn a_process_sees_what_others_have_written_through_compactions() {
    let mut disk = Disk::new();
    disk.append("app.log", "up\n");
    disk.load(&["app.log"]);
    let mut states = [0, 1].map(|_| LoadState::new(&disk.path("state"), &disk.owner()));
    for turn in 0..2500 {
        let mut transaction = states[turn % 2].begin().unwrap();
        let mut file = transaction
            .files()
            .values()
            .exactly_one()
            .ok()
            .unwrap()
            .clone();
        let before = file.sent_lines.insert("store".into(), turn as u64 + 1);
        assert_eq!(before.unwrap_or(0), turn as u64);
        transaction.put(file);
        transaction.commit(false).unwrap();
    }
    let folder = uid::hash_of(["", ""]).to_hex();
    let journal = fs::read_to_string(disk.path(&format!("state/files/{}/journal", &folder[..32])));
    assert!(journal.unwrap().lines().count() < 1100);
}

#[test]
fn without_births_only_its_path_shows_that_an_inode_was_not_used_again() {
    let disk = Disk::new();
    disk.append("job.log", "up\n");
    let mut old = FileObservation::of(&Source::open(&disk.path("job.log")).unwrap());
    old.born = None;
    let renamed = FileObservation {
        name: "other.log".into(),
        ..old.clone()
    };
    assert!(old.has_inode_of(&old) && !renamed.has_inode_of(&old));
}

#[test]
fn a_leading_date_is_no_part_of_the_service() {
    for (name, service) in [
        ("20270103-app.log", "app"),
        ("2027-01-03_040000_app-2.log", "app-2"),
        ("2027.01.03.app.log", "app"),
        ("2027-01-03.log", "2027-01-03"),
        ("20279999-app.log", "20279999-app"),
    ] {
        assert_eq!(Disk::new().owner().service_of_lines(name), service);
    }
}

#[test]
fn a_copy_of_an_indented_array_is_known_if_its_times_have_fractions() {
    let array = |fraction: fn(u32) -> u32, count: u32| {
        let time = |n| format!("2027-01-01T04:00:{n:02}.{:03}Z", fraction(n));
        let objects = (0..count).map(|n| serde_json::json!({ "time": time(n) }));
        serde_json::to_string_pretty(&Vec::from_iter(objects)).unwrap() + "\n"
    };
    // Each has three lines for an object, and two more.
    for (text, name, expected) in [
        (array(|n| n, 20), "b/app.json", 62),
        (array(|n| n, 20), "b/other.json", 124),
        (array(|n| n, 5), "b/app.json", 34),
        (array(|_| 0, 20), "b/app.json", 124),
    ] {
        let mut disk = Disk::new();
        disk.append("a/app.json", &text);
        disk.load(&["a/app.json"]);
        disk.append(name, &text);
        assert_eq!(disk.load(&[name]), expected, "{name}: {text}");
    }
}
