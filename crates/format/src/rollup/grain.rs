//! The lengths of time that rollups count by, and how a range is made up of them.

use stratum_model::{HOUR, MINUTE, Nanos, Part, SECOND, TimeRange};
use stratum_wire::enumeration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Grain {
    /// Counts errors only.
    Exact,
    Second,
    Minute,
    Hour,
}
enumeration!(Grain { 0 Exact, 1 Second, 2 Minute, 3 Hour });

impl Grain {
    /// Finest first. Each divides the next.
    pub const ALL: [Grain; 4] = [Grain::Exact, Grain::Second, Grain::Minute, Grain::Hour];

    pub fn length(self) -> Nanos {
        [1, SECOND, MINUTE, HOUR][self as usize]
    }

    /// The part of an object that holds this grain alone.
    pub fn part(self) -> Part {
        Part {
            min: self as u32,
            max: self as u32,
        }
    }

    /// The whole periods within `times`.
    pub fn within(self, times: TimeRange) -> TimeRange {
        times.whole_windows(self.length())
    }

    /// Disjoint ranges that together make up `finest.within(times)`, each as coarse as it can be,
    /// up to `self`.
    ///
    /// A range that `is_thin` is left to the finest grain, which saves reading those between.
    pub fn tile(
        self,
        finest: Grain,
        times: TimeRange,
        is_thin: impl Fn(TimeRange) -> bool,
    ) -> Vec<(Grain, TimeRange)> {
        let mut tiles = Vec::new();
        let mut rest = vec![times];
        for grain in Self::ALL
            .into_iter()
            .rev()
            .filter(|grain| (finest..=self).contains(grain))
        {
            for range in std::mem::take(&mut rest)
                .into_iter()
                .filter(|range| !range.is_empty())
            {
                let is_skipped = grain != self && grain != finest && is_thin(range);
                let whole = if is_skipped {
                    TimeRange::EMPTY
                } else {
                    grain.within(range)
                };
                tiles.extend((!whole.is_empty()).then_some((grain, whole)));
                rest.extend(range.without(whole));
            }
        }
        tiles
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stratum_model::DAY;

    use super::*;

    proptest! {
        #[test]
        fn tiles_cover_a_range_once(min in 0..DAY, length in prop_oneof![0..3 * SECOND, 0..DAY], finest in 0..2usize) {
            let (times, finest) = (TimeRange { min, max: min + length }, Grain::ALL[finest]);
            let mut tiles = Grain::Hour.tile(finest, times, |range| range.min % 3 == 0);
            tiles.sort_by_key(|tile| tile.1);
            prop_assert!(tiles.len() <= 7);
            prop_assert!(tiles.iter().all(|(grain, range)| grain.within(*range) == *range));
            prop_assert!(tiles.windows(2).all(|pair| pair[0].1.max + 1 == pair[1].1.min));
            let hull = tiles.iter().fold(TimeRange::EMPTY, |hull, tile| hull.hull(tile.1));
            prop_assert!(hull == finest.within(times) || hull.is_empty() && finest.within(times).is_empty());
        }
    }

    #[test]
    fn tiles_leave_no_gap_at_the_ends_of_time() {
        for length in [0, 1, SECOND, 7 * SECOND, MINUTE, HOUR, DAY] {
            for times in [
                TimeRange::since(Nanos::MAX - length),
                TimeRange::until(Nanos::MIN + length),
            ] {
                let mut tiles = Grain::Hour.tile(Grain::Second, times, |_| false);
                tiles.sort_by_key(|tile| tile.1);
                assert!(
                    tiles
                        .windows(2)
                        .all(|pair| pair[0].1.max + 1 == pair[1].1.min),
                    "{tiles:?}"
                );
                assert_eq!(tiles.is_empty(), length < SECOND, "{tiles:?}");
            }
        }
    }
}
