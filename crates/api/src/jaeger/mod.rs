//! Jaeger's query API, for the tools that have a Jaeger data source.

pub mod about;
mod calls;
mod census;
mod classic;
mod dependencies;
mod operation;
mod parameters;
mod reply;
mod summaries;
mod trace_json;
pub mod v3;
mod warnings;

pub use self::{
    classic::{operation_names, operations, search, services, trace},
    dependencies::dependencies,
    summaries::summaries,
};
