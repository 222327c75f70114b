//! What operators rely on.

mod alerts;
mod logs;
mod samples;
mod starting;
mod verify;
