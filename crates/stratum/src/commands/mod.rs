//! The commands that work on a store or on its file of keys. Those that only talk to a node are in
//! `stratum_cli`.

pub mod backup;
mod direct;
pub mod doctor;
pub mod key;
pub mod recover;
pub mod retention;
mod sound_files;
pub mod upgrade;
pub mod verify;
