//! Numbers the distinct resources or scopes of a trace, whose spans come from many files with a
//! copy each.

use std::{collections::HashMap, sync::Arc};

use serde_json::Value as Json;
use stratum_model::Origin;

#[derive(Default)]
pub struct Distinct {
    values: Vec<Json>,
    by_text: HashMap<String, usize>,
    /// Saves describing an origin that many spans share. The spans outlive this, so no address is
    /// reused.
    by_address: HashMap<usize, usize>,
}

impl Distinct {
    /// Origins that `describe` alike share a position. A new one gets the next.
    pub fn position(&mut self, origin: &Arc<Origin>, describe: fn(&Origin) -> Json) -> usize {
        *self
            .by_address
            .entry(Arc::as_ptr(origin).addr())
            .or_insert_with(|| {
                let value = describe(origin);
                *self.by_text.entry(value.to_string()).or_insert_with(|| {
                    self.values.push(value);
                    self.values.len() - 1
                })
            })
    }

    pub fn into_values(self) -> Vec<Json> {
        self.values
    }
}
