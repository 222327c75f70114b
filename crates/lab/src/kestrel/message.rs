//! Log messages: about a thousand templates, each a sentence and a tail, of which every service
//! favours its own few.

use std::fmt::Write;
use std::sync::LazyLock;

use super::access::Hit;
use super::application::Line;
use super::company::{Service, noun};
use super::context::{self, CURRENCIES, Context};
use super::dice::Dice;
use super::record::Record;

/// Words that an engineer might search for. Some are common and some are rare; one is never logged.
pub const SEARCH_WORDS: [&str; 12] = [
    "timeout",
    "refused",
    "deadlock",
    "declined",
    "retrying",
    "expired",
    "exhausted",
    "throttled",
    "mismatch",
    "captured",
    "SocketTimeoutException",
    "segfault",
];

const DEBUG: &str = "\
cache lookup for {noun}:{number} returned {count} entries
acquired connection {count} from pool {noun}-primary in {millis}ms
evaluating rule {noun}_{noun} against merchant {merchant}
serialized {noun} response of {number} bytes
heartbeat from {peer} acknowledged, lag {millis}ms
loaded {count} {noun} rows for user {user}
polling {noun}.events partition {count} at offset {offset}
resolved {noun}.internal.kestrel.io to {peer}
feature gate {noun}-{noun}-rollout evaluated to true
entering {noun} handler with deadline {millis}ms
signature verified with key {noun}-signing-{count}
flushed write buffer, {count} pending operations remain";

const INFO: &str = "\
POST /v2/{noun} completed with status 200 in {millis}ms
GET /v2/{noun}/{number} completed with status 200 in {millis}ms
payment {payment} authorized for {amount}
payment {payment} captured, settlement batch {count}
accepted connection from {client} using TLSv1.3
user {user} signed in from {client}
published {noun}.updated to partition {count} at offset {offset}
consumed {count} messages from {noun}.events in {millis}ms
ledger entry posted: debit {noun} credit {noun} amount {amount}
risk check passed for merchant {merchant} with score {count}
webhook delivered to merchant {merchant} after {count} seconds
refreshed {noun} configuration, {count} keys changed
scheduled job {noun}-reconcile finished, {number} rows examined
request {request} routed to {noun} backend {peer}
health check ok, {count} workers busy and queue depth {count}
card tokenized for user {user} by the {noun} vault
refund of {amount} issued against {payment}
exchange rate applied to {noun} quote {number}
idempotent replay served from the {noun} cache
3DS challenge completed by the cardholder in {number}ms
receipt sent to the customer of merchant {merchant}
transaction committed on shard {count} in {millis}ms
Überweisung für {noun} über {amount} gebucht
state of {noun} moved from pending to confirmed";

const WARN: &str = "\
retrying call to {noun} backend {peer}, attempt {count}
slow query on table {noun}_{noun} took {number}ms
payment {payment} declined by the issuer: insufficient funds
client {client} throttled after {number} requests in a minute
session of user {user} expired before the {noun} step
connection pool {noun}-primary is {count}% full
consumer lag on {noun}.events reached {number} messages
circuit breaker for {noun} is half-open
deprecated field {noun}_id sent by merchant {merchant}
clock drift of {millis}ms against {peer}";

const ERROR: &str = "\
timeout after {number}ms waiting for {noun} backend {peer}
connection refused by {peer}:5432 while loading {noun}
failed to capture payment {payment}: acquirer timeout
deadlock detected while updating {noun} row {number}
pool {noun}-primary exhausted, {count} callers waiting
checksum mismatch in {noun} batch {number}
upstream returned status 503 for request {request}
could not debit {amount} from user {user}
unhandled exception in the {noun} handler{stack}
call to {noun} failed and will not be retried{stack}";

const TAILS: [&str; 18] = [
    "",
    "",
    "",
    "",
    " (region us-east-1)",
    " component={noun}",
    " [{noun}/{noun}]",
    " attempt={count}",
    " elapsed_ms={millis}",
    " shard={count} replica={count}",
    " queue={noun}-default priority=normal",
    " merchant={merchant}",
    " user={user}",
    " payment_id={payment}",
    " client_ip={client}",
    " request_id={request}",
    " source={noun} target={noun} mode=live",
    " bytes={number} cached=false",
];

const EXCEPTIONS: [&str; 4] = [
    "java.net.SocketTimeoutException: Read timed out",
    "java.lang.IllegalStateException: transaction is already closed",
    "java.lang.NullPointerException",
    "org.postgresql.util.PSQLException: could not serialize access",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    Debug,
    Info,
    Warn,
    Error,
}

impl Level {
    pub const ALL: [Level; 4] = [Level::Debug, Level::Info, Level::Warn, Level::Error];

    pub fn name(self) -> &'static str {
        ["DEBUG", "INFO", "WARN", "ERROR"][self as usize]
    }

    pub fn severity_number(self) -> i32 {
        5 + 4 * self as i32
    }
}

/// Each level's sentences with each tail, cut at the braces: text and the names of blanks
/// alternate.
static TEMPLATES: LazyLock<[Vec<Vec<String>>; 4]> = LazyLock::new(|| {
    [DEBUG, INFO, WARN, ERROR].map(|sentences| {
        let joined = sentences.lines().flat_map(|sentence| {
            let (text, stack) =
                sentence.split_at(sentence.find("{stack}").unwrap_or(sentence.len()));
            TAILS.map(|tail| [text, tail, stack].concat())
        });
        joined
            .map(|text| text.split(['{', '}']).map(str::to_owned).collect())
            .collect()
    })
});

/// What a log line says, apart from its numbers and ids.
#[derive(Clone, Copy, Debug)]
pub enum Template {
    Stock(Stock),
    Application(Line),
    Access(Hit),
}

impl Template {
    /// Seeds what is the same whenever `service` logs from this line of code: its nouns, its stack
    /// and its attribute keys.
    pub(super) fn call_site(self, service: Service) -> u64 {
        match self {
            Self::Stock(stock) => stock.call_site(service),
            Self::Application(line) => line.call_site(service),
            Self::Access(_) => Hit::call_site(service),
        }
    }

    pub(super) fn render(self, record: &Record) -> String {
        let mut body = String::with_capacity(256);
        let written = match self {
            Self::Stock(stock) => stock.write(&mut body, record),
            Self::Application(line) => line.write(&mut body, record),
            Self::Access(hit) => hit.write(&mut body, record),
        };
        written.expect("a string takes any text");
        body
    }
}

/// One of the thousand messages that the thin profile logs.
#[derive(Clone, Copy, Debug)]
pub struct Stock {
    level: Level,
    index: u16,
}

impl Stock {
    /// How many of a level's templates one service uses.
    const FAVOURITES: [u64; 4] = [20, 70, 15, 12];

    pub(super) fn draw(service: Service, level: Level, dice: &mut Dice) -> Self {
        let favourite = dice.skewed(Self::FAVOURITES[level as usize]);
        let index =
            Dice::new(service.0.into(), favourite).below(TEMPLATES[level as usize].len() as u64);
        Self {
            level,
            index: index as u16,
        }
    }

    fn call_site(self, service: Service) -> u64 {
        (u64::from(service.0) << 24) | ((self.level as u64) << 16) | u64::from(self.index)
    }

    fn write(self, body: &mut String, record: &Record) -> std::fmt::Result {
        let (mut fixed, mut varying) = (
            Dice::new(self.call_site(record.pod.service), 0),
            Dice::new(record.noise, 0),
        );
        for pair in TEMPLATES[self.level as usize][usize::from(self.index)].chunks(2) {
            body.push_str(&pair[0]);
            if let Some(blank) = pair.get(1) {
                fill(body, blank, record.context, &mut fixed, &mut varying)?;
            }
        }
        Ok(())
    }
}

pub(super) fn fill(
    body: &mut String,
    blank: &str,
    context: Context,
    fixed: &mut Dice,
    varying: &mut Dice,
) -> std::fmt::Result {
    match blank {
        "noun" => body.write_str(noun(fixed)),
        "count" => write!(body, "{}", varying.skewed(100)),
        "millis" => write!(body, "{}", 1 + varying.skewed(900)),
        "number" => write!(body, "{}", 100 + varying.skewed(30_000)),
        "offset" => write!(
            body,
            "{}",
            fixed.below(900) * 10_000 + varying.below(10_000)
        ),
        "peer" => write!(
            body,
            "10.{}.{}.{}",
            fixed.below(64),
            fixed.below(256),
            1 + varying.below(16)
        ),
        "payment" => body.write_str(&context::payment_id(context.payment())),
        "user" => body.write_str(&context::user_id(context.user())),
        "merchant" => body.write_str(&context::merchant_id(context.merchant())),
        "client" => body.write_str(&context::address(context.client_address())),
        "request" => body.write_str(&context::uuid(context.request())),
        "amount" => {
            let cents = context.amount_cents();
            write!(
                body,
                "{}.{:02} {}",
                cents / 100,
                cents % 100,
                CURRENCIES[context.currency() as usize]
            )
        }
        "stack" => write_stack(body, fixed),
        unknown => unreachable!("a template has the unknown blank {unknown}"),
    }
}

pub(super) fn write_stack(text: &mut String, dice: &mut Dice) -> std::fmt::Result {
    write!(text, "\n{}", dice.pick(&EXCEPTIONS))?;
    (0..6 + dice.below(14)).try_for_each(|_| {
        let class = dice.pick(&[
            "Client",
            "Repository",
            "Handler",
            "Processor",
            "Interceptor",
            "Executor",
        ]);
        let method = dice.pick(&["apply", "execute", "handle", "load", "invoke", "commit"]);
        let (package, module, line) = (noun(dice), noun(dice), 20 + dice.below(900));
        write!(
            text,
            "\n\tat com.kestrel.{package}.{module}.{class}.{method}({class}.java:{line})"
        )
    })
}
