//! `POST /api/v1/search` and the routes below it. Each compiles its query to `ScanRequest`s, and
//! asks those of one snapshot.

mod context;
pub mod counts;
pub mod hints;
pub mod patterns;
mod relations;
pub mod rows;
pub mod samples;
pub mod suspects;
pub mod table;
