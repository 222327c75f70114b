//! Which part of the company sends a stream, and how lifelike its logs are.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::company::Service;
use super::dice::Dice;

const DENSE_SERVICES: u16 = 4;
const DENSE_HOSTS_EACH: u16 = 100;
const BUSIEST_HOSTS: u16 = 900;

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
}

impl Profile {
    pub fn is_lifelike(self) -> bool {
        self != Self::Thin
    }

    /// A service, drawn by its traffic.
    pub fn service(self, dice: &mut Dice) -> Service {
        match self {
            Self::Thin | Self::Wide => Service::by_traffic(dice),
            Self::Dense => Service(dice.below(DENSE_SERVICES.into()) as u16),
            Self::Busiest => Service(0),
        }
    }

    /// The services that fail and slow down during an incident. Where there is only one, none does.
    pub(super) fn troubled(self) -> &'static [Service] {
        match self {
            Self::Thin | Self::Wide => &Service::TROUBLED,
            Self::Dense => &[Service(1)],
            Self::Busiest => &[],
        }
    }

    pub(super) fn traffic_share(self, service: Service) -> f64 {
        match self {
            Self::Thin | Self::Wide => service.traffic_share(),
            Self::Dense => 1.0 / f64::from(DENSE_SERVICES),
            Self::Busiest => 1.0,
        }
    }

    pub(super) fn hosts(self, service: Service) -> Range<u16> {
        let all = service.hosts();
        match self {
            Self::Thin | Self::Wide => all,
            Self::Dense => all.start..all.start + DENSE_HOSTS_EACH,
            Self::Busiest => all.start..all.start + BUSIEST_HOSTS,
        }
    }
}
