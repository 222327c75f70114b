//! Settles what lines offer as their times and levels, by the layout that their file has shown.
//!
//! One line cannot tell whether `1798776000 bytes` begins with a time, but its neighbours can. So
//! lines are first counted, some hundreds at once, and then judged:
//!
//! | a time | is the line's if |
//! |---|---|
//! | in a layout that the file has shown: its first line's, one with levels, or a frequent one | always |
//! | in such a layout, which began without levels and has few | unless the log resumes after it, as after a listing |
//! | in another layout, whose several lines are in order and are no table | unless the log resumes after it |
//! | in any other, or without the level that the others have, or in a table | it fits in between the times around it |
//! | that is a stray among logs without times | it is within a day of the file's last write |
//! | that is a guess, such as a bare number | most lines have one in that place |
//!
//! Invariant: only the first three kinds can get a line refused. Any other time that the node would refuse
//! is not used among lines that it accepts, and is counted as unread.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    time::Duration,
};

use chrono::{DateTime, Utc};
use itertools::Itertools;
use stratum_model::{DAY, Level, Nanos, SECOND};

use super::stamp::Zone;

/// Counts are halved after so many lines, so that they follow a file that changes.
const MEMORY_LINES: u32 = 2048;
/// A layout of so many recent lines is the file's own, and not that of something which it quotes.
const SHOWN_LINES: u32 = 512;
/// So many lines in a new layout, after the last in the old, are another log and may begin earlier.
const APPENDED_LINES: u32 = 3;
/// A layout with no log of its own is a stray among so many times as many other logs.
const STRAY_RATIO: u32 = 8;
/// Threads leave a log's lines out of order by no more.
pub const DISORDER_MAX: Nanos = 60 * SECOND;
/// Zones differ by multiples of this.
const ZONE_STEP: Nanos = 900 * SECOND;
/// A program in another zone is so near to its neighbours, once that is allowed for.
const ZONE_ERROR_MAX: Nanos = 2 * SECOND;

/// So many lines wait to see whether the log resumes after them. More are a log of their own.
const WAITING_LINES_MAX: usize = 4096;

/// What comes after the lines that are settled.
#[derive(Clone, Copy, PartialEq)]
pub enum Sequel {
    /// More lines, for which the last of these may wait.
    Lines,
    /// A pipe has paused, and the log may yet resume.
    Pause,
    End,
}

/// What one line says, as far as it alone can tell.
#[derive(Debug, Default)]
pub struct Offer {
    pub time: Option<TimeOffer>,
    /// It offers no time, but has something like one.
    pub seems_timed: bool,
    pub levels: [Option<LevelOffer>; 2],
    pub loose_level: Option<LooseLevel>,
    /// Its header states its level, and not in a pair such as `level=info`.
    pub has_bare_level: bool,
    /// If the file does not say which of two it is.
    pub prefers_second_level: bool,
    pub is_indented: bool,
    /// That makes it an error, if it states no level.
    pub has_stack_trace: bool,
}

impl Offer {
    /// The level that needs no other line to be believed.
    pub fn certain_level(&self) -> Option<Level> {
        let [first, second] = (self.levels).map(|it| it.filter(|it| it.needs == Needs::Nothing));
        let second_first = second.filter(|_| self.prefers_second_level);
        Some(second_first.or(first).or(second)?.level)
    }

    /// The level that it has if the lines around it are alike.
    pub fn likely_level(&self) -> Option<Level> {
        let loose = self.loose_level.filter(|it| it.is_whole);
        (self.certain_level())
            .or(self.levels[0].map(|it| it.level))
            .or(loose.map(|it| it.level))
    }

    /// Of a further piece of a long line.
    pub fn of_continuation() -> Self {
        Self {
            is_indented: true,
            ..Self::default()
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct TimeOffer {
    pub time: Nanos,
    pub is_local: bool,
    pub again: Option<Nanos>,
    pub zone: Zone,
    pub layout: Layout,
    pub is_guess: bool,
    /// The rest of the header shows that this is a log, as a level after the time does.
    pub is_proved: bool,
    pub has_level: bool,
    /// A number or a comma follows it, as in a listing of files or the rows of a table.
    pub is_tabular: bool,
}

impl TimeOffer {
    /// In the hour that the end of summer time repeats, the second pass has begun once the clock has gone back.
    fn in_order_after(self, last: Option<Nanos>) -> Self {
        let has_gone_back = last.is_some_and(|last| self.time < last - DISORDER_MAX);
        match self.again {
            Some(time) if has_gone_back => Self { time, ..self },
            _ => self,
        }
    }
}

/// How a time is spelt, and which kinds of fields come before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Layout {
    pub form: &'static str,
    pub has_fraction: bool,
    pub before: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct LevelOffer {
    pub level: Level,
    /// The number of its field.
    pub place: u8,
    pub needs: Needs,
}

/// A word that is the level only if most lines have one, and those differ as levels do, or else stand
/// where no repeated message would have them.
#[derive(Clone, Copy, Debug)]
pub struct LooseLevel {
    pub level: Level,
    /// It is no part of a name, and no quotation has begun before it.
    pub is_whole: bool,
    /// As in `retrying after ERROR`.
    pub is_in_sentence: bool,
    /// A hash of it.
    pub next_word: u64,
}

/// What the lines of one layout must show for a field to be their level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Needs {
    Nothing,
    /// Most have a level, as for the `ERROR` of `04:00:00 shop ERROR`.
    Majority,
    /// And some have `info` there, with which no sentence begins, as for `04:00:00 error no route`.
    Info,
}

#[derive(Debug, Default, PartialEq)]
pub struct Reading {
    /// A line without one, such as a stack frame, borrows that of the line before.
    pub time: Option<Nanos>,
    pub level: Option<Level>,
}

/// Of the recent lines in one layout, or of those that offer no time and are not indented.
#[derive(Default)]
struct Tally {
    lines: u32,
    proved_by_level: u32,
    with_zone: u32,
    with_level: u32,
    /// By place: how many have a level there, and a bit for each of those levels.
    places: BTreeMap<u8, (u32, u8)>,
    with_loose_level: u32,
    loose_levels: BTreeSet<Level>,
    /// Of the first whole loose level.
    first_next_word: Option<u64>,
    /// A whole loose level was outside a sentence, or before another word than the first was.
    has_loose_field: bool,
    /// The time of the last line, and how many lines had one over a minute before their last's.
    last_time: Option<Nanos>,
    steps_back: u32,
    tabular: u32,
    began_tabular: Option<bool>,
    /// Whether the first line had a level after its time.
    began_with_level: Option<bool>,
    is_shown: bool,
}

pub struct Layouts {
    tallies: BTreeMap<Option<Layout>, Tally>,
    lines: u32,
    has_shown_any: bool,
    /// Of the first line that was counted.
    opening: Option<Option<Layout>>,
    /// Of the logs that the node accepts.
    age_max: Nanos,
    /// When the file was last written. `None` for a pipe.
    written: Option<Nanos>,
    last_time: Option<Nanos>,
    /// What gave that, unless the node would have refused it even then.
    lender: Option<TimeOffer>,
    has_paused: bool,
    /// The clock went back before the first time that is yet to come.
    pub begins_in_second_pass: bool,
    /// Whether the first time that was used has two meanings.
    pub began_in_repeated_hour: Option<bool>,
    /// So many lines were counted, and are not yet settled.
    pub waiting_lines: usize,
    /// Lines that seem to state a time which was not used.
    pub unread_times: u64,
    /// The last that was used though it states no zone.
    pub last_local_time: Option<Nanos>,
}

impl Layouts {
    pub fn new(age_max: Duration, written: Option<DateTime<Utc>>) -> Self {
        Self {
            tallies: BTreeMap::from([(None, Tally::default())]),
            lines: 0,
            has_shown_any: false,
            opening: None,
            age_max: age_max.as_nanos().try_into().unwrap_or(Nanos::MAX),
            written: written.and_then(|it| it.timestamp_nanos_opt()),
            last_time: None,
            lender: None,
            has_paused: false,
            begins_in_second_pass: false,
            began_in_repeated_hour: None,
            waiting_lines: 0,
            unread_times: 0,
            last_local_time: None,
        }
    }

    /// Of the file's next lines. The more there are, the more is known of each. Those at the end that get
    /// no reading must be offered again.
    pub fn settle(&mut self, offers: &[Offer], sequel: Sequel, now: DateTime<Utc>) -> Vec<Reading> {
        // With room for the request's way to the node, and for a clock that differs from the node's.
        let now = now.timestamp_nanos_opt().unwrap_or_default();
        let accepted = now - self.age_max + (self.age_max / 4).min(DAY / 24)..now + DAY - DAY / 24;
        (offers[self.waiting_lines..].iter()).for_each(|offer| self.count(offer));
        (offers.iter().filter_map(|it| it.time)).for_each(|time| self.show(time));
        if mem::replace(&mut self.has_paused, sequel == Sequel::Pause) {
            self.reconsider_last_time(&accepted);
        }
        // After the last time in a layout that the file has shown: a listing, or another log.
        let last_shown =
            (offers.iter()).rposition(|it| it.time.is_some_and(|it| self.is_shown(&it)));
        let rest = &offers[last_shown.map_or(0, |it| it + 1)..];
        let must_wait = sequel == Sequel::Lines
            && rest.len() < WAITING_LINES_MAX
            && (rest.iter().filter_map(|it| it.time))
                .any(|it| self.has_shown_any || self.is_stray(&it));
        self.waiting_lines = if must_wait { rest.len() } else { 0 };
        if !must_wait {
            let times = Vec::from_iter(rest.iter().filter_map(|it| it.time));
            let counts = times.iter().counts_by(|it| it.layout.form);
            (times.iter()).for_each(|it| self.show_if_frequent(*it, counts[it.layout.form]));
        }
        let offers = &offers[..offers.len() - self.waiting_lines];
        let mut next_times = Vec::from_iter(offers.iter().rev().scan(None, |next, offer| {
            let shown = offer.time.filter(|it| self.is_shown(it));
            *next = shown.map(|it| it.time).or(*next);
            Some(*next)
        }));
        let read = |offer: &Offer| {
            let next_time = next_times.pop().flatten();
            let is_alone = self.last_time.or(next_time).is_none();
            let is_of_its_day =
                |it: &TimeOffer| it.time.abs_diff(self.written.unwrap_or(now)) < DAY as u64;
            let last_time = self
                .last_time
                .or(self.begins_in_second_pass.then_some(Nanos::MAX));
            let time = (offer.time.map(|it| it.in_order_after(last_time)))
                .filter(|it| !is_alone || !self.is_stray(it) || is_of_its_day(it))
                .and_then(|it| self.time(it, next_time, &accepted, sequel));
            let seems_timed = offer.seems_timed || (offer.time.is_some() && !offer.is_indented);
            self.unread_times += u64::from(time.is_none() && seems_timed);
            if let Some(time) = time {
                (self.last_time, self.begins_in_second_pass) = (Some(time), false);
                let is_repeated = offer.time.is_some_and(|it| it.again.is_some());
                self.began_in_repeated_hour.get_or_insert(is_repeated);
                if offer.time.is_some_and(|it| it.is_local) {
                    self.last_local_time = Some(time);
                }
                self.lender = offer.time.filter(|_| accepted.contains(&time));
            }
            Reading {
                time: self.last_time,
                level: self.level(offer),
            }
        };
        let readings = offers.iter().map(read).collect();
        if self.lines > MEMORY_LINES {
            self.lines /= 2;
            self.tallies.values_mut().for_each(Tally::halve);
        }
        readings
    }

    /// After a pipe has paused, its last time may have expired, or turn out to be a guess from too few
    /// lines. It is then lent no further.
    fn reconsider_last_time(&mut self, accepted: &Range<Nanos>) {
        let Some((lender, time)) = self.lender.zip(self.last_time) else {
            return;
        };
        let lines = self.tallies[&Some(lender.layout)].lines;
        let is_rare = lines < APPENDED_LINES && lines * 2 <= self.lines;
        let is_doubtful = self.is_guess(&lender)
            || (!lender.is_proved && lines <= self.tallies[&None].with_level);
        if time < accepted.start || (is_rare && is_doubtful) {
            (self.last_time, self.lender) = (None, None);
        }
    }

    pub fn forget_refused_time(&mut self) {
        self.last_time = self.lender.and(self.last_time);
    }

    fn count(&mut self, offer: &Offer) {
        if offer.is_indented && offer.time.is_none() && offer.levels[0].is_none() {
            return;
        }
        self.lines += 1;
        self.opening.get_or_insert(offer.time.map(|it| it.layout));
        let tally = self
            .tallies
            .entry(offer.time.map(|it| it.layout))
            .or_default();
        tally.lines += 1;
        tally.proved_by_level +=
            u32::from(offer.time.is_some_and(|it| it.is_proved && it.has_level));
        tally.with_zone += u32::from(offer.time.is_some_and(|it| it.zone != Zone::None));
        tally.with_level += u32::from(offer.levels[0].is_some());
        tally.with_loose_level += u32::from(offer.loose_level.is_some());
        (tally.loose_levels).extend(offer.loose_level.map(|it| it.level));
        if let Some(loose) = offer.loose_level.filter(|it| it.is_whole) {
            let first = *tally.first_next_word.get_or_insert(loose.next_word);
            tally.has_loose_field |= !loose.is_in_sentence || first != loose.next_word;
        }
        if let Some(offer) = offer.time {
            let last = tally.last_time.replace(offer.time);
            tally.steps_back += u32::from(last.is_some_and(|it| offer.time < it - DISORDER_MAX));
            tally.tabular += u32::from(offer.is_tabular);
            tally.began_tabular.get_or_insert(offer.is_tabular);
        }
        (tally.began_with_level).get_or_insert(offer.time.is_some_and(|it| it.has_level));
        for offered in offer.levels.iter().flatten() {
            let (lines, levels) = tally.places.entry(offered.place).or_default();
            *lines += 1;
            *levels |= bit_of(offered.level);
        }
    }

    fn show(&mut self, offer: TimeOffer) {
        let is_guess = self.is_guess(&offer) || self.is_stray(&offer);
        let is_first = !self.has_shown_any && self.opening == Some(Some(offer.layout));
        let tally = self.tallies.entry(Some(offer.layout)).or_default();
        let is_frequent = !self.has_shown_any && tally.lines * 2 > self.lines;
        if !is_guess && (offer.is_proved || is_first || is_frequent) {
            (tally.is_shown, self.has_shown_any) = (true, true);
        }
    }

    /// Listings that are printed again and again go back in time each time.
    fn show_if_frequent(&mut self, offer: TimeOffer, lines_in_a_row: usize) {
        let (is_guess, is_alone) = (self.is_guess(&offer), !self.has_shown_any);
        let tally = self.tallies.entry(Some(offer.layout)).or_default();
        let is_unbroken = lines_in_a_row >= SHOWN_LINES as usize;
        if !is_guess
            && (is_unbroken || (tally.lines >= SHOWN_LINES && (is_alone || tally.is_like_a_log())))
        {
            (tally.is_shown, self.has_shown_any) = (true, true);
        }
    }

    /// A listing that the program printed lacks the levels of its lines, or is a table as they are not.
    fn is_shown(&self, offer: &TimeOffer) -> bool {
        let tally = &self.tallies[&Some(offer.layout)];
        let is_usual = tally.proved_by_level == 0 && !tally.may_be_listed(offer);
        tally.is_shown && !offer.is_guess && (offer.is_proved || is_usual)
    }

    /// As a date is that one message of many quotes, in whatever layout.
    fn is_stray(&self, offer: &TimeOffer) -> bool {
        let tally = &self.tallies[&Some(offer.layout)];
        let logs = || {
            let shown = self.tallies.values().filter(|it| it.is_shown);
            self.tallies[&None].with_level + shown.map(|it| it.lines).sum::<u32>()
        };
        let is_a_log = tally.lines >= APPENDED_LINES && (tally.is_like_a_log() || offer.is_proved);
        !(tally.is_shown || is_a_log || self.opening == Some(Some(offer.layout)))
            && tally.lines * STRAY_RATIO <= logs()
    }

    /// Where most lines are like `INFO started`, the date of `INFO 2019-05-05 10:00:00 is past` is one.
    fn is_guess(&self, offer: &TimeOffer) -> bool {
        let is_outnumbered =
            || self.tallies[&Some(offer.layout)].lines < self.tallies[&None].with_level;
        offer.is_guess || (offer.layout.before != 0 && !offer.is_proved && is_outnumbered())
    }

    fn time(
        &self,
        offer: TimeOffer,
        next_time: Option<Nanos>,
        accepted: &Range<Nanos>,
        sequel: Sequel,
    ) -> Option<Nanos> {
        let tally = &self.tallies[&Some(offer.layout)];
        let is_far_nearer = |time: Nanos| {
            (self.last_time).is_some_and(|last| time.abs_diff(last) < offer.time.abs_diff(last) / 4)
        };
        let time = match offer.zone {
            _ if tally.with_zone * 2 >= tally.lines => offer.time,
            Zone::Unlikely(time) => time,
            Zone::Likely(time) if is_far_nearer(time) => time,
            _ => offer.time,
        };
        if self.is_shown(&offer) {
            return Some(time);
        }
        let is_guess = self.is_guess(&offer);
        // The next line with a level takes up where the last left off.
        let gap = (self.last_time.zip(next_time)).filter(|(last, next)| next >= last);
        let is_resumed = gap.is_some();
        // Another program's lines may be late, or in another zone. But so may a date that a message quotes.
        let is_one_of_several = tally.lines >= APPENDED_LINES && tally.is_like_a_log();
        let is_a_log = !tally.is_shown && (offer.is_proved || is_one_of_several);
        let slack = match gap {
            _ if is_guess => 0,
            Some((last, next)) if !is_a_log && !is_in_other_zone(time, last, next) => DISORDER_MAX,
            _ => DAY,
        };
        let is_between = self.last_time.is_none_or(|last| time >= last - slack)
            && next_time.is_none_or(|next| time - slack <= next);
        let fits = is_between || next_time.is_some_and(|next| (time - next).abs() <= slack);
        // Another log has begun, as in `cat a.log b.log`.
        let is_appended = self.last_time.is_some() && !is_resumed && tally.is_like_a_log();
        let is_own = match is_guess {
            // Its own lines may be out of order, as threads leave them.
            true if tally.is_shown => true,
            // `ERROR 2027-01-01 04:00:00`, among the lines of a logger that states no times.
            true if !offer.is_guess => {
                let is_recent = time > accepted.end - 2 * DAY;
                let is_one_of_many = tally.lines > 1 && tally.is_like_a_log();
                fits && (is_recent || is_one_of_many || offer.layout.has_fraction)
            }
            true => {
                (tally.lines * 2 >= self.lines && (fits || !self.has_shown_any))
                    || (is_appended && tally.lines >= APPENDED_LINES)
            }
            // If the next time is earlier than the last, an older generation follows, and these end the newer.
            false if tally.may_be_listed(&offer) => {
                let is_onward = self.last_time.is_some_and(|last| time >= last);
                fits || (is_onward && next_time.is_some() && !is_resumed)
            }
            false if tally.is_shown && tally.proved_by_level * 2 < tally.lines && !is_resumed => {
                // The lines with levels are the exceptions, as in a script's log.
                if tally.began_with_level == Some(false) {
                    return Some(time);
                }
                true
            }
            false if is_appended && !tally.is_shown && tally.lines >= APPENDED_LINES => {
                if sequel != Sequel::Pause || next_time.is_some() {
                    return Some(time);
                }
                true
            }
            false => {
                fits || (is_appended && !tally.is_shown)
                    || (next_time.is_none()
                        && tally.lines - tally.proved_by_level >= APPENDED_LINES)
            }
        };
        // The file is old, so its lines are refused whichever time they get.
        let is_among_refused = (self.last_time.or(next_time))
            .is_some_and(|other| !accepted.contains(&other) && !is_guess && fits);
        (is_own && (accepted.contains(&time) || is_among_refused)).then_some(time)
    }

    fn level(&self, offer: &Offer) -> Option<Level> {
        let tally = &self.tallies[&offer.time.map(|it| it.layout)];
        let place = |offered: &LevelOffer| {
            tally
                .places
                .get(&offered.place)
                .copied()
                .unwrap_or_default()
        };
        let [first, second] = offer.levels.map(|offered| {
            offered.filter(|it| match it.needs {
                Needs::Nothing => true,
                Needs::Majority => tally.with_level * 2 > tally.lines,
                Needs::Info => {
                    place(it).0 * 2 > tally.lines && place(it).1 & bit_of(Level::Info) != 0
                }
            })
        });
        // A thread's name is in fewer lines than the level, or else is the same in all.
        let rank = |it| (place(it).0, place(it).1.count_ones() > 1);
        let is_second = (first.as_ref().zip(second.as_ref())).is_some_and(|(first, second)| {
            (rank(second), offer.prefers_second_level) > (rank(first), false)
        });
        let offered = if is_second { second } else { first.or(second) };
        let loose = offer.loose_level.filter(|it| tally.shows(it));
        let level = offered.map(|it| it.level).or(loose.map(|it| it.level));
        level.or(offer.has_stack_trace.then_some(Level::Error))
    }
}

/// Whether some zone puts `time` between two lines that are too close for that to be chance.
fn is_in_other_zone(time: Nanos, last: Nanos, next: Nanos) -> bool {
    let (from, to) = (last - ZONE_ERROR_MAX, next + ZONE_ERROR_MAX);
    next - last <= DISORDER_MAX && (time - from).rem_euclid(ZONE_STEP) <= to - from
}

fn bit_of(level: Level) -> u8 {
    1 << level as u8
}

impl Tally {
    fn may_be_listed(&self, offer: &TimeOffer) -> bool {
        offer.is_tabular && self.began_tabular == Some(false)
    }

    /// Whether its lines are in the order of their times, as a log's are, and are no table.
    fn is_like_a_log(&self) -> bool {
        self.steps_back * 8 < self.lines && self.tabular * 2 < self.lines
    }

    fn shows(&self, loose: &LooseLevel) -> bool {
        let has = |level| self.loose_levels.contains(&level);
        let do_differ = has(Level::Info) || (has(Level::Warn) && has(Level::Error));
        self.with_loose_level * 2 > self.lines
            && (do_differ || (self.has_loose_field && loose.is_whole))
    }

    fn halve(&mut self) {
        let places = self.places.values_mut().map(|it| &mut it.0);
        let counts = [
            &mut self.lines,
            &mut self.proved_by_level,
            &mut self.with_zone,
            &mut self.with_level,
            &mut self.with_loose_level,
            &mut self.steps_back,
            &mut self.tabular,
        ];
        counts
            .into_iter()
            .chain(places)
            .for_each(|count| *count /= 2);
    }
}
