//! What operators rely on.

mod alerts;
mod logs;
mod older_tokens;
pub mod samples;
pub mod starting;
mod upgrading;
pub mod verify;
