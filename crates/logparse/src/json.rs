//! The time, level, message and origin of a line of JSON.
//!
//! A program's own fields may have the names that other loggers use: zap writes its time as `ts`,
//! beside a program's `time`, and pino the other way round. So the logger is recognised first, by
//! all its names together. Only what it does not write is looked for under the other usual names.
//!
//! Invariant: a member leaves the attributes only if the row says exactly what it did.

use std::{borrow::Cow, cell::Cell, cmp::Reverse, sync::LazyLock};

use ahash::{HashMap, HashSet};
use itertools::Itertools;
use serde_json::Value;
use stratum_model::{Level, Nanos, SECOND, SpanId, TraceId};

use super::{
    fields::without_colours,
    flat::{Flat, with_distinct_keys},
    header,
    layout::{Layout, LevelOffer, Needs, Offer, TimeOffer},
    level,
    stamp::{Calendar, Stamp, UNIX, Zone},
    trace_ids::{TraceIds, may_be_one_trace},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Time,
    Level,
    Message,
    Host,
    /// It only helps to recognise the logger.
    Sign,
}
use Role::{Host, Message, Sign, Time};
const LEVEL: Role = Role::Level;

type Logger = &'static [(&'static str, Role)];

/// Each with its members in the order in which it writes them. The first wins a tie.
#[rustfmt::skip]
const LOGGERS: [Logger; 27] = [
    // zap, slog, zerolog and logrus
    &[("level", LEVEL), ("ts", Time), ("caller", Sign), ("msg", Message)],
    &[("time", Time), ("level", LEVEL), ("msg", Message)],
    &[("level", LEVEL), ("time", Time), ("caller", Sign), ("message", Message)],
    &[("level", LEVEL), ("msg", Message), ("time", Time)],
    // pino, bunyan and winston
    &[("level", LEVEL), ("time", Time), ("pid", Sign), ("hostname", Host), ("msg", Message)],
    &[("hostname", Host), ("pid", Sign), ("level", LEVEL), ("msg", Message), ("time", Time), ("v", Sign)],
    &[("level", LEVEL), ("message", Message), ("timestamp", Time)],
    // ECS, Logstash's encoder and Log4j
    &[("@timestamp", Time), ("log.level", LEVEL), ("message", Message), ("ecs.version", Sign), ("host.name", Host)],
    &[("@timestamp", Time), ("@version", Sign), ("message", Message), ("level", LEVEL)],
    &[("timeMillis", Time), ("level", LEVEL), ("loggerName", Sign), ("message", Message)],
    // python-json-logger, also with the usual new names, structlog and tracing
    &[("timestamp", Time), ("level", LEVEL), ("message", Message)],
    &[("asctime", Time), ("levelname", LEVEL), ("message", Message)],
    &[("event", Message), ("level", LEVEL), ("timestamp", Time)],
    &[("timestamp", Time), ("level", LEVEL), ("fields.message", Message), ("target", Sign)],
    // Serilog, Monolog and Google Cloud
    &[("@t", Time), ("@m", Message), ("@mt", Message), ("@l", LEVEL)],
    &[("message", Message), ("level", Sign), ("level_name", LEVEL), ("channel", Sign), ("datetime", Time)],
    &[("timestamp", Time), ("severity", LEVEL), ("message", Message)],
    // MongoDB, Docker, journald and GELF
    &[("t.$date", Time), ("s", LEVEL), ("ctx", Sign), ("msg", Message)],
    &[("log", Message), ("stream", Sign), ("time", Time)],
    &[("__REALTIME_TIMESTAMP", Time), ("PRIORITY", LEVEL), ("_HOSTNAME", Host), ("MESSAGE", Message)],
    &[("version", Sign), ("host", Host), ("short_message", Message), ("timestamp", Time), ("level", LEVEL)],
    // zap in development, loguru and Envoy
    &[("L", LEVEL), ("T", Time), ("C", Sign), ("M", Message)],
    &[("record.level.name", LEVEL), ("record.message", Message), ("record.time.timestamp", Time)],
    &[("start_time", Time), ("response_flags", Sign), ("upstream_host", Sign)],
    // osquery
    &[("hostIdentifier", Host), ("calendarTime", Sign), ("unixTime", Time)],
    // The Collector's exporter for Elasticsearch, and rsyslog's
    &[("@timestamp", Time), ("severity_text", LEVEL), ("resource.attributes.host.name", Host), ("body.text", Message)],
    &[("message", Message), ("fromhost", Host), ("priority", LEVEL), ("timereported", Time)],
];

/// For each name: its role, its logger and its place among that logger's members, in the order of the roles.
static USES: LazyLock<HashMap<&str, Vec<Use>>> = LazyLock::new(|| {
    let mut uses = HashMap::<_, Vec<_>>::default();
    for (logger, members) in LOGGERS.iter().enumerate() {
        for (member, &(name, role)) in members.iter().enumerate() {
            assert!(member < u8::BITS as usize, "`logger_of` has a bit for each");
            uses.entry(name).or_default().push((role, logger, member));
        }
    }
    uses.values_mut().for_each(|it| it.sort());
    uses
});
type Use = (Role, usize, usize);

// The usual names, with those first that a program is least likely to use for something else.
#[rustfmt::skip]
const TIMES: &[&str] = &[
    "@timestamp", "@t", "asctime", "timeMillis", "instant.epochSecond", "__REALTIME_TIMESTAMP",
    "t.$date", "time", "timestamp", "ts", "Timestamp", "datetime", "timestamp.seconds",
    "time_iso8601", "time_local", "requestReceivedTimestamp", "Time", "date", "t",
];
/// Some loggers write the nanoseconds of a time in a member of their own.
const NANOSECONDS: [(&str, &str); 2] = [
    ("instant.epochSecond", "instant.nanoOfSecond"),
    ("timestamp.seconds", "timestamp.nanos"),
];
/// A longer value may mention a time, but is none.
const TIME_BYTES_MAX: usize = 48;
#[rustfmt::skip]
const LEVELS: &[&str] = &[
    "level", "severity", "log.level", "levelname", "level_name", "lvl", "severity_text", "@l",
    "@level", "Level", "LogLevel", "log_level", "loglevel",
];
#[rustfmt::skip]
const MESSAGES: &[&str] = &[
    "message", "msg", "body", "log", "event", "@m", "@message", "RenderedMessage", "Message",
];
const HOSTS: &[&str] = &["host.name", "hostname", "host"];
#[rustfmt::skip]
const SERVICES: &[&str] = &[
    "service.name", "service", "service_name", "resource.attributes.service.name", "dd.service",
];
/// Beside one of these, `PRIORITY` is the level, whatever a shipper has called the message.
const JOURNALD_SIGNS: [&str; 4] = ["__CURSOR", "__REALTIME_TIMESTAMP", "_BOOT_ID", "_TRANSPORT"];
/// Beside one of these, `status` is the level. Elsewhere it is as often an order's or a request's.
const DATADOG_KEYS: [&str; 6] = [
    "dd.service",
    "dd.trace_id",
    "dd.env",
    "dd.version",
    "ddsource",
    "ddtags",
];

/// Whether a member of this `name` may be taken for the message.
pub fn may_be_message(name: &str) -> bool {
    MESSAGES.contains(&name) || has_role(name, Message)
}

/// The attribute that a member of this `name` may become, if its line is a body or is wrapped in another.
pub fn other_name(name: &str) -> Option<&'static str> {
    match HOSTS.contains(&name) || name == crate::syslog::HOST_KEY || has_role(name, Host) {
        true => Some("host"),
        false => SERVICES.contains(&name).then_some("service"),
    }
}

fn has_role(name: &str, role: Role) -> bool {
    (USES.get(name)).is_some_and(|all| all.iter().any(|it| it.0 == role))
}

/// What a line has beside its time and its level.
#[derive(Debug, Default, PartialEq)]
pub struct Content {
    pub message: Option<String>,
    pub service: Option<String>,
    pub host: Option<String>,
    pub trace_id: Option<TraceId>,
    pub span_id: Option<SpanId>,
    /// As the line spells it, if a node knows that spelling.
    pub level_text: Option<String>,
    /// All the rest. No two have one key.
    pub attributes: Vec<(String, Value)>,
    /// The place among those of the time's member, if it says no more than this.
    pub(crate) exact_time: Option<(usize, Nanos)>,
    /// The message is a program's line, as Docker's `log` is.
    pub(crate) wraps_a_line: bool,
    /// All that the object around such a line says of its writer.
    pub(crate) wrapper: String,
    /// Its level is journald's in a shipper's object. All of a program's output has one priority, whatever it says.
    pub(crate) has_only_priority: bool,
}

impl Content {
    /// Of a line that says only where it came from.
    pub fn of_source(service: Option<String>, host: Option<String>) -> Self {
        Self {
            service,
            host,
            ..Self::default()
        }
    }

    /// Whose line it is and of which trace, for a line that is stored as text.
    pub(crate) fn origin(&self) -> Self {
        Self {
            trace_id: self.trace_id,
            span_id: self.span_id,
            ..Self::of_source(self.service.clone(), self.host.clone())
        }
    }

    /// Leaves out the member that states the time, if it says no more than the row's `time`.
    pub fn settle_time(&mut self, time: Option<Nanos>) {
        if let Some((place, stated)) = self.exact_time.take()
            && Some(stated) == time
        {
            self.attributes.remove(place);
        }
    }

    pub(crate) fn settle_level(&mut self, level: Option<Level>) {
        if self.level_text.is_none() {
            self.level_text = level.map(|it| it.name().to_owned());
        }
    }

    /// Without the line break that a container's runtime leaves in it.
    pub(crate) fn take_message(&mut self) -> Option<String> {
        let mut message = self.message.take()?;
        message.truncate(message.trim_end_matches(['\r', '\n']).len());
        Some(message)
    }

    /// Adds what it lacks from a line within its own text. That line's message is in the text already.
    ///
    /// Its service and its host are attributes. Whoever wrapped it knows better where it came from: the program may
    /// mean its callee, or a request's `Host`.
    pub(crate) fn add(&mut self, mut inner: Content) {
        for (key, name) in [("service", inner.service), ("host", inner.host)] {
            if !inner.attributes.iter().any(|it| it.0 == key) {
                (inner.attributes).extend(name.map(|it| (key.into(), it.into())));
            }
        }
        let is_short = |own: &TraceId| {
            own.0[..8] == [0; 8] && inner.trace_id.is_some_and(|it| it.0[8..] == own.0[8..])
        };
        self.trace_id = self.trace_id.filter(|it| !is_short(it)).or(inner.trace_id);
        let is_of_its_trace = may_be_one_trace(self.trace_id, inner.trace_id);
        self.span_id = self.span_id.or(inner.span_id.filter(|_| is_of_its_trace));
        let own: HashSet<_> = self.attributes.iter().map(|it| &it.0).collect();
        let new = Vec::from_iter(
            inner
                .attributes
                .into_iter()
                .filter(|it| !own.contains(&it.0)),
        );
        self.attributes.extend(new);
    }
}

/// Reads the lines of one file.
#[derive(Default)]
pub struct Objects {
    /// For each logger, how many lines could only be its own. That decides the others.
    lines: [u64; LOGGERS.len()],
}

impl Objects {
    /// `None` unless the line begins an object. One that does not end it is kept as text.
    pub fn read(&mut self, line: &str, calendar: Calendar) -> Option<(Offer, Content)> {
        self.read_whole(line, calendar).or_else(|| {
            let (offer, content) = self.read_members(Flat::of_start(line)?, calendar);
            Some((offer, content.origin()))
        })
    }

    /// `None` unless the line is an object.
    pub fn read_whole(&mut self, line: &str, calendar: Calendar) -> Option<(Offer, Content)> {
        Some(self.read_members(Flat::of(line)?, calendar))
    }

    fn read_members(&mut self, flat: Flat, calendar: Calendar) -> (Offer, Content) {
        // The member that shows the logger is nearly always the time too.
        let last_stamp = Cell::new((std::ptr::null(), None));
        let stamp_of = |value: &Value| {
            if !std::ptr::eq(last_stamp.get().0, value) {
                last_stamp.set((value, stamp(value, calendar)));
            }
            last_stamp.get().1
        };
        let logger = self.logger_of(&flat, stamp_of);
        let is_journalds = JOURNALD_SIGNS.iter().any(|it| flat.get(it).is_some());
        let names = |role, usual: &'static [&str]| {
            let own = logger.iter().filter(move |it| it.1 == role).map(|it| it.0);
            let of_journald = (role == LEVEL && is_journalds).then_some("PRIORITY");
            own.chain(usual.iter().copied()).chain(of_journald)
        };
        let time = find(&flat, names(Time, TIMES), |name, value| {
            Some((name, with_nanoseconds(stamp_of(value)?, name, &flat)))
        });
        // A number may measure anything, so words beat it, unless the line is plainly pino's or bunyan's.
        let in_words = || {
            let (place, level) = find(&flat, names(LEVEL, LEVELS), level_in_words)?;
            Some((place, (level, Needs::Nothing)))
        };
        let in_digits = find(&flat, names(LEVEL, &["level"]), |name, value| {
            level_in_digits(name, value, &flat, time.map(|it| it.0))
        });
        let is_of_node = !["pid", "hostname", "time", "msg"]
            .map(|it| flat.get(it))
            .contains(&None);
        let offered = (in_digits.filter(|it| is_of_node && it.1.1 == Needs::Nothing))
            .or_else(in_words)
            .or(in_digits);
        let level = offered.map(|(place, (level, _))| (place, level));
        let text = |_, value: &Value| value.as_str().map(str::to_owned);
        let name = |name, value: &Value| text(name, value).filter(|it| !it.is_empty());
        let message = find(&flat, names(Message, MESSAGES), text);
        let host = find(&flat, names(Host, HOSTS), name);
        let service = find(&flat, SERVICES.iter().copied(), name);
        let mut ids = TraceIds::default();
        ids.offer_members(&flat.0);
        if let (None, Some((_, text))) = (ids.trace_id(), &message) {
            ids.offer_text(text);
        }

        let mut offer = Offer {
            time: time
                .and_then(|(_, (name, stamp))| time_offer(name, stamp, level.is_some(), &flat)),
            seems_timed: time.is_some() || seems_timed(&flat, calendar),
            ..Offer::default()
        };
        let of_datadog = || {
            DATADOG_KEYS.iter().find_map(|it| flat.get(it))?;
            Some((
                level_in_words("status", flat.get("status")?.1)?,
                Needs::Nothing,
            ))
        };
        let offered = offered.map(|it| it.1).or_else(of_datadog);
        offer.levels[0] = offered.map(|(level, needs)| LevelOffer {
            level,
            place: u8::from(needs != Needs::Nothing),
            needs,
        });
        let has_only_priority = level.is_some_and(|it| flat.0[it.0].0 == "PRIORITY")
            && !logger.contains(&("PRIORITY", LEVEL));
        let wraps_a_line = (level.is_none() || has_only_priority)
            && message.as_ref().is_some_and(|it| flat.0[it.0].0 == "log");
        let wrapper = match wraps_a_line {
            true => wrapper_of(&flat),
            false => String::new(),
        };

        let level_text = level.and_then(|(place, level)| {
            let text = flat.0[place].1.as_str()?;
            (Level::from_text(text) == Some(level)).then(|| (place, text.to_owned()))
        });
        let taken = [&message, &host, &service, &level_text].map(|it| it.as_ref().map(|it| it.0));
        let of_ids = flat
            .0
            .iter()
            .positions(|(key, value)| value.as_str().is_some_and(|it| ids.has_column_for(key, it)));
        let taken = Vec::from_iter(taken.into_iter().flatten().chain(of_ids));
        let exact_time = time.and_then(|(place, (_, stamp))| {
            let place = place - taken.iter().filter(|it| **it < place).count();
            Some((place, stamp.time.filter(|_| stamp.is_exact)?))
        });
        let others = flat
            .0
            .into_iter()
            .enumerate()
            .filter(|it| !taken.contains(&it.0));
        let content = Content {
            message: message.map(|it| it.1),
            service: service.map(|it| it.1),
            host: host.map(|it| it.1),
            trace_id: ids.trace_id(),
            span_id: ids.span_id(),
            level_text: level_text.map(|it| it.1),
            attributes: with_distinct_keys(others.map(|it| it.1).collect()),
            exact_time,
            wraps_a_line,
            wrapper,
            has_only_priority,
        };
        (offer, content)
    }

    /// The one that explains the most members, or none if that is fewer than two.
    fn logger_of(&mut self, flat: &Flat, stamp_of: impl Fn(&Value) -> Option<Stamp>) -> Logger {
        // How many of its members each logger has found, and whether in its order; and a bit for each of those.
        let (mut scores, mut found) = ([(0u8, true); LOGGERS.len()], [0u8; LOGGERS.len()]);
        for (place, (name, value)) in flat.0.iter().enumerate() {
            let is_first = |_: &_| flat.get(name).is_some_and(|it| it.0 == place);
            let Some(uses) = USES.get(name.as_str()).filter(is_first) else {
                continue;
            };
            // Many loggers share a name, and its value is read once.
            let fitting = uses.chunk_by(|a, b| a.0 == b.0).filter(|it| match it[0].0 {
                Time => stamp_of(value).is_some(),
                Role::Level => level_in_words(name, value).is_some() || value.is_u64(),
                Message | Host => value.is_string(),
                Sign => true,
            });
            for &(_, logger, member) in fitting.flatten() {
                let (count, is_in_order) = scores[logger];
                scores[logger] = (count + 1, is_in_order && found[logger] >> member == 0);
                found[logger] |= 1 << member;
            }
        }
        // A logger writes its level, or else its first member, before the program's.
        let first_place = |logger: Logger| {
            let found = (logger.iter()).filter_map(|it| Some((it.1 != LEVEL, flat.get(it.0)?.0)));
            found.min()
        };
        let best = scores.into_iter().max().unwrap_or_default();
        let tied = || (0..LOGGERS.len()).filter(|&index| scores[index] == best);
        let Some(index) = tied()
            .rev()
            .max_by_key(|&index| (self.lines[index], Reverse(first_place(LOGGERS[index]))))
            .filter(|_| best.0 > 1)
        else {
            return &[];
        };
        self.lines[index] += u64::from(tied().count() == 1);
        LOGGERS[index]
    }
}

/// The members of an object around a program's line, but for those that differ from line to line.
fn wrapper_of(flat: &Flat) -> String {
    let is_of_its_line = |name: &str| {
        let small = name.to_ascii_lowercase();
        name == "log"
            || TIMES.contains(&name)
            || small.contains("time")
            || small.ends_with("offset")
    };
    let members = flat.0.iter().filter(|it| !is_of_its_line(&it.0));
    let mut wrapper = String::new();
    for (name, value) in members {
        let text = (value.as_str()).map_or_else(|| value.to_string().into(), Cow::Borrowed);
        wrapper.extend([name, "\0", &text, "\0"]);
    }
    wrapper
}

/// The place and the meaning of the first of those members that can be understood.
fn find<T>(
    flat: &Flat,
    mut names: impl Iterator<Item = &'static str>,
    understand: impl Fn(&'static str, &Value) -> Option<T>,
) -> Option<(usize, T)> {
    names.find_map(|name| {
        let (place, value) = flat.get(name)?;
        Some((place, understand(name, value)?))
    })
}

fn stamp(value: &Value, calendar: Calendar) -> Option<Stamp> {
    let text = value
        .as_str()
        .map_or_else(|| value.to_string().into(), Cow::Borrowed);
    // Older versions of zap write `1.7987760002e+09`.
    let plain = text
        .parse::<f64>()
        .ok()
        .filter(|_| text.contains(['e', 'E']))
        .map(|it| format!("{it:.6}"));
    let stamp = calendar.stamp(
        plain
            .as_deref()
            .unwrap_or(text.trim_start_matches([' ', '['])),
    )?;
    let is_exact = stamp.is_exact && stamp.bytes == text.len() && plain.is_none();
    stamp.time.map(|_| Stamp { is_exact, ..stamp })
}

fn with_nanoseconds(stamp: Stamp, name: &str, flat: &Flat) -> Stamp {
    let member = NANOSECONDS.iter().find(|it| it.0 == name);
    let nanos = member.and_then(|it| flat.get(it.1)?.1.as_i64());
    match nanos.filter(|it| (0..SECOND).contains(it)) {
        Some(nanos) => Stamp {
            time: stamp.time.map(|it| it.saturating_add(nanos)),
            is_exact: false,
            ..stamp
        },
        None => stamp,
    }
}

/// Under whatever name. A number could be anything, unless its name speaks of a time.
fn seems_timed(flat: &Flat, calendar: Calendar) -> bool {
    flat.0.iter().any(|(name, value)| {
        let text = value.as_str().filter(|it| it.len() <= TIME_BYTES_MAX);
        let speaks_of_time = || {
            let name = name.to_lowercase();
            ["time", "date", "created"]
                .iter()
                .any(|it| name.contains(it))
        };
        (name != "t" && TIMES.contains(&name.as_str()))
            || text.is_some_and(header::looks_timed)
            || (speaks_of_time() && stamp(value, calendar).is_some())
    })
}

fn time_offer(name: &'static str, stamp: Stamp, has_level: bool, flat: &Flat) -> Option<TimeOffer> {
    // These may as well be a birthday and a duration.
    let is_weak = name == "date" || (name == "time" && stamp.form == UNIX && stamp.bytes == 10);
    // Programs use these for their own dates as often as loggers do, so they must get no line refused.
    let is_grafanas = name == "t"
        && stamp.form != UNIX
        && ["level", "logger", "msg"].map(|it| flat.get(it).is_some()) == [true; 3];
    let is_guess = (["Time", "t"].contains(&name) && !is_grafanas) || (is_weak && !has_level);
    Some(TimeOffer {
        time: stamp.time?,
        is_local: stamp.is_local,
        again: stamp.again,
        zone: Zone::None,
        layout: Layout {
            form: name,
            has_fraction: false,
            before: 0,
        },
        is_guess,
        is_proved: has_level && !is_weak && !is_guess,
        has_level,
        is_tabular: false,
    })
}

fn level_in_words(name: &str, value: &Value) -> Option<Level> {
    let text = value.as_str()?;
    match name {
        "s" => level::of_letter(text),
        "PRIORITY" => level::of_syslog(text.parse().ok()?),
        // slog's `ERROR+2`.
        _ => level::of_word(without_colours(text).split('+').next()?),
    }
}

/// Only where other members show whose scale it is, or else the file's other lines do.
fn level_in_digits(
    name: &str,
    value: &Value,
    flat: &Flat,
    place_of_time: Option<usize>,
) -> Option<(Level, Needs)> {
    let has = |name| flat.get(name).is_some();
    // Whatever else its settings rename or leave out, pino begins with these two.
    let names = flat.0.iter().take(2).map(|it| it.0.as_str());
    let is_pinos = matches!(Vec::from_iter(names)[..], ["level", "time"]);
    let is_of_node = has("pid") && (has("time") || has("hostname"));
    let number = value.as_u64()?;
    if name == "PRIORITY" || has("short_message") {
        return Some((level::of_syslog(number)?, Needs::Nothing));
    }
    // Python has the same numbers, each for the next higher level.
    let is_first = flat.0[0].0 == "level";
    let has_host = has("pid") && has("hostname");
    let is_nodes_time = |time: &Value| match time.as_str() {
        Some(text) if is_first && is_javascripts_time(text) => true,
        None if time.is_u64() => true,
        _ if has_pythons_fraction(time) => has_host && (has("v") || (is_first && has("msg"))),
        _ => has_host || (is_pinos && has("msg")),
    };
    if place_of_time.is_some_and(|it| !is_nodes_time(&flat.0[it].1)) {
        return None;
    }
    // pino's and bunyan's are the tens, between which a program may define its own.
    let needs = match number % 10 {
        0 if is_of_node || is_pinos || (has("msg") && is_first) => Needs::Nothing,
        _ if is_of_node && (is_pinos || has("v")) => Needs::Nothing,
        0 if has("msg") => Needs::Info,
        _ => return None,
    };
    let level = Level::ALL.get((number as usize / 10).checked_sub(1)?)?;
    Some((*level, needs))
}

/// It is in UTC, and does not have Python's six decimals.
fn is_javascripts_time(text: &str) -> bool {
    (text.strip_suffix('Z')).is_some_and(|it| it.rsplit('.').next().is_none_or(|it| it.len() != 6))
}

/// Its seconds have a comma, or the decimals of Python's clock. JavaScript's has three, or nine.
fn has_pythons_fraction(time: &Value) -> bool {
    let text = time.to_string();
    let clock = text.split_once(':').map_or(&text[..], |it| it.1);
    clock.split_once(['.', ',']).is_some_and(|(whole, rest)| {
        let decimals = rest.bytes().take_while(u8::is_ascii_digit).count();
        let has_comma = clock[whole.len()..].starts_with(',');
        (4..=7).contains(&decimals) || (has_comma && decimals == 3)
    })
}
