//! A model of a store under rules and purges, to which logs are sent again and again.
//!
//! Invariant: at its ack, each log that is not rejected is live exactly once, or has been purged.

use itertools::Itertools;
use stratum_model::{Log, MINUTE, Origin, Rejection, Selector, Signal, Tenant, Value};
use stratum_wire::{decode, encode};

use super::*;
use crate::{
    EqualRows, FileIds, Fingerprint, Fingerprinter, IdKind, IdSet, IdentityBuilder, Ids, Selection,
    set::newest_row,
};

const START: Nanos = 1000 * MINUTE;
const LEVELS: [Option<&str>; 3] = [Some("DEBUG"), Some("INFO"), None];
const SERVICES: [&str; 2] = ["cart", "shop"];
const BLOCKS: usize = 3;
const BLOCK_LOGS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    UidAndTime,
    Uid,
    UidAndObservedTime,
    Line,
    /// It comes as a line, or under its program's uid alone.
    LineOrUid,
    Bare,
    TimeOnly,
}

/// How requests are made of the blocks.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Cut {
    /// Always of all. It has a key, so no block needs an identity.
    Never,
    BetweenBlocks,
    /// The same, and the logs of a block come in any order.
    Shuffled,
    /// Each block grows from a log with a uid, which is never refused.
    Prefixes,
    /// A log without a name may then come with new neighbours, and be doubled.
    Anywhere,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Row {
    log: usize,
    service: &'static str,
    level: Option<&'static str>,
    time: Nanos,
}

struct Try {
    identity: Identity,
    rows: Vec<Row>,
}

struct Choices(u64);

impl Choices {
    fn below(&mut self, count: usize) -> usize {
        self.0 = xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes());
        self.0 as usize % count
    }

    fn of<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.below(all.len())]
    }
}

struct Model {
    choices: Choices,
    cut: Cut,
    has_key: bool,
    /// Whether release 0.2 leads now and then. It makes no recovery, and sees no line.
    has_older_leaders: bool,
    was_recovered: bool,
    /// Of each log, with the level that it has if it has no name.
    kinds: Vec<(Kind, Option<&'static str>)>,
    now: Nanos,
    floors: Vec<Expiry>,
    known: Known,
    files: Vec<Vec<u8>>,
    /// Dropped ones stay, as they do in their files.
    rows: Vec<Row>,
    tombstones: Vec<Row>,
    history: Vec<String>,
}

impl Model {
    fn new(cut: Cut, mut choices: Choices) -> Self {
        use Kind::*;
        let has_older_leaders = choices.below(3) == 0;
        let kind = |log| {
            let kinds: &[_] = match cut {
                Cut::Never => &[Bare, Bare, Bare, Bare, Bare, Uid, UidAndTime, TimeOnly],
                _ if log % BLOCK_LOGS == 0 => &[Uid],
                // Another observed time makes another block.
                Cut::BetweenBlocks | Cut::Shuffled => {
                    &[Bare, Bare, Uid, UidAndTime, Line, TimeOnly]
                }
                Cut::Prefixes => &[Bare, Bare, Uid, UidAndObservedTime, Line],
                _ => &[
                    Bare,
                    Bare,
                    Uid,
                    UidAndTime,
                    UidAndObservedTime,
                    Line,
                    LineOrUid,
                    TimeOnly,
                ],
            };
            let kind = match choices.of(kinds) {
                Line | LineOrUid if has_older_leaders => Uid,
                kind => kind,
            };
            (kind, choices.of(&LEVELS))
        };
        Self {
            kinds: (0..BLOCKS * BLOCK_LOGS).map(kind).collect(),
            has_key: cut == Cut::Never || choices.below(2) == 1,
            has_older_leaders,
            was_recovered: false,
            cut,
            choices,
            now: START,
            floors: Vec::new(),
            known: Known::default(),
            files: Vec::new(),
            rows: Vec::new(),
            tombstones: Vec::new(),
            history: Vec::new(),
        }
    }

    fn is_dropped(&self, row: &Row) -> bool {
        row.time < self.known.horizon.dropped_before
            || (self.floors.iter()).any(|it| it.covers(row.service, row.level, row.time))
    }

    fn live_rows(&self) -> impl Iterator<Item = &Row> {
        self.rows.iter().filter(|it| !self.is_dropped(it))
    }

    fn has_name(&self, log: usize) -> bool {
        !matches!(self.kinds[log].0, Kind::Bare | Kind::TimeOnly)
    }

    fn has_timed_uid(&self, log: usize) -> bool {
        matches!(self.kinds[log].0, Kind::UidAndTime | Kind::LineOrUid)
    }

    /// As it is sent now.
    fn log(&self, number: usize) -> (Origin<'static>, Log<'static>) {
        let (kind, name) = (self.kinds[number].0, format!("log {number}"));
        let service = SERVICES[number / BLOCK_LOGS % 2];
        let origin = Origin {
            resource: vec![("service.name".into(), service.into())],
            ..Origin::default()
        };
        if kind == Kind::Line {
            return (origin, crate::named_line(name, 0));
        }
        let uid = ("log.record.uid".into(), Value::Text(name.clone().into()));
        let has_time = matches!(kind, Kind::UidAndTime | Kind::LineOrUid | Kind::TimeOnly);
        let log = Log {
            time: Nanos::from(has_time) * (START - 777 + number as Nanos),
            observed_time: (kind == Kind::UidAndObservedTime).then_some(self.now - 333),
            attributes: Vec::from_iter(self.has_name(number).then_some(uid)),
            body: Value::Text(name.into()),
            ..Log::default()
        };
        (origin, log)
    }

    fn any_try(&mut self) -> Try {
        let key = self.has_key.then_some(&b"key"[..]);
        let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, key);
        let (mut rows, mut stamp) = (Vec::new(), self.now);
        let blocks = match self.cut {
            Cut::Never => usize::MAX,
            _ => 1 + self.choices.below((1 << BLOCKS) - 1),
        };
        for block in (0..BLOCKS).filter(|it| blocks >> it & 1 == 1) {
            let places = match self.cut {
                Cut::Never | Cut::BetweenBlocks | Cut::Shuffled => 0..BLOCK_LOGS,
                Cut::Prefixes => 0..BLOCK_LOGS - self.choices.below(BLOCK_LOGS),
                Cut::Anywhere => self.choices.below(3)..BLOCK_LOGS - self.choices.below(3),
            };
            let mut numbers = places.map(|it| block * BLOCK_LOGS + it).collect_vec();
            if self.cut == Cut::Shuffled {
                numbers.sort_by_cached_key(|_| self.choices.below(4));
            }
            for number in numbers {
                let ((origin, mut log), (kind, level)) = (self.log(number), self.kinds[number]);
                if kind == Kind::LineOrUid && self.choices.below(2) == 0 {
                    log.attributes
                        .extend(crate::named_line(format!("line {number}"), 0).attributes);
                }
                let stated = Some(log.time).filter(|it| *it != 0).or(log.observed_time);
                let row = Row {
                    log: number,
                    service: match kind {
                        Kind::Line => self.choices.of(&SERVICES),
                        _ => SERVICES[block % 2],
                    },
                    level: if self.has_name(number) {
                        self.choices.of(&LEVELS)
                    } else {
                        level
                    },
                    time: stated.unwrap_or(stamp),
                };
                stamp += Nanos::from(stated.is_none());
                let verdict = if self.is_dropped(&row) {
                    Err(Rejection::TooOld)
                } else {
                    Ok(())
                };
                builder.add_log(&origin, &log, row.time, verdict);
                rows.extend(verdict.is_ok().then_some(row));
            }
            builder.end_block().unwrap();
        }
        let mut identity = builder.finish().unwrap();
        let classes = rows.iter().map(|it| RowClass::of(it.service, it.level));
        identity.note_rows(self.now..stamp, classes);
        self.now += 1000;
        Try { identity, rows }
    }

    /// As an ingester does it.
    fn select(&self, batch: &mut [Try]) -> (Selection, Ids) {
        let mut known = self.known.clone();
        loop {
            let identities = batch.iter().map(|it| &it.identity).collect_vec();
            let all = Selection::of(&identities, &Ids::default()).ids;
            let asked = all.merged(&Identity::marks_of(&identities).unwrap_or_default());
            known.stored = Ids::from_fn(|kind| {
                self.known.stored[kind].filtered(|it| {
                    asked[kind].contains(it.0) && newest_row(it) >= known.horizon.dropped_before
                })
            });
            let mut has_gained = false;
            for Try { identity, rows } in &mut *batch {
                has_gained |= identity.heed_holes(&known.stored).unwrap();
                has_gained |= identity.heed_holes(&all).unwrap();
                let classes = rows.iter().map(|it| (it.service, it.level));
                let suspects = known.suspects(identity, &self.floors, self.was_recovered, classes);
                has_gained |= identity.heed_marks(&suspects, &known.stored);
                let dropped = suspects
                    .iter()
                    .filter(|it| !self.spares(it, rows[it.row as usize]));
                identity.set_dropped_rows(dropped.map(|it| it.row).collect());
            }
            if !has_gained {
                break;
            }
            (batch.iter_mut()).for_each(|it| it.identity.set_dropped_rows(Vec::new()));
        }
        batch
            .iter_mut()
            .for_each(|it| self.find_late_rows(it, &known));
        let identities = batch.iter().map(|it| &it.identity).collect_vec();
        (Selection::of(&identities, &known.stored), known.stored)
    }

    fn spares(&self, suspect: &Suspect, own: Row) -> bool {
        let margin = Nanos::from(suspect.is_approximate) * Suspect::STAMPS_MAX;
        let is_equal = |it: &Row| {
            (it.log, it.service) == (own.log, own.service)
                && (it.time - suspect.time).abs() <= margin
        };
        let is_purged = self.tombstones.iter().any(is_equal);
        suspect.time >= self.known.horizon.dropped_before
            && match suspect.doubt {
                Doubt::Purged => is_purged,
                Doubt::Stored => is_purged || self.live_rows().any(is_equal),
                Doubt::Service(class) => {
                    let service = SERVICES.into_iter().find(|it| class.is_of(it)).unwrap();
                    let (level, time) = (class.level(), suspect.time);
                    !self.is_dropped(&Row {
                        service,
                        level,
                        time,
                        ..own
                    })
                }
            }
    }

    fn fingerprint(&self, row: &Row) -> Fingerprint {
        let (origin, log) = self.log(row.log);
        Fingerprinter::new(&Tenant::default(), Signal::Logs).log(&origin, &log, None)
    }

    fn find_late_rows(&self, Try { identity, rows }: &mut Try, known: &Known) {
        let late = identity.rows_to_find(known).into_iter();
        let late = late.filter(|&it| self.has_timed_uid(rows[it as usize].log));
        let own = late
            .map(|it| (it, self.fingerprint(&rows[it as usize])))
            .collect_vec();
        let mut equal = EqualRows::of(own.iter().map(|it| it.1));
        (self.live_rows()).for_each(|it| equal.add(self.fingerprint(it)));
        (self.tombstones.iter()).for_each(|it| equal.add_purged(self.fingerprint(it)));
        equal.note_in(identity, &own, known.horizon);
    }

    fn commit(&mut self, batch: &[Try], selection: &Selection) {
        let identities = batch.iter().map(|it| &it.identity).collect_vec();
        self.files
            .push(encode(&FileIds::of(&identities, selection, None)));
        let added = decode::<FileIds>(self.files.last().unwrap())
            .unwrap()
            .into_added();
        self.known.stored = decode(&encode(&self.known.stored.merged(&added))).unwrap();
        for (Try { rows, .. }, kept) in std::iter::zip(batch, &selection.kept_rows) {
            let is_kept = |it: &(usize, &Row)| kept.as_ref().is_none_or(|kept| kept[it.0]);
            self.rows
                .extend(rows.iter().enumerate().filter(is_kept).map(|it| it.1));
        }
        for (Try { rows, .. }, kept) in std::iter::zip(batch, &selection.kept_rows) {
            let rows = rows.iter().enumerate().map(|(at, it)| {
                let sign = if kept.as_ref().is_none_or(|kept| kept[at]) {
                    '+'
                } else {
                    '-'
                };
                format!("{sign}{}:{}/{}", it.log, it.service, it.level.unwrap_or(""))
            });
            self.history
                .push(format!("by {}: {}", self.now, rows.format(" ")));
        }
        batch
            .iter()
            .flat_map(|it| &it.rows)
            .for_each(|it| self.check(it.log));
    }

    fn check(&self, log: usize) {
        let (kind, floor) = (self.kinds[log].0, self.known.horizon.dropped_before);
        let live = self.live_rows().filter(|it| it.log == log).count();
        let mut tombstones = self
            .tombstones
            .iter()
            .filter(|it| it.log == log && it.time >= floor);
        let story = || format!("{log} of {:?}\n{}", self.kinds, self.history.join("\n"));
        assert!(
            live > 0 || tombstones.clone().next().is_some(),
            "lost: {}",
            story()
        );
        // Nothing ties a tombstone to the name of a line without a uid, so it lasts only as long as its row would have.
        let purged = tombstones.any(|it| kind != Kind::Line || !self.is_dropped(it));
        // What is left of a piece whose first pairs have expired may have no identity.
        let may_be_unknown =
            self.cut == Cut::Anywhere || self.cut == Cut::Prefixes && floor > START;
        if self.has_name(log) || !may_be_unknown {
            assert!(
                live + usize::from(purged) <= 1,
                "doubled or back: {}",
                story()
            );
        }
    }

    /// One or two batches ask at once. The second commits only if no id of it has changed since.
    fn send(&mut self) {
        let count = 1 + self.choices.below(2);
        let mut batches = Vec::from_iter((0..count).map(|_| {
            let tries = (0..=self.choices.below(2)).map(|_| self.any_try());
            tries.filter(|it| !it.rows.is_empty()).collect_vec()
        }));
        let selections = batches.iter_mut().map(|it| self.select(it)).collect_vec();
        let before = self.known.stored.clone();
        for (batch, (selection, _)) in std::iter::zip(&batches, selections) {
            let has_changed = |(kind, id)| before[kind].get(id) != self.known.stored[kind].get(id);
            if !selection.ids.iter().any(has_changed) {
                self.commit(batch, &selection);
            }
        }
    }

    fn expire_short_lived_ids(&mut self) {
        let mut builder = IdentityBuilder::new(
            &Tenant::default(),
            Signal::Logs,
            self.has_key.then_some(&b"key"[..]),
        );
        for log in (0..self.kinds.len()).filter(|&it| self.has_timed_uid(it)) {
            let (origin, log) = self.log(log);
            builder.add_log(&origin, &log, log.time, Ok(()));
            builder.end_block().unwrap();
        }
        let gone = IdSet::from_ids(builder.finish().unwrap().parts.iter().map(|it| it.id));
        let records = &mut self.known.stored[IdKind::Record];
        *records = records.filtered(|it| !gone.contains(it.0));
        self.history.push("the id window passed".into());
        self.known.horizon.expired = Cutoff::through(None, Some(self.now));
        self.known.horizon.expired_pairs = Some(Cutoff::default());
    }

    fn step(&mut self) {
        self.now += MINUTE;
        let before = self.now - MINUTE / 2 - self.choices.below(4) as Nanos * MINUTE;
        match self.choices.below(12) {
            0..6 => self.send(),
            6 | 7 => {
                let level = Selector::Level(self.choices.of(&["DEBUG", "INFO"]).into());
                let service = Selector::Service(vec![self.choices.of(&SERVICES).into()]);
                let selectors = [
                    level.clone(),
                    Selector::Not(level.clone().into()),
                    service.clone(),
                    Selector::And(vec![level, service]),
                ];
                let selector = selectors[self.choices.below(4)].clone();
                self.history
                    .push(format!("dropped {selector:?} before {before}"));
                self.floors.push(Expiry { selector, before });
            }
            8 => {
                let floor = &mut self.known.horizon.dropped_before;
                *floor = (before - 2 * MINUTE).max(*floor);
                self.history.push(format!("dropped all before {floor}"));
            }
            9 => {
                let log = self.choices.below(self.kinds.len());
                let live = self
                    .live_rows()
                    .filter(|it| it.log == log)
                    .copied()
                    .collect_vec();
                self.rows.retain(|it| !live.contains(it));
                self.history.push(format!("purged {live:?}"));
                self.tombstones.extend(live);
            }
            10 => self.expire_short_lived_ids(),
            _ if self.has_older_leaders => self.forget_descriptions(),
            // A recovery reads every file's ids again.
            _ => {
                self.was_recovered = true;
                self.history.push("recovered".into());
                for file in &self.files {
                    let ids = decode::<FileIds>(file).unwrap().to_ids();
                    self.known.stored = self.known.stored.merged(&ids);
                }
            }
        }
    }
}

#[test]
fn an_acknowledged_log_is_live_exactly_once_or_purged() {
    // `PROPTEST_CASES` asks for more.
    let cases = proptest::test_runner::Config::default().cases.max(8000);
    for seed in (0..cases).chain([8109, 10544, 10968, 15219, 21493, 137_092]) {
        let cuts = [
            Cut::Never,
            Cut::BetweenBlocks,
            Cut::Shuffled,
            Cut::Prefixes,
            Cut::Anywhere,
        ];
        let mut model = Model::new(cuts[seed as usize % 5], Choices(seed.into()));
        model.history.push(format!(
            "seed {seed}: {:?}, key: {}",
            model.cut, model.has_key
        ));
        (0..4 + seed % 23).for_each(|_| model.step());
    }
}

/// Release 0.2 has stored logs of that `kind`, a rule has dropped the DEBUG ones, and they come again at that `level`.
fn suspects_under_older_receipts(
    kind: Kind,
    level: Option<&'static str>,
    was_recovered: bool,
) -> Vec<Suspect> {
    let mut model = Model::new(Cut::Never, Choices(0));
    model.kinds.fill((kind, Some("DEBUG")));
    let Try { mut identity, .. } = model.any_try();
    let retry = model.any_try().identity;
    (identity.arrivals, identity.classes) = (0..0, Vec::new());
    model.known.stored = Ids::clone(&Selection::of(&[&identity], &Ids::default()).ids);
    let (selector, before) = (Selector::Level("DEBUG".into()), START + MINUTE);
    let rows = std::iter::repeat(("cart", level));
    (model.known).suspects(&retry, &[Expiry { selector, before }], was_recovered, rows)
}

#[test]
fn under_receipts_of_release_0_2_a_retry_is_judged_by_its_own_level() {
    for (kind, doubt) in [(Kind::Bare, Doubt::Purged), (Kind::Uid, Doubt::Stored)] {
        let suspects = suspects_under_older_receipts(kind, Some("DEBUG"), true);
        assert_eq!(suspects.len(), BLOCKS * BLOCK_LOGS);
        assert!(suspects.iter().all(|it| it.doubt == doubt));
    }
}

#[test]
fn a_log_with_a_uid_under_a_receipt_of_release_0_2_is_sought_at_any_level() {
    let suspects = suspects_under_older_receipts(Kind::Uid, Some("INFO"), false);
    assert_eq!(suspects.len(), BLOCKS * BLOCK_LOGS);
    assert!(suspects.iter().all(|it| it.doubt == Doubt::Stored));
}

#[test]
#[should_panic(expected = "they pass for stored")]
fn known_issue_a_receipt_of_release_0_2_does_not_tell_its_level() {
    let suspects = suspects_under_older_receipts(Kind::Uid, Some("INFO"), true);
    assert!(!suspects.is_empty(), "they pass for stored");
}

impl Model {
    /// Of a request with a key, whose logs have no names and are DEBUG and INFO in turn. The first is of that `kind`.
    fn of_bare_logs(kind: Kind) -> Self {
        let mut model = Self::new(Cut::Never, Choices(0));
        for (number, it) in model.kinds.iter_mut().enumerate() {
            *it = (Kind::Bare, LEVELS[number % 2]);
        }
        model.kinds[0] = (kind, None);
        model
    }

    fn send_once(&mut self) {
        self.now += MINUTE;
        let mut batch = [self.any_try()];
        let (selection, _) = self.select(&mut batch);
        self.commit(&batch, &selection);
    }

    fn drop_level(&mut self, level: &str, before: Nanos) {
        let selector = Selector::Level(level.into());
        self.floors.push(Expiry { selector, before });
    }

    /// As a leader of release 0.2 does.
    fn forget_descriptions(&mut self) {
        self.history.push("release 0.2 led".into());
        let strip =
            |(id, receipt): crate::Item| (id, receipt.map(|it| it.stored_as(Default::default())));
        self.known.stored =
            Ids::from_fn(|kind| self.known.stored[kind].iter().map(strip).collect());
    }
}

fn resend_after_release_0_2_has_led(first: Kind) {
    let mut model = Model::of_bare_logs(first);
    model.send_once();
    let before = model.now;
    model.drop_level("DEBUG", before);
    model.send_once();
    model.forget_descriptions();
    model.drop_level("INFO", before);
    model.send_once();
}

#[test]
fn a_second_resend_stores_what_was_dropped_though_release_0_2_has_led() {
    resend_after_release_0_2_has_led(Kind::Bare);
}

#[test]
fn so_it_does_beside_a_log_with_a_time() {
    resend_after_release_0_2_has_led(Kind::TimeOnly);
}

fn resend_of_purged_logs_of_release_0_2(first: Kind) {
    let mut model = Model::of_bare_logs(first);
    model.send_once();
    model.forget_descriptions();
    model.tombstones = std::mem::take(&mut model.rows);
    model.drop_level("DEBUG", model.now);
    model.send_once();
}

#[test]
fn purged_logs_that_release_0_2_stamped_stay_purged_under_a_rule() {
    resend_of_purged_logs_of_release_0_2(Kind::Bare);
}

#[test]
fn so_they_do_beside_a_log_with_a_time() {
    resend_of_purged_logs_of_release_0_2(Kind::TimeOnly);
}

#[test]
#[should_panic(expected = "its stamp is unknown")]
fn known_issue_release_0_2_hides_a_stamp_between_stated_times() {
    let block = |now: Nanos| {
        let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, None);
        for time in [START - MINUTE + 1, 0, START + MINUTE + 1] {
            let log = Log {
                time,
                ..Log::default()
            };
            let time = if time == 0 { now } else { time };
            builder.add_log(&Origin::default(), &log, time, Ok(()));
        }
        builder.finish().unwrap()
    };
    let stored = Selection::of(&[&block(START)], &Ids::default()).ids;
    let mut retry = block(START + 5 * MINUTE);
    retry.note_rows(START..START + 6 * MINUTE, std::iter::empty());
    let copy = retry.copies(|kind, id| stored[kind].get(id), true)[1];
    assert!(
        copy == StoredCopy::At(StoredAs::at(START)),
        "its stamp is unknown"
    );
}

#[test]
fn a_try_that_lost_a_race_does_not_describe_the_row_after_a_recovery() {
    let mut model = Model::of_bare_logs(Kind::Uid);
    model.kinds.fill((Kind::Uid, None));
    model.send_once();
    let (selector, before) = (Selector::ALL, model.now);
    model.floors.push(Expiry { selector, before });
    let (mut winner, mut loser) = ([model.any_try()], [model.any_try()]);
    let [won, lost] = [&mut winner, &mut loser].map(|it| model.select(it).0);
    model.commit(&winner, &won);
    let (stored, loser) = (&model.known.stored, &loser[0].identity);
    let file = || FileIds::of(&[loser], &lost, None);
    let copies = |added: Ids| {
        let all = stored.merged(&added);
        loser.copies(|kind, id| all[kind].get(id), true)
    };
    let expected = copies(Ids::default());
    assert_eq!(
        copies(file().into_ids_without(&[true; 15], stored)),
        expected
    );
    let repeats = Vec::from_iter((0..15).map(|it| it != 3));
    let mut with_one_kept = expected.clone();
    with_one_kept[3] = StoredCopy::At(loser.as_sent(3));
    assert_eq!(
        copies(file().into_ids_without(&repeats, stored)),
        with_one_kept
    );
    assert_ne!(copies(file().to_ids_beside(stored)), expected);
}

/// Of a block that has uids of its own around six lines without a time, which every block has.
fn piece(block: &str, places: Range<usize>, now: Nanos) -> Identity {
    let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, None);
    for (time, place) in (now..).zip(places.clone()) {
        let uid = Value::Text(format!("{block} {place}").into());
        let uid = (!(2..8).contains(&place)).then_some(("log.record.uid".into(), uid));
        let log = Log {
            body: Value::Text(format!("line {place}").into()),
            attributes: Vec::from_iter(uid),
            ..Log::default()
        };
        builder.add_log(&Origin::default(), &log, time, Ok(()));
    }
    let mut identity = builder.finish().unwrap();
    let classes = places.map(|_| RowClass::of("cart", Some("DEBUG")));
    identity.note_rows(now..now + 10, classes);
    identity
}

/// Two such blocks are stored, and a rule has dropped the first.
fn suspects_beside_a_dropped_block(block: &str, places: Range<usize>) -> Vec<Suspect> {
    let mut known = Known::default();
    for (block, now) in [("first", START), ("second", START + 2 * MINUTE)] {
        let added = Selection::of(&[&piece(block, 0..10, now)], &known.stored).ids;
        known.stored = known.stored.merged(&added);
    }
    let (selector, before) = (Selector::Level("DEBUG".into()), START + MINUTE);
    let request = piece(block, places, START + 3 * MINUTE);
    let rows = std::iter::repeat(("cart", Some("DEBUG")));
    known.suspects(&request, &[Expiry { selector, before }], false, rows)
}

#[test]
fn a_piece_is_not_judged_by_an_older_block_with_the_same_lines() {
    let suspects = suspects_beside_a_dropped_block("second", 1..9);
    assert!(suspects.is_empty(), "they pass for dropped");
    assert_eq!(suspects_beside_a_dropped_block("first", 1..7).len(), 6);
}

#[test]
fn new_logs_with_the_lines_of_a_dropped_block_are_no_suspects() {
    let suspects = suspects_beside_a_dropped_block("third", 0..10);
    assert!(suspects.is_empty(), "they pass for resent");
}

#[test]
fn a_retry_in_the_same_batch_is_left_out_though_a_later_block_has_stored_its_lines() {
    let later = piece("later", 0..10, START + 2000);
    let stored = Selection::of(&[&later], &Ids::default()).ids;
    for places in [0..10, 1..7] {
        let first = piece("first", 0..10, START);
        let retry = piece("first", places.clone(), START + 1000);
        let kept = Selection::of(&[&first, &retry], &stored).kept_rows;
        assert_eq!(kept, [None, Some(vec![false; places.len()])]);
    }
}

#[test]
#[should_panic(expected = "they pass for new")]
fn known_issue_a_piece_without_times_is_unknown_if_a_rule_rejects_its_neighbours() {
    let piece = |places: Range<Nanos>, of_named: Result<(), Rejection>| {
        let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, None);
        for place in places {
            let mut log = Log {
                body: Value::Text(format!("line {place}").into()),
                ..Log::default()
            };
            let mut verdict = Ok(());
            if !(2..5).contains(&place) {
                log.attributes = vec![("log.record.uid".into(), log.body.clone())];
                (log.time, verdict) = (START + place, of_named);
            }
            builder.add_log(&Origin::default(), &log, START + place, verdict);
        }
        builder.finish().unwrap()
    };
    let stored = Selection::of(&[&piece(0..7, Ok(()))], &Ids::default()).ids;
    let is_known = |verdict| {
        let kept = Selection::of(&[&piece(1..6, verdict)], &stored).kept_rows;
        kept[0].as_ref().is_some_and(|it| !it.contains(&true))
    };
    assert!(is_known(Ok(())));
    assert!(is_known(Err(Rejection::TooOld)), "they pass for new");
}

impl Model {
    /// Of one block without a key or times. Its letters have uids, and its digits are DEBUG.
    fn of_block(logs: &str) -> Self {
        let mut model = Self::new(Cut::BetweenBlocks, Choices(0));
        let kind = |it: char| match it.is_alphabetic() {
            true => (Kind::Uid, None),
            false => (Kind::Bare, Some("DEBUG")),
        };
        (model.kinds, model.has_key) = (logs.chars().map(kind).collect(), false);
        model
    }

    fn send_piece(&mut self, logs: Range<usize>) {
        self.now += MINUTE;
        let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, None);
        let rows = Vec::from_iter(std::iter::zip(self.now.., logs).map(|(time, log)| {
            let (origin, sent) = self.log(log);
            builder.add_log(&origin, &sent, time, Ok(()));
            Row {
                log,
                service: SERVICES[0],
                level: self.kinds[log].1,
                time,
            }
        }));
        let mut identity = builder.finish().unwrap();
        let classes = rows.iter().map(|it| RowClass::of(it.service, it.level));
        identity.note_rows(self.now..self.now + rows.len() as Nanos, classes);
        let mut batch = [Try { identity, rows }];
        let (selection, _) = self.select(&mut batch);
        self.commit(&batch, &selection);
    }
}

#[test]
#[should_panic(expected = "doubled")]
fn known_issue_a_piece_that_outlasts_its_rows_misses_their_resend() {
    let mut model = Model::of_block("01A2B");
    model.send_piece(0..5);
    model.send_piece(0..3);
    model.known.horizon.dropped_before = model.now - MINUTE / 2;
    model.send_piece(0..5);
    model.send_piece(0..3);
}

fn resend_from_both_ends(is_of_release_0_2: bool) {
    let mut model = Model::of_block("A012B");
    model.send_piece(0..5);
    if is_of_release_0_2 {
        model.forget_descriptions();
    }
    model.drop_level("DEBUG", model.now + MINUTE / 2);
    model.send_piece(0..4);
    model.send_piece(1..5);
}

#[test]
#[should_panic(expected = "doubled")]
fn known_issue_pieces_from_both_ends_of_a_dropped_block_double_its_logs() {
    resend_from_both_ends(false);
}

#[test]
#[should_panic(expected = "doubled")]
fn known_issue_so_they_do_if_release_0_2_stored_it() {
    resend_from_both_ends(true);
}
