//! What summaries keep of a body: its template (`template`) and its terms (`terms`), and what those
//! can tell of a word or a phrase that is searched for (`phrase`), or of a pattern (`regex`).
//!
//! All text here is normalized (`stratum_model::token`). Terms are in lower case too.

mod phrase;
mod regex;
mod template;
mod terms;

pub use phrase::Phrase;
pub(crate) use regex::RegexJudge;
pub use regex::TemplateRegex;
pub(crate) use template::{Hidden, Masker, ShortToken};
pub(crate) use terms::{CUT, END, TermFinder, for_each_shared_start, split_phrase};
