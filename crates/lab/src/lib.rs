//! Stratum's laboratory. It knows the server only from outside, through its documented interface.

pub mod acks;
pub mod bench;
pub mod check;
pub mod client;
pub mod cluster;
pub mod demo;
pub mod kestrel;
pub mod load;
pub mod process;
pub mod s3;
pub mod templates;
