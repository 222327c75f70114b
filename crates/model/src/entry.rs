//! What the catalog knows of one object: enough to skip it, or to open it in one read.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Extent, ObjectName, Signal, TimeRanges};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub object: ObjectName,
    pub signal: Signal,
    pub bytes: u64,
    pub rows: u64,
    pub times: TimeRanges,
    pub services: ServiceRange,
    /// How many merges lie behind it: 0 for a file that an ingester flushed.
    pub merges: u8,
    /// Where the object's table of contents is.
    pub directory: Extent,
}

/// Bounds on service names, both included, in byte order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceRange {
    min: Arc<str>,
    /// A prefix: it stands for every name that starts with it, if it was cut.
    max: Arc<str>,
}

impl ServiceRange {
    /// Names come from clients, and every node holds every entry in memory.
    const BYTES_MAX: usize = 48;

    pub fn new(min: &str, max: &str) -> Self {
        Self { min: Self::cut(min).into(), max: Self::cut(max).into() }
    }

    pub fn may_contain(&self, service: &str) -> bool {
        let service = Self::cut(service);
        // Cutting at a character can leave a name up to three bytes shorter than its neighbour, so compare prefixes.
        (*self.min <= *service || self.min.starts_with(service))
            && (*service <= *self.max || self.max.len() + 3 >= Self::BYTES_MAX && service.starts_with(&*self.max))
    }

    /// For comparing ranges with each other. To test a name, use [`Self::may_contain`].
    pub fn bounds(&self) -> [&str; 2] {
        [&self.min, &self.max]
    }

    fn cut(name: &str) -> &str {
        &name[..name.floor_char_boundary(Self::BYTES_MAX)]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn excludes_names_outside() {
        let range = ServiceRange::new("cart", "ledger");
        assert!(range.may_contain("checkout"));
        assert!(!range.may_contain("auth"));
        assert!(!range.may_contain("ledger-api"));
    }

    proptest! {
        #[test]
        fn long_names_stay_inside(mut names in prop::array::uniform3("a{44}[ab\u{e9}\u{1f600}]{0,6}")) {
            names.sort();
            let range = ServiceRange::new(&names[0], &names[2]);
            prop_assert!(names.iter().all(|name| range.may_contain(name)));
        }
    }
}
