//! Checks, before a tile's counts are given out, that each service's period is counted once.
//!
//! The steps of a tile read different objects, which may have different gaps. A period that two of
//! them took, or none, would be a wrong count that nothing else could notice.

use std::collections::BTreeSet;

use super::{Pending, Periods, Tile};

/// What each step of a tile has answered for.
#[derive(Debug, Default)]
pub struct PeriodAccounts {
    /// What a step took on, and what it left of that.
    steps: Vec<(Pending, Pending)>,
}

/// A fault in our own planning.
#[derive(Debug, thiserror::Error)]
#[error("the plan would not count each row of {service:?} once, in {tile:?}")]
pub struct Miscounted {
    tile: Tile,
    /// `None` for those that no step names.
    service: Option<String>,
}

impl PeriodAccounts {
    /// A step has answered for all that it has `taken` but has not `left`.
    pub fn record(&mut self, taken: Pending, left: Pending) {
        self.steps.push((taken, left));
    }

    /// The steps must be disjoint, and together have every period of every service.
    pub fn check(&self, tile: Tile) -> Result<(), Miscounted> {
        let all = tile.periods_in(tile.times);
        let sets = self.steps.iter().flat_map(|(taken, left)| [taken, left]);
        let names = BTreeSet::from_iter(sets.flat_map(|it| it.by_service.keys()));
        for service in names.into_iter().map(Some).chain([None]) {
            let of = |set: &Pending| service.map_or(set.everywhere, |name| set.of(name));
            let (mut answered, mut count) = (Periods::default(), 0);
            for (taken, left) in &self.steps {
                let own = of(taken).without(of(left));
                (answered, count) = (answered.with(own), count + own.count());
            }
            if (answered, count) != (all, all.count()) {
                let service = service.cloned();
                return Err(Miscounted { tile, service });
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::{MINUTE, TimeRange};
    use stratum_summary::Resolution;

    use super::*;

    #[test]
    fn a_period_that_is_counted_twice_or_never_is_an_error() {
        let tile = Tile::cut(TimeRange::window(0, MINUTE), Resolution::TenSeconds)[0];
        let first = tile.periods_in(TimeRange::at(0));
        let mut of_cart = Pending::default();
        of_cart.add("cart", first);
        let is_sound = |scanned: Pending| {
            let mut accounts = PeriodAccounts::default();
            accounts.record(
                Pending::everywhere(tile.periods_in(tile.times)),
                of_cart.clone(),
            );
            accounts.record(scanned, Pending::default());
            accounts.check(tile).is_ok()
        };
        assert!(is_sound(of_cart.clone()));
        assert!(!is_sound(Pending::everywhere(first)));
        assert!(!is_sound(Pending::default()));
    }
}
