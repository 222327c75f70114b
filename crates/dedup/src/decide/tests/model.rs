//! Plays random histories to four stores: one that keeps its ids, one whose ids expire, one that loses them, and one that
//! is recovered from its files.
//!
//! A sender has one block of logs, which it sends whole, cut, regrouped and shuffled, in batches and in races. A replica
//! logs some of the same lines at the same times. Rules, drops, purges and an upgrade come between. The invariants:
//!
//! 1. What is acknowledged is live or purged, in as many copies as its block has.
//! 2. An unchanged retry with an identity doubles nothing.
//! 3. A piece whose accepted logs' pairs have an identity stores nothing again.
//! 4. Nothing purged returns.
//! 5. A store whose ids expire gives the same rows and replies.
//! 6. A recovery changes no count.
//! 7. Once ids are lost, a stored block in any order doubles none of its logs that have a time: if it is known in any
//!    order by ids, or if all those logs are stored and have an identity by themselves.
//! 8. Masking changes no row and no reply, whenever it begins and however it changes. From then on no id, delivery or link
//!    is stored that a store without it has.
//!
//! `STRATUM_DEDUP_SEEDS` sets the number of histories.

use std::{collections::HashMap, ops::Range};

use super::*;
use crate::{
    HeldRows,
    evidence::{has_identity, is_certain},
};

const SEEDS: u64 = 3000;
const THREADS: usize = 8;
const STEPS: usize = 14;

struct Choices(u64);

impl Choices {
    fn below(&mut self, count: usize) -> usize {
        self.0 = xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes());
        self.0 as usize % count
    }

    fn of<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.below(all.len())].clone()
    }

    fn chance(&mut self, percent: usize) -> bool {
        self.below(100) < percent
    }

    fn range(&mut self, length: usize) -> Range<usize> {
        let start = self.below(length);
        start..start + 1 + self.below(length - start)
    }
}

struct History {
    choices: Choices,
    /// Those of the sender's block, as [`Record::parse`] reads them.
    logs: Vec<String>,
    is_fine: bool,
    how: &'static str,
    /// In the order of the module's first sentence.
    stores: [Store; 4],
    /// Those of the last store.
    files: Vec<FileIds>,
    sent: Vec<String>,
    /// For each request, the places of the records that any try of it has had accepted.
    accepted: HashMap<String, Vec<usize>>,
    /// The bodies that the first request stored, if that was the whole block and had an identity.
    first: Option<Vec<String>>,
    /// Whether any try has had a record rejected, and whether one had below feature level 3.
    has_rejected: [bool; 2],
    steps: usize,
    story: Vec<String>,
}

/// Equal logs have the same.
fn key(record: &Record) -> (String, Nanos) {
    (record.body(), record.log.time)
}

fn is_named(log: &str) -> bool {
    log.starts_with('U') || log.starts_with("line")
}

fn has_name(record: &Record) -> bool {
    !record.log.attributes.is_empty()
}

impl History {
    fn new(seed: u64) -> Self {
        let mut choices = Choices(seed);
        let (is_fine, has_twins) = (choices.chance(60), choices.chance(40));
        let (untimed, named) = (
            choices.of(&[0, 0, 0, 40, 40, 100]),
            choices.of(&[0, 0, 0, 5, 30]),
        );
        let size = if is_fine {
            3 + choices.below(8)
        } else {
            20 + choices.below(20)
        };
        let (mut logs, mut time) = (Vec::<String>::new(), 0);
        for number in 0..size {
            // A minute apart, neighbours have halves.
            let step = choices.of(&[1, 1, 1, 1, 1, 1, 1, 1, 1, 70_000]) * MILLISECOND;
            time += if is_fine {
                step / 1000 * 1000 / 50 * choices.of(&[1, 50]) + 1
            } else {
                step
            };
            let body = if choices.chance(named) {
                choices.of(&["U", "line"])
            } else {
                "l"
            };
            let time = if choices.chance(untimed) { 0 } else { time };
            logs.push(match has_twins && number > 0 && choices.chance(30) {
                true => choices.of(&logs[number.saturating_sub(2)..]),
                false => format!(
                    "{body}{number}@{time}/{}",
                    choices.of(&["DEBUG", "INFO", "INFO"])
                ),
            });
        }
        let store = Store {
            has_links: choices.chance(80),
            ..Store::default()
        };
        Self {
            how: if untimed == 100 && named == 0 || choices.chance(20) {
                "key:"
            } else {
                ""
            },
            story: vec![format!("seed {seed}, with links: {}", store.has_links)],
            stores: [(); 4].map(|()| store.clone()),
            choices,
            logs,
            is_fine,
            files: Vec::new(),
            sent: Vec::new(),
            accepted: HashMap::new(),
            first: None,
            steps: 0,
            has_rejected: [false; 2],
        }
    }

    #[track_caller]
    fn hold(&self, is_so: bool, invariant: &str) {
        assert!(is_so, "broken: {invariant}\n{}", self.story.join("\n"));
    }

    /// Also tells whether it is the block or a piece of it.
    fn any_request(&mut self) -> (String, bool) {
        let (choices, mut logs) = (&mut self.choices, self.logs.clone());
        let piece = |choices: &mut Choices| self.logs[choices.range(self.logs.len())].join(" ");
        let (text, is_piece) = match choices.below(19) {
            0..3 if !self.sent.is_empty() => return (choices.of(&self.sent), false),
            0..6 => (logs.join(" "), true),
            6..12 => (piece(choices), true),
            12 => (format!("{} | {}", piece(choices), piece(choices)), false),
            13 => {
                logs.sort_by_cached_key(|_| choices.below(100));
                (logs.join(" "), false)
            }
            // A record with a name may come at another level, and a line under another service.
            14..17 if logs.iter().any(|it| is_named(it)) => {
                let of_lines = choices.of(&["INFO", "SHOP"]);
                for log in logs.iter_mut().filter(|it| is_named(it)) {
                    let level = if log.starts_with('U') {
                        "INFO"
                    } else {
                        of_lines
                    };
                    *log = log.replace("DEBUG", level);
                }
                let only_named = choices.chance(60);
                logs.retain(|it| is_named(it) || !only_named);
                (logs.join(" "), false)
            }
            14..17 => (piece(choices), true),
            _ => return (self.replica(), false),
        };
        (format!("{}{text}", self.how), is_piece)
    }

    /// New events. Those that equal logs of the block lie alone between others, or in twos if their times are coarse.
    fn replica(&mut self) -> String {
        let (number, some) = (self.steps, self.choices.range(self.logs.len()));
        let places = self.choices.of(&[some, 0..self.logs.len()]);
        let equal = self.logs[places]
            .iter()
            .filter(|it| !is_named(it))
            .collect_vec();
        let logs = equal.chunks(if self.is_fine { 1 } else { 2 }).map(|it| {
            let other = self.choices.below(1 << 30);
            format!(
                "{} new{number}x{other}@{} ",
                it.iter().join(" "),
                1001 + number
            )
        });
        format!("{}new{number}@77 {}", self.how, logs.collect::<String>())
    }

    /// One or two requests, in a batch or in a race.
    fn send(&mut self) {
        let mut requests = vec![self.any_request()];
        match self.choices.below(6) {
            0 => requests.push(requests[0].clone()),
            1 => requests.push(self.any_request()),
            _ => {}
        }
        let (is_race, mut replies) = (requests.len() == 2 && self.choices.chance(50), Vec::new());
        for number in 0..self.stores.len() {
            let store = &mut self.stores[number];
            let tries = requests
                .iter()
                .map(|it| (store.decode(&Request::parse(&it.0)), it));
            let (tries, requests): (Vec<_>, Vec<_>) =
                tries.filter(|it| !it.0.rows.is_empty()).unzip();
            let size = if is_race { 1 } else { 2 };
            let flushes = tries
                .chunks(size)
                .map(|it| store.decide(it.to_vec()))
                .collect_vec();
            let (mut marks, is_unchanged) = (Vec::new(), requests.iter().all_equal());
            for (mut flush, requests) in flushes.into_iter().zip(requests.chunks(size)) {
                // Two different requests that race may miss each other by chance, so the second begins after the first.
                if !is_unchanged {
                    flush = self.stores[number].decide(flush.tries);
                }
                let before = self.stores[number].clone();
                if !self.stores[number].commit(&flush) {
                    let refused = flush.file();
                    flush = self.stores[number].decide(flush.tries);
                    assert!(self.stores[number].commit(&flush));
                    self.check_refused_upload(number, refused);
                }
                self.files
                    .extend((number == 3 && !flush.selection.is_empty()).then(|| flush.file()));
                for (at, request) in requests.iter().enumerate() {
                    let race = if is_race { " in a race" } else { "" };
                    let text = request.0.replace("/DEBUG", "D").replace("/INFO", "");
                    let text = if number == 0 {
                        format!("{text}{race}")
                    } else {
                        format!("  store {number}")
                    };
                    self.story.push(format!("{text}: {}", flush.marks()[at]));
                    self.check_acknowledged(&self.stores[number], &flush, at, !marks.is_empty());
                    match number {
                        0 => self.check_new_rows(&before, &flush, at, request),
                        2 => self.check_whole_block(&before, &flush, at, &request.0),
                        _ => {}
                    }
                }
                marks.extend(flush.marks());
            }
            replies.push(marks);
        }
        self.hold(replies[0] == replies[1], "5. the window changes no outcome");
        let rows = |marks: &[String]| marks.concat().replace(|it| !"+-".contains(it), "");
        self.hold(
            rows(&replies[0]) == rows(&replies[3]),
            "6. a recovery changes no count",
        );
    }

    /// A recovery cannot tell it from the upload that won the race.
    fn check_refused_upload(&self, store: usize, refused: FileIds) {
        if store == 3 {
            let mut held = HeldRows::of_ids_in(std::slice::from_ref(&refused), Nanos::MIN);
            held.add(self.files.last().expect("one has won"));
            self.hold(
                !held.add(&refused).contains(&false),
                "6. a recovery keeps one of two racing tries",
            );
        }
    }

    fn check_acknowledged(&self, store: &Store, flush: &Flush, number: usize, is_second: bool) {
        let Try { identity, rows } = &flush.tries[number];
        let copies = store.live_rows().counts_by(|it| key(&it.record));
        let is_purged = |log| {
            store
                .rows
                .iter()
                .any(|it| it.is_purged && key(&it.record) == log)
        };
        let group = |it: &Row| {
            if identity.has_idempotency_key {
                0
            } else {
                it.place.0
            }
        };
        let sent = rows.iter().counts_by(|it| (key(&it.record), group(it)));
        let sent = sent.into_iter().filter(|it| !is_purged(it.0.0.clone()));
        let missing: usize = sent
            .map(|((log, _), count)| count.saturating_sub(*copies.get(&log).unwrap_or(&0)))
            .sum();
        self.hold(
            missing <= flush.selection.dropped_rows[number] as usize,
            "1. what is acknowledged is live or purged",
        );
        let is_replicas =
            rows[0].record.body() == format!("new{}", self.steps) && number == 0 && !is_second;
        if is_replicas && store.horizon.lost == Cutoff::default() && identity.refused.is_empty() {
            let mut left_out = rows
                .iter()
                .enumerate()
                .filter(|it| !flush.is_kept(number, it.0));
            self.hold(
                left_out.all(|it| is_purged(key(&it.1.record))),
                "1. a replica's logs are stored",
            );
        }
    }

    /// For the store that keeps its ids, as it was `before` the `flush`.
    fn check_new_rows(
        &mut self,
        before: &Store,
        flush: &Flush,
        number: usize,
        (text, is_piece): &(String, bool),
    ) {
        let Try { identity, rows } = &flush.tries[number];
        let has_rejected = !identity.refused.is_empty();
        self.has_rejected[0] |= has_rejected;
        self.has_rejected[1] |= has_rejected && !before.has_links;
        let has_twins = !self.logs.iter().all_unique();
        // The pairs of such logs expire, and they have no rows to be sought by: see `undecidable`.
        let is_accepted = |body: &String| rows.iter().any(|it| it.record.body() == *body);
        let rejects_a_stored_log = (Request::parse(text)
            .blocks
            .concat()
            .iter()
            .map(Record::body))
        .any(|it| !is_accepted(&it) && self.first.iter().flatten().contains(&it));
        let is_known_piece = *is_piece
            && text.contains(' ')
            && identity
                .parts
                .iter()
                .any(|it| it.is_block() || it.shape == crate::Shape::Named)
            && !self.has_rejected[1]
            && (!self.has_rejected[0] || !has_twins && (self.is_fine || !rejects_a_stored_log));
        let earlier = self.accepted.get(text).cloned().unwrap_or_default();
        for (_, row) in rows
            .iter()
            .enumerate()
            .filter(|it| flush.is_kept(number, it.0))
        {
            let equal = before
                .rows
                .iter()
                .filter(|it| key(&it.record) == key(&row.record));
            let was_dropped = equal
                .clone()
                .any(|it| !it.is_purged && before.is_dropped(it));
            let is_live = equal
                .clone()
                .any(|it| !it.is_purged && !before.is_dropped(it));
            let is_purged = equal.clone().any(|it| it.is_purged);
            let is_retry = identity.request.is_some() && earlier.contains(&row.place.1);
            self.hold(
                !is_retry || was_dropped,
                "2. an unchanged retry doubles nothing",
            );
            let is_in_first = is_known_piece
                && self
                    .first
                    .as_ref()
                    .is_some_and(|it| it.contains(&row.record.body()));
            self.hold(
                !is_in_first || was_dropped && (!is_live || has_twins),
                "3. a piece stores nothing again",
            );
            // What has neither a name nor a time cannot be told from a new log, unless it is a retry.
            let is_recognisable = match (has_name(&row.record), row.record.log.time) {
                (true, _) => !(has_twins || text.contains('|') && identity.has_idempotency_key),
                (false, 0) => (is_retry || is_in_first) && !was_dropped,
                // Below level 3, the row of a block without an identity does not keep its key.
                (false, _) => {
                    let lacks_key = |it: &Row| {
                        !it.is_of_level_3 && matches!(it.delivery, Some(Delivery::Request(_)))
                    };
                    !identity.has_idempotency_key
                        || equal.clone().any(|it| it.is_purged && !lacks_key(it))
                }
            };
            self.hold(!(is_purged && is_recognisable), "4. nothing purged returns");
        }
        if self.sent.is_empty()
            && identity.blocks().count() > 0
            && *text == format!("{}{}", self.how, self.logs.join(" "))
        {
            self.first = Some(rows.iter().map(|it| it.record.body()).collect());
        }
        (self.accepted.entry(text.clone()).or_default()).extend(rows.iter().map(|it| it.place.1));
        self.sent.push(text.clone());
    }

    /// For the store that loses its ids, as it was `before` the `flush`.
    fn check_whole_block(&self, before: &Store, flush: &Flush, number: usize, text: &str) {
        let Try { identity, rows } = &flush.tries[number];
        let sent = text.trim_start_matches(self.how).split(' ').sorted();
        if before.horizon.lost.version == Version(0)
            || self.first.is_none()
            || identity.blocks().count() == 0
            || !sent.eq(self.logs.iter().sorted())
        {
            return;
        }
        // The first try was the whole block.
        let of_first_try = before.rows.iter().filter(|it| it.version == Version(1));
        let is_stored =
            |at: &usize| (of_first_try.clone()).any(|it| key(&it.record) == key(&rows[*at].record));
        let timed = (0..rows.len()).filter(|&at| identity.is_timed_log(at));
        // Rows show their block in any order from level 3 on, unless they show a key.
        let is_known_in_any_order = is_certain(&identity.rows)
            && !identity.has_idempotency_key
            && before.rows[0].is_of_level_3;
        let are_all_stored = timed.clone().count() > 1
            && timed.clone().all(|it| is_stored(&it))
            && has_identity(&timed.clone().map(|at| identity.rows[at]).collect_vec())
            && !self.logs.iter().any(|it| is_named(it));
        self.hold(
            !(is_known_in_any_order || are_all_stored)
                || !timed.filter(is_stored).any(|at| flush.is_kept(number, at)),
            "7. once ids are lost, a block in any order doubles no log with a time",
        );
    }

    fn change_all(&mut self, what: String, change: impl Fn(&Store) -> Store) {
        self.story.push(what);
        self.stores = self.stores.each_ref().map(change);
    }

    fn step(&mut self) {
        self.steps += 1;
        match self.choices.below(20) {
            0..12 => self.send(),
            12 | 13 => self.change_all("a rule is set or lifted".into(), |it| Store {
                has_rule: !it.has_rule,
                ..it.clone()
            }),
            14 => self.change_all("DEBUG is dropped".into(), Store::dropped),
            15 => {
                let body = Record::parse(&self.choices.of(&self.logs)).body();
                self.change_all(format!("{body} is purged"), |it| {
                    it.purged_if(|row| row.record.body() == body)
                });
            }
            16 => self.change_all("level 3".into(), |it| Store {
                has_links: true,
                ..it.clone()
            }),
            _ => {
                self.story
                    .push("ids expire, are lost, or are read from the files".into());
                let [_, expires, loses, recovers] = &mut self.stores;
                (*expires, *loses) = (expires.expired(), loses.with_only_the_ids_in_rows());
                let add = |ids: Ids, file: &FileIds| ids.merged(&file.to_ids());
                (recovers.lasting, recovers.short_lived) =
                    (self.files.iter().fold(Ids::default(), add), Ids::default());
            }
        }
    }
}

/// Plays a history twice, and changes the masking between the steps of one.
fn play_with_masking(seed: u64) {
    let (mut plain, mut masked, mut choices) =
        (History::new(seed), History::new(seed), Choices(!seed));
    let (mut changes, mut before_masking) = (Vec::new(), None);
    for _ in 0..STEPS {
        if masked.stores[0].has_links && choices.chance(25) {
            let masking = choices.of(&[0, u64::MAX, choices.0, choices.0]);
            changes.push((masked.story.len(), masking));
            before_masking.get_or_insert_with(|| masked.stores[0].clone());
            (masked.stores.iter_mut()).for_each(|it| it.masking = Some(masking));
        }
        plain.step();
        masked.step();
        let invariant = format!(
            "8. masking changes nothing: {changes:?}\n{}\nand masked:",
            plain.story.join("\n")
        );
        // Once ids are lost, a piece that equals the rows of several blocks is compared with the one of the highest hash.
        // So chance decides whether its reply counts it.
        let told = |it: &History| {
            let lines = it.story.iter().map(|it| match it.starts_with("  store 2") {
                true => it
                    .trim_end_matches(|it: char| it.is_ascii_digit() || it == '!')
                    .to_owned(),
                false => it.clone(),
            });
            lines.collect_vec()
        };
        masked.hold(told(&masked) == told(&plain), &invariant);
    }
    let Some(before) = before_masking else { return };
    let [plain_store, store] = [&plain, &masked].map(|it| &it.stores[0]);
    let ids = |it: &Store| it.lasting.merged(&it.short_lived);
    let (old_ids, plain_ids) = (ids(&before), ids(plain_store));
    let are_ids_sealed = (ids(store).iter())
        .all(|(kind, id)| old_ids[kind].contains(id) || !plain_ids[kind].contains(id));
    let mut rows = std::iter::zip(&store.rows, &plain_store.rows).skip(before.rows.len());
    let are_rows_sealed = rows.all(|(row, plain)| {
        // Without an id, a request has a random one.
        let is_random = matches!(row.delivery, Some(Delivery::Request(it)) if it.wrapping_sub(START as u32) < 1 << 16);
        let halves = |it: &Row| [0, 32].map(|shift| it.fingerprint.link.map_or(0, |it| (it >> shift) as u32));
        (row.delivery.is_none() || is_random || row.delivery != plain.delivery)
            && std::iter::zip(halves(row), halves(plain)).all(|it| it.0 == 0 || it.0 != it.1)
            && (row.name.is_none() || row.name != plain.name)
    });
    masked.hold(are_ids_sealed && are_rows_sealed, "8. every hash is sealed");
}

#[test]
fn no_history_breaks_an_invariant() {
    for_each_seed(|seed| {
        let mut history = History::new(seed);
        (0..STEPS).for_each(|_| history.step());
    });
}

#[test]
fn nor_does_one_with_masking() {
    for_each_seed(play_with_masking);
}

fn for_each_seed(play: fn(u64)) {
    let seeds = std::env::var("STRATUM_DEDUP_SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    std::thread::scope(|scope| {
        for thread in 0..THREADS {
            let seeds = (0..seeds).skip(thread).step_by(THREADS);
            scope.spawn(move || seeds.for_each(play));
        }
    });
}
