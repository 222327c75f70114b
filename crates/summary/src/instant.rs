//! Counts of the logs whose times are *not* round, which tell where a log may lie exactly on a round time.
//!
//! A service's period has no such log if the count equals its total. Few logs have a round time, so counting those
//! would be smaller. But then a summary that lacks the count, as those of release 0.3 do, would seem to have none.

use stratum_model::{HOUR, MINUTE, Nanos, SECOND};

use crate::{Field, Resolution, Term};

/// Each divides the next.
const LENGTHS: [Nanos; 5] = [SECOND, 10 * SECOND, MINUTE, 5 * MINUTE, HOUR];

/// How many of a second and the [`Resolution`]s a time is a multiple of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Roundness(pub(crate) u8);

impl Roundness {
    pub(crate) const COUNT: usize = LENGTHS.len() + 1;

    /// That of a time.
    #[inline]
    pub fn of(time: Nanos) -> Self {
        Self(LENGTHS.iter().take_while(|&&it| time % it == 0).count() as u8)
    }

    /// The term of the logs whose times are less round, and the longest periods that have no two times so round, or else
    /// the shortest. `None` if no time is less round.
    pub fn of_less(self) -> Option<(Term, Resolution)> {
        let resolution = Resolution::ALL[usize::from(self.0.checked_sub(1)?).saturating_sub(1)];
        Some((
            Term::value(&Field::of_time(), &self.0.to_string())?,
            resolution,
        ))
    }

    /// Writes the name of that term.
    pub(crate) fn write_less(self, out: &mut Vec<u8>) {
        Field::of_time().write(Some(self.0.to_string().as_bytes()), out)
    }
}
