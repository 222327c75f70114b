//! Files that keep their inode. Where the temporary folder does not show blocks, some tests check nothing.

use super::*;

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
            let times = fs::FileTimes::new()
                .set_modified(written)
                .set_accessed(written);
            fs::File::open(disk.path(name))
                .unwrap()
                .set_times(times)
                .unwrap();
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
        tick();
        disk.set_written(name, SystemTime::now());
        disk.rename(name, rotated);
        assert_eq!(disk.load(&[rotated]), 256, "{name}");
    }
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

#[test]
fn long_text_may_be_unpacked_in_place_of_its_archive_but_not_rotated_there() {
    for (written_as, stored) in [("job.log.1", 256), ("job.log", 512)] {
        let (mut disk, text) = (Disk::new(), text(0..256, untimed));
        disk.append("source", &text);
        disk.pack("source", "job.log.1.gz", true);
        disk.load(&["job.log.1.gz"]);
        tick();
        disk.append(written_as, &text);
        tick();
        disk.rename(written_as, "job.log.1");
        fs::remove_file(disk.path("job.log.1.gz")).unwrap();
        assert_eq!(disk.load(&["job.log.1"]), stored, "{written_as}");
    }
}

#[test]
fn without_births_long_text_stays_with_its_inode_unless_the_names_rule_that_out() {
    for (old, new, is_renamed) in [
        ("job.log.1", "job.log.2", true),
        ("job.log", "job-done.log", true),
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
