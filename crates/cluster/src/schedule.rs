//! Which node gets which morsels, and when. It does no I/O.
//!
//! Each morsel has a home, by rendezvous hashing, so whichever node is asked, the same one reads it
//! and has it cached. A node is given only a few tasks at a time. One that has finished its own
//! takes from the longest queue, so a slow or absent node holds up no more than it was given.

use std::{collections::VecDeque, hash::Hash};

use xxhash_rust::xxh3::Xxh3;

use crate::{HERE, Homes};

/// Tens of milliseconds of work, beside which a call costs little. A task ends with the morsel that
/// reaches this.
const TASK_WEIGHT: usize = 2 << 20;
const TASK_MORSELS_MAX: usize = 64;

pub(crate) struct Schedule<T> {
    homes: Homes,
    nodes: Vec<Node<T>>,
    window_max: usize,
}

struct Node<T> {
    /// With their weights.
    queue: VecDeque<(T, usize)>,
    in_flight: usize,
    /// How many tasks it may have. 0 once it is dismissed.
    window: usize,
}

impl<T> Schedule<T> {
    pub fn new(homes: Homes, window: usize) -> Self {
        let node = |_| Node {
            queue: VecDeque::new(),
            in_flight: 0,
            window,
        };
        Self {
            nodes: (0..homes.count()).map(node).collect(),
            homes,
            window_max: window,
        }
    }

    /// Each node begins with no more tasks than this, and gets one more for each that it finishes.
    pub fn start_slowly(&mut self, window: usize) {
        let nodes = self.nodes.iter_mut();
        nodes.for_each(|node| node.window = node.window.min(window));
    }

    pub fn push(&mut self, key: impl Hash, morsel: T, weight: usize) {
        let mut hasher = Xxh3::new();
        key.hash(&mut hasher);
        let home = self.homes.first(hasher.digest());
        self.nodes[home].queue.push_back((morsel, weight));
    }

    pub fn queued(&self) -> usize {
        self.nodes.iter().map(|node| node.queue.len()).sum()
    }

    pub fn in_flight(&self, node: usize) -> usize {
        self.nodes[node].in_flight
    }

    /// The next task to send, and to whom. While more morsels may come, only full ones go, and only
    /// home.
    pub fn next(
        &mut self,
        may_grow: bool,
        is_open: impl Fn(usize) -> bool,
    ) -> Option<(usize, Vec<(T, usize)>)> {
        let nodes = &self.nodes;
        let with_room = || {
            (0..nodes.len())
                .filter(|&node| nodes[node].in_flight < nodes[node].window && is_open(node))
        };
        let has_task = |node: &usize| match task_length(nodes[*node].queue.iter()) {
            Some(_) => true,
            None => !may_grow && !nodes[*node].queue.is_empty(),
        };
        let (node, task) = if let Some(node) = with_room().find(has_task) {
            let queue = &mut self.nodes[node].queue;
            (
                node,
                queue
                    .drain(..task_length(queue.iter()).unwrap_or(queue.len()))
                    .collect(),
            )
        } else {
            let node = with_room()
                .min_by_key(|&node| nodes[node].in_flight)
                .filter(|_| !may_grow)?;
            let longest = self
                .nodes
                .iter_mut()
                .map(|node| &mut node.queue)
                .max_by_key(|queue| queue.len());
            let queue = longest.filter(|queue| !queue.is_empty())?;
            let length = task_length(queue.iter().rev()).unwrap_or(queue.len());
            (node, queue.drain(queue.len() - length..).collect())
        };
        self.nodes[node].in_flight += 1;
        Some((node, task))
    }

    pub fn done(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        node.in_flight -= 1;
        node.window = if node.window == 0 {
            0
        } else {
            self.window_max.min(node.window + 1)
        };
    }

    /// The node gets no more at a time than it still has, or than one, until it has finished some.
    pub fn give_back(&mut self, node: usize, task: Vec<(T, usize)>) {
        let node = &mut self.nodes[node];
        node.in_flight -= 1;
        node.window = node.window.min(node.in_flight.max(1));
        node.queue.extend(task);
    }

    /// The others take over its queue.
    pub fn dismiss(&mut self, node: usize) {
        assert_ne!(node, HERE, "somebody must be left to read");
        self.nodes[node].window = 0;
    }
}

/// How many of these morsels fill a task. `None` if all of them do not.
fn task_length<'a, T: 'a>(morsels: impl Iterator<Item = &'a (T, usize)>) -> Option<usize> {
    let mut total = 0;
    morsels.zip(1..).find_map(|((_, weight), count)| {
        total += weight;
        (total >= TASK_WEIGHT || count == TASK_MORSELS_MAX).then_some(count)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn schedule(addresses: &[&str], window: usize, morsels: u32, weight: usize) -> Schedule<u32> {
        let mut schedule = Schedule::new(Homes::new(addresses[0], &addresses[1..]), window);
        (0..morsels).for_each(|morsel| schedule.push(morsel, morsel, weight));
        schedule
    }

    fn homes<'a>(addresses: &[&'a str]) -> BTreeMap<u32, &'a str> {
        let mut schedule = schedule(addresses, 1000, 1000, TASK_WEIGHT);
        std::iter::from_fn(|| schedule.next(true, |_| true))
            .map(|(node, morsels)| (morsels[0].0, addresses[node]))
            .collect()
    }

    #[test]
    fn a_morsel_has_one_home_whoever_is_asked_and_moves_only_to_a_newcomer() {
        let before = homes(&["a", "b", "c"]);
        assert_eq!(before, homes(&["c", "a", "b"]));
        let after = homes(&["a", "b", "c", "d"]);
        let moved: Vec<_> = after
            .iter()
            .filter(|(morsel, home)| before[morsel] != **home)
            .map(|(_, home)| *home)
            .collect();
        assert!((200..300).contains(&moved.len()) && moved.iter().all(|home| *home == "d"));
    }

    #[test]
    fn small_morsels_wait_to_share_a_task() {
        let mut schedule = schedule(&["a"], 8, 6, TASK_WEIGHT / 4);
        let mut next = |may_grow| {
            schedule
                .next(may_grow, |_| true)
                .map(|(_, morsels)| morsels.len())
        };
        assert_eq!(
            [next(true), next(true), next(false), next(false)],
            [Some(4), None, Some(2), None]
        );
    }

    #[test]
    fn the_others_take_over_from_one_that_hangs_one_that_fails_and_one_that_rests() {
        let mut schedule = schedule(&["here", "hangs", "fails", "rests"], 2, 100, TASK_WEIGHT);
        let mut read = [const { Vec::new() }; 4];
        while schedule.queued() > 0 {
            let sent: Vec<_> =
                std::iter::from_fn(|| schedule.next(false, |node| node != 3)).collect();
            for (node, task) in sent {
                if node == 2 {
                    schedule.give_back(node, task);
                    schedule.dismiss(node);
                    continue;
                }
                read[node].extend(task.iter().map(|(morsel, _)| *morsel));
                if node == HERE {
                    schedule.done(node);
                }
            }
        }
        assert_eq!(read.each_ref().map(Vec::len), [98, 2, 0, 0]);
        let mut all = read.concat();
        all.sort_unstable();
        assert_eq!(all, (0..100).collect::<Vec<_>>());
    }
}
