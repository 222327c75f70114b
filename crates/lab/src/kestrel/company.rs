//! What runs where: 3,000 services on 40,000 hosts. The company is the same for every seed; only
//! its traffic differs.

use std::ops::Range;
use std::sync::LazyLock;

use opentelemetry_proto::tonic::trace::v1::span::SpanKind;

use super::dice::Dice;

const SERVICES: usize = 3_000;
const HOSTS: usize = 40_000;
/// Fine enough that the quietest service still gets ten tickets.
const TRAFFIC_TICKETS: usize = 1 << 18;

const MAJOR_VERSIONS: u16 = 7;

const HOUR_NS: i64 = 3_600_000_000_000;
const RELEASE_EVERY_NS: i64 = 48 * HOUR_NS;
/// A release reaches a service's hosts one by one, so two versions often run side by side.
const ROLLOUT_NS: i64 = 12 * HOUR_NS;

static DOMAINS: LazyLock<Vec<&str>> = LazyLock::new(|| {
    "checkout payment ledger auth card fraud wallet merchant payout refund invoice token risk account settlement \
     billing dispute transfer identity webhook pricing currency tax receipt mandate loyalty terminal routing vault \
     statement subscription onboarding compliance treasury notification session catalog order balance limit audit \
     report export search profile device consent reserve fee clearing"
        .split(' ')
        .collect()
});
const ROLES: [&str; 10] = [
    "api",
    "gateway",
    "worker",
    "store",
    "router",
    "scheduler",
    "sync",
    "cache",
    "stream",
    "admin",
];
const MARKETS: [&str; 6] = ["", "-eu", "-uk", "-apac", "-latam", "-ca"];

struct Company {
    names: Vec<String>,
    /// Service `i` runs on hosts `first_hosts[i]..first_hosts[i + 1]`.
    first_hosts: Vec<u16>,
    traffic_shares: Vec<f64>,
    traffic_tickets: Vec<Service>,
}

static COMPANY: LazyLock<Company> = LazyLock::new(|| {
    let name = |rank: usize| {
        let (domain, round) = (rank % DOMAINS.len(), rank / DOMAINS.len());
        let role = round + domain / 4;
        format!(
            "{}-{}{}",
            DOMAINS[domain],
            ROLES[role % ROLES.len()],
            MARKETS[round / ROLES.len()]
        )
    };
    let traffic_shares = zipf_shares(1.0);
    let mut traffic_tickets = Vec::with_capacity(TRAFFIC_TICKETS);
    let mut first_hosts = vec![0];
    let (mut traffic, mut fleet) = (0.0, 0.0);
    for (rank, fleet_share) in zipf_shares(0.8).into_iter().enumerate() {
        traffic += traffic_shares[rank];
        traffic_tickets.resize(
            (traffic * TRAFFIC_TICKETS as f64).round() as usize,
            Service(rank as u16),
        );
        fleet += fleet_share;
        first_hosts.push((fleet * HOSTS as f64).round() as u16);
    }
    Company {
        names: (0..SERVICES).map(name).collect(),
        first_hosts,
        traffic_shares,
        traffic_tickets,
    }
});

fn zipf_shares(exponent: f64) -> Vec<f64> {
    let weights = (1..=SERVICES).map(|rank| (rank as f64).powf(-exponent));
    let total: f64 = weights.clone().sum();
    weights.map(|weight| weight / total).collect()
}

/// One of the company's business words, such as `ledger`.
pub(super) fn noun(dice: &mut Dice) -> &'static str {
    dice.pick(&DOMAINS)
}

/// A service, by its rank in traffic: 0 is the busiest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Service(pub u16);

impl Service {
    /// The services that fail and slow down during an incident.
    pub const TROUBLED: [Service; 4] = [Service(4), Service(14), Service(28), Service(101)];

    pub fn all() -> impl Iterator<Item = Self> {
        (0..SERVICES as u16).map(Self)
    }

    pub fn by_traffic(dice: &mut Dice) -> Self {
        dice.pick(&COMPANY.traffic_tickets)
    }

    pub fn name(self) -> &'static str {
        &COMPANY.names[usize::from(self.0)]
    }

    /// One in five does, in a lifelike profile. It logs nothing else.
    pub fn writes_access_log(self) -> bool {
        self.0 % 5 == 2
    }

    /// One in four does, in a lifelike profile: its resource has an id that changes every few
    /// seconds.
    pub(super) fn names_tasks(self) -> bool {
        self.0 % 4 == 3
    }

    /// The busiest service that has the same routes and operations as this one.
    pub fn first_of_domain(self) -> Self {
        Self(self.0 % DOMAINS.len() as u16)
    }

    /// The busiest service that numbers its versions as this one does.
    pub fn first_of_major_version(self) -> Self {
        Self(self.0 % MAJOR_VERSIONS)
    }

    pub fn traffic_share(self) -> f64 {
        COMPANY.traffic_shares[usize::from(self.0)]
    }

    pub(super) fn domain(self) -> &'static str {
        DOMAINS[usize::from(self.0) % DOMAINS.len()]
    }

    pub(super) fn hosts(self) -> Range<u16> {
        COMPANY.first_hosts[usize::from(self.0)]..COMPANY.first_hosts[usize::from(self.0) + 1]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Host(pub u16);

impl Host {
    pub fn name(self) -> String {
        // Multiplying by an odd number permutes, so no two hosts share an address.
        let [_, high, middle, low] =
            (u32::from(self.0).wrapping_mul(0x9e37_79b1) & 0x3f_ffff).to_be_bytes();
        format!("ip-10-{high}-{middle}-{low}")
    }

    pub(super) fn zone(self) -> &'static str {
        [
            "us-east-1a",
            "us-east-1b",
            "us-east-1c",
            "eu-west-1a",
            "eu-west-1b",
        ][usize::from(self.0) % 5]
    }
}

/// One release of a service on one host: an OTLP resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Pod {
    pub service: Service,
    pub host: Host,
    pub release: u16,
    /// Changes each time that the pod is replaced between releases. 0 if it never is.
    pub life: u16,
}

impl Pod {
    pub(super) fn running(service: Service, host: Host, time: i64) -> Self {
        let phase = Dice::new(service.0.into(), 0).below(RELEASE_EVERY_NS as u64) as i64;
        let turn = Dice::new(host.0.into(), 1).below(ROLLOUT_NS as u64) as i64;
        Self {
            service,
            host,
            release: ((time + phase - turn) / RELEASE_EVERY_NS % 1_000) as u16,
            life: 0,
        }
    }

    /// Most pods last 12 hours, one in five lasts two, and one in fifty crashes every ten minutes.
    pub(super) fn restarting(self, time: i64) -> Self {
        let mut dice = Dice::new(self.host.0.into(), 2);
        let lifetime = match dice.below(50) {
            0 => HOUR_NS / 6,
            1..=10 => 2 * HOUR_NS,
            _ => 12 * HOUR_NS,
        };
        let lives = (time + dice.below(lifetime as u64) as i64) / lifetime;
        Self {
            life: 1 + (lives % 4_095) as u16,
            ..self
        }
    }

    /// Seeds the ids in its resource.
    pub(super) fn instance(self) -> u64 {
        Dice::new(
            self.host.0.into(),
            u64::from(self.release) << 16 | u64::from(self.life),
        )
        .bits()
    }

    pub fn name(self) -> String {
        let replica_set = Dice::new(self.service.0.into(), self.release.into()).bits() >> 28;
        // Multiplying by an odd number permutes, so no two pods share a name.
        let suffix = (u64::from(self.host.0) * 40_503) & 0xf_ffff | u64::from(self.life) << 20;
        format!("{}-{replica_set:09x}-{suffix:05x}", self.service.name())
    }

    pub fn version(self) -> String {
        format!(
            "{}.{}.{}",
            1 + self.service.0 % MAJOR_VERSIONS,
            self.release / 10,
            self.release % 10
        )
    }
}

/// What a span does. Every service has sixteen operations: eight endpoints, then the calls that it
/// makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operation(pub u8);

impl Operation {
    pub(super) const ENDPOINTS: u64 = 8;

    pub(super) fn endpoint(dice: &mut Dice) -> Self {
        Self(dice.skewed(Self::ENDPOINTS) as u8)
    }

    pub(super) fn call(dice: &mut Dice) -> Self {
        Self((Self::ENDPOINTS + dice.skewed(8)) as u8)
    }

    pub(super) fn kind(self) -> SpanKind {
        match self.0 {
            0..7 => SpanKind::Server,
            7 => SpanKind::Consumer,
            8..13 => SpanKind::Client,
            13 => SpanKind::Producer,
            _ => SpanKind::Internal,
        }
    }

    pub(super) fn method(self) -> &'static str {
        ["POST", "GET", "GET", "POST", "PUT", "GET", "DELETE", "POST"][usize::from(self.0) % 8]
    }

    pub(super) fn route(self, service: Service) -> String {
        let path = [
            "",
            "/{id}",
            "/{id}/status",
            "/{id}/confirm",
            "/{id}/limits",
            "/search",
            "/{id}/hold",
            "/events",
        ];
        ["/v2/", service.domain(), path[usize::from(self.0) % 8]].concat()
    }

    pub fn name(self, service: Service) -> String {
        let domain = service.domain();
        match self.0 {
            0..7 => [self.method(), " ", &self.route(service)].concat(),
            7 => ["process ", domain, ".events"].concat(),
            8..11 => [
                ["SELECT ", "INSERT ", "UPDATE "][usize::from(self.0) - 8],
                domain,
            ]
            .concat(),
            11 => "redis GET".to_owned(),
            12 => ["kestrel.", domain, ".v2/Authorize"].concat(),
            13 => ["publish ", domain, ".events"].concat(),
            14 => ["validate ", domain].concat(),
            _ => ["render ", domain].concat(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn every_service_and_host_has_its_own_name() {
        let services = (0..SERVICES as u16).map(Service);
        assert_eq!(
            services
                .clone()
                .map(Service::name)
                .collect::<HashSet<_>>()
                .len(),
            SERVICES
        );
        assert!(services.clone().all(|service| !service.hosts().is_empty()));
        let hosts: HashSet<_> = services
            .flat_map(Service::hosts)
            .map(|host| Host(host).name())
            .collect();
        assert_eq!(hosts.len(), HOSTS);
    }
}
