//! What summaries keep of a body: its template (`template`) and its terms (`terms`), and what those
//! can tell of a word or a phrase that is searched for (`phrase`).
//!
//! All text here is normalized (`stratum_model::token`). Terms are in lower case too.

mod phrase;
mod template;
mod terms;

pub use phrase::Phrase;
pub(crate) use template::{Masker, ShortToken};
pub(crate) use terms::{CUT, END, TermFinder, for_each_shared_start, split_phrase};
