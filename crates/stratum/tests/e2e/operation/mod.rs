//! What operators rely on.

mod alerts;
mod logs;
mod starting;
