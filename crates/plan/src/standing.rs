//! When a request's earlier result may be topped up, in place of running the request again.
//!
//! A result of version `v0` over the times `A..T0` gives the answer of a later version:
//!
//! ```text
//! answer(v1, A..T1) = kept(v0, A..T0) + arrivals(v0, v1] within A..T0 + scan(v1, T0..T1)
//! ```
//!
//! The last term is a scan, because rows that were dated ahead arrived before `v0`.
//!
//! Invariant: the two versions show the same rows in `A..T0`, but for those arrivals. [`Basis::top_up`]
//! alone decides that. Tested by `a_result_that_is_topped_up_equals_a_fresh_one`.

use stratum_model::{MINUTE, Nanos, SECOND, TimeRange, Version};

use crate::{Output, ScanRequest};

/// What summaries count by. A range that is cut elsewhere has an edge, whose rows must be read.
pub const PERIOD: Nanos = 10 * SECOND;

/// What a request yields, as far as that decides which ranges one result can serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// Partial states. A row cannot be taken out of them, so the start cannot move.
    Groups,
    /// The newest rows, which tell their times. Those before a later start can be left out.
    Newest,
    /// The oldest or the slowest rows. The start cannot move.
    OtherRows,
}

/// The rows of which a result is true: some times of one table, in one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Basis {
    /// Of the leader that had last written the catalog. A restored store uses versions again, but under
    /// other epochs.
    pub epoch: u64,
    pub version: Version,
    /// In which a purge or a retention rule last removed rows.
    pub last_removal: Version,
    /// In all the table's data files, whatever their times.
    pub table_rows: u64,
    /// Expiry and retention rules hide no row of the table from this time on.
    pub shown_from: Nanos,
    pub times: TimeRange,
}

/// What must be added to a kept result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TopUp {
    /// The times for which it answers, together with the arrivals.
    pub kept: TimeRange,
    /// The times to scan in the new version. It may be empty.
    pub rest: TimeRange,
}

impl Shape {
    /// `None` if the request's results are not kept.
    pub fn of(request: &ScanRequest) -> Option<Self> {
        let has_first_rows = !request.order.is_empty() && request.limit > Some(0);
        match (&request.output, request.first_by_time()) {
            // Its scan may leave out rows, as the other side of the join decides.
            _ if request.joined_to.is_some() => None,
            (Output::Groups { .. }, _) => Some(Self::Groups),
            _ if !has_first_rows => None,
            (_, Some((_, true))) => Some(Self::Newest),
            (_, Some((_, false))) => Some(Self::OtherRows),
            (_, None) => request.slowest().map(|_| Self::OtherRows),
        }
    }

    /// The part of `times` whose result is worth keeping. What lies before it is the *old edge*, which
    /// moves with each asker and is read apart. `None` if there is no such part.
    pub fn standing_times(self, times: TimeRange, shown_from: Nanos) -> Option<TimeRange> {
        let is_lasting = self != Self::Groups || times.min.rem_euclid(PERIOD) == 0;
        if is_lasting && times.min >= shown_from {
            return Some(times).filter(|it| !it.is_empty());
        }
        // The edge has a whole period, so that it is planned as an edge and not as a scan. It ends with
        // a minute, since old summaries have nothing finer.
        let edge = TimeRange::window(times.min.max(shown_from).saturating_add(PERIOD), MINUTE);
        let [_, rest] = times.without(edge);
        let is_long = !rest.is_empty() && rest.max.saturating_sub(rest.min) >= MINUTE;
        (self == Self::Groups && is_long).then_some(rest)
    }
}

impl Basis {
    /// How a result of this basis becomes one of the `wanted`. `None` if it cannot.
    ///
    /// `arrived_rows` is asked only if the rest is in order. It gives the rows of all the table's files
    /// that were flushed between the two versions, or `None` if those are not to be read.
    pub fn top_up(
        &self,
        wanted: &Self,
        shape: Shape,
        arrived_rows: impl FnOnce(TopUp) -> Option<u64>,
    ) -> Option<TopUp> {
        let is_ancestor = self.epoch == wanted.epoch && self.version <= wanted.version;
        let hides_nothing = |it: &Self| it.times.min >= it.shown_from;
        let has_start = match shape {
            Shape::Newest => self.times.min <= wanted.times.min,
            Shape::Groups | Shape::OtherRows => self.times.min == wanted.times.min,
        };
        let top_up = TopUp {
            kept: self.times.intersection(wanted.times),
            rest: wanted.times.without(self.times)[1],
        };
        // Expiry, repairs and recoveries take files away too. Whatever does must change the count.
        let is_only_added_to =
            || arrived_rows(top_up).is_some_and(|rows| self.table_rows + rows == wanted.table_rows);
        let holds = is_ancestor
            && wanted.last_removal <= self.version
            && hides_nothing(self)
            && hides_nothing(wanted)
            && has_start
            && wanted.times.contains(self.times.max)
            && is_only_added_to();
        holds.then_some(top_up)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

    use super::*;

    const PAGE_ROWS: usize = 3;

    /// One version of a table. A row is its time, and its place among all rows.
    #[derive(Clone, Default)]
    struct Table {
        rows: Vec<Row>,
        flushed: Vec<Row>,
        last_removal: u64,
        shown_from: Nanos,
    }

    type Row = (Nanos, u32);

    /// The catalog that one node follows: a table for each version.
    struct History {
        epoch: u64,
        versions: Vec<Table>,
    }

    impl History {
        fn step(&mut self, random: &mut SmallRng) {
            let row = (random.random_range(0..12), random.random());
            if random.random_ratio(1, 25) {
                // The store is restored from a backup.
                (self.versions).truncate(random.random_range(1..=self.versions.len()));
                self.epoch += 1;
            }
            let mut table = self.versions.last().unwrap().clone();
            table.flushed.clear();
            let some_row = random.random_range(0..table.rows.len().max(1));
            match random.random_range(0..14) {
                // A purge rewrites a flushed file, whose remains then look like an arrival.
                0 if !table.rows.is_empty() => {
                    table.rows.remove(some_row);
                    table.rows.push(row);
                    table.last_removal = self.versions.len() as u64;
                }
                // A file is dropped, and nothing says so.
                1 if !table.rows.is_empty() => _ = table.rows.remove(some_row),
                // Rows expire, or a longer retention brings them back.
                2 => table.shown_from = random.random_range(0..4),
                // A merge.
                3..6 => {}
                _ => {
                    table.rows.push(row);
                    table.flushed.push(row);
                }
            }
            self.versions.push(table);
        }

        fn basis(&self, version: usize, times: TimeRange) -> Basis {
            let table = &self.versions[version];
            Basis {
                epoch: self.epoch,
                version: Version(version as u64),
                last_removal: Version(table.last_removal),
                table_rows: table.rows.len() as u64,
                shown_from: table.shown_from,
                times,
            }
        }

        fn scan(&self, version: usize, times: TimeRange) -> Vec<Row> {
            let table = &self.versions[version];
            let shown = times.intersection(TimeRange::since(table.shown_from));
            within(&table.rows, shown)
        }

        fn arrivals(&self, after: Version, version: usize) -> Vec<Row> {
            let tables = self.versions[..=version].iter().skip(after.0 as usize + 1);
            tables.flat_map(|it| it.flushed.clone()).collect()
        }
    }

    fn within(rows: &[Row], times: TimeRange) -> Vec<Row> {
        Vec::from_iter(rows.iter().copied().filter(|it| times.contains(it.0)))
    }

    fn reduced(shape: Shape, rows: Vec<Row>) -> Vec<Row> {
        let rows = rows.into_iter().sorted();
        match shape {
            Shape::Groups => rows.collect(),
            Shape::Newest => rows.rev().take(PAGE_ROWS).collect(),
            Shape::OtherRows => rows.take(PAGE_ROWS).collect(),
        }
    }

    /// Returns how many results were topped up from an earlier version.
    fn check(seed: u64) -> usize {
        let random = &mut SmallRng::seed_from_u64(seed);
        let shapes = [Shape::Groups, Shape::Newest, Shape::OtherRows];
        let (shape, versions) = (*shapes.choose(random).unwrap(), vec![Table::default()]);
        let (mut history, mut results, mut uses) = (History { epoch: 1, versions }, Vec::new(), 0);
        for _ in 0..80 {
            history.step(random);
            let version = (history.versions.len() - 1).saturating_sub(random.random_range(0..3));
            let (min, max) = (random.random_range(0..5), random.random_range(3..12));
            let wanted = history.basis(version, TimeRange { min, max });
            let expected = reduced(shape, history.scan(version, wanted.times));
            for (basis, rows) in &results {
                let (basis, rows): (&Basis, &Vec<Row>) = (basis, rows);
                let arrivals = history.arrivals(basis.version, version);
                let arrived_rows = |_| Some(arrivals.len() as u64);
                let Some(TopUp { kept, rest }) = basis.top_up(&wanted, shape, arrived_rows) else {
                    continue;
                };
                // Only the newest rows can be told apart by their times.
                let rows = match shape {
                    Shape::Newest => within(rows, kept),
                    _ => rows.clone(),
                };
                let parts = [rows, within(&arrivals, kept), history.scan(version, rest)];
                let found = reduced(shape, parts.concat());
                assert_eq!(found, expected, "seed {seed}: {basis:?} for {wanted:?}");
                uses += usize::from(basis.version < wanted.version);
            }
            results.push((wanted, expected));
        }
        uses
    }

    #[test]
    fn a_result_that_is_topped_up_equals_a_fresh_one() {
        let uses: usize = (0..500).map(check).sum();
        assert!(uses > 5000, "only {uses} results were topped up");
    }

    #[test]
    fn only_groups_have_an_old_edge_and_it_ends_with_a_minute() {
        let start = |shape: Shape, min, shown_from| {
            let (min, max) = (min * SECOND, 600 * SECOND);
            let standing = shape.standing_times(TimeRange { min, max }, shown_from * SECOND);
            standing.map(|it| it.min / SECOND)
        };
        assert_eq!(start(Shape::Groups, 20, 0), Some(20));
        assert_eq!(start(Shape::Groups, 21, 0), Some(60));
        assert_eq!(start(Shape::Groups, 51, 0), Some(120));
        assert_eq!(start(Shape::Groups, 20, 130), Some(180));
        assert_eq!(start(Shape::Groups, 541, 0), None);
        assert_eq!(start(Shape::Newest, 21, 0), Some(21));
        assert_eq!(start(Shape::Newest, 21, 130), None);
    }
}
