//! Stratum's laboratory. It knows the server only from outside, through its documented interface.

pub mod s3;
