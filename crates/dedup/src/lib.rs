//! Tells retries from new data, so that each record is stored once.
//!
//! OTLP gives a request no id, so ids are derived from what was sent. As a request is decoded, an
//! [`IdentityBuilder`] applies the rule, and gives its [`Identity`].

mod id;
mod identity;

pub use id::{Id, IdKind};
pub use identity::{Digest, Identity, IdentityBuilder, Part};
