//! Kestrel Pay, a made-up payments company, and the logs and traces that it sends.
//!
//! Everything is a pure function of a seed, in two steps. A [`Slice`] holds the *facts* of a few
//! thousand records (when, where, which message) and is cheap to make; *text* is rendered from the
//! facts only when it is needed. So nothing has to be remembered: whoever knows a [`Stream`] can
//! replay any part of it.
//!
//! A stream's [`Profile`] says which services send it. The thin profile logs the stock sentences of
//! `message`. The others log as real programs do: `application` lines, or an `access` log.

mod access;
mod application;
mod attribute;
mod company;
mod context;
mod dice;
mod message;
mod otlp;
mod profile;
mod record;
mod slice;
mod stream;
mod vocabulary;

pub use attribute::Attribute;
pub use company::{Host, Operation, Pod, Service};
pub use context::Context;
pub use dice::Dice;
pub use message::{Level, SEARCH_WORDS, Template};
pub use otlp::{Batch, batches};
pub use profile::Profile;
pub use record::{Detail, PARTS, Record, Signal};
pub use slice::Slice;
pub use stream::{Stream, nanos, now};
