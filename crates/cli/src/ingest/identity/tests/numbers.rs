//! Numbers and dates in the names of files.

use super::*;

/// Two replicas write `text`. The bits of `case` say which of them are rotated, whether they are loaded
/// before that, and whether they wrote in one tick of the clock.
fn check_replicas(names: [&str; 2], text: &str, suffix: &str, case: u8) {
    let mut disk = Disk::new();
    for name in names {
        disk.append(name, text);
        tick();
    }
    if case & 8 != 0 {
        let written = disk.path(names[1]).metadata().unwrap().modified().unwrap();
        names.iter().for_each(|it| disk.set_written(it, written));
    }
    (case & 4 != 0).then(|| disk.load(&names));
    let later = [0, 1].map(|at| [names[at], ["", suffix][usize::from(case >> at & 1)]].concat());
    for (name, later) in names.iter().zip(&later).filter(|it| it.0 != it.1) {
        match names::is_packed(later) {
            true => disk.pack(name, later, true),
            false => disk.rename(name, later),
        }
    }
    let stored = later.each_ref().map(|it| disk.load(&[it]))[1];
    assert_eq!(stored, 2 * text.lines().count(), "{later:?} {case}");
}

fn check_all_rotations(text: &str) {
    for names in [
        ["worker.log", "worker-2.log"],
        ["worker.log", "worker.2.log"],
        ["worker.1.log", "worker.2.log"],
    ] {
        for (case, suffix) in (0..16).cartesian_product([".1", ".1.gz"]) {
            check_replicas(names, text, suffix, case);
        }
    }
}

#[test]
fn replicas_keep_short_text_through_rotation() {
    check_all_rotations(&text(0..5, timed));
}

#[test]
fn replicas_keep_text_at_even_steps_through_rotation() {
    check_all_rotations(&text(0..64, timed));
}

#[test]
fn replicas_keep_text_at_uneven_steps_through_rotation() {
    check_all_rotations(&text(0..64, |n| timed(n * n % 3001)));
}

#[test]
fn replicas_keep_long_text_without_times_through_rotation() {
    check_all_rotations(&text(0..256, untimed));
}

#[test]
fn replicas_that_were_told_apart_while_they_were_short_stay_so_at_uneven_steps() {
    for names in [
        ["worker.log", "worker.2.log"],
        ["worker.2.log", "worker.log"],
        ["web-1/job.log", "web-2/job.log"],
    ] {
        let mut disk = Disk::new();
        for (old, new) in [(0, 5), (5, 100), (100, 200)] {
            for name in names {
                tick();
                disk.append(name, text(old..new, |n| timed(n * n % 3001)));
            }
            assert_eq!(disk.load(&names), 2 * new as usize, "{names:?}");
        }
    }
}

#[test]
fn a_numbered_file_may_be_renumbered_in_a_mirror() {
    let (mut disk, text) = (Disk::new(), text(0..64, |n| timed(n * n % 3001)));
    disk.load_each(&["php8.2.1.log"], &text);
    tick();
    disk.pack("php8.2.1.log", "php8.2.2.log.gz", false);
    assert_eq!(disk.load(&["php8.2.2.log.gz"]), 64);
}

#[test]
fn text_at_uneven_steps_is_no_replicas_in_a_file_that_was_made_much_later() {
    let disk = Disk::new();
    let open = |name, born_seconds: u64| {
        disk.append(name, text(0..64, |n| timed(n * n % 3001)));
        tick();
        let path = disk.path(name);
        let mut file = File::of(Source::open(&path).unwrap(), &path).unwrap();
        file.seen.born = Some(born_seconds * 1_000_000_000);
        file.seen.written = file.seen.born.unwrap();
        file
    };
    let note = new_note_of(open("app.log", 100).seen);
    assert!(open("app.1.log", 101).is_replica_of(&note));
    assert!(!open("app.2.log", 200).is_replica_of(&note));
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
        let disk = Disk::new();
        disk.append(name, "up\n");
        let mut files =
            identify(&[&disk.path(name)], &disk.owner(), Some(disk.path("state"))).unwrap();
        assert_eq!(files.remove(0).unwrap().unwrap().service, service);
    }
}

/// A run sees the same in a mirror whose `worker.log` has been rotated, and not yet fetched again.
#[test]
#[should_panic(expected = "both files are stored")]
fn known_issue_a_replica_that_is_fetched_after_the_one_without_a_number_is_taken_for_its_copy() {
    let stored = Disk::new().load_each(&["worker.log", "worker.2.log"], &text(0..64, timed));
    assert_eq!(stored, 128, "both files are stored");
}

/// A run sees the same if they are two replicas'.
#[test]
#[should_panic(expected = "the copy adds nothing")]
fn known_issue_a_copy_with_a_number_before_its_extension_is_stored_again() {
    let mut disk = Disk::new();
    disk.append("app.log", text(0..64, timed));
    tick();
    disk.copy("app.log", "app.1.log", false);
    let stored = disk.load(&["app.log", "app.1.log"]);
    assert_eq!(stored, 64, "the copy adds nothing");
}
