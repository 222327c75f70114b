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
        let open = |name| {
            let path = disk.path(name);
            let mut file = File::of(Source::open(&path).unwrap(), &path).unwrap();
            file.seen.born = None;
            file
        };
        disk.append(old, "started\n");
        let noted = open(old).seen;
        disk.rename(old, new);
        disk.append(new, "failed\n");
        let mut file = open(new);
        file.digests = opening::digests(&file.source, [noted.opening.bytes].into()).unwrap();
        let note = notes::Note {
            until: has_made_way.then_some(noted.written),
            has_made_way,
            is_new: false,
            ..new_note_of(noted)
        };
        let holds = evidence::Evidence::Inode.holds(&file, &note, &[], &disk.owner());
        assert_eq!(holds, is_renamed, "{old} {new} {has_made_way}");
    }
}
