//! An application's log lines, as irregular as real ones.
//!
//! A service has a few hundred call sites, each with its own sentence. Most print only numbers and
//! ids, so masking those leaves one template. Some also print free text, such as a name, a list or
//! a document, and there each *variant* is a template of its own. Variants are drawn from a Pareto
//! distribution without a last rank, so the templates in `n` rows grow as `n^0.65` and never level
//! off. journal/lifelike-benchmarks.md holds the result against real logs.

use std::fmt::{Result, Write};

use chrono::{DateTime, Datelike, Timelike};

use super::attribute::Attribute;
use super::company::Service;
use super::context;
use super::dice::Dice;
use super::message::{self, Level};
use super::record::Record;
use super::vocabulary::{self, english_noun, link, trouble, verb, write_capitalised, write_noun};

/// Of the call sites of a small service, by level. The largest have four times as many.
const SITES: [f64; 4] = [40.0, 90.0, 30.0, 30.0];
/// Of the call sites that print free text, at each level.
const OPEN_SITES: u64 = 12;
/// Distinct values in `n` draws grow as `n^(1 / (1 + tail))`.
const VARIANT_TAIL: f64 = 0.5;
/// About this many variants are common.
const VARIANT_SCALE: f64 = 12.0;

/// Values that a sentence ends with. The blanks are those of [`message::fill`], and of [`fill`].
const CLAUSES: [&str; 32] = [
    " in {millis}ms",
    " took {seconds}s",
    " after {count} attempts",
    " ({count} of {number})",
    ", status {status}",
    " status={status} elapsed_ms={millis}",
    " \"GET /v2/{noun}/{number} HTTP/1.1\" status: {status}  len: {length} time: {seconds}",
    " \"POST /v2/{noun} HTTP/1.1\" {status} {length}",
    " (code {code})",
    " size={length}",
    " len: {length}",
    " attempt={count}",
    " offset={offset}",
    " shard={count} replica={count}",
    " at {peer}:8443",
    " peer={peer}",
    " from {client}",
    " for {user}",
    " user={user}",
    " payment_id={payment}",
    " {payment}",
    " merchant={merchant}",
    " amount={amount}",
    " request_id={request}",
    " [{noun}: {entity}]",
    " id={entity}",
    " object at 0x7f{offset}0",
    " using TLSv1.3 over ipv6",
    " (api v2, region us-east-1)",
    " mode=live cached=false",
    " queue={noun}-default priority=normal",
    " :: waited {seconds}s",
];
const TROUBLE_CLAUSES: [&str; 6] = [
    ": timeout after {number}ms",
    ": connection refused, errno {errno}",
    ": upstream returned status {status}",
    ": rpc error: code {code} desc = deadline exceeded",
    ": [Errno {errno}] connection reset by peer",
    ", retrying in {count} seconds",
];

/// A call site, and the free text that it printed.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    level: Level,
    site: u16,
    /// 0 if the site prints none.
    variant: u64,
}

impl Line {
    pub(super) fn draw(service: Service, level: Level, dice: &mut Dice) -> Self {
        // Spread evenly over the services, so that even four of them differ.
        let character = (f64::from(service.0) * 0.618 + 0.4).fract();
        let sites = SITES[level as usize] * (1.0 + 3.0 * character);
        if !dice.chance(0.08 + 0.3 * character * character) {
            return Self {
                level,
                site: vocabulary::zipf(dice, sites) as u16,
                variant: 0,
            };
        }
        let variant = pareto(dice, VARIANT_TAIL, VARIANT_SCALE) + 1;
        Self {
            level,
            site: (sites as u64 + variant % OPEN_SITES) as u16,
            variant,
        }
    }

    /// Whether few other rows have this line's template.
    pub fn is_rare(self) -> bool {
        self.variant > 1_000
    }

    pub(super) fn call_site(self, service: Service) -> u64 {
        (1 << 56)
            | (u64::from(service.0) << 24)
            | ((self.level as u64) << 16)
            | u64::from(self.site)
    }

    pub(super) fn write(self, body: &mut String, record: &Record) -> Result {
        let service = record.pod.service;
        let mut fixed = Dice::new(self.call_site(service), 0);
        let mut varying = Dice::new(record.noise, 0);
        let style = Style::of(service);
        let mut source = Dice::new(service.0.into(), 1_000 + fixed.skewed(60));
        style.write_header(body, record, self.level, source.clone())?;
        self.write_sentence(body, &mut fixed);
        let is_trouble = matches!(self.level, Level::Warn | Level::Error);
        let trouble = (is_trouble && fixed.chance(0.6)).then(|| fixed.pick(&TROUBLE_CLAUSES));
        let clauses = [(); 3].map(|()| fixed.chance(0.55).then(|| fixed.pick(&CLAUSES)));
        let email = fixed.chance(0.01).then_some(" <{email}>");
        for clause in clauses.into_iter().chain([email, trouble]).flatten() {
            for (at, piece) in clause.split(['{', '}']).enumerate() {
                match at % 2 {
                    0 => body.push_str(piece),
                    _ => fill(body, piece, record, &mut fixed, &mut varying)?,
                }
            }
        }
        if self.variant > 0 {
            let mut free = Dice::new(self.call_site(service), self.variant);
            write_free_text(body, self.variant, fixed.below(10), &mut free, &mut varying)?;
        }
        if style == Style::Python {
            write!(body, " _{}_{} ", verb(&mut fixed), english_noun(&mut fixed))?;
            write!(body, "/usr/lib/python3/site-packages/{}/", service.domain())?;
            write_noun(body, &mut source);
            write!(body, ".py:{}", 20 + fixed.below(2_000))?;
        }
        if self.level == Level::Error && fixed.chance(0.3) {
            message::write_stack(body, &mut fixed)?;
        }
        Ok(())
    }

    fn write_sentence(self, body: &mut String, fixed: &mut Dice) {
        if matches!(self.level, Level::Debug | Level::Info) {
            body.extend([verb(fixed), " "]);
            write_noun(body, fixed);
        } else {
            write_noun(body, fixed);
            body.extend([" ", trouble(fixed)]);
        }
        for _ in 0..1 + fixed.below(3) {
            body.extend([" ", link(fixed), " "]);
            write_noun(body, fixed);
            if fixed.chance(0.4) {
                body.push(fixed.pick(&[' ', ' ', '_', '.']));
                write_noun(body, fixed);
            }
        }
    }
}

/// A rank from 0, whose chance of being `r` or more is `(1 + r / scale)^-tail`.
pub(super) fn pareto(dice: &mut Dice, tail: f64, scale: f64) -> u64 {
    let rank = scale * ((1.0 - dice.fraction()).powf(-1.0 / tail) - 1.0);
    // Ranks too large to tell apart as floats must still differ.
    if rank < 1e15 {
        rank as u64
    } else {
        dice.bits() >> 2
    }
}

/// What a service's logging library puts around each message.
#[derive(Clone, Copy, PartialEq)]
enum Style {
    Java,
    Python,
    Logfmt,
    Bare,
}

impl Style {
    fn of(service: Service) -> Self {
        [Self::Java, Self::Python, Self::Bare, Self::Logfmt][usize::from(service.0) % 4]
    }

    fn write_header(
        self,
        body: &mut String,
        record: &Record,
        level: Level,
        mut source: Dice,
    ) -> Result {
        if self == Self::Bare {
            return Ok(());
        }
        let time = DateTime::from_timestamp_nanos(record.time).naive_utc();
        let (domain, level) = (record.pod.service.domain(), level.name());
        write!(
            body,
            "{}-{:02}-{:02}",
            time.year(),
            time.month(),
            time.day()
        )?;
        body.push(if self == Self::Logfmt { 'T' } else { ' ' });
        write!(
            body,
            "{:02}:{:02}:{:02}",
            time.hour(),
            time.minute(),
            time.second()
        )?;
        write!(body, ".{:03}", time.nanosecond() / 1_000_000)?;
        match self {
            Self::Java => {
                write!(
                    body,
                    " {level:5} [worker-{}] ",
                    Attribute::Thread.about(record)
                )?;
                write!(body, "c.k.{domain}.")?;
                write_capitalised(body, &mut source);
                write_capitalised(body, &mut source);
                body.write_str(" - ")
            }
            Self::Python => {
                write!(body, " {} {level} {domain}.", 7 + record.pod.life % 16)?;
                write_noun(body, &mut source);
                match record.trace_id() {
                    Some(_) => write!(
                        body,
                        " [req-{} - default default] ",
                        context::uuid(record.context.request())
                    ),
                    None => body.write_str(" [-] "),
                }
            }
            Self::Logfmt | Self::Bare => {
                write!(body, "Z level={level} caller={domain}/")?;
                write_noun(body, &mut source);
                write!(body, ".go:{} msg=", 20 + source.below(900))
            }
        }
    }
}

fn fill(
    body: &mut String,
    blank: &str,
    record: &Record,
    fixed: &mut Dice,
    varying: &mut Dice,
) -> Result {
    match blank {
        "status" => write!(body, "{}", Attribute::StatusCode.about(record)),
        "code" => write!(body, "{}", [0, 14, 4, 5, 13, 8][varying.skewed(6) as usize]),
        "errno" => write!(body, "{}", [111, 104, 110, 32][varying.skewed(4) as usize]),
        "length" => write!(body, "{}", 200 + varying.skewed(2_000)),
        "seconds" => write!(body, "{}.{:03}", varying.skewed(3), varying.skewed(1_000)),
        // Something that lasts, such as a ledger or a machine, and that many lines name.
        "entity" => {
            let entity = Dice::new(record.pod.service.0.into(), varying.skewed(300)).bits();
            body.write_str(&context::uuid(entity))
        }
        "email" => body.write_str(&vocabulary::email_address(record.context.user())),
        _ => message::fill(body, blank, record.context, fixed, varying),
    }
}

/// The `form` is the call site's. All words follow from the variant, and only numbers from the row.
fn write_free_text(
    body: &mut String,
    variant: u64,
    form: u64,
    free: &mut Dice,
    varying: &mut Dice,
) -> Result {
    match form {
        0..4 => {
            write!(body, " name=\"{}-", english_noun(free))?;
            vocabulary::write_name(body, variant % (1 << 36));
            body.write_str("\"")
        }
        4..7 => {
            body.push_str(" changed: [");
            for at in 0..3 + free.skewed(10) {
                body.push_str(if at == 0 { "'" } else { ", '" });
                write_noun(body, free);
                body.push('\'');
            }
            body.write_str("]")
        }
        7 | 8 => {
            body.push_str(" path=/var/lib");
            for _ in 0..3 + free.below(3) {
                body.push('/');
                write_noun(body, free);
            }
            Ok(())
        }
        _ => {
            body.push_str(" body: {");
            for _ in 0..6 + free.skewed(120) {
                write!(body, "\"{}_{}\": ", english_noun(free), english_noun(free))?;
                match free.below(4) {
                    0 => write!(body, "{}, ", varying.skewed(10))?,
                    1 => body.push_str(free.pick(&["null, ", "true, ", "false, ", "[], "])),
                    _ => write!(body, "\"{}\", ", verb(free))?,
                }
            }
            body.write_str("\"links\": []}")
        }
    }
}
