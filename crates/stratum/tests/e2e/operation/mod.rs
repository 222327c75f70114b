//! What operators rely on.

mod alerts;
mod logs;
mod samples;
pub mod starting;
pub mod verify;
