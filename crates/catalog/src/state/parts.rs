//! Entries arranged to be found by the positions that their parts contain.

use std::sync::Arc;

use imbl::OrdMap;
use stratum_model::{Entry, Part};

use super::record::Position;

/// As in an entry set, parts of about one width lie together in order of their start.
#[derive(Clone, Default)]
pub struct Parts {
    /// By width class, start and age. A part of class `n` is less than `2 << n` wide.
    slots: OrdMap<(u32, u32, Position), Arc<Entry>>,
    /// A bit for each class that has been used.
    width_classes: u32,
    /// Those whose tokens were cut as another release cuts them, again.
    pub outdated: OrdMap<Position, Arc<Entry>>,
}

fn width_class(part: Part) -> u32 {
    (part.max.saturating_sub(part.min) | 1).ilog2()
}

impl Parts {
    pub fn insert(&mut self, added: Position, entry: &Arc<Entry>) {
        self.slots.insert(
            (width_class(entry.part), entry.part.min, added),
            entry.clone(),
        );
        self.width_classes |= 1 << width_class(entry.part);
        if !entry.has_current_tokens() {
            self.outdated.insert(added, entry.clone());
        }
    }

    pub fn remove(&mut self, added: Position, entry: &Entry) {
        self.slots
            .remove(&(width_class(entry.part), entry.part.min, added));
        self.outdated.remove(&added);
    }

    /// Each entry whose part contains any of `positions`, once. They must be in order.
    pub fn containing(&self, positions: &[u32]) -> Vec<Arc<Entry>> {
        let mut found = Vec::new();
        for class in (0..32).filter(|class| self.width_classes >> class & 1 == 1) {
            // A part that started by the position before has been found there, or ended before it.
            let mut unseen = 0;
            for &position in positions.chunk_by(u32::eq).map(|same| &same[0]) {
                let start = position
                    .saturating_sub(u32::MAX >> (31 - class))
                    .max(unseen);
                let near = self
                    .slots
                    .range((class, start, Position::FIRST)..=(class, position, Position::LAST));
                found.extend(
                    near.map(|(_, entry)| entry)
                        .filter(|entry| entry.part.contains(position))
                        .cloned(),
                );
                unseen = position.saturating_add(1);
            }
        }
        found
    }
}
