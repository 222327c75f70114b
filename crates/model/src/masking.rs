//! What a tenant has masked in its records before they are stored. `stratum_mask` does it.

use stratum_wire::message;

/// The default masks nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Masking {
    /// Whether the numbers of payment cards are masked.
    pub cards: bool,
    /// The names of the fields whose values are masked.
    pub keys: Vec<String>,
    /// The regular expressions whose matches are masked.
    pub patterns: Vec<String>,
}
message!(Masking { 1 cards, 2 keys, 3 patterns });

impl Masking {
    pub fn is_off(&self) -> bool {
        *self == Self::default()
    }
}
