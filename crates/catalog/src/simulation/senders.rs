//! What clients send: new events, retries of them in every grouping that the guarantees cover, and
//! new events that only look like retries. Each event has a number that no node sees, by which the
//! oracle knows a double or a loss.

use stratum_dedup::{Identity, IdentityBuilder};
use stratum_model::{Nanos, Rejection, SECOND, Signal, Tenant};

use super::{
    row::{self, Row},
    universe::Universe,
};

#[derive(Clone, Copy)]
struct Event {
    number: u64,
    /// Events with equal text and time have equal bytes.
    text: u64,
    /// Without one, its row is stamped on arrival.
    time: Option<Nanos>,
    has_uid: bool,
    /// Its time is out of every range, so it has no row.
    is_refused: bool,
    /// Its time is at the edge of what is accepted, so some tries are refused for this reason.
    marginal: Option<Rejection>,
}

#[derive(Clone, Default)]
pub struct Request {
    key: Option<u64>,
    blocks: Vec<Vec<Event>>,
}

impl Request {
    /// As an ingester decodes it at the time `now`.
    pub fn decode(&self, universe: &Universe, now: Nanos, has_links: bool) -> (Identity, Vec<Row>) {
        let key = self.key.map(u64::to_le_bytes);
        let key = key.as_ref().map(|key| &key[..]);
        let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, key);
        if has_links {
            builder.link_rows();
        }
        let mut rows = Vec::new();
        for block in &self.blocks {
            // What is accepted is one range of times, which takes in the logs that are stamped now.
            let has_stamps = block.iter().any(|event| event.time.is_none());
            for event in block {
                let time = event.time.unwrap_or(now);
                if event.time.is_none() {
                    universe.oracle.lock().was_stamped(event.number);
                }
                let by_time = if time < now {
                    Rejection::TooOld
                } else {
                    Rejection::TooNew
                };
                let marginal = (event.marginal).filter(|it| {
                    universe.chance(0.5) && (!has_stamps || (*it == by_time && time != now))
                });
                let rejection = marginal.or(event.is_refused.then_some(by_time));
                let log = row::log(event.time.unwrap_or(0), event.text, event.has_uid);
                builder.add_log(&row::origin(), &log, time, rejection.map_or(Ok(()), Err));
                // A real stamp is of a nanosecond that no other request has. This clock is coarser.
                let is_told_by_stamp = event.time.is_none() && !event.has_uid;
                rows.extend(rejection.is_none().then_some(Row {
                    text: if is_told_by_stamp {
                        !event.number
                    } else {
                        event.text
                    },
                    has_uid: event.has_uid,
                    ..Row::new(event.number, time)
                }));
            }
            builder.end_block().unwrap();
        }
        let identity = builder.finish().unwrap();
        let random = rows.first().map_or(0, |row| row.event as u32);
        for (row, delivery) in
            (rows.iter_mut()).zip(identity.deliveries(random).into_iter().flatten())
        {
            row.delivery = delivery;
        }
        for (row, link) in (rows.iter_mut()).zip(identity.links().into_iter().flatten()) {
            row.link = link;
        }
        (identity, rows)
    }

    pub fn oldest(&self) -> Option<Nanos> {
        self.blocks
            .iter()
            .flatten()
            .filter(|event| !event.is_refused)
            .filter_map(|event| event.time)
            .min()
    }
}

/// They outlive the nodes.
#[derive(Default)]
pub struct Senders {
    events: u64,
    /// These may be sent again, to any node, acknowledged or not.
    keyed: Vec<Request>,
    unkeyed: Vec<Request>,
}

impl Senders {
    /// `now` is the true time.
    pub fn next_request(&mut self, universe: &Universe, now: Nanos) -> Request {
        let retry = match universe.roll(0..10) {
            0 => pick_earlier(universe, &self.keyed),
            1 => self.earlier(universe),
            2 | 3 => self.regrouped(universe, now),
            _ => None,
        };
        retry.unwrap_or_else(|| match universe.roll(0..8) {
            0 | 1 => self.without_identity(universe, now),
            2 | 3 => {
                let request = self.with_key(universe, now);
                self.keyed.push(request.clone());
                request
            }
            _ => {
                let blocks = (0..universe.roll(1..3))
                    .map(|_| self.block(universe, now))
                    .collect();
                let request = Request { key: None, blocks };
                self.unkeyed.push(request.clone());
                request
            }
        })
    }

    /// Known by the id of the request alone, since its times are coarse. That id must last as long
    /// as its row, whatever time the request states: none, the row's own, or that of an ancient or
    /// an absurd record beside a log that is stamped on arrival. Its tries may have different
    /// records refused.
    fn with_key(&mut self, universe: &Universe, now: Nanos) -> Request {
        let late = now - universe.roll(0..30) as Nanos * SECOND;
        let coarse = |time: Nanos| Some(time / 1000 * 1000);
        let (refused_time, time) = match universe.roll(0..4) {
            0 => (None, None),
            1 => (None, coarse(late)),
            2 => (coarse(SECOND), None),
            _ => (coarse(Nanos::MAX), None),
        };
        let refused = refused_time.map(|time| Event {
            is_refused: true,
            ..self.event(1, Some(time))
        });
        let mut block: Vec<_> = refused.into_iter().chain([self.event(0, time)]).collect();
        if universe.chance(0.5) {
            let edges = [
                (Rejection::TooOld, late - SECOND),
                (Rejection::TooNew, now + 5 * SECOND),
            ];
            let [first, last] = edges.map(|(rejection, time)| Event {
                marginal: Some(rejection),
                ..self.event(1, coarse(time))
            });
            block = [vec![first], block, vec![last]].concat();
        }
        Request {
            key: Some(self.events),
            blocks: vec![block],
        }
    }

    fn earlier(&self, universe: &Universe) -> Option<Request> {
        pick_earlier(universe, &self.unkeyed)
    }

    /// Earlier blocks, some of them cut, beside a new one perhaps. No cut falls inside the twos
    /// that a block is made of, since a piece that shares just one log with what is stored doubles
    /// it.
    fn regrouped(&mut self, universe: &Universe, now: Nanos) -> Option<Request> {
        let mut blocks = Vec::new();
        for _ in 0..universe.roll(1..4) {
            let mut block = universe.pick(&self.earlier(universe)?.blocks)?;
            if block.len() > 2 && universe.chance(0.5) {
                let tail = block.split_off(2 * universe.roll(1..block.len() as u64 / 2) as usize);
                block = if universe.chance(0.5) { block } else { tail };
                universe.note("cut block");
            }
            blocks.push(block);
        }
        if universe.chance(0.5) {
            blocks.push(self.block(universe, now));
        }
        Some(Request { key: None, blocks })
    }

    /// The same bytes as many others, and never retried: lines without times, lines with a coarse
    /// time, or one line twice in a nanosecond.
    fn without_identity(&mut self, universe: &Universe, now: Nanos) -> Request {
        let coarse = now / (4 * SECOND) * (4 * SECOND);
        let lines: &[_] = match universe.roll(0..3) {
            0 => &[(0, None)],
            1 => &[(0, Some(coarse)), (1, Some(coarse + 1000))],
            _ => &[(0, Some(coarse + 1)); 2],
        };
        Request {
            key: None,
            blocks: vec![
                lines
                    .iter()
                    .map(|&(text, time)| self.event(text, time))
                    .collect(),
            ],
        }
    }

    /// One log, or up to three twos of them. The first of a two may be the very bytes of an earlier
    /// log.
    fn block(&mut self, universe: &Universe, now: Nanos) -> Vec<Event> {
        let late = now / 1000 * 1000 - universe.roll(0..30) as Nanos * SECOND;
        let has_many_uids =
            (universe.oracle.lock().purges.as_ref()).is_some_and(|it| it.has_many_uids);
        if has_many_uids && universe.chance(0.8) {
            let named = |at| Event {
                has_uid: true,
                ..self.event(self.events + 2, Some(late + at))
            };
            return (1..=4).map(named).collect();
        }
        if universe.chance(0.2) {
            let has_uid = universe.chance(0.5);
            let time = Some(late + 1).filter(|_| !has_uid || universe.chance(0.5));
            return vec![Event {
                has_uid,
                ..self.event(self.events + 2, time)
            }];
        }
        let mut block = Vec::new();
        for two in 0..universe.roll(1..4) as Nanos {
            let earlier = self.earlier(universe).map(|request| request.blocks[0][0]);
            let (text, time) = match earlier.filter(|event| !event.has_uid && universe.chance(0.2))
            {
                Some(twin) => (twin.text, twin.time),
                None => (self.events + 2, Some(late + 2 * two + 1)),
            };
            block.push(self.event(text, time));
            block.push(self.event(self.events + 2, Some(late + 2 * two + 2)));
        }
        block
    }

    fn event(&mut self, text: u64, time: Option<Nanos>) -> Event {
        self.events += 1;
        Event {
            number: self.events,
            text,
            time,
            has_uid: false,
            is_refused: false,
            marginal: None,
        }
    }
}

/// Where ids expire, more must be old.
fn pick_earlier<T: Clone>(universe: &Universe, sent: &[T]) -> Option<T> {
    let share_of_recent = universe.id_window.get().map_or(0.7, |_| 0.3);
    let first = if universe.chance(share_of_recent) {
        sent.len().saturating_sub(4)
    } else {
        0
    };
    universe.pick(&sent[first..])
}
