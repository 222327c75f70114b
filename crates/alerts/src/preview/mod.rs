//! When a rule would have fired.

pub mod crossings;
pub mod sampling;
