//! The demo's story: the path of a payment through nine services, and two things that go wrong.
//!
//! ```text
//! storefront ─▶ checkout ─┬▶ cart
//!                         ├▶ fraud-check
//!                         ├▶ payments ─▶ card-vault
//!                         ├▶ ledger ─▶ ledger-db
//!                         └▶ receipts
//! ```
//!
//! 1. **A bad release.** `payments` 2.4.1 reaches two of four hosts, fails most charges there, and
//!    is rolled back.
//! 2. **A slow dependency.** `ledger-db` waits for locks. It logs no error, but `checkout` gives up
//!    on slow orders, so the errors are two services away from their cause.
//!
//! Either way the customer sees a 502 from `storefront`. An order is a pure function of its time.

use std::ops::Range;

use opentelemetry_proto::tonic::{
    collector::{logs::v1::ExportLogsServiceRequest, trace::v1::ExportTraceServiceRequest},
    common::v1::{AnyValue, KeyValue, any_value::Value},
    logs::v1::{LogRecord, ResourceLogs, ScopeLogs, SeverityNumber},
    resource::v1::Resource,
    trace::v1::{
        ResourceSpans, ScopeSpans, Span, Status,
        span::{Event, SpanKind},
        status::StatusCode,
    },
};

use crate::{client::Export, kestrel::Dice};

const MS: i64 = 1_000_000;
const MINUTE: i64 = 60_000 * MS;
/// In minutes from the demo's start.
const BAD_RELEASE: Range<i64> = -38..-31;
const SLOW_DATABASE: Range<i64> = -17..-10;
/// Of one order that goes well: 17 spans and 5 lines.
pub(super) const RECORDS_PER_ORDER: u64 = 22;
const CHECKOUT_DEADLINE: i64 = 1500 * MS;
const HOSTS: u64 = 4;
const STACK: &str = "com.kestrel.vault.UnknownKeyException: no key with alias card-2027\n\
    \tat com.kestrel.vault.KeyRing.find(KeyRing.java:88)\n\
    \tat com.kestrel.payments.Tokenizer.encrypt(Tokenizer.java:41)\n\
    \tat com.kestrel.payments.ChargeHandler.handle(ChargeHandler.java:112)";

/// Orders at an even pace.
#[derive(Clone, Copy)]
pub(super) struct Shop {
    /// The incidents lie in the hour before this.
    pub now: i64,
    pub order_every_ns: i64,
}

impl Shop {
    /// The spans and the logs of the orders that start in `period`.
    pub fn exports(self, period: Range<i64>) -> Vec<Export> {
        let (mut spans, mut logs) = (Vec::new(), Vec::new());
        let [first, end] = [period.start, period.end].map(|it| (it - 1) / self.order_every_ns + 1);
        for number in first..end {
            let (mut dice, time) = (Dice::new(number as u64, 1), number * self.order_every_ns);
            let mut order = Order {
                minute: (time - self.now).div_euclid(MINUTE),
                trace_id: [dice.bits(), dice.bits()].map(u64::to_be_bytes).concat(),
                id: format!("ord_{:010x}", dice.bits() >> 24),
                dice,
                time,
                spans: &mut spans,
                logs: &mut logs,
            };
            order.place();
        }
        if spans.is_empty() {
            return Vec::new();
        }
        vec![
            Export::traces(&ExportTraceServiceRequest {
                resource_spans: spans,
            }),
            Export::logs(&ExportLogsServiceRequest {
                resource_logs: logs,
            }),
        ]
    }
}

struct Order<'o> {
    minute: i64,
    trace_id: Vec<u8>,
    id: String,
    dice: Dice,
    /// Moves on as work is done.
    time: i64,
    spans: &'o mut Vec<ResourceSpans>,
    logs: &'o mut Vec<ResourceLogs>,
}

/// A span that is under way.
#[derive(Clone, Copy)]
struct Site {
    service: &'static str,
    host: u64,
    version: &'static str,
    span_id: u64,
}

/// An error is the message of the span's status.
type Outcome = Result<(), &'static str>;

impl Order<'_> {
    fn place(&mut self) {
        let _ = self.serve(None, "storefront", "POST /checkout", |order, site| {
            let outcome = order.call(site, "checkout", "PlaceOrder", Self::check_out);
            let (level, status) = match outcome {
                Ok(()) => (SeverityNumber::Info, 200),
                Err(_) => (SeverityNumber::Error, 502),
            };
            order.log(
                site,
                level,
                format!("POST /checkout status={status} order={}", order.id),
            );
            outcome.map_err(|_| "502 Bad Gateway")
        });
    }

    fn check_out(&mut self, site: Site) -> Outcome {
        let started = self.time;
        let mut steps = || {
            self.call(site, "cart", "GetCart", |order, _| order.work(4.0))?;
            self.call(site, "fraud-check", "Score", |order, site| {
                order.work(18.0)?;
                let score = order.dice.skewed(100);
                order.log(
                    site,
                    SeverityNumber::Info,
                    format!("order {} scored {score}", order.id),
                );
                Ok(())
            })?;
            self.call(site, "payments", "Charge", Self::charge)?;
            self.call(site, "ledger", "PostEntries", Self::post)?;
            if self.time - started > CHECKOUT_DEADLINE {
                return Err("deadline exceeded");
            }
            self.call(site, "receipts", "Send", |order, _| order.work(6.0))
        };
        let outcome = steps();
        let (id, ms) = (&self.id, (self.time - started) / MS);
        match outcome {
            Ok(()) => self.log(
                site,
                SeverityNumber::Info,
                format!("order {id} placed in {ms} ms"),
            ),
            Err(reason) => {
                let body = format!("order {id} failed after {ms} ms: {reason}");
                self.log(site, SeverityNumber::Error, body);
            }
        }
        outcome
    }

    fn charge(&mut self, site: Site) -> Outcome {
        if site.version == "2.4.1" && self.dice.chance(0.8) {
            self.log(
                site,
                SeverityNumber::Error,
                format!("cannot encrypt the card of {}: {STACK}", self.id),
            );
            return Err("UnknownKeyException");
        }
        self.call(site, "card-vault", "Detokenize", |order, _| order.work(7.0))?;
        self.work(45.0)?;
        if self.dice.chance(0.01) {
            self.log(
                site,
                SeverityNumber::Warn,
                format!("the issuer declined {}", self.id),
            );
            return Err("card declined");
        }
        let cents = 99 + self.dice.skewed(2000) * 25;
        self.log(
            site,
            SeverityNumber::Info,
            format!("charged order={} cents={cents}", self.id),
        );
        Ok(())
    }

    fn post(&mut self, site: Site) -> Outcome {
        self.call(site, "ledger-db", "INSERT entries", |order, _| {
            order.work(if SLOW_DATABASE.contains(&order.minute) {
                1400.0
            } else {
                8.0
            })
        })?;
        self.log(
            site,
            SeverityNumber::Info,
            format!("posted 2 entries for {}", self.id),
        );
        Ok(())
    }

    /// A client span, and within it the callee's server span.
    fn call(
        &mut self,
        from: Site,
        callee: &'static str,
        name: &str,
        handle: impl FnOnce(&mut Self, Site) -> Outcome,
    ) -> Outcome {
        let client = Site {
            span_id: self.dice.bits() | 1,
            ..from
        };
        self.span(
            client,
            Some(from),
            &format!("{callee}/{name}"),
            SpanKind::Client,
            |order, _| order.serve(Some(client), callee, name, handle),
        )
    }

    fn serve(
        &mut self,
        parent: Option<Site>,
        service: &'static str,
        name: &str,
        handle: impl FnOnce(&mut Self, Site) -> Outcome,
    ) -> Outcome {
        let host = self.dice.below(HOSTS);
        let version = match service {
            "payments" if host < 2 && BAD_RELEASE.contains(&self.minute) => "2.4.1",
            "payments" => "2.4.0",
            _ => ["1.9.3", "3.0.2", "5.12.0"][service.len() % 3],
        };
        let site = Site {
            service,
            host,
            version,
            span_id: self.dice.bits() | 1,
        };
        self.span(site, parent, name, SpanKind::Server, handle)
    }

    fn span(
        &mut self,
        site: Site,
        parent: Option<Site>,
        name: &str,
        kind: SpanKind,
        body: impl FnOnce(&mut Self, Site) -> Outcome,
    ) -> Outcome {
        let start = self.time;
        self.work(0.6)?;
        let outcome = body(self, site);
        self.work(0.3)?;
        let is_thrown = outcome == Err("UnknownKeyException") && site.service == "payments";
        let exception = || Event {
            time_unix_nano: self.time as u64,
            name: "exception".to_owned(),
            attributes: texts([
                ("exception.type", "com.kestrel.vault.UnknownKeyException"),
                ("exception.stacktrace", STACK),
            ]),
            ..Event::default()
        };
        let status = |message: &str| Status {
            code: StatusCode::Error.into(),
            message: message.to_owned(),
        };
        let span = Span {
            trace_id: self.trace_id.clone(),
            span_id: site.span_id.to_be_bytes().into(),
            parent_span_id: parent.map_or_else(Vec::new, |it| it.span_id.to_be_bytes().into()),
            name: name.to_owned(),
            kind: kind.into(),
            start_time_unix_nano: start as u64,
            end_time_unix_nano: self.time as u64,
            attributes: texts([("order.id", &self.id)]),
            events: Vec::from_iter(is_thrown.then(exception)),
            status: outcome.err().map(status),
            ..Span::default()
        };
        self.spans.push(ResourceSpans {
            resource: Some(site.resource()),
            scope_spans: vec![ScopeSpans {
                spans: vec![span],
                ..ScopeSpans::default()
            }],
            ..ResourceSpans::default()
        });
        outcome
    }

    /// It cannot fail, and can stand where a call could.
    fn work(&mut self, median_ms: f64) -> Outcome {
        self.time += self.dice.log_normal(median_ms * MS as f64, 0.4) as i64;
        Ok(())
    }

    fn log(&mut self, site: Site, level: SeverityNumber, body: String) {
        let record = LogRecord {
            time_unix_nano: self.time as u64,
            severity_number: level.into(),
            body: Some(text(&body)),
            trace_id: self.trace_id.clone(),
            span_id: site.span_id.to_be_bytes().into(),
            ..LogRecord::default()
        };
        self.logs.push(ResourceLogs {
            resource: Some(site.resource()),
            scope_logs: vec![ScopeLogs {
                log_records: vec![record],
                ..ScopeLogs::default()
            }],
            ..ResourceLogs::default()
        });
    }
}

impl Site {
    fn resource(self) -> Resource {
        let attributes = texts([
            ("service.name", self.service),
            ("service.version", self.version),
            ("host.name", &format!("{}-{}", self.service, self.host + 1)),
        ]);
        Resource {
            attributes,
            ..Resource::default()
        }
    }
}

fn text(text: &str) -> AnyValue {
    AnyValue {
        value: Some(Value::StringValue(text.to_owned())),
    }
}

fn texts<const N: usize>(pairs: [(&str, &str); N]) -> Vec<KeyValue> {
    let pair = |(key, value): (&str, &str)| KeyValue {
        key: key.to_owned(),
        value: Some(text(value)),
        ..KeyValue::default()
    };
    pairs.map(pair).into()
}
