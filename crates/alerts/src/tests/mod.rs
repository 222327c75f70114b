//! Tests of the whole crate, each in a [`world::World`].

mod delivery;
mod edit_simulation;
mod edits;
mod evaluation;
mod faults;
mod field_simulation;
mod lateness;
mod link;
mod merges;
mod purges;
mod simulation;
mod upgrade;
mod windows;
mod world;

use itertools::Itertools;
use serde_json::{Value, json};

use self::world::*;
