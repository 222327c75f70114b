//! The events that have yet to be stored, shared fairly among their subjects. No I/O.

use std::{collections::HashMap, sync::Arc};

use super::event::Event;

/// Three minutes of 100 queries a second.
const BYTES_MAX: usize = 8 << 20;
/// Of one subject.
const SHARE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Queue {
    /// By their subject, and by whether they are changes.
    lanes: HashMap<(Option<Arc<str>>, bool), Lane>,
    bytes: usize,
}

#[derive(Default)]
struct Lane {
    events: Vec<Event>,
    bytes: usize,
}

impl Queue {
    pub fn push(&mut self, event: Event) {
        let key = (event.subject.clone(), event.is_a_change());
        let lane = self.lanes.entry(key).or_default();
        lane.bytes += event.bytes();
        self.bytes += event.bytes();
        lane.events.push(event);
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Whether it should be stored at once.
    pub fn is_due(&self) -> bool {
        self.bytes >= SHARE_BYTES / 2
    }

    pub fn has_room_for(&self, subject: &Option<Arc<str>>) -> bool {
        let own = [false, true].map(|it| self.lanes.get(&(subject.clone(), it)));
        self.bytes < BYTES_MAX && own.iter().flatten().all(|it| it.bytes < SHARE_BYTES)
    }

    /// Drops the newest events of whoever has most, until the rest fit, and returns how many. Changes within
    /// their subject's share go last.
    pub fn shed(&mut self) -> usize {
        let mut dropped = 0;
        while self.bytes > BYTES_MAX {
            let lanes = self.lanes.iter_mut();
            let largest = lanes.max_by_key(|((_, are_changes), it)| {
                (it.bytes > usize::from(*are_changes) * SHARE_BYTES, it.bytes)
            });
            let lane = largest.expect("the bytes are in some lane").1;
            let bytes = lane.events.pop().expect("it has bytes").bytes();
            lane.bytes -= bytes;
            self.bytes -= bytes;
            dropped += 1;
        }
        dropped
    }

    pub fn take(&mut self) -> Vec<Event> {
        let lanes = std::mem::take(self).lanes.into_values();
        lanes.flat_map(|it| it.events).collect()
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::{
        super::event::{CHANGE, QUERY},
        *,
    };

    #[test]
    fn a_flood_takes_only_its_own_share_and_loses_only_its_own_queries() {
        let mut queue = Queue::default();
        let flood = std::iter::repeat_n(("bob", QUERY), 50_000);
        for (subject, action) in flood.chain([("ann", QUERY), ("bob", CHANGE)].repeat(100)) {
            queue.push(Event::new(
                action,
                Some(subject.into()),
                &Default::default(),
            ));
            if queue.bytes < BYTES_MAX / 2 {
                assert!(queue.has_room_for(&Some("ann".into())));
                assert_eq!(
                    queue.has_room_for(&Some("bob".into())),
                    queue.bytes < SHARE_BYTES
                );
            }
            queue.shed();
            assert!(queue.bytes <= BYTES_MAX);
        }
        let events = queue.take();
        let kept = events
            .iter()
            .counts_by(|it| (it.subject.as_deref().unwrap(), it.is_a_change()));
        assert_eq!((kept[&("ann", false)], kept[&("bob", true)]), (100, 100));
    }
}
