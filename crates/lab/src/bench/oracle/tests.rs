//! A naive store answers from a list of all its records. The oracle must pass that, and fail
//! whatever is done to it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use itertools::Itertools;

use super::witness::{Presence, Replay, Witness, has_token};
use super::{Exchange, Sent, judge};
use crate::bench::answer::{Answer, Label, Trace};
use crate::bench::class::Class;
use crate::bench::group::Group;
use crate::bench::investigation::Investigation;
use crate::bench::kind::{Focus, Kind, Sources, census, compose};
use crate::bench::question::{Condition, Filter, Measure, Order, QUANTILES, Question, Symptom};
use crate::kestrel::{Detail, Dice, PARTS, Profile, Record, Service, Stream};
use crate::load::Receipt;

const NOW: i64 = 1_800_000_000_000_000_000;
static HISTORY: LazyLock<Stream> =
    LazyLock::new(|| Stream::history(7, 70_000, Duration::from_secs(7_200), NOW));

struct NaiveStore(Vec<Replay>);

impl NaiveStore {
    fn of(streams: &[&Stream]) -> Self {
        Self(
            streams
                .iter()
                .flat_map(|it| (0..it.slices()).map(|slice| Replay::new(it.slice(slice))))
                .collect(),
        )
    }

    fn select(&self, filter: &Filter) -> Vec<Witness<'_>> {
        let all = self.0.iter().flat_map(|replay| {
            (0..replay.records().len())
                .map(|position| Witness::new(replay, position, &[Presence::Certain; PARTS]))
        });
        all.filter(|it| it.record.signal() == filter.signal && it.meets(&filter.conditions))
            .filter(|it| {
                filter
                    .window
                    .as_ref()
                    .is_none_or(|window| window.contains(&it.record.time))
            })
            .sorted_by_key(|it| it.record.time)
            .collect()
    }

    fn answer(&self, question: &Question) -> Answer {
        let whole = |span: &Witness| Trace {
            id: span.record.context.trace_id(),
            spans: span.trace().map(|it| it.row()).collect(),
        };
        let spans_of = |service, window: &_| {
            self.select(&Filter::spans(
                Some(Clone::clone(window)),
                [Condition::Service(service)],
            ))
        };
        match question {
            Question::Trace { id } => Answer::Traces(
                self.select(&Filter::spans(None, [Condition::Trace(*id)]))
                    .iter()
                    .take(1)
                    .map(whole)
                    .collect(),
            ),
            Question::TraceSearch {
                service,
                window,
                symptom,
                limit,
            } => {
                let matches =
                    spans_of(*service, window)
                        .into_iter()
                        .rev()
                        .filter(|span| match symptom {
                            Symptom::Error => span.record.is_error(),
                            Symptom::SlowerThan { millis } => {
                                span.record.duration_ns() >= millis * 1_000_000
                            }
                        });
                Answer::Traces(
                    matches
                        .map(|span| whole(&span))
                        .unique_by(|trace| trace.id)
                        .take(*limit)
                        .collect(),
                )
            }
            Question::Lines {
                filter,
                order,
                limit,
            } => {
                let mut lines = self.select(filter);
                if *order == Order::NewestFirst {
                    lines.reverse();
                }
                Answer::Lines(lines.iter().take(*limit).map(Witness::row).collect())
            }
            Question::Totals {
                filter,
                by,
                measure,
                top,
            } => totals(&self.select(filter), by, *measure, *top),
            Question::Join { service, window } => {
                let errors = self.select(&Filter::logs(
                    Some(window.clone()),
                    [Condition::Service(*service), Condition::Error],
                ));
                let spans = self.select(&Filter::spans(Some(window.clone()), []));
                let pairs = spans
                    .iter()
                    .cartesian_product(&errors)
                    .filter(|(span, line)| span.record.context == line.record.context);
                totals(
                    &pairs.map(|(span, _)| *span).collect_vec(),
                    &[Group::Service],
                    Measure::Count,
                    None,
                )
            }
            Question::Search(_) => unreachable!("a search is resolved first"),
            Question::Slowest { filter, limit } => {
                let spans = self
                    .select(filter)
                    .into_iter()
                    .map(|it| (it.record.duration_ns(), it.row()));
                Answer::Slowest(
                    spans
                        .sorted_by_key(|(nanos, _)| -nanos)
                        .take(*limit)
                        .collect(),
                )
            }
            Question::Latency { filter, by } => {
                let by_name = self
                    .select(filter)
                    .into_iter()
                    .map(|it| (name(*by, it.record), it.record.duration_ns()));
                let quantiles = |(name, durations): (Option<String>, Vec<i64>)| {
                    let sorted = durations.into_iter().sorted().collect_vec();
                    (
                        Label::new(&[name]),
                        QUANTILES.map(|q| sorted[(q * sorted.len() as f64) as usize] as f64),
                    )
                };
                Answer::Latency(
                    by_name
                        .into_group_map()
                        .into_iter()
                        .map(quantiles)
                        .collect(),
                )
            }
        }
    }
}

fn name(group: Group, record: &Record) -> Option<String> {
    match (group, record.detail) {
        (Group::Service, _) => Some(record.pod.service.name().to_owned()),
        (Group::Host, _) => Some(record.pod.host.name()),
        (Group::Pod, _) => Some(record.pod.name()),
        (Group::Version, _) => Some(record.pod.version()),
        (Group::Level, Detail::Log { level, .. }) => Some(level.name().to_owned()),
        (Group::Status, Detail::Span { failed, .. }) => {
            Some((if failed { "ERROR" } else { "UNSET" }).to_owned())
        }
        (Group::Operation, Detail::Span { operation, .. }) => {
            Some(operation.name(record.pod.service))
        }
        (Group::Level | Group::Status | Group::Operation, _) => None,
        (Group::Time { millis }, _) => Some(format!(
            "{}000000",
            record.time / 1_000_000 / millis * millis
        )),
        (Group::Attribute(attribute), _) => attribute.of(record).map(|value| attribute.text(value)),
    }
}

fn totals(records: &[Witness], by: &[Group], measure: Measure, top: Option<usize>) -> Answer {
    let mut groups: BTreeMap<Vec<Option<String>>, Vec<&Record>> = BTreeMap::new();
    for Witness { record, .. } in records {
        let names = by.iter().map(|group| name(*group, record));
        groups.entry(names.collect()).or_default().push(record);
    }
    let total = |records: Vec<&Record>| match measure {
        Measure::Count => records.len() as u64,
        Measure::Sum(summed) => records.iter().filter_map(|it| summed.of(it)).sum(),
        Measure::Distinct(counted) => records
            .iter()
            .filter_map(|it| Some(counted.text(counted.of(it)?)))
            .unique()
            .count() as u64,
    };
    let ranked = groups
        .into_iter()
        .map(|(names, records)| (Label::new(&names), total(records)))
        .sorted_by(|a, b| b.1.cmp(&a.1));
    Answer::Totals(ranked.take(top.unwrap_or(usize::MAX)).collect())
}

/// Every way to spoil an answer that applies to it.
fn spoil(answer: &Answer) -> Vec<(&'static str, Answer)> {
    fn of_list<T: Clone>(
        list: &[T],
        wrap: impl Fn(Vec<T>) -> Answer,
    ) -> Vec<(&'static str, Answer)> {
        let Some(first) = list.first() else {
            return Vec::new();
        };
        let doubled = [first].into_iter().chain(list).take(list.len().max(2));
        vec![
            ("missing", wrap(list[1..].into())),
            ("doubled", wrap(doubled.cloned().collect())),
        ]
    }
    fn altered<T: Clone>(list: &[T], alter: impl Fn(&mut T)) -> Option<Vec<T>> {
        let mut list = list.to_vec();
        alter(list.first_mut()?);
        Some(list)
    }
    let (mut spoiled, changes) = match answer {
        Answer::Traces(traces) => (
            of_list(traces, Answer::Traces),
            [
                altered(traces, |it| it.spans.truncate(it.spans.len() - 1)),
                altered(traces, |it| it.spans.push(it.spans[0])),
            ]
            .map(|it| it.map(Answer::Traces)),
        ),
        Answer::Lines(lines) => (
            of_list(lines, Answer::Lines),
            [1, -1].map(|by| altered(lines, |it| it.time += by).map(Answer::Lines)),
        ),
        Answer::Totals(totals) => (
            of_list(totals, Answer::Totals),
            [
                altered(totals, |it| it.1 += 1),
                altered(totals, |it| it.1 -= 1),
            ]
            .map(|it| it.map(Answer::Totals)),
        ),
        Answer::Slowest(spans) => (
            of_list(spans, Answer::Slowest),
            [1_000, -1_000].map(|by| altered(spans, |it| it.1.time += by).map(Answer::Slowest)),
        ),
        Answer::Unfinished => unreachable!("the naive store always finishes"),
        Answer::Latency(rows) => (
            of_list(rows, Answer::Latency),
            [0.0, 1e12].map(|to| altered(rows, |it| it.1[0] = to).map(Answer::Latency)),
        ),
    };
    spoiled.extend(
        changes
            .into_iter()
            .flatten()
            .map(|answer| ("altered", answer)),
    );
    spoiled
}

fn faults(sent: &[Sent], cases: &[(&Question, Answer)], asked: Instant) -> Vec<Option<String>> {
    let answered = asked + Duration::from_secs(1);
    judge(
        sent,
        &cases
            .iter()
            .map(|(question, answer)| Exchange {
                question,
                answer,
                asked,
                answered,
                has_loose_percentiles: false,
            })
            .collect_vec(),
    )
}

fn history() -> Sent {
    Sent::before(&HISTORY)
}

#[test]
fn right_answers_of_every_kind_pass_and_spoiled_ones_fail() {
    let mut dice = Dice::new(1, 1);
    let sources = Sources {
        old: &[],
        history: &HISTORY,
        newest: (&HISTORY, HISTORY.slices() - 1),
    };
    let mut questions = Vec::new();
    for (kind, round) in Kind::thin().iter().cartesian_product(0..12) {
        let focus = Focus {
            company_wide: round % 2 == 0,
            ..Focus::everyday(&mut dice, &HISTORY, NOW)
        };
        questions.extend(
            compose(*kind, &focus, &sources, &mut dice)
                .into_iter()
                .map(|question| (*kind, question)),
        );
    }
    let spoiled = kinds_with_answers_spoiled(&HISTORY, &questions);
    assert_eq!(
        spoiled,
        Kind::thin().len() - 1,
        "only an unknown trace always comes back empty"
    );
}

#[test]
fn right_answers_to_every_search_pass_and_spoiled_ones_fail() {
    for profile in [Profile::Dense, Profile::Wide] {
        let (history, mut dice) = (HISTORY.clone().of(profile), Dice::new(1, 1));
        let sources = Sources {
            old: &[],
            history: &history,
            newest: (&history, 0),
        };
        let kinds = Class::ALL
            .into_iter()
            .flat_map(Class::kinds)
            .map(|(kind, _)| *kind)
            // It is a regex or a substring in one service, and needs a past.
            .filter(|kind| *kind != Kind::ScanMedianDay)
            .collect_vec();
        let mut questions = Vec::new();
        for _ in 0..6 {
            let begun =
                Investigation::begin(std::slice::from_ref(&history), None, false, NOW, &mut dice);
            let investigation = begun.clone().narrowed().unwrap_or(begun);
            for kind in &kinds {
                questions.extend(
                    investigation
                        .ask(*kind, &sources, NOW, &mut dice)
                        .into_iter()
                        .map(|it| match it {
                            Question::Search(search) => {
                                (*kind, search.question(search.window.clone(), 60_000))
                            }
                            other => (*kind, other),
                        }),
                );
            }
        }
        let spoiled = kinds_with_answers_spoiled(&history, &questions);
        assert_eq!(
            spoiled,
            kinds.len() - 1,
            "only an absent word always comes back empty"
        );
    }
}

/// Checks that the oracle passes the right answers and no others.
fn kinds_with_answers_spoiled(history: &Stream, questions: &[(Kind, Question)]) -> usize {
    let (store, sent) = (NaiveStore::of(&[history]), Sent::before(history));
    let (mut cases, mut expected, mut kinds_spoiled) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (kind, question) in questions {
        let answer = store.answer(question);
        for (how, spoiled) in spoil(&answer) {
            kinds_spoiled.insert(*kind);
            cases.push((question, spoiled));
            expected.push(Some(how));
        }
        cases.push((question, answer));
        expected.push(None);
    }
    for ((fault, how), (question, _)) in faults(&[sent], &cases, Instant::now())
        .iter()
        .zip(expected)
        .zip(&cases)
    {
        assert_eq!(
            fault.is_some(),
            how.is_some(),
            "{question:?}: spoiled {how:?}, found {fault:?}"
        );
    }
    kinds_spoiled.len()
}

#[test]
fn an_answer_holds_all_that_was_acked_and_nothing_unsent() {
    // The question is asked at second 10 and answered at 11. Slice 0 is acked by then, 1 in flight,
    // and 2 not yet sent.
    let (live, start) = (Stream::live(7, 20_000, NOW), Instant::now());
    let at = |second| start + Duration::from_secs(second);
    let receipts = [(1, 9), (9, 12), (12, 13)].map(|(sent, acked)| {
        [Some(Receipt {
            records: 0,
            due: at(sent),
            sent: at(sent),
            acked: at(acked),
        }); PARTS]
    });
    let sent = [
        history(),
        Sent {
            stream: live.cut(3),
            receipts: Some(receipts.into()),
        },
    ];

    let focus = Focus {
        service: Service::TROUBLED[0],
        window: NOW - 900_000_000_000..NOW + 9_000_000_000,
        company_wide: false,
    };
    let sources = Sources {
        old: &[],
        history: &HISTORY,
        newest: (&live, 0),
    };
    let kinds = [
        Kind::NewestLines,
        Kind::Histogram,
        Kind::ErrorsByService,
        Kind::ErrorsByFacet,
        Kind::TraceSearch,
        Kind::Join,
    ];
    let questions = kinds
        .iter()
        .flat_map(|kind| compose(*kind, &focus, &sources, &mut Dice::new(1, 1)))
        .chain(census())
        .collect_vec();
    for (slices_seen, is_right) in [(0, false), (1, true), (2, true), (3, false)] {
        let store = NaiveStore::of(&[&HISTORY, &live.cut(slices_seen)]);
        let cases = questions
            .iter()
            .map(|question| (question, store.answer(question)))
            .collect_vec();
        for (fault, question) in faults(&sent, &cases, at(10)).iter().zip(&questions) {
            assert_eq!(
                fault.is_none(),
                is_right,
                "{slices_seen} slices seen: {question:?}: {fault:?}"
            );
        }
    }
}

#[test]
fn a_percentile_a_few_ranks_off_fails() {
    let question = Question::Latency {
        filter: Filter::spans(None, [Condition::Service(Service(0))]),
        by: Group::Operation,
    };
    let Answer::Latency(rows) = NaiveStore::of(&[&HISTORY]).answer(&question) else {
        unreachable!()
    };
    let scaled = |by: f64| {
        (
            &question,
            Answer::Latency(
                rows.iter()
                    .map(|(name, it)| (*name, it.map(|ns| ns * by)))
                    .collect(),
            ),
        )
    };
    let found = faults(
        &[history()],
        &[scaled(1.005), scaled(1.25), scaled(0.8)],
        Instant::now(),
    );
    assert_eq!(
        found.iter().map(Option::is_some).collect_vec(),
        [false, true, true]
    );
}

#[test]
fn tokens_are_whole() {
    for (text, needle, found) in [
        ("a Timeout.", "timeout", true),
        ("timeouts", "timeout", false),
        ("ütimeout", "timeout", false),
        ("from 52.1.2.3:80", "52.1.2.3", true),
        ("from 152.1.2.3", "52.1.2.3", false),
    ] {
        assert_eq!(has_token(text, needle), found, "{needle} in {text}");
    }
}

#[test]
fn a_full_page_that_skips_its_first_row_fails() {
    let (service, filter) = (Service(0), Filter::logs(None, []));
    let questions = |limit| {
        [
            Question::Lines {
                filter: filter.clone(),
                order: Order::NewestFirst,
                limit,
            },
            Question::Lines {
                filter: filter.clone(),
                order: Order::OldestFirst,
                limit,
            },
            Question::Totals {
                filter: filter.clone(),
                by: vec![Group::Service],
                measure: Measure::Count,
                top: Some(limit),
            },
            Question::TraceSearch {
                service,
                window: 0..NOW,
                symptom: Symptom::Error,
                limit,
            },
        ]
    };
    let (store, asked) = (NaiveStore::of(&[&HISTORY]), questions(20));
    let shifted = questions(21).map(|longer| spoil(&store.answer(&longer)).swap_remove(0).1);
    let found = faults(
        &[history()],
        &asked.iter().zip(shifted).collect_vec(),
        Instant::now(),
    );
    assert!(found.iter().all(Option::is_some), "{found:?}");
}
