//! Different files with equal text, whose names or times make one look like a copy of the other.

use super::*;

impl Disk {
    /// Writes and loads each in turn. Returns how many lines are stored in all.
    pub(super) fn load_each(&mut self, names: &[&str], text: &str) -> usize {
        for name in names {
            tick();
            self.append(name, text);
            self.load(&[name]);
        }
        self.stored.len()
    }

    /// As commit c796b1d noted files that it took for one.
    fn write_and_note_formerly<const N: usize>(&self, names: [&str; N], text: &str) {
        self.write_and_note_as(names, text, |_| {});
    }

    fn write_and_note_as<const N: usize>(
        &self,
        names: [&str; N],
        text: &str,
        amend: impl FnOnce(&mut serde_json::Value),
    ) {
        let sightings = names.map(|name| {
            tick();
            self.append(name, text);
            let seen = File::of(Source::open(&self.path(name)).unwrap(), Path::new(name));
            seen.unwrap().seen
        });
        let mut note = serde_json::to_value(&sightings[0].opening).unwrap();
        // Its notes went on past the line that makes a text distinctive.
        note["lines"] = text.lines().count().into();
        note["bytes"] = text.len().into();
        note["digest"] = blake3::hash(text.as_bytes()).to_hex()[..32].into();
        note["sightings"] = serde_json::to_value(&sightings[..]).unwrap();
        let folder = uid::hasher_of(["job.log", "job", ""]).finalize().to_hex();
        let shard = format!("state/openings/{}/0", &folder[..32]);
        amend(&mut note);
        self.append(&shard, format!("[{note}]"));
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
    let stopwatch = text(0..100, |n| format!("00:00:{:02}.{n:02}5 ok", n / 2));
    let columns = text(100..200, |n| format!("2027-01-01 02:00:00,{n},ok"));
    let ids = text(0..100, |n| format!("1000000000{n:03} paid"));
    for text in [stopwatch, columns, ids] {
        let names = ["shop/job.log", "bank/job.log"];
        assert_eq!(Disk::new().load_each(&names, &text), 200, "{text}");
    }
}

#[test]
fn times_of_day_pass_for_a_copys_unless_the_files_show_otherwise() {
    let schedule = text(0..100, |n| format!("08:00:{:02}.{n:02}5 ok", n / 2));
    for (names, stored) in [
        (["job.log.1", "job.log"], 200),
        (["web-1/job.log", "web-2/job.log"], 200),
        (["logs/job.log", "backup/job.log"], 100),
    ] {
        assert_eq!(
            Disk::new().load_each(&names, &schedule),
            stored,
            "{names:?}"
        );
    }
}

#[test]
fn replicas_in_lockstep_keep_their_lines_through_growth_and_rotation() {
    for (names, first) in [
        ["worker.1.log", "worker.2.log", "worker.3.log"],
        ["worker.log", "worker.2.log", "worker.3.log"],
        ["web-1/job.log", "web-2/job.log", "web-3/old/job.log"],
        ["ash/job.log", "elm/job.log", "oak/job.log"],
    ]
    .into_iter()
    .cartesian_product([5, 100])
    {
        let mut disk = Disk::new();
        for (old, new) in [(0, first), (first, 200), (200, 300)] {
            for name in names {
                tick();
                disk.append(name, text(old..new, timed));
            }
            assert_eq!(disk.load(&names), 3 * new as usize, "{names:?}");
        }
        let rotated = names.map(|name| format!("{name}.1.gz"));
        for (name, rotated) in names.iter().zip(&rotated) {
            tick();
            disk.append(name, text(300..310, timed));
            disk.pack(name, rotated, false);
        }
        assert_eq!(disk.load(&rotated), 930, "{names:?}");
    }
}

#[test]
fn replicas_in_lockstep_may_first_be_loaded_once_they_are_rotated() {
    for ((names, suffix), is_one_tick) in [
        ["worker.1.log", "worker.2.log"],
        ["web-1/job.log", "web-2/job.log"],
    ]
    .into_iter()
    .cartesian_product([".1", ".1.gz", "-20270105"])
    .cartesian_product([false, true])
    {
        let (mut disk, rotated) = (Disk::new(), names.map(|it| [it, suffix].concat()));
        for name in names {
            tick();
            disk.append(name, text(0..100, timed));
        }
        let written = disk.path(names[1]).metadata().unwrap().modified().unwrap();
        if is_one_tick {
            let first = fs::File::open(disk.path(names[0])).unwrap();
            first.set_modified(written).unwrap();
        }
        tick();
        for (name, rotated) in names.iter().zip(&rotated) {
            match names::is_packed(rotated) {
                true => disk.pack(name, rotated, true),
                false => disk.rename(name, rotated),
            }
        }
        for _ in 0..2 {
            assert_eq!(disk.load(&rotated), 200, "{rotated:?} {is_one_tick}");
        }
    }
}

#[test]
fn replicas_may_be_rotated_to_a_counter_before_the_extension() {
    for (ending, lines) in ["", ".gz"].into_iter().cartesian_product([5, 100]) {
        for is_loaded_before in [false, true] {
            let mut disk = Disk::new();
            let live = [1, 2, 3].map(|n| format!("worker.{n}.log"));
            let rotated = [1, 2, 3].map(|n| format!("worker.{n}.1.log{ending}"));
            for name in &live {
                tick();
                disk.append(name, text(0..lines, timed));
            }
            is_loaded_before.then(|| disk.load(&live));
            for (name, rotated) in live.iter().zip(&rotated) {
                disk.pack(name, rotated, true);
            }
            assert_eq!(disk.load(&rotated), 3 * lines as usize, "{rotated:?}");
        }
    }
}

#[test]
fn files_that_were_made_together_and_grew_side_by_side_are_replicas_in_any_folders() {
    let uneven = text(0..100, |n| timed(n * n % 3001));
    for text in [text(0..100, timed), uneven]
        .iter()
        .filter(|_| knows_births())
    {
        let (mut disk, names) = (Disk::new(), ["ash/job.log", "elm/job.log"]);
        names.iter().for_each(|it| disk.append(it, text));
        for (count, name) in [100, 200].into_iter().zip(names) {
            disk.set_written(name, SystemTime::now() + Duration::from_secs(100));
            assert_eq!(disk.load(&[name]), count);
        }
    }
}

#[test]
fn of_two_replicas_that_wrote_in_one_tick_only_one_may_be_packed() {
    for lines in [5, 100] {
        let (mut disk, names) = (Disk::new(), ["web-1/job.log", "web-2/job.log.1.gz"]);
        disk.load_each(&names[..1], &text(0..lines, timed));
        tick();
        disk.copy(names[0], names[1], true);
        assert_eq!(disk.load(&names), 2 * lines as usize);
    }
}

#[test]
fn a_copy_with_its_time_in_a_replicas_folder_is_the_same_file() {
    let mut disk = Disk::new();
    disk.append("web-1/job.log", text(0..100, timed));
    tick();
    disk.copy("web-1/job.log", "web-2/job.log", true);
    assert_eq!(disk.load(&["web-1/job.log", "web-2/job.log"]), 100);
}

#[test]
fn a_dated_file_that_is_renumbered_in_a_mirror_may_leave_its_name_to_a_shorter_one() {
    let mut disk = Disk::new();
    disk.load_each(&["app.log.1"], &text(0..20, timed));
    for (name, lines) in [("app.log.1", 20..30), ("app.log.2", 0..20)] {
        tick();
        fs::write(disk.path(name), text(lines, timed)).unwrap();
    }
    assert_eq!(disk.load(&["app.log.1", "app.log.2"]), 30);
}

#[test]
fn a_backup_is_no_replica() {
    let uneven = text(0..100, |n| timed(n * n % 3001));
    for (names, text) in [
        (
            ["2027-01-01/job.log", "2027-01-02/job.log"],
            text(0..100, timed),
        ),
        (["daily.0/job.log", "daily.1/job.log"], text(0..100, timed)),
        (["bundle-1/job.log", "bundle-2/job.log"], uneven),
    ] {
        assert_eq!(Disk::new().load_each(&names, &text), 100, "{names:?}");
    }
}

#[test]
fn an_earlier_generation_is_no_snapshot_of_a_file_that_has_been_emptied_since() {
    for between in [1, 500] {
        let mut disk = Disk::new();
        disk.append("job.log", text(0..300, untimed));
        for (rotated, lines) in [("job.log.2", between), ("job.log.1", 400)] {
            tick();
            disk.copy("job.log", rotated, false);
            tick();
            fs::write(disk.path("job.log"), text(0..lines, untimed)).unwrap();
        }
        let stored = disk.load(&["job.log", "job.log.1", "job.log.2"]);
        assert_eq!(stored, 700 + between as usize);
    }
}

#[test]
fn a_long_file_that_is_rotated_or_deleted_has_not_moved_to_another_machines_folder() {
    let long = text(0..300, untimed);
    for (names, away) in [
        (["ash/job.log", "elm/job.log"], "ash/job.log.1"),
        (["web-1/job.log", "web-2/job.log"], "deleted"),
    ] {
        let mut disk = Disk::new();
        disk.load_each(&names[..1], &long);
        disk.rename(names[0], away);
        assert_eq!(disk.load_each(&names[1..], &long), 600, "{names:?}");
    }
}

#[test]
fn a_longer_generation_may_take_the_counter_of_a_deleted_one() {
    let mut disk = Disk::new();
    for lines in [300, 400] {
        tick();
        disk.append("job.log", text(0..lines, untimed));
        disk.rename("job.log", "job.log.1");
        disk.append("job.log", "");
        disk.load(&["job.log.1"]);
    }
    assert_eq!(disk.stored.len(), 700);
}

#[test]
fn the_age_of_a_file_in_a_mirror_shows_no_snapshot() {
    let mut disk = Disk::new();
    for (name, lines) in [("job.log", 1), ("job.log.1", 300), ("job.log", 400)] {
        fs::write(disk.path("source"), text(0..lines, untimed)).unwrap();
        tick();
        disk.copy("source", name, true);
        tick();
    }
    assert_eq!(disk.load(&["job.log", "job.log.1"]), 700);
}

pub(super) fn knows_births() -> bool {
    let probe = TempDir::new().unwrap();
    probe.path().metadata().unwrap().created().is_ok()
}

/// Returns how many lines are stored if the `next` file at a path is rotated before any load.
fn after_a_deleted_file(next: &str, rotated: &str) -> usize {
    let mut disk = Disk::new();
    disk.load_each(&["job.log"], "failed\n");
    fs::remove_file(disk.path("job.log")).unwrap();
    tick();
    disk.append("job.log", next);
    tick();
    match names::is_packed(rotated) {
        true => disk.pack("job.log", rotated, true),
        false => disk.rename("job.log", rotated),
    }
    disk.load(&[rotated])
}

#[test]
fn a_file_that_is_written_anew_and_rotated_unseen_keeps_its_lines() {
    if knows_births() {
        assert_eq!(after_a_deleted_file("failed\n", "job.log.1"), 2);
        assert_eq!(after_a_deleted_file("failed\nagain\n", "job.log.1"), 3);
        assert_eq!(after_a_deleted_file("failed\n", "job.log.1.gz"), 2);
    }
}

/// A run sees the same if the first was copied.
#[test]
#[should_panic(expected = "both files are stored")]
fn known_issue_replicas_in_lockstep_that_are_loaded_in_turn_from_folders_without_numbers() {
    let stored = Disk::new().load_each(&["ash/job.log", "elm/job.log"], &text(0..64, timed));
    assert_eq!(stored, 128, "both files are stored");
}

/// A run sees the same if the first file gained a line, and was packed.
#[test]
#[should_panic(expected = "both files are stored")]
fn known_issue_a_longer_file_that_is_written_anew_and_packed_unseen_seems_to_have_grown() {
    let stored = after_a_deleted_file("failed\nagain\n", "job.log.1.gz");
    assert_eq!(stored, 3, "both files are stored");
}

#[test]
fn equal_dated_files_that_are_fetched_to_one_path_with_their_times_are_kept() {
    let mut disk = Disk::new();
    for source in ["web-1/job.log", "web-2/job.log"] {
        tick();
        disk.append(source, text(0..2, timed));
    }
    tick();
    for source in ["web-1/job.log", "web-2/job.log", "web-1/job.log"] {
        disk.copy(source, "job.log", true);
        disk.load(&["job.log"]);
    }
    assert!(disk.stored.len() == 4 || !knows_births());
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

#[test]
fn generations_may_state_the_same_date_whenever_they_are_loaded() {
    // Whether they are loaded while each is live, and whether they are packed.
    for case in (0..16).filter(|_| knows_births()) {
        let (mut disk, mut names) = (Disk::new(), Vec::<String>::new());
        let ending = if case & 8 == 0 { "" } else { ".gz" };
        for generation in 0..3 {
            tick();
            disk.append("app.log", text(0..1, timed));
            if case >> generation & 1 == 1 {
                let all = [&names[..], &["app.log".into()]].concat();
                assert_eq!(disk.load(&all), generation + 1, "{case}");
            }
            tick();
            names.push(format!("app.log.{}{ending}", generation + 1));
            for pair in names.windows(2).rev() {
                disk.rename(&pair[0], &pair[1]);
            }
            match ending {
                "" => disk.rename("app.log", &names[0]),
                _ => disk.pack("app.log", &names[0], true),
            }
        }
        assert_eq!(disk.load(&names), 3, "{case}");
    }
}

#[test]
fn files_that_an_earlier_loader_took_for_one_keep_their_further_lines() {
    let (mut disk, names) = (Disk::new(), ["web-1/job.log", "web-2/job.log"]);
    disk.write_and_note_formerly(names, &text(0..2, timed));
    assert_eq!(disk.load_each(&names, &text(2..4, timed)), 8);
}

#[test]
fn only_one_replica_is_looked_up_where_an_earlier_loader_stored_only_one() {
    let fine = text(0..9, |n| format!("2027-01-01 04:00:00.{n}01 up"));
    for (names, text, former_ids) in [
        (["web-1/job.log", "web-2/job.log"], text(0..9, timed), 9),
        (["web-1/job.log", "web-2/job.log"], text(0..99, timed), 99),
        (["web-1/job.log", "web-2/job.log"], fine, 18),
        (["logs/job.log", "backup/job.log"], text(0..9, timed), 18),
    ] {
        let mut disk = Disk::new();
        disk.write_and_note_formerly(names, &text);
        disk.load(&names);
        assert_eq!(disk.former_ids, former_ids, "{names:?}");
    }
}

#[test]
fn workers_that_an_earlier_loader_took_for_one_keep_their_further_lines() {
    let (mut disk, names) = (Disk::new(), ["job.1.log", "job.2.log"]);
    disk.append(names[0], text(0..256, timed));
    disk.write_and_note_formerly([names[1]], &text(0..256, timed));
    for name in names {
        tick();
        disk.append(name, text(256..300, timed));
    }
    assert_eq!(disk.load(&names), 600);
}

#[test]
fn a_long_file_that_stayed_behind_in_a_mirror_is_not_stored_again_after_the_upgrade() {
    let mut disk = Disk::new();
    disk.append("job.log", text(0..300, untimed));
    disk.write_and_note_formerly(["job.log.1"], &text(0..310, untimed));
    assert_eq!(disk.load(&["job.log", "job.log.1"]), 310);
}

#[test]
fn an_archive_of_copytruncate_is_known_though_an_earlier_loader_forgot_the_inode() {
    let mut disk = Disk::new();
    disk.write_and_note_as(["job.log"], "started\n", |note| {
        note["sightings"][0]["inode"].take();
    });
    tick();
    disk.copy("job.log", "job.log.1", false);
    fs::write(disk.path("job.log"), "").unwrap();
    tick();
    disk.pack("job.log.1", "job.log.2.gz", true);
    disk.load(&["job.log.2.gz"]);
    assert_eq!([disk.former_ids, disk.taken_for_new], [1, 0]);
}

/// Returns how many lines of a copy with so many `lines` are looked up. An earlier loader ran after
/// `copytruncate` had made it, and before the file was emptied.
fn former_ids_of_an_earlier_copy(lines: u64) -> usize {
    let mut disk = Disk::new();
    disk.append("job.log", "");
    tick();
    disk.append("job.log.1", text(0..lines, untimed));
    disk.write_and_note_as(["job.log"], &text(0..305, untimed), |note| {
        note["hashes"].as_array_mut().unwrap().truncate(256);
    });
    fs::write(disk.path("job.log"), "").unwrap();
    disk.load(&["job.log.1"]);
    disk.former_ids
}

/// That loader's note has the hashes of only 256 lines, so it does not show that the rest agree.
#[test]
#[should_panic(expected = "every line is looked up")]
fn known_issue_a_long_copy_from_before_an_earlier_loaders_last_run_is_stored_again() {
    assert!(former_ids_of_an_earlier_copy(256) == 256 || !knows_births());
    assert_eq!(
        former_ids_of_an_earlier_copy(300),
        300,
        "every line is looked up"
    );
}

#[test]
fn what_an_earlier_loader_notes_after_the_upgrade_is_taken_over_too() {
    let mut disk = Disk::new();
    disk.load_each(&["other.log"], "up\n");
    disk.write_and_note_formerly(["job.log"], &text(0..2, timed));
    disk.load(&["job.log"]);
    assert_eq!(disk.former_ids, 2);
}
