//! The kinds of query that engineers ask, and how one of each is made up.

use std::time::Duration;

use clap::ValueEnum;
use regex::Regex;

use super::class::Class;
use super::group::Group;
use super::question::{Condition, Filter, Measure, Order, Place, Question, Symptom, Window};
use crate::kestrel::{
    Attribute, Context, Dice, Record, SEARCH_WORDS, Service, Signal, Stream, nanos,
};

const HOUR: Duration = Duration::from_secs(3_600);
const DAY: Duration = Duration::from_secs(24 * 3_600);
const WINDOWS: [Duration; 3] = [Duration::from_secs(15 * 60), HOUR, DAY];
const SHARE_ENDING_NOW: f64 = 0.6;
const PAGE_LINES: usize = 100;
const TOP: Option<usize> = Some(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    TraceOld,
    TraceNew,
    TraceUnknown,
    TraceLogs,
    ErrorsByService,
    NewestLines,
    Histogram,
    Word,
    Id,
    LinesAround,
    ErrorsByFacet,
    StatusCodes,
    TraceSearch,
    Latency,
    Substring,
    Regex,
    AdHoc,
    Join,
    // The rest are only in the lifelike benchmarks.
    Overview,
    TermHistogram,
    TermByService,
    TermByLevel,
    FilterHistogram,
    FilterValues,
    FilterPercentiles,
    FilterNewest,
    FilterSlowest,
    TermNewest,
    TermSlowest,
    ServicesP95,
    IdSearch,
    Email,
    AbsentWord,
    ScanRegex,
    ScanNumber,
    ScanIdGroups,
    ScanTerms,
    ScanAccessLog,
    /// Only where there is a past.
    ScanMedianDay,
}

impl Kind {
    pub const HEAVY: [Kind; 4] = [Kind::Substring, Kind::Regex, Kind::AdHoc, Kind::Join];

    /// Two panels group by host, pod or version, and one filters and groups by an attribute.
    pub const PANELS: [Kind; 9] = [
        Kind::ErrorsByService,
        Kind::NewestLines,
        Kind::Histogram,
        Kind::Word,
        Kind::ErrorsByFacet,
        Kind::ErrorsByFacet,
        Kind::StatusCodes,
        Kind::TraceSearch,
        Kind::Latency,
    ];

    /// A dashboard in the lifelike benchmarks.
    pub const SEARCH_PANELS: [Kind; 9] = [
        Kind::ErrorsByService,
        Kind::TermHistogram,
        Kind::TermHistogram,
        Kind::TermByService,
        Kind::FilterHistogram,
        Kind::FilterValues,
        Kind::FilterValues,
        Kind::FilterPercentiles,
        Kind::FilterNewest,
    ];

    /// Those of the thin benchmark.
    pub fn thin() -> &'static [Kind] {
        &Self::value_variants()[..=Self::Join as usize]
    }

    pub fn is_everyday(self) -> bool {
        !Self::HEAVY.contains(&self) && Class::of(self) != Some(Class::Scans)
    }

    pub fn name(self) -> String {
        self.to_possible_value()
            .map(|value| value.get_name().to_owned())
            .unwrap_or_default()
    }
}

/// Where and when someone is looking.
#[derive(Clone, Debug)]
pub struct Focus {
    pub service: Service,
    pub window: Window,
    /// The heavy kinds search every service, not only this one.
    pub company_wide: bool,
}

impl Focus {
    /// A service drawn by its traffic, over 15 minutes, an hour or a day.
    pub fn everyday(dice: &mut Dice, history: &Stream, now: i64) -> Self {
        let length = nanos(dice.pick(&WINDOWS));
        Self::of_length(length, dice, history, now)
    }

    /// The whole company, over one to three days.
    pub fn heavy(dice: &mut Dice, history: &Stream, now: i64) -> Self {
        let length = nanos(DAY) + dice.below(2 * DAY.as_micros() as u64) as i64 * 1_000;
        Self {
            company_wide: true,
            ..Self::of_length(length, dice, history, now)
        }
    }

    fn of_length(length: i64, dice: &mut Dice, history: &Stream, now: i64) -> Self {
        let room = (now - history.start - length).max(0) as u64;
        let end = if dice.chance(SHARE_ENDING_NOW) {
            now
        } else {
            now - dice.skewed(room) as i64
        };
        Self {
            service: Service::by_traffic(dice),
            window: 0..length,
            company_wide: false,
        }
        .ending(end)
    }

    /// Bounds are whole microseconds, which is all that Jaeger's API can say.
    pub fn ending(&self, end: i64) -> Self {
        let end = end / 1_000 * 1_000;
        Self {
            window: end - (self.window.end - self.window.start)..end,
            ..self.clone()
        }
    }
}

/// Where the ids that people look up come from.
#[derive(Clone, Copy)]
pub struct Sources<'a> {
    pub history: &'a Stream,
    /// If there are any, old ids come from these instead.
    pub old: &'a [Stream],
    /// The slice that was acked last.
    pub newest: (&'a Stream, u64),
}

impl Sources<'_> {
    /// Generates a slice, which takes a millisecond or two. Settles for any record if the slice has
    /// none as `wanted`.
    fn record(&self, newest: bool, dice: &mut Dice, wanted: impl Fn(&Record) -> bool) -> Record {
        let (stream, slice) = if newest {
            self.newest
        } else {
            let stream = match self.old {
                [] => self.history,
                old => &old[dice.below(old.len() as u64) as usize],
            };
            (stream, dice.below(stream.slices()))
        };
        let records = stream.slice(slice).records;
        let (before, after) = records.split_at(dice.below(records.len() as u64) as usize);
        after
            .iter()
            .chain(before)
            .find(|record| wanted(record))
            .unwrap_or(&after[0])
            .clone()
    }

    /// A value of `id` that some line has in that `place`.
    pub fn id(&self, id: Attribute, place: Place, is_recent: bool, dice: &mut Dice) -> Condition {
        let record = self.record(is_recent, dice, |record| match place {
            Place::Attribute => record.signal() == Signal::Logs && id.of(record).is_some(),
            Place::Body | Place::Either => record.body().contains(&id.text(id.about(record))),
        });
        Condition::Id(id, id.about(&record), place)
    }
}

/// The questions, asked at once, that make up one query of a kind of the thin benchmark.
pub fn compose(kind: Kind, focus: &Focus, sources: &Sources, dice: &mut Dice) -> Vec<Question> {
    let (service, window) = (focus.service, focus.window.clone());
    let of_service = |also: Option<Condition>| {
        Filter::logs(
            Some(window.clone()),
            [Condition::Service(service)].into_iter().chain(also),
        )
    };
    let count = |filter, by: &[Group], top| Question::Totals {
        filter,
        by: by.into(),
        measure: Measure::Count,
        top,
    };
    let is_recent = dice.chance(0.25);
    let question = match kind {
        Kind::TraceOld | Kind::TraceNew => Question::Trace {
            id: sources
                .record(kind == Kind::TraceNew, dice, is_root)
                .context
                .trace_id(),
        },
        Kind::TraceUnknown => Question::Trace {
            id: Context(dice.bits()).trace_id(),
        },
        Kind::TraceLogs => {
            let trace =
                Condition::Trace(sources.record(is_recent, dice, is_root).context.trace_id());
            Question::Lines {
                filter: Filter::logs(None, [trace]),
                order: Order::OldestFirst,
                limit: 1_000,
            }
        }
        Kind::ErrorsByService => {
            let day = window.end - nanos(DAY)..window.end;
            count(
                Filter::logs(Some(day), [Condition::Error]),
                &[Group::Service],
                None,
            )
        }
        Kind::NewestLines => newest(of_service(None)),
        Kind::Histogram => {
            let seconds = ((window.end - window.start) / 60 / 1_000_000_000).min(1_800);
            let seconds = [15, 60, 1_800]
                .into_iter()
                .find(|round| *round >= seconds)
                .unwrap_or(seconds);
            count(
                of_service(None),
                &[Group::every(seconds), Group::Level],
                None,
            )
        }
        Kind::Word => newest(of_service(Some(Condition::Word(dice.pick(&SEARCH_WORDS))))),
        Kind::Id => newest(Filter::logs(None, [id(sources, is_recent, dice)])),
        Kind::LinesAround => {
            return lines_around(&sources.record(is_recent, dice, |r| r.signal() == Signal::Logs));
        }
        Kind::ErrorsByFacet => count(
            of_service(Some(Condition::Error)),
            &[dice.pick(&[Group::Host, Group::Pod, Group::Version])],
            TOP,
        ),
        Kind::StatusCodes => {
            let filter = Filter {
                signal: Signal::Spans,
                ..of_service(Some(Condition::Has(Attribute::Route)))
            };
            count(
                filter,
                &[
                    Group::Attribute(Attribute::Route),
                    Group::Attribute(Attribute::StatusCode),
                ],
                None,
            )
        }
        Kind::TraceSearch => {
            let slow = Symptom::SlowerThan {
                millis: dice.pick(&[250, 500, 1_000, 2_000]),
            };
            Question::TraceSearch {
                service,
                window,
                symptom: dice.pick(&[Symptom::Error, slow]),
                limit: 20,
            }
        }
        Kind::Latency => {
            let filter = Filter {
                signal: Signal::Spans,
                ..of_service(None)
            };
            Question::Latency {
                filter,
                by: Group::Operation,
            }
        }
        Kind::Substring | Kind::Regex => {
            let filter = sweep(
                focus,
                [if kind == Kind::Regex {
                    regex(dice)
                } else {
                    substring(dice)
                }],
            );
            let by = if focus.company_wide {
                Group::Service
            } else {
                Group::Host
            };
            if dice.chance(0.5) {
                newest(filter)
            } else {
                count(filter, &[by], TOP)
            }
        }
        Kind::AdHoc => ad_hoc(focus, dice),
        Kind::Join => Question::Join { service, window },
        _ => unreachable!("{kind:?} is made up by an investigation"),
    };
    vec![question]
}

/// Counts everything in the store.
pub fn census() -> [Question; 2] {
    [Filter::logs(None, []), Filter::spans(None, [])].map(|filter| Question::Totals {
        filter,
        by: vec![Group::Service],
        measure: Measure::Count,
        top: None,
    })
}

fn is_root(record: &Record) -> bool {
    matches!(
        record.detail,
        crate::kestrel::Detail::Span {
            parent_span_id: 0,
            ..
        }
    )
}

fn newest(filter: Filter) -> Question {
    Question::Lines {
        filter,
        order: Order::NewestFirst,
        limit: PAGE_LINES,
    }
}

fn sweep(focus: &Focus, conditions: impl IntoIterator<Item = Condition>) -> Filter {
    let service = (!focus.company_wide).then_some(Condition::Service(focus.service));
    Filter::logs(
        Some(focus.window.clone()),
        service.into_iter().chain(conditions),
    )
}

fn id(sources: &Sources, is_recent: bool, dice: &mut Dice) -> Condition {
    let (id, place) = (
        dice.pick(&Attribute::IDS),
        dice.pick(&[Place::Body, Place::Attribute, Place::Either]),
    );
    sources.id(id, place, is_recent, dice)
}

fn lines_around(line: &Record) -> Vec<Question> {
    let (before, after) = (
        line.time - nanos(HOUR)..line.time,
        line.time..line.time + nanos(HOUR),
    );
    let side = |(window, order)| {
        let filter = Filter::logs(
            Some(window),
            [
                Condition::Service(line.pod.service),
                Condition::Host(line.pod.host),
            ],
        );
        Question::Lines {
            filter,
            order,
            limit: PAGE_LINES / 2,
        }
    };
    [(before, Order::NewestFirst), (after, Order::OldestFirst)]
        .map(side)
        .into()
}

/// Each cuts through a token, so that no index of whole words can answer it.
fn substring(dice: &mut Dice) -> Condition {
    Condition::Substring(match dice.below(4) {
        0 => format!("{:05x}", dice.below(1 << 20)),
        1 => format!("imeout after {}", 1 + dice.below(99)),
        2 => format!("ository.java:{}", 2 + dice.below(90)),
        _ => format!("ompleted with status 200 in {}", 10 + dice.below(80)),
    })
}

fn regex(dice: &mut Dice) -> Condition {
    let digit = 1 + dice.below(9);
    let pattern = match dice.below(4) {
        0 => format!("timeout after {digit}[0-9]{{3,}}ms"),
        1 => format!("(refused|throttled).*{digit}[0-9]"),
        2 => format!("pay_[0-9a-f]*{:02x} (declined|captured)", dice.below(256)),
        _ => format!("(?i)slow query on table [a-z_]+ took {digit}[0-9]+ms"),
    };
    Condition::Regex(Regex::new(&pattern).expect("these patterns are valid"))
}

fn ad_hoc(focus: &Focus, dice: &mut Dice) -> Question {
    use Attribute::{AmountCents, Currency, Logger, MerchantId, StatusCode, UserId};
    let (needs, by, measure) = dice.pick(&[
        (StatusCode, Group::Attribute(StatusCode), Measure::Count),
        (Logger, Group::Attribute(Logger), Measure::Count),
        (
            AmountCents,
            Group::Attribute(Currency),
            Measure::Sum(AmountCents),
        ),
        (
            AmountCents,
            Group::Attribute(MerchantId),
            Measure::Sum(AmountCents),
        ),
        (
            MerchantId,
            Group::Attribute(Currency),
            Measure::Distinct(MerchantId),
        ),
        (UserId, Group::Version, Measure::Distinct(UserId)),
    ]);
    // "How many users were affected?"
    let errors = (needs == UserId).then_some(Condition::Error);
    let filter = sweep(focus, errors.into_iter().chain([Condition::Has(needs)]));
    Question::Totals {
        filter,
        by: vec![by],
        measure,
        top: TOP,
    }
}
