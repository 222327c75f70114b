//! The fields that records are grouped and filtered by. A value is a number first, which is cheap
//! to compare, and text only on demand.

use crate::kestrel::{Attribute, Detail, Host, Level, Operation, Pod, Record, Service};

/// The key of a record that lacks the field.
const NULL: u64 = u64::MAX;
/// Named alike in every service.
const CACHE_OPERATION: u8 = 11;

/// A field of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Group {
    Service,
    Host,
    Pod,
    Version,
    Level,
    /// A span's status.
    Status,
    /// A span's name.
    Operation,
    /// Bins counted from 1970, named by their start in nanoseconds.
    Time {
        millis: i64,
    },
    Attribute(Attribute),
}

impl Group {
    /// Values with the same name have the same key, except for loggers, methods and statements.
    pub fn key(self, record: &Record) -> u64 {
        let Pod {
            service,
            host,
            release,
            life,
        } = record.pod;
        let pack = |service: Service, host: u16, release: u16, life: u16| {
            [life, release, host, service.0]
                .into_iter()
                .fold(0, |key, part| key << 16 | u64::from(part))
        };
        match (self, record.detail) {
            (Self::Service, _) => service.0.into(),
            (Self::Host, _) => pack(Service(0), host.0, 0, 0),
            (Self::Pod, _) => pack(service, host.0, release, life),
            (Self::Version, _) => pack(service.first_of_major_version(), 0, release, 0),
            (Self::Level, Detail::Log { level, .. }) => level as u64,
            (Self::Status, Detail::Span { failed, .. }) => failed.into(),
            (
                Self::Operation,
                Detail::Span {
                    operation: Operation(operation),
                    ..
                },
            ) => {
                let namesake = if operation == CACHE_OPERATION {
                    Service(0)
                } else {
                    service.first_of_domain()
                };
                pack(namesake, operation.into(), 0, 0)
            }
            (Self::Level | Self::Status | Self::Operation, _) => NULL,
            (Self::Time { millis }, _) => (record.time - record.time % (millis * 1_000_000)) as u64,
            (Self::Attribute(Attribute::Route), _) => (Attribute::Route.of(record))
                .map_or(NULL, |route| {
                    route & !0xffff | u64::from(service.first_of_domain().0)
                }),
            (Self::Attribute(attribute), _) => attribute.of(record).unwrap_or(NULL),
        }
    }

    /// Bins of so many seconds.
    pub fn every(seconds: i64) -> Self {
        Self::Time {
            millis: seconds * 1_000,
        }
    }

    /// The value as a store shows it, or `None` for NULL.
    pub fn name(self, key: u64) -> Option<String> {
        let [service, host, release, life] = [0, 16, 32, 48].map(|shift| (key >> shift) as u16);
        let pod = Pod {
            service: Service(service),
            host: Host(host),
            release,
            life,
        };
        (key != NULL).then(|| match self {
            Self::Service => pod.service.name().to_owned(),
            Self::Host => pod.host.name(),
            Self::Pod => pod.name(),
            Self::Version => pod.version(),
            Self::Level => Level::ALL[key as usize].name().to_owned(),
            Self::Status => ["UNSET", "ERROR"][key as usize].to_owned(),
            Self::Operation => Operation(host as u8).name(pod.service),
            Self::Time { .. } => key.to_string(),
            Self::Attribute(attribute) => attribute.text(key),
        })
    }

    /// What the search language calls the field.
    pub fn field(self) -> &'static str {
        match self {
            Self::Service => "service",
            Self::Host => "host",
            Self::Pod => "k8s.pod.name",
            Self::Version => "service.version",
            Self::Level => "level",
            Self::Status => "status",
            Self::Operation => "name",
            Self::Time { .. } => "time",
            Self::Attribute(attribute) => attribute.key(),
        }
    }

    pub fn is_of_resource(self) -> bool {
        matches!(self, Self::Host | Self::Pod | Self::Version)
    }
}
