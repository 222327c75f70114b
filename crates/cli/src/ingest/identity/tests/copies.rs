//! Copies without their files' times, of text that is not distinctive and still could not recur.

use super::{peers::knows_births, *};

/// As Logback writes it by default, from so many minutes after midnight.
fn time_of_day(minutes: u64, millis: u64) -> String {
    let (hour, minute) = (minutes / 60, minutes % 60);
    let (second, millis) = (millis / 1000, millis % 1000);
    format!("{hour:02}:{minute:02}:{second:02}.{millis:03} [main] INFO paid")
}

#[test]
fn fractions_that_could_not_recur_show_a_copy_wherever_it_lies() {
    for text in [
        text(0..20, |n| time_of_day(480, 7 * n * n + 1)),
        text(0..20, |n| time_of_day(5, 7 * n * n + 1)),
        text(0..20, |n| {
            format!(r#"{{"__REALTIME_TIMESTAMP":"1798776000{n:06}"}}"#)
        }),
        text(0..20, |n| {
            format!("2027-01-01 04:00:00,{:03},INFO,up", n * 37)
        }),
    ] {
        let (mut disk, names) = (
            Disk::new(),
            ["web-1/job.log", "web-2/job.log", "web-1/job.log.1"],
        );
        for name in names {
            tick();
            disk.append(name, &text);
        }
        assert_eq!(disk.load(&names), 20, "{text}");
    }
}

#[test]
fn a_stopwatch_or_a_column_shows_none() {
    for text in [
        text(0..20, |n| time_of_day(0, 7 * n * n + 1)),
        text(100..120, |n| format!("2027-01-01 04:00:00,{n},up")),
    ] {
        assert_eq!(
            Disk::new().load_each(&["a/job.log", "b/job.log"], &text),
            40
        );
    }
}

/// Returns how many of its 20 lines are stored.
fn fetched_twice(line: impl Fn(u64) -> String) -> usize {
    let mut disk = Disk::new();
    for _ in 0..2 {
        tick();
        fs::write(disk.path("job.log"), text(0..20, &line)).unwrap();
        disk.load(&["job.log"]);
    }
    disk.stored.len()
}

#[test]
fn a_log_with_times_of_day_may_begin_in_hour_0() {
    assert_eq!(fetched_twice(|n| time_of_day(5, 137 * n)), 20);
}

/// A run sees the same if a simulation is run again.
#[test]
#[should_panic(expected = "it is stored once")]
fn known_issue_a_short_log_with_times_of_day_that_begins_in_minute_0_is_stored_again() {
    assert_eq!(
        fetched_twice(|n| time_of_day(0, 137 * n)),
        20,
        "it is stored once"
    );
}

#[test]
fn a_copy_of_a_timers_times_of_day_may_be_named_with_its_original() {
    let (mut disk, names) = (Disk::new(), ["job.log", "backup/job.log"]);
    for name in names {
        tick();
        disk.append(name, text(0..20, |n| time_of_day(480, 137 * n)));
    }
    assert_eq!(disk.load(&names), 20);
}

#[test]
fn a_dated_file_may_leave_its_text_behind_in_a_mirror() {
    for rotated in ["app-2027-01-04-1.log", "2027-01/app-01-04-2027-1.log"] {
        let mut disk = Disk::new();
        disk.load_each(&["app.log"], &text(0..20, timed));
        assert_eq!(disk.load_each(&[rotated], &text(0..30, timed)), 30);
    }
}

/// A run sees the same if a second worker has written the first one's lines.
#[test]
#[should_panic(expected = "it is stored once")]
fn known_issue_a_short_dated_file_that_stays_in_a_mirror_under_another_counter_is_stored_again() {
    let stored = Disk::new().load_each(&["app.1.log", "app.2.log"], &text(0..20, timed));
    assert_eq!(stored, 20, "it is stored once");
}

#[test]
fn a_dated_file_may_be_put_away_in_a_mirror() {
    let (mut disk, names) = (Disk::new(), ["app.log", "old/app.log.1"]);
    disk.load_each(&names[..1], &text(0..20, timed));
    for (name, lines) in names.into_iter().zip([30..40, 0..30]) {
        tick();
        fs::write(disk.path(name), text(lines, timed)).unwrap();
        disk.load(&[name]);
    }
    assert_eq!(disk.stored.len(), 40);
}

#[test]
fn what_sed_or_zcat_makes_of_a_file_is_that_file() {
    let text = &text(0..5, timed);
    for (old, new) in [("app.log.bak", "app.log"), ("app.log.1.gz", "app.log.1")] {
        let mut disk = Disk::new();
        disk.append("source", text);
        disk.pack("source", old, true);
        disk.load(&[old]);
        tick();
        disk.append("app.log", "");
        disk.append(new, text);
        assert_eq!(disk.load(&[old, new]), 5, "{new} {text}");
    }
}

#[test]
fn the_original_of_a_mirror_may_be_touched_once_no_replica_could_still_write_its_lines() {
    for (seconds_later, stored) in [(100, 5), (2, 10), (3601, 10)] {
        let (mut disk, written) = (Disk::new(), SystemTime::now() - Duration::from_secs(9999));
        disk.append("job.log", text(0..5, timed));
        for seconds in [0, seconds_later] {
            disk.set_written("job.log", written + Duration::from_secs(seconds));
            disk.load(&["job.log"]);
        }
        assert!(
            disk.stored.len() == stored || !knows_births(),
            "{seconds_later}"
        );
    }
}

#[test]
fn a_renamed_file_may_be_loaded_after_its_successor() {
    for is_written_later in [false, true] {
        let mut disk = Disk::new();
        disk.load_each(&["app.log"], &text(0..300, untimed));
        disk.append("app.log", "more\n");
        disk.rename("app.log", "app.log.1");
        disk.load_each(&["app.log"], "next\n");
        disk.append("app.log.1", "late\n".repeat(is_written_later.into()));
        assert_eq!(
            disk.load(&["app.log.1"]),
            302 + usize::from(is_written_later)
        );
    }
}

#[test]
fn an_archive_may_be_renumbered_after_a_copy_was_unpacked_beside_it() {
    let (mut disk, text) = (Disk::new(), text(0..300, untimed));
    disk.append("app.log", "");
    disk.append("source", &text);
    disk.pack("source", "app.log.1.gz", false);
    disk.load(&["app.log.1.gz"]);
    tick();
    disk.append("app.log.1", &text);
    assert_eq!(disk.load(&["app.log.1", "app.log.1.gz"]), 300);
    fs::remove_file(disk.path("app.log.1")).unwrap();
    tick();
    // As a mirror gets it: another inode, with its time.
    disk.pack("app.log.1.gz", "app.log.2.gz", true);
    assert_eq!(disk.load(&["app.log.2.gz"]), 300);
}

/// The same files are left by `zcat`, whose copy is then stored again.
#[test]
fn an_equal_short_generation_may_be_rotated_to_the_name_of_one_that_was_packed() {
    let mut disk = Disk::new();
    for night in [1, 2] {
        tick();
        disk.append("job.log", "failed\n");
        disk.rename("job.log", "job.log.1");
        disk.append("job.log", "");
        if night == 1 {
            disk.pack("job.log.1", "job.log.1.gz", true);
            disk.load(&["job.log.1.gz"]);
        }
    }
    assert_eq!(disk.load(&["job.log.1", "job.log.1.gz"]), 2);
}
