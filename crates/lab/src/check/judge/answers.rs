//! Holds the contents of one answer against the batches that its snapshot must, may and cannot
//! hold.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use itertools::Itertools;

use super::evidence::describe;
use super::facts::{Facts, Life, Presence, View, field, is_stored};
use super::findings::Findings;
use crate::check::batch::{
    Batch, BatchId, Identity, LOOSE, LOOSE_LEVEL, SECOND_NS, Signal, Trace, Window,
};
use crate::check::history::{Answer, Reading};
use crate::check::promise::Promise;
use crate::check::question::{Question, Search, Tally};
use crate::check::route::Route;
use crate::check::wide_join::WideJoin;

pub fn check(facts: &Facts, reading: &Reading, answer: &Answer) -> Findings {
    let view = facts.view(reading, answer);
    let mut trial = Trial {
        facts,
        reading,
        answer,
        view,
        findings: Findings::default(),
    };
    if reading.pinned.is_none() {
        trial.findings.observe(trial.freshness(), 1);
    }
    let lines: Vec<_> = answer.lines.iter().map(String::as_str).collect();
    match &reading.question {
        Question::Tally(tally) => {
            if reading.route == Route::Rounded {
                trial.bounds(&tally.window);
            }
            trial.tally(&Tally {
                window: answer.window.clone().unwrap_or(tally.window.clone()),
                bin_seconds: answer
                    .step_ms
                    .map(|ms| (ms / 1000).max(1))
                    .or(tally.bin_seconds),
                ..tally.clone()
            });
        }
        Question::WideJoin(join) => trial.wide_join(join),
        Question::Loose => trial.loose(),
        Question::Search(search) => trial.search(search, &lines),
        Question::Newest {
            service,
            window,
            limit,
        }
        | Question::Pages {
            service,
            window,
            limit,
        } => {
            let times: Vec<_> = lines
                .iter()
                .filter_map(|line| trial.record(line))
                .map(|(b, n)| b.time_ns(n))
                .collect();
            if lines.len() > *limit || !times.is_sorted_by(|a, b| a >= b) {
                trial.violate(
                    promise_of(&reading.question),
                    "too many lines, or not newest first".into(),
                );
            }
            // A full page is the whole answer for the time back to its last line.
            let oldest = times
                .iter()
                .min()
                .filter(|_| lines.len() >= *limit)
                .map_or(window.start, |time| *time);
            let window = oldest.max(window.start)..window.end;
            trial.lines(
                &Question::Newest {
                    service: service.clone(),
                    window,
                    limit: *limit,
                },
                &lines,
            );
        }
        // With no lines and the span itself in doubt, there may have been nothing to join.
        Question::Join { spans, .. } if lines.is_empty() && !trial.is_due(*spans) => {}
        question => trial.lines(question, &lines),
    }
    if reading.route == Route::Usual {
        trial.findings
    } else {
        trial.findings.and_so(Promise::EveryRoute)
    }
}

fn promise_of(question: &Question) -> Promise {
    match question {
        Question::Census { .. } => Promise::Whole,
        Question::Trace(_) | Question::Search(_) => Promise::WholeTraces,
        Question::Join { .. } => Promise::ExactJoins,
        Question::Large(_) => Promise::ExactWideJoins,
        Question::Pages { .. } => Promise::ExactPages,
        Question::Tail { .. } => Promise::ExactTail,
        _ => Promise::ExactLookups,
    }
}

struct Trial<'a> {
    facts: &'a Facts<'a>,
    reading: &'a Reading,
    answer: &'a Answer,
    view: View,
    findings: Findings,
}

impl<'a> Trial<'a> {
    fn lines(&mut self, question: &Question, lines: &[&str]) {
        let promise = promise_of(&self.reading.question);
        let start = if let Question::Tail { after } = question {
            Some(self.facts.view_of(*after))
        } else {
            None
        };
        self.findings.observe(promise, 1);
        self.findings.observe(Promise::Intact, lines.len());
        let mut by_batch = BTreeMap::<Option<BatchId>, Vec<&str>>::new();
        for line in lines {
            by_batch.entry(field(line, 0)).or_default().push(line);
        }
        for life in self.facts.concerned(question) {
            let expected = question.lines(life.batch);
            if !expected.is_empty() {
                let got = by_batch.remove(&Some(life.batch.id)).unwrap_or_default();
                match start
                    .as_ref()
                    .map_or(Presence::Absent, |start| start.presence(life))
                {
                    Presence::Absent => self.batch_lines(promise, life, &expected, &got),
                    _ if got.is_empty() => {}
                    // The rest may be from before the start.
                    Presence::InPieces
                        if got.iter().all_unique()
                            && got.iter().all(|line| expected.iter().any(|e| e == line)) => {}
                    before if before.is_due() => {
                        self.violate(
                            promise,
                            format!(
                                "{:?} is from before the start; {}",
                                got[0],
                                story(life, before)
                            ),
                        );
                    }
                    _ => self.batch_lines(promise, life, &expected, &got),
                }
            }
        }
        if let Some(strangers) = by_batch.values().next() {
            self.violate(
                Promise::Intact,
                format!(
                    "no record that was sent and asked for gives {:?}",
                    strangers[0]
                ),
            );
        }
    }

    fn batch_lines(&mut self, promise: Promise, life: &Life, expected: &[String], got: &[&str]) {
        let presence = self.view.presence(life);
        let may_be_short = self.answer.partial || presence.may_be_part();
        if presence.is_due() && !may_be_short {
            let due = if presence == Presence::Acked {
                Promise::Durable
            } else {
                Promise::OneSnapshot
            };
            self.findings.observe(due, 1);
        }
        let is_census = promise == Promise::Whole;
        let size = |line: &str| {
            if is_census {
                field(line, 1).unwrap_or(0)
            } else {
                1
            }
        };
        let got_size: u64 = got.iter().map(|line| size(line)).sum();
        let expected_size: u64 = expected.iter().map(|line| size(line)).sum();
        self.findings
            .observe(Promise::Once, usize::from(got_size > 0));

        let broken = if got.is_empty() {
            (presence.is_due() && !may_be_short).then(|| self.why_missing(life, presence, promise))
        } else if presence == Presence::Absent {
            Some(Promise::Intact)
        } else if got_size > expected_size || got.iter().collect::<BTreeSet<_>>().len() < got.len()
        {
            Some(Promise::Once)
        } else if !(is_census && got_size < expected_size)
            && got.iter().any(|line| !expected.iter().any(|e| e == line))
        {
            Some(Promise::Intact)
        } else {
            (got_size < expected_size && !may_be_short).then_some(promise)
        };
        if let Some(broken) = broken {
            let (expected, got) = (&expected[..expected.len().min(4)], &got[..got.len().min(4)]);
            let counts = format!("{got_size} of {expected_size} records");
            self.violate(
                broken,
                format!(
                    "{counts}: expected {expected:?}, got {got:?}; {}",
                    story(life, presence)
                ),
            );
        }
    }

    /// Names the promise that best describes an absence. Whichever it is, one was broken.
    fn why_missing(&self, life: &Life, presence: Presence, of_question: Promise) -> Promise {
        let seen_later = life
            .seen_from
            .is_some_and(|seen| self.view.snapshot.is_none_or(|snapshot| seen > snapshot));
        match presence {
            Presence::Acked if seen_later => self.freshness(),
            _ if of_question != Promise::Whole && life.seen_from.is_some() => of_question,
            Presence::Acked => Promise::Durable,
            _ => Promise::OneSnapshot,
        }
    }

    fn is_due(&self, batch: BatchId) -> bool {
        self.facts
            .batches
            .get(&batch)
            .is_some_and(|life| self.view.presence(life).is_due())
    }

    fn freshness(&self) -> Promise {
        if self.answer.stale {
            Promise::StaleBound
        } else {
            Promise::Fresh
        }
    }

    fn bounds(&mut self, asked: &Window) {
        let period = 10 * SECOND_NS;
        let moves = 0..=period.max((asked.end - asked.start) / 60);
        let is_round = self.answer.window.as_ref().is_some_and(|got| {
            (got.start % period, got.end % period) == (0, 0)
                && moves.contains(&(asked.start - got.start))
                && moves.contains(&(got.end - asked.end))
        });
        self.findings.observe(Promise::RoundBounds, 1);
        if !is_round {
            self.violate(
                Promise::RoundBounds,
                format!("{asked:?} became {:?}", self.answer.window),
            );
        }
    }

    fn tally(&mut self, tally: &Tally) {
        let (mut due, mut optional) = (HashMap::new(), HashMap::new());
        for life in self.facts.concerned(&self.reading.question) {
            match self.view.presence(life) {
                Presence::Absent => {}
                presence if presence.is_due() && !self.answer.partial => {
                    tally.add(life.batch, &mut due)
                }
                _ => tally.add(life.batch, &mut optional),
            }
        }
        self.findings.observe(Promise::ExactCounts, 1);
        // Only an answer with no room for doubt shows that it agrees with the others to the last
        // record.
        self.findings
            .observe(Promise::OneSnapshot, usize::from(optional.is_empty()));

        let mut groups = BTreeMap::<String, [u64; 3]>::new();
        for (column, counts) in [due, optional].iter().enumerate() {
            counts.iter().for_each(|(group, count)| {
                groups.entry(tally.key(group)).or_default()[column] = *count
            });
        }
        for line in &self.answer.lines {
            let (key, count) = line.rsplit_once('|').unwrap_or(("", line));
            if !key
                .split('|')
                .any(|value| value == LOOSE || value == LOOSE_LEVEL)
            {
                let got = &mut groups.entry(key.to_owned()).or_default()[2];
                // A group that comes twice, or without a number, fits no range.
                *got = count.parse().ok().filter(|_| *got == 0).unwrap_or(u64::MAX);
            }
        }
        let mut wrong = groups
            .iter()
            .filter(|(_, [due, optional, got])| !(*due..=due + optional).contains(got));
        if let Some((key, [due, optional, got])) = wrong.next() {
            let (most, others) = (due + optional, wrong.count());
            self.violate(
                Promise::ExactCounts,
                format!("{key:?} is {got}, not {due}..={most}; {others} more are wrong"),
            );
        }
    }

    /// Each batch of logs must have the line that goes with some choice among the spans that are in
    /// doubt.
    fn wide_join(&mut self, join: &WideJoin) {
        let mut by_batch = self
            .answer
            .lines
            .iter()
            .into_group_map_by(|line| field::<BatchId>(line, 0));
        self.findings.observe(Promise::ExactWideJoins, 1);
        let mut wrong = Vec::new();
        for life in self
            .facts
            .concerned(&self.reading.question)
            .filter(|life| !life.batch.within(&join.window).is_empty())
        {
            let got = by_batch.remove(&Some(life.batch.id)).unwrap_or_default();
            let presence = self.view.presence(life);
            let spans = self
                .facts
                .batches
                .range(life.batch.trace(0).batches())
                .map(|(_, life)| life);
            let spans = spans.filter(|life| {
                life.batch.signal == Signal::Spans && !life.batch.within(&join.window).is_empty()
            });
            let spans = spans
                .map(|life| (self.view.presence(life), life.batch))
                .collect_vec();
            if presence.may_be_part() || spans.iter().any(|(presence, _)| presence.may_be_part()) {
                continue;
            }
            let choices = spans
                .iter()
                .map(|(presence, batch)| presence.choices(batch))
                .multi_cartesian_product();
            let possible =
                choices
                    .cartesian_product(presence.choices(life.batch))
                    .map(|(spans, logs)| {
                        Vec::from_iter(logs.and_then(|logs| {
                            join.line(logs, &spans.into_iter().flatten().collect_vec())
                        }))
                    });
            let possible = possible.collect_vec();
            if !possible
                .iter()
                .any(|lines| lines.iter().eq(got.iter().copied()))
            {
                wrong.push(format!(
                    "got {got:?}, not one of {possible:?}; {}",
                    story(life, presence)
                ));
            }
        }
        wrong.extend(
            by_batch
                .values()
                .map(|lines| format!("no record that was sent and asked for gives {lines:?}")),
        );
        if let Some(first) = wrong.first() {
            self.violate(
                Promise::ExactWideJoins,
                format!("{} batches are wrong: {first}", wrong.len()),
            );
        }
    }

    fn loose(&mut self) {
        let counts: HashMap<BatchId, u32> = self
            .answer
            .lines
            .iter()
            .filter_map(|line| field(line, 0).zip(field(line, 1)))
            .collect();
        for life in self.facts.concerned(&Question::Loose) {
            let (batch, presence) = (life.batch, self.view.presence(life));
            let sent = life
                .attempts
                .iter()
                .filter(|attempt| attempt.during.start < self.view.ended);
            let acked = sent
                .clone()
                .filter(|a| is_stored(a, batch) && a.during.end < self.view.acked_before);
            let copies_max = if matches!(
                batch.identity,
                Identity::TimelessKeyed | Identity::SixteenTimes
            ) {
                1
            } else {
                usize::MAX
            };
            let least =
                acked.count().max(presence.is_due().into()).min(copies_max) as u32 * batch.records;
            let most = sent.count().min(copies_max) as u32 * batch.records;
            let got = counts.get(&batch.id).copied().unwrap_or(0);
            self.findings
                .observe(Promise::Distinct, usize::from(least > 0));
            let broken = match got {
                _ if got > most => Promise::Once,
                _ if self.answer.partial || presence.may_be_part() => continue,
                0 if least > 0 => self.why_missing(life, presence, Promise::Whole),
                _ if got < least => Promise::Distinct,
                _ if got % batch.records != 0 => Promise::Whole,
                _ => continue,
            };
            self.violate(
                broken,
                format!(
                    "{got} records, not {least}..={most}; {}",
                    story(life, presence)
                ),
            );
        }
    }

    fn search(&mut self, search: &Search, lines: &[&str]) {
        let mut found = BTreeMap::<Trace, Vec<&str>>::new();
        for line in lines {
            match self.record(line) {
                Some((batch, n)) => found.entry(batch.trace(n)).or_default().push(line),
                None => self.violate(
                    Promise::Intact,
                    format!("no record that was sent gives {line:?}"),
                ),
            }
        }
        // The API's bounds are in microseconds, and nothing says on which side of them a span at
        // the very edge falls.
        let (start, end) = (search.window.start, search.window.end);
        let (surely, perhaps) = (start + 1000..end - 1000, start - 1000..end + 1000);
        let mut oldest_found = i64::MAX;
        for (trace, lines) in &found {
            self.lines(&Question::Trace(*trace), lines);
            let spans: Vec<_> = lines.iter().filter_map(|line| self.record(line)).collect();
            if !spans
                .iter()
                .any(|(batch, n)| search.matches(batch, *n) && perhaps.contains(&batch.time_ns(*n)))
            {
                self.violate(
                    Promise::WholeTraces,
                    format!("no span matches in the trace of {:?}", lines[0]),
                );
            }
            oldest_found = oldest_found.min(
                spans
                    .iter()
                    .map(|(b, n)| b.time_ns(*n))
                    .max()
                    .unwrap_or(i64::MAX),
            );
        }
        if found.len() > search.limit {
            self.violate(
                Promise::WholeTraces,
                format!("{} traces are over the limit", found.len()),
            );
        }

        // "Newest" may go by any span of a trace, so a trace is owed only if all of it is newer
        // than all of another.
        let cut = if found.len() < search.limit {
            0
        } else {
            oldest_found
        };
        let is_newer = |trace| {
            let question = Question::Trace(trace);
            let mut parts = self.facts.concerned(&question).map(|life| life.batch);
            parts.all(|batch| batch.part_of(trace).all(|n| batch.time_ns(n) > cut))
        };
        let due = self
            .facts
            .concerned(&self.reading.question)
            .filter(|life| self.view.presence(life).is_due());
        let owed = due
            .flat_map(|life| life.batch.within(&surely).map(move |n| (life, n)))
            .find(|(life, n)| {
                let (batch, trace) = (life.batch, life.batch.trace(*n));
                batch.time_ns(*n) > cut
                    && search.matches(batch, *n)
                    && !found.contains_key(&trace)
                    && is_newer(trace)
            });
        self.findings.observe(Promise::WholeTraces, 1);
        if let Some((life, n)) = owed {
            let presence = self.view.presence(life);
            let promise = self.why_missing(life, presence, Promise::WholeTraces);
            self.violate(
                promise,
                format!(
                    "the trace of span {n} is left out; {}",
                    story(life, presence)
                ),
            );
        }
    }

    fn record(&self, line: &str) -> Option<(&'a Batch, u32)> {
        let batch = self.facts.batches.get(&field(line, 0)?)?.batch;
        Some((batch, field(line, 1).filter(|n| *n < batch.records)?))
    }

    fn violate(&mut self, promise: Promise, what: String) {
        self.findings.violate(promise, || {
            format!("{what}\n{}", describe(self.facts, self.reading))
        });
    }
}

fn story(life: &Life, presence: Presence) -> String {
    let Life {
        batch,
        acked,
        seen_from,
        attempts,
        ..
    } = life;
    let attempts: Vec<_> = attempts
        .iter()
        .take(6)
        .map(|a| (a.node, a.transport, &a.during, &a.outcome))
        .collect();
    format!(
        "{batch:?} is {presence:?}, acked at {acked:.3?}, first seen in {seen_from:?}, sent {attempts:.3?}"
    )
}
