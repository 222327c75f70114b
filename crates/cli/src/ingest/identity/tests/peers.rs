//! Different files with equal text, whose names or times make one look like a copy of the other.

use super::*;

impl Disk {
    /// Writes and loads each in turn. Returns how many lines are stored in all.
    fn load_each(&mut self, names: &[&str], text: &str) -> usize {
        for name in names {
            tick();
            self.append(name, text);
            self.load(&[name]);
        }
        self.stored.len()
    }
}

#[test]
fn workers_in_lockstep_keep_their_lines_whatever_tells_their_names_apart() {
    for names in [
        &["worker-412345.log", "worker-412346.log"][..],
        &["worker.log", "worker-1.log", "worker-2.log"],
        &["worker.east.log", "worker.west.log"],
    ] {
        let mut disk = Disk::new();
        for (old, new) in [(0, 100), (100, 300)] {
            let stored = disk.load_each(names, &text(old..new, timed));
            assert_eq!(stored, new as usize * names.len(), "{names:?}");
        }
    }
}

#[test]
fn text_with_fine_times_is_a_copy_even_beside_its_file() {
    let fine = text(0..9, |n| format!("2027-01-01 04:00:00.{n}01 up"));
    let names = ["app.log", "app.copy.log"];
    assert_eq!(Disk::new().load_each(&names, &fine), 9);
}

#[test]
fn workers_that_are_fetched_in_turn_are_no_copies() {
    let names = ["worker.log", "worker.2.log", "worker.3.log"];
    assert_eq!(Disk::new().load_each(&names, &text(0..5, timed)), 15);
}

#[test]
fn a_stopwatch_or_a_column_is_no_fraction_that_could_not_recur() {
    let stopwatch = text(0..9, |n| format!("00:00:00.{n}00 ok"));
    let columns = text(1..10, |n| format!("2027-01-01 02:00:00,{n},ok"));
    for text in [stopwatch, columns] {
        let names = ["web-1/job.log", "web-2/job.log"];
        assert_eq!(Disk::new().load_each(&names, &text), 18, "{text}");
    }
}

#[test]
fn a_file_that_is_untouched_was_not_rotated() {
    for later in ["job.log.1", "job-20270105.log", "db/job.log.1"] {
        let stored = Disk::new().load_each(&["job.log", later], "failed\n");
        assert_eq!(stored, 2, "{later}");
    }
}

#[test]
fn a_deleted_file_was_not_rotated_to_an_original_in_another_folder() {
    let mut disk = Disk::new();
    disk.load_each(&["shop/job.log"], "failed\n");
    fs::remove_file(disk.path("shop/job.log")).unwrap();
    assert_eq!(disk.load_each(&["bank/job-20270105.log"], "failed\n"), 2);
}

/// `scp -p` keeps only the seconds.
#[test]
fn another_machines_packed_file_of_the_same_second_is_kept() {
    let (mut disk, names) = (Disk::new(), ["web-1/job.log.1", "web-2/job.log.1.gz"]);
    disk.append("source", "failed\n");
    let written = std::time::UNIX_EPOCH + Duration::from_secs(1_700_000_000);
    let source = fs::File::open(disk.path("source")).unwrap();
    source.set_modified(written).unwrap();
    names.iter().for_each(|it| disk.copy("source", it, true));
    assert_eq!(disk.load(&names), 2);
}

/// Returns how many lines two generations store, whose only line has the same date.
fn generations_with_one_date(is_loaded_before_rotation: bool) -> usize {
    let (mut disk, banner) = (Disk::new(), text(0..1, timed));
    disk.load_each(&["app.log"], &banner);
    disk.rename("app.log", "app.log.2");
    tick();
    disk.append("app.log", &banner);
    if is_loaded_before_rotation {
        disk.load(&["app.log"]);
    }
    tick();
    disk.rename("app.log", "app.log.1");
    disk.load(&["app.log.1", "app.log.2"])
}

#[test]
fn a_new_file_in_the_place_of_a_rotated_one_may_state_the_same_date() {
    let probe = TempDir::new().unwrap();
    if probe.path().metadata().unwrap().created().is_ok() {
        assert_eq!(generations_with_one_date(true), 2);
    }
}

/// A run sees the same after logrotate's `copy`, once the live file is gone.
#[test]
#[should_panic(expected = "both generations are stored")]
fn known_issue_a_generation_that_repeats_a_date_and_is_rotated_unseen_is_taken_for_a_copy() {
    let stored = generations_with_one_date(false);
    assert_eq!(stored, 2, "both generations are stored");
}

#[test]
fn files_that_an_earlier_loader_took_for_one_keep_their_further_lines() {
    let (mut disk, names) = (Disk::new(), ["web-1/job.log", "web-2/job.log"]);
    let sightings = names.map(|name| {
        tick();
        disk.append(name, text(0..2, timed));
        let seen = File::of(Source::open(&disk.path(name)).unwrap(), Path::new(name));
        seen.unwrap().seen
    });
    let mut note = serde_json::to_value(&sightings[0].opening).unwrap();
    note["sightings"] = serde_json::to_value(&sightings).unwrap();
    let folder = uid::hasher_of(["job.log", "job", ""]).finalize().to_hex();
    let shard = format!("state/openings/{}/0", &folder[..32]);
    disk.append(&shard, format!("[{note}]"));
    assert_eq!(disk.load_each(&names, &text(2..4, timed)), 8);
}
