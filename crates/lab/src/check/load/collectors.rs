//! Writers whose retries do not look like the first try, and writers whose new records look like
//! retries.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::export::{Block, blocks, export_blocks};
use super::state::{Load, sleep};
use super::writers::{LOOKOUT_S, PERSISTENCE_S, transport};
use crate::check::batch::{Batch, CLASSES, Identity, Signal};

/// Every piece starts at a multiple of this in its block, so that two pieces never share just one
/// log, which could not be told from a new one.
const PAIR: usize = 2;

impl Load {
    /// As a gateway whose queue batches anew: the blocks of three batches go out in two requests
    /// that have one batch in common, and then in two others, whatever became of the first.
    pub(super) async fn regroup_blocks(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let signal = any_signal(rng);
        let batches = [(); 3].map(|()| {
            let records = *[1, 13, 100, 500].choose(rng).expect("not empty");
            self.register(Batch {
                signal,
                ..self.plain(records)
            })
        });
        if batches
            .iter()
            .any(|batch| batch.identity != Identity::Bytes)
        {
            // A key is part of what makes a block the same.
            for batch in &batches {
                self.deliver(batch, rng).await;
            }
            return;
        }
        let [a, b, c] = batches;
        let send = async |batches: &[Batch], is_patient, mut rng: SmallRng| {
            let mut blocks: Vec<_> = batches.iter().flat_map(blocks).collect();
            blocks.shuffle(&mut rng);
            if is_patient {
                sleep(pause(&mut rng)).await;
                self.insist(
                    batches,
                    false,
                    &blocks,
                    self.recorder.now() + PERSISTENCE_S,
                    &mut rng,
                )
                .await;
            } else {
                self.try_once(batches, false, &blocks, &mut rng).await;
            }
        };
        let (first, second, third, fourth) = ([a, b], [b, c], [c, a], [b]);
        tokio::join!(
            send(&first, false, SmallRng::from_rng(rng)),
            send(&second, false, SmallRng::from_rng(rng)),
            send(&third, true, SmallRng::from_rng(rng)),
            send(&fourth, true, SmallRng::from_rng(rng)),
        );
        batches
            .iter()
            .for_each(|batch| self.settle(batch, LOOKOUT_S));
    }

    /// As a Collector with a largest size for its requests: a batch goes out in pieces, of which
    /// some get through, and meanwhile or later in other pieces, or whole.
    pub(super) async fn cut_blocks(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let records = CLASSES * PAIR as u32 * rng.random_range(1..30);
        let batch = self.register(Batch {
            signal: any_signal(rng),
            identity: Identity::Pieces,
            ..self.plain(records)
        });
        if batch.start_ns % 1000 == 0 {
            // Whole microseconds are no identity. It stays unsent.
            return self.settle(&batch, 0.0);
        }
        let (batches, mut hasty) = ([batch], SmallRng::from_rng(rng));
        let deadline = self.recorder.now() + PERSISTENCE_S;
        let first = async {
            for request in cut(&batch, &mut hasty) {
                if hasty.random_bool(0.7) {
                    self.try_once(&batches, true, &request, &mut hasty).await;
                }
            }
        };
        let second = async {
            sleep(pause(rng)).await;
            let requests = cut(&batch, rng);
            for (at, request) in requests.iter().enumerate() {
                let is_piece = at + 1 < requests.len();
                if !self
                    .insist(&batches, is_piece, request, deadline, rng)
                    .await
                {
                    return self.settle(&batch, LOOKOUT_S);
                }
            }
        };
        tokio::join!(first, second);
    }

    /// As a Collector that comes back with a queue on its disk: the blocks of batches that were acked
    /// long ago go out together.
    pub(super) async fn regroup_late(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let signal = any_signal(rng);
        let fits = |it: &Batch| {
            let is_plain = it.identity == Identity::Bytes && it.unstorable == 0 && !it.json;
            is_plain && it.signal == signal
        };
        let batches = self.old_batches(2, fits, rng);
        if batches.len() == 2 {
            let mut blocks: Vec<_> = batches.iter().flat_map(blocks).collect();
            blocks.shuffle(rng);
            let deadline = self.recorder.now() + PERSISTENCE_S;
            self.insist(&batches, false, &blocks, deadline, rng).await;
        }
    }

    /// The same, with a batch that goes out in other pieces than it did before.
    pub(super) async fn cut_late(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let was_sent = |it: &Batch| it.identity == Identity::Pieces && it.start_ns % 1000 != 0;
        let deadline = self.recorder.now() + PERSISTENCE_S;
        for batch in self.old_batches(1, was_sent, rng) {
            for request in cut(&batch, rng) {
                self.insist(&[batch], true, &request, deadline, rng).await;
            }
        }
    }

    /// As a program that logs what it logged long ago.
    pub(super) async fn repeat_late(self: Arc<Self>, mut rng: SmallRng) {
        use Identity::{Milliseconds, NewNeighbours, OneRecordRepeated};
        let is_innocent = |it: &Batch| {
            matches!(
                it.identity,
                Milliseconds | NewNeighbours | OneRecordRepeated
            )
        };
        for batch in self.old_batches(1, is_innocent, &mut rng) {
            self.deliver(&batch, &mut rng).await;
        }
    }

    /// Up to `count` that their writers are done with. Half the time they are of the run's first
    /// minute.
    fn old_batches(
        &self,
        count: usize,
        fits: impl Fn(&Batch) -> bool,
        rng: &mut SmallRng,
    ) -> Vec<Batch> {
        let now = self.recorder.now();
        let before = if rng.random() { now.min(60.0) } else { now };
        let batches = &self.ledger.lock().batches;
        let old = batches.iter().filter(|it| it.1 < before && fits(&it.0));
        old.map(|it| it.0).choose_multiple(rng, count)
    }

    /// As a program that logs the same thing again, just short of each kind of identity, or with
    /// just enough.
    pub(super) async fn repeat_innocently(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let (identity, records) = match rng.random_range(0..6) {
            0 => (Identity::Milliseconds, 1),
            1 => (Identity::Milliseconds, rng.random_range(2..CLASSES * 15)),
            2 => (Identity::Milliseconds, CLASSES * 15),
            3 => (
                Identity::OneRecordRepeated,
                CLASSES * rng.random_range(2..20),
            ),
            4 => (Identity::SixteenTimes, CLASSES * 16),
            _ => (Identity::NewNeighbours, CLASSES * 2),
        };
        let batch = self.register(Batch {
            identity,
            ..self.plain(records)
        });
        for _ in 0..rng.random_range(2..5) {
            self.deliver(&batch, rng).await;
        }
    }

    /// Half the time it hangs up about when the upload or the commit is under way.
    async fn try_once(
        &self,
        batches: &[Batch],
        is_piece: bool,
        blocks: &[Block],
        rng: &mut SmallRng,
    ) {
        let timeout =
            Some(Duration::from_millis(rng.random_range(1..600))).filter(|_| rng.random());
        let (node, transport) = (self.any_node(rng), transport(&batches[0], rng));
        self.send(
            batches,
            is_piece,
            export_blocks(blocks),
            node,
            transport,
            timeout,
        )
        .await;
    }

    /// Returns whether the request was acked in time.
    async fn insist(
        &self,
        batches: &[Batch],
        is_piece: bool,
        blocks: &[Block],
        deadline: f64,
        rng: &mut SmallRng,
    ) -> bool {
        let export = export_blocks(blocks);
        while !self.stop.is_cancelled() && self.recorder.now() < deadline {
            let (node, transport) = (self.any_node(rng), transport(&batches[0], rng));
            if self
                .send(batches, is_piece, export.clone(), node, transport, None)
                .await
            {
                return true;
            }
            sleep(rng.random_range(0.1..1.5)).await;
        }
        false
    }
}

fn any_signal(rng: &mut SmallRng) -> Signal {
    if rng.random_bool(0.65) {
        Signal::Logs
    } else {
        Signal::Spans
    }
}

/// Before a retry: while the first try is being committed, just after, or after a takeover.
fn pause(rng: &mut SmallRng) -> f64 {
    rng.random_range(0.0..1.0) * [0.1, 2.0, 15.0].choose(rng).expect("not empty")
}

/// One to three requests that together hold each record once. Blocks are whole or in two pieces.
fn cut(batch: &Batch, rng: &mut SmallRng) -> Vec<Vec<Block>> {
    let mut requests = vec![Vec::new(); rng.random_range(1..=3)];
    let is_whole = rng.random_bool(0.2);
    for mut block in blocks(batch) {
        let at = if is_whole {
            0
        } else {
            rng.random_range(0..block.numbers.len() / PAIR) * PAIR
        };
        let rest = Block {
            numbers: block.numbers.split_off(at),
            ..block
        };
        for piece in [block, rest]
            .into_iter()
            .filter(|piece| !piece.numbers.is_empty())
        {
            let request = rng.random_range(0..requests.len());
            requests[request].push(piece);
        }
    }
    requests.retain(|request| !request.is_empty());
    requests
}
