//! Cuts a named file into the batches that become requests, the same ones each time.
//!
//! Most cuts follow from the text alone. The others are where a run met the end of the file, which
//! a later run could not guess once the file has grown.
//!
//! Invariant: a cut is on disk before its batch is sent, and no later run of that text cuts
//! otherwise before it. Tested by `a_growing_file_is_sent_once`.

use std::{collections::HashMap, io, mem, path::Path};

use blake3::{Hash, Hasher};
use itertools::Itertools;

use super::{
    cuts::{Cut, Notes},
    source::Lines,
};

/// A batch ends at each multiple of these. They are part of what makes a request the same: to
/// change them is to store again what has no notes.
pub const FULL: Size = Size {
    lines: 20_000,
    bytes: 4 << 20,
};

#[derive(Clone, Copy, Default)]
pub struct Size {
    pub lines: u64,
    pub bytes: u64,
}

/// The lines of one request.
pub struct Batch {
    pub lines: Vec<Vec<u8>>,
    /// For a file, a hash of all its text up to the batch's end, which tells it from equal lines
    /// elsewhere.
    pub idempotency_key: String,
}

pub fn cut(
    lines: &Lines,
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
    let mut send_ready = |cutter: &mut Cutter| {
        cutter.ready.drain(..).try_for_each(|(batch, new_cut)| {
            new_cut
                .map_or(Ok(()), |cut| notes.add(cut))
                .map_err(unwritable)?;
            send(batch)
        })
    };
    let mut cutter = Cutter::new(FULL, noted);
    for line in [Ok(first)].into_iter().chain(lines) {
        cutter.push(line?);
        send_ready(&mut cutter)?;
    }
    cutter.cut();
    send_ready(&mut cutter)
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
    /// Each with the cut that ends it, unless an earlier run noted that.
    ready: Vec<(Batch, Option<Cut>)>,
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
            let batch = Batch {
                lines: mem::take(&mut self.open),
                idempotency_key: end_hash.to_string(),
            };
            self.ready.push((batch, is_new.then_some(cut)));
            (self.start_hash, self.ahead) =
                (end_hash, self.noted.remove(&end_hash).unwrap_or_default());
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn run(text: &[u8], notes: &[Cut]) -> Vec<(Batch, Option<Cut>)> {
        let mut cutter = Cutter::new(
            Size {
                lines: 5,
                bytes: 32,
            },
            notes.to_vec(),
        );
        for line in text.split_inclusive(|&byte| byte == b'\n') {
            cutter.push(line.to_vec());
        }
        cutter.cut();
        cutter.ready
    }

    proptest! {
        /// Each run sees more of the text, and dies after noting some batches and storing a few of
        /// those.
        #[test]
        fn a_growing_file_is_sent_once(
            text in "[ab\n]{1,150}",
            other in "[c\n]{0,50}",
            runs in prop::collection::vec((0..60usize, 0..30usize, any::<u32>()), 0..6),
        ) {
            let of_another_file = run(format!("c{other}").as_bytes(), &[]);
            let mut notes = of_another_file.iter().filter_map(|(_, cut)| *cut).collect_vec();
            let (mut stored, mut length) = (Vec::new(), 0);
            for (growth, noted, arrived) in runs.into_iter().chain([(150, 150, u32::MAX)]) {
                length = (length + growth).min(text.len());
                let batches = run(&text.as_bytes()[..length], &notes);
                for (index, (batch, new_cut)) in (0..).zip(batches).take(noted) {
                    notes.extend(new_cut);
                    if arrived.rotate_right(index) & 1 == 1 {
                        stored.push((batch.idempotency_key, batch.lines));
                    }
                }
            }
            let cut_of = |key: &str| notes.iter().find(|cut| cut.end_hash.to_string() == key);
            let requests = stored.into_iter().unique();
            let requests = requests.sorted_by_key(|(key, _)| cut_of(key).map(|cut| cut.end_offset));
            let sent = requests.flat_map(|(_, lines)| lines.concat()).collect_vec();
            prop_assert_eq!(sent, text.as_bytes());
        }
    }
}
