//! Which node gets which morsels, and when. It does no I/O.
//!
//! Each morsel is queued for its file's home, which has the footer. A node is given only a few tasks at a
//! time. One that has finished its own takes from the longest queue, so a slow or absent node, or the home of
//! a huge file, holds up no more than it was given.

use std::collections::VecDeque;

use stratum_model::Threshold;

use crate::HERE;

/// Tens of milliseconds of work, beside which a call costs little. A task ends with the morsel that
/// reaches this.
const TASK_WEIGHT: Threshold = Threshold::new(2 << 20);
const TASK_MORSELS_MAX: usize = 64;

pub(crate) struct Schedule<T> {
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
    pub fn new(nodes: usize, window: usize) -> Self {
        let node = |_| Node {
            queue: VecDeque::new(),
            in_flight: 0,
            window,
        };
        Self {
            nodes: (0..nodes).map(node).collect(),
            window_max: window,
        }
    }

    /// Each node begins with no more tasks than this, and gets one more for each that it finishes.
    pub fn start_slowly(&mut self, window: usize) {
        let nodes = self.nodes.iter_mut();
        nodes.for_each(|node| node.window = node.window.min(window));
    }

    pub fn push(&mut self, home: usize, morsel: T, weight: usize) {
        self.nodes[home].queue.push_back((morsel, weight));
    }

    pub fn queued(&self) -> usize {
        self.nodes.iter().map(|node| node.queue.len()).sum()
    }

    pub fn in_flight(&self, node: usize) -> usize {
        self.nodes[node].in_flight
    }

    /// The next task to send, and to whom.
    pub fn next(&mut self, is_open: impl Fn(usize) -> bool) -> Option<(usize, Vec<(T, usize)>)> {
        let nodes = &self.nodes;
        let with_room = || {
            (0..nodes.len())
                .filter(|&node| nodes[node].in_flight < nodes[node].window && is_open(node))
        };
        let (node, task) = if let Some(node) = with_room().find(|&it| !nodes[it].queue.is_empty()) {
            let queue = &mut self.nodes[node].queue;
            (node, queue.drain(..task_length(queue.iter())).collect())
        } else {
            let node = with_room().min_by_key(|&node| nodes[node].in_flight)?;
            let queues = self.nodes.iter_mut().map(|node| &mut node.queue);
            let longest = queues.max_by_key(|queue| queue.len());
            let queue = longest.filter(|queue| !queue.is_empty())?;
            let length = task_length(queue.iter().rev());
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

/// How many of these morsels make a task.
fn task_length<'a, T: 'a>(morsels: impl Iterator<Item = &'a (T, usize)>) -> usize {
    let mut total = 0;
    let fits = |(_, weight): &&(T, usize)| {
        let has_room = total < TASK_WEIGHT.get();
        total += weight;
        has_room
    };
    morsels.take(TASK_MORSELS_MAX).take_while(fits).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The node and the length of each task that can be sent at once, if node 1 of three is the home of all.
    fn tasks(morsels: u32, weight: usize) -> Vec<(usize, usize)> {
        let mut schedule = Schedule::new(3, 2);
        (0..morsels).for_each(|morsel| schedule.push(1, morsel, weight));
        let sent = std::iter::from_fn(|| schedule.next(|_| true));
        sent.map(|(node, task)| (node, task.len())).collect()
    }

    #[test]
    fn small_morsels_share_a_task_and_leave_their_home_only_if_it_is_full() {
        assert_eq!(tasks(6, TASK_WEIGHT.get() / 4), [(1, 4), (1, 2)]);
        assert_eq!(tasks(70, 1), [(1, 64), (1, 6)]);
        let of_huge_file = [1, 1, 0, 2, 0, 2].map(|node| (node, 1));
        assert_eq!(tasks(100, TASK_WEIGHT.get()), of_huge_file);
    }

    #[test]
    fn the_others_take_over_from_one_that_hangs_one_that_fails_and_one_that_rests() {
        let mut schedule = Schedule::new(4, 2);
        (0..100).for_each(|morsel| schedule.push(morsel as usize % 4, morsel, TASK_WEIGHT.get()));
        let mut read = [const { Vec::new() }; 4];
        while schedule.queued() > 0 {
            let sent: Vec<_> = std::iter::from_fn(|| schedule.next(|node| node != 3)).collect();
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
