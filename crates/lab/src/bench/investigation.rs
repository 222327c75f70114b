//! One person's line of inquiry, and the searches that it leads to.
//!
//! A person picks a range of time, and sees a log line and a span of one service in it. With each
//! step they add a term that is cut from those, so that their filters are narrow and still match
//! something. A negated term is cut from another of the service's records. After a few steps they
//! begin anew. Which view each step asks for is the [`Kind`], which the crowd draws.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use regex::Regex;

use super::group::Group;
use super::kind::{self, Focus, Kind, Sources};
use super::past::Past;
use super::question::{Condition, Filter, Measure, Place, Question, Window};
use super::search::{Search, View};
use super::terms::{ROUTE, STATUS, Sort};
use crate::kestrel::{Attribute, Detail, Dice, Level, Profile, Record, Signal, Stream, Template};

const MINUTE: i64 = 60_000_000_000;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;
/// A range that is longer than the history is all that is stored.
const RANGES: [i64; 9] = [
    15 * MINUTE,
    15 * MINUTE,
    HOUR,
    HOUR,
    6 * HOUR,
    DAY,
    DAY,
    7 * DAY,
    i64::MAX,
];
const SHARE_ENDING_NOW: f64 = 0.75;
/// Of all investigations, if any are.
const SHARE_OF_LAST_MINUTE: f64 = 0.1;
const SHARE_NEGATED: f64 = 0.15;
const STEPS_MAX: u64 = 4;
/// How long a person in a crowd waits for a search that must scan.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Investigation {
    profile: Profile,
    round: bool,
    history_start: i64,
    /// `i64::MAX` for all that is stored.
    length: i64,
    /// `None` is now.
    end: Option<i64>,
    /// Of one service: the records that terms are cut from, and those that negated terms are.
    lines: [Record; 2],
    spans: [Record; 2],
    /// As the first of `lines`, unless that is of an access log.
    sentence: Record,
    /// Seeds the terms that the search has gathered.
    seed: u64,
    steps_taken: u64,
    steps: u64,
    past: Option<Arc<Past>>,
}

impl Investigation {
    /// `stored` is the history, then what was added to it. Generates a slice, which takes a few
    /// milliseconds.
    pub fn begin(
        stored: &[Stream],
        past: Option<&Arc<Past>>,
        round: bool,
        now: i64,
        dice: &mut Dice,
    ) -> Self {
        let history = &stored[0];
        let start = past.map_or(history.start, |past| past.start);
        let length = Some(dice.pick(&RANGES)).filter(|length| *length < history.end() - start);
        let end = length
            .filter(|_| !dice.chance(SHARE_ENDING_NOW))
            .map(|length| now - dice.skewed((now - start - length).max(0) as u64) as i64);
        let (end, (stream, slice)) = match past {
            Some(past) => {
                let end = end.map(|end| past.dense_end_near(end));
                (end, past.seen_before(end.unwrap_or(now), history, dice))
            }
            None => {
                let seen_at = end.unwrap_or(now) - dice.below(15 * MINUTE as u64) as i64;
                let is_before = |it: &&Stream| it.records > 1_000 && it.start <= seen_at;
                let stream = stored.iter().rfind(is_before).unwrap_or(history);
                (end, (stream, stream.slice_at(seen_at)))
            }
        };
        let mut records = stream.slice(slice).records;
        let turn = dice.below(records.len() as u64) as usize;
        records.rotate_left(turn);

        let find = |tests: &[&dyn Fn(&Record) -> bool]| {
            tests
                .iter()
                .find_map(|test| records.iter().find(|record| test(record)))
                .unwrap_or(&records[0])
                .clone()
        };
        let is_striking = dice.pick(&[|_: &Record| true, Record::is_error, has_rare_template]);
        let is_line = |record: &Record| record.signal() == Signal::Logs;
        let service = find(&[&is_line]).pod.service;
        let [lines, spans] = [Signal::Logs, Signal::Spans].map(|signal| {
            let is_own =
                |record: &Record| record.signal() == signal && record.pod.service == service;
            let first = find(&[&|it| is_own(it) && is_striking(it), &is_own, &|it| {
                it.signal() == signal
            }]);
            let other = records
                .iter()
                .rfind(|record| is_own(record))
                .unwrap_or(&first)
                .clone();
            [first, other]
        });
        let is_sentence =
            |record: &Record| is_line(record) && !record.pod.service.writes_access_log();
        let sentence = match &lines[0] {
            line if is_sentence(line) => line.clone(),
            _ => find(&[&|it| is_sentence(it) && is_striking(it), &is_sentence]),
        };
        Self {
            profile: history.profile,
            round,
            history_start: start,
            length: length.unwrap_or(i64::MAX),
            end,
            lines,
            spans,
            sentence,
            seed: dice.bits(),
            steps_taken: 0,
            steps: 1 + dice.below(STEPS_MAX),
            past: past.cloned(),
        }
    }

    /// Some people look at the last minute only, and want exact bounds.
    pub fn perhaps_of_last_minute(self, dice: &mut Dice) -> Self {
        if !(self.end.is_none() && dice.chance(SHARE_OF_LAST_MINUTE / SHARE_ENDING_NOW)) {
            return self;
        }
        Self {
            length: MINUTE,
            round: false,
            ..self
        }
    }

    /// Whether a query of this kind would be about the last minute only.
    pub fn is_of_last_minute(&self, kind: Kind) -> bool {
        self.length == MINUTE && kind.is_everyday() && kind != Kind::TraceOld
    }

    /// The next step, with one term more, unless the person is done.
    pub fn narrowed(self) -> Option<Self> {
        (self.steps_taken + 1 < self.steps).then_some(Self {
            steps_taken: self.steps_taken + 1,
            ..self
        })
    }

    /// As a dashboard has it: always up to now, and with a term or two.
    pub fn for_dashboard(self) -> Self {
        Self {
            end: None,
            steps_taken: self.seed % 2,
            ..self
        }
    }

    pub fn ask(&self, kind: Kind, sources: &Sources, now: i64, dice: &mut Dice) -> Vec<Question> {
        use Signal::{Logs, Spans};
        let any_range = self.window(i64::MAX, now);
        let day = self.window(DAY, now);
        // A day of a service with over 500M records in it is no everyday range.
        let of_service = if self.profile == Profile::Busiest {
            self.window(15 * MINUTE, now)
        } else {
            day.clone()
        };
        let signal = if dice.chance(0.2) { Spans } else { Logs };
        let page = View::Newest {
            limit: dice.pick(&[300, 1_000]),
        };
        let values = |of| View::Values {
            of,
            limit: if of == Group::Service { 100 } else { 20 },
        };
        let slowest = View::Slowest { limit: 100 };
        let scan = dice.pick(&[View::Histogram, View::Histogram, page]);

        let (signal, conditions, window, view) = match kind {
            Kind::Overview => (signal, Vec::new(), any_range, View::Histogram),
            Kind::TermHistogram => (
                signal,
                self.one_term(signal, dice),
                any_range,
                View::Histogram,
            ),
            Kind::TermByService => (
                signal,
                self.one_term(signal, dice),
                any_range,
                values(Group::Service),
            ),
            Kind::TermByLevel => (
                Logs,
                self.one_term(Logs, dice),
                any_range,
                values(Group::Level),
            ),
            Kind::FilterHistogram => (signal, self.filter(signal), of_service, View::Histogram),
            Kind::FilterValues => {
                let own = if signal == Logs {
                    Group::Attribute(Attribute::Logger)
                } else {
                    Group::Operation
                };
                let of = dice.pick(&[Group::Host, Group::Pod, Group::Version, ROUTE, STATUS, own]);
                (signal, self.filter(signal), of_service, values(of))
            }
            Kind::FilterPercentiles => {
                let seconds = if of_service.end - of_service.start > 2 * HOUR {
                    3_600
                } else {
                    60
                };
                let by = dice.pick(&[
                    Group::Operation,
                    Group::Host,
                    Group::Version,
                    ROUTE,
                    Group::every(seconds),
                ]);
                (
                    Spans,
                    self.filter(Spans),
                    of_service,
                    View::Percentiles { by },
                )
            }
            Kind::FilterNewest if signal == Logs => (Logs, self.filter(Logs), of_service, page),
            Kind::FilterNewest => (
                Spans,
                self.perhaps_slow(self.filter(Spans), dice),
                of_service,
                page,
            ),
            Kind::FilterSlowest => (
                Spans,
                self.perhaps_slow(self.filter(Spans), dice),
                of_service,
                slowest,
            ),
            Kind::TermNewest => (signal, self.one_term(signal, dice), any_range, page),
            Kind::TermSlowest => (Spans, self.one_term(Spans, dice), day, slowest),
            Kind::ServicesP95 => (
                Spans,
                Vec::new(),
                self.whole_day(now),
                View::Percentiles { by: Group::Service },
            ),
            Kind::IdSearch | Kind::Email | Kind::AbsentWord => {
                let (needle, all) = if self.is_of_last_minute(kind) {
                    (needle(kind, sources, true, dice), any_range)
                } else {
                    let all = self.history_start..any_range.end.max(now);
                    (needle(kind, sources, dice.chance(0.25), dice), all)
                };
                let search = self.search(Logs, vec![needle], all, View::Newest { limit: 300 });
                return vec![Question::Search(Search {
                    ends_now: true,
                    ..search
                })];
            }
            Kind::ErrorsByService if self.past.is_some() => {
                return vec![Question::Totals {
                    filter: Filter::logs(Some(self.whole_day(now)), [Condition::Error]),
                    by: vec![Group::Service],
                    measure: Measure::Count,
                    top: None,
                }];
            }
            // It is waited for to its end.
            Kind::ScanMedianDay => {
                let past = self.past.as_ref().expect("only a past has that day");
                let text = match dice.chance(0.5) {
                    true => regex(dice),
                    false => substring_of(&self.sentence, dice),
                };
                let whole_day = Self {
                    length: DAY,
                    end: None,
                    ..self.clone()
                };
                let (service, day) = (Condition::Service(past.median), whole_day.window(DAY, now));
                let search = whole_day.search(Logs, vec![service, text], day, scan);
                return vec![Question::Search(search)];
            }
            Kind::ScanRegex => (
                Logs,
                self.perhaps_in_service(regex(dice), dice),
                any_range,
                scan,
            ),
            Kind::ScanNumber => {
                let number = Condition::Phrase(format!("len: {}", 700 + dice.below(300)));
                (Logs, self.perhaps_in_service(number, dice), any_range, scan)
            }
            Kind::ScanIdGroups => {
                let of = Group::Attribute(dice.pick(&[Attribute::UserId, Attribute::PaymentId]));
                (
                    Logs,
                    self.perhaps_in_service(Condition::Error, dice),
                    any_range,
                    values(of),
                )
            }
            Kind::ScanAccessLog if self.lines[0].pod.service.writes_access_log() => {
                let text = dice
                    .pick(&[Sort::Word, Sort::Phrase])
                    .cut(&self.lines[0], dice);
                (
                    Logs,
                    [self.service()].into_iter().chain(text).collect(),
                    any_range,
                    scan,
                )
            }
            Kind::ScanTerms | Kind::ScanAccessLog => {
                let terms = [Sort::Word, Sort::Phrase, Sort::Word]
                    .map(|sort| sort.cut(&self.sentence, dice));
                (Logs, terms.into_iter().flatten().collect(), any_range, scan)
            }
            _ => {
                let focus = Focus {
                    service: self.spans[0].pod.service,
                    window: of_service,
                    company_wide: false,
                };
                return kind::compose(kind, &focus, sources, dice);
            }
        };
        let give_up_after = (!kind.is_everyday()).then_some(GIVE_UP_AFTER);
        vec![Question::Search(Search {
            give_up_after,
            ..self.search(signal, conditions, window, view)
        })]
    }

    fn search(
        &self,
        signal: Signal,
        mut conditions: Vec<Condition>,
        window: Window,
        view: View,
    ) -> Search {
        // The oracle tests them in order, and renders a body only if it must.
        conditions.sort_by_key(Condition::reads_body);
        let (ends_now, round) = (self.end.is_none(), self.round);
        Search {
            signal,
            conditions,
            window,
            ends_now,
            view,
            round,
            snapshot: None,
            give_up_after: None,
        }
    }

    /// Bounds are whole microseconds, which is all that Jaeger's API can say.
    fn window(&self, length_max: i64, now: i64) -> Window {
        let end = self.end.unwrap_or(now);
        let start = end
            .saturating_sub(self.length.min(length_max))
            .max(self.history_start);
        let start = match &self.past {
            Some(past) if end - start > MINUTE => past.dense_start_near(start, end),
            _ => start,
        };
        start / 1_000 * 1_000..end / 1_000 * 1_000
    }

    fn whole_day(&self, now: i64) -> Window {
        if self.past.is_some() {
            let length = if self.length == MINUTE { MINUTE } else { DAY };
            let over_length = Self {
                length,
                ..self.clone()
            };
            return over_length.window(length, now);
        }
        let end = self.window(DAY, now).end;
        end - DAY..end
    }

    fn service(&self) -> Condition {
        Condition::Service(self.lines[0].pod.service)
    }

    fn seen(&self, signal: Signal) -> &[Record; 2] {
        if signal == Signal::Logs {
            &self.lines
        } else {
            &self.spans
        }
    }

    /// One term or none, negated or not, in any services and levels.
    fn one_term(&self, signal: Signal, dice: &mut Dice) -> Vec<Condition> {
        let sorts = Sort::all(signal)
            .into_iter()
            .filter(|it| !matches!(it, Sort::Severity | Sort::StatusRange));
        let sort = dice.pick(&sorts.collect_vec());
        // Text in an access log that a search names must be scanned, so it is not asked for here.
        let seen = if sort.is_text() {
            &self.sentence
        } else {
            &self.seen(signal)[0]
        };
        let recalled = sort
            .recall(dice)
            .filter(|_| sort == Sort::Code || dice.chance(0.2));
        let term = recalled
            .or_else(|| sort.cut(seen, dice))
            .or_else(|| Sort::Field(Group::Host).cut(seen, dice));
        let term = term
            .filter(|_| dice.chance(0.93))
            .map(|term| negated_if(dice.chance(SHARE_NEGATED), term));

        let others = [(); 2]
            .map(|()| self.profile.service(dice))
            .into_iter()
            .filter(|it| !it.writes_access_log());
        let services = match dice.below(10) {
            0..6 => None,
            6..9 => Some(Condition::Service(seen.pod.service)),
            _ => Some(Condition::Services(
                others.chain([seen.pod.service]).unique().collect(),
            )),
        };
        let levels = match dice.below(10) {
            0..2 => Some(Condition::Error),
            2 if signal == Signal::Logs => Some(Condition::LevelAtLeast(Level::Warn)),
            _ => None,
        };
        [services, levels, term].into_iter().flatten().collect()
    }

    /// The service, and a term for each step so far. Each step has the terms of those before it.
    fn filter(&self, signal: Signal) -> Vec<Condition> {
        let ([seen, other], mut dice) = (self.seen(signal), Dice::new(self.seed, signal as u64));
        let mut sorts = Sort::all(signal);
        sorts.retain(|sort| !(sort.is_text() && seen.pod.service.writes_access_log()));
        let mut conditions = vec![Condition::Service(seen.pod.service)];
        while conditions.len() as u64 <= self.steps_taken + 1 && !sorts.is_empty() {
            let sort = sorts.swap_remove(dice.below(sorts.len() as u64) as usize);
            sorts.retain(|left| *left != sort || sort.is_text());
            let is_negated = dice.chance(SHARE_NEGATED);
            let term = sort.cut(if is_negated { other } else { seen }, &mut dice);
            conditions.extend(term.map(|term| negated_if(is_negated, term)));
        }
        conditions
    }

    fn perhaps_slow(&self, mut conditions: Vec<Condition>, dice: &mut Dice) -> Vec<Condition> {
        let nanos = dice.pick(&[100, 250, 500, 1_000]) * 1_000_000;
        conditions.extend(
            dice.chance(0.5)
                .then_some(Condition::LastsAtLeast { nanos }),
        );
        conditions
    }

    fn perhaps_in_service(&self, condition: Condition, dice: &mut Dice) -> Vec<Condition> {
        let service = dice
            .chance(0.5)
            .then_some(Condition::Service(self.sentence.pod.service));
        service.into_iter().chain([condition]).collect()
    }
}

fn negated_if(is_negated: bool, term: Condition) -> Condition {
    if is_negated {
        Condition::Not(term.into())
    } else {
        term
    }
}

fn has_rare_template(record: &Record) -> bool {
    match record.detail {
        Detail::Log {
            template: Template::Application(line),
            ..
        } => line.is_rare(),
        _ => false,
    }
}

/// Something that few rows have, or none.
fn needle(kind: Kind, sources: &Sources, is_recent: bool, dice: &mut Dice) -> Condition {
    match kind {
        Kind::IdSearch => {
            let (id, place) = (
                dice.pick(&Attribute::IDS),
                dice.pick(&[Place::Attribute, Place::Either]),
            );
            sources.id(id, place, is_recent, dice)
        }
        Kind::Email => sources.id(Attribute::EmailAddress, Place::Body, is_recent, dice),
        // No generated word begins so.
        _ => {
            let letters = [(); 6].map(|()| char::from(b'g' + dice.below(20) as u8));
            Condition::Phrase(format!("zq{}", String::from_iter(letters)))
        }
    }
}

/// Eight characters of the line, cut without regard to its words.
fn substring_of(line: &Record, dice: &mut Dice) -> Condition {
    let body = line.body();
    let plain = body.chars().filter(|it| !it.is_control() && *it != '/');
    let start = dice.below(body.chars().count().saturating_sub(8).max(1) as u64);
    let text = String::from_iter(plain.cycle().skip(start as usize).take(8));
    Condition::Substring(text)
}

fn regex(dice: &mut Dice) -> Condition {
    let digit = 1 + dice.below(9);
    let pattern = match dice.below(4) {
        0 => format!("timeout after {digit}[0-9]{{3,}}ms"),
        1 => format!("(refused|reset|rejected).*{digit}[0-9]"),
        2 => format!("pay_[0-9a-f]*{:02x} ", dice.below(256)),
        _ => format!("(?i)(took|waited) [12][.]{digit}[0-9]+s"),
    };
    Condition::Regex(Regex::new(&pattern).expect("these patterns are valid"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::class::Class;

    #[test]
    fn half_of_the_searches_name_no_service_and_only_scans_search_an_access_logs_text() {
        let (now, mut dice) = (1_800_000_000_000_000_000, Dice::new(1, 1));
        let history =
            [Stream::history(1, 4_000, Duration::from_secs(86_400), now).of(Profile::Dense)];
        let sources = Sources {
            old: &[],
            history: &history[0],
            newest: (&history[0], 0),
        };
        let kinds = Class::ALL
            .into_iter()
            .flat_map(|class| class.mix(&[]))
            .collect_vec();
        assert_eq!(
            kinds.iter().filter(|kind| !kind.is_everyday()).count() * 20,
            kinds.len()
        );

        let (mut searches, mut anywhere) = (0, 0);
        for kind in kinds.iter().cycle().take(1_000) {
            let investigation = Investigation::begin(&history, None, false, now, &mut dice);
            let [Question::Search(search)] =
                &investigation.ask(*kind, &sources, now, &mut dice)[..]
            else {
                continue;
            };
            let services = search
                .conditions
                .iter()
                .flat_map(|condition| match condition {
                    Condition::Service(service) => vec![*service],
                    Condition::Services(services) => services.clone(),
                    _ => Vec::new(),
                });
            let services = services.collect_vec();
            let must_scan = services.iter().any(|service| service.writes_access_log())
                && search.conditions.iter().any(Condition::reads_body);
            assert!(!(must_scan && kind.is_everyday()), "{search:?}");
            searches += 1;
            anywhere += usize::from(services.is_empty());
        }
        assert!(
            (40..=55).contains(&(anywhere * 100 / searches)),
            "{anywhere} of {searches}"
        );
    }
}
