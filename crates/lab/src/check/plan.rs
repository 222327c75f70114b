//! Which faults strike, in what order and together with which: a function of the seed.

use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
pub enum FaultKind {
    KillNode,
    KillLeader,
    KillAll,
    TerminateLeader,
    RollingRestart,
    PauseNode,
    PauseLeader,
    EmptyCache,
    OldCache,
    FullCache,
    Partition,
    OneWayPartition,
    BucketPartition,
    OneWayBucketPartition,
    ClockHours,
    ClockWeeks,
    StoreErrors,
    StoreLostReplies,
    StoreHangs,
    StoreOutage,
    RivalCompactors,
    BigSwap,
    TwinRequests,
    Expiry,
    Overload,
    FlippedBytes,
    LostFile,
    DamagedIndex,
    BucketClock,
    IgnoredConditions,
    ClusterFolderDeleted,
    OlderCatalog,
    LostCatalog,
    MistakenRetention,
    StoreThrottles,
    KillWorkers,
    PauseWorkers,
    LostDerived,
    FollowerLosesBucket,
    SlowFollower,
    IsolatedFollower,
    SlowLeader,
    LeaderLosesBucket,
    LeaderLosesPeers,
    SilentBucket,
    FullBucket,
    NarrowLink,
    ForgottenConnections,
    GatewayNotFound,
    GatewayPages,
    HiddenLease,
    RespelledRetries,
    StraddlingRetries,
    StarvedNode,
    ThrottledBucket,
    LostZone,
}

impl FaultKind {
    /// Those of the mixed scenario. One more would change what every seed deals.
    pub fn mixed() -> &'static [Self] {
        &Self::value_variants()[..Self::BucketClock as usize]
    }

    /// The accidents, of which the first can overlap others and so comes twice, and the faults that
    /// lose replies, change the leader, replace files or cut a query short.
    pub const WITH_ACCIDENTS: &[Self] = &[
        Self::BucketClock,
        Self::BucketClock,
        Self::IgnoredConditions,
        Self::ClusterFolderDeleted,
        Self::OlderCatalog,
        Self::MistakenRetention,
        Self::KillLeader,
        Self::KillAll,
        Self::RollingRestart,
        Self::PauseLeader,
        Self::Partition,
        Self::OneWayBucketPartition,
        Self::ClockWeeks,
        Self::StoreLostReplies,
        Self::StoreHangs,
        Self::RivalCompactors,
        Self::Expiry,
        Self::DamagedIndex,
        Self::StoreThrottles,
        Self::KillWorkers,
    ];

    /// Those that take a worker or a node from a shuffle that is under way.
    pub const OF_SHUFFLES: &[Self] = &[
        Self::KillWorkers,
        Self::KillWorkers,
        Self::PauseWorkers,
        Self::PauseWorkers,
        Self::KillNode,
        Self::PauseNode,
        Self::Partition,
        Self::OneWayPartition,
        Self::OneWayBucketPartition,
        Self::BigSwap,
    ];

    /// A machine or a bucket that is half dead.
    pub const SICKNESSES: &[Self] = &[
        Self::FollowerLosesBucket,
        Self::SlowFollower,
        Self::IsolatedFollower,
        Self::SlowLeader,
        Self::LeaderLosesBucket,
        Self::LeaderLosesPeers,
        Self::SilentBucket,
        Self::FullBucket,
    ];

    /// What may befall a cluster while it is busy.
    pub const STORMS: &[Self] = &[Self::StarvedNode, Self::ThrottledBucket, Self::LostZone];

    /// What should only cost time, and the faults that change the leader or lose replies meanwhile.
    pub const ODDITIES: &[Self] = &[
        Self::NarrowLink,
        Self::ForgottenConnections,
        Self::GatewayNotFound,
        Self::GatewayPages,
        Self::HiddenLease,
        Self::RespelledRetries,
        Self::StraddlingRetries,
        Self::BucketClock,
        Self::ClockHours,
        Self::KillLeader,
        Self::PauseLeader,
        Self::StoreLostReplies,
    ];

    /// What is promised of these depends on when the leader changes and how soon they are undone,
    /// so they kill and pause nodes themselves.
    fn strikes_alone(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            IgnoredConditions | OlderCatalog | LostCatalog | MistakenRetention | StraddlingRetries
        ) || Self::SICKNESSES.contains(&self)
            || Self::STORMS.contains(&self)
    }

    /// Faults of one family would undo each other, so they never overlap.
    fn family(self) -> Self {
        use FaultKind::*;
        match self {
            KillLeader | KillAll | TerminateLeader | RollingRestart | PauseLeader => KillLeader,
            EmptyCache | OldCache | FullCache => EmptyCache,
            ClockHours | ClockWeeks => ClockHours,
            StoreErrors | StoreLostReplies | StoreHangs | StoreOutage | StoreThrottles => {
                StoreErrors
            }
            GatewayNotFound | GatewayPages => StoreErrors,
            RivalCompactors | BigSwap => BigSwap,
            FlippedBytes | LostFile | DamagedIndex | LostDerived => LostFile,
            other => other,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
pub enum Scenario {
    /// Every kind of fault in turn, alone and overlapping.
    Mixed,
    /// Mistakes with the bucket and the retention among other faults, with clients that regroup
    /// their retries, repeat themselves and count words.
    Accidents,
    /// Narrow links, dead connections, a gateway's replies, a lease that vanishes and steps of clocks,
    /// with retries that are respelled or meet another retention.
    Oddities,
    /// Large joins and distinct counts that all servers share, while their workers die and pause.
    Shuffles,
    /// Kills and terminations of the leader and rolling restarts, one at a time, held to their time
    /// limits.
    Failover,
    /// Slow links, lost routes and a full bucket, one at a time, held to their time limits.
    Sickness,
    /// A server with a quarter of its speed, a throttled bucket and a lost zone, one at a time, on servers
    /// of one core each, held to their limits.
    Storms,
    /// Fivefold overload for `--duration`, held to its rate.
    Overload,
    /// One store outage of `--duration`.
    Outage,
    /// Retries that are regrouped or cut, and innocent repeats: on a very busy cluster under faults,
    /// then for `--duration` on a calm one, and then on a busy one again.
    Retries,
    /// No faults for `--duration`; reports the leader's memory.
    Soak,
}

impl Scenario {
    /// The others hold times and rates to limits that were set for one tenant, the everyday
    /// questions and one fault at a time.
    pub fn is_mixed(self) -> bool {
        matches!(
            self,
            Self::Mixed | Self::Accidents | Self::Oddities | Self::Shuffles
        )
    }
}

/// Faults that overlap, each with the seed of its own choices.
pub type Episode = Vec<(FaultKind, u64)>;

/// Deals `faults` faults from shuffled decks of `kinds`, so that every kind comes equally often.
pub fn deal(seed: u64, kinds: &[FaultKind], faults: usize, overlap: bool) -> Vec<Episode> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut cards = Vec::new();
    while cards.len() < faults && !kinds.is_empty() {
        let mut deck = kinds.to_vec();
        deck.shuffle(rng);
        cards.extend(deck);
    }
    cards.truncate(faults);

    let mut episodes = Vec::new();
    while !cards.is_empty() {
        if cards[0].strikes_alone() {
            episodes.push(vec![(cards.remove(0), rng.random())]);
            continue;
        }
        let size = if overlap {
            *[1, 1, 2, 3, 4].choose(rng).expect("not empty")
        } else {
            1
        };
        // Only damage that strikes alone can be held to an error that names the file.
        let damage = cards
            .iter()
            .take(size)
            .position(|card| card.family() == FaultKind::LostFile);
        if let Some(at) = damage.filter(|_| rng.random()) {
            episodes.push(vec![(cards.remove(at), rng.random())]);
            continue;
        }
        let mut episode = Episode::new();
        cards.retain(|card| {
            let fits = episode.len() < size
                && !card.strikes_alone()
                && episode
                    .iter()
                    .all(|(kind, _)| kind.family() != card.family());
            if fits {
                episode.push((*card, rng.random()));
            }
            !fits
        });
        episodes.push(episode);
    }
    episodes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_deals_every_kind_equally_and_always_alike() {
        let kinds = FaultKind::mixed();
        assert_eq!(kinds.len(), 28);
        let deal = |seed| deal(seed, kinds, kinds.len() * 3, true);
        let episodes = deal(7);
        assert_eq!(episodes, deal(7));
        assert_ne!(episodes, deal(8));
        assert!(kinds.iter().all(|kind| {
            episodes
                .iter()
                .flatten()
                .filter(|(dealt, _)| dealt == kind)
                .count()
                == 3
        }));
        assert!(
            episodes.iter().any(|episode| episode.len() == 1)
                && episodes.iter().any(|episode| episode.len() > 2)
        );
    }
}
