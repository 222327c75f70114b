//! How long an operation's calls go on after the spans that make them.
//!
//! A span near the end of the times that were read may have calls beyond them, so it is not judged by
//! its calls. But a few very late calls must not excuse all the others. So the spans near the end are
//! excused only while lateness explains most of what they lack, or as many calls were once overdue
//! together and still came.

use stratum_model::Nanos;

/// Those of one operation.
#[derive(Default)]
pub(crate) struct Lags {
    /// Of each span: how much was read after its end.
    rooms: Vec<Nanos>,
    /// Of each call: its span's room, and how long it outlasts that span.
    calls: Vec<(Nanos, Nanos)>,
    /// Of each span that has calls: the lag of its last.
    longest: Vec<Nanos>,
}

impl Lags {
    /// Adds a span.
    pub fn add(&mut self, room: Nanos, lags: impl Iterator<Item = Nanos>) {
        let first = self.calls.len();
        self.rooms.push(room);
        self.calls.extend(lags.map(|lag| (room, lag)));
        let lags = self.calls[first..].iter().map(|it| it.1);
        self.longest.extend(lags.max());
    }

    /// The room that a span needs to be judged by its calls.
    pub fn allowed(mut self) -> Nanos {
        self.longest.sort_unstable();
        let percentile = |rank| self.longest.get(self.longest.len() * rank / 100).copied();
        let [median, late] = [50, 99].map(|rank| percentile(rank).unwrap_or(0));
        if late <= 0 || self.lateness_explains(late) {
            late
        } else {
            median
        }
    }

    /// Of the calls that spans with less room than `late` lack, judging by the other spans.
    fn lateness_explains(&self, late: Nanos) -> bool {
        let far_calls = self.calls.iter().filter(|it| it.0 >= late);
        let mut far_lags = Vec::from_iter(far_calls.map(|it| it.1));
        far_lags.sort_unstable();
        let near = Vec::from_iter(self.rooms.iter().filter(|&&room| room < late));
        let per_span = |calls: usize| calls as f64 / (self.rooms.len() - near.len()).max(1) as f64;
        let beyond = |&&room: &&Nanos| far_lags.len() - far_lags.partition_point(|&it| it <= room);
        let explained = per_span(near.iter().map(beyond).sum());
        let explained = explained.max(self.longest_backlog() as f64);
        let seen = self.calls.len() - far_lags.len();
        let lacking = per_span(far_lags.len() * near.len()) - seen as f64;
        lacking <= 2.0 * explained + 4.0 * (explained + 1.0).sqrt()
    }

    /// The most calls that went on after their spans at one time. A consumer that works in batches
    /// lacks that many before each, which is twice its average or more.
    fn longest_backlog(&self) -> isize {
        let late = self.calls.iter().filter(|it| it.1 > 0);
        let changes = late.flat_map(|&(room, lag)| [(room.saturating_sub(lag), 1), (room, -1)]);
        let mut changes = Vec::from_iter(changes);
        changes.sort_unstable();
        let (mut backlog, mut longest) = (0, 0);
        for (_, change) in changes {
            backlog += change;
            longest = longest.max(backlog);
        }
        longest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a span each second for 6,000 s. One call in `late_one_in` takes 150 s, and the others 1 s.
    fn allowed(late_one_in: i64, dead_seconds: i64) -> Nanos {
        let mut lags = Lags::default();
        for room in 0..6000 {
            let lag = if room % late_one_in == 0 { 150 } else { 1 };
            let is_seen = lag <= room && room >= dead_seconds;
            lags.add(room, is_seen.then_some(lag).into_iter());
        }
        lags.allowed()
    }

    #[test]
    fn late_calls_excuse_only_as_many_as_they_explain() {
        assert_eq!([1, 3, 10, 80].map(|it| allowed(it, 0)), [150; 4]);
        assert_eq!([1, 10, 80].map(|it| allowed(it, 120)), [150, 1, 1]);
    }

    #[test]
    fn a_consumer_that_works_in_batches_is_excused_until_its_next() {
        for since_last in [10, 150, 280, 299] {
            let mut lags = Lags::default();
            for room in (0..720).flat_map(|second| [second; 50]) {
                let lag = (room - since_last) % 300 + 1;
                lags.add(room, (room > since_last).then_some(lag).into_iter());
            }
            assert!(lags.allowed() > 290, "{since_last}");
        }
    }

    #[test]
    fn one_late_call_is_no_usual_lag() {
        assert_eq!([0, 120].map(|it| allowed(5000, it)), [1, 1]);
    }
}
