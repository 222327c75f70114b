//! `POST /api/v1/search` and the routes below it. Each compiles its query to SQL, and asks that of one snapshot.

pub mod counts;
mod inquiry;
pub mod rows;
pub mod samples;
