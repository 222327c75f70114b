//! A record's attributes. Each value is first a number, which is cheap to compare and group by, and
//! text only on demand.

use super::company::{Operation, Service, noun};
use super::context::{self, CURRENCIES};
use super::dice::Dice;
use super::message::Template;
use super::record::{Detail, Record};
use super::vocabulary::email_address;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Attribute {
    Logger,
    Thread,
    Method,
    Route,
    StatusCode,
    Statement,
    Peer,
    PaymentId,
    UserId,
    ClientAddress,
    RequestId,
    MerchantId,
    AmountCents,
    Currency,
    CacheHit,
    RiskScore,
    /// Only ever in bodies.
    EmailAddress,
}

use Attribute::*;

impl Attribute {
    pub(super) const ALL: [Attribute; 16] = [
        Logger,
        Thread,
        Method,
        Route,
        StatusCode,
        Statement,
        Peer,
        PaymentId,
        UserId,
        ClientAddress,
        RequestId,
        MerchantId,
        AmountCents,
        Currency,
        CacheHit,
        RiskScore,
    ];

    /// The values that name one thing in all of history. They turn up in bodies too.
    pub const IDS: [Attribute; 4] = [PaymentId, UserId, ClientAddress, RequestId];

    /// Whether one value of an id turns up in many traces.
    pub fn recurs(self) -> bool {
        matches!(self, UserId | ClientAddress | EmailAddress)
    }

    pub fn key(self) -> &'static str {
        match self {
            Logger => "logger",
            Thread => "thread.name",
            Method => "http.request.method",
            Route => "http.route",
            StatusCode => "http.response.status_code",
            Statement => "db.query.text",
            Peer => "peer.service",
            PaymentId => "payment.id",
            UserId => "user.id",
            ClientAddress => "client.address",
            RequestId => "request.id",
            MerchantId => "merchant.id",
            AmountCents => "payment.amount_cents",
            Currency => "payment.currency",
            CacheHit => "cache.hit",
            RiskScore => "risk.score",
            EmailAddress => "user.email",
        }
    }

    /// The record's value for this attribute, if it has the attribute.
    pub fn of(self, record: &Record) -> Option<u64> {
        self.is_on(record).then(|| self.about(record))
    }

    /// The value that the record would have. For an id, it is the one that the body names, if the
    /// body names one.
    pub fn about(self, record: &Record) -> u64 {
        let (service, context) = (record.pod.service, record.context);
        let mut dice = Dice::new(record.noise, 1 + self as u64);
        match self {
            Logger => Dice::new(call_site(record), 1).below(12) << 16 | u64::from(service.0),
            Thread => dice.skewed(32),
            Method | Route | Statement => {
                let operation = match record.detail {
                    Detail::Span { operation, .. } => operation,
                    Detail::Log {
                        template: Template::Access(hit),
                        ..
                    } => hit.operation(),
                    Detail::Log { .. } => {
                        Operation::endpoint(&mut Dice::new(context.0, service.0.into()))
                    }
                };
                u64::from(operation.0) << 16 | u64::from(service.0)
            }
            StatusCode if record.is_error() => dice.pick(&[500, 500, 502, 503, 504]),
            StatusCode => [200, 200, 200, 200, 201, 204, 404, 429][dice.skewed(8) as usize],
            Peer => Service::by_traffic(&mut Dice::new(call_site(record), dice.below(3)))
                .0
                .into(),
            PaymentId => context.payment(),
            UserId | EmailAddress => context.user(),
            ClientAddress => context.client_address(),
            RequestId => context.request(),
            MerchantId => context.merchant(),
            AmountCents => context.amount_cents(),
            Currency => context.currency(),
            CacheHit => dice.chance(0.8).into(),
            RiskScore => 1 + dice.skewed(99),
        }
    }

    /// A value as SQL shows it.
    pub fn text(self, value: u64) -> String {
        let (service, operation) = (Service(value as u16), Operation((value >> 16) as u8));
        match self {
            Logger => [
                "com.kestrel.",
                service.domain(),
                ".",
                noun(&mut Dice::new(value, 0)),
            ]
            .concat(),
            Thread => format!("worker-{value}"),
            Method => operation.method().to_owned(),
            Route => operation.route(service),
            Statement => [
                &operation.name(service),
                " WHERE id = $1 AND merchant_id = $2",
            ]
            .concat(),
            Peer => service.name().to_owned(),
            PaymentId => context::payment_id(value),
            UserId => context::user_id(value),
            EmailAddress => email_address(value),
            ClientAddress => context::address(value),
            RequestId => context::uuid(value),
            MerchantId => context::merchant_id(value),
            StatusCode | AmountCents => value.to_string(),
            Currency => CURRENCIES[value as usize].to_owned(),
            CacheHit => (value == 1).to_string(),
            RiskScore => (value as f64 / 100.0).to_string(),
        }
    }

    /// A line of code always logs the same keys.
    fn is_on(self, record: &Record) -> bool {
        let percent = match record.detail {
            Detail::Log {
                template: Template::Access(_),
                ..
            } => return matches!(self, Method | Route | StatusCode),
            Detail::Log { .. } => match self {
                Logger => 80,
                Thread | Route | StatusCode => 22,
                MerchantId | AmountCents | Currency => 12,
                PaymentId | UserId => 8,
                ClientAddress | CacheHit => 4,
                RequestId | RiskScore => 2,
                Method | Statement | Peer | EmailAddress => 0,
            },
            Detail::Span { operation, .. } => match (operation.0, self) {
                (0..7, Method | Route | StatusCode)
                | (8..11, Statement)
                | (11, CacheHit)
                | (12, Peer) => 100,
                (0..8, MerchantId | AmountCents | Currency) => 35,
                (0..8, PaymentId | UserId | ClientAddress) => 15,
                (14.., RiskScore | Thread) => 50,
                _ => 0,
            },
        };
        // These come together, so that one can be summed by another.
        let leader = match self {
            AmountCents | Currency => MerchantId,
            StatusCode => Route,
            other => other,
        };
        percent > 0 && Dice::new(call_site(record), 100 + leader as u64).below(100) < percent
    }
}

fn call_site(record: &Record) -> u64 {
    match record.detail {
        Detail::Log { template, .. } => template.call_site(record.pod.service),
        Detail::Span { operation, .. } => {
            1 << 48 | u64::from(record.pod.service.0) << 8 | u64::from(operation.0)
        }
    }
}

/// One record in 300 has a key that almost no other has, out of half a million.
pub(super) fn rare_key(record: &Record) -> Option<String> {
    let mut dice = Dice::new(record.noise, 99);
    dice.chance(1.0 / 300.0)
        .then(|| format!("experiment.{}_{}", noun(&mut dice), dice.below(10_000)))
}
