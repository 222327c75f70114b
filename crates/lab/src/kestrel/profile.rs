//! Which part of the company sends a stream, and how lifelike its logs are.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::company::Service;
use super::dice::Dice;

const DENSE_SERVICES: u16 = 4;
const DENSE_HOSTS_EACH: u16 = 100;
const BUSIEST_HOSTS: u16 = 900;
const MILLION: f64 = 1e6;
/// Records a second.
const COMPANY_RATE: f64 = 1.9e6;

/// A shape of traffic. All but [`Profile::Thin`] have logs as irregular as real ones, and pods that
/// restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    /// The whole company, logging short lines from about a thousand templates.
    #[default]
    Thin,
    /// Four services with equal traffic, on 400 hosts. One writes an access log.
    Dense,
    /// The busiest service alone, on 900 hosts.
    Busiest,
    /// The whole company: 3,000 services on 40,000 hosts.
    Wide,
    /// Some of the company's services, in their true proportions. See [`Profile::share`].
    #[value(skip)]
    Share { services_ppm: u32, traffic_ppm: u32 },
    /// The service of this rank alone, on its own hosts.
    #[value(skip)]
    Only(u16),
}

impl Profile {
    /// This share of the services, busy and quiet ones alike. A larger share has all those of a
    /// smaller one.
    pub fn share(share: f64) -> Self {
        if share >= 1.0 {
            return Self::Wide;
        }
        let with = |traffic_ppm| Self::Share {
            services_ppm: (share * MILLION) as u32,
            traffic_ppm,
        };
        let traffic: f64 = with(0).services().map(Service::traffic_share).sum();
        with((traffic * MILLION) as u32)
    }

    /// The busiest first.
    pub fn services(self) -> impl Iterator<Item = Service> {
        Service::all().filter(move |service| self.has(*service))
    }

    pub(super) fn has(self, service: Service) -> bool {
        match self {
            Self::Thin | Self::Wide => true,
            Self::Dense => service.0 < DENSE_SERVICES,
            Self::Busiest => service.0 == 0,
            // Steps of the golden ratio spread any share evenly over the ranks.
            Self::Share { services_ppm, .. } => {
                (u32::from(service.0) + 1) * 618_034 % 1_000_000 < services_ppm
            }
            Self::Only(rank) => service.0 == rank,
        }
    }

    /// How many records a second its services send in the real company.
    pub fn true_rate(self) -> f64 {
        COMPANY_RATE * self.services().map(Service::traffic_share).sum::<f64>()
    }

    pub fn is_lifelike(self) -> bool {
        self != Self::Thin
    }

    /// A service, drawn by its traffic.
    pub fn service(self, dice: &mut Dice) -> Service {
        match self {
            Self::Thin | Self::Wide => Service::by_traffic(dice),
            Self::Dense => Service(dice.below(DENSE_SERVICES.into()) as u16),
            Self::Busiest => Service(0),
            Self::Share { .. } => loop {
                let service = Service::by_traffic(dice);
                if self.has(service) {
                    break service;
                }
            },
            Self::Only(rank) => Service(rank),
        }
    }

    /// A service, drawn by its traffic during an incident. Retries bring those in trouble more than
    /// their usual.
    pub(super) fn service_in_incident(self, dice: &mut Dice) -> Service {
        let troubled = self.troubled();
        match self {
            Self::Share { .. } => loop {
                let service = Self::Wide.service_in_incident(dice);
                if self.has(service) {
                    break service;
                }
            },
            _ if !troubled.is_empty() && dice.chance(0.04) => dice.pick(troubled),
            _ => self.service(dice),
        }
    }

    /// The services that fail and slow down during an incident. Where there is only one, none does.
    pub(super) fn troubled(self) -> &'static [Service] {
        match self {
            Self::Thin | Self::Wide | Self::Share { .. } => &Service::TROUBLED,
            Self::Dense => &[Service(1)],
            Self::Busiest | Self::Only(_) => &[],
        }
    }

    pub(super) fn traffic_share(self, service: Service) -> f64 {
        match self {
            Self::Thin | Self::Wide => service.traffic_share(),
            Self::Dense => 1.0 / f64::from(DENSE_SERVICES),
            Self::Busiest | Self::Only(_) => 1.0,
            Self::Share { traffic_ppm, .. } => {
                service.traffic_share() * MILLION / f64::from(traffic_ppm)
            }
        }
    }

    pub(super) fn hosts(self, service: Service) -> Range<u16> {
        let all = service.hosts();
        match self {
            Self::Thin | Self::Wide | Self::Share { .. } | Self::Only(_) => all,
            Self::Dense => all.start..all.start + DENSE_HOSTS_EACH,
            Self::Busiest => all.start..all.start + BUSIEST_HOSTS,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kestrel::Stream;

    #[test]
    fn a_share_of_the_services_keeps_their_true_rates() {
        let (profile, service) = (Profile::share(0.25), Service(1));
        assert!((745..=755).contains(&profile.services().count()));
        let rate = profile.true_rate() as u64;
        let stream = Stream::live(1, rate, 1_800_000_000_000_000_000).without_incident();
        let records = stream.of(profile).slice(0).records;
        assert!(records.iter().all(|it| profile.has(it.pod.service)));
        let own = records.iter().filter(|it| it.pod.service == service);
        let own_rate = own.count() as f64 / records.len() as f64 * rate as f64;
        let ratio = own_rate / Profile::Only(service.0).true_rate();
        assert!((0.85..1.15).contains(&ratio), "{ratio}");
    }
}
