//! A follower in this process, between whose system calls [`Logrotate`] makes its own. A set of uids stands for the
//! node.
//!
//! A seed fixes the calls and where they fall. The clock and the order of hash maps are the machine's, so a failure
//! prints what happened. `STRATUM_TEST_HISTORIES` says how many seeds there are.

use std::{cell::RefCell, fs, rc::Rc, thread};

use chrono::{Offset, Utc};
use itertools::iproduct;
use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest, common::v1::any_value::Value,
};
use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_logparse::{Calendar, TimeZone};
use tempfile::TempDir;

use super::{
    logrotate::{Logrotate, Move, Packing, Text},
    *,
};
use crate::{
    file_identity::{Owner, Uids, uid::identity_of},
    follow::{outbox::Answered, reader::Batch},
    race::RIVAL,
    request::Encoder,
};

const OWNER: Owner = Owner {
    service: None,
    host: None,
};
/// Histories mostly wait for the clock.
const THREADS: u64 = 8;
const ALL: usize = usize::MAX;

struct Rig {
    root: TempDir,
    pattern: &'static str,
    logrotate: Rc<RefCell<Logrotate>>,
    follower: Option<Files>,
    /// The lines by their uids.
    stored: HashMap<Vec<u8>, String>,
}

fn encoder_of(tail: &Tail) -> Encoder {
    let calendar = Calendar {
        zone: TimeZone::Offset(Utc.fix()),
        date_order: None,
        written: None,
    };
    let (age_max, uids) = (
        Duration::from_secs(1 << 30),
        Uids::new(&tail.known.label, &OWNER),
    );
    Encoder::new("app".into(), None, calendar, age_max, Some(uids))
}

impl Rig {
    /// Its follower has started, and has not polled yet.
    fn new(pattern: &'static str, scheme: (Move, Packing), text: Text) -> Self {
        let root = TempDir::new().unwrap();
        let logs = root.path().join("logs");
        fs::create_dir(&logs).unwrap();
        RIVAL.set(None);
        let mut rig = Self {
            logrotate: Rc::new(RefCell::new(Logrotate::new(logs, scheme, text))),
            root,
            pattern,
            follower: None,
            stored: HashMap::new(),
        };
        rig.follower("start");
        rig
    }

    fn rotate(&self, act: impl FnOnce(&mut Logrotate)) {
        act(&mut self.logrotate.borrow_mut());
    }

    /// Writes so many lines to the log, and rotates it between each two numbers.
    fn write(&self, generations: &[usize]) {
        self.rotate(|it| {
            for (at, lines) in generations.iter().enumerate() {
                if at > 0 {
                    it.plan_rotation();
                }
                if *lines > 0 {
                    it.plan_lines(*lines);
                }
            }
            it.run(ALL);
        });
    }

    fn rotate_until_unlink(&self) {
        self.rotate(|it| {
            it.plan_rotation();
            it.run_until_unlink();
        });
    }

    /// `act` is called at each [point](crate::race::point) from now on.
    fn race(&self, mut act: impl FnMut(&'static str, &mut Logrotate) + 'static) {
        let logrotate = self.logrotate.clone();
        RIVAL.set(Some(Box::new(move |point| {
            act(point, &mut logrotate.borrow_mut());
        })));
    }

    fn race_once(&self, point: &'static str, act: fn(&mut Logrotate)) {
        let mut act = Some(act);
        self.race(move |now, it| act.take_if(|_| now == point).map_or((), |act| act(it)));
    }

    /// It is started if it is not running.
    fn follower(&mut self, step: &str) -> &mut Files {
        self.rotate(|it| it.trace.push(step.into()));
        self.follower.get_or_insert_with(|| {
            let patterns = Patterns::new(&[self.root.path().join("logs").join(self.pattern)]);
            let state = LoadState::new(&self.root.path().join("state"), &OWNER);
            Files::new(patterns.unwrap(), state, "store".into()).unwrap()
        })
    }

    fn poll(&mut self) {
        self.follower("poll").poll();
    }

    fn kill(&mut self) {
        self.rotate(|it| it.trace.push("kill".into()));
        self.follower = None;
    }

    fn pass_a_second(&mut self) {
        let files = self.follower("wait");
        files.saved_at -= SAVING_PAUSE;
        (files.tails.iter_mut()).for_each(Tail::pretend_writing_has_ended);
        for newcomer in files.newcomers.values_mut() {
            newcomer.unsettled_at = newcomer.unsettled_at.map(|it| it - SETTLING_PAUSE);
        }
    }

    fn send(&mut self, is_stopping: bool) {
        let (files, mut batch) = (self.follower("send"), Batch::default());
        for tail in files.tails.iter_mut().filter(|it| it.is_due(is_stopping)) {
            if let Err(error) = tail.read(&mut batch, is_stopping, encoder_of) {
                files.complaints.tell(&tail.source.path, &error);
            }
            tail.answered.set(Answered::up_to(tail.position));
        }
        let request = ExportLogsServiceRequest::decode(&*batch.request).unwrap();
        let scopes = (request.resource_logs.into_iter()).flat_map(|it| it.scope_logs);
        for log in scopes.flat_map(|it| it.log_records) {
            let uid = identity_of(&log).unwrap();
            let Some(Value::StringValue(body)) = log.body.unwrap().value else {
                panic!("a line is text");
            };
            self.stored.insert(uid, body);
        }
    }

    /// Lets rotation end and every wait pass. Returns how many lines are then missing, and how many too many.
    fn finish(&mut self) -> (i64, i64) {
        self.rotate(|it| it.run(ALL));
        for settling in [SETTLING, SETTLING, Duration::ZERO] {
            self.pass_a_second();
            self.follower("settle").settling = settling;
            self.poll();
            self.send(false);
        }
        for _ in 0..3 {
            self.follower("stop").end_idle_logs(true);
            self.send(true);
        }
        let (logrotate, mut surplus) = (self.logrotate.borrow(), HashMap::<_, i64>::new());
        let stored = self.stored.values().map(|it| (it, 1));
        for (line, change) in stored.chain(logrotate.lines.iter().map(|it| (it, -1))) {
            *surplus.entry(line).or_default() += change;
        }
        let sum = |sign: i64| surplus.values().map(|it| (sign * it).max(0)).sum();
        (sum(-1), sum(1))
    }
}

const RENAME_COPY: (Move, Packing) = (Move::RenameCopy, Packing::None);
const DELAY: (Move, Packing) = (Move::Create, Packing::DelayCompress);

#[test]
fn a_log_that_is_first_seen_beside_its_copy_is_stored_once() {
    for text in [Text::Seconds, Text::Plain] {
        let mut rig = Rig::new("app.log*", RENAME_COPY, text);
        rig.write(&[400]);
        rig.rotate_until_unlink();
        rig.poll();
        assert_eq!(rig.finish(), (0, 0), "{text:?}");
    }
}

/// The second rotation falls into a listing, before the `point`.
fn rotate_within_a_listing(scheme: (Move, Packing), point: &'static str) -> (i64, i64) {
    rotate_within_one_of(LISTINGS_MAX, scheme, point)
}

fn rotate_within_one_of(
    listings: usize,
    scheme: (Move, Packing),
    point: &'static str,
) -> (i64, i64) {
    let mut rig = Rig::new("app.log*", scheme, Text::Seconds);
    rig.write(&[20, 0]);
    rig.poll();
    rig.follower("limit").listings_max = listings;
    rig.write(&[400]);
    rig.rotate(Logrotate::plan_rotation);
    rig.race_once(point, Logrotate::run_until_unlink);
    rig.poll();
    rig.poll();
    rig.finish()
}

#[test]
fn a_listing_that_finds_a_copy_and_misses_its_original_doubles_nothing() {
    assert_eq!(rotate_within_a_listing(RENAME_COPY, "stat"), (0, 0));
}

#[test]
fn a_listing_that_finds_an_archive_and_its_original_under_an_old_name_doubles_nothing() {
    assert_eq!(rotate_within_a_listing(DELAY, "list rotated"), (0, 0));
}

#[test]
fn neither_race_doubles_a_line_in_the_last_listing_of_a_poll() {
    assert_eq!(rotate_within_one_of(1, RENAME_COPY, "stat"), (0, 0));
    assert_eq!(rotate_within_one_of(1, DELAY, "list rotated"), (0, 0));
}

#[test]
fn a_file_that_is_deleted_just_after_it_is_listed_has_left_for_the_next_follower_too() {
    let mut rig = Rig::new("app.log*", RENAME_COPY, Text::Plain);
    rig.write(&[20]);
    rig.poll();
    rig.rotate_until_unlink();
    rig.race_once("look", |it| it.run(ALL));
    rig.poll();
    rig.follower("spool").spool_some();
    rig.kill();
    assert_eq!(rig.finish(), (0, 0));
}

#[test]
fn a_file_that_is_deleted_while_it_is_identified_is_seen_to_leave() {
    let mut rig = Rig::new("app.log*", RENAME_COPY, Text::Plain);
    rig.write(&[20]);
    rig.rotate_until_unlink();
    rig.race_once("read", |it| it.run(ALL));
    rig.poll();
    assert_eq!(rig.finish(), (0, 0));
}

#[test]
fn of_a_file_and_its_successor_that_are_identified_together_the_successor_is_watched() {
    // A hash map has them in either order.
    for _ in 0..12 {
        let scheme = (Move::RenameCopy, Packing::DelayCompress);
        let mut rig = Rig::new("app.log*", scheme, Text::Seconds);
        rig.write(&[20]);
        rig.rotate_until_unlink();
        rig.race_once("measure", |it| it.run(ALL));
        rig.poll();
        rig.write(&[3]);
        rig.rotate_until_unlink();
        rig.poll();
        assert_eq!(rig.finish(), (0, 0));
    }
}

#[test]
fn an_archive_that_gets_its_time_while_it_is_identified_is_not_taken_for_rewritten() {
    for _ in 0..12 {
        let mut rig = Rig::new("app.log*", (Move::Create, Packing::Compress), Text::Plain);
        rig.write(&[20]);
        rig.rotate(|it| {
            it.plan_rotation();
            // Up to the archive's last write.
            it.run(6);
        });
        let mut measured = 0;
        rig.race(move |point, it| {
            measured += u32::from(point == "measure");
            if measured == 3 {
                it.run(ALL);
            }
        });
        rig.poll();
        rig.send(false);
        assert_eq!(rig.finish(), (0, 0));
    }
}

#[test]
fn an_archive_succeeds_the_file_whose_time_it_has_kept_though_a_longer_one_begins_alike() {
    let scheme = (Move::CopyTruncate, Packing::DelayCompress);
    let mut rig = Rig::new("app.log*", scheme, Text::Monotone);
    for generations in [[4].as_slice(), &[0, 0], &[20], &[0, 0]] {
        rig.write(generations);
        rig.poll();
        rig.send(false);
    }
    assert_eq!(rig.finish(), (0, 0));
}

#[test]
fn a_later_generation_with_equal_text_does_not_succeed_a_file_whose_archive_is_known() {
    let mut rig = Rig::new("app.log*", DELAY, Text::Monotone);
    // The first generation may be a copy of the second. So it waits, and its archive is identified first.
    rig.write(&[3, 20]);
    rig.poll();
    rig.rotate(|it| {
        it.plan_rotation();
        it.run(2);
    });
    rig.poll();
    rig.rotate(|it| it.run(ALL));
    rig.poll();
    rig.pass_a_second();
    rig.poll();
    // The third waits likewise.
    rig.write(&[20, 20]);
    rig.poll();
    rig.rotate_until_unlink();
    rig.poll();
    assert_eq!(rig.finish().0, 0);
}

#[test]
#[should_panic(expected = "doubled")]
fn known_issue_a_generation_that_no_poll_saw_is_taken_for_the_next_which_begins_alike() {
    let mut rig = Rig::new(
        "app.log*",
        (Move::CopyTruncate, Packing::None),
        Text::Monotone,
    );
    for generations in [[3].as_slice(), &[0, 3, 20]] {
        rig.write(generations);
        rig.poll();
        rig.send(false);
    }
    rig.write(&[0, 3]);
    rig.poll();
    let (lost, doubled) = rig.finish();
    assert!(lost == 0, "{lost} lines are lost");
    assert!(doubled == 0, "{doubled} lines are doubled");
}

/// Says what is wrong, if anything is. Only text without times may be doubled, where rotation changes its inode:
/// after a kill, or if its generations begin alike, since these are rotated within 2 s of each other.
fn fault_of(seed: u64) -> Option<String> {
    let cases = Vec::from_iter(iproduct!(
        [false, true],
        ["app.log*", "app.log"],
        [Text::Seconds, Text::Plain, Text::Monotone],
        [Packing::None, Packing::Compress, Packing::DelayCompress],
        [Move::Create, Move::CopyTruncate, Move::RenameCopy]
    ));
    let case @ (has_kills, pattern, text, packing, way) = cases[seed as usize % cases.len()];
    let mut rig = Rig::new(pattern, (way, packing), text);
    let mut dice = SmallRng::seed_from_u64(seed);
    rig.rotate(|it| {
        for _ in 0..4 {
            for _ in 0..dice.random_range(1..3) {
                it.plan_lines(*[3, 4, 20].choose(&mut dice).unwrap());
            }
            it.plan_rotation();
        }
        it.plan_lines(3);
    });
    let (mut rivals_dice, odds) = (SmallRng::from_rng(&mut dice), dice.random_range(0.0..0.15));
    rig.race(move |point, it| {
        if rivals_dice.random_bool(odds) && !it.is_done() {
            it.trace.push(format!("[before {point}:"));
            it.run(rivals_dice.random_range(1..8));
            it.trace.push("]".into());
        }
    });
    while !rig.logrotate.borrow().is_done() {
        rig.rotate(|it| it.run(dice.random_range(0..8)));
        if dice.random_bool(0.3) {
            rig.pass_a_second();
        }
        rig.poll();
        if dice.random_bool(0.6) {
            rig.send(false);
        } else {
            rig.follower("spool").spool_some();
        }
        if has_kills && dice.random_bool(0.4) {
            rig.kill();
        }
    }
    let (lost, doubled) = rig.finish();
    let keeps_inodes = matches!((way, packing), (Move::Create, Packing::None));
    let may_double =
        !keeps_inodes && (text == Text::Monotone || (has_kills && text == Text::Plain));
    let trace = rig.logrotate.borrow().trace.join(" ");
    (lost > 0 || (doubled > 0 && !may_double))
        .then(|| format!("seed {seed}, {case:?}: {lost} lost, {doubled} doubled: {trace}"))
}

#[test]
fn no_interleaving_with_logrotate_loses_or_doubles_a_line() {
    let count = std::env::var("STRATUM_TEST_HISTORIES").map_or(216, |it| it.parse().unwrap());
    let faults = thread::scope(|scope| {
        let faults_from = |first| {
            (first..count)
                .step_by(THREADS as usize)
                .filter_map(fault_of)
        };
        let threads = (0..THREADS).map(|it| scope.spawn(move || faults_from(it).collect_vec()));
        let threads = threads.collect_vec().into_iter();
        threads.flat_map(|it| it.join().unwrap()).collect_vec()
    });
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}
