//! The facts of a moment's traffic: whole traces with their log lines, and lines that belong to no
//! trace.

use std::ops::Range;

use super::access::Hit;
use super::application::Line;
use super::company::{Host, Operation, Pod, Service};
use super::context::Context;
use super::dice::Dice;
use super::message::{Level, Stock, Template};
use super::profile::Profile;
use super::record::{Detail, Record};

const SECOND_NS: i64 = 1_000_000_000;
const TRACE_MAX_NS: i64 = 60 * SECOND_NS;
const DELAY_MAX_NS: i64 = 3_600 * SECOND_NS;
/// How long before its slice a record's time can be.
pub(super) const LATE_MAX_NS: i64 = DELAY_MAX_NS + TRACE_MAX_NS;
const LATE_SHARE: f64 = 0.005;

/// An agent sends its host's records in batches. So a slice draws on only as many of a service's
/// hosts as gives each this many records; the next slice draws on others.
const RECORDS_PER_HOST: f64 = 32.0;

/// Records that are generated together. A trace, and every line that carries its id, lies within
/// one slice.
pub struct Slice {
    pub records: Vec<Record>,
}

impl Slice {
    pub(super) fn generate(
        profile: Profile,
        mut dice: Dice,
        size: usize,
        period: Range<i64>,
        incident_start: i64,
    ) -> Self {
        let host_seed = dice.bits();
        let mut traffic = Traffic {
            profile,
            dice,
            size,
            period,
            incident_start,
            host_seed,
            records: Vec::with_capacity(size),
        };
        let mut spans_left = size * 4 / 19;
        while spans_left > 0 {
            let spans = traffic.add_trace(spans_left);
            spans_left -= spans.len();
            traffic.add_lines_of(spans, size - spans_left);
        }
        while traffic.records.len() < size {
            traffic.add_lone_line();
        }
        Self {
            records: traffic.records,
        }
    }
}

struct Traffic {
    profile: Profile,
    dice: Dice,
    size: usize,
    period: Range<i64>,
    incident_start: i64,
    host_seed: u64,
    records: Vec<Record>,
}

impl Traffic {
    fn add_trace(&mut self, spans_max: usize) -> Range<usize> {
        let is_batch_job = self.dice.chance(0.001);
        let spans = if is_batch_job {
            100 + self.dice.below(400)
        } else {
            2 + self.dice.skewed(26)
        };
        let place = self.records.len()..self.records.len() + spans_max.min(spans as usize);
        let (end, context) = (self.moment(), Context(self.dice.bits()));

        let pod = self.pod(end);
        let median_ns = if self.is_troubled(pod, end) {
            600e6
        } else {
            80e6
        };
        let duration_ns = (self.dice.log_normal(median_ns, 1.2) as i64).clamp(1_000, TRACE_MAX_NS);
        let operation = Operation::endpoint(&mut self.dice);
        let detail = Detail::Span {
            operation,
            parent_span_id: 0,
            duration_ns,
            failed: self.fails(pod, end),
        };
        let (trace, span_id, noise) = (
            place.start as u32..place.end as u32,
            self.span_id(),
            self.dice.bits(),
        );
        self.records.push(Record {
            time: end - duration_ns,
            pod,
            context,
            trace,
            span_id,
            noise,
            detail,
        });

        for earlier in 1..place.len() {
            let parent =
                self.records[place.start + self.dice.skewed(earlier as u64) as usize].clone();
            self.add_child(parent);
        }
        place
    }

    fn add_child(&mut self, parent: Record) {
        let (pod, operation) = if self.dice.chance(0.45) {
            (self.pod(parent.time), Operation::endpoint(&mut self.dice))
        } else {
            (parent.pod, Operation::call(&mut self.dice))
        };
        let room_ns = parent.duration_ns();
        let duration_ns = (room_ns as f64 * (0.02 + 0.8 * self.dice.fraction())) as i64;
        let time = parent.time + self.dice.below((room_ns - duration_ns) as u64) as i64;
        let failed = self.fails(pod, time);
        let detail = Detail::Span {
            operation,
            parent_span_id: parent.span_id,
            duration_ns,
            failed,
        };
        let (span_id, noise) = (self.span_id(), self.dice.bits());
        self.records.push(Record {
            time,
            pod,
            span_id,
            noise,
            detail,
            ..parent
        });
    }

    /// Two lines a span on average. A span that failed says why.
    fn add_lines_of(&mut self, spans: Range<usize>, records_max: usize) {
        for span in spans {
            let span = self.records[span].clone();
            let lines = self.dice.below(5).max(span.is_error().into()) as usize;
            for line in 0..lines.min(records_max - self.records.len()) {
                let level = if line == 0 && span.is_error() {
                    Level::Error
                } else {
                    self.calm_level()
                };
                let detail = self.line(span.pod.service, level);
                let time = span.time + self.dice.below(span.duration_ns() as u64) as i64;
                self.records.push(Record {
                    time,
                    noise: self.dice.bits(),
                    detail,
                    ..span.clone()
                });
            }
        }
    }

    fn add_lone_line(&mut self) {
        let time = self.moment();
        let pod = self.pod(time);
        let level = if self.fails(pod, time) {
            Level::Error
        } else {
            self.calm_level()
        };
        let detail = self.line(pod.service, level);
        let (context, noise) = (Context(self.dice.bits()), self.dice.bits());
        self.records.push(Record {
            time,
            pod,
            context,
            trace: 0..0,
            span_id: 0,
            noise,
            detail,
        });
    }

    fn line(&mut self, service: Service, level: Level) -> Detail {
        let dice = &mut self.dice;
        let (level, template) = if !self.profile.is_lifelike() {
            (level, Template::Stock(Stock::draw(service, level, dice)))
        } else if service.writes_access_log() {
            (
                if level == Level::Error {
                    level
                } else {
                    Level::Info
                },
                Template::Access(Hit::draw(dice)),
            )
        } else {
            (
                level,
                Template::Application(Line::draw(service, level, dice)),
            )
        };
        Detail::Log { level, template }
    }

    fn moment(&mut self) -> i64 {
        let delay = if self.dice.chance(LATE_SHARE) {
            self.dice.skewed(DELAY_MAX_NS as u64) as i64
        } else {
            0
        };
        self.period.start
            + self
                .dice
                .below((self.period.end - self.period.start) as u64) as i64
            - delay
    }

    fn pod(&mut self, time: i64) -> Pod {
        let profile = self.profile;
        let service = if time >= self.incident_start {
            profile.service_in_incident(&mut self.dice)
        } else {
            profile.service(&mut self.dice)
        };
        let hosts = profile.hosts(service);
        let sending =
            1 + (profile.traffic_share(service) * self.size as f64 / RECORDS_PER_HOST) as u64;
        let offset = Dice::new(self.host_seed, service.0.into()).below(hosts.len() as u64)
            + self.dice.below(sending);
        let pod = Pod::running(
            service,
            Host(hosts.start + (offset % hosts.len() as u64) as u16),
            self.period.start,
        );
        if profile.is_lifelike() {
            pod.restarting(self.period.start)
        } else {
            pod
        }
    }

    fn is_troubled(&self, pod: Pod, time: i64) -> bool {
        time >= self.incident_start && self.profile.troubled().contains(&pod.service)
    }

    fn fails(&mut self, pod: Pod, time: i64) -> bool {
        let probability = if self.is_troubled(pod, time) {
            0.35
        } else {
            0.012
        };
        self.dice.chance(probability)
    }

    fn calm_level(&mut self) -> Level {
        match self.dice.below(100) {
            0..16 => Level::Debug,
            16..94 => Level::Info,
            _ => Level::Warn,
        }
    }

    fn span_id(&mut self) -> u64 {
        self.dice.bits().max(1)
    }
}
