//! How a node's copy of the state catches up with the leader's, a page at a time.
//!
//! The leader's state moves on between pages, and the leader may change. That is harmless, because
//! a record only ever moves forward in the order, so the reader meets it again. It fails only if a
//! removal was forgotten before the reader got there; then it starts over.

use std::sync::Arc;

use stratum_model::Version;
use stratum_wire::{message, oneof};

use super::{
    history::{Head, State},
    record::{Position, Record},
};

#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    pub next: Position,
    /// The reader has yet to learn of removals after this version. `None` while it holds nothing.
    basis: Option<Version>,
}
message!(Cursor { 1 next, 2 basis });

#[derive(Clone, Debug)]
pub enum Page {
    Records {
        records: Vec<Record>,
        head: Arc<Head>,
        is_last: bool,
    },
    TooFarBehind,
}
oneof!(Page { 1 Records { 1 records, 2 head, 3 is_last }, 2 TooFarBehind });

impl Page {
    pub fn of(state: &State, cursor: Cursor, records_max: usize) -> Self {
        if cursor
            .basis
            .is_some_and(|basis| basis < state.head().timeline.read_floor)
        {
            return Self::TooFarBehind;
        }
        let records: Vec<_> = state
            .records_from(cursor.next)
            .take(records_max)
            .cloned()
            .collect();
        Self::Records {
            is_last: records.len() < records_max,
            records,
            head: state.head().clone(),
        }
    }
}

/// A state on its way to a newer version. Nobody may read it until it is there.
pub struct CatchUp {
    partial: State,
    cursor: Cursor,
}

impl CatchUp {
    pub fn from(known: Option<State>) -> Self {
        let basis = known.as_ref().map(State::version);
        let next = basis.map_or(Position::FIRST, Position::after);
        Self {
            partial: known.unwrap_or_default(),
            cursor: Cursor { next, basis },
        }
    }

    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// The complete state, if this was the last page.
    pub fn read(&mut self, page: Page) -> Option<State> {
        let Page::Records {
            records,
            head,
            is_last,
        } = page
        else {
            *self = Self::from(None);
            return None;
        };
        self.cursor.basis.get_or_insert(head.version);
        for record in records {
            self.cursor.next = Position {
                id: record.id + 1,
                ..record.position()
            };
            self.partial.apply(record);
        }
        if !is_last {
            return None;
        }
        // What this node knew is of another history than the leader's.
        if self.partial.file_index().totals != head.totals {
            *self = Self::from(None);
            return None;
        }
        self.partial.seal(head);
        Some(self.partial.clone())
    }
}
