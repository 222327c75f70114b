//! Files that keep their inode. Where the temporary folder does not show blocks, some tests check nothing.

use super::{peers::knows_births, *};

impl Disk {
    fn first_block(&self, name: &str) -> Option<u64> {
        Source::open(&self.path(name)).unwrap().first_block()
    }

    /// A file with `text` is noted, renamed and gains a line, on a file system that has no births.
    fn rename_without_births(&self, old: &str, new: &str, text: &str) -> (File, notes::Note) {
        let open = |name| {
            let path = self.path(name);
            let mut file = File::of(Source::open(&path).unwrap(), &path).unwrap();
            file.seen.born = None;
            file
        };
        self.append(old, text);
        let mut note = new_note_of(open(old).seen);
        note.is_new = false;
        self.rename(old, new);
        self.append(new, "failed\n");
        let mut file = open(new);
        file.digests = opening::digests(&file.source, [note.file.opening.bytes].into()).unwrap();
        (file, note)
    }

    fn set_times(&self, name: &str, read: SystemTime, written: SystemTime) {
        let times = fs::FileTimes::new().set_accessed(read);
        let file = fs::File::open(self.path(name)).unwrap();
        file.set_times(times.set_modified(written)).unwrap();
    }

    fn touch(&self, name: &str) {
        tick();
        let now = SystemTime::now();
        self.set_times(name, now, now);
    }

    /// Returns how many lines are stored once `text`, written as `name`, has replaced its archive.
    fn replace_archive(&mut self, name: &str, text: &str) -> usize {
        self.append("source", text);
        self.pack("source", "job.log.1.gz", true);
        self.load(&["job.log.1.gz"]);
        tick();
        self.append(name, text);
        if name != "job.log.1" {
            tick();
            self.rename(name, "job.log.1");
        }
        fs::remove_file(self.path("job.log.1.gz")).unwrap();
        self.load(&["job.log.1"])
    }

    /// As the shell's `>` does. Returns whether the file system shows that.
    fn overwrite(&self, name: &str, text: &str) -> bool {
        let before = self.first_block(name);
        tick();
        fs::write(self.path(name), text).unwrap();
        before
            .zip(self.first_block(name))
            .is_some_and(|(old, new)| old != new)
    }
}

#[test]
fn a_file_that_is_overwritten_with_its_lines_and_more_keeps_them_all() {
    for name in ["job.log", "job.log.1"] {
        let mut disk = Disk::new();
        disk.load_each(&["job.log"], "started\n");
        if disk.overwrite("job.log", "started\nfailed\n") {
            disk.rename("job.log", name);
            assert_eq!([disk.load(&[name]), disk.taken_for_new], [3, 1]);
            assert_eq!(disk.load_each(&[name], "again\n"), 4);
        }
    }
}

#[test]
fn a_truncated_file_that_gets_its_long_text_again_and_more_keeps_it() {
    let mut disk = Disk::new();
    disk.load_each(&["job.log"], &text(0..256, untimed));
    tick();
    disk.copy("job.log", "job.log.1", false);
    if disk.overwrite("job.log", &text(0..257, untimed)) {
        for _ in 0..2 {
            assert_eq!(disk.load(&["job.log", "job.log.1"]), 513);
        }
    }
}

#[test]
fn a_mirror_that_is_written_into_may_grow() {
    let mut disk = Disk::new();
    for lines in 1..4 {
        disk.append("source", "ok\n");
        tick();
        disk.copy("source", "job.log", true);
        assert_eq!(disk.load(&["job.log"]), lines);
    }
}

/// As `scp -p` and `rsync --inplace` fetch it. That leaves its blocks as `touch` would.
#[test]
fn a_later_nights_equal_line_may_be_written_over_the_last() {
    for name in ["job.log", "job.log.1"] {
        let mut disk = Disk::new();
        disk.append("job.log", "");
        for night in 1..4 {
            disk.write_over(name, "failed\n");
            let written = SystemTime::now() - Duration::from_secs((4 - night) * 86_400);
            disk.set_times(name, written, written);
            assert_eq!(disk.load(&[name]), night as usize, "{name}");
        }
    }
}

#[test]
fn without_births_an_inode_shows_a_rename_only_where_rotation_could_have_made_it() {
    for (old, new, has_made_way, is_renamed) in [
        ("job.log", "job.log.1", false, true),
        ("job.log", "job.log.1", true, false),
        ("job.log.0", "job.log.1", false, true),
        ("job.log.1", "job.log", false, false),
        ("job-20270101.log", "job-20270108.log", false, false),
    ] {
        let disk = Disk::new();
        let (file, mut note) = disk.rename_without_births(old, new, "started\n");
        (note.until, note.has_made_way) = (has_made_way.then_some(note.file.written), has_made_way);
        let holds = evidence::Evidence::Inode.holds(&file, &note, &[], &disk.owner());
        assert_eq!(holds, is_renamed, "{old} {new} {has_made_way}");
    }
}

#[test]
fn a_long_file_may_be_touched_and_then_rotated() {
    for (name, rotated) in [("job.log", "job.log.1"), ("job.log.1", "job.log.2")] {
        let mut disk = Disk::new();
        disk.load_each(&[name], &text(0..256, untimed));
        let block = disk.first_block(name);
        disk.touch(name);
        disk.rename(name, rotated);
        let stored = disk.load(&[rotated]);
        let is_shown = block.is_some() && block == disk.first_block(rotated) && knows_births();
        assert_eq!(stored, if is_shown { 256 } else { 512 }, "{name}");
    }
}

/// As where blocks show nothing. `scp -p` gives both times in whole seconds.
#[test]
fn a_long_file_that_is_written_over_and_then_rotated_keeps_its_equal_lines() {
    let second = std::time::UNIX_EPOCH + Duration::from_secs(1_700_000_000);
    for given in [None, Some(second)] {
        let mut disk = Disk::new();
        disk.load_each(&["job.log"], &text(0..256, untimed));
        disk.write_over("job.log", &text(0..256, untimed));
        let now = SystemTime::now();
        let read = given.unwrap_or(now - Duration::from_secs(60));
        disk.set_times("job.log", read, given.unwrap_or(now));
        disk.rename("job.log", "job.log.1");
        assert_eq!([disk.load(&["job.log.1"]), disk.taken_for_new], [512, 1]);
    }
}

/// A run sees the same if the file was written over.
#[test]
#[should_panic(expected = "each line is stored once")]
fn known_issue_a_long_file_that_is_touched_and_read_and_rotated_is_stored_again() {
    let mut disk = Disk::new();
    disk.load_each(&["job.log"], &text(0..256, untimed));
    let now = SystemTime::now();
    disk.set_times(
        "job.log",
        now + Duration::from_secs(60),
        now + Duration::from_secs(2),
    );
    disk.rename("job.log", "job.log.1");
    assert_eq!(disk.load(&["job.log.1"]), 256, "each line is stored once");
}

#[test]
fn a_long_file_that_is_overwritten_and_then_rotated_keeps_its_equal_lines() {
    let mut disk = Disk::new();
    disk.load_each(&["job.log"], &text(0..256, untimed));
    if disk.overwrite("job.log", &text(0..256, untimed)) {
        disk.rename("job.log", "job.log.1");
        assert_eq!(disk.load(&["job.log.1"]), 512);
    }
}

/// By renaming, or by `copytruncate`.
#[test]
fn equal_long_text_may_be_rotated_to_the_place_of_an_archive_that_is_gone() {
    for name in ["job.log", "job.log.1"] {
        let mut disk = Disk::new();
        let stored = disk.replace_archive(name, &text(0..256, untimed));
        assert_eq!([stored, disk.taken_for_new], [512, 1], "{name}");
    }
}

/// A run sees the same after `copytruncate`, as above.
#[test]
#[should_panic(expected = "each line is stored once")]
fn known_issue_what_zcat_makes_of_a_file_without_dates_is_stored_again_if_the_archive_is_removed() {
    let stored = Disk::new().replace_archive("job.log.1", &text(0..256, untimed));
    assert_eq!(stored, 256, "each line is stored once");
}

/// The date could be a banner's, with which the next generation begins too.
#[test]
#[should_panic(expected = "the line is stored once")]
fn known_issue_what_zcat_makes_of_one_dated_line_is_stored_again() {
    let mut disk = Disk::new();
    disk.append("source", text(0..1, timed));
    disk.set_written("source", SystemTime::now() - Duration::from_secs(60));
    disk.pack("source", "job.log.1.gz", true);
    disk.load(&["job.log.1.gz"]);
    let stored = disk.load_each(&["job.log.1"], &text(0..1, timed));
    assert!(stored == 1 && knows_births(), "the line is stored once");
}

#[test]
fn without_births_long_text_stays_with_its_inode_unless_the_names_rule_that_out() {
    for (old, new, is_renamed) in [
        ("job.log.1", "job.log.2", true),
        ("job.log", "job.log.1", true),
        ("job.log", "job-eu.log", false),
        ("job.log.2", "job.log.1", false),
        ("job.log.1", "job.log", false),
        ("job-20270101.log", "job-20270108.log", false),
        ("job-1.log", "job-2.log", false),
        ("shop.log", "bank.log", false),
    ] {
        let disk = Disk::new();
        let (file, note) = disk.rename_without_births(old, new, &text(0..256, untimed));
        let holds = evidence::Evidence::Length.holds(&file, &note, &[], &disk.owner());
        assert_eq!(holds, is_renamed, "{old} {new}");
    }
}

/// A run sees the same if that is another program's file, which has got the inode of a deleted one.
#[test]
#[should_panic(expected = "it is that file")]
fn known_issue_without_births_a_file_without_dates_that_grows_and_gets_any_name_is_stored_again() {
    let (disk, text) = (Disk::new(), text(0..256, untimed));
    let (file, note) = disk.rename_without_births("job.log", "job-done.log", &text);
    let holds = |it: evidence::Evidence| it.holds(&file, &note, &[], &disk.owner());
    assert!(
        evidence::Evidence::ALL.into_iter().any(holds),
        "it is that file"
    );
}

/// A rename in the tick of the last write leaves no trace, so the file is written under its new name
/// here. A run sees the same after logrotate's `renamecopy`.
#[test]
#[should_panic(expected = "both lines are stored")]
fn known_issue_an_equal_file_that_is_made_anew_and_renamed_in_one_tick_is_taken_for_a_copy() {
    let mut disk = Disk::new();
    disk.load_each(&["job.log"], "failed\n");
    // Kept elsewhere, so that its inode is not used again.
    disk.rename("job.log", "deleted/first");
    let stored = disk.load_each(&["job.log.1"], "failed\n");
    assert_eq!(stored, 2, "both lines are stored");
}

/// Returns how many lines are stored if `renamecopy` rotates a loaded file and its successor.
fn after_two_renamecopies(runs: &[&[&str]]) -> usize {
    let mut disk = Disk::new();
    disk.load_each(&["job.log"], "started\n");
    tick();
    disk.copy("job.log", "job.log.1", false);
    disk.rename("job.log", "deleted/first");
    tick();
    disk.rename("job.log.1", "job.log.2");
    disk.append("job.log.1", "failed\n");
    runs.iter().map(|it| disk.load(it)).last().unwrap()
}

/// Alone, `job.log.2` looks like a later file that was renamed. Only `job.log.1` shows the copying.
#[test]
#[should_panic(expected = "each line is stored once")]
fn known_issue_a_file_that_renamecopy_has_rotated_twice_is_stored_again_if_it_is_loaded_alone() {
    assert_eq!(after_two_renamecopies(&[&["job.log.2", "job.log.1"]]), 2);
    let stored = after_two_renamecopies(&[&["job.log.2"], &["job.log.1"]]);
    assert!(stored == 2 && knows_births(), "each line is stored once");
}

/// `touch` leaves the same blocks and times.
#[test]
#[should_panic(expected = "both nights are stored")]
fn known_issue_a_long_file_that_is_written_over_and_read_in_one_tick_and_rotated_seems_touched() {
    let mut disk = Disk::new();
    disk.load_each(&["job.log"], &text(0..256, untimed));
    let block = disk.first_block("job.log");
    disk.write_over("job.log", &text(0..256, untimed));
    disk.touch("job.log");
    disk.rename("job.log", "job.log.1");
    let stored = disk.load(&["job.log.1"]);
    let is_shown = block.is_some() && block == disk.first_block("job.log.1") && knows_births();
    assert!(stored == 512 && is_shown, "both nights are stored");
}
