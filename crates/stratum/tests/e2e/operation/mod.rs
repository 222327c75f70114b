//! What operators rely on.

mod alerts;
mod full_samples;
mod logs;
mod older_tokens;
pub mod samples;
pub mod starting;
pub mod upgrading;
pub mod verify;
