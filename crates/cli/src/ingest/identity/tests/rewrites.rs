//! Files that keep their inode. Where the temporary folder does not show blocks, some tests check nothing.

use super::*;

impl Disk {
    fn first_block(&self, name: &str) -> Option<u64> {
        Source::open(&self.path(name)).unwrap().first_block()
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

    /// As the command does. Without `sets_read`, as a write of equal bytes would.
    fn touch(&self, name: &str, sets_read: bool) {
        tick();
        let now = SystemTime::now();
        let times = fs::FileTimes::new().set_modified(now);
        let times = if sets_read {
            times.set_accessed(now)
        } else {
            times
        };
        let file = fs::File::open(self.path(name)).unwrap();
        file.set_times(times).unwrap();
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

#[test]
fn a_short_file_that_is_touched_is_the_same_file() {
    for (name, sets_read, stored) in [
        ("job.log", true, 1),
        ("job.log.1", false, 1),
        ("job.log", false, 2),
    ] {
        let mut disk = Disk::new();
        disk.append("job.log", "");
        disk.load_each(&[name], "failed\n");
        if disk.first_block(name).is_some() {
            disk.touch(name, sets_read);
            assert_eq!(disk.load(&[name]), stored, "{name}");
        }
    }
}

#[test]
fn a_file_that_is_overwritten_and_then_touched_is_new() {
    let mut disk = Disk::new();
    disk.load_each(&["job.log"], "failed\n");
    if disk.overwrite("job.log", "failed\n") {
        disk.touch("job.log", true);
        assert_eq!(disk.load(&["job.log"]), 2);
    }
}
