//! What every check does, and the arithmetic of not knowing whether a record had arrived.

use std::hash::Hash;

use ahash::HashMap;

use super::witness::{Presence, Witness};
use crate::bench::question::Filter;

/// Made from one answer. It sees every record that the answer could hold, in any order, and then
/// gives its verdict.
pub trait Check: Send {
    fn see(&mut self, witness: &Witness);
    fn verdict(&self) -> Result<(), String>;
}

/// A check, and the filter for the records that it must see.
pub type Filtered = (Filter, Box<dyn Check>);

/// A sum over the records that are certain, and over all that are possible.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bounds {
    pub least: u64,
    pub most: u64,
}

impl Bounds {
    pub fn add(&mut self, amount: u64, presence: Presence) {
        self.least += if presence == Presence::Certain {
            amount
        } else {
            0
        };
        self.most += if presence == Presence::Impossible {
            0
        } else {
            amount
        };
    }

    pub fn absorb(&mut self, other: Bounds) {
        self.least += other.least;
        self.most += other.most;
    }

    pub fn allow(self, value: u64) -> bool {
        (self.least..=self.most).contains(&value)
    }
}

pub fn without_repeats<K: Eq + Hash, V>(
    rows: impl ExactSizeIterator<Item = (K, V)>,
) -> Result<HashMap<K, V>, String> {
    let length = rows.len();
    let map: HashMap<K, V> = rows.collect();
    require(map.len() == length, || {
        "something is listed twice".to_owned()
    })
    .map(|()| map)
}

pub fn require(holds: bool, fault: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(fault()) }
}
