//! Cuts an input into the batches that become requests.
//!
//! Most cuts follow from the text alone. The others are where a run met the end of the input, or a
//! pause in it, and a later run of a longer input could not guess them.
//!
//! Invariant: a cut is on disk before its batch is sent, and no later run of that text cuts
//! otherwise before it. Tested by `a_growing_input_is_sent_once`.

use std::{
    collections::HashMap,
    io, mem,
    path::Path,
    sync::mpsc::RecvTimeoutError,
    time::{Duration, Instant},
};

use blake3::{Hash, Hasher};
use itertools::Itertools;

use super::{
    cuts::{Cut, Notes},
    source::Lines,
};

/// A batch ends at each multiple of these. They are part of what makes a request the same: to
/// change them is to store again what has no notes.
const FULL: Size = Size {
    lines: 20_000,
    bytes: 4 << 20,
};
/// The longest that a line from a slow pipe waits for company.
const LINGER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Size {
    lines: u64,
    bytes: u64,
}

pub struct Batch {
    pub lines: Vec<Vec<u8>>,
    /// Of all the text up to its end, which tells it from equal lines elsewhere.
    pub text_hash: Hash,
    /// Unless an earlier run made it.
    new_cut: Option<Cut>,
}

/// A file is never cut for being slow, so that even without the notes it is cut in the same places.
pub fn cut(
    lines: &Lines,
    may_pause: bool,
    state_dir: &Path,
    mut send: impl FnMut(Batch) -> io::Result<()>,
) -> io::Result<()> {
    let Ok(first) = lines.recv() else {
        return Ok(());
    };
    let first = first?;
    let unwritable = |error| {
        io::Error::other(format!(
            "cannot keep notes in {}: {error}; pass another --state-dir",
            state_dir.display()
        ))
    };
    let (mut notes, noted) = Notes::open(state_dir, &first).map_err(unwritable)?;
    let (mut cutter, mut due) = (Cutter::new(FULL, noted), Instant::now() + LINGER);
    cutter.push(first);
    loop {
        let next = lines.recv_timeout(due.saturating_duration_since(Instant::now()));
        let has_ended = matches!(next, Err(RecvTimeoutError::Disconnected));
        let is_due = next.is_err();
        match next {
            Ok(line) => cutter.push(line?),
            Err(RecvTimeoutError::Timeout) if may_pause => cutter.pause(),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => cutter.cut(),
        }
        if is_due || !cutter.ready.is_empty() {
            due = Instant::now() + LINGER;
        }
        for batch in cutter.ready.drain(..) {
            batch
                .new_cut
                .map_or(Ok(()), |cut| notes.add(cut))
                .map_err(unwritable)?;
            send(batch)?;
        }
        if has_ended {
            return Ok(());
        }
    }
}

struct Cutter {
    full: Size,
    /// By the hash of the text before their batch.
    noted: HashMap<Hash, Vec<Cut>>,
    /// Those that the open batch may end at, the nearest last.
    ahead: Vec<Cut>,
    seen: Size,
    hasher: Hasher,
    start_hash: Hash,
    open: Vec<Vec<u8>>,
    ready: Vec<Batch>,
}

impl Cutter {
    fn new(full: Size, noted: Vec<Cut>) -> Self {
        let noted = noted
            .into_iter()
            .sorted_by_key(|cut| cut.end_offset)
            .rev()
            .into_group_map_by(|cut| cut.start_hash);
        let (hasher, start_hash) = (Hasher::new(), blake3::hash(&[]));
        let ahead = noted.get(&start_hash).cloned().unwrap_or_default();
        Self {
            full,
            noted,
            ahead,
            seen: Size::default(),
            hasher,
            start_hash,
            open: Vec::new(),
            ready: Vec::new(),
        }
    }

    fn push(&mut self, mut line: Vec<u8>) {
        let (before, end) = (self.seen.bytes, self.seen.bytes + line.len() as u64);
        // A cut lies inside a line if that was half written then.
        while let Some(cut) = self.ahead.pop_if(|cut| cut.end_offset <= end) {
            let length = cut.end_offset.saturating_sub(self.seen.bytes) as usize;
            if self.hasher.clone().update(&line[..length]).finalize() == cut.end_hash {
                let rest = line.split_off(length);
                self.add(mem::replace(&mut line, rest));
                self.close(false);
            }
        }
        self.add(line);
        self.seen.lines += 1;
        if self.seen.lines.is_multiple_of(self.full.lines)
            || before / self.full.bytes != end / self.full.bytes
        {
            self.cut();
        }
    }

    /// No line has come for a while. If an earlier run went further in one batch, this one must
    /// wait and see.
    fn pause(&mut self) {
        if self.ahead.is_empty() {
            self.cut();
        }
    }

    fn cut(&mut self) {
        self.close(true);
    }

    fn add(&mut self, line: Vec<u8>) {
        if !line.is_empty() {
            self.hasher.update(&line);
            self.seen.bytes += line.len() as u64;
            self.open.push(line);
        }
    }

    fn close(&mut self, is_new: bool) {
        if !self.open.is_empty() {
            let end_hash = self.hasher.finalize();
            let cut = Cut {
                start_hash: self.start_hash,
                end_offset: self.seen.bytes,
                end_hash,
            };
            self.ready.push(Batch {
                lines: mem::take(&mut self.open),
                text_hash: end_hash,
                new_cut: is_new.then_some(cut),
            });
            (self.start_hash, self.ahead) =
                (end_hash, self.noted.remove(&end_hash).unwrap_or_default());
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn run(text: &[u8], notes: &[Cut], pause_every: usize) -> Vec<Batch> {
        let mut cutter = Cutter::new(
            Size {
                lines: 5,
                bytes: 32,
            },
            notes.to_vec(),
        );
        for (number, line) in (1usize..).zip(text.split_inclusive(|&byte| byte == b'\n')) {
            cutter.push(line.to_vec());
            if number.is_multiple_of(pause_every) {
                cutter.pause();
            }
        }
        cutter.cut();
        cutter.ready
    }

    proptest! {
        /// Each run sees more of the text, pauses elsewhere, and dies after noting some batches and
        /// storing a few of those.
        #[test]
        fn a_growing_input_is_sent_once(
            text in "[ab\n]{1,150}",
            other in "[c\n]{0,50}",
            runs in prop::collection::vec((0..60usize, 1..9usize, 0..30usize, any::<u32>()), 0..6),
        ) {
            let mut notes = run(format!("c{other}").as_bytes(), &[], 2).iter().filter_map(|batch| batch.new_cut).collect_vec();
            let (mut stored, mut length) = (Vec::new(), 0);
            for (growth, pause_every, noted, arrived) in runs.into_iter().chain([(150, 3, 150, u32::MAX)]) {
                length = (length + growth).min(text.len());
                for (index, batch) in (0..).zip(run(&text.as_bytes()[..length], &notes, pause_every)).take(noted) {
                    notes.extend(batch.new_cut);
                    stored.extend((arrived.rotate_right(index) & 1 == 1).then_some((batch.text_hash, batch.lines)));
                }
            }
            let place = |hash: &Hash| notes.iter().find(|cut| cut.end_hash == *hash).map(|cut| cut.end_offset);
            let requests = stored.into_iter().unique().sorted_by_key(|(hash, _)| place(hash));
            prop_assert_eq!(requests.flat_map(|(_, lines)| lines.concat()).collect_vec(), text.as_bytes());
        }
    }
}
